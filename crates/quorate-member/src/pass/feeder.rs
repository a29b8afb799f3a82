//! The peer's side of sessions: it pages out receipts, reports and listings, and answers lookups and fetches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::{Poll, ready};

use super::api::{Output, Settings};
use super::namespace::Pass;
use super::namespaces::Namespaces;
use super::outgoing::Outgoing;
use super::pace::{DISK_WAIT, Pace, Step};
use super::ration;
use super::view::Context;
use crate::acceptor::PREFETCHED;
use quorate_protocol::crypto::{Digest, HashDomain};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::{Bounds, State};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::pass::{
    Body, Entries, MAX_ASKED, MAX_IN_FLIGHT, MAX_NAMESPACES, MAX_PAGE, MAX_REPORTS, Page, RUN,
    Receipt, Reply, Report, Request, Stance, Wanted, extra_parts, run_digest,
};
use quorate_protocol::map::{NodeId, SlotSet, slot};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::storage::writes::Entry;
use quorate_protocol::storage::{Damaged, Position};
use quorate_protocol::time::Micros;
use quorate_protocol::wire::Cursor;

/// About how many bytes the driver encodes, encrypts and sends in a microsecond. No step times that.
const SENT_PER_MICRO: u64 = 1024;
/// The most words of bits that one listing keeps. Past that it lists what it could have left out.
const MOST_SHOWN: usize = 1 << 20;
/// The most stretches of the feed that one page passes. Lookups may have shown nearly all their tops.
const STRETCHES: usize = 12;

struct Listing {
    wanted: BTreeMap<Namespace, Ballot>,
    /// Where the listing of each of those begins.
    starts: BTreeMap<Namespace, Position>,
    position: Position,
    /// A bit for each later top that a lookup has shown, 64 to a word.
    shown: BTreeMap<u64, u64>,
}

impl Listing {
    fn note_shown(&mut self, positions: &[Position]) {
        for near in positions.chunk_by(|a, b| a / 64 == b / 64) {
            if near[0] / 64 >= self.position / 64 && self.shown.len() < MOST_SHOWN {
                let word = self.shown.entry(near[0] / 64).or_default();
                near.iter().for_each(|position| *word |= 1 << (position % 64));
            }
        }
    }

    /// Those of the `entries` that it must list.
    fn select(&self, entries: &[Entry]) -> Vec<Entry> {
        let mut selected = Vec::new();
        for near in entries.chunk_by(|a, b| a.position / 64 == b.position / 64) {
            let shown = self.shown.get(&(near[0].position / 64)).copied().unwrap_or(0);
            selected.extend(near.iter().filter(|&&Entry { key, bound, position, .. }| {
                shown >> (position % 64) & 1 == 0
                    && self.wanted.get(&key.namespace).is_some_and(|least| bound >= *least)
                    && position >= self.starts[&key.namespace]
            }));
        }
        selected
    }
}

/// One follower's session.
struct Feed {
    issuer: u64,
    slots: SlotSet,
    /// The number of the next receipt that it is owed.
    next_receipt: u64,
    /// The namespaces whose reports have changed.
    unreported: BTreeSet<Namespace>,
    /// The digests of the evidence that it last sent of each.
    sent: BTreeMap<Namespace, [Digest; 4]>,
    listing: Option<Listing>,
    /// The exact ranks so far, of a lookup that waits for the disk.
    answers: Vec<Rank>,
    /// How many stretches of the feed its listing has passed, and has yet to pay for.
    stretches: usize,
}

type Served<T> = Poll<Result<T, Damaged>>;

pub(super) struct Feeder {
    feeds: BTreeMap<NodeId, Feed>,
    /// The followers take turns, and each one's requests are served in order.
    requests: VecDeque<(NodeId, VecDeque<Request>)>,
    /// Marks its cursors. Another's may be of a feed that has since been rolled back.
    issuer: u64,
    outgoing: Outgoing,
    /// Where the feed ended when the last commit landed and gave its receipts.
    receipted: Option<Cursor>,
    /// Until then, those that are left wait for the disk.
    stalled_until: Micros,
    pub(super) pace: Pace,
}

