//! What a Paxos proposer learns from the promises for one ballot: the record that an update builds
//! on, or how an instance ended in which its own proposal may have been accepted.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Evidence;
use super::responses::Responses;
use crate::proposal::{Bid, Proposal};
use crate::record::{Stamp, Version};
use crate::rotation::{Generations, Sweep};
use crate::wire::{Answer, Pursuit};

/// A version and ciphertext that could follow a base.
pub(crate) type Successor = (Version, Bytes);

/// The record to build on.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Base {
    pub(crate) stamp: Stamp,
    pub(crate) ciphertext: Bytes,
    /// The base that proposals name: its version, or the generation's origin if that is later.
    pub(crate) instance: Version,
    /// Whether 2f+1 hold it or higher, so that it may be returned as read.
    pub(crate) is_saved: bool,
    /// Whether it is a chosen proposal, which may be stored nowhere yet.
    pub(crate) is_proposal: bool,
    /// The proposal that must be finished first.
    pub(crate) unfinished: Option<Successor>,
}

impl Base {
    /// The record on which a quorum agrees in a [column](super::columns) of prepares.
    pub(crate) fn agreed(stamp: Stamp, ciphertext: Bytes, generations: Generations) -> Self {
        let instance = stamp.version.max(generations.origin());
        Self { stamp, ciphertext, instance, is_saved: true, is_proposal: false, unfinished: None }
    }
}

/// A base whose proposals have yet to be checked.
pub(crate) struct Candidate {
    pub(crate) stamp: Stamp,
    index: usize,
    is_proposal: bool,
}

/// What is known of a pursued instance.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Pursued {
    /// It chose this, as f+1 members say that have stored it.
    Decided(Stamp),
    /// It chose this record, which may be stored by liars only.
    Found(Stamp, Bytes),
    /// An honest member may have dropped the proposal that it chose.
    Forgotten,
    /// It may still be open. This is the highest proposal in it, if one is later than the pursuer's.
    Open(Option<Successor>),
}

enum Promise {
    Given {
        proposals: Vec<Proposal>,
        /// The index of the one that the member has voted for, on a base that its record does not
        /// exceed. A liar may show very many, so it is looked for only once.
        accepted: Option<usize>,
    },
    Forgotten,
    /// It showed something that no honest member would.
    Invalid,
}

/// The members' promises for one ballot.
pub(crate) struct Promises {
    /// The records of the members that have promised.
    pub(crate) records: Responses,
    promises: BTreeMap<usize, Promise>,
    /// The successor that each member says the pursued base has.
    decided: BTreeMap<usize, Stamp>,
}

impl Promises {
    pub(crate) fn new(records: Responses) -> Self {
        Self { records, promises: BTreeMap::new(), decided: BTreeMap::new() }
    }

    pub(crate) fn forget(&mut self, member: usize) {
        self.promises.remove(&member);
        self.records.forget(member);
    }

    /// Takes in a member's first promise. Returns false if it can't be an honest one.
    pub(crate) fn add(
        &mut self,
        member: usize,
        (record, proposals, accepted): (Answer, Vec<Proposal>, Option<Bid>),
        is_forgotten: bool,
    ) -> bool {
        let is_sound = proposals.iter().all(|proposal| proposal.key == self.records.key)
            && self.records.add(member, record);
        let promise = match (is_sound, is_forgotten) {
            (false, _) => Promise::Invalid,
            (true, true) => Promise::Forgotten,
            (true, false) => {
                let accepted = proposals.iter().position(|proposal| Some(proposal.bid) == accepted);
                Promise::Given { proposals, accepted }
            }
        };
        self.promises.insert(member, promise);
        is_sound
    }

    /// Takes nothing more from a member, which has lied.
    pub(crate) fn reject(&mut self, member: usize) {
        self.records.forget(member);
        self.promises.insert(member, Promise::Invalid);
    }

    /// Takes the answer to a later read, which counts only from a member that has promised.
    pub(crate) fn add_record(&mut self, member: usize, answer: Answer) -> bool {
        !self.promisers().any(|other| other == member) || self.records.add(member, answer)
    }

    /// Takes a member's word that it has stored this successor of the pursued base. Returns whether
    /// it is the member's first.
    pub(crate) fn add_decision(&mut self, member: usize, successor: Stamp) -> bool {
        self.decided.insert(member, successor).is_none()
    }

