//! Lets the reads that wait behind a mend ride on it, so that `MGET`s with a common key don't take turns.
//!
//! A mend reads its keys again, so no later read of them may go first. But those that have been sent
//! may take effect at the same instant. The mend then reads each one's keys too, and answers them all.

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::HashMap;
use tokio::time::Instant;

use super::Lanes;
use crate::action::{Action, KeyAction};
use crate::budget::Account;
use crate::call::Call;
use crate::mend::Mend;
use crate::resp::Reply;
use crate::steps::{State, Step, StepId};
use crate::store::Store;

/// A mend takes no more riders once it has this many keys.
const MOST_KEYS: usize = 1024;

/// A read of one key, or a command's gets and the mend that follows them.
pub(super) struct Rider {
    gets: Range<StepId>,
    /// Its place among the commands that are read. Equal commands share one.
    place: usize,
    has_mend: bool,
}

impl<S: Store> Lanes<S> {
    /// Gives a mend that is first in its lanes the riders whose values fit in `room`. Reads of one
    /// key need it only to reach a mend behind them.
    pub(super) fn take_riders(&mut self, mend: StepId, hurried: Instant, mut room: usize) {
        let join = &self.joins[&mend];
        let mut fronts = BTreeSet::from_iter((mend..join.end).filter_map(|id| self.steps[id].next));
        let Some(Call::Mend(mends)) = &join.call else { return };
        let (mut mends, mut riders) = (mends.clone(), Vec::new());
        let mut keys = mends[0].keys.len();
        // A rider's other gets have ended, or wait for a key that is here.
        let mut sizes = HashMap::default();
        let mut size_of = |gets: Range<StepId>| -> usize {
            let size = |step: &Step| *sizes.entry(step.lane).or_insert(step.found_bytes);
            gets.map(|get| &self.steps[get]).map(size).sum()
        };
        room = room.saturating_sub(size_of(mend - keys as StepId..mend));
        while let Some(&id) = fronts.first().filter(|_| keys < MOST_KEYS) {
            let (gets, end) = self.command_of(id);
            let within = Vec::from_iter(fronts.extract_if(..end, |_| true));
            let Some(behind) = self.may_ride(gets.clone(), end, within, hurried) else { continue };
            let Action::Apply(action) = self.steps[gets.start].action.clone() else { continue };
            let own = Mend {
                keys: gets.clone().map(|get| self.steps[get].key.clone()).collect(),
                action,
                found: Vec::new(),
            };
            let place = mends.iter().position(|mend| *mend == own).unwrap_or(mends.len());
            if place == mends.len() {
                let Some(left) = room.checked_sub(size_of(gets.clone())) else { break };
                (room, keys) = (left, keys + own.keys.len());
                mends.push(own);
            }
            riders.push(Rider { has_mend: gets.end < end, gets, place });
            fronts.extend(behind);
        }
        if !riders.iter().any(|rider| rider.has_mend) {
            mends.truncate(1);
            riders.clear();
        }
        let gets = mend - mends[0].keys.len() as StepId..mend;
        mends[0].found =
            gets.clone().map(|get| self.steps[get].provenance.unwrap_or_default()).collect();
        // The mend's reply takes the place of theirs.
        gets.for_each(|get| self.steps.drop_reply(get));
        let join = self.joins.get_mut(&mend).expect("it has a call");
        (join.call, join.riders) = (Some(Call::Mend(mends)), Some(riders));
    }

    /// The gets of the mended command that step `id` belongs to, and the end of its mend. Any other step
    /// stands alone.
    fn command_of(&self, id: StepId) -> (Range<StepId>, StepId) {
        let around =
            self.joins.range(..=id).next_back().into_iter().chain(self.joins.range(id..).next());
        let mut commands = around.filter_map(|(&first, join)| match &join.call {
            Some(Call::Mend(mends)) if join.riders.is_none() => {
                Some((first - mends[0].keys.len() as StepId..first, join.end))
            }
            _ => None,
        });
        commands
            .find(|(gets, end)| (gets.start..*end).contains(&id))
            .unwrap_or((id..id + 1, id + 1))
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
            // The mend reads neither the time nor pages.
            let is_served = step.action.is_read()
                && !step.action.is_for_lists()
                && !matches!(step.action, Action::Apply(KeyAction::Deadline { .. }));
            let is_ready = is_front || matches!(step.state, State::Ended(Ok(_)));
            if is_get && !(is_served && is_ready) || self.obstacle(id, hurried).is_some() {
                return None;
            }
            missing += usize::from(is_front && !is_get);
            fronts.extend(step.next.filter(|_| is_front || !is_get));
        }
        (gets.end == end || self.joins[&gets.end].missing == missing).then_some(fronts)
    }

    /// Ends a call with its reply, and then its riders for as long as they have replies that fit.
    pub(super) fn end_with_riders(&mut self, first: StepId, reply: Reply, account: &mut Account) {
        let riders = self.joins.get_mut(&first).expect("it has a call").riders.take();
        let (riders, replies) = match (riders, reply) {
            (Some(riders), Reply::Array(replies)) => (riders, replies),
            (_, reply) => return self.end_call(first, Ok(reply)),
        };
        self.end_call(first, Ok(replies[0].clone()));
        for Rider { gets, place, has_mend } in riders {
            let Some(Reply::Array(own)) = replies.get(place) else { return };
            if !account.take(own.iter().map(Reply::size).sum(), false) {
                return self.deadlines.hold_back(self.steps.ids().end);
            }
            let mend = gets.end;
            for (get, value) in gets.zip(own) {
                if self.leave_line(get) {
                    // Under a mend, a get's own reply is not used.
                    let reply = if has_mend { Reply::Null } else { value.clone() };
                    let next = self.steps.end(get, Ok(reply));
                    self.resume(next);
                }
            }
            if has_mend {
                (mend..self.joins[&mend].end).for_each(|id| _ = self.leave_line(id));
                self.end_call(mend, Ok(Reply::Array(own.clone())));
            }
        }
    }

    /// Returns whether the step was among the idle ones.
    fn leave_line(&mut self, id: StepId) -> bool {
        self.idle.binary_search(&id).is_ok_and(|place| self.idle.remove(place).is_some())
    }
}
