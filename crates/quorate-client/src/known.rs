//! Lets a job that has just written many keys check them from the members' lists, with no gets.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ahash::RandomState;
use quorate_engine::listing::{Census, Page, Witnesses};
use quorate_protocol::map::{SLOTS, SlotSet};
use quorate_protocol::record::{Fingerprint, Id};

use crate::roll::secret_hasher;
use crate::sorted::Table;

/// Saved writes. [A scan](crate::Scan::without) leaves out the keys that still hold them, and counts those.
#[derive(Clone)]
pub struct Known {
    writes: Arc<Table<Fingerprint>>,
    confirmed: Arc<AtomicU64>,
}

impl Known {
    pub(crate) fn new(writes: Table<Fingerprint>) -> Self {
        Self { writes: writes.into(), confirmed: Arc::default() }
    }

    /// The same, with a count of its own.
    pub(crate) fn anew(&self) -> Self {
        Self { confirmed: Arc::default(), ..self.clone() }
    }

    pub(crate) fn confirmed(&self) -> u64 {
        self.confirmed.load(Relaxed)
    }
}

/// What the members have listed for the known writes of some slots.
pub(crate) struct Tally<'a> {
    known: &'a Known,
    rows: HashMap<Id, Row, RandomState>,
    /// The members that have sent a page.
    begun: Witnesses,
}

struct Row {
    fingerprint: Fingerprint,
    /// The members that have listed its id, and those of them that confirm nothing.
    witnesses: Witnesses,
    others: Witnesses,
}

impl<'a> Tally<'a> {
    pub(crate) fn new(known: &'a Known, slots: &SlotSet) -> io::Result<Self> {
        let mut rows = HashMap::with_hasher(secret_hasher());
        for slot in (0..SLOTS).filter(|slot| slots.contains(*slot)) {
            let row = |(id, fingerprint)| (id, Row { fingerprint, witnesses: 0, others: 0 });
            rows.extend(known.writes.slot(slot)?.into_iter().map(row));
        }
        Ok(Self { known, rows, begun: 0 })
    }

    pub(crate) fn len(&self) -> usize {
        self.rows.len()
    }

    /// Takes the known ids out of a page.
    pub(crate) fn take_from(
        &mut self,
        Page { member, ids, fingerprints, is_first, .. }: &mut Page,
    ) {
        if *is_first && self.begun & *member != 0 {
            self.rows.values_mut().for_each(|row| row.others |= row.witnesses & *member);
        }
        self.begun |= *member;
        let mut fingerprints = fingerprints.iter();
        ids.retain(|id| {
            let fingerprint = fingerprints.next();
            let Some(row) = self.rows.get_mut(id) else { return true };
            row.witnesses |= *member;
            row.others |= if fingerprint == Some(&row.fingerprint) { 0 } else { *member };
            false
        });
    }

    /// Counts the writes that are confirmed, and gives the other ids with those who listed them.
    pub(crate) fn finish(
        mut self,
        census: &Census,
    ) -> impl Iterator<Item = (Id, Witnesses)> + use<> {
        let all = self.rows.len();
        self.rows.retain(|_, row| !census.confirms(row.witnesses & !row.others));
        self.known.confirmed.fetch_add((all - self.rows.len()) as u64, Relaxed);
        self.rows.into_iter().map(|(id, row)| (id, row.witnesses))
    }
}
