//! Takes back, before the functions run, the turns that an attempt's first round has left.
//!
//! A key without its turn is prepared again when it is locked, and any write in between fails the attempt.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use super::keys::{Keeping, Key, Keys};
use super::{Halt, Owner};
use crate::composite::held;
use crate::composite::transaction::scheduler::MAX_MERGED_KEYS;
use crate::transactions::version::Stamp;
use quorate_protocol::record::Id;

impl Key {
    fn bytes(&self) -> usize {
        self.found().version.content.as_ref().map_or(0, |content| content.bytes.len())
    }
}

impl Owner {
    /// Prepares all of its keys again if they fit the window together, and otherwise the busy ones.
    pub(super) async fn regain_turns(&mut self, busy: BTreeSet<Id>) -> Result<(), Halt> {
        let chosen = self.choose(busy);
        if chosen.keys().all(|id| self.keys()[id].has_turn() == Some(true)) {
            return Ok(());
        }
        {
            let Keys { all, held, .. } = &mut *self.turns.keys_mut();
            held.clear();
            for key in all {
                key.found.take_if(|_| chosen.contains_key(&key.id));
                // Rivals that kept turns of one ballot while they asked at another would wait for each other.
                key.leave(&self.handle);
                let Some(found) = &key.found else { continue };
                held.add(&found.version, self.handle.now().wall).map_err(Halt::TooLarge)?;
            }
        }
        let places = chosen.iter().map(|(id, &keeping)| (self.keys().place(id), keeping));
        self.unless_stalled(pin!(self.past_rivals(pin!(self.turns.find(places)), || true))).await
    }

    /// The prepared keys that have changed since a member's first attempt.
    pub(super) fn busy_keys(&mut self) -> BTreeSet<Id> {
        let (mut busy, keys) = (BTreeSet::new(), self.turns.keys());
        for claim in self.members.iter_mut().flat_map(|(member, _)| &mut member.claims) {
            let found = keys[&claim.id].found.as_ref().filter(|it| it.prepare.is_some());
            let Some(stamp) = found.map(|found| found.version.stamp) else { continue };
            match (*claim.first_found.get_or_insert(stamp), stamp) {
                (Stamp::Missing(_), Stamp::Missing(_)) => {}
                (first, _) => busy.extend((first != stamp).then_some(claim.id)),
            }
        }
        busy
    }

    fn choose(&self, busy: BTreeSet<Id>) -> BTreeMap<Id, Keeping> {
        let keys = self.keys();
        let prepared =
            || keys.iter().filter(|key| key.has_turn().is_some()).map(|key| (&key.id, key));
        let mut counts = BTreeMap::<_, usize>::new();
        prepared().for_each(|(id, _)| *counts.entry(self.handle.group_of(id)).or_default() += 1);
        let has_room = |id| !self.handle.is_congested(id, counts[&self.handle.group_of(id)]);
        let all_fit = (prepared().count() <= MAX_MERGED_KEYS || !busy.is_empty())
            && prepared().map(|(_, key)| key.bytes()).sum::<usize>() <= held::WAVE_BYTES
            && prepared().all(|(id, _)| has_room(id));
        let others = prepared().filter(|_| all_fit).map(|(id, _)| (*id, Keeping::UnlessCongested));
        let mut chosen = BTreeMap::from_iter(others);
        chosen.extend(busy.into_iter().map(|id| (id, Keeping::Always)));
        chosen
    }
}
