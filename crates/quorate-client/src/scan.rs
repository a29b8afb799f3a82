//! Streams every key of a namespace: lists ids a group at a time, and reads each.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_channel::mpsc::Receiver;
use futures_util::future::{self, Join, Ready, join};
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use quorate_protocol::client::Operation;
use quorate_protocol::listing::Pass;
use quorate_protocol::map::{SLOTS, SlotSet, slot};
use quorate_protocol::record::Id;

use crate::Client;
use crate::envelope::Envelope;
use crate::error::{Error, Reason};
use crate::lanes::Lanes;
use crate::lister::{Listed, Lister};
use crate::pending::{Finish, Pending};
use crate::window::{MAX_BYTES, Window};

/// Just under what a table of a million places holds.
const DEFAULT_MAX_IDS: usize = 900_000;
/// How many ids, and an eighth, a member may list beyond what an honest one is known to have.
const SLACK: u64 = 1 << 16;
/// How long its reads may wait in queues.
const DELAY: Duration = Duration::from_millis(3);
/// What a finished read weighs beyond its value.
const OVERHEAD: usize = 64;

/// A key and its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The key's name.
    pub name: Vec<u8>,
    /// Its value.
    pub value: Vec<u8>,
}

/// How far a scan has got. It stays valid in other processes, and after the map changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScanPosition {
    /// The slots not yet finished.
    remaining: SlotSet,
    /// The last id read, if its slot is not finished.
    after: Option<Id>,
}

impl Default for ScanPosition {
    /// The start.
    fn default() -> Self {
        Self { remaining: SlotSet::from_fn(|_| true), after: None }
    }
}

impl ScanPosition {
    /// The share of the keyspace that lies behind it, from 0 to 1.
    pub fn progress(&self) -> f64 {
        1.0 - self.remaining.count() as f64 / SLOTS as f64
    }

    /// Whether all of `slot` lies behind it.
    pub(crate) fn is_past(&self, slot: usize) -> bool {
        !self.remaining.contains(slot)
    }

    /// What is left of the slots that `is_picked` picks. An unfinished slot begins again.
    pub(crate) fn part(&self, is_picked: impl Fn(usize) -> bool) -> Self {
        let remaining = SlotSet::from_fn(|slot| self.remaining.contains(slot) && is_picked(slot));
        Self { remaining, after: None }
    }

    /// What is left of any of `parts`. An unfinished slot begins again.
    pub(crate) fn join(parts: &[Self]) -> Self {
        Self::default().part(|slot| parts.iter().any(|part| part.remaining.contains(slot)))
    }

    /// The position once those of `slots` that are below `end` are finished.
    fn past(&self, slots: &SlotSet, end: usize, after: Option<Id>) -> Self {
        let is_left = |slot| self.remaining.contains(slot) && !(slot < end && slots.contains(slot));
        Self { remaining: SlotSet::from_fn(is_left), after }
    }

    fn next_slot(&self) -> Option<usize> {
        self.after.as_ref().map(slot).or_else(|| (0..SLOTS).find(|&s| self.remaining.contains(s)))
    }
}

/// The stream of [`Client::scan`]. It works only while polled.
///
/// An error does not end it: polled again, it tries again from the same position.
///
/// ```
/// # #[allow(dead_code)]
/// # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
/// # let cluster = fixture::TestCluster::start(1);
/// # let client = cluster.client();
/// client.put("a", "1").wait()?;
/// client.put("b", "2").wait()?;
///
/// let mut scan = client.scan();
/// let first = scan.wait_next().expect("there are two keys")?;
///
/// let mut rest = client.scan_from(scan.position());
/// let second = rest.wait_next().expect("one is left")?;
/// assert_ne!(first.name, second.name);
/// assert!(rest.wait_next().is_none());
/// # anyhow::Ok(())
/// ```
#[must_use = "a scan does nothing unless polled"]
pub struct Scan {
    client: Client,
    /// Leaves out what `group` has done.
    position: ScanPosition,
    max_ids: usize,
    temp_dir: PathBuf,
    /// Decays, and bounds the window. Ids are hashes, so large values don't come in runs.
    largest: usize,
    group: Option<Group>,
    /// Whether it carries each key into the current generation, instead of only reading it.
    carries: bool,
    /// Present if it leaves out unreadable records.
    skipped: Option<u64>,
}

