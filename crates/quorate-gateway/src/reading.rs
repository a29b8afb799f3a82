//! A reading of the clocks, for commands that take effect some time after it.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, MaybeDone, maybe_done};
use quorate_client::{Client, Error, History};
use quorate_engine::client::{CLOCK_TOLERANCE, Times};
use quorate_protocol::time::{Micros, Now};
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub(crate) times: Times,
    /// When `times.later` was the time.
    pub(crate) at: Instant,
}

/// What `read` gives, and when. If the thread lost its core in between, that pause would count twice or not at all.
fn at_one_instant<T>(mut read: impl FnMut() -> T) -> (T, Instant) {
    const LONGEST: std::time::Duration = std::time::Duration::from_micros(100);
    loop {
        let (before, value, after) = (Instant::now(), read(), Instant::now());
        if after - before <= LONGEST {
            return (value, after);
        }
    }
}

#[test]
fn a_clock_is_read_again_if_its_thread_has_paused() {
    let mut pauses = [5, 5].into_iter().map(std::time::Duration::from_millis);
    let (has_paused, _) = at_one_instant(|| pauses.next().map(std::thread::sleep).is_some());
    assert!(!has_paused);
}

impl Reading {
    /// Reads this machine's clock, and those of the key's group.
    pub(crate) async fn take(client: Client, key: Bytes) -> Result<Self, Error> {
        let asked = Now::read();
        let times = client.times(key).await?;
        let (now, at) = at_one_instant(Now::read);
        Ok(Self { times: times.advanced(asked, now), at })
    }

    /// The times for a command that takes effect now. Only the later one moves on, since this
    /// machine's clock alone must not expire a key.
    pub(crate) fn now(&self) -> Times {
        Times { later: self.times.later + self.at.elapsed().as_micros() as Micros, ..self.times }
    }
}

/// The latest deadline of the keys that a run's attempt has taken for expired, even if an earlier member has written
/// them again, or a later time that a script has read. An attempt commits only after such a deadline.
pub(crate) fn last_expiry(histories: &[History]) -> Option<Micros> {
    histories.iter().filter_map(|history| history.script_time).max()
}

/// A run's `times`, which are no earlier than its [`last_expiry`]. Only a thief stores one beyond the tolerance.
pub(crate) fn no_earlier(times: Times, expiry: Option<Micros>) -> Times {
    let ahead = times.later..times.later + CLOCK_TOLERANCE;
    Times { later: expiry.filter(|it| ahead.contains(it)).unwrap_or(times.later), ..times }
}

/// A reading that is taken beside a transaction's first round, and so costs none.
pub(crate) struct EarlyReading(MaybeDone<BoxFuture<'static, Result<Reading, Error>>>);

impl EarlyReading {
    pub(crate) fn begin(client: Client, key: Bytes) -> Self {
        let mut reading = Self(maybe_done(Reading::take(client, key).boxed()));
        _ = reading.poll(&mut Context::from_waker(Waker::noop()));
        reading
    }

    pub(crate) fn poll(&mut self, context: &mut Context) -> Poll<Result<Reading, Error>> {
        ready!(self.0.poll_unpin(context));
        Poll::Ready(Pin::new(&mut self.0).output_mut().expect("it is never taken").clone())
    }
}

/// Another gateway goes on from the times at which it was sent.
impl BorshSerialize for Reading {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.now().serialize(writer)
    }
}

impl BorshDeserialize for Reading {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self { times: Times::deserialize_reader(reader)?, at: Instant::now() })
    }
}

#[test]
fn a_run_is_no_earlier_than_the_deadlines_of_the_keys_that_it_finds_expired() {
    let later = |time| {
        let expiry = last_expiry(&[History { written_at: None, script_time: Some(time) }]);
        no_earlier(Times { earlier: 90, later: 100 }, expiry).later
    };
    assert_eq!([50, 150, 100 + CLOCK_TOLERANCE].map(later), [100, 150, 100]);
}
