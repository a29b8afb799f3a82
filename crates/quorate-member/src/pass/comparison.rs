//! A comparison: a replica looks up every key that it holds.
//!
//! A listing can't show a key that its peer has dropped. So a replica whose watermark is below a peer's
//! horizon may hold a value whose tombstone is gone, and must check all its tops past that horizon.

use std::collections::BTreeMap;
use std::task::Poll;

use super::books::Books;
use super::view::Context;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;
use quorate_protocol::storage::{Damaged, Position};
use quorate_protocol::time::Micros;

#[derive(Clone, Copy)]
struct Scan {
    /// It begins once this commit has landed, so that it misses no top.
    commit: u64,
    position: Position,
}

#[derive(Default)]
pub(super) struct Comparison {
    scan: Option<Scan>,
    /// Every top that is not waiting for a lookup was current through this when it was stored or last
    /// looked up. There is none before the first comparison.
    through: Option<Ballot>,
    ended_at: Micros,
}

impl Comparison {
    /// For a namespace that has no top, and so needs no scan.
    pub(super) fn of_nothing() -> Self {
        Self { through: Some(Ballot::MAX), ..Self::default() }
    }

    pub(super) fn begin(&mut self, books: &Books) {
        self.scan = Some(Scan { commit: books.next_commit(), position: 0 });
        self.through = Some(Ballot::MAX);
    }

    pub(super) fn is_scanning(&self) -> bool {
        self.scan.is_some()
    }

    pub(super) fn can_scan(&self, books: &Books) -> bool {
        self.scan.is_some_and(|scan| books.has_landed(scan.commit))
    }

    /// The ballot through which it has checked every top.
    pub(super) fn through(&self) -> Option<Ballot> {
        self.through.filter(|_| !self.is_scanning())
    }

    pub(super) fn ended_at(&self) -> Micros {
        self.ended_at
    }

    /// Notes a top that is known to be current only through `ballot`.
    pub(super) fn note(&mut self, ballot: Ballot) {
        self.through = self.through.map(|through| through.min(ballot));
    }

    /// The next keys that it holds, unless it waits for the disk.
    pub(super) fn scan(&mut self, cx: Context, books: &Books) -> Result<Poll<Vec<Id>>, Damaged> {
        let Some(scan) = &mut self.scan else { return Ok(Poll::Ready(Vec::new())) };
        let wanted = BTreeMap::from([(books.namespace(), Ballot::ZERO)]);
        let listing = cx.host.store().try_entries(&wanted, scan.position, cx.view.settings.page)?;
        let Poll::Ready(listing) = listing else { return Ok(Poll::Pending) };
        scan.position = listing.next;
        if listing.is_last {
            (self.scan, self.ended_at) = (None, cx.now);
        }
        let ids = listing.entries.iter().map(|entry| entry.key.id);
        Ok(Poll::Ready(ids.filter(|id| cx.view.keeps(id)).collect()))
    }
}
