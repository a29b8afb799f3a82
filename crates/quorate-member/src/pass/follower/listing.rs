//! One peer's listing, as its follower sees it: what its pages bring, and how large the next should be.
//!
//! A peer leaves out the tops that it has been asked about. So it is cheapest if one peer lists ahead in large
//! pages, and the others follow in small ones. Full pages therefore grow, unless they name keys that others have.

use std::collections::VecDeque;
use std::sync::Arc;

use super::lookups::Lookups;
use crate::acceptor::PREFETCHED;
use crate::pass::api::Settings;
use crate::pass::lookup::Tops;
use crate::pass::namespace::Pass;
use crate::pass::namespaces::Namespaces;
use crate::pass::view::Context;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::pass::{Entries, MAX_NAMESPACES, MAX_PAGE, Page, Wanted};
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Position;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::Cursor;

/// How long it rests for each lookup that it has caused in vain.
const REST_PER_VAIN_HINT: Micros = 1000;
/// How many times shorter that rest is in a merge.
const MERGE_HASTE: usize = 64;

/// The most steps that wait for lookups.
const MOST_STEPS: usize = 256;

/// What a peer has shown.
enum Step {
    /// Its answers to the lookup with this serial number.
    Answers(u64, Arc<Tops>),
    /// Tops of a page whose keys are being looked up, and how many of those lookups are known to have ended.
    Entries(Entries, usize),
    /// The end of a page.
    Cursor(Cursor),
}

pub(super) struct Listing {
    wanted: Vec<Wanted>,
    /// Whether the peer has yet to be told what is wanted.
    is_unasked: bool,
    /// Where its last page ended, of those that wait for no answers.
    pub(super) cursor: Option<Cursor>,
    /// How many tops it has yet to pass, by the peer's word.
    pub(super) remaining: u64,
    /// Where the peer's feed ended at the first page.
    first_end: Option<Position>,
    pub(super) page_size: usize,
    /// Whether the replica held nearly all of the last page, so that the next need not wait for lookups.
    pub(super) is_quiet: bool,
    /// Whether others had named most of it.
    pub(super) trails: bool,
    /// Whether the peer left out so much that the page was not even half full.
    skips: bool,
    /// Whether many of its hints have lately come to nothing.
    is_vain: bool,
    /// The tops that pages have named, and those that lookups have shown, since the listing leaves these out. Most will
    /// soon be stored and need no hint, so they wait here for their lookups, and later cursors wait behind them.
    steps: VecDeque<Step>,
    /// How many of them are from pages.
    waiting: usize,
}

/// Makes a hint of each of these tops that the replica lacks. Returns how many those are.
fn hint(
    cx: Context,
    pass: &mut Pass,
    member: usize,
    entries: &Entries,
    most_hints: usize,
) -> usize {
    let Entries { bound, tops, .. } = entries;
    // A listing that sheds a hint goes back to that page, so it would never end if the page could not fit.
    let has_room = most_hints == cx.view.settings.hints && pass.session(member).hints.len() == 0;
    let most_hints = if has_room { most_hints.max(tops.len()) } else { most_hints };
    let mut news = 0;
    for tops in tops.chunks(PREFETCHED) {
        let tops = pass.books().unless_stored(cx.host, tops);
        pass.prefetch(tops.iter().map(|it| it.0));
        pass.session(member).hints.prefetch(tops.iter().map(|it| it.0));
        for (id, fingerprint) in tops {
            let top = (id, Rank { ballot: *bound, fingerprint });
            news += usize::from(pass.listed(cx, member, top, most_hints));
        }
    }
    news
}

fn smallest_page(settings: &Settings) -> usize {
    settings.page.div_ceil(8)
}

/// Two of them, and the answers to the lookups that are under way, fit in half of the hints.
fn largest_page(settings: &Settings) -> usize {
    (settings.hints / 8).clamp(settings.page, MAX_PAGE.min(8 * settings.page))
}

