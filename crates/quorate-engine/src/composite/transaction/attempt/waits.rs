//! How long an attempt waits for the keys that rivals have.
//!
//! Replicas give out a key's turns in the order of the ballots, so attempts that prepare all of their keys at one ballot
//! never wait in a circle. But a key takes a later ballot if it is preempted, or waits behind an update of its own client.

use std::future::poll_fn;
use std::task::Poll;

use futures_util::FutureExt;

use super::keys::Key;
use super::{Halt, Owner};
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

impl Owner {
    pub(super) fn round(&self) -> Micros {
        self.handle.with(|it| it.pace.round).max(1)
    }

    fn has_met_rival(&self, key: &Id, since: Micros) -> bool {
        self.handle.with(|it| it.rivals.has_met(key, since))
    }

    fn is_contested(&self, key: &Id) -> bool {
        self.handle.with(|it| it.rivals.are_remembered(key, self.handle.now().steady))
    }

    /// Waits for its keys to be `found`, all in one round. Once its entry `is_open`, it may go on without some.
    pub(super) async fn past_rivals(
        &self,
        mut found: impl Future<Output = Result<(), Halt>> + Unpin,
        is_open: impl Fn() -> bool,
    ) -> Result<(), Halt> {
        let (mut next_look, mut blocked_since) = (None, None);
        let (mut looked, mut rounds_waited) = (self.handle.now().steady, 0);
        let (mut all_rounds, mut next_full_retreat) = (0, self.keys().all.len().div_ceil(2));
        poll_fn(|context| {
            let found = found.poll_unpin(context);
            if found.is_ready() || !is_open() {
                return found;
            } else if !self.members.iter().any(|(member, _)| member.commitment.is_awaited(context))
            {
                // Its place in a key's line would hold up the client to which its members have gone.
                return Poll::Ready(Err(Halt::Conflict));
            }
            let (now, round) = (self.handle.now().steady, self.round());
            let sought =
                Vec::from_iter(self.keys().iter().filter(|it| it.is_sought()).map(|it| it.id));
            if let Some(yields) = self.lesser_part(&sought) {
                // So a busy key does not wait for the cold key of one of its many members.
                if sought.iter().all(|key| self.is_contested(key))
                    && now >= *blocked_since.get_or_insert(now) + self.grace(yields)
                {
                    let keys = &mut *self.turns.keys_mut();
                    sought.iter().for_each(|id| keys.give_up(&self.handle, id, Halt::Blocked));
                    return Poll::Ready(Ok(()));
                }
            } else if now >= looked + 2 * round {
                (looked, rounds_waited, all_rounds) = (now, rounds_waited + 2, all_rounds + 2);
                // The last of many turns is late without any circle, and to give up the others would starve the attempt.
                let contested = self.keys().iter().filter(|it| self.is_contested(&it.id)).count();
                // It learns of no rival that waits behind it, so ever more seldom it takes all of its keys for contested.
                let is_full = all_rounds >= next_full_retreat;
                if is_full || 2 * rounds_waited >= contested {
                    rounds_waited = 0;
                    next_full_retreat = if is_full { 2 * all_rounds } else { next_full_retreat };
                    self.turns.give_way(|key| self.is_contested(key), is_full);
                }
            }
            // Word of a rival wakes no task.
            let time =
                if self.turns.terms.is_merged { now + 1 + round / 8 } else { looked + 2 * round };
            next_look.insert(self.handle.sleep_until(time)).poll_unpin(context).map(Ok)
        })
        .await
    }

    /// How long the others wait for a member that so many attempts have left out. That doubles each time, but ends
    /// before their turns lapse.
    fn grace(&self, yields: u32) -> Micros {
        (self.round() * ((1 << yields.min(16)) / 8)).min(self.patience() / 2)
    }

    /// Ends once a key that the attempt is locking has waited for some rounds behind a rival, which may be waiting at one
    /// of the attempt's intents. Each failure doubles that time.
    pub(super) async fn standoff(&self) -> Halt {
        let (began, mut was_behind) = (self.handle.now().steady, false);
        let pause = self.round() << self.most(|it| it.failures).min(8);
        loop {
            let pause = if was_behind { pause } else { 2 * self.round() };
            self.handle.sleep_until(self.handle.now().steady + pause).await;
            let keys = self.keys();
            let attempt = keys.attempt.as_ref().expect("it is locking");
            let is_behind = |key: &Key| {
                attempt.locks(key.id)
                    && !attempt.has_locked(key.id)
                    && self.has_met_rival(&key.id, began)
            };
            let is_behind = keys.iter().any(is_behind);
            if std::mem::replace(&mut was_behind, is_behind) && is_behind {
                return Halt::Conflict;
            }
        }
    }
}
