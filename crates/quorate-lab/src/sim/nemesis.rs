//! Faults, and the limits of the threat model that they stay within.
//!
//! Some strike at random times. Others are traps: when a host sends a request, some of its links
//! stall, and whoever answers first is struck. That leaves votes in flight across a recovery far
//! more often than chance would.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use quorate_protocol::formats::pass;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{GroupId, NodeId, Phase};
use quorate_protocol::quota::Terms;
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use super::accomplice::Hoard;
use super::env::{Host, Task};
use super::server::{Amnesia, Fate, Server, TWIN};
use super::world::World;
use crate::attack::Script;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Nothing passes from the host to one other.
    Stall,
    /// The host is cut off from many others, one way or both.
    Partition,
    Break,
    Pause,
    ClockJump,
    ClientCrash,
    /// The marker survives.
    Kill,
    Reboot,
    /// Most of a group reboots.
    Blackout,
    Wipe,
    /// To an earlier snapshot, with the marker kept or lost.
    Rollback,
    /// The store can't tell what it has lost.
    Damage,
    /// A few records are unreadable, and the store can name them.
    BadBlock,
    /// Commits fail, as when even the reserve is gone.
    DiskFull,
    /// Some of a group's disks are down to their reserve.
    LowSpace,
    Order,
    Compaction,
    /// For good.
    Death,
    /// A liar goes back to an earlier snapshot, marker and all.
    Restore,
    /// A liar becomes two processes, and each session reaches one of them.
    Twin,
    /// Most of a group starts on empty directories, and later on its real disks.
    Unmount,
}

impl Fault {
    pub const ALL: [Self; 21] = {
        use Fault::*;
        [
            Stall,
            Partition,
            Break,
            Pause,
            ClockJump,
            ClientCrash,
            Kill,
            Reboot,
            Blackout,
            Wipe,
            Rollback,
            Damage,
            BadBlock,
            DiskFull,
            LowSpace,
            Order,
            Compaction,
            Death,
            Restore,
            Twin,
            Unmount,
        ]
    };

    fn name(self) -> &'static str {
        match self {
            Self::Stall => "fault: stall",
            Self::Partition => "fault: partition",
            Self::Break => "fault: broken session",
            Self::Pause => "fault: pause",
            Self::ClockJump => "fault: clock jump",
            Self::ClientCrash => "fault: client crash",
            Self::Kill => "fault: kill",
            Self::Reboot => "fault: reboot",
            Self::Blackout => "fault: blackout",
            Self::Wipe => "fault: wipe",
            Self::Rollback => "fault: rollback",
            Self::Damage => "fault: damage",
            Self::BadBlock => "fault: bad block",
            Self::DiskFull => "fault: disk full",
            Self::LowSpace => "fault: disks down to their reserve",
            Self::Order => "fault: quota or eviction",
            Self::Compaction => "fault: records moved",
            Self::Death => "fault: death",
            Self::Restore => "fault: liar restored with its marker",
            Self::Twin => "fault: liar's twin",
            Self::Unmount => "slip: started on empty directories",
        }
    }
}

#[derive(Default)]
pub struct Nemesis {
    pub storming: bool,
    /// Whether the storm has been and gone.
    pub over: bool,
    /// When the calm began.
    pub ended_at: Micros,
    /// The liars that are honest with their peers, since a merge in the calm can't end without them.
    pub helpers: BTreeSet<usize>,
    /// Whether only readers' clients may start.
    pub keeps_writers_away: bool,
    /// The seed that the liars share.
    pub conspiracy: Option<u64>,
    /// What liars do, if a schedule says.
    pub script: Option<Script>,
    /// The groups with so many lost disks that they may never answer again.
    pub overwhelmed: BTreeSet<GroupId>,
    /// Those that have been restored, and have yet to merge.
    pub restored: BTreeSet<GroupId>,
    pub hoard: Rc<RefCell<Hoard>>,
    /// Whether some disk has been given a write that nobody can check.
    pub has_planted: bool,
    pub has_filled_disks: bool,
    /// The orders that the operator owes once the faults are over.
    pub last_terms: BTreeMap<Namespace, Terms>,
    /// The host whose next answer springs the trap.
    trap: Option<Host>,
    traps_set: usize,
    /// The one peer that each follower in a trap still hears, and its disk before its records moved.
    sole_peers: BTreeMap<Host, (usize, usize)>,
    /// The servers that clients can't reach.
    shunned: Vec<Host>,
}

