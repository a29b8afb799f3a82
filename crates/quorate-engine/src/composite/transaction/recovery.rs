//! Ends attempts: their owners' cleanup, sweeps for those that were left, and `resolve`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;

use futures_channel::oneshot;
use futures_util::future::{Either, join, join_all, select, try_join};

use super::reading::Stored;
use super::sharing::by_deadline;
use super::status::{self, Edit, Saved};
use super::upgrade;
use super::waiting::LONGEST_PATIENCE;
use crate::client::{Cause, Decision, Found, Growth, Operation, Turn, Write};
use crate::composite::calls::Ended;
use crate::composite::column::{Column, Countdown};
use crate::composite::executor::Handle;
use crate::error::{Error, Reason};
use crate::transactions::cleanup::{Cleanup, CleanupStep, Unlocking};
use crate::transactions::plaintext::Plaintext;
use crate::transactions::resolve::{self, Resolution, ResolveStep, Resolver};
use crate::transactions::status::{AttemptId, Entry, Serial, State};
use crate::transactions::version::{Body, Stamp, Version};
use crate::transactions::writes;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;
use quorate_protocol::register::{Goal, Purpose};
use quorate_protocol::time::{Micros, SECOND};

/// An entry whose limit passed this long ago is stale at first sight.
const ANCIENT: Micros = 60 * SECOND;

/// When the client's sweeps first saw each entry of each record.
pub(super) type Sightings = BTreeMap<u8, BTreeMap<Serial, Micros>>;

/// A handle for work that no caller waits for. What that leaves undone is left to a sweep.
pub(super) fn in_background(handle: &Handle) -> Handle {
    handle.until(handle.now().steady + 20 * handle.with(|it| it.pace.patience(0)))
}

pub(super) fn housekeeping(plaintext: &Plaintext, ballot: Ballot, wall: Micros) -> Decision {
    Decision::Write(writes::replacement(
        plaintext,
        ballot,
        Goal::Update,
        Purpose::Housekeeping,
        wall,
    ))
}

/// Housekeeping that gives a key the version which `replace` makes of its body and origin, if any.
pub(super) fn rewrite(
    handle: &Handle,
    replace: impl Fn(&Body, Ballot) -> Option<Version> + Send + 'static,
    otherwise: Decision,
) -> Write {
    let wall = handle.now().wall;
    let write = Write::new(move |turn| {
        rewritten(turn, wall, |body| replace(&body, turn.origin))
            .unwrap_or_else(|| otherwise.clone())
    });
    Write { takes_rubbish: true, ..write }
}

fn rewritten(
    turn: &Turn,
    wall: Micros,
    replace: impl FnOnce(Body) -> Option<Version>,
) -> Option<Decision> {
    let Found::Plaintext(found) = turn.found else { return None };
    let Plaintext { space, name, body } = Plaintext::decode(found, turn.origin)?;
    let new = Plaintext { space, name, body: Body::Plain(replace(body)?) };
    Some(housekeeping(&new, turn.parent.ballot, wall))
}

/// Starts a write that ends earlier work. It keeps no turn, and goes before new work.
pub(super) fn finishing(write: Write) -> Operation {
    Operation::Overdraw(Growth::Create, Box::new(Write { longest_hold: 0, ..write }.into()))
}

/// Gives a hidden key the plaintext that `make` gives for a ballot.
pub(super) async fn save_hidden(
    handle: &Handle,
    make: impl Fn(Ballot) -> Plaintext + Send + 'static,
) -> Result<(), Error> {
    let Plaintext { space, name, .. } = make(Ballot::ZERO);
    save_at(handle, handle.id(space, &name), make).await
}

async fn save_at(
    handle: &Handle,
    key: Id,
    make: impl Fn(Ballot) -> Plaintext + Send + 'static,
) -> Result<(), Error> {
    let wall = handle.now().wall;
    let write =
        Write::new(move |turn| housekeeping(&make(turn.parent.ballot), turn.parent.ballot, wall));
    let write = finishing(Write { takes_rubbish: true, ..write });
    handle.start(key, write).await.map(drop)
}