    pub(crate) fn has_answered(&self, member: usize) -> bool {
        self.promises.contains_key(&member)
    }

    /// The members that have promised, and shown every proposal that matters.
    pub(crate) fn promisers(&self) -> impl Iterator<Item = usize> {
        self.shown().map(|(member, ..)| member)
    }

    fn shown(&self) -> impl Iterator<Item = (usize, &[Proposal], Option<usize>)> {
        self.promises.iter().filter_map(|(&member, promise)| match promise {
            Promise::Given { proposals, accepted } => Some((member, &proposals[..], *accepted)),
            Promise::Forgotten | Promise::Invalid => None,
        })
    }

    /// The valid proposal on `base` with the highest ballot, of members other than `excluded`. Whoever
    /// shows a forged one is dropped.
    ///
    /// A sweep saves every carry that was chosen. So after it, a key that `is_uncarried` has none.
    fn highest_on(
        &mut self,
        evidence: &mut impl Evidence,
        (base, is_uncarried): (Version, bool),
        excluded: &[usize],
    ) -> Option<Proposal> {
        let generations = self.records.generations;
        let ignores_carries = is_uncarried && generations.sweep() == Sweep::Ended;
        let counts = move |proposal: &&Proposal| {
            proposal.bid.base == base
                && !(ignores_carries && generations.is_stopped_carry(&proposal.version))
        };
        loop {
            let shown = self.shown().filter(|(member, ..)| !excluded.contains(member));
            let shown = shown.flat_map(|(member, proposals, _)| {
                proposals.iter().filter(counts).map(move |p| (member, p))
            });
            let (member, highest) = shown.max_by_key(|(_, proposal)| proposal.bid.ballot)?;
            if evidence.is_proposed(member, highest) {
                return Some(highest.clone());
            }
            self.reject(member);
        }
    }

    /// The proposals that members say they have accepted, each with its member.
    fn accepts(&self) -> impl Iterator<Item = (usize, &Proposal)> {
        self.shown()
            .filter_map(|(member, proposals, accepted)| Some((member, &proposals[accepted?])))
    }

    fn acceptors(&self, proposal: &Proposal) -> impl Iterator<Item = usize> {
        self.accepts().filter(move |(_, other)| *other == proposal).map(|(member, _)| member)
    }

    /// The latest proposal of this generation that members say they have accepted, and that passes `test`.
    fn latest_accepted(&self, test: impl Fn(&Proposal) -> bool) -> Option<&Proposal> {
        (self.accepts().map(|(_, proposal)| proposal))
            .filter(|proposal| {
                !self.records.generations.is_old(&proposal.version) && test(proposal)
            })
            .max_by_key(|proposal| proposal.version)
    }

    /// Those that promised and are known to have held `stamp` or a lower record.
    fn at_most(&self, stamp: &Stamp) -> impl Iterator<Item = usize> {
        let below = self.accepts().filter(|(_, proposal)| proposal.bid.base < stamp.version);
        below.map(|(member, _)| member).chain(self.records.at_most(stamp))
    }

    /// The highest authentic record or chosen proposal, once 2f+1 that promised are known not to
    /// exceed it. Those have shown every proposal that they accepted on it.
    pub(crate) fn find_base(&mut self, evidence: &mut impl Evidence) -> Option<Candidate> {
        let faults = evidence.faults();
        if !faults.is_quorum(self.promisers()) {
            return None;
        }
        self.records.drop_void(evidence);
        let chosen = self.latest_accepted(|proposal| faults.is_quorum(self.acceptors(proposal)));
        let chosen = chosen.map(|proposal| (proposal.version, proposal.ciphertext.clone()));
        let chosen = chosen.map(|(version, ciphertext)| self.records.shown(version, ciphertext));
        let (stamp, index) = self.records.in_order().into_iter().rev().find(|(stamp, index)| {
            faults.is_quorum(self.at_most(stamp))
                && !self.records.is_in_doubt(evidence, stamp)
                && (chosen == Some(*index) || self.records.is_authentic(evidence, *index))
        })?;
        Some(Candidate { stamp, index, is_proposal: chosen == Some(index) })
    }

