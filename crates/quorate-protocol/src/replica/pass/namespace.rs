//! The pass of one namespace. It takes in what peers show, and raises the watermark as far as that allows.

use super::agenda::Agenda;
use super::api::{Cause, Output, Progress, Stored};
use super::books::Books;
use super::comparison::Comparison;
use super::endorser::{Endorser, claims};
use super::hints::{Hint, Hints};
use super::pace::DISK_WAIT;
use super::receipts::{Named, Receipts};
use super::source::{Session, Source};
use super::view::{Context, View};
use crate::crypto::{Digest, Signature};
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::batch::Held;
use crate::formats::bounds::{Horizon, State};
use crate::formats::pass::{Evidence, Report, Stance};
use crate::formats::votes::Bitmap;
use crate::incarnation::Condition;
use crate::record::{Fingerprint, Id, Namespace};
use crate::replica::acceptor::{Acceptance, CheckedBatch, Notice};
use crate::rules::pass::{Basis, Cover, merged_from_everyone, merged_voters, target};
use crate::storage::Damaged;
use crate::time::{Micros, Now};

/// How many of the lowest overdue tops are looked up at a time.
const OVERDUE: usize = 4096;

/// What tells one report from another.
type Shown = (Stance, [Option<Signature>; 2], [Option<Horizon>; 2]);

pub(super) struct Pass {
    books: Books,
    receipts: Receipts,
    /// By member.
    sources: Vec<Source>,
    /// Its own keys that a comparison or a merge has yet to look up.
    unchecked: Hints,
    /// Those whose tops it can't read, in order.
    unreadable: Vec<Id>,
    agenda: Agenda,
    comparison: Comparison,
    endorser: Endorser,
    /// Whether its merge could end, were the replica allowed to end one.
    has_merged: bool,
    /// Whether it has [excused](Pass::excuse) keys that it no longer remembers.
    has_forgotten_keys: bool,
    moved_at: Micros,

    next_tick: Micros,
    last_shown: Option<Shown>,
}

/// Its state, and the events that reset parts of it.
impl Pass {
    pub(super) fn new(cx: Context, namespace: Namespace, stored: Stored) -> Self {
        let (seed, is_empty) = (cx.view.seed, cx.host.store().is_empty(&namespace));
        let mut pass = Self {
            books: Books::new(cx.view, namespace, stored),
            receipts: Receipts::new(seed),
            sources: Vec::new(),
            unchecked: Hints::new(seed),
            unreadable: Vec::new(),
            agenda: Agenda::new(seed),
            comparison: Comparison::default(),
            endorser: Endorser::default(),
            has_merged: false,
            has_forgotten_keys: false,
            moved_at: cx.now,
            next_tick: 0,
            last_shown: None,
        };
        pass.start_over(cx.view);
        if is_empty {
            pass.comparison = Comparison::of_nothing();
        }
        pass
    }

    pub(super) fn books(&self) -> &Books {
        &self.books
    }

    pub(super) fn books_mut(&mut self) -> &mut Books {
        &mut self.books
    }

    pub(super) fn receipts(&self) -> &Receipts {
        &self.receipts
    }

    pub(super) fn session(&self, member: usize) -> &Session {
        &self.sources[member].session
    }

    pub(super) fn session_mut(&mut self, member: usize) -> &mut Session {
        &mut self.sources[member].session
    }

    pub(super) fn has_merged(&self) -> bool {
        self.has_merged || !self.books.is_merging()
    }

    /// Forgets all that peers have said, for a new group, incarnation or override. No lookup may be under way.
    pub(super) fn start_over(&mut self, view: &View) {
        self.sources = (0..view.size()).map(|_| Source::new(view.seed)).collect();
        (self.receipts, self.agenda) = (Receipts::new(view.seed), Agenda::new(view.seed));
        (self.unchecked, self.comparison) = (Hints::new(view.seed), Comparison::default());
        (self.has_merged, self.has_forgotten_keys) = (false, false);
        if view.me().is_none() {
            self.books.begin_merge(Condition::Lost);
        }
        if self.books.is_merging() {
            // What a lookup does not decide becomes a copy when the merge ends.
            self.books.acceptor.raise_minimum(Ballot::MAX);
            for (_, id) in Vec::from_iter(self.books.acceptor.overdue()) {
                self.doubt(id);
            }
        }
    }

