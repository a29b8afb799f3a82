//! An attempt's first round: it saves its entry, prepares the keys that it may lock, and gets the others.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use futures_util::FutureExt;
use futures_util::future::try_join;

use super::found::Found;
use super::keys::Keeping;
use super::{Halt, Owner};
use crate::composite::transaction::status::{self, Edit};
use crate::error::Error;
use crate::transactions::cleanup::Cleanup;
use crate::transactions::status::{AttemptId, StatusCopy};
use quorate_protocol::record::Id;
use quorate_protocol::rules::clock::CLOCK_AGREEMENT;
use quorate_protocol::time::{Micros, SECOND};

/// The most by which an attempt puts off its limit, and so a sweep's rollback.
const LONGEST_LEEWAY: Micros = 600 * SECOND;

impl Owner {
    /// Gives the attempt's id, and the record in which its entry was saved.
    pub(super) async fn gather(&mut self, record: u8) -> Result<(AttemptId, StatusCopy), Halt> {
        let id = Cell::new(None);
        let gathered = {
            let mut keys = Vec::with_capacity(self.keys().all.len());
            keys.extend(self.keys().iter().filter(|key| key.locks).map(|key| key.id));
            // An earlier attempt may have passed its limit, as one that locks many keys over a slow link does.
            let left = self.handle.deadline.saturating_sub(self.began.steady).min(LONGEST_LEEWAY);
            let leeway = if self.most(|it| it.failures) > 0 { left } else { self.patience() };
            let edit = Edit::Open { patience: self.patience(), leeway, keys };
            let saved = status::edit(&self.handle, record, edit);
            let open = async {
                let saved = saved.await?;
                id.set(saved.opened);
                Ok((saved.opened.ok_or(Halt::Conflict)?, saved.copy))
            };
            let found = async {
                let count = self.keys().all.len();
                if let Some(first) = self.first_wave() {
                    return Box::pin(self.find_in_waves((first, count))).await;
                }
                let found = self.turns.find((0..count).map(|it| (it, Keeping::UnlessCongested)));
                self.past_rivals(pin!(found), || id.get().is_some()).await
            };
            self.unless_stalled(pin!(try_join(open, found))).await
        };
        self.cleanup = id.get().map(|id| Cleanup::by_owner(id, &[], false));
        let (opened, ()) = gathered?;
        // Some may have lost their turns while the entry was being saved.
        let again = self.turns.find(std::iter::empty());
        self.unless_stalled(pin!(self.past_rivals(pin!(again), || true))).await?;
        let busy = self.busy_keys();
        if !busy.is_empty() || self.first_wave().is_some() {
            Box::pin(self.regain_turns(busy)).await?;
        }
        self.turns.keys_mut().is_gathering = false;
        Ok(opened)
    }

    /// Waits for its keys to be `found`, all in one round. Once its entry `is_open`, it may go on without some.
    async fn past_rivals(
        &self,
        mut found: impl Future<Output = Result<(), Halt>> + Unpin,
        is_open: impl Fn() -> bool,
    ) -> Result<(), Halt> {
        let mut next_look = None;
        poll_fn(|context| {
            let found = found.poll_unpin(context);
            if found.is_ready() || !self.turns.terms.is_merged || !is_open() {
                return found;
            } else if self.go_past_rivals() {
                return Poll::Ready(Ok(()));
            }
            // Word of a rival wakes no task.
            let time = self.handle.now().steady + 1 + self.handle.with(|it| it.pace.round) / 8;
            next_look.insert(self.handle.sleep_until(time)).poll_unpin(context).map(Ok)
        })
        .await
    }

    /// Present if it must learn its values' sizes from a few. Many small members go at once, as they would by
    /// themselves.
    fn first_wave(&self) -> Option<usize> {
        self.members.iter().filter_map(|(it, _)| it.terms.first_wave(it.claims.len())).min()
    }

    async fn find_in_waves(&self, (first, count): (usize, usize)) -> Result<(), Halt> {
        let wave = async |places: Vec<usize>| {
            self.turns.find(places.iter().map(|&place| (place, Keeping::Never))).await?;
            let keys = &mut self.turns.keys_mut().all;
            Ok::<_, Halt>(Vec::from_iter(places.iter().map(|&place| keys[place].found.take())))
        };
        let held = self.keys().held.clone();
        let found = held.sample_and_run((first, count), wave).await?;
        self.turns.keys_mut().all.iter_mut().zip(found).for_each(|(key, found)| key.found = found);
        Ok(())
    }

    /// How far ahead the attempt takes effect. One that has been overtaken by a deadline leaves itself time
    /// to lock, or a transaction whose many keys keep expiring would starve.
    fn lead(&self) -> Micros {
        let round = self.handle.with(|it| it.pace.round);
        Micros::from(self.most(|it| it.overdue)).saturating_mul(3 * round).min(self.patience() / 2)
    }

    /// The latest deadline that counts as passed, by the clocks of this key's group.
    pub(super) async fn cutoff(&mut self, key: Id) -> Result<Micros, Error> {
        if let Some(cutoff) = self.deadlines.cutoff {
            return Ok(cutoff);
        }
        let times = self.deadlines.clock.read(&self.handle, key, self.began).await?;
        self.deadlines.earlier = times.earlier;
        Ok(*self.deadlines.cutoff.insert(times.later + self.lead()))
    }

    /// Takes the prepared values that are due for absent. If that is in doubt for only a short time, the
    /// commit waits it out.
    pub(super) async fn judge_deadlines(&mut self) {
        let is_timed =
            |found: &Found| found.prepare.is_some() && found.version.deadline().is_some();
        let timed = self
            .keys()
            .iter()
            .find_map(|key| key.found.as_ref().filter(|it| is_timed(it)).and(Some(key.id)));
        let Some(timed) = timed else { return };
        let cutoff = self.cutoff(timed).await;
        let earlier = self.deadlines.earlier;
        let longest = earlier + CLOCK_AGREEMENT * 3 / 2 + self.lead();
        for key in &mut self.turns.keys_mut().all {
            let id = key.id;
            let Some(found) = key.found.as_mut().filter(|found| is_timed(found)) else { continue };
            match (&cutoff, found.version.deletable_from()) {
                (Err(error), _) => key.fault = Some(Box::new(error.clone().into())),
                (&Ok(cutoff), _) if found.version.deadline() > Some(cutoff) => {}
                (_, Some(from)) if from <= longest => {
                    found.is_live = false;
                    let awaited = (from > earlier).then_some((from, id));
                    self.deadlines.awaited = self.deadlines.awaited.max(awaited);
                }
                _ => key.fault = Some(Box::new(Halt::Expiring)),
            }
        }
    }
}
