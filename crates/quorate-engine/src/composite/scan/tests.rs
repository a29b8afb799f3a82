//! A scan is paced by the values that it reads, even if they have expired.

use std::task::Waker;

use futures_util::stream::{self, Iter};

use super::*;

/// Every key held the largest value, and has expired. Each read ends at once.
#[derive(Default)]
struct Expired {
    started: u64,
    ended: u64,
}

impl Lists for Expired {
    type Listing = Iter<std::array::IntoIter<Listed, 2>>;

    fn begin(&mut self, _: u64, _: Id, _: Call) {
        self.started += 1;
    }

    fn poll_ended(&mut self, _: &mut Context<'_>) -> Poll<(u64, Result<Answer, Error>)> {
        self.ended += 1;
        Poll::Ready((self.ended - 1, Ok(Answer { bytes_read: MAX_VALUE, ..Answer::default() })))
    }

    fn now(&self) -> Micros {
        self.started
    }

    fn id(&self, _: &[u8]) -> Id {
        unreachable!("no key has a name")
    }

    fn list(&mut self, _: usize, _: &SlotSet) -> Result<Self::Listing, Reason> {
        let ids = (0..1000u128).map(|number| Id(number.to_be_bytes())).collect();
        Ok(stream::iter([Listed::Ids(ids), Listed::End]))
    }
}

#[test]
fn values_that_have_expired_keep_the_window_small() {
    let limits = Limits {
        allowed: usize::MAX,
        purpose: Purpose::Read,
        reads: 1000,
        bytes: MAX_BYTES,
        largest: MAX_VALUE,
        begun: 0,
        is_hurried: false,
    };
    let position = ScanPosition::default();
    let mut part = Part { runtime: Expired::default(), position, group: None, limits };
    let mut group = part.list().unwrap().unwrap();
    let (Part { runtime, position, limits, .. }, waker) = (&mut part, Waker::noop());
    while let Poll::Ready(Step::Read(..)) =
        group.poll_step(runtime, position, limits, &mut Context::from_waker(waker))
    {
        group.last = group.ids.pop_front();
        let running = (runtime.started - runtime.ended) as usize;
        assert!(running <= MAX_BYTES / MAX_VALUE, "{running} reads");
    }
    assert_eq!((runtime.ended, group.last), (1000, Some(Id(999_u128.to_be_bytes()))));
}