    /// A member has a new incarnation, so nothing that it has said counts.
    pub(super) fn supersede(&mut self, view: &View, member: usize) {
        self.sources[member] = Source::new(view.seed);
        self.receipts.forget(member);
        self.sources.iter_mut().for_each(|source| source.session.unfence());
    }

    pub(super) fn hurry(&mut self, now: Micros, view: &View, first: Ballot) {
        self.books.acceptor.raise_minimum(first);
        self.endorser.hurry(now, view, first);
    }

    pub(super) fn votes(&self, view: &View) -> bool {
        let is_merged =
            !self.books.is_merging() && self.books.durable().condition == Condition::Voting;
        is_merged && view.me().is_some() && !view.has_switched()
    }

    pub(super) fn stance(&self, view: &View) -> Stance {
        let durable = self.books.durable();
        let condition = if view.me().is_some() { durable.condition } else { Condition::Lost };
        Stance { condition, bounds: self.books.bounds(), restored: durable.restored }
    }

    pub(super) fn report(&self, view: &View) -> Report {
        let evidence = Evidence {
            ceiling: self.books.latest().signed_ceiling.clone(),
            certificates: self.books.certificates().clone(),
            endorsement: self.endorser.own().cloned(),
        };
        Report { namespace: self.books.namespace(), stance: self.stance(view), evidence }
    }

    /// Whether its report has changed since the last call.
    pub(super) fn has_new_report(&mut self, view: &View) -> bool {
        let ceiling = self.books.latest().signed_ceiling.as_ref().map(|it| it.signature);
        let horizons = self.books.certificates().each_ref().map(|it| Some(it.as_ref()?.horizon()));
        let shown =
            (self.stance(view), [ceiling, self.endorser.own().map(|it| it.signature)], horizons);
        self.last_shown.replace(shown) != Some(shown)
    }

    /// Whether a member that says this of itself can count. One that has dropped keys does only once the
    /// replica has its horizon, or the replica would show them as absent under none.
    pub(super) fn can_count(&self, stance: &Stance) -> bool {
        let own = self.books.latest();
        stance.restored == own.restored && stance.bounds.horizon.ballot <= own.horizon.ballot
    }

    /// Whether its watermark vouches for no key, so that it lists and compares them all.
    fn is_thorough(&self, view: &View) -> bool {
        self.books.latest().is_suspect() || view.is_overridden
    }

    /// Writes below this are of no interest.
    pub(super) fn least_wanted(&self, view: &View) -> Ballot {
        if self.is_thorough(view) { Ballot::ZERO } else { self.books.latest().watermark }
    }

    /// Whatever it stores must be current through this.
    pub(super) fn floor(&self) -> Ballot {
        let ledger = self.books.latest();
        ledger.watermark.max(ledger.horizon.ballot).max(ledger.suspect_below)
    }

    pub(super) fn listing_due(&self, view: &View, member: usize) -> Option<Micros> {
        self.session(member).listing_due(self.books.is_merging(), view.settings.hints)
    }

    /// Whether the member's answers could count in a lookup.
    pub(super) fn would_ask(&self, member: usize) -> bool {
        let is_of_use = |it: &Stance| self.books.is_merging() || it.condition == Condition::Voting;
        self.session(member).stance().is_some_and(is_of_use)
    }

    pub(super) fn backlog(&self) -> usize {
        let hints: usize = self.sources.iter().map(|it| it.session.hints.len()).sum();
        hints + self.unchecked.len() + self.agenda.len() + self.receipts.len()
    }
}

