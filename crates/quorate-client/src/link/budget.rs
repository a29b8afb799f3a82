//! The bytes of a client's operations in flight, and each group's share of them.

use std::collections::BTreeMap;

use quorate_protocol::map::{GroupId, Map};
use quorate_protocol::record::Id;

/// One of several groups may hold this many bytes for each that is free, so a group that stalls never
/// takes the last from the others.
const HELD_PER_FREE_BYTE: usize = 8;

/// Operations of over this size leave the last sixteenth to smaller ones.
const SMALL: usize = 64 << 10;

/// What an operation holds until it ends.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    group: GroupId,
    bytes: usize,
}

pub(super) struct Budget {
    pub(super) map: Map,
    most: usize,
    held: usize,
    by_group: BTreeMap<GroupId, usize>,
}

impl Budget {
    pub(super) fn new(map: Map, most: usize) -> Self {
        Self { map, most, held: 0, by_group: BTreeMap::new() }
    }

    /// Takes `bytes` for an operation on `id`, if there is room or it is a step of work that `has_begun`.
    pub(super) fn charge(&mut self, id: &Id, bytes: usize, has_begun: bool) -> Option<Charge> {
        let (layout, free) = (&self.map.layout, self.most.saturating_sub(self.held));
        let group = layout.group_of(id);
        let own = self.by_group.entry(group).or_default();
        let is_greedy = layout.groups.len() > 1 && *own > free.saturating_mul(HELD_PER_FREE_BYTE);
        let kept = if bytes > SMALL { self.most / 16 } else { 0 };
        (has_begun || free > kept && !is_greedy).then(|| {
            *own += bytes;
            self.held += bytes;
            Charge { group, bytes }
        })
    }

    pub(super) fn refund(&mut self, Charge { group, bytes }: Charge) {
        self.held -= bytes;
        self.by_group.entry(group).and_modify(|own| *own -= bytes);
    }
}
