//! How long a call waits at an open attempt's intent, before it aborts the attempt.

use std::collections::BTreeMap;

use super::recovery::was_rolled_back;
use super::status::{self, Edit};
use super::upgrade;
use crate::client::Cause;
use crate::composite::executor::Handle;
use crate::error::Error;
use crate::transactions::status::{AttemptId, Serial};
use crate::transactions::version::{Body, Version};
use crate::transactions::writes;
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

/// An attempt's patience, in rounds. It needs up to five from its first intent to its decision.
const PATIENCE_ROUNDS: u64 = 10;
/// No round counts for more than this. One that spans an outage says nothing of the next.
const LONGEST_ROUND: Micros = 500 * MILLISECOND;
/// The most that aborts raise a patience to, and so the longest that a crashed client holds a key.
pub(super) const LONGEST_PATIENCE: Micros = 10 * SECOND;
/// A client remembers its wait for an attempt at least this long.
const REMEMBERED: Micros = 60 * SECOND;

/// How long the client's own attempts need.
pub(super) struct Pace {
    pub(super) least_patience: Micros,
    /// The smoothed time of one round.
    pub(super) round: Micros,
}

impl Pace {
    /// What an attempt asks of others. Each earlier abort of its transaction doubles that, up to a point.
    pub(super) fn patience(&self, aborts: u32) -> Micros {
        let first = self.least_patience.max(PATIENCE_ROUNDS * self.round);
        (first << aborts.min(3)).min(LONGEST_PATIENCE)
    }

    /// How long a group may answer nothing before it counts as stalled, for a call with this time `left`.
    pub(super) fn longest_silence(&self, left: Micros) -> Micros {
        self.patience(0).min(left / 3).max(self.least_patience)
    }

    pub(super) fn time_round(&mut self, sample: Micros) {
        let sample = sample.min(LONGEST_ROUND);
        self.round = if self.round == 0 { sample } else { (3 * self.round + sample) / 4 };
    }
}

/// When the client began to wait for each attempt that has kept it long. A patience may be longer than
/// a call's timeout, so it counts from then.
#[derive(Default)]
pub(super) struct Waits {
    since: BTreeMap<(u8, Serial), Micros>,
    pruned: Micros,
}

impl Waits {
    fn since(&mut self, id: AttemptId, began: Micros, now: Micros) -> Micros {
        if now - self.pruned > REMEMBERED {
            self.since.retain(|_, since| *since > self.pruned);
            self.pruned = now;
        }
        began.min(*self.since.entry((id.record, id.serial)).or_insert(began))
    }
}

/// A process may live for one call, so an attempt that is past its limit gets only the least.
fn patience_for(handle: &Handle, id: AttemptId) -> Micros {
    handle.with(|it| {
        let entry = it.statuses.copies.entry(id);
        let entry = entry.filter(|entry| entry.limit.counter >= handle.now().wall);
        entry.map_or(it.pace.least_patience, |entry| entry.patience.min(LONGEST_PATIENCE))
    })
}

/// Whether the client has waited for an open attempt for as long as that has asked. This call did so from `began`.
pub(super) fn seems_abandoned(handle: &Handle, id: AttemptId, began: Micros) -> bool {
    let now = handle.now().steady;
    now - handle.with(|it| it.waits.since(id, began, now)) >= patience_for(handle, id)
}

/// One call's wait for an attempt's decision.
pub(super) struct Wait {
    pub(super) id: AttemptId,
    began: Micros,
    /// How long it had lasted when the call last followed premises.
    followed_after: Micros,
}

impl Wait {
    pub(super) fn new(handle: &Handle, id: AttemptId) -> Self {
        Self { id, began: handle.now().steady, followed_after: 0 }
    }

    /// Whether a reader, which can't abort the attempt, should now look for a way past it. That takes many
    /// reads, so it leaves a live attempt time to end, and then tries whenever its wait has doubled.
    pub(super) fn should_follow_premises(&mut self, handle: &Handle) -> bool {
        let (waited, least) =
            (handle.now().steady - self.began, handle.with(|it| it.pace.least_patience));
        let is_due = !handle.may_write() && waited >= (least / 4).max(2 * self.followed_after);
        if is_due {
            self.followed_after = waited;
        }
        is_due
    }

    /// Pauses before the next look. A writer aborts the attempt once that seems abandoned.
    pub(super) async fn go_on(&self, handle: &Handle) -> Result<(), Error> {
        let least = handle.with(|it| it.pace.least_patience);
        let patience = patience_for(handle, self.id);
        let waited = handle.now().steady - self.began;
        handle.pause((waited / 8).clamp(patience / 2048, patience / 8)).await?;
        if handle.may_write()
            && handle.now().steady - self.began >= least / 16
            && seems_abandoned(handle, self.id, self.began)
        {
            status::edit(handle, self.id.record, Edit::Abort(self.id.serial)).await?;
        }
        Ok(())
    }
}

/// The version that a write of `key` builds on, if its parent has this `body`. It waits for the decision
/// of any intent. The result is true only if a write that follows this very parent is saved.
pub(in crate::composite) async fn version_under(
    handle: &Handle,
    key: Id,
    body: &Body,
) -> Result<Version, Error> {
    let intent = match body {
        Body::Plain(version) => return Ok(version.clone()),
        Body::OldIntent(id, old) => return Box::pin(upgrade::pass(handle, key, *id, old)).await,
        Body::Intent(intent) => intent,
    };
    let (wait, id) = (Wait::new(handle, intent.id), intent.id);
    status::await_own_commit(handle, id).await;
    loop {
        let state = match handle.with(|it| it.statuses.copies.decision(id)) {
            None => match status::read(handle, id.record).await?.status {
                status if status.is_lost(id.serial) => return Err(Cause::BadStatus.into()),
                status => status.state(id.serial),
            },
            known => known,
        };
        match writes::version_under(intent, state) {
            Some(_) if was_rolled_back(handle, id).await? => return Ok(intent.old.clone()),
            Some(version) => return Ok(version.clone()),
            None => wait.go_on(handle).await?,
        }
    }
}
