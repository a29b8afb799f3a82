//! Strictly serializable transactions and snapshots, made of gets and updates.
//!
//! An *intent* is a lock: a key's record with its old content and a transaction's id. A transaction
//! places one on each key that it writes, and adds an open entry to a [status record](status). It then
//! validates its intents and the versions of the keys that it only read, and commits by one update
//! of that entry. Cleanup replaces the intents afterwards. The design follows Cherry Garcia, but the
//! decision lies in a reusable record that no put can reach.
//!
//! A put may erase an intent at any time. So a transaction is serialized at its commit, or just before
//! the first change to a key that it has validated.

mod attempt;
mod commitment;
mod cut;
pub(super) mod intent;
mod interactive;
mod recovery;
pub(super) mod renewal;
mod scheduler;
mod sharing;
mod snapshot;
mod status;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use futures_util::future::{self, select};

pub use self::commitment::Commitment;
pub use self::cut::{Copied, Decisions, Round, has_same_put};
pub use self::interactive::Transaction;
use self::scheduler::{Claim, Ending, Function, Scheduler, Seniority, Turn};
use self::sharing::Waiters;
pub use self::snapshot::{Keep, Provenance};
use self::status::{Status, Statuses};
use super::executor::{Handle, Spawned, Spawner};
use super::resolve::Seen;
use crate::certificate::Certificate;
use crate::envelope::{Annotated, Content, MAX_ANNOTATION, Nonce, TransactionId};
use crate::error::{Error, Reason};
use crate::record::{Id, MAX_NAME, Version};
use crate::time::{MILLISECOND, Micros};

/// The most keys of a transaction or a snapshot. Its entry lists them all, in one record.
pub const MAX_TRANSACTION_KEYS: usize = 8192;
/// The most bytes of values that a transaction writes.
pub const MAX_TRANSACTION_BYTES: usize = 256 << 10;
/// The product's [`Setup::patience`](super::Setup::patience).
pub const PATIENCE: Micros = 250 * MILLISECOND;

/// What the transactions of one client share.
pub(super) struct Transactions {
    scheduler: Scheduler,
    statuses: Statuses,
    /// Who waits for a status record, for the keys that have changed under a transaction, and for an abort.
    reads: Waiters<u8, Rc<Status>>,
    checks: Waiters<Nonce, Rc<[Id]>>,
    aborts: Waiters<Nonce, ()>,
}

impl Transactions {
    pub(super) fn new(seed: u64, patience: Micros) -> Self {
        let (scheduler, statuses) = (Scheduler::new(seed), Statuses::new(seed as u8, patience));
        let (reads, checks, aborts) = Default::default();
        Self { scheduler, statuses, reads, checks, aborts }
    }
}

/// A key that a transaction names in advance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Declared<V = Version> {
    /// The key's name.
    pub name: Vec<u8>,
    /// Whether the transaction may change it.
    pub may_write: bool,
    /// The version that the key must have, if any.
    pub required: Option<V>,
}

/// A transaction that has committed.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Committed<T> {
    /// What its function returned, in the run that counted.
    pub value: T,
    /// Those of its intents, and last that of its decision. It has none if it wrote nothing.
    pub certificates: Vec<Certificate>,
}

fn check_names<'a>(names: impl ExactSizeIterator<Item = &'a Vec<u8>>) -> Result<(), Error> {
    let (count, longest) = (names.len(), names.map(Vec::len).max().unwrap_or(0));
    match (count, longest) {
        (..=MAX_TRANSACTION_KEYS, ..=MAX_NAME) => Ok(()),
        (_, ..=MAX_NAME) => Err(Error::NotApplied(Reason::TransactionTooLarge)),
        _ => Err(Error::NotApplied(Reason::NameTooLong(longest))),
    }
}

/// What [`Spawner::run_charged`] needs of a transaction that holds `values` bytes.
fn cost(deadline: Micros, keys: &[Declared], values: usize) -> (Micros, Vec<u8>, usize) {
    let bytes = keys.iter().map(|key| key.name.len() + size_of::<Claim>()).sum::<usize>() + values;
    (deadline, keys.first().map(|key| key.name.clone()).unwrap_or_default(), bytes)
}

