//! One key as its group presents it: a register that is written by prepare and accept, and drops what is dead.

use std::cell::{Cell, RefCell};

use super::scheduler::step;
use super::{Sim, Time};

pub trait Body: Clone {
    /// The earliest time at which replicas may drop this body. Rounding it up would only make drops rarer.
    fn discard_after(&self, sim: &Sim) -> Option<Time>;
    /// What a client makes of the key once this body has been dropped.
    fn dropped(horizon: Time) -> Self;
}

#[derive(Clone)]
pub struct Write<T> {
    pub ballot: Time,
    pub body: T,
}

/// The answer to a get.
pub struct Reading<T> {
    pub write: Write<T>,
    /// Set if the key has no record.
    pub missing_under: Option<Horizon>,
    pub watermark: Time,
}

/// No write above this ballot has been dropped, and none whose discard time is after this clock.
#[derive(Clone, Copy, Default)]
pub struct Horizon {
    pub ballot: Time,
    pub clock: Time,
}

/// The answer to a prepare. Its parent may be undecided, and may never take effect.
#[derive(Clone, Copy)]
pub struct Promise<T> {
    pub ballot: Time,
    pub parent: T,
    pub is_decided: bool,
}

struct State<T> {
    decided: Write<T>,
    is_dropped: bool,
    /// Writes above the decided one, each of which any prepare may or may not see.
    pending: Vec<Write<T>>,
    promised: Time,
    watermark: Time,
    horizon: Horizon,
}

impl<T: Body> State<T> {
    fn promise(&mut self, sim: &Sim, least: Time) -> Promise<T> {
        self.promised = least.max(self.promised + 1).max(self.watermark + 1);
        let top = self.pending.get(sim.random.below(self.pending.len() + 1));
        if top.is_some() {
            sim.count("undecided parents");
        }
        let parent = top.unwrap_or(&self.decided);
        Promise { ballot: self.promised, parent: parent.body.clone(), is_decided: top.is_none() }
    }

    fn drop_if_dead(&mut self, sim: &Sim) {
        let is_due =
            self.decided.body.discard_after(sim).is_some_and(|time| time <= self.horizon.clock);
        if !self.is_dropped && is_due && self.decided.ballot <= self.horizon.ballot {
            sim.count("records dropped");
            self.is_dropped = true;
        }
        if self.is_dropped {
            self.decided.body = T::dropped(self.horizon.ballot);
        }
    }

    fn decide(&mut self, write: Write<T>) {
        self.decided = write;
        self.is_dropped = false;
        self.pending.clear();
    }
}

pub struct Register<T> {
    pub is_stalled: Cell<bool>,
    /// Whether a slow clock holds the horizon's clock back.
    pub has_slow_clock: Cell<bool>,
    state: RefCell<State<T>>,
}

impl<T: Body> Register<T> {
    pub fn new(absent: T) -> Self {
        let state = State {
            decided: Write { ballot: 0, body: absent },
            is_dropped: true,
            pending: Vec::new(),
            promised: 0,
            watermark: 0,
            horizon: Horizon::default(),
        };
        Self {
            is_stalled: Cell::new(false),
            has_slow_clock: Cell::new(false),
            state: RefCell::new(state),
        }
    }

    async fn round<R>(&self, sim: &Sim, serve: impl FnOnce(&mut State<T>) -> R) -> R {
        step().await;
        while self.is_stalled.get() {
            step().await;
        }
        let reply = serve(&mut self.state.borrow_mut());
        if !sim.is_lockstep.get() && sim.random.one_in(2) {
            step().await;
        }
        reply
    }

    /// No write up to this ballot will newly be decided. It is the most that a client can have heard by now.
    pub fn watermark(&self) -> Time {
        self.state.borrow().watermark
    }

    /// No ballot above this has been promised.
    pub fn ceiling(&self) -> Time {
        self.state.borrow().promised
    }

    pub async fn get(&self, sim: &Sim) -> Reading<T> {
        let serve = |state: &mut State<T>| Reading {
            write: state.decided.clone(),
            missing_under: state.is_dropped.then_some(state.horizon),
            watermark: state.watermark,
        };
        self.round(sim, serve).await
    }

