//! Searches for an order of the calls that explains their outcomes. It knows nothing of ballots.

use std::collections::HashSet;

use crate::history::{Call, Kind, Outcome};
use crate::signed::{NEVER, Time, Value};

type State = Option<Value>;

/// A change that no call of the history made. It may set the key to one of its values once, until it is settled.
pub struct Leftover {
    pub values: Vec<State>,
    pub ended: Time,
}

struct Search<'a> {
    calls: Vec<Call>,
    leftovers: &'a [Leftover],
    /// Calls that began earlier settle nothing.
    settles_from: Time,
    visited: HashSet<(u128, State)>,
}

pub fn is_linearizable(
    calls: &[Call],
    initial: &[State],
    leftovers: &[Leftover],
    settles_from: Time,
) -> bool {
    let matters = |call: &Call| match call.outcome {
        Outcome::NotApplied => false,
        Outcome::Unknown => !matches!(call.kind, Kind::Get | Kind::Settle),
        _ => true,
    };
    let mut calls = Vec::from_iter(calls.iter().copied().filter(matters));
    calls.sort_by_key(|call| (call.outcome == Outcome::Unknown, call.ended));
    assert!(calls.len() + leftovers.len() <= 128, "the history is too long");
    let mut search = Search { calls, leftovers, settles_from, visited: HashSet::new() };
    initial.iter().any(|&state| search.extends(0, state, false))
}

impl Search<'_> {
    /// `is_unread` says that the last step was optional and nothing has read it, so overwriting it would be pointless.
    fn extends(&mut self, done: u128, state: State, is_unread: bool) -> bool {
        let is_left = |at: &usize| done >> at & 1 == 0;
        let first = (0..self.calls.len()).find(is_left).map(|at| self.calls[at]);
        let Some(first) = first.filter(|call| call.outcome != Outcome::Unknown) else {
            return true;
        };
        if !is_unread && !self.visited.insert((done, state)) {
            return false;
        }
        for at in (0..self.calls.len()).filter(is_left) {
            let call = self.calls[at];
            if call.began > first.ended || is_unread && call.kind.is_blind() {
                continue;
            }
            let is_optional = call.outcome == Outcome::Unknown;
            let may_expire = state.is_some_and(|it| {
                it.deadline != NEVER && (is_optional || it.deadline <= call.ended)
            });
            let may_live = state.is_none_or(|it| call.began < it.deadline);
            for found in
                [may_live.then_some(state), may_expire.then_some(None)].into_iter().flatten()
            {
                let effect = call.kind.effect(call.number, found);
                let fits = match call.outcome {
                    Outcome::Read(told) | Outcome::Saved(told) => {
                        call.kind.is_blind() || told == found
                    }
                    _ => effect.is_some(),
                };
                let (done, state) =
                    (done | 1 << at | self.settled_by(call), effect.unwrap_or(found));
                let is_new = fits && (!is_optional || self.visited.insert((!done, state)));
                if is_new && self.extends(done, state, is_optional) {
                    return true;
                }
            }
        }
        let mut leftovers =
            (self.calls.len()..).zip(self.leftovers).filter(|(at, _)| !is_unread && is_left(at));
        leftovers.any(|(at, leftover)| {
            leftover.values.iter().any(|&value| self.extends(done | 1 << at, value, true))
        })
    }

    fn settled_by(&self, call: Call) -> u128 {
        if !matches!(call.outcome, Outcome::Saved(_)) || call.began < self.settles_from {
            return 0;
        }
        let unknown = self
            .calls
            .iter()
            .map(|it| if it.outcome == Outcome::Unknown { it.ended } else { NEVER });
        let ends = unknown.chain(self.leftovers.iter().map(|it| it.ended));
        ends.enumerate()
            .filter(|&(_, ended)| ended < call.began)
            .fold(0, |set, (at, _)| set | 1 << at)
    }
}
