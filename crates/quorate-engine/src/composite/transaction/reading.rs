//! A get's way past an intent and a deadline.
//!
//! A writer that finds a value expired deletes it before it answers, so that no clock can bring it back.
//! A reader can't, and calls it expired only once every right clock has passed the deadline.

mod summary;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{Either, LocalBoxFuture, join_all, select};

use super::groups::{self, Need};
use super::recovery::{rewrite, unlock_restored, was_rolled_back};
use super::sharing::share;
use super::waiting::Wait;
use super::{status, upgrade};
use crate::client::Cause;
use crate::client::{Decision, Growth, Operation, Success, Times};
use crate::composite;
use crate::composite::column::read_all;
use crate::composite::executor::{Handle, all};
use crate::composite::held::Held;
use crate::envelope::Space;
use crate::error::{Error, ErrorKind, Reason};
use crate::transactions::plaintext::{Plaintext, Unlocked};
use crate::transactions::reads::{ReadStep, Reader};
use crate::transactions::seen::{Seen, Source};
use crate::transactions::status::{AttemptId, Copies, State};
use crate::transactions::version::{Body, Intent, Premise, Stamp, Version};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::wire::{MANY_READS, MAX_LOOKUP};

/// How long a call waits before it looks again at a deadline that is in doubt.
const CATCH_UP: Micros = 20 * MILLISECOND;
/// Times by which no deadline is ahead, and none has passed.
pub(super) const UNKNOWN_TIMES: Times = Times { earlier: 0, later: Micros::MAX };

/// The name in a key's write, if it has one.
type Name = Option<(Space, Bytes)>;

/// A call's latest times, and a moment at which the later one was not behind.
#[derive(Clone, Copy, Default)]
pub(super) struct Clock(Option<(Times, Now)>);

impl Clock {
    /// Reads the clocks of the key's group, unless the client has done so since that moment.
    pub(super) async fn read(
        &mut self,
        handle: &Handle,
        key: Id,
        since: Now,
    ) -> Result<Times, Error> {
        let read =
            handle.start(key, Operation::Admitted(Box::new(Operation::Clock(since)))).await?;
        Ok(self.0.insert((read.times.expect("that operation gives times"), since)).0)
    }

    /// Gives a later time from no sooner than this call. It takes a round only if `deadline` is near.
    pub(super) async fn against(
        &mut self,
        handle: &Handle,
        key: Id,
        deadline: Micros,
    ) -> Result<Times, Error> {
        let now = handle.now();
        let advanced = self.0.map(|(times, then)| {
            // The steady clock stands still while the machine sleeps.
            let elapsed = (now.steady - then.steady).max(now.wall.saturating_sub(then.wall));
            Times { later: times.later.saturating_add(elapsed), ..times }
        });
        match advanced.filter(|it| it.is_before(deadline) || it.has_passed_for_all(deadline)) {
            Some(times) => Ok(times),
            None => self.read(handle, key, now).await,
        }
    }
}

/// Waits until the earlier time of a key's group has reached `awaited`. It was `earlier` at the moment `then`.
pub(super) async fn wait_out(
    handle: &Handle,
    (awaited, key): (Micros, Id),
    (earlier, then): (Micros, Now),
) -> Result<(), Error> {
    let mut earlier = earlier + (handle.now().steady - then.steady);
    loop {
        handle.pause(awaited.saturating_sub(earlier)).await?;
        earlier = Clock::default().read(handle, key, handle.now()).await?.earlier;
        if earlier >= awaited {
            return Ok(());
        }
    }
}

/// What a read has found, unless that is an intent or has a deadline which may have passed. The name is empty
/// if the key has no write.
pub(in crate::composite) fn at_once(read: &Success) -> Option<Unlocked<'_>> {
    let source = read.source.as_ref().expect("a get has a source");
    let Some(plaintext) = &read.found else {
        let stamp = Stamp::Missing(source.missing_under.unwrap_or_default());
        return Some(Unlocked { space: Space::User, name: &[], stamp, content: None });
    };
    let is_ahead = |deadline| read.times.is_some_and(|times| times.is_before(deadline));
    Unlocked::of(plaintext, source.origin)
        .filter(|it| it.content.and_then(|it| it.deadline).is_none_or(is_ahead))
}

