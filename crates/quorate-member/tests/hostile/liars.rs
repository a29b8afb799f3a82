//! False tops, bounds, votes and columns, against a real client and against the liar's peers.

use std::rc::Rc;
use std::sync::Arc;

use quorate_engine::client::{Operation, Success};
use quorate_member::{Event, Machine};
use quorate_protocol::credential::Role;
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::bounds::{Bounds, Horizon, State};
use quorate_protocol::formats::messages::{Shown, Tell, Verdict};
use quorate_protocol::formats::pass::Receipt;
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Cell, Found, OpenTop, Reply, Request, Voted};

use crate::clients::{exchange, other_client};
use crate::eras;
use crate::group::{Group, LONG_AGO, NEVER, id, key};
use crate::passes::{held, page, put, without_repair, write};
use crate::wired::{STEP, Wired};
use crate::writes::{self, Item, ballot};

const LIAR: usize = 3;
/// An honest member that a test may keep from the client, so that every quorum has the liar.
const FAR: usize = 0;
const HIGH: Ballot = ballot(Micros::MAX);
const HIGH_BOUNDS: Bounds = Bounds {
    ceiling: HIGH,
    minimum: HIGH,
    watermark: HIGH,
    endorsed: HIGH,
    horizon: Horizon { ballot: HIGH, clock: Micros::MAX },
    ripe: HIGH,
    unsettled: Unsettled::UNKNOWN,
};

/// A write of key 1, whose value is its counter.
fn numbered(counter: u8) -> Item {
    writes::item(id(1), ballot(counter.into()), vec![counter])
}

fn lie(wired: &mut Wired, edit: impl Fn(&mut Reply) + 'static) {
    wired.tamper =
        Box::new(move |at, replies| replies.iter_mut().filter(|_| at == LIAR).for_each(&edit));
}

fn claim(wired: &mut Wired, bounds: Bounds) {
    wired.hear(LIAR, Reply::Bounds(Arc::new([(SlotSet::from_fn(|_| true), bounds)])));
}

fn call_final(reply: &mut Reply) {
    match reply {
        Reply::Found { found, .. } => found.open.clear(),
        Reply::Tell {
            tell: Tell::Shown(_, shown) | Tell::Verdict { shown: Some(shown), .. },
            ..
        } => {
            shown.state = State::Final;
        }
        Reply::Bounds(_) => *reply = Reply::Pong,
        _ => {}
    }
}

fn call_absent(reply: &mut Reply) {
    call_final(reply);
    match reply {
        Reply::Found { found, .. } => {
            let given = found.fingerprints.iter_mut().filter(|it| **it != Fingerprint::NO_ANSWER);
            given.for_each(|fingerprint| *fingerprint = Fingerprint::ABSENT);
            found.cells.clear();
        }
        Reply::Tell {
            tell: Tell::Shown(_, shown) | Tell::Verdict { shown: Some(shown), .. },
            ..
        } => {
            **shown = Shown { top: Rank::ABSENT, state: State::Final, body: None, proof: None };
        }
        _ => {}
    }
}

fn reader(group: Group) -> Wired {
    let reader = group.writer(1).issue(key(50), Role::Reader);
    Wired::join(group, &reader, 0)
}

/// Runs an operation on key 1. The far member is heard only after two seconds.
fn perform_without_the_far(wired: &mut Wired, operation: Operation) -> Success {
    wired.down.speeds[FAR] = 0;
    wired.submit(1, operation);
    wired.run(2 * SECOND);
    wired.down.speeds[FAR] = usize::MAX;
    wired.finish(1).unwrap()
}

/// Member 1 has missed the later write of key 1, and the liar repeats the earlier one's fingerprint.
#[test]
fn a_liar_and_a_stale_member_make_no_key_of_a_column_unchanged() {
    let (mut group, writer) = without_repair();
    for item in [numbered(1), writes::item(id(2), ballot(1), vec![1])] {
        (0..4).for_each(|member| assert!(write(&mut group, &writer, member, item.clone())));
    }
    let mut wired = reader(group);
    let keys = [1, 2].map(|key| {
        wired.submit(key, Operation::Check);
        (id(key), wired.finish(key).unwrap().source.unwrap().rank.fingerprint)
    });
    let check = |wired: &mut Wired, keys: &[_]| {
        perform_without_the_far(wired, Operation::CheckAll(keys.into())).unchanged.unwrap()
    };
    assert_eq!(*check(&mut wired, &keys), [true, true]);
    assert_eq!(*check(&mut wired, &[(id(1), keys[1].1), keys[1]]), [false, true]);
    for member in [FAR, 2, LIAR] {
        assert!(write(&mut wired.group, &writer, member, numbered(2)));
    }
    lie(&mut wired, move |reply| {
        if let Reply::Found { found, .. } = reply {
            found.fingerprints.iter_mut().zip(keys).for_each(|(it, old)| *it = old.1);
            found.open.clear();
        }
    });
    assert_eq!(*check(&mut wired, &keys), [false, true]);
}

