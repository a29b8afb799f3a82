//! One acceptor, with every message and commit in the test's hands. A ballot's counter is its session too.

use std::collections::BTreeMap;

use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use quorate_member::acceptor::{Acceptor, Change, Changes, Notice, Settings, Top};
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::Verdict::*;
use quorate_protocol::formats::messages::{Prepare, Recall, Verdict};
use quorate_protocol::formats::votes::{BatchVotes, Bitmap};
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::record::Id;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::samples::{ballot, batch, key, vote, write};

#[derive(Clone, Default)]
struct Disk {
    ceiling: Ballot,
    tops: BTreeMap<Id, (Held, State)>,
}

impl Disk {
    fn apply(&mut self, Changes { ceiling, keys }: Changes) {
        self.ceiling = ceiling.unwrap_or(self.ceiling);
        for (id, change) in keys {
            match change {
                Change::Top(Some(write), state) => drop(self.tops.insert(id, (write, state))),
                Change::Top(None, _) => drop(self.tops.remove(&id)),
                Change::State(fingerprint, state) => {
                    let top = self.tops.get_mut(&id).unwrap();
                    assert_eq!(top.0.rank().fingerprint, fingerprint);
                    top.1 = state;
                }
            }
        }
    }

    fn open(&self, settings: Settings, faults: Faults) -> Acceptor {
        let open = self.tops.iter().filter(|(_, (_, state))| *state != State::Final);
        let open =
            open.map(|(id, (write, state))| (*id, Top { rank: write.rank(), state: *state }));
        Acceptor::new(settings, faults, 1, self.ceiling.max(Ballot::first_of(Era::FIRST)), open)
    }
}

const ID: Id = Id([0; 16]);

struct Rig {
    acceptor: Acceptor,
    disk: Disk,
    now: Micros,
}

fn at(counter: u64) -> HashedWrite {
    write(key(0), counter, &[], b"value")
}

fn held(write: HashedWrite) -> Option<Held> {
    Some(Held::Batched(batch([write]), 0))
}

impl Rig {
    fn with(settings: Settings) -> Self {
        let disk = Disk::default();
        let mut rig = Self { acceptor: disk.open(settings, Faults(1)), disk, now: 0 };
        rig.acceptor.raise_ceiling(ballot(100));
        rig.commit();
        rig
    }

    fn new() -> Self {
        Self::with(Settings::default())
    }

    fn restart(&mut self) {
        self.acceptor = self.disk.open(Settings::default(), Faults(1));
    }

    fn prepare_key(&mut self, id: Id, counter: u64, turn: Micros, is_urgent: bool) -> Verdict {
        let prepare = Prepare { ballot: ballot(counter), turn: turn as u32, is_urgent };
        self.acceptor.prepare(self.now, counter, id, prepare).0
    }

    fn prepare(&mut self, counter: u64) -> Verdict {
        self.prepare_key(ID, counter, 0, false)
    }

    fn accept(&mut self, write: HashedWrite) -> bool {
        let session = Some(write.header().ballot.counter);
        !self.acceptor.accept(self.now, session, &batch([write]), Bitmap::all(1)).is_empty()
    }

    /// Returns the counters of the writes that it votes for.
    fn commit(&mut self) -> Vec<u64> {
        self.disk.apply(self.acceptor.take_changes());
        let votes = self.acceptor.landed(self.now).into_iter();
        votes
            .flat_map(|it| {
                it.accepted.iter().map(move |at| it.batch.writes()[at].rank().ballot.counter)
            })
            .collect()
    }

    fn notices(&mut self) -> Vec<Notice> {
        let mut notices = Vec::new();
        self.acceptor.poll(self.now, &mut notices);
        notices
    }

    fn verdicts(&mut self) -> Vec<(u64, Verdict)> {
        let verdict = |notice| match notice {
            Notice::Verdict { ballot, verdict, .. } => (ballot.counter, verdict),
            other => panic!("{other:?}"),
        };
        self.notices().into_iter().map(verdict).collect()
    }

    fn wait(&mut self, duration: Micros) -> Vec<(u64, Verdict)> {
        self.now += duration;
        self.verdicts()
    }
}

