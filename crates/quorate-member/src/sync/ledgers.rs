//! The ledgers of each set of slots, and those that follow from them when sets are split or joined.

use std::collections::BTreeMap;

use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::horizon::{Certificates, Endorsement, HorizonCertificate, Scope};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{MapBody, SlotSet};
use quorate_protocol::record::Namespace;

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
    parts.clone().next()?;
    let certificates = parts.clone().flat_map(|(_, (_, own))| own.0.clone()).collect();
    let rest = parts.clone().fold(slots.clone(), |rest, (slots, _)| rest.without(&slots));
    let lost = Ledger::new(Condition::Lost);
    let lost = (rest.count() > 0).then_some((rest, &lost));
    let all = Vec::from_iter(parts.map(|(slots, (ledger, _))| (slots, ledger)).chain(lost));
    Some((Ledger::of_parts(&all), Certificates(certificates)))
}

/// What 0.4.0 stored in place of [`Certificates`]. It named each scope only by its digest.
pub(crate) type UnscopedCertificates = [Option<Vec<(u16, Signed<Endorsement>)>>; 3];

/// Keeps those whose scopes are in the map of the same disk. The ledger keeps its horizon either way.
pub(crate) fn add_scopes(old: UnscopedCertificates, map: &MapBody, set: &SlotSet) -> Certificates {
    let mut scopes = Vec::new();
    for layout in map.layouts() {
        let group = layout.slots[usize::from(set.first().expect("no set is empty"))];
        let all = SlotSet::from_fn(|slot| layout.slots[slot] == group);
        scopes.extend([all, set.clone()].map(|slots| Scope::of(map, layout, group, slots)));
    }
    let with_scope = |endorsements: Vec<(u16, Signed<Endorsement>)>| {
        let digest = endorsements.first()?.1.body.scope;
        let scope = scopes.iter().find(|it| it.digest() == digest)?.clone();
        Some(HorizonCertificate { scope, endorsements })
    };
    Certificates(old.into_iter().flatten().filter_map(with_scope).collect())
}
