//! Runs the core's scan on real clients, and on threads that list.

use std::path::PathBuf;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_channel::mpsc::Receiver;
use futures_util::future::{self, Join, Ready, join};
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use quorate_commands::List;
use quorate_engine::composite::{self, Answer, Call, Listed, Purpose};
pub use quorate_engine::composite::{Entry, ScanPosition};
use quorate_engine::listing::Pass;
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, Now};

use crate::error::{Error, Reason};
use crate::known::Known;
use crate::lanes::{Calls, Lanes};
use crate::lister::Lister;
use crate::{Client, Running};

/// Just under what a table of a million places holds.
const DEFAULT_MAX_IDS: usize = 900_000;
/// How many ids, and an eighth, a member may list beyond what an honest one is known to have.
pub(crate) const SLACK: u64 = 1 << 16;

/// The stream of [`Client::scan`]. It works only while polled.
///
/// An error does not end it: polled again, it tries again from the same position.
///
/// ```
/// # #[allow(dead_code)]
/// # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
/// # let cluster = fixture::TestCluster::start(1);
/// # let client = cluster.client();
/// client.put("a", "1").wait()?;
/// client.put("b", "2").wait()?;
///
/// let mut scan = client.scan();
/// let first = scan.wait_next().expect("there are two keys")?;
///
/// let mut rest = client.scan_from(scan.position());
/// let second = rest.wait_next().expect("one is left")?;
/// assert_ne!(first.name, second.name);
/// assert!(rest.wait_next().is_none());
/// # anyhow::Ok(())
/// ```
#[must_use = "a scan does nothing unless polled"]
pub struct Scan(composite::Scan<Worker>);

/// What a scan uses for one group at a time.
struct Worker {
    client: Client,
    calls: Calls,
    has_lanes: bool,
    /// The reads that wait for pages.
    long_lists: FuturesUnordered<Join<Ready<u64>, Running<Answer>>>,
    /// How many such the scan has. They share its memory and the machine's cores.
    count: usize,
    max_ids: usize,
    temp_dir: PathBuf,
    lists: Lists,
    known: Option<Known>,
}

/// What a scan gives of a long list.
#[derive(Clone, Copy)]
enum Lists {
    Whole,
    Heads,
    /// Also their hidden keys.
    Records,
}

type Ended = (u64, Result<Answer, Error>);

impl Worker {
    /// Gives what the scan is to show of a read, unless it must first fetch a long list.
    fn show(&mut self, (number, read): Ended) -> Option<Ended> {
        let Ok(answer) = read else { return Some((number, read)) };
        let shown = match (&answer.name, self.lists) {
            (None, _) | (_, Lists::Records) => answer,
            (Some((_, name)), _) if self.client.lists().record(name).is_some() => {
                Answer { content: None, ..answer }
            }
            (Some((_, name)), Lists::Whole)
                if answer.content.as_ref().and_then(List::slot_of).is_some() =>
            {
                let (client, name) = (self.client.clone(), name.clone());
                let whole = Running::new(async move {
                    let (head, whole) = client.complete(&name, answer).await?;
                    let bytes_read = whole.as_ref().map_or(head.bytes_read, |it| it.bytes.len());
                    Ok(Answer { content: whole.or(head.content), bytes_read, ..head })
                });
                self.long_lists.push(join(future::ready(number), whole));
                return None;
            }
            (_, Lists::Whole | Lists::Heads) => answer,
        };
        Some((number, Ok(shown)))
    }
}

impl composite::Lists for Worker {
    type Listing = Receiver<Listed>;

    fn begin(&mut self, number: u64, id: Id, call: Call) {
        self.calls.note(number, id, call);
    }

    fn poll_ended(&mut self, context: &mut Context<'_>) -> Poll<Ended> {
        loop {
            if !self.long_lists.is_empty()
                && let Poll::Ready(Some(ended)) = self.long_lists.poll_next_unpin(context)
            {
                self.calls.now = Now::read().steady;
                return Poll::Ready(ended);
            }
            let ended = ready!(self.calls.poll(context.waker()));
            if let Some(shown) = self.show(ended) {
                return Poll::Ready(shown);
            }
        }
    }

    fn now(&self) -> Micros {
        self.calls.now
    }

    fn id(&self, name: &[u8]) -> Id {
        self.client.id(name)
    }

