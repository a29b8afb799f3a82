//! Random histories of two copies of the owner's file, in which the cluster goes back to any charter that it has had.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::era::MAX_LISTED;
use quorate_protocol::record::Namespace;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Charter, Era, Seen};

const NAMESPACE: Namespace = Namespace([1; 8]);

fn key(number: usize) -> PublicKey {
    let mut key = [9; 32];
    key[..size_of::<usize>()].copy_from_slice(&number.to_le_bytes());
    PublicKey(key)
}

fn seen<'a>(charters: impl IntoIterator<Item = &'a Charter>) -> Seen {
    let mut seen = Seen::default();
    charters.into_iter().for_each(|charter| seen.add(charter));
    seen
}

struct World {
    rng: StdRng,
    clock: u32,
    /// Every charter that has been in force. The last one is now.
    history: Vec<Charter>,
    /// The charters that each copy has recorded. It keeps only the last.
    records: [Vec<Charter>; 2],
}

impl World {
    fn now(&self) -> Charter {
        self.history.last().unwrap().clone()
    }

    fn era(&mut self) -> Era {
        self.clock += 2;
        Era(self.clock)
    }

    fn publish(&mut self, next: Charter) {
        let (last, next) = (self.now(), Charter { serial: self.era().0.into(), ..next });
        for (key, era) in (0..5).flat_map(|it| (1..next.era.0).map(move |era| (key(it), Era(era))))
        {
            assert!(next.allows(&key, era) || !last.allows(&key, era), "void after the fact");
        }
        self.history.push(next);
    }

    /// What every command does first.
    fn repeat(&mut self, copy: usize) {
        let (last, record) = (self.now(), self.records[copy].last().unwrap().clone());
        let seen = seen([&record, &last]);
        if seen.adds_to(&last) {
            let era = self.era();
            self.publish(seen.repeat(&last, era, None).unwrap());
        }
        let next = self.now();
        assert!(!self::seen([&record, &last, &next]).adds_to(&next), "it would never end");
        for known in self.records[copy].iter().chain([&last]) {
            let (old, new) = (known.keyring.current, next.keyring);
            assert!(known.edition() <= next.edition() && old <= new.current);
            let is_kept = [Era::FIRST, new.previous, new.current].contains(&old);
            assert!(is_kept || next.retired.contains_key(&old), "a data key is lost");
            let mut revoked = known.listed.keys().filter(|key| known.has_revoked(key));
            assert!(revoked.all(|key| next.has_revoked(key)), "a revocation is forgotten");
        }
        let latest = record.keyring.current.max(last.keyring.current);
        let with_key = [&record, &last].into_iter().filter(|it| it.keyring.current == latest);
        let holders = with_key.flat_map(Charter::members).filter(|key| !next.has_revoked(key));
        assert_eq!(BTreeSet::from_iter(next.members()), holders.collect());
        assert_eq!(next.allows(&key(9), next.era), latest == Era::FIRST);
    }

    fn step(&mut self) {
        if self.rng.random_ratio(1, 4) {
            return self.history.push(self.history.choose(&mut self.rng).unwrap().clone());
        }
        let (copy, chosen) = (self.rng.random_range(0..2), key(self.rng.random_range(0..5)));
        self.repeat(copy);
        let (last, era) = (self.now(), self.era());
        let next = match self.rng.random_range(0..5) {
            0 => last.revoke(era, &[chosen]),
            1 if last.members_only_from.is_some() => last.add_member(chosen, Bytes::new()),
            2 | 3 if last.keyring.is_rotating => Ok(last.finish_rotation()),
            _ => {
                let kept = (0..5).map(key).filter(|it| self.rng.random() && !last.has_revoked(it));
                let kept = kept.map(|key| (key, Bytes::new())).collect();
                last.rotate(era, kept)
            }
        };
        next.into_iter().for_each(|next| self.publish(next));
        let now = self.now();
        self.records[copy].push(now);
    }
}

#[test]
fn a_copy_repeats_all_that_it_has_ever_recorded_and_voids_nobody_after_the_fact() {
    for seed in 0..5000 {
        let (rng, history) = (StdRng::seed_from_u64(seed), vec![Charter::first(NAMESPACE)]);
        let mut world =
            World { rng, clock: 2, records: [history.clone(), history.clone()], history };
        (0..24).for_each(|_| world.step());
    }
}

#[test]
fn an_erased_rotation_that_made_room_makes_it_again() {
    let revoked = Vec::from_iter((1..=MAX_LISTED).map(key));
    let full = Charter::first(NAMESPACE).revoke(Era(2), &revoked).unwrap();
    let kept = BTreeMap::from([(key(0), Bytes::new())]);
    let erased = full.clone().rotate(Era(4), kept).unwrap().finish_rotation();
    let repeated = seen([&erased, &full]).repeat(&full, Era(8), None).unwrap().finish_rotation();
    assert_eq!(Vec::from_iter(repeated.listed.keys()), [&key(0)]);
    assert!(!seen([&erased, &full, &repeated]).adds_to(&repeated));
}
