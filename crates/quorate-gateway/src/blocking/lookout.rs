//! Reads the keys that pops wait for, and wakes as many waiters as a key has elements.
//!
//! Servers tell nobody of a write, and any client may make one. So each such key is read once in every [`PERIOD`],
//! however many wait for it. It only gives hints: a waiter takes its element by an ordinary pop.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::task::AtomicWaker;
use prometheus_client::metrics::gauge::Gauge;
use quorate_client::Kind;
use quorate_commands::Wait;
use slab::Slab;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::action::{Cell, Value};
use crate::found::{Done, Found};
use crate::resp::Reply;
use crate::store::{Operation, Queue, Store};

/// It leaves a fifth of the 100 ms that a waiter may be late to the gateway's own work.
pub(super) const PERIOD: Duration = Duration::from_millis(80);
/// With more keys than this they take turns, and waiters wake later.
const MOST_READS: usize = 4096;
/// A try that takes an element can need so many rounds, where a read needs one.
const ROUNDS: u32 = 6;
const NO_SOURCE: usize = usize::MAX;

/// What a gateway's waiters share.
#[derive(Default)]
pub(crate) struct Lookout {
    state: Mutex<State>,
    waiters: Gauge,
}

#[derive(Default)]
struct State {
    /// The task runs while there is a line, and drops those in which nobody waits.
    lines: HashMap<Bytes, Line>,
    /// The keys that are not being read. With one read of each in flight, a stalled group delays only its own keys.
    due: VecDeque<Bytes>,
    tickets: u64,
}

#[derive(Default)]
struct Line {
    /// Who waits for the key, by ticket, and which of their sources it is.
    waiters: BTreeMap<u64, (Arc<Bell>, usize)>,
    /// Whether its last read has woken any of them.
    is_moving: bool,
    /// How long a try may take, to judge by its last read.
    try_time: Duration,
}

struct Bell {
    wait: Wait,
    /// When its timeout passes.
    ends: Option<Instant>,
    /// The first of its sources that has been seen to have an element for it.
    source: AtomicUsize,
    task: AtomicWaker,
}

/// One pop's place in the line of each of its sources. It keeps that until it has an element.
pub(super) struct Waiter {
    lookout: Arc<Lookout>,
    sources: Vec<Bytes>,
    ticket: u64,
    bell: Arc<Bell>,
}

impl Lookout {
    pub(crate) fn new(waiters: Gauge) -> Arc<Self> {
        Arc::new(Self { waiters, ..Self::default() })
    }

    /// A read may take `timeout`.
    pub(super) fn enter<S: Store>(
        self: &Arc<Self>,
        (sources, wait, ends): (Vec<Bytes>, Wait, Option<Instant>),
        (store, timeout): (&S, Duration),
    ) -> Waiter {
        let bell =
            Arc::new(Bell { wait, ends, source: NO_SOURCE.into(), task: AtomicWaker::new() });
        let State { lines, due, tickets } = &mut *self.state();
        let ticket = std::mem::replace(tickets, *tickets + 1);
        if lines.is_empty() {
            tokio::spawn(self.clone().run(store.queue(), timeout));
        }
        for (place, key) in sources.iter().enumerate() {
            let line = lines.entry(key.clone()).or_insert_with(|| {
                due.push_back(key.clone());
                Line::default()
            });
            line.waiters.entry(ticket).or_insert((bell.clone(), place));
        }
        self.waiters.inc();
        Waiter { lookout: self.clone(), sources, ticket, bell }
    }

    /// Whether anybody waits for one of these keys, and has not been woken.
    pub(super) fn has_sleepers(&self, keys: &[Bytes]) -> bool {
        let lines = &self.state().lines;
        let mut last = keys.iter().filter_map(|key| lines.get(key)?.waiters.last_key_value());
        last.any(|(_, (bell, _))| bell.source.load(SeqCst) == NO_SOURCE)
    }