    /// Raises its ballot from `least` as far as it must.
    pub async fn prepare(&self, sim: &Sim, least: Time) -> Promise<T> {
        self.round(sim, |state| state.promise(sim, least)).await
    }

    /// A saved write yields a promise for the next ballot. Any other may or may not take effect.
    pub async fn accept(&self, sim: &Sim, ballot: Time, body: T) -> Option<Promise<T>> {
        sim.accepts.set(sim.accepts.get() + 1);
        let serve = |state: &mut State<T>| {
            let is_open = ballot > state.decided.ballot && ballot > state.watermark;
            let is_faulty = sim.random.one_in(sim.fault_odds.get());
            if is_open && ballot == state.promised && (!is_faulty || sim.random.one_in(3)) {
                state.decide(Write { ballot, body });
                return Some(state.promise(sim, 0)).filter(|_| !is_faulty);
            }
            if is_open && !sim.random.one_in(4) {
                state.pending.push(Write { ballot, body });
            }
            None
        };
        self.round(sim, serve).await
    }

    /// A whole write by someone who knows nothing of transactions. It may stay undecided.
    pub fn intrude(&self, sim: &Sim, change: impl FnOnce(Promise<T>) -> T) {
        let mut state = self.state.borrow_mut();
        let promise = state.promise(sim, sim.now());
        let write = Write { ballot: promise.ballot, body: change(promise) };
        if sim.random.one_in(3) { state.pending.push(write) } else { state.decide(write) }
    }

    /// A reader passes on an accept that no promise has overtaken.
    pub fn relay(&self) {
        let mut state = self.state.borrow_mut();
        let is_open =
            |write: &&Write<T>| write.ballot == state.promised && write.ballot > state.watermark;
        if let Some(write) = state.pending.iter().find(is_open).cloned() {
            state.decide(write);
        }
    }

    /// Moves the watermark up to `lag` ago, and the horizon behind it, and drops what that allows.
    pub fn reclaim(&self, sim: &Sim, lag: Time) {
        let state = &mut *self.state.borrow_mut();
        state.watermark = state.watermark.max(sim.now().saturating_sub(lag));
        let trailing = |time: Time| {
            time.saturating_sub(if sim.is_lockstep.get() {
                1
            } else {
                sim.random.pick(&[1, 1, 10, 60])
            })
        };
        state.horizon.ballot = state.horizon.ballot.max(trailing(state.watermark));
        if !self.has_slow_clock.get() {
            state.horizon.clock = state.horizon.clock.max(trailing(sim.now()));
        }
        // Until the horizon passes an unchosen write, a liar can show it to a prepare.
        state.pending.retain(|write| write.ballot > state.horizon.ballot);
        state.drop_if_dead(sim);
    }

    /// The replicas' clocks jump ahead together.
    pub fn hasten(&self, sim: &Sim, lead: Time) {
        let state = &mut *self.state.borrow_mut();
        state.horizon.clock = state.horizon.clock.max(sim.now() + lead);
        state.drop_if_dead(sim);
    }

    /// What a copy of the disks holds.
    pub fn copy(&self) -> Write<T> {
        self.state.borrow().decided.clone()
    }

    /// Goes back to a copy, and begins an era above `floor`.
    pub fn restore(&self, copy: Write<T>, floor: Time) {
        let state = &mut *self.state.borrow_mut();
        state.decide(copy);
        state.promised = floor + 1;
    }

    /// Any current candidate, which may be undecided.
    pub fn candidate(&self, sim: &Sim) -> T {
        let state = self.state.borrow();
        state
            .pending
            .get(sim.random.below(state.pending.len() + 1))
            .unwrap_or(&state.decided)
            .body
            .clone()
    }

    /// Only checks may look.
    pub fn has_undecided(&self) -> bool {
        !self.state.borrow().pending.is_empty()
    }

    /// What the replicas still store. Only checks may look.
    pub fn stored(&self) -> Option<T> {
        let state = self.state.borrow();
        (!state.is_dropped).then(|| state.decided.body.clone())
    }
}
