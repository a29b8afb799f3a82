//! Reads and writes status records. A client has one write of a record under way at a time, which makes
//! all the edits that have waited for it.

use std::cell::RefCell;
use std::rc::Rc;

use futures_channel::oneshot;
use futures_util::future::select;

use super::groups::{self, Need};
use super::recovery::{self, housekeeping, in_background};
use super::sharing::{by_deadline, share};
use crate::client::{Cause, Decision, Found, Growth, Operation, Success, Turn, Write};
use crate::composite::calls::{Decide, Decider};
use crate::composite::executor::Handle;
use crate::envelope::Space;
use crate::error::Error;
use crate::transactions::status::{AttemptId, Copies, Serial, Status, StatusCopy};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::register;
use quorate_protocol::time::{Micros, SECOND};

/// The most records that one client spreads its attempts over. Clients share 256, so a client halves its spread
/// when it meets another, and adds one after each calm time.
const SPREAD: usize = 16;
const CALM: Micros = 30 * SECOND;
/// A record is another client's for this long after that one's write.
const OCCUPIED: Micros = 5 * SECOND;
/// Each write of a record repeats its entries. So many listed keys count as much as an attempt that is under way.
const KEYS_PER_LOAD: usize = 64;
/// Attempts that begin together choose one record, until it has this many.
const TOGETHER: usize = 64;
/// How long a client passes over a record that was full, or at which its write was preempted.
const SHUNNED: Micros = 10 * SECOND;

/// A change to a record.
pub(super) enum Edit {
    /// Adds an entry, whose limit is further off by `leeway`. The keys are in order.
    Open {
        patience: Micros,
        leeway: Micros,
        keys: Vec<Id>,
    },
    Commit(Serial),
    Abort(Serial),
    /// Only removes the client's finished entries, as every write does.
    Flush,
}

impl Edit {
    fn commit(&self) -> Option<Serial> {
        if let Self::Commit(serial) = self { Some(*serial) } else { None }
    }
}

/// A write that has made an edit, if its entry allowed that.
pub(super) struct Saved {
    pub(super) copy: StatusCopy,
    pub(super) certificate: register::Saved,
    /// The entry that the edit added. A full record adds none.
    pub(super) opened: Option<AttemptId>,
}

struct Request {
    edit: Edit,
    deadline: Micros,
    opened: Option<Serial>,
    caller: oneshot::Sender<Result<Saved, Error>>,
}

/// The client's use of one record.
#[derive(Default)]
struct Record {
    id: Option<Id>,
    shunned_until: Micros,
    /// The client's home when it last chose the record.
    chosen_from: Option<u8>,
    /// How many keys its attempts have yet to tidy.
    keys: usize,
    /// When a write may next begin a sweep of it.
    next_sweep: Micros,
    /// How many of its undecided attempts have chosen the record.
    attempts: usize,
    /// What its next write does.
    requests: Vec<Request>,
    finished: Vec<Serial>,
    /// The commits that are under way, and the tasks that look at them again after the next write.
    commits: Vec<Serial>,
    watchers: Vec<oneshot::Sender<()>>,
    /// Whether a task writes the record, and whether its write is past taking more edits.
    is_writing: bool,
    is_sent: bool,
}

/// What one client knows of the status records.
#[derive(Default)]
pub(super) struct Statuses {
    pub(super) copies: Copies,
    /// The highest ballot at which it has prepared a key, which its entries' limits must pass.
    pub(super) highest: Ballot,
    /// Where its search for a record begins.
    home: u8,
    /// The spread that it last narrowed to, and when.
    narrowed: Option<(usize, Micros)>,
    /// All 256, once one has been used.
    records: Vec<Record>,
}

impl Statuses {
    pub(super) fn new(home: u8) -> Self {
        Self { home, ..Self::default() }
    }

    fn spread(&self, now: Micros) -> usize {
        self.narrowed
            .map_or(SPREAD, |(spread, since)| SPREAD.min(spread + ((now - since) / CALM) as usize))
    }

    /// Takes fewer records, and others.
    fn give_way(&mut self, now: Micros, home: u8) {
        (self.home, self.narrowed) = (home, Some((self.spread(now).div_ceil(2), now)));
    }
}

fn with<T>(handle: &Handle, record: u8, action: impl FnOnce(&mut Record) -> T) -> T {
    handle.with(|it| {
        it.statuses.records.resize_with(256, Record::default);
        action(&mut it.statuses.records[usize::from(record)])
    })
}