/// The writes that tidy an attempt's keys, or roll them back.
struct Unlocks {
    unlocking: Unlocking,
    wall: Micros,
    round: RefCell<Countdown<Error>>,
    saved: RefCell<Vec<(Id, Ballot)>>,
}

impl Column for Unlocks {
    fn decide(self: Rc<Self>, _: Id, turn: &Turn) -> Decision {
        let unlocking = self.unlocking;
        let otherwise = if unlocking.has_committed { Decision::Keep } else { Decision::Repeat };
        rewritten(turn, self.wall, |body| unlocking.replacement(&body).cloned())
            .unwrap_or(otherwise)
    }

    fn end(self: Rc<Self>, key: Id, ended: Ended) {
        // With no write, a chosen one has already replaced the committed intent.
        let tidied = self.unlocking.has_committed.then_some(Ballot::MAX);
        let saved = ended.map(|saved| saved.ballot.or(tidied).unwrap_or_default());
        let saved = saved.map(|ballot| self.saved.borrow_mut().push((key, ballot)));
        self.round.borrow_mut().finish(saved.map_err(Error::from));
    }
}

/// Unlocks keys by writes `above` a ballot. Gives each with the ballot below which no intent can be saved there.
async fn unlock(
    handle: &Handle,
    (keys, above): (impl Iterator<Item = Id>, Ballot),
    unlocking: Unlocking,
) -> Result<Vec<(Id, Ballot)>, Error> {
    let saved = Vec::with_capacity(keys.size_hint().1.unwrap_or(0)).into();
    let (wall, round) = (handle.now().wall, Countdown::new().into());
    let column = Rc::new(Unlocks { unlocking, wall, round, saved });
    for key in keys {
        let write = finishing(Write { above, takes_rubbish: true, ..Write::hosted() });
        handle.start_in(column.clone(), (key, write));
        column.round.borrow_mut().add();
    }
    poll_fn(|context| column.round.borrow_mut().poll(context)).await?;
    Ok(column.saved.take())
}

/// Runs a cleanup. The entry's removal is left to the client's next write of the record.
///
/// A committed intent needs no tidying if its key's [heir](super::scheduler::Scheduler::heir) soon replaces it.
/// The `heirs` are in order. An abort needs no receipt if it `is_moot`: nobody has the attempt's id, and an intent
/// that a restore brings back means the same whether or not it has committed.
pub(super) async fn clean_up(
    handle: &Handle,
    mut cleanup: Cleanup,
    mut heirs: Vec<(Id, oneshot::Receiver<()>)>,
    is_moot: impl AsyncFn() -> bool,
) -> Result<(), Error> {
    let id @ AttemptId { record, serial, .. } = cleanup.id();
    while handle.now().steady < handle.deadline {
        match cleanup.step() {
            CleanupStep::Abort => {
                let saved = Box::pin(status::edit(handle, record, Edit::Abort(serial))).await?;
                cleanup.saved_status(&saved.copy);
            }
            CleanupStep::Unlock(keys, above) => {
                let unlocking = cleanup.unlocking().expect("it is decided");
                let is_left = |key: &Id| heirs.binary_search_by_key(key, |heir| heir.0).is_err();
                let left = keys.iter().copied().filter(is_left);
                let saved = unlock(handle, (left, above), unlocking).await?;
                saved.into_iter().for_each(|(key, ballot)| cleanup.saved_key(key, ballot));
                let until = handle.now().steady + handle.with(|it| it.pace.patience(0));
                for (key, saved) in heirs.drain(..) {
                    if matches!(
                        select(saved, handle.sleep_until(until)).await,
                        Either::Left((Ok(()), _))
                    ) {
                        cleanup.saved_key(key, Ballot::MAX);
                    }
                }
            }
            CleanupStep::SaveReceipt if Box::pin(is_moot()).await => cleanup.saved_receipt(),
            CleanupStep::SaveReceipt => {
                let [key, _] = receipt_keys(handle, id);
                Box::pin(save_at(handle, key, move |ballot| resolve::receipt(id, ballot))).await?;
                cleanup.saved_receipt();
            }
            CleanupStep::Remove => {
                status::remove(handle, record, serial);
                return Ok(());
            }
            CleanupStep::Done => return Ok(()),
        }
    }
    Err(Cause::Locked.into())
}

