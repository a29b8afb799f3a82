//! Runs the core's scan on real clients, and on threads that list.

use std::path::PathBuf;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures_channel::mpsc::Receiver;
use futures_util::{Stream, StreamExt};
use quorate_commands::List;
use quorate_engine::composite::{self, Answer, Call, Listed, Purpose, Runtime};
pub use quorate_engine::composite::{Entry, ScanPosition};
use quorate_engine::listing::Pass;
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, Now};

use crate::client::Direct;
use crate::error::{Error, Reason};
use crate::lanes::Lanes;
use crate::lister::Lister;
use crate::pending::Pending;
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
    lanes: Lanes,
    /// How many such the scan has. They share its memory and the machine's cores.
    count: usize,
    max_ids: usize,
    temp_dir: PathBuf,
    lists: Lists,
}

/// What a scan gives of a long list.
#[derive(Clone, Copy)]
enum Lists {
    Whole,
    Heads,
    /// Also their hidden keys.
    Records,
}

impl Worker {
    fn show(&self, call: Pending<Answer>) -> Running<Answer> {
        let (client, lists) = (self.client.clone(), self.lists);
        Running::new(async move {
            let answer = call.await?;
            let Some((_, name)) = &answer.name else { return Ok(answer) };
            Ok(match lists {
                Lists::Records => answer,
                _ if client.lists().record(name).is_some() => Answer { content: None, ..answer },
                Lists::Whole if answer.content.as_ref().and_then(List::slot_of).is_some() => {
                    let (head, whole) = Box::pin(client.complete(&name.clone(), answer)).await?;
                    let bytes_read = whole.as_ref().map_or(head.bytes_read, |it| it.bytes.len());
                    Answer { content: whole.or(head.content), bytes_read, ..head }
                }
                Lists::Whole | Lists::Heads => answer,
            })
        })
    }
}

impl Runtime for Worker {
    type Call = Running<Answer>;

    fn start(&mut self, id: Id, call: Call) -> Self::Call {
        let call = Direct(self.lanes.next(|| id)).start(id, call);
        self.show(call)
    }

    fn start_until(&mut self, id: Id, call: Call, deadline: Micros) -> Self::Call {
        let call = Direct(self.lanes.next(|| id)).start_until(id, call, deadline);
        self.show(call)
    }

    fn now(&self) -> Micros {
        Now::read().steady
    }

    fn id(&self, name: &[u8]) -> Id {
        self.client.id(name)
    }
}

impl composite::Lists for Worker {
    type Listing = Receiver<Listed>;

    fn list(&mut self, first: usize, wanted: &SlotSet) -> Result<Self::Listing, Reason> {
        // This ends the sessions with the last group.
        self.lanes = Lanes::to_one_group(&self.client, self.count);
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
        Ok(Lister { client, map, pass, max_ids, temp_dir }.spawn()?)
    }
}

impl Scan {
    pub(crate) fn new(client: &Client, position: &ScanPosition, purpose: Purpose) -> Self {
        let worker = |count| Worker {
            client: client.clone(),
            lanes: Lanes::to_one_group(client, count),
            count,
            max_ids: DEFAULT_MAX_IDS,
            temp_dir: std::env::temp_dir(),
            lists: Lists::Whole,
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

    /// Also gives the hidden keys of long lists, so that a test can count them.
    #[doc(hidden)]
    pub fn with_hidden_keys(mut self) -> Self {
        self.0.runtimes().for_each(|worker| worker.lists = Lists::Records);
        self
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
