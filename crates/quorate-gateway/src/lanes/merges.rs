//! Runs a connection's transactions and scripts that wait for each other as one.
//!
//! Node's libraries send all their callers' commands on one connection, so a hot key's transactions would
//! otherwise take turns. They have all been sent and none has been answered, so they may take effect at
//! one instant. If that is not applied, they start again in smaller groups, so that each fails only by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::Instant;

use super::Lanes;
use crate::call::Call;
use crate::order::Received;
use crate::resp::Reply;
use crate::steps::{Outcome, Run, State, StepId};
use crate::store::{Done, Found, Store};
use crate::transaction::Transaction;

pub(crate) const MOST_MERGED: usize = 128;

#[derive(Default)]
pub(super) struct Merges {
    /// The first steps of the calls that ride on each running one. All keep their calls.
    riders: HashMap<StepId, Vec<StepId>>,
    /// How often [`MOST_MERGED`] is halved, for the groups that have failed of late.
    halvings: u32,
    /// The time that a call is thought to need. Only one that runs out of time raises it.
    needed: Duration,
}

impl Merges {
    pub(super) fn has(&self, first: StepId) -> bool {
        self.riders.contains_key(&first)
    }

    /// Notes how a call has ended.
    pub(super) fn note(&mut self, outcome: &Outcome) {
        self.halvings = self.halvings.saturating_sub(outcome.is_ok().into());
    }

    /// Notes that a call has run out of time. The `margin` is an eighth of the timeout.
    pub(super) fn ran_out(&mut self, margin: Duration) {
        self.needed = (self.needed + 2 * margin).clamp(4 * margin, 7 * margin);
    }

    /// Notes that a call has succeeded within this time.
    pub(super) fn sufficed(&mut self, time: Duration) {
        self.needed = self.needed.min(time);
    }
}

impl<S: Store> Lanes<S> {
    /// How much more time than usual a call needs to start. In a standing queue it would have as little as the last
    /// that ran out, and so would all that ride on it.
    pub(super) fn extra_margin(&self, first: StepId) -> Duration {
        let extra = self.merges.needed.saturating_sub(self.deadlines.margin());
        if !extra.is_zero() && self.followed(first).is_some() { extra } else { Duration::ZERO }
    }

    /// The transaction that starts at `first`, if any step waits for it.
    fn followed(&self, first: StepId) -> Option<&Transaction> {
        let join = &self.joins[&first];
        let Some(Call::Transact(own)) = &join.call else { return None };
        (first..join.end).any(|step| self.steps[step].next.is_some()).then_some(own)
    }

    /// The call that starts at `first` together with those that wait only for it and each other, and
    /// when they were received. It is `None` if there are no others.
    pub(super) fn merge(&mut self, first: StepId, hurried: Instant) -> Option<(Call, Received)> {
        let own = self.followed(first)?;
        let (mut merged, mut members) = (own.for_merging(), Vec::new());
        // For each call, how many of its steps are next behind those of the members.
        let mut behind = BTreeMap::from([(first, 0)]);
        while let Some((id, count)) = behind.pop_first()
            && members.len() < MOST_MERGED >> self.merges.halvings
            && members.len() <= self.window.room_for_riders()
        {
            let join = &self.joins[&id];
            let Some(Call::Transact(transaction)) = &join.call else { continue };
            let idle = |id| self.idle.partition_point(|idle| *idle < id);
            let is_next = count + idle(join.end) - idle(id) >= join.missing;
            let has_time = self.limit(id) >= self.limit(first)
                && (id..join.end).all(|step| self.obstacle(step, hurried).is_none());
            let runs_alone = self.barriers.contains(&id)
                || !join.carried.is_empty()
                || transaction.must_resolve != merged.must_resolve;
            let must_wait =
                || id > first && (id..join.end).any(|it| self.blocker(&self.steps[it]).is_some());
            if !is_next || !has_time || runs_alone || must_wait() || !merged.absorb(transaction) {
                continue;
            }
            members.push(id);
            for next in (id..join.end).filter_map(|step| self.steps[step].next) {
                if let Some((&call, join)) = self.joins.range(..=next).next_back()
                    && next < join.end
                {
                    *behind.entry(call).or_default() += 1;
                }
            }
        }
        let [_, .., last] = members[..] else { return None };
        let received = Received { at: self.steps[last].received.at, ..self.steps[first].received };
        self.window.riders_started(members.len() - 1);
        self.merges.riders.insert(first, members.split_off(1));
        Some((Call::Transact(merged.into()), received))
    }

    /// Ends the calls of a merged operation, or has them start again.
    pub(super) fn end_merged(&mut self, first: StepId, run: Run, found: Found, now: Instant) {
        let riders = self.merges.riders.remove(&first).expect("it is merged");
        let is_shed = found.as_ref().is_err_and(|failure| failure.is_overload);
        self.window
            .riders_ended(riders.len(), if is_shed { Duration::MAX } else { now - run.began });
        match found {
            Ok(Done::Reply(Reply::Array(replies))) => {
                let mut replies = replies.into_iter();
                for id in std::iter::once(first).chain(riders) {
                    let Some(Call::Transact(own)) = &self.joins[&id].call else {
                        unreachable!("all keep their calls")
                    };
                    self.end_call(id, Ok(own.reply_from(&mut replies)));
                }
            }
            Err(failure) if failure.outcome_unknown => {
                self.fail(first, run, failure.clone(), now);
                riders.into_iter().for_each(|id| self.end_call(id, Err(failure.clone())));
            }
            Err(_) if run.due <= now + self.deadlines.margin() && run.due == run.deadline => {
                self.merges.ran_out(self.deadlines.margin());
                return self.resume(Some(first));
            }
            _ => {
                self.merges.halvings = MOST_MERGED.ilog2() - riders.len().ilog2();
                return self.resume(Some(first));
            }
        }
        self.idle.retain(|id| !matches!(self.steps[*id].state, State::Ended(_)));
    }
}
