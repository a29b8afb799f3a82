//! How a namespace's watermark rises and its merge ends, and what holds them back.

use std::cmp::Reverse;

use super::Pass;
use crate::acceptor::Notice;
use crate::pass::api::{Cause, Output, Progress};
use crate::pass::endorser::claims;
use crate::pass::pace::DISK_WAIT;
use crate::pass::source::Source;
use crate::pass::view::{Context, View};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::pass::Stance;
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::Id;
use quorate_protocol::rules::endorse::attested;
use quorate_protocol::rules::pass::{Basis, Cover, merged_from_everyone, merged_voters, target};
use quorate_protocol::storage::Damaged;
use quorate_protocol::time::{Micros, Now};

/// How many of the lowest overdue tops are looked up at a time.
const OVERDUE: usize = 4096;
/// For how many times the lateness a lost disk lets writers try to decide a key without its vote.
const WRITERS_TIME: Micros = 10;

impl Pass {
    /// Does what is due. The watermark moves at most once in a `tick`. Returns when to poll again.
    pub(in crate::pass) fn poll(
        &mut self,
        now: Now,
        cx: Context,
        tick: Micros,
        out: &mut Vec<Output>,
    ) -> Result<Micros, Damaged> {
        let (namespace, mut notices) = (self.books.namespace(), Vec::new());
        let mut wake = self.next_tick;
        self.books.read_clock(now);
        self.books.acceptor.poll(cx.now, &mut notices);
        if self.next_tick <= cx.now {
            self.next_tick = cx.now + tick;
            let late = self.receipts.review(cx.now, cx.view).into_iter();
            notices.extend(late.map(|(writer, root)| Notice::WantVotes(writer, root)));
            self.advance(cx);
            self.endorse(now, cx.view, out);
            wake = self.receipts.next_wake(cx.view).min(self.endorser.next_wake(cx.now, cx.view));
            if self.books.is_merging() {
                wake = wake.min(cx.now + cx.view.settings.lateness);
            }
            if cx.view.is_overridden {
                wake = wake.min(cx.now + cx.view.settings.comparison_pause);
            }
            wake = wake.max(self.next_tick);
        }
        out.extend(notices.into_iter().map(|notice| Output::Notice(namespace, notice)));
        Ok(wake.min(self.scan(cx)?).min(self.books.acceptor.next_wake()))
    }

    /// Feeds a comparison's next keys to the agenda, once that has room. Returns when it has more.
    pub(in crate::pass) fn scan(&mut self, cx: Context) -> Result<Micros, Damaged> {
        let (unchecked, fresh) = (self.unchecked.len(), self.agenda.fresh_len());
        // A liar can list for ever. So a voter may have as many keys of its own waiting as its peers have.
        let is_owed = !self.books.is_merging() && 2 * unchecked < fresh;
        let has_room = (fresh == 0 || is_owed) && unchecked < cx.view.settings.hints;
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
        let counts = |horizon: &Ballot| Some(*horizon) <= checked;
        let cover = |(member, Source { session, .. }): (usize, &Source)| {
            if view.allowances.declared.contains(&member) {
                return Some(Cover::declared(member));
            }
            if view.me() != Some(member) {
                return self
                    .listed_horizon(view, member)
                    .filter(counts)
                    .and(session.cover(member, ceiling));
            }
            let Stance { condition, bounds, .. } = self.stance(view);
            let (endorsed, allows) = (bounds.endorsed, bounds.minimum);
            Some(Cover { member, condition, endorsed, allows, is_merged: true })
        };
        self.sources.iter().enumerate().filter_map(cover).collect()
    }

    /// Whether it may take the word of members that don't vote, of whom these are all.
    pub(in crate::pass) fn may_ask_everyone(
        &self,
        view: &View,
        members: impl Iterator<Item = (usize, Condition)>,
    ) -> bool {
        self.books.is_merging() && view.admits(members)
    }