    fn list(&mut self, first: usize, wanted: &SlotSet) -> Result<Self::Listing, Reason> {
        // This ends the sessions with the last group.
        self.calls = Calls::new(match self.has_lanes {
            true => Lanes::to_one_group(&self.client, self.count),
            false => Lanes::none(&self.client),
        });
        let access = self.client.access();
        let pass = Pass {
            credential: access.credential.clone(),
            first,
            wanted: wanted.clone(),
            slack: SLACK,
            timeout: self.client.timeout_micros(),
        };
        let (client, map) = (self.client.clone(), self.client.map());
        let (max_ids, temp_dir) = (self.max_ids / self.count, self.temp_dir.clone());
        Ok(Lister { client, map, pass, max_ids, temp_dir, known: self.known.clone() }.spawn()?)
    }
}

impl Scan {
    pub(crate) fn new(client: &Client, position: &ScanPosition, purpose: Purpose) -> Self {
        let worker = |count| Worker {
            client: client.clone(),
            calls: Calls::new(Lanes::none(client)),
            has_lanes: true,
            long_lists: FuturesUnordered::new(),
            count,
            max_ids: DEFAULT_MAX_IDS,
            temp_dir: std::env::temp_dir(),
            lists: Lists::Whole,
            known: None,
        };
        let room = client.room().count(0);
        Self(composite::Scan::new(&client.map(), position, (purpose, room), worker))
    }

    /// Sets how many ids it keeps in memory, 900,000 by default, at 40 to 70 bytes each. It lists a few
    /// slots at a time, so only a slot that has more needs unnamed files in [`Scan::temp_dir`].
    pub fn max_ids(mut self, max_ids: usize) -> Self {
        self.0.runtimes().for_each(|worker| worker.max_ids = max_ids);
        self
    }

    /// Sets where those files go. The default is [`std::env::temp_dir`].
    pub fn temp_dir(mut self, temp_dir: PathBuf) -> Self {
        self.0.runtimes().for_each(|worker| worker.temp_dir.clone_from(&temp_dir));
        self
    }

    /// Gives only the head of a [long list](crate::collections), for a caller that needs no values.
    pub fn heads_only(mut self) -> Self {
        self.0.runtimes().for_each(|worker| worker.lists = Lists::Heads);
        self
    }

    /// Also gives the hidden keys of long lists, and only their heads.
    #[doc(hidden)]
    pub fn with_hidden_keys(mut self) -> Self {
        self.0.runtimes().for_each(|worker| worker.lists = Lists::Records);
        self
    }

    /// Opens no more clients, for a caller that runs many scans and gives each a client of its own.
    #[doc(hidden)]
    pub fn on_one_client(mut self) -> Self {
        self.0.runtimes().for_each(|worker| worker.has_lanes = false);
        self
    }

    /// Leaves out the keys that still hold these writes.
    #[doc(hidden)]
    pub fn without(mut self, known: &Known) -> Self {
        self.0.runtimes().for_each(|worker| worker.known = Some(known.anew()));
        self
    }

    /// How many such keys it has left out. After an error it may count some twice.
    #[doc(hidden)]
    pub fn confirmed(&mut self) -> u64 {
        self.0.runtimes().filter_map(|worker| worker.known.as_ref()).map(Known::confirmed).sum()
    }

    /// Keeps more reads in flight, as [`Loader::hurried`](crate::Loader::hurried) does.
    pub fn hurried(mut self) -> Self {
        self.0.hurry();
        self
    }

    /// What the scan gives next, of about so many keys that it `reads` from now on. None is left read ahead, so a
    /// caller that pauses between pages is shown no key as it was before the pause.
    #[doc(hidden)]
    pub fn page(
        &mut self,
        reads: usize,
    ) -> impl Stream<Item = Option<Result<Entry, Error>>> + Unpin {
        self.0.allow(reads);
        futures_util::stream::poll_fn(|context| match self.0.poll_next(context) {
            Poll::Pending if self.0.is_spent() => Poll::Ready(None),
            polled => polled.map(Some),
        })
    }

    /// The id of the last entry that it gave.
    #[doc(hidden)]
    pub fn last_id(&self) -> Option<Id> {
        self.0.last_id()
    }

    /// Leaves out [unreadable records](Reason::is_unreadable_record), such as a thief may have
    /// written. Otherwise each is an error that the scan never gets past.
    pub fn skip_unreadable(mut self) -> Self {
        self.0.skip_unreadable();
        self
    }

    /// How many records [`Scan::skip_unreadable`] has left out.
    pub fn skipped(&self) -> u64 {
        self.0.skipped()
    }

    /// The position just after the last entry that it gave.
    pub fn position(&self) -> ScanPosition {
        self.0.position()
    }

    /// Blocks this thread for the next entry.
    pub fn wait_next(&mut self) -> Option<Result<Entry, Error>> {
        pollster::block_on(self.next())
    }
}

impl Stream for Scan {
    type Item = Result<Entry, Error>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.get_mut().0.poll_next(context)
    }
}
