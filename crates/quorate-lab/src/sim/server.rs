//! Drives a replica as the real server does: its sessions, its commits and its marker.

use quorate_member::{Config, Disk, Event, Machine, Marker, Origin, Output, Replica};
use quorate_protocol::crypto::{SecretKey, encode};
use quorate_protocol::incarnation::{Condition, Incarnation, Standing};
use quorate_protocol::map::{GroupId, Map, NodeId};
use quorate_protocol::record::Key;
use quorate_protocol::storage::{Commit, DiskFull, Storage};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};
use rand::RngExt;

use super::careless::Unmounted;
use super::disk::{Image, Store};
use super::env::{Host, Task};
use super::network::{Arrival, End, Packet};
use super::oracle::Check;
use super::restore::SURVEY;
use super::world::World;
use super::{liars, trace};

/// Added to a liar's index for a second process with the same key.
pub const TWIN: usize = 1000;
const OPERATOR_PATIENCE: Micros = 10 * SECOND;

/// How far a commit has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Issued,
    Durable,
    Marked,
    Visible,
}

pub struct InFlight {
    commit: Commit,
    marker: Marker,
    pub stage: Stage,
}

/// The worst that has been done to a disk since its replica last finished a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Amnesia {
    None,
    /// It was emptied, which the replica can always tell.
    Evident,
    /// It may lack something with nothing to show for it.
    Hidden,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Serving,
    /// It will never start again, and so is one of the f faulty.
    Dead,
    /// It was stopped before it heard that the map had dropped it, so it still has its key.
    SwitchedOff,
    Retired,
}

pub struct Server {
    pub node: NodeId,
    pub group: GroupId,
    pub key: SecretKey,
    pub liar: bool,
    pub fate: Fate,
    pub amnesia: Amnesia,
    pub ever_harmed: bool,
    /// Whether its disk shows that it is a copy.
    pub origin: Origin,
    /// Its real disk, while it runs on an empty directory.
    pub unmounted: Option<Unmounted>,
    /// Whether it has gone back to an older disk since it last merged as a lost one.
    pub has_gone_back: bool,
    /// When it last stopped or entered an epoch, if it is honest.
    pub last_upheaval: Micros,
    /// Whether its key and disk were those of a removed server.
    pub is_relisted: bool,
    /// Whether the operator has ever vouched for it, which lets it skip a merge.
    pub vouched: bool,
    /// The map in its configuration file.
    pub map: Map,
    pub store: Store,
    pub marker: Option<Marker>,
    /// The disk and the marker after each commit.
    pub snapshots: Vec<(Image, Option<Marker>)>,
    pub keeps_snapshots: bool,
    pub full_until: Micros,
    /// Whether its last commit found no room, and has yet to be tried again.
    pub awaits_room: bool,
    /// When its last merge began, on the history's clock.
    pub merge_began: u64,
    has_merged: bool,
    /// The requests of its passes that a run holds up, by peer.
    held_back: Vec<(NodeId, Request)>,
    /// Since when it has voted with an unreadable top, beside a dead member.
    stuck_since: Option<Micros>,
    pub machine: Option<Box<dyn Machine>>,
    /// As of its last poll, while it is up.
    pub standing: Option<Standing>,
    /// Whether it then had yet to merge the users' namespace, though it may vote in others.
    pub is_unmerged: bool,
    pub in_flight: Option<InFlight>,
    /// How many commits it has begun.
    pub commits: u64,
    checks: Vec<quorate_member::Check>,
}

impl Server {
    /// A server with a newly formatted store.
    pub fn new(node: NodeId, group: GroupId, key: SecretKey, map: Map) -> Self {
        let mut image = Image::default();
        image.apply(&quorate_member::format(&key.public(), Some(&map)));
        let store = Store::default();
        store.image.replace(image.clone());
        Self {
            node,
            group,
            key,
            liar: false,
            fate: Fate::Serving,
            amnesia: Amnesia::None,
            ever_harmed: false,
            origin: Origin::Own,
            unmounted: None,
            has_gone_back: false,
            last_upheaval: 0,
            is_relisted: false,
            vouched: false,
            map,
            store,
            marker: None,
            snapshots: vec![(image, None)],
            keeps_snapshots: true,
            full_until: 0,
            awaits_room: false,
            merge_began: 0,
            has_merged: true,
            held_back: Vec::new(),
            stuck_since: None,
            machine: None,
            standing: None,
            is_unmerged: false,
            in_flight: None,
            commits: 0,
            checks: Vec::new(),
        }
    }