/// What the client now knows of the namespace in which it has saved this write.
pub(super) fn resolver(handle: &Handle, saved: &Saved) -> Resolver {
    Resolver {
        namespace: saved.certificate.key().namespace,
        recovered: handle.with(|it| it.recovered),
    }
}

pub(super) async fn hidden_stamp(handle: &Handle, key: Id) -> Result<Stamp, Error> {
    let read = handle.start(key, Operation::Admitted(Box::new(Operation::Get))).await?;
    match Stored::of(read)?.body {
        Body::Plain(version) => Ok(version.stamp),
        _ => Err(Cause::BadStatus.into()),
    }
}

fn receipt_keys(handle: &Handle, id: AttemptId) -> [Id; 2] {
    resolve::receipt_keys(id, |space, name| handle.id(space, name))
}

/// The stamp of an attempt's abort receipt, under either of its keys.
pub(super) async fn receipt_stamp(handle: &Handle, id: AttemptId) -> Result<Stamp, Error> {
    let [first, second] = receipt_keys(handle, id).map(|key| hidden_stamp(handle, key));
    Ok(match try_join(first, second).await? {
        (Stamp::Missing(first), Stamp::Missing(second)) => Stamp::Missing(first.join(second)),
        (written @ Stamp::Written(_), _) | (_, written) => written,
    })
}

/// Whether a restore or a salvage since the attempt may have brought back its intents.
fn predates_recovery(handle: &Handle, id: AttemptId) -> bool {
    id.serial.ballot.era < handle.with(|it| it.recovered)
}

/// Whether an attempt that is gone has aborted. It fails if a restore may have brought back an intent that has
/// outlived the receipt.
pub(super) async fn was_rolled_back(handle: &Handle, id: AttemptId) -> Result<bool, Error> {
    if !handle.with(|it| it.statuses.copies.is_gone(id)) {
        return Ok(false);
    }
    match Resolution::by_receipt(id, receipt_stamp(handle, id).await?) {
        Resolution::Unknown if predates_recovery(handle, id) => Err(Cause::BadStatus.into()),
        resolution => Ok(resolution == Resolution::Aborted),
    }
}

/// Has a writer unlock a key whose intent a restore may have brought back. No cleanup will come for that, and
/// its decision is not known for ever.
pub(super) async fn unlock_restored(handle: &Handle, key: Id, id: AttemptId) -> Result<(), Error> {
    if !handle.may_write() || !predates_recovery(handle, id) {
        return Ok(());
    }
    let status = status::read(handle, id.record).await?.status;
    let has_committed = match status.state(id.serial) {
        Some(State::Open) => return Ok(()),
        Some(state) => state == State::Committed,
        None if status.is_lost(id.serial) => return Ok(()),
        None => !was_rolled_back(handle, id).await?,
    };
    let unlocked =
        unlock(handle, ([key].into_iter(), Ballot::ZERO), Unlocking { id, has_committed });
    unlocked.await.map(drop).map_err(Error::into_not_applied)
}

