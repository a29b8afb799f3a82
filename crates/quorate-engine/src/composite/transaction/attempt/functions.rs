//! Runs the members' functions in order, each on what the earlier ones have left.

use std::collections::BTreeMap;
use std::future::poll_fn;

use bytes::Bytes;
use futures_util::future::{Either, select};
use smallvec::SmallVec;

use super::keys::Key;
use super::{Halt, Owner, Part};
use crate::client::Operation;
use crate::composite::transaction::MAX_TRANSACTION_BYTES;
use crate::composite::transaction::scheduler::{Claim, Ending, Member, Shown};
use crate::envelope::{Content, Kind};
use crate::error::{Error, Reason};
use crate::transactions::seen::public;
use crate::transactions::version::{Change, Premise, Stamp, Version};
use crate::transactions::writes;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::map::GroupId;
use quorate_protocol::prefetch::{AHEAD, prefetch};
use quorate_protocol::record::{Id, MAX_VALUE};
use quorate_protocol::time::Micros;

/// For each group that is full, why no value may grow there.
pub(super) type Shortages = BTreeMap<GroupId, Error>;

/// About what a tombstone counts towards a quota, without its name.
const TOMBSTONE_BYTES: usize = 512;

/// What a value counts towards the bytes that a member may add. The pages of lists have their own limit.
fn size(content: &Option<Content<Bytes>>) -> usize {
    content.as_ref().filter(|it| it.kind != Kind::Hidden).map_or(0, |content| content.bytes.len())
}

/// How many bytes a member's `changes` add to the values that it was `shown`, less those that they remove. It fails
/// if they pass a limit.
fn growth(shown: &[Shown], changes: &[Option<Change>]) -> Result<usize, Reason> {
    let (mut old, mut new) = (0, 0);
    for (shown, change) in shown.iter().zip(changes) {
        let Some(Change { content, .. }) = change else { continue };
        if let Some(long) = content.as_ref().filter(|it| it.bytes.len() > MAX_VALUE) {
            return Err(Reason::ValueTooLong(long.bytes.len()));
        }
        (old, new) = (old + size(&shown.version.content), new + size(content));
    }
    let growth = new.saturating_sub(old);
    (growth <= MAX_TRANSACTION_BYTES).then_some(growth).ok_or(Reason::TransactionTooLarge)
}

/// Whether a change gives a key its first value, or takes it into a larger size class.
fn grows(name: &[u8], old: &Version, new: &Change, is_refill: writes::IsRefill) -> bool {
    let new = old.changed(Ballot::ZERO, new.clone());
    new.content.is_some()
        && (matches!(old.stamp, Stamp::Missing(_)) || writes::grows(name, old, &new, is_refill))
}

impl Key {
    fn shown(&self) -> Shown {
        let found = self.found();
        let (mut version, public) = match (&self.change, &found.prepare) {
            (Some(change), Some(prepare)) => {
                (found.version.changed(prepare.ballot, change.clone()), None)
            }
            (Some(_), None) => unreachable!("a key that is written has been prepared"),
            (None, _) => (
                found.version.kept(found.is_live),
                Some(public(&found.version, found.is_live, found.watermark)),
            ),
        };
        // The attempt may take a value for expired ahead of its deadline, and wait for that before it commits.
        let expired_at = found.version.deadline().filter(|_| !found.is_live);
        version.script_time = version.script_time.max(expired_at);
        Shown { version, public }
    }

    fn is_full(&self) -> bool {
        self.found.iter().flat_map(|it| &it.prepare).any(|it| it.is_full)
    }

    fn lacks(&self, claim: &Claim) -> bool {
        let holds = |it: Premise| it.holds(&self.found().version, self.found().is_live);
        let watch = claim.required.map(|version| Premise::of_public(claim.id, version));
        let is_written = self.change.as_ref().is_some_and(|change| !change.keeps_stamp);
        watch.is_some_and(|watch| is_written || !holds(watch))
    }
}

impl Owner {
    /// Together they get half of the attempt's patience, so that one whose caller is slow does not cost
    /// them all their turns.
    pub(super) async fn run_functions(&mut self) {
        let is_full = self.keys().iter().any(Key::is_full);
        if is_full {
            Box::pin(self.check_room()).await;
        }
        let end = self.handle.deadline.min(self.handle.now().steady + self.patience() / 2);
        let room = Vec::with_capacity(self.members.len());
        let mut members = std::mem::replace(&mut self.members, room).into_iter();
        while let Some((mut member, _)) = members.next() {
            if let Some((next, _)) = members.as_slice().first() {
                prefetch(&*next.function);
                prefetch(&next.claims[..next.claims.len().min(2 * AHEAD)]);
            }
            let mut watches = member.claims.iter().filter(|claim| claim.required.is_some());
            let changed = watches.find(|claim| self.keys()[&claim.id].lacks(claim));
            if let Some(key) = changed.map(|claim| claim.id) {
                let key = &self.turns.keys()[&key];
                match key.change.is_none() && key.found().is_certain() {
                    true => _ = member.caller.send(Ok(Ending::Changed)),
                    false => self.members.push((member, Part::Changed(key.id))),
                }
                continue;
            }
            if member.is_unwanted()
                || self.handle.now().steady >= end
                || self.would_find_expired(&member).await
            {
                self.defer(member, true);
                continue;
            }
            match self.run(&mut member, end).await {
                Ok(Ok(part)) => self.members.push((member, part)),
                Ok(Err(halt)) => self.dismiss((member, Part::Reads), &halt),
                Err(answer) => _ = member.caller.send(answer),
            }
        }
    }

