//! Decides what one client process sends, and when.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use quorate_protocol::map::{GroupId, Layout};

use super::args::{Pace, Plan, Preload};
use super::clock::{self, MILLISECOND, SECOND, Ticker};
use super::data::MAX_WRITES;
use super::flights::{Flights, Order};
use super::ledger::Transfer;
use super::log::{Kind, Log};
use super::payment;
use super::target::{Address, Request, Target};
use super::workload::{Step, Steps};
use crate::history::{self, Action, Outcome, Value};

/// How long to wait with no success before giving up on what is in flight.
const PATIENCE: u64 = 15 * SECOND;
/// The same in a burst, where all of one process's updates may be at the end of a long line.
const BURST_PATIENCE: u64 = 120 * SECOND;
/// A slot whose operation failed rests until the next tick, so that a closed loop can't spin.
const CLOSED_TICK: u64 = 20 * MILLISECOND;
/// In an open loop, each millisecond's operations are due together.
const OPEN_TICK: u64 = MILLISECOND;
const PRELOAD_BYTES: usize = 16 << 20;
/// With `--by-group`, a process lists its own of up to so many keys.
const MOST_LISTED: u32 = 10_000_000;
/// How many of the most popular keys are read once more at the end.
const FINAL_READS: u32 = 1000;

/// When the bench measures. It may decide that during the run.
#[derive(Default)]
pub struct Window {
    pub from: Cell<Option<u64>>,
    pub until: Cell<Option<u64>>,
}

pub struct Generator {
    plan: Plan,
    process: u32,
    slots: usize,
    steps: Steps,
    /// Present with `--by-group`.
    group: Option<OwnGroup>,
    flights: Flights,
    orders: Vec<Order>,
    writes: u64,
}

impl Generator {
    pub async fn connect(plan: Plan, process: u32) -> anyhow::Result<Self> {
        let history = plan.history.as_ref().map(|path| match plan.processes {
            1 => history::Writer::create(path),
            _ => history::Writer::create(&path.with_added_extension(process.to_string())),
        });
        let history = history.transpose().context("can't create the history")?;
        let slots = plan.share(plan.concurrency, process) as usize;
        let script = (plan.workload.mix.payment > 0).then_some(payment::script(plan.data.recipe));
        let mut flights = Flights::new(
            plan.address.connect(plan.data, script, process, slots).await?,
            process,
            history,
        );
        flights.logging = plan.preload != Preload::Only;
        let steps = plan.workload.steps(rand::random())?;
        let group = plan.by_group.then(|| OwnGroup::new(&plan, process, &*flights.target));
        let group = group.transpose()?;
        Ok(Self { plan, process, slots, steps, group, flights, orders: Vec::new(), writes: 0 })
    }

    /// Puts this process's share of the keys.
    pub async fn preload(&mut self) -> anyhow::Result<()> {
        if !matches!(self.plan.preload, Preload::First | Preload::Only) {
            return Ok(());
        }
        let Plan { data, processes, shard: (machine, machines), .. } = self.plan;
        // With `--by-group`, the processes of each group share all the indexes.
        let groups = self.group.as_ref().map_or(1, |it| it.layout.groups.len() as u32);
        let first = (machine * processes + self.process) / groups;
        let share = |end: u32| (first..end).step_by((machines * processes / groups) as usize);
        let workload = &self.plan.workload;
        if workload.mix.payment > 0 {
            let accounts = share(workload.keys + workload.customers);
            let opened = payment::open(&*self.flights.target, data, workload, accounts).await;
            opened.context("the store stopped answering while the accounts were opened")?;
        }
        let mut keys = share(workload.keys).map(|index| data.key(index));
        let next = |own: &Self| keys.find(|key| own.has(*key));
        let request = |generator: &mut Self| Request::Put(generator.new_value());
        let failed = self.sweep(next, request).await?;
        if failed {
            let causes = self.flights.log.causes.keys().cloned().collect::<Vec<_>>().join("; ");
            bail!("the preload made no progress for {} s: {causes}", PATIENCE / SECOND);
        }
        self.flights.log.causes.clear();
        Ok(())
    }

