//! Reads of several keys at one instant.
//!
//! Keys whose versions are the same in two passes all held their contents between the passes. Keys that
//! have changed are read at one instant by themselves, and the next pass shows that the rest held still
//! around it. So a few hot keys among many cost a few more reads, and only they are ever locked.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::future::{BoxFuture, select};
use futures_util::{FutureExt, TryFutureExt};

use super::reading::Marked;
use super::scheduler::{self, Claim, Shown};
use super::{Commitment, Declared, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, reading};
use crate::client::{Cause, Operation};
use crate::composite::executor::{Handle, Terms, all};
use crate::composite::held::Held;
use crate::composite::{Answer, MAX_BYTES};
use crate::envelope::{Content, Space};
use crate::error::Error;
use crate::transactions::seen::{self, is_unchanged};
use crate::transactions::snapshot::{Outset, Snapshot};
use crate::transactions::version::Version;
use quorate_protocol::record::{self, Fingerprint, Id};
use quorate_protocol::time::{MILLISECOND, Micros};

/// After this many passes that differ from the one before, a writer locks the keys.
pub(super) const OPTIMISTIC_PASSES: u32 = 2;
/// Keys that have changed are read by themselves if they are at most one in this many. So few keys are
/// fetched again without a check, which would cost them a round if one has changed.
const FEW: usize = 16;
/// The first number of passes is enough unless several keys keep changing. A wave of over [`MANY`] keys makes up to the
/// second, within an eighth of its time, since to lock them would cost several passes and hold up their writers.
const PASSES: (usize, usize) = (3, 6);
const MANY: usize = 64;

/// What a key was found to hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// `None` for an absent key.
    pub content: Option<Content>,
    /// Its [public version](seen::public). A content that is not saved yet has none.
    pub version: Option<record::Version>,
    /// See [`Annotated::annotation`](crate::envelope::Annotated::annotation).
    pub annotation: Vec<u8>,
}

impl From<Shown> for Seen {
    fn from(Shown { version: Version { content, annotation, .. }, public }: Shown) -> Self {
        // The value can then take over the plaintext's buffer.
        let annotation = { annotation }.to_vec();
        Self { content: content.map(|it| it.map(Vec::from)), version: public, annotation }
    }
}

/// Which version a get has found, and how much it read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Provenance {
    version: Option<record::Version>,
    bytes_read: u32,
}

impl Provenance {
    /// That of a get's result.
    pub fn of(answer: &Answer) -> Self {
        Self { version: answer.version, bytes_read: answer.bytes_read as u32 }
    }

    /// The length of the longest record that the get read. A key that has expired shows none of it.
    pub fn bytes_read(&self) -> usize {
        self.bytes_read as usize
    }
}

/// What a snapshot gives of each value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    /// All of it.
    Value,
    /// No byte. It reads [`MAX_BYTES`] at once, by the sizes that the first gets found.
    Presence,
}

/// Has another client read the keys of these names under locks, where their writes are merged. It is also told how many
/// bytes they held at first. The read must begin after the call. It gives `None` if this client must lock them.
pub type Locker =
    Box<dyn Fn(&[&[u8]], usize) -> BoxFuture<'static, Result<Option<Contents>, Error>> + Send>;

type Contents = Vec<Option<Content<Bytes>>>;

/// A key's id and name.
type Key<'a> = (Id, &'a [u8]);

pub(super) fn keys_of<'a>(handle: &Handle, names: &'a [Vec<u8>]) -> Vec<Key<'a>> {
    names.iter().map(|name| (handle.id(Space::User, name), &name[..])).collect()
}

