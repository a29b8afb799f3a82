//! Gateways merge the payments that wait for one key, and may forward them to that key's home.

use super::workload::{Key, Workload};
use crate::agenda::{Agenda, SECOND, Time};
use crate::network::{FSYNC, Network};
use crate::rng::Rng;
use crate::samples::Samples;
use std::collections::{BTreeSet, HashMap, VecDeque};

pub const MEASURED: Time = 20 * SECOND;
const WARM_UP: Time = 10 * SECOND;
const LARGEST_BATCH: usize = 250;
/// A gateway's CPU time for each payment that it runs.
const PAYMENT_COST: Time = 50;
/// How long a gateway forwards a key's payments after the last sign of contention.
const STAYS_HOT: Time = 10 * SECOND;
/// A sweep refreshes every copy of a status record this often.
const SWEEP: Time = SECOND;

#[derive(Clone, Copy)]
pub struct Scenario {
    pub network: Network,
    pub gateways: usize,
    /// Each makes one payment after another.
    pub callers: usize,
    pub has_homes: bool,
}

struct Payment {
    began: Time,
    sender: usize,
    hottest: Key,
    other: Option<Key>,
}

type AttemptId = u64;

struct Attempt {
    gateway: usize,
    hottest: Key,
    began: Time,
    payments: Vec<Payment>,
    others: BTreeSet<Key>,
    missing_turns: usize,
    /// When it will have read its keys, and know how their last intents ended.
    ready_at: Time,
}

#[derive(Default)]
struct Account {
    /// The first has the turn.
    line: VecDeque<AttemptId>,
    last_owner: usize,
    committed_at: Time,
}

enum Event {
    Call { sender: usize },
    Received { gateway: usize, payment: Payment },
    Ready(AttemptId),
    IntentsSaved { attempt: AttemptId, consented_at: Time },
}

struct World<'a> {
    scenario: Scenario,
    workload: &'a Workload,
    agenda: Agenda<Event>,
    rng: Rng,
    accounts: HashMap<Key, Account>,
    attempts: HashMap<AttemptId, Attempt>,
    last_attempt: AttemptId,
    /// By gateway and hottest key.
    waiting: HashMap<(usize, Key), Vec<Payment>>,
    hot_until: HashMap<(usize, Key), Time>,
    busy_until: Vec<Time>,
    latencies: Samples,
}

/// Returns the latencies of the payments that ended in the measured time.
pub fn run(scenario: Scenario, workload: &Workload) -> Samples {
    let mut world = World {
        scenario,
        workload,
        agenda: Agenda::new(),
        rng: Rng::new(0),
        accounts: HashMap::new(),
        attempts: HashMap::new(),
        last_attempt: 0,
        waiting: HashMap::new(),
        hot_until: HashMap::new(),
        busy_until: vec![0; scenario.gateways],
        latencies: Samples::default(),
    };
    (0..scenario.callers).for_each(|caller| world.call(caller % scenario.gateways));
    while let Some(event) = world.agenda.next_before(WARM_UP + MEASURED) {
        match event {
            Event::Call { sender } => world.call(sender),
            Event::Received { gateway, payment } => world.receive(gateway, payment),
            Event::Ready(attempt) => world.send_intents(attempt),
            Event::IntentsSaved { attempt, consented_at } => world.commit(attempt, consented_at),
        }
    }
    world.latencies
}