/// A key's write, decoded.
pub(super) struct Stored {
    name: Name,
    pub(super) body: Body,
    origin: Ballot,
    watermark: Ballot,
    source: Source,
}

impl Stored {
    pub(super) fn of(read: Success) -> Result<Self, Error> {
        let found = read.source.expect("a get has a source");
        let (origin, watermark, ballot) = (found.origin, found.watermark, found.rank.ballot);
        let Some(plaintext) = read.found else {
            let horizon = found.missing_under.expect("an absent key has a horizon");
            let (body, source) = (Body::Plain(Version::missing(horizon)), Source::Missing(horizon));
            return Ok(Self { name: None, body, origin, watermark, source });
        };
        let Plaintext { space, name, body } = Plaintext::decode(&plaintext.into(), origin)
            .ok_or(Error::NotApplied(Reason::Malformed))?;
        let source = match &body {
            Body::Plain(_) => Source::Plain(ballot),
            Body::Intent(intent) => Source::Intent(ballot, intent.id),
            Body::OldIntent(..) => Source::OldIntent { has_entry: true },
        };
        Ok(Self { name: Some((space, name)), body, origin, watermark, source })
    }

    /// Gives the read back unless it is [the answer](at_once).
    fn seen_at_once(key: Id, read: Success) -> Result<(Name, Seen), Box<Success>> {
        if at_once(&read).is_none() {
            return Err(Box::new(read));
        }
        let Ok(Self { name, body: Body::Plain(version), watermark, source, .. }) = Self::of(read)
        else {
            unreachable!("it is unlocked");
        };
        Ok((name, Seen { key, is_live: version.content.is_some(), version, watermark, source }))
    }

    pub(super) async fn read(handle: &Handle, key: Id) -> Result<Self, Error> {
        Self::of(handle.start(key, Operation::Get).await?)
    }
}

/// Whom a get serves.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Caller,
    Validation,
    /// It checks a premise of another key's intent.
    Nested,
    /// It is one step of [`follow_premises`].
    Assuming,
}

/// What a get can say without waiting.
enum Glance {
    Found(Name, Seen),
    /// The value, which was encrypted at this origin, is not live by these times from after the read.
    /// It has expired if its deadline had passed for all before the read.
    Due {
        name: Name,
        seen: Seen,
        origin: Ballot,
        times: Times,
        has_expired: bool,
    },
    /// This attempt may already have taken effect.
    Locked(AttemptId),
    /// So may one of 0.3.0.
    Unsettled,
}

impl Glance {
    /// What it found, if it need not wait, for a caller that only compares versions.
    fn without_value(self) -> Option<Seen> {
        match self {
            Glance::Found(_, seen) | Glance::Due { seen, has_expired: true, .. } => {
                let version = Version { annotation: Bytes::new(), ..seen.version.kept(false) };
                Some(Seen { version, ..seen })
            }
            _ => None,
        }
    }
}

fn start_read(
    handle: &Handle,
    (key, role): (Id, Role),
) -> impl Future<Output = Result<Success, Error>> {
    let get = match role {
        Role::Caller => Operation::Get,
        _ => Operation::Admitted(Box::new(Operation::Get)),
    };
    groups::expect(handle, (key, Need::Reads), handle.start(key, get))
}