pub(super) fn id_of(handle: &Handle, record: u8) -> Id {
    let id = || handle.id(Space::Status, &Status::name(record));
    with(handle, record, |it| *it.id.get_or_insert_with(id))
}

/// An attempt's choice of a record.
pub(super) struct Choice {
    handle: Handle,
    pub(super) record: u8,
}

impl Choice {
    /// It lies in one of `groups` if it can, so that the attempt needs no other group. But a crowd of clients
    /// has too few records for one in each group, and there an attempt that spans groups takes any.
    pub(super) fn new(handle: &Handle, groups: &[GroupId]) -> Self {
        let (home, patience) = handle.with(|it| (it.statuses.home, it.pace.patience(0)));
        let now = handle.now().steady;
        let spread = handle.with(|it| it.statuses.spread(now));
        let is_crowded = spread <= SPREAD / 4;
        let is_shunned = |&record: &u8| {
            with(handle, record, |it| {
                it.shunned_until > now || is_crowded && it.attempts >= TOGETHER
            })
        };
        let load = |&record: &u8| {
            with(handle, record, |it| match it.attempts {
                1..TOGETHER if it.is_writing && !it.is_sent => 0,
                attempts => 1 + attempts + usize::from(it.is_sent) + it.keys / KEYS_PER_LOAD,
            })
        };
        let best = |is_suited: &dyn Fn(GroupId) -> bool| {
            let all = (0..=u8::MAX).map(|offset| home.wrapping_add(offset));
            let suited = all.filter(|&record| is_suited(handle.group_of(&id_of(handle, record))));
            let free = suited.clone().filter(|record| !is_shunned(record));
            free.take(spread).min_by_key(load).or_else(|| suited.min_by_key(|_| handle.random()))
        };
        let saves = |group| !groups::is_silent(handle, (group, Need::Writes), patience);
        let near =
            best(&|it| groups.contains(&it) && (groups.len() == 1 || !is_crowded && saves(it)));
        let record = near.or_else(|| best(&saves)).unwrap_or(home);
        with(handle, record, |it| (it.attempts, it.chosen_from) = (it.attempts + 1, Some(home)));
        Self { handle: handle.clone(), record }
    }
}

impl Drop for Choice {
    fn drop(&mut self) {
        with(&self.handle, self.record, |it| it.attempts -= 1);
    }
}

/// Runs a `cleanup` of so many `keys`, whose entry stays in the record meanwhile.
pub(super) async fn while_listed<T>(
    handle: &Handle,
    (record, keys): (u8, usize),
    cleanup: impl Future<Output = T> + Unpin,
) -> T {
    with(handle, record, |it| it.keys += keys);
    let ended = cleanup.await;
    with(handle, record, |it| it.keys -= keys);
    ended
}

/// Ends once `group` has saved a write.
pub(super) async fn probe(handle: &Handle, group: GroupId) -> Result<(), Error> {
    let choice = Choice::new(handle, &[group]);
    edit(handle, choice.record, Edit::Flush).await.map(drop)
}

/// A copy from after this call began.
pub(super) async fn read(handle: &Handle, record: u8) -> Result<StatusCopy, Error> {
    let key = id_of(handle, record);
    let read = async move |handle: &Handle| {
        let get = handle.start(key, Operation::Admitted(Box::new(Operation::Get)));
        let success = match groups::expect(handle, (key, Need::Reads), get).await {
            // It may be this client that lacks the data key, and then it can save no write.
            Err(error) if error.reason().is_unreadable_record() && handle.may_write() => {
                return Ok(edit(handle, record, Edit::Flush).await?.copy);
            }
            Err(error) if error.reason().is_unreadable_record() => Err(Cause::BadStatus)?,
            success => success?,
        };
        let copy = copy_of(record, success);
        handle.with(|it| it.statuses.copies.learn(record, &copy));
        Ok(copy)
    };
    share(handle, (|it| &mut it.reads, record), key, read).await
}

fn copy_of(record: u8, read: Success) -> StatusCopy {
    let decode = |(plaintext, origin): (Vec<u8>, _)| {
        let status = Status::decode(record, &plaintext.into(), origin).into();
        StatusCopy { origin, status }
    };
    read.found.zip(read.source.map(|source| source.origin)).map(decode).unwrap_or_default()
}

