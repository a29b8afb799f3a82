//! Issuing ballots and their ceilings, and how far a member's word may raise them.
//!
//! Ballots follow the wall clock, plus a lead that the client learns from being outbid. That lead
//! lasts, and spreads through the ceilings that it signs, so no liar may be able to raise it for ever.

use std::cmp::Reverse;

use crate::client::Cipher;
use crate::client::context::Context;
use crate::credential::Holder;
use crate::crypto::Signed;
use crate::fact::Fact;
use crate::proposal::{Ballot, Ceiling};
use crate::rotation::{FIRST_GENERATION, Sweep, SweepId};
use crate::time::{Micros, SECOND};

/// A ceiling is at most this far above the ballot that it was signed for.
const HEADROOM: Micros = 2 * SECOND;
/// Claims that no signature proves can put ballots this far ahead of the clock, and no further.
const UNPROVEN_LEAD: Micros = 60 * SECOND;

/// The ballots of one generation of the data key. They never repeat.
#[derive(Default)]
pub(crate) struct Ballots {
    last: Ballot,
    /// How far the namespace's ballots are known to run ahead of this client's clock.
    lead: Micros,
    pub(crate) ceiling: Option<Signed<Ceiling>>,
}

impl Ballots {
    pub(crate) fn new(proposer: u64) -> Self {
        Self { last: Ballot { time: 0, proposer }, ..Self::default() }
    }

    /// Goes back to the clock. A new generation has instances of its own, so earlier ballots,
    /// which a stolen writer may have driven to their end, mean nothing in it.
    pub(crate) fn start_afresh(&mut self) {
        *self = Self::new(self.last.proposer);
    }

    /// Marks its later ballots as those of a sweep.
    pub(crate) fn join_sweep(&mut self, id: SweepId, random: u64) {
        if !Sweep::Running(id).owns(&self.last) {
            self.last.proposer = Sweep::proposer(id, random);
        }
    }
}

impl<C: Cipher> Context<C> {
    /// Whether it takes part in the sweep that its decree names.
    pub(crate) fn is_sweeping(&self) -> bool {
        self.generations.sweep().owns(&self.ballots.last)
    }

    /// A new ballot later than `above`, under a ceiling that this client has signed.
    pub(crate) fn ballot(&mut self, above: Micros) -> Option<Ballot> {
        let Ballots { last, lead, ceiling } = &mut self.ballots;
        let needed = (*lead).max(above.checked_add(1)?.saturating_sub(self.now.wall));
        let time = self.now.wall.checked_add(needed)?.max(last.time.checked_add(1)?);
        // Whole seconds, so that most clients sign the same one and replicas check only the first.
        // It is renewed early, so that it is on disk before a ballot needs it.
        let limit = (time - time % SECOND).checked_add(HEADROOM)?;
        if ceiling.as_ref().is_none_or(|ceiling| ceiling.body.time < time + SECOND / 2) {
            let Holder { namespace, key: signer } = self.credential.holder();
            let generation = self.generations.origin().generation.max(FIRST_GENERATION);
            let body = Ceiling { namespace, signer, generation, time: limit };
            *ceiling = Some(Signed::new(&self.links.map.cluster, &self.key, body));
        }
        (last.time, *lead) = (time, needed);
        Some(*last)
    }

    /// A new ballot, if the last ceiling covers it. Replicas then most likely have that on their disks.
    pub(crate) fn covered_ballot(&mut self) -> Option<Ballot> {
        let covered = self.ballots.ceiling.as_ref()?.body.time;
        self.ballot(0).filter(|ballot| ballot.time <= covered)
    }

    /// How much to believe of a promise that f members or fewer report, given the ceilings shown.
    ///
    /// No honest member has promised above its ceiling. But a liar can claim the very ceiling that
    /// this client has just signed, again and again. A ceiling proves only that a writer came within
    /// [`HEADROOM`] of it. The rest is believed while it is near the clock, so that a member that
    /// has restarted costs no wait. Otherwise the client's ballots reach it as time passes.
    pub(crate) fn credible(&mut self, claimed: Micros, mut shown: Vec<&Fact>) -> Micros {
        let namespace = self.credential.holder().namespace;
        let own = self.ballots.ceiling.as_ref().map_or(0, |ceiling| ceiling.body.time);
        shown.retain(|fact| fact.topic().namespace() == Some(namespace));
        shown.sort_by_key(|fact| Reverse(fact.ceiling()));
        let is_valid = |fact: &&&Fact| {
            self.verifier.is_current_ceiling(fact) && self.verifier.fact(&self.links.map, fact)
        };
        let higher = shown.iter().take_while(|fact| fact.ceiling() > Some(own)).find(is_valid);
        let ceiling = higher.and_then(|fact| fact.ceiling()).unwrap_or(own);
        let near = self.now.wall.saturating_add(UNPROVEN_LEAD).min(ceiling);
        claimed.min(ceiling.saturating_sub(HEADROOM).max(near))
    }
}
