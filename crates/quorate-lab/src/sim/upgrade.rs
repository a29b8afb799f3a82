//! Runs that begin on the records of release 0.3.0 or an earlier one.
//!
//! Those were signed with no consensus. So beside each key's saved record, some servers may hold older ones, or
//! higher puts that were never finished. A liar may keep such a put, and show it at any time.

use quorate_protocol::crypto::encode;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era, Form};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::wire::Request;
use rand::RngExt;

use super::env::Host;
use super::world::World;

/// A note's name starts with its kind, and earlier releases had only those below this.
const OLD_KINDS_OF_NOTE: u8 = 12;

impl World {
    /// A put that the first user signed, which is above all earlier ones if it has no `lead`.
    pub fn sign_old_put(&mut self, index: usize, lead: u64) -> Held {
        let (counter, writer) = (self.clock(Host::Operator).wall + lead, self.env.rng.random());
        let counter = counter + self.oracle.tick();
        let ballot = Ballot { era: Era::FIRST, form: Form::Record, counter, writer, step: 0 };
        let write = self.sign_alone(&self.users[0].key.clone(), index, ballot);
        // Every write of this release outranks it.
        let latest = self.oracle.writes.last_decided(write.key(), |_, _| true);
        self.oracle.note_foreign(index, &write, latest.ballot < ballot);
        self.env.count("fault: put of an earlier release");
        write
    }

    /// Stops everything, and leaves the disks as an earlier release would have. No key has been written.
    pub fn begin_upgrade(&mut self) {
        let credential = self.users[0].credential.clone();
        let fact = Fact::Writer(credential.clone().into());
        let (all, note) = (Vec::from_iter(self.servers.keys().copied()), encode(&fact));
        all.iter().for_each(|&it| self.visit(it, &credential, [Request::Learn(fact.clone())]));
        self.demand("the writer's credential is stored", |world| {
            world.servers.values().all(|server| server.store.image.borrow().has_note(&note))
        });
        (0..self.users.len()).for_each(|user| self.stop_user(user));
        for index in all {
            self.stop_server(index);
            let notes = &mut self.servers[&index].store.image.borrow_mut().contents.notes;
            notes.retain(|name, _| name[0] < OLD_KINDS_OF_NOTE);
        }
    }

    /// Gives these stopped servers a record.
    pub fn store_old(&mut self, record: &Held, servers: &[usize]) {
        for server in servers.iter().map(|index| &self.servers[index]) {
            server.store.image.borrow_mut().contents.store(record.clone(), State::Final);
            if !server.liar {
                self.oracle.writes.note_accept(&record.rank().fingerprint, server.node);
            }
        }
    }

    /// The same for a record that a quorum holds.
    pub fn save_old(&mut self, index: usize, servers: &[usize]) {
        let record = self.sign_old_put(index, 0);
        self.store_old(&record, servers);
        self.decide(self.keys[index], record.rank());
    }

    pub fn end_upgrade(&mut self) {
        for index in Vec::from_iter(self.servers.keys().copied()) {
            let server = self.server(index);
            let image = server.store.image.borrow().clone();
            // The records came with no commit, so the marker would take a disk without them for current.
            let last = server.marker.map(|it| it.commit);
            server.snapshots.retain(|(_, it)| it.is_none_or(|it| Some(it.commit) != last));
            server.snapshots.push((image, server.marker));
            self.start_server(index);
        }
        (0..self.users.len()).for_each(|user| self.start_user(user));
    }

    /// Restarts the cluster on random records.
    pub fn upgrade(&mut self) {
        self.env.count("run: upgraded from old records");
        self.begin_upgrade();
        for index in 0..self.plan.keys {
            let map = self.operator.map().clone();
            let members = map.layout.members(map.layout.group_of(&self.keys[index].id));
            for _ in 0..self.env.below(4) {
                let mut holders = Vec::from_iter(members.iter().map(|node| node.0 as usize));
                let some = 1 + self.env.below(map.quorum() - 1);
                let count = self.env.one_of([1, some, map.quorum(), members.len()]);
                while holders.len() > count {
                    holders.swap_remove(self.env.below(holders.len()));
                }
                if count >= map.quorum() {
                    self.save_old(index, &holders);
                } else {
                    let record = self.sign_old_put(index, 0);
                    self.store_old(&record, &holders);
                }
            }
        }
        let share = self.env.one_of([0.0, 0.0, 0.3, 1.0]);
        for server in self.servers.values_mut() {
            server.marker.take_if(|_| self.env.chance(share));
        }
        self.end_upgrade();
    }

    /// The liars bring out a put that only they were sent.
    pub fn surface_old_put(&mut self) {
        let (index, lead) = (self.env.below(self.plan.keys), self.env.one_of([0, 1 << 50]));
        let put = self.sign_old_put(index, lead);
        self.nemesis.hoard.borrow_mut().keep(put, self.users[0].credential.clone());
    }
}
