//! Issuing ballots and their ceilings, and how far a member's word may raise them.
//!
//! Ballots follow the wall clock, plus a lead that the client learns from being preempted. That lead
//! lasts, and spreads through the ceilings that it signs, so no liar may be able to raise it for ever.

use std::collections::VecDeque;

use crate::client::context::Context;
use crate::client::{Cipher, Output};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::Request;

/// A ceiling is at most this far above the ballot that it was signed for.
const HEADROOM: Micros = 2 * SECOND;
/// Claims that no signature proves can put ballots this far ahead of the clock, and no further.
pub(super) const UNPROVEN_LEAD: Micros = 60 * SECOND;

/// For how long a column's ballot may serve later columns.
const SHARED_FOR: Micros = SECOND;

/// The ballots of one era. None serves two calls of one key.
#[derive(Default)]
pub(crate) struct Ballots {
    writer: u64,
    last: Micros,
    /// How far the namespace's ballots are known to run ahead of this client's clock.
    lead: Micros,
    /// The highest ceiling that another writer is known to have signed.
    proven: Micros,
    /// The latest time that such a ceiling has given as its writer's. No lead is ever added to that.
    proven_clock: Micros,
    pub(crate) ceiling: Option<Signed<Ceiling>>,
    /// When it may next sign its clock on request.
    next_clock: Micros,
    /// Those of the latest columns, oldest first.
    columns: VecDeque<ColumnBallot>,
}

#[derive(Clone, Copy)]
struct ColumnBallot {
    counter: Micros,
    is_covered: bool,
    /// When it was issued, on the steady clock.
    issued: Micros,
}

/// The ceiling to sign for a counter. It is in whole seconds, so that most clients' are no higher than the first, and
/// need no commit.
fn limit_for(counter: Micros) -> Option<Micros> {
    (counter - counter % SECOND).checked_add(HEADROOM)
}

impl Ballots {
    pub(crate) fn new(writer: u64) -> Self {
        Self { writer, ..Self::default() }
    }

    /// The highest counter that it has issued.
    pub(crate) fn last(&self) -> Micros {
        self.last
    }

    /// Goes back to the clock in a new era, since a thief may have driven the last one's ballots to their end.
    pub(crate) fn start_afresh(&mut self) {
        *self = Self::new(self.writer);
    }
}

impl<C: Cipher> Context<C> {
    /// A ballot that its next one will exceed.
    pub(crate) fn last_ballot(&self) -> Ballot {
        let Ballots { last, lead, .. } = self.ballots;
        let before_now = self.now.wall.saturating_add(lead).saturating_sub(1);
        Ballot::at(self.eras.latest(), last.max(before_now))
    }

    /// A ballot above all that it has issued, and above none that it will.
    pub(crate) fn unused_ballot(&self) -> Ballot {
        Ballot::at(self.eras.latest(), self.ballots.last.saturating_add(1))
    }

    /// The counter that a ballot must exceed to pass `other`. One of another era may be a liar's, and sets no bound.
    pub(crate) fn counter_of(&self, other: Ballot) -> Micros {
        let first = Ballot::first_of(self.eras.latest());
        if other >= first && other.era == first.era { other.counter } else { 0 }
    }

    /// A new ballot whose counter is higher than `above`, under a ceiling that this client has signed.
    pub(crate) fn ballot(&mut self, above: Micros) -> Option<Ballot> {
        let Ballots { writer, last, lead, .. } = self.ballots;
        let needed = lead.max(above.checked_add(1)?.saturating_sub(self.now.wall));
        let counter = self.now.wall.checked_add(needed)?.max(last.checked_add(1)?);
        let limit = limit_for(counter)?;
        // It is renewed early, so that it is on disk before a ballot needs it.
        if self.own_ceiling() < counter + SECOND / 2 {
            self.ballots.ceiling = Some(self.sign_ceiling(limit));
        }
        (self.ballots.last, self.ballots.lead) = (counter, needed);
        Some(Ballot { writer, ..self.eras.ballot(counter) })
    }

    /// Has its later ballots pass a rival's, so that a writer whose clock is ahead gets its turns too.
    pub(crate) fn fall_in_behind(&mut self, tail: Ballot) {
        let lead = self.counter_of(tail).saturating_add(1).saturating_sub(self.now.wall);
        self.ballots.lead = self.ballots.lead.max(lead);
    }

