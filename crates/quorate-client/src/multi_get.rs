//! Reads many keys through a sliding window, and then again, until they show one instant.

use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use quorate_engine::composite::{Keep, Locker, Seen, Spawned};
use quorate_protocol::time::Now;

use crate::pending::Name;
use crate::transaction::string;
use crate::{Client, Error, Provenance, Queue};

const WINDOW: usize = 1024;

/// The future of [`Client::multi_get`]. Up to 1,024 reads are already under way, and the rest
/// start as it is polled. Dropping it starts no more.
#[must_use = "the values are its output"]
pub struct MultiGet {
    client: Client,
    queue: Queue,
    names: Vec<Name>,
    /// How many more reads may start.
    room: usize,
    /// One of each for each read that has started.
    results: Vec<Result<Option<Vec<u8>>, Error>>,
    provenances: Vec<Option<Provenance>>,
    /// The later reads of the keys that have a provenance, even those that held a collection.
    rereads: Option<Spawned<Vec<Seen>>>,
}

impl Client {
    /// The rest of a [`multi_get`](Self::multi_get) whose first gets the caller has made. It has one timeout.
    #[doc(hidden)]
    pub fn snapshot_after(
        &self,
        gets: Vec<(Vec<u8>, Provenance)>,
        keep: Keep,
        locker: Option<Locker>,
    ) -> Spawned<Vec<Seen>> {
        let deadline = Now::read().steady.saturating_add(self.timeout_micros());
        self.spawner().snapshot_with(deadline, gets, keep, locker)
    }
}

impl MultiGet {
    pub(crate) fn new(client: Client, names: Vec<Name>) -> Self {
        let longest = names.iter().map(|name| name.len()).max().unwrap_or(0);
        let mut reads = Self {
            queue: client.queue(),
            room: WINDOW.min(client.room().count(longest)),
            results: Vec::with_capacity(names.len()),
            provenances: vec![None; names.len()],
            rereads: None,
            names,
            client,
        };
        reads.advance(Waker::noop());
        reads
    }

    fn advance(&mut self, waker: &Waker) {
        loop {
            let deadline = Instant::now() + Duration::from_micros(self.client.timeout_micros());
            for name in self.names[self.results.len()..].iter().take(self.room) {
                self.queue.get(self.results.len() as u64, deadline, name);
                self.results.push(Ok(None));
                self.room -= 1;
            }
            self.queue.poll_with_provenance(waker, |index, result, provenance| {
                self.provenances[index as usize] = provenance.filter(|_| result.is_ok());
                self.results[index as usize] = result.and_then(string);
                self.room += 1;
            });
            if self.room == 0 || self.results.len() == self.names.len() {
                return;
            }
        }
    }

    /// Starts the later reads, which get one timeout for each window.
    fn reread(&mut self) -> Spawned<Vec<Seen>> {
        self.results.iter_mut().flatten().for_each(|value| *value = None);
        let reads = self.names.iter().zip(&self.provenances);
        let reads = reads.filter_map(|(name, provenance)| Some((name.to_vec(), (*provenance)?)));
        let time =
            self.client.timeout_micros().saturating_mul(self.names.len().div_ceil(WINDOW) as u64);
        self.client.spawner().snapshot_after(
            Now::read().steady.saturating_add(time),
            reads.collect(),
            Keep::Value,
        )
    }

    /// Blocks this thread until every read has ended.
    pub fn wait(self) -> Vec<Result<Option<Vec<u8>>, Error>> {
        pollster::block_on(self)
    }
}

impl Future for MultiGet {
    type Output = Vec<Result<Option<Vec<u8>>, Error>>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let reads = self.get_mut();
        reads.advance(context.waker());
        if !reads.queue.is_empty() {
            return Poll::Pending;
        }
        if reads.rereads.is_none() && reads.provenances.iter().flatten().count() > 1 {
            reads.rereads = Some(reads.reread());
        }
        if let Some(rereads) = &mut reads.rereads {
            let mut later = ready!(rereads.poll_unpin(context)).map(Vec::into_iter);
            let each = reads.results.iter_mut().zip(&reads.provenances);
            for (result, _) in each.filter(|(_, provenance)| provenance.is_some()) {
                let seen = later.as_mut().map(|later| later.next().expect("it was read again"));
                *result = seen.map_err(|error| error.clone()).and_then(|seen| string(seen.content));
            }
        }
        Poll::Ready(std::mem::take(&mut reads.results))
    }
}
