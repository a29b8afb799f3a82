//! The follower: it counts receipts, collects hints, and raises the watermark.

use std::collections::{BTreeMap, BTreeSet};

use crate::feed::Page;
use crate::formats::*;
use crate::mutation::Mutation::*;
use crate::replica::Replica;
use crate::store::Position;
use crate::tally::Tally;

/// A peer has shown a write that may be above the replica's top.
#[derive(Clone, Copy)]
pub struct Hint {
    pub write: Write,
    /// The peer counts for no higher target.
    pub allows: Ballot,
    /// A merge must still look the key up.
    pub blocks_merge: bool,
}

/// The follower's side of a session.
#[derive(Default)]
pub struct Session {
    pub hints: BTreeMap<Key, Hint>,
    /// The peer's horizon when its listing ended.
    pub listed_under: Option<Ballot>,
    /// A hint was shed, so only a new session can count.
    pub is_spoiled: bool,
    /// It has ended, and another has yet to begin.
    pub is_closed: bool,
    /// The next session's listing begins here.
    pub cursor: Position,
    first_horizon: Option<Ballot>,
    seal: Ballot,
    endorsed: Ballot,
}

impl Session {
    /// Keeps only what the next session may use.
    pub fn close(&mut self, cx: &Context) {
        self.hints.retain(|_, _| !cx.is(ResumesWithoutHints));
        let hints = std::mem::take(&mut self.hints);
        *self = Self { hints, cursor: self.cursor, is_closed: true, ..Self::default() };
    }
}

#[derive(Default)]
pub struct Pass {
    pub sessions: BTreeMap<Member, Session>,
    /// What each member has accepted of each batch.
    votes: BTreeMap<Ballot, [Bitmap; MAX_MEMBERS]>,
    pub lookup: BTreeMap<Key, Tally>,
    /// The keys whose top or state has changed since the lookup began.
    pub changed: BTreeSet<Key>,
    /// What a comparison has still to look up. It stands for a position in the log.
    pub unchecked: BTreeSet<Key>,
    /// Every other record was current through this ballot when it was stored or checked.
    checked_through: Ballot,
}

impl Pass {
    pub fn note_checked(&mut self, key: Key, top: Top, current_through: Ballot) {
        self.unchecked.remove(&key);
        if let Some(write) = top {
            self.checked_through = self.checked_through.min(current_through.max(write.ballot));
        }
    }
}

impl Replica {
    pub fn hear(&mut self, from: Standing, cx: &Context) {
        self.learn_incarnations(from.known, cx);
        self.learn_horizon(from.horizon);
        self.disk.ceiling = self.disk.ceiling.max(from.ceiling);
        if !self.is_voting() {
            self.seal_at(self.disk.ceiling);
        }
    }

    pub fn learn_incarnations(&mut self, known: Incarnations, cx: &Context) {
        for (member, incarnation) in known.into_iter().enumerate() {
            if incarnation > self.disk.known[member] {
                self.disk.known[member] = incarnation;
                self.pass.sessions.remove(&member);
                if !cx.is(StaleReceipts) {
                    self.pass.votes.values_mut().for_each(|votes| votes[member] = 0);
                }
            }
        }
    }

    pub fn count_receipt(&mut self, member: Member, receipt: Receipt, cx: &Context) {
        let votes = self.pass.votes.entry(receipt.batch).or_default();
        votes[member] |=
            if cx.is(NoBitmap) && member != self.member { Bitmap::MAX } else { receipt.accepted };
        // Element i has the writes that at least i members accepted.
        let mut reached = [0; MAX_MEMBERS + 1];
        reached[0] = Bitmap::MAX;
        for bits in *votes {
            (0..MAX_MEMBERS).rev().for_each(|count| reached[count + 1] |= reached[count] & bits);
        }
        for write in
            cx.writes(receipt.batch, reached[cx.quorum() - usize::from(cx.is(FewReceipts))])
        {
            self.make_final(write, cx);
        }
    }

    /// A signed vote is as good as its member's receipt.
    pub fn read_vote(&mut self, from: Standing, receipt: Receipt, cx: &mut Context) {
        cx.meter.bytes += size::VOTE;
        self.learn_incarnations(from.known, cx);
        if from.known[from.member] == self.disk.known[from.member] || cx.is(StaleReceipts) {
            self.count_receipt(from.member, receipt, cx);
        }
    }

    /// `can_fetch` says whether the peer gives a write's value when it is asked.
    pub fn read_page(&mut self, page: Page, can_fetch: impl Fn(Write) -> bool, cx: &mut Context) {
        let peer = page.from.member;
        self.hear(page.from, cx);
        cx.meter.bytes += size::PAGE + page.listed.len() * size::ENTRY;
        cx.meter.probes += page.listed.len();
        for receipt in page.receipts {
            self.read_receipt(peer, receipt, &can_fetch, cx);
        }
        for write in page.listed {
            self.hint(peer, write, cx);
        }
        let Some(session) = self.pass.sessions.get_mut(&peer) else { return };
        let first_horizon = *session.first_horizon.get_or_insert(page.from.horizon.ballot);
        if !session.is_spoiled || cx.is(ResumesPastShedHint) {
            session.cursor = page.cursor.unwrap_or(session.cursor);
        }
        if page.ends_listing {
            session.listed_under =
                Some(if cx.is(HorizonAtStart) { first_horizon } else { page.from.horizon.ballot });
        }
        session.seal = session.seal.max(page.from.seal);
        session.endorsed = page.from.endorsed;
    }