/// One look at a key. `earlier` is an earlier time from before it. It also gives the premises that it assumed.
async fn glance(
    handle: &Handle,
    (key, role): (Id, Role),
    mut first: Option<Success>,
    earlier: Micros,
) -> Result<(Glance, Vec<Premise>), Error> {
    let (copies, mut forgotten) =
        handle.with(|it| (it.statuses.copies.clone(), it.copies_forgotten));
    let copies = if first.is_some() { Copies::default() } else { copies };
    let new_reader = match role {
        Role::Caller | Role::Validation => Reader::new,
        Role::Nested => Reader::nested,
        Role::Assuming => Reader::assuming,
    };
    let mut reader = new_reader(&copies);
    drop(copies);
    let mut unlisted = None;
    loop {
        let read = match first.take() {
            Some(read) => read,
            None => start_read(handle, (key, role)).await?,
        };
        let mut clock = Clock(read.times.map(|times| (times, handle.now())));
        let earlier = earlier.max(read.times.map_or(0, |times| times.earlier));
        let Stored { name, body, origin, watermark, mut source } = Stored::of(read)?;
        let (version, judged) = match body {
            Body::Plain(version) => (version, None),
            Body::Intent(intent) => {
                let since = handle.with(|it| it.copies_forgotten);
                if std::mem::replace(&mut forgotten, since) != since {
                    reader = new_reader(&Copies::default());
                }
                match Box::pin(pass(handle, (key, &intent), &mut reader, &mut clock)).await? {
                    (ReadStep::Found(_), None) if was_rolled_back(handle, intent.id).await? => {
                        (intent.old.clone(), None)
                    }
                    (ReadStep::Found(version), times) => (version.clone(), times),
                    (ReadStep::Wait, _) if role == Role::Assuming => {
                        match Box::pin(summary::pass(handle, (key, &intent), &mut clock)).await? {
                            Some(times) => (intent.old.clone(), Some(times)),
                            None => return Ok((Glance::Locked(intent.id), Vec::new())),
                        }
                    }
                    (ReadStep::Wait, _) => return Ok((Glance::Locked(intent.id), Vec::new())),
                    (ReadStep::Lost, _) => return Err(Cause::BadStatus.into()),
                    _ => continue,
                }
            }
            Body::OldIntent(id, old) if unlisted == Some(id) => {
                source = Source::OldIntent { has_entry: false };
                (old, None)
            }
            Body::OldIntent(id, old) => {
                let Some(status) = Box::pin(upgrade::look_up(handle, id)).await? else {
                    return Ok((Glance::Unsettled, Vec::new()));
                };
                unlisted = Some(id);
                let Some(version) = status.version_under(key, id, &old) else { continue };
                (version, None)
            }
        };
        if name.as_ref().is_some_and(|(space, _)| *space != Space::User) {
            // A hidden record's deadline only tells the replicas when to drop it.
            let seen = Seen { key, is_live: version.content.is_some(), version, watermark, source };
            return Ok((Glance::Found(name, seen), reader.into_assumed()));
        }
        let times = match (version.deadline(), judged) {
            (Some(deadline), None) => clock.against(handle, key, deadline).await?,
            _ => judged.unwrap_or(UNKNOWN_TIMES),
        };
        let is_live = version.is_live(Times { earlier, ..times });
        let is_due = version.content.is_some() && is_live != Some(true);
        let seen = Seen { key, version, is_live: is_live == Some(true), watermark, source };
        let found = match is_due {
            true => Glance::Due { name, seen, origin, times, has_expired: is_live.is_some() },
            false => Glance::Found(name, seen),
        };
        return Ok((found, reader.into_assumed()));
    }
}

/// A look at a key that follows premises from one open attempt to the next, and reads each key once. If all
/// hold, nothing forces any of those attempts to precede the get. It gives nothing if one does not.
///
/// Attempts that form a circle can't all commit, since a validation never follows premises this far.
async fn follow_premises(
    handle: &Handle,
    key: Id,
    earlier: Micros,
) -> Result<Option<Glance>, Error> {
    let (found, mut assumed) = glance(handle, (key, Role::Assuming), None, earlier).await?;
    let mut visited = BTreeMap::new();
    while !assumed.is_empty() {
        let premises = std::mem::take(&mut assumed);
        let keys = premises.iter().map(|premise| premise.key);
        let keys = BTreeSet::from_iter(keys.filter(|key| !visited.contains_key(key)));
        let visit = async |key| {
            let (found, further) = glance(handle, (key, Role::Assuming), None, 0).await?;
            Ok::<_, Error>((found.without_value(), further))
        };
        for (seen, further) in all(keys.into_iter().map(visit)).await? {
            let Some(seen) = seen else { return Ok(None) };
            visited.insert(seen.key, seen);
            assumed.extend(further);
        }
        if !premises.iter().all(|premise| premise.is_confirmed_by(&visited[&premise.key])) {
            return Ok(None);
        }
    }
    Ok(Some(found))
}

