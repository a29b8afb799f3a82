//! Lets the reads that wait behind a mend ride on it, so that `MGET`s with a common key don't take turns.
//!
//! A mend reads its keys again, so no later read of them may go first. But those that have been sent
//! may take effect at the same instant. The mend then reads their other keys too, and answers them all.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use tokio::time::Instant;

use super::Lanes;
use crate::action::{Action, Cell, Value};
use crate::budget::Account;
use crate::call::Call;
use crate::resp::Reply;
use crate::steps::{State, StepId};
use crate::store::Store;

/// A mend takes no more riders once it has this many keys.
const MOST_KEYS: usize = 1024;

/// In the order of their steps.
#[derive(Default)]
pub(super) struct Riders {
    /// How many of the mend's keys are its own command's.
    own_keys: usize,
    all: Vec<Rider>,
}

impl Riders {
    pub(super) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }
}

/// A read of one key, or a command's gets and the mend that follows them.
struct Rider {
    first: StepId,
    /// For each get, its key's place among those that are read.
    places: Vec<usize>,
    has_mend: bool,
}

impl<S: Store> Lanes<S> {
    /// Gives a mend that is first in its lanes the riders whose known values fit in `room`. Returns
    /// whether it has any. Reads of one key need it only to reach a mend behind them.
    pub(super) fn take_riders(&mut self, mend: StepId, hurried: Instant, mut room: usize) -> bool {
        let join = &self.joins[&mend];
        let mut fronts = BTreeSet::from_iter((mend..join.end).filter_map(|id| self.steps[id].next));
        let Some(Call::Mend(own)) = &join.call else { return false };
        if fronts.is_empty() {
            return false;
        }
        let (own_keys, mut keys, mut all) = (own.len(), own.clone(), Vec::new());
        let mut places = HashMap::from_iter(own.iter().cloned().zip(0..));
        room = room.saturating_sub(self.known_bytes(mend - own_keys as StepId..mend));
        while let Some(&id) = fronts.first().filter(|_| keys.len() < MOST_KEYS) {
            let (gets, end) = self.command_of(id);
            let within = Vec::from_iter(fronts.extract_if(..end, |_| true));
            let Some(left) = room.checked_sub(self.known_bytes(gets.clone())) else { break };
            let Some(behind) = self.may_ride(gets.clone(), end, within, hurried) else { continue };
            let mut place = |key: &Bytes| {
                *places.entry(key.clone()).or_insert_with(|| {
                    keys.push(key.clone());
                    keys.len() - 1
                })
            };
            let places = gets.clone().map(|get| place(&self.steps[get].key)).collect();
            all.push(Rider { first: gets.start, places, has_mend: gets.end < end });
            fronts.extend(behind);
            room = left;
        }
        let is_needed = all.iter().any(|rider| rider.has_mend);
        if let Some(join) = self.joins.get_mut(&mend).filter(|_| is_needed) {
            (join.call, join.riders) = (Some(Call::Mend(keys)), Riders { own_keys, all });
        }
        is_needed
    }

    /// The gets of the mended command that step `id` belongs to, and the end of its mend. Any other step
    /// stands alone.
    fn command_of(&self, id: StepId) -> (Range<StepId>, StepId) {
        let around =
            self.joins.range(..=id).next_back().into_iter().chain(self.joins.range(id..).next());
        let mut commands = around.filter_map(|(&first, join)| match &join.call {
            Some(Call::Mend(keys)) if join.riders.is_empty() => {
                Some((first - keys.len() as StepId..first, join.end))
            }
            _ => None,
        });
        commands
            .find(|(gets, end)| (gets.start..*end).contains(&id))
            .unwrap_or((id..id + 1, id + 1))
    }

    fn known_bytes(&self, gets: Range<StepId>) -> usize {
        let size = |get| match &self.steps[get].state {
            State::Ended(Ok(reply)) => reply.size(),
            _ => 0,
        };
        gets.map(size).sum()
    }

    /// The steps that follow a command in its lanes, if it waits for nothing but the mend and its riders.
    /// `fronts` are those of its steps that directly follow one of these.
    fn may_ride(
        &self,
        gets: Range<StepId>,
        end: StepId,
        fronts: Vec<StepId>,
        hurried: Instant,
    ) -> Option<BTreeSet<StepId>> {
        let (mut fronts, mut missing) = (BTreeSet::from_iter(fronts), 0);
        for id in gets.start..end {
            let (step, is_get) = (&self.steps[id], gets.contains(&id));
            let is_front = fronts.remove(&id);
            // The mend gives values without their deadlines.
            let is_served =
                step.action.is_read() && !matches!(step.action, Action::Deadline { .. });
            let is_ready = is_front || matches!(step.state, State::Ended(Ok(_)));
            if is_get && !(is_served && is_ready) || self.obstacle(id, hurried).is_some() {
                return None;
            }
            missing += usize::from(is_front && !is_get);
            fronts.extend(step.next.filter(|_| is_front || !is_get));
        }
        (gets.end == end || self.joins[&gets.end].missing == missing).then_some(fronts)
    }

    /// Ends a call with its reply, and then its riders for as long as their replies fit.
    pub(super) fn end_with_riders(&mut self, first: StepId, reply: Reply, account: &mut Account) {
        let Riders { own_keys, all } =
            std::mem::take(&mut self.joins.get_mut(&first).expect("it has a call").riders);
        let values = match reply {
            Reply::Array(values) if !all.is_empty() => values,
            reply => return self.end_call(first, Ok(reply)),
        };
        self.end_call(first, Ok(Reply::Array(values[..own_keys].to_vec())));
        for Rider { first, places, has_mend } in all {
            let own = Vec::from_iter(places.iter().map(|&place| values[place].clone()));
            if !account.take(own.iter().map(Reply::size).sum(), false) {
                return self.deadlines.hold_back(self.steps.ids().end);
            }
            let mend = first + own.len() as StepId;
            for (get, value) in (first..mend).zip(&own) {
                if self.leave_line(get) {
                    // Under a mend, a get's own reply is not used.
                    let bytes = if let (Reply::Bulk(bytes), false) = (value, has_mend) {
                        Some(bytes.clone())
                    } else {
                        None
                    };
                    let reply =
                        Cell::new(bytes.map(Value::string), None).apply(&self.steps[get].action);
                    let next = self.steps.end(get, Ok(reply));
                    self.resume(next);
                }
            }
            if has_mend {
                (mend..self.joins[&mend].end).for_each(|id| _ = self.leave_line(id));
                self.end_call(mend, Ok(Reply::Array(own)));
            }
        }
    }

    /// Returns whether the step was among the idle ones.
    fn leave_line(&mut self, id: StepId) -> bool {
        self.idle.binary_search(&id).is_ok_and(|place| self.idle.remove(place).is_some())
    }
}