    /// Whether an honest member has accepted a proposal that would follow `candidate`.
    pub(crate) fn is_behind(&self, evidence: &impl Evidence, candidate: &Candidate) -> bool {
        let later = self.latest_accepted(|p| evidence.faults().include_honest(self.acceptors(p)));
        later.is_some_and(|later| later.version > candidate.stamp.version)
    }

    /// The members whose promises are left out so that an absent key stays absent: those that show a
    /// [late carry](Generations::is_late_carry), if the others can make a quorum. Paxos may go by any
    /// quorum. If f+1 show one, it may have been chosen and must be finished.
    fn late_carriers(&self, evidence: &mut impl Evidence) -> Vec<usize> {
        let is_late = |p: &&Proposal| self.records.generations.is_late_carry(&p.version);
        let carries =
            self.shown().filter_map(|(member, all, _)| Some((member, all.iter().find(is_late)?)));
        let carries = Vec::from_iter(carries);
        let faults = evidence.faults();
        let signed = carries.iter().filter(|(member, carry)| evidence.is_proposed(*member, carry));
        let may_be_chosen = faults.include_honest(signed.map(|(member, _)| *member));
        carries.into_iter().map(|(member, _)| member).filter(|_| !may_be_chosen).collect()
    }

    /// Checks the proposals on `candidate`. Without the members that forged one, it may be no base.
    pub(crate) fn confirm(
        &mut self,
        evidence: &mut impl Evidence,
        Candidate { stamp, index, is_proposal }: Candidate,
    ) -> Option<Base> {
        let instance = stamp.version.max(self.records.generations.origin());
        let generations = self.records.generations;
        let is_wary = stamp == Stamp::ABSENT
            && generations.sweep() != Sweep::Ended
            && !evidence.is_sweeping();
        let excluded = if is_wary { self.late_carriers(evidence) } else { Vec::new() };
        let is_uncarried = generations.is_old(&stamp.version);
        let unfinished = self.highest_on(evidence, (instance, is_uncarried), &excluded);
        let unfinished = unfinished.map(|proposal| (proposal.version, proposal.ciphertext));
        let is_saved = evidence.faults().is_quorum(self.records.at_least(&stamp));
        let ciphertext = self.records.ciphertext(index);
        let base = Base { stamp, ciphertext, instance, is_saved, is_proposal, unfinished };
        let counted = self.at_most(&stamp).filter(|member| !excluded.contains(member));
        evidence.faults().is_quorum(counted).then_some(base)
    }

    /// Seeing no proposal, or a rival's, does not mean that the pursuer lost. Only the exact
    /// successor or another accept decides that.
    pub(crate) fn pursue(
        &mut self,
        evidence: &mut impl Evidence,
        pursuit: Pursuit,
    ) -> Option<Pursued> {
        let faults = evidence.faults();
        let tellers = |stamp| self.decided.iter().filter(move |told| told.1 == stamp).map(|t| *t.0);
        if let Some(&stamp) = self.decided.values().find(|s| faults.include_honest(tellers(*s))) {
            return Some(Pursued::Decided(stamp));
        }
        // The record that a later rotation makes of the pursuer's own may also follow an absent key.
        // Taken for a rival's, it would have the update applied twice.
        let generation = self.records.generations.current();
        let is_successor =
            |version: &Version| version.follows(&pursuit.base) && version.generation <= generation;
        for (stamp, index) in self.records.in_order() {
            if is_successor(&stamp.version) && self.records.is_authentic(evidence, index) {
                return Some(Pursued::Found(stamp, self.records.ciphertext(index)));
            }
        }
        let forgetful = self.promises.iter().filter(|(_, p)| matches!(p, Promise::Forgotten));
        if faults.include_honest(forgetful.map(|(member, _)| *member)) {
            return Some(Pursued::Forgotten);
        }
        if !faults.is_quorum(self.promisers()) {
            return None;
        }
        let origin = Stamp { version: self.records.generations.origin(), ..Stamp::ABSENT };
        let is_uncarried = faults.is_quorum(self.records.at_most(&origin));
        let later = self.highest_on(evidence, (pursuit.base, is_uncarried), &[]);
        let later = later.filter(|p| p.bid.ballot > pursuit.since);
        let open = Pursued::Open(later.map(|proposal| (proposal.version, proposal.ciphertext)));
        faults.is_quorum(self.promisers()).then_some(open)
    }
}
