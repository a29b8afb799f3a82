//! Lists a namespace's ids in some slots, at a cost that follows their number.
//!
//! They would otherwise have to be picked out of every summary. So a summary is followed by an *id list* for
//! each namespace: the ordinal and id of each of its records, sorted by slot, in checksummed chunks. After the
//! lists come their *fences*, which stay in memory and say at which slot each chunk begins.
//!
//! Releases before 0.5.0 wrote no fences, and lists only for namespaces that are spread thinly. Each of those
//! is one chunk.

use std::ops::{Range, RangeInclusive};
use std::task::Poll;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::map::{SLOTS, SlotSet, slot};
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::storage::writes::{self, Listing, WriteStore};
use quorate_protocol::storage::{Damaged, Position, Storage};

use super::append;
use super::segment::Segment;
use super::state::State;
use super::summary::{self, Entry, Totals};

/// The feed reads a namespace's list if it would take this many entries to give one of its ids. That is about a
/// page of the disk.
const SPARSE: usize = 64;
/// A listing of some slots does so at this many, since it reads the same entries again for the next slots.
const SPARSE_SLOTS: usize = 8;
/// An ordinal and an id.
pub const ROW: usize = 20;
const CHUNK_ROWS: usize = 128;
const CHECKSUM: usize = size_of::<u32>();
const CHUNK_BYTES: usize = CHUNK_ROWS * ROW + CHECKSUM;
/// The most lists that one page of a listing reads.
const LISTS_A_PAGE: usize = 64;

type Row = (u32, Id);

/// Where a chunk begins that is not the first of its list.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Fence {
    /// From the end of the summary's entries.
    offset: u32,
    slot: u16,
}

/// The fences of all of a segment's lists, in order.
#[derive(Default)]
pub struct Fences(Vec<Fence>);

impl Fences {
    const WIDTH: usize = 6;

    /// How long those of these lists are on disk.
    pub fn length(totals: &Totals) -> u64 {
        let lengths = totals.bounds.iter().map(|it| (it.id_list.1 - it.id_list.0) as usize);
        let count: usize = lengths.map(|it| it.saturating_sub(1) / CHUNK_BYTES).sum();
        (count * Self::WIDTH + CHECKSUM) as u64
    }

    pub fn decode(bytes: &[u8], seed: u64) -> Option<Self> {
        let fences = summary::unseal(bytes, seed)?.chunks(Self::WIDTH);
        fences.map(|it| borsh::from_slice(it).ok()).collect::<Option<_>>().map(Self)
    }

    /// Where those chunks of `list` begin that may hold `slots`, and then where the last ends.
    fn chunks(&self, (start, end): (u32, u32), slots: &RangeInclusive<usize>) -> Vec<u32> {
        let own = &self.0[self.0.partition_point(|it| it.offset <= start)..];
        let own = &own[..own.partition_point(|it| it.offset < end)];
        let first = own.partition_point(|it| usize::from(it.slot) < *slots.start());
        let last = own.partition_point(|it| usize::from(it.slot) <= *slots.end());
        let edge = |number: usize| match number.checked_sub(1) {
            None => start,
            Some(fence) => own.get(fence).map_or(end, |it| it.offset),
        };
        (first..=last + 1).map(edge).collect()
    }
}

/// A counting sort, since every record that is written pays for it. A list of one chunk needs no order.
fn by_slot(rows: &[Row]) -> Vec<Row> {
    let (mut places, mut sorted) = (vec![0; SLOTS + 1], rows.to_vec());
    rows.iter().for_each(|(_, id)| places[slot(id) + 1] += 1);
    (1..SLOTS).for_each(|slot| places[slot] += places[slot - 1]);
    for row in rows {
        sorted[places[slot(&row.1)]] = *row;
        places[slot(&row.1)] += 1;
    }
    sorted
}

/// Gathers a segment's id lists while its summary is written. It has one for each of the segment's bounds.
pub struct IdLists(Vec<Vec<Row>>);

impl IdLists {
    pub fn new(totals: &Totals) -> Self {
        Self(vec![Vec::new(); totals.bounds.len()])
    }