fn is_fit(request: &Request) -> bool {
    match request {
        Request::Open(_) => true,
        Request::Pull { again, list, .. } => {
            again.len() <= MAX_REPORTS && list.len() <= MAX_NAMESPACES
        }
        Request::Lookup { ids, expected, .. } => {
            ids.len() <= MAX_ASKED
                && expected.as_ref().is_none_or(|runs| runs.len() == ids.len().div_ceil(RUN))
        }
        Request::Fetch(_, ids) => (1..=MAX_ASKED).contains(&ids.len()),
        Request::Batches(roots) => (1..=MAX_ASKED).contains(&roots.len()),
    }
}

/// Receipts and reports are never held back, since other members' writes wait for them to become final.
fn is_paced(request: &Request) -> bool {
    !matches!(request, Request::Pull { again, list, entries: 0 } if again.is_empty() && list.is_empty())
}

/// What a request takes of its follower's ration, whatever the reply holds.
fn names_in(request: &Request, namespaces: &Namespaces) -> u64 {
    match request {
        Request::Open(_) => namespaces.len() as u64,
        Request::Pull { again, list, .. } => (again.len() + list.len()) as u64,
        _ => 0,
    }
}

/// What a reply takes of its follower's ration.
fn keys_in(request: &Request, body: &Body, bytes: u64) -> u64 {
    let of_writes = |count: usize| ration::of_writes(count as u64, bytes);
    match (request, body) {
        (Request::Lookup { ids, expected: Some(_), .. }, _) => ids.len() as u64,
        (Request::Lookup { ids, .. }, _) => of_writes(ids.len()),
        (_, Body::Page(page)) => {
            let repeated = if page.is_replay { page.receipts.len() } else { 0 };
            (repeated + page.entries.iter().map(|it| it.tops.len()).sum::<usize>()) as u64
        }
        (_, Body::Writes(writes)) => of_writes(writes.len()),
        (_, Body::Batches(batches)) => of_writes(batches.len()),
        _ => 0,
    }
}

impl Feeder {
    pub(super) fn new((issuer, serial): (u64, u64), settings: &Settings) -> Self {
        let ((feeds, requests, receipted), outgoing) = (Default::default(), Outgoing::new(serial));
        let pace = Pace::new(settings.repair_percent, settings.least_ration);
        Self { feeds, requests, issuer, outgoing, receipted, stalled_until: 0, pace }
    }

    pub(super) fn request(&mut self, follower: NodeId, request: Request) -> Result<(), Offence> {
        let queue = self.requests.iter_mut().find(|it| it.0 == follower).map(|it| &mut it.1);
        if !is_fit(&request) || queue.as_ref().is_some_and(|it| it.len() >= MAX_IN_FLIGHT) {
            self.left(follower);
            return Err(Offence::UnfitReply);
        }
        match queue {
            Some(queue) => queue.push_back(request),
            None => self.requests.push_back((follower, [request].into())),
        }
        self.stalled_until = 0;
        Ok(())
    }

    pub(super) fn left(&mut self, follower: NodeId) {
        self.feeds.remove(&follower);
        self.requests.retain(|(other, _)| *other != follower);
    }

    /// Every follower must begin again, with a listing. The replica may store writes that it gives no receipts for.
    pub(super) fn close_all(&mut self) {
        self.outgoing.break_off();
        self.feeds.clear();
    }

    /// A follower that is too far behind loses its session, and lists what it has missed.
    pub(super) fn send_receipt(&mut self, now: Micros, receipt: Receipt, limit: usize) {
        self.outgoing.push(now, receipt, limit);
        self.feeds.retain(|_, feed| self.outgoing.reaches(feed.next_receipt));
    }

    pub(super) fn forget_receipts(&mut self, now: Micros) {
        let unsent = self.feeds.values().map(|feed| feed.next_receipt).min();
        self.outgoing.forget(now, unsent.unwrap_or(u64::MAX));
    }

    /// It has been given the receipts of all that is stored before this place.
    pub(super) fn note_receipted(&mut self, position: Position) {
        self.receipted = Some(Cursor { issuer: self.issuer, position });
    }

    pub(super) fn report(&mut self, namespace: Namespace) {
        for feed in self.feeds.values_mut() {
            feed.unreported.insert(namespace);
        }
    }

    pub(super) fn report_all(&mut self) {
        self.feeds.values_mut().for_each(|feed| feed.unreported.extend(feed.sent.keys()));
    }