/// The later write has two accepts, so the next writer may pass over it.
#[test]
fn a_false_final_decides_no_write_for_a_get() {
    let (mut group, writer) = without_repair();
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, numbered(1))));
    (2..4).for_each(|member| assert!(write(&mut group, &writer, member, numbered(2))));
    let mut wired = reader(group);
    lie(&mut wired, call_final);
    wired.submit(1, Operation::Get);
    assert!(wired.finish(1).is_err());
}

/// Member 1 has missed the later write, which the liar voted for.
#[test]
fn false_bounds_make_no_older_answer_current() {
    let watermark = Bounds { horizon: Horizon::default(), ..HIGH_BOUNDS };
    let operations: [fn() -> Operation; 2] = [|| Operation::Get, || Operation::update(|_| None)];
    for (has_older, bounds) in [(true, watermark), (false, watermark), (false, HIGH_BOUNDS)] {
        for operation in operations {
            let mut group = Group::new();
            let writer = group.writer(1);
            (0..4)
                .for_each(|at| assert!(!has_older || write(&mut group, &writer, at, numbered(1))));
            group.run(2 * SECOND);
            group.set_script(|_, _, _| NEVER);
            assert!([FAR, 2].into_iter().all(|at| write(&mut group, &writer, at, numbered(2))));
            let mut wired = Wired::join(group, &writer, 0);
            claim(&mut wired, bounds);
            lie(&mut wired, call_final);
            assert_eq!(perform_without_the_far(&mut wired, operation()).found, Some(vec![2]));
        }
    }
}

#[test]
fn a_false_horizon_drops_no_key_and_stops_no_call() {
    let mut wired = Wired::new();
    claim(&mut wired, HIGH_BOUNDS);
    lie(&mut wired, call_absent);
    let absent = perform_without_the_far(&mut wired, Operation::Get).source.unwrap();
    assert_eq!(absent.missing_under, Some(Horizon::default()));
    wired.perform(1, Operation::put(vec![1]));
    assert_eq!(perform_without_the_far(&mut wired, Operation::Get).found, Some(vec![1]));
    assert_eq!(wired.perform(1, Operation::update(|_| Some(vec![2]))), Some(vec![1]));
}

#[test]
fn false_tails_and_ceilings_use_up_no_ballots() {
    let mut wired = Wired::new();
    let mut forged = wired.group.writer(1).signed_ceiling(1, 1);
    forged.body.counter = Micros::MAX / 2;
    claim(&mut wired, HIGH_BOUNDS);
    wired.hear(LIAR, Reply::Ceiling(Box::new(forged)));
    lie(&mut wired, |reply| match reply {
        Reply::Tell { tell: Tell::Verdict { verdict, tail, .. }, .. } => {
            (*verdict, *tail) = (Verdict::Preempted, ballot(Micros::MAX / 2));
        }
        Reply::Voted(voted) => voted.tails = vec![(0, ballot(Micros::MAX / 2)), (999, HIGH)],
        reply => call_final(reply),
    });
    for value in 0..3 {
        perform_without_the_far(&mut wired, Operation::put(vec![value]));
        let counter = held(&wired.group, 1, 1).unwrap();
        assert!(counter < wired.group.now + 600 * SECOND, "{counter} for value {value}");
    }
}