    async fn run(self: Arc<Self>, mut queue: impl Queue, timeout: Duration) {
        let mut ticks = interval_at(Instant::now() + PERIOD, PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut reads, mut ended) = (Slab::<(Bytes, Instant)>::new(), Default::default());
        std::future::poll_fn(|cx| {
            while ticks.poll_tick(cx).is_ready() {
                let (State { lines, due, .. }, deadline) =
                    (&mut *self.state(), Instant::now() + timeout);
                while reads.len() < MOST_READS
                    && let Some(key) = due.pop_front()
                {
                    if lines[&key].waiters.is_empty() {
                        lines.remove(&key);
                    } else {
                        queue.push(reads.vacant_key() as u64, &key, Operation::Get, deadline);
                        reads.insert((key, Instant::now()));
                    }
                }
                if lines.is_empty() {
                    return Poll::Ready(());
                }
            }
            queue.poll(cx.waker(), &mut ended);
            let mut state = self.state();
            for (tag, found) in ended.drain(..) {
                let (key, began) = reads.remove(tag as usize);
                state.lines.get_mut(&key).expect("it is being read").ring(found, began.elapsed());
                state.due.push_back(key);
            }
            Poll::Pending
        })
        .await
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("never poisoned")
    }
}

impl Line {
    /// Wakes the first waiters of a key. Their tries may run in any order, so it wakes together only those who can all
    /// have as many elements as they ask for.
    ///
    /// Those whose timeouts may end during their tries go last. Their libraries may have left by then, and the elements
    /// would be lost.
    fn ring(&mut self, found: Found, read_time: Duration) {
        (self.is_moving, self.try_time) = (false, ROUNDS * read_time);
        let (kind, mut left) = match found {
            Ok(Done::Value(Some(value), _)) => (Some(value.kind), elements(value)),
            // A fault that will not pass, such as a revoked credential, must reach the callers.
            Err(failure) if !failure.is_transient() => (None, usize::MAX),
            _ => return,
        };
        let answered = Instant::now() + self.try_time;
        let has_time = |bell: &Bell| bell.ends.is_none_or(|ends| answered < ends);
        let all =
            self.waiters.values().filter(|(bell, _)| kind.is_none_or(|it| it == bell.wait.kind));
        let line =
            all.clone().filter(|it| has_time(&it.0)).chain(all.filter(|it| !has_time(&it.0)));
        for (ahead, (bell, place)) in line.enumerate() {
            if ahead > 0 && bell.wait.count > left {
                break;
            }
            left = left.saturating_sub(bell.wait.count);
            bell.source.fetch_min(*place, SeqCst);
            bell.task.wake();
            self.is_moving = true;
        }
    }
}

/// How many waiters a list or a sorted set can serve. One that is damaged has an error for each.
fn elements(value: Value) -> usize {
    let name = if value.kind == Kind::List { "llen" } else { "zcard" };
    let words = [name.into(), Bytes::new()];
    match quorate_commands::parse(&words, 0)
        .map(|it| it.effect.run(&mut [Cell::new(Some(value), None)], &[0]))
    {
        Ok(Reply::Integer(count)) => count as usize,
        _ => usize::MAX,
    }
}

impl Waiter {
    /// The place of a source that has had an element for it. Its task is woken once there is one.
    pub(super) fn ready_source(&self, cx: &Context) -> Option<usize> {
        self.bell.task.register(cx.waker());
        Some(self.bell.source.load(SeqCst)).filter(|place| *place != NO_SOURCE)
    }

    /// Whether those ahead of it are being given elements, and it has the time to try after their next turn.
    pub(super) fn may_let_others_go(&self) -> bool {
        let (lines, next_turn) = (&self.lookout.state().lines, Instant::now() + PERIOD);
        let has_time = |line: &Line| self.bell.ends.is_none_or(|it| next_turn + line.try_time < it);
        self.sources.iter().map(|key| &lines[key]).any(|line| line.is_moving && has_time(line))
    }

    /// Call it after a try that has found nothing.
    pub(super) fn reset(&self) {
        self.bell.source.store(NO_SOURCE, SeqCst);
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        self.lookout.waiters.dec();
        let lines = &mut self.lookout.state().lines;
        for key in &self.sources {
            lines.get_mut(key).map(|line| line.waiters.remove(&self.ticket));
        }
    }
}
