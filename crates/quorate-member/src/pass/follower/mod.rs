//! The follower's side of sessions: what each peer is asked next, and where its reply goes.
//!
//! Whom it asks, and when, can only make a pass slow. What it must get right is that no page's minimum ballot
//! counts before its receipts do, and that nothing counts from a peer in another epoch or incarnation.

mod listing;
mod lookups;
mod peer;
mod pipeline;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::sync::Arc;

use lookups::Lookups;
use peer::Peer;
use pipeline::Asked;

use super::api::{Output, Settings};
use super::check::{CheckedReply, Unchecked, signatures_in};
use super::lookup::{Heard, Tops};
use super::namespaces::Namespaces;
use super::pace::Pace;
use super::view::{Context, View};
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::pass::{
    Body, MAX_ASKED, MAX_PAGE, MAX_REPORTS, Reply, Report, Request, extra_parts,
};
use quorate_protocol::map::NodeId;
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::storage::Damaged;
use quorate_protocol::time::{Micros, SECOND};

/// How many times its followers' share a replica gives its own repair.
const SHARES: u32 = 3;
/// How long a peer that has lied is asked nothing, and one that was slow is the last to be asked for writes.
const PENALTY: Micros = 10 * SECOND;
/// How long a peer rests for each signature in its reports.
const REST_PER_SIGNATURE: Micros = 100;
/// And for each head start, and each certificate beyond the usual ones, whether or not the replica has a use for it.
const REST_PER_EXTRA: Micros = 100;
/// The smallest part of the missed batches that one peer is asked for. A reply holds about as many full ones.
const FEWEST_BATCHES: usize = 8;

pub(super) struct Follower {
    peers: BTreeMap<NodeId, Box<Peer>>,
    lookups: Lookups,
    /// Numbers checks.
    serial: u64,
    /// The bytes of fetched writes that are staged, and of those in the commit in flight.
    unlanded: (usize, usize),
    /// When a peer that was idle at the last poll may have something to be asked.
    wake: Micros,
    /// Until then, writers count as being at work.
    busy_until: Micros,
    pub(super) pace: Pace,
}

impl Follower {
    pub(super) fn new(settings: &Settings) -> Self {
        let (peers, lookups) = Default::default();
        Self {
            peers,
            lookups,
            serial: 0,
            unlanded: (0, 0),
            wake: 0,
            busy_until: 0,
            pace: Pace::new(settings.repair_percent.saturating_mul(SHARES), settings.least_ration),
        }
    }

    pub(super) fn connected(&mut self, view: &View, namespaces: &mut Namespaces, node: NodeId) {
        self.close(view, namespaces, node, 0);
        self.peers.insert(node, Box::default());
    }

    pub(super) fn disconnected(&mut self, view: &View, namespaces: &mut Namespaces, node: NodeId) {
        self.close(view, namespaces, node, 0);
        self.peers.remove(&node);
    }

    /// Forgets a session, and opens another at `ready_at`.
    fn close(&mut self, view: &View, namespaces: &mut Namespaces, node: NodeId, ready_at: Micros) {
        self.wake = 0;
        let Some(peer) = self.peers.get_mut(&node) else { return };
        let (was_open, cursor) = (peer.is_open, peer.listing.as_ref().and_then(|it| it.cursor));
        peer.close(ready_at);
        if let Some(member) = view.member(node).filter(|_| was_open) {
            namespaces.for_each(|pass| {
                pass.session_mut(member).reach(cursor);
                pass.session_mut(member).close();
            });
            self.lookups.closed(member);
        }
    }

    /// Forgets every session and lookup. Every pass must start over too.
    pub(super) fn start_over(&mut self) {
        for peer in self.peers.values_mut() {
            peer.close(0);
            peer.ready_at = 0;
        }
        self.lookups.retain(|_| false);
        self.wake = 0;
    }

