//! Damage that takes the only copy of a writer's credential, and leaves its record.
//!
//! The simulator's clients put their credentials on 2f+1 disks before they sign, so no merge fails to
//! bring one back. A store of 0.1.0, or a writer that skips its prepares, gives no such assurance.

use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::credential::Role;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::record::{Id, Key, Proof, Record, Version};
use quorate_protocol::storage::{Commit, Held};
use quorate_protocol::time::Micros;
use quorate_protocol::verifier::Verifier;
use rand::RngExt;

use super::server::Amnesia;
use super::world::World;

impl World {
    /// A record of `key` by a writer whose credential no server has.
    fn sign_as_a_stranger(&mut self, key: Key, version: Version) -> Held {
        let (cluster, writer) =
            (self.operator.map().cluster, SecretKey::generate(&mut self.env.rng));
        let item = Item { id: key.id, version, bid: None, ciphertext: "orphan".into() };
        let (batch, tree) = Batch::sign(&cluster, &writer, key.namespace, vec![item.clone()]);
        let proof =
            Proof { signer: writer.public(), signature: batch.signature, path: tree.path(0) };
        let mut verifier = Verifier::new(cluster, 0);
        verifier.learn_writer(&self.operator.grant(writer.public(), Role::Writer));
        let record = Record { key, version, ciphertext: item.ciphertext, proof };
        let verified = verifier.records(vec![record], &mut self.env.rng);
        verified.expect("it is signed").remove(0).into()
    }

    /// Restarts a server on a damaged store that has such a record over a saved one. Returns whether
    /// it could. It happens once in a run, and only where the saved record is sure to have another copy.
    pub fn plant_orphan(&mut self, index: usize, downtime: Micros) -> bool {
        let Some(key) = self.env.pick(&self.keys) else { return false };
        let may_plant = self.oracle.planted.is_none()
            && self.rotator.is_none()
            && !self.plan.reckless
            && !self.servers[&index].liar
            && self.oracle.is_saved(&key, &self.servers[&index].store.image.borrow().stamp(&key));
        if !may_plant || !self.may_forget(index, Amnesia::Hidden) {
            return false;
        }
        self.restart_server(index, downtime);
        let held = self.servers[&index].store.image.borrow().stamp(&key).version;
        let record =
            self.sign_as_a_stranger(key, Version { counter: held.counter + 1, step: 0, ..held });
        self.oracle.planted = Some(*record.stamp());
        let mut image = self.servers[&index].store.image.borrow_mut();
        image.apply(&Commit { records: vec![record], ..Commit::default() });
        image.rotten = Some(Key { id: Id(self.env.rng.random()), ..key });
        self.env.count("fault: credential lost for good");
        true
    }
}
