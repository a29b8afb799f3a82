//! The bank: a few accounts on which users run transactions, snapshots and single-key calls.
//!
//! It runs the product's executor, and has a history and a checker of its own. Some of the cluster's
//! runs have a bank, and the [`model`] runs one alone, on registers.

mod calls;
mod cluster;
mod expiry;
pub mod model;
#[allow(dead_code, reason = "the protocol's tests use the rest")]
mod registers;
mod restores;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use quorate_engine::client::{Cause, Operation, Token};
use quorate_engine::composite::{self, Answer, Executor, Setup, Spawner};
use quorate_engine::envelope::Space;
use quorate_engine::error::{Error, Reason};
use quorate_engine::transactions::id::TransactionId;
use quorate_protocol::crypto::{Digest, HashDomain};
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, Now};

pub use self::calls::Kind;
use self::calls::{Caller, Ledger, Record};
use self::expiry::{Drift, Timed};
use super::env::{Env, Host};
use super::oracle::Check;
use super::world::EPOCH;
use crate::history::{Outcome, Transaction, check_transactions};

/// The bank's tokens count from here, which is above those of users' other operations.
const FIRST_TOKEN: Token = 1 << 40;

type Reply = oneshot::Sender<Result<Answer, Error>>;

/// An account's name starts with its id.
fn id_of(space: Space, name: &[u8]) -> Id {
    let hidden = Digest::of(HashDomain::Ciphertext, &(space as u8, name)).0;
    let bytes = if space == Space::User { name } else { &hidden };
    Id(bytes.first_chunk().copied().unwrap_or_default())
}

/// One life of a user's client.
struct Teller {
    spawner: Spawner,
    may_write: bool,
    now: Cell<Micros>,
    /// The earliest time for which one of its calls waits.
    wake: Cell<Option<Micros>>,
    /// The single-key operations that its calls have asked for.
    started: RefCell<Vec<(Id, composite::Call, Micros, Reply)>>,
}

struct Call {
    user: usize,
    kind: Kind,
    start: u64,
    record: Record,
    future: LocalBoxFuture<'static, Result<(), Error>>,
}

pub struct Bank {
    accounts: Vec<Id>,
    /// The kinds that random calls are drawn from.
    mix: Vec<Kind>,
    patience: Micros,
    /// The shortest and the longest lifetime of a value, if values get deadlines.
    lifetimes: Option<(Micros, Micros)>,
    /// The delays after which to make further calls, around a deadline, and how many more may be added.
    revisits: Vec<Micros>,
    revisits_left: usize,
    /// The true time at each start and end in the history.
    times: BTreeMap<u64, Micros>,
    readers: BTreeSet<u32>,
    tellers: BTreeMap<usize, Rc<Teller>>,
    calls: Vec<Call>,
    answers: BTreeMap<Token, Reply>,
    ledger: Ledger,
    history: Vec<Transaction>,
    /// The history's length at each restore, and the tick at which the last one ended.
    restores: Vec<usize>,
    restored_at: u64,
    /// How many more calls may be aimed at the steps of a restore.
    aimed_left: usize,
    /// The transactions of unknown outcome, each with its place in the history.
    unresolved: Vec<(TransactionId, usize)>,
    /// The errors of the calls that have failed, and the first call that broke its contract.
    pub failures: Vec<Error>,
    breach: Option<String>,
    /// The era of the last restore or salvage. `resolve` need not answer for an earlier attempt.
    pub recovered: Era,
    ticks: u64,
}

impl Bank {
    /// A bank with no accounts yet. `patience` is the least of its transactions'.
    pub fn new(patience: Micros) -> Self {
        Self {
            accounts: Vec::new(),
            mix: Vec::new(),
            patience,
            lifetimes: None,
            revisits: Vec::new(),
            revisits_left: 0,
            times: BTreeMap::new(),
            readers: BTreeSet::new(),
            tellers: BTreeMap::new(),
            calls: Vec::new(),
            answers: BTreeMap::new(),
            ledger: Ledger::default(),
            history: Vec::new(),
            restores: Vec::new(),
            restored_at: 0,
            aimed_left: 0,
            unresolved: Vec::new(),
            failures: Vec::new(),
            breach: None,
            recovered: Era(0),
            ticks: 0,
        }
    }