const MAX_TRAPS: usize = 12;

impl Nemesis {
    pub fn springs(&mut self, to: Host, reply: &Reply) -> bool {
        let is_vote = matches!(
            reply,
            Reply::Voted(_)
                | Reply::Tell { .. }
                | Reply::Found { .. }
                | Reply::Done { .. }
                | Reply::Pass { .. }
        );
        self.trap.take_if(|host| *host == to && is_vote).is_some() && self.storming
    }
}

impl World {
    pub fn members(&self, group: GroupId) -> impl Iterator<Item = &Server> {
        let real = self.servers.range(..TWIN).map(|(_, server)| server);
        real.filter(move |server| server.group == group)
    }

    /// The members that the newest map names.
    fn listed(&self, group: GroupId) -> impl Iterator<Item = &Server> {
        self.members(group).filter(|server| self.operator.map().nodes.contains_key(&server.node))
    }

    /// Whether `group` can stand one more liar or dead server.
    pub fn can_spare(&self, group: GroupId) -> bool {
        let f = usize::from(self.plan.faults);
        let faulty = self.members(group).filter(|server| server.is_faulty()).count();
        let forgetful = self.members(group).filter(|s| s.amnesia != Amnesia::None).count();
        faulty < f && faulty + 1 + forgetful <= 2 * f
    }

    /// Notes that a disk is about to lose something, unless that could leave a write with no honest
    /// copy and the replicas unable to tell.
    pub fn may_forget(&mut self, index: usize, harm: Amnesia) -> bool {
        let group = self.servers[&index].group;
        let others = self.listed(group).filter(|other| other.node != self.servers[&index].node);
        let mut harms: Vec<Amnesia> = others.map(|other| other.amnesia).collect();
        let harm = harm.max(self.servers[&index].amnesia);
        harms.push(harm);
        harms.retain(|harm| *harm != Amnesia::None);
        let faulty = self.members(group).filter(|server| server.is_faulty()).count();
        let f = usize::from(self.plan.faults);
        let is_safe = harms.len() + faulty <= 2 * f || !harms.contains(&Amnesia::Hidden);
        let is_restored =
            self.nemesis.restored.contains(&group) || self.oracle.restores.is_under_way();
        let allowed = !is_restored && (harms.len() <= f || (self.plan.reckless && is_safe));
        if allowed {
            let server = self.server(index);
            (server.amnesia, server.ever_harmed, server.unmounted) = (harm, true, None);
        }
        allowed
    }

    /// Notes whether more than f members of `group` know that their disks are lost, or may have been
    /// swapped in. So do those that can't read one key's top, if no honest member has that or a later one.
    pub fn count_losses(&mut self, group: GroupId) {
        let is_lost = |server: &&Server| {
            !server.liar
                && server.unmounted.is_none()
                && (server.standing.as_ref().is_some_and(|s| s.condition == Condition::Lost)
                    || server.is_unmerged && server.amnesia == Amnesia::Evident)
        };
        let intact = || self.listed(group).filter(|it| !it.is_faulty() && !is_lost(it));
        let losers = |key: &Key| {
            let images = || intact().map(|it| it.store.image.borrow());
            let has_copy = |top| images().any(|it| !it.is_bad(key) && it.rank(key) >= top);
            images().filter(|it| it.is_bad(key) && !has_copy(it.rank(key))).count()
        };
        let damaged = intact().map(|it| it.store.image.borrow()).filter(|it| it.is_damaged());
        let map = self.operator.map();
        // Another namespace's loss holds up a change, but no rebuild.
        let is_rebuild = self.nemesis.over && map.phase == Phase::Settled;
        let matters = |key: &Key| !is_rebuild || key.namespace == self.keys[0].namespace;
        let keys = damaged.flat_map(|it| it.keys()).filter(matters);
        let lost = self.listed(group).filter(is_lost).count()
            + keys.map(|it| losers(&it)).max().unwrap_or(0);
        let swapped = match &map.phase {
            Phase::Switching { previous, since } if *since < map.epoch() => {
                let is_fresh = |server: &&Server| {
                    previous.group_with(server.node).is_none()
                        && !is_lost(server)
                        && server.standing.as_ref().is_some_and(|standing| !standing.is_voting())
                };
                self.listed(group).filter(is_fresh).count()
            }
            _ => 0,
        };
        let is_stuck = lost > 0 && lost + swapped > usize::from(self.plan.faults);
        if is_stuck && !self.has_honest_copies(group) {
            self.nemesis.overwhelmed.insert(group);
        } else if self.listed(group).all(|server| server.is_faulty() || server.is_sound()) {
            self.nemesis.overwhelmed.remove(&group);
            self.nemesis.restored.remove(&group);
        }
    }

