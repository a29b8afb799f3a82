//! Transactions whose keys are named in advance, and whose functions run on the client's thread.

use std::cell::RefCell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::future::select;
use smallvec::SmallVec;

use super::scheduler::{self, Claim, Decision, Ending, Function, Seniority, Shown};
use super::{Commitment, Committed, Declared, check_names, snapshot};
use crate::client::Cause;
use crate::composite::executor::{Handle, Terms};
use crate::envelope::{Content, MAX_ANNOTATION};
use crate::error::{Error, Reason};
use crate::transactions::seen::is_unchanged;
use crate::transactions::version::{Change, History};
use quorate_protocol::record::Version;
use quorate_protocol::time::Micros;

type Few<T> = SmallVec<[T; 8]>;

/// Is given the keys' contents, annotations and histories, and changes them in place. It sets a key's flag to have it
/// count as written although its content is left as it was.
pub trait DeclaredFn<T>:
    FnMut(
        &mut Context,
        &mut [Option<Content<Bytes>>],
        &mut [Vec<u8>],
        &mut [bool],
        &mut [History],
    ) -> Poll<T>
    + 'static
{
}

impl<T, F> DeclaredFn<T> for F where
    F: FnMut(
            &mut Context,
            &mut [Option<Content<Bytes>>],
            &mut [Vec<u8>],
            &mut [bool],
            &mut [History],
        ) -> Poll<T>
        + 'static
{
}

/// Runs a `function` that needs copies of its keys' `contents`.
pub fn on_copies<T>(
    contents: &mut [Option<Content<Bytes>>],
    function: impl FnOnce(&mut [Option<Content>]) -> T,
) -> T {
    let mut copies = Few::from_iter(contents.iter().map(|it| it.as_ref().map(Content::owned)));
    let value = function(&mut copies);
    contents.iter_mut().zip(copies).for_each(|(it, new)| *it = new.map(|it| it.map(Bytes::from)));
    value
}

/// A transaction's keys and function, and what its last run has left.
struct Runs<V, T, F> {
    keys: Arc<[Declared<V>]>,
    function: F,
    withdraws: fn(&T) -> bool,
    value: Option<T>,
    /// What a run that is still pending was shown.
    unfinished: Vec<Shown>,
}

impl<V, T, F: DeclaredFn<T>> Function for Runs<V, T, F> {
    fn poll(&mut self, context: &mut Context, shown: &[Shown]) -> Poll<Decision> {
        let versions = || shown.iter().map(|shown| &shown.version);
        let mut contents = Few::from_iter(versions().map(|it| it.content.clone()));
        let mut annotations = Few::from_iter(versions().map(|it| it.annotation.to_vec()));
        let mut written = Few::from_elem(false, shown.len());
        let mut histories = Few::from_iter(versions().map(|it| it.history()));
        let call = || {
            (self.function)(context, &mut contents, &mut annotations, &mut written, &mut histories)
        };
        let polled = catch_unwind(AssertUnwindSafe(call)).map_err(|_| Reason::Panicked)?;
        self.unfinished = if polled.is_pending() { shown.to_vec() } else { Vec::new() };
        self.value = None;
        if (self.withdraws)(self.value.insert(ready!(polled))) {
            return Poll::Ready(Ok(None));
        }
        if let Some(long) = annotations.iter().find(|new| new.len() > MAX_ANNOTATION) {
            return Poll::Ready(Err(Reason::ValueTooLong(long.len())));
        }
        let new = contents.drain(..).zip(annotations.drain(..)).zip(written).zip(histories);
        let changes =
            versions().zip(new).map(|(old, (((content, annotation), is_written), history))| {
                let keeps_stamp = !is_written && old.content == content;
                let is_same =
                    keeps_stamp && (annotation.is_empty() || annotation == old.annotation);
                (!is_same).then(|| {
                    Change {
                        content,
                        annotation: annotation.into(),
                        keeps_stamp,
                        script_time: None,
                    }
                    .noting(history, old)
                })
            });
        let changes = Vec::from_iter(changes);
        let is_declared =
            changes.iter().zip(&*self.keys).all(|(it, key)| key.may_write || it.is_none());
        Poll::Ready(if is_declared { Ok(Some(changes)) } else { Err(Reason::Undeclared) })
    }
}

