//! A model of four members, of which the last lies, and a consumer that crashes.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use super::*;
use quorate_protocol::formats::ballot::Era;

const KEYS: u8 = 4;
const LIAR: usize = 3;

fn ballot(counter: u64) -> Ballot {
    if counter == 0 { Ballot::ZERO } else { Ballot::at(Era::FIRST, counter) }
}

fn top(write: u64) -> Fingerprint {
    Fingerprint(std::array::from_fn(|at| write.to_le_bytes()[at % 8]))
}

fn reading(write: u64) -> Reading {
    let rank = Rank { ballot: ballot(write), fingerprint: top(write) };
    let bytes = write as usize % 3 * LONE_BYTES / 2;
    Reading { rank, is_intent: false, stamp: Stamp::Written(rank.ballot), is_live: true, bytes }
}

/// A write is its counter. With the liar's vote, two honest members can choose it, at any later time.
#[derive(Default)]
struct Group {
    writes: Vec<(u8, BTreeSet<usize>)>,
    chosen: BTreeMap<u8, u64>,
    dead: BTreeSet<u64>,
    tops: [BTreeMap<u8, u64>; 3],
    logs: [Vec<u8>; 3],
    watermarks: [u64; 3],
}

impl Group {
    fn store(&mut self, member: usize, key: u8, write: u64) {
        if self.tops[member].insert(key, write) != Some(write) {
            self.logs[member].push(key);
        }
    }

    fn step(&mut self, rng: &mut ChaCha12Rng) {
        let (member, count) = (rng.random_range(0..3), self.writes.len() as u64);
        if count == 0 || rng.random_ratio(1, 6) {
            return self.writes.push((rng.random_range(0..KEYS), BTreeSet::new()));
        }
        let write = rng.random_range(count.saturating_sub(3)..count) + 1;
        let (key, voters) = &mut self.writes[write as usize - 1];
        let (key, is_alive) = (*key, !self.dead.contains(&write));
        match rng.random_range(0..10) {
            0 => self.pass(member, write),
            1..4 if is_alive && voters.len() >= 2 => {
                let chosen = self.chosen.entry(key).or_default();
                *chosen = write.max(*chosen);
            }
            4.. if is_alive && self.tops[member].get(&key) < Some(&write) => {
                voters.insert(member);
                self.store(member, key, write);
            }
            _ => {}
        }
    }

    /// A write under a higher top can still be chosen below the watermark.
    fn pass(&mut self, member: usize, target: u64) {
        for key in 0..KEYS {
            if self.tops[member].get(&key) < Some(&target) {
                self.dead.extend((1..target).filter(|it| self.writes[*it as usize - 1].0 == key));
                self.store(member, key, self.chosen.get(&key).copied().unwrap_or(0));
            }
        }
        self.watermarks[member] = target.max(self.watermarks[member]);
    }
}

struct Consumer {
    tracker: Tracker,
    places: [usize; 3],
    gets: Vec<(u8, u64)>,
    /// What was saved before it began.
    owed: BTreeMap<u8, u64>,
    copy: BTreeMap<u8, u64>,
}

impl Consumer {
    fn new(group: &Group, cursor: Ballot, copy: BTreeMap<u8, u64>) -> Self {
        let tracker = Tracker::new(Faults(1), cursor, 1);
        Self { tracker, places: [0; 3], gets: Vec::new(), owed: group.chosen.clone(), copy }
    }

