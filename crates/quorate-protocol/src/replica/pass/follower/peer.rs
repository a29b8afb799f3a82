//! One session to a peer: the request that is under way, and the page that is being taken in.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use crate::crypto::Digest;
use crate::formats::ballot::Rank;
use crate::formats::batch::MAX_ITEMS;
use crate::formats::pass::{Entries, MAX_NAMESPACES, Page, Receipt, Reply, Report, Request};
use crate::formats::votes::Bitmap;
use crate::record::{Id, Key, Namespace};
use crate::replica::acceptor::{CheckedBatch, PREFETCHED};
use crate::replica::pass::lookup::Question;
use crate::replica::pass::namespaces::Namespaces;
use crate::replica::pass::pace::Novelty;
use crate::replica::pass::view::Context;
use crate::time::Micros;

/// How long a peer rests for each report or receipt, and for a page that has no entry. No liar can then fill the replica's time.
const REST_PER_REPORT: Micros = 20;
const REST_PER_RECEIPT: Micros = 4;
const REST_PER_PAGE: Micros = 1000;
/// How long its listing rests for each lookup that it has caused in vain.
const REST_PER_VAIN_HINT: Micros = 1000;
/// How many times shorter that rest is in a merge.
const MERGE_HASTE: usize = 64;

#[derive(Debug)]
pub(super) enum Asked {
    /// Its session has been given up, so the reply is dropped.
    Void,
    Page {
        has_entries: bool,
    },
    Lookup(u64, Arc<Question>),
    Fetch(u64, Namespace, Vec<(usize, Id)>),
    Batches(Vec<(Namespace, Digest)>),
}

#[derive(Debug, Default)]
pub(super) enum Stage {
    #[default]
    Idle,
    Asked(Asked),
    /// The reply names an incarnation whose signature the replica has yet to take in.
    Parked(Asked, Box<Reply>),
    Checking(Asked, u64),
}

/// A connected peer.
#[derive(Default)]
pub(super) struct Peer {
    pub(super) stage: Stage,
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
    /// Those in the listing that is under way.
    pub(super) listing: Vec<Namespace>,
    /// How many tops that has yet to pass, by the peer's word.
    pub(super) remaining: u64,
    /// When it was last asked for entries, and when it may be again.
    pub(super) listed_at: (Micros, Micros),
    /// Since when its listing has given way to lookups.
    pub(super) waits_since: Option<Micros>,
    /// Its last page's receipts for batches that the replica lacks, and when they came.
    pub(super) missing: (Vec<Receipt>, Micros),
    /// The namespaces whose minimum ballots wait for those.
    paged: Vec<Namespace>,
    pub(super) distrusted_until: Micros,
}

impl Peer {
    pub(super) fn close(&mut self, ready_at: Micros) {
        let is_asked = matches!(self.stage, Stage::Asked(_));
        let stage = if is_asked { Stage::Asked(Asked::Void) } else { Stage::Idle };
        *self = Self { stage, ready_at: ready_at.max(self.ready_at), ..Self::default() };
    }

    /// Whether its listing should wait a while for lookups. One that sheds a hint must begin again, and would
    /// then show the same writes if they are only lower than the replica's.
    pub(super) fn is_congested(&self, cx: Context, namespaces: &Namespaces, member: usize) -> bool {
        cx.now < self.listed_at.0 + cx.view.settings.lateness && namespaces.is_congested(member)
    }

    pub(super) fn pull(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        wants_entries: bool,
    ) -> (Asked, Request) {
        let mut list = Vec::new();
        if wants_entries && self.listing.is_empty() {
            self.listing = namespaces.unlisted(cx.now, cx.view, member);
            self.listing.truncate(MAX_NAMESPACES);
            for namespace in &self.listing {
                let pass = namespaces.get_mut(namespace).expect("it was just named");
                pass.session_mut(member).begin_listing();
                list.push((*namespace, pass.least_wanted(cx.view)));
            }
        }
        if wants_entries {
            (self.listed_at.0, self.waits_since) = (cx.now, None);
        }
        let again = std::iter::from_fn(|| self.again.pop_first()).take(MAX_NAMESPACES).collect();
        (Asked::Page { has_entries: wants_entries }, Request::Pull { again, list, wants_entries })
    }

