//! Runs composite operations beside a client, on its thread and by its clock.
//!
//! Work that must go on whether or not a caller polls it runs here: transactions, their cleanup, and
//! the gets and updates that have met an intent. A driver calls the [`Executor`] around its client.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures_channel::{mpsc, oneshot};
use futures_util::future::{Either, LocalBoxFuture, select, try_join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rand::rngs::ChaCha12Rng;
use rand::{Rng, SeedableRng};

use super::call::{Answer, Call, Name};
use super::calls::{self, Calls, Decide, Decider, Ended, Slot};
use super::column::Column;
use super::consent::Consent;
use super::read;
use super::transaction::Transactions;
use super::write::Writer;
use crate::client::{Cause, Decision, Host, Operation, Output, Success, Token, Turn};
use crate::envelope::Space;
use crate::error::{Error, Reason};
use crate::transactions::writes::IsRefill;
use quorate_protocol::formats::write::Link;
use quorate_protocol::map::{GroupId, Layout};
use quorate_protocol::prefetch::{AHEAD, prefetch};
use quorate_protocol::record::Id;
use quorate_protocol::register::Saved;
use quorate_protocol::table::SerialTable;
use quorate_protocol::time::{Micros, Now};
use quorate_protocol::wire::Request;

/// Set in the tokens of the tasks' own operations. A driver's tokens must have it clear.
const OWN: Token = 1 << 31;
/// So many futures are all polled whenever one is woken. With more, `try_join_all` would report no error
/// before the earlier ones had ended.
const FEW_FUTURES: usize = 16;
/// A poll's first results have left the cache by its end. They are prefetched with so many of their plaintexts' last
/// bytes, which hold the name and the fields.
const PLAINTEXT_TAIL: usize = 192;

/// Gives the id of a name in a space.
pub type Namer = Arc<dyn Fn(Space, &[u8]) -> Id + Send + Sync>;

/// Takes so many bytes for a transaction on the key of this name, until its result is dropped, or
/// gives `None` if it has no room.
pub type Budget = Arc<dyn Fn(&[u8], usize) -> Option<Box<dyn Send>> + Send + Sync>;

type Job = Box<dyn FnOnce(&Handle) + Send>;

/// What an executor is made from. Unlike the executor, it can move to another thread.
pub struct Setup {
    /// Gives the ids of names.
    pub namer: Namer,
    /// Whether the client's credential is a writer's.
    pub may_write: bool,
    /// Seeds the ids of transactions. It must never be reused.
    pub seed: [u8; 32],
    /// The least time that others must leave a transaction before they abort it.
    pub patience: Micros,
    /// Makes the driver poll soon. Any thread may call it.
    pub notify: Box<dyn Fn() + Send + Sync>,
    /// The other end of the [`Spawner`].
    pub jobs: Jobs,
}

/// Starts tasks on an executor, from any thread.
#[derive(Clone)]
pub struct Spawner {
    jobs: mpsc::UnboundedSender<Job>,
    budget: Option<Budget>,
    pub(super) consent: Option<Consent>,
    terms: Terms,
}

/// What a caller asks of its transactions and snapshots.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    /// How many bytes their keys may hold.
    pub(super) max_held: usize,
    /// How many bytes each key is likely to hold, if the caller knows.
    pub(super) expected: Option<usize>,
    /// Whether they pass those that wait.
    pub(super) has_priority: bool,
    /// Whether the caller has merged its commands into them, and tries fewer after a refusal.
    pub(super) is_divisible: bool,
    /// Whether each of those commands has one key, so that no two keys must expire together.
    pub(super) has_separate_keys: bool,
    /// Whether they also lock the keys that they only read.
    pub(super) locks_reads: bool,
    pub(super) wants_certificates: bool,
    /// Whether their functions run before any other has written, so that each key has a public version.
    pub(super) goes_first: bool,
}

impl Default for Terms {
    fn default() -> Self {
        Self {
            max_held: usize::MAX,
            expected: None,
            has_priority: false,
            is_divisible: false,
            has_separate_keys: false,
            locks_reads: false,
            wants_certificates: true,
            goes_first: false,
        }
    }
}

/// The tasks that a [`Spawner`] has sent.
pub struct Jobs(mpsc::UnboundedReceiver<Job>);

