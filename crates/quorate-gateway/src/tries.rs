//! Makes the tries of a connection's [blocking pop](crate::blocking).

use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::time::Instant;

use crate::blocking::Lookout;
use crate::blocking::pop::Step;
use crate::call::Call;
use crate::command::{self, Plan, Work};
use crate::deadlines::Arrival;
use crate::outcome::Failure;
use crate::pipeline::{Pipeline, Request, Try};
use crate::resp::Reply;
use crate::session::Session;
use crate::store::Store;

const CLOSING: &str = "the connection is closing, so the pop has stopped waiting";

/// Takes the connection's blocking pop a step further, if it has one. Returns whether the connection has more to do.
pub(crate) fn advance<S: Store>(
    cx: &mut Context,
    (session, pipeline): (&mut Session, &mut Pipeline<S>),
    (lookout, store): (&Arc<Lookout>, &S),
    is_draining: bool,
) -> bool {
    let Some(pop) = session.pop.as_mut().filter(|_| pipeline.is_empty()) else { return false };
    let (lanes, now) = (&mut pipeline.lanes, Instant::now());
    // What follows has been waiting for an element, and not for the gateway.
    lanes.deadlines.end_burst();
    lanes.sender.require_peer(false);
    let (last_try, means) =
        (std::mem::take(&mut pipeline.last_try), (lookout, store, lanes.deadlines.timeout()));
    if last_try == Try::Begun {
        session.pop = None;
        return true;
    } else if is_draining {
        // As in Redis. A worker takes an error for fatal, and might find no gateway to record an element with.
        session.pop = None;
        pipeline.cut();
        return true;
    }
    let step = pop.poll(cx, last_try == Try::FoundNothing, means);
    // This also asks the kernel whether the peer has closed.
    let received = if step.is_ready() { lanes.sender.receive(now) } else { Default::default() };
    session.ended |= lanes.sender.has_ended();
    let command = command::find(pop.spec.name.as_bytes()).expect("it is a command");
    let work = match &step {
        _ if session.ended || pipeline.is_refusing() => {
            Err(Failure::not_applied(CLOSING).into_reply())
        }
        Poll::Pending => return false,
        Poll::Ready(Step::TimeOut) => Err(Reply::NullArray),
        Poll::Ready(Step::Try(arguments, has_looked)) => {
            let mut work = session.try_pop(command, arguments);
            if let Ok(Work::Call(Call::Transact(transaction))) = &mut work {
                (transaction.has_looked, transaction.must_resolve) = (*has_looked, true);
            }
            pipeline.last_try = Try::Begun;
            pipeline.lanes.sender.require_peer(true);
            work
        }
    };
    session.pop.take_if(|_| pipeline.last_try == Try::None);
    let (plan, arrival) =
        (Plan { command: Some(command), work }, Arrival { read: now, earliest: now });
    let (size, room, protocol) = (0, usize::MAX, session.protocol);
    // An update has no id to resolve, so it must run on until it has its outcome.
    let is_patient = matches!(plan.work, Ok(Work::Each { .. }));
    let request = Request { size, room, protocol, arrival, is_patient, insists: true };
    pipeline.push(plan, request, || received);
    true
}