    /// When a follower's request may be served.
    fn due(&self, follower: NodeId, request: &Request) -> Micros {
        if is_paced(request) {
            self.pace.ready().max(self.pace.rationed_until(follower))
        } else {
            0
        }
    }

    pub(super) fn next_wake(&self) -> Micros {
        let due = self.requests.iter().map(|(follower, queue)| self.due(*follower, &queue[0]));
        due.min().unwrap_or(Micros::MAX).max(self.stalled_until)
    }

    pub(super) fn poll(
        &mut self,
        cx: Context,
        namespaces: &Namespaces,
        out: &mut Vec<Output>,
    ) -> Result<(), Damaged> {
        let mut served = VecDeque::new();
        for (follower, mut queue) in std::mem::take(&mut self.requests) {
            if self.due(follower, &queue[0]) <= cx.now {
                self.pace.charge(cx.now, follower, names_in(&queue[0], namespaces));
                let reply = self.serve(cx, namespaces, follower, &mut queue[0])?;
                if let Poll::Ready((reports, body)) = reply {
                    let (epoch, incarnations) = (cx.view.group().epoch, cx.view.shown());
                    out.push(Output::Answer(
                        follower,
                        Reply { epoch, incarnations, reports, body },
                    ));
                    queue.pop_front();
                    served.extend((!queue.is_empty()).then_some((follower, queue)));
                    continue;
                }
                self.stalled_until = cx.now + DISK_WAIT;
            }
            self.requests.push_back((follower, queue));
        }
        self.requests.append(&mut served);
        Ok(())
    }

    fn serve(
        &mut self,
        cx: Context,
        namespaces: &Namespaces,
        follower: NodeId,
        request: &mut Request,
    ) -> Served<(Vec<Report>, Body)> {
        if let Request::Open(slots) = request {
            self.feeds.remove(&follower);
            // A newcomer stands for the members that have left, so no merge may count it before it has theirs.
            if cx.view.me().is_some() && cx.view.group().scope.slots.covers(slots) {
                let feed = Feed::new(self.issuer, slots.clone(), self.outgoing.end(), namespaces);
                self.feeds.insert(follower, feed);
            }
        }
        // A follower can name namespaces without end.
        let most = 2 * (namespaces.len() + MAX_NAMESPACES);
        self.feeds.retain(|_, feed| feed.sent.len() + feed.unreported.len() <= most);
        let closed = Poll::Ready(Ok((Vec::new(), Body::Closed)));
        let Some(feed) = self.feeds.get_mut(&follower) else { return closed };
        let (step, receipts) = (self.pace.begin(cx), (&self.outgoing, self.receipted));
        let served = match request {
            Request::Open(_) => feed.page(cx, namespaces, receipts, 0, &step),
            Request::Pull { again, list, entries } => {
                let is_replay = *entries > 0 && feed.rewind(cx, &self.outgoing, list);
                feed.begin(std::mem::take(again), std::mem::take(list));
                let mut served = feed.page(
                    cx,
                    namespaces,
                    receipts,
                    if is_replay { 0 } else { *entries as usize },
                    &step,
                );
                if let Poll::Ready(Ok((_, Body::Page(page)))) = &mut served
                    && is_replay
                    && !page.has_more
                {
                    (page.is_replay, page.ends_listing, feed.listing) = (true, true, None);
                }
                served
            }
            Request::Lookup { namespace, ids, expected, is_for_old_group } => {
                match namespaces.get(namespace) {
                    Some(pass) if feed.wants(ids) => {
                        feed.look_up(cx, pass, ids, expected.as_deref(), *is_for_old_group, &step)
                    }
                    None if feed.wants(ids) => {
                        let body = Body::absent(ids.len());
                        Poll::Ready(Ok((vec![feed.report(unopened(cx, *namespace))], body)))
                    }
                    _ => closed,
                }
            }
            Request::Fetch(namespace, ids) if feed.wants(ids) => fetch(cx, *namespace, ids),
            Request::Fetch(..) => closed,
            Request::Batches(roots) => Poll::Ready(Ok(batches(cx, namespaces, roots))),
        };
        let mut effort = step.elapsed(cx);
        if let Poll::Ready(Ok((reports, body))) = &served {
            // What writes share is sent once, and still takes time for each.
            let bytes = match body {
                Body::Writes(writes) => borsh::object_length(writes),
                other => borsh::object_length(other),
            };
            let bytes = bytes.unwrap_or(0) as u64;
            let keys = reports.len() as u64 + keys_in(request, body, bytes) + feed.take_passed(cx);
            self.pace.charge(cx.now, follower, keys);
            effort += bytes / SENT_PER_MICRO;
        }
        self.pace.spend(cx.now, effort);
        served
    }
}

