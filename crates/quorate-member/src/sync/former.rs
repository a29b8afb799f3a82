//! The groups that once held a replica's slots.
//!
//! A group's last horizon may reach just one of its successors. The others can take that one's certificate only if
//! they know who the group was. So a map that ends a layout stays for a while, as a fact that every merge brings.

use crate::Replica;
use crate::facts::Unlearned;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::formats::horizon::Scope;
use quorate_protocol::map::{Epoch, Layout, Map, MapBody, Phase, SignedMap, SlotSet};
use quorate_protocol::storage::Storage;

/// For so many epochs a map is kept, and the keys of its groups are believed.
const KEPT_EPOCHS: Epoch = 64;

/// The layouts whose groups have voted by the time of this map.
fn served(map: &MapBody) -> impl Iterator<Item = &Layout> {
    map.layouts().take(if matches!(map.phase, Phase::Copying { .. }) { 1 } else { 2 })
}

/// Each of those groups, with all its slots.
fn scopes(map: &MapBody) -> impl Iterator<Item = Scope> {
    served(map).flat_map(move |layout| {
        let slots = |group| SlotSet::from_fn(|slot| layout.slots[slot] == group);
        layout.groups.keys().map(move |&group| Scope::of(map, layout, group, slots(group)))
    })
}

impl<S: Storage> Replica<S> {
    fn is_recent(&self, map: &MapBody) -> bool {
        map.epoch() + KEPT_EPOCHS >= self.next.map.epoch()
    }

    pub(crate) fn learn_former_map(&mut self, signed: SignedMap) -> Result<(), Unlearned> {
        let (is_recent, fact) = (self.is_recent(&signed.body), Fact::FormerMap(signed));
        if is_recent && !self.facts.contains_key(&fact.topic()) {
            self.verifier.fact(&self.next.map, &fact).then_some(()).ok_or(Unlearned::Forged)?;
            self.keep(fact);
            self.share_former_groups();
        }
        Ok(())
    }

    /// Keeps the map that a staged one replaces, if that shows less, and drops those that have become too old.
    pub(super) fn keep_former_map(&mut self, old: &Map) {
        let expired = self.facts.former_maps().filter(|it| !self.is_recent(it));
        for digest in Vec::from_iter(expired.map(MapBody::digest)) {
            self.drop_fact(Topic::FormerMap(digest));
        }
        if served(old).any(|layout| served(&self.next.map).all(|it| it != layout)) {
            self.learn_former_map(old.signed().clone()).expect("it has checked its own map");
        }
    }

    pub(super) fn share_former_groups(&mut self) {
        let maps = self.facts.former_maps().chain([&*self.state.map]);
        let all = Vec::from_iter(maps.flat_map(scopes));
        self.sets.each.iter_mut().for_each(|set| set.passes.set_former_groups(&all));
    }
}
