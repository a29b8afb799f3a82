//! Puts that wait in a queue while another write is chosen.

use std::sync::Arc;

use quorate_engine::client::{Client, Failure, Operation, Success};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::certificate::VoteSet;
use quorate_protocol::formats::messages::{Ask, Tell};
use quorate_protocol::merkle::Path;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::clients::{Plain, exchange, other_client};
use crate::group::{Caller, Group, id};
use crate::wired::{STEP, Wired};
use crate::writes::{ballot, is_promise, prepare};

/// The tokens of a put of key 1 that soon times out, and of one that is submitted with it and does not.
const OLD: usize = 11;
const PATIENT: usize = 12;

fn put(wired: &mut Wired, token: usize, key: usize, value: &str, timeout: Micros) {
    let (now, put) = (wired.group.clock(), Operation::put(value.into()));
    wired.client.submit(now, token as u64, id(key), put, now.steady + timeout);
}

/// Begins both puts, and returns their batch, which has reached nobody.
fn delay_puts(wired: &mut Wired, patient_key: usize) -> Request {
    put(wired, PATIENT, patient_key, "patient", 20 * SECOND);
    put(wired, OLD, 1, "old", SECOND);
    wired.is_lost = |_, request| {
        let Request::Write { batch, .. } = request else { return false };
        batch.writes.iter().any(|(_, write)| write.ciphertext == "old")
    };
    assert!(wired.finish(OLD).unwrap_err().outcome_unknown);
    wired.last_lost.take().unwrap()
}

fn deliver(wired: &mut Wired, late: &Request) {
    wired.is_lost = |_, _| false;
    (0..4).for_each(|member| wired.group.send(wired.callers[member], late.clone()));
}

/// Another client's put of key 1.
struct Later {
    client: Client<Plain>,
    callers: Vec<Caller>,
}

impl Later {
    fn begin(group: &mut Group) -> Self {
        let (client, callers) = other_client(group, Operation::put("new".into()));
        let mut later = Self { client, callers };
        later.wait(group, 3);
        later
    }

    fn step(&mut self, group: &mut Group) -> Option<Result<Success, Failure>> {
        exchange(group, &mut self.client, &self.callers, |_, _| {})
    }

    fn wait(&mut self, group: &mut Group, steps: usize) {
        (0..steps).for_each(|_| assert_eq!(self.step(group), None));
    }

    fn finish(mut self, group: &mut Group) {
        (0..).find_map(|_| self.step(group)).unwrap().unwrap();
    }
}

/// The later put is queued while its ceiling is synced, and the `late` write is chosen meanwhile. The put of
/// key 2 keeps its batch open, so its votes are forwarded.
fn assert_a_later_put_outlasts(mut wired: Wired, late: &Request) {
    wired.run(1200 * MILLISECOND);
    wired.group.commit_time = 50 * MILLISECOND;
    let mut later = Later::begin(&mut wired.group);
    deliver(&mut wired, late);
    later.wait(&mut wired.group, 4);
    wired.group.run(100 * MILLISECOND);
    wired.run(60 * MILLISECOND);
    later.finish(&mut wired.group);
    assert_eq!(wired.perform(1, Operation::Get).unwrap(), b"new");
}

fn warm_client() -> Wired {
    let mut wired = Wired::new();
    wired.perform(100, Operation::put(vec![7]));
    wired
}

#[test]
fn a_put_is_not_absorbed_by_one_that_had_its_promises_already() {
    let mut wired = warm_client();
    let late = delay_puts(&mut wired, 2);
    assert_a_later_put_outlasts(wired, &late);
}

/// No member has heard of the earlier put's ballot when the later one is queued.
#[test]
fn a_put_is_not_absorbed_by_one_under_a_kept_promise() {
    let mut wired = warm_client();
    (1..=2).for_each(|key| wired.submit(key, Operation::put("first".into())));
    wired.run(STEP);
    let late = delay_puts(&mut wired, 2);
    wired.finish(1).unwrap();
    let Request::Write { batch, .. } = &late else { panic!("only writes were lost") };
    assert!(batch.writes.iter().all(|(_, write)| write.header.ballot.step == 1));
    assert_a_later_put_outlasts(wired, &late);
}