/// The most in one page.
fn most_receipts(cx: Context) -> usize {
    MAX_PAGE.min(4 * cx.view.settings.page)
}

impl Feed {
    fn new(issuer: u64, slots: SlotSet, next_receipt: u64, namespaces: &Namespaces) -> Self {
        let (sent, answers) = Default::default();
        let unreported = namespaces.names().collect();
        Self { issuer, slots, next_receipt, unreported, sent, listing: None, answers, stretches: 0 }
    }

    /// What the tops that its listing has looked at count for. Leaving one out is several times cheaper than naming it.
    fn take_passed(&mut self, cx: Context) -> u64 {
        (std::mem::take(&mut self.stretches) * cx.view.settings.page.div_ceil(8)) as u64
    }

    fn wants(&self, ids: &[Id]) -> bool {
        ids.iter().all(|id| self.slots.contains(slot(id)))
    }

    /// Goes back to the receipts that all of a listing's namespaces ask for, if one page can hold those.
    fn rewind(&mut self, cx: Context, outgoing: &Outgoing, list: &[Wanted]) -> bool {
        let asked = |it: &Wanted| {
            let number = it.from.filter(|from| from.issuer == self.issuer).and(it.receipts);
            number.filter(|number| outgoing.reaches(*number))
        };
        let first = list.iter().map(asked).min().flatten().map(|it| it.min(self.next_receipt));
        let first = first.filter(|it| outgoing.from(*it).len() <= most_receipts(cx));
        first.inspect(|first| self.next_receipt = *first).is_some()
    }

    fn begin(&mut self, again: Vec<Namespace>, list: Vec<Wanted>) {
        for namespace in again {
            self.unreported.insert(namespace);
            self.sent.remove(&namespace);
        }
        let start = |it: &Wanted| {
            it.from.filter(|from| from.issuer == self.issuer).map_or(0, |from| from.position)
        };
        if let Some(position) = list.iter().map(start).min() {
            self.listing = Some(Listing {
                wanted: list.iter().map(|it| (it.namespace, it.least)).collect(),
                starts: list.iter().map(|it| (it.namespace, start(it))).collect(),
                position,
                shown: BTreeMap::new(),
            });
        }
    }

    /// Leaves out the evidence that the session has carried.
    fn report(&mut self, mut report: Report) -> Report {
        fn digest(evidence: &impl borsh::BorshSerialize) -> Digest {
            Digest::of(HashDomain::Facts, evidence)
        }
        let evidence = &mut report.evidence;
        let new = [
            digest(&evidence.ceiling),
            digest(&evidence.certificates),
            digest(&evidence.endorsement),
            digest(&evidence.head_starts),
        ];
        if let Some(old) = self.sent.insert(report.namespace, new) {
            evidence.ceiling.take_if(|_| old[0] == new[0]);
            evidence.certificates.0.retain(|_| old[1] != new[1]);
            evidence.endorsement.take_if(|_| old[2] == new[2]);
            evidence.head_starts.take_if(|_| old[3] == new[3]);
        }
        report
    }