/// The keys that a record's entries list. It never writes, and an unreadable record lists none.
pub(super) async fn listed_keys(handle: &Handle, record: u8) -> Result<Vec<Id>, Error> {
    let copy = match handle.start(id_of(handle, record), Operation::Peek).await {
        Err(error) if error.reason().is_unreadable_record() => return Ok(Vec::new()),
        read => copy_of(record, read?),
    };
    Ok(copy.status.entries().iter().flat_map(|entry| &entry.keys).copied().collect())
}

/// Has the record's next write make an edit. After an error it may still be made.
pub(super) fn edit(
    handle: &Handle,
    record: u8,
    edit: Edit,
) -> impl Future<Output = Result<Saved, Error>> {
    let (caller, saved) = oneshot::channel();
    let was_writing = with(handle, record, |it| {
        it.commits.extend(edit.commit());
        it.requests.push(Request { edit, deadline: handle.deadline, opened: None, caller });
        std::mem::replace(&mut it.is_writing, true)
    });
    if !was_writing {
        handle.spawn(write_all(handle.clone(), record));
    }
    by_deadline(handle, id_of(handle, record), saved)
}

/// Waits while this client is committing the attempt, which is quicker than reading its record.
pub(super) async fn await_own_commit(handle: &Handle, id: AttemptId) {
    while handle.now().steady < handle.deadline
        && with(handle, id.record, |it| it.commits.contains(&id.serial))
    {
        let (watcher, written) = oneshot::channel();
        with(handle, id.record, |it| it.watchers.push(watcher));
        select(written, handle.sleep_until(handle.deadline)).await;
    }
}

/// Has the record's next write remove an entry, and makes one if none comes soon.
pub(super) fn remove(handle: &Handle, record: u8, serial: Serial) {
    let is_first = with(handle, record, |it| {
        it.finished.push(serial);
        it.finished.len() == 1
    });
    if is_first {
        let (own, delay) = (handle.clone(), handle.with(|it| it.pace.least_patience / 4));
        handle.spawn(async move {
            own.sleep_until(own.now().steady + delay).await;
            if with(&own, record, |it| it.finished.contains(&serial)) {
                _ = edit(&in_background(&own), record, Edit::Flush).await;
            }
        });
    }
}

async fn write_all(handle: Handle, record: u8) {
    let deadline = |it: &mut Record| {
        it.requests.retain(|request| !request.caller.is_canceled());
        it.commits = it.requests.iter().filter_map(|request| request.edit.commit()).collect();
        it.watchers.clear();
        (it.is_writing, it.is_sent) = (!it.requests.is_empty(), false);
        it.requests.iter().map(|request| request.deadline).max()
    };
    while let Some(deadline) = with(&handle, record, deadline) {
        let (handle, key) = (handle.until(deadline), id_of(&handle, record));
        let ((requests, removed, copy), since) = (Default::default(), handle.now().steady);
        let batch = Batch { handle: handle.clone(), record, requests, removed, copy, since };
        let batch = Rc::new(RefCell::new(batch));
        let write =
            Write { takes_rubbish: true, keeps_promise: true, is_prompt: true, ..Write::hosted() };
        let write =
            Operation::Admitted(Operation::Overdraw(Growth::Create, Box::new(write.into())).into());
        let saved = handle.host(key, write, Decider::Function(batch.clone()));
        let saved = groups::expect(&handle, (key, Need::Writes), saved).await;
        match saved.and_then(|saved| saved.certificate.ok_or(Cause::Locked.into())) {
            Ok(certificate) => batch.borrow_mut().succeed(certificate),
            Err(error) => batch.borrow_mut().fail(&error.into_not_applied()),
        }
    }
}

/// One write of a record. It is housekeeping, since its edits do no harm if they are made twice.
struct Batch {
    handle: Handle,
    record: u8,
    requests: Vec<Request>,
    removed: Vec<Serial>,
    /// What it last tried to save.
    copy: Option<StatusCopy>,
    /// When its last round began.
    since: Micros,
}

impl Decide for RefCell<Batch> {
    fn decide(self: Rc<Self>, turn: &Turn) -> Decision {
        // The ballot is an entry's serial, so nothing before it may have used it.
        if turn.is_merged {
            return Decision::Later;
        }
        let mut batch = self.borrow_mut();
        let (ballot, now) = (turn.parent.ballot, batch.handle.now());
        let waited = now.steady - std::mem::replace(&mut batch.since, now.steady);
        batch.handle.with(|it| (it.pace.round == 0).then(|| it.pace.time_round(waited)));
        let status = batch.apply(turn);
        let write = housekeeping(&status.plaintext(batch.record, ballot), ballot, now.wall);
        batch.copy = Some(StatusCopy { origin: ballot, status: status.into() });
        write
    }
}

