//! Gives each duty its passes, and opens and closes their namespaces.
//!
//! A set whose slots change is made anew from what is on disk, as after a restart. Nothing has been said about
//! what it had staged, so that is dropped.

use std::collections::BTreeMap;

use rand::RngExt;

use super::duties::{Duty, Role, duties};
use super::ledgers::{StoredSet, derive};
use super::sets::Set;
use crate::Replica;
use crate::acceptor::Top;
use crate::pass::{Host, Passes, Start, Stored};
use crate::state::Name;
use quorate_protocol::credential::Holder;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::record::{Id, Namespace};
use quorate_protocol::storage::{Damaged, Storage};
use quorate_protocol::wire::Refusal;

/// The tops that are not final, by namespace.
type OpenTops = BTreeMap<Namespace, Vec<(Id, Top)>>;

impl<S: Storage> Replica<S> {
    /// Makes the sets fit the state in effect. No commit may be in flight.
    pub(super) fn rearrange(&mut self) -> Result<(), Damaged> {
        let (mut wanted, mut ended, mut ceilings) = (duties(&self.state), Vec::new(), Vec::new());
        for mut set in std::mem::take(&mut self.sets.each) {
            let namespaces = self.sets.namespaces.iter();
            ceilings.extend(namespaces.filter_map(|it| set.passes.signed_ceiling(it).cloned()));
            let essence = |it: &Duty| {
                let donors = (it.role == Role::Heir).then_some(it.id);
                (it.node, it.slots().clone(), it.role == Role::Donor, donors)
            };
            let is_same = |it: &Duty| essence(it) == essence(&set.duty);
            match wanted.iter().position(is_same) {
                Some(same) => {
                    set.reassign(wanted.remove(same));
                    self.sets.each.push(set);
                }
                None => ended.push(self.dismiss(set)),
            }
        }
        self.replace_sets(&ended, wanted, false)?;
        // A writer sends each ceiling once.
        for set in self.sets.each.iter_mut().filter(|set| set.duty.role == Role::Owner) {
            ceilings.iter().for_each(|it| set.passes.raise_ceiling(self.now.steady, it.clone()));
        }
        Ok(())
    }

    fn dismiss(&mut self, set: Set) -> StoredSet {
        for (session, request) in set.followers.into_values() {
            request.into_iter().for_each(|it| self.sessions.refuse(session, it, Refusal::Moved));
        }
        StoredSet { slots: set.duty.slots().clone(), ledgers: set.passes.ledgers().collect() }
    }

    /// Makes the first sets. With `are_tops_unproven`, the ledgers say nothing of the store's tops.
    pub(crate) fn restore_sets(
        &mut self,
        stored: &[StoredSet],
        are_tops_unproven: bool,
    ) -> Result<(), Damaged> {
        let with_tops = self.store.usages().into_iter().map(|(namespace, _)| namespace);
        let with_ledgers = stored.iter().flat_map(|set| set.ledgers.keys().copied());
        self.sets.namespaces.extend(with_tops.chain(with_ledgers).chain(self.facts.namespaces()));
        self.sets.namespaces.retain(|namespace| !self.evictions.contains(namespace));
        self.replace_sets(stored, duties(&self.state), are_tops_unproven)
    }

    /// The next commit stores the new sets' ledgers in place of the old ones'. Until then a restart would
    /// derive the same.
    fn replace_sets(
        &mut self,
        old: &[StoredSet],
        new: Vec<Duty>,
        are_tops_unproven: bool,
    ) -> Result<(), Damaged> {
        let (now, has_changed) = (self.now.steady, !old.is_empty() || !new.is_empty());
        let mut open = OpenTops::new();
        for (key, rank, state) in
            if new.is_empty() { Vec::new() } else { self.store.open_tops()? }
        {
            open.entry(key.namespace).or_default().push((key.id, Top { rank, state }));
        }
        for set in old.iter().filter(|set| new.iter().all(|duty| *duty.slots() != set.slots)) {
            let first = set.slots.first().expect("no set is empty");
            set.ledgers.keys().for_each(|namespace| self.delete_ledger(first, *namespace));
        }
        for duty in new {
            let mut set = self.new_set(duty);
            for &namespace in &self.sets.namespaces {
                let stored = self.stored(old, &set.duty, namespace, &open, are_tops_unproven);
                self.open_in(&mut set, namespace, stored);
            }
            self.sets.each.push(set);
        }
        if has_changed {
            let slots = Vec::from_iter(self.sets.each.iter().map(|set| set.duty.slots()));
            self.staging.replace_note(now, Name::Sets.set(&slots));
            // A set that has ended may have been all that kept a namespace from having an order.
            self.sets.namespaces.iter().for_each(|it| self.sets.drops.review(*it));
            self.sets.drops.review_all();
        }
        let owned = self.state.owned();
        for Set { duty, refusal, .. } in &mut self.sets.each {
            let votes = duty.role == Role::Owner && self.state.is_voting();
            let why = if owned.covers(duty.slots()) { Refusal::CatchingUp } else { Refusal::Moved };
            *refusal = (!votes).then_some(why);
        }
        Ok(())
    }

