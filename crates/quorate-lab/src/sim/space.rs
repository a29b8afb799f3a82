//! Disks that are down to their reserve, and the operator's quotas and evictions.

use quorate_protocol::crypto::{Signed, encode};
use quorate_protocol::fact::Fact;
use quorate_protocol::map::GroupId;
use quorate_protocol::quota::{Order, Terms};
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::Request;

use super::disk::Shortage;
use super::oracle::Check;
use super::server::Server;
use super::tenant::Tenant;
use super::world::World;

impl Server {
    /// Leaves its disk only this reserve, until the time given.
    pub fn fill_disk(&self, until: Micros, reserve: u64) {
        self.store.shortage.set(Some(Shortage::new(&self.store, until, 0, reserve)));
    }
}

impl World {
    /// Takes all the free space of some of a group's servers.
    pub fn fill_disks(&mut self, group: GroupId, duration: Micros) {
        let (share, until) = (self.env.one_of([0.3, 0.6, 1.0]), self.env.now + 4 * duration);
        self.nemesis.has_filled_disks = true;
        let reserve = self.env.one_of([400, 2000, 20_000]);
        for server in self.servers.values().filter(|server| server.group == group) {
            if self.env.chance(share) {
                server.fill_disk(until, reserve);
            }
        }
    }

    /// Ends a server's shortage if its time has come.
    pub fn review_shortage(&mut self, index: usize) {
        let shortage = &self.servers[&index].store.shortage;
        shortage.set(shortage.get().filter(|it| self.env.now < it.until && !self.nemesis.over));
    }

    /// Signs new terms for the users' namespace or the hostile one, and tells one server.
    pub fn give_order(&mut self, index: usize) {
        let quota = self.env.one_of([Terms::Quota(0), Terms::Quota(700), Terms::Unlimited]);
        let hostile = self.tenant.as_ref().map(Tenant::namespace).filter(|_| self.env.chance(0.5));
        let order = match hostile {
            Some(namespace) if self.env.chance(0.7) => {
                self.nemesis.last_terms.insert(namespace, Terms::Evicted);
                self.sign_order(namespace, Terms::Evicted)
            }
            Some(namespace) => self.sign_order(namespace, quota),
            None => {
                self.nemesis.last_terms.insert(self.keys[0].namespace, Terms::Unlimited);
                self.sign_order(self.keys[0].namespace, quota)
            }
        };
        self.visit_as_operator(index, Request::Learn(order));
    }

    /// Tells every server to evict the hostile namespace. Returns whether there is one.
    pub fn evict_tenant(&mut self) -> bool {
        let Some(tenant) = &self.tenant else { return false };
        self.tell_order(&self.sign_order(tenant.namespace(), Terms::Evicted));
        true
    }

    fn tell_order(&mut self, order: &Fact) {
        for index in Vec::from_iter(self.servers.keys().copied()) {
            self.visit_as_operator(index, Request::Learn(order.clone()));
        }
    }

    fn sign_order(&self, namespace: Namespace, terms: Terms) -> Fact {
        // One eviction is as good as another.
        let serial = if terms == Terms::Evicted { 0 } else { self.env.now };
        let order = Order { namespace, serial, terms };
        Fact::Order(Signed::new(&self.operator.map().cluster, &self.operator.key, order))
    }

    /// After the faults, the operator lifts the users' quota, and repeats an eviction. That must leave
    /// nothing of the evicted namespace but the order.
    pub fn give_last_orders(&mut self) {
        for (namespace, terms) in std::mem::take(&mut self.nemesis.last_terms) {
            self.deliver_order(&self.sign_order(namespace, terms));
            let keeps_some = |server: &Server| {
                server.store.usage(&namespace).keys > 0
                    || server.store.image.borrow().notes_naming(&namespace.0) > 1
            };
            if terms == Terms::Evicted && self.honest_members().any(keeps_some) {
                self.oracle.fail(Check::Drained, "an evicted namespace is still stored".into());
            }
        }
    }

    fn deliver_order(&mut self, order: &Fact) {
        let note = encode(order);
        let has_it = |server: &Server| server.store.image.borrow().has_note(&note);
        for _ in 0..10 {
            self.tell_order(order);
            let patience = 100 * self.plan.weather.worst + self.env.now / 8;
            if self.run_until(patience, |world| world.honest_members().all(has_it)) {
                return;
            }
        }
        self.oracle.fail(Check::Liveness, "an order never reaches every server".into());
    }
}