/// What peers show.
impl Pass {
    /// Takes in a report whose signatures hold.
    pub(super) fn hear(&mut self, cx: Context, member: usize, report: Report, is_in_page: bool) {
        let Report { stance, evidence: Evidence { ceiling, certificates, endorsement }, .. } =
            report;
        let source = &mut self.sources[member];
        source.session.hear(stance, is_in_page);
        if stance.restored == self.books.latest().restored {
            source.claim = source.claim.max(stance.bounds.watermark);
        }
        source.endorsement = endorsement.or(source.endorsement.take());
        source.evidence.ceiling = ceiling.or(source.evidence.ceiling.take());
        for (waiting, new) in source.evidence.certificates.iter_mut().zip(certificates) {
            *waiting = new.or(waiting.take());
        }
        self.take_evidence(cx, member);
    }

    fn take_evidence(&mut self, cx: Context, member: usize) {
        let (evidence, namespace) = (&mut self.sources[member].evidence, self.books.namespace());
        if let Some(ceiling) = evidence
            .ceiling
            .take_if(|it| cx.host.may_sign(&namespace, &it.body.signer, it.body.era))
        {
            self.books.raise_ceiling(cx.now, ceiling);
        }
        for certificate in &mut evidence.certificates {
            certificate.take_if(|it| self.books.learn_certificate(it));
        }
    }

    /// Keeps a batch that a peer has given. Returns `false` if its signer may not write.
    pub(super) fn learn_batch(&mut self, cx: Context, batch: &CheckedBatch) -> bool {
        let (writer, mut ballots) =
            (batch.writer(), batch.writes().iter().map(|it| it.rank().ballot));
        let is_admitted =
            ballots.all(|it| cx.host.may_sign(&writer.namespace, &writer.key, it.era));
        if is_admitted {
            self.books.acceptor.accept(cx.now, None, batch, Bitmap::EMPTY);
        }
        is_admitted
    }

    /// Counts a peer's receipt, and accepts what it can of the writes that it missed. Returns `false` if it
    /// lacks the batch.
    pub(super) fn count_receipt(
        &mut self,
        cx: Context,
        member: usize,
        (root, accepted): (Digest, Bitmap),
        most_hints: usize,
    ) -> bool {
        let Some(mut missed) = self.count(cx, member, root, accepted) else { return false };
        missed.retain(|&(_, id, rank)| self.lacks(cx, id, &Hint::of_receipt(rank)));
        let may_accept = !missed.is_empty()
            && self.votes(cx.view)
            && cx.host.is_within_quota(&self.books.namespace())
            && !cx.host.is_full();
        if let Some(batch) = self.books.acceptor.batch(&root).filter(|_| may_accept).cloned() {
            let wanted = missed.iter().map(|(index, ..)| *index).collect();
            let accepted = self.books.acceptor.accept(cx.now, None, &batch, wanted);
            missed.retain(|(index, ..)| !accepted.contains(*index));
        }
        // A listing shows all that the peer accepts before it ends.
        if self.session(member).is_following() {
            for (_, id, rank) in missed {
                let due = cx.now + cx.view.settings.lateness;
                self.hint(cx, member, (id, Hint::of_receipt(rank)), Some(due), most_hints);
            }
        }
        true
    }

    /// Counts a receipt or a forwarded vote, and makes final what 2f+1 have accepted. Returns the writes that
    /// the member has accepted and the replica has not, unless it lacks the batch.
    pub(super) fn count(
        &mut self,
        cx: Context,
        member: usize,
        root: Digest,
        accepted: Bitmap,
    ) -> Option<Vec<Named>> {
        if !self.receipts.knows(&root) {
            self.receipts.learn(cx.now, cx.view, self.books.acceptor.batch(&root)?);
        }
        let news = self.receipts.count(cx.view, &root, member, accepted);
        // A restore may have erased the accepts that stand behind a receipt.
        let restored = self.books.latest().restored;
        for chosen in news.chosen.into_iter().filter(|(.., rank)| rank.ballot >= restored) {
            if !self.books.acceptor.make_final(chosen.1, chosen.2.fingerprint) {
                self.catch_up(cx, root, chosen);
            }
        }
        Some(news.missed)
    }