pub(super) async fn get_all(handle: &Handle, keys: &[Key<'_>]) -> Result<Vec<seen::Seen>, Error> {
    let held = handle.with(|it| Held::new(handle.terms.max_held, &it.held));
    Ok(get_marked(handle, keys, &held).await?.into_iter().map(|(seen, _)| seen).collect())
}

async fn get_marked(handle: &Handle, keys: &[Key<'_>], held: &Held) -> Result<Vec<Marked>, Error> {
    let Some(first) = handle.terms.first_wave(keys.len()) else {
        return reading::get_all(handle, keys.iter().copied(), held).await;
    };
    let wave = async |places: Vec<usize>| {
        reading::get_all(handle, places.iter().map(|&place| keys[place]), held).await
    };
    Box::pin(held.sample_and_run((first, keys.len()), wave)).await
}

/// Reads the keys, and replaces the `marks` of their `last` reads. Of many keys, it fetches only those that have changed.
async fn pass(
    handle: &Handle,
    keys: &[Key<'_>],
    (last, marks): (&[seen::Seen], &mut [Option<Fingerprint>]),
) -> Result<Vec<seen::Seen>, Error> {
    let held = handle.with(|it| Held::new(handle.terms.max_held, &it.held));
    let marked = Vec::from_iter((0..keys.len()).filter_map(|at| Some((at, marks[at]?))));
    let mut is_kept = vec![false; keys.len()];
    if marked.len() > FEW {
        let checks = marked.iter().map(|&(at, mark)| (keys[at].0, mark)).collect();
        for (&(at, _), holds) in marked.iter().zip(reading::check_all(handle, checks).await?) {
            is_kept[at] = holds;
            holds.then(|| held.add(&last[at].version, handle.now().wall)).transpose()?;
        }
    }
    let others = Vec::from_iter((0..keys.len()).filter(|&at| !is_kept[at]).map(|at| keys[at]));
    let mut reads = get_marked(handle, &others, &held).await?.into_iter();
    let read = |at: usize| match is_kept[at] {
        true => last[at].clone(),
        false => {
            let (seen, mark) = reads.next().expect("each of the others has been read");
            marks[at] = mark;
            seen
        }
    };
    Ok((0..keys.len()).map(read).collect())
}

/// Equal contents would not show that a key has held still, since a transfer may have been made and
/// reversed. Expiry changes the version too.
pub(super) fn has_changed(first: Option<record::Version>, second: Option<record::Version>) -> bool {
    !first.zip(second).is_some_and(|(first, second)| is_unchanged(first, second))
}

/// Waits a little longer before each pass, for a reader that can do nothing else about writers.
pub(super) async fn back_off(handle: &Handle, passes: u32) -> Result<(), Error> {
    let longest = handle.with(|it| it.pace.patience(0)) >> 10u32.saturating_sub(passes).max(4);
    handle.pause(handle.random() % (longest + 1)).await
}

/// Whether several of these values would expire during another pass as long as the one `asked` for then, and so spoil it.
fn are_due<'a>(handle: &Handle, live: impl Iterator<Item = &'a Version>, asked: Micros) -> bool {
    let end = handle.now().wall + (handle.now().steady - asked);
    live.filter(|it| it.deadline().is_some_and(|it| it < end)).nth(1).is_some()
}

/// Whether to lock them is likely to take less time than more passes.
fn are_small<'a>(versions: impl Iterator<Item = &'a Version>) -> bool {
    versions.flat_map(|it| &it.content).map(|it| it.bytes.len()).sum::<usize>()
        <= MAX_TRANSACTION_BYTES
}

/// What the client knows before it reads `keys`, which takes no round.
async fn outset(handle: &Handle, keys: &[Key<'_>]) -> Result<Outset, Error> {
    let ask = Operation::Watermark(keys.iter().map(|key| key.0).collect());
    let asked = handle.start(Id([0; _]), Operation::Admitted(ask.into())).await?;
    let watermarks = vec![asked.ballot.unwrap_or_default(); keys.len()];
    Ok(Outset { watermarks, copies: handle.with(|it| it.statuses.copies.clone()), time: 0 })
}

pub(super) async fn snapshot(handle: &Handle, names: &[Vec<u8>]) -> Result<Vec<Shown>, Error> {
    let keys = &keys_of(handle, names);
    if keys.len() == 1 {
        return Ok(vec![get_all(handle, keys).await?.remove(0).into()]);
    }
    // A caller that can lock the keys where their writes are merged need not find out again that they keep changing.
    let may_give_up = handle.terms.is_divisible && handle.may_write();
    let is_hot =
        |key: &&Key| handle.with(|it| it.scheduler.is_contended(&key.0, handle.now().steady));
    if may_give_up && keys.iter().filter(is_hot).nth(1).is_some() {
        return Err(Cause::Locked.into());
    }
    let (outset, mut snapshot) = (outset(handle, keys).await?, Snapshot::default());
    let mut marks = vec![None; keys.len()];
    let (began, are_many) = (handle.now().steady, may_give_up && keys.len() > MANY);
    let until = began + handle.deadline.saturating_sub(began) / 8;
    let may_go_on = |passes: &usize| {
        *passes < PASSES.0 || are_many && *passes < PASSES.1 && handle.now().steady < until
    };
    for _ in (0..).take_while(may_go_on) {
        let asked = handle.now().steady;
        let found = pass(handle, keys, (snapshot.last(), &mut marks)).await?;
        if let Some(found) = snapshot.add(&outset, found) {
            return Ok(found.into_iter().map(Shown::from).collect());
        }
        let live = snapshot.last().iter().filter(|it| it.is_live).map(|it| &it.version);
        if !are_due(handle, live.clone(), asked) {
            continue;
        } else if may_give_up {
            return Err(Cause::Locked.into());
        } else if handle.may_write() && keys.len() <= MAX_TRANSACTION_KEYS && are_small(live) {
            return Box::pin(read_locked(handle, keys, Commitment::default())).await;
        }
    }
    if may_give_up {
        let now = handle.now().steady;
        handle.with(|it| it.scheduler.note_contention(snapshot.changed(), now));
        return Err(Cause::Locked.into());
    }
    let seen = snapshot.into_last().into_iter().map(Shown::from).collect();
    let (keep, (locker, sizes, pass_time)) = (Keep::Value, Default::default());
    let passes = Passes { handle, keys, keep, locker, sizes, seen, pass_time };
    Box::pin(passes.finish()).await
}

/// A writer's snapshot of keys that are known to keep changing.
pub(super) async fn of_busy_keys(
    handle: &Handle,
    names: &[Vec<u8>],
    caller: Commitment,
) -> Result<Vec<Shown>, Error> {
    let (keys, (locker, sizes, seen, pass_time)) = (&keys_of(handle, names), Default::default());
    let passes = Passes { handle, keys, keep: Keep::Value, locker, sizes, seen, pass_time };
    passes.lock_here(&Vec::from_iter(0..keys.len()), caller).await
}

/// A snapshot whose first pass has been made, by gets that have all ended.
pub(super) async fn after_gets(
    handle: &Handle,
    gets: Vec<(Vec<u8>, Provenance)>,
    (keep, locker): (Keep, Option<Locker>),
) -> Result<Vec<Seen>, Error> {
    let first = |(name, it): (_, Provenance)| {
        let version = Version::missing(Default::default());
        (name, it.bytes_read(), Shown { version, public: it.version })
    };
    let (names, sizes, seen): (Vec<_>, _, _) = gets.into_iter().map(first).collect();
    let seen =
        Passes { handle, keys: &keys_of(handle, &names), keep, locker, sizes, seen, pass_time: 0 }
            .finish()
            .await?;
    Ok(seen.into_iter().map(Seen::from).collect())
}

/// The passes after the first. They name each key by its place.
struct Passes<'a> {
    handle: &'a Handle,
    keys: &'a [Key<'a>],
    keep: Keep,
    locker: Option<Locker>,
    /// Needed for [`Keep::Presence`], and for a `locker`.
    sizes: Vec<usize>,
    /// Each key's last read.
    seen: Vec<Shown>,
    /// How long the last pass took.
    pass_time: Micros,
}

