//! Reads many keys through a sliding window.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use crate::pending::{Name, Pending};
use crate::{Client, Error};

const WINDOW: usize = 1024;

/// The future of [`Client::multi_get`]. Up to 1,024 reads are already under way, and the rest
/// start as it is polled. Dropping it starts no more.
#[must_use = "the values are its output"]
pub struct MultiGet {
    client: Client,
    waiting: std::vec::IntoIter<Name>,
    running: VecDeque<Pending<Option<Vec<u8>>>>,
    results: Vec<Result<Option<Vec<u8>>, Error>>,
}

impl MultiGet {
    pub(crate) fn new(client: Client, names: Vec<Name>) -> Self {
        let results = Vec::with_capacity(names.len());
        let longest = names.iter().map(|name| name.len()).max().unwrap_or(0);
        let window = WINDOW.min(client.room().count(longest));
        let mut waiting = names.into_iter();
        let running = waiting.by_ref().take(window).map(|name| client.get(name)).collect();
        Self { client, waiting, running, results }
    }

    /// Blocks this thread until every read has ended.
    pub fn wait(self) -> Vec<Result<Option<Vec<u8>>, Error>> {
        futures_executor::block_on(self)
    }
}

impl Future for MultiGet {
    type Output = Vec<Result<Option<Vec<u8>>, Error>>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { client, waiting, running, results } = self.get_mut();
        while let Some(oldest) = running.front_mut() {
            results.push(ready!(Pin::new(oldest).poll(context)));
            running.pop_front();
            running.extend(waiting.next().map(|name| client.get(name)));
        }
        Poll::Ready(std::mem::take(results))
    }
}
