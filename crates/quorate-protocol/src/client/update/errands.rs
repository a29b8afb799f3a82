//! The steps of a key's updates that two clients share. See [`crate::client::errand`].
//!
//! One proposal carries the updates of many origins, so the agent sends it only once all have said
//! to go ahead. An origin can't know whether the others did. So it never proposes the draft, unless
//! Paxos makes it: it closes the instance with a successor that changes nothing.

use bytes::Bytes;

use super::{Next, Own, Rider, Updates};
use crate::client::context::Context;
use crate::client::errand::{Draft, Stake};
use crate::client::jobs::{JobId, News};
use crate::client::prepare::Successor;
use crate::client::{Cause, Cipher, UpdateFn};
use crate::proposal::Ballot;
use crate::record::Version;
use crate::time::{MILLISECOND, Micros};
use crate::wire::Pursuit;

/// Each origin gets a copy of the values, so it runs an update of larger ones itself.
const MAX_DRAFTED: usize = 32 << 10;
/// An agent waits for its origins this long, and two hedges: half of its turn.
const GO_AHEAD: Micros = 50 * MILLISECOND;

/// A draft whose agent was given up, and this client's updates in it.
pub(super) struct Orphan {
    pursuit: Pursuit,
    successor: Successor,
    unchanged: Vec<u8>,
    riders: Vec<Rider>,
}

impl Updates {
    /// Whether a proposal of the riders' result needs another client's word.
    pub(super) fn has_errands(&self, cx: &Context<impl Cipher>) -> bool {
        self.riders.iter().any(|rider| rider.wrote && cx.jobs.is_errand(rider.job))
    }

    /// Shows the proposal to the origins of the errands that wrote, and waits for them.
    pub(super) fn draft(
        &mut self,
        cx: &mut Context<impl Cipher>,
        base: Version,
        successor: Successor,
    ) -> Next {
        let pursuit = Pursuit { base, since: self.ballot.unwrap_or_default() };
        let size = |rider: &Rider| rider.found.as_ref().map_or(0, Vec::len);
        let fits =
            self.riders.iter().map(size).chain([successor.1.len()]).max() <= Some(MAX_DRAFTED);
        let before = self.riders[0].found.as_deref().map(Bytes::copy_from_slice);
        let until = cx.now.steady + GO_AHEAD + 2 * cx.hedge(cx.group_of(&self.id));
        for &Rider { job, ref found, wrote, .. } in &self.riders {
            if !wrote || !cx.jobs.is_errand(job) {
                continue;
            }
            if fits {
                let stake = Stake { job, pursuit, before: before.clone(), found: found.clone() };
                let (version, ciphertext) = successor.clone();
                cx.jobs.park(job, Draft { version, ciphertext, stake: Some(stake) }, until);
            } else {
                cx.jobs.report(job, News::Failed(Cause::HandedBack));
            }
        }
        self.review(cx, base, successor)
    }

    /// Sends the drafted proposal once every origin has agreed. If a rider has left, its update may
    /// be running elsewhere, so the proposal is dropped.
    pub(super) fn review(
        &mut self,
        cx: &mut Context<impl Cipher>,
        base: Version,
        successor: Successor,
    ) -> Next {
        if self.riders.iter().any(|rider| !cx.jobs.is_open(rider.job)) {
            self.withdraw(cx);
            return self.prepare(cx, 0);
        }
        if self.riders.iter().any(|rider| cx.jobs.is_parked(rider.job)) {
            self.drafted = Some((base, successor));
            return Next::Wait;
        }
        self.stake(cx, base, &successor);
        self.own.iter_mut().for_each(|own| own.is_shared = true);
        self.send(cx, Some(base), successor)
    }

    /// Drops the draft, and the errands whose origins have not answered it.
    fn withdraw(&mut self, cx: &mut Context<impl Cipher>) {
        self.drafted = None;
        for rider in &self.riders {
            if cx.jobs.is_parked(rider.job) {
                cx.jobs.cancel(rider.job);
            }
        }
    }

    /// For when the generation closes. A client may carry over its own unchosen proposal only
    /// because nobody else decides its fate, so a shared one is given up.
    pub(super) fn strand_errands(&mut self, cx: &mut Context<impl Cipher>) {
        self.withdraw(cx);
        if self.own.take_if(|own| own.is_shared && !own.is_chosen).is_some() {
            for rider in self.riders.iter().filter(|rider| rider.wrote) {
                cx.jobs.report(rider.job, News::Failed(Cause::Rotated));
            }
        }
    }

    /// Takes over an update from its agent. Those of one draft are pursued together.
    pub(in crate::client) fn adopt(
        &mut self,
        job: JobId,
        function: UpdateFn,
        Stake { pursuit, found, .. }: Stake,
        successor: Successor,
        unchanged: Vec<u8>,
    ) {
        let rider = Rider { found, wrote: true, ..Rider::new(job, function) };
        let is_same =
            |orphan: &&mut Orphan| (orphan.pursuit, &orphan.successor) == (pursuit, &successor);
        match self.orphans.iter_mut().find(is_same) {
            Some(orphan) => orphan.riders.push(rider),
            None => {
                self.orphans.push(Orphan { pursuit, successor, unchanged, riders: vec![rider] })
            }
        }
    }

    /// Puts an orphan ahead of the riders, unless they have a proposal out. Returns the time that
    /// the next ballot must pass.
    pub(super) fn pursue_orphan(&mut self, cx: &mut Context<impl Cipher>) -> Micros {
        while self.own.is_none()
            && let Some(Orphan { pursuit, successor, unchanged, mut riders }) = self.orphans.pop()
        {
            let version = successor.0;
            if version.generation != cx.cipher.generation() {
                riders
                    .iter()
                    .for_each(|rider| cx.jobs.report(rider.job, News::Failed(Cause::Rotated)));
            }
            riders.retain(|rider| cx.jobs.is_open(rider.job));
            if riders.is_empty() {
                continue;
            }
            self.queue.splice(..0, std::mem::replace(&mut self.riders, riders));
            let filler = Some((version, cx.cipher.seal(&cx.key_of(self.id), &version, &unchanged)));
            // The agent's own accept must count among the later proposals.
            let since = Ballot::highest_at(pursuit.since.time.saturating_sub(1));
            let (is_chosen, is_shared, base) = (false, true, pursuit.base);
            self.own = Some(Own {
                pursuit: Pursuit { base, since },
                successor,
                filler,
                is_chosen,
                is_shared,
            });
            return pursuit.since.time;
        }
        0
    }
}
