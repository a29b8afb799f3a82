//! Lets the calls that wait for one transaction share their reads of it.

use std::collections::BTreeMap;

use futures_channel::oneshot;
use futures_util::future::{Either, select};

use super::Transactions;
use crate::client::{Cause, Operation};
use crate::composite::executor::Handle;
use crate::error::Error;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

type Waiter<T> = (Micros, oneshot::Sender<Result<T, Error>>);

/// For each piece of work that is under way, who waits for its next run, and until when.
pub(super) type Waiters<K, T> = BTreeMap<K, Vec<Waiter<T>>>;

type Table<K, T> = fn(&mut Transactions) -> &mut Waiters<K, T>;

/// Gives the result of a run of `work` that began after this call. One run of a `key` is under way at
/// a time, and all calls that came during it share the next. `record` is the one that it needs most.
pub(super) async fn share<K: Ord + Copy + 'static, T: Clone + 'static>(
    handle: &Handle,
    (table, key): (Table<K, T>, K),
    record: Id,
    work: impl AsyncFn(&Handle) -> Result<T, Error> + 'static,
) -> Result<T, Error> {
    let (sender, result) = oneshot::channel();
    let is_idle = handle.with(|it| !table(it).contains_key(&key));
    handle.with(|it| table(it).entry(key).or_default().push((handle.deadline, sender)));
    if is_idle {
        let own = handle.clone();
        handle.spawn(async move {
            loop {
                let waiters = own.with(|it| std::mem::take(table(it).entry(key).or_default()));
                let Some(deadline) = waiters.iter().map(|(deadline, _)| *deadline).max() else {
                    return own.with(|it| _ = table(it).remove(&key));
                };
                let result = work(&own.until(deadline)).await;
                waiters.into_iter().for_each(|(_, sender)| _ = sender.send(result.clone()));
            }
        });
    }
    by_deadline(handle, record, result).await
}

/// Waits for the `result` of work on `record` that another task does.
pub(super) async fn by_deadline<T>(
    handle: &Handle,
    record: Id,
    result: oneshot::Receiver<Result<T, Error>>,
) -> Result<T, Error> {
    match select(result, handle.sleep_until(handle.deadline)).await {
        Either::Left((result, _)) => result.expect("every waiter is answered"),
        // A get that has no time left fails at once, and names the replicas that are to blame.
        Either::Right(_) => {
            handle.start(record, Operation::Get).await.and(Err(Cause::Locked.into()))
        }
    }
}
