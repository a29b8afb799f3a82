//! An update whose function is async, and runs in its caller's task.
//!
//! The client asks the function about the value that its prepare found, and keeps its turn for a
//! moment. If the answer takes longer, the update ends with nothing written, and the next has the
//! answer ready in case it finds the same value.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use bytes::Bytes;
use futures_util::future::{Either, select};

use super::{Answer, Call, Runtime, Update, Verdict};
use crate::client::Operation;
use crate::envelope::Content;
use crate::error::Error;
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

const FIRST_NAP: Micros = 50 * MILLISECOND;
const LONGEST_NAP: Micros = 2 * SECOND;

type Found = Option<Content<Bytes>>;

/// What passes between the client and the function. At most one of the question, a call of the
/// function and the answer is current, so a result is never taken for that of another call.
#[derive(Default)]
struct Exchange {
    question: Option<Found>,
    /// What the function was given, and what it wants written.
    answer: Option<(Found, Verdict)>,
    /// Whether the client got that answer when it last asked.
    was_answered: bool,
    waker: Option<Waker>,
}

fn lock(exchange: &Mutex<Exchange>) -> MutexGuard<'_, Exchange> {
    exchange.lock().expect("nothing panics while it is held")
}

fn call_of(name: &[u8], exchange: Arc<Mutex<Exchange>>, is_admitted: bool) -> Call {
    let update = Update::slow(name, move |found| {
        let Exchange { question, answer, was_answered, waker } = &mut *lock(&exchange);
        answer.take_if(|(given, _)| *given != found.content);
        *was_answered = answer.is_some();
        *question = answer.is_none().then(|| found.content.clone());
        if let Some(waker) = waker.take_if(|_| question.is_some()) {
            waker.wake();
        }
        answer.as_ref().map_or(Poll::Pending, |(_, written)| Poll::Ready(written.clone()))
    });
    Update { is_admitted, ..update }.into()
}

fn admitted(operation: Operation) -> Call {
    Operation::Admitted(Box::new(operation)).into()
}

/// Waits for `future` until `deadline`.
///
/// A timer can't be cancelled, and has a place in the client until it ends. So each is about as long
/// as the wait has been so far, and those that outlive their calls never outnumber the calls by much.
async fn by_deadline<T>(
    runtime: &mut impl Runtime,
    (id, deadline): (Id, Micros),
    mut future: impl Future<Output = T> + Unpin,
) -> Result<T, Error> {
    let mut nap = FIRST_NAP;
    loop {
        let until = deadline.min(runtime.now() + nap);
        let timer = runtime.start_until(id, admitted(Operation::Sleep), until);
        match select(&mut future, timer).await {
            Either::Left((output, _)) => return Ok(output),
            // A timer ends early if its client has stopped.
            Either::Right((ended, _)) if until == deadline || runtime.now() < until => {
                return Err(Error::NotApplied(ended.expect_err("a sleep fails").reason().clone()));
            }
            Either::Right(_) => nap = LONGEST_NAP.min(2 * nap),
        }
    }
}

/// Passes the key's content to `function`, and writes what that returns directly after it, at most
/// once. Returns the other result of the function's last call, which is the one that counted.
///
/// The first attempt has the client's timeout. Whatever follows it ends by `deadline`.
pub async fn update<T>(
    runtime: &mut impl Runtime,
    (name, deadline): (&[u8], Micros),
    mut function: impl AsyncFnMut(Found) -> (Verdict, T),
) -> Result<(T, Answer), Error> {
    let (id, exchange) = (runtime.id(name), Arc::<Mutex<Exchange>>::default());
    let (mut call, mut result) = (runtime.start(id, call_of(name, exchange.clone(), false)), None);
    loop {
        let question = poll_fn(|context| {
            let mut exchange = lock(&exchange);
            exchange.waker = Some(context.waker().clone());
            exchange.question.take().map_or(Poll::Pending, Poll::Ready)
        });
        let found = match select(question, &mut call).await {
            Either::Left((found, _)) => found,
            Either::Right((ended, _)) => {
                let answer = ended?;
                if let Some(result) = result.take_if(|_| lock(&exchange).was_answered) {
                    return Ok((result, answer));
                }
                call = runtime.start_until(id, call_of(name, exchange.clone(), true), deadline);
                continue;
            }
        };
        let mut running = pin!(function(found.clone()));
        let ((written, output), has_ended) = match select(&mut running, Pin::new(&mut call)).await {
            Either::Left((decision, _)) => (decision, false),
            Either::Right((ended, _)) => {
                ended?;
                (by_deadline(runtime, (id, deadline), running).await?, true)
            }
        };
        result = Some(output);
        {
            let Exchange { question, answer, .. } = &mut *lock(&exchange);
            question.take_if(|asked| *asked == found);
            *answer = question.is_none().then_some((found, written));
        }
        if has_ended {
            call = runtime.start_until(id, call_of(name, exchange.clone(), true), deadline);
        } else {
            drop(runtime.start_until(id, admitted(Operation::Wake), deadline));
        }
    }
}
