//! Runs a scenario, by handing each event to its client or replica.

use super::context::{Context, Event};
use super::ledger::Ledger;
use super::liar;
use super::reader::Reader;
use super::replica::Replica;
use super::scenario::{CEILING_LEAD, Liars, Load, Mishap, Scenario};
use super::writer::Writer;
use crate::agenda::{MILLISECOND, SECOND, Time};
use crate::network::{MEMBERS, QUORUM};

const HOUR: Time = 3_600 * SECOND;
const CLOCK_SPREAD: Time = 2 * MILLISECOND;

struct World {
    cx: Context,
    replicas: Vec<Replica>,
    writers: Vec<Writer>,
    /// Their numbers follow the writers'.
    readers: Vec<Reader>,
    is_half_frozen: bool,
}

pub fn run(scenario: Scenario) -> Ledger {
    let mut world = World::new(scenario);
    while let Some(event) = world.cx.agenda.next_before(scenario.duration) {
        world.handle(event);
    }
    world.close()
}

impl World {
    fn new(scenario: Scenario) -> Self {
        let mut cx = Context::new(scenario);
        let readers = scenario.writers..scenario.writers + scenario.readers;
        let calls =
            if let Load::Burst { calls } = scenario.load { calls } else { scenario.writers };
        for client in (0..calls).map(|call| call % scenario.writers).chain(readers.clone()) {
            cx.agenda.at(cx.rng.below(10 * MILLISECOND), Event::Call { client });
        }
        cx.agenda.at(SECOND, Event::Mishap);
        let clock = |client| match (client, scenario.mishap) {
            (0, Mishap::FastClock) => 2 * HOUR,
            (0, Mishap::SlowClock) => 0,
            _ => HOUR,
        };
        Self {
            replicas: (0..MEMBERS).map(Replica::new).collect(),
            writers: (0..scenario.writers)
                .map(|it| Writer::new(it, clock(it) + cx.rng.below(CLOCK_SPREAD)))
                .collect(),
            readers: readers.map(Reader::new).collect(),
            is_half_frozen: false,
            cx,
        }
    }

    fn is_frozen(&self, client: usize) -> bool {
        self.is_half_frozen && client < self.writers.len() && client % 2 == 1
    }

    fn handle(&mut self, event: Event) {
        if let Event::Reply { client, .. } | Event::Call { client } | Event::Alarm { client, .. } =
            event
            && self.is_frozen(client)
        {
            return;
        }
        let cx = &mut self.cx;
        let Scenario { liars, writers, mishap, .. } = cx.scenario;
        match event {
            Event::Request { client, member, request } => {
                cx.charge(member);
                if member < QUORUM || matches!(liars, Liars::None | Liars::Late) {
                    self.replicas[member].handle(client, request, cx);
                } else if let Some(reply) = liar::answer(liars, request) {
                    cx.reply(member, client, reply);
                }
            }
            Event::Reply { client, member, reply } if client < writers => {
                self.writers[client].hear(member, reply, cx)
            }
            Event::Reply { client, member, reply } => {
                self.readers[client - writers].hear(member, reply, cx)
            }
            Event::Call { client } if client < writers => self.writers[client].call(cx),
            Event::Call { client } => self.readers[client - writers].call(cx),
            Event::Alarm { client, alarm } => self.writers[client].wake(alarm, cx),
            Event::Synced { member, ballot } => self.replicas[member].synced(ballot, cx),
            Event::LeaseEnded { member, turn } => self.replicas[member].lease_ended(turn, cx),
            Event::Mishap if mishap == Mishap::Restart => {
                self.replicas[0].restart(CEILING_LEAD, cx)
            }
            Event::Mishap => self.is_half_frozen = mishap == Mishap::HalfFreeze,
        }
    }

    fn close(self) -> Ledger {
        let age = |began: Option<Time>| began.map_or(0, |it| self.cx.scenario.duration - it);
        let live = self.writers.iter().enumerate().filter(|(client, _)| !self.is_frozen(*client));
        let oldest_write = age(live.flat_map(|(_, it)| it.waiting_calls()).min().copied());
        let oldest_get = age(self.readers.iter().filter_map(Reader::waiting_since).min());
        let waiting: usize = self.writers.iter().map(|it| it.waiting_calls().len()).sum();

        let mut ledger = self.cx.ledger;
        (ledger.oldest_write, ledger.oldest_get) = (oldest_write, oldest_get);
        let possible = ledger.saved.count()..=ledger.saved.count() + ledger.unknown + waiting;
        let total = ledger.total(ledger.newest);
        assert!(
            self.cx.scenario.is_blind || possible.contains(&total),
            "each saved increment counts once"
        );
        ledger
    }
}