#[test]
fn a_vote_and_the_next_promise_wait_for_the_disk() {
    let mut rig = Rig::new();
    assert_eq!((rig.prepare(5), rig.prepare(7), rig.prepare(6)), (Promised, Queued, Queued));
    assert!(rig.accept(at(5)));
    assert_eq!((rig.verdicts(), rig.acceptor.durable_top(&ID)), (vec![], None));
    assert_eq!(rig.commit(), [5]);
    assert_eq!(rig.verdicts(), [(6, Promised)]);
    assert_eq!(rig.acceptor.durable_top(&ID).unwrap().rank, at(5).rank());
}

#[test]
fn a_promise_waits_for_its_ceiling_and_a_restart_refuses_everything_below_that() {
    let mut rig = Rig::new();
    assert_eq!(rig.prepare(150), Uncovered);
    assert!(!rig.accept(at(150)));
    rig.acceptor.raise_ceiling(ballot(200));
    assert_eq!((rig.prepare(150), rig.verdicts()), (Queued, vec![(150, Uncovered)]));
    rig.commit();
    assert_eq!(rig.verdicts(), [(150, Promised)]);
    rig.restart();
    assert!(!rig.accept(at(149)));
    assert_eq!(rig.prepare(199), Preempted);
}

#[test]
fn nothing_below_the_top_is_promised_or_accepted() {
    let mut rig = Rig::new();
    let mut twins = [at(5), write(key(0), 5, &[], b"other")];
    twins.sort_by_key(HashedWrite::rank);
    assert!(rig.accept(twins[1].clone()));
    assert!(!rig.accept(twins[0].clone()) && !rig.accept(at(4)));
    assert_eq!(rig.prepare(5), Preempted);
    assert!(rig.accept(twins[1].clone()), "a repeated write gets its vote again");
    assert_eq!(rig.commit(), [5, 5]);
}

#[test]
fn a_lower_write_waits_until_the_promise_is_handed_back() {
    let mut rig = Rig::new();
    assert_eq!(rig.prepare(6), Promised);
    assert!(!rig.accept(at(5)));
    assert_eq!(rig.verdicts(), [(6, Recalled(Recall(1)))]);
    rig.acceptor.hand_back(0, 9, ID, Recall(1));
    rig.acceptor.leave(0, 9, ID, ballot(6));
    assert_eq!(rig.commit(), [0; 0], "only its own session releases a promise");
    rig.acceptor.hand_back(0, 6, ID, Recall(1));
    assert_eq!((rig.commit(), rig.verdicts()), (vec![5], vec![(6, Promised)]));
}

#[test]
fn a_late_hand_back_does_not_release_the_next_promise() {
    let mut rig = Rig::new();
    assert_eq!((rig.prepare(6), rig.prepare(5)), (Promised, Queued));
    assert_eq!(rig.verdicts(), [(6, Recalled(Recall(1)))]);
    assert_eq!(rig.prepare(6), Promised);
    rig.acceptor.hand_back(0, 6, ID, Recall(1));
    assert_eq!(rig.verdicts(), [(6, Recalled(Recall(2)))]);
    rig.acceptor.hand_back(0, 6, ID, Recall(2));
    assert_eq!(rig.verdicts(), [(5, Promised)]);
}

#[test]
fn a_lapsed_turn_empties_the_queue_and_keeps_its_promise() {
    let mut rig = Rig::new();
    assert_eq!((rig.prepare(6), rig.prepare(7), rig.prepare(8)), (Promised, Queued, Queued));
    assert!(!rig.accept(at(5)));
    assert_eq!(rig.wait(249 * MILLISECOND), [(6, Recalled(Recall(1)))]);
    assert_eq!(rig.acceptor.next_wake(), 250 * MILLISECOND);
    assert_eq!(rig.wait(MILLISECOND), [(6, Lapsed), (7, Lapsed), (8, Lapsed), (5, Preempted)]);
    assert!(!rig.accept(at(5)) && rig.accept(at(6)));
}

#[test]
fn a_dead_writers_turn_costs_the_next_one_nothing() {
    let mut rig = Rig::new();
    assert_eq!((rig.prepare(6), rig.wait(SECOND)), (Promised, vec![]));
    assert_eq!(rig.prepare(7), Promised);
    rig.acceptor.leave(rig.now, 7, ID, ballot(7));
    assert!(!rig.accept(at(5)));
}