    fn read_receipt(
        &mut self,
        peer: Member,
        receipt: Receipt,
        can_fetch: impl Fn(Write) -> bool,
        cx: &mut Context,
    ) {
        let Receipt { batch, accepted } = receipt;
        let length = cx.batches[batch].len();
        let is_whole = accepted.count_ones() as usize >= length;
        cx.meter.bytes += size::DIGEST + if is_whole { 0 } else { 1 + length.div_ceil(8) };
        self.count_receipt(peer, receipt, cx);
        let missed = cx.writes(batch, accepted & !self.pass.votes[&batch][self.member]);
        let wanted =
            missed.iter().filter(|&&write| self.admits(write.key, batch) && can_fetch(write));
        let fetched = wanted.fold(0, |bits, write| bits | write.bit);
        cx.meter.bytes += missed.len() * size::ENTRY + fetched.count_ones() as usize * size::RECORD;
        cx.meter.probes += missed.len();
        self.accept(batch, fetched, cx);
        missed.into_iter().for_each(|write| self.hint(peer, write, cx));
    }

    pub fn hint(&mut self, peer: Member, write: Write, cx: &mut Context) {
        if write.ballot < self.disk.watermark || write.ballot <= ballot_of(self.top(write.key)) {
            return;
        }
        let Some(session) = self.pass.sessions.get_mut(&peer) else { return };
        if session.hints.len() >= cx.hint_limit && !session.hints.contains_key(&write.key) {
            session.is_spoiled |= !cx.is(ShedsSilently);
            return;
        }
        // Until the listing ends, a write may hide an earlier one for which this session has no receipt.
        let is_listing = session.listed_under.is_none();
        let allows = if is_listing && !cx.is(ListedHintBlocksLittle) { 0 } else { write.ballot };
        let hint =
            session.hints.entry(write.key).or_insert(Hint { write, allows, blocks_merge: false });
        hint.write = hint.write.max(write);
        hint.allows = hint.allows.min(allows);
        hint.blocks_merge |= is_listing;
        cx.meter.most_hints = cx.meter.most_hints.max(session.hints.len());
    }

    pub fn begin_comparison(&mut self) {
        self.pass.unchecked = self.disk.store.keys().collect();
        self.pass.checked_through = Ballot::MAX;
    }

    /// Raises the watermark, and ends a merge, as far as the sessions allow.
    pub fn advance(&mut self, cx: &mut Context) {
        let is_comparing = !self.pass.unchecked.is_empty();
        let checked =
            self.disk.watermark.max(if is_comparing { 0 } else { self.pass.checked_through });
        let is_covered = |horizon| horizon <= checked || cx.is(NoComparison);
        let sessions = || self.pass.sessions.values();
        let must_compare =
            !is_comparing && !sessions().filter_map(|it| it.listed_under).all(is_covered);
        let whole =
            || sessions().filter(|it| !it.is_spoiled && it.listed_under.is_some_and(is_covered));

        let targets =
            whole().map(|it| it.hints.values().map(|hint| hint.allows).fold(it.seal, Ballot::min));
        let own = self.is_voting().then_some(self.seal);
        let target =
            reached_by(cx.quorum() - usize::from(cx.is(FewSeals)), targets.chain(own)).unwrap_or(0);
        let open = self.open().map(|(_, it)| it.ballot).filter(|_| !cx.is(PassesOpenWrites));
        let watermark = self.disk.watermark.max(open.fold(target, Ballot::min));
        let merged = whole().filter(|it| {
            it.endorsed <= watermark && !it.hints.values().any(|hint| hint.blocks_merge)
        });

        if !self.is_voting() && merged.count() >= cx.quorum() {
            (self.disk.is_merging, self.disk.endorsed) = (false, watermark);
            self.seal_at(self.disk.ceiling);
            cx.meter.merges += 1;
        }
        if must_compare {
            self.begin_comparison();
            cx.meter.comparisons += 1;
        }
        self.disk.watermark = watermark;
        self.seal_at(watermark);
        self.forget_settled();
    }

    fn forget_settled(&mut self) {
        self.trim();
        let open = BTreeSet::from_iter(self.open().map(|(_, it)| it.ballot));
        self.pass.votes.retain(|batch, _| *batch >= self.seal || open.contains(batch));
        for session in self.pass.sessions.values_mut() {
            session.hints.retain(|_, hint| hint.write.ballot >= self.disk.watermark);
        }
    }
}
