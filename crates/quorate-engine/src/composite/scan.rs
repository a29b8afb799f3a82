//! Streams every key of a namespace: lists each group's ids, and reads them in order.

use std::collections::{BTreeSet, VecDeque};
use std::task::{Context, Poll, ready};

use futures_util::{Stream, StreamExt};

use super::{Answer, Call, MAX_BYTES, ScanPosition, Window};
use crate::envelope::{Content, Kind, Space};
use crate::error::{Error, Reason};
use crate::transactions::reencrypt::reencrypt;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::map::{Map, SLOTS, SlotSet};
use quorate_protocol::record::{Id, MAX_VALUE};
use quorate_protocol::time::{MILLISECOND, Micros};

const GROUPS_AT_ONCE: usize = 4;
/// How long its reads may wait in queues.
const DELAY: Micros = 3 * MILLISECOND;
/// What a finished read weighs beyond its value.
const OVERHEAD: usize = 64;

/// A key and its value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    /// The key's name.
    pub name: Vec<u8>,
    /// What kind of value it holds.
    pub kind: Kind,
    /// Its value. That of a collection is in its stored form.
    pub value: Vec<u8>,
    /// When it expires, in microseconds since the Unix epoch.
    pub deadline: Option<Micros>,
}

/// What a listing gives: its ids in order, and then the end. Before any id it names all the slots that it has
/// come to.
#[allow(missing_docs)]
pub enum Listed {
    Slots(Box<SlotSet>),
    Ids(Vec<Id>),
    End,
    Failed(Reason),
}

/// What a scan runs on. It can run a [`Listing`](crate::listing::Listing), sort the ids that it gathers, and call
/// on many keys with no future for each.
pub trait Lists {
    /// A listing that is under way. Dropping it ends it.
    type Listing: Stream<Item = Listed> + Unpin;

    /// Lists the slot `first`, and the later ones of `wanted` that are in the same group.
    fn list(&mut self, first: usize, wanted: &SlotSet) -> Result<Self::Listing, Reason>;

    /// Notes a call. It has started once [`poll_ended`](Self::poll_ended) is pending.
    fn begin(&mut self, number: u64, id: Id, call: Call);

    /// The number and the result of a call that has ended.
    fn poll_ended(&mut self, context: &mut Context<'_>) -> Poll<(u64, Result<Answer, Error>)>;

    /// The steady clock, as of no earlier than the last result.
    fn now(&self) -> Micros;

    /// The id of the key `name`.
    fn id(&self, name: &[u8]) -> Id;
}

/// What a scan does with each id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// It reads the key, and gives its entry unless it is deleted.
    Read,
    /// It [encrypts again](reencrypt) a key whose origin is before this era, and gives an empty entry.
    Reencrypt(Era),
}

/// A scan of several groups at once. An error does not end it: polled again, it tries again.
pub struct Scan<R: Lists> {
    parts: Vec<Part<R>>,
    /// The part to poll first, so that none starves.
    turn: usize,
    /// Present if it leaves out unreadable records.
    skipped: Option<u64>,
}

/// The slots that a scan goes through one group after another.
struct Part<R: Lists> {
    runtime: R,
    /// Leaves out what `group` has done.
    position: ScanPosition,
    group: Option<Group<R>>,
    limits: Limits,
}

struct Limits {
    purpose: Purpose,
    reads: usize,
    bytes: usize,
    /// Decays, and bounds the window. Ids are hashes, so large values don't come in runs.
    largest: usize,
    /// How many reads have begun. Each has its number, so that those which have been given up can be told.
    begun: u64,
    is_hurried: bool,
    /// How many more reads may begin.
    allowed: usize,
}

type Read = Result<Option<Entry>, Error>;

enum Reading {
    Since(Micros),
    Finished(Read),
}

/// The part of a scan that lies in one group.
struct Group<R: Lists> {
    /// Absent once it has given every id.
    listing: Option<R::Listing>,
    slots: SlotSet,
    /// The ids that have been listed, after `last`.
    ids: VecDeque<Id>,
    /// The last id that is done with.
    last: Option<Id>,
    window: Window,
    /// The reads of the next ids, which are the last to have begun.
    reads: VecDeque<Reading>,
    /// How many of them have finished, and the weight of those.
    finished: usize,
    held: usize,
}

/// What a group gives next.
enum Step {
    Read(Read),
    End,
    Unlisted(Reason),
}