    /// Stores a chosen write of a batch in memory, if it is sure to be above the key's top.
    fn catch_up(&mut self, cx: Context, root: Digest, (index, id, rank): Named) {
        let is_higher = match self.books.acceptor.latest_top(&id) {
            Some(own) => own.rank < rank,
            None => self.books.top(cx.host.store(), id).rank.ballot < rank.ballot,
        };
        let is_due =
            is_higher && rank.ballot >= self.floor() && cx.view.keeps(&id) && !cx.host.is_full();
        let Some(batch) = self.books.acceptor.batch(&root).filter(|_| is_due).cloned() else {
            return;
        };
        if self.books.install(id, Some(Held::Batched(batch, index)), State::Final) {
            self.comparison.note(rank.ballot);
            self.dismiss_held(cx, id);
        }
    }

    /// Takes in a top that a listing names, or that a lookup shows while the listing lasts.
    pub(super) fn listed(
        &mut self,
        cx: Context,
        member: usize,
        top: (Id, Rank),
        most_hints: usize,
    ) {
        let (id, hint) = (top.0, Hint::of_listing(top.1));
        if self.session(member).is_listing() && !top.1.is_absent() && self.lacks(cx, id, &hint) {
            self.hint(cx, member, (id, hint), None, most_hints);
        }
    }

    fn hint(
        &mut self,
        cx: Context,
        member: usize,
        new: (Id, Hint),
        at: Option<Micros>,
        most: usize,
    ) {
        let session = &mut self.sources[member].session;
        // A hint that no ceiling covers could never be dismissed.
        let is_covered = new.1.is_below(self.books.acceptor.staged_ceiling());
        let has_room = session.hints.len() < most || session.hints.get(&new.0).is_some();
        if is_covered && has_room {
            session.hints.add(new.0, new.1);
            self.agenda.add(new.0, at);
        } else {
            session.spoil(cx.now + cx.view.settings.lateness);
        }
    }

    fn doubt(&mut self, id: Id) {
        self.unchecked.add(id, Hint::of_listing(Rank { ballot: Ballot::MAX, ..Rank::ABSENT }));
        self.agenda.add(id, None);
    }

    /// Its latest top, with its true ballot or a lower one.
    fn held(&self, cx: Context, id: Id) -> Rank {
        self.books.acceptor.latest_top(&id).map(|top| top.rank).unwrap_or_else(|| {
            let stored = cx.host.store().entry(&self.books.key(id));
            stored.map_or(Rank::ABSENT, |it| Rank {
                ballot: Ballot::ZERO,
                fingerprint: it.fingerprint,
            })
        })
    }

    fn lacks(&self, cx: Context, id: Id, hint: &Hint) -> bool {
        cx.view.keeps(&id)
            && !hint.is_below(self.least_wanted(cx.view))
            && !hint.is_covered_by(self.held(cx, id))
    }

    fn dismiss_held(&mut self, cx: Context, id: Id) {
        if self.agenda.contains(&id) {
            let (least, held) = (self.least_wanted(cx.view), self.held(cx, id));
            for Source { session, .. } in &mut self.sources {
                session.hints.dismiss(&id, |it| it.is_below(least) || it.is_covered_by(held));
            }
        }
    }

    /// Returns the votes and receipts that are due. A replica that has stopped voting gives none.
    pub(super) fn landed(&mut self, cx: Context) -> Vec<Acceptance> {
        let mut acceptances = self.books.landed(cx.now);
        let Some(me) = cx.view.me().filter(|_| self.votes(cx.view)) else { return Vec::new() };
        for Acceptance { session, batch, accepted, .. } in &mut acceptances {
            self.receipts.learn(cx.now, cx.view, batch);
            session
                .iter()
                .for_each(|writer| self.receipts.note_vote(cx.now, batch.root(), *writer));
            self.count(cx, me, batch.root(), *accepted);
            accepted.iter().for_each(|index| self.dismiss_held(cx, batch.writes()[index].key().id));
        }
        acceptances
    }

    pub(super) fn set_unreadable(&mut self, mut ids: Vec<Id>) {
        ids.sort_unstable();
        ids.iter().for_each(|id| self.agenda.add(*id, None));
        self.unreadable = ids;
    }
}

/// What lookups need.
impl Pass {
    pub(super) fn has_fresh_keys(&self) -> bool {
        self.agenda.has_fresh()
    }

