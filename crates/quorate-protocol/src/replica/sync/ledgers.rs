//! The ledgers of each set of slots, and those that follow from them when sets are split or joined.

use std::collections::BTreeMap;

use crate::formats::horizon::Certificates;
use crate::formats::ledger::Ledger;
use crate::incarnation::Condition;
use crate::map::SlotSet;
use crate::record::Namespace;

/// What a disk holds for one set of slots.
pub(crate) struct StoredSet {
    pub(crate) slots: SlotSet,
    pub(crate) ledgers: BTreeMap<Namespace, (Ledger, Certificates)>,
}

/// A namespace's ledger for `slots`, unless no set that overlaps them has one.
pub(super) fn derive(
    sets: &[StoredSet],
    slots: &SlotSet,
    namespace: &Namespace,
) -> Option<(Ledger, Certificates)> {
    let overlapping = sets.iter().filter(|set| set.slots.intersection(slots).count() > 0);
    let mut parts = overlapping.filter_map(|set| Some((&set.slots, set.ledgers.get(namespace)?)));
    let (covered, first) = parts.next()?;
    let (mut covered, (mut ledger, certificates)) = (covered.clone(), first.clone());
    for (more, (other, _)) in parts {
        (covered, ledger) = (covered.union(more), ledger.join(other));
    }
    if !covered.covers(slots) {
        ledger = ledger.join(&Ledger::new(Condition::Lost));
    }
    Some((ledger, certificates))
}