/// A writer that has prepared key 1 at every member, and signs nothing.
struct Idler(Ballot, Vec<Caller>);

impl Idler {
    fn prepare(group: &mut Group) -> Self {
        let (writer, ballot) = (group.writer(1), ballot(group.now));
        let callers = Vec::from_iter((0..4).map(|member| writer.call(group, member)));
        callers.iter().for_each(|it| group.send(*it, prepare(id(1), ballot, 2 * SECOND)));
        Self(ballot, callers)
    }

    fn leave(self, group: &mut Group) {
        self.1.iter().for_each(|it| group.send(*it, Request::Ask(id(1), Ask::Leave(self.0))));
    }
}

/// Has two puts of key 1 share a write that nobody will accept. The one that gave it its value has ended.
/// Returns that write, and the writer that has the turn now.
fn preempt_merged_puts(wired: &mut Wired) -> (Request, Idler) {
    let late = delay_puts(wired, 1);
    Idler::prepare(&mut wired.group);
    wired.group.run(2100 * MILLISECOND);
    let holder = Idler::prepare(&mut wired.group);
    assert!(holder.1.iter().all(|it| wired.group.replies(*it).iter().any(is_promise)));
    (late, holder)
}

/// The first client's next ballot waits ahead of the later put, and gets its promises after that has begun.
#[test]
fn a_put_is_not_absorbed_by_an_answered_one_that_is_signed_again() {
    let mut wired = warm_client();
    let (late, holder) = preempt_merged_puts(&mut wired);
    deliver(&mut wired, &late);
    wired.run(150 * MILLISECOND);
    let next = Idler::prepare(&mut wired.group);
    let mut later = Later::begin(&mut wired.group);
    later.wait(&mut wired.group, 2);
    holder.leave(&mut wired.group);
    wired.run(100 * MILLISECOND);
    next.leave(&mut wired.group);
    let ended = (0..).find_map(|_| {
        wired.run(STEP);
        later.step(&mut wired.group)
    });
    assert!(ended.unwrap().is_ok() && wired.finish(PATIENT).is_ok());
    let found = String::from_utf8(wired.perform(1, Operation::Get).unwrap()).unwrap();
    assert!(["new", "patient"].contains(&&*found), "{found}");
}

#[test]
fn a_put_is_saved_though_the_one_that_shared_its_write_has_timed_out() {
    let mut wired = warm_client();
    wired.perform(1, Operation::put("first".into()));
    let (late, holder) = preempt_merged_puts(&mut wired);
    holder.leave(&mut wired.group);
    deliver(&mut wired, &late);
    wired.finish(PATIENT).unwrap();
    assert_eq!(wired.perform(1, Operation::Get).unwrap(), b"patient");
}

#[test]
fn an_absorbed_put_gets_only_the_votes_that_were_checked() {
    let mut wired = warm_client();
    let holder = Idler::prepare(&mut wired.group);
    wired.submit(1, Operation::put("concurrent".into()));
    wired.run(3 * STEP);
    Idler::prepare(&mut wired.group);
    let Later { mut client, callers } = Later::begin(&mut wired.group);
    holder.leave(&mut wired.group);
    wired.run(100 * MILLISECOND);
    let pad = |_, reply: &mut Reply| {
        if let Reply::Tell { tell: Tell::Certified(certified), .. } = reply {
            let sets = &mut Arc::make_mut(certified).certificate.votes;
            let repeated = VoteSet { path: Path::default(), ..sets[0].clone() };
            sets.extend([VoteSet { votes: [].into(), ..repeated.clone() }, repeated]);
        }
    };
    let ended = (0..).find_map(|_| exchange(&mut wired.group, &mut client, &callers, pad));
    let Success { ballot, certificate, .. } = ended.unwrap().unwrap();
    assert_eq!((ballot, certificate), (None, wired.finish(1).unwrap().certificate));
}
