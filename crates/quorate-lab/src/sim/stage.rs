//! The moves that directed schedules are written in. Servers and users go by their indices.

use quorate_member::acceptor::Settings;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::incarnation::Remedy;
use quorate_protocol::map::NodeId;
use quorate_protocol::placement;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use super::env::Host::{self, Server, User};
use super::oracle::Check;
use super::server::Amnesia;
use super::user::Kind;
use super::world::World;
use crate::attack::Script;

/// Long enough for a request, a commit or a reply.
const MOMENT: Micros = 3 * MILLISECOND;
/// Long enough for a merge.
const WHILE: Micros = 200 * MILLISECOND;

impl World {
    /// Opens every user's sessions.
    pub fn set_stage(&mut self) {
        self.nemesis.storming = true;
        (0..self.users.len()).for_each(|user| self.begin(user, Kind::Get, 0));
        self.pause();
    }

    pub fn pause(&mut self) {
        self.run_for(WHILE);
    }

    /// Lets voters' passes run meanwhile.
    pub fn with_passes(&mut self, moves: impl FnOnce(&mut Self)) {
        let held = std::mem::replace(&mut self.plan.holds_passes, false);
        self.all_servers().into_iter().for_each(|server| self.poll_soon(Server(server)));
        moves(self);
        self.plan.holds_passes = held;
    }

    /// A server's top of a key, as its disk has it.
    pub fn top(&self, server: usize, key: usize) -> Rank {
        self.servers[&server].store.image.borrow().rank(&self.keys[key])
    }

    fn gate(&mut self, from: Host, to: Host, open: bool) {
        match open {
            true => self.network.release(&mut self.env, |a, b| (a, b) == (from, to)),
            false => self.network.stall(from, to, Micros::MAX),
        }
    }

    fn all_servers(&self) -> Vec<usize> {
        self.servers.keys().copied().collect()
    }

    /// Lets the user's requests through to `asked`, and replies from `answering`. Others wait.
    fn route(&mut self, user: usize, asked: &[usize], answering: &[usize]) {
        for server in self.all_servers() {
            self.gate(User(user), Server(server), asked.contains(&server));
            self.gate(Server(server), User(user), answering.contains(&server));
        }
    }

    /// Begins an operation, which may fail.
    pub fn begin(&mut self, user: usize, kind: Kind, key: usize) {
        self.submit(user, key, kind, 30 * SECOND);
    }

    /// Lets a user talk to these servers only, for a while.
    pub fn talk(&mut self, user: usize, servers: &[usize]) {
        self.route(user, servers, servers);
        self.pause();
    }

    /// A whole operation, on these servers only.
    pub fn perform(&mut self, user: usize, kind: Kind, key: usize, servers: &[usize]) {
        self.begin(user, kind, key);
        self.talk(user, servers);
    }

    /// Lets one round of requests reach these servers. Their replies wait.
    pub fn ask(&mut self, user: usize, servers: &[usize]) {
        self.route(user, servers, &[]);
        self.run_for(MOMENT);
        self.route(user, &[], &[]);
    }

    /// Lets one round of requests reach these servers, and their replies come back.
    pub fn exchange(&mut self, user: usize, servers: &[usize]) {
        self.ask(user, servers);
        self.route(user, &[], servers);
        self.run_for(MOMENT);
        self.route(user, &[], &[]);
    }

    pub fn batches_signed(&self, user: usize) -> u64 {
        self.users[user].client.as_ref().map_or(0, |client| client.counters().batches)
    }

    /// Lets a user's rounds reach these servers until it has signed so many batches. The last of
    /// them is still on its way.
    pub fn exchange_until_signed(&mut self, user: usize, batches: u64, servers: &[usize]) {
        for _ in 0..50 {
            if self.batches_signed(user) < batches {
                self.exchange(user, servers);
            }
        }
        self.expect(self.batches_signed(user) >= batches, "the write did not get that far");
    }

    /// Takes a put as far as its signed write, which no server has yet.
    pub fn sign_put(&mut self, user: usize, key: usize) {
        let batches = self.batches_signed(user) + 1;
        self.begin(user, Kind::Put, key);
        self.exchange_until_signed(user, batches, &self.all_servers());
    }

