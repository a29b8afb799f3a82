//! Finds a key among an attempt's, which it does about ten times for each.

use smallvec::SmallVec;

use quorate_protocol::record::Id;

/// A search among so many ids reads one or two cache lines.
const FEW: usize = 8;

/// Ids in order. They are hashes, so an id's first bytes say about where it is.
#[derive(Clone, Debug)]
pub(crate) struct SortedIds {
    ids: SmallVec<[Id; FEW]>,
    /// Unless they are few, the ids are split by their first bytes into as many equal ranges. This has the place at
    /// which each begins, and then their number.
    starts: Vec<u32>,
}

fn range_of(id: &Id, ranges: usize) -> usize {
    let first = u32::from_be_bytes(*id.0.first_chunk().expect("an id is longer"));
    ((u64::from(first) * ranges as u64) >> u32::BITS) as usize
}

impl FromIterator<Id> for SortedIds {
    fn from_iter<I: IntoIterator<Item = Id>>(ids: I) -> Self {
        let (ids, mut starts) = (SmallVec::from_iter(ids), Vec::new());
        debug_assert!(ids.is_sorted());
        if ids.len() > FEW {
            starts.resize(ids.len() + 1, 0);
            ids.iter().for_each(|id| starts[range_of(id, ids.len()) + 1] += 1);
            (1..starts.len()).for_each(|range| starts[range] += starts[range - 1]);
        }
        Self { ids, starts }
    }
}

impl SortedIds {
    pub(crate) fn len(&self) -> usize {
        self.ids.len()
    }

    pub(crate) fn place(&self, id: &Id) -> Option<usize> {
        let (start, end) = match self.starts.get(range_of(id, self.len())..) {
            Some(&[start, end, ..]) => (start as usize, end as usize),
            _ => (0, self.len()),
        };
        self.ids[start..end].binary_search(id).ok().map(|place| start + place)
    }
}

#[test]
fn it_agrees_with_a_binary_search_however_the_ids_are_spread() {
    let spreads: [fn(u128) -> u128; 3] =
        [|n| n, |n| !n, |n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)];
    for (spread, count) in spreads.into_iter().flat_map(|it| [0, 1, 8, 9, 1000].map(|n| (it, n))) {
        let id = |n| Id(spread(n).to_be_bytes());
        let mut ids = Vec::from_iter((0..count).map(id));
        ids.sort_unstable();
        let sorted = SortedIds::from_iter(ids.clone());
        for id in (0..2 * count + 1).map(id) {
            assert_eq!(sorted.place(&id), ids.binary_search(&id).ok());
        }
    }
}
