//! What the owner must have saved before it lets a rotation end.

use std::sync::Arc;

use bytes::Bytes;
use quorate_protocol::client::{
    Cipher, Client, Config, Event, Failure, Operation, Output, Success, Tuning,
};
use quorate_protocol::crypto::Signed;
use quorate_protocol::envelope::Envelope;
use quorate_protocol::fact::Fact;
use quorate_protocol::limits::Limits;
use quorate_protocol::map::SlotSet;
use quorate_protocol::proposal::{Ballot, Bid};
use quorate_protocol::record::{Key, Version};
use quorate_protocol::replica;
use quorate_protocol::rotation::{Decree, Extension, Member, Rotation, Sweep};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Caller, Group, Writer, deliver_replies, id, key};
use crate::writes;

const SWEEP: u32 = 7;
const RUBBISH: &str = "rubbish";
const ORIGIN: Version = Version { generation: 2, ..Version::ABSENT };
const CARRIED: Version = Version { tag: 5, step: 1, ..ORIGIN };

fn owner(group: &Group) -> Writer {
    group.writer(1).sibling(key(101))
}

/// A decree that keeps the owner and the namespace's writer.
pub(super) fn second_generation(group: &Group, complete: bool, extension: Extension) -> Decree {
    let writer = group.writer(1);
    let mut keys = [writer.key.public(), key(101).public()];
    keys.sort();
    let members = keys.map(|key| Member { key, generation: 2, share: "".into() }).into();
    let (namespace, serial) = (writer.namespace, 0);
    let mut rotation = Rotation { namespace, generation: 2, complete, serial, members };
    rotation.set_extension(extension);
    let rotation = Signed::new(&group.map.cluster, &key(101), rotation);
    Decree(Arc::new((writer.credential.admission, rotation)))
}

fn sweeping(group: &Group) -> Decree {
    second_generation(
        group,
        true,
        Extension { sweep: Sweep::Running(SWEEP), ..Extension::implied(2) },
    )
}

/// A group that has begun a rotation, and whose members no longer hear each other. The first key may
/// have a saved record from before.
fn rotating(has_old_record: bool) -> (Group, Decree) {
    rotating_in(Group::new(), has_old_record)
}

fn rotating_in(mut group: Group, has_old_record: bool) -> (Group, Decree) {
    group.script = Box::new(|_, _, _| 1000 * SECOND);
    let begun = second_generation(&group, false, Extension::implied(2));
    for member in 0..4 {
        let caller = group.writer(1).call(&mut group, member);
        if has_old_record {
            let version = writes::version(5);
            let item = writes::record(id(1), version, "saved");
            group.send(caller, group.writer(1).write(item));
            group.run(5 * MILLISECOND);
        }
        group.send(caller, Request::Learn(Fact::Rotation(begun.clone())));
    }
    group.run(10 * MILLISECOND);
    (group, begun)
}

/// Sends a member a carried record of the first key, or with a `proposer` asks it to accept one. Returns
/// whether it did so.
fn send(group: &mut Group, member: usize, proposer: Option<u64>, ciphertext: &'static str) -> bool {
    let writer = group.writer(1);
    let caller = writer.call(group, member);
    let bid = proposer.map(|proposer| Bid { base: ORIGIN, ballot: Ballot { time: 10, proposer } });
    let item = writes::item(id(1), CARRIED, bid, ciphertext);
    group.send(caller, writer.ceiling(2, 10));
    group.send(caller, writer.write(item));
    group.run(5 * MILLISECOND);
    matches!(group.replies(caller).pop(), Some(Reply::Written { outbid, .. }) if outbid.is_empty())
}

fn begin_sweep(group: &mut Group) -> Caller {
    let caller = owner(group).call(group, 0);
    group.send(caller, Request::Learn(Fact::Rotation(sweeping(group))));
    group.run(5 * MILLISECOND);
    caller
}

#[test]
fn only_the_sweep_may_propose_a_carry() {
    let (mut group, _) = rotating(false);
    begin_sweep(&mut group);
    let of_sweep = |id: u32| 1 << 63 | u64::from(id) << 30;
    let proposers = [0, of_sweep(SWEEP - 1), of_sweep(SWEEP)];
    assert_eq!(proposers.map(|it| send(&mut group, 0, Some(it), "carried")), [false, false, true]);
}