impl<R: Lists> Scan<R> {
    /// A scan that keeps up to `room` reads in flight. `runtime` is called for each group that it
    /// works on at once, with the number of those.
    pub fn new(
        map: &Map,
        position: &ScanPosition,
        (purpose, room): (Purpose, usize),
        mut runtime: impl FnMut(usize) -> R,
    ) -> Self {
        let left = (0..SLOTS).filter(|&slot| position.remaining().contains(slot));
        let groups = Vec::from_iter(BTreeSet::from_iter(left.map(|slot| map.layout.slots[slot])));
        let count = groups.len().min(GROUPS_AT_ONCE).min(room).max(1);
        let part_of =
            |slot| groups.partition_point(|&group| group < map.layout.slots[slot]) % count;
        let (reads, bytes) = ((room / count).max(1), MAX_BYTES / count);
        let part = |index| Part {
            runtime: runtime(count),
            position: position.part(|slot| part_of(slot) == index),
            group: None,
            limits: Limits {
                purpose,
                reads,
                bytes,
                largest: MAX_VALUE,
                begun: 0,
                is_hurried: false,
                allowed: usize::MAX,
            },
        };
        Self { parts: (0..count).map(part).collect(), turn: 0, skipped: None }
    }

    /// Its runtimes.
    pub fn runtimes(&mut self) -> impl Iterator<Item = &mut R> {
        self.parts.iter_mut().map(|part| &mut part.runtime)
    }

    /// Makes it leave out [unreadable records](Reason::is_unreadable_record).
    pub fn skip_unreadable(&mut self) {
        self.skipped.get_or_insert(0);
    }

    /// Gives it a [hurried](Window::hurried) window.
    pub fn hurry(&mut self) {
        self.parts.iter_mut().for_each(|part| part.limits.is_hurried = true);
    }

    /// Has it read about so many more keys, and then stay pending, with nothing read ahead. Each later entry is read
    /// after this call.
    pub fn allow(&mut self, reads: usize) {
        let count = self.parts.iter().filter(|part| !part.has_ended()).count();
        for part in &mut self.parts {
            part.limits.allowed = reads.div_ceil(count.max(1));
            part.group.iter_mut().for_each(Group::forget_reads);
        }
    }

    /// Whether it has given all that it was [allowed](Self::allow) to read.
    pub fn is_spent(&self) -> bool {
        let is_reading =
            |part: &Part<R>| part.group.as_ref().is_some_and(|it| !it.reads.is_empty());
        self.parts
            .iter()
            .all(|part| part.has_ended() || part.limits.allowed == 0 && !is_reading(part))
    }

    /// How many records it has left out.
    pub fn skipped(&self) -> u64 {
        self.skipped.unwrap_or(0)
    }

    /// The position just after the last entry that it gave.
    pub fn position(&self) -> ScanPosition {
        self.parts.iter().map(Part::position).reduce(ScanPosition::join).expect("it has a part")
    }

    /// The id of the last entry that it gave.
    pub fn last_id(&self) -> Option<Id> {
        self.parts[self.turn].group.as_ref()?.last
    }

    /// Like [`Stream::poll_next`].
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Entry, Error>>> {
        let mut idle = Poll::Ready(None);
        for _ in 0..self.parts.len() {
            self.turn = (self.turn + 1) % self.parts.len();
            match self.parts[self.turn].poll_entry(&mut self.skipped, context) {
                Poll::Ready(Ok(None)) => {}
                Poll::Pending => idle = Poll::Pending,
                given => return given.map(Result::transpose),
            }
        }
        idle
    }
}

impl<R: Lists> Part<R> {
    fn has_ended(&self) -> bool {
        self.group.is_none() && self.position.remaining().count() == 0
    }

    fn position(&self) -> ScanPosition {
        match &self.group {
            Some(Group { slots, last: Some(last), .. }) => self.position.past(slots, *last),
            _ => self.position.clone(),
        }
    }

    fn list(&mut self) -> Result<Option<Group<R>>, Reason> {
        let remaining = self.position.remaining();
        if remaining.count() == 0 {
            return Ok(None);
        }
        let first = (0..SLOTS).take_while(|&slot| !remaining.contains(slot)).count();
        let window = match self.limits.purpose {
            Purpose::Read => Window::new(self.runtime.now(), DELAY),
            Purpose::Reencrypt(_) => Window::of_updates(self.runtime.now()),
        };
        Ok(Some(Group {
            listing: Some(self.runtime.list(first, remaining)?),
            slots: SlotSet::from_fn(|_| false),
            ids: VecDeque::new(),
            last: None,
            window: if self.limits.is_hurried { window.hurried() } else { window },
            reads: VecDeque::new(),
            finished: 0,
            held: 0,
        }))
    }

