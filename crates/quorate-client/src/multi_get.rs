//! Reads many keys through a sliding window.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use crate::pending::Name;
use crate::{Client, Error, Queue};

const WINDOW: usize = 1024;

/// The future of [`Client::multi_get`]. Up to 1,024 reads are already under way, and the rest
/// start as it is polled. Dropping it starts no more.
#[must_use = "the values are its output"]
pub struct MultiGet {
    queue: Queue,
    timeout: Duration,
    waiting: std::vec::IntoIter<Name>,
    /// How many more reads may start.
    room: usize,
    /// One for each read that has started.
    results: Vec<Result<Option<Vec<u8>>, Error>>,
}

impl MultiGet {
    pub(crate) fn new(client: Client, names: Vec<Name>) -> Self {
        let longest = names.iter().map(|name| name.len()).max().unwrap_or(0);
        let mut reads = Self {
            queue: client.queue(),
            timeout: Duration::from_micros(client.timeout_micros()),
            room: WINDOW.min(client.room().count(longest)),
            results: Vec::with_capacity(names.len()),
            waiting: names.into_iter(),
        };
        reads.advance(Waker::noop());
        reads
    }

    fn advance(&mut self, waker: &Waker) {
        loop {
            let deadline = Instant::now() + self.timeout;
            for name in self.waiting.by_ref().take(self.room) {
                self.queue.get(self.results.len() as u64, deadline, &name);
                self.results.push(Ok(None));
                self.room -= 1;
            }
            self.queue.poll(waker, |index, result| {
                self.results[index as usize] = result;
                self.room += 1;
            });
            if self.room == 0 || self.waiting.len() == 0 {
                return;
            }
        }
    }

    /// Blocks this thread until every read has ended.
    pub fn wait(self) -> Vec<Result<Option<Vec<u8>>, Error>> {
        futures_executor::block_on(self)
    }
}

impl Future for MultiGet {
    type Output = Vec<Result<Option<Vec<u8>>, Error>>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let reads = self.get_mut();
        reads.advance(context.waker());
        if reads.queue.is_empty() {
            Poll::Ready(std::mem::take(&mut reads.results))
        } else {
            Poll::Pending
        }
    }
}