#[test]
fn the_minimum_follows_the_ceiling_and_waits_a_while_for_a_slow_writer() {
    let mut rig = Rig::new();
    assert_eq!(rig.prepare_key(ID, 50, 60 * SECOND, false), Promised);
    assert_eq!(rig.prepare_key(key(1).id, 40, 0, false), Promised);
    assert_eq!((rig.wait(9 * SECOND), rig.acceptor.minimum()), (vec![], ballot(0)));
    assert_eq!((rig.wait(SECOND), rig.acceptor.minimum()), (vec![(40, Preempted)], ballot(50)));
    assert!(!rig.accept(write(key(1), 49, &[], b"")));
    rig.wait(40 * SECOND);
    assert!(rig.accept(at(50)));
    assert_eq!(
        (rig.commit(), rig.wait(SECOND), rig.acceptor.minimum()),
        (vec![50], vec![], ballot(100))
    );
}

#[test]
fn turns_hold_the_minimum_back_only_for_so_long() {
    let mut rig = Rig::new();
    for counter in [10, 20] {
        assert_eq!(rig.prepare_key(key(counter as u8).id, counter, 70 * SECOND, false), Promised);
        rig.wait(40 * SECOND);
    }
    assert_eq!(rig.acceptor.minimum(), ballot(100));
}

#[test]
fn the_minimum_that_it_shows_passes_no_vote_that_is_still_to_come() {
    let mut rig = Rig::new();
    assert!(rig.accept(at(5)));
    rig.acceptor.raise_ceiling(ballot(200));
    rig.acceptor.raise_minimum(ballot(300));
    assert_eq!((rig.acceptor.minimum(), rig.acceptor.unlisted_bound()), (ballot(5), ballot(200)));
    let changes = rig.acceptor.take_changes();
    assert_eq!(rig.acceptor.minimum(), ballot(5));
    rig.disk.apply(changes);
    rig.acceptor.landed(0);
    assert_eq!(rig.acceptor.minimum(), ballot(200));
    rig.acceptor.raise_ceiling(ballot(300));
    rig.acceptor.raise_minimum(ballot(300));
    assert_eq!(rig.acceptor.minimum(), ballot(200), "a restart would forget the rest");
}

#[test]
fn a_top_leaves_the_table_once_it_is_both_final_and_below_the_minimum() {
    let mut rig = Rig::new();
    assert!(rig.accept(at(5)) && rig.accept(write(key(1), 6, &[], b"")));
    rig.commit();
    assert!(!rig.acceptor.make_final(ID, at(4).rank().fingerprint));
    assert!(rig.acceptor.make_final(ID, at(5).rank().fingerprint));
    assert!(!rig.accept(at(4)));
    rig.acceptor.raise_minimum(ballot(100));
    assert_eq!(rig.acceptor.durable_top(&ID), None);
    assert_eq!(Vec::from_iter(rig.acceptor.overdue()), [(ballot(6), key(1).id)]);
    rig.commit();
    rig.restart();
    assert_eq!(Vec::from_iter(rig.acceptor.overdue()), [(ballot(6), key(1).id)]);
    assert_eq!(rig.acceptor.backlog(), 1);
}

#[test]
fn a_lowered_top_releases_no_promise() {
    let mut rig = Rig::new();
    assert!(rig.accept(at(8)));
    assert!(rig.acceptor.install(ID, held(at(5)), State::Final));
    assert_eq!(rig.commit(), [8]);
    assert!(!rig.accept(at(7)));
    assert!(!rig.acceptor.install(ID, held(at(100)), State::Final), "a restart would not cover it");
    assert!(rig.acceptor.install(ID, None, State::Final));
    rig.commit();
    assert!(rig.disk.tops.is_empty() && !rig.accept(at(7)));
}