    /// Sends the workload from `start` to the window's end, and waits for the answers.
    pub async fn run(&mut self, start: u64, window: &Window) -> anyhow::Result<()> {
        let Plan { pace, processes, .. } = self.plan;
        let mut rounds_before = None;
        let mut schedule = match pace {
            // The processes' ticks are spread over the millisecond.
            Pace::Open(rate) => Some(Schedule {
                origin: start + OPEN_TICK * u64::from(self.process) / u64::from(processes),
                rate: self.plan.share(rate, self.process).into(),
                issued: 0,
                stop: u64::MAX,
            }),
            _ => None,
        };
        let mut ticker = match &schedule {
            Some(schedule) => Ticker::new(schedule.origin, OPEN_TICK)?,
            None => Ticker::new(start, CLOSED_TICK)?,
        };
        ticker.tick().await?;
        if pace == Pace::Burst {
            (0..self.slots).for_each(|_| self.draw(start));
        }

        let patience = if pace == Pace::Burst { BURST_PATIENCE } else { PATIENCE };
        let (mut resting, mut last_success) = (0, start);
        loop {
            let now = clock::now();
            let stop =
                if pace == Pace::Burst { start } else { window.until.get().unwrap_or(u64::MAX) };
            if window.from.get().is_some_and(|from| now >= from) {
                rounds_before.get_or_insert_with(|| self.flights.target.read_rounds());
            }
            schedule.iter_mut().for_each(|schedule| schedule.stop = stop);
            ensure!(self.writes < MAX_WRITES / 2, "the run is too long: use more processes");
            while self.flights.len() + self.orders.len() + resting < self.slots {
                match &mut schedule {
                    Some(schedule) if schedule.is_due(now) => self.draw_scheduled(schedule),
                    None if now < stop => self.draw(now),
                    _ => break,
                }
            }
            if let Some(schedule) =
                schedule.as_mut().filter(|_| now >= stop.saturating_add(OPEN_TICK))
            {
                self.flights.send(&mut self.orders)?;
                while schedule.is_due(now) {
                    self.draw_scheduled(schedule);
                    self.orders.drain(..).try_for_each(|order| self.flights.skip(order, now))?;
                }
            }
            self.flights.send(&mut self.orders)?;
            let all_sent = now >= stop && schedule.as_ref().is_none_or(Schedule::is_over);
            if all_sent && (self.flights.len() == 0 || now > stop.max(last_success) + patience) {
                break;
            }

            tokio::select! {
                biased;
                tick = ticker.tick() => {
                    tick?;
                    resting = 0;
                }
                () = self.flights.wait() => {}
            }
            let mut swaps = Vec::new();
            self.flights.land(|order, entry| match (entry.outcome, entry.action) {
                (Outcome::Done, Action::Get { found }) if order.then_swap => {
                    swaps.push((entry.end, entry.key, found));
                }
                (Outcome::Done, _) => last_success = entry.end,
                (Outcome::NotApplied, _) if self.plan.retry && now < stop => {
                    self.orders.push(order)
                }
                _ => resting += usize::from(pace == Pace::Closed),
            })?;
            for (due, key, expected) in swaps {
                let request = Request::Swap { expected, new: self.new_value() };
                self.orders.push(Order::new(Kind::Swap, due, key, request));
            }
        }
        let rounds = self.flights.target.read_rounds();
        let rounds_before = rounds_before.unwrap_or(rounds);
        self.flights.log.read_rounds = std::array::from_fn(|n| rounds[n] - rounds_before[n]);
        self.flights.abandon()?;
        let Flights { target, ledger, payments, .. } = &mut self.flights;
        ledger.settle(&**target, Transfer::idempotency_key).await;
        payments.settle(&**target, |it| payment::order(it).into()).await;
        Ok(())
    }

    /// Reads the counter, the most popular keys and those of transfers, so that their last writes are checked too.
    /// Call it once every process has finished its run.
    pub async fn finish(mut self) -> anyhow::Result<Log> {
        if self.process == 0 {
            let Plan { data, ref workload, .. } = self.plan;
            let keys = (0..workload.keys.min(FINAL_READS)).map(|index| data.key(index));
            let mut keys = keys.chain([data.counter_key()]);
            self.sweep(|_| keys.next(), |_| Request::Get).await?;
        }
        let Flights { target, ledger, payments, mut log, .. } = self.flights;
        log.audits.push(ledger.audit(&*target, self.plan.data).await);
        log.audits.push(payment::audit(&payments, &*target, self.plan.data.recipe).await);
        Ok(log)
    }

    /// Does something to each key, and tries again where it fails. Returns true if it gave up.
    async fn sweep(
        &mut self,
        mut next_key: impl FnMut(&Self) -> Option<u64>,
        request: impl Fn(&mut Self) -> Request,
    ) -> anyhow::Result<bool> {
        let window = match self.plan.address {
            Address::Gateway { pipelines: None, .. } => self.slots,
            _ => self
                .plan
                .preload_in_flight
                .min(PRELOAD_BYTES / self.plan.data.value_bytes)
                .div_ceil(self.plan.processes as usize),
        };
        let (mut failed, mut last_success) = (Vec::new(), clock::now());
        let gave_up = loop {
            let now = clock::now();
            while self.flights.len() + self.orders.len() < window
                && let Some(key) = failed.pop().or_else(|| next_key(self))
            {
                let request = request(self);
                self.orders.push(Order::new(Kind::Untimed, now, key, request));
            }
            self.flights.send(&mut self.orders)?;
            if self.flights.len() == 0 || now > last_success + PATIENCE {
                break self.flights.len() > 0;
            }
            let _ = tokio::time::timeout(Duration::from_secs(1), self.flights.wait()).await;
            self.flights.land(|_, entry| match entry.outcome {
                Outcome::Done => last_success = entry.end,
                _ => failed.push(entry.key),
            })?;
            if !failed.is_empty() {
                tokio::time::sleep(Duration::from_nanos(CLOSED_TICK)).await;
            }
        };
        self.flights.abandon()?;
        Ok(gave_up)
    }

