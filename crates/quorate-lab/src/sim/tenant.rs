//! A second namespace, whose owner, writers and reader sign whatever they like, and show each server
//! something else.
//!
//! Nothing is checked of its own keys. The first namespace's checks must hold all the same: merges
//! end, and no honest server is blamed. What it shows only to the liars, they pass on as they please.

use quorate_protocol::credential::{Admission, Credential, Grant, Revocation, Role};
use quorate_protocol::crypto::{Cluster, Digest, SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::HashedBatch;
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::era::{Charter, EraCertificate, Listing, REGISTER_ID};
use quorate_protocol::formats::messages::{Ask, Prepare};
use quorate_protocol::formats::write::{DiscardTime, HashedWrite, Header, Write};
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::time::Micros;
use quorate_protocol::wire::Request;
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
    /// The era of its latest charter.
    era: Era,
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
    fn charter(&mut self, env: &mut Env) -> Request {
        self.era = Era((self.era.0 + u32::from(env.chance(0.2))).max(2));
        let (era, serial) = (self.era, env.below(3) as u64);
        let listings =
            [Listing::Member("".into()), Listing::LeftOut(era), Listing::Revoked(Era(0))];
        let listed = self.writers.iter().filter_map(|key| {
            env.pick(&listings).filter(|_| env.chance(0.6)).map(|listing| (key.public(), listing))
        });
        let (listed, members_only_from) = (listed.collect(), env.chance(0.5).then_some(era));
        let first = Charter::first(self.namespace());
        let charter = Charter { era, serial, listed, members_only_from, ..first };
        let charter = Signed::new(&self.cluster, &self.owner, charter);
        Request::Era(EraCertificate::Charter((self.admission.clone(), charter).into()))
    }

    /// A writer's writes and prepares, none of which it sees through.
    fn writes(&self, env: &mut Env, (key, credential): &Party) -> Vec<Request> {
        let (namespace, signer) = (credential.holder().namespace, key.public());
        let era = env.one_of([Era::FIRST, self.era, self.era, Era(self.era.0 + 1)]);
        let [counter, clock] = [(); 2].map(|()| env.one_of([env.now + 2, Micros::MAX]));
        let ceiling = Ceiling { namespace, signer, era, counter, clock };
        let mut requests = vec![Request::Ceiling(Signed::new(&self.cluster, key, ceiling).into())];
        for _ in 0..=env.below(4) {
            let ballot = Ballot { writer: env.below(2) as u64, ..Ballot::at(era, counter - 1) };
            let (id, discard) = (env.pick(&self.ids).unwrap_or(REGISTER_ID), env.chance(0.3));
            let header =
                Header { ballot, discard: discard.then_some(DiscardTime(0)), ..Header::default() };
            let write =
                Write { header, ciphertext: vec![env.below(2) as u8; env.below(300)].into() };
            let writes = vec![HashedWrite::new(Key { namespace, id }, write)];
            let batch = HashedBatch::sign(&self.cluster, key, writes).batch().into();
            requests.push(Request::Write { request: 1, batch });
            let ballot = Ballot { writer: env.rng.random(), ..ballot };
            let prepare = Prepare { ballot, turn: u32::MAX, is_urgent: true };
            requests.extend(env.chance(0.2).then_some(Request::Ask(id, Ask::Prepare(prepare))));
        }
        requests
    }

    /// Who calls next, and what it asks.
    fn call(&mut self, env: &mut Env) -> (Credential, Vec<Request>) {
        let namespace = self.namespace();
        let writer = self.party(&self.writers[env.below(WRITERS)], Role::Writer, namespace);
        let owner = self.party(&self.owner, Role::Reader, namespace).1;
        match env.below(16) {
            0..5 => (owner, vec![self.charter(env)]),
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
            era: Era::FIRST,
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
        let Some(tenant) = &mut self.tenant else { return };
        let (credential, requests) = tenant.call(&mut self.env);
        let share = self.env.one_of([0.0, 0.4, 0.4, 1.0]);
        self.env.count("tenant: calls");
        for index in Vec::from_iter(self.servers.keys().copied()) {
            if self.servers[&index].liar || self.env.chance(share) {
                self.visit(index, &credential, requests.clone());
            }
        }
    }
}