#[test]
fn a_copy_becomes_an_accept_only_as_any_write_would() {
    let mut rig = Rig::new();
    assert!(rig.accept(at(5)));
    rig.commit();
    rig.acceptor.disown_accepts();
    rig.commit();
    assert_eq!(rig.disk.tops[&ID].1, State::Copied);
    assert_eq!(rig.prepare(6), Promised);
    assert!(!rig.accept(at(5)));
    rig.acceptor.leave(0, 6, ID, ballot(6));
    assert_eq!(rig.acceptor.durable_top(&ID).unwrap().state, State::Copied);
    assert_eq!((rig.commit(), rig.disk.tops[&ID].1), (vec![5], State::Accepted));
}

#[test]
fn a_namespace_full_of_open_writes_can_still_decide_them() {
    let mut rig = Rig::with(Settings { open_writes: 2, ..Settings::default() });
    let fresh = |number| write(key(number), 5, &[], b"");
    assert!(rig.accept(at(5)) && rig.accept(fresh(1)) && !rig.accept(fresh(2)));
    rig.commit();
    assert_eq!((rig.prepare_key(key(2).id, 5, 0, false), rig.prepare(6)), (Busy, Promised));
    for number in [2, 3] {
        assert_eq!(rig.prepare_key(key(number).id, 5, 0, true), Promised);
        assert!(rig.accept(fresh(number)));
    }
    assert_eq!(rig.prepare_key(key(4).id, 5, 0, true), Busy);
}

#[test]
fn waiters_are_bounded_and_drain() {
    let mut rig = Rig::with(Settings { waiters: 3, deferred_bytes: 0, ..Settings::default() });
    // A short queue has room beyond the limit.
    assert_eq!(rig.prepare(5), Promised);
    assert!((6..22).all(|it| rig.prepare(it) == Queued));
    assert_eq!(rig.prepare(22), Busy);
    assert!(!rig.accept(at(4)));
    assert_eq!(rig.verdicts(), [(4, Preempted)]);
    rig.wait(SECOND);
    assert_eq!(
        [1, 2, 3].map(|it| rig.prepare_key(key(it).id, 9, 0, false)),
        [Promised, Promised, Busy]
    );
    (0..10).for_each(|session| rig.acceptor.watch(rig.now, session, ID, Ballot::ZERO));
    rig.wait(20 * SECOND);
    assert_eq!((rig.acceptor.backlog(), rig.acceptor.next_wake()), (0, Micros::MAX));
}

#[test]
fn a_watch_fetches_the_writers_votes_and_headers_outlive_their_tops() {
    let mut rig = Rig::new();
    let second = batch([write(key(0), 6, &[at(5).rank().fingerprint], b"")]);
    assert!(rig.accept(at(5)) && rig.accept(second.writes()[0].clone()));
    rig.commit();
    assert_eq!(rig.notices(), [], "nobody wants the votes of an uncontended write");
    [(1, 6), (2, 7)]
        .into_iter()
        .for_each(|(session, least)| rig.acceptor.watch(0, session, ID, ballot(least)));
    assert_eq!(rig.notices(), [Notice::WantVotes(6, second.root())]);
    let votes = |count| BatchVotes {
        root: second.root(),
        epoch: 1,
        votes: (0..count).map(|it| vote(it, &second, Bitmap::all(1))).collect(),
    };
    rig.acceptor.learn_votes(&votes(2));
    assert_eq!(rig.notices(), []);
    rig.acceptor.learn_votes(&votes(3));
    let certified = rig.acceptor.certified(&ID).unwrap();
    assert_eq!(certified.certificate.verify(&crate::samples::map(1)), Ok(()));
    assert_eq!(rig.notices(), [Notice::Certified(1, certified)]);
    assert_eq!(rig.acceptor.headers(&at(5).rank().fingerprint, ballot(5)), [at(5).link().clone()]);
}

/// A new map makes a call prepare again, and its release of the first promise may be lost.
#[test]
fn a_writer_does_not_wait_out_a_long_turn_of_its_own() {
    for (session, waits) in [(5, false), (6, true)] {
        let mut rig = Rig::new();
        assert_eq!(rig.prepare_key(ID, 5, 5 * SECOND, false), Promised);
        let again = Prepare { ballot: ballot(6), turn: 0, is_urgent: false };
        assert_eq!(rig.acceptor.prepare(0, session, ID, again).0, Queued);
        let later = rig.acceptor.prepare(300 * MILLISECOND, session, ID, again).0;
        assert_eq!(later, if waits { Queued } else { Promised });
    }
}