    fn step(&mut self, group: &Group, rng: &mut ChaCha12Rng) {
        let (tracker, member) = (&mut self.tracker, rng.random_range(0..3));
        let any = rng.random_range(1..group.writes.len() as u64 + 3);
        match rng.random_range(0..12) {
            0 => tracker.listed(LIAR, Id([rng.random_range(0..=KEYS); 16]), top(any)),
            1 => tracker.reached(LIAR, ballot(any), Horizon::default()),
            2 => tracker
                .review()
                .into_iter()
                .filter(|it| *it != LIAR)
                .for_each(|it| self.places[it] = 0),
            3 | 4 => {
                let found =
                    |(Id([key, ..]), _)| (key, group.chosen.get(&key).copied().unwrap_or(0));
                self.gets.extend(tracker.next_get().map(found));
            }
            5 | 6 if !self.gets.is_empty() => {
                let (key, write) = self.gets.swap_remove(rng.random_range(0..self.gets.len()));
                if tracker.got(Id([key; 16]), rng.random_ratio(9, 10).then(|| reading(write)))
                    && write > 0
                {
                    assert!(self.copy.insert(key, write) <= Some(write), "a key went backward");
                }
            }
            _ => match group.logs[member].get(self.places[member]) {
                Some(key) => {
                    self.places[member] += 1;
                    if let write @ 1.. = group.tops[member][key] {
                        tracker.listed(member, Id([*key; 16]), top(write));
                    }
                }
                None => {
                    tracker.reached(member, ballot(group.watermarks[member]), Horizon::default())
                }
            },
        }
        let is_given = |(key, write)| self.copy.get(key) >= Some(write);
        let mut passed = group.chosen.iter().filter(|(_, it)| ballot(**it) < tracker.cursor());
        assert!(passed.all(is_given), "the cursor has passed a write");
        assert!(!tracker.has_caught_up() || self.owed.iter().all(is_given), "it has not caught up");
    }
}

#[test]
fn a_copy_gets_every_chosen_write_through_crashes_and_lies() {
    let seeds = std::env::var("QUORATE_CHANGES_SEEDS").map_or(2000, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (mut group, rng) = (Group::default(), &mut ChaCha12Rng::seed_from_u64(seed));
        let mut consumer = Consumer::new(&group, Ballot::ZERO, BTreeMap::new());
        for _ in 0..1000 {
            match rng.random_range(0..100) {
                0 => consumer = Consumer::new(&group, consumer.tracker.cursor(), consumer.copy),
                1..30 => group.step(rng),
                _ => consumer.step(&group, rng),
            }
        }
        let end = group.writes.len() as u64 + 1;
        (0..3).for_each(|member| group.pass(member, end));
        let has_ended = (0..20_000).any(|_| {
            consumer.step(&group, rng);
            consumer.tracker.cursor() == ballot(end) && consumer.tracker.has_caught_up()
        });
        assert!(has_ended && consumer.copy == group.chosen, "seed {seed}");
    }
}

fn end_lists(tracker: &mut Tracker, members: std::ops::Range<usize>, dropped: u64) {
    let dropped = Horizon { ballot: ballot(dropped), clock: 1 };
    members.for_each(|member| tracker.reached(member, ballot(9), dropped));
    tracker.review();
}

#[test]
fn an_intent_holds_the_cursor_and_is_read_until_it_goes() {
    let (mut tracker, id) = (Tracker::new(Faults(1), ballot(1), 1), Id([0; 16]));
    (0..4).for_each(|member| tracker.listed(member, id, top(5)));
    for (stamp, is_change) in [(2, true), (2, false), (5, true)] {
        let stamp = Stamp::Written(ballot(stamp));
        tracker.next_get().unwrap();
        assert_eq!(
            tracker.got(id, Some(Reading { is_intent: true, stamp, ..reading(5) })),
            is_change
        );
        (0..2).for_each(|_| end_lists(&mut tracker, 0..4, 0));
        assert_eq!(tracker.cursor(), ballot(5));
    }
}

#[test]
fn a_member_that_may_have_dropped_a_delete_vouches_for_nothing() {
    let mut tracker = Tracker::new(Faults(1), ballot(4), 1);
    end_lists(&mut tracker, 0..1, 4);
    end_lists(&mut tracker, 1..2, 5);
    assert!(!tracker.is_too_old());
    end_lists(&mut tracker, 2..4, 5);
    assert!(tracker.is_too_old() && !tracker.has_caught_up() && tracker.cursor() == ballot(4));
}