/// The liar has accepted eight writes of nine. The far member gets none.
#[test]
fn a_vote_with_a_false_bitmap_saves_no_write_that_it_does_not_sign() {
    let bitmaps: [fn(&Voted) -> Bitmap; 5] = [
        |voted| voted.accepted,
        |_| Bitmap::all(9),
        |voted| Bitmap::all(9) - voted.accepted,
        |_| Bitmap::all(200),
        |_| Bitmap::EMPTY,
    ];
    for (case, bitmap) in bitmaps.into_iter().enumerate() {
        let (mut group, writer) = without_repair();
        let caller = writer.connect(&mut group, LIAR);
        group.send(caller, writer.ceiling(1, Micros::MAX));
        group.send(caller, writer.write(put(4, Micros::MAX - 1)));
        let mut wired = Wired::join(group, &writer, 0);
        wired.perform(100, Operation::put(vec![7]));
        wired.is_lost = |member, request| member == FAR && matches!(request, Request::Write { .. });
        lie(&mut wired, move |reply| {
            if let Reply::Voted(voted) = reply {
                voted.accepted = bitmap(voted);
            }
        });
        (0..9).for_each(|key| wired.submit(key, Operation::put(vec![7])));
        for key in 0..9 {
            let certificate = wired.finish(key).ok().map(|success| success.certificate.unwrap());
            assert_eq!(certificate.is_some(), case == 0 && key != 4, "case {case}, key {key}");
            assert!(certificate.is_none_or(|it| it.verify(&wired.group.map).is_ok()));
        }
        assert_eq!(
            wired.client.reputations()[LIAR].1.lies > 0,
            (1..4).contains(&case),
            "case {case}"
        );
    }
}

#[test]
fn a_malformed_column_changes_no_answer() {
    fn open(number: u16) -> OpenTop {
        OpenTop { number, ballot: Ballot::MAX, state: State::Accepted }
    }
    let edits: [fn(&mut Found); 9] = [
        |found| found.fingerprints.clear(),
        |found| found.fingerprints.push(Fingerprint::ABSENT),
        |found| found.fingerprints.reverse(),
        |found| found.cells = vec![(1, Cell::Deferred), (0, Cell::Deferred)],
        |found| found.cells = vec![(u16::MAX, Cell::Deferred)],
        |found| found.cells = (0..4).map(|number| (number, Cell::Deferred)).collect(),
        |found| found.cells = (0..4).map(|number| (number, Cell::Value(numbered(9).1))).collect(),
        |found| found.open = vec![open(0), open(0), open(u16::MAX)],
        |found| found.open = (0..4).map(open).collect(),
    ];
    for (liar, edit) in (0..4).flat_map(|liar| edits.map(|edit| (liar, edit))) {
        let mut wired = Wired::new();
        (0..3).for_each(|key| _ = wired.perform(key, Operation::put(vec![key as u8])));
        wired.tamper = Box::new(move |member, replies| {
            for reply in replies.iter_mut().filter(|_| member == liar) {
                if let Reply::Found { found, .. } = reply {
                    edit(found);
                }
            }
        });
        let copy = || Operation::update(|found| found.map(Vec::from));
        for operation in [(|| Operation::Get) as fn() -> Operation, copy] {
            (0..4).for_each(|key| wired.submit(key, operation()));
            let found = [0, 1, 2, 3].map(|key| wired.finish(key).unwrap().found);
            assert_eq!(found, [Some(vec![0]), Some(vec![1]), Some(vec![2]), None]);
        }
    }
}

/// The thief signs above the saved write in the old era, in the era of its revocation, or in one to come.
#[test]
fn no_call_takes_a_revoked_writers_write_from_a_liar() {
    for era in 1..=3 {
        let mut group = Group::new();
        let (writer, thief) = (group.writer(1), group.writer(1).sibling(key(77)));
        (0..4).for_each(|member| assert!(write(&mut group, &thief, member, numbered(1))));
        eras::revoke_for_good(&mut group, 0..4, &thief);
        let stolen = Ballot::at(Era(era), 9);
        group.disks[LIAR].plant(thief.sign(writes::item(id(1), stolen, "planted")));
        let mut wired = Wired::join(group, &writer, 0);
        for operation in [Operation::Get, Operation::settle(), Operation::Get] {
            assert_eq!(
                perform_without_the_far(&mut wired, operation).found,
                Some(vec![1]),
                "era {era}"
            );
        }
    }
}

/// Only member 0 and the liar know the write, and nobody hears member 0.
#[test]
fn a_liars_repeated_receipts_make_no_write_final() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.run(SECOND);
    let root = writer.sign_all(vec![numbered(1)]).root();
    let receipt = Receipt { namespace: writer.namespace, root, accepted: Some(Bitmap::all(200)) };
    group.set_script(move |from, to, reply| {
        if let (LIAR, 0, Some(page)) = (from, to, page(reply)) {
            page.receipts.extend(vec![receipt.clone(); 5]);
        }
        if from == 0 { NEVER } else { MILLISECOND }
    });
    assert!(write(&mut group, &writer, 0, numbered(1)));
    for _ in 0..2 * LONG_AGO / SECOND {
        assert_ne!(group.disks[0].state(&writer.key_of(1)), Some(State::Final));
        group.run(SECOND);
    }
    assert_eq!(held(&group, 0, 1), None);
}

