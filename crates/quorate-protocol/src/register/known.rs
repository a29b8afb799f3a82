//! The headers, values and certificates that one call has been shown, by fingerprint.

use std::collections::BTreeMap;

use super::Context;
use crate::crypto::PublicKey;
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::bounds::{Bounds, State};
use crate::formats::certificate::Certificate;
use crate::formats::messages::{Body, Certified, MAX_LINKS, Shown};
use crate::formats::write::{HashedWrite, Link, Write};
use crate::record::{Fingerprint, Key, Proof};
use crate::rules::tally::{Answer, Tally};

/// How many of the tops and certificates that one member has shown are kept.
const WRITES_EACH: usize = 4;
/// How many of the other headers that it has shown are kept.
const LINKS_EACH: usize = 16 * MAX_LINKS;

/// Evidence that is verified only if a call comes to need it.
#[derive(Debug)]
enum Evidence<T> {
    Unchecked(T),
    Valid(T),
    Lacking,
}

impl<T> Evidence<T> {
    fn of(evidence: Option<T>) -> Self {
        evidence.map_or(Self::Lacking, Self::Unchecked)
    }

    fn check(&mut self, holds: impl FnOnce(&T) -> bool) -> Option<&T> {
        *self = match std::mem::replace(self, Self::Lacking) {
            Self::Unchecked(evidence) => {
                holds(&evidence).then_some(evidence).map_or(Self::Lacking, Self::Valid)
            }
            checked => checked,
        };
        if let Self::Valid(evidence) = self { Some(evidence) } else { None }
    }
}

/// One write, as one member showed it. Its hashes fit together, but a liar can invent all of it.
#[derive(Debug)]
struct Entry {
    member: usize,
    rank: Rank,
    link: Link,
    value: Option<HashedWrite>,
    proof: Evidence<Proof>,
    certificate: Evidence<Certificate>,
}

/// A write, or "absent", that is authentic and current.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    /// Its ballot is zero if no header is known.
    pub(super) rank: Rank,
    pub(super) is_decided: bool,
}

/// Each member has its own room, so that no liar can push out what another has shown.
#[derive(Debug)]
pub(super) struct Known {
    key: Key,
    entries: Vec<Entry>,
    links: BTreeMap<Fingerprint, (usize, Link)>,
}

impl Known {
    pub(super) fn new(key: Key) -> Self {
        Self { key, entries: Vec::new(), links: BTreeMap::new() }
    }

    pub(super) fn key(&self) -> &Key {
        &self.key
    }

    /// Frees what a member has shown.
    pub(super) fn forget(&mut self, member: usize) {
        self.entries.retain(|entry| entry.member != member);
    }

    fn keep(&mut self, entry: Entry) {
        let is_alike = |old: &Entry| {
            let is_certified = |it: &Entry| !matches!(it.certificate, Evidence::Lacking);
            old.member == entry.member && is_certified(old) == is_certified(&entry)
        };
        let is_repeat =
            |old: &Entry| old.rank == entry.rank && old.value.is_some() <= entry.value.is_some();
        self.entries.retain(|old| {
            !(is_alike(old) && is_repeat(old) && matches!(old.proof, Evidence::Lacking))
        });
        if self.entries.iter().filter(|old| is_alike(old)).count() >= WRITES_EACH {
            let oldest = self.entries.iter().position(is_alike).expect("some were just counted");
            self.entries.remove(oldest);
        }
        self.entries.push(entry);
    }

    /// Keeps what a member shows of its top, and returns its answer.
    pub(super) fn shown(&mut self, member: usize, bounds: Bounds, shown: Shown) -> Answer {
        let Shown { top, state, body, proof } = shown;
        let (link, value) = match body {
            Some(Body::Value(write)) if write.is_well_formed() => {
                let value = HashedWrite::new(self.key, write);
                (Some(value.link().clone()), Some(value))
            }
            Some(Body::Header(link)) => (Some(link), None),
            _ => (None, None),
        };
        if let Some(link) = link {
            let (rank, proof) = (link.rank(&self.key), Evidence::of(proof));
            self.keep(Entry { member, rank, link, value, proof, certificate: Evidence::Lacking });
        }
        Answer { member, top, state, bounds }
    }

    pub(super) fn certified(
        &mut self,
        member: usize,
        Certified { certificate, ciphertext }: &Certified,
    ) {
        if certificate.key != self.key || !certificate.ancestors.is_empty() {
            return;
        }
        let (rank, link) = (certificate.rank(), certificate.chosen.clone());
        let write =
            ciphertext.clone().map(|ciphertext| Write { header: link.header.clone(), ciphertext });
        let is_wanted = self.value(rank.fingerprint).is_none();
        let value = write.filter(|_| is_wanted).map(|write| HashedWrite::new(self.key, write));
        let value = value
            .filter(|value| value.rank() == rank)
            .or_else(|| self.value(rank.fingerprint).cloned());
        let certificate = Evidence::Unchecked(certificate.with_first_votes());
        self.keep(Entry { member, rank, link, value, proof: Evidence::Lacking, certificate });
    }