    /// When a lookup is due, if enough members could answer one.
    pub(super) fn lookup_due(&self, view: &View) -> Option<Micros> {
        // Once the group has switched, its members' tops only serve merges.
        let is_of_use = self.books.is_merging() || !view.has_switched();
        let due = Some(self.agenda.due()).filter(|due| *due < Micros::MAX && is_of_use)?;
        let peers = (0..view.size()).filter(|member| self.would_ask(*member));
        let members = peers.chain(view.me()).chain(view.allowances.declared.iter().copied());
        view.faults().is_quorum(members).then_some(due)
    }

    /// The keys of the next lookup, and the most tries of any.
    pub(super) fn take_keys(&mut self, cx: Context) -> (Vec<Id>, u32) {
        let (mut ids, tries) = self.agenda.take(cx.now, cx.view.settings.page);
        ids.retain(|id| {
            self.is_unsettled(cx, *id) || {
                self.agenda.done(id);
                false
            }
        });
        (ids, tries)
    }

    /// Dismisses what needs no lookup, and returns whether the key still needs one.
    fn is_unsettled(&mut self, cx: Context, id: Id) -> bool {
        self.dismiss_held(cx, id);
        if self.unchecked.get(&id).is_some() && self.is_recent(cx, id) {
            self.unchecked.dismiss(&id, |_| true);
        }
        let (acceptor, minimum) = (&self.books.acceptor, self.books.acceptor.unlisted_bound());
        acceptor
            .latest_top(&id)
            .is_some_and(|it| it.state != State::Final && it.rank.ballot < minimum)
            || self.is_unreadable(&id)
            || self.unchecked.get(&id).is_some()
            || self.sources.iter().any(|source| source.session.hints.get(&id).is_some())
    }

    /// Whether the key's top is too new to need comparing.
    fn is_recent(&mut self, cx: Context, id: Id) -> bool {
        let may_skip = |state| state == State::Final || self.votes(cx.view);
        let top = self.books.acceptor.latest_top(&id).filter(|top| may_skip(top.state));
        let ballot = top.map(|top| top.rank.ballot).filter(|ballot| *ballot >= self.floor());
        ballot.inspect(|ballot| self.comparison.note(*ballot)).is_some()
    }

    pub(super) fn is_unreadable(&self, id: &Id) -> bool {
        self.unreadable.binary_search(id).is_ok()
    }

    /// The top that its peers most likely hold.
    pub(super) fn expected(&self, cx: Context, id: Id) -> Fingerprint {
        let hints = self.sources.iter().filter_map(|source| source.session.hints.get(&id));
        hints.map(|hint| hint.latest).max().unwrap_or_else(|| self.held(cx, id)).fingerprint
    }

    /// Notes that the key's top is at or above `current`, and that no higher write can be chosen below `through`.
    pub(super) fn settle(&mut self, view: &View, id: Id, current: Rank, through: Ballot) {
        self.comparison.note(through.max(current.ballot));
        self.unchecked.dismiss(&id, |_| true);
        // After a switch, hints hold back only the merge.
        let through = if view.has_switched() { Ballot::MAX } else { through };
        let was_vain = self.books.acceptor.staged_tops(&id) == 0;
        self.sources.iter_mut().for_each(|it| it.session.settle(id, current, through, was_vain));
    }

    /// Notes that a merge need not wait for the key, though the watermark must.
    ///
    /// There may be more such keys than hints have room for, and no writer can decide them until merges end.
    /// So it forgets some, and later goes through everything again.
    pub(super) fn excuse(&mut self, view: &View, id: Id) {
        let is_crowded = self.agenda.len() > view.settings.hints / 2;
        self.has_forgotten_keys |= is_crowded;
        for hints in
            self.sources.iter_mut().map(|it| &mut it.session.hints).chain([&mut self.unchecked])
        {
            hints.dismiss(&id, |_| is_crowded);
            hints.looked_up(id, Ballot::ZERO);
        }
    }

    /// The key's lookup is over.
    pub(super) fn release(&mut self, cx: Context, id: Id) {
        if self.books.acceptor.staged_tops(&id) > 0 {
            self.unreadable.retain(|other| *other != id);
        }
        match self.is_unsettled(cx, id) {
            true => self.agenda.retry(cx.now, &cx.view.settings, id),
            false => self.agenda.done(&id),
        }
    }
}