    /// A minimum ballot must follow all earlier receipts, and a listing's end all reports.
    fn page(
        &mut self,
        cx: Context,
        namespaces: &Namespaces,
        (outgoing, receipted): (&Outgoing, Option<Cursor>),
        entries: usize,
        step: &Step,
    ) -> Served<(Vec<Report>, Body)> {
        let (owed, limit) = (outgoing.from(self.next_receipt), most_receipts(cx));
        let has_all_receipts = owed.len() <= limit;
        let ahead = |it| {
            let books = namespaces.get(it).map(Pass::books);
            books.map_or(0, |it| extra_parts(&it.durable().head_starts, it.certificates()))
        };
        let fitting = self.unreported.iter().scan(MAX_REPORTS, |room, namespace| {
            room.checked_sub(1 + ahead(namespace)).map(|left| *room = left)
        });
        let fitting = fitting.count();
        let has_more = !has_all_receipts || self.unreported.len() > fitting;
        let mut page = Page { has_more, ..Page::default() };
        if entries > 0 && !has_more {
            // Receipts go out even while the listing waits for the disk.
            let listed = self.list(cx, entries, &mut page, step)?;
            if listed.is_pending() && owed.len() == 0 {
                return Poll::Pending;
            }
        }
        for Entries { namespace, bound, .. } in &mut page.entries {
            let ceiling = namespaces.get(namespace).map(|it| it.books().acceptor.staged_ceiling());
            *bound = ceiling.map_or(*bound, |ceiling| ceiling.previous().min(*bound));
        }
        page.receipts.extend(owed.take(limit).cloned());
        self.next_receipt += page.receipts.len() as u64;
        page.receipted = receipted.filter(|_| !has_more).map(|place| (place, self.next_receipt));
        let mut reports = Vec::new();
        while has_all_receipts && reports.len() < fitting {
            let Some(namespace) = self.unreported.pop_first() else { break };
            let report = namespaces.get(&namespace).map(|pass| pass.report(cx.view));
            reports.push(self.report(report.unwrap_or_else(|| unopened(cx, namespace))));
        }
        Poll::Ready(Ok((reports, Body::Page(page))))
    }

    fn list(&mut self, cx: Context, most: usize, page: &mut Page, step: &Step) -> Served<()> {
        let Some(listing) = &mut self.listing else { return Poll::Ready(Ok(())) };
        let mut groups = BTreeMap::<Namespace, Entries>::new();
        let (limit, mut count, mut served) = (cx.view.settings.page, 0, Poll::Pending);
        'page: for _ in 0..STRETCHES {
            let found = cx.host.store().try_entries(&listing.wanted, listing.position, limit)?;
            let Poll::Ready(found) = found else { break };
            served = Poll::Ready(Ok(()));
            self.stretches += 1;
            for entry in listing.select(&found.entries) {
                if !self.slots.contains(slot(&entry.key.id)) {
                    continue;
                }
                if count == most || count + groups.len() + 2 > MAX_PAGE {
                    listing.position = entry.position;
                    break 'page;
                }
                let (Key { namespace, id }, bound) = (entry.key, entry.bound);
                let new = || Entries { namespace, bound, tops: Vec::new() };
                let group = groups.entry(namespace).or_insert_with(new);
                group.bound = group.bound.max(bound);
                group.tops.push((id, entry.fingerprint));
                count += 1;
            }
            (listing.position, page.ends_listing) = (found.next, found.is_last);
            if found.is_last || step.is_long(cx) {
                break;
            }
        }
        page.cursor = Some(Cursor { issuer: self.issuer, position: listing.position });
        listing.shown = listing.shown.split_off(&(listing.position / 64));
        page.remaining = cx.host.feed_end().saturating_sub(listing.position);
        self.listing.take_if(|_| page.ends_listing);
        page.entries = groups.into_values().collect();
        served
    }

    fn look_up(
        &mut self,
        cx: Context,
        pass: &Pass,
        ids: &[Id],
        expected: Option<&[Digest]>,
        is_for_old_group: bool,
        step: &Step,
    ) -> Served<(Vec<Report>, Body)> {
        let (books, store) = (pass.books(), cx.host.store());
        // Exact ballots are read first, so that the tops and the bounds are all of one moment.
        if expected.is_none() {
            let is_unlisted = |id: &Id| books.acceptor.latest_top(id).is_none();
            let rest = ids[self.answers.len()..].iter().filter(|id| is_unlisted(id));
            store.read_ahead(&Vec::from_iter(rest.take(4 * RUN).map(|id| books.key(*id))), 0);
            for (count, id) in (1_usize..).zip(&ids[self.answers.len()..]) {
                if count % RUN == 0 && step.is_long(cx) {
                    return Poll::Pending;
                }
                let read =
                    is_unlisted(id).then(|| Damaged::tolerate(store.try_rank(&books.key(*id))));
                let rank = ready!(read.transpose()?.flatten().unwrap_or(Poll::Ready(None)));
                self.answers.push(rank.unwrap_or(Rank::ABSENT));
            }
        }
        let exact = std::mem::take(&mut self.answers);
        let (mut tops, mut shown) = (Vec::with_capacity(ids.len()), Vec::with_capacity(ids.len()));
        for ids in ids.chunks(PREFETCHED) {
            books.acceptor.prefetch(ids.iter().copied());
            let entries = store.entries(&Vec::from_iter(ids.iter().map(|id| books.key(*id))));
            for (id, entry) in ids.iter().zip(entries) {
                let mut top = books.for_followers(*id, Entry::rank(entry));
                if is_for_old_group {
                    top = books.for_old_group(cx.view, *id, top);
                }
                let is_top = |it: Fingerprint| it == top.rank.fingerprint;
                shown.extend(entry.filter(|it| is_top(it.fingerprint)).map(|it| it.position));
                let is_same = |it: &Rank| is_top(it.fingerprint) && !it.is_absent();
                let rank = exact.get(tops.len()).copied().filter(is_same).unwrap_or(top.rank);
                tops.push((rank, top.state));
            }
        }
        if let Some(listing) = &mut self.listing
            && listing.wanted.contains_key(&books.namespace())
        {
            listing.note_shown(&shown);
        }
        let runs = tops.chunks(RUN).enumerate().map(|(index, run)| {
            let digest = || run_digest(&Vec::from_iter(run.iter().map(|it| it.0.fingerprint)));
            let is_final = run.iter().all(|(_, state)| *state == State::Final);
            let is_expected = is_final && expected.is_some_and(|runs| runs[index] == digest());
            (!is_expected).then(|| run.to_vec())
        });
        let has_accept = tops.iter().any(|(_, state)| *state == State::Accepted);
        let accepted_in = if has_accept { books.accepted_in() } else { &[] };
        let body = Body::Answers(runs.collect(), accepted_in.to_vec());
        Poll::Ready(Ok((vec![self.report(pass.report(cx.view))], body)))
    }
}

