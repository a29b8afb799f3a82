//! Repeats the runs of a transaction that has scripts, until one counts.
//!
//! Only a run that has changed nothing is followed by another. Any failure of the store's ends the
//! command, so one of unknown outcome is never run again.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use quorate_client::{Annotated, Declared, History, Pager};
use quorate_commands::{Value, convert};
use quorate_scripts::Stop;
use tokio::time::{Instant, timeout_at};

use super::run::{Ran, Scope, Shown, Written};
use super::runner::Runner;
use super::threads::Job;
use super::time::await_deadline;
use crate::found::{Done, Found};
use crate::limits::LARGE_HEAP;
use crate::order::SUPERSEDED;
use crate::outcome::{Failure, NO_ROOM, OVERDUE, Outcome};
use crate::reading::{EarlyReading, Reading};
use crate::resources::Resources;
use crate::resp::Reply;
use crate::transact::{Fits, Proposed, settle, transact, while_wanted};
use crate::transaction::Transaction;

const OUT_OF_ORDER: &str =
    "the script used a key that it had not declared, and that another command of the pipeline uses";

/// What the client's thread needs for the runs on one set of keys.
struct Function {
    runner: Runner,
    /// Present until the runner has been given it.
    reading: Option<EarlyReading>,
    pager: Pager,
    transaction: Arc<Transaction>,
    keys: Arc<[Declared]>,
    fits: Fits,
}

/// The client turns a panic of the function into an error, which ends the command.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) async fn run(
    (transaction, mut keys): (Transaction, Arc<[Declared]>),
    resources: &Resources,
    (deadline, latest): (Instant, Instant),
    fits: Fits,
) -> Found {
    // Habits and runs that have guessed choose which keys to lock. A reader can lock none, so it fails only once a
    // run on all of its keys has written.
    let lock_if_able = |keys: &mut Arc<[Declared]>| {
        if !resources.clients.borrow().may_write() {
            Arc::make_mut(keys).iter_mut().for_each(|key| key.may_write = false);
        }
    };
    lock_if_able(&mut keys);
    let (transaction, declared) = (Arc::new(transaction), keys.len());
    let pager = crate::transact::pager(&transaction, resources, deadline);
    let runner = |keys: &Arc<[Declared]>, clock, aim| {
        let (pages, resources) = (pager.pages().clone(), resources.clone());
        let scope = Scope {
            transaction: transaction.clone(),
            keys: keys.clone(),
            declared,
            pages,
            resources,
        };
        Runner::new(Job::new(scope, deadline), clock, aim)
    };
    let read_clock = async |keys: &[Declared]| {
        let reading = Reading::take(resources.client_until(deadline), first_name(keys));
        Ok::<_, Failure>(Box::pin(while_wanted(transaction.judge(), latest, reading)).await??)
    };
    let needs_time =
        transaction.needs_time() || transaction.scripts().any(|eval| eval.habits.needs_time.get());
    // Only a transaction can wait for an origin's consent, or for the time.
    let may_update = transaction.may_update() && transaction.judge().caller().is_some();
    let clock = if needs_time && may_update { Some(read_clock(&keys).await?) } else { None };
    let begin = || EarlyReading::begin(resources.client_until(deadline), first_name(&keys));
    let function = Arc::new(Mutex::new(Function {
        runner: runner(&keys, clock, None),
        reading: (needs_time && !may_update).then(begin),
        pager: pager.clone(),
        transaction: transaction.clone(),
        keys: keys.clone(),
        fits,
    }));
    while Instant::now() < deadline {
        lock(&function).keys = keys.clone();
        let ended = commit(&function, may_update, resources, (deadline, latest)).await;
        if let (Err(Failure { outcome_unknown: true, .. }), Some(unsettled)) =
            (&ended, &transaction.unsettled)
        {
            let written = keys[declared..].iter().filter(|key| key.may_write);
            written.for_each(|key| unsettled.note_stray(&key.name));
        }
        let (clock, aim) = match ended? {
            None => return Ok(Done::Reply(Reply::NullArray)),
            Some(Ran::Done(reply, _)) => {
                lock(&function).runner.forget();
                return Ok(Done::Reply(Arc::unwrap_or_clone(reply)));
            }
            Some(Ran::Refused(failure)) => return Err(failure),
            Some(Ran::Stopped(stop)) => {
                let (cause, is_isolated) = (cause_of(stop, &transaction), stop != Stop::Time);
                return Err(Failure { is_isolated, ..Failure::not_applied(&cause) });
            }
            Some(Ran::NeedsLocks(places)) => {
                places
                    .into_iter()
                    .for_each(|place| Arc::make_mut(&mut keys)[place].may_write = true);
                continue;
            }
            Some(Ran::NeedsTime) => (Some(read_clock(&keys).await?), None),
            Some(Ran::TooEarly(_)) => unreachable!("the runner waits that out"),
            Some(Ran::InDoubt(doubted, _)) => {
                let passed =
                    await_deadline((resources.clone(), deadline), first_name(&keys), doubted);
                (Some(Box::pin(while_wanted(transaction.judge(), deadline, passed)).await??), None)
            }
            Some(Ran::NeedsKeys(next, aim)) => {
                let Some(is_taken) = &transaction.taken else {
                    return Ok(Done::Strayed(Transaction::clone(&transaction).into()));
                };
                if next[declared..].iter().any(|key| is_taken(&key.name)) {
                    return Err(Failure::not_applied(OUT_OF_ORDER));
                }
                let is_unsettled = |key: &&Declared| {
                    transaction.unsettled.as_ref().is_some_and(|it| it.has(&key.name))
                        && transaction.may_write()
                };
                let strays = next[declared..].iter().filter(is_unsettled);
                let strays = Vec::from_iter(strays.map(|key| Bytes::copy_from_slice(&key.name)));
                settle(&transaction, &strays, resources, deadline).await?;
                keys = next.into();
                lock_if_able(&mut keys);
                (lock(&function).runner.clock, aim)
            }
        };
        lock(&function).runner = runner(&keys, clock, aim);
    }
    Err(Failure::not_applied(OVERDUE))
}