#[test]
fn a_peers_false_bounds_move_nobody_elses() {
    for ballot in [ballot(2), HIGH] {
        assert_peers_ignore(Bounds { horizon: Horizon { ballot, clock: SECOND }, ..HIGH_BOUNDS });
    }
}

fn assert_peers_ignore(bounds: Bounds) {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.set_script(move |from, _, reply| {
        if let (LIAR, Reply::Pass { message, .. }) = (from, reply) {
            message.reports.iter_mut().for_each(|report| report.stance.bounds = bounds);
        }
        MILLISECOND
    });
    (0..4).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group.run(2 * LONG_AGO);
    let ceiling = ballot(2 * SECOND);
    let expected = Bounds { ceiling, minimum: ceiling, watermark: ceiling, ..Bounds::default() };
    (0..LIAR).for_each(|member| assert_eq!(eras::bounds(&mut group, member), Some(expected)));
}

/// The first put is chosen late. Meanwhile a second write, with a higher ballot, has had the promises of
/// members 0 and 1 and the liar, and has been signed and given up. The liar hides both from the last put.
#[test]
fn a_put_is_not_absorbed_below_a_write_that_may_still_take_effect() {
    let mut wired = Wired::new();
    wired.perform(100, Operation::put(vec![7]));
    wired.group.set_script(|_, _, _| NEVER);
    wired.is_lost =
        |member, request| member == 1 || member == 2 && matches!(request, Request::Write { .. });
    wired.submit(1, Operation::put("first".into()));
    wired.run(3 * STEP);
    let late = wired.last_lost.take().filter(|it| matches!(it, Request::Write { .. })).unwrap();
    let (writer, counter) = (wired.group.writer(1), wired.group.now);
    for member in [0, 1, LIAR] {
        let caller = writer.call(&mut wired.group, member);
        wired.group.send(caller, writes::prepare(id(1), ballot(counter), 2 * SECOND));

        assert!(wired.group.replies(caller).iter().any(writes::is_promise));
    }

    let (mut last, callers) = other_client(&mut wired.group, Operation::put("last".into()));
    let saved = (0..).find_map(|step| {
        if step == 3 {
            wired.is_lost = |_, _| false;
            wired.group.send(wired.callers[2], late.clone());
        }
        wired.run(STEP);
        exchange(&mut wired.group, &mut last, &callers, |member, reply| {
            if member == LIAR && !matches!(reply, Reply::Bounds(_)) {
                call_absent(reply)
            }
        })
    });
    assert!(wired.finish(1).unwrap().ballot.unwrap() < ballot(counter));
    assert!(saved.unwrap().unwrap().certificate.unwrap().rank().ballot > ballot(counter));
}

#[test]
fn an_answer_without_bounds_counts_for_nothing() {
    for operation in [Operation::Get, Operation::put(vec![1]), Operation::settle()] {
        let mut wired = Wired::new();
        wired.perform(100, Operation::put(vec![7]));
        wired.hear(LIAR, Reply::Bounds(Arc::new([])));
        lie(&mut wired, call_absent);
        assert_eq!(perform_without_the_far(&mut wired, operation).found, None);
    }
}

/// A replica would ask nothing of a peer whose standing it kept, since that names another map.
#[test]
fn a_replica_keeps_nothing_of_a_standing_that_fails_its_check() {
    let mut group = Group::new();
    let mut standing = group.replicas[LIAR].status().standing;
    standing.incarnations = vec![standing.incarnations[0].clone(); 1000];
    standing.map.0[0] ^= 1;
    group.tell(0, Event::PeerReply(group.node(LIAR), Reply::Standing(standing.into())));
    group.run(SECOND);
    let was_asked = Rc::new(std::cell::Cell::new(false));
    let seen = was_asked.clone();
    group.set_script(move |from, to, reply| {
        seen.set(seen.get() || (from, to) == (LIAR, 0) && reply.request().is_some());
        MILLISECOND
    });
    group.run(20 * SECOND);
    assert!(was_asked.get() && group.lies() == 1);
}