impl Batch {
    fn take_requests(&mut self) {
        with(&self.handle, self.record, |it| {
            self.requests.append(&mut it.requests);
            self.removed.append(&mut it.finished);
            it.is_sent = true;
        });
        // A preempted try may have added these entries, and no attempt has been told of them.
        self.removed.extend(self.requests.iter_mut().filter_map(|request| request.opened.take()));
    }

    /// Of two clients that meet at a record, one should stay.
    fn note_writer(&self, origin: Ballot, ballot: Ballot) {
        let chosen_from = with(&self.handle, self.record, |it| it.chosen_from);
        let has_left = chosen_from != Some(self.handle.with(|it| it.statuses.home));
        let is_rivals = origin.writer != ballot.writer
            && ballot.counter < origin.counter.saturating_add(OCCUPIED);
        if !has_left && is_rivals {
            let [home, coin, ..] = self.handle.random().to_le_bytes();
            if coin % 2 == 0 {
                self.handle.with(|it| it.statuses.give_way(self.handle.now().steady, home));
            }
        }
    }

    fn apply(&mut self, Turn { parent, found, origin, .. }: &Turn) -> Status {
        let (ballot, now) = (parent.ballot, self.handle.now());
        let mut status = match found {
            Found::Absent => Status::default(),
            Found::Plaintext(it) if *origin < ballot => Status::decode(self.record, it, *origin),
            _ => Status::corrupted(ballot.previous()),
        };
        self.note_writer(*origin, ballot);
        self.take_requests();
        self.removed.iter().for_each(|&serial| status.remove(serial));
        let highest = self.handle.with(|it| it.statuses.highest);
        let latest = now.wall.max(if highest.era == ballot.era { highest.counter } else { 0 });
        let mut is_crowded = self.copy.as_ref().is_some_and(|tried| tried.origin != ballot);
        for request in &mut self.requests {
            match &request.edit {
                Edit::Open { patience, leeway, keys } if !request.caller.is_canceled() => {
                    // A new client has only now timed a round.
                    let patience = self.handle.with(|it| it.pace.patience(0)).max(*patience);
                    let terms = (latest.saturating_add(*leeway), patience);
                    request.opened =
                        status.open(ballot, terms, keys.clone()).ok().map(|it| it.serial);
                    is_crowded |= request.opened.is_none();
                }
                Edit::Commit(serial) => _ = status.commit(*serial),
                Edit::Abort(serial) => _ = status.abort(*serial),
                Edit::Open { .. } | Edit::Flush => {}
            }
        }
        if is_crowded {
            with(&self.handle, self.record, |it| it.shunned_until = now.steady + SHUNNED);
        }
        status
    }

    fn succeed(&mut self, certificate: register::Saved) {
        let (handle, record) = (&self.handle, self.record);
        let (copy, namespace) =
            (self.copy.take().expect("it has answered"), certificate.key().namespace);
        handle.with(|it| it.pace.time_round(handle.now().steady - self.since));
        handle.with(|it| it.statuses.copies.learn(record, &copy));
        // In a namespace with no gateway, what crashed clients leave would fill the record.
        let (now, oldest) = (handle.now(), copy.status.entries().first());
        if oldest.is_some_and(|entry| recovery::is_ancient(entry, now.wall))
            && with(handle, record, |it| it.next_sweep <= now.steady)
        {
            let own = in_background(handle);
            with(handle, record, |it| it.next_sweep = own.deadline);
            handle.spawn(async move { _ = recovery::sweep_record(&own, record).await });
        }
        for Request { opened: serial, caller, .. } in self.requests.drain(..) {
            let opened = serial.map(|serial| AttemptId { namespace, record, serial });
            let saved = Saved { copy: copy.clone(), certificate: certificate.clone(), opened };
            if let (Err(_), Some(serial)) = (caller.send(Ok(saved)), serial) {
                remove(handle, record, serial);
            }
        }
    }

    /// The entries that it would have removed are left to a sweep.
    fn fail(&mut self, error: &Error) {
        self.take_requests();
        let now = self.handle.now().steady;
        for request in self.requests.drain(..) {
            if (self.handle.deadline..request.deadline).contains(&now) {
                with(&self.handle, self.record, |it| it.requests.push(request));
            } else {
                _ = request.caller.send(Err(error.clone()));
            }
        }
    }
}