impl Spawner {
    /// Makes both ends.
    pub fn new() -> (Self, Jobs) {
        let (sender, receiver) = mpsc::unbounded();
        (
            Self { jobs: sender, budget: None, consent: None, terms: Terms::default() },
            Jobs(receiver),
        )
    }

    /// The same, whose transactions count against `budget` until they end.
    #[must_use]
    pub fn within(self, budget: Budget) -> Self {
        Self { budget: Some(budget), ..self }
    }

    /// The same, whose transactions and snapshots fail if their keys hold more than `bytes` together.
    #[must_use]
    pub fn holding_at_most(self, bytes: usize) -> Self {
        Self { terms: Terms { max_held: bytes, ..self.terms }, ..self }
    }

    /// The same, whose keys are likely to hold so many `bytes` each. That spares the round in which many keys'
    /// sizes are learned from a few.
    #[must_use]
    pub fn expecting(self, bytes: Option<usize>) -> Self {
        Self { terms: Terms { expected: bytes, ..self.terms }, ..self }
    }

    /// The same, whose transactions give certificates only if those `are_wanted`.
    #[must_use]
    pub fn certified(self, are_wanted: bool) -> Self {
        Self { terms: Terms { wants_certificates: are_wanted, ..self.terms }, ..self }
    }

    /// The same, whose declared transactions write only with `consent`, if that is given.
    #[must_use]
    pub fn needing(self, consent: Option<Consent>) -> Self {
        Self { consent, ..self }
    }

    /// The same, whose transactions hear of a refusal at once if they `are_divisible`, since their callers need
    /// the time to try smaller ones.
    #[must_use]
    pub fn divisible(self, are_divisible: bool) -> Self {
        Self { terms: Terms { is_divisible: are_divisible, ..self.terms }, ..self }
    }

    /// The same, whose transactions' keys need not expire together if they `are_separate`.
    #[must_use]
    pub fn of_separate_keys(self, are_separate: bool) -> Self {
        Self { terms: Terms { has_separate_keys: are_separate, ..self.terms }, ..self }
    }

    /// The same, whose transactions also lock the keys that they only read, if those `are_busy`.
    #[must_use]
    pub fn locking_reads(self, are_busy: bool) -> Self {
        Self { terms: Terms { locks_reads: are_busy, ..self.terms }, ..self }
    }

    /// Waits for `room`, and fails as overloaded at `deadline`.
    pub fn wait_for_room<T: Send + 'static>(
        &self,
        deadline: Micros,
        room: impl Future<Output = T> + Send + 'static,
    ) -> Spawned<T> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            match select(handle.sleep_until(deadline), pin!(room)).await {
                Either::Left(_) => Err(Cause::Overloaded.into()),
                Either::Right((room, _)) => Ok(room),
            }
        })
    }

    /// Starts a transaction whose arguments have `bytes`, if the budget has room for one on `name`.
    pub(super) fn run_charged<T: Send + 'static, F: Future<Output = Result<T, Error>> + 'static>(
        &self,
        (deadline, name, bytes): (Micros, Name, usize),
        task: impl FnOnce(Handle) -> F + Send + 'static,
    ) -> Spawned<T> {
        let charge =
            self.budget.as_ref().map(|budget| budget(&name, bytes).ok_or(Cause::Overloaded));
        match charge.transpose() {
            Ok(charge) => self.run((deadline, Error::OutcomeUnknown), |handle| {
                task(handle).inspect(|_| drop(charge))
            }),
            Err(cause) => self.run((deadline, Error::NotApplied), async |_| Err(cause.into())),
        }
    }

    /// Runs a future that makes calls of its own, whether or not its result is awaited.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Spawned<T> {
        self.run((Micros::MAX, Error::OutcomeUnknown), |_| task)
    }

    /// Starts a task at once, with a deadline on the steady clock. Dropping the future cancels nothing.
    /// If the executor is dropped first, the task fails with `stopped`.
    pub(super) fn run<T: Send + 'static, F: Future<Output = Result<T, Error>> + 'static>(
        &self,
        (deadline, stopped): (Micros, fn(Reason) -> Error),
        task: impl FnOnce(Handle) -> F + Send + 'static,
    ) -> Spawned<T> {
        let ((sender, receiver), terms) = (oneshot::channel(), self.terms);
        let sent = self.jobs.unbounded_send(Box::new(move |handle| {
            let own = Handle { terms, ..handle.until(deadline) };
            handle.spawn_for_caller(task(own), |shared, result| shared.answer(sender, result));
        }));
        Spawned { receiver, stopped: if sent.is_ok() { stopped } else { Error::NotApplied } }
    }
}

