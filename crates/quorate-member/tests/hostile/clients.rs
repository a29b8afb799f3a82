//! Real clients of a [`Group`].

use std::sync::Arc;

use bytes::Bytes;
use quorate_engine::client::{
    Cipher, Client, Config, Decision, Event, Failure, Operation, Output, Replacement, Success,
    Tuning, Write,
};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::Key;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Caller, Group, id};
use crate::writes::Writer;

/// The one ciphertext that does not decrypt.
pub const RUBBISH: &[u8] = b"rubbish";

pub struct Plain;

impl Cipher for Plain {
    fn seal(&mut self, _: &Key, _: Ballot, plaintext: &[u8]) -> Bytes {
        Bytes::copy_from_slice(plaintext)
    }

    fn open(&mut self, _: &Key, _: Ballot, ciphertext: &[u8]) -> Option<Vec<u8>> {
        (ciphertext != RUBBISH).then(|| ciphertext.to_vec())
    }

    fn keyed_hash(&self, _: &[u8; 16]) -> u32 {
        0
    }
}

/// A client with the credential of `holder`, and no session.
pub fn client_of(group: &Group, holder: &Writer, seed: u8) -> Client<Plain> {
    tuned_client(group, holder, seed, Tuning::default())
}

pub fn tuned_client(group: &Group, holder: &Writer, seed: u8, tuning: Tuning) -> Client<Plain> {
    let (map, credential, key) = (group.map.clone(), holder.credential.clone(), holder.key.clone());
    Client::new(Config { map, credential, key, seed: [seed; 32], tuning }, Plain)
}

/// A client with a get under way, and a session to member 0.
pub fn client(group: &Group) -> Client<Plain> {
    let mut client = client_of(group, &group.writer(1), 0);
    client.submit(group.clock(), 0, id(0), Operation::Get, 100 * SECOND);
    client.handle(group.clock(), Event::Connected(group.node(0)));
    client
}

/// The same client with a session at every member, and those sessions in the members' order.
pub fn connected_client(group: &mut Group) -> (Client<Plain>, Vec<Caller>) {
    let (writer, mut client, mut callers) = (group.writer(1), client(group), Vec::new());
    for member in 0..4 {
        client.handle(group.clock(), Event::Connected(group.node(member)));
        callers.push(writer.connect(group, member));
    }
    (client, callers)
}

/// Another such client, which has begun `operation` on key 1.
pub fn other_client(group: &mut Group, operation: Operation) -> (Client<Plain>, Vec<Caller>) {
    let (writer, now) = (group.writer(1), group.clock());
    let mut client = client_of(group, &writer, 1);
    client.submit(now, 0, id(1), operation, now.steady + 20 * SECOND);
    (0..4).for_each(|member| client.handle(now, Event::Connected(group.node(member))));
    (client, (0..4).map(|member| writer.connect(group, member)).collect())
}

/// Gives `client` the replies that its sessions have got.
pub fn deliver_replies(group: &mut Group, client: &mut Client<impl Cipher>, callers: &[Caller]) {
    for &caller in callers {
        for reply in group.replies(caller) {
            client.handle(group.clock(), Event::Reply(group.node(caller.0), reply));
        }
    }
}

/// Has `client` send its requests and hear the replies, as `tamper` leaves them.
/// Returns how an operation ended, if one did.
pub fn exchange(
    group: &mut Group,
    client: &mut Client<Plain>,
    callers: &[Caller],
    tamper: fn(usize, &mut Reply),
) -> Option<Result<Success, Failure>> {
    let (mut outputs, mut ended) = (Vec::new(), None);
    client.poll(group.clock(), &mut outputs);
    for output in outputs {
        match output {
            Output::Send(_, Request::Hello { .. }) => {}
            Output::Send(node, request) => group.send(callers[group.member(node)], request),
            Output::Done(_, result) => ended = Some(result),
            _ => {}
        }
    }
    for &caller in callers {
        for mut reply in group.replies(caller) {
            tamper(caller.0, &mut reply);
            client.handle(group.clock(), Event::Reply(group.node(caller.0), reply));
        }
    }
    ended
}

/// What a member shows of a namespace that nobody has written.
pub fn first_bounds() -> Reply {
    let first = Ballot::first_of(Era::FIRST);
    let bounds = Bounds { ceiling: first, minimum: first, ..Bounds::default() };
    Reply::Bounds(Arc::new([(SlotSet::from_fn(|_| true), bounds)]))
}

/// An update that ignores what it finds, and says beforehand how long its value is.
pub fn overwrite(bytes: usize) -> Operation {
    let write = Write::new(move |_| Decision::Write(Replacement::new(vec![7; bytes])));
    Write { bytes, takes_rubbish: true, ..write }.into()
}