/// Reads an intent. If it is open, this also gives the times that judged its deadlines. The old version is
/// live by those, so no get deletes an open intent.
async fn pass<'a>(
    handle: &Handle,
    (key, intent): (Id, &'a Intent),
    reader: &mut Reader,
    clock: &mut Clock,
) -> Result<(ReadStep<'a>, Option<Times>), Error> {
    if let Some(step) = handle.with(|it| Reader::recall(intent, &it.statuses.copies)) {
        return Ok((step, None));
    }
    let mut looked_up = None;
    if let ReadStep::LookUp(premises) = reader.found(intent, UNKNOWN_TIMES) {
        let (id, keys) = (intent.id, Vec::from_iter(premises.iter().map(|premise| premise.key)));
        let (copy, checks) = (status::read(handle, id.record), check_premises(handle, id, keys));
        looked_up = Some(match select(pin!(copy), checks).await {
            Either::Left((copy, checks)) => {
                let copy = copy?;
                let is_open = copy.status.state(id.serial) == Some(State::Open);
                (copy, if is_open { checks.await? } else { Rc::default() })
            }
            Either::Right((checks, copy)) => (copy.await?, checks?),
        });
    }
    let mut judge = |times| match &looked_up {
        Some((copy, unlocked)) => reader.looked_up(intent, copy, unlocked, times),
        None => reader.found(intent, times),
    };
    let deadline = intent.old.deadline().into_iter().chain(intent.premises.deadline).min();
    Ok(match (judge(UNKNOWN_TIMES), deadline) {
        (ReadStep::Wait, Some(deadline @ 1..)) => {
            match clock.against(handle, key, deadline).await {
                Ok(times) => (judge(times), Some(times)),
                // The deadline may be another key's, and the attempt's decision needs no clock.
                Err(error) if error.kind() == ErrorKind::Clock => (ReadStep::Wait, None),
                Err(error) => return Err(error),
            }
        }
        (step, _) => (step, None),
    })
}

/// What gets of an attempt's unlocked keys found, if they did not have to wait.
pub(super) type Checks = Rc<[Option<Seen>]>;

/// Gets an attempt's unlocked keys. The calls that have met its intents share that.
fn check_premises(
    handle: &Handle,
    id: AttemptId,
    keys: Vec<Id>,
) -> LocalBoxFuture<'_, Result<Checks, Error>> {
    async move {
        let Some(&first) = keys.first() else { return Ok(Rc::default()) };
        let check = async move |handle: &Handle| {
            let gets = keys.iter().map(|&key| without_waiting(handle, (key, Role::Nested)));
            Ok(join_all(gets).await.into_iter().map(|get| get.ok().flatten()).collect())
        };
        share(handle, (|it| &mut it.checks, (id.record, id.serial)), first, check).await
    }
    .boxed_local()
}

async fn without_waiting(handle: &Handle, get: (Id, Role)) -> Result<Option<Seen>, Error> {
    Ok(glance(handle, get, None, 0).await?.0.without_value())
}

/// An attempt's second get of a key. It gives nothing where a caller's get would wait.
pub(super) async fn validate(handle: &Handle, key: Id) -> Result<Option<Seen>, Error> {
    let first = start_read(handle, (key, Role::Validation)).await?;
    let glance = match Stored::seen_at_once(key, first) {
        Ok((name, seen)) => return Ok(Glance::Found(name, seen).without_value()),
        Err(first) => Box::pin(glance(handle, (key, Role::Validation), Some(*first), 0)),
    };
    Ok(glance.await?.0.without_value())
}

/// Whether a key that an attempt validates still has the write with this fingerprint. It fetches no value.
pub(super) async fn still_has(handle: &Handle, key: Id, mark: Fingerprint) -> Result<bool, Error> {
    let check = handle.start(key, Operation::Admitted(Box::new(Operation::Check)));
    Ok(has_mark(&groups::expect(handle, (key, Need::Reads), check).await?, mark))
}

