//! Gets the keys that one group's tracker names, as fast as the link carries them, and in bounded memory.

use std::collections::{BTreeMap, VecDeque};

use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quorate_engine::changes::{Reading, Tracker};
use quorate_engine::composite::{Answer, Window};
use quorate_engine::envelope::Space;
use quorate_protocol::record::{Id, MAX_VALUE};
use quorate_protocol::time::Micros;

use super::Spooled;
use super::tails::{self, Change, Given};
use crate::spooled::{Head, MOST_IN_MEMORY, Whole};
use crate::{Client, Entry, Error};

/// The most gets that end together, and that are under way.
pub(super) const BATCH: usize = 1024;
const MOST_GETS: usize = 8192;
/// The most lists whose pages are read at once.
const MOST_LISTS: usize = 16;

/// What a get found, and the change that it may be. A hidden key has none.
pub(super) type Got = Result<(Reading, Option<Change>), Error>;

/// The length of a key's record, if a get has read that, and the get's result.
type Read = (Option<usize>, Result<(Reading, Answer), Error>);

/// The results of some gets, and when they began.
type Batch = (Vec<(Id, Read)>, Micros);

/// The keys whose last gets read their records, and then failed. They may wait for another group, so they are
/// got again outside the window, one batch at a time.
#[derive(Default)]
struct Blocked<'a> {
    /// The lengths of their records, until the tracker names them again.
    lengths: BTreeMap<Id, usize>,
    due: VecDeque<(Id, usize)>,
    /// The long lists whose heads there was no room to keep. They are due once no head waits.
    lists: VecDeque<(Id, usize)>,
    batch: FuturesUnordered<LocalBoxFuture<'a, Batch>>,
}

pub(super) struct Gets<'a> {
    client: &'a Client,
    /// Its share of the gets that the client takes. Blocked keys may take a quarter as many again.
    most: usize,
    window: Window,
    /// The length of the longest record lately.
    largest: usize,
    /// The keys of `batches`.
    in_flight: usize,
    batches: FuturesUnordered<LocalBoxFuture<'a, Batch>>,
    blocked: Blocked<'a>,
    /// The long lists that wait for their turn, and those that are being read, each with its size.
    /// Their pages may be in another group, so they take no room from gets.
    heads: VecDeque<(Id, Reading, Head)>,
    head_bytes: usize,
    lists: FuturesUnordered<LocalBoxFuture<'a, (Id, Got, usize)>>,
    list_bytes: usize,
    /// Present if it gives tails.
    given: Option<Given>,
}

impl<'a> Gets<'a> {
    pub(super) fn new(now: Micros, client: &'a Client, groups: usize, gives_tails: bool) -> Self {
        let most = (client.room().count(0).min(MOST_GETS) * 4 / 5 / groups).max(1);
        let (window, largest) = (Window::new(now, 0), MAX_VALUE);
        let (in_flight, batches, blocked, heads, head_bytes, lists, list_bytes) =
            Default::default();
        Self {
            client,
            most,
            window,
            largest,
            in_flight,
            batches,
            blocked,
            heads,
            head_bytes,
            lists,
            list_bytes,
            given: gives_tails.then(Given::default),
        }
    }

    /// Begins as much as there is room for. Nothing else makes it hold more.
    pub(super) fn begin(&mut self, now: Micros, tracker: &mut Tracker) {
        self.begin_lists();
        self.begin_blocked(now);
        let room = (self.window.bytes() / self.largest.max(1)).clamp(1, self.most);
        let (share, timeout) = ((room / 4).clamp(1, BATCH), self.client.timeout_micros());
        while self.in_flight + share <= room {
            let due = std::iter::from_fn(|| tracker.next_get()).take(share);
            let (again, new): (Vec<_>, Vec<_>) = due.partition(|(_, is_again)| *is_again);
            if again.is_empty() && new.is_empty() {
                return;
            }
            // A first try has little time if other keys end together with it.
            let first_try = if new.len() > 1 { timeout / 8 } else { timeout };
            for (due, time) in [(new, first_try), (again, timeout)] {
                self.begin_batch(due.into_iter().map(|it| it.0).collect(), now, time);
            }
        }
    }

    fn begin_batch(&mut self, mut ids: Vec<Id>, now: Micros, time: Micros) {
        ids.retain(|id| {
            let blocked = self.blocked.lengths.remove_entry(id);
            self.blocked.due.extend(blocked);
            blocked.is_none()
        });
        if !ids.is_empty() {
            self.in_flight += ids.len();
            self.batches.push(self.read(ids, now, time));
        }
    }

    fn begin_blocked(&mut self, now: Micros) {
        let (mut ids, mut bytes) = (Vec::new(), 0);
        while self.blocked.batch.is_empty()
            && bytes < self.window.bytes()
            && ids.len() < self.most.div_ceil(4).min(BATCH)
            && let Some((id, length)) = self.next_blocked()
        {
            ids.push(id);
            bytes += length;
        }
        if !ids.is_empty() {
            self.blocked.batch.push(self.read(ids, now, self.client.timeout_micros()));
        }
    }