    /// Whether every saved write of `group` is still on an honest disk, so that salvaging is safe.
    pub fn has_honest_copies(&self, group: GroupId) -> bool {
        let faulty = self.members(group).filter(|server| server.is_faulty()).count();
        let is_harmed = |server: &&Server| match server.amnesia {
            _ if server.is_faulty() => false,
            Amnesia::None => false,
            Amnesia::Evident => server.serves().is_none() || !self.can_mend(server),
            Amnesia::Hidden => true,
        };
        self.nemesis.restored.contains(&group)
            || faulty + self.listed(group).filter(is_harmed).count()
                <= 2 * usize::from(self.plan.faults)
    }

    fn hosts(&self) -> Vec<Host> {
        let serving = self.servers.iter().filter(|(_, server)| server.fate == Fate::Serving);
        let servers = serving.map(|(&index, _)| Host::Server(index));
        let lister = self.lister.as_ref().map(|_| Host::Lister);
        servers.chain((0..self.users.len()).map(Host::User)).chain(lister).collect()
    }

    fn duration(&mut self) -> Micros {
        self.env.between(self.plan.weather.latency, self.plan.storm / 2)
    }

    pub fn strike_anywhere(&mut self) {
        let Some(fault) = self.env.pick(&self.plan.menu) else { return };
        let mut hosts = self.hosts();
        while self.nemesis.storming && !hosts.is_empty() {
            let (host, duration) =
                (hosts.swap_remove(self.env.below(hosts.len())), self.duration());
            if self.strike(host, fault, duration) {
                return;
            }
        }
    }

    /// Until the next time, clients can't reach about f servers of each group, and some of the
    /// links between servers stall.
    pub fn rewire(&mut self) {
        self.env.count("fault: network rewired");
        let until = self.env.now + self.plan.storm / self.plan.rewirings as u64;
        let (servers, users): (Vec<Host>, Vec<Host>) =
            self.hosts().into_iter().partition(|host| matches!(host, Host::Server(_)));
        if self.nemesis.shunned.is_empty() || self.env.chance(0.3) {
            let count = servers.len().div_ceil(4).max(self.plan.faults.into());
            self.nemesis.shunned = (0..count).filter_map(|_| self.env.pick(&servers)).collect();
        }
        let share = self.env.one_of([0.0, 0.1, 0.25]);
        for &to in &servers {
            let users = users.iter().filter(|_| self.nemesis.shunned.contains(&to));
            for &from in servers.iter().filter(|_| self.env.chance(share)).chain(users) {
                self.network.stall(from, to, until + 1);
            }
        }
    }

    pub fn maybe_crash_in_commit(&mut self, index: usize) {
        if self.nemesis.storming && self.env.chance(self.plan.commit_crashes) {
            let fault = self.env.one_of([Fault::Kill, Fault::Kill, Fault::Reboot]);
            let downtime = self.duration() / 4;
            self.strike(Host::Server(index), fault, downtime);
        }
    }

    pub fn maybe_set_trap(&mut self, host: Host, request: &Request) {
        let weight = match request {
            Request::Fence { .. } => 1.0,
            Request::Write { .. } => 0.3,
            Request::Ask(..) | Request::Lookup { .. } => 0.1,
            _ => return,
        };
        let ready = self.nemesis.storming && self.nemesis.traps_set < MAX_TRAPS;
        if !ready || !self.env.chance(self.plan.traps * weight) {
            return;
        }
        self.nemesis.trap = Some(host);
        self.nemesis.traps_set += 1;
        let least = 30 * self.plan.weather.latency;
        for other in self.hosts() {
            if matches!(other, Host::Server(_)) && self.env.chance(0.6) {
                let until = self.env.now + self.env.between(least, self.plan.storm);
                self.env.trace(host, format_args!("is stalled toward {other} until {until}"));
                self.network.stall(host, other, until);
            }
        }
    }

