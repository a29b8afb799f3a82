//! What an update with a slow function leaves behind in its client.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, poll_fn, ready};
use quorate_protocol::client::{Cause, Operation, Success};
use quorate_protocol::composite::{Runtime, update};
use quorate_protocol::error::Error;
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

const ID: Id = Id([0; 16]);

/// A client whose updates find no value, and hold their turn for a millisecond.
#[derive(Default)]
struct Model {
    now: Cell<Micros>,
    timers: RefCell<Vec<Micros>>,
}

impl Model {
    fn at(&self, time: Micros) -> impl Future<Output = ()> {
        poll_fn(move |_| if self.now.get() < time { Poll::Pending } else { Poll::Ready(()) })
    }

    /// Runs an update whose function takes `time`.
    fn run(&self, time: Micros, deadline: Micros) -> Result<((), Success), Error> {
        let (mut runtime, function) = (self, async |_| (None, self.at(time).await));
        let mut call = pin!(update(&mut runtime, (ID, deadline), function));
        loop {
            match call.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => return result,
                Poll::Pending => self.now.update(|now| now + MILLISECOND),
            }
        }
    }
}

impl<'a> Runtime for &'a Model {
    type Call = LocalBoxFuture<'a, Result<Success, Error>>;

    fn start(&mut self, id: Id, operation: Operation) -> Self::Call {
        self.start_until(id, operation, Micros::MAX)
    }

    fn start_until(&mut self, _: Id, operation: Operation, deadline: Micros) -> Self::Call {
        let model: &'a Model = self;
        match operation.bare().0 {
            Operation::Poll(mut function) => {
                _ = function(None);
                model.at(self.now() + MILLISECOND).map(|()| Ok(Success::default())).boxed_local()
            }
            Operation::Sleep => {
                self.timers.borrow_mut().push(deadline);
                let cause = Cause::Deadline { group: 0, unanswered: Vec::new() };
                model.at(deadline).map(|()| Err(cause.into())).boxed_local()
            }
            _ => ready(Ok(Success::default())).boxed_local(),
        }
    }

    fn now(&self) -> Micros {
        self.now.get()
    }

    fn id(&self, _: &[u8]) -> Id {
        ID
    }
}

#[test]
fn a_timer_outlives_its_call_by_little_more_than_the_call_took() {
    for time in [150 * MILLISECOND, SECOND, 60 * SECOND] {
        let model = Model::default();
        assert!(model.run(time, 600 * SECOND).is_ok());
        let last = model.timers.take().into_iter().max().unwrap();
        assert!(last <= time + (2 * time).min(2 * SECOND), "{last}");
    }
}

#[test]
fn a_function_that_never_ends_fails_at_the_deadline() {
    let model = Model::default();
    assert!(matches!(model.run(Micros::MAX, 10 * SECOND), Err(Error::NotApplied(_))));
    assert_eq!(model.now.get(), 10 * SECOND);
}
