//! The follower's side of sessions: what each peer is asked next, and where its reply goes.
//!
//! Whom it asks, and when, can only make a pass slow. What it must get right is that no page's minimum ballot
//! counts before its receipts do, and that nothing counts from a peer in another epoch or incarnation.

mod peer;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};

use peer::{Asked, Peer, Stage};

use super::api::Output;
use super::check::{CheckedReply, Unchecked, signatures_in};
use super::lookup::{Heard, Lookup};
use super::namespaces::Namespaces;
use super::pace::{self, Novelty, Pace};
use super::source::Session;
use super::view::{Context, View};
use crate::crypto::Digest;
use crate::formats::batch::Held;
use crate::formats::pass::{Body, MAX_ASKED, MAX_PAGE, MAX_REPORTS, Reply, Report, Request};
use crate::map::NodeId;
use crate::offence::Offence;
use crate::record::{Key, Namespace};
use crate::storage::Damaged;
use crate::time::{Micros, SECOND};

/// How many lookups are under way at once.
const LOOKUPS: usize = 8;
/// The part of its time that a replica which serves clients spends on lookups is one in this.
const SHARE: Micros = 4;
/// How long a peer that has lied is asked nothing, and one that was slow is the last to be asked for writes.
const PENALTY: Micros = 10 * SECOND;
/// How long a peer rests for each signature in its reports.
const REST_PER_SIGNATURE: Micros = 100;

pub(super) struct Follower {
    peers: BTreeMap<NodeId, Peer>,
    lookups: BTreeMap<u64, Lookup>,
    /// Numbers lookups and checks.
    serial: u64,
    /// The bytes of fetched writes that are staged, and of those in the commit in flight.
    unlanded: (usize, usize),
    /// When a peer that was idle at the last poll may have something to be asked.
    wake: Micros,
    novelty: Novelty,
    pub(super) pace: Pace,
}

impl Follower {
    pub(super) fn new() -> Self {
        let (peers, lookups) = Default::default();
        Self {
            peers,
            lookups,
            serial: 0,
            unlanded: (0, 0),
            wake: 0,
            novelty: Novelty::default(),
            pace: Pace::new(SHARE),
        }
    }

    pub(super) fn connected(&mut self, view: &View, namespaces: &mut Namespaces, node: NodeId) {
        self.close(view, namespaces, node, 0);
        self.peers.insert(node, Peer::default());
    }

    pub(super) fn disconnected(&mut self, view: &View, namespaces: &mut Namespaces, node: NodeId) {
        self.close(view, namespaces, node, 0);
        self.peers.remove(&node);
    }

    /// Forgets a session, and opens another at `ready_at`.
    fn close(&mut self, view: &View, namespaces: &mut Namespaces, node: NodeId, ready_at: Micros) {
        self.wake = 0;
        let Some(peer) = self.peers.get_mut(&node) else { return };
        let was_open = peer.is_open;
        peer.close(ready_at);
        if let Some(member) = view.member(node).filter(|_| was_open) {
            namespaces.for_each(|pass| *pass.session_mut(member) = Session::new(view.seed));
            self.lookups.values_mut().for_each(|lookup| lookup.unclaim(member));
        }
    }