/// The minimum passes the ballot of its predecessor, which brings the key up for review.
#[test]
fn a_final_top_above_the_minimum_still_refuses_lower_ballots() {
    let mut rig = Rig::new();
    for counter in [5, 9] {
        assert!(rig.accept(at(counter)));
        rig.commit();
    }
    assert!(rig.acceptor.make_final(ID, at(9).rank().fingerprint));
    rig.commit();
    rig.acceptor.raise_minimum(ballot(7));
    rig.notices();
    assert_eq!(rig.acceptor.durable_top(&ID).map(|it| it.rank), Some(at(9).rank()));
    assert!(!rig.accept(at(8)));
}

/// Each time costs every member a message, and the writer ten.
#[test]
fn a_writer_is_asked_for_its_votes_only_if_they_would_serve_a_watch() {
    let asks = |rig: &mut Rig, counter| {
        assert!(rig.accept(at(counter)));
        rig.commit();
        rig.notices().iter().any(|it| matches!(it, Notice::WantVotes(..)))
    };
    let mut rig = Rig::new();
    assert!(!asks(&mut rig, 4));
    assert_eq!((rig.prepare(5), rig.prepare(6)), (Promised, Queued));
    rig.acceptor.watch_for_put(0, 6, ID, ballot(6));
    assert!(!asks(&mut rig, 5), "it had its promise before the put came");
    assert!(!asks(&mut rig, 6), "it is the put's own");
    assert!(!asks(&mut rig, 7));
    // A read must end however fast its own client writes the key.
    rig.acceptor.watch(0, 9, ID, ballot(9));
    rig.acceptor.watch_for_put(0, 9, ID, ballot(9));
    assert!(!asks(&mut rig, 8) && asks(&mut rig, 9));
}

/// A turn outlasts the copy of a lower write, and its prepare may come again.
#[test]
fn a_promise_names_only_a_top_that_the_store_is_sure_to_show() {
    let named = |rig: &mut Rig| {
        let (prepare, mut top) = (Prepare { ballot: ballot(9), turn: 0, is_urgent: false }, None);
        rig.acceptor
            .prepare_all(0, (9, &prepare), (&[ID], Bitmap::all(1)), |_, it| top = it.unwrap());
        top
    };
    let (mut rig, copied) = (Rig::new(), batch([at(5)]));
    assert_eq!(named(&mut rig), None);
    rig.acceptor.accept(0, None, &copied, Bitmap::EMPTY);
    assert!(rig.acceptor.install(ID, Some(Held::Batched(copied, 0)), State::Copied));
    assert_eq!(named(&mut rig), None);
    rig.commit();
    assert_eq!(named(&mut rig), Some(at(5).rank().fingerprint));
    rig.acceptor.raise_minimum(ballot(6));
    assert_eq!(named(&mut rig), None);
}