    /// Stalls everything between one server and others.
    pub fn part(&mut self, server: usize, others: &[usize]) {
        self.link(server, others, false);
    }

    pub fn join(&mut self, server: usize, others: &[usize]) {
        self.link(server, others, true);
    }

    fn link(&mut self, server: usize, others: &[usize], open: bool) {
        for &other in others {
            self.gate(Server(server), Server(other), open);
            self.gate(Server(other), Server(server), open);
        }
    }

    /// Stops `followers` from following `server`, until they restart. It can still ask them.
    pub fn deafen(&mut self, followers: &[usize], server: usize) {
        for &follower in followers {
            self.network.disconnect(&mut self.env, Server(follower), NodeId(server as u32));
        }
    }

    /// Kills these servers together, and starts them again.
    pub fn kill(&mut self, servers: &[usize]) {
        servers.iter().for_each(|&server| self.restart_server(server, 0));
        self.run_for(MOMENT);
    }

    pub fn turn_liar(&mut self, server: usize, attack: &str) {
        self.nemesis.script = Some(Script::named(attack).expect("the script is built in"));
        self.server(server).liar = true;
        self.kill(&[server]);
        self.pause();
    }

    /// The server's disk as it is now.
    pub fn snapshot(&self, server: usize) -> usize {
        self.servers[&server].snapshots.len() - 1
    }

    /// Reboots a server onto an earlier disk, or onto an empty one.
    pub fn replace_disk(&mut self, index: usize, snapshot: Option<usize>) {
        self.reboot(index, 0);
        let server = self.server(index);
        (server.amnesia, server.ever_harmed) = (Amnesia::Hidden, true);
        match snapshot {
            Some(snapshot) => self.roll_back(index, snapshot),
            None => drop(server.store.image.take()),
        }
    }

    /// What names the server's wait.
    pub fn ticket(&self, server: usize) -> u64 {
        let status = self.servers[&server].machine.as_ref().map(|machine| machine.status());
        status.and_then(|status| status.wait).map_or(0, |wait| wait.ticket)
    }

    pub fn vouch(&mut self, server: usize, ticket: u64) {
        let node = NodeId(server as u32);
        self.network.connect(&mut self.env, Host::Operator, node);
        self.pause();
        self.order(node, ticket, Remedy::Vouch);
        self.pause();
    }

    /// Begins a change that replaces these servers.
    pub fn begin_change(&mut self, leaving: &[usize]) {
        let leaving: Vec<NodeId> = leaving.iter().map(|&index| NodeId(index as u32)).collect();
        self.revise(&leaving, leaving.len(), "change: replace");
        self.pause();
    }

    pub fn switch(&mut self) {
        self.publish(placement::proceed(self.operator.map()).expect("a change is under way"));
    }

    /// Fails the schedule unless something has happened by now.
    pub fn expect(&mut self, has_happened: bool, complaint: &str) {
        if !has_happened {
            self.oracle.fail(Check::Liveness, complaint.to_owned());
        }
    }

    /// Fails the schedule unless a user's calls end without more help. They may have to wait for a retry.
    pub fn expect_idle(&mut self, user: usize, complaint: &str) {
        let is_idle = self.run_until(3 * SECOND, |world| world.users[user].is_idle());
        self.expect(is_idle, complaint);
    }

    /// Fails the schedule if a call has ended as unknown.
    pub fn expect_known_outcomes(&mut self) {
        let are_known = !self.env.coverage.contains_key("operation: outcome unknown");
        self.expect(are_known, "the outcome is unknown");
    }

    /// Gives proposers the turns that they have in production.
    pub fn lengthen_turns(&mut self) {
        self.plan.short_turns = false;
        self.plan.replica.passes.acceptor.shortest_turn = Settings::default().shortest_turn;
        self.kill(&self.all_servers());
    }

    /// Ends the schedule. Every server follows its peers again.
    pub fn strike_stage(&mut self) {
        self.pause();
        self.kill(&self.all_servers());
    }
}