/// A composite operation that is already under way. Dropping it discards the result and nothing else.
#[must_use = "only the result says whether the operation took effect"]
pub struct Spawned<T> {
    receiver: oneshot::Receiver<Result<T, Error>>,
    stopped: fn(Reason) -> Error,
}

impl<T> Future for Spawned<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let ended = self.receiver.poll_unpin(context);
        ended.map(|result| result.unwrap_or_else(|_| Err((self.stopped)(Reason::Stopped))))
    }
}

struct Signal {
    is_woken: AtomicBool,
    is_polling: AtomicBool,
    notify: Box<dyn Fn() + Send + Sync>,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        if !self.is_woken.swap(true, SeqCst) && !self.is_polling.load(SeqCst) {
            (self.notify)();
        }
    }
}

/// What becomes of the result of a driver's call.
enum Waiter {
    Get(Id, Timing),
    Update(Rc<Writer>),
    Plain,
}

/// When a call began, and how long it may take.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    pub(super) began: Now,
    timeout: Micros,
    /// How far a line that moves may put off its deadline.
    latest: Micros,
}

impl Timing {
    /// A handle for the rest of the call, whose wait in a line has just ended.
    pub(super) fn resumed(self, handle: &Handle) -> Handle {
        handle.until(self.latest.min(handle.now().steady + self.timeout)).patient_until(self.latest)
    }
}

/// The tasks of one client.
pub struct Executor {
    handle: Handle,
    jobs: Jobs,
    tasks: FuturesUnordered<LocalBoxFuture<'static, ()>>,
    waiters: SerialTable<Waiter>,
    calls_made: u32,
}

struct Shared {
    namer: Namer,
    may_write: bool,
    is_refill: Cell<IsRefill>,
    now: Cell<Now>,
    rng: RefCell<ChaCha12Rng>,
    transactions: RefCell<Transactions>,
    /// What the tasks have asked for since the executor last looked.
    spawned: RefCell<Vec<LocalBoxFuture<'static, ()>>>,
    calls: RefCell<Calls>,
    signal: Arc<Signal>,
    answers: RefCell<Vec<(Token, Result<Answer, Error>)>>,
    /// How many tasks have a caller to answer.
    callers: Cell<usize>,
    /// The answers that left no such task. They wait for the next run, which follows the client's last requests.
    last_answers: RefCell<Vec<Box<dyn FnOnce()>>>,
    /// By their times, and then by the order in which they were made.
    timers: RefCell<BTreeMap<(Micros, u64), Waker>>,
    timers_made: Cell<u64>,
}

