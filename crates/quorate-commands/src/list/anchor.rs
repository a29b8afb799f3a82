//! The record that accounts for a long list's pages.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::BorshDeserialize;
use quorate_protocol::crypto::encode;
use rangemap::RangeSet;

use super::{Edition, List, PageId};

/// Names some pages, and every key whose list may use them. The transaction that writes a page, or gives
/// a list to another key, also changes the anchor. So a page that no owner uses will never be used again,
/// however its list ended.
#[derive(Clone, Default)]
pub struct Anchor {
    /// The names of those keys.
    pub owners: BTreeSet<Vec<u8>>,
    /// The numbers that each series has ever had, while it has a page left.
    used: BTreeMap<u64, Range<i64>>,
    /// The last spill of each of those, unless 0.4.0 made it.
    editions: BTreeMap<u64, Edition>,
    /// The series and numbers of the pages that may exist.
    stored: RangeSet<(u64, i64)>,
}

fn only(PageId { series, number, .. }: PageId) -> Range<(u64, i64)> {
    (series, number)..(series, number + 1)
}

impl Anchor {
    /// Returns `None` if it is damaged.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let (owners, used, stored): (_, _, Vec<(u64, Range<i64>)>) =
            BorshDeserialize::deserialize(&mut bytes).ok()?;
        // That of 0.4.0 ends here.
        let editions =
            if bytes.is_empty() { BTreeMap::new() } else { borsh::from_slice(bytes).ok()? };
        let stored = stored.into_iter().filter(|(_, numbers)| !numbers.is_empty());
        let stored = stored.map(|(series, it)| (series, it.start)..(series, it.end)).collect();
        Some(Self { owners, used, editions, stored })
    }

    /// Its stored form, which is kept for ever.
    pub fn encode(&self) -> Vec<u8> {
        let stored =
            Vec::from_iter(self.stored.iter().map(|it| (it.start.0, it.start.1..it.end.1)));
        encode(&(&self.owners, &self.used, stored, &self.editions))
    }

    /// What a list's anchor most likely says of its series.
    pub fn presumed(list: &List) -> Self {
        Self {
            used: list.runs().map(|run| (run.series, run.numbers())).collect(),
            editions: list.runs().map(|run| (run.series, run.edition)).collect(),
            ..Self::default()
        }
    }

    /// Whether it has neither owners nor pages, and so can be deleted.
    pub fn is_empty(&self) -> bool {
        self.owners.is_empty() && self.stored.is_empty()
    }

    /// Its pages that none of these lists uses.
    pub fn unused<'a>(
        &self,
        slot: u32,
        lists: impl IntoIterator<Item = &'a List>,
    ) -> Box<dyn Iterator<Item = PageId> + Send> {
        let mut unused = self.stored.clone();
        for run in lists.into_iter().flat_map(List::runs) {
            unused.remove((run.series, run.numbers().start)..(run.series, run.numbers().end));
        }
        Box::new(unused.into_iter().flat_map(move |Range { start: (series, first), end }| {
            (first..end.1).map(move |number| PageId { slot, series, number })
        }))
    }

    /// Notes that pages have been deleted.
    pub fn forget(&mut self, pages: &[PageId]) {
        pages.iter().for_each(|page| self.stored.remove(only(*page)));
        self.used.retain(|&it, _| self.stored.overlaps(&((it, i64::MIN)..(it, i64::MAX))));
        self.editions.retain(|series, _| self.used.contains_key(series));
    }

    /// Whether a page would extend its series, with a number that no page has had, right `after` that spill.
    pub(super) fn is_next(&self, page: PageId, after: Edition) -> bool {
        let is_next = |used: &Range<i64>| page.number == used.end || page.number + 1 == used.start;
        let last = self.editions.get(&page.series).copied().unwrap_or_default();
        last == after && self.used.get(&page.series).is_some_and(is_next)
    }

    /// The first series from a random number on that it does not have.
    pub(super) fn new_series(&self, mut seed: u64) -> u64 {
        while self.used.contains_key(&seed) {
            seed = seed.wrapping_add(1);
        }
        seed
    }

    pub(super) fn add(&mut self, page: PageId, edition: Edition) {
        self.editions.insert(page.series, edition);
        let used = self.used.entry(page.series).or_insert(page.number..page.number);
        *used = used.start.min(page.number)..used.end.max(page.number + 1);
        self.stored.insert(only(page));
    }
}