    fn new_set(&mut self, duty: Duty) -> Set {
        self.sets.last_serial += 1;
        let (serial, refusal) = (self.sets.last_serial, Some(Refusal::CatchingUp));
        let mut passes = Passes::new(Start {
            settings: self.tuning.passes,
            cluster: self.state.map.cluster,
            node: duty.node,
            secret: self.key.clone(),
            group: duty.group.clone(),
            incarnations: (self.incarnations_for(&duty).into_iter())
                .chain([(duty.node, self.next.identity.number())])
                .collect(),
            seed: self.rng.random(),
            issuer: *self.sets.issuer.get_or_insert_with(|| self.rng.random()),
            serial,
        });
        passes.hold_merges(true);
        Set { duty, passes, serial, refusal, followed: BTreeMap::new(), followers: BTreeMap::new() }
    }

    fn stored(
        &self,
        old: &[StoredSet],
        duty: &Duty,
        namespace: Namespace,
        open: &OpenTops,
        are_tops_unproven: bool,
    ) -> Stored {
        let condition = self.next.identity.condition;
        let (mut ledger, certificates) = derive(old, duty.slots(), &namespace)
            .filter(|(it, _)| !are_tops_unproven || self.can_prove_ceiling(&namespace, it))
            .unwrap_or((Ledger::new(condition), Default::default()));
        ledger.condition = duty.role.condition(ledger.condition.max(condition));
        if are_tops_unproven && !self.store.is_empty(&namespace) {
            if ledger.is_unused() {
                ledger.unsettled = Unsettled::UNKNOWN;
            }
            let era = self.verifier.eras(&namespace).map_or(Era::FIRST, |eras| eras.latest());
            ledger.ceiling = ledger.ceiling.max(Ballot::first_of(era));
            ledger.suspect_below = ledger.suspect_below.max(Ballot::first_of(era));
        }
        // An heir's watermarks knew nothing of its donors' tops.
        if are_tops_unproven || duty.role == Role::Heir {
            ledger.forget_watermarks();
            ledger.accepted_in.clear();
            ledger.switch = None;
        }
        // Only damage leaves a top above the ceiling, and then every top that is not listed is suspect.
        let is_listed = |(id, top): &&(Id, Top)| {
            duty.slots().contains(quorate_protocol::map::slot(id))
                && top.rank.ballot < ledger.ceiling
        };
        let open = open.get(&namespace).into_iter().flatten().filter(is_listed).copied().collect();
        Stored { ledger, certificates, open }
    }

    /// Damage may take the only copy of the charter or credential behind a ceiling. No peer's merge could count the
    /// replica then, and no writer would pass its minimum ballot. So it goes on as if the ledger were lost too.
    fn can_prove_ceiling(&self, namespace: &Namespace, ledger: &Ledger) -> bool {
        let proves = |it: &Ceiling| {
            ledger.ceiling <= it.ballot() && self.could_sign(namespace, &it.signer, it.era)
        };
        ledger.ceiling <= Ballot::first_of(self.verifier.latest_era(namespace))
            || ledger.signed_ceiling.as_ref().is_some_and(|it| proves(&it.body))
    }

    fn open_in(&self, set: &mut Set, namespace: Namespace, stored: Stored) {
        set.passes.open(self.now.steady, self, namespace, stored);
        self.enter_eras_in(set, &namespace);
    }

    pub(super) fn enter_eras_in(&self, set: &mut Set, namespace: &Namespace) {
        let Some(eras) = self.verifier.eras(namespace) else { return };
        if let Some((era, floor)) = eras.last_restore(set.duty.id) {
            set.passes.restore(namespace, era, floor);
        }
        if eras.latest() > Era::FIRST {
            set.passes.enter_era(self.now.steady, namespace, eras.latest(), true);
        }
    }

    /// Opens a namespace, unless it is open or evicted. A replica that votes has merged its peers' facts, so
    /// it can't have voted in one that is new to it.
    pub(crate) fn open_namespace(&mut self, namespace: Namespace) {
        if self.evictions.contains(&namespace) || !self.sets.namespaces.insert(namespace) {
            return;
        }
        self.dismiss_guest(&namespace);
        self.for_each_set(|replica, set| {
            let ledger = Ledger::new(set.duty.role.condition(replica.next.identity.condition));
            replica.open_in(set, namespace, Stored::empty(ledger));
        });
    }

    /// Acts on the era certificates that are staged.
    pub(crate) fn enter_eras(&mut self, namespace: Namespace) {
        self.open_namespace(namespace);
        self.for_each_set(|replica, set| replica.enter_eras_in(set, &namespace));
        self.sets.drops.review_all();
    }

    /// Ends a credential's sessions, and notes which ballots they can have used.
    pub(crate) fn end_sessions_of(&mut self, holder: Holder) {
        self.sessions.revoke(holder);
        self.for_each_set(|_, set| set.passes.note_revocation(&holder.namespace));
    }

    /// Forgets a namespace that has been evicted.
    pub(crate) fn close_namespace(&mut self, namespace: Namespace) {
        self.dismiss_guest(&namespace);
        if self.sets.namespaces.remove(&namespace) {
            for set in self.sets.ids() {
                self.sets[set].close(&namespace);
                self.delete_ledger(self.sets.each[set].duty.first_slot(), namespace);
            }
        }
    }

    fn delete_ledger(&mut self, set: u16, namespace: Namespace) {
        for name in [
            Name::Ledger(set, namespace),
            Name::Horizon(set, namespace),
            Name::Certificates(set, namespace),
        ] {
            self.staging.replace_note(self.now.steady, name.delete());
        }
    }
}