#[test]
fn a_sweep_lists_an_open_carry() {
    let (mut group, _) = rotating(false);
    assert!(send(&mut group, 0, Some(0), "carried"));
    let caller = begin_sweep(&mut group);
    let (slots, cursor) = (SlotSet::from_fn(|_| true), Default::default());
    group.send(caller, Request::List { request: 9, slots, cursor, with_fingerprints: false });
    let listed = group.replies(caller).into_iter().find(|reply| reply.request() == Some(9));
    assert!(matches!(&listed, Some(Reply::Listed { ids, .. }) if ids[..] == [id(1)]), "{listed:?}");
}

/// The data key of a generation, which any decree replaces.
struct DataKey(u32);

impl Cipher for DataKey {
    fn generation(&self) -> u32 {
        self.0
    }

    fn rekey(&mut self, [_, current]: [u32; 2], _: &[u8]) {
        self.0 = current;
    }

    fn seal(&mut self, _: &Key, _: &Version, plaintext: &[u8]) -> Bytes {
        Bytes::copy_from_slice(plaintext)
    }

    fn open(&mut self, _: &Key, _: &Version, ciphertext: &[u8]) -> Option<Vec<u8>> {
        (ciphertext != RUBBISH.as_bytes()).then(|| ciphertext.to_vec())
    }
}

fn sessions(group: &mut Group) -> [Caller; 4] {
    let Writer { key, credential, .. } = owner(group);
    [0, 1, 2, 3].map(|member| group.call(member, key.public(), Some(credential.clone())))
}

/// Has the owner carry the first key. Member 0 answers no get, and member 3 no prepare. Returns how
/// many members then hold a record of the new generation.
fn carry(group: &mut Group, decree: &Decree) -> usize {
    let (Writer { key, credential, namespace, .. }, callers) = (owner(group), sessions(group));
    let (map, tuning) = (group.map.clone(), Tuning::default());
    let mut client =
        Client::new(Config { map, credential, key, seed: [0; 32], tuning }, DataKey(2));
    client.learn_rotation(decree);
    client.join_sweep(SWEEP);
    client.submit(group.clock(), 0, id(1), Operation::Carry, group.now + 5 * SECOND);
    (0..4).for_each(|member| client.handle(group.clock(), Event::Connected(group.node(member))));
    loop {
        let mut outputs = Vec::new();
        client.poll(group.clock(), &mut outputs);
        for output in outputs {
            match output {
                Output::Send(_, Request::Hello { .. }) => {}
                Output::Send(node, request) => {
                    let member = (0..4).position(|at| group.node(at) == node).unwrap();
                    let is_lost = match &request {
                        Request::Prepare { .. } => member == 3,
                        Request::Lookup { lookup, .. } if lookup.prepares.is_some() => member == 3,
                        Request::Lookup { .. } => member == 0,
                        _ => false,
                    };
                    if !is_lost {
                        group.send(callers[member], request);
                    }
                }
                Output::Done(..) => {
                    let held =
                        group.disks.iter().map(|it| it.record(&Key { namespace, id: id(1) }));
                    return held.flatten().flatten().filter(|it| it.version > ORIGIN).count();
                }
                _ => {}
            }
        }
        for caller in callers {
            for reply in group.replies(caller) {
                client.handle(group.clock(), Event::Reply(group.node(caller.0), reply));
            }
        }
    }
}

/// If the owner passed over it, the key would read as absent once its old record is void.
#[test]
fn the_owner_saves_a_record_that_does_not_decrypt() {
    let (mut group, begun) = rotating(true);
    assert!(send(&mut group, 0, None, RUBBISH));
    assert!(carry(&mut group, &begun) >= 3);
}

/// Otherwise a later creation could ignore the carry, whose record would then outrank it.
#[test]
fn a_sweep_saves_a_chosen_carry_that_one_member_has_stored() {
    let (mut group, _) = rotating(false);
    assert!([0, 1, 3].into_iter().all(|member| send(&mut group, member, Some(0), "carried")));
    assert!(send(&mut group, 0, None, "carried"));
    let decree = sweeping(&group);
    assert!(carry(&mut group, &decree) >= 3);
}