/// The watermark, and the end of a merge.
impl Pass {
    /// Does what is due. The watermark moves at most once in a `tick`. Returns when to poll again.
    pub(super) fn poll(
        &mut self,
        now: Now,
        cx: Context,
        tick: Micros,
        out: &mut Vec<Output>,
    ) -> Result<Micros, Damaged> {
        let (namespace, mut notices) = (self.books.namespace(), Vec::new());
        let mut wake = self.next_tick;
        self.books.acceptor.poll(cx.now, &mut notices);
        if self.next_tick <= cx.now {
            self.next_tick = cx.now + tick;
            let late = self.receipts.review(cx.now, cx.view).into_iter();
            notices.extend(late.map(|(writer, root)| Notice::WantVotes(writer, root)));
            self.advance(cx);
            self.endorse(now, cx.view, out);
            wake = self.receipts.next_wake(cx.view).min(self.endorser.next_wake(cx.now, cx.view));
            if cx.view.is_overridden {
                wake = wake.min(cx.now + cx.view.settings.comparison_pause);
            }
            wake = wake.max(self.next_tick);
        }
        out.extend(notices.into_iter().map(|notice| Output::Notice(namespace, notice)));
        Ok(wake.min(self.scan(cx)?).min(self.books.acceptor.next_wake()))
    }

    /// Feeds a comparison's next keys to the agenda, once that has room. Returns when it has more.
    fn scan(&mut self, cx: Context) -> Result<Micros, Damaged> {
        let has_room = !self.agenda.has_fresh() && self.unchecked.len() < cx.view.settings.hints;
        if !has_room || !self.comparison.can_scan(&self.books) {
            return Ok(Micros::MAX);
        }
        if let std::task::Poll::Ready(ids) = self.comparison.scan(cx, &self.books)? {
            for id in ids {
                if !self.is_recent(cx, id) {
                    self.doubt(id);
                }
            }
        }
        Ok(cx.now + DISK_WAIT)
    }

    /// The ballot up to which a peer may have dropped keys without the replica's holding older writes of them.
    fn checked(&self, view: &View) -> Option<Ballot> {
        let through = self.comparison.through();
        if self.is_thorough(view) {
            through
        } else {
            through.max(Some(self.books.latest().watermark))
        }
    }

    fn covers(&self, view: &View) -> Vec<Cover> {
        let (checked, ceiling) = (self.checked(view), self.books.acceptor.staged_ceiling());
        let counts = |it: &Stance| self.can_count(it) && Some(it.bounds.horizon.ballot) <= checked;
        let cover = |(member, Source { session, .. }): (usize, &Source)| {
            if view.allowances.declared.contains(&member) {
                return Some(Cover::declared(member));
            }
            if view.me() != Some(member) {
                return session
                    .listed()
                    .filter(|it| counts(it))
                    .and(session.cover(member, ceiling));
            }
            let Stance { condition, bounds, .. } = self.stance(view);
            let (endorsed, allows) = (bounds.endorsed, bounds.minimum);
            Some(Cover { member, condition, endorsed, allows, is_merged: true })
        };
        self.sources.iter().enumerate().filter_map(cover).collect()
    }

    /// Whether it may take the word of members that don't vote, of whom these are all.
    pub(super) fn may_ask_everyone(
        &self,
        view: &View,
        members: impl Iterator<Item = (usize, Condition)>,
    ) -> bool {
        self.books.is_merging() && view.allowances.admit(view.faults(), members)
    }

