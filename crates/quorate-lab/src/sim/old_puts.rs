//! The puts of release 0.3.0 and earlier, which were signed with no consensus. Stores hold them, and
//! one that was never finished may surface at any time.

use std::sync::Arc;

use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::record::Version;
use quorate_protocol::time::MILLISECOND;
use quorate_protocol::wire::Request;
use rand::RngExt;

use super::env::Host;
use super::user::CALLS;
use super::values::forged;
use super::world::World;
use crate::history::{Action, Entry, Outcome};

impl World {
    /// Gives these servers such a put, which the first user signed.
    pub fn old_put(&mut self, index: usize, servers: &[usize]) {
        self.old_put_by((0, Host::Operator), index, servers);
    }

    /// Leaves a user's put on one server. A put of this release would have been chosen first, and so
    /// be known to a quorum.
    pub fn leave_old_put(&mut self, user: usize, index: usize, server: usize) {
        let stamp =
            |world: &Self| world.servers[&server].store.image.borrow().stamp(&world.keys[index]);
        let before = stamp(self);
        self.old_put_by((user, Host::User(user)), index, &[server]);
        self.run_for(10 * MILLISECOND);
        self.expect(stamp(self) > before, "the put was not stored");
    }

    fn old_put_by(&mut self, (user, clock): (usize, Host), index: usize, servers: &[usize]) {
        let (key, start) = (self.keys[index], self.oracle.tick());
        let (generation, counter) = (self.plan.generation, self.clock(clock).wall);
        let version = Version { generation, counter, tag: self.env.rng.random(), step: 0 };
        let value = start * CALLS;
        let item = Item { id: key.id, version, bid: None, ciphertext: forged(key.id, value) };
        self.oracle.note_stored(key, item.stamp(), vec![value]);
        let (action, end, outcome) = (Action::Put { value }, self.oracle.tick(), Outcome::Pending);
        let entry = Entry { client: u32::MAX, key: index as u64, action, start, end, outcome };
        self.oracle.history.push(entry);

        let (cluster, user) = (self.operator.map().cluster, &self.users[user]);
        let batch = Arc::new(Batch::sign(&cluster, &user.key, key.namespace, vec![item]).0);
        let credential = user.credential.clone();
        for &server in servers {
            let write = Request::Write { request: 1, batch: batch.clone() };
            self.visit(server, (start, &credential), [write]);
        }
        self.env.count("fault: put of an earlier release");
    }

    /// Gives one to some servers. In a rotation, the thief signs such records.
    pub fn surface_old_put(&mut self) {
        let index = self.env.below(self.keys.len());
        if self.nemesis.storming && self.rotator.is_none() && !self.bank.owns(self.keys[index].id) {
            let mut servers = Vec::from_iter(self.servers.keys().copied());
            let share = self.env.one_of([0.3, 1.0]);
            servers.retain(|_| self.env.chance(share));
            self.old_put(index, &servers);
        }
    }
}