    /// When a follower begins a listing, its other links stall and that peer's tops move. When it asks
    /// for a later page, the peer is rolled back.
    pub fn maybe_trap_follower(&mut self, host: Host, peer: NodeId, request: &Request) {
        let Request::Pass { message, .. } = request else { return };
        let pass::Request::Pull { list, entries: 1.., .. } = &**message else { return };
        if !self.nemesis.storming || self.plan.feed_traps == 0.0 {
            return;
        }
        let (peer, latency) = (peer.0 as usize, self.plan.weather.latency);
        let has_records = self.servers[&peer].store.image.borrow().keys().len() > 2;
        match self.nemesis.sole_peers.get(&host) {
            None if !list.is_empty() && has_records && self.env.chance(self.plan.feed_traps) => {
                self.nemesis.sole_peers.insert(host, (peer, self.snapshot(peer)));
                let until = self.env.now + self.env.between(60 * latency, self.plan.storm);
                for other in self.hosts().into_iter().filter(|it| *it != Host::Server(peer)) {
                    self.network.stall(other, host, until);
                }
                self.strike(Host::Server(peer), Fault::Compaction, 0);
            }
            Some(&(sole, before)) if sole == peer && list.is_empty() && self.env.chance(0.5) => {
                self.nemesis.sole_peers.remove(&host);
                if self.servers[&peer].fate == Fate::Serving
                    && self.may_forget(peer, Amnesia::Hidden)
                {
                    self.restart_server(peer, latency);
                    self.roll_back(peer, before);
                    self.env.count("fault: feed rolled back under a follower");
                }
            }
            _ => {}
        }
    }

    pub fn spring_trap(&mut self, asker: Host, answerer: Host) {
        use Fault::*;
        let faults = [Wipe, Wipe, Rollback, Rollback, BadBlock, Reboot, Kill, Restore, ClientCrash];
        let fault = self.env.one_of(faults);
        let victim = if fault == ClientCrash { asker } else { answerer };
        let downtime = self.env.up_to(self.plan.weather.latency);
        if self.strike(victim, fault, downtime) {
            self.env.count("fault: trap sprung");
        }
    }

    /// Returns whether the fault applies to that host, and is within the threat model.
    pub fn strike(&mut self, host: Host, fault: Fault, duration: Micros) -> bool {
        let until = self.env.now + duration;
        match (fault, host) {
            (Fault::Stall, _) => {
                let Some(other) = self.env.pick(&self.hosts()) else { return false };
                self.network.stall(host, other, until);
            }
            (Fault::Partition, _) => {
                let (out, back) = self.env.one_of([(true, true), (true, false), (false, true)]);
                let share = self.env.one_of([0.5, 1.0]);
                for other in self.hosts().into_iter().filter(|_| self.env.chance(share)) {
                    for (from, to, _) in
                        [(host, other, out), (other, host, back)].iter().filter(|way| way.2)
                    {
                        self.network.stall(*from, *to, until);
                    }
                }
            }
            (Fault::Break, _) => {
                for (wire, _) in self.network.wires(host) {
                    if self.env.chance(0.5) {
                        self.network.cut(&mut self.env, wire);
                    }
                }
            }
            (Fault::Pause, _) => self.process(host).paused_until = until,
            (Fault::ClockJump, _) => {
                let jump = self.env.between(self.plan.weather.latency, 100_000 * SECOND) as i64;
                self.process(host).skew = self.env.one_of([jump, -jump]);
            }
            (Fault::ClientCrash, Host::User(index)) => {
                self.stop_user(index);
                self.env.after(duration / 4, Task::Start(host));
            }
            (_, Host::Server(index)) => {
                let serving = self.servers.get(&index).is_some_and(|s| s.fate == Fate::Serving);
                if !serving || !self.strike_server(index, fault, duration) {
                    return false;
                }
            }
            _ => return false,
        }
        self.env.trace(host, format_args!("suffers {fault:?} for {duration}"));
        self.env.count(fault.name());
        true
    }

