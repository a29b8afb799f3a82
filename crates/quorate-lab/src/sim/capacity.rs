//! What hosts and links can do in a given time. A run without a capacity has no limit but delays.

use quorate_protocol::time::Micros;

use super::env::{Env, Host};
use super::world::World;

const PROVIDERS: usize = 4;

/// A rough model of processors and links, so that load makes queues.
#[derive(Clone, Debug)]
pub struct Capacity {
    /// A host's turn takes this long, and `message` more for each that it takes or sends.
    pub turn: Micros,
    pub message: Micros,
    /// Each host stands still about once in `stall_gap`, for `stall` on average.
    pub stall_gap: Micros,
    pub stall: Micros,
    /// After each turn a server waits this long for a core, on average.
    pub run_queue: Micros,
    /// What each session carries each way.
    pub bytes_per_millisecond: u64,
    /// One way, from the first provider to each. It repeats if there are more providers.
    pub distances: Vec<Micros>,
    /// Whether users are at different providers, and not all at the first.
    pub is_spread: bool,
}

impl Capacity {
    /// One so small that the few operations of a random run reach it.
    pub fn draw(env: &mut Env, latency: Micros) -> Self {
        Self {
            turn: latency / env.one_of([2, 10]),
            message: latency / env.one_of([10, 50]),
            stall_gap: 100 * latency,
            stall: 4 * latency,
            run_queue: env.one_of([0, latency]),
            bytes_per_millisecond: env.one_of([2_000_000, 20_000_000]) / latency,
            distances: vec![0, latency, 0, env.one_of([0, 4 * latency])],
            is_spread: true,
        }
    }

    /// Providers are as far apart as the farther of them is from the first.
    pub fn distance(&self, from: Host, to: Host) -> Micros {
        let provider = |host| match host {
            Host::Server(index) => index % PROVIDERS,
            Host::User(index) if self.is_spread => index % PROVIDERS,
            _ => 0,
        };
        let farther =
            if provider(from) == provider(to) { 0 } else { provider(from).max(provider(to)) };
        self.distances[farther % self.distances.len()]
    }
}

impl World {
    /// Runs one turn of `host`. What it sends leaves when it has dealt with what it took, and it does
    /// nothing more until it has sent all that.
    pub fn take_turn(&mut self, host: Host, turn: impl FnOnce(&mut Self)) {
        let Some(&Capacity { turn: least, message, stall_gap, stall, run_queue, .. }) =
            self.plan.capacity.as_ref()
        else {
            return turn(self);
        };
        let taken = std::mem::take(&mut self.process(host).taken);
        let (departure, before) = (self.env.now + least + taken * message, self.network.posted);
        self.network.departure = departure;
        turn(self);
        self.network.departure = 0;
        let mut free = departure + (self.network.posted - before) * message;
        if matches!(host, Host::Server(_)) {
            free += self.env.exponential(run_queue);
        }
        if self.process(host).next_stall <= free {
            free += self.env.exponential(stall);
            self.process(host).next_stall = free + self.env.exponential(stall_gap);
        }
        let paused_until = &mut self.process(host).paused_until;
        *paused_until = free.max(*paused_until);
    }
}
