//! Honest registers that hold real plaintexts, and a scheduler that interleaves their callers at random.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures_util::future::{LocalBoxFuture, poll_fn};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::samples::at;

/// A write's ballot and plaintext.
pub type Top = Option<(Ballot, Bytes)>;

#[derive(Default)]
struct Register {
    promised: Ballot,
    top: Top,
}

pub struct Registers {
    keys: RefCell<BTreeMap<Id, Register>>,
    /// Writes on their way, which may land after their writers have moved on.
    late: RefCell<Vec<(Id, Ballot, Bytes)>>,
    counter: Cell<u64>,
    random: RefCell<ChaCha8Rng>,
}

impl Registers {
    pub fn new(seed: u64) -> Self {
        let (keys, late, counter) = Default::default();
        Self { keys, late, counter, random: ChaCha8Rng::seed_from_u64(seed).into() }
    }

    pub fn below(&self, bound: usize) -> usize {
        self.random.borrow_mut().random_range(0..bound)
    }

    /// Lets others run, now and then for long.
    pub async fn pause(&self) {
        let mut turns = if self.below(12) == 0 { self.below(60) } else { 1 };
        let wait = |_: &mut Context| match turns.checked_sub(1) {
            Some(left) => {
                turns = left;
                Poll::Pending
            }
            None => Poll::Ready(()),
        };
        poll_fn(wait).await;
    }

    pub async fn get(&self, key: Id) -> Top {
        self.pause().await;
        let top = self.keys.borrow_mut().entry(key).or_default().top.clone();
        self.pause().await;
        top
    }

    pub async fn prepare(&self, key: Id, above: Ballot) -> (Ballot, Top) {
        self.pause().await;
        self.counter.set(self.counter.get().max(above.counter) + 1);
        let (ballot, mut keys) = (at(self.counter.get()), self.keys.borrow_mut());
        let register = keys.entry(key).or_default();
        register.promised = ballot;
        (ballot, register.top.clone())
    }

    fn land(&self, (key, ballot, plaintext): (Id, Ballot, Bytes)) -> bool {
        let mut keys = self.keys.borrow_mut();
        let register = keys.get_mut(&key).filter(|register| register.promised == ballot);
        register.map(|register| register.top = Some((ballot, plaintext))).is_some()
    }

    /// Whether the write is known to be saved. Otherwise it may have been, or may still be.
    pub async fn accept(&self, key: Id, ballot: Ballot, plaintext: Vec<u8>) -> bool {
        let write = (key, ballot, Bytes::from(plaintext));
        self.pause().await;
        if self.below(16) == 0 {
            self.late.borrow_mut().push(write);
            return false;
        }
        let is_saved = self.land(write);
        self.pause().await;
        is_saved && self.below(16) > 0
    }

    /// Runs the tasks until each has ended or, if they `may_crash`, is dropped.
    pub fn run(&self, mut tasks: Vec<LocalBoxFuture<()>>, may_crash: bool) {
        let mut context = Context::from_waker(Waker::noop());
        while !tasks.is_empty() {
            let index = self.below(tasks.len());
            let crashes = may_crash && self.below(2000) == 0;
            if crashes || tasks[index].as_mut().poll(&mut context).is_ready() {
                drop(tasks.swap_remove(index));
            }
            if self.below(40) == 0 {
                self.late.take().into_iter().for_each(|write| _ = self.land(write));
            }
        }
    }
}