/// A repeated prepare gives its key a queue. So the second rig has no columns, and it hears of finality key by key.
#[test]
fn columns_and_runs_act_as_single_keys_do() {
    for seed in 0..300 {
        let (mut rng, mut rigs) = (ChaCha12Rng::seed_from_u64(seed), [Rig::new(), Rig::new()]);
        let (ids, mut batches) = (Vec::from_iter((0..6).map(|it| key(it).id)), Vec::new());
        for step in 0..150 {
            let (counter, now) = (step / 6 + rng.random_range(1..5), rigs[0].now);
            let keys = Bitmap::from_iter(
                (0..6).filter(|_| rng.random_bool(0.5)).chain([step as usize % 6]),
            );
            let write = |at: usize| write(key(at as u8), counter, &[], b"");
            let [one, other] = &mut rigs;
            match rng.random_range(0..20) {
                0..5 => {
                    let prepare = Prepare { ballot: ballot(counter), turn: 0, is_urgent: false };
                    let mut verdicts = Vec::new();
                    one.acceptor.prepare_all(now, (counter, &prepare), (&ids, keys), |at, it| {
                        verdicts.push((at, it))
                    });
                    for (at, verdict) in verdicts {
                        let (id, free) = (ids[at], other.acceptor.backlog());
                        let said = other.acceptor.prepare(now, counter, id, prepare);
                        let stored = one.disk.tops.get(&id).map(|it| it.0.rank().fingerprint);
                        match verdict {
                            Ok(top) => {
                                assert!(said.0 == Promised && (top.is_none() || top == stored))
                            }
                            Err(refusal) => assert_eq!(refusal, said),
                        }
                        if said.0 == Promised && other.acceptor.backlog() > free {
                            other.acceptor.prepare(now, counter, id, prepare);
                        }
                        let bound = |it: &Rig| it.acceptor.bound_for_queued(&id, Rank::ABSENT);
                        assert_eq!(bound(one), bound(other));
                    }
                }
                5..9 => {
                    let sent = batch(keys.iter().map(write));
                    let accept = |it: &mut Rig| {
                        it.acceptor.accept(now, Some(counter), &sent, Bitmap::all(6))
                    };
                    assert_eq!(accept(one), accept(other));
                    batches.push(sent);
                }
                9..12 if let Some(sent) = batches.iter().rev().nth(rng.random_range(0..4)) => {
                    let (names, chosen) = (sent.names(), keys & Bitmap::all(sent.names().len()));
                    let others = one.acceptor.make_all_final((&sent.root(), names), chosen);
                    for (at, (id, rank)) in chosen.iter().map(|at| (at, names[at])) {
                        let was_open = other.acceptor.make_final(id, rank.fingerprint);
                        let is_held =
                            one.acceptor.latest_top(&id).is_some_and(|it| it.rank >= rank);
                        assert!(if others.contains(at) { !was_open } else { was_open || is_held });
                    }
                }
                12 => rigs.iter_mut().for_each(|rig| {
                    keys.iter()
                        .for_each(|at| rig.acceptor.leave(now, counter, ids[at], ballot(counter)));
                }),
                13 => rigs.iter_mut().for_each(|rig| {
                    let (at, state) =
                        (step as usize % 6, [State::Copied, State::Final][step as usize / 6 % 2]);
                    assert!(rig.acceptor.install(ids[at], held(write(at)), state));
                }),
                14 => rigs
                    .iter_mut()
                    .for_each(|rig| rig.acceptor.raise_minimum(ballot(counter.saturating_sub(3)))),
                15 => rigs.iter_mut().for_each(|rig| rig.now += 200 * MILLISECOND),
                _ => {
                    assert_eq!(one.commit(), other.commit());
                    let stored = |it: &Rig| {
                        Vec::from_iter(it.disk.tops.values().map(|it| (it.0.rank(), it.1)))
                    };
                    assert_eq!(stored(one), stored(other));
                }
            }
            let [one, other] = rigs.each_mut().map(|rig| {
                // Keys are reviewed in another order, so recalls get other numbers.
                let unnumbered =
                    |it| if matches!(it, Recalled(_)) { Recalled(Recall(0)) } else { it };
                let mut told = Vec::from_iter(
                    rig.verdicts().into_iter().map(|it| format!("{} {:?}", it.0, unnumbered(it.1))),
                );
                told.sort();
                let tops = Vec::from_iter(
                    ids.iter()
                        .map(|id| (rig.acceptor.durable_top(id), rig.acceptor.latest_top(id))),
                );
                (told, tops, Vec::from_iter(rig.acceptor.overdue()), rig.acceptor.minimum())
            });
            assert_eq!(one, other, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn just_after_a_new_map_a_writer_hardly_waits_for_its_own_turn() {
    for (session, waits) in [(5, false), (6, true)] {
        let mut rig = Rig::new();
        assert_eq!(rig.prepare_key(ID, 5, 5 * SECOND, false), Promised);
        rig.acceptor.note_new_map();
        let again = Prepare { ballot: ballot(6), turn: 0, is_urgent: false };
        assert_eq!(rig.acceptor.prepare(0, session, ID, again).0, Queued);
        let later = rig.acceptor.prepare(20 * MILLISECOND, session, ID, again).0;
        assert_eq!(later, if waits { Queued } else { Promised });
    }
}