    /// Has one pass start over. The others only see their sessions end, which costs nothing if none is open.
    pub(super) fn restart(&mut self, view: &View, namespaces: &mut Namespaces, which: &Namespace) {
        for node in Vec::from_iter(self.peers.keys().copied()) {
            self.close(view, namespaces, node, 0);
        }
        self.lookups.retain(|other| other != *which);
        namespaces.get_mut(which).into_iter().for_each(|pass| pass.start_over(view, &[]));
    }

    pub(super) fn supersede(&mut self, view: &View, namespaces: &mut Namespaces, member: usize) {
        self.close(view, namespaces, view.node_of(member), 0);
        self.lookups.supersede(member);
    }

    pub(super) fn opened(&mut self, namespace: Namespace, is_merging: bool) {
        for peer in self.peers.values_mut() {
            peer.again.insert(namespace);
            if is_merging {
                (peer.pull_at, self.wake) = (0, 0);
            }
        }
    }

    /// Has each open session carry all its evidence again.
    pub(super) fn ask_for_evidence(&mut self, namespaces: &Namespaces) {
        let open = self.peers.values_mut().filter(|peer| peer.is_open);
        open.for_each(|peer| peer.again.extend(namespaces.names()));
    }

    pub(super) fn removed(&mut self, namespace: &Namespace) {
        self.lookups.retain(|other| other != *namespace);
        self.peers.values_mut().for_each(|peer| _ = peer.again.remove(namespace));
    }

    pub(super) fn begin_commit(&mut self) {
        self.unlanded = (0, self.unlanded.0);
    }

    /// Commits that only serve clients are many, and give no peer anything new to be asked.
    pub(super) fn landed(&mut self, has_votes: bool) {
        let awaits_batch = self.peers.values().any(|peer| !peer.missing.0.is_empty());
        if take(&mut self.unlanded.1) > 0 || !has_votes || !self.lookups.is_empty() || awaits_batch
        {
            self.wake = 0;
        }
    }

    /// About how many keys a connected peer has yet to show.
    pub(super) fn lag(&self, node: NodeId) -> Option<u64> {
        let peer = self.peers.get(&node)?;
        let unlisted =
            peer.listing.as_ref().map_or((peer.pull_at == 0).into(), |it| it.remaining.max(1));
        Some(unlisted.saturating_add((peer.missing.0.len() + peer.unchosen.0.len()) as u64))
    }

    pub(super) fn receiving(&mut self, now: Micros, node: NodeId) {
        let in_flight = self.peers.get(&node).into_iter().flat_map(|it| it.pipeline.in_flight());
        for asked in in_flight {
            if let Asked::Fetch(serial, ..) = asked {
                self.lookups.receiving(now, *serial);
            }
        }
    }

