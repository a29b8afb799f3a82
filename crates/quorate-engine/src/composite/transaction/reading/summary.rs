//! A reader's way past an open attempt that has read more keys than its intents can list.

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;

use super::{Clock, Role, UNKNOWN_TIMES, glance, start_read};
use crate::client::{Source, Times};
use crate::composite::executor::{Handle, all};
use crate::composite::transaction::sharing::share;
use crate::composite::transaction::status;
use crate::composite::transaction::waiting::seems_abandoned;
use crate::error::{Error, ErrorKind};
use crate::transactions::plaintext::Plaintext;
use crate::transactions::status::{AttemptId, State, StatusCopy};
use crate::transactions::version::{Body, Intent, Premise, Summary};
use quorate_protocol::record::Id;

/// Present if a get may precede an open attempt whose intent only has a summary, with the times that judged its
/// deadlines. That takes a get of each key, so it waits until a writer would abort the attempt.
pub(super) async fn pass(
    handle: &Handle,
    (key, intent): (Id, &Intent),
    clock: &mut Clock,
) -> Result<Option<Times>, Error> {
    let (id, locks) = (intent.id, intent.premises.locks.into());
    let is_due = |_: &Summary| seems_abandoned(handle, id, handle.now().steady);
    let Some(summary) = intent.premises.summary.clone().filter(is_due) else { return Ok(None) };
    let deadline = intent.old.deadline().into_iter().chain(summary.deadline).min();
    let check = async move |handle: &Handle| may_follow(handle, id, (&summary, locks)).await;
    if !share(handle, (|it| &mut it.summaries, (id.record, id.serial)), key, check).await? {
        return Ok(None);
    }
    let Some(deadline) = deadline else { return Ok(Some(UNKNOWN_TIMES)) };
    match clock.against(handle, key, deadline).await {
        Err(error) if error.kind() == ErrorKind::Clock => Ok(None),
        times => Ok(Some(times?).filter(|times| times.is_before(deadline))),
    }
}

/// Whether an attempt was still open after a moment of this call at which it lacked one of its `locks`, and so had
/// validated nothing, or at which its premises held.
fn may_follow<'a>(
    handle: &'a Handle,
    id: AttemptId,
    (summary, locks): (&'a Summary, usize),
) -> LocalBoxFuture<'a, Result<bool, Error>> {
    async move {
        let keys = handle.with(|it| Some(it.statuses.copies.entry(id)?.keys.clone()));
        let Some(keys) = keys else { return Ok(false) };
        let others = Vec::from_iter(
            all(keys.iter().map(|&key| look(handle, id, key))).await?.into_iter().flatten(),
        );
        let lacks_a_lock = keys.len() - others.len() < locks;
        let later = Option::<Vec<_>>::from_iter(others);
        let holds = lacks_a_lock || later.is_some_and(|it| summary.is_confirmed_by(&it));
        let is_open = |copy: StatusCopy| copy.status.state(id.serial) == Some(State::Open);
        Ok(holds && is_open(status::read(handle, id.record).await?))
    }
    .boxed_local()
}

/// What a get of a key finds, unless it would wait. It gives nothing if the key has an intent of this attempt.
async fn look(handle: &Handle, id: AttemptId, key: Id) -> Result<Option<Option<Premise>>, Error> {
    let read = start_read(handle, (key, Role::Caller)).await?;
    let decode = |(plaintext, source): (Vec<u8>, Source)| {
        Plaintext::decode(&plaintext.into(), source.origin)
    };
    let body = read.found.clone().zip(read.source).and_then(decode).map(|it| it.body);
    if matches!(body, Some(Body::Intent(intent)) if intent.id == id) {
        return Ok(None);
    }
    let found = Box::pin(glance(handle, (key, Role::Nested), Some(read), 0)).await;
    Ok(Some(found.ok().and_then(|it| it.0.without_value()).map(|seen| seen.premise())))
}
