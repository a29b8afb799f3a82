//! The gateway's clients of the cluster, and how many of their threads it keeps at work.
//!
//! Each client batches and signs by itself, so the fewest that keep up cost the least.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quorate_client::keys::Access;
use quorate_client::{Client, Counters, Health, OpenError, Options, Reputation};
use quorate_protocol::credential::Credential;
use quorate_protocol::map::Map;
use tokio::sync::watch;

/// Another client is tried once those at work have been this busy, for [`STRAINED_REVIEWS`] in a row.
const STRAINED: f64 = 0.85;
const STRAINED_REVIEWS: u32 = 2;
/// A busy thread may still keep up, in larger batches, and a full machine has no core for another.
/// So the newest stays only while it adds this share of what each did before.
const GAIN: f64 = 0.3;
const GAINLESS_REVIEWS: u32 = 2;
/// After one has left, none is tried for this many reviews.
const REST: u32 = 60;

/// The clients of one credential.
pub(crate) struct Clients {
    pub(crate) all: Vec<Client>,
    pub(crate) credential: Credential,
}

impl Clients {
    /// A client at rest has a sleeping thread, and dials nobody until it is first used.
    pub(crate) fn open(
        map: &Map,
        access: &Access,
        options: &Options,
        count: usize,
    ) -> Result<Self, OpenError> {
        let all = (0..count).map(|_| Client::new(map.clone(), access, options.clone()));
        Ok(Self { all: all.collect::<Result<_, _>>()?, credential: access.credential.clone() })
    }

    pub(crate) fn newest_map(&self) -> Map {
        self.all.iter().map(Client::map).max_by_key(|map| map.epoch()).expect("there is a client")
    }

    /// How each replica answers the first client, by its name.
    pub(crate) fn health(&self) -> BTreeMap<String, Health> {
        let map = self.newest_map();
        let named = |(id, health)| Some((map.nodes.get(&id)?.name.clone(), health));
        self.all[0].health().into_iter().filter_map(named).collect()
    }

    /// What the clients think of each replica, by its name. Counts are added up, and a latency is
    /// that of the first client, which never rests.
    pub(crate) fn reputations(&self) -> BTreeMap<String, Reputation> {
        let (map, mut all) = (self.newest_map(), BTreeMap::new());
        for (id, more) in self.all.iter().flat_map(Client::reputations) {
            let Some(node) = map.nodes.get(&id) else { continue };
            let add = |total: &mut Reputation| {
                total.lies += more.lies;
                total.dissents += more.dissents;
                total.delays += more.delays;
            };
            all.entry(node.name.clone()).and_modify(add).or_insert(more);
        }
        all
    }
}

/// The clients of the newest credential.
pub(crate) type Current = watch::Receiver<Arc<Clients>>;

/// The CPU time and the rounds of all clients so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    cpu: Duration,
    work: u64,
}

impl Totals {
    pub(crate) fn of(clients: &[Client]) -> Self {
        let work = |of: Counters| of.read_rounds.iter().sum::<u64>() + of.items;
        let cpu = clients.iter().map(Client::cpu_time).sum();
        Self { cpu, work: clients.iter().map(Client::counters).map(work).sum() }
    }
}

/// Decides how many clients are at work.
#[derive(Default)]
pub(crate) struct Roster {
    most: usize,
    /// The work a second that strained one client, then two, up to one fewer than are at work.
    ceilings: Vec<f64>,
    last: Totals,
    /// Counts of reviews.
    strained: u32,
    gainless: u32,
    resting: u32,
}

impl Roster {
    pub(crate) fn new(most: usize) -> Self {
        Self { most, ..Self::default() }
    }

    pub(crate) fn working(&self) -> usize {
        self.ceilings.len() + 1
    }

    /// Takes the totals, and the time since the last review.
    pub(crate) fn review(&mut self, totals: Totals, period: Duration) {
        let before = std::mem::replace(&mut self.last, totals);
        let load = totals.cpu.saturating_sub(before.cpu).div_duration_f64(period);
        let rate = totals.work.saturating_sub(before.work) as f64 / period.as_secs_f64();
        let others = self.ceilings.len() as f64;
        let is_gainless =
            self.ceilings.last().is_some_and(|old| rate < old * (1.0 + GAIN / others));
        self.gainless = if is_gainless { self.gainless + 1 } else { 0 };
        self.strained = if load > STRAINED * (others + 1.0) { self.strained + 1 } else { 0 };
        self.resting = self.resting.saturating_sub(1);
        if self.gainless >= GAINLESS_REVIEWS {
            self.ceilings.pop();
            (self.strained, self.gainless, self.resting) = (0, 0, REST);
        } else if self.strained >= STRAINED_REVIEWS
            && self.resting == 0
            && self.working() < self.most
        {
            self.ceilings.push(rate);
            self.strained = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs reviews in which every client is fully busy, and can do 100 of the `demand`. Returns how
    /// many were at work after each.
    fn run(roster: &mut Roster, reviews: usize, demand: u64) -> Vec<usize> {
        let review = |_| {
            let (Totals { cpu, work }, working) = (roster.last, roster.working() as u64);
            let totals = Totals {
                cpu: cpu + Duration::from_secs(working),
                work: work + demand.min(100 * working),
            };
            roster.review(totals, Duration::from_secs(1));
            roster.working()
        };
        (0..reviews).map(review).collect()
    }

    #[test]
    fn a_client_stays_at_work_only_while_it_gets_more_done() {
        let mut roster = Roster::new(3);
        let extra = run(&mut roster, 600, 90).into_iter().filter(|working| *working > 1).count();
        assert!((1..=20).contains(&extra), "{extra} reviews of trials");
        assert_eq!(run(&mut roster, 200, 1000)[100..], [3; 100]);
        assert_eq!(run(&mut roster, 20, 180)[2..], [2; 18]);
        assert_eq!(run(&mut roster, 20, 0)[2..], [1; 18]);
    }
}