    fn draw_scheduled(&mut self, schedule: &mut Schedule) {
        self.draw(schedule.due());
        schedule.issued +=
            if self.orders.last().is_some_and(|order| order.then_swap) { 2 } else { 1 };
    }

    /// Adds the workload's next operation to the orders.
    fn draw(&mut self, due: u64) {
        let (data, index) = (self.plan.data, self.index());
        let get = |key| Order::new(Kind::Get, due, key, Request::Get);
        let key = data.key(index);
        let order = match self.steps.step() {
            Step::Get => get(key),
            Step::GetAbsent => get(data.absent_key(index)),
            Step::GetCounter => get(data.counter_key()),
            Step::GetThenSwap => Order { then_swap: true, ..get(key) },
            Step::MultiGet => {
                let mut keys = vec![key];
                let width = self.plan.workload.multi_get_width as usize;
                keys.resize_with(width, || data.key(self.index()));
                Order { kind: Kind::MultiGet, keys, ..get(key) }
            }
            Step::Put => Order::new(Kind::Put, due, key, Request::Put(self.new_value())),
            step @ (Step::Transfer | Step::Payment) => {
                let (keys, other) = (self.plan.workload.keys, self.index());
                let to = if self.plan.workload.merchant { 0 } else { other };
                let from = match self.plan.workload.customers {
                    0 if index == to => (index + 1) % keys,
                    0 => index,
                    customers => keys + rand::random_range(0..customers),
                };
                let ([from, to], id) =
                    ([from, to].map(|it| data.account_key(it)), self.new_value());
                if step == Step::Payment {
                    Order::new(Kind::Payment, due, to, Request::Payment { from, id })
                } else {
                    Order::new(Kind::Transfer, due, from, Request::Transfer { to, id })
                }
            }
            Step::Delete => Order::new(Kind::Delete, due, key, Request::Delete),
            Step::Increment => {
                Order::new(Kind::Increment, due, data.counter_key(), Request::Increment)
            }
        };
        self.orders.push(order);
    }

    fn index(&mut self) -> u32 {
        loop {
            let (index, keys) = (self.steps.index(), self.plan.workload.keys as usize);
            match self.group.as_ref().and_then(|it| it.indexes.as_ref()) {
                Some(own) => return own[index as usize * own.len() / keys],
                None if self.has(self.plan.data.key(index)) => return index,
                None => {}
            }
        }
    }

    /// Whether it may use this key.
    fn has(&self, key: u64) -> bool {
        self.group.as_ref().is_none_or(|it| it.has(&*self.flights.target, key))
    }

    fn new_value(&mut self) -> Value {
        self.writes += 1;
        self.plan.data.id(self.process, self.writes)
    }
}

/// The group that a process keeps to.
struct OwnGroup {
    layout: Layout,
    id: GroupId,
    /// Those of its keys, in order. With too many to list, the process draws until it meets one.
    indexes: Option<Vec<u32>>,
}

impl OwnGroup {
    /// Deals the groups to the processes in turn.
    fn new(plan: &Plan, process: u32, target: &dyn Target) -> anyhow::Result<Self> {
        let layout = target.map().context("the store has no groups")?.layout.clone();
        let groups: Vec<_> = layout.groups.keys().copied().collect();
        let (machine, machines) = plan.shard;
        ensure!(
            ((machines * plan.processes) as usize).is_multiple_of(groups.len()),
            "--by-group needs --processes, over all shards, to be a multiple of the {} groups",
            groups.len()
        );
        let id = groups[(machine * plan.processes + process) as usize % groups.len()];
        let mut group = Self { layout, id, indexes: None };
        if plan.workload.keys <= MOST_LISTED && plan.preload != Preload::Only {
            let is_own = |index: &u32| group.has(target, plan.data.key(*index));
            let own: Vec<u32> = (0..plan.workload.keys).filter(is_own).collect();
            ensure!(!own.is_empty(), "a group has none of the keys: use more");
            group.indexes = Some(own);
        }
        Ok(group)
    }

    fn has(&self, target: &dyn Target, key: u64) -> bool {
        target.id(key).is_some_and(|id| self.layout.group_of(&id) == self.id)
    }
}

/// When an open loop's operations are due, whatever the store does.
struct Schedule {
    origin: u64,
    rate: u64,
    issued: u64,
    stop: u64,
}

impl Schedule {
    fn due(&self) -> u64 {
        let ticks = (self.issued * (SECOND / OPEN_TICK)).checked_div(self.rate);
        ticks.map_or(self.stop, |ticks| self.origin + ticks * OPEN_TICK)
    }

    fn is_over(&self) -> bool {
        self.due() >= self.stop
    }

    fn is_due(&self, now: u64) -> bool {
        self.due() <= now && !self.is_over()
    }
}
