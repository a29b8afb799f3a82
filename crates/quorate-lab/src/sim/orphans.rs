//! Damage that takes the only copy of a writer's credential, and leaves its write.
//!
//! The simulator's clients put their credentials on 2f+1 disks before they sign, so no merge fails to
//! bring one back. A store of 0.1.0, or a writer that skips its prepares, gives no such assurance.

use quorate_protocol::crypto::SecretKey;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::{Id, Key};
use quorate_protocol::time::Micros;
use rand::RngExt;

use super::server::Amnesia;
use super::world::World;

impl World {
    /// Restarts a server on a damaged store that has such a write over a saved one. Returns whether
    /// it could. It happens once in a run, and only where the saved write is sure to have another copy.
    pub fn plant_orphan(&mut self, index: usize, key: usize, downtime: Micros) -> bool {
        let saved = self.oracle.writes.last_decided(&self.keys[key], |_, _| true);
        let may_plant = !self.nemesis.has_planted
            && !self.plan.reckless
            && !self.servers[&index].liar
            && self.servers[&index].in_flight.is_none()
            && !saved.is_absent()
            && saved == self.servers[&index].store.image.borrow().rank(&self.keys[key]);
        if !may_plant || !self.may_forget(index, Amnesia::Hidden) {
            return false;
        }
        self.restart_server(index, downtime);
        let stranger = SecretKey::generate(&mut self.env.rng);
        let ballot = Ballot { writer: saved.ballot.writer.saturating_add(1), ..saved.ballot };
        let orphan = self.sign_alone(&stranger, key, ballot);
        self.oracle.note_foreign(key, &orphan, false);
        self.nemesis.has_planted = true;
        let mut image = self.servers[&index].store.image.borrow_mut();
        image.contents.store(orphan, State::Accepted);
        image.rotten = Some(Key { id: Id(self.env.rng.random()), ..self.keys[key] });
        self.env.count("fault: credential lost for good");
        true
    }
}