impl Executor {
    /// An executor with no tasks.
    pub fn new(Setup { namer, may_write, seed, patience, notify, jobs }: Setup) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let (now, spawned, answers, callers, last_answers, timers, timers_made) =
            Default::default();
        let shared = Rc::new(Shared {
            namer,
            may_write,
            is_refill: Cell::new(|_, _| false),
            now,
            transactions: RefCell::new(Transactions::new(rng.next_u64(), patience)),
            rng: RefCell::new(rng),
            spawned,
            calls: RefCell::new(Calls::new()),
            signal: Arc::new(Signal { is_woken: true.into(), is_polling: false.into(), notify }),
            answers,
            callers,
            last_answers,
            timers,
            timers_made,
        });
        let handle = Handle { shared, deadline: 0, latest: 0, terms: Terms::default() };
        Self {
            handle,
            jobs,
            tasks: FuturesUnordered::new(),
            waiters: SerialTable::default(),
            calls_made: 0,
        }
    }

    /// Lets pops go on in a full namespace. Until then, a list grows whenever its record does.
    pub fn know_lists(&mut self, is_refill: IsRefill) {
        self.handle.shared.is_refill.set(is_refill);
    }

    /// Fits the tasks' window to their client. Later maps are taken from the client's outputs.
    pub fn fit_to(&mut self, layout: &Layout, max_in_flight: usize) {
        let mut calls = self.handle.shared.calls.borrow_mut();
        calls.set_layout(layout);
        calls.set_limit(max_in_flight);
    }

    /// Takes the client's [next boarding](crate::client::Client::next_boarding), for which attempts may wait.
    pub fn board_at(&mut self, time: Option<Micros>) {
        self.handle.with(|it| it.scheduler.next_boarding = time);
    }

    /// Begins a call. The driver must submit the operation that this gives, with the same token.
    #[must_use]
    pub fn begin(
        &mut self,
        now: Now,
        token: Token,
        id: Id,
        call: Call,
        deadlines: &RangeInclusive<Micros>,
    ) -> Operation {
        debug_assert_eq!(token & OWN, 0);
        let (deadline, latest) = (*deadlines.start(), *deadlines.end());
        let timing = Timing { began: now, timeout: deadline.saturating_sub(now.steady), latest };
        let (operation, waiter) = match call {
            Call::Get => (Operation::Get, Waiter::Get(id, Timing { latest: deadline, ..timing })),
            Call::Update(update) => {
                let writer = Writer::new(&self.handle, id, update, timing);
                (writer.operation(), Waiter::Update(writer))
            }
            Call::Plain(operation) => (operation, Waiter::Plain),
        };
        self.waiters.insert(token, waiter);
        operation
    }

    /// Runs the tasks, and passes `submit` the operations that they start, each with its deadlines. Call
    /// it before each poll of the client, which must have it as its [`Host`], and then pass on the keys that are
    /// [woken](Self::woken).
    pub fn run(
        &mut self,
        now: Now,
        mut submit: impl FnMut(Token, Id, Operation, RangeInclusive<Micros>),
    ) {
        self.handle.shared.signal.is_polling.store(true, SeqCst);
        self.handle.shared.now.set(now);
        self.handle.shared.last_answers.take().into_iter().for_each(|give| give());
        self.run_tasks();
        let shared = &self.handle.shared;
        shared.calls.borrow_mut().take(
            |calls::Call { slot, id, operation, deadline, latest, .. }| {
                self.calls_made = self.calls_made.wrapping_add(1);
                let token = Token::from(self.calls_made) << 32 | OWN | slot as Token;
                submit(token, id, operation, deadline..=latest);
            },
        );
        let overdue = shared.calls.borrow_mut().overdue(now.steady);
        overdue.into_iter().for_each(|(slot, failure)| shared.end(slot, Err(failure)));
    }

    /// Passes `wake` the keys whose pending functions the client must call again.
    pub fn woken(&mut self, wake: impl FnMut(Id)) {
        self.handle.shared.calls.borrow_mut().woken.drain(..).for_each(wake);
    }

    /// Takes the results of its calls and tasks out of the client's outputs. `saved` is shown their
    /// certificates. Call it after each poll.
    pub fn sift(&mut self, outputs: &mut Vec<Output>, mut saved: impl FnMut(&Saved)) {
        let mut kept = 0;
        for at in 0..outputs.len() {
            outputs.get(at + 2 * AHEAD).into_iter().for_each(prefetch);
            if let Some(Output::Done(_, Ok(Success { found, certificate, .. }))) =
                outputs.get(at + AHEAD)
            {
                found
                    .iter()
                    .for_each(|it| prefetch(&it[it.len().saturating_sub(PLAINTEXT_TAIL)..]));
                certificate.iter().for_each(Saved::prefetch);
            }
            if !self.take(&mut outputs[at], &mut saved) {
                if kept < at {
                    outputs.swap(kept, at);
                }
                kept += 1;
            }
        }
        outputs.truncate(kept);
        self.handle.shared.signal.is_polling.store(false, SeqCst);
    }

    /// Returns whether the output is only for the executor.
    fn take(&mut self, output: &mut Output, saved: impl FnMut(&Saved)) -> bool {
        match output {
            Output::NewMap(map) => self.handle.shared.calls.borrow_mut().set_layout(&map.layout),
            Output::NewEras(eras) => self.handle.with(|it| it.learn_eras(eras)),
            Output::Rival(id) => {
                self.handle.with(|it| it.rivals.report(*id, self.handle.now().steady));
                return true;
            }
            // Restored servers answer before any era says so, but only on new sessions.
            Output::Send(_, Request::Hello { .. }) => self.handle.with(|it| it.forget_copies()),
            _ => {}
        }
        let Output::Done(token, result) = output else { return false };
        let (slot, waiter) = (own_slot(*token), self.waiters.remove(token));
        if slot.is_none() && waiter.is_none() {
            return false;
        }
        result.iter().flat_map(|success| &success.certificate).for_each(saved);
        let result = std::mem::replace(result, Ok(Success::default()));
        match waiter {
            Some(waiter) => self.end(*token, waiter, result),
            None => self.handle.shared.end(slot.expect("it is the one or the other"), result),
        }
        true
    }

    fn end(&mut self, token: Token, waiter: Waiter, ended: Ended) {
        let Handle { shared, .. } = &self.handle;
        let answer = match waiter {
            Waiter::Get(id, timing) => match ended {
                Ok(mut first) => match read::conclude(&mut first) {
                    Some(answer) => Ok(answer),
                    None => {
                        return self
                            .go_on(token, read::go_on(timing.resumed(&self.handle), id, first));
                    }
                },
                Err(failure) => Err(failure.into()),
            },
            Waiter::Update(writer) => match writer.conclude(ended) {
                Some(answer) => answer,
                None => return self.go_on(token, writer.go_on()),
            },
            Waiter::Plain => ended.map(Answer::from).map_err(Error::from),
        };
        shared.answers.borrow_mut().push((token, answer));
    }

    #[inline(never)]
    fn go_on(&self, token: Token, call: impl Future<Output = Result<Answer, Error>> + 'static) {
        self.handle.spawn_for_caller(call, move |shared, answer| {
            shared.answers.borrow_mut().push((token, answer))
        });
    }

    /// The calls that have ended since it was last asked.
    pub fn answers(&mut self) -> Vec<(Token, Result<Answer, Error>)> {
        let answers = &mut *self.handle.shared.answers.borrow_mut();
        std::mem::replace(answers, Vec::with_capacity(answers.len()))
    }

    fn run_tasks(&mut self) {
        let shared = &self.handle.shared;
        let is_due = |&(time, _): &(Micros, u64)| time <= shared.now.get().steady;
        while let Some(timer) = shared.timers.borrow_mut().first_entry().filter(|t| is_due(t.key()))
        {
            timer.remove().wake();
        }
        if !shared.signal.is_woken.swap(false, SeqCst) && shared.spawned.borrow().is_empty() {
            return;
        }
        let waker = Waker::from(shared.signal.clone());
        let context = &mut Context::from_waker(&waker);
        // The set stops after any two tasks that wake themselves, as each wait for several calls does once.
        for polls in 0.. {
            // A task may have sent one.
            while let Poll::Ready(Some(job)) = self.jobs.0.poll_next_unpin(context) {
                job(&self.handle);
            }
            self.tasks.extend(shared.spawned.borrow_mut().drain(..));
            while let Poll::Ready(Some(())) = self.tasks.poll_next_unpin(context) {}
            let is_woken =
                polls < self.tasks.len() && self.handle.shared.signal.is_woken.swap(false, SeqCst);
            if !is_woken && shared.spawned.borrow().is_empty() {
                return;
            }
        }
    }

    /// When to poll for the tasks' sake, on the steady clock. The client has a time of its own.
    pub fn next_wake(&self) -> Option<Micros> {
        let Shared { timers, calls, spawned, signal, last_answers, .. } = &*self.handle.shared;
        let timer = timers.borrow().first_key_value().map(|(key, _)| key.0);
        let has_work = !spawned.borrow().is_empty() || !last_answers.borrow().is_empty();
        let woken = (signal.is_woken.load(SeqCst) || has_work).then_some(0);
        [woken, timer, calls.borrow().next_wake()].into_iter().flatten().min()
    }

    /// Whether every task has ended.
    pub fn is_idle(&self) -> bool {
        self.tasks.is_empty() && self.next_wake().is_none()
    }
}

