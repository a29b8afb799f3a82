//! A second namespace, whose owner, writers and reader sign whatever they like, and show each server
//! something else.
//!
//! Nothing is checked of its own keys. The first namespace's checks must hold all the same: merges
//! end, and no honest server is blamed. What it shows only to the liars, they pass on as they please.

use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::credential::{Admission, Credential, Grant, Revocation, Role};
use quorate_protocol::crypto::{Cluster, Digest, SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::map::SlotSet;
use quorate_protocol::proposal::{Ballot, Bid, Ceiling};
use quorate_protocol::record::{Id, Key, Namespace, Proof, Record, Version};
use quorate_protocol::rotation::{Carried, Decree, Member, REGISTER_ID, Rotation};
use quorate_protocol::time::Micros;
use quorate_protocol::wire::{Prepare, Request, Want};
use rand::RngExt;

use super::env::{Env, Task};
use super::world::World;

const WRITERS: usize = 3;

/// A key, and what it shows in its sessions.
type Party = (SecretKey, Credential);

#[derive(Clone)]
pub struct Tenant {
    cluster: Cluster,
    admission: Signed<Admission>,
    owner: SecretKey,
    writers: Vec<SecretKey>,
    ids: Vec<Id>,
    /// The generation of its latest decree.
    generation: u32,
}

impl Tenant {
    pub fn namespace(&self) -> Namespace {
        self.admission.body.namespace
    }

    fn party(&self, key: &SecretKey, role: Role, namespace: Namespace) -> Party {
        let grant = Grant { namespace, holder: key.public(), role, expires: None };
        let grant = Signed::new(&self.cluster, &self.owner, grant);
        (key.clone(), Credential { admission: self.admission.clone(), grant })
    }

    /// Often a rival of an earlier one, with other members.
    fn decree(&mut self, env: &mut Env) -> Request {
        self.generation = (self.generation + u32::from(env.chance(0.2))).max(2);
        let (namespace, generation) = (self.namespace(), self.generation);
        let listed = self.writers.iter().filter(|_| env.chance(0.6));
        let mut members: Vec<_> =
            listed.map(|key| Member { key: key.public(), generation, share: "".into() }).collect();
        if env.chance(0.9) {
            members.sort_by_key(|member| member.key);
        }
        let (complete, serial) = (env.chance(0.2), env.below(3) as u32);
        let rotation = Rotation { namespace, generation, complete, serial, members };
        let rotation = Signed::new(&self.cluster, &self.owner, rotation);
        Request::Learn(Fact::Rotation(Decree((self.admission.clone(), rotation).into())))
    }

    fn item(&self, env: &mut Env, ballot: Option<Ballot>) -> Item {
        let generation = env.one_of([1, self.generation, self.generation, self.generation + 1]);
        let counter = env.one_of([0, env.now, u64::MAX]);
        let base = Version { generation, counter, tag: env.below(2) as u64, step: 0 };
        Item {
            id: env.pick(&self.ids).unwrap_or(REGISTER_ID),
            version: Version { step: 1, ..base },
            bid: ballot.map(|ballot| Bid { base, ballot }),
            ciphertext: vec![env.below(2) as u8; env.below(300)].into(),
        }
    }

    /// A writer's records, proposals and prepares, none of which it sees through.
    fn writes(&self, env: &mut Env, (key, credential): &Party) -> Vec<Request> {
        let (namespace, signer) = (credential.holder().namespace, key.public());
        let (time, generation) = (env.one_of([env.now, Micros::MAX]), self.generation);
        let ceiling =
            Signed::new(&self.cluster, key, Ceiling { namespace, signer, generation, time });
        let mut requests = vec![Request::Learn(Fact::Ceiling(ceiling))];
        let ballot = Ballot { time, proposer: env.rng.random() };
        for _ in 0..=env.below(4) {
            let is_proposal = env.chance(0.5);
            let item = self.item(env, is_proposal.then_some(ballot));
            let (id, want, turn) = (item.id, Want::Record, u32::MAX);
            let (batch, _) = Batch::sign(&self.cluster, key, namespace, vec![item]);
            requests.push(Request::Write { request: 1, batch: batch.into() });
            let prepare = Prepare { id, ballot, want, turn, pursuit: None };
            requests.extend(env.chance(0.2).then_some(Request::Prepare { request: 2, prepare }));
        }
        requests
    }

    /// A record that its writer never sent.
    fn write_back(&self, env: &mut Env, (key, credential): Party) -> Vec<Request> {
        let (namespace, item) = (self.namespace(), self.item(env, None));
        let (batch, tree) = Batch::sign(&self.cluster, &key, namespace, vec![item.clone()]);
        let proof = Proof { signer: key.public(), signature: batch.signature, path: tree.path(0) };
        let Item { id, version, ciphertext, .. } = item;
        let record = Box::new(Record { key: Key { namespace, id }, version, ciphertext, proof });
        vec![
            Request::Learn(Fact::Writer(credential.into())),
            Request::WriteBack { request: 1, record },
        ]
    }

    /// Who calls next, and what it asks. `tickets` are those of all servers.
    fn call(&mut self, env: &mut Env, tickets: Vec<u64>) -> (Credential, Vec<Request>) {
        let namespace = self.namespace();
        let writer = self.party(&self.writers[env.below(WRITERS)], Role::Writer, namespace);
        let owner = self.party(&self.owner, Role::Reader, namespace).1;
        match env.below(16) {
            0..4 => (owner, vec![self.decree(env)]),
            4 => {
                let slots = SlotSet::from_fn(|_| true);
                let carried = Some(Carried { generation: self.generation, slots, tickets });
                (owner, vec![Request::Checkpoint { namespace, carried }])
            }
            5 if env.chance(0.3) => {
                let revocation = Revocation(writer.1.holder());
                let signed = Signed::new(&self.cluster, &self.owner, revocation);
                (
                    owner,
                    vec![Request::Learn(Fact::Revoked((self.admission.clone(), signed).into()))],
                )
            }
            6 => {
                let register = self.party(&self.owner, Role::Writer, namespace.register());
                (register.1.clone(), self.writes(env, &register))
            }
            7 | 8 => (owner, self.write_back(env, writer)),
            _ => (writer.1.clone(), self.writes(env, &writer)),
        }
    }
}

impl World {
    /// Adds the hostile namespace to a storm.
    pub fn enter_tenant(&mut self) {
        let (cluster, rng) = (self.operator.map().cluster, &mut self.env.rng);
        let (namespace, owner) = (Namespace(rng.random()), SecretKey::generate(rng));
        let admission =
            Admission { namespace, owner: owner.public(), secrets_check: Digest([0; 24]) };
        self.tenant = Some(Tenant {
            admission: Signed::new(&cluster, &self.operator.key, admission),
            writers: (0..WRITERS).map(|_| SecretKey::generate(rng)).collect(),
            // It shares the first namespace's ids, and so its groups.
            ids: self.keys.iter().map(|key| key.id).chain([REGISTER_ID]).collect(),
            generation: 1,
            cluster,
            owner,
        });
        for _ in 0..self.env.between(5, 40) {
            let delay = self.env.up_to(self.plan.storm);
            self.env.after(delay, Task::Tenant);
        }
    }

    /// Lets the tenant make one call, to all servers, to some, or to the liars alone.
    pub fn tenant_calls(&mut self) {
        let ticket = |server: &super::server::Server| {
            let standing = server.standing.as_ref()?;
            Some(standing.incarnation(server.node)?.nonce.wrapping_add(standing.epoch))
        };
        let tickets = self.servers.values().filter_map(ticket).collect();
        let Some(tenant) = &mut self.tenant else { return };
        let (credential, requests) = tenant.call(&mut self.env, tickets);
        let (share, visitor) = (self.env.one_of([0.0, 0.4, 0.4, 1.0]), self.oracle.tick());
        self.env.count("tenant: calls");
        for index in Vec::from_iter(self.servers.keys().copied()) {
            if self.servers[&index].liar || self.env.chance(share) {
                self.visit(index, (visitor, &credential), requests.clone());
            }
        }
    }
}