    /// Takes in `entries`, the first of which has the ordinal `first`.
    pub fn extend(&mut self, totals: &Totals, first: usize, entries: &[Entry]) {
        for (ordinal, entry) in (first as u32..).zip(entries).filter(|(_, entry)| !entry.is_hole) {
            let at = totals.find(entry.key.namespace).expect("a summary bounds its namespaces");
            self.0[at].push((ordinal, entry.key.id));
        }
    }

    /// Encodes the lists and their fences, which go at `offset`, and notes in `totals` where each list is.
    pub fn finish(
        self,
        totals: &mut Totals,
        offset: u64,
        seed: impl Fn(u64) -> u64,
    ) -> (Vec<u8>, Fences) {
        let (mut out, mut fences) = (Vec::new(), Vec::new());
        let seal =
            |out: &mut Vec<u8>, start| summary::seal(out, start, seed(offset + start as u64));
        for (bound, mut rows) in totals.bounds.iter_mut().zip(self.0) {
            let start = out.len();
            out.reserve(rows.len().div_ceil(CHUNK_ROWS) * CHUNK_BYTES);
            if rows.len() > CHUNK_ROWS {
                rows = by_slot(&rows);
            }
            for chunk in rows.chunks(CHUNK_ROWS).chain(rows.is_empty().then_some(&[][..])) {
                let at = out.len();
                if at > start {
                    fences.push(Fence { offset: at as u32, slot: slot(&chunk[0].1) as u16 });
                }
                chunk.iter().for_each(|row| append(&mut out, row));
                seal(&mut out, at);
            }
            bound.id_list = (start as u32, out.len() as u32);
        }
        let start = out.len();
        fences.iter().for_each(|fence| append(&mut out, fence));
        seal(&mut out, start);
        (out, Fences(fences))
    }
}

/// Some of a namespace's ids.
pub struct Wanted {
    namespace: Namespace,
    slots: RangeInclusive<usize>,
    /// The feed is read instead wherever it has a wanted id in fewer entries than this.
    sparse: usize,
}

impl Wanted {
    pub fn all_of(namespace: Namespace) -> Self {
        Self { namespace, slots: 0..=SLOTS - 1, sparse: SPARSE }
    }

    fn has(&self, id: &Id) -> bool {
        self.slots.contains(&slot(id))
    }

    /// Where the chunks begin in the segment's file that hold its rows, and where the last ends.
    fn chunks(&self, segment: &Segment) -> Option<Vec<u64>> {
        let bound = segment.totals.lock().bound(self.namespace)?;
        (bound.id_list.0 < bound.id_list.1).then_some(())?;
        let edges =
            segment.fences().unwrap_or(&Fences::default()).chunks(bound.id_list, &self.slots);
        let rows = (edges[edges.len() - 1] - edges[0]) as usize / ROW;
        let base = segment.length() + segment.layout().bytes();
        (rows * self.sparse <= bound.spread().min(segment.count()))
            .then(|| edges.into_iter().map(|edge| base + u64::from(edge)).collect())
    }

    /// Its rows in order, from the start of a `stretch` to the ordinal that comes with them.
    fn rows(&self, segment: &Segment, stretch: Range<usize>) -> Option<Poll<(Vec<Row>, usize)>> {
        if !segment.is_summarized() {
            (self.slots.clone().count() * self.sparse <= SLOTS).then_some(())?;
            let rows = segment.pick_recent(stretch.clone(), |Key { namespace, id }| {
                self.has(id) && *namespace == self.namespace
            });
            return Some(Poll::Ready((rows?, stretch.end)));
        }
        let edges = self.chunks(segment)?;
        let Poll::Ready(bytes) = segment.try_read(edges[0]..edges[edges.len() - 1]).ok()? else {
            return Some(Poll::Pending);
        };
        let mut rows = Vec::new();
        for edge in edges.windows(2) {
            let chunk = &bytes[(edge[0] - edges[0]) as usize..(edge[1] - edges[0]) as usize];
            let chunk = summary::unseal(chunk, segment.name.seed(edge[0]))?.as_chunks::<ROW>().0;
            let decoded = chunk.iter().filter_map(|row| {
                Some((u32::from_le_bytes(*row.first_chunk()?), Id(*row.last_chunk()?)))
            });
            rows.extend(decoded.filter(|(n, id)| *n as usize >= stretch.start && self.has(id)));
        }
        rows.sort_unstable_by_key(|(ordinal, _)| *ordinal);
        Some(Poll::Ready((rows, segment.count())))
    }
}

