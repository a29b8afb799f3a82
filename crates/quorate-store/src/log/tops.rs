//! Reads of tops. A record of an earlier release is one of them, in the lower of the two forms.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;

use quorate_protocol::formats::ballot::{Ballot, Form, Rank};
use quorate_protocol::formats::batch::{MAX_ITEMS, SignedWrite};
use quorate_protocol::formats::bounds;
use quorate_protocol::record::{Fingerprint, Key, Namespace};
use quorate_protocol::storage::writes::{Entry, Listing, WriteStore};
use quorate_protocol::storage::{Damaged, Position};

use super::index::Location;
use super::listing::Wanted;
use super::segment::{self, Segment};
use super::state::{State, transpose};
use super::summary::{self, Totals};

type OpenTop = (Key, Rank, bounds::State);

/// A segment's open tops by their ordinals, and how much of it had been freed when they were listed.
pub struct Listed {
    segment: Arc<Segment>,
    open: BTreeMap<usize, bounds::State>,
    freed: u32,
}

/// At or above the ballot of each record of `namespace` in a segment, if that has this form or a lower one.
fn highest(totals: &Totals, namespace: Namespace, form: Form) -> Ballot {
    totals.bound(namespace).expect("a summary bounds its namespaces").ballot(form)
}

/// The tightest bound on a record's ballot that its entry and its segment give.
fn bound(totals: &Totals, entry: &summary::Entry) -> Ballot {
    let highest = |form| highest(totals, entry.key.namespace, form);
    entry.outline.map_or_else(|| highest(Form::Record), |it| it.highest().min(highest(Form::Write)))
}

impl State {
    /// The position of each of these writes that is its key's top.
    ///
    /// A batch's writes change their states together, and were logged together. So only the first needs the index.
    pub fn positions(&self, writes: &[(Key, Fingerprint)]) -> Vec<Option<Position>> {
        let mut positions = Vec::with_capacity(writes.len());
        while let [(key, fingerprint), later @ ..] = &writes[positions.len()..] {
            let top = self.entry(key).filter(|it| it.fingerprint == *fingerprint);
            positions.push(top.map(|it| it.position));
            if let Some(Ok((segment, rest))) =
                top.map(|it| self.stretch(it.position + 1, MAX_ITEMS))
            {
                let found = |ordinal| positions.push(Some(segment.name.first + ordinal as u64));
                segment.match_recent(rest, later, found);
            }
        }
        positions
    }

    /// Compaction may be under way, so all are listed at one moment.
    pub(super) fn list_open(&self) -> Vec<Listed> {
        let (_showing, segments, marks) =
            (self.showing.lock(), self.segments.read(), self.marks.lock());
        Vec::from_iter(segments.order.iter().map(|segment| {
            let (first, freed, live) = (segment.name.first, segment.freed(), segment.live.lock());
            let open = marks.open(first..segment.end()).map(|(at, it)| ((at - first) as usize, it));
            let open = open.filter(|(ordinal, _)| !live.is_released(*ordinal)).collect();
            Listed { segment: segment.clone(), open, freed }
        }))
    }

    /// Reads the `listed` tops. It lists them again if compaction has freed the space of one meanwhile.
    pub(super) fn read_listed(&self, mut listed: Vec<Listed>) -> Result<Vec<OpenTop>, Damaged> {
        loop {
            let mut tops = Vec::new();
            let read = listed.iter().try_for_each(|Listed { segment, open, freed }| {
                let read = self.read_open(segment, open, &mut tops);
                read.map_err(|cause| (segment.freed() == *freed).then_some(cause))
            });
            match read {
                Ok(()) => return Ok(tops),
                Err(Some(damage)) => return Err(damage),
                Err(None) => listed = self.list_open(),
            }
        }
    }

    /// Reads the ballots of a segment's `open` tops, which are given by their ordinals, in order.
    fn read_open(
        &self,
        segment: &Segment,
        open: &BTreeMap<usize, bounds::State>,
        out: &mut Vec<OpenTop>,
    ) -> Result<(), Damaged> {
        let mut buffer = Vec::new();
        for page in segment.pages().filter(|page| open.range(page.clone()).next().is_some()) {
            // One that has been moved since it was listed is a hole, and can be read until its space is freed.
            let mut entries = Vec::from_iter(page.clone().zip(segment.entries(page)?));
            let retention = self.rules.retention();
            entries.retain(|(ordinal, entry)| {
                open.contains_key(ordinal)
                    && !retention.drops(entry, segment.name.first + *ordinal as u64)
            });
            drop(retention);
            for run in segment::runs(&entries) {
                let mut reader = segment.read_run(run, segment.length(), &mut buffer)?;
                for &(ordinal, summary::Entry { key, fingerprint, offset, .. }) in run {
                    let ballot = (reader.value(&key, offset).map(|(header, _)| header.ballot))
                        .or_else(|| reader.guess_ballot(&key, offset, fingerprint))
                        .ok_or_else(|| segment.bad_checksum(offset.into()))?;
                    out.push((key, Rank { ballot, fingerprint }, open[&ordinal]));
                }
            }
        }
        Ok(())
    }
}