#[test]
fn a_liar_alone_costs_a_bounded_number_of_gets_and_mentions() {
    let (mut tracker, mut count) = (Tracker::new(Faults(1), ballot(1), 1), 0_u128);
    while tracker.has_room(LIAR) {
        count += 1;
        tracker.listed(LIAR, Id(count.to_le_bytes()), top(2));
    }
    (0..2).for_each(|_| end_lists(&mut tracker, 0..3, 0));
    assert_eq!(std::iter::from_fn(|| tracker.next_get()).count(), LONE_READS);
    assert!(
        count == MOST_MENTIONS as u128 && tracker.has_caught_up() && tracker.cursor() == ballot(9)
    );
}

/// How many old values of 1 MiB are read in 100 reviews, eight at a time. Before each review the `members` list some,
/// which `keys` gives by member and review, with this write as their top. The true one is 2.
fn old_values_read(members: &[usize], keys: fn(u128, u128) -> u128, write: u64) -> usize {
    let (mut tracker, mut count) = (Tracker::new(Faults(1), ballot(5), 1), 0);
    end_lists(&mut tracker, 0..3, 0);
    for review in 0..100 {
        for &member in members {
            let first = keys(member as u128, review);
            (first..first + 500)
                .for_each(|it| tracker.listed(member, Id(it.to_le_bytes()), top(write)));
        }
        let (changed, mut changes) = (Id((u128::MAX - review).to_le_bytes()), 0);
        (0..2).for_each(|member| tracker.listed(member, changed, top(10)));
        tracker.review();
        while let ids @ [_, ..] =
            &Vec::from_iter(std::iter::from_fn(|| tracker.next_get()).take(8))[..]
        {
            for &(id, _) in ids {
                let found =
                    Reading { bytes: 1 << 20, ..reading(if id == changed { 10 } else { 2 }) };
                changes += usize::from(tracker.got(id, Some(found)));
                count += usize::from(id != changed);
            }
        }
        assert_eq!(changes, 1);
    }
    count
}

#[test]
fn a_liar_alone_costs_a_bounded_number_of_bytes() {
    let (false_tops, true_tops) =
        (old_values_read(&[LIAR], |_, _| 0, 3), old_values_read(&[LIAR], |_, at| 500 * at, 2));
    assert!((1..=16).contains(&false_tops), "{false_tops} MiB for false tops");
    assert!((90..=110).contains(&true_tops), "{true_tops} MiB for tops below the cursor");
}

#[test]
fn members_are_not_held_to_that_bound_if_an_honest_one_is_among_them() {
    let count = old_values_read(&[0, 1], |member, at| (member << 32) + 500 * at, 2);
    assert!(count > 10_000, "{count} MiB");
}

#[test]
fn a_key_that_another_member_names_while_it_waits_is_read_whatever_the_first_owes() {
    let (mut tracker, ids) = (Tracker::new(Faults(1), ballot(5), 1), [1, 2].map(|it| Id([it; 16])));
    ids.iter().for_each(|id| tracker.listed(LIAR, *id, top(3)));
    (0..2).for_each(|_| _ = tracker.review());
    let first = tracker.next_get().unwrap().0;
    tracker.got(first, Some(reading(2)));
    let other = ids[usize::from(first == ids[0])];
    tracker.listed(0, other, top(6));
    assert_eq!(tracker.next_get(), Some((other, false)));
}

#[test]
fn a_member_in_debt_keeps_no_other_members_key_from_being_read() {
    let (mut tracker, ids) = (Tracker::new(Faults(2), ballot(5), 1), [1, 2].map(|it| Id([it; 16])));
    for (id, members) in ids.into_iter().zip([&[LIAR][..], &[LIAR, 0]]) {
        members.iter().for_each(|member| tracker.listed(*member, id, top(3)));
        (0..2).for_each(|_| _ = tracker.review());
        assert_eq!(tracker.next_get(), Some((id, false)));
        tracker.got(id, Some(Reading { bytes: 1 << 30, ..reading(2) }));
    }
}