    fn own_ceiling(&self) -> Micros {
        self.ballots.ceiling.as_ref().map_or(0, |ceiling| ceiling.body.counter)
    }

    fn sign_ceiling(&self, counter: Micros) -> Signed<Ceiling> {
        let Holder { namespace, key: signer } = self.credential.holder();
        let body =
            Ceiling { namespace, signer, era: self.eras.latest(), counter, clock: self.now.wall };
        Signed::new(&self.links.map.cluster, &self.key, body)
    }

    /// The first ballot of a column whose counter is above `floor`, which may be a new one. Unless it `may_be_old`, it
    /// is from this very moment. The flag says whether an earlier ceiling covers it, which replicas then most likely have on
    /// their disks.
    pub(crate) fn column_ballot(
        &mut self,
        floor: Micros,
        may_be_old: bool,
    ) -> Option<(Ballot, bool)> {
        let (now, columns) = (self.now.steady, &mut self.ballots.columns);
        while columns.pop_front_if(|it| it.issued + SHARED_FOR < now).is_some() {}
        let is_unfit = |it: &ColumnBallot| it.counter <= floor || !may_be_old && it.issued < now;
        let column = match columns.get(columns.partition_point(is_unfit)) {
            Some(column) => *column,
            None => {
                let (ceiling, counter) = (self.own_ceiling(), self.ballot(0)?.counter);
                let column = ColumnBallot { counter, is_covered: counter < ceiling, issued: now };
                *self.ballots.columns.push_back_mut(column)
            }
        };
        Some((
            Ballot { writer: self.ballots.writer, ..self.eras.ballot(column.counter) },
            column.is_covered,
        ))
    }

    /// Signs its clock for the group of a member that asks, in a ceiling that is no higher than its last.
    pub(crate) fn sign_clock(&mut self, asker: NodeId) {
        let Some((group, ..)) = self.links.find(asker) else { return };
        if self.may_write() && self.ballots.next_clock <= self.now.steady {
            self.ballots.next_clock = self.now.steady + SECOND / 10;
            let request = Request::Ceiling(self.sign_ceiling(self.own_ceiling()).into());
            let members = Vec::from_iter(self.group(group).links.iter().map(|link| link.node));
            self.links
                .outputs
                .extend(members.into_iter().map(|it| Output::Send(it, request.clone())));
        }
    }

    /// How much to believe of a counter that f members or fewer say must be passed.
    ///
    /// No honest member has promised above its ceiling. But a liar can claim the very ceiling that
    /// this client has just signed, again and again. A ceiling proves only that a writer came within
    /// [`HEADROOM`] of it. The rest is believed while it is near this clock or that writer's, so that a
    /// member that has restarted, or a faster clock, costs no wait. Otherwise the client's ballots reach it as time passes.
    ///
    /// Its own ceiling counts as it was for the counter that has been `refused`. Each of many calls that fail together
    /// would otherwise pass the ceiling that the last has just signed.
    pub(crate) fn credible(&mut self, group: GroupId, claimed: Micros, refused: Micros) -> Micros {
        let sessions = self.group(group).links.iter_mut().filter_map(|link| link.session.as_mut());
        for shown in Vec::from_iter(sessions.filter_map(|session| session.shown_ceiling.take())) {
            if shown.body.counter > self.ballots.proven && self.is_valid_ceiling(&shown) {
                self.ballots.proven = shown.body.counter;
                self.ballots.proven_clock = self.ballots.proven_clock.max(shown.body.clock);
            }
        }
        let own = self.own_ceiling().min(limit_for(refused).unwrap_or(Micros::MAX));
        let ceiling = self.ballots.proven.max(own);
        let near_writer = self.ballots.proven_clock.saturating_add(HEADROOM);
        let near = self.now.wall.saturating_add(UNPROVEN_LEAD).max(near_writer).min(ceiling);
        claimed.min(ceiling.saturating_sub(HEADROOM).max(near))
    }

    fn is_valid_ceiling(&self, signed: &Signed<Ceiling>) -> bool {
        let Ceiling { namespace, signer, era, .. } = signed.body;
        (namespace, era) == (self.credential.holder().namespace, self.eras.latest())
            && self.verifier.writer(&Holder { namespace, key: signer }).is_some()
            && self.eras.may_sign(&signer, signed.body.ballot())
            && signed.is_by(&self.links.map.cluster, &signer)
    }
}