    pub fn is_faulty(&self) -> bool {
        self.liar || self.fate == Fate::Dead
    }

    pub fn votes(&self) -> bool {
        self.standing
            .as_ref()
            .is_some_and(|it| it.is_voting() && (it.adopting || !self.is_unmerged))
    }

    /// Whether it votes, and has no damage.
    pub fn is_sound(&self) -> bool {
        self.votes() && !self.store.image.borrow().is_damaged()
    }

    /// The epoch in which it answers for all of its slots, if it does.
    pub fn serves(&self) -> Option<u64> {
        let standing = self.standing.as_ref()?;
        (standing.is_voting() && !standing.adopting && !self.is_unmerged).then_some(standing.epoch)
    }

    fn apply(&mut self, commit: &Commit) {
        let mut image = self.store.image.borrow_mut();
        let was_damaged = image.is_damaged();
        image.apply(commit);
        if was_damaged && !image.is_damaged() && self.serves().is_some() {
            self.amnesia = Amnesia::None;
        }
        if self.keeps_snapshots {
            self.snapshots.push((image.undamaged(), self.marker));
        }
    }
}

impl World {
    pub fn server(&mut self, index: usize) -> &mut Server {
        self.servers.get_mut(&index).expect("the server exists")
    }

    pub fn start_server(&mut self, index: usize) {
        let host = Host::Server(index);
        let startable = |server: &Server| server.machine.is_none() && server.fate == Fate::Serving;
        if !self.servers.get(&index).is_some_and(startable) {
            return;
        }
        self.process(host).born = self.env.now;
        let now = self.clock(host);
        let server = self.servers.get_mut(&index).expect("the server exists");
        if !self.plan.directed && self.env.chance(0.1) {
            server.map = self.operator.map().clone();
        }
        let damaged = server.store.image.borrow_mut().reopen(&mut self.env.rng);
        if server.store.feed_end() == 0 {
            server.store.image.borrow_mut().contents.segment_bits = self.plan.segment_bits;
        }
        if !self.plan.directed {
            server.store.cache = self.env.chance(0.5).then(Default::default);
        }
        let (key, map, seed) = (server.key.clone(), server.map.clone(), self.env.rng.random());
        let config = Config { key, map, seed, tuning: self.plan.replica };
        let disk = Disk { marker: server.marker, damaged, origin: server.origin };
        let (replica, marker) = match Replica::start(now, config, server.store.clone(), disk) {
            Ok(started) => started,
            Err(error) => return self.oracle.fail(Check::Contract, format!("{host}: {error}")),
        };
        self.env.trace(host, format_args!("starts on {disk:?} as {marker:?}"));
        self.env.count(match marker.condition {
            Condition::Voting => "start: voting at once",
            Condition::Unproven => "start: unproven",
            Condition::Lost => "start: lost",
        });
        server.marker = Some(marker);
        let machine = match server.liar {
            true => liars::corrupt(self, index, replica),
            false => Box::new(replica),
        };
        self.server(index).machine = Some(machine);
        self.poll_by(host, self.env.now);
    }

    /// Kills the process. A commit that was not yet durable is kept or lost.
    pub fn stop_server(&mut self, index: usize) {
        self.retire_machine(index);
        self.halt(Host::Server(index));
        let kept = self.env.chance(0.5);
        let server = self.server(index);
        (server.standing, server.awaits_room) = (None, false);
        server.checks.clear();
        server.held_back.clear();
        let Some(InFlight { commit, stage, .. }) = server.in_flight.take() else { return };
        if matches!(stage, Stage::Durable | Stage::Marked) || (stage == Stage::Issued && kept) {
            server.apply(&commit);
        }
        self.env.count(match stage {
            Stage::Issued if kept => "crash: before durable, commit kept",
            Stage::Issued => "crash: before durable, commit lost",
            Stage::Durable => "crash: before the marker",
            Stage::Marked => "crash: before visible",
            Stage::Visible => "crash: before Committed",
        });
    }

    /// Drops a server's machine, after a last look at its report.
    pub fn retire_machine(&mut self, index: usize) {
        let Some(machine) = self.server(index).machine.take() else { return };
        if self.servers[&index].liar {
            return;
        }
        self.server(index).last_upheaval = self.env.now;
        let status = machine.status();
        self.env.add("replica: records repaired", status.counters.repaired);
        for feed in status.feeds {
            self.judge_accusation(Host::Server(index), feed.peer, (feed.lies, feed.last_offence));
        }
    }

