//! A call's own writes, and how it learns whether one of them has taken effect.

use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::SmallVec;

use super::super::known::Known;
use super::super::{Context, Saved, To};
use super::api::{Outcome, Steps, WriteStep};
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::certificate::Certificate;
use crate::formats::messages::{Ask, Round};
use crate::formats::write::{Flags, HashedWrite, Link};
use crate::record::Fingerprint;
use crate::rules::lineage::{Lineage, Own, absorbs, lineage, outranks};
use crate::rules::tally::{Answer, Tally};

/// The search for one write's ancestors.
#[derive(Debug)]
struct Trace {
    start: Fingerprint,
    /// It was asked for after `start` was known.
    round: Round,
    later: Tally,
    asked: BTreeSet<Fingerprint>,
    /// Whether it has repeated its read since it last asked for headers.
    has_read_again: bool,
}

/// One of the call's writes, and the headers that lead to it from a descendant.
#[derive(Clone, Debug)]
pub(super) struct Found {
    attempt: usize,
    pub(super) links: Vec<Link>,
}

impl Found {
    /// Takes the certificate of the descendant.
    pub(super) fn saved(self, mut certificate: Saved) -> Outcome {
        if !self.links.is_empty() {
            certificate = Certificate { ancestors: self.links, ..certificate.certificate() }.into();
        }
        Outcome::Saved { attempt: self.attempt, certificate }
    }
}

/// Whether a write descends from one of the call's own.
pub(super) enum Descent {
    Includes(Found),
    Excludes,
    /// It has asked the members what it can.
    Pending,
}

#[derive(Debug)]
pub(super) struct Recovery {
    /// The writes that may still give the call its effect, oldest first.
    attempts: SmallVec<[Own; 1]>,
    /// How many earlier ones never will.
    dead: usize,
    trace: Option<Box<Trace>>,
    /// The answers to its prepares. Each bounds the member's earlier promises as well as its top.
    since_start: Tally,
}

impl Recovery {
    pub(super) fn new(cx: &impl Context) -> Self {
        Self {
            attempts: SmallVec::new(),
            dead: 0,
            trace: None,
            since_start: Tally::new(cx.faults()),
        }
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub(super) fn add(&mut self, attempt: Own) {
        self.attempts.push(attempt);
    }

    /// The last of the writes that may still take effect.
    pub(super) fn latest(&self) -> Option<&Own> {
        self.attempts.last()
    }

    /// The write with this fingerprint that the call has made.
    pub(super) fn own(&self, fingerprint: Fingerprint) -> Option<(Found, &Arc<HashedWrite>)> {
        let at = self.attempts.iter().position(|own| own.fingerprint() == fingerprint)?;
        let Own::Made(write) = &self.attempts[at] else { return None };
        Some((Found { attempt: self.dead + at, links: Vec::new() }, write))
    }

    pub(super) fn hear_of_prepare(&mut self, answer: Answer) {
        self.since_start.add(answer);
    }

    pub(super) fn hear_of_read(&mut self, round: Round, answer: Answer) {
        if let Some(trace) = self.trace.as_mut().filter(|trace| round >= trace.round) {
            trace.later.add(answer);
        }
    }

    pub(super) fn forget(&mut self, member: usize) {
        self.since_start.forget(member);
        self.trace.iter_mut().for_each(|trace| trace.later.forget(member));
    }

    /// Drops all answers, since another epoch's members give the next.
    pub(super) fn forget_all(&mut self) {
        (self.since_start, self.trace) = (Tally::new(self.since_start.faults()), None);
    }

    /// Whether 2f+1 members have answered since it began to trace `start`, and it has nothing to ask again.
    pub(super) fn has_traced(&self, start: Fingerprint) -> bool {
        let trace = self.trace.as_ref().filter(|it| it.start == start && !it.has_read_again);
        trace.is_some_and(|it| it.later.has_quorum(|_| true))
    }

    /// Repeats the read, and only at the next retry the request for headers. A member that is short of room
    /// for replies would otherwise decline the same one of them every time.
    pub(super) fn retry_trace(&mut self, cx: &mut impl Context, out: &mut Steps) {
        let Some(trace) = &mut self.trace else { return };
        trace.has_read_again = !trace.later.has_quorum(|_| true);
        if trace.has_read_again {
            let read = Ask::Read { round: cx.next_round(), wants_value: false };
            out.push(WriteStep::Send(To::All, read));
        } else {
            trace.asked.clear();
        }
    }

    /// Follows the trails from `start`, and asks the members for what that lacks.
    pub(super) fn trace(
        &mut self,
        cx: &mut impl Context,
        known: &Known,
        start: Fingerprint,
        out: &mut Steps,
    ) -> Descent {
        let none = Tally::new(cx.faults());
        let later =
            self.trace.as_ref().filter(|it| it.start == start).map_or(&none, |it| &it.later);
        let lacking = match lineage(start, &self.attempts, |it| known.link(it), later) {
            Lineage::Includes { attempt, links } => {
                return Descent::Includes(Found { attempt: self.dead + attempt, links });
            }
            Lineage::Excludes => return Descent::Excludes,
            Lineage::Lacks(from) => Some(from),
            Lineage::Unclear => None,
        };
        self.trace.take_if(|trace| trace.start != start);
        let trace = self.trace.get_or_insert_with(|| {
            let round = cx.next_round();
            out.push(WriteStep::Send(To::All, Ask::Read { round, wants_value: false }));
            Box::new(Trace {
                start,
                round,
                later: none,
                asked: BTreeSet::new(),
                has_read_again: false,
            })
        });
        if let Some(from) = lacking.filter(|from| trace.asked.insert(*from)) {
            let until = self.attempts[0].link().header.ballot;
            out.push(WriteStep::Send(To::All, Ask::Headers { from, until }));
        }
        Descent::Pending
    }

    /// A decided write descends from none of the call's own. If it is above them all, they are dead.
    pub(super) fn excluded_by(&mut self, decided: Ballot) {
        if outranks(decided, &self.attempts) {
            self.dead += std::mem::take(&mut self.attempts).len();
        }
    }

    /// Whether the write would absorb the call, if it is chosen and the call is an overwrite.
    pub(super) fn is_absorbed_by(&self, rank: Rank, flags: Flags) -> bool {
        absorbs(rank, flags, &self.attempts, &self.since_start)
    }

    /// The lowest ballot of a chosen write that would tell whether the call's own have taken effect.
    pub(super) fn telling_ballot(&self) -> Option<Ballot> {
        self.latest().map(|own| own.link().header.ballot)
    }

    /// The lowest ballot of a write that could absorb the call.
    pub(super) fn absorbing_ballot(&self) -> Option<Ballot> {
        self.since_start.quorum_bound()?.max(self.telling_ballot().unwrap_or_default()).next()
    }
}
