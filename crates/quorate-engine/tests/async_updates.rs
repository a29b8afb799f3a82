//! What an update with a slow function leaves behind in its client.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, poll_fn, ready};
use quorate_engine::client::{Cause, Operation};
use quorate_engine::composite::{Answer, Call, Runtime, update};
use quorate_engine::error::Error;
use quorate_engine::transactions::version::Version;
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
    fn run(&self, time: Micros, deadline: Micros) -> Result<((), Answer), Error> {
        let (mut runtime, function) = (self, async |_| (Ok(None), self.at(time).await));
        let mut call = pin!(update(&mut runtime, (b"k", deadline), function));
        loop {
            match call.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => return result,
                Poll::Pending => self.now.update(|now| now + MILLISECOND),
            }
        }
    }
}

impl<'a> Runtime for &'a Model {
    type Call = LocalBoxFuture<'a, Result<Answer, Error>>;

    fn start(&mut self, id: Id, call: Call) -> Self::Call {
        self.start_until(id, call, Micros::MAX)
    }

    fn start_until(&mut self, _: Id, call: Call, deadline: Micros) -> Self::Call {
        let model: &'a Model = self;
        match call {
            Call::Update(mut update) => {
                _ = (update.function)(&Version::missing(Default::default()), None);
                model.at(self.now() + MILLISECOND).map(|()| Ok(Answer::default())).boxed_local()
            }
            Call::Plain(Operation::Admitted(it)) if matches!(*it, Operation::Sleep) => {
                self.timers.borrow_mut().push(deadline);
                let cause = Cause::Deadline { group: 0, unanswered: Vec::new() };
                model.at(deadline).map(|()| Err(cause.into())).boxed_local()
            }
            _ => ready(Ok(Answer::default())).boxed_local(),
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
