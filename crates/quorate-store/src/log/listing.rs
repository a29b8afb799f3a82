//! Lists one namespace's ids, at a cost that follows its size.
//!
//! A namespace that is spread thinly over a segment would have to be picked out of all its summary.
//! So the summary is followed by an *id list* for each such namespace: the ordinal and id of each of
//! its records, under one checksum. Other namespaces are listed from the feed.

use std::task::Poll;

use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::storage::writes::{self, Listing};
use quorate_protocol::storage::{Position, Storage};

use super::state::State;
use super::summary::{self, Entry, Totals};

/// A namespace gets a list if the feed would take this many entries to give one of its ids. That is
/// about a page of the disk.
const SPARSE: usize = 64;
/// An ordinal and an id.
const ROW: usize = 20;

/// Gathers a segment's id lists while its summary is written.
pub struct IdLists {
    /// For each of the segment's bounds, its rows, unless they are too many.
    rows: Vec<Option<Vec<u8>>>,
    /// How many entries the segment has.
    count: usize,
}

impl IdLists {
    pub fn new(totals: &Totals, count: usize) -> Self {
        let is_shared = totals.bounds.len() > 1;
        Self { rows: vec![is_shared.then(Vec::new); totals.bounds.len()], count }
    }

    /// Takes in `entries`, the first of which has the ordinal `first`.
    pub fn extend(&mut self, totals: &Totals, first: usize, entries: &[Entry]) {
        for (ordinal, entry) in (first as u32..).zip(entries).filter(|(_, entry)| !entry.is_hole) {
            let at = totals.find(entry.key.namespace).expect("a summary bounds its namespaces");
            if let Some(rows) = &mut self.rows[at] {
                rows.extend(ordinal.to_le_bytes().iter().chain(&entry.key.id.0));
                let spread = totals.bounds[at].spread().min(self.count);
                self.rows[at].take_if(|rows| rows.len() / ROW * SPARSE > spread);
            }
        }
    }

    /// Encodes the lists, which go at `offset`, and notes in `totals` where each is.
    pub fn finish(self, totals: &mut Totals, offset: u64, seed: impl Fn(u64) -> u64) -> Vec<u8> {
        let mut out = Vec::new();
        for (bound, rows) in totals.bounds.iter_mut().zip(self.rows) {
            let start = out.len();
            if let Some(rows) = rows {
                out.extend(rows);
                summary::seal(&mut out, start, seed(offset + start as u64));
            }
            bound.id_list = (start as u32, out.len() as u32);
        }
        out
    }
}

impl State {
    /// Lists all of a namespace from `from` on, unless there is no sound list for that place.
    pub fn read_id_list(
        &self,
        &namespace: &Namespace,
        from: Position,
        limit: usize,
    ) -> Option<Poll<Listing>> {
        let (segment, stretch) = self.stretch(from, 1).ok()?;
        let range = segment.totals.lock().bound(namespace)?;
        let ((start, end), bound) = (range.id_list, range.ballot(segment.layout().form));
        (start < end).then_some(())?;
        let base = segment.length() + segment.layout().bytes();
        let (start, end) = (base + u64::from(start), base + u64::from(end));
        let Poll::Ready(bytes) = segment.try_read(start..end).ok()? else {
            return Some(Poll::Pending);
        };
        let rows = summary::unseal(&bytes, segment.name.seed(start))?.as_chunks::<ROW>().0;
        let rows = rows.iter().filter_map(|row| {
            Some((u32::from_le_bytes(*row.first_chunk()?) as usize, Id(*row.last_chunk()?)))
        });
        let mut rows = rows.skip_while(|(ordinal, _)| *ordinal < stretch.start);

        // No commit may come between the bits and the index, or a newer write would get this bound.
        let (showing, live) = (self.showing.lock(), segment.live.lock());
        let current = rows.by_ref().take(limit).filter(|(ordinal, _)| !live.is_released(*ordinal));
        let (positions, keys): (Vec<_>, Vec<_>) =
            current.map(|(n, id)| (segment.name.first + n as u64, Key { namespace, id })).unzip();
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
        let next = rows.next().map_or(segment.end(), |(n, _)| segment.name.first + n as u64);
        // Read last, so that it covers whatever superseded the records that were left out.
        Some(Poll::Ready(Listing { entries, next, is_last: next == self.settled_end() }))
    }
}