/// What it would report of a namespace if it opened that now. A follower may know of one that it never will.
fn unopened(cx: Context, namespace: Namespace) -> Report {
    let Ledger { condition, ceiling, restored, .. } = Ledger::new(cx.view.condition);
    let bounds = Bounds { ceiling, minimum: ceiling, ..Bounds::default() };
    Report {
        namespace,
        stance: Stance { condition, bounds, restored },
        evidence: Default::default(),
    }
}

fn fetch(cx: Context, namespace: Namespace, ids: &[Id]) -> Served<(Vec<Report>, Body)> {
    let keys = Vec::from_iter(ids.iter().map(|&id| Key { namespace, id }));
    let ahead = cx.host.store().read_ahead(&keys, cx.view.settings.reply_bytes as u64);
    let (mut writes, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    for (key, ahead) in keys.iter().zip(ahead) {
        let read =
            ahead.map_or_else(|| cx.host.store().try_write(key), |it| Ok(Poll::Ready(Some(it))));
        let write = match Damaged::tolerate(read)? {
            Some(Poll::Pending) if writes.is_empty() => return Poll::Pending,
            Some(Poll::Pending) => break,
            Some(Poll::Ready(write)) => write,
            None => None,
        };
        let length = write.as_ref().map_or(0, |it| it.write.ciphertext.len());
        bytes += quorate_protocol::storage::size(length);
        writes.push(write);
        if bytes >= cx.view.settings.reply_bytes as u64 {
            break;
        }
    }
    Poll::Ready(Ok((Vec::new(), Body::Writes(writes))))
}

fn batches(
    cx: Context,
    namespaces: &Namespaces,
    roots: &[(Namespace, Digest)],
) -> (Vec<Report>, Body) {
    let (mut batches, mut bytes) = (Vec::new(), 0);
    for (namespace, root) in roots {
        let batch = namespaces.get(namespace).and_then(|pass| pass.books().acceptor.batch(root));
        let weight = batch.map_or(0, |batch| batch.weight());
        // One batch fits a frame, but a large one may not fit beside others.
        if !batches.is_empty() && bytes + weight > 8 * cx.view.settings.reply_bytes {
            break;
        }
        bytes += weight;
        batches.push(batch.map(|batch| (batch.writer().key, batch.batch())));
    }
    (Vec::new(), Body::Batches(batches))
}