    /// Kills the process, and starts it again after `downtime`.
    pub fn restart_server(&mut self, index: usize, downtime: Micros) {
        self.stop_server(index);
        self.env.after(downtime, Task::Start(Host::Server(index)));
    }

    pub fn tell_server(&mut self, index: usize, event: Event) {
        self.review_shortage(index);
        let now = self.clock(Host::Server(index));
        if let Some(machine) = &mut self.server(index).machine {
            machine.handle(now, event);
            self.poll_soon(Host::Server(index));
        }
    }

    pub fn server_receives(&mut self, index: usize, arrival: Arrival) {
        let Arrival { wire, end, from, node, packet, .. } = arrival;
        if self.servers.get(&index).is_none_or(|server| server.machine.is_none()) {
            self.network.close(&mut self.env, wire, end);
            return;
        }
        let event = match (packet, end) {
            (Packet::Open, End::Acceptor) => {
                self.network.accept(&mut self.env, wire);
                let key = match from {
                    Host::Server(peer) => &self.servers[&(peer % TWIN)].key,
                    Host::User(user) => &self.users[user].key,
                    Host::Operator => &self.operator.key,
                    Host::Lister => &self.lister.as_ref().expect("it has dialled").key,
                };
                Event::Opened(wire, key.public())
            }
            (Packet::Open, End::Dialer) => Event::PeerConnected(node),
            (Packet::Close, End::Acceptor) => Event::Closed(wire),
            (Packet::Close, End::Dialer) => Event::PeerDisconnected(node),
            (Packet::Request(request), _) => Event::Request(wire, request),
            (Packet::Reply(reply), _) => Event::PeerReply(node, reply),
        };
        if matches!(event, Event::PeerConnected(_) | Event::PeerDisconnected(_)) {
            self.server(index).held_back.retain(|(peer, _)| *peer != node);
        }
        self.tell_server(index, event);
    }

    pub fn poll_server(&mut self, index: usize) {
        self.review_shortage(index);
        let host = Host::Server(index);
        let now = self.clock(host);
        if self.nemesis.over {
            self.scrub(index);
        }
        let Some(Server { machine: Some(machine), node, .. }) = self.servers.get_mut(&index) else {
            return;
        };
        let mut outputs = Vec::new();
        machine.poll(now, &mut outputs);
        let (wake, standing) = (machine.next_wake(), machine.standing());
        let is_refused = |key: &Key| {
            let layout = &machine.map().layout;
            layout.members(layout.group_of(&key.id)).contains(node) && machine.answer(key).is_none()
        };
        let is_unmerged = self.keys.iter().any(is_refused) && machine.status().wait.is_some();
        self.wake_at(host, wake);
        self.note_standing(index, standing, is_unmerged);
        for output in outputs {
            if self.servers[&index].machine.is_some() {
                self.obey_server(index, output);
            }
        }
        if !self.servers[&index].held_back.is_empty() && !self.holds_passes_of(index) {
            for (peer, request) in std::mem::take(&mut self.server(index).held_back) {
                self.network.send(&mut self.env, host, peer, request);
            }
        }
    }

    fn holds_passes_of(&self, index: usize) -> bool {
        let server = &self.servers[&index];
        let votes = |key| server.machine.as_ref().is_some_and(|it| it.answer(key).is_some());
        (self.plan.holds_passes && self.nemesis.storming && server.serves().is_some())
            && (server.liar || self.keys.iter().any(votes))
            && !server.store.image.borrow().is_damaged()
    }

    /// In the calm the scrub finds every damaged block. A replica that can neither mend one nor hear
    /// from 2f+1 peers goes on voting, so the operator reboots it to have it merge.
    fn scrub(&mut self, index: usize) {
        let server = &self.servers[&index];
        server.store.image.borrow().scrub();
        let faulty = || self.members(server.group).filter(|member| member.is_faulty());
        let lacks_voters = faulty().count() >= usize::from(self.plan.faults)
            && faulty().any(|member| member.fate == Fate::Dead);
        let is_stuck = server.serves().is_some() && lacks_voters && !self.can_mend(server);
        let now = self.env.now;
        let since = &mut self.server(index).stuck_since;
        *since = is_stuck.then(|| since.unwrap_or(now));
        if since.is_some_and(|since| now > since + OPERATOR_PATIENCE) {
            self.env.count("calm: rebooted for a record that nobody has");
            self.reboot(index, 0);
        }
    }