    /// Forgets every session and lookup. Every pass must start over too.
    pub(super) fn start_over(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.close(0));
        (self.lookups, self.wake) = (BTreeMap::new(), 0);
    }

    pub(super) fn supersede(&mut self, view: &View, namespaces: &mut Namespaces, member: usize) {
        self.close(view, namespaces, view.node_of(member), 0);
        self.lookups.values_mut().for_each(|lookup| lookup.supersede(member));
    }

    pub(super) fn opened(&mut self, namespace: Namespace, is_merging: bool) {
        for peer in self.peers.values_mut() {
            peer.again.insert(namespace);
            if is_merging {
                (peer.pull_at, self.wake) = (0, 0);
            }
        }
    }

    pub(super) fn removed(&mut self, namespace: &Namespace) {
        self.lookups.retain(|_, lookup| lookup.namespace() != *namespace);
        self.peers.values_mut().for_each(|peer| _ = peer.again.remove(namespace));
    }

    pub(super) fn begin_commit(&mut self) {
        self.unlanded = (0, self.unlanded.0);
    }

    pub(super) fn landed(&mut self) {
        (self.unlanded.1, self.wake) = (0, 0);
    }

    /// About how many keys a connected peer has yet to show.
    pub(super) fn lag(&self, node: NodeId) -> Option<u64> {
        let peer = self.peers.get(&node)?;
        let is_unfinished = peer.pull_at == 0 || !peer.listing.is_empty();
        let unlisted = if is_unfinished { peer.remaining.max(1) } else { 0 };
        Some(unlisted.saturating_add(peer.missing.0.len() as u64))
    }

    pub(super) fn receiving(&mut self, now: Micros, node: NodeId) {
        if let Some(Peer { stage: Stage::Asked(Asked::Fetch(serial, ..)), .. }) =
            self.peers.get(&node)
        {
            self.lookups.entry(*serial).and_modify(|lookup| lookup.receiving(now));
        }
    }

    /// Holds a reply until the next poll.
    pub(super) fn reply(&mut self, node: NodeId, reply: Reply) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.stage = match take(&mut peer.stage) {
            Stage::Asked(Asked::Void) => Stage::Idle,
            Stage::Asked(asked) => Stage::Parked(asked, Box::new(reply)),
            unasked => unasked,
        };
        self.wake = 0;
    }

    /// Takes the replies that can be read now. Each needs its signatures checked, and then goes to
    /// [`Follower::checked`] with its serial number.
    pub(super) fn take_replies(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
    ) -> Vec<(NodeId, u64, Unchecked)> {
        let is_parked = |(_, peer): &(&NodeId, &Peer)| matches!(peer.stage, Stage::Parked(..));
        let parked = Vec::from_iter(self.peers.iter().filter(is_parked).map(|(node, _)| *node));
        parked.into_iter().filter_map(|node| self.take_reply(cx, namespaces, node)).collect()
    }

    fn take_reply(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        node: NodeId,
    ) -> Option<(NodeId, u64, Unchecked)> {
        let (view, member, peer) = (cx.view, cx.view.member(node)?, self.peers.get_mut(&node)?);
        let Stage::Parked(asked, mut reply) = take(&mut peer.stage) else { return None };
        let (shown, known) = (view.numbers_in(&reply.incarnations), view.numbers());
        // The fence: a peer that lacks the replica's incarnation may yet count a vote that it has lost.
        let is_latest = |member: usize| shown[member] >= known[member];
        if reply.epoch != view.group().epoch
            || !is_latest(member)
            || !view.me().is_none_or(is_latest)
        {
            self.close(view, namespaces, node, cx.now + view.settings.period);
            return None;
        }
        if shown.iter().zip(&known).any(|(shown, known)| shown > known) {
            peer.stage = Stage::Parked(asked, reply);
            return None;
        }
        reply.reports.truncate(MAX_REPORTS + 1);
        let group = view.group();
        let mut scopes = Vec::new();
        for Report { namespace, evidence, .. } in &mut reply.reports {
            let books = namespaces.get(namespace).map(|pass| pass.books());
            evidence.endorsement.take_if(|_| books.is_none());
            evidence.ceiling.take_if(|it| books.is_none_or(|books| !books.is_news(&it.body)));
            for certificate in &mut evidence.certificates {
                let mut all = std::iter::once(&group.scope).chain(&group.other_scopes);
                let wanted = certificate
                    .as_ref()
                    .filter(|it| books.is_some_and(|own| own.wants(it).contains(&true)));
                match wanted.and_then(|it| all.find(|scope| Some(scope.digest()) == it.scope())) {
                    Some(scope) => scopes.extend((!scopes.contains(scope)).then(|| scope.clone())),
                    None => *certificate = None,
                }
            }
        }
        peer.ready_at = cx.now + REST_PER_SIGNATURE * signatures_in(&reply.reports) as Micros;
        let (keys, roots) = match &asked {
            Asked::Fetch(_, namespace, keys) => (
                keys.iter().map(|&(_, id)| Key { namespace: *namespace, id }).collect(),
                Vec::new(),
            ),
            Asked::Batches(roots) => (Vec::new(), roots.clone()),
            _ => Default::default(),
        };
        self.serial += 1;
        peer.stage = Stage::Checking(asked, self.serial);
        let sender = group.scope.members[member].1;
        Some((node, self.serial, Unchecked { reply: *reply, sender, scopes, keys, roots }))
    }

    pub(super) fn checked(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        (node, serial): (NodeId, u64),
        reply: Result<CheckedReply, Offence>,
    ) -> Result<(), Offence> {
        let (Some(peer), Some(member)) = (self.peers.get_mut(&node), cx.view.member(node)) else {
            return Ok(());
        };
        if !matches!(peer.stage, Stage::Checking(_, awaited) if awaited == serial) {
            return Ok(());
        }
        let Stage::Checking(asked, _) = take(&mut peer.stage) else {
            unreachable!("it was just matched")
        };
        self.wake = 0;
        let read = reply.and_then(|reply| {
            self.read(cx, namespaces, member, asked, reply).ok_or(Offence::UnfitReply)
        });
        read.inspect_err(|_| self.close(cx.view, namespaces, node, cx.now + PENALTY))
    }

    /// Returns `None` if the reply does not fit its request.
    fn read(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        asked: Asked,
        CheckedReply { incarnations, reports, body, .. }: CheckedReply,
    ) -> Option<()> {
        let (view, node) = (cx.view, cx.view.node_of(member));
        let is_fenced = view.numbers_in(&incarnations) == view.numbers();
        let peer = self.peers.get_mut(&node)?;
        match (asked, body) {
            (_, Body::Closed) => self.close(view, namespaces, node, cx.now + view.settings.period),
            (Asked::Page { has_entries }, Body::Page(page)) => {
                let entries: usize = page.entries.iter().map(|it| it.tops.len() + 1).sum();
                let is_fit = page.receipts.len().max(entries) <= MAX_PAGE
                    && reports.len() <= MAX_REPORTS
                    && (has_entries || entries == 0 && !page.ends_listing);
                is_fit.then_some(())?;
                self.pace.spend(cx.now, pace::of_probes(entries));
                peer.read_page(
                    cx,
                    namespaces,
                    member,
                    (reports, page),
                    is_fenced,
                    &mut self.novelty,
                );
            }
            (Asked::Lookup(serial, question), Body::Answers(runs, accepted_in)) => {
                let [report] = <[Report; 1]>::try_from(reports).ok()?;
                let stance = (report.namespace == question.namespace).then_some(report.stance)?;
                let tops = question.read(runs, stance.bounds.ceiling)?;
                let most_hints = namespaces.most_hints(view, member);
                let Some(pass) = namespaces.get_mut(&question.namespace) else { return Some(()) };
                pass.hear(cx, member, report, false);
                // The listing leaves out what a lookup has shown.
                for (id, (top, _)) in question.ids.iter().zip(&tops) {
                    pass.listed(cx, member, (*id, *top), most_hints);
                }
                if let Some(lookup) = self.lookups.get_mut(&serial) {
                    let accepted_in = view.numbers_of_group(&accepted_in);
                    lookup.hear(cx.now, Heard { member, stance, is_fenced, tops, accepted_in });
                }
            }
            (Asked::Fetch(serial, _, keys), Body::Writes(writes)) if !writes.is_empty() => {
                self.read_writes(cx, member, serial, keys.into_iter().map(|it| it.0).zip(writes));
            }
            (Asked::Batches(roots), Body::Batches(batches)) if !batches.is_empty() => {
                peer.read_batches(cx, namespaces, member, roots.into_iter().zip(batches));
            }
            _ => return None,
        }
        Some(())
    }

    fn read_writes(
        &mut self,
        cx: Context,
        member: usize,
        serial: u64,
        writes: impl Iterator<Item = (usize, Option<Held>)>,
    ) {
        let Some(lookup) = self.lookups.get_mut(&serial) else { return };
        for (index, write) in writes {
            let length = write.as_ref().map_or(0, |write| write.ciphertext().len());
            self.unlanded.0 += crate::storage::size(length) as usize;
            self.pace.spend(cx.now, pace::of_write(length));
            lookup.fetched(cx.now, member, index, write);
        }
        lookup.unclaim(member);
    }

    /// Judges the lookups that have news, and begins others.
    pub(super) fn poll_lookups(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        out: &mut Vec<Output>,
    ) -> Result<(), Damaged> {
        for lookup in self.lookups.values_mut() {
            if lookup.next_wake() <= cx.now && self.pace.ready() <= cx.now {
                let pass = namespaces.get_mut(&lookup.namespace()).expect("its namespace is open");
                self.pace.spend(cx.now, lookup.poll(cx, pass, out)?);
                self.wake = 0;
            }
        }
        self.lookups.retain(|_, lookup| !lookup.is_over());
        while self.lookups.len() < LOOKUPS && self.pace.ready() <= cx.now {
            let Some(namespace) = namespaces.take_turn(cx.now) else { break };
            let pass = namespaces.get_mut(&namespace).expect("its namespace is open");
            self.serial += 1;
            self.lookups.extend(Lookup::begin(cx, pass).map(|lookup| (self.serial, lookup)));
            self.wake = 0;
        }
        Ok(())
    }

    /// Whether fetched writes wait for a commit, which frees their room even if none was kept.
    pub(super) fn wants_commit(&self) -> bool {
        self.unlanded.0 > 0
    }

    /// Gives each idle peer its next request.
    pub(super) fn ask(&mut self, cx: Context, namespaces: &mut Namespaces, out: &mut Vec<Output>) {
        if cx.now < self.wake {
            return;
        }
        self.wake = Micros::MAX;
        self.expire_claims(cx);
        let mut order = Vec::from_iter(self.peers.iter().map(|(node, it)| (it.listed_at.0, *node)));
        order.sort_unstable();
        for (_, node) in order {
            let Some(member) = cx.view.member(node) else { continue };
            let mut peer = self.peers.remove(&node).expect("it was just listed");
            if matches!(peer.stage, Stage::Idle) {
                peer.count_missing(cx, namespaces, member);
                let is_ready = peer.ready_at <= cx.now;
                match is_ready
                    .then(|| self.next_request(cx, namespaces, member, &mut peer))
                    .flatten()
                {
                    Some((asked, request)) => {
                        peer.stage = Stage::Asked(asked);
                        out.push(Output::Ask(node, request));
                    }
                    None => self.wake = self.wake.min(self.idle_until(cx, &peer)),
                }
            }
            self.peers.insert(node, peer);
        }
        let claims = self.lookups.values().flat_map(Lookup::claims);
        self.wake = claims.map(|(_, until)| until).fold(self.wake, Micros::min);
    }

    /// Lets others fetch what slow peers have claimed.
    fn expire_claims(&mut self, cx: Context) {
        for lookup in self.lookups.values_mut() {
            let late = lookup.claims().filter(|(_, until)| *until <= cx.now);
            for member in BTreeSet::from_iter(late.map(|(member, _)| member)) {
                lookup.unclaim(member);
                if let Some(peer) = self.peers.get_mut(&cx.view.node_of(member)) {
                    peer.distrusted_until = cx.now + PENALTY;
                }
            }
        }
    }

    fn idle_until(&self, cx: Context, peer: &Peer) -> Micros {
        let is_busy =
            !peer.missing.0.is_empty() || !peer.listing.is_empty() || !self.lookups.is_empty();
        let soon = if is_busy { cx.now + cx.view.settings.patience / 2 } else { Micros::MAX };
        let times =
            [peer.ready_at, peer.pull_at, peer.listed_at.1, self.pace.ready(), soon].into_iter();
        times.filter(|at| *at > cx.now).min().unwrap_or(Micros::MAX)
    }

    fn next_request(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        member: usize,
        peer: &mut Peer,
    ) -> Option<(Asked, Request)> {
        if !replace(&mut peer.is_open, true) {
            peer.unheard = namespaces.names().collect();
            let slots = cx.view.group().scope.slots.clone();
            return Some((Asked::Page { has_entries: false }, Request::Open(slots)));
        }
        let may_pull = peer.missing.0.is_empty();
        if let Some(roots) = self.batches_for(cx, peer) {
            return Some((Asked::Batches(roots.clone()), Request::Batches(roots)));
        }
        let has_listing = |peer: &Peer| {
            !peer.listing.is_empty() || !namespaces.unlisted(cx.now, cx.view, member).is_empty()
        };
        // A peer that always has more still gets every other turn for lookups.
        let is_due = may_pull && peer.pull_at <= cx.now;
        if is_due && !replace(&mut peer.has_pulled, true) {
            // Undecided keys and a liar's hints cause lookups without end, so a listing waits only so long.
            peer.waits_since = has_listing(peer).then(|| peer.waits_since.unwrap_or(cx.now));
            let turn = |since: Micros| peer.listed_at.1.max(since + cx.view.settings.lateness);
            let is_overdue = peer.waits_since.is_some_and(|since| turn(since) <= cx.now);
            return Some(peer.pull(cx, namespaces, member, is_overdue));
        }
        peer.has_pulled = false;
        if let Some(request) = self.lookup_for(cx, namespaces, member, peer) {
            return Some(request);
        }
        let may_list = self.may_list(cx, namespaces, peer)
            && !peer.is_congested(cx, namespaces, member)
            && has_listing(peer);
        (is_due || may_pull && may_list).then(|| peer.pull(cx, namespaces, member, may_list))
    }

    /// Missed batches that have not come from their writers, and that no other peer is about to give.
    fn batches_for(&self, cx: Context, peer: &Peer) -> Option<Vec<(Namespace, Digest)>> {
        let (receipts, since) = &peer.missing;
        let waited = cx
            .now
            .checked_sub(since + cx.view.settings.patience)
            .filter(|_| !receipts.is_empty())?;
        let mut roots = BTreeSet::from_iter(receipts.iter().map(|it| (it.namespace, it.root)));
        for other in self.peers.values().filter(|_| waited < 2 * cx.view.settings.patience) {
            if let Stage::Asked(Asked::Batches(asked))
            | Stage::Parked(Asked::Batches(asked), _)
            | Stage::Checking(Asked::Batches(asked), _) = &other.stage
            {
                roots = &roots - &asked.iter().copied().collect();
            }
        }
        Some(Vec::from_iter(roots.into_iter().take(MAX_ASKED))).filter(|roots| !roots.is_empty())
    }

    fn lookup_for(
        &mut self,
        cx: Context,
        namespaces: &Namespaces,
        member: usize,
        peer: &Peer,
    ) -> Option<(Asked, Request)> {
        if let Some(fetch) = self.fetch_for(cx, member, false) {
            return Some(fetch);
        }
        for (&serial, lookup) in &mut self.lookups {
            let is_of_use =
                namespaces.get(&lookup.namespace()).is_some_and(|it| it.would_ask(member));
            if let Some(question) = is_of_use.then(|| lookup.ask(member)).flatten() {
                return Some((Asked::Lookup(serial, question.clone()), question.request()));
            }
        }
        self.fetch_for(cx, member, peer.distrusted_until <= cx.now)
    }

    /// Unless the member `is_idle` and trusted, it gets only the fetches that have waited for some time.
    fn fetch_for(&mut self, cx: Context, member: usize, is_idle: bool) -> Option<(Asked, Request)> {
        let settings = &cx.view.settings;
        (self.unlanded.0 + self.unlanded.1 < settings.unlanded_bytes).then_some(())?;
        self.lookups.iter_mut().find_map(|(&serial, lookup)| {
            (is_idle || lookup.is_neglected(cx.now)).then_some(())?;
            let keys = lookup.claim(cx.now, member, settings.page.div_ceil(4));
            let (namespace, ids) = (lookup.namespace(), Vec::from_iter(keys.iter().map(|it| it.1)));
            (!keys.is_empty())
                .then_some((Asked::Fetch(serial, namespace, keys), Request::Fetch(namespace, ids)))
        })
    }

    /// One peer lists at a time, once all have been asked about the last page. So each key is listed about once.
    /// That saves nothing if the replica has the keys, so such listings go on side by side.
    fn may_list(&self, cx: Context, namespaces: &Namespaces, peer: &Peer) -> bool {
        let is_listing = |other: &Peer| {
            let asked = match &other.stage {
                Stage::Idle => return false,
                Stage::Asked(asked) | Stage::Parked(asked, _) | Stage::Checking(asked, _) => asked,
            };
            matches!(asked, Asked::Page { has_entries: true })
                && cx.now < other.listed_at.0 + cx.view.settings.patience
        };
        peer.listed_at.1.max(self.pace.ready()) <= cx.now
            && (self.novelty.is_low()
                || !namespaces.has_fresh_keys() && !self.peers.values().any(is_listing))
    }

    pub(super) fn next_wake(&self, namespaces: &Namespaces) -> Micros {
        let begin =
            if self.lookups.len() < LOOKUPS { namespaces.next_lookup() } else { Micros::MAX };
        let lookups = self.lookups.values().map(Lookup::next_wake).fold(begin, Micros::min);
        lookups.max(self.pace.ready()).min(self.wake)
    }
}
