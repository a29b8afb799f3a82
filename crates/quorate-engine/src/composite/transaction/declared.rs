//! Transactions whose keys are named in advance, and whose functions run on the client's thread.

use std::cell::RefCell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use futures_util::future::select;
use smallvec::SmallVec;

use super::scheduler::{self, Claim, Decision, Ending, Function, Seniority, Shown};
use super::{Commitment, Committed, Declared, check_names, snapshot};
use crate::composite::executor::Handle;
use crate::envelope::{Content, MAX_ANNOTATION};
use crate::error::{Error, Reason};
use crate::transactions::seen::is_unchanged;
use crate::transactions::version::{Change, History};

/// Is given the keys' contents, annotations and histories, and changes them in place. It sets a key's flag to have it
/// count as written although its content is left as it was.
pub trait DeclaredFn<T>:
    FnMut(
        &mut Context,
        &mut [Option<Content>],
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
            &mut [Option<Content>],
            &mut [Vec<u8>],
            &mut [bool],
            &mut [History],
        ) -> Poll<T>
        + 'static
{
}

/// A transaction's keys and function, and what its last run has left.
struct Runs<T, F> {
    keys: Vec<Declared>,
    function: F,
    withdraws: fn(&T) -> bool,
    value: Option<T>,
    /// What a run that is still pending was shown.
    unfinished: Vec<Shown>,
}

impl<T, F: DeclaredFn<T>> Function for Runs<T, F> {
    fn poll(&mut self, context: &mut Context, shown: &[Shown]) -> Poll<Decision> {
        type Few<T> = SmallVec<[T; 8]>;
        let versions = || shown.iter().map(|shown| &shown.version);
        let mut contents =
            Few::from_iter(versions().map(|it| it.content.as_ref().map(Content::owned)));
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
                let keeps_stamp = !is_written
                    && old.content.as_ref().map(Content::borrowed)
                        == content.as_ref().map(Content::borrowed);
                let is_same =
                    keeps_stamp && (annotation.is_empty() || annotation == old.annotation);
                (!is_same).then(|| {
                    Change { annotation: annotation.into(), keeps_stamp, ..content.into() }
                        .noting(history, old)
                })
            });
        let changes = Vec::from_iter(changes);
        let is_declared =
            changes.iter().zip(&self.keys).all(|(it, key)| key.may_write || it.is_none());
        Poll::Ready(if is_declared { Ok(Some(changes)) } else { Err(Reason::Undeclared) })
    }
}

/// A run whose value `withdraws` ends the call at once, with nothing applied and nothing validated.
pub(super) async fn run<T: 'static>(
    handle: Handle,
    (keys, commitment): (Vec<Declared>, Commitment),
    (function, withdraws): (impl DeclaredFn<T>, fn(&T) -> bool),
) -> Result<Option<Committed<T>>, Error> {
    check_names(keys.iter().map(|key| &key.name))?;
    if has_twins(&keys) {
        return Err(Error::NotApplied(Reason::Undeclared));
    }
    let may_write = keys.iter().any(|key| key.may_write);
    let runs = Rc::new(RefCell::new(Runs {
        keys,
        function,
        withdraws,
        value: None,
        unfinished: Vec::new(),
    }));
    let mut seniority = Seniority::default();
    let certificates = loop {
        let ending = if may_write {
            let claims = runs.borrow().keys.iter().map(|key| Claim::new(&handle, key)).collect();
            scheduler::submit(&handle, claims, runs.clone(), (seniority, commitment.clone()))
                .await?
        } else {
            let keys = runs.borrow().keys.clone();
            Box::pin(read(&handle, keys, &*runs)).await?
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

fn has_twins(keys: &[Declared]) -> bool {
    let mut names = SmallVec::<[_; 8]>::from_iter(keys.iter().map(|key| &key.name));
    names.sort_unstable();
    names.windows(2).any(|pair| pair[0] == pair[1])
}

/// Runs a function that may write none of its keys on a snapshot of them.
async fn read(
    handle: &Handle,
    keys: Vec<Declared>,
    function: &RefCell<dyn Function>,
) -> Result<Ending, Error> {
    let (names, required): (Vec<_>, Vec<_>) =
        keys.into_iter().map(|key| (key.name, key.required)).unzip();
    let shown = snapshot::snapshot(handle, &names).await?;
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