pub(super) async fn resolve(handle: &Handle, id: AttemptId) -> Result<bool, Error> {
    let saved = status::edit(handle, id.record, Edit::Abort(id.serial)).await?;
    let resolution = match resolver(handle, &saved).by_status(id, &saved.copy) {
        ResolveStep::Done(resolution) => resolution,
        ResolveStep::ReadReceipt => {
            let stamp = receipt_stamp(handle, id).await?;
            resolver(handle, &saved).by_receipt(id, stamp)
        }
        ResolveStep::Abort => unreachable!("an abort leaves no open entry"),
    };
    match resolution {
        Resolution::Unknown => Err(Error::NotApplied(Reason::Unresolvable)),
        known => Ok(known == Resolution::Committed),
    }
}

/// Decides the stale entries of every record, and ends those that can be ended.
pub(super) async fn sweep(handle: &Handle) -> Result<(), Error> {
    let records = || (0..=u8::MAX).filter(|_| handle.may_write());
    let own = join_all(records().map(|record| sweep_record(handle, record)));
    let (own, old) = join(own, join_all(records().map(|it| upgrade::sweep(handle, it)))).await;
    own.into_iter().chain(old).collect::<Result<(), _>>().map_err(Error::into_not_applied)
}

pub(super) fn is_ancient(entry: &Entry, wall: Micros) -> bool {
    wall.saturating_sub(entry.limit.counter) > ANCIENT
}

/// Notes a record's entries, and gives those that have stayed in it too long.
fn stale<'a>(handle: &Handle, record: u8, entries: &'a [Entry]) -> Vec<&'a Entry> {
    let now = handle.now();
    let earlier = handle.with(|it| it.sightings.remove(&record)).unwrap_or_default();
    let since = |entry: &Entry| earlier.get(&entry.serial).copied().unwrap_or(now.steady);
    let sightings = entries.iter().map(|entry| (entry.serial, since(entry))).collect();
    handle.with(|it| it.sightings.insert(record, sightings));
    let is_stale = |entry: &&Entry| {
        now.steady - since(entry) >= 3 * entry.patience.min(LONGEST_PATIENCE)
            || is_ancient(entry, now.wall)
    };
    entries.iter().filter(is_stale).collect()
}

pub(super) async fn sweep_record(handle: &Handle, record: u8) -> Result<(), Error> {
    let copy = status::read(handle, record).await?;
    let stale = stale(handle, record, copy.status.entries());
    if stale.is_empty() { Ok(()) } else { Box::pin(recover(handle, record, stale)).await }
}

async fn recover(handle: &Handle, record: u8, mut stale: Vec<&Entry>) -> Result<(), Error> {
    let next = Operation::Admitted(Box::new(Operation::NextBallot));
    let next = handle.start(status::id_of(handle, record), next).await?.ballot.unwrap_or_default();
    // An aborted entry holds nobody up, and its intents may be on their way until its limit.
    // But if its owner's clock was ahead, only a write of the record brings this client's ballots level.
    stale.retain(|it| {
        it.state != State::Aborted || it.limit < next || next.counter < it.serial.ballot.counter
    });
    let aborts = stale.iter().map(|entry| status::edit(handle, record, Edit::Abort(entry.serial)));
    let Some(saved) = join_all(aborts).await.pop().transpose()? else { return Ok(()) };
    let mut cleanups = Cleanup::sweep(saved.certificate.key().namespace, record, &saved.copy, next);
    cleanups.retain(|it| stale.binary_search_by_key(&it.id().serial, |entry| entry.serial).is_ok());
    // They go on after the sweep's deadline.
    let background = in_background(handle);
    let background = background.until(background.deadline.max(handle.deadline));
    let (sender, ended) = oneshot::channel();
    handle.spawn(async move {
        let run = |cleanup| clean_up(&background, cleanup, Vec::new(), async || false);
        let cleanups = join_all(cleanups.into_iter().map(run));
        _ = sender.send(cleanups.await.into_iter().collect::<Result<(), _>>());
    });
    by_deadline(handle, status::id_of(handle, record), ended).await?;
    status::edit(handle, record, Edit::Flush).await.map(drop)
}