/// A call that makes declared transactions on its executor's thread, of which only the last may write. So its caller
/// can give them all up at once.
pub struct Tries {
    pub(super) handle: Handle,
    pub(super) commitment: Commitment,
}

impl Tries {
    /// Lets its caller give it up, after a try that has written nothing.
    pub fn reopen(&self) {
        self.commitment.reopen();
    }

    /// Runs `function` on the contents of `keys`, and commits its changes. It gives `None` if a key lacks its
    /// required version. A run whose value `withdraws` ends the try at once, with nothing applied or validated.
    ///
    /// A try that `has_priority` passes those that wait. That is for the few without which the others can't go on.
    pub async fn transact<V: Copy + Into<Version> + 'static, T: 'static>(
        &self,
        (deadline, has_priority): (Micros, bool),
        keys: Arc<[Declared<V>]>,
        (function, withdraws): (impl DeclaredFn<T>, fn(&T) -> bool),
    ) -> Result<Option<Committed<T>>, Error> {
        check_names(keys.iter().map(|key| &key.name))?;
        if has_twins(&keys) {
            return Err(Error::NotApplied(Reason::Undeclared));
        } else if self.commitment.is_given_up() {
            return Err(Cause::Locked.into());
        }
        let handle = self.handle.until(deadline).on(Terms { has_priority, ..self.handle.terms });
        let runs =
            Runs { keys: keys.clone(), function, withdraws, value: None, unfinished: Vec::new() };
        let (runs, mut seniority) = (Rc::new(RefCell::new(runs)), Seniority::default());
        let certificates = loop {
            let ending = if keys.iter().any(|key| key.may_write) {
                let claims = keys.iter().map(|key| Claim::new(&handle, key)).collect();
                let past = (seniority, self.commitment.clone());
                scheduler::submit(&handle, claims, runs.clone(), past).await?
            } else {
                Box::pin(read((&handle, &self.commitment), &keys, &*runs)).await?
            };
            match ending {
                Ending::Committed(certificates) => break certificates,
                Ending::Changed => return Ok(None),
                Ending::Withdrawn(_) if runs.borrow().value.as_ref().is_some_and(withdraws) => {
                    break None;
                }
                Ending::Withdrawn(kept) => seniority = kept,
            }
            let shown = std::mem::take(&mut runs.borrow_mut().unfinished);
            let finish = poll_fn(|context| runs.borrow_mut().poll(context, &shown).map(drop));
            select(pin!(finish), handle.sleep_until(handle.deadline)).await;
        };
        Ok(runs.borrow_mut().value.take().map(|value| Committed::new(value, certificates)))
    }
}

fn has_twins<V>(keys: &[Declared<V>]) -> bool {
    let mut names = SmallVec::<[_; 8]>::from_iter(keys.iter().map(|key| &key.name));
    names.sort_unstable();
    names.windows(2).any(|pair| pair[0] == pair[1])
}

/// Runs a function that may write none of its keys on a snapshot of them.
async fn read(
    (handle, caller): (&Handle, &Commitment),
    keys: &[Declared<impl Copy + Into<Version>>],
    function: &RefCell<dyn Function>,
) -> Result<Ending, Error> {
    let (names, required): (Vec<_>, Vec<_>) =
        keys.iter().map(|key| (key.name.clone(), key.required.map(Into::into))).unzip();
    let shown = match handle.terms.locks_reads && handle.may_write() {
        true => Box::pin(snapshot::of_busy_keys(handle, &names, caller.clone())).await?,
        false => snapshot::snapshot(handle, &names).await?,
    };
    let mut versions =
        required.into_iter().zip(&shown).filter_map(|(required, it)| required.zip(it.public));
    if !versions.all(|(required, found)| is_unchanged(required, found)) {
        return Ok(Ending::Changed);
    }
    poll_fn(|context| function.borrow_mut().poll(context, &shown))
        .await
        .map_err(Error::NotApplied)?;
    Ok(Ending::Committed(None))
}
