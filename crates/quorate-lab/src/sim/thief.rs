//! A thief with a writer's key. It signs what it likes, with no promises, and the liars keep all of it.
//!
//! Its writes count as puts that may take effect, until the owner has seen its revocation through. Later ones
//! must never be seen, nor may any that it signs in an era that voids its key.

use quorate_protocol::credential::{Credential, Role};
use quorate_protocol::crypto::{PublicKey, SecretKey, Signature, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::{HashedBatch, Held};
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::write::{HashedWrite, Header, Write};
use quorate_protocol::map::NodeId;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::Request;
use rand::RngExt;

use super::env::Host;
use super::owner::OWNER;
use super::user::{CALLS, Kind};
use super::values::forged;
use super::world::World;

pub struct Thief {
    key: SecretKey,
    credential: Credential,
    /// Present if the owner also ends its sessions.
    pub revocation: Option<Fact>,
    /// The first era in which its signature is void.
    void: Option<Era>,
    /// Whether the owner has seen that through.
    pub is_locked_out: bool,
    /// How many more clients are cut off, or die, just as they pass on an undecided write.
    pub ambushes: usize,
    /// That of the last batch with such a write, which goes to each member in turn.
    last_seen: Option<Signature>,
}

impl Thief {
    /// Returns the key that a charter of this era voids.
    pub fn void_from(&mut self, era: Era) -> PublicKey {
        self.void.get_or_insert(era);
        self.key.public()
    }

    pub fn is_void(&self) -> bool {
        self.void.is_some()
    }
}

impl World {
    pub fn enter_thief(&mut self) {
        let key = SecretKey::generate(&mut self.env.rng);
        self.steal(key);
    }

    pub fn steal(&mut self, key: SecretKey) {
        let revocation = self.env.chance(0.5).then(|| self.operator.revoke(key.public()));
        let credential = self.operator.grant(key.public(), Role::Writer);
        let (void, is_locked_out, ambushes, last_seen) = Default::default();
        self.thief =
            Some(Thief { key, credential, revocation, void, is_locked_out, ambushes, last_seen });
    }

    /// Signs a new value of a key at this ballot, with no parent.
    pub fn sign_alone(&mut self, signer: &SecretKey, index: usize, ballot: Ballot) -> Held {
        let (key, header) = (self.keys[index], Header { ballot, ..Header::default() });
        let ciphertext = forged(key.id, self.oracle.tick() * CALLS);
        let write = HashedWrite::new(key, Write { header, ciphertext });
        Held::Batched(
            HashedBatch::sign(&self.operator.map().cluster, signer, vec![write]).into(),
            0,
        )
    }

    /// Has the thief sign a write, which the liars keep.
    pub fn forge(&mut self, index: usize, ballot: Ballot) -> Held {
        let Thief { key, credential, void, is_locked_out, .. } =
            self.thief.as_ref().expect("it has come");
        let is_void = void.is_some_and(|void| void <= ballot.era);
        let may_sign = ballot.era <= self.owner.eras.latest() && !is_void && !is_locked_out;
        let counts = may_sign && !self.owner.eras.is_erased(ballot);
        let (key, credential) = (key.clone(), credential.clone());
        let write = self.sign_alone(&key, index, ballot);
        self.env.trace(Host::Operator, format_args!("the thief signs {:?}", write.rank()));
        self.env.add("thief: signed what must not count", (!counts).into());
        self.oracle.note_foreign(index, &write, counts);
        if may_sign {
            self.oracle.leads.note_theft(ballot.era);
        }
        let (namespace, signer, clock) = (write.key().namespace, key.public(), 0);
        let (era, counter) = (ballot.era, ballot.counter.saturating_add(1));
        let ceiling = Ceiling { namespace, signer, era, counter, clock };
        let mut hoard = self.nemesis.hoard.borrow_mut();
        hoard.ceiling = Some(Signed::new(&self.operator.map().cluster, &key, ceiling));
        hoard.keep(write.clone(), credential);
        write
    }

    /// The same at a ballot of the thief's own choice, in an era that has begun or never will.
    pub fn forge_any(&mut self) -> Held {
        let (index, wall) = (self.env.below(self.plan.keys), self.clock(Host::Operator).wall);
        let latest = self.owner.eras.latest();
        let era = self.env.one_of([Era::FIRST, Era::FIRST, latest, latest, Era(u32::MAX)]);
        let counter = wall + self.env.one_of([0, 0, 3 * SECOND, 1 << 40]);
        let fresh = Ballot { writer: self.env.rng.random(), ..Ballot::at(era, counter) };
        // One that names no recovery stands for a write of an erased era with the same number.
        let recovery = self.owner.eras.charter().last_reopened();
        let knows = recovery > Era(0) && self.env.chance(0.5);
        let fresh = if knows { fresh.after(recovery) } else { fresh };
        let last = self.nemesis.hoard.borrow().ballot_of(&self.keys[index].id);
        let tie = last.filter(|last| last.record_version().is_none() && self.env.chance(0.2));
        self.forge(index, tie.unwrap_or(fresh))
    }

    /// Has the thief send its last write, and the ceiling over it, to these servers.
    pub fn send_stolen(&mut self, write: &Held, servers: &[usize]) {
        let (Some(thief), Held::Batched(batch, _)) = (&self.thief, write) else { return };
        let credential = thief.credential.clone();
        let ceiling = self.nemesis.hoard.borrow().ceiling.clone();
        let mut requests = Vec::from_iter(ceiling.map(|it| Request::Ceiling(it.into())));
        requests.push(Request::Write { request: 1, batch: batch.batch().into() });
        servers.iter().for_each(|&it| self.visit(it, &credential, requests.clone()));
    }

    /// Has the thief write to some servers.
    pub fn thief_writes(&mut self) {
        let (write, share) = (self.forge_any(), self.env.one_of([0.0, 0.3, 0.3, 0.6, 1.0]));
        let mut servers = Vec::from_iter(self.servers.keys().copied());
        servers.retain(|index| self.servers[index].liar || self.env.chance(share));
        self.send_stolen(&write, &servers);
    }

    /// Just before the first charter, the thief writes to one server, which the owner then can't reach. Other
    /// clients compare keys meanwhile, and so may pass on what the owner leaves behind.
    pub fn set_ambush(&mut self) {
        let is_due = |thief: &Thief| thief.ambushes > 0 && !thief.is_void();
        if !self.thief.as_ref().is_some_and(is_due) || !self.nemesis.storming {
            return;
        }
        let holder = self.env.below(self.operator.maps[0].nodes.len());
        for _ in 0..2 * self.plan.keys {
            let write = self.forge_any();
            self.send_stolen(&write, &[holder]);
        }
        self.owner.unreachable = vec![holder];
        let until = self.env.now + self.plan.storm / 2;
        self.network.stall(Host::User(OWNER), Host::Server(holder), until);
        for user in (0..self.users.len()).filter(|&user| user != OWNER).flat_map(|it| [it; 3]) {
            let key = self.env.below(self.plan.keys);
            self.submit(user, key, Kind::Compare, 4 * self.plan.storm);
        }
    }

    /// The owner has seen its revocation through. The thief tries every key once more.
    pub fn lock_out_thief(&mut self) {
        let Some(thief) = &mut self.thief else { return };
        thief.is_locked_out = true;
        if !self.plan.directed {
            self.owner.unreachable.clear();
            (0..self.plan.keys).for_each(|_| self.thief_writes());
        }
    }

    /// Sees a request before it leaves its user.
    pub fn maybe_ambush(&mut self, user: usize, request: &Request) {
        let (Some(thief), Request::Write { batch, .. }) = (&mut self.thief, request) else {
            return;
        };
        let repeats = batch.writes.iter().any(|(_, it)| it.header.inherited_origin.is_some());
        let is_news = thief.last_seen.replace(batch.signature) != Some(batch.signature);
        let is_due = repeats && is_news && thief.ambushes > 0 && self.nemesis.storming;
        if !is_due || !self.env.chance(if user == OWNER { 0.1 } else { 0.7 }) {
            return;
        }
        thief.ambushes -= 1;
        if user == OWNER || self.env.chance(0.5) {
            let any = self.env.below(self.operator.maps[0].nodes.len());
            let holder = self.owner.unreachable.first().filter(|_| self.env.chance(0.7));
            return self.abandoners.doom(user, vec![NodeId(*holder.unwrap_or(&any) as u32)]);
        }
        self.env.count("fault: client cut off in an identity write");
        let until = self.env.now + self.env.between(self.plan.storm / 4, self.plan.storm);
        for server in self.servers.keys().map(|&index| Host::Server(index)) {
            self.network.stall(Host::User(user), server, until);
            self.network.stall(server, Host::User(user), until);
        }
    }
}