impl Spawner {
    /// Runs `function` on the contents of `keys`, in their order, and commits its changes to them. It
    /// gives `None` if a key lacks its required version.
    pub fn transact_declared<T: Send + 'static>(
        &self,
        deadline: Micros,
        keys: Vec<Declared>,
        mut function: impl FnMut(&mut [Option<Content>]) -> T + Send + 'static,
    ) -> Spawned<Option<Committed<T>>> {
        self.transact_revocably(deadline, keys, move |_, contents, _| {
            Poll::Ready(function(contents))
        })
        .0
    }

    /// The same, with the means to give it up. `function` may also change the keys' annotations, and may
    /// have to be polled again. If that takes long, the keys are unlocked until it is ready.
    pub fn transact_revocably<T: Send + 'static>(
        &self,
        deadline: Micros,
        keys: Vec<Declared>,
        function: impl FnMut(&mut Context, &mut [Option<Content>], &mut [Vec<u8>]) -> Poll<T>
        + Send
        + 'static,
    ) -> (Spawned<Option<Committed<T>>>, Commitment) {
        let commitment = Commitment::default();
        let own = commitment.clone();
        let cost = cost(deadline, &keys, 0);
        let task = |handle| declared(handle, (keys, own), function);
        (self.run_charged(cost, task), commitment)
    }

    /// Reads `names` as they all were at one instant.
    pub fn snapshot(&self, deadline: Micros, names: Vec<Vec<u8>>) -> Spawned<Vec<Seen>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            check_names(names.iter())?;
            snapshot::snapshot(&handle, &names).await
        })
    }

    /// Finishes a snapshot of any number of keys, each of which comes with what a get has found. Those
    /// gets must all have ended. A key that has not been read comes with the default.
    pub fn snapshot_after(
        &self,
        deadline: Micros,
        gets: Vec<(Vec<u8>, Provenance)>,
        keep: Keep,
    ) -> Spawned<Vec<Seen>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            snapshot::after_gets(&handle, gets, keep).await
        })
    }

    /// A version of `name` to require. It finishes an intent first, whose cleanup would change that.
    pub fn watch(&self, deadline: Micros, name: Vec<u8>) -> Spawned<Version> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            check_names([&name].into_iter())?;
            intent::lasting_version(&handle, &name).await
        })
    }

    /// Whether a transaction of unknown outcome committed. If it is undecided, this aborts it.
    pub fn resolve(&self, deadline: Micros, id: TransactionId) -> Spawned<bool> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            recovery::resolve(&handle, id).await.map_err(Error::into_not_applied)
        })
    }

    /// Reads every status record, and finishes or aborts the transactions that have been left there.
    pub fn sweep(&self, deadline: Micros) -> Spawned<()> {
        self.run((deadline, Error::NotApplied), async move |handle| recovery::sweep(&handle).await)
    }
}

async fn declared<T: 'static>(
    handle: Handle,
    (keys, commitment): (Vec<Declared>, Commitment),
    mut function: impl FnMut(&mut Context, &mut [Option<Content>], &mut [Vec<u8>]) -> Poll<T> + 'static,
) -> Result<Option<Committed<T>>, Error> {
    check_names(keys.iter().map(|key| &key.name))?;
    if BTreeSet::from_iter(keys.iter().map(|key| &key.name)).len() < keys.len() {
        return Err(Error::NotApplied(Reason::Undeclared));
    }
    let last = Rc::new(RefCell::new(None));
    let (own, may_write) = (last.clone(), Vec::from_iter(keys.iter().map(|key| key.may_write)));
    let poll = move |context: &mut Context, seen: &[Seen]| {
        let mut contents = Vec::from_iter(seen.iter().map(|seen| seen.content.clone()));
        let mut annotations = Vec::from_iter(seen.iter().map(|seen| seen.annotation.clone()));
        let value =
            catch_unwind(AssertUnwindSafe(|| function(context, &mut contents, &mut annotations)));
        *own.borrow_mut() = Some(ready!(value.map_err(|_| Reason::Panicked)?));
        let written = contents.into_iter().zip(annotations);
        let written =
            Vec::from_iter(written.map(|(content, annotation)| Annotated { content, annotation }));
        if let Some(long) = written.iter().find(|new| new.annotation.len() > MAX_ANNOTATION) {
            return Poll::Ready(Err(Reason::ValueTooLong(long.annotation.len())));
        }
        let is_allowed = |at: usize| may_write[at] || seen[at].holds(&written[at]);
        let is_declared = (0..seen.len()).all(is_allowed);
        Poll::Ready(if is_declared { Ok(Some(written)) } else { Err(Reason::Undeclared) })
    };
    let poll = Rc::new(RefCell::new(poll));
    let unfinished = Rc::new(Cell::new(Vec::new()));
    let own = unfinished.clone();
    let run = move |seen: Vec<Seen>| {
        let (poll, unfinished) = (poll.clone(), own.clone());
        let poll = move |context: &mut Context| {
            let decision = poll.borrow_mut()(context, &seen);
            unfinished.set(if decision.is_pending() { seen.clone() } else { Vec::new() });
            decision
        };
        future::poll_fn(poll).boxed_local()
    };
    let certificates = if keys.iter().any(|key| key.may_write) {
        let claims = Vec::from_iter(keys.into_iter().map(|key| Claim::new(&handle, key, None)));
        let mut seniority = Seniority::default();
        loop {
            let function: Function = Box::new(run.clone());
            let (function, standing) = ((function, Turn::InOrder), (seniority, commitment.clone()));
            match scheduler::submit(&handle, claims.clone(), function, standing).await? {
                Ending::Committed(certificates) => break certificates,
                Ending::Changed => return Ok(None),
                Ending::Withdrawn(kept) => seniority = kept,
            }
            select(run(unfinished.take()), handle.sleep_until(handle.deadline)).await;
        }
    } else {
        let names = Vec::from_iter(keys.iter().map(|key| key.name.clone()));
        let seen = snapshot::snapshot(&handle, &names).await?;
        if keys
            .iter()
            .zip(&seen)
            .any(|(key, it)| key.required.is_some() && key.required != it.version)
        {
            return Ok(None);
        }
        run(seen).await.map(|_| Vec::new()).map_err(Error::NotApplied)?
    };
    Ok(last.take().map(|value| Committed { value, certificates }))
}