/// No adopter may finish the carries that fill the room, so the sweep must not wait for one.
#[test]
fn a_sweep_finishes_a_carry_while_others_fill_the_room() {
    let limits = Limits { open_proposal_bytes: 1, ..Limits::default() };
    let tuning = replica::Tuning { limits, ..Default::default() };
    let (mut group, _) = rotating_in(Group::tuned(tuning), false);
    assert!(send(&mut group, 0, Some(0), "carried"));
    let writer = group.writer(1);
    let bid = Some(Bid { base: ORIGIN, ballot: Ballot { time: 10, proposer: 0 } });
    for member in 1..4 {
        let caller = writer.call(&mut group, member);
        group.send(caller, writer.ceiling(2, 10));
        group.send(caller, writer.write(writes::item(id(2), CARRIED, bid, "other")));
    }
    group.run(5 * MILLISECOND);
    let decree = sweeping(&group);
    assert!(carry(&mut group, &decree) >= 3);
}

/// A client of the namespace's writer, which runs only while a test waits for it.
struct Stepped {
    client: Client<DataKey>,
    callers: [Caller; 4],
}

impl Stepped {
    fn new(group: &mut Group, seed: u8) -> Self {
        let Writer { key, credential, .. } = group.writer(1);
        let callers = [0, 1, 2, 3].map(|at| group.call(at, key.public(), Some(credential.clone())));
        let (map, seed, tuning) = (group.map.clone(), [seed; 32], Tuning::default());
        let client = Client::new(Config { map, credential, key, seed, tuning }, DataKey(1));
        Self { client, callers }
    }

    /// Begins a put of the first key, and stops once it is signed. No member gets it.
    fn strand_put(&mut self, group: &mut Group, value: &str, timeout: Micros) {
        let put = Operation::put(Envelope::plain(b"key", Some(value.as_bytes())).encode());
        self.client.submit(group.clock(), 0, id(1), put, group.now + timeout);
        (0..4).for_each(|at| self.client.handle(group.clock(), Event::Connected(group.node(at))));
        let mut is_signed = false;
        while !is_signed {
            self.step(group, |request| {
                is_signed |= matches!(request, Request::Write { .. });
                is_signed
            });
        }
    }

    fn step(
        &mut self,
        group: &mut Group,
        mut is_lost: impl FnMut(&Request) -> bool,
    ) -> Option<Result<Success, Failure>> {
        let (mut outputs, mut ended) = (Vec::new(), None);
        self.client.poll(group.clock(), &mut outputs);
        for output in outputs {
            match output {
                Output::Send(_, Request::Hello { .. }) => {}
                Output::Send(node, request) if !is_lost(&request) => {
                    let member = (0..4).position(|at| group.node(at) == node).unwrap();
                    group.send(self.callers[member], request);
                }
                Output::Done(_, result) => ended = Some(result),
                _ => {}
            }
        }
        deliver_replies(group, &mut self.client, &self.callers);
        ended
    }

    fn finish(&mut self, group: &mut Group, is_cut_off: bool) -> Result<Success, Failure> {
        std::iter::repeat_with(|| self.step(group, |_| is_cut_off)).flatten().next().unwrap()
    }

    fn run(&mut self, group: &mut Group, operation: Operation) -> Success {
        self.client.submit(group.clock(), 1, id(1), operation, group.now + 5 * SECOND);
        self.finish(group, false).unwrap()
    }
}

/// A rotation with no sweep passes two puts. The client of the second has given up, and reads the key.
#[test]
fn a_put_that_a_rotation_has_passed_succeeds_only_if_it_is_stored() {
    let mut group = Group::new();
    let [mut lower, mut higher] = [1, 2].map(|seed| Stepped::new(&mut group, seed));
    lower.strand_put(&mut group, "lower", 100 * SECOND);
    higher.strand_put(&mut group, "higher", SECOND);
    assert!(higher.finish(&mut group, true).unwrap_err().outcome_unknown);

    let complete = second_generation(&group, true, Extension::implied(2));
    for caller in sessions(&mut group) {
        group.send(caller, Request::Learn(Fact::Rotation(complete.clone())));
    }
    group.run(10 * MILLISECOND);
    assert!(higher.client.learn_rotation(&complete));
    higher.run(&mut group, Operation::Update(Box::new(|_| None)));
    assert_eq!(higher.run(&mut group, Operation::Get).found, None);

    lower.finish(&mut group, false).unwrap();
    let found = higher.run(&mut group, Operation::Get).found.unwrap();
    assert_eq!(Envelope::decode(&found).unwrap().value(), Some(&b"lower"[..]));
}
