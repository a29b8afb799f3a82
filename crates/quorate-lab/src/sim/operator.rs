//! The operator, who changes the map and overrides waits, knowing only what replicas report.
//!
//! It tells the truth in its overrides: it vouches only for an intact disk, declares only liars and
//! dead servers faulty, and salvages only where an honest copy of each write is left.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::credential::{Admission, Credential, Grant, Holder, Revocation, Role};
use quorate_protocol::crypto::{Cluster, Digest, PublicKey, SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::era::{Charter, EraCertificate};
use quorate_protocol::incarnation::{Emergency, Override, Remedy, Verdict};
use quorate_protocol::map::{GroupId, Map, MapBody, Node, NodeId, Phase};
use quorate_protocol::placement::{self, Reports};
use quorate_protocol::record::Namespace;
use quorate_protocol::status::{Cause, Need, Stuck};
use quorate_protocol::wire::{Reply, Request};
use rand::RngExt;

use super::env::{Env, Host, Task};
use super::network::{Arrival, Packet};
use super::plan::Plan;
use super::server::{Amnesia, Fate, Server};
use super::world::World;

/// The request ids of the overrides, by which their answers are known.
const VOUCH: u64 = 1;
const DECLARE: u64 = 2;
const SALVAGE: u64 = 3;

pub struct Operator {
    pub key: SecretKey,
    pub owner: SecretKey,
    admission: Signed<Admission>,
    /// Every map so far, oldest first.
    pub maps: Vec<Map>,
    /// When it signed each, on the history's clock.
    pub signed_at: Vec<u64>,
    /// The servers that gain keys under the latest.
    pub gainers: Vec<NodeId>,
    /// The key of every server that was ever listed.
    server_keys: Vec<SecretKey>,
    /// Whether it acts on every cause that names a liar. That would hide stalls, so only a failed run does.
    pub declares_any_named_liar: bool,
    dialled: BTreeSet<NodeId>,
    reports: Reports,
    /// Overrides that it has signed, which anybody may replay.
    orders: Vec<Signed<Override>>,
    /// Its last word on each group.
    emergencies: BTreeMap<GroupId, Signed<Emergency>>,
    /// The certificate of each salvage that is under way.
    salvages: BTreeMap<GroupId, EraCertificate>,
}

fn enlist(env: &mut Env, keys: &mut Vec<SecretKey>) -> Node {
    let (number, key) = (keys.len(), SecretKey::generate(&mut env.rng));
    keys.push(key.clone());
    let (name, provider) = (format!("s{number}"), format!("p{}", number % 4));
    Node { address: format!("{name}:1"), name, provider, key: key.public() }
}

impl Operator {
    pub fn new(env: &mut Env, plan: &Plan, namespace: Namespace) -> Self {
        let [key, owner] = [(); 2].map(|()| SecretKey::generate(&mut env.rng));
        let cluster = Cluster { operator: key.public(), nonce: env.rng.random() };
        let admission =
            Admission { namespace, owner: owner.public(), secrets_check: Digest([0; 24]) };
        let mut server_keys = Vec::new();
        let count = plan.groups * (3 * usize::from(plan.faults) + 1);
        let servers: Vec<Node> = (0..count).map(|_| enlist(env, &mut server_keys)).collect();
        let body = placement::first_map(cluster, plan.faults, &servers).expect("the list is valid");
        Self {
            admission: Signed::new(&cluster, &key, admission),
            maps: vec![Map::sign(body, &key).expect("placement makes valid maps")],
            signed_at: vec![0],
            gainers: Vec::new(),
            key,
            owner,
            server_keys,
            declares_any_named_liar: false,
            dialled: BTreeSet::new(),
            reports: Reports::new(),
            orders: Vec::new(),
            emergencies: BTreeMap::new(),
            salvages: BTreeMap::new(),
        }
    }

    pub fn map(&self) -> &Map {
        self.maps.last().expect("there is a first map")
    }

    pub fn charter(&self, charter: Charter) -> EraCertificate {
        let charter = Signed::new(&self.map().cluster, &self.owner, charter);
        EraCertificate::Charter((self.admission.clone(), charter).into())
    }

    pub fn revoke(&self, key: PublicKey) -> Fact {
        let revocation = Revocation(Holder { namespace: self.admission.body.namespace, key });
        let revocation = Signed::new(&self.map().cluster, &self.owner, revocation);
        Fact::Revoked((self.admission.clone(), revocation).into())
    }

    pub fn grant(&self, holder: PublicKey, role: Role) -> Credential {
        let grant = Grant { namespace: self.admission.body.namespace, holder, role, expires: None };
        let grant = Signed::new(&self.map().cluster, &self.owner, grant);
        Credential { admission: self.admission.clone(), grant }
    }
}

impl World {
    /// Formats and starts the servers that the newest map adds.
    pub fn provision(&mut self) {
        let map = self.operator.map().clone();
        let mut newcomers: Vec<_> = map
            .nodes
            .iter()
            .filter(|(id, _)| !self.servers.contains_key(&(id.0 as usize)))
            .collect();
        while !newcomers.is_empty() {
            let (&id, node) = newcomers.swap_remove(self.env.below(newcomers.len()));
            let group = map.layouts().find_map(|layout| layout.group_with(id));
            let key = self.operator.server_keys.iter().find(|key| key.public() == node.key);
            let (group, key) = group.zip(key).expect("the operator listed it");
            let mut server = Server::new(id, group, key.clone(), map.clone());
            let liars = self.members(group).filter(|member| member.liar).count();
            server.liar = liars < self.plan.liars && self.can_spare(group);
            if matches!(map.phase, Phase::Switching { .. }) {
                // It stands for the disk of the member that it replaces.
                server.amnesia = Amnesia::Evident;
            }
            self.reuse_machine(&mut server);
            self.servers.insert(id.0 as usize, server);
            let delay = self.env.up_to(self.network.weather.worst);
            self.env.after(delay, Task::Start(Host::Server(id.0 as usize)));
        }
        self.poll_soon(Host::Operator);
    }

    pub fn publish(&mut self, body: MapBody) {
        let map = Map::sign(body, &self.operator.key).expect("placement makes valid maps");
        let groups: Vec<_> = map.layouts().map(|layout| &layout.groups).collect();
        let phase = match map.phase {
            Phase::Settled => "map: settled",
            Phase::Copying { .. } => "map: copying",
            Phase::Switching { .. } => "map: switching",
        };
        let homes: Vec<_> = self.keys.iter().map(|key| map.layout.group_of(&key.id)).collect();
        let line = format_args!("signs {phase} {} {groups:?}, keys in {homes:?}", map.epoch());
        self.env.trace(Host::Operator, line);
        self.env.count(phase);
        self.operator.gainers = placement::gainers(&map).into_values().flatten().collect();
        self.operator.maps.push(map);
        self.operator.signed_at.push(self.oracle.tick());
        if self.plan.careless && self.nemesis.storming {
            self.switch_off_leavers();
        }
        self.provision();
    }

    /// Lists `joining` new servers in place of `leaving`. Returns whether placement allows that.
    pub fn revise(&mut self, leaving: &[NodeId], joining: usize, name: &'static str) -> bool {
        let map = self.operator.map().clone();
        let mut servers = placement::servers(&map);
        servers.retain(|server| !leaving.iter().any(|id| map.nodes[id].key == server.key));
        servers.extend((0..joining).map(|_| enlist(&mut self.env, &mut self.operator.server_keys)));
        self.apply(&servers, name)
    }

    pub fn apply(&mut self, servers: &[Node], name: &'static str) -> bool {
        let Ok(Some(body)) = placement::revise(self.operator.map(), servers) else { return false };
        let Operator { maps, reports, .. } = &self.operator;
        let signed_at = |epoch| maps.iter().find(|map| map.epoch() == epoch).cloned();
        if !placement::swap_blockers(self.operator.map(), &body, reports, signed_at).is_empty() {
            self.env.count("change: swap put off");
            return false;
        }
        self.env.count(name);
        self.publish(body);
        true
    }

    /// Begins a random change, or meddles with the one under way, or else tries again soon.
    pub fn change_map(&mut self) {
        if !self.nemesis.storming {
            return;
        }
        let map = self.operator.map().clone();
        let groups: Vec<_> = placement::target(&map).groups.values().cloned().collect();
        let members = self.env.pick(&groups).unwrap_or_default();
        let gainers: Vec<NodeId> = placement::gainers(&map).into_values().flatten().collect();
        let changed = match (&map.phase, self.env.below(8)) {
            _ if self.oracle.restores.is_under_way() => false,
            (Phase::Settled, 0..3) if groups.len() == 1 => {
                self.revise(&[], members.len(), "change: grow")
            }
            (Phase::Settled, 0..5) if groups.len() > 1 => self.revise(&members, 0, "change: drain"),
            (Phase::Settled, 7) => {
                let mut servers = placement::servers(&map);
                servers
                    .iter_mut()
                    .filter(|_| self.env.chance(0.5))
                    .for_each(|s| s.address.push('0'));
                self.apply(&servers, "change: new addresses")
            }
            (Phase::Settled, _) => {
                let count = self.env.one_of([1, 1, 1, 2, members.len()]);
                let first = self.env.below(members.len() - count + 1);
                self.revise(&members[first..first + count], count, "change: replace")
            }
            (Phase::Copying { .. }, 0) if self.env.chance(0.2) => {
                self.env.count("change: abandoned");
                placement::abandon(&map).map(|body| self.publish(body)).is_some()
            }
            (_, 1) if self.env.chance(0.5) => {
                let choices = self.env.one_of([&gainers, &members]);
                // Half of the time it goes on, so that swaps come back to back.
                self.env.pick(choices).is_some_and(|leaving| self.swap_living(leaving))
                    && self.env.chance(0.5)
            }
            // Placement must refuse this.
            (Phase::Switching { .. }, 2..5) => {
                self.revise(&members, members.len(), "change: two at once")
            }
            _ => false,
        };
        if !changed {
            self.env.after(8 * self.plan.weather.latency, Task::Start(Host::Operator));
        }
    }

    /// Swaps out a member whose disk still works. That disk counts as lost only if the swap is signed.
    fn swap_living(&mut self, leaving: NodeId) -> bool {
        let index = leaving.0 as usize;
        let server = self.server(index);
        let unharmed = (server.amnesia, server.ever_harmed, server.unmounted.take());
        // The mark comes first, since it limits whether the newcomer may be a liar.
        let is_signed = self.may_forget(index, Amnesia::Evident)
            && self.revise(&[leaving], 1, "change: living member swapped");
        if !is_signed {
            self.env.trace(Host::Operator, format_args!("does not swap {leaving}"));
            let server = self.server(index);
            (server.amnesia, server.ever_harmed, server.unmounted) = unharmed;
        }
        is_signed
    }

    /// Whether a client with this map can still find an honest server to tell it of a newer one.
    pub fn leads_to_the_cluster(&self, map: &Map) -> bool {
        let helps = |id: &NodeId| {
            self.operator.map().nodes.contains_key(id)
                && !self.servers[&(id.0 as usize)].is_faulty()
        };
        map.layout.groups.values().all(|members| members.iter().any(helps))
    }

    fn instruct(&mut self, node: NodeId, request: Request) {
        self.network.send(&mut self.env, Host::Operator, node, request);
    }

    pub fn operator_receives(&mut self, Arrival { node, packet, .. }: Arrival) {
        match packet {
            Packet::Open => {
                let epoch = self.operator.map().epoch();
                self.instruct(node, Request::Hello { credential: None, epoch });
            }
            Packet::Close => drop(self.operator.reports.remove(&node)),
            Packet::Reply(Reply::Status { status, .. }) => {
                self.operator.reports.insert(node, *status);
                self.consider_override(node);
            }
            Packet::Reply(Reply::Done { request: VOUCH }) => self.env.count("override: vouched"),
            Packet::Reply(Reply::Done { request: SALVAGE }) => self.env.count("override: salvaged"),
            Packet::Reply(Reply::Done { request: DECLARE }) => self.env.count("override: declared"),
            _ => {}
        }
    }

    fn consider_override(&mut self, node: NodeId) {
        let Some(wait) = &self.operator.reports[&node].wait else { return };
        let (ticket, server) = (wait.ticket, &self.servers[&(node.0 as usize)]);
        // The report may be from before the disk was harmed, but then so is its ticket.
        let intact = server.amnesia == Amnesia::None || !server.ever_harmed;
        let those = |picked: fn(&Server) -> bool| -> Vec<NodeId> {
            let listed = self.operator.map().nodes.keys().copied();
            listed.filter(|id| *id != node && picked(&self.servers[&(id.0 as usize)])).collect()
        };
        let (faulty, dead) = (those(Server::is_faulty), those(|s| s.fate == Fate::Dead));
        let lies = |id: &NodeId| self.servers.get(&(id.0 as usize)).is_some_and(|it| it.liar);
        let disputes =
            |it: &Stuck| matches!(&it.cause, Cause::Disputed(_, sides) if sides.iter().any(lies));
        let names_a_liar = wait.lost.iter().any(lies)
            || self.operator.reports[&node].stuck.iter().any(disputes)
            || self.operator.declares_any_named_liar && wait.missing.iter().any(lies);
        let is_switching = matches!(self.operator.map().phase, Phase::Switching { .. });
        let impatient = self.nemesis.storming
            && self.plan.impatient
            && (self.plan.overrides_switches || !is_switching);
        // A server that gains slots merges from other groups too.
        let mut groups = self.operator.map().layouts().flat_map(|layout| layout.groups.keys());
        let gains = is_switching && self.operator.gainers.contains(&node);
        let may_salvage = wait.need == Need::Salvage
            && groups
                .all(|&group| group != server.group && !gains || self.has_honest_copies(group));
        drop(groups);
        let remedy = match self.env.below(4) {
            3 if self.nemesis.over && may_salvage => Remedy::Salvage,
            // Only a right verdict keeps the promises, so the operator knows which witnesses lie.
            _ if matches!(wait.need, Need::Verdict(_)) => {
                let trusted = self.operator.map().nodes.keys().copied().filter(|it| !lies(it));
                Remedy::SalvageWith(Verdict { trusted: trusted.collect(), keeps_the_rest: true })
            }
            0 if impatient && intact => Remedy::Vouch,
            1 if impatient && !faulty.is_empty() => Remedy::Declare(faulty),
            2 if impatient => {
                let Some(order) = self.env.pick(&self.operator.orders) else { return };
                return self.instruct(node, Request::Override { request: 0, order });
            }
            // A liar that says its disk is lost, or disputes a key, can stop a merge from every member.
            _ if self.nemesis.over && names_a_liar && !faulty.is_empty() => Remedy::Declare(faulty),
            _ if self.nemesis.over && !dead.is_empty() => Remedy::Declare(dead),
            _ => return,
        };
        self.order(node, ticket, remedy);
    }

    pub fn order(&mut self, node: NodeId, ticket: u64, remedy: Remedy) {
        let request = match remedy {
            Remedy::Vouch => VOUCH,
            Remedy::Declare(_) => DECLARE,
            Remedy::Salvage | Remedy::SalvageWith(_) => SALVAGE,
        };
        let group = self.server(node.0 as usize).group;
        match &remedy {
            Remedy::Declare(faulty) => {
                let group_of = |node: &NodeId| self.servers[&(node.0 as usize)].group;
                let mut groups = BTreeMap::<_, Vec<_>>::new();
                faulty.iter().for_each(|it| groups.entry(group_of(it)).or_default().push(*it));
                groups.into_iter().for_each(|(group, absent)| self.set_emergency(group, absent));
            }
            Remedy::Salvage if !self.operator.salvages.contains_key(&group) => {
                let certificate = self.sign_salvage(group);
                self.operator.salvages.insert(group, certificate);
            }
            _ => {}
        }
        self.tell_emergencies(node);
        self.server(node.0 as usize).vouched |= request == VOUCH;
        let Operator { key, maps, orders, .. } = &mut self.operator;
        let body = Override { node, ticket, remedy };
        let known = orders.iter().find(|order| order.body == body).cloned();
        let order = known.unwrap_or_else(|| Signed::new(&maps[0].cluster, key, body));
        orders.push(order.clone());
        self.instruct(node, Request::Override { request, order });
    }

    /// One that names nobody ends the last.
    fn set_emergency(&mut self, group: GroupId, absent: Vec<NodeId>) {
        let Operator { key, maps, emergencies, .. } = &mut self.operator;
        if emergencies.get(&group).map_or(&[][..], |signed| &signed.body.absent) != absent {
            let emergency = Emergency { group, serial: self.oracle.tick(), absent };
            self.env.trace(Host::Operator, format_args!("signs {emergency:?}"));
            emergencies.insert(group, Signed::new(&maps[0].cluster, key, emergency));
        }
    }

    fn tell_emergencies(&mut self, node: NodeId) {
        let Operator { emergencies, salvages, .. } = &self.operator;
        let facts = emergencies.values().cloned().map(Fact::Emergency).map(Request::Learn);
        for request in Vec::from_iter(facts.chain(salvages.values().cloned().map(Request::Era))) {
            self.instruct(node, request);
        }
    }

    pub fn poll_operator(&mut self) {
        let pause = 6 * self.plan.weather.latency + self.env.now / 64;
        self.poll_by(Host::Operator, self.env.now + pause);
        let is_needed = self.operator.maps.len() > 1
            || self.plan.impatient
            || !self.operator.orders.is_empty()
            || self.servers.values().any(|s| {
                let may_be_stuck = (s.liar || s.ever_harmed) && s.serves().is_none();
                s.fate == Fate::Dead || self.nemesis.over && may_be_stuck
            });
        // A merge may wait for a writer to decide a key.
        if self.nemesis.over && !self.is_settled() {
            self.keep_writer_connected(4 * self.plan.storm);
        }
        if !is_needed {
            return;
        }
        if !self.plan.directed || self.nemesis.over {
            self.advance_change();
        }
        for group in BTreeSet::from_iter(self.servers.values().map(|server| server.group)) {
            if self.honest_members().all(|it| it.group != group || it.serves().is_some()) {
                self.set_emergency(group, Vec::new());
                self.operator.salvages.remove(&group);
            }
        }
        let map = self.operator.map().clone();
        let known = self.operator.maps.iter().flat_map(|map| map.nodes.keys().copied());
        for node in BTreeSet::from_iter(known) {
            if self.operator.dialled.insert(node) {
                self.network.connect(&mut self.env, Host::Operator, node);
            }
            // Nobody makes sure that a server which has left hears of it.
            if !map.nodes.contains_key(&node) && self.env.chance(0.9) {
                continue;
            }
            if self.operator.reports.get(&node).is_some_and(|r| r.standing.epoch < map.epoch()) {
                self.instruct(node, Request::Map(map.signed().clone()));
            }
            // A replica gives no status right after an emergency, until its next commit has landed.
            self.instruct(node, Request::Status { request: 0 });
            self.tell_emergencies(node);
        }
    }

    fn advance_change(&mut self) {
        let map = self.operator.map().clone();
        let Some(next) = placement::proceed(&map) else { return };
        let progress = placement::progress(&map, &self.operator.reports);
        let is_dead = |id: &NodeId| self.servers[&(id.0 as usize)].fate == Fate::Dead;
        let dead = placement::gainers(&map).into_values().flatten().find(is_dead);
        let is_copying = matches!(map.phase, Phase::Copying { .. });
        // Switching early is safe. It is also the way on when too few can be copied from.
        if progress.may_go_on() || (is_copying && self.env.chance(0.1)) {
            self.publish(next);
        } else if let Some(dead) = dead {
            self.revise(&[dead], 1, "change: dead newcomer swapped");
        }
    }
}