type Plaintext = Option<Vec<u8>>;
/// A read, with its number and its start.
type Running = Join<Ready<(u64, Instant)>, Pending<Plaintext>>;

/// The part of a scan that lies in one group.
struct Group {
    /// Absent once it has given every id.
    lister: Option<Receiver<Listed>>,
    slots: SlotSet,
    /// The ids that have been listed, after `last`.
    ids: VecDeque<Id>,
    /// The last id that is done with, and how many are.
    last: Option<Id>,
    done: u64,
    lanes: Lanes,
    window: Window,
    /// The most reads that the client has room for.
    room: usize,
    /// The reads of the next ids.
    running: FuturesUnordered<Running>,
    finished: BTreeMap<u64, Result<Plaintext, Error>>,
    /// Their weight.
    held: usize,
}

/// What a group gives next.
enum Step {
    Read(Id, Result<Plaintext, Error>),
    End,
    Unlisted(Reason),
}

impl Scan {
    pub(crate) fn new(client: Client, position: ScanPosition) -> Self {
        let (max_ids, temp_dir, largest) =
            (DEFAULT_MAX_IDS, std::env::temp_dir(), crate::MAX_VALUE);
        Self {
            client,
            position,
            max_ids,
            temp_dir,
            largest,
            group: None,
            carries: false,
            skipped: None,
        }
    }

    pub(crate) fn carrying(self) -> Self {
        Self { carries: true, ..self }
    }

    /// Sets how many ids it keeps in memory, 900,000 by default, at 40 to 70 bytes each. A larger
    /// group's ids go to unnamed files in [`Scan::temp_dir`].
    pub fn max_ids(self, max_ids: usize) -> Self {
        Self { max_ids, ..self }
    }

    /// Sets where those files go. The default is [`std::env::temp_dir`].
    pub fn temp_dir(self, temp_dir: PathBuf) -> Self {
        Self { temp_dir, ..self }
    }

    /// Leaves out [unreadable records](Reason::is_unreadable_record), such as a thief may have
    /// written. Otherwise each is an error that the scan never gets past.
    pub fn skip_unreadable(self) -> Self {
        Self { skipped: Some(self.skipped()), ..self }
    }

    /// How many records [`Scan::skip_unreadable`] has left out.
    pub fn skipped(&self) -> u64 {
        self.skipped.unwrap_or(0)
    }

    /// The position just after the last entry that it gave.
    pub fn position(&self) -> ScanPosition {
        match &self.group {
            Some(Group { slots, last: Some(last), .. }) => {
                self.position.past(slots, slot(last), Some(*last))
            }
            _ => self.position.clone(),
        }
    }

    /// Blocks this thread for the next entry.
    pub fn wait_next(&mut self) -> Option<Result<Entry, Error>> {
        futures_executor::block_on(self.next())
    }

    fn list(&self, first: usize) -> Result<Group, Reason> {
        let (access, ScanPosition { remaining, after }) = (self.client.access(), &self.position);
        let pass = Pass {
            credential: access.credential.clone(),
            rotation: self.client.rotation(),
            first,
            wanted: remaining.clone(),
            slack: SLACK,
            timeout: self.client.timeout_micros(),
        };
        let (key, map) = (access.key.clone(), self.client.map());
        let (max_ids, temp_dir) = (self.max_ids, self.temp_dir.clone());
        let lister = Lister { key, map, pass, after: *after, max_ids, temp_dir };
        Ok(Group {
            lister: Some(lister.spawn()?),
            slots: SlotSet::from_fn(|_| false),
            ids: VecDeque::new(),
            last: None,
            done: 0,
            lanes: Lanes::to_one_group(&self.client),
            window: if self.carries { Window::of_carries(DELAY) } else { Window::new(DELAY) },
            room: self.client.room().count(0),
            running: FuturesUnordered::new(),
            finished: BTreeMap::new(),
            held: 0,
        })
    }