pub(super) fn first_name(keys: &[Declared]) -> Bytes {
    keys.first().map(|key| Bytes::copy_from_slice(&key.name)).unwrap_or_default()
}

impl Proposed for Ran {
    fn replies(&self) -> Vec<Outcome> {
        if let Self::Done(reply, _) = self { vec![Ok(Reply::clone(reply))] } else { Vec::new() }
    }

    fn withdraws(&self) -> bool {
        matches!(self, Self::NeedsKeys(..) | Self::NeedsLocks(_) | Self::NeedsTime)
    }
}

fn cause_of(stop: Stop, transaction: &Transaction) -> String {
    let has_script = transaction.scripts().next().is_some();
    let subject = if has_script { "script" } else { "transaction" };
    match stop {
        Stop::Time => format!("the {subject} was still running at the timeout, or after 5 s"),
        Stop::Memory if !has_script => NO_ROOM.into(),
        Stop::Memory => format!("the script needs more than {} MiB", LARGE_HEAP >> 20),
        Stop::Unsupported => {
            "the script nests its calls or tables too deeply, or uses loadstring or another \
             part of Redis's Lua that the gateway lacks"
                .into()
        }
        Stop::Host => unreachable!("a run that its host stops has a cause, or needs keys"),
    }
}

/// The result of the run that counts, or `None` if a watched key has changed.
async fn commit(
    function: &Arc<Mutex<Function>>,
    may_update: bool,
    resources: &Resources,
    (deadline, latest): (Instant, Instant),
) -> Result<Option<Ran>, Failure> {
    let (transaction, keys, pager) = {
        let function = lock(function);
        (function.transaction.clone(), function.keys.clone(), function.pager.clone())
    };
    let too_slow = || Failure::not_applied(&cause_of(Stop::Time, &transaction));
    match &keys[..] {
        [] => {
            let ran = poll_fn(|context| lock(function).poll(context, Keys::default()));
            return timeout_at(latest, ran).await.map(Some).map_err(|_| too_slow());
        }
        [Declared { may_write: true, name, .. }] if may_update => {
            let update = || Box::pin(update(resources, name, function.clone(), (deadline, latest)));
            if let Some(ran) = update().await? {
                return Ok(Some(ran));
            }
            // A script runs or waits between two updates. If the key changes meanwhile, it needs a transaction's turn.
            _ = timeout_at(latest, poll_fn(|cx| lock(function).runner.poll_pending(cx))).await;
            if lock(function).runner.is_too_slow() {
                return Err(too_slow());
            } else if !pager.has_put_off()
                && let Some(ran) = update().await?
            {
                return Ok(Some(ran));
            }
        }
        _ => {}
    }
    let own = function.clone();
    let poll = move |context: &mut Context,
                     contents: &mut [_],
                     annotations: &mut [_],
                     marks: &mut [_],
                     histories: &mut [_]| {
        lock(&own).poll(context, Keys { contents, annotations, marks, histories })
    };
    match transact(
        (resources, pager),
        (transaction.judge(), transaction.must_resolve),
        (keys, transaction.max_held()),
        latest,
        poll,
    )
    .await
    {
        Err(it) if !it.outcome_unknown && lock(function).runner.is_too_slow() => Err(too_slow()),
        ended => ended,
    }
}