impl Listing {
    /// Begins one of the namespaces that are due.
    pub(super) fn begin(
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        needed_by: Micros,
    ) -> Self {
        let mut names = namespaces.unlisted(cx, member, needed_by);
        // Those that a replay may serve go first, by themselves.
        let next_receipt = |it: &Namespace| namespaces.get(it)?.session(member).next_receipt();
        let receipts = names.iter().filter_map(next_receipt).max();
        names.retain(|it| receipts.is_none() || next_receipt(it) == receipts);
        names.truncate(MAX_NAMESPACES);
        let begin = |&namespace: &Namespace| {
            let pass = namespaces.get_mut(&namespace).expect("it was just named");
            let from = pass.session_mut(member).begin_listing();
            Wanted { namespace, least: pass.least_wanted(cx.view), from, receipts }
        };
        Self {
            wanted: names.iter().map(begin).collect(),
            is_unasked: true,
            cursor: None,
            remaining: 0,
            first_end: None,
            page_size: smallest_page(&cx.view.settings),
            is_quiet: false,
            trails: false,
            skips: false,
            is_vain: false,
            steps: VecDeque::new(),
            waiting: 0,
        }
    }

    /// What its next request must ask the peer to list.
    pub(super) fn take_request(&mut self) -> Vec<Wanted> {
        if std::mem::take(&mut self.is_unasked) { self.wanted.clone() } else { Vec::new() }
    }

    /// Whether it is ahead of the other peers' listings, or names other keys.
    pub(super) fn leads(&self, settings: &Settings) -> bool {
        self.page_size > smallest_page(settings)
    }

    /// Whether its pages go ahead of lookups.
    pub(super) fn hurries(&self, settings: &Settings) -> bool {
        self.leads(settings) || self.skips
    }

    /// How many of its pages may be in flight.
    pub(super) fn depth(&self, settings: &Settings) -> usize {
        if self.page_size > settings.page || self.skips { 2 } else { 1 }
    }

    pub(super) fn hear(&mut self, lookup: u64, tops: Arc<Tops>) {
        self.steps.push_back(Step::Answers(lookup, tops));
    }

    /// Turns steps into hints, up to the first that waits for a lookup.
    pub(super) fn take_steps(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        lookups: &Lookups,
    ) {
        let is_due = |namespaces: &Namespaces, step: &mut Step| match step {
            Step::Answers(lookup, _) => !lookups.contains(*lookup),
            Step::Entries(Entries { namespace, tops, .. }, ended) => {
                let pass = namespaces.get(namespace);
                let is_over = |id| pass.is_none_or(|pass| !pass.is_looking_ahead(id));
                *ended += tops[*ended..].iter().take_while(|it| is_over(&it.0)).count();
                *ended == tops.len()
            }
            Step::Cursor(_) => true,
        };
        self.take_while(cx, namespaces, member, is_due);
    }

    fn take_while(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        is_due: impl Fn(&Namespaces, &mut Step) -> bool,
    ) {
        let most_hints = namespaces.most_hints(cx.view, member);
        while let is_crowded = self.steps.len() > MOST_STEPS
            && let Some(step) = self.steps.pop_front_if(|it| is_crowded || is_due(namespaces, it))
        {
            match step {
                Step::Cursor(cursor) => self.cursor = Some(cursor),
                Step::Entries(entries, _) => {
                    self.waiting -= entries.tops.len();
                    let Some(pass) = namespaces.get_mut(&entries.namespace) else { continue };
                    hint(cx, pass, member, &entries, most_hints);
                }
                Step::Answers(_, tops) => {
                    let Some(pass) = namespaces.get_mut(&tops.namespace()) else { continue };
                    tops.unstored()
                        .for_each(|shown| _ = pass.listed(cx, member, shown, most_hints));
                }
            }
        }
    }