fn has_mark(read: &Success, mark: Fingerprint) -> bool {
    read.source.is_some_and(|it| it.rank.fingerprint == mark)
}

/// Deletes an expired value, if the key still has the plaintext of this origin.
async fn delete(handle: &Handle, seen: &Seen, origin: Ballot) -> Result<(), Error> {
    let tombstone = seen.version.kept(false);
    let delete = move |_: &Body, found| (found == origin).then(|| tombstone.clone());
    let write = rewrite(handle, delete, Decision::Keep);
    let deleted =
        handle.start(seen.key, Operation::Overdraw(Growth::Enlarge, Box::new(write.into())));
    deleted.await.map(drop).map_err(Error::into_not_applied)
}

/// Finishes a get whose first read has given `first`.
pub(in crate::composite) async fn read_through(
    handle: &Handle,
    key: Id,
    first: Success,
) -> Result<(Name, Seen), Error> {
    let (mut first, mut earlier, mut wait) = (Some(first), 0, None::<Wait>);
    loop {
        let (mut found, _) = glance(handle, (key, Role::Caller), first.take(), earlier).await?;
        if matches!(found, Glance::Locked(_))
            && wait.as_mut().is_some_and(|wait| wait.should_follow_premises(handle))
        {
            found = Box::pin(follow_premises(handle, key, earlier)).await?.unwrap_or(found);
        }
        match found {
            Glance::Found(name, seen) => {
                if let Source::Intent(_, id) = seen.source {
                    Box::pin(unlock_restored(handle, key, id)).await?;
                }
                return Ok((name, seen));
            }
            Glance::Due { name, seen, has_expired: true, .. } if !handle.may_write() => {
                return Ok((name, seen));
            }
            Glance::Due { seen, origin, times, .. } => {
                let is_deletable =
                    seen.version.deletable_from().is_some_and(|it| times.has_passed(it));
                if handle.may_write() && is_deletable {
                    delete(handle, &seen, origin).await?;
                } else if seen.version.is_live(times).is_none() {
                    // After the call's deadline, the next read fails.
                    handle.sleep_until(handle.deadline.min(handle.now().steady + CATCH_UP)).await;
                }
                earlier = times.earlier;
            }
            Glance::Locked(id) => {
                wait.take_if(|wait| wait.id != id);
                Box::pin(wait.get_or_insert_with(|| Wait::new(handle, id)).go_on(handle)).await?;
            }
            Glance::Unsettled => handle.pause(CATCH_UP).await?,
        }
    }
}

/// What a read has found, unless that is a write of another key than `name`.
fn of_name(name: &[u8], (found, seen): (Name, Seen)) -> Result<Seen, Error> {
    let is_own = found.is_none_or(|(space, found)| space == Space::User && found == name);
    is_own.then_some(seen).ok_or(Error::NotApplied(Reason::Malformed))
}

/// What a read found, and the fingerprint of its write if the key is unchanged for as long as it has that.
pub(super) type Marked = (Seen, Option<Fingerprint>);

