//! The steps that calls share: their charge, a transaction of the library, and the end of an earlier write.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{FutureExt, TryFutureExt};
use quorate_client::{Declared, Error, History, Pager, Reason, TransactionId};
use quorate_commands::Value;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::budget::{Charge, NO_MEMORY, Purpose};
use crate::clients::Current;
use crate::guest::Guest;
use crate::judge::Judge;
use crate::limits::SETTLES_AT_ONCE;
use crate::outcome::{Failure, OVERDUE, Outcome};
use crate::resources::Resources;
use crate::resp::Reply;
use crate::transaction::{Halt, Transaction};

/// Roughly the memory that a client takes for each key that it is reading or writing.
const KEY_BYTES: usize = 5 << 10;
/// How long it waits before it tries again to resolve a transaction.
const RESOLVE_AGAIN: Duration = Duration::from_millis(100);

/// Reserves room for a reply of this size, in place of any before it, or returns false.
pub(crate) type Fits = Box<dyn FnMut(usize) -> bool + Send>;

/// Sets memory aside for a call whose keys have `names` of these lengths, and which is known to hold so many
/// bytes of `values`. It waits for that for up to half of its time.
pub(crate) fn charge(
    resources: &Resources,
    names: impl IntoIterator<Item = usize>,
    values: usize,
    latest: Instant,
) -> impl Future<Output = Result<Charge, Failure>> {
    let bytes = values + names.into_iter().map(|name| KEY_BYTES + 4 * name).sum::<usize>();
    timeout((latest - Instant::now()) / 2, resources.budget.charge(Purpose::Call, bytes)).map(
        |charge| {
            charge
                .ok()
                .flatten()
                .ok_or_else(|| Failure { is_overload: true, ..Failure::not_applied(NO_MEMORY) })
        },
    )
}

/// When a call that begins now is given up, if the client's thread is late with its `deadline`.
pub(crate) fn latest(deadline: Instant) -> Instant {
    deadline + (deadline - Instant::now()) / 8
}

/// Ends the earlier writes of these keys, before a transaction uses them.
pub(crate) async fn settle(
    transaction: &Transaction,
    keys: &[Bytes],
    resources: &Resources,
    deadline: Instant,
) -> Result<(), Failure> {
    if keys.is_empty() {
        return Ok(());
    }
    let settled = settle_all(keys, resources, deadline, |key| transaction.note_settled(key));
    Box::pin(while_wanted(transaction.judge(), latest(deadline), settled)).await?
}

pub(crate) async fn settle_all(
    keys: &[Bytes],
    resources: &Resources,
    deadline: Instant,
    note: impl Fn(&Bytes),
) -> Result<(), Failure> {
    for keys in keys.chunks(SETTLES_AT_ONCE) {
        let names = Vec::from_iter(keys.iter().map(Bytes::len));
        let _charge = charge(resources, names, 0, deadline).await?;
        let (client, note) = (resources.client_until(deadline), &note);
        let settle = |key| client.settle_content(key).map_ok(move |_| note(key));
        let settled = try_join_all(keys.iter().map(settle)).await;
        settled.map_err(|error| Failure { outcome_unknown: false, ..error.into() })?;
    }
    Ok(())
}

pub(crate) fn pager(transaction: &Transaction, resources: &Resources, deadline: Instant) -> Pager {
    let expected = transaction.expected_bytes.map(|bytes| bytes as usize);
    let client = match transaction.keys().next() {
        Some(key) if !transaction.may_write() && !transaction.locks() => {
            resources.reader_until(key, deadline)
        }
        _ => resources.client_until(deadline),
    };
    Pager::new(&client.expecting(expected))
        .divisible(transaction.is_merged || transaction.spares_locks)
        .of_separate_keys(transaction.has_separate_keys())
        .locking_reads(transaction.locks_reads())
}

/// The result of a run, which a guest's origin is shown before the commit.
pub(crate) trait Proposed {
    fn replies(&self) -> Vec<Outcome>;

    /// Whether the run has only found what the next needs, so that its attempt need not lock or validate for it.
    fn withdraws(&self) -> bool {
        false
    }
}

impl Proposed for bool {
    fn replies(&self) -> Vec<Outcome> {
        Vec::new()
    }
}