    fn advance(&mut self, cx: Context) {
        let (view, faults) = (cx.view, cx.view.faults());
        (0..view.size()).for_each(|member| self.take_evidence(cx, member));
        self.follow_horizons(view);
        match self.books.is_merging() {
            true => self.books.acceptor.raise_minimum(Ballot::MAX),
            // What it accepts is at or above its minimum.
            false => self.comparison.note(self.books.acceptor.unlisted_bound()),
        }
        let covers = self.covers(view);
        let has_everyone =
            self.may_ask_everyone(view, covers.iter().map(|it| (it.member, it.condition)));
        let by_everyone = || target(faults, Basis::Everyone, &covers).filter(|_| has_everyone);
        let goal = target(faults, Basis::Voters, &covers).or_else(by_everyone);
        let deadline = cx.now + view.settings.lateness;
        let has_risen = self
            .books
            .raise_watermark(goal.unwrap_or_default().min(self.own_limit(view)), deadline);
        if has_risen || self.books.latest().watermark >= self.books.acceptor.minimum() {
            self.moved_at = cx.now;
        }
        if self.books.is_merging() {
            self.end_merge(view, &covers, has_everyone);
        }
        let is_idle = goal.is_some() && self.agenda.len() == 0 && !self.comparison.is_scanning();
        let starts_again = self.has_forgotten_keys && is_idle;
        if starts_again {
            self.has_forgotten_keys = false;
            let retry_at = cx.now + view.settings.lateness;
            self.sources.iter_mut().for_each(|source| source.session.unlist(retry_at));
        }
        if starts_again || self.must_compare(cx, goal.unwrap_or_default()) {
            self.comparison.begin(&self.books);
            if !self.books.is_merging() {
                self.comparison.note(self.books.acceptor.unlisted_bound());
            }
        }
        for (_, id) in Vec::from_iter(self.books.acceptor.overdue().take(OVERDUE)) {
            self.agenda.add(id, None);
        }
    }

    /// The highest watermark that its own state allows, whatever its peers' sessions do.
    fn own_limit(&self, view: &View) -> Ballot {
        if view.has_switched() || self.has_forgotten_keys {
            return Ballot::ZERO;
        }
        let checked = self.checked(view).unwrap_or_default();
        self.unchecked.allows().min(if self.is_thorough(view) { checked } else { Ballot::MAX })
    }

    /// Takes a horizon that f+1 peers show, since it may not know the group that certified it.
    fn follow_horizons(&mut self, view: &View) {
        let shown = |part: fn(Horizon) -> Horizon| {
            let stances = (0..view.size()).filter_map(|at| Some((at, self.session(at).stance()?)));
            let valid = stances.filter(|(_, it)| it.restored == self.books.latest().restored);
            let parts = valid.map(|(member, it)| (member, part(it.bounds.horizon)));
            view.faults()
                .reached_by_honest(parts.map(|(member, it)| (member, (it.ballot, it.clock))))
        };
        let ballot = shown(|it| Horizon { clock: 0, ..it }).unwrap_or_default().0;
        let clock = shown(|it| Horizon { ballot: Ballot::ZERO, ..it }).unwrap_or_default().1;
        self.books.raise_horizon(Horizon { ballot, clock });
    }

    fn must_compare(&self, cx: Context, goal: Ballot) -> bool {
        let Some(checked) = self.checked(cx.view) else { return !self.comparison.is_scanning() };
        let mut listed = self.sources.iter().filter_map(|source| source.session.listed());
        let has_missed_drops =
            listed.any(|it| self.can_count(it) && it.bounds.horizon.ballot > checked);
        let is_overdue = self.is_thorough(cx.view)
            && (self.books.latest().watermark >= checked && goal > checked)
            && self.comparison.ended_at() + cx.view.settings.comparison_pause <= cx.now;
        !self.comparison.is_scanning() && (has_missed_drops || is_overdue)
    }