    /// Holds a reply until the next poll.
    pub(super) fn reply(&mut self, node: NodeId, reply: Reply) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.pipeline.receive(reply);
        self.wake = 0;
    }

    /// Takes the replies that can be read now. Each needs its signatures checked, and then goes to
    /// [`Follower::checked`] with its serial number.
    pub(super) fn take_replies(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
    ) -> Vec<(NodeId, u64, Unchecked)> {
        let waiting = self.peers.iter().filter(|(_, peer)| peer.pipeline.received().is_some());
        let mut replies = Vec::new();
        for node in Vec::from_iter(waiting.map(|(node, _)| *node)) {
            replies.extend(std::iter::from_fn(|| self.take_reply(cx, namespaces, node)));
        }
        replies
    }

    fn take_reply(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        node: NodeId,
    ) -> Option<(NodeId, u64, Unchecked)> {
        let (view, member, peer) = (cx.view, cx.view.member(node)?, self.peers.get_mut(&node)?);
        let reply = peer.pipeline.received()?;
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
            return None;
        }
        self.serial += 1;
        let (asked, mut reply) = peer.pipeline.begin_check(cx, self.serial)?;
        reply.reports.truncate(MAX_REPORTS + 1);
        let extras = reply.reports.iter().map(|Report { evidence, .. }| {
            extra_parts(evidence.head_starts.as_deref().unwrap_or_default(), &evidence.certificates)
        });
        let (extras, group) = (extras.sum::<usize>(), view.group());
        for Report { namespace, evidence, .. } in &mut reply.reports {
            let books = namespaces.get(namespace).map(|pass| pass.books());
            evidence.endorsement.take_if(|_| books.is_none());
            evidence.ceiling.take_if(|it| books.is_none_or(|books| !books.is_news(&it.body)));
            evidence.certificates.0.retain(|it| {
                books.is_some_and(|own| own.wants(view, it) && own.knows_group_of(view, it))
            });
        }
        peer.ready_at = peer.ready_at.max(cx.now)
            + REST_PER_EXTRA * extras as Micros
            + REST_PER_SIGNATURE * signatures_in(&reply.reports) as Micros;
        let (keys, roots) = match asked {
            Asked::Fetch(_, namespace, keys) => (
                keys.iter().map(|&(_, id)| Key { namespace: *namespace, id }).collect(),
                Vec::new(),
            ),
            Asked::Batches(roots) => (Vec::new(), roots.clone()),
            _ => Default::default(),
        };
        // Their writers or another peer may have sent them meanwhile.
        if let Body::Batches(batches) = &mut reply.body {
            for (batch, (namespace, root)) in batches.iter_mut().zip(&roots) {
                let pass = namespaces.get(namespace);
                batch.take_if(|_| pass.is_some_and(|it| it.books().acceptor.batch(root).is_some()));
            }
        }
        let sender = group.scope.members[member].1;
        Some((node, self.serial, Unchecked { reply, sender, keys, roots }))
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
        peer.pipeline.end_check(serial, reply);
        while let Some((asked, reply)) = self.peers.get_mut(&node).and_then(|it| it.pipeline.pop())
        {
            self.wake = 0;
            let is_listing = matches!(asked, Asked::Page { has_entries: true });
            let step = asked.is_repair().then(|| self.pace.begin(cx));
            let read = reply.and_then(|reply| {
                self.read(cx, namespaces, member, asked, reply).ok_or(Offence::UnfitReply)
            });
            let effort = step.map_or(0, |step| step.elapsed(cx));
            self.pace.spend(cx.now, effort);
            if let Some(peer) = self.peers.get_mut(&node).filter(|_| is_listing) {
                peer.yields_until = cx.now + self.pace.time_for(effort) * cx.view.size() as Micros;
            }
            read.inspect_err(|_| {
                // A merge may need every member at once, so it soon gives a liar another chance.
                let is_needed = namespaces.iter().any(|it| it.books().is_merging());
                let rest = if is_needed { cx.view.settings.period } else { PENALTY };
                self.close(cx.view, namespaces, node, cx.now + rest);
            })?;
        }
        Ok(())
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
                let keys = entries + reports.len() + page.receipts.len();
                self.pace.charge(cx.now, node, keys as u64);
                if !page.receipts.is_empty() {
                    self.busy_until = cx.now + view.settings.lateness;
                }
                peer.read_page(cx, namespaces, member, (reports, page), (has_entries, is_fenced));
                // A peer that has spent its ration is asked at the usual times, whatever more it says that it has.
                let usual = cx.now + view.period();
                peer.pull_at = peer.pull_at.max(self.pace.rationed_until(node).min(usual));
            }
            (Asked::Lookup(serial, question), Body::Answers(runs, accepted_in)) => {
                let [report] = <[Report; 1]>::try_from(reports).ok()?;
                let stance = (report.namespace == question.namespace).then_some(report.stance)?;
                let tops = Arc::new(Tops::new(question, runs, stance.bounds.ceiling)?);
                let Some(pass) = namespaces.get_mut(&tops.namespace()) else { return Some(()) };
                pass.hear(cx, member, report, false);
                let head_starts = pass.head_starts_of(member).clone();
                tops.surprises().for_each(|(id, top)| pass.renew_hint(member, &id, top));
                if let Some(listing) = &mut peer.listing {
                    listing.hear(serial, tops.clone());
                }
                let accepted_in = view.numbers_of_group(&accepted_in);
                let heard = Heard { member, stance, head_starts, is_fenced, tops, accepted_in };
                self.lookups.hear(cx.now, serial, heard);
            }
            (Asked::Fetch(serial, _, keys), Body::Writes(writes)) if !writes.is_empty() => {
                for write in &writes {
                    let length = write.as_ref().map_or(0, |write| write.ciphertext().len());
                    self.unlanded.0 += quorate_protocol::storage::size(length) as usize;
                }
                let writes = keys.into_iter().map(|(index, _)| index).zip(writes);
                self.lookups.fetched(cx.now, (serial, member), writes);
            }
            (Asked::Batches(roots), Body::Batches(batches)) if !batches.is_empty() => {
                peer.read_batches(cx, namespaces, member, roots.into_iter().zip(batches));
            }
            _ => return None,
        }
        Some(())
    }

    /// Judges the lookups that have news, and begins others.
    pub(super) fn poll_lookups(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        out: &mut Vec<Output>,
    ) -> Result<(), Damaged> {
        if self.lookups.poll(cx, namespaces, &mut self.pace, out)? {
            self.wake = 0;
        }
        Ok(())
    }

    /// Whether fetched writes wait for a commit, which frees their room even if none was kept.
    pub(super) fn wants_commit(&self) -> bool {
        self.unlanded.0 > 0
    }

    /// Fills each peer's pipeline. Those with the least to do come first.
    pub(super) fn ask(&mut self, cx: Context, namespaces: &mut Namespaces, out: &mut Vec<Output>) {
        if cx.now < self.wake {
            return;
        }
        self.wake = Micros::MAX;
        for member in self.lookups.expire_claims(cx.now) {
            if let Some(peer) = self.peers.get_mut(&cx.view.node_of(member)) {
                peer.distrusted_until = cx.now + PENALTY;
            }
        }
        if self.peers.values().any(|peer| peer.is_page_due(cx.now)) {
            self.peers.values_mut().for_each(|peer| peer.join_pull(cx));
        }
        let level = self.peers.iter().filter(|(_, peer)| peer.is_level(cx));
        let is_quorum_level =
            cx.view.faults().is_quorum(level.filter_map(|it| cx.view.member(*it.0)));
        let loads = self.peers.iter().map(|(node, peer)| (peer.pipeline.in_flight().len(), *node));
        for (_, node) in BTreeSet::from_iter(loads) {
            let Some(member) = cx.view.member(node) else { continue };
            let mut peer = self.peers.remove(&node).expect("it was just listed");
            peer.count_missing(cx, namespaces, member, is_quorum_level);
            if let Some(listing) = &mut peer.listing {
                listing.take_steps(cx, namespaces, member, &self.lookups);
            }
            while peer.pipeline.has_room()
                && peer.ready_at <= cx.now
                && let Some((asked, request)) = self.next_request(cx, namespaces, member, &mut peer)
            {
                peer.pipeline.send(cx.now, asked);
                out.push(Output::Ask(node, request));
            }
            self.wake = self.wake.min(peer.unchosen_until(cx, is_quorum_level));
            if peer.pipeline.has_room() {
                self.wake = self.wake.min(self.idle_until(cx, node, &peer));
            }
            self.peers.insert(node, peer);
        }
        self.wake = self.wake.min(self.lookups.next_expiry());
    }

    /// When the pace lets a peer be asked for entries.
    fn listing_ready(&self, node: NodeId, peer: &Peer) -> Micros {
        self.pace.ready().min(peer.yields_until).max(self.pace.rationed_until(node))
    }

    fn idle_until(&self, cx: Context, node: NodeId, peer: &Peer) -> Micros {
        let is_busy =
            !peer.missing.0.is_empty() || peer.listing.is_some() || !self.lookups.is_empty();
        let soon = if is_busy { cx.now + cx.view.settings.patience / 2 } else { Micros::MAX };
        let times =
            [peer.ready_at, peer.pull_at, peer.listed_at.1, self.listing_ready(node, peer), soon]
                .into_iter();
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
        if let Some(roots) = self.batches_for(cx, peer) {
            return Some((Asked::Batches(roots.clone()), Request::Batches(roots)));
        }
        let leads = |it: &Peer| it.listing.as_ref().is_some_and(|it| it.leads(&cx.view.settings));
        let has_leader = self.peers.values().any(|it| leads(it));
        let needed_by = if cx.now < self.busy_until { cx.now } else { Micros::MAX };
        let turn = peer
            .listing_turn(cx, namespaces, (member, needed_by), has_leader)
            .filter(|_| self.listing_ready(cx.view.node_of(member), peer) <= cx.now);
        let is_due = peer.is_page_due(cx.now);
        // A peer that always has more still gets every other turn for lookups.
        if (is_due || turn == Some(true)) && !replace(&mut peer.has_pulled, true) {
            return Some(peer.pull(cx, namespaces, (member, needed_by), turn == Some(true)));
        }
        peer.has_pulled = false;
        let request = self.lookup_for(cx, namespaces, member, peer);
        let is_wanted = is_due || turn.is_some();
        request.or_else(|| {
            is_wanted.then(|| peer.pull(cx, namespaces, (member, needed_by), turn.is_some()))
        })
    }

    /// A peer's part of the missed batches that have not come from their writers. The longer one has waited, the more
    /// peers may be asked for it at once.
    fn batches_for(&self, cx: Context, peer: &Peer) -> Option<Vec<(Namespace, Digest)>> {
        let ((receipts, since), patience) = (&peer.missing, cx.view.settings.patience);
        let waited = cx
            .now
            .checked_sub(since + cx.view.wait_for_batch())
            .filter(|_| !receipts.is_empty())?;
        if peer.pipeline.batches().is_some() {
            return None;
        }
        let mut askers = BTreeMap::<_, Micros>::new();
        let asked = self.peers.values().filter_map(|it| it.pipeline.batches()).flatten();
        asked.for_each(|root| *askers.entry(*root).or_default() += 1);
        let most = waited / (2 * patience);
        let roots = receipts.iter().map(|it| (it.namespace, it.root));
        let roots = roots.filter(|it| askers.insert(*it, Micros::MAX).is_none_or(|it| it <= most));
        let part = receipts.len().div_ceil(cx.view.size() / 2).clamp(FEWEST_BATCHES, MAX_ASKED);
        Some(Vec::from_iter(roots.take(part))).filter(|roots| !roots.is_empty())
    }

    fn lookup_for(
        &mut self,
        cx: Context,
        namespaces: &Namespaces,
        member: usize,
        peer: &Peer,
    ) -> Option<(Asked, Request)> {
        let settings = &cx.view.settings;
        // Each peer has its own share of the room, so one that withholds its replies takes no other's.
        let fetches = peer.pipeline.in_flight().filter(|it| matches!(it, Asked::Fetch(..)));
        let coming = fetches.count() * cx.view.size();
        let bytes = self.unlanded.0 + self.unlanded.1 + coming * settings.reply_bytes;
        self.lookups.request_for(cx, namespaces, member, |lookup| {
            bytes < settings.unlanded_bytes
                && (peer.distrusted_until <= cx.now || lookup.is_neglected(cx.now))
        })
    }

    pub(super) fn next_wake(&self, namespaces: &Namespaces) -> Micros {
        self.lookups.next_wake(namespaces).max(self.pace.ready()).min(self.wake)
    }
}