/// Linearizable reads of the keys with these ids and names, whose values it adds to `held`.
pub(super) async fn get_all<'a>(
    handle: &Handle,
    keys: impl Iterator<Item = (Id, &'a [u8])> + Clone,
    held: &Held,
) -> Result<Vec<Marked>, Error> {
    let (own, wall) = (held.clone(), handle.now().wall);
    let names =
        Vec::from_iter(keys.clone().map(|(id, name)| (id, composite::Name::from_slice(name))));
    let unfinished = Rc::new(RefCell::new(Vec::new()));
    let set_aside = unfinished.clone();
    let take = move |number: usize, read: Success| {
        let ((id, name), fingerprint) = (&names[number], read.source.map(|it| it.rank.fingerprint));
        let seen = match Stored::seen_at_once(*id, read) {
            Ok(found) => of_name(name, found)?,
            Err(first) => {
                set_aside.borrow_mut().push((number, *id, name.clone(), first));
                return Ok(None);
            }
        };
        own.add(&seen.version, wall)?;
        let lasts = matches!(seen.source, Source::Plain(_)) && seen.version.deadline().is_none();
        Ok(Some((seen, fingerprint.filter(|_| lasts))))
    };
    let mut marked = read_all(handle, keys.map(|(id, _)| (id, Operation::Get)), take).await?;
    let finish = async |(place, id, name, first): (usize, Id, composite::Name, Box<Success>)| {
        let seen = of_name(&name, Box::pin(read_through(handle, id, *first)).await?)?;
        held.add(&seen.version, handle.now().wall).map(|()| (place, seen))
    };
    let mut unfinished = unfinished.take();
    unfinished.sort_unstable_by_key(|it| it.0);
    let rest = all(unfinished.into_iter().map(finish)).await?;
    rest.into_iter().for_each(|(place, seen)| marked[place] = Some((seen, None)));
    Ok(marked.into_iter().map(|it| it.expect("each has been read")).collect())
}

/// Whether each of these keys is known still to have the write with this fingerprint. It fetches no value.
pub(super) async fn check_all(
    handle: &Handle,
    keys: Vec<(Id, Fingerprint)>,
) -> Result<Vec<bool>, Error> {
    let mut groups = BTreeMap::<_, Vec<usize>>::new();
    for (place, (id, _)) in keys.iter().enumerate() {
        groups.entry(handle.group_of(id)).or_default().push(place);
    }
    // A few keys share a lookup with other callers' reads, which saves more.
    let (columns, few): (Vec<_>, Vec<_>) =
        groups.values().flat_map(|it| it.chunks(MAX_LOOKUP)).partition(|it| it.len() >= MANY_READS);
    let start = |places: &&[usize]| {
        let check = Operation::CheckAll(places.iter().map(|&place| keys[place]).collect());
        handle.start(keys[places[0]].0, Operation::Admitted(check.into()))
    };
    let (started, few) = (Vec::from_iter(columns.iter().map(start)), few.concat());
    let marks = Vec::from_iter(few.iter().map(|&place| keys[place].1));
    let holds = move |number: usize, read: Success| Ok(has_mark(&read, marks[number]));
    let checks = few.iter().map(|&place| (keys[place].0, Operation::Check));
    let mut unchanged = vec![false; keys.len()];
    let mut note = |places: &[usize], found: &[bool]| {
        places.iter().zip(found).for_each(|(&place, holds)| unchanged[place] = *holds);
    };
    note(&few, &read_all(handle, checks, holds).await?);
    for (places, column) in columns.into_iter().zip(started) {
        note(places, &column.await?.unchanged.unwrap_or_default());
    }
    Ok(unchanged)
}

/// A linearizable read of the key with this id and name.
pub(super) async fn get(handle: &Handle, key: Id, name: &[u8]) -> Result<Seen, Error> {
    Ok(get_if(handle, (key, name), |_| true).await?.expect("it goes on in any case"))
}

/// The same, but it gives nothing if the value is due, since to delete that takes several rounds.
pub(super) async fn get_unless_due(
    handle: &Handle,
    key: (Id, &[u8]),
) -> Result<Option<Seen>, Error> {
    let is_due = |it: &Success| {
        it.found.iter().zip(it.source).any(|(found, it)| Unlocked::of(found, it.origin).is_some())
    };
    get_if(handle, key, |first| !is_due(first)).await
}

/// A get that ends after its first read, if that is not the answer, unless it `goes_on`.
async fn get_if(
    handle: &Handle,
    (key, name): (Id, &[u8]),
    goes_on: impl FnOnce(&Success) -> bool,
) -> Result<Option<Seen>, Error> {
    let first = start_read(handle, (key, Role::Caller)).await?;
    let rest = match Stored::seen_at_once(key, first) {
        Ok(found) => return of_name(name, found).map(Some),
        Err(first) if !goes_on(&first) => return Ok(None),
        Err(first) => Box::pin(read_through(handle, key, *first)),
    };
    of_name(name, rest.await?).map(Some)
}