    fn poll_entry(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Entry>, Error>> {
        loop {
            let Some(group) = &mut self.group else {
                let Some(first) = self.position.next_slot() else { return Poll::Ready(Ok(None)) };
                self.group = Some(self.list(first).map_err(Error::NotApplied)?);
                continue;
            };
            let (client, carries) = (&self.client, self.carries);
            match ready!(group.poll_step(&mut self.largest, carries, context)) {
                Step::Read(id, read) => {
                    let mut entry = read.and_then(|read| entry(client, id, read, carries));
                    if let (Err(error), Some(skipped)) = (&entry, &mut self.skipped)
                        && error.reason().is_unreadable_record()
                    {
                        (entry, *skipped) = (Ok(None), *skipped + 1);
                    }
                    let entry = entry.inspect_err(|_| {
                        group.running.clear();
                        group.finished.clear();
                        group.held = 0;
                    })?;
                    (group.last, group.done) = (group.ids.pop_front(), group.done + 1);
                    if entry.is_some() {
                        return Poll::Ready(Ok(entry));
                    }
                }
                Step::End => {
                    self.position = self.position.past(&group.slots, SLOTS, None);
                    self.group = None;
                }
                Step::Unlisted(reason) => {
                    (self.position, self.group) = (self.position(), None);
                    return Poll::Ready(Err(Error::NotApplied(reason)));
                }
            }
        }
    }
}

/// An id has no entry if it was deleted, or a liar made it up.
fn entry(client: &Client, id: Id, read: Plaintext, carries: bool) -> Result<Option<Entry>, Error> {
    let Some(plaintext) = read else { return Ok(None) };
    if carries {
        return Ok(Some(Entry { name: Vec::new(), value: plaintext }));
    }
    let envelope = Envelope::decode(&plaintext).filter(|e| client.id(e.name) == id);
    let Envelope { name, value } = envelope.ok_or(Error::NotApplied(Reason::Malformed))?;
    Ok(value.map(|value| Entry { name: name.to_vec(), value: value.to_vec() }))
}

fn weight(read: &Result<Plaintext, Error>) -> usize {
    OVERHEAD + read.as_ref().ok().and_then(Option::as_ref).map_or(0, Vec::len)
}

impl Group {
    /// Takes what the lister has ready, until it has `count` ids.
    fn take_ids(&mut self, count: usize, context: &mut Context<'_>) -> Result<(), Reason> {
        while self.ids.len() < count
            && let Some(lister) = &mut self.lister
            && let Poll::Ready(listed) = lister.poll_next_unpin(context)
        {
            match listed.ok_or(Reason::Stopped)? {
                Listed::Slots(slots) => self.slots = *slots,
                Listed::Ids(ids) => self.ids.extend(ids),
                Listed::End => self.lister = None,
                Listed::Failed(reason) => return Err(reason),
            }
        }
        Ok(())
    }

    fn poll_step(
        &mut self,
        largest: &mut usize,
        carries: bool,
        context: &mut Context<'_>,
    ) -> Poll<Step> {
        loop {
            if let Some(read) = self.finished.remove(&self.done) {
                self.held -= weight(&read);
                return Poll::Ready(Step::Read(self.ids[0], read));
            }
            let window =
                (MAX_BYTES / (*largest).max(1)).clamp(1, self.window.size().min(self.room));
            // It runs ahead of a slow read, or of a key that waits its turn among other updates.
            let ahead = if self.held < MAX_BYTES { self.finished.len() + window } else { 0 };
            if let Err(reason) = self.take_ids(ahead, context) {
                return Poll::Ready(Step::Unlisted(reason));
            }
            if self.ids.is_empty() {
                return if self.lister.is_some() { Poll::Pending } else { Poll::Ready(Step::End) };
            }
            for index in self.running.len() + self.finished.len()..ahead.min(self.ids.len()) {
                // An update carries its key over, even if it writes nothing.
                let operation =
                    if carries { Operation::Update(Box::new(|_| None)) } else { Operation::Get };
                let (id, began) = (self.ids[index], Instant::now());
                let pending = self.lanes.next(|| id).submit(id, operation, 0, Finish::plaintext());
                self.running.push(join(future::ready((self.done + index as u64, began)), pending));
            }
            let next = ready!(self.running.poll_next_unpin(context));
            let ((number, began), mut read) = next.expect("the next id's read is running");
            if read.is_ok() {
                self.window.ended(began, Instant::now());
            }
            let plaintext = read.as_mut().ok().and_then(Option::as_mut);
            *largest = plaintext.as_ref().map_or(0, |p| p.len()).max(*largest - *largest / 16);
            if let Some(plaintext) = plaintext.filter(|_| carries) {
                *plaintext = Vec::new();
            }
            self.held += weight(&read);
            self.finished.insert(number, read);
        }
    }
}

impl Stream for Scan {
    type Item = Result<Entry, Error>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.get_mut().poll_entry(context).map(Result::transpose)
    }
}
