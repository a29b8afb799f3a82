//! Gives peers its feed and its records, a slice in each turn.
//!
//! Each peer has one order under way, and they take turns. To its peer, an order that is filled over
//! many turns is the same as many small ones.

use std::collections::VecDeque;
use std::task::Poll;

use super::effort::{self, SLICE, Share};
use crate::map::{NodeId, Phase, slot};
use crate::record::{Fingerprint, Key, Record};
use crate::replica::serve::cold::Stall;
use crate::replica::{Outcome, Replica, RequestError, SessionId};
use crate::storage::{Damaged, FeedPage, Position, Storage};
use crate::time::Micros;
use crate::wire::{
    Cursor, Denial, FRAME_BUDGET, MAX_FETCH, MAX_SPAN, Page, Refusal, Reply, RequestId, Scope,
};

/// How many records are read together.
const CHUNK: usize = 16;
/// How many the disk is started on, when one is not in memory. Starting it holds up the event loop.
const READ_AHEAD: usize = 128;
/// The most records in a page. Each takes up to 52 bytes, and the page must fit in a frame.
const MAX_LISTED: usize = 1 << 17;

struct Order {
    session: SessionId,
    request: RequestId,
    peer: NodeId,
    work: Work,
}

enum Work {
    Pull(Cursor, Scope),
    List(Listing),
    Fetch(Fetch),
}

struct Listing {
    from: Position,
    so_far: FeedPage,
    /// How many more records it should look at.
    left: usize,
    /// For the next entries.
    stall: Stall,
}

#[derive(Default)]
struct Fetch {
    keys: Vec<Key>,
    /// The fingerprints of the peer's own records of them.
    held: Vec<Option<Fingerprint>>,
    covered: usize,
    /// The disk has been started on the keys before this.
    read_ahead_to: usize,
    records: Vec<Record>,
    bytes: usize,
    /// For the next key's record.
    stall: Stall,
}

impl Order {
    fn due(&self) -> Micros {
        match &self.work {
            Work::Fetch(Fetch { stall, .. }) | Work::List(Listing { stall, .. }) => stall.until,
            Work::Pull(..) => 0,
        }
    }
}

#[derive(Default)]
pub(crate) struct Supply {
    orders: VecDeque<Order>,
    share: Share,
}

impl Supply {
    /// A peer that asks again has given up on its last order.
    fn place(&mut self, order: Order) {
        self.orders.retain(|other| other.peer != order.peer);
        self.orders.push_back(order);
    }
}

impl<S: Storage> Replica<S> {
    pub(crate) fn order_page(
        &mut self,
        (session, request, peer): (SessionId, RequestId, NodeId),
        cursor: Cursor,
        scope: Scope,
    ) -> Outcome {
        if matches!(&scope, Scope::Missed(missed) if missed.len() > MAX_FETCH) {
            return Err(Denial::Violation.into());
        }
        self.supply.place(Order { session, request, peer, work: Work::Pull(cursor, scope) });
        Ok(())
    }

    pub(crate) fn order_records(
        &mut self,
        (session, request, peer): (SessionId, RequestId, NodeId),
        mut keys: Vec<(Key, Option<Fingerprint>)>,
    ) -> Outcome {
        keys.truncate(MAX_FETCH);
        let (keys, held) = keys.into_iter().unzip();
        let work = Work::Fetch(Fetch { keys, held, ..Fetch::default() });
        self.supply.place(Order { session, request, peer, work });
        Ok(())
    }

    /// Keys that move wait for their new owners' merge, which is then live traffic too.
    fn is_switching(&self) -> bool {
        matches!(self.state.map.phase, Phase::Switching { .. })
    }

    pub(crate) fn next_supply(&self) -> Micros {
        let due = self.supply.orders.iter().map(Order::due).min().unwrap_or(Micros::MAX);
        if self.is_switching() { due } else { due.max(self.supply.share.ready()) }
    }

