//! A *guest* is a namespace that has clients here, and of which the replica holds nothing.
//!
//! Each health check of the operator's makes up a new one. So a guest is open only where the replica votes and
//! only while it has sessions. It has no ledger on disk, and no merge waits for it.

use super::duties::Role;
use crate::Replica;
use crate::pass::Stored;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Storage;

impl<S: Storage> Replica<S> {
    /// Lets a new session's namespace be read, even if it has never had a writer.
    pub(crate) fn admit_guest(&mut self, namespace: Namespace) {
        if !self.sets.namespaces.contains(&namespace) && self.sets.guests.insert(namespace) {
            self.seat(namespace);
        }
    }

    /// Opens or closes each guest, after a change of its state.
    pub(super) fn seat_guests(&mut self) {
        self.sets.guests.clone().into_iter().for_each(|namespace| self.seat(namespace));
    }

    fn seat(&mut self, namespace: Namespace) {
        self.for_each_set(|replica, set| {
            if set.duty.role != Role::Owner || !replica.next.is_voting() {
                set.passes.close_unused(&namespace);
            } else if set.passes.bounds(&namespace).is_none() {
                let stored = Stored::empty(Ledger::new(Condition::Voting));
                set.passes.open(replica.now.steady, replica, namespace, stored);
            }
        });
    }

    pub(super) fn dismiss_guest(&mut self, namespace: &Namespace) {
        if self.sets.guests.remove(namespace) {
            self.sets.each.iter_mut().for_each(|set| set.passes.close_unused(namespace));
        }
    }

    pub(super) fn dismiss_idle_guests(&mut self) {
        for namespace in self.sets.guests.clone() {
            if self.sessions.clients_of(namespace).into_iter().next().is_none() {
                self.dismiss_guest(&namespace);
            }
        }
    }
}
