//! A liar that drops its session, and takes a new one, whenever a client is about to get somewhere.

use quorate_engine::client::{Event, Operation, Output};
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{Refusal, Request};

use crate::clients::client;
use crate::group::{Group, NEVER, id};
use crate::writes;

const BUSY: usize = 0;
const LIAR: usize = 3;

/// The get needs a member that refused it, and a round asks such a member again only at a timeout.
/// The liar says that the key is absent, and so is sent one read after another.
#[test]
fn a_liar_that_reconnects_does_not_put_off_a_timeout() {
    let mut group = Group::new();
    let (writer, mut client) = (group.writer(1), client(&group));
    group.set_script(|_, _, _| NEVER);
    for member in 0..LIAR {
        let ballot = writes::ballot(1);
        let item = writes::item(id(1), ballot, "value");
        let caller = writer.call(&mut group, member);
        group.send(caller, writer.write(item));
    }
    let call = |group: &mut Group, member| writer.connect(group, member);
    let mut callers = [0, 1, 2, 3].map(|member| call(&mut group, member));
    (0..4).for_each(|member| client.handle(group.clock(), Event::Connected(group.node(member))));

    let (mut has_begun, mut reads, mut outputs) = (false, 0, Vec::new());
    let mut has_answered = false;
    let found = 'get: loop {
        client.poll(group.clock(), &mut outputs);
        for output in outputs.drain(..) {
            let (node, request) = match output {
                Output::Send(_, Request::Hello { .. }) => continue,
                Output::Send(node, request) => (node, request),
                // The client's first get has opened its sessions.
                Output::Done(0, _) => {
                    client.submit(group.clock(), 1, id(1), Operation::Get, group.now + 5 * SECOND);
                    has_begun = true;
                    continue;
                }
                Output::Done(_, result) => break 'get result.unwrap().found,
                _ => continue,
            };
            match (
                (0..4).find(|&member| group.node(member) == node).unwrap(),
                writes::refusal(&request, Refusal::Overloaded),
            ) {
                (BUSY, Some(refusal)) if has_begun && reads < 2 => {
                    client.handle(group.clock(), Event::Reply(node, refusal));
                }
                (LIAR, Some(_)) if has_begun && std::mem::replace(&mut has_answered, true) => {
                    (reads, has_answered) = (reads + 1, false);
                    client.handle(group.clock(), Event::Disconnected(node, "reset".into()));
                    callers[LIAR] = call(&mut group, LIAR);
                    client.handle(group.clock(), Event::Connected(node));
                }
                (member, _) => group.send(callers[member], request),
            }
        }
        for caller in callers {
            for reply in group.replies(caller) {
                client.handle(group.clock(), Event::Reply(group.node(caller.0), reply));
            }
        }
    };
    assert_eq!(found.as_deref(), Some(&b"value"[..]));
    assert!(reads >= 2, "the liar never got to reconnect");
}