    /// Does a slice of the orders, if their share allows.
    pub(crate) fn fill_orders(&mut self) {
        let now = self.now.steady;
        self.supply.share.watch(
            now,
            self.counters.lookups,
            self.counters.writes,
            !matches!(self.state.map.phase, Phase::Settled),
        );
        if now < self.next_supply() {
            return;
        }
        let (slice, mut spent) = (if self.is_switching() { 4 * SLICE } else { SLICE }, 0);
        while spent < slice
            && let Some(next) = self.supply.orders.iter().position(|order| order.due() <= now)
            && let Some(mut order) = self.supply.orders.remove(next)
        {
            let (session, request) = (order.session, order.request);
            match self.fill(&mut order, slice, &mut spent) {
                Ok(None) => self.supply.orders.push_back(order),
                Ok(Some(reply)) => {
                    self.tell_evictions(session);
                    self.sessions.reply(session, reply);
                }
                Err(error) => self.conclude(session, request, Err(error)),
            }
        }
        if !self.is_switching() {
            self.supply.share.spend(now, spent);
        }
    }

    /// Works on an order until about `slice` has been `spent`. Returns the reply once it is whole.
    fn fill(
        &mut self,
        order: &mut Order,
        slice: Micros,
        spent: &mut Micros,
    ) -> Outcome<Option<Reply>> {
        self.check_incarnated()?;
        let (request, limit) = (order.request, self.tuning.page_records);
        let page = |page| Reply::Page { request, page: Box::new(page) };
        match &mut order.work {
            Work::Pull(cursor, scope) => {
                let feed_end = self.records.storage.feed_end();
                let from = Some(self.state.identity.resume(*cursor)).filter(|&at| at <= feed_end);
                let from = from.unwrap_or(0);
                let has_receipts = self.followers.is_mate(order.peer)
                    && cursor.issuer == self.state.identity.nonce();
                let span = match scope {
                    Scope::Records(span) => (*span).clamp(1, MAX_SPAN),
                    Scope::Receipts => match self.receipts.since(from, limit) {
                        Some((receipts, reach)) if has_receipts => {
                            *spent += effort::of_listing(receipts.len());
                            let end = self.receipts.end().max(self.marked_feed_end);
                            let listed = (Vec::new(), receipts);
                            return Ok(Some(page(self.page(
                                listed,
                                from,
                                reach.unwrap_or(end),
                                end,
                            ))));
                        }
                        _ => 1,
                    },
                    Scope::Missed(missed) => {
                        *spent += effort::of_listing(limit) + effort::of_lookups(missed.len());
                        let most = MAX_LISTED.min(usize::from(MAX_SPAN) * limit);
                        let entries = self.receipts.behind((from, limit), missed, most);
                        let entries =
                            entries.filter(|_| has_receipts).ok_or(Refusal::Inapplicable)?;
                        *spent += effort::of_listing(entries.len());
                        return Ok(Some(page(self.page(
                            entries.into_iter().unzip(),
                            from,
                            from,
                            from,
                        ))));
                    }
                };
                let so_far = FeedPage { next: from, ..FeedPage::default() };
                let left = MAX_LISTED.min(usize::from(span) * limit);
                order.work = Work::List(Listing { from, so_far, left, stall: Stall::default() });
                Ok(None)
            }
            Work::List(Listing { from, so_far, left, stall }) => {
                let step = (*left).min(slice as usize * effort::LISTED_PER_MICRO);
                let storage = &self.records.storage;
                let FeedPage { entries, next, end } = match storage.try_feed(so_far.next, step)? {
                    Poll::Ready(page) => page,
                    Poll::Pending if stall.go_on(self.now.steady) => return Ok(None),
                    Poll::Pending => storage.feed(so_far.next, step)?,
                };
                stall.advance();
                *spent += effort::of_listing(step.min(next.saturating_sub(so_far.next) as usize));
                so_far.entries.extend(entries);
                (so_far.next, *left) = (next, *left - step);
                if *left > 0 && next < end {
                    return Ok(None);
                }
                let mut entries = std::mem::take(&mut so_far.entries);
                if !self.followers.is_mate(order.peer) {
                    let wanted = self.state.map.slots_kept_by(order.peer);
                    entries.retain(|(key, _)| wanted.contains(slot(&key.id)));
                }
                Ok(Some(page(self.page(entries.into_iter().unzip(), *from, next, end))))
            }
            Work::Fetch(fetch) => {
                while fetch.covered < fetch.keys.len() && fetch.bytes < FRAME_BUDGET {
                    if *spent >= slice || fetch.stall.until > self.now.steady {
                        return Ok(None);
                    }
                    match self.fetch_next(fetch) {
                        Err(RequestError::Damaged(Damaged::Record(_))) if fetch.covered > 0 => {
                            break;
                        }
                        effort => *spent += effort?,
                    }
                }
                let records = std::mem::take(&mut fetch.records);
                for batch in records.chunk_by(|a, b| a.writer() == b.writer()) {
                    self.sessions.introduce(order.session, batch[0].writer(), &self.verifier);
                }
                Ok(Some(Reply::Fetched { request, records, covered: fetch.covered as u32 }))
            }
        }
    }

