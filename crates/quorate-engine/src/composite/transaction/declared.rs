//! Transactions whose keys are named in advance, and whose functions run on the client's thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use futures_util::future::{self, select};

use super::scheduler::{self, Claim, Ending, Function, Seniority, Shown, Terms};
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

/// What to write to each key, if anything.
type Changes = Vec<Option<Change>>;

/// Polls a function once, and gives its value and its changes.
fn poll<T>(
    function: &mut impl DeclaredFn<T>,
    context: &mut Context,
    shown: &[Shown],
) -> Poll<Result<(T, Changes), Reason>> {
    let versions = || shown.iter().map(|shown| &shown.version);
    let mut contents = Vec::from_iter(versions().map(|it| it.content.as_ref().map(Content::owned)));
    let mut annotations = Vec::from_iter(versions().map(|it| it.annotation.to_vec()));
    let mut written = vec![false; shown.len()];
    let mut histories = Vec::from_iter(versions().map(|it| it.history()));
    let call = || function(context, &mut contents, &mut annotations, &mut written, &mut histories);
    let value = ready!(catch_unwind(AssertUnwindSafe(call)).map_err(|_| Reason::Panicked)?);
    if let Some(long) = annotations.iter().find(|new| new.len() > MAX_ANNOTATION) {
        return Poll::Ready(Err(Reason::ValueTooLong(long.len())));
    }
    let new = contents.into_iter().zip(annotations).zip(written).zip(histories);
    let changes =
        versions().zip(new).map(|(old, (((content, annotation), is_written), history))| {
            let keeps_stamp = !is_written
                && old.content.as_ref().map(Content::borrowed)
                    == content.as_ref().map(Content::borrowed);
            let is_same = keeps_stamp && (annotation.is_empty() || annotation == old.annotation);
            (!is_same).then(|| {
                Change { annotation: annotation.into(), keeps_stamp, ..content.into() }
                    .noting(history, old)
            })
        });
    Poll::Ready(Ok((value, changes.collect())))
}

/// A run whose value `withdraws` ends the call at once, with nothing applied and nothing validated.
pub(super) async fn run<T: 'static>(
    handle: Handle,
    (keys, commitment): (Vec<Declared>, Commitment),
    (function, withdraws): (impl DeclaredFn<T>, fn(&T) -> bool),
) -> Result<Option<Committed<T>>, Error> {
    check_names(keys.iter().map(|key| &key.name))?;
    if BTreeSet::from_iter(keys.iter().map(|key| &key.name)).len() < keys.len() {
        return Err(Error::NotApplied(Reason::Undeclared));
    }
    let may_write = Rc::<[bool]>::from_iter(keys.iter().map(|key| key.may_write));
    // The value of the last run, and what a run that is still pending was shown.
    let (last, unfinished) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(Vec::new())));
    let shared = (Rc::new(RefCell::new(function)), may_write, last.clone(), unfinished.clone());
    let run = move |shown: Vec<Shown>| {
        let (function, may_write, last, unfinished) = shared.clone();
        let poll = move |context: &mut Context| {
            let polled = poll(&mut *function.borrow_mut(), context, &shown);
            unfinished.set(if polled.is_pending() { shown.clone() } else { Vec::new() });
            let (value, changes) = ready!(polled)?;
            let stays = !withdraws(&value);
            last.set(Some(value));
            let is_declared = changes.iter().zip(&*may_write).all(|(it, may)| *may || it.is_none());
            Poll::Ready(if is_declared {
                Ok(stays.then_some(changes))
            } else {
                Err(Reason::Undeclared)
            })
        };
        future::poll_fn(poll).boxed_local()
    };
    let certificates = if keys.iter().any(|key| key.may_write) {
        let claims = Vec::from_iter(keys.into_iter().map(|key| Claim::new(&handle, key)));
        let (mut seniority, mut terms) = (Seniority::default(), Terms::default());
        terms.max_written = handle.max_written.unwrap_or(terms.max_written);
        loop {
            let function: Function = Box::new(run.clone());
            let (function, standing) = ((function, terms), (seniority, commitment.clone()));
            match scheduler::submit(&handle, claims.clone(), function, standing).await? {
                Ending::Committed(certificates) => break certificates,
                Ending::Changed => return Ok(None),
                Ending::Withdrawn(kept) => seniority = kept,
            }
            if let Some(value) = last.take().filter(withdraws) {
                return Ok(Some(Committed { value, certificates: Vec::new() }));
            }
            select(run(unfinished.take()), handle.sleep_until(handle.deadline)).await;
        }
    } else {
        let names = Vec::from_iter(keys.iter().map(|key| key.name.clone()));
        let shown = snapshot::snapshot(&handle, &names).await?;
        let mut versions =
            keys.iter().zip(&shown).filter_map(|(key, it)| key.required.zip(it.public));
        if !versions.all(|(required, found)| is_unchanged(required, found)) {
            return Ok(None);
        }
        run(shown).await.map(|_| Vec::new()).map_err(Error::NotApplied)?
    };
    Ok(last.take().map(|value| Committed { value, certificates }))
}
