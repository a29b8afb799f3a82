//! Follows the changes of a namespace. See [`Client::changes`].

mod ceilings;
mod follower;
mod gets;
mod group;
mod suspects;
mod tails;

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_channel::mpsc::{self, Receiver};
use futures_util::{Stream, StreamExt};
use quorate_protocol::crypto::Cluster;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::map::SlotSet;

use crate::spooled::Whole;
use crate::{Client, Entry, Error, Namespace, ScanPosition};

/// What a stream of changes gives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A key has this value.
    Written(Entry),
    /// The key of this name has none.
    Deleted(Vec<u8>),
    /// A stream that begins at this cursor misses nothing that this one has yet to give. Keep it once the
    /// earlier events are safe.
    Cursor(Cursor),
    /// It has given every write that was saved before it began, or a later one. This comes once.
    CaughtUp,
}

/// Where a stream goes on. It holds no secret, and is stored by its [`borsh`] encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    subject: (Cluster, Namespace),
    /// The era of the last restore or salvage.
    recovered: Option<Era>,
    ballots: Vec<(SlotSet, Ballot)>,
    scan: Scanned,
}

/// How far a stream has come with giving every key once. Cursors before 0.5.0 have only the first two.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Scanned {
    Nothing,
    All,
    Until(ScanPosition),
}

/// Why a stream gives no event.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ChangesError {
    /// A key or a group can't be read at present. The stream goes on, and tries it again.
    #[error("{0}")]
    Delayed(Error),
    /// The stream has ended for this reason. Another may begin at its last cursor.
    #[error("{0}")]
    Failed(Error),
    /// Deletes that the stream has not given may have been dropped.
    #[error(
        "the cursor is older than the servers' grace; discard the copy, and begin with no cursor"
    )]
    TooOld,
    /// Writes that the stream has given may have been erased.
    #[error("a group has been restored or salvaged; discard the copy, and begin with no cursor")]
    Restored,
    /// The cursor is not this namespace's.
    #[error("the cursor is of another namespace")]
    Foreign,
}

impl From<std::io::Error> for ChangesError {
    fn from(error: std::io::Error) -> Self {
        Self::Failed(Error::NotApplied(error.into()))
    }
}

/// An event, or a write whose value may be in a temporary file.
#[doc(hidden)]
pub enum Spooled {
    Written(Whole),
    /// A list keeps so many of the elements that were last given for its key, and these follow them.
    Tail(usize, Whole),
    Other(Event),
}

type Item = Result<Spooled, ChangesError>;

/// The stream of [`Client::changes`]. It has a thread and sessions of its own, which end when it is dropped.
#[must_use = "only the stream gives the changes"]
pub struct Changes {
    chunks: Receiver<Vec<Item>>,
    chunk: std::vec::IntoIter<Item>,
}

impl Client {
    /// Streams each saved write or a later one of its key, from `cursor` on. With none, it first gives every key.
    ///
    /// No key goes backward, but an event may repeat.
    ///
    /// ```
    /// # #[allow(dead_code)]
    /// # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
    /// # let cluster = fixture::TestCluster::start(1);
    /// # let client = cluster.client();
    /// use quorate_client::changes::Event;
    ///
    /// let mut changes = client.changes(None);
    /// while changes.wait_next().expect("it has not failed")? != Event::CaughtUp {}
    /// client.delete("session").wait()?;
    /// while changes.wait_next().expect("it has not failed")? != Event::Deleted(b"session".into()) {}
    /// # anyhow::Ok(())
    /// ```
    pub fn changes(&self, cursor: Option<Cursor>) -> Changes {
        self.follow(cursor, false)
    }

    /// The same, with [tails](Spooled::Tail) if it `gives_tails`. Only [`Changes::wait_next_spooled`] takes those.
    #[doc(hidden)]
    pub fn follow(&self, cursor: Option<Cursor>, gives_tails: bool) -> Changes {
        let ((sender, chunks), client) = (mpsc::channel(2), self.clone());
        let thread = std::thread::Builder::new().name("quorate-changes".into());
        let refusal =
            thread.spawn(move || follower::run(&client, (cursor, gives_tails), sender)).err();
        Changes { chunks, chunk: Vec::from_iter(refusal.map(|it| Err(it.into()))).into_iter() }
    }
}

impl Changes {
    /// Blocks this thread for the next event.
    pub fn wait_next(&mut self) -> Option<Result<Event, ChangesError>> {
        self.wait_next_spooled().map(|item| self.in_memory(item))
    }

    /// The same, for a consumer that takes a list a portion at a time.
    #[doc(hidden)]
    pub fn wait_next_spooled(&mut self) -> Option<Result<Spooled, ChangesError>> {
        self.chunk.next().or_else(|| pollster::block_on(poll_fn(|context| self.poll_item(context))))
    }

    fn poll_item(&mut self, context: &mut Context<'_>) -> Poll<Option<Item>> {
        while !self.has_more() {
            let Some(chunk) = ready!(self.chunks.poll_next_unpin(context)) else { break };
            self.chunk = chunk.into_iter();
        }
        Poll::Ready(self.chunk.next())
    }

    fn in_memory(&mut self, item: Item) -> Result<Event, ChangesError> {
        match item? {
            Spooled::Other(event) => Ok(event),
            Spooled::Tail(..) => unreachable!("`Client::changes` gives none"),
            Spooled::Written(whole) => whole.into_entry().map(Event::Written).map_err(|error| {
                // No later cursor may be given.
                (self.chunks, self.chunk) = (mpsc::channel(0).1, Default::default());
                ChangesError::Failed(error)
            }),
        }
    }

    /// Whether the next event has come already. A consumer that buffers its output should flush it if not.
    pub fn has_more(&self) -> bool {
        self.chunk.len() > 0
    }
}

impl Stream for Changes {
    type Item = Result<Event, ChangesError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_item(context).map(|item| item.map(|item| self.in_memory(item)))
    }
}
