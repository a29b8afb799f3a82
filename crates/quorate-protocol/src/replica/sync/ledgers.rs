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
    let part = |set: &StoredSet| Some(set.slots.intersection(slots)).filter(|it| it.count() > 0);
    let parts = sets.iter().filter_map(|set| Some((part(set)?, set.ledgers.get(namespace)?)));
    let (_, (_, certificates)) = parts.clone().next()?;
    let rest = parts.clone().fold(slots.clone(), |rest, (slots, _)| rest.without(&slots));
    let lost = Ledger::new(Condition::Lost);
    let lost = (rest.count() > 0).then_some((rest, &lost));
    let all = Vec::from_iter(parts.map(|(slots, (ledger, _))| (slots, ledger)).chain(lost));
    Some((Ledger::of_parts(&all), certificates.clone()))
}
