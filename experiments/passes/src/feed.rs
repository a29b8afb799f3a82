//! What an honest peer sends to a follower in one session.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::formats::*;
use crate::mutation::Mutation::*;
use crate::replica::Replica;
use crate::store::Position;

pub struct Page {
    /// Its seal is zero unless the page has all the receipts so far.
    pub from: Standing,
    pub receipts: Vec<Receipt>,
    pub listed: Vec<Write>,
    pub ends_listing: bool,
    /// Where the listing has got to, if the page has a part of it.
    pub cursor: Option<Position>,
}

/// The peer's side of a session.
pub struct Feed {
    /// The follower's watermark when the session began.
    least: Ballot,
    unsent: VecDeque<Receipt>,
    next_receipt: usize,
    listing: Option<Position>,
    first_end: Position,
    /// What the listing may omit. It stands for one bit a record.
    shown: BTreeSet<Write>,
}

impl Feed {
    pub fn new(peer: &Replica, least: Ballot, from: Position, cx: &Context) -> Self {
        let mut opening = BTreeMap::<Ballot, Bitmap>::new();
        let accepted =
            peer.open().filter(|(_, it)| it.state == State::Accepted || cx.is(ReceiptsForCopies));
        for write in
            accepted.filter_map(|(key, _)| peer.top(key)).filter(|_| !cx.is(NoOpeningReceipts))
        {
            *opening.entry(write.ballot).or_default() |= write.bit;
        }
        Self {
            least,
            unsent: opening
                .into_iter()
                .map(|(batch, accepted)| Receipt { batch, accepted })
                .collect(),
            next_receipt: peer.receipts.len(),
            listing: Some(from),
            first_end: peer.disk.store.end,
            shown: BTreeSet::new(),
        }
    }

    pub fn page(&mut self, peer: &Replica, cx: &Context) -> Page {
        self.unsent.extend(&peer.receipts[self.next_receipt..]);
        self.next_receipt = peer.receipts.len();
        let receipts = Vec::from_iter(self.unsent.drain(..cx.page_limit.min(self.unsent.len())));
        if self.listing.is_some() {
            self.shown.extend(receipts.iter().flat_map(|it| cx.writes(it.batch, it.accepted)));
        }
        let mut page = Page {
            from: peer.standing(),
            receipts,
            listed: Vec::new(),
            ends_listing: false,
            cursor: None,
        };
        if self.unsent.is_empty() {
            self.list(peer, &mut page, cx);
        } else if !cx.is(SealOvertakes) {
            page.from.seal = 0;
        }
        page
    }

    fn list(&mut self, peer: &Replica, page: &mut Page, cx: &Context) {
        let Some(start) = self.listing else { return };
        let store = &peer.disk.store;
        let mut due = store.tops_from(start).filter(|(at, write, _)| {
            let is_missed = cx.is(ListingStopsShort) && *at >= self.first_end
                || cx.is(OmitsUnreadable) && store.unreadable.contains(&write.key);
            write.ballot >= self.least && !self.shown.contains(write) && !is_missed
        });
        page.listed.extend(due.by_ref().take(cx.page_limit).map(|(_, write, _)| write));
        self.listing = due.next().map(|(at, ..)| at);
        page.cursor = self.listing.or(Some(store.end));
        page.ends_listing = self.listing.is_none();
    }

    pub fn answer(&mut self, peer: &Replica, key: Key) -> Answer {
        if self.listing.is_some() {
            self.shown.extend(peer.top(key));
        }
        peer.answer(key)
    }
}