    fn end_merge(&mut self, view: &View, covers: &[Cover], has_everyone: bool) {
        let (faults, own) = (view.faults(), self.books.latest());
        // Endorsements stop before a move's last merge, which is the one that must reach them.
        let must_reach = !view.has_switched() && (view.me().is_some() || view.may_end_merges());
        let watermark = if must_reach { own.watermark } else { Ballot::MAX };
        let is_lost = own.condition == Condition::Lost && !view.allowances.is_salvage;
        let endorsed = if faults.is_quorum(merged_voters(covers, watermark)) {
            Some(Ballot::ZERO)
        } else {
            let endorsed = merged_from_everyone(faults, covers, watermark, is_lost);
            endorsed.filter(|_| has_everyone).map(|it| if must_reach { it } else { own.endorsed })
        };
        let (endorsed, earlier) =
            (endorsed.filter(|_| !self.unchecked.block_merge()), own.endorsed);
        self.has_merged = endorsed.is_some();
        if let Some(endorsed) = endorsed.filter(|_| view.may_end_merges()) {
            self.books.acceptor.disown_accepts();
            self.books.end_merge(endorsed);
        } else if view.is_vouched_for && self.may_vouch(view) && self.is_fenced(view) {
            self.books.end_merge(earlier);
        }
        if !self.books.is_merging() {
            self.comparison.note(self.books.acceptor.unlisted_bound());
        }
    }

    pub(super) fn may_vouch(&self, view: &View) -> bool {
        self.books.latest().condition != Condition::Lost && view.may_end_merges()
    }

    /// Whether 2f peers that have their disks know its incarnation, so that any later merge hears of it.
    fn is_fenced(&self, view: &View) -> bool {
        let knows = |at: &usize| {
            self.session(*at).stance().is_some_and(|it| it.condition != Condition::Lost)
        };
        let declared = view.allowances.declared.iter().copied();
        view.faults().is_quorum((0..view.size()).filter(knows).chain(view.me()).chain(declared))
    }

    fn endorse(&mut self, now: Now, view: &View, out: &mut Vec<Output>) {
        if self.votes(view) {
            self.endorser.endorse(now, view, &mut self.books, &self.sources);
            let is_due = self.endorser.wants_clock(now, view, &self.books);
            out.extend(is_due.then_some(Output::WantClock(self.books.namespace())));
        }
        self.endorser.certify(view, &mut self.books, &self.sources);
    }

    pub(super) fn progress(&self, cx: Context) -> Progress {
        Progress {
            is_merging: self.books.durable().condition != Condition::Voting,
            watermark: self.books.durable().watermark,
            moved_at: self.moved_at,
            cause: self.cause(cx),
            unsettled_keys: self.agenda.len(),
        }
    }

    fn cause(&self, cx: Context) -> Option<Cause> {
        let (view, watermark) = (cx.view, self.books.latest().watermark);
        let nodes =
            |members: &mut dyn Iterator<Item = usize>| members.map(|it| view.node_of(it)).collect();
        if !self.books.is_merging() && watermark >= self.books.acceptor.minimum() {
            let claims = claims(view, &self.books, &self.sources).into_iter();
            let behind: Vec<_> = nodes(&mut claims.filter(|it| it.1 < watermark).map(|it| it.0));
            let is_unclaimed = (!behind.is_empty()).then_some(Cause::Unclaimed(behind));
            return if view.may_endorse() { is_unclaimed } else { Some(Cause::Suspended) };
        }
        let stance = |at| {
            if view.me() == Some(at) {
                Some(self.stance(view))
            } else {
                self.session(at).stance().copied()
            }
        };
        let conditions = || (0..view.size()).filter_map(|at| Some((at, stance(at)?.condition)));
        let covers = self.covers(view);
        let counts = |at: &usize| {
            let is_ahead = |it: &Cover| {
                if self.books.is_merging() { it.is_merged } else { it.allows > watermark }
            };
            covers
                .iter()
                .any(|it| it.member == *at && it.condition == Condition::Voting && is_ahead(it))
        };
        Some(if cx.host.is_full() {
            Cause::Full
        } else if self.books.is_merging() && !view.allowances.admit(view.faults(), conditions()) {
            Cause::Lost(nodes(
                &mut conditions().filter(|it| it.1 == Condition::Lost).map(|it| it.0),
            ))
        } else if let Some(id) = self.agenda.offered() {
            Cause::Undecided(id)
        } else if self.comparison.is_scanning() || self.unchecked.len() > 0 {
            Cause::Comparing
        } else {
            Cause::Following(nodes(
                &mut (0..view.size()).filter(|at| view.me() != Some(*at) && !counts(at)),
            ))
        })
    }

    pub(super) fn note_offer(&mut self, id: Id) {
        self.agenda.note_offer(id);
    }
}