impl Passes<'_> {
    async fn finish(mut self) -> Result<Vec<Shown>, Error> {
        let (all, now) = (Vec::from_iter(0..self.keys.len()), self.handle.now().steady);
        let is_busy =
            |key: &usize| self.handle.with(|it| it.scheduler.is_contended(&self.keys[*key].0, now));
        let mut busy = Vec::from_iter(all.iter().copied().filter(is_busy));
        // It need not find out again that they keep changing.
        if self.locker.is_some() && busy.len() > 1 && self.may_lock(&busy) {
            let locked = self.read_locked(&busy).await?;
            self.replace(&busy, locked);
        } else {
            busy.clear();
        }
        self.align(&all, busy).await?;
        Ok(self.seen)
    }

    /// Reads `keys` until their last reads show one instant, which comes after every earlier read. Those of them that
    /// are `moving`, in their order, have just been read at one instant.
    async fn align(&mut self, keys: &[usize], mut moving: Vec<usize>) -> Result<(), Error> {
        let mut still = keys.to_vec();
        still.retain(|key| moving.binary_search(key).is_err());
        let (mut restless, mut last_pass) =
            (BTreeSet::from_iter(moving.clone()), OPTIMISTIC_PASSES);
        for pass in 0.. {
            let asked = self.handle.now().steady;
            let again = self.read(&still).await?;
            self.pass_time = self.handle.now().steady - asked;
            let changed = self.replace(&still, again);
            if changed.is_empty() {
                break;
            }
            // Up to half may be a few busy keys among quiet ones. The next pass tells, by whether others change.
            let few = if restless.is_empty() { 2 } else { FEW };
            let are_busy = self.locker.is_some()
                && (changed.difference(&restless).count() > (keys.len() / few).max(1)
                    || changed.union(&restless).count() > (keys.len() / 2).max(1));
            let last = keys.iter().map(|&key| &self.seen[key].version);
            let expire = are_due(self.handle, last.clone(), asked) && are_small(last);
            if pass >= OPTIMISTIC_PASSES && self.handle.terms.is_divisible {
                // Its caller can read fewer keys at once, or lock them where their writes are merged.
                return Err(Cause::Locked.into());
            } else if (pass >= last_pass || are_busy || expire) && self.may_lock(keys) {
                if are_busy && keys.len() == self.keys.len() {
                    self.note_busy(keys);
                } else if are_busy {
                    self.note_busy(&changed);
                }
                let locked = self.read_locked(keys).await?;
                self.replace(keys, locked);
                break;
            }
            moving.extend(still.extract_if(.., |key| changed.contains(key)));
            if moving.len() <= 1 {
                // Its last read lies between two passes over the others.
            } else if moving.len() * FEW <= keys.len() {
                Box::pin(self.align(&moving, Vec::new())).await?;
            } else if self.locker.is_some()
                && !restless.is_empty()
                && moving.len() * 2 <= keys.len()
                && self.may_lock(&moving)
            {
                // One more pass here is better than more locks at a client that serves all others.
                last_pass = OPTIMISTIC_PASSES + 1;
                self.note_busy(changed.intersection(&restless));
                let locked = self.read_locked(&moving).await?;
                self.replace(&moving, locked);
            } else {
                still.append(&mut moving);
                back_off(self.handle, pass).await?;
            }
            restless.extend(changed);
        }
        Ok(())
    }

    /// It leaves out the missing keys, since a lock would leave a tombstone on each.
    fn note_busy<'k>(&self, keys: impl IntoIterator<Item = &'k usize>) {
        let is_missing = |it: &Version| it.content.is_none() && it.history().written_at.is_none();
        let written = keys.into_iter().filter(|&&key| !is_missing(&self.seen[key].version));
        let (ids, now) = (written.map(|&key| self.keys[key].0), self.handle.now());
        self.handle.with(|it| it.scheduler.note_contention(ids, now.steady));
    }

    async fn read_locked(&self, keys: &[usize]) -> Result<Vec<Shown>, Error> {
        let named = self.named(keys);
        if let Some(locker) = &self.locker
            && let names = Vec::from_iter(named.iter().map(|key| key.1))
            && let Some(found) =
                locker(&names, keys.iter().map(|&key| self.sizes[key]).sum()).await?
        {
            // With no version, each counts as changed if it is read again.
            let show = |content| Shown {
                version: Version { content, ..Version::missing(Default::default()) },
                public: None,
            };
            return Ok(found.into_iter().map(show).collect());
        }
        self.lock_here(keys, Commitment::default()).await
    }

    async fn lock_here(&self, keys: &[usize], caller: Commitment) -> Result<Vec<Shown>, Error> {
        let named = self.named(keys);
        let (locked, still) =
            (read_locked(self.handle, &named, caller), self.read_once_still(keys));
        select(pin!(locked), pin!(still.map(Ok))).await.factor_first().0
    }

    /// Ends once two passes agree, which it tries for a third of the time if it has rivals. An attempt that waits for
    /// the last of its turns holds the other keys still, and may itself be in the way of the rival that has that one.
    async fn read_once_still(&self, keys: &[usize]) -> Vec<Shown> {
        let handle = self.handle;
        let mut pause = 4 * self.pass_time.max(handle.with(|it| it.pace.round)).max(MILLISECOND);
        while handle.pause(pause).await.is_ok() {
            let began = handle.now().steady;
            let has_rival =
                |&key: &usize| handle.with(|it| it.rivals.are_remembered(&self.keys[key].0, began));
            if !keys.iter().any(has_rival) {
                continue;
            }
            let Ok(first) = self.read(keys).await else { break };
            let first = Vec::from_iter(first.into_iter().map(|it| it.public));
            let Ok(second) = self.read(keys).await else { break };
            if !first.into_iter().zip(&second).any(|(first, it)| has_changed(first, it.public)) {
                return second;
            }
            pause = 2 * (handle.now().steady - began);
        }
        std::future::pending().await
    }

    fn named(&self, keys: &[usize]) -> Vec<Key<'_>> {
        keys.iter().map(|&key| self.keys[key]).collect()
    }

    /// How many of the first `keys` it may hold at once.
    fn fitting(&self, keys: &[usize]) -> usize {
        let mut bytes = 0;
        let fits = |&&key: &&usize| {
            bytes += self.sizes[key];
            bytes <= MAX_BYTES
        };
        if self.keep == Keep::Value { keys.len() } else { keys.iter().take_while(fits).count() }
    }

    fn may_lock(&self, keys: &[usize]) -> bool {
        self.handle.may_write() && keys.len() <= MAX_TRANSACTION_KEYS.min(self.fitting(keys))
    }

    async fn read(&self, mut keys: &[usize]) -> Result<Vec<Shown>, Error> {
        if self.keep == Keep::Value {
            let seen = get_all(self.handle, &self.named(keys)).await?;
            return Ok(seen.into_iter().map(Shown::from).collect());
        }
        let mut seen = Vec::with_capacity(keys.len());
        while !keys.is_empty() {
            let batch;
            (batch, keys) = keys.split_at(self.fitting(keys).max(1));
            let get = |&key: &usize| {
                let (id, name) = self.keys[key];
                reading::get(self.handle, id, name).map_ok(|seen| self.kept(seen.into()))
            };
            seen.extend(all(batch.iter().map(get)).await?);
        }
        Ok(seen)
    }

    fn kept(&self, mut seen: Shown) -> Shown {
        if let (Keep::Presence, Some(content)) = (self.keep, &mut seen.version.content) {
            (content.bytes, seen.version.annotation) = (Bytes::new(), Bytes::new());
        }
        seen
    }

    /// Takes in later reads, and gives the keys that have changed.
    fn replace(&mut self, keys: &[usize], reads: Vec<Shown>) -> BTreeSet<usize> {
        let replace = |(&key, read): (&usize, Shown)| {
            let read = self.kept(read);
            let last = std::mem::replace(&mut self.seen[key], read);
            has_changed(last.public, self.seen[key].public).then_some(key)
        };
        keys.iter().zip(reads).filter_map(replace).collect()
    }
}

/// Reads the keys in a transaction that locks them and changes nothing.
async fn read_locked(
    handle: &Handle,
    keys: &[Key<'_>],
    commitment: Commitment,
) -> Result<Vec<Shown>, Error> {
    let distinct = BTreeSet::from_iter(keys.iter().map(|key| key.1));
    let declared = |name: &[u8]| Declared::<record::Version> {
        name: name.to_vec(),
        may_write: false,
        required: None,
    };
    let handle = handle.on(Terms { goes_first: true, locks_reads: true, ..handle.terms });
    let claims = distinct.iter().map(|name| Claim::new(&handle, &declared(name))).collect();
    let last = Rc::new(Cell::new(Vec::new()));
    let own = last.clone();
    let function = move |_: &mut Context, shown: &[Shown]| {
        own.set(shown.to_vec());
        Poll::Ready(Ok(Some(vec![None; shown.len()])))
    };
    let standing = (Default::default(), commitment);
    scheduler::submit(&handle, claims, Rc::new(RefCell::new(function)), standing).await?;
    let found = BTreeMap::from_iter(distinct.into_iter().zip(last.take()));
    Ok(keys.iter().map(|key| found[key.1].clone()).collect())
}