    fn next_blocked(&mut self) -> Option<(Id, usize)> {
        let Blocked { due, lists, .. } = &mut self.blocked;
        due.pop_front().or_else(|| lists.pop_front_if(|_| self.heads.is_empty()))
    }

    fn read(&self, ids: Vec<Id>, now: Micros, time: Micros) -> LocalBoxFuture<'a, Batch> {
        let reads = self.client.spawner().read_changes(now + time, ids.clone());
        Box::pin(async move {
            let reads = reads.await.unwrap_or_else(|error| vec![(None, Err(error)); ids.len()]);
            (ids.into_iter().zip(reads).collect(), now)
        })
    }

    fn begin_lists(&mut self) {
        while self.list_bytes < self.window.bytes()
            && self.lists.len() < MOST_LISTS
            && let Some((id, reading, head)) = self.heads.pop_front()
        {
            let (name, bytes) = (head.name.clone(), head.bytes.min(MOST_IN_MEMORY));
            self.head_bytes -= head.content.bytes.len();
            self.list_bytes += bytes;
            let (client, earlier) =
                (self.client, self.given.as_ref().map(|it| it.get(&id).cloned()));
            self.lists.push(Box::pin(async move {
                let change = match earlier {
                    Some(earlier) => tails::read(client, head, earlier).await,
                    None => client.read_list(head).await.map(|it| Change::whole(name, it)),
                };
                (id, change.map(|it| (reading, Some(it))), bytes)
            }));
        }
    }

    /// Notes that the consumer is to get this change, before the key's next get begins.
    pub(super) fn give(&mut self, id: Id, Change { item, head }: Change) -> Spooled {
        if let Some(given) = &mut self.given {
            given.note(id, head);
        }
        item
    }

    /// The gets that have ended.
    pub(super) fn end(&mut self, now: Micros) -> Vec<(Id, Got)> {
        let mut ended = Vec::new();
        while let Some(Some((reads, began))) = self.batches.next().now_or_never() {
            self.pace(reads.iter().map(|(_, read)| read), began, now);
            self.in_flight -= reads.len();
            // Lists that keep changing would otherwise starve those that wait.
            self.end_batch(reads, self.blocked.lists.is_empty(), &mut ended);
        }
        if let Some(Some((reads, _))) = self.blocked.batch.next().now_or_never() {
            self.end_batch(reads, true, &mut ended);
        }
        while let Some(Some((id, got, bytes))) = self.lists.next().now_or_never() {
            self.list_bytes -= bytes;
            ended.push((id, got));
        }
        ended
    }

    fn end_batch(&mut self, reads: Vec<(Id, Read)>, keeps_heads: bool, ended: &mut Vec<(Id, Got)>) {
        for (id, (length, read)) in reads {
            self.blocked.lengths.extend(length.filter(|_| read.is_err()).map(|it| (id, it)));
            let got =
                read.and_then(|(reading, answer)| self.take(id, reading, answer, keeps_heads));
            ended.extend(got.transpose().map(|got| (id, got)));
        }
    }

    /// A get that ran out of time before it had its record may have met a value of any size.
    fn pace<'r>(&mut self, reads: impl Iterator<Item = &'r Read>, began: Micros, now: Micros) {
        self.largest /= 2;
        for read in reads {
            match read {
                (_, Ok((_, answer))) => {
                    let bytes = answer.content.as_ref().map_or(0, |content| content.bytes.len());
                    self.largest = self.largest.max(bytes);
                    self.window.ended(began, now, bytes);
                }
                (Some(length), Err(_)) => self.largest = self.largest.max(*length),
                (None, Err(error)) if error.is_retryable() => {
                    self.largest = MAX_VALUE;
                    self.window.timed_out();
                }
                (None, Err(_)) => {}
            }
        }
    }

    /// It gives nothing for a head, which must wait for its pages.
    fn take(
        &mut self,
        id: Id,
        reading: Reading,
        answer: Answer,
        keeps_heads: bool,
    ) -> Result<Option<(Reading, Option<Change>)>, Error> {
        let name = match &answer.name {
            Some((Space::User, name)) if self.client.lists().record(name).is_none() => {
                name.to_vec()
            }
            _ => return Ok(Some((reading, None))),
        };
        match Entry::of(|name| self.client.id(name), id, answer)?.map(Whole::of).transpose() {
            Ok(whole) => Ok(Some((reading, Some(Change::whole(name, whole))))),
            Err(head) => {
                let length = head.content.bytes.len();
                if keeps_heads
                    && self.head_bytes < self.window.bytes()
                    && self.heads.len() < self.most
                {
                    self.head_bytes += length;
                    self.heads.push_back((id, Reading { bytes: head.bytes, ..reading }, head));
                } else {
                    self.blocked.lists.push_back((id, length));
                }
                Ok(None)
            }
        }
    }
}