    pub(super) fn read_page(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        (reports, page): (Vec<Report>, Page),
        is_fenced: bool,
        novelty: &mut Novelty,
    ) {
        let Page { receipts, entries, ends_listing, remaining, has_more } = page;
        if ends_listing || !entries.is_empty() {
            self.remaining = remaining;
        }
        let rest = REST_PER_REPORT * reports.len() as Micros
            + REST_PER_RECEIPT * receipts.len() as Micros
            + REST_PER_PAGE * Micros::from(entries.is_empty());
        reports.iter().for_each(|report| _ = self.unheard.remove(&report.namespace));
        if !has_more {
            self.again.append(&mut self.unheard);
        }
        let is_urgent = has_more || !self.again.is_empty();
        self.pull_at = cx.now + if is_urgent { rest } else { rest.max(cx.view.settings.period) };
        self.listed_at.1 = self.listed_at.1.max(cx.now + rest);
        for report in reports {
            if let Some(pass) = namespaces.get_mut(&report.namespace) {
                self.paged.push(report.namespace);
                pass.hear(cx, member, report, true);
            }
        }
        self.missing = (receipts, cx.now);
        self.count_receipts(cx, namespaces, member);
        let most_hints =
            if entries.is_empty() { 0 } else { namespaces.most_hints(cx.view, member) };
        let (mut listed, mut lacked) = (0, 0);
        for Entries { namespace, bound, tops } in entries {
            let Some(pass) = namespaces.get_mut(&namespace) else { continue };
            listed += tops.len();
            // Lower tops come again in each listing, so one would never end if no page of them could fit.
            let has_room =
                most_hints == cx.view.settings.hints && pass.session(member).hints.len() == 0;
            let most_hints = if has_room { most_hints.max(tops.len()) } else { most_hints };
            for tops in tops.chunks(PREFETCHED) {
                let keys = Vec::from_iter(tops.iter().map(|&(id, _)| Key { namespace, id }));
                cx.host.store().prefetch(&keys);
                pass.books().acceptor.prefetch(keys.iter().map(|key| key.id));
                for &(id, fingerprint) in tops {
                    let top = (id, Rank { ballot: bound, fingerprint });
                    lacked += usize::from(pass.listed(cx, member, top, most_hints));
                }
            }
            // A liar can list for ever, and each key costs every member a lookup.
            let in_vain = pass.session_mut(member).take_vain_hints();
            // A merge may need this peer, whose tops may just be old.
            let in_vain = if pass.books().is_merging() { in_vain / MERGE_HASTE } else { in_vain };
            self.listed_at.1 =
                self.listed_at.1.max(cx.now) + REST_PER_VAIN_HINT * in_vain as Micros;
        }
        if listed > 0 {
            novelty.note_page(listed);
            novelty.note_lacked(lacked);
        }
        for namespace in if ends_listing { take(&mut self.listing) } else { Vec::new() } {
            if let Some(pass) = namespaces.get_mut(&namespace) {
                pass.session_mut(member).end_listing(is_fenced, cx.now + cx.view.settings.period);
                self.paged.push(namespace);
            }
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
        self.count_receipts(cx, namespaces, member);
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

    pub(super) fn count_missing(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
    ) {
        if !self.missing.0.is_empty() {
            self.count_receipts(cx, namespaces, member);
            self.end_page(namespaces, member);
        }
    }

    /// Counts the receipts whose batches it has. It keeps those others that no listing will make up for.
    fn count_receipts(&mut self, cx: Context, namespaces: &mut Namespaces, member: usize) {
        let most_hints =
            if self.missing.0.is_empty() { 0 } else { namespaces.most_hints(cx.view, member) };
        self.missing.0.retain(|Receipt { namespace, root, accepted }| {
            namespaces.get_mut(namespace).is_some_and(|pass| {
                let accepted = accepted.unwrap_or(Bitmap::all(MAX_ITEMS));
                !pass.count_receipt(cx, member, (*root, accepted), most_hints)
                    && pass.session(member).is_following()
            })
        });
    }

    fn end_page(&mut self, namespaces: &mut Namespaces, member: usize) {
        let waiting = BTreeSet::from_iter(self.missing.0.iter().map(|receipt| receipt.namespace));
        for namespace in self.paged.extract_if(.., |it| !waiting.contains(it)) {
            if let Some(pass) = namespaces.get_mut(&namespace) {
                pass.session_mut(member).end_page();
            }
        }
    }
}
