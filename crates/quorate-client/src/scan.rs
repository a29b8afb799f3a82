//! Streams every key of a namespace: lists ids a range of slots at a time, then reads each.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_channel::oneshot;
use futures_util::future::{self, Join, Ready, join};
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use quorate_protocol::client::Operation;
use quorate_protocol::listing::Listed;
use quorate_protocol::map::{SLOTS, SlotSet, slot};
use quorate_protocol::record::Id;

use crate::Client;
use crate::envelope::Envelope;
use crate::error::{Error, Reason};
use crate::lister::{Lister, Outcome};
use crate::pending::{Finish, Pending};

const DEFAULT_MAX_IDS: usize = 1 << 20;
/// The reads in flight aim at this many bytes, judging by the largest recent value. Ids are
/// hashes, so large values don't come in runs.
const WINDOW_BYTES: usize = 16 << 20;
const MAX_WINDOW: usize = 4096;
/// How far a rotation runs ahead of a key that is still waiting its turn among other updates.
const CARRY_AHEAD: usize = 1 << 18;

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
    /// Leaves out what `Stage::Reading` has done.
    position: ScanPosition,
    max_ids: usize,
    /// Decays, and sizes the window.
    largest: usize,
    stage: Stage,
    /// Whether it carries each key into the current generation, instead of only reading it.
    carries: bool,
}

enum Stage {
    Idle,
    Listing(oneshot::Receiver<Outcome>),
    Reading(Reading),
}

type Plaintext = Option<Vec<u8>>;

struct Reading {
    listed: Listed,
    /// How many of the ids have been read.
    done: usize,
    /// The reads of the next ids, each with its index.
    running: FuturesUnordered<Join<Ready<usize>, Pending<Plaintext>>>,
    finished: BTreeMap<usize, Result<Plaintext, Error>>,
}

impl Scan {
    pub(crate) fn new(client: Client, position: ScanPosition) -> Self {
        let largest = crate::MAX_VALUE;
        Self {
            client,
            position,
            max_ids: DEFAULT_MAX_IDS,
            largest,
            stage: Stage::Idle,
            carries: false,
        }
    }

    pub(crate) fn carrying(self) -> Self {
        Self { carries: true, ..self }
    }

    /// Sets how many ids it may keep from each member of a group, 1,048,576 by default. Each takes
    /// 16 to 48 bytes. A group with more keys is listed in several passes over its replicas' feeds.
    pub fn max_ids(self, max_ids: usize) -> Self {
        Self { max_ids, ..self }
    }

    /// The position just after the last entry that it gave.
    pub fn position(&self) -> ScanPosition {
        let Stage::Reading(Reading { listed, done, .. }) = &self.stage else {
            return self.position.clone();
        };
        let end = listed.ids.get(*done).map_or(SLOTS, slot);
        let last = done.checked_sub(1).map(|index| listed.ids[index]).or(self.position.after);
        let finished = |slot| slot < end && listed.slots.contains(slot);
        ScanPosition {
            remaining: SlotSet::from_fn(|s| self.position.remaining.contains(s) && !finished(s)),
            after: last.filter(|id| slot(id) == end),
        }
    }

    /// Blocks this thread for the next entry.
    pub fn wait_next(&mut self) -> Option<Result<Entry, Error>> {
        futures_executor::block_on(self.next())
    }

    fn list(&self, first: usize) -> Result<Stage, Reason> {
        let lister = Lister {
            access: self.client.access().clone(),
            map: self.client.map(),
            rotation: self.client.rotation(),
            first,
            wanted: self.position.remaining.clone(),
            max_ids: self.max_ids,
            timeout: self.client.timeout_micros(),
        };
        Ok(Stage::Listing(lister.spawn()?))
    }

    fn poll_entry(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Entry>, Error>> {
        loop {
            match &mut self.stage {
                Stage::Idle => match self.position.next_slot() {
                    Some(first) => self.stage = self.list(first).map_err(Error::NotApplied)?,
                    None => return Poll::Ready(Ok(None)),
                },
                Stage::Listing(receiver) => {
                    let outcome = ready!(Pin::new(receiver).poll(context));
                    self.stage = Stage::Idle;
                    let outcome = outcome.unwrap_or(Err(Reason::Stopped));
                    let mut listed = outcome.map_err(Error::NotApplied)?;
                    listed.ids.retain(|id| Some(*id) > self.position.after);
                    let (running, finished) = Default::default();
                    self.stage = Stage::Reading(Reading { listed, done: 0, running, finished });
                }
                Stage::Reading(reading) if reading.done == reading.listed.ids.len() => {
                    (self.position, self.stage) = (self.position(), Stage::Idle);
                }
                Stage::Reading(reading) => {
                    let (client, largest) = (&self.client, &mut self.largest);
                    let read = ready!(reading.poll_read(client, largest, self.carries, context));
                    let entry = read.inspect_err(|_| {
                        reading.running.clear();
                        reading.finished.clear();
                    })?;
                    reading.done += 1;
                    if entry.is_some() {
                        return Poll::Ready(Ok(entry));
                    }
                }
            }
        }
    }
}

impl Reading {
    /// Reads the next id. It has no entry if it was deleted, or a liar made it up.
    fn poll_read(
        &mut self,
        client: &Client,
        largest: &mut usize,
        carries: bool,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<Entry>, Error>> {
        let ids = &self.listed.ids[self.done..];
        let read = loop {
            if let Some(read) = self.finished.remove(&self.done) {
                break read;
            }
            let window = (WINDOW_BYTES / (*largest).max(1)).clamp(1, MAX_WINDOW);
            // A rotation keeps no values, so only its unfinished reads count against the window.
            let ahead =
                if carries { CARRY_AHEAD.min(self.finished.len() + window) } else { window };
            let started = self.running.len() + self.finished.len();
            for (index, id) in ids.iter().enumerate().take(ahead).skip(started) {
                // An update carries its key over, even if it writes nothing.
                let operation =
                    if carries { Operation::Update(Box::new(|_| None)) } else { Operation::Get };
                let pending = client.submit(*id, operation, 0, Finish::plaintext());
                self.running.push(join(future::ready(self.done + index), pending));
            }
            let next = ready!(self.running.poll_next_unpin(context));
            let (index, mut read) = next.expect("the next id's read is running");
            let plaintext = read.as_mut().ok().and_then(Option::as_mut);
            *largest = plaintext.as_ref().map_or(0, |p| p.len()).max(*largest - *largest / 16);
            if let Some(plaintext) = plaintext.filter(|_| carries) {
                *plaintext = Vec::new();
            }
            self.finished.insert(index, read);
        };
        let Some(plaintext) = read? else { return Poll::Ready(Ok(None)) };
        if carries {
            return Poll::Ready(Ok(Some(Entry { name: Vec::new(), value: plaintext })));
        }
        let envelope = Envelope::decode(&plaintext).filter(|e| client.id(e.name) == ids[0]);
        let Envelope { name, value } = envelope.ok_or(Error::NotApplied(Reason::Malformed))?;
        Poll::Ready(Ok(value.map(|value| Entry { name: name.to_vec(), value: value.to_vec() })))
    }
}

impl Stream for Scan {
    type Item = Result<Entry, Error>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.get_mut().poll_entry(context).map(Result::transpose)
    }
}