/// The slot of an operation that a task has started.
fn own_slot(token: Token) -> Option<usize> {
    (token & OWN != 0).then_some((token & (OWN - 1)) as usize)
}

impl Shared {
    fn end(&self, slot: usize, result: Ended) {
        let ended = self.calls.borrow_mut().end(slot, result);
        match ended {
            Some((Decider::Column(column, id), result)) => column.end(id, result),
            Some((Decider::Reader(take, number), result)) => {
                take.upgrade().into_iter().zip([result]).for_each(|(take, it)| take(number, it))
            }
            _ => {}
        }
    }

    fn answer<T: 'static>(&self, caller: oneshot::Sender<T>, result: T) {
        let give = move || _ = caller.send(result);
        match self.callers.get() {
            0 => self.last_answers.borrow_mut().push(Box::new(give)),
            _ => give(),
        }
    }
}

impl Host for Executor {
    fn decide(&mut self, token: Token, turn: &Turn) -> Decision {
        let decider = match own_slot(token) {
            None => match &self.waiters[&token] {
                Waiter::Update(writer) => Decider::Function(writer.clone()),
                _ => Decider::None,
            },
            Some(slot) => {
                let slot = &mut self.handle.shared.calls.borrow_mut().slots[slot];
                slot.bytes_shown = turn.found.bytes().map_or(0, <[u8]>::len);
                slot.decider.clone()
            }
        };
        match decider {
            Decider::Function(function) => function.decide(turn),
            Decider::Column(column, id) => column.decide(id, turn),
            Decider::Left => Decision::Keep,
            Decider::None | Decider::Reader(..) => unreachable!("it is not hosted"),
        }
    }

