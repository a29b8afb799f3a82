//! An attempt's first round: it saves its entry, prepares the keys that it may lock, and gets the others.

use std::cell::Cell;
use std::pin::pin;

use futures_util::future::try_join;

use super::keys::{Keeping, Key, Keys};
use super::{Halt, Owner};
use crate::composite::held::WAVE_BYTES;
use crate::composite::transaction::scheduler::{Claim, MAX_MERGED_KEYS, Member, Shown};
use crate::composite::transaction::status::{self, Edit};
use crate::error::Error;
use crate::transactions::cleanup::Cleanup;
use crate::transactions::status::{AttemptId, StatusCopy};
use crate::transactions::version::Change;
use quorate_protocol::record::Id;
use quorate_protocol::rules::clock::CLOCK_AGREEMENT;
use quorate_protocol::time::{Micros, SECOND};

/// The most by which an attempt puts off its limit, and so a sweep's rollback.
const LONGEST_LEEWAY: Micros = 600 * SECOND;

impl Key {
    /// That of the value which it is taken to have.
    fn deadline(&self) -> Option<Micros> {
        self.found.as_ref().filter(|it| it.is_live)?.version.deadline()
    }

    fn is_timed(&self) -> bool {
        self.deadline().is_some()
    }
}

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
                if let Some(first) = self.first_wave()
                    && Box::pin(self.find_in_waves((first, count))).await?
                {
                    return Ok(());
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

    /// Present if it must learn its values' sizes from a few. Many small members go at once, as they would by
    /// themselves, and so do wide ones that are the lesser part.
    fn first_wave(&self) -> Option<usize> {
        let members = || self.members.iter().map(|(it, _)| (it.terms, it.claims.len()));
        let wide = || members().filter_map(|(terms, keys)| Some((terms.first_wave(keys)?, keys)));
        let are_most = || 2 * wide().map(|it| it.1).sum::<usize>() > members().map(|it| it.1).sum();
        wide().map(|it| it.0).min().filter(|_| are_most())
    }

    /// It gives false if the first wave shows that all keys can go at once, and so keep their turns.
    async fn find_in_waves(&self, (first, count): (usize, usize)) -> Result<bool, Halt> {
        let is_first = Cell::new(true);
        let wave = async |places: Vec<usize>| {
            let found = self.turns.find(places.iter().map(|&place| (place, Keeping::Never)));
            self.past_rivals(pin!(found), || true).await.map_err(Some)?;
            let keys = &mut self.turns.keys_mut().all;
            let found = Vec::from_iter(places.iter().map(|&place| keys[place].found.take()));
            let contents = found.iter().flatten().flat_map(|it| &it.version.content);
            let likely = contents.map(|it| it.bytes.len()).sum::<usize>() * count / first;
            let all_fit = is_first.take() && likely <= WAVE_BYTES && count <= MAX_MERGED_KEYS;
            if all_fit { Err(None) } else { Ok(found) }
        };
        let held = self.keys().held.clone();
        let found = held.sample_and_run((first, count), wave).await;
        let Keys { all, held, .. } = &mut *self.turns.keys_mut();
        match found {
            Ok(found) => all.iter_mut().zip(found).for_each(|(key, found)| key.found = found),
            Err(Some(halt)) => return Err(halt),
            Err(None) => {
                held.clear();
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// How far ahead the attempt may take effect. It leaves itself time to lock, and more after each deadline that has
    /// overtaken it, or a transaction whose many keys keep expiring would starve.
    fn lead(&self) -> Micros {
        let has_several = self.keys().iter().filter(|it| it.is_timed()).nth(1).is_some();
        let tries = Micros::from(has_several) + Micros::from(self.most(|it| it.overdue));
        tries.saturating_mul(3 * self.round()).min(self.patience())
    }

    /// The latest deadline by which a member that has been `overdue` so often would not have locked its key.
    fn too_soon(&self, overdue: u32) -> Micros {
        let (taken, round) = (self.time_taken(), self.round());
        self.deadlines.later + taken.min(round) + taken.max(3 * round) * Micros::from(overdue)
    }

    /// The first deadline `until` then that the attempt must precede, so that a member can renew a value in time.
    fn first_renewal(&self, until: Micros) -> Option<Micros> {
        let (keys, most) = (self.keys(), self.most(|it| it.overdue));
        let first = |member: &Member| {
            let written = || member.claims.iter().filter(|it| it.may_write);
            let mut deadlines = written().filter_map(|it| keys[&it.id].deadline());
            let has_several = deadlines.next().is_some_and(|one| deadlines.any(|it| it != one));
            // Newcomers with many deadlines always have a near one, and would leave no retry any time to lock.
            let overdue = if has_several { most } else { member.seniority.overdue };
            let in_time = self.too_soon(overdue) + 1..=until;
            let due = |it: &Claim| keys[&it.id].deadline().filter(|it| in_time.contains(it));
            let renewed = written().filter_map(due).min()?;
            // A key that stays unlocked can't be taken for absent, and another try would be too late.
            let unlocked = member.claims.iter().filter(|it| !keys[&it.id].locks);
            unlocked.filter_map(due).chain([renewed]).min()
        };
        self.members.iter().filter_map(|(member, _)| first(member)).min()
    }

    /// The latest deadline that counts as passed, by the clocks of this key's group.
    pub(super) async fn cutoff(&mut self, key: Id) -> Result<Micros, Error> {
        if let Some(cutoff) = self.deadlines.cutoff {
            return Ok(cutoff);
        }
        let times = self.deadlines.clock.read(&self.handle, key, self.began).await?;
        (self.deadlines.earlier, self.deadlines.later) = (times.earlier, times.later);
        let ahead = times.later + self.lead();
        let cutoff = self.first_renewal(ahead).map_or(ahead, |deadline| deadline - 1);
        Ok(*self.deadlines.cutoff.insert(cutoff))
    }

    /// Takes the prepared values that are due for absent. The commit waits until they can be deleted, unless the clocks
    /// are far apart.
    pub(super) async fn judge_deadlines(&mut self) {
        let Some(timed) = self.keys().iter().find(|it| it.is_timed()).map(|key| key.id) else {
            return;
        };
        let cutoff = self.cutoff(timed).await;
        self.deadlines.expiring = if cutoff.is_ok() { self.few_expiring() } else { Vec::new() };
        let (handle, earlier) = (&self.handle, self.deadlines.earlier);
        let longest = earlier + CLOCK_AGREEMENT * 3 / 2 + self.lead();
        let too_soon = self.too_soon(0);
        for key in self.turns.keys_mut().all.iter_mut().filter(|key| key.is_timed()) {
            let found = key.found.as_mut().expect("it has a deadline");
            let from = found.version.deletable_from().expect("it has a deadline");
            let expiring = || Halt::Expiring(handle.now().steady + (from - earlier));
            let fault = match (&cutoff, found.prepare.is_some()) {
                (Err(error), true) => error.clone().into(),
                (Err(_), false) => continue,
                (&Ok(cutoff), _)
                    if self.deadlines.expiring.binary_search(&key.id).is_ok()
                        && found.version.deadline() <= Some(cutoff.max(too_soon)) =>
                {
                    expiring()
                }
                (&Ok(cutoff), _) if found.version.deadline() > Some(cutoff) => continue,
                // It can't be taken for absent, and would fail the validation.
                (Ok(_), false) => Halt::must_lock(handle, key.id),
                (Ok(_), true) if from > longest => expiring(),
                (Ok(_), true) => {
                    found.is_live = false;
                    let awaited = (from > earlier).then_some((from, key.id));
                    self.deadlines.awaited = self.deadlines.awaited.max(awaited);
                    continue;
                }
            };
            key.fault = Some(fault.into());
        }
    }

    fn time_taken(&self) -> Micros {
        (self.handle.now().steady - self.began.steady).min(self.patience())
    }

    /// The keys that may expire before they are locked, or can't be deleted yet, if their members are the lesser part.
    /// Those wait alone, but only once, or one whose many keys keep expiring would be left out each time.
    fn few_expiring(&self) -> Vec<Id> {
        // The more keys it has, the longer it has taken to prepare them, and will to lock them.
        let locked = self.deadlines.later + self.lead() + self.time_taken();
        let is_expiring = |key: &&Key| {
            let version = || &key.found().version;
            key.is_timed()
                && version().deadline() <= Some(locked)
                && version().deletable_from() > Some(self.deadlines.earlier)
        };
        let keys = Vec::from_iter(self.keys().iter().filter(is_expiring).map(|key| key.id));
        if self.lesser_part(&keys) == Some(0) { keys } else { Vec::new() }
    }

    /// Present if a member must wait alone, since it has found some of those keys and renews or deletes none.
    pub(super) fn must_await_expiry(
        &self,
        claims: &[Claim],
        shown: &[Shown],
        changes: &[Option<Change>],
    ) -> Option<Halt> {
        let mut from = None;
        for ((claim, shown), change) in claims.iter().zip(shown).zip(changes) {
            if self.deadlines.expiring.binary_search(&claim.id).is_err() {
                continue;
            }
            let keys = self.keys();
            let found = &keys[&claim.id].found().version;
            let outlasts =
                |deadline: Option<Micros>| deadline.is_none_or(|it| Some(it) > found.deadline());
            if outlasts(shown.version.deadline()) {
                // An earlier member has renewed or deleted it.
                continue;
            } else if change
                .as_ref()
                .is_some_and(|it| outlasts(it.content.as_ref().and_then(|it| it.deadline)))
            {
                return None;
            }
            from = from.max(found.deletable_from());
        }
        Some(Halt::Expiring(self.handle.now().steady + (from? - self.deadlines.earlier)))
    }
}