impl World<'_> {
    fn call(&mut self, sender: usize) {
        let (hottest, other) = self.workload.draw(&mut self.rng);
        let is_hot = self.hot_until.get(&(sender, hottest)) > Some(&self.agenda.now);
        let gateway = self.home(hottest).filter(|_| is_hot).unwrap_or(sender);
        let (payment, hop) =
            (Payment { began: self.agenda.now, sender, hottest, other }, self.hop(sender, gateway));
        self.agenda.after(hop, Event::Received { gateway, payment });
    }

    /// A gateway that finds a rival in the line leaves it, and forwards the payment.
    fn receive(&mut self, gateway: usize, payment: Payment) {
        let key = payment.hottest;
        let has_rival = self
            .accounts
            .entry(key)
            .or_default()
            .line
            .iter()
            .any(|it| self.attempts[it].gateway != gateway);
        if let Some(home) = self.home(key).filter(|&home| has_rival && home != gateway) {
            self.hot_until.insert((gateway, key), self.agenda.now + STAYS_HOT);
            let delay = self.round(gateway) + self.hop(gateway, home);
            return self.agenda.after(delay, Event::Received { gateway: home, payment });
        }
        let waiting = self.waiting.entry((gateway, key)).or_default();
        waiting.push(payment);
        if waiting.len() == 1 {
            self.begin_attempt(gateway, key);
        }
    }

    fn begin_attempt(&mut self, gateway: usize, hottest: Key) {
        let (began, payments, others) = (self.agenda.now, Vec::new(), BTreeSet::new());
        let attempt = Attempt {
            gateway,
            hottest,
            began,
            payments,
            others,
            missing_turns: 0,
            ready_at: began,
        };
        self.last_attempt += 1;
        self.attempts.insert(self.last_attempt, attempt);
        self.join_line(self.last_attempt, hottest);
    }

    fn join_line(&mut self, id: AttemptId, key: Key) {
        self.attempt(id).missing_turns += 1;
        let line = &mut self.accounts.entry(key).or_default().line;
        line.push_back(id);
        if line.len() == 1 {
            self.take_turn(id, key);
        }
    }

    /// A rival's recent intent costs a read of its status record, which must follow its commit.
    fn take_turn(&mut self, id: AttemptId, key: Key) {
        let Attempt { gateway, hottest, began, .. } = self.attempts[&id];
        let Account { last_owner, committed_at, .. } = self.accounts[&key];
        let mut known_at = committed_at;
        if last_owner != gateway && committed_at + SWEEP > began {
            known_at = committed_at.max(began + self.round(gateway)) + self.round(gateway);
        }
        if last_owner != gateway && committed_at > began {
            self.hot_until.insert((gateway, key), self.agenda.now + STAYS_HOT);
        }
        if key == hottest {
            self.choose_batch(id);
        }
        let attempt = self.attempt(id);
        (attempt.ready_at, attempt.missing_turns) =
            (attempt.ready_at.max(known_at), attempt.missing_turns - 1);
        if let Attempt { missing_turns: 0, ready_at, .. } = *attempt {
            self.agenda.at(ready_at, Event::Ready(id));
        }
    }

    /// Only with the hottest key's turn does an attempt open its entry and prepare its other keys.
    fn choose_batch(&mut self, id: AttemptId) {
        let Attempt { gateway, hottest, .. } = self.attempts[&id];
        let mut payments = self.waiting.remove(&(gateway, hottest)).unwrap_or_default();
        let excess = payments.split_off(payments.len().min(LARGEST_BATCH));
        excess.into_iter().for_each(|payment| self.receive(gateway, payment));

        let others = BTreeSet::from_iter(payments.iter().filter_map(|it| it.other));
        others.iter().for_each(|&key| self.join_line(id, key));
        let opened_at = self.agenda.now + self.round(gateway) + FSYNC;
        let attempt = self.attempt(id);
        (attempt.payments, attempt.others, attempt.ready_at) =
            (payments, others, attempt.ready_at.max(opened_at));
    }

    /// The senders are asked for their consent while the intents travel.
    fn send_intents(&mut self, id: AttemptId) {
        let Attempt { gateway, ref payments, .. } = self.attempts[&id];
        let senders = BTreeSet::from_iter(payments.iter().map(|it| it.sender));
        let sent_at = self.compute(gateway, payments.len());
        let consents =
            senders.into_iter().map(|sender| self.hop(gateway, sender) + self.hop(sender, gateway));
        let consented_at = sent_at + consents.fold(0, Time::max);
        let saved_at = sent_at + self.round(gateway) + FSYNC;
        self.agenda.at(saved_at, Event::IntentsSaved { attempt: id, consented_at });
    }

    fn commit(&mut self, id: AttemptId, consented_at: Time) {
        let Attempt { gateway, hottest, began, payments, others, .. } =
            self.attempts.remove(&id).expect("it is open");
        let committed_at = consented_at.max(self.agenda.now) + self.round(gateway) + FSYNC;
        let was_contended = self.accounts[&hottest].committed_at > began;
        for Payment { began, sender, .. } in payments {
            let answered_at = committed_at + self.hop(gateway, sender);
            if (WARM_UP..WARM_UP + MEASURED).contains(&answered_at) {
                self.latencies.add(answered_at - began);
            }
            if was_contended && sender != gateway {
                self.hot_until.insert((sender, hottest), answered_at + STAYS_HOT);
            }
            self.agenda.at(answered_at, Event::Call { sender });
        }
        for key in others.into_iter().chain([hottest]) {
            let account = self.accounts.entry(key).or_default();
            (account.last_owner, account.committed_at) = (gateway, committed_at);
            account.line.pop_front();
            if let Some(&next) = account.line.front() {
                self.take_turn(next, key);
            }
        }
    }

    /// Returns when the gateway will have run so many more payments.
    fn compute(&mut self, gateway: usize, payments: usize) -> Time {
        self.busy_until[gateway] =
            self.busy_until[gateway].max(self.agenda.now) + payments as Time * PAYMENT_COST;
        self.busy_until[gateway]
    }

    fn home(&self, key: Key) -> Option<usize> {
        self.scenario
            .has_homes
            .then(|| Rng::new(key as u64).below(self.scenario.gateways as u64) as usize)
    }

    fn attempt(&mut self, id: AttemptId) -> &mut Attempt {
        self.attempts.get_mut(&id).expect("it is open")
    }

    fn round(&mut self, gateway: usize) -> Time {
        self.scenario.network.round(gateway, &mut self.rng)
    }

    fn hop(&mut self, from: usize, to: usize) -> Time {
        if from == to { 0 } else { self.scenario.network.one_way(from, to, &mut self.rng) }
    }
}