    fn poll_entry(
        &mut self,
        skipped: &mut Option<u64>,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<Entry>, Error>> {
        loop {
            if self.group.is_none() {
                self.group = self.list().map_err(Error::NotApplied)?;
            }
            let Self { runtime, position, group: Some(group), limits } = self else {
                return Poll::Ready(Ok(None));
            };
            match ready!(group.poll_step(runtime, position, limits, context)) {
                Step::Read(mut entry) => {
                    if let (Err(error), Some(skipped)) = (&entry, &mut *skipped)
                        && error.reason().is_unreadable_record()
                    {
                        (entry, *skipped) = (Ok(None), *skipped + 1);
                    }
                    let entry = entry.inspect_err(|_| {
                        group.forget_reads();
                        if limits.purpose != Purpose::Read {
                            group.window.write_failed();
                        }
                    })?;
                    group.last = group.ids.pop_front();
                    if entry.is_some() {
                        return Poll::Ready(Ok(entry));
                    }
                }
                Step::End => {
                    self.position = position.part(|slot| !group.slots.contains(slot));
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

impl Entry {
    /// The entry of a key that was read by its id. It has none if it was deleted or is hidden, or a liar made
    /// the id up.
    pub fn of(
        id_of: impl FnOnce(&[u8]) -> Id,
        id: Id,
        answer: Answer,
    ) -> Result<Option<Self>, Error> {
        let Some((Space::User, name)) = answer.name else { return Ok(None) };
        if id_of(&name) != id {
            return Err(Error::NotApplied(Reason::Malformed));
        }
        let Some(Content { kind, deadline, bytes }) = answer.content else { return Ok(None) };
        Ok(Some(Entry { name: name.into_vec(), kind, value: bytes, deadline }))
    }
}

fn weight(read: &Read) -> usize {
    let entry = read.as_ref().ok().and_then(Option::as_ref);
    OVERHEAD + entry.map_or(0, |entry| entry.name.len() + entry.value.capacity())
}

impl<R: Lists> Group<R> {
    /// Their keys are read again.
    fn forget_reads(&mut self) {
        self.reads.clear();
        (self.finished, self.held) = (0, 0);
    }

    /// Takes what the listing has ready, until it has `count` ids that `position` has not passed.
    fn take_ids(
        &mut self,
        count: usize,
        position: &ScanPosition,
        context: &mut Context<'_>,
    ) -> Result<(), Reason> {
        while self.ids.len() < count
            && let Some(listing) = &mut self.listing
            && let Poll::Ready(listed) = listing.poll_next_unpin(context)
        {
            match listed.ok_or(Reason::Stopped)? {
                Listed::Slots(slots) => self.slots = *slots,
                Listed::Ids(ids) => {
                    self.ids.extend(ids.into_iter().filter(|id| !position.has_read(id)));
                }
                Listed::End => self.listing = None,
                Listed::Failed(reason) => return Err(reason),
            }
        }
        Ok(())
    }

    fn poll_step(
        &mut self,
        runtime: &mut R,
        position: &ScanPosition,
        limits: &mut Limits,
        context: &mut Context<'_>,
    ) -> Poll<Step> {
        let Limits { purpose, reads, bytes, largest, begun, allowed, .. } = limits;
        loop {
            if let Some(Reading::Finished(read)) =
                self.reads.pop_front_if(|it| matches!(it, Reading::Finished(_)))
            {
                (self.finished, self.held) = (self.finished - 1, self.held - weight(&read));
                return Poll::Ready(Step::Read(read));
            }
            let window = self.window.bytes().min(*bytes) / (*largest).max(1);
            let window = window.clamp(1, self.window.size().min(*reads));
            // It runs ahead of a slow read, or of a key that waits its turn among other updates.
            let ahead = if self.held < *bytes { self.finished + window } else { 0 };
            if let Err(reason) = self.take_ids(ahead, position, context) {
                return Poll::Ready(Step::Unlisted(reason));
            }
            if self.ids.is_empty() {
                return if self.listing.is_some() { Poll::Pending } else { Poll::Ready(Step::End) };
            }
            let now = runtime.now();
            for index in (self.reads.len()..ahead.min(self.ids.len())).take(*allowed) {
                let operation = match purpose {
                    Purpose::Read => Call::Get,
                    Purpose::Reencrypt(era) => reencrypt(*era).into(),
                };
                runtime.begin(*begun, self.ids[index], operation);
                self.reads.push_back(Reading::Since(now));
                (*begun, *allowed) = (*begun + 1, *allowed - 1);
            }
            let (number, read) = ready!(runtime.poll_ended(context));
            let Some(index) = self.reads.len().checked_sub((*begun - number) as usize) else {
                continue;
            };
            let Reading::Since(began) = self.reads[index] else { unreachable!("a read ends once") };
            let size = read.as_ref().ok().map(|answer| answer.bytes_read);
            size.into_iter().for_each(|size| self.window.ended(began, runtime.now(), size));
            *largest = size.unwrap_or(0).max(*largest - *largest / 16);
            let read = read.and_then(|answer| match purpose {
                Purpose::Read => Entry::of(|name| runtime.id(name), self.ids[index], answer),
                Purpose::Reencrypt(_) => Ok(answer.plaintext.map(|_| Entry::default())),
            });
            (self.finished, self.held) = (self.finished + 1, self.held + weight(&read));
            self.reads[index] = Reading::Finished(read);
        }
    }
}

#[cfg(test)]
mod tests;
