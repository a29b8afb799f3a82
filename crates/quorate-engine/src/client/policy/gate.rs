//! Holds back a client's new prepares while a switch settles. It can't change an answer.
//!
//! New owners refuse everything until they have merged, and then every ballot under the last ceiling. A refused call
//! leaves its column, and costs the client's thread many times as much. So only a few calls find the way, and the
//! others follow in columns. See journal/switching-under-load.md.

use std::collections::BTreeMap;

use super::dispatch::Waiting;
use crate::client::Cipher;
use crate::client::context::Context;
use crate::client::links::Link;
use quorate_protocol::map::{GroupId, NodeId, Phase};
use quorate_protocol::time::{Micros, SECOND};

/// How many calls of each group go ahead.
const SCOUTS: usize = 8;
const LONGEST_HOLD: Micros = SECOND / 2;

#[derive(Default)]
pub(crate) struct Gate {
    /// Present while it is shut.
    until: Option<Micros>,
    /// For each group, how many calls have come, and those that wait.
    calls: BTreeMap<GroupId, (usize, Vec<Waiting>)>,
}

impl Gate {
    /// Returns whether a call that has begun may prepare now. If not, it keeps that.
    pub(super) fn admits(&mut self, group: GroupId, call: impl FnOnce() -> Waiting) -> bool {
        if self.until.is_none() {
            return true;
        }
        let (count, held) = self.calls.entry(group).or_default();
        *count += 1;
        held.extend((*count > SCOUTS).then(call));
        *count <= SCOUTS
    }

    /// When it opens at the latest, if it holds anything.
    pub(super) fn next_wake(&self) -> Option<Micros> {
        self.until.filter(|_| self.calls.values().any(|(_, held)| !held.is_empty()))
    }
}

impl<C: Cipher> Context<C> {
    /// Takes in a new map.
    pub(crate) fn reset_gate(&mut self) {
        self.open_gate();
        let is_switch = matches!(self.links.map.phase, Phase::Switching { .. });
        self.gate.until = is_switch.then_some(self.now.steady + LONGEST_HOLD);
    }

    /// Passes the minimum ballot that a newcomer shows, once in a switch. While a quorum did without it, its refusals
    /// would go unheeded, and every call would stall as soon as liars made that need it.
    pub(crate) fn pass_newcomer(&mut self, node: NodeId) {
        let (map, next) = (self.links.map.clone(), self.last_ballot());
        let Phase::Switching { previous, .. } = &map.phase else { return };
        let is_wanted = previous.group_with(node).is_none() && self.may_write();
        let Some((group, _, link)) = self.links.find(node).filter(|_| is_wanted) else { return };
        let shown = link.session.iter().flat_map(|it| it.bounds.0.iter().map(|it| it.1.minimum));
        if let Some(minimum) = shown.max().filter(|it| link.counts() && *it > next)
            && std::mem::replace(&mut link.passed_in, map.epoch()) < map.epoch()
        {
            let above = self.credible(group, self.counter_of(minimum), next.counter);
            self.ballot(above);
        }
    }

    /// All groups go on together, since the ballot that one needs may be above the others' ceilings.
    pub(super) fn review_gate(&mut self) {
        let Some(until) = self.gate.until else { return };
        let ballot = self.last_ballot();
        let would_promise = |link: &&Link| {
            let Some(session) = link.session.as_ref().filter(|_| link.counts()) else {
                return false;
            };
            let mut bounds = session.bounds.0.iter().map(|(_, bounds)| bounds).peekable();
            link.standing().is_some_and(|it| !it.adopting)
                && bounds.peek().is_some()
                && bounds.all(|it| (it.minimum..it.ceiling).contains(&ballot))
        };
        let is_ready = |group: &GroupId| {
            self.links.of(*group).iter().filter(would_promise).count() >= self.quorum()
        };
        let are_ready = self.gate.next_wake().is_some() && self.gate.calls.keys().all(is_ready);
        if are_ready || until <= self.now.steady {
            self.open_gate();
        }
    }

    fn open_gate(&mut self) {
        let calls = std::mem::take(&mut self.gate).calls.into_values();
        for Waiting { job, id, work, .. } in calls.flat_map(|(_, held)| held) {
            self.board(job, id, work);
        }
    }
}