impl Proposed for Result<Result<Reply, Halt>, Failure> {
    fn replies(&self) -> Vec<Outcome> {
        self.iter().flatten().cloned().map(Ok).collect()
    }
}

/// Runs a transaction, and gives it up at `latest`, or at its timeout if its peer has left by then.
/// Returns the result of the run of `function` that counts, or `None` if a watched key has changed.
pub(crate) async fn transact<T: Proposed + Send + 'static>(
    (resources, pager): (&Resources, Pager),
    (judge, must_resolve): (&Judge, bool),
    (keys, max_held): (Arc<[Declared]>, usize),
    latest: Instant,
    mut function: impl FnMut(
        &mut Context,
        &mut [Option<Value>],
        &mut [Vec<u8>],
        &mut [bool],
        &mut [History],
    ) -> Poll<T>
    + Send
    + 'static,
) -> Result<Option<T>, Failure> {
    let charge = charge(resources, keys.iter().map(|key| key.name.len()), 0, latest).await?;
    let reply = Arc::<Mutex<Option<T>>>::default();
    let (own, guest, room) = (reply.clone(), judge.guest(), resources.room.clone());
    let run = move |context: &mut Context,
                    contents: &mut [Option<Value>],
                    annotations: &mut [_],
                    written: &mut [_],
                    histories: &mut [_]| {
        // The client keeps this function for as long as the transaction, even if that is given up.
        let _charge = &charge;
        room.saw(contents.iter().flatten().map(|it| it.bytes.len()));
        guest.iter().for_each(|guest| guest.begin_run());
        function(context, contents, annotations, written, histories).map(|result| {
            guest.iter().for_each(|guest| guest.end_run(result.replies()));
            own.lock().expect("never poisoned").insert(result).withdraws()
        })
    };
    let consent = judge.guest().map(Guest::consent);
    let mut running = pager.transact_or_withdraw((max_held, consent), keys, (run, |it| *it));
    let ended = tokio::select! {
        biased;
        ended = &mut running => ended,
        _ = timeout_at(latest, judge.is_unwanted()) => match running.give_up() {
            Ok(error) => Err(error),
            Err(running) => running.await,
        },
    };
    match ended {
        Ok(None) => return Ok(None),
        Ok(Some(committed)) if !committed.has_written => {}
        Ok(Some(_)) => judge.guest().iter().for_each(|guest| guest.note_commit()),
        Err(error) => {
            let caller = judge.caller().filter(|_| must_resolve || judge.is_recalled());
            let (id, caller) = error.transaction().zip(caller).ok_or_else(|| error.clone())?;
            let outcome = resolve(&resources.clients, id);
            let outcome = match judge.is_recalled() {
                true => caller.wait_for(outcome, (!must_resolve).then_some(latest)).await,
                false => caller.sender.leaving.run_until_cancelled(outcome).await.flatten(),
            };
            if !outcome.ok_or(error)? {
                return Err(Failure::not_applied(OVERDUE));
            }
        }
    }
    Ok(reply.lock().expect("never poisoned").take())
}

/// Whether a transaction has committed, however long that takes to learn, unless nothing can tell.
pub(crate) async fn resolve(clients: &Current, id: TransactionId) -> Option<bool> {
    until_resolved(|| clients.borrow().all[0].resolve(id)).await
}

pub(crate) async fn until_resolved<F: Future<Output = Result<bool, Error>>>(
    resolve: impl Fn() -> F,
) -> Option<bool> {
    loop {
        match resolve().await {
            Ok(has_committed) => return Some(has_committed),
            Err(error) if *error.reason() == Reason::Unresolvable => return None,
            Err(_) => sleep(RESOLVE_AGAIN).await,
        }
    }
}

/// Waits for a step that writes nothing of its caller's.
pub(crate) async fn by<T>(latest: Instant, step: impl Future<Output = T>) -> Result<T, Failure> {
    timeout_at(latest, step).await.map_err(|_| Failure::not_applied(OVERDUE))
}

/// The same, unless its caller leaves first.
pub(crate) async fn while_wanted<T>(
    judge: &Judge,
    latest: Instant,
    step: impl Future<Output = T>,
) -> Result<T, Failure> {
    tokio::select! {
        biased;
        ended = by(latest, step) => ended,
        () = judge.is_unwanted() => Err(Failure::not_applied(OVERDUE)),
    }
}