    pub(super) fn headers(&mut self, member: usize, links: Vec<Link>) {
        let room =
            LINKS_EACH.saturating_sub(self.links.values().filter(|it| it.0 == member).count());
        for link in links.into_iter().take(room.min(MAX_LINKS)) {
            self.links.entry(link.rank(&self.key).fingerprint).or_insert((member, link));
        }
    }

    fn with(&self, fingerprint: Fingerprint) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(move |entry| entry.rank.fingerprint == fingerprint)
    }

    pub(super) fn is_from(&self, member: usize, fingerprint: Fingerprint) -> bool {
        self.with(fingerprint).any(|entry| entry.member == member)
    }

    pub(super) fn link(&self, fingerprint: &Fingerprint) -> Option<&Link> {
        let shown = self.with(*fingerprint).next().map(|entry| &entry.link);
        shown.or_else(|| self.links.get(fingerprint).map(|(_, link)| link))
    }

    pub(super) fn value(&self, fingerprint: Fingerprint) -> Option<&HashedWrite> {
        self.with(fingerprint).find_map(|entry| entry.value.as_ref())
    }

    /// The rank of the write with this fingerprint. Its ballot is zero if no header is known.
    fn rank(&self, fingerprint: Fingerprint) -> Rank {
        Rank {
            ballot: self.link(&fingerprint).map_or(Ballot::ZERO, |it| it.header.ballot),
            fingerprint,
        }
    }

    /// A valid certificate for the write.
    pub(super) fn certificate(
        &mut self,
        cx: &mut impl Context,
        of: Fingerprint,
    ) -> Option<Certificate> {
        let mut shown = self.entries.iter_mut().filter(|entry| entry.rank.fingerprint == of);
        shown.find_map(|entry| entry.certificate.check(|it| cx.is_valid(entry.member, it)).cloned())
    }

    /// The writes for which somebody has shown a certificate that is not known to be false, lowest first.
    pub(super) fn claimed_certified(&self) -> Vec<Rank> {
        let claimed = self.entries.iter().filter(|it| !matches!(it.certificate, Evidence::Lacking));
        let mut ranks: Vec<Rank> = claimed.map(|entry| entry.rank).collect();
        ranks.sort_unstable();
        ranks.dedup();
        ranks
    }

    /// Nothing shows when a signature was made. So if the signer's credential has ended, an honest member must
    /// [back](Answer::backs) the write. If a charter voids it, one must hold it, or have taken a write which shows
    /// that no such charter was in force.
    fn is_signed(&mut self, cx: &mut impl Context, tally: &Tally, rank: Rank) -> bool {
        let faults = cx.faults();
        (0..self.entries.len()).any(|at| {
            let Some(entry) = self.entries.get_mut(at).filter(|it| it.rank == rank) else {
                return false;
            };
            let proof = entry.proof.check(|it| cx.is_signed(entry.member, &self.key, rank, it));
            let Some(&Proof { signer, .. }) = proof else { return false };
            if cx.is_void(&signer, rank.ballot) {
                return faults.include_honest(holders(tally, rank.fingerprint))
                    || faults.include_honest(self.takers(cx, (&signer, rank.ballot)));
            }
            let is_backed = |end| faults.include_honest(tally.members(|it| it.backs(rank, end)));
            cx.ending(&signer).is_none_or(is_backed) || cx.is_overridden()
        })
    }

    /// The members that have shown a top which [implies](Context::implies) that they would have taken `write`.
    fn takers(
        &self,
        cx: &impl Context,
        write: (&PublicKey, Ballot),
    ) -> impl Iterator<Item = usize> {
        self.entries.iter().filter_map(move |Entry { member, rank, proof, .. }| {
            let (Evidence::Unchecked(proof) | Evidence::Valid(proof)) = proof else { return None };
            cx.implies((&proof.signer, rank.ballot), write).then_some(*member)
        })
    }

    /// The writes that `tally` makes current, whoever signed them, highest first.
    ///
    /// A liar's horizon would fail every watch of an absent key, so "absent" counts only under one that is
    /// backed. A true one soon is, and the call asks everyone again meanwhile.
    fn current(&self, cx: &mut impl Context, tally: &Tally) -> Vec<Rank> {
        let shown = tally.fingerprints().into_iter().map(|fingerprint| self.rank(fingerprint));
        let mut ranks: Vec<Rank> = shown.chain(self.claimed_certified()).collect();
        ranks.sort_unstable_by(|a, b| b.cmp(a));
        ranks.dedup();
        ranks.retain(|rank| {
            tally.is_current(*rank)
                && !self.may_be_erased(cx, tally, *rank)
                && tally.missing_under(*rank).is_none_or(|it| cx.is_backed(&self.key, it))
        });
        ranks
    }

    /// Whether the write outranks a decided one by its era alone, though that was written later and is not among
    /// its ancestors. A restore has then erased the era, and a liar has kept the write.
    ///
    /// A top's header settles this, and until that is known its bound does. A counter that is ahead of the clock
    /// tells no time, since a thief may have chosen it.
    fn may_be_erased(&self, cx: &impl Context, tally: &Tally, write: Rank) -> bool {
        let is_later = |top: Ballot| top < write.ballot && top.counter > write.ballot.counter;
        let is_passed_over = |Answer { top, .. }: &Answer| {
            let is_ancestor = |it: &Link| it.header.trail.contains(&top.fingerprint);
            let is_timed_later = |Link { header, .. }: &Link| {
                is_later(header.ballot) && header.ballot.counter <= cx.latest_counter()
            };
            is_later(top.ballot)
                && !self.link(&write.fingerprint).is_some_and(is_ancestor)
                && self.link(&top.fingerprint).is_none_or(is_timed_later)
        };
        let passed = tally.only(is_passed_over);
        passed.answers().iter().any(|it| passed.is_decided(it.top.fingerprint))
    }

    /// A candidate that is current and decided, and passes `test`. One whose value is known comes first,
    /// and then one that needs no signature checked.
    pub(super) fn decided(
        &mut self,
        cx: &mut impl Context,
        tally: &Tally,
        test: impl Fn(&Rank) -> bool,
    ) -> Option<Candidate> {
        let mut current = self.current(cx, tally);
        current.retain(test);
        current.sort_by_key(|rank| {
            let has_value = rank.is_absent() || self.value(rank.fingerprint).is_some();
            (!has_value, !tally.is_decided(rank.fingerprint))
        });
        let mut is_decided = |of| tally.is_decided(of) || self.certificate(cx, of).is_some();
        let rank = current.into_iter().find(|rank| is_decided(rank.fingerprint))?;
        Some(Candidate { rank, is_decided: true })
    }

    /// The highest candidate that is current and authentic, and passes `test`. An undecided one needs a
    /// signature that counts, since an honest member may have taken it before it heard of a revocation.
    pub(super) fn highest(
        &mut self,
        cx: &mut impl Context,
        tally: &Tally,
        test: impl Fn(&Rank) -> bool,
    ) -> Option<Candidate> {
        let current = self.current(cx, tally).into_iter().filter(&test).find_map(|rank| {
            let of = rank.fingerprint;
            let is_decided = tally.is_decided(of) || self.certificate(cx, of).is_some();
            let is_authentic = is_decided || rank.is_absent() || self.is_signed(cx, tally, rank);
            is_authentic.then_some(Candidate { rank, is_decided })
        });
        current.or_else(|| self.descendant(cx, tally, test))
    }

    /// A write that is current by its own word that some members' tops are its ancestors. A member that can't read
    /// its top knows that ballot only roughly, and would otherwise agree with no write that came soon after.
    ///
    /// A false trail could put a write over a later one. So only a writer that could replace that anyway is believed.
    fn descendant(
        &mut self,
        cx: &mut impl Context,
        tally: &Tally,
        test: impl Fn(&Rank) -> bool,
    ) -> Option<Candidate> {
        (0..self.entries.len()).find_map(|at| {
            let Entry { rank, link, .. } = &self.entries[at];
            let (rank, tally) = (*rank, tally.with_ancestors(rank.ballot, &link.header.trail)?);
            (test(&rank) && self.current(cx, &tally).contains(&rank)).then_some(())?;
            let Entry { member, proof, .. } = &mut self.entries[at];
            let Proof { signer, .. } =
                proof.check(|it| cx.is_signed(*member, &self.key, rank, it))?;
            let may_write = !cx.is_void(signer, rank.ballot) && cx.ending(signer).is_none();
            may_write.then_some(Candidate { rank, is_decided: false })
        })
    }
}

/// The members that have said that they hold `top`.
pub(super) fn holders(tally: &Tally, top: Fingerprint) -> Vec<usize> {
    let mut members: Vec<usize> = tally.holders(top, State::Copied).collect();
    members.sort_unstable();
    members.dedup();
    members
}