impl State {
    /// See [`Storage::try_slots`].
    pub fn list_slots(
        &self,
        (namespace, slots): (Namespace, &SlotSet),
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        let first = slots.first().map_or(0, usize::from);
        let last = (first..SLOTS).rfind(|it| slots.contains(*it)).unwrap_or(first);
        let wanted = Wanted { namespace, slots: first..=last, sparse: SPARSE_SLOTS };
        let mut all = Listing { entries: Vec::new(), next: from, is_last: false };
        for number in 0..LISTS_A_PAGE {
            let from =
                self.skip(all.next, |totals, ordinal| totals.bound(namespace)?.next(ordinal));
            match self.read_id_list(&wanted, from, limit - all.entries.len()) {
                Some(Poll::Ready(Listing { entries, next, is_last })) => {
                    all.entries.extend(entries);
                    (all.next, all.is_last) = (next, is_last);
                }
                _ if number > 0 => break,
                Some(Poll::Pending) => {
                    self.load_lists(&wanted, from);
                    return Ok(Poll::Pending);
                }
                None => return self.try_entries(&[(namespace, Ballot::ZERO)].into(), from, limit),
            }
            if all.is_last || 2 * all.entries.len() >= limit {
                break;
            }
        }
        Ok(Poll::Ready(all))
    }

    /// Has the kernel fetch a page's lists side by side.
    fn load_lists(&self, wanted: &Wanted, from: Position) {
        let segments = self.segments.read();
        let passed = segments.order.partition_point(|segment| segment.end() <= from);
        let next = Vec::from_iter(segments.order[passed..].iter().take(LISTS_A_PAGE).cloned());
        drop(segments);
        for segment in next {
            if let Some(edges) = wanted.chunks(&segment) {
                segment.load(edges[0]..edges[edges.len() - 1]);
            }
        }
    }

    /// Lists the `wanted` ids of one segment from `from` on, unless the feed must do that.
    pub fn read_id_list(
        &self,
        wanted: &Wanted,
        from: Position,
        limit: usize,
    ) -> Option<Poll<Listing>> {
        let (segment, stretch) = self.stretch(from, limit.saturating_mul(wanted.sparse)).ok()?;
        let Poll::Ready((rows, end)) = wanted.rows(&segment, stretch)? else {
            return Some(Poll::Pending);
        };
        let (namespace, first) = (wanted.namespace, segment.name.first);
        let mut rows = rows.into_iter();

        // No commit may come between the bits and the index, or a newer write would get this bound.
        let showing = self.showing.lock();
        let bound = segment.totals.lock().bound(namespace)?.ballot(segment.form());
        let live = segment.live.lock();
        let current = rows.by_ref().take(limit).filter(|(n, _)| !live.is_released(*n as usize));
        let (positions, keys): (Vec<_>, Vec<_>) =
            current.map(|(n, id)| (first + u64::from(n), Key { namespace, id })).unzip();
        drop(live);
        let mut fingerprints = Vec::with_capacity(keys.len());
        self.fingerprints(&keys, &mut fingerprints);
        drop(showing);
        // The feed has the true fingerprint of an unreadable record.
        (!fingerprints.contains(&Fingerprint::NO_ANSWER)).then_some(())?;
        let entry =
            |((key, position), fingerprint)| writes::Entry { key, fingerprint, bound, position };
        let entries = keys.into_iter().zip(positions).zip(fingerprints).map(entry);
        let entries = entries.filter(|it| it.fingerprint != Fingerprint::ABSENT).collect();
        let next = first + rows.next().map_or(end as u64, |(n, _)| n.into());
        // Read last, so that it covers whatever superseded the records that were left out.
        Some(Poll::Ready(Listing { entries, next, is_last: next == self.settled_end() }))
    }
}