    fn consent(&mut self, token: Token, write: &Link) -> Poll<bool> {
        let decider = |slot| match &self.handle.shared.calls.borrow().slots[slot].decider {
            Decider::Function(function) => function.clone(),
            _ => unreachable!("only an update needs consent"),
        };
        match self.waiters.get(&token) {
            Some(Waiter::Update(writer)) => writer.clone().consent(write),
            _ => decider(own_slot(token).expect("only an update needs consent")).consent(write),
        }
    }

    fn lose_turn(&mut self, token: Token) {
        let decider = |slot| self.handle.shared.calls.borrow().slots[slot].decider.clone();
        if let Some(Decider::Column(column, id)) = own_slot(token).map(decider) {
            column.lose_turn(id);
        }
    }

    fn is_left(&self, token: Token) -> bool {
        let slots = &self.handle.shared.calls.borrow().slots;
        own_slot(token).is_some_and(|slot| matches!(slots[slot].decider, Decider::Left))
    }

    fn has_callers(&self, mut open: &mut dyn Iterator<Item = Token>) -> bool {
        self.handle.shared.callers.get() > 0 || (&mut open).any(|token| token & OWN == 0)
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        // These hold handles, and so would keep themselves alive.
        let Shared { spawned, calls, .. } = &*self.handle.shared;
        self.tasks.clear();
        drop(spawned.take());
        let decider = |slot: &mut Slot| std::mem::replace(&mut slot.decider, Decider::None);
        let deciders = Vec::from_iter(calls.borrow_mut().slots.iter_mut().map(decider));
        drop(deciders);
    }
}

/// What a task may do, and the time by which its operations must end.
#[derive(Clone)]
pub(super) struct Handle {
    shared: Rc<Shared>,
    pub(super) deadline: Micros,
    latest: Micros,
    pub(super) terms: Terms,
}

impl Handle {
    /// The same, with another deadline.
    pub(super) fn until(&self, deadline: Micros) -> Self {
        Self { deadline, latest: deadline, ..self.clone() }
    }

    pub(super) fn on(&self, terms: Terms) -> Self {
        Self { terms, ..self.clone() }
    }

    /// The same, for updates that may wait until `latest` in a line that moves.
    pub(super) fn patient_until(self, latest: Micros) -> Self {
        Self { latest, ..self }
    }

    /// Starts an operation on the record as it is, once the window has room. Dropping the future
    /// cancels no write.
    pub(super) fn start(&self, id: Id, operation: Operation) -> Started {
        self.host(id, operation, Decider::None)
    }

    /// The same, for a [hosted](crate::client::Write::hosted) write.
    pub(super) fn host(&self, id: Id, operation: Operation, decider: Decider) -> Started {
        Started { shared: self.shared.clone(), slot: self.push(decider, (id, operation)) }
    }

    /// Starts a hosted write whose function and result are a `column`'s, and gives its slot. Once it has a place in
    /// the window, the client neither holds it back nor refuses it.
    pub(super) fn start_in(&self, column: Rc<dyn Column>, (id, write): (Id, Operation)) -> usize {
        self.push(Decider::Column(column, id), (id, write))
    }

    /// Takes a write that has yet to end out of its column. It gives up its turn when its key is next woken.
    pub(super) fn leave_column(&self, slot: usize) {
        let column = self.shared.calls.borrow_mut().leave_column(slot);
        drop(column);
    }

    pub(super) fn push(&self, decider: Decider, (id, operation): (Id, Operation)) -> usize {
        let (&Self { deadline, latest, .. }, mut calls) = (self, self.shared.calls.borrow_mut());
        let slot = calls.open(decider);
        calls.push(calls::Call { slot, id, operation, deadline, latest });
        slot
    }