impl WriteStore for State {
    fn entry(&self, key: &Key) -> Option<Entry> {
        loop {
            let segments = self.segments.read();
            let (fingerprint, location) = self.find_in(&segments, key)?;
            let position = segments.position(location);
            let totals = segments.at(location).totals.lock();
            let bound = highest(&totals, key.namespace, totals.form);
            drop(totals);
            drop(segments);
            let fingerprint = match fingerprint {
                Fingerprint::NO_ANSWER => self.unreadable.fingerprint(key, location),
                readable => Some(readable),
            };
            // Otherwise the unreadable record has just been replaced.
            if let Some(fingerprint) = fingerprint {
                return Some(Entry { key: *key, fingerprint, bound, position });
            }
        }
    }

    fn entries(&self, keys: &[Key]) -> Vec<Option<Entry>> {
        let (segments, was_sweeping) = (self.segments.read(), self.rules.is_sweeping());
        let (mut found, mut entries) = (Vec::new(), Vec::with_capacity(keys.len()));
        self.index.get_all(keys, &mut found, |it| it);
        let place = |it: &Option<(_, Location)>| it.map(|it| it.1.place());
        for run in found.chunk_by(|a, b| place(a) == place(b)) {
            let Some(segment) = run[0].map(|it| segments.at(it.1)) else {
                entries.extend(run.iter().map(|_| None));
                continue;
            };
            let (first, live) = (entries.len(), segment.live.lock());
            entries.extend(run.iter().flatten().zip(&keys[first..]).map(
                |(&(fingerprint, at), &key)| {
                    let position = segment.name.first + live.ordinal(at) as u64;
                    Some(Entry { key, fingerprint, bound: Ballot::MAX, position })
                },
            ));
            drop(live);
            let totals = segment.totals.lock();
            for entry in entries[first..].iter_mut().flatten() {
                entry.bound = highest(&totals, entry.key.namespace, totals.form);
            }
        }
        drop(segments);
        // The commit that brings a rule may bring records that the rule drops.
        let is_sweeping = was_sweeping || self.rules.is_sweeping();
        for entry in &mut entries {
            if let Some(Entry { key, fingerprint, .. }) = *entry
                && (fingerprint == Fingerprint::NO_ANSWER || is_sweeping)
            {
                *entry = self.entry(&key);
            }
        }
        entries
    }

    fn prefetch(&self, keys: &[Key]) {
        if keys.len() > 1 {
            self.index.prefetch(keys);
        }
    }

    fn try_write(&self, key: &Key) -> Result<Poll<Option<SignedWrite>>, Damaged> {
        self.read(key, |segment, at, _| segment.try_record(key, at)).map(transpose)
    }

    fn try_rank(&self, key: &Key) -> Result<Poll<Option<Rank>>, Damaged> {
        let rank = |segment: &Segment, at, fingerprint| {
            Ok(segment.try_value(key, at)?.map(|it| Rank { ballot: it.header.ballot, fingerprint }))
        };
        self.read(key, rank).map(transpose)
    }

    fn read_ahead(&self, keys: &[Key], bytes: u64) -> Vec<Option<SignedWrite>> {
        self.load(keys, bytes)
    }

    fn try_entries(
        &self,
        wanted: &BTreeMap<Namespace, Ballot>,
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        let is_wanted = |namespace, bound| wanted.get(&namespace).is_some_and(|it| bound >= *it);
        let from = self.skip(from, |totals, ordinal| {
            let bounds = totals.bounds.iter();
            let bounds = bounds.filter(|it| is_wanted(it.namespace, it.ballot(totals.form)));
            bounds.filter_map(|bound| bound.next(ordinal)).min()
        });
        // An id list has no ballots.
        if let (1, Some((namespace, &Ballot::ZERO))) = (wanted.len(), wanted.first_key_value())
            && let Some(listing) = self.read_id_list(&Wanted::all_of(*namespace), from, limit)
        {
            return Ok(listing);
        }
        let (segment, range) = match self.stretch(from, limit) {
            Ok(stretch) => stretch,
            Err(next) => {
                let listing = Listing { entries: Vec::new(), next, is_last: true };
                return Ok(Poll::Ready(listing));
            }
        };
        let (first, is_sweeping) = (segment.name.first, self.rules.is_sweeping());
        let Poll::Ready(listed) = segment.try_entries(range.clone())? else {
            return Ok(Poll::Pending);
        };
        let totals = segment.totals.lock();
        let current = (first + range.start as u64..).zip(&listed).filter(|(_, it)| !it.is_hole);
        let mut entries = Vec::from_iter(current.map(|(position, it)| Entry {
            key: it.key,
            fingerprint: it.fingerprint,
            bound: bound(&totals, it),
            position,
        }));
        drop(totals);
        let is_hidden =
            |it: &Entry| is_sweeping && self.rules.retention().hides(&it.key, it.position);
        entries.retain(|it| is_wanted(it.key.namespace, it.bound) && !is_hidden(it));
        // The end is read last, so that it covers whatever superseded the entries that were left out.
        let next = first + range.end as u64;
        Ok(Poll::Ready(Listing { entries, next, is_last: next == self.settled_end() }))
    }

    fn is_empty(&self, namespace: &Namespace) -> bool {
        !self.namespaces.has_account(namespace)
    }

    fn unreadable_tops(&self) -> Vec<Key> {
        self.unreadable_records().into_iter().map(|(key, ..)| key).collect()
    }

    fn open_tops(&self) -> Result<Vec<OpenTop>, Damaged> {
        self.read_listed(self.list_open())
    }
}