    /// Runs one function. If the member has no part in the attempt, this fails with its answer, or says why it waits.
    async fn run(
        &mut self,
        member: &mut Member,
        end: Micros,
    ) -> Result<Result<Part, Halt>, Result<Ending, Error>> {
        let places =
            SmallVec::<[_; 8]>::from_iter(member.claims.iter().map(|it| self.keys().place(&it.id)));
        let shown = self.show(&places);
        let function = poll_fn(|context| member.function.borrow_mut().poll(context, &shown));
        let changes = match select(function, self.handle.sleep_until(end)).await {
            Either::Left((decision, _)) => decision.map_err(|it| Err(Error::NotApplied(it)))?,
            Either::Right(_) => {
                member.seniority.aborts += 1;
                member.seniority.is_slow = true;
                None
            }
        };
        let changes = changes.ok_or(Ok(Ending::Withdrawn(member.seniority)))?;
        if let Some(halt) = self.must_await_expiry(&member.claims, &shown, &changes) {
            return Ok(Err(halt));
        }
        let growth = growth(&shown, &changes).map_err(|it| Err(Error::NotApplied(it)))?;
        let changes = member.claims.iter().zip(changes);
        let changes = SmallVec::<[_; 8]>::from_iter(
            changes.filter_map(|(claim, change)| Some((claim, change?))),
        );
        for (claim, change) in &changes {
            if let Some(error) = self.shortage(&claim.id)
                && grows(
                    &claim.name,
                    &self.keys()[&claim.id].found().version,
                    change,
                    self.handle.is_refill(),
                )
            {
                return Err(Err(error.clone()));
            }
        }
        let created = changes.iter().find_map(|it| self.why_unlockable(&it.0.id));
        if let Some(error) = created.filter(|_| !self.frees_enough(&changes)) {
            return Err(Err(error.clone()));
        }
        self.keys().held.grow(growth).map_err(Err)?;
        let part = if changes.is_empty() { Part::Reads } else { Part::Writes };
        for (claim, change) in changes {
            self.deadlines.are_written |=
                change.content.as_ref().is_some_and(|it| it.deadline.is_some());
            let key = &mut self.turns.keys_mut()[&claim.id];
            key.change = Some(match key.change.take() {
                Some(earlier) => change.after(earlier),
                None => change,
            });
        }
        Ok(Ok(part))
    }

    /// What a function is shown of the keys at these places.
    fn show(&self, places: &[usize]) -> Vec<Shown> {
        let (keys, mut shown) = (self.keys(), Vec::with_capacity(places.len()));
        for stride in places.chunks(2 * AHEAD) {
            stride.iter().for_each(|&place| prefetch(&keys.all[place]));
            stride.iter().for_each(|&place| keys.all[place].found().version.prefetch());
            shown.extend(stride.iter().map(|&place| keys.all[place].shown()));
        }
        shown
    }

    /// Whether an earlier member has given one of its keys a deadline that may have passed.
    async fn would_find_expired(&mut self, member: &Member) -> bool {
        if !self.deadlines.are_written {
            return false;
        }
        let deadline =
            |claim: &Claim| self.keys()[&claim.id].change.as_ref()?.content.as_ref()?.deadline;
        let deadlines = member.claims.iter().filter_map(|claim| Some((deadline(claim)?, claim.id)));
        let Some((soonest, key)) = deadlines.min() else { return false };
        let is_live = self.cutoff(key).await.is_ok_and(|cutoff| cutoff < soonest);
        if is_live {
            self.deadlines.own = self.deadlines.own.into_iter().chain([soonest]).min();
        }
        !is_live
    }

    /// Asks the client why groups were full at the prepares, which takes no round.
    async fn check_room(&mut self) {
        let group = |key: &Key| key.is_full().then(|| (self.handle.group_of(&key.id), key.id));
        let full = BTreeMap::from_iter(self.keys().iter().filter_map(group));
        for (group, key) in full {
            let check = Operation::Admitted(Box::new(Operation::CheckRoom));
            self.shortages.extend(self.handle.start(key, check).await.err().map(|it| (group, it)));
        }
    }

    /// Locking a key that has no write would leave a tombstone, for which a full namespace has no room.
    pub(super) fn why_unlockable(&self, key: &Id) -> Option<&Error> {
        self.shortage(key).filter(|_| self.keys()[key].is_missing())
    }

    /// Whether the values that a member deletes are as large as the tombstones that it leaves.
    fn frees_enough(&self, changes: &[(&Claim, Change)]) -> bool {
        let deleted = changes.iter().filter(|(_, change)| change.content.is_none());
        let freed = deleted.map(|(claim, _)| size(&self.keys()[&claim.id].found().version.content));
        let claims = changes.iter().map(|(claim, _)| claim);
        let missing = claims.filter(|it| self.why_unlockable(&it.id).is_some());
        freed.sum::<usize>() >= missing.map(|it| TOMBSTONE_BYTES + it.name.len()).sum()
    }

    /// Why the key may not grow. What the attempt itself adds is refused by no client, since it is given back.
    fn shortage(&self, key: &Id) -> Option<&Error> {
        self.shortages
            .first_key_value()
            .and_then(|_| self.shortages.get(&self.handle.group_of(key)))
    }
}