    fn strike_server(&mut self, index: usize, fault: Fault, duration: Micros) -> bool {
        let Server { group, liar, .. } = self.servers[&index];
        let (keeps_marker, some_key) = (self.env.chance(0.5), self.env.below(self.plan.keys));
        match fault {
            Fault::Kill => self.restart_server(index, duration),
            Fault::Reboot => self.reboot(index, duration),
            Fault::Blackout => {
                for member in Vec::from_iter(self.members(group).map(|server| server.node.0)) {
                    if self.env.chance(0.8) {
                        let downtime = self.env.up_to(duration);
                        self.reboot(member as usize, downtime);
                    }
                }
            }
            Fault::Wipe if self.may_forget(index, Amnesia::Evident) => {
                self.restart_server(index, duration);
                self.server(index).store.image.take();
                self.server(index).marker.take_if(|_| !keeps_marker);
            }
            Fault::Rollback if self.may_forget(index, Amnesia::Hidden) => {
                self.restart_server(index, duration);
                let snapshot = self.some_snapshot(index);
                self.roll_back(index, snapshot);
                self.server(index).marker.take_if(|_| !keeps_marker);
            }
            Fault::Damage
                if self.env.chance(0.3) && self.plant_orphan(index, some_key, duration) => {}
            Fault::Damage => {
                let held = self.servers[&index].store.image.borrow().keys();
                let Some(key) = self.env.pick(&held) else { return false };
                if !self.may_forget(index, Amnesia::Hidden) {
                    return false;
                }
                self.server(index).store.image.borrow_mut().rotten = Some(key);
            }
            Fault::BadBlock => {
                let held = self.servers[&index].store.image.borrow().keys();
                let Some(key) = self.env.pick(&held) else { return false };
                if !self.may_forget(index, Amnesia::Evident) {
                    return false;
                }
                let mut image = self.servers[&index].store.image.borrow_mut();
                image.damage_block(key, self.env.below(3));
                if self.env.chance(0.5) {
                    image.scrub();
                }
                drop(image);
                self.count_losses(group);
                self.poll_soon(Host::Server(index));
            }
            Fault::Unmount => return self.unmount_group(group, duration),
            Fault::DiskFull => self.server(index).full_until = self.env.now + duration,
            Fault::LowSpace => self.fill_disks(group, duration),
            Fault::Order => self.give_order(index),
            Fault::Compaction => {
                self.servers[&index].store.image.borrow_mut().shuffle(&mut self.env.rng)
            }
            Fault::Death if !liar && self.can_spare(group) => {
                self.stop_server(index);
                self.server(index).fate = Fate::Dead;
            }
            Fault::Restore if liar => {
                self.restart_server(index, duration / 8);
                let snapshot = self.some_snapshot(index);
                self.roll_back(index, snapshot);
                self.server(index).marker = self.servers[&index].snapshots[snapshot].1;
            }
            Fault::Twin if liar && index < TWIN && !self.servers.contains_key(&(index + TWIN)) => {
                self.restart_server(index, 0);
                let first = &self.servers[&index];
                let mut twin = Server::new(first.node, group, first.key.clone(), first.map.clone());
                twin.store.image.replace(first.store.image.borrow().clone());
                (twin.liar, twin.marker) = (true, first.marker);
                self.servers.insert(index + TWIN, twin);
                self.start_server(index + TWIN);
            }
            _ => return false,
        }
        true
    }

    pub fn reboot(&mut self, index: usize, downtime: Micros) {
        self.restart_server(index, downtime);
        self.server(index).marker = None;
    }

    /// A recent one more often than not.
    fn some_snapshot(&mut self, index: usize) -> usize {
        let count = self.servers[&index].snapshots.len();
        count.saturating_sub(1 + self.env.between(1, count as u64) as usize)
    }

    pub fn roll_back(&mut self, index: usize, snapshot: usize) {
        let server = self.server(index);
        server.store.image.replace(server.snapshots[snapshot].0.clone());
        server.has_gone_back = true;
    }
}
