//! One session to a peer: its requests in flight, its listing, and the receipts that are being taken in.

use std::collections::BTreeSet;

use super::listing::Listing;
use super::pipeline::{Asked, Pipeline};
use crate::acceptor::CheckedBatch;
use crate::pass::namespace::{Counted, Pass};
use crate::pass::namespaces::Namespaces;
use crate::pass::view::Context;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::batch::MAX_ITEMS;
use quorate_protocol::formats::pass::{MAX_PAGE, MAX_REPORTS, Page, Receipt, Report, Request};
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::record::Namespace;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::Cursor;

/// How long a peer rests for each report or receipt, and for a page that has no entry. No liar can then fill the replica's time.
const REST_PER_REPORT: Micros = 20;
const REST_PER_RECEIPT: Micros = 4;
const REST_PER_PAGE: Micros = 1000;

/// A connected peer.
#[derive(Default)]
pub(super) struct Peer {
    pub(super) pipeline: Pipeline,
    pub(super) is_open: bool,
    /// It is asked nothing until then.
    pub(super) ready_at: Micros,
    pub(super) pull_at: Micros,
    /// Whether a page has gone ahead of lookups, and they have had no turn since.
    pub(super) has_pulled: bool,
    /// The namespaces whose reports the follower has missed.
    pub(super) again: BTreeSet<Namespace>,
    /// Those that a new session has yet to report. The peer may not know them.
    pub(super) unheard: BTreeSet<Namespace>,
    pub(super) listing: Option<Listing>,
    /// When it was last asked for entries, and when it may be again.
    pub(super) listed_at: (Micros, Micros),
    /// Until then its listing gets only the time that lookups leave. So it is sure of one member's part of the share.
    pub(super) yields_until: Micros,
    /// Its receipts for batches that the replica lacks, and when the first came.
    pub(super) missing: (Vec<Receipt>, Micros),
    /// The same, where a listing will show the writes. No batch is fetched for these, but the other members' receipts
    /// may be one short of a quorum without them.
    early: (Vec<Receipt>, Micros),
    /// Those for writes that the replica can't accept, and until when they wait for the other members' receipts. They
    /// wait longer while those are behind.
    pub(super) unchosen: (Vec<Receipt>, Micros),
    /// The namespaces whose minimum ballots and cursors wait for those.
    paged: Vec<Namespace>,
    /// How far the receipts of its last page reach.
    receipted: Option<(Cursor, u64)>,
    pub(super) distrusted_until: Micros,
}

impl Peer {
    pub(super) fn close(&mut self, ready_at: Micros) {
        let (pipeline, ready_at) = (self.pipeline.successor(), ready_at.max(self.ready_at));
        *self = Self { pipeline, ready_at, ..Self::default() };
    }

    pub(super) fn is_page_due(&self, now: Micros) -> bool {
        self.pull_at <= now
            && self.missing.0.is_empty()
            && !self.pipeline.in_flight().any(|it| matches!(it, Asked::Page { .. }))
    }

    /// Brings its next page forward if that is due soon, so that all peers come to be asked in one turn.
    pub(super) fn join_pull(&mut self, cx: Context) {
        if self.pull_at <= cx.now + cx.view.period() / 2 {
            self.pull_at = self.pull_at.min(cx.now.max(self.listed_at.1));
        }
    }