    fn advance(&mut self, cx: Context) {
        let (view, faults) = (cx.view, cx.view.faults());
        for member in 0..view.size() {
            self.take_evidence(cx, member);
            self.sources[member].note_tick(cx.now);
            if !self.books.is_merging() {
                self.sources[member].rest_if_wasteful(cx.now, &view.settings, view.seed);
            }
        }
        self.follow_ceilings(view);
        self.follow_horizons(view);
        self.follow_restore(view);
        self.follow_minimums(view);
        self.follow_head_starts(view);
        self.follow_unsettled(cx);
        match self.books.is_merging() {
            true => self.books.acceptor.raise_minimum(Ballot::MAX),
            // What it accepts is at or above its minimum.
            false => self.comparison.note(self.books.acceptor.unlisted_bound()),
        }
        let covers = self.covers(view);
        let has_everyone =
            self.may_ask_everyone(view, covers.iter().map(|it| (it.member, it.condition)));
        let goal_of = |covers: &[Cover]| {
            let by_everyone = || target(faults, Basis::Everyone, covers).filter(|_| has_everyone);
            target(faults, Basis::Voters, covers).or_else(by_everyone)
        };
        let goal = goal_of(&covers);
        let deadline = cx.now + view.settings.lateness;
        let has_risen = self
            .books
            .raise_watermark(goal.unwrap_or_default().min(self.own_limit(view)), deadline);
        self.back_head_starts(view, &covers, goal_of);
        self.books.review_head_starts(view);
        let is_level = self.books.latest().watermark >= self.books.acceptor.minimum();
        self.rare_copies = self.rare_copies.min(self.books.acceptor.open_writes());
        if has_risen || is_level && !self.books.is_merging() {
            self.moved_at = cx.now;
        }
        if self.books.is_merging() {
            self.watch_writers(cx.now, has_risen);
            self.end_merge(cx.now, view, &covers, has_everyone);
            self.review_room(cx);
            if std::mem::take(&mut self.has_gained)
                || !self.has_basis(view, |at, _| cx.host.is_voting(view.node_of(at)))
            {
                self.unblamed_at = cx.now;
            }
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
        // Their receipts may have been missed, and writers can't wait for the minimum ballot to pass them.
        if self.books.acceptor.is_full() && self.agenda.len() < OVERDUE {
            for id in self.books.acceptor.open_above_minimum().take(OVERDUE) {
                self.agenda.add(id, Some(deadline));
            }
        }
    }

    /// The highest watermark that its own state allows, whatever its peers' sessions do.
    fn own_limit(&self, view: &View) -> Ballot {
        self.unchecked.allows().min(self.closed_below(view)).min(self.compared_below(view))
    }

    /// The part of that limit which holds for any keys.
    pub(super) fn compared_below(&self, view: &View) -> Ballot {
        if self.has_forgotten_keys {
            return Ballot::ZERO;
        }
        let checked = self.checked(view).unwrap_or_default();
        if self.is_thorough(view) { checked } else { Ballot::MAX }
    }

    /// Below this, only the group that it follows can choose a write.
    ///
    /// After a switch that is a watermark which an honest member had reached before. The ceilings of 2f+1 were
    /// then above it, so every newcomer's minimum ballot is.
    pub(in crate::pass) fn closed_below(&self, view: &View) -> Ballot {
        if !view.has_switched() {
            return Ballot::MAX;
        }
        let claims = claims(view, &self.books, &self.sources).into_iter();
        let left = view.faults().reached_by_honest(claims.filter(|it| !view.is_staying(it.0)));
        let certificates = self.books.certificates().0.iter();
        let certified = certificates.filter(|it| it.scope.covers(&view.group().scope));
        certified.map(|it| it.horizon().ballot).chain(left).max().unwrap_or_default()
    }

    /// A merge takes a ceiling of its era that f+1 peers show, since its signer may be void by now.
    fn follow_ceilings(&mut self, view: &View) {
        if self.books.is_merging() {
            let shown = |at| Some((at, self.session(at).stance()?.bounds.ceiling));
            let ceiling = view.faults().reached_by_honest((0..view.size()).filter_map(shown));
            let acceptor = &mut self.books.acceptor;
            if let Some(ceiling) = ceiling.filter(|it| it.era == acceptor.staged_ceiling().era) {
                acceptor.raise_ceiling(ceiling);
            }
        }
    }

    /// A merge takes over the unsettled ballots that f+1 peers show, since it stands in for whoever promised them.
    fn follow_unsettled(&mut self, cx: Context) {
        let (view, faults) = (cx.view, cx.view.faults());
        if self.books.is_merging() {
            let shown = |at| Some((at, self.session(at).stance()?.bounds.unsettled));
            let shown = || (0..view.size()).filter_map(shown);
            let times = shown().map(|(at, it)| (at, Reverse(it.since)));
            let since = faults.reached_by_honest(times).map_or(Micros::MAX, |Reverse(it)| it);
            let ceilings = shown().map(|(at, it)| (at, it.revoked_under));
            let revoked_under = faults.reached_by_honest(ceilings).unwrap_or_default();
            self.books.add_unsettled(Unsettled { since, revoked_under });
        }
        let reached = faults.reached_by_quorum(claims(view, &self.books, &self.sources));
        self.books.settle_below(reached.unwrap_or_default(), cx.now + view.settings.lateness);
    }

    /// A peer whose minimum ballot is below its ceiling admits that ballot.
    fn follow_minimums(&mut self, view: &View) {
        let shown = (0..view.size()).filter_map(|at| Some((at, self.session(at).stance()?.bounds)));
        let era = self.books.acceptor.staged_ceiling().era;
        let open = shown.filter(|(_, it)| it.minimum.era == era && it.minimum < it.ceiling);
        let lowest =
            view.faults().reached_by_honest(open.map(|(at, it)| (at, Reverse(it.minimum))));
        lowest.into_iter().for_each(|Reverse(it)| self.books.acceptor.stop_carrying(it));
    }

    /// Takes a horizon that f+1 peers show, since it may not know the group that certified it.
    fn follow_horizons(&mut self, view: &View) {
        let stances = (0..view.size()).filter_map(|at| Some((at, self.session(at).stance()?)));
        let valid = stances.filter(|(_, it)| self.shares_history(it));
        let shown = Vec::from_iter(valid.map(|(member, it)| (member, it.bounds)));
        let (horizon, ripe) = attested(view.faults(), &shown);
        self.books.raise_horizon(horizon);
        self.books.raise_ripe(ripe);
        // A restore voids the certificates by which one copy's clock would spread, and its holder can't count till then.
        let clock = shown.iter().map(|it| it.1.horizon.clock).max().unwrap_or_default();
        let clock = clock.min(self.books.time_of_copies());
        self.books.raise_horizon(Horizon { clock, ..self.books.latest().horizon });
        let presents = shown.iter().map(|&(at, _)| (at, self.sources[at].evidence.present));
        let presents = presents.chain(view.me().map(|me| (me, self.books.present())));
        self.books.follow_present(view.faults().reached_by_quorum(presents).unwrap_or_default());
    }

    /// Ends a restore once 2f+1 horizons have entered its era. Every quorum then has an honest member that agrees
    /// with no erased write.
    fn follow_restore(&mut self, view: &View) {
        let stances = (0..view.size()).filter_map(|at| Some((at, *self.session(at).stance()?)));
        let entered = (stances.chain(view.me().map(|me| (me, self.stance(view)))))
            .filter(|(_, it)| it.bounds.horizon.ballot >= self.books.latest().restored);
        if self.books.latest().is_restoring && view.faults().is_quorum(entered.map(|it| it.0)) {
            self.books.end_restore();
        }
    }

    fn must_compare(&self, cx: Context, goal: Ballot) -> bool {
        let Some(checked) = self.checked(cx.view) else { return !self.comparison.is_scanning() };
        let has_missed_drops =
            (0..cx.view.size()).any(|it| self.listed_horizon(cx.view, it) > Some(checked));
        let is_overdue = self.is_thorough(cx.view)
            && (self.books.latest().watermark >= checked && goal > checked)
            && self.comparison.ended_at() + cx.view.settings.comparison_pause <= cx.now;
        !self.comparison.is_scanning()
            && (has_missed_drops || is_overdue || self.may_hoard_dead_keys(cx))
    }

    /// Whether a copy should look for keys that the old group has dropped. Those can take the room of the keys that its
    /// watermark waits for, and it drops nothing above that.
    fn may_hoard_dead_keys(&self, cx: Context) -> bool {
        let (ledger, settings) = (self.books.latest(), &cx.view.settings);
        cx.view.me().is_none()
            && self.agenda.lacks_room()
            && ledger.watermark < ledger.ripe
            && self.comparison.ended_at() + settings.comparison_pause.min(settings.grace) <= cx.now
    }

    /// While keys find no room, sessions shed the hints of later ones. So a copy has caught up again only once an
    /// honest member has listed those.
    fn review_room(&mut self, cx: Context) {
        let following = (0..cx.view.size()).filter(|at| self.session(*at).is_following());
        let has_caught_up = || {
            cx.view.faults().include_honest(following)
                && (self.has_merged || self.waits_for_writer(cx.now, cx.view))
        };
        self.lacks_room = self.agenda.lacks_room() || self.lacks_room && !has_caught_up();
    }

    /// Notes for how long writers have been at work, as their ceilings show, and have left an offered key undecided.
    fn watch_writers(&mut self, now: Micros, has_risen: bool) {
        let ceiling = self.books.acceptor.staged_ceiling();
        let is_news = std::mem::replace(&mut self.last_ceiling, ceiling) < ceiling;
        if has_risen || self.agenda.offered().is_none() {
            self.writers_seen = None;
        } else if is_news {
            self.writers_seen.get_or_insert((now, now)).1 = now;
        }
    }

    fn end_merge(&mut self, now: Micros, view: &View, covers: &[Cover], has_everyone: bool) {
        let (faults, own) = (view.faults(), self.books.latest());
        // Nobody endorses after a switch. The next group needs only watermarks that back its horizon.
        let must_reach = !view.has_switched();
        let watermark = if must_reach { own.watermark } else { Ballot::MAX };
        // With too few voters no writer can help, so it is enough that only its own copies hold it back.
        let has_voters = faults.is_quorum(merged_voters(covers, Ballot::MAX));
        let reach = target(faults, Basis::Everyone, covers).filter(|_| !has_voters);
        // A group that switched before its restore was complete calls no top final. Only the next one can decide them.
        let is_in_vain = own.horizon.ballot < own.restored && self.is_stalled(now, view);
        let reach = reach.max(target(faults, Basis::Voters, covers).filter(|_| is_in_vain));
        let reach = own.watermark.max(reach.unwrap_or_default());
        let is_backed = reach >= own.horizon.ballot.min(self.closed_below(view))
            && own.watermark >= self.voided_horizon(view).min(self.closed_below(view));
        // A lost disk waits for a writer only if one has a quorum without it. Liars need never end their merges.
        let votes = |it: &&Cover| {
            it.condition == Condition::Voting && !view.allowances.declared.contains(&it.member)
        };
        // Nor need they serve clients.
        let is_long = |(first, last)| first + WRITERS_TIME * view.settings.lateness <= last;
        let may_wait = own.condition == Condition::Lost
            && !self.writers_seen.is_some_and(is_long)
            && !view.allowances.is_salvage
            && faults.is_quorum(covers.iter().filter(votes).map(|it| it.member));
        let endorsed = if faults.is_quorum(merged_voters(covers, watermark))
            && own.head_starts.iter().all(|it| it.is_backed())
        {
            Some(Ballot::ZERO)
        } else {
            let endorsed = merged_from_everyone(faults, covers, watermark, may_wait);
            endorsed.filter(|_| has_everyone).map(|it| if must_reach { it } else { own.endorsed })
        };
        let (endorsed, earlier) =
            (endorsed.filter(|_| !self.unchecked.block_merge()), own.endorsed);
        let endorsed = endorsed.filter(|_| must_reach || is_backed || view.allowances.is_salvage);
        let endorsed = endorsed.or(self.has_outgrown_group(view).then_some(earlier));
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

    /// The highest horizon that a member shows and the replica's own restore voids. Its watermark must reach that
    /// all the same, or a write that was dropped under it could return.
    fn voided_horizon(&self, view: &View) -> Ballot {
        let undeclared = (0..view.size()).filter(|at| !view.allowances.declared.contains(at));
        let listed = undeclared.filter_map(|at| self.session(at).listed());
        let voided = listed.filter(|it| self.shares_history(it) && self.voids_horizon_of(it));
        voided.map(|it| it.bounds.horizon.ballot).max().unwrap_or_default()
    }

    /// Whether it is a newcomer that has been in the next group, and must merge from that anyway. Its bounds are
    /// above all that the old group has, so no answer of that group's could count.
    fn has_outgrown_group(&self, view: &View) -> bool {
        let ledger = self.books.latest();
        let own = match view.condition {
            Condition::Voting => return false,
            Condition::Unproven => ledger.watermark,
            Condition::Lost => ledger.watermark.max(ledger.highest_horizon()),
        };
        let is_below = |it: &Stance| it.condition == Condition::Voting && it.bounds.ceiling < own;
        let below = (0..view.size()).filter(|at| self.session(*at).stance().is_some_and(is_below));
        view.has_switched()
            && view.me().is_none()
            && !view.allowances.is_salvage
            && view.faults().is_quorum(below)
    }

    /// The era and floor of a restore that a merge lacks, and that f+1 peers show. Slots that have left a restored
    /// group carry its restore, though its certificate does not name their new group.
    pub(in crate::pass) fn shown_restore(&self, view: &View) -> Option<(Era, Ballot)> {
        let (own, ceiling) = (self.books.latest().restored, self.books.acceptor.staged_ceiling());
        let is_lacked =
            |it: &&Stance| own < it.restored && it.restored <= ceiling && !self.shares_history(it);
        let of = |at| {
            let stance = self.session(at).stance().filter(is_lacked)?;
            Some((stance.restored.era, stance.bounds.horizon.ballot))
        };
        let members = || (0..view.size()).filter(|_| self.books.is_merging());
        let is_shown =
            |it: &_| view.faults().include_honest(members().filter(|at| of(*at) == Some(*it)));
        members().filter_map(of).find(is_shown)
    }

    /// The members whose answers can't count, since they lack an era or a ceiling that the replica has. Nobody
    /// follows a replica outside the group, so it must tell them.
    pub(in crate::pass) fn members_behind(&self, view: &View) -> impl Iterator<Item = NodeId> {
        let is_behind = |it: &Stance| it.bounds.minimum.max(it.bounds.ceiling) < self.floor();
        let needed = (0..view.size()).filter(|_| view.me().is_none() && self.books.is_merging());
        let behind = needed.filter(move |at| self.session(*at).stance().is_some_and(is_behind));
        behind.map(|at| view.node_of(at))
    }

    pub(in crate::pass) fn may_vouch(&self, view: &View) -> bool {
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

    pub(in crate::pass) fn progress(&self, cx: Context) -> Progress {
        Progress {
            is_merging: self.books.durable().condition != Condition::Voting,
            watermark: self.books.durable().watermark,
            moved_at: self.moved_at,
            cause: self.cause(cx),
            lowest_claim: self.lowest_claim(cx.view),
            unsettled_keys: self.agenda.len().max(self.books.acceptor.open_writes()),
        }
    }

    fn lowest_claim(&self, view: &View) -> Option<(Ballot, Vec<NodeId>)> {
        let claims = claims(view, &self.books, &self.sources);
        let lowest = claims.iter().map(|(_, claim)| *claim).min()?;
        let members = claims.iter().filter(|it| it.1 == lowest).map(|it| view.node_of(it.0));
        let is_behind = self.votes(view) && lowest < self.books.durable().watermark;
        is_behind.then(|| (lowest, members.collect()))
    }

    /// Whether its merge or its watermark has long stood still.
    pub(super) fn is_stalled(&self, now: Micros, view: &View) -> bool {
        self.moved_at + 2 * view.settings.lateness <= now
    }

    pub(in crate::pass) fn is_merge_stalled(&self, cx: Context) -> bool {
        self.books.is_merging() && self.is_stalled(cx.now, cx.view)
    }

    /// Whether its merge has long been held back by something that is wrong with this namespace alone: a key or
    /// a ceiling that takes a writer, members that have not merged it for that reason, or ones that can't count in it.
    pub(in crate::pass) fn waits_for_writer(&self, now: Micros, view: &View) -> bool {
        let (faults, covers) = (view.faults(), self.covers(view));
        let conditions = || covers.iter().map(|it| (it.member, it.condition));
        // A listing can't end while keys that wait for a writer fill its hints.
        let is_exhausted = |at: &usize| {
            let session = self.session(*at);
            let is_crowded = session.hints.len() > view.settings.hints / 2;
            session.listed().is_some() || is_crowded && self.agenda.offered().is_some()
        };
        let declared = view.allowances.declared.iter().copied();
        let others = (0..view.size()).filter(is_exhausted).chain(declared);
        let voters = conditions().filter(|it| it.1 == Condition::Voting).map(|it| it.0);
        let is_estranged = |at: &usize| self.is_estranged(view, *at);
        let is_heard = |at: usize| {
            conditions().any(|it| it.0 == at)
                || self.session(at).stance().is_some() && !is_estranged(&at)
        };
        let has_everyone = (0..view.size()).all(is_heard) && view.admits(conditions());
        let lacks_voters = !faults.is_quorum(voters) && !has_everyone;
        let ceiling = self.books.acceptor.staged_ceiling();
        let is_ahead =
            |at: &usize| self.session(*at).stance().is_some_and(|it| it.bounds.ceiling > ceiling);
        let ahead = || (0..view.size()).filter(is_ahead);
        let endorsed = covers.iter().map(|it| it.endorsed).max().unwrap_or_default();
        let is_behind =
            |at| self.session(at).stance().is_some_and(|it| it.bounds.ceiling < endorsed);
        let lacks_ceiling = ahead().next().is_some() || (0..view.size()).any(is_behind);
        let needs_writer =
            self.agenda.offered().is_some() || lacks_ceiling && self.agenda.len() == 0;
        let needs_writer =
            needs_writer || faults.include_honest((0..view.size()).filter(is_estranged));
        // A copy that lacks a key would stop the switch, and with it every namespace.
        let merged = covers.iter().filter(|it| it.is_merged).map(|it| it.member);
        // Once a member votes, its operator may take the next disk away.
        let patience = if self.books.latest().condition == Condition::Lost { 5 } else { 2 };
        let is_to_blame = self.unblamed_at + patience * view.settings.lateness <= now;
        self.is_stalled(now, view)
            && (if view.me().is_some() { is_to_blame } else { faults.is_quorum(merged) })
            && faults.is_quorum(others.chain(ahead()))
            && (lacks_voters || needs_writer && !self.agenda.has_fresh())
    }

    /// Whether a member's listing has ended, and can't count for its horizon or its restore.
    fn is_estranged(&self, view: &View, member: usize) -> bool {
        self.session(member).listed().is_some() && self.listed_horizon(view, member).is_none()
    }

    fn cause(&self, cx: Context) -> Option<Cause> {
        let (view, watermark) = (cx.view, self.books.latest().watermark);
        let nodes =
            |members: &mut dyn Iterator<Item = usize>| members.map(|it| view.node_of(it)).collect();
        if !self.has_use_for_peers(view) {
            return Some(Cause::Suspended);
        } else if !self.books.is_merging() && watermark >= self.books.acceptor.minimum() {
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
        let undeclared = || (0..view.size()).filter(|at| !view.allowances.declared.contains(at));
        let conditions = || undeclared().filter_map(|at| Some((at, stance(at)?.condition)));
        let covers = self.covers(view);
        let counts = |at: &usize| {
            let is_ahead = |it: &Cover| {
                if self.books.is_merging() { it.is_merged } else { it.allows > watermark }
            };
            covers
                .iter()
                .any(|it| it.member == *at && it.condition == Condition::Voting && is_ahead(it))
        };
        let is_ahead = |at| {
            stance(at).is_some_and(|it| it.bounds.ceiling > self.books.acceptor.staged_ceiling())
        };
        let estranged = || undeclared().filter(|at| self.is_estranged(view, *at) || is_ahead(*at));
        let voters = covers.iter().filter(|it| it.condition == Condition::Voting);
        let has_voters =
            view.faults().is_quorum(voters.map(|it| it.member).filter(|at| !is_ahead(*at)));
        Some(if cx.is_full(&self.books.namespace()) {
            Cause::Full
        } else if self.books.is_merging() && !view.admits(conditions()) {
            Cause::Lost(nodes(&mut view.lost(conditions()).into_iter()))
        } else if let Some(losers) = self.agenda.losers().filter(|_| self.books.is_merging()) {
            Cause::Lost(nodes(&mut (0..view.size()).filter(|at| losers.contains(at))))
        } else if self.books.is_merging() && self.agenda.witnesses().next().is_some() {
            Cause::Doubted(nodes(&mut self.agenda.witnesses()))
        } else if !has_voters && estranged().next().is_some() {
            Cause::Unverified(nodes(&mut estranged()))
        } else if let Some((id, sides)) = self.agenda.disputed().filter(|_| self.books.is_merging())
        {
            Cause::Disputed(
                *id,
                nodes(&mut sides.iter().copied().filter(|it| view.me() != Some(*it))),
            )
        } else if let Some(id) = self.agenda.offered() {
            // No writer can pass an unreadable top that is no older than any other, so it takes another copy.
            let silent: Vec<_> = nodes(&mut undeclared().filter(|at| stance(*at).is_none()));
            match self.is_unreadable(&id) && !silent.is_empty() {
                true => Cause::Following(silent),
                false => Cause::Undecided(id),
            }
        } else if self.comparison.is_scanning() || self.unchecked.len() > 0 {
            Cause::Comparing
        } else {
            Cause::Following(nodes(
                &mut (0..view.size()).filter(|at| view.me() != Some(*at) && !counts(at)),
            ))
        })
    }

    pub(in crate::pass) fn note_offer(&mut self, id: Id) {
        self.agenda.note_offer(id);
        self.books.acceptor.note_offer(id);
    }
}