    /// Has the client call again the function for which the key's writes wait.
    pub(super) fn wake(&self, id: Id) {
        self.shared.calls.borrow_mut().woken.push(id);
    }

    pub(super) fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.shared.spawned.borrow_mut().push(task.boxed_local());
    }

    /// Spawns a task whose result a caller waits for.
    fn spawn_for_caller<T>(
        &self,
        task: impl Future<Output = T> + 'static,
        answer: impl FnOnce(&Shared, T) + 'static,
    ) {
        let shared = self.shared.clone();
        shared.callers.update(|count| count + 1);
        self.spawn(task.map(move |result| {
            shared.callers.update(|count| count - 1);
            answer(&shared, result);
        }));
    }

    /// Waits until this time on the steady clock.
    pub(super) fn sleep_until(&self, time: Micros) -> Sleep {
        let number = self.shared.timers_made.replace(self.shared.timers_made.get() + 1);
        Sleep { shared: self.shared.clone(), key: (time, number), waker: None }
    }

    /// Waits before another try at a key that a transaction holds, unless the deadline comes first.
    pub(super) async fn pause(&self, duration: Micros) -> Result<(), Error> {
        let end = self.now().steady + duration.max(1);
        self.sleep_until(end.min(self.deadline)).await;
        if self.now().steady < self.deadline { Ok(()) } else { Err(Cause::Locked.into()) }
    }

    pub(super) fn now(&self) -> Now {
        self.shared.now.get()
    }

    pub(super) fn random(&self) -> u64 {
        self.shared.rng.borrow_mut().next_u64()
    }

    pub(super) fn id(&self, space: Space, name: &[u8]) -> Id {
        (self.shared.namer)(space, name)
    }

    pub(super) fn group_of(&self, id: &Id) -> GroupId {
        self.shared.calls.borrow().group_of(id)
    }

    pub(super) fn groups(&self) -> usize {
        self.shared.calls.borrow().groups()
    }

    pub(super) fn is_congested(&self, id: &Id, more: usize) -> bool {
        self.shared.calls.borrow().is_congested(id, more)
    }

    pub(super) fn is_refill(&self) -> IsRefill {
        self.shared.is_refill.get()
    }

    pub(super) fn may_write(&self) -> bool {
        self.shared.may_write
    }

    /// Gives `action` what the client's transactions share.
    pub(super) fn with<T>(&self, action: impl FnOnce(&mut Transactions) -> T) -> T {
        action(&mut self.shared.transactions.borrow_mut())
    }
}

/// An operation that a task has started.
pub(super) struct Started {
    shared: Rc<Shared>,
    slot: usize,
}

impl Future for Started {
    type Output = Result<Success, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.shared.calls.borrow_mut().slots[self.slot].poll(context).map_err(Error::from)
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        let ended = self.shared.calls.borrow_mut().leave(self.slot);
        drop(ended);
    }
}

/// A timer. Dropping it cancels it.
pub(super) struct Sleep {
    shared: Rc<Shared>,
    key: (Micros, u64),
    /// Present once it is among the timers.
    waker: Option<Waker>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.key.0 <= self.shared.now.get().steady {
            return Poll::Ready(());
        }
        if !self.waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
            self.shared.timers.borrow_mut().insert(self.key, context.waker().clone());
            self.waker = Some(context.waker().clone());
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if self.waker.is_some() {
            self.shared.timers.borrow_mut().remove(&self.key);
        }
    }
}

/// Runs futures together, and gives their outputs in order. The first error drops the others.
pub(super) async fn all<T, E>(
    futures: impl IntoIterator<Item = impl Future<Output = Result<T, E>>>,
) -> Result<Vec<T>, E> {
    let futures = futures.into_iter();
    if futures.size_hint().1.is_some_and(|count| count <= FEW_FUTURES) {
        return try_join_all(futures).await;
    }
    let numbered = futures.enumerate().map(|(index, it)| it.map(move |it| (index, it)));
    let mut running = FuturesUnordered::from_iter(numbered);
    let mut outputs = Vec::from_iter((0..running.len()).map(|_| None));
    while let Some((index, output)) = running.next().await {
        outputs[index] = Some(output?);
    }
    Ok(outputs.into_iter().flatten().collect())
}