    pub fn is_open(&self) -> bool {
        !self.accounts.is_empty()
    }

    fn enter_deadlines(&mut self, env: &mut Env, lifetimes: (Micros, Micros)) {
        env.count("bank: values have deadlines");
        (self.lifetimes, self.revisits_left) = (Some(lifetimes), 12);
    }

    /// Draws the deadline of a call's values, if they get one.
    fn draw_expiry(&mut self, env: &mut Env, kind: Kind) -> Option<Micros> {
        let (least, most) = self.lifetimes.filter(|_| kind.sets_deadlines() && env.chance(0.8))?;
        let lifetime = env.between(least, most);
        let count = self.revisits_left.min(4);
        self.revisits_left -= count;
        for _ in 0..count {
            let offset = env.between(least / 4, lifetime);
            self.revisits.push(env.one_of([lifetime - offset, lifetime + offset]));
        }
        Some(EPOCH + env.now + lifetime)
    }

    fn tick(&mut self) -> u64 {
        self.ticks += 1;
        self.ticks
    }

    /// A tick for a start or an end in the history.
    fn timed_tick(&mut self, env: &Env) -> u64 {
        let tick = self.tick();
        self.times.insert(tick, EPOCH + env.now);
        tick
    }

    /// Makes the executor of a client that starts with this seed.
    pub fn open(&mut self, user: usize, may_write: bool, seed: [u8; 32]) -> Executor {
        let ((spawner, jobs), (now, wake, started)) = (Spawner::new(), Default::default());
        self.readers.extend((!may_write).then_some(user as u32));
        self.tellers.insert(user, Rc::new(Teller { spawner, may_write, now, wake, started }));
        let (seed, patience) = (seed.map(|byte| !byte), self.patience);
        Executor::new(Setup {
            namer: Arc::new(id_of),
            may_write,
            seed,
            patience,
            notify: Box::new(|| ()),
            jobs,
        })
    }

    /// The user's client has died. Its calls never return.
    pub fn close(&mut self, env: &Env, user: usize) {
        self.tellers.remove(&user);
        for call in Vec::from_iter(self.calls.extract_if(.., |call| call.user == user)) {
            self.record(env, &call, Outcome::Pending);
        }
    }

    /// Begins a call, unless the user's client is down.
    pub fn begin(&mut self, env: &mut Env, user: usize, kind: Kind, deadline: Micros) {
        let Some(teller) = self.tellers.get(&user).cloned() else { return };
        let kind = if teller.may_write { kind } else { kind.for_a_reader() };
        let (start, record, ledger) =
            (self.timed_tick(env), Record::default(), self.ledger.clone());
        let expiry = self.draw_expiry(env, kind);
        env.trace(Host::User(user), format_args!("begins bank call {start}: {kind:?} {expiry:?}"));
        let caller = Caller { teller, deadline, record: record.clone(), ledger, start, expiry };
        let future = caller.call(env, kind, &self.accounts, &self.unresolved);
        self.calls.push(Call { user, kind, start, record, future });
    }

    /// Runs the user's executor, and passes `submit` what that and the calls have started.
    pub fn run(
        &mut self,
        user: usize,
        now: Now,
        executor: &mut Executor,
        mut submit: impl FnMut(Token, Id, Operation, Micros),
    ) {
        for (id, call, deadline, answer) in self.tellers[&user].started.take() {
            let token = FIRST_TOKEN + self.tick();
            self.answers.insert(token, answer);
            let operation = executor.begin(now, token, id, call, &(deadline..=deadline));
            submit(token, id, operation, deadline);
        }
        executor.run(now, |token, id, operation, by| submit(token, id, operation, *by.start()));
    }