/// What the client shows a function of each key, and lets it change.
#[derive(Default)]
struct Keys<'a> {
    contents: &'a mut [Option<Value>],
    annotations: &'a mut [Vec<u8>],
    /// Whether it counts as written.
    marks: &'a mut [bool],
    histories: &'a mut [History],
}

impl Keys<'_> {
    fn shown(&self) -> Shown {
        Shown { values: self.contents.to_vec(), histories: self.histories.to_vec() }
    }
}

impl Function {
    fn poll(&mut self, context: &mut Context, keys: Keys) -> Poll<Ran> {
        if let Some(reading) = &mut self.reading {
            match ready!(reading.poll(context)) {
                Ok(reading) => (self.runner.clock, self.reading) = (Some(reading), None),
                Err(error) => return Poll::Ready(Ran::Refused(error.into())),
            }
        }
        let ran = ready!(self.runner.poll(context, keys.shown()));
        Poll::Ready(self.apply(ran, keys))
    }

    /// Makes the writes of a run that is done, and marks their keys, unless something forbids them.
    fn apply(&mut self, ran: Ran, Keys { contents, annotations, marks, histories }: Keys) -> Ran {
        let Ran::Done(reply, written) = ran else { return ran };
        let transaction = &self.transaction;
        let places = || written.iter().map(|(place, _)| *place);
        if places().any(|place| !self.keys[place].may_write) {
            return Ran::NeedsLocks(places().collect());
        } else if !transaction.is_admitted(places().map(|place| &annotations[place])) {
            return Ran::refused(SUPERSEDED);
        } else if !(self.fits)(reply.size()) {
            return Ran::refused(NO_ROOM);
        }
        for (place, Written { value, mark, script_time }) in written {
            histories[place].script_time = script_time.or(histories[place].script_time);
            (contents[place], marks[place]) = (value, mark.is_written);
            mark.reach.into_iter().for_each(|it| transaction.raise(&mut annotations[place], it));
        }
        Ran::Done(reply, Default::default())
    }
}

/// Runs the function in an update of its one key. `None` says that it changed nothing, since it was too
/// slow, must wait, or needs the pages of a list.
async fn update(
    resources: &Resources,
    name: &[u8],
    function: Arc<Mutex<Function>>,
    (deadline, latest): (Instant, Instant),
) -> Result<Option<Ran>, Failure> {
    let last = Arc::<Mutex<Option<Ran>>>::default();
    let transaction = lock(&function).transaction.clone();
    let (own, mut queue) = (last.clone(), resources.client().queue());
    queue.rewrite_with_history(0, deadline.into(), name, move |key: &mut Annotated, history| {
        let (mut writes, mut contents) = ([false], [key.content.take().map(convert)]);
        let keys = Keys {
            contents: &mut contents,
            annotations: std::slice::from_mut(&mut key.annotation),
            marks: &mut writes,
            histories: std::slice::from_mut(history),
        };
        let mut function = lock(&function);
        let ran = function.runner.try_now(keys.shown());
        let ran = ran.filter(|ran| {
            let written = if let Ran::Done(_, written) = ran { written.first() } else { None };
            let value = written.and_then(|(_, it)| it.value.as_ref());
            function.pager.admits(&function.keys[0].name, value)
        });
        let ran = ran.map(|ran| function.apply(ran, keys));
        *lock(&own) = ran;
        key.content = contents[0].take().map(convert);
        writes[0]
    });
    let ended = poll_fn(|cx| {
        let mut ended = Poll::Pending;
        queue.poll(cx.waker(), |_, result| ended = Poll::Ready(result));
        ended
    });
    let ended = while_wanted(transaction.judge(), latest, ended).await;
    ended.map_err(|_| Failure::unknown(OVERDUE))??;
    Ok(lock(&last).take())
}