    /// Whether it may be asked for entries, and if so whether that goes ahead of lookups.
    pub(super) fn listing_turn(
        &self,
        cx: Context,
        namespaces: &Namespaces,
        (member, needed_by): (usize, Micros),
        has_leader: bool,
    ) -> Option<bool> {
        let (settings, listing) = (&cx.view.settings, self.listing.as_ref());
        let is_listing = |it: &&Asked| matches!(it, Asked::Page { has_entries: true });
        let in_flight = self.pipeline.in_flight().filter(is_listing).count();
        let waited = cx.now - self.listed_at.0;
        let is_overdue = waited >= settings.lateness;
        let trails = has_leader && listing.is_some_and(|it| it.trails);
        let has_room = !namespaces.is_congested(member)
            && (!trails || waited >= settings.period)
            && (!namespaces.has_fresh_keys() || listing.is_some_and(|it| it.is_quiet));
        let may_list = (has_room || is_overdue)
            && self.missing.0.is_empty()
            && self.listed_at.1 <= cx.now
            && namespaces.needed_at(member) <= needed_by
            && in_flight < listing.map_or(1, |it| it.depth(settings))
            && (listing.is_some() || !namespaces.unlisted(cx, member, needed_by).is_empty());
        may_list.then(|| is_overdue || listing.is_some_and(|it| it.hurries(settings)))
    }

    pub(super) fn pull(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        (member, needed_by): (usize, Micros),
        has_entries: bool,
    ) -> (Asked, Request) {
        let (mut list, mut entries) = (Vec::new(), 0);
        if has_entries {
            let listing = self
                .listing
                .get_or_insert_with(|| Listing::begin(cx, namespaces, member, needed_by));
            list = listing.take_request();
            (entries, self.listed_at.0) = (listing.page_size as u32, cx.now);
        }
        let again = std::iter::from_fn(|| self.again.pop_first()).take(MAX_REPORTS).collect();
        (Asked::Page { has_entries }, Request::Pull { again, list, entries })
    }

    pub(super) fn read_page(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        (reports, mut page): (Vec<Report>, Page),
        (has_entries, is_fenced): (bool, bool),
    ) {
        let (receipts, entries, has_more) = (&mut page.receipts, &page.entries, page.has_more);
        let rest = REST_PER_REPORT * reports.len() as Micros
            + REST_PER_RECEIPT * receipts.len() as Micros
            + REST_PER_PAGE * Micros::from(entries.is_empty());
        reports.iter().for_each(|report| _ = self.unheard.remove(&report.namespace));
        if !has_more {
            self.again.append(&mut self.unheard);
        }
        let is_urgent = has_more || !self.again.is_empty();
        self.pull_at = cx.now + if is_urgent { rest } else { rest.max(cx.view.period()) };
        self.listed_at.1 = self.listed_at.1.max(cx.now + rest);
        for report in reports {
            if let Some(pass) = namespaces.get_mut(&report.namespace) {
                self.paged.push(report.namespace);
                pass.hear(cx, member, report, true);
            }
        }
        if self.missing.0.is_empty() {
            self.missing.1 = cx.now;
        }
        let named = receipts.chunk_by(|a, b| a.namespace == b.namespace);
        self.paged.extend(named.map(|it| it[0].namespace));
        self.receipted = page.receipted;
        let mut receipts = std::mem::take(receipts);
        // A listing shows the writes of the receipts that come before its end. A replay has only those.
        if !page.is_replay {
            self.missing.0.append(&mut receipts);
            self.count_receipts(cx, namespaces, member, true);
        }
        if let Some(listing) = self.listing.as_mut().filter(|_| has_entries) {
            self.listed_at.1 += listing.read(cx, namespaces, member, &page);
        }
        if let Some(listing) = self.listing.take_if(|_| page.ends_listing) {
            self.paged.extend(listing.end(cx, namespaces, member, (is_fenced, page.is_replay)));
        }
        if page.is_replay {
            self.missing.0.append(&mut receipts);
            self.count_receipts(cx, namespaces, member, true);
            // Clients may be waiting for a merge.
            self.unchosen.1 = self.unchosen.1.min(cx.now + cx.view.settings.patience);
        }
        self.end_page(namespaces, member);
    }