    /// Takes the executor's answers, and polls the user's calls.
    pub fn sift(&mut self, env: &mut Env, user: usize, now: Now, executor: &mut Executor) {
        for (token, result) in executor.answers() {
            _ = self.answers.remove(&token).expect("it began the call").send(result);
        }
        self.tellers[&user].now.set(now.steady);
        self.tellers[&user].wake.take();
        for mut call in Vec::from_iter(self.calls.extract_if(.., |call| call.user == user)) {
            match call.future.poll_unpin(&mut Context::from_waker(Waker::noop())) {
                Poll::Pending => self.calls.push(call),
                Poll::Ready(result) => self.finish(env, &call, result),
            }
        }
    }

    pub fn next_wake(&self, user: usize) -> Option<Micros> {
        let teller = &self.tellers[&user];
        if teller.started.borrow().is_empty() { teller.wake.get() } else { Some(0) }
    }

    fn finish(&mut self, env: &mut Env, call: &Call, result: Result<(), Error>) {
        let line = format_args!("ends bank call {}: {result:?}, {:?}", call.start, call.record);
        env.trace(Host::User(call.user), line);
        let outcome = match &result {
            Ok(()) => Outcome::Done,
            Err(error) if error.is_outcome_unknown() => Outcome::Unknown,
            Err(_) => Outcome::NotApplied,
        };
        env.count(call.kind.coverage(outcome));
        if let Err(error) = &result {
            self.failures.push(error.clone());
            let id = error.transaction().filter(|_| !self.overlaps_a_restore(call.start));
            self.unresolved.extend(id.map(|id| (id, self.history.len())));
            let is_named = error.transaction().is_some();
            let is_expected = match error.reason() {
                Reason::Protocol(cause) => *cause != Cause::BadStatus,
                Reason::Unresolvable => {
                    self.overlaps_a_restore(call.start)
                        || error.transaction().is_some_and(|id| self.may_lose_track_of(id))
                }
                _ => is_named,
            };
            if !is_expected
                || call.kind.is_transaction() && outcome == Outcome::Unknown && !is_named
            {
                self.breach.get_or_insert(format!("{:?}: {error}", call.kind));
            }
        }
        self.record(env, call, outcome);
    }

    fn may_lose_track_of(&self, id: TransactionId) -> bool {
        matches!(id, TransactionId::Attempt(id) if id.serial.ballot.era < self.recovered)
    }

    fn record(&mut self, env: &Env, call: &Call, outcome: Outcome) {
        let (client, start, end, record) =
            (call.user as u32, call.start, self.timed_tick(env), call.record.take());
        for (reads, writes) in record.operations {
            self.add(Transaction { client, reads, writes, start, end, outcome });
        }
        if self.overlaps_a_restore(start) {
            return;
        }
        if let Some(id) = record.unresolvable.into_iter().find(|id| !self.may_lose_track_of(*id)) {
            self.breach.get_or_insert(format!("{id:?} could not be resolved"));
        }
        for (place, has_committed) in record.resolved {
            let outcome = if has_committed { Outcome::Done } else { Outcome::NotApplied };
            let resolved = &mut self.history[place];
            if resolved.outcome == Outcome::Unknown {
                (resolved.outcome, resolved.end) = (outcome, end);
            } else if resolved.outcome != outcome {
                self.breach.get_or_insert(format!("{resolved:?} was resolved both ways"));
            }
        }
    }

    /// Judges the history of clients whose times had this `drift`.
    fn judge(&self, drift: Drift) -> Result<(), (Check, String)> {
        let (Self { times, readers, .. }, books) = (self, self.ledger.books());
        for history in self.histories() {
            let timed = Timed { history, deadlines: &books.deadlines, times, readers, drift };
            if let Some(detail) = timed.late_find().or_else(|| timed.partial_expiry()) {
                return Err((Check::Expired, detail));
            }
            check_transactions(&timed.with_expiries())
                .map_err(|it| (Check::Serializable, it.to_string()))?;
        }
        self.breach.clone().map_or(Ok(()), |detail| Err((Check::Serializable, detail)))
    }
}