    /// Takes in a page's entries. Returns how long the listing must rest.
    pub(super) fn read(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        page: &Page,
    ) -> Micros {
        let (settings, most_hints) = (&cx.view.settings, namespaces.most_hints(cx.view, member));
        let (mut listed, mut lacked, mut repeated, mut in_vain, mut all_vain) = (0, 0, 0, 0, 0);
        for &Entries { namespace, bound, ref tops } in &page.entries {
            let Some(pass) = namespaces.get_mut(&namespace) else { continue };
            let unsettled = pass.unsettled_keys();
            let [mut later, mut now] =
                [(); 2].map(|()| Entries { namespace, bound, tops: Vec::new() });
            for tops in tops.chunks(PREFETCHED) {
                let tops = pass.books().unless_stored(cx.host, tops);
                pass.prefetch(tops.iter().map(|it| it.0));
                for (id, fingerprint) in tops {
                    let top = (id, Rank { ballot: bound, fingerprint });
                    let may_wait = !self.is_vain && pass.look_ahead(cx, member, top);
                    if may_wait { &mut later } else { &mut now }.tops.push((id, fingerprint));
                }
            }
            let news = later.tops.len() + hint(cx, pass, member, &now, most_hints);
            self.waiting += later.tops.len();
            self.steps.extend((!later.tops.is_empty()).then_some(Step::Entries(later, 0)));
            (listed, lacked) = (listed + tops.len(), lacked + news);
            repeated += news.saturating_sub(pass.unsettled_keys() - unsettled);
            // A liar can list for ever, and each key costs every member a lookup. But a merge may need this
            // peer, whose tops may just be old.
            let haste = if pass.books().is_merging() { MERGE_HASTE } else { 1 };
            let vain = pass.session_mut(member).take_vain_hints();
            (all_vain, in_vain) = (all_vain + vain, in_vain + vain / haste);
        }
        // A peer that has hidden the listing's end has none left, and would give empty pages for ever.
        self.is_unasked |= page.cursor.is_none() && !page.has_more && !page.is_replay;
        self.steps.extend(page.cursor.map(Step::Cursor));
        let is_due = page.ends_listing
            || namespaces.is_congested(member)
            || self.waiting + namespaces.hints(member) > settings.hints / 2;
        self.take_while(cx, namespaces, member, |_, it| is_due || matches!(it, Step::Cursor(_)));
        for Entries { namespace, .. } in &page.entries {
            if let Some(pass) = namespaces.get_mut(namespace) {
                pass.session_mut(member).reach(self.cursor);
            }
        }
        // Past the first end it must gain on live writes, whatever that costs.
        let mut is_in_tail = false;
        if let Some(Cursor { position, .. }) = page.cursor {
            is_in_tail =
                position >= *self.first_end.get_or_insert(position.saturating_add(page.remaining));
            self.remaining = page.remaining;
        }
        self.is_vain = 16 * all_vain > listed;
        self.skips = 2 * listed < self.page_size;
        self.trails = !self.skips && !is_in_tail && 2 * repeated > listed;
        self.is_quiet = 16 * lacked <= listed || self.skips && lacked == repeated;
        self.page_size = largest_page(settings).min(match () {
            _ if self.trails => smallest_page(settings),
            _ if self.skips => self.page_size,
            _ if self.is_quiet || is_in_tail => MAX_PAGE,
            _ => 4 * self.page_size,
        });
        REST_PER_VAIN_HINT * in_vain as Micros
    }

    pub(super) fn end(
        self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        (is_fenced, is_replay): (bool, bool),
    ) -> Vec<Namespace> {
        for Wanted { namespace, .. } in &self.wanted {
            if let Some(session) = namespaces.get_mut(namespace).map(|it| it.session_mut(member)) {
                session.reach(self.cursor);
                session.end_listing(is_fenced, cx.now + cx.view.settings.period);
                if is_replay {
                    session.begin_replay();
                }
            }
        }
        self.wanted.iter().map(|it| it.namespace).collect()
    }
}
