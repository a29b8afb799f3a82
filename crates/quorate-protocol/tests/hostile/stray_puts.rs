//! Puts of earlier releases that reached only a liar.

use quorate_protocol::client::{Operation, Output};
use quorate_protocol::record::Key;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Group, connected_client, deliver_replies, id};
use crate::wired::Wired;
use crate::writes;

const LIAR: usize = 3;
/// An honest member whose promises always come last.
const FAR: usize = 2;

#[test]
fn a_comparison_ends_though_its_prepares_and_its_gets_find_different_values() {
    let mut group = Group::new();
    group.script = Box::new(|from, _, reply| match reply {
        Reply::Fetched { .. } if from == LIAR => 1000 * SECOND,
        _ => MILLISECOND,
    });
    let writer = group.writer(1);
    for (counter, value, members) in [(1, "saved", 0..4), (2, "stray", LIAR..4)] {
        let version = writes::version(counter);
        for member in members {
            let caller = writer.call(&mut group, member);
            group.send(caller, writer.write(writes::record(id(1), version, value)));
        }
        group.run(10 * MILLISECOND);
    }

    let (mut client, callers) = connected_client(&mut group);
    let swap = |found: Option<&[u8]>| (found == Some(b"saved")).then(|| b"swapped".to_vec());
    client.submit(
        group.clock(),
        1,
        id(1),
        Operation::Update(Box::new(swap)),
        group.now + 10 * SECOND,
    );
    let mut prepare = None;
    let outcome = 'ended: loop {
        let mut outputs = Vec::new();
        client.poll(group.clock(), &mut outputs);
        for output in outputs {
            match output {
                Output::Done(1, outcome) => break 'ended outcome,
                Output::Send(node, request) => {
                    let member = (0..4).find(|&member| group.node(member) == node).unwrap();
                    let withheld = match &request {
                        Request::Prepare { request, .. } => {
                            prepare = Some(*request);
                            Some(FAR)
                        }
                        Request::Read { request, .. } if prepare == Some(*request) => Some(FAR),
                        Request::Lookup { lookup, .. } if lookup.prepares.is_some() => Some(FAR),
                        Request::Lookup { .. } | Request::Read { .. } => Some(LIAR),
                        // The sessions have said hello already.
                        Request::Hello { .. } => Some(member),
                        _ => None,
                    };
                    if withheld != Some(member) {
                        group.send(callers[member], request);
                    }
                }
                _ => {}
            }
        }
        deliver_replies(&mut group, &mut client, &callers);
    };
    assert_eq!(outcome.unwrap().found.as_deref(), Some(&b"stray"[..]));
    let key = Key { namespace: writer.namespace, id: id(1) };
    let holders = group.disks.iter().filter_map(|disk| disk.record(&key).unwrap());
    assert!(holders.filter(|record| record.ciphertext == "stray").count() >= 3, "it is not saved");
}

/// A rotation makes such a record void, as the schedule `old-record-left-over` shows.
#[test]
#[should_panic(expected = "the old put has replaced it")]
fn known_issue_a_put_that_a_liar_kept_from_before_the_upgrade_replaces_later_writes() {
    let mut wired = Wired::new();
    wired.submit(1, Operation::put("later".into()));
    wired.finish(1).unwrap();
    let writer = wired.group.writer(1);
    let caller = writer.call(&mut wired.group, LIAR);
    wired.group.send(caller, writer.write(writes::record(id(1), writes::version(1), "kept")));
    wired.run(3 * SECOND);
    wired.submit(1, Operation::Get);
    assert!(wired.finish(1).unwrap().found == Some("later".into()), "the old put has replaced it");
}