    fn page(
        &mut self,
        (keys, fingerprints): (Vec<Key>, Vec<Fingerprint>),
        from: Position,
        next: Position,
        end: Position,
    ) -> Page {
        // The store moves records on its own, and the marker does not cover that. A cursor past the
        // last commit could outlive a rollback that nobody notices.
        let position = next.min(self.marked_feed_end).max(from);
        if position < next {
            self.staging.hurry();
        }
        Page {
            fingerprints,
            keys,
            next: Cursor { issuer: self.state.identity.nonce(), position },
            // No pass over its feed ends while it has a record to mend.
            remaining: end.saturating_sub(next) + self.mending.count() as u64,
            facts: self.facts.latest(),
        }
    }

    /// Reads the records of a fetch's next few keys, or none if the first must wait for the disk.
    /// The index shows which of them the peer has already, and those are left out unread.
    fn read_next(&self, fetch: &mut Fetch) -> Result<Vec<Option<Record>>, Damaged> {
        // The feed may list a record a moment before `fresh` has it, so this goes to the store.
        let (storage, rest) = (&self.records.storage, &fetch.keys[fetch.covered..]);
        let (mut chunk, mut found) = (&rest[..CHUNK.min(rest.len())], Vec::with_capacity(CHUNK));
        let theirs = &fetch.held[fetch.covered..][..chunk.len()];
        if theirs.iter().any(Option::is_some) {
            let mut ours = Vec::with_capacity(CHUNK);
            storage.fingerprints(chunk, &mut ours)?;
            let is_same = |n: usize| theirs[n].is_some() && theirs[n] == ours[n];
            let run = (0..chunk.len()).take_while(|&n| is_same(n) == is_same(0)).count();
            if is_same(0) {
                return Ok(vec![None; run]);
            }
            chunk = &chunk[..run];
        }
        storage.try_records(chunk, &mut found)?;
        if found.is_empty() && !fetch.stall.go_on(self.now.steady) {
            found.push(storage.record(&rest[0])?);
        } else if found.is_empty() && fetch.covered >= fetch.read_ahead_to {
            let ahead = &rest[..READ_AHEAD.min(rest.len())];
            fetch.read_ahead_to = fetch.covered + ahead.len();
            storage.try_records(ahead, &mut found)?;
        }
        Ok(found)
    }

    /// Covers a few more keys of a fetch, unless it must wait for the disk. Returns the effort.
    fn fetch_next(&mut self, fetch: &mut Fetch) -> Outcome<Micros> {
        let (found, mut spent) = (self.read_next(fetch)?, effort::of_lookups(CHUNK));
        for record in found {
            if fetch.bytes >= FRAME_BUDGET {
                break;
            }
            fetch.covered += 1;
            fetch.stall.advance();
            let Some(record) = record else { continue };
            spent += effort::of_record(record.ciphertext.len());
            // Nobody needs the credential of a void record.
            if self.verifier.writer(&record.writer()).is_none()
                && self.may_regain_credentials()
                && !self.is_void(&record.key, &record.version)
            {
                return Err(Refusal::CatchingUp.into());
            }
            fetch.bytes += record.ciphertext.len();
            fetch.records.push(record);
        }
        Ok(spent)
    }
}