    /// Whether an honest peer can read each of the server's damaged tops, or a later one.
    pub fn can_mend(&self, server: &Server) -> bool {
        let image = server.store.image.borrow();
        let is_elsewhere = |key: &Key| {
            self.honest_members().filter(|peer| peer.group == server.group).any(|peer| {
                let theirs = peer.store.image.borrow();
                !theirs.is_bad(key) && theirs.rank(key) >= image.rank(key)
            })
        };
        image.rotten.is_none()
            && image.keys().iter().filter(|key| image.is_bad(key)).all(is_elsewhere)
    }

    fn note_standing(&mut self, index: usize, standing: Standing, is_unmerged: bool) {
        let server = self.servers.get_mut(&index).expect("the server exists");
        let was_unmerged = std::mem::replace(&mut server.is_unmerged, is_unmerged);
        if server.standing.as_ref() == Some(&standing) && was_unmerged == is_unmerged {
            return;
        }
        self.env.trace(Host::Server(index), format_args!("is {}", trace::standing(&standing)));
        if !server.liar && server.standing.as_ref().is_some_and(|it| it.epoch != standing.epoch) {
            server.last_upheaval = self.env.now;
        }
        if let Some(before) = &server.standing {
            match (before.condition, standing.condition) {
                (Condition::Lost, Condition::Voting) => {
                    server.has_gone_back = false;
                    self.env.count("merge: of a lost disk")
                }
                (Condition::Unproven, Condition::Voting) => self.env.count("merge: unproven disk"),
                _ if before.adopting && !standing.adopting => self.env.count("merge: of new slots"),
                _ => {}
            }
        }
        if standing.condition == Condition::Lost && !server.ever_harmed && !server.liar {
            self.oracle.fail(Check::Unframed, format!("s{index} takes its sound disk for lost"));
        }
        if !standing.is_voting() && server.has_merged {
            (server.merge_began, server.has_merged) = (self.oracle.tick(), false);
        }
        server.has_merged |= standing.is_voting();
        server.standing = Some(standing);
        if server.serves().is_some() && !server.store.image.borrow().is_damaged() {
            server.amnesia = Amnesia::None;
        }
        let group = server.group;
        // A liar may have kept an incarnation that an old disk lacks. Showing it forces one more merge, which
        // needs the liars again. A disk that was known to be lost has leapt past all of those.
        let must_merge = !server.liar && server.has_gone_back && server.serves().is_none();
        if must_merge && self.nemesis.over {
            self.let_help(&self.needed_liars() | &self.nemesis.helpers);
        }
        self.count_losses(group);
        self.check_all_tops();
    }

    fn obey_server(&mut self, index: usize, output: Output) {
        let host = Host::Server(index);
        match output {
            Output::Reply(wire, reply) => {
                if !self.servers[&index].liar && self.trial.is_none() {
                    self.observe_reply(index, wire, &reply);
                    self.hear_survey(index, &reply);
                    if let Err(error) = borsh::from_slice::<Reply>(&encode(&reply)) {
                        self.oracle.fail(Check::Contract, format!("{reply:?}: {error}"));
                    }
                }
                self.network.reply(&mut self.env, wire, reply);
            }
            Output::Admit(..) => {}
            Output::Close(wire) => drop(self.network.close(&mut self.env, wire, End::Acceptor)),
            Output::Connect(node, _) => self.network.connect(&mut self.env, host, node),
            Output::Disconnect(node) => self.network.disconnect(&mut self.env, host, node),
            Output::Send(node, request @ Request::Pass { .. }) if self.holds_passes_of(index) => {
                self.server(index).held_back.push((node, request));
            }
            Output::Send(node, request) => {
                self.maybe_set_trap(host, &request);
                self.maybe_trap_follower(host, node, &request);
                self.network.send(&mut self.env, host, node, request);
            }
            Output::Commit(commit, marker) => {
                self.begin_commit(index, std::sync::Arc::unwrap_or_clone(commit), marker)
            }
            Output::Check(check) => {
                self.server(index).checks.push(check);
                let slow = self.env.chance(self.network.weather.stragglers);
                let most = if slow { self.network.weather.worst } else { self.plan.fsync / 2 };
                let delay = self.env.up_to(most);
                self.env.after(delay, Task::Check(index));
            }
            Output::Damaged(_) => {
                self.env.count("replica: found damage");
                let downtime = self.env.between(1, self.plan.weather.worst);
                self.restart_server(index, downtime);
            }
            Output::Released => self.server(index).origin = Origin::Own,
            // It heard of its removal first. The operator puts its key back, and starts afresh.
            Output::Retired if std::mem::take(&mut self.server(index).is_relisted) => {
                self.restart_server(index, 0);
                self.server(index).store.image.take();
            }
            Output::Retired => {
                self.env.count("replica: retired");
                let node = self.servers[&index].node;
                if self.operator.map().nodes.contains_key(&node) {
                    self.oracle.fail(Check::Contract, format!("{host} retired while in the map"));
                }
                self.stop_server(index);
                self.server(index).fate = Fate::Retired;
            }
        }
    }

