//! Operations on several keys that one task starts together. The client calls their functions and reports their ends
//! in place, and the task is woken once for them all.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use super::calls::{Decider, Ended};
use super::executor::Handle;
use crate::client::{Decision, Operation, Success, Turn};
use crate::error::Error;
use quorate_protocol::record::Id;

/// Has the functions of such writes, and takes their results.
pub(super) trait Column {
    fn decide(self: Rc<Self>, key: Id, turn: &Turn) -> Decision;

    /// See [`Host::lose_turn`](crate::client::Host::lose_turn).
    fn lose_turn(self: Rc<Self>, _key: Id) {}

    fn end(self: Rc<Self>, key: Id, ended: Ended);
}

/// What a column's task waits for: all of its keys, or the first failure.
pub(super) struct Countdown<E> {
    unfinished: usize,
    failure: Option<Box<E>>,
    task: Option<Waker>,
}

impl<E> Countdown<E> {
    pub(super) fn new() -> Self {
        Self { unfinished: 0, failure: None, task: None }
    }

    pub(super) fn add(&mut self) {
        self.unfinished += 1;
    }

    pub(super) fn finish(&mut self, result: Result<(), E>) {
        match result {
            Ok(()) => self.unfinished -= 1,
            Err(failure) => _ = self.failure.get_or_insert_with(|| failure.into()),
        }
        if self.unfinished == 0 || self.has_failed() {
            self.wake();
        }
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub(super) fn wake(&mut self) {
        self.task.take().into_iter().for_each(Waker::wake);
    }

    pub(super) fn poll(&mut self, context: &Context) -> Poll<Result<(), E>> {
        if let Some(failure) = self.failure.take() {
            return Poll::Ready(Err(*failure));
        } else if self.unfinished == 0 {
            return Poll::Ready(Ok(()));
        }
        self.task.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        Poll::Pending
    }
}

/// Makes these reads, and gives in order what `take` makes of each as it ends. The first error drops the others.
pub(super) async fn read_all<T: 'static>(
    handle: &Handle,
    reads: impl Iterator<Item = (Id, Operation)>,
    take: impl Fn(usize, Success) -> Result<T, Error> + 'static,
) -> Result<Vec<T>, Error> {
    let state = Rc::new(RefCell::new((Vec::<Option<T>>::new(), Countdown::new())));
    let own = state.clone();
    let end: Rc<dyn Fn(usize, Ended)> = Rc::new(move |number, ended| {
        let (taken, round) = &mut *own.borrow_mut();
        if !round.has_failed() {
            let result = ended.map_err(Error::from).and_then(|it| take(number, it));
            round.finish(result.map(|it| taken[number] = Some(it)));
        }
    });
    state.borrow_mut().0.reserve_exact(reads.size_hint().0);
    for read in reads {
        let (taken, round) = &mut *state.borrow_mut();
        handle.push(Decider::Reader(Rc::downgrade(&end), taken.len()), read);
        taken.push(None);
        round.add();
    }
    poll_fn(|context| state.borrow_mut().1.poll(context)).await?;
    let taken = std::mem::take(&mut state.borrow_mut().0);
    Ok(taken.into_iter().map(|it| it.expect("each has ended")).collect())
}