    pub(super) fn read_batches(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        batches: impl Iterator<Item = ((Namespace, Digest), Option<CheckedBatch>)>,
    ) {
        let mut answered = BTreeSet::new();
        for (name, batch) in batches {
            answered.insert(name);
            if let Some((pass, batch)) = namespaces.get_mut(&name.0).zip(batch) {
                pass.learn_batch(cx, &batch);
            }
        }
        self.count_receipts(cx, namespaces, member, true);
        // It can't tell which keys those batches wrote, so only another listing will do.
        for receipt in
            self.missing.0.extract_if(.., |it| answered.contains(&(it.namespace, it.root)))
        {
            if let Some(pass) = namespaces.get_mut(&receipt.namespace) {
                pass.session_mut(member).spoil(cx.now + cx.view.settings.lateness);
            }
        }
        self.end_page(namespaces, member);
    }

    /// Whether it has given all its receipts but the last moment's, and they have been counted.
    pub(super) fn is_level(&self, cx: Context) -> bool {
        self.listing.is_none()
            && self.missing.0.is_empty()
            && cx.now < self.pull_at + cx.view.settings.patience
    }

    /// When its unchosen receipts turn into hints. A hint for each write and member costs more than the write does.
    pub(super) fn unchosen_until(&self, cx: Context, is_quorum_level: bool) -> Micros {
        match (self.unchosen.0.is_empty(), is_quorum_level) {
            (true, _) => Micros::MAX,
            (false, true) => self.unchosen.1,
            (false, false) => self.unchosen.1 + cx.view.settings.lateness,
        }
    }

    pub(super) fn count_missing(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        is_quorum_level: bool,
    ) {
        let may_wait = cx.now < self.unchosen_until(cx, is_quorum_level);
        if !self.missing.0.is_empty() || !self.early.0.is_empty() || !may_wait {
            self.count_receipts(cx, namespaces, member, may_wait);
            self.end_page(namespaces, member);
        }
    }

    /// Counts the receipts whose batches it has. It keeps those others that no listing will make up for.
    fn count_receipts(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        may_wait: bool,
    ) {
        let (unchosen, until) = &mut self.unchosen;
        if unchosen.is_empty() {
            *until = cx.now + cx.view.settings.period.min(2 * cx.view.period());
        }
        if !may_wait {
            self.missing.0.append(unchosen);
        }
        let (early, since) = &mut self.early;
        early.retain(|Receipt { namespace, root, accepted }| {
            let has_batch = |it: &Pass| it.books().acceptor.batch(root).is_some();
            if !namespaces.get(namespace).is_some_and(has_batch) {
                return cx.now < *since + cx.view.settings.lateness;
            }
            let pass = namespaces.get_mut(namespace).expect("it was just found");
            pass.count(cx, member, *root, accepted.unwrap_or(Bitmap::all(MAX_ITEMS)));
            false
        });
        if early.is_empty() {
            *since = cx.now;
        }
        let most_hints =
            if self.missing.0.is_empty() { 0 } else { namespaces.most_hints(cx.view, member) };
        self.missing.0.retain(|receipt @ Receipt { namespace, root, accepted }| {
            let Some(pass) = namespaces.get_mut(namespace) else { return false };
            let accepted = accepted.unwrap_or(Bitmap::all(MAX_ITEMS));
            match pass.count_receipt(cx, member, (*root, accepted), (most_hints, may_wait)) {
                Counted::Wholly => {}
                Counted::WithoutBatch if pass.session(member).is_following() => return true,
                Counted::WithoutBatch if early.len() < MAX_PAGE => early.push(receipt.clone()),
                Counted::WithoutBatch => {}
                Counted::Unchosen => unchosen.push(receipt.clone()),
            }
            false
        });
    }

    fn end_page(&mut self, namespaces: &mut Namespaces, member: usize) {
        let waiting = self.missing.0.iter().chain(&self.unchosen.0);
        let waiting = BTreeSet::from_iter(waiting.map(|receipt| receipt.namespace));
        for namespace in self.paged.extract_if(.., |it| !waiting.contains(it)) {
            if let Some(pass) = namespaces.get_mut(&namespace) {
                pass.session_mut(member).end_page(self.receipted);
            }
        }
    }
}