    /// Passes on an honest server's answer to a visit of the owner or the operator.
    fn hear_survey(&mut self, index: usize, reply: &Reply) {
        let epoch = self.servers[&index].standing.as_ref().map_or(0, |standing| standing.epoch);
        match reply {
            Reply::Survey { request: SURVEY, reports, .. } => self.restorer.hear(index, reports),
            Reply::Survey { reports, .. } => {
                self.owner.reports.extend(reports.iter().map(|it| (index, (epoch, *it))));
            }
            _ => {}
        }
    }

    /// Ends any one of a server's checks.
    pub fn end_check(&mut self, index: usize) {
        let Some(server) = self.servers.get_mut(&index).filter(|it| !it.checks.is_empty()) else {
            return;
        };
        let check = server.checks.swap_remove(self.env.below(server.checks.len()));
        self.tell_server(index, Event::Checked(check.run()));
    }

    fn begin_commit(&mut self, index: usize, commit: Commit, marker: Marker) {
        if self.trial.is_none() {
            self.check_commit(index, &commit);
        }
        let server = self.server(index);
        server.commits += 1;
        // Once it may vote on the empty directory, the real disk is an old one.
        let own = Incarnation { node: server.node, number: 0, nonce: marker.incarnation };
        server.unmounted.take_if(|_| own.nonce != 0 && !own.is_provisional());
        server.in_flight = Some(InFlight { commit, marker, stage: Stage::Issued });
        let task = Task::Commit(index, server.commits);
        let slow = self.env.chance(self.network.weather.stragglers);
        let most = if slow { self.network.weather.worst } else { 2 * self.plan.fsync };
        let delay = self.env.between(self.plan.fsync / 2, most);
        self.env.after(delay, task);
    }

    pub fn advance_commit(&mut self, index: usize, number: u64) {
        let Some(server) = self.servers.get_mut(&index).filter(|s| s.commits == number) else {
            return;
        };
        let Some(mut flight) = server.in_flight.take() else { return };
        server.awaits_room = flight.stage == Stage::Issued && self.env.now < server.full_until;
        flight.stage = match flight.stage {
            Stage::Issued if server.awaits_room => {
                self.env.count("commit: disk full");
                return self.tell_server(index, Event::Committed(Err(DiskFull)));
            }
            Stage::Issued => Stage::Durable,
            Stage::Durable => {
                server.marker = Some(flight.marker);
                Stage::Marked
            }
            Stage::Marked => {
                let dropped = |server: &Server| server.store.image.borrow().contents.drops as u64;
                let before = dropped(server);
                server.apply(&flight.commit);
                self.env.add("replica: dropped a dead key", dropped(server) - before);
                let line = format_args!("commits {}", trace::Changes(&flight.commit));
                self.env.trace(Host::Server(index), line);
                Stage::Visible
            }
            Stage::Visible => {
                self.tell_server(index, Event::Committed(Ok(())));
                return self.check_all_tops();
            }
        };
        if flight.stage == Stage::Durable {
            self.observe_ledgers(index, &flight.commit);
        }
        let is_late =
            flight.stage == Stage::Visible && self.plan.late_reports && self.env.chance(0.3);
        self.server(index).in_flight = Some(flight);
        let delay = self.env.up_to(if is_late {
            8 * self.plan.weather.latency
        } else {
            self.plan.fsync / 4
        });
        self.env.after(delay, Task::Commit(index, number));
        self.maybe_crash_in_commit(index);
    }
}
