//! The pass of one namespace. It takes in what peers show, and raises the watermark as far as that allows.

mod advance;
mod head_starts;
mod intake;
mod keys;

pub(super) use intake::Counted;
pub(super) use keys::Taken;

use super::agenda::Agenda;
use super::api::{Settings, Stored};
use super::books::Books;
use super::comparison::Comparison;
use super::endorser::Endorser;
use super::hints::Hints;
use super::receipts::Receipts;
use super::source::{Session, Source};
use super::view::{Context, View};
use quorate_protocol::crypto::Signature;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::head_start::HeadStarts;
use quorate_protocol::formats::pass::{Evidence, Report, Stance};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::Namespace;
use quorate_protocol::time::Micros;

/// What tells one report from another.
type Shown = (Stance, [Option<Signature>; 2], Vec<(Horizon, Ballot)>, HeadStarts, Micros);

pub(super) struct Pass {
    books: Books,
    receipts: Receipts,
    /// By member.
    sources: Vec<Source>,
    /// Its own keys that a comparison or a merge has yet to look up.
    unchecked: Hints,
    /// How many undecided writes it has copied from no more than f holders.
    rare_copies: usize,
    agenda: Agenda,
    comparison: Comparison,
    endorser: Endorser,
    /// Whether its merge could end, were the replica allowed to end one.
    has_merged: bool,
    /// Whether its merge has found no room for some keys, and has not caught up since.
    lacks_room: bool,
    /// Whether it has [excused](Pass::excuse) keys that it no longer remembers.
    has_forgotten_keys: bool,
    /// Whether it has dismissed hints that another merge would need, so that no cursor may outlast this one.
    has_waived_hints: bool,
    moved_at: Micros,
    /// Whether its merge has stored a key that it needed, or compared one, since the last tick.
    has_gained: bool,
    /// When it last had, or lacked the members that any namespace's would.
    unblamed_at: Micros,
    /// Its ceiling at the last tick.
    last_ceiling: Ballot,
    /// When that first rose, and last, while its merge has waited for a writer.
    writers_seen: Option<(Micros, Micros)>,
    /// If the replica is outside the group, the first ballot of that group's last restore.
    group_restored: Option<Ballot>,
    /// See [`Pass::awaits_old_group`].
    awaited_until: Option<Micros>,
    next_tick: Micros,
    last_shown: Option<Shown>,
}

impl Pass {
    pub(super) fn new(cx: Context, namespace: Namespace, stored: Stored) -> Self {
        let (seed, is_empty) = (cx.view.seed, cx.host.store().is_empty(&namespace));
        let mut pass = Self {
            books: Books::new(cx.view, namespace, stored),
            receipts: Receipts::new(seed),
            sources: Vec::new(),
            unchecked: Hints::new(seed),
            rare_copies: 0,
            agenda: Agenda::new(seed),
            comparison: Comparison::default(),
            endorser: Endorser::default(),
            has_merged: false,
            lacks_room: false,
            has_forgotten_keys: false,
            has_waived_hints: false,
            moved_at: cx.now,
            has_gained: false,
            unblamed_at: cx.now,
            last_ceiling: Ballot::ZERO,
            writers_seen: None,
            group_restored: None,
            awaited_until: None,
            next_tick: 0,
            last_shown: None,
        };
        pass.start_over(cx.view, &[]);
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

    pub(super) fn next_tick(&self) -> Micros {
        self.next_tick
    }

    pub(super) fn receipts_mut(&mut self) -> &mut Receipts {
        &mut self.receipts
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

    pub(super) fn lacks_room(&self) -> bool {
        self.lacks_room && self.books.is_merging()
    }

    /// Whether its merge has ended on disk.
    pub(super) fn has_resumed(&self) -> bool {
        self.books.durable().condition == Condition::Voting
    }

    /// Forgets what peers have said, for a new group, incarnation or override. No lookup may be under way.
    ///
    /// It keeps the hints and cursors of the `former` members, who are in their old order. Their listings then show
    /// only what an unbroken session would have.
    pub(super) fn start_over(&mut self, view: &View, former: &[NodeId]) {
        let new = (0..view.size()).map(|_| Source::new(view.seed)).collect();
        let old = std::mem::replace(&mut self.sources, new);
        (self.receipts, self.agenda) = (Receipts::new(view.seed), Agenda::new(view.seed));
        let has_all_hints = !std::mem::take(&mut self.has_waived_hints);
        for (node, Source { session, .. }) in former.iter().zip(old).filter(|_| has_all_hints) {
            if let Some(member) = view.member(*node) {
                let hinted = self.sources[member].session.resume(session);
                hinted.into_iter().for_each(|id| self.agenda.add_hinted(id, None, member));
            }
        }
        if self.unchecked.len() > 0 || self.has_forgotten_keys || self.comparison.is_scanning() {
            self.forget_comparison();
        }
        self.unchecked = Hints::new(view.seed);
        (self.has_merged, self.has_forgotten_keys, self.awaited_until) = (false, false, None);
        self.group_restored = view.me().is_none().then(|| self.group_restored.unwrap_or_default());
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

    /// Starts over in a new incarnation. What its peers have accepted still holds, so no replay needs those batches again.
    pub(super) fn reincarnate(&mut self, view: &View) {
        let mut receipts = std::mem::replace(&mut self.receipts, Receipts::new(view.seed));
        self.start_over(view, &Vec::from_iter(view.nodes()));
        if let Some(me) = view.me() {
            receipts.forget(me);
            self.receipts = receipts;
        }
    }

    /// Starts over under a new map. A member that goes on voting still awaits its recent batches' votes.
    pub(super) fn regroup(&mut self, view: &View, former: &[NodeId], was_among_voters: bool) {
        let mut receipts = std::mem::replace(&mut self.receipts, Receipts::new(view.seed));
        self.start_over(view, former);
        if was_among_voters && view.is_among_voters() && !self.books.is_merging() {
            receipts.regroup(view);
            self.receipts = receipts;
        }
    }

    /// What a comparison has found holds for one group, and only until an override.
    pub(super) fn forget_comparison(&mut self) {
        self.comparison = Comparison::default();
    }

    /// A member has a new incarnation, so nothing that it has said counts.
    pub(super) fn supersede(&mut self, member: usize) {
        self.sources[member].supersede();
        self.receipts.forget(member);
        self.sources.iter_mut().for_each(|source| source.session.unfence());
    }

    /// Returns whether the restore is news. Nothing that was learned before it may count then.
    pub(super) fn restore(&mut self, era: Era, floor: Ballot) -> bool {
        self.group_restored = self.group_restored.map(|it| it.max(Ballot::first_of(era)));
        let is_news = self.books.restore(era, floor);
        if is_news {
            self.endorser = Endorser::default();
            self.forget_comparison();
        }
        is_news
    }

    pub(super) fn hurry(&mut self, now: Micros, view: &View, first: Ballot) {
        self.books.acceptor.raise_minimum(first);
        self.endorser.hurry(now, view, first);
    }

    /// It takes one ballot at a time, so that no writer can put off an era's horizon.
    pub(super) fn hurry_on_request(&mut self, now: Micros, view: &View, ballot: Ballot) {
        if ballot <= self.books.durable().watermark && !self.endorser.is_hurrying() {
            self.endorser.hurry(now, view, ballot);
        }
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
            head_starts: Some(self.books.durable().head_starts.clone()),
            present: self.books.present(),
        };
        Report { namespace: self.books.namespace(), stance: self.stance(view), evidence }
    }

    /// Whether its report has changed since the last call.
    pub(super) fn has_new_report(&mut self, view: &View) -> bool {
        let ceiling = self.books.latest().signed_ceiling.as_ref().map(|it| it.signature);
        let certificates = self.books.certificates().0.iter();
        let horizons = certificates.map(|it| (it.horizon(), it.ripe())).collect();
        let signatures = [ceiling, self.endorser.own().map(|it| it.signature)];
        let shown = (
            self.stance(view),
            signatures,
            horizons,
            self.books.durable().head_starts.clone(),
            self.books.present(),
        );
        self.last_shown.replace(shown) != self.last_shown
    }

    /// Whether a member that says this of itself can count. One that has dropped keys does only once the
    /// replica has its horizon, or the replica would show them as absent under none.
    /// A salvage ignores horizons, and may have only one member that shows any.
    pub(super) fn can_count(&self, view: &View, stance: &Stance) -> bool {
        let has_horizon = stance.bounds.horizon.ballot <= self.books.latest().horizon.ballot
            && self.books.explains_drops(stance.bounds.ripe_horizon());
        self.shares_history(stance)
            && (has_horizon || view.allowances.is_salvage || self.voids_horizon_of(stance))
    }

    /// Whether a restore that the replica has brought from its own group voids a member's horizon. It can never
    /// have that horizon, and would lose it anyway once the slots are its group's.
    fn voids_horizon_of(&self, stance: &Stance) -> bool {
        stance.restored.max(stance.bounds.horizon.ballot) < self.books.latest().restored
    }

    /// Whether no restore lies between the member and the replica. One that the member's horizon has passed
    /// is over, and slots that have moved since may carry another group's.
    ///
    /// A replica outside the group may bring a restore of its own, which erased nothing that the group holds.
    fn shares_history(&self, stance: &Stance) -> bool {
        let own = self.books.latest().restored;
        (self.group_restored.unwrap_or(own).min(own)..=own).contains(&stance.restored)
            || stance.bounds.horizon.ballot >= stance.restored.max(own)
            || *stance == Stance::vacant()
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
        ledger.watermark.max(ledger.highest_horizon()).max(ledger.suspect_below)
    }

    /// Once the group has switched, its members' tops only serve merges.
    fn has_use_for_peers(&self, view: &View) -> bool {
        self.books.is_merging() || !view.has_switched()
    }

    pub(super) fn listing_due(&self, view: &View, member: usize) -> Option<Micros> {
        let (source, settings) = (&self.sources[member], &view.settings);
        let due = source.session.listing_due(self.books.is_merging(), settings);
        let due = due.filter(|_| self.has_use_for_peers(view))?;
        let after_switch = view.lists_from.filter(|_| !source.session.has_cursor());
        let turn = after_switch.map_or(0, |at| at + member as Micros * settings.period);
        Some(if self.books.is_merging() { due } else { due.max(source.rests_until).max(turn) })
    }

    /// Whether it follows so many voters that it needs no other member, unless one of them lies or fails. A merge
    /// counts on its replays.
    pub(super) fn follows_quorum(&self, view: &View) -> bool {
        let follows = |at: &usize| {
            let session = self.session(*at);
            session.is_following()
                && session.listed().is_some_and(|it| it.condition == Condition::Voting)
                || self.books.is_merging() && session.next_receipt().is_some()
        };
        let own = view.me().filter(|_| !self.books.is_merging());
        view.faults().is_quorum((0..view.size()).filter(follows).chain(own))
    }

    /// From when a listing of a member that is beyond that quorum is worth its cost, while writers are at work.
    ///
    /// It names no write below the watermark, so it grows no longer for the wait. And a peer that keeps breaking its
    /// session is listed once, where each break would cost a listing.
    pub(super) fn spare_until(&self, view: &View, member: usize) -> Micros {
        let Settings { lateness, longest_pause, .. } = view.settings;
        let after = |wait| self.sources[member].unlisted_since.map_or(Micros::MAX, |it| it + wait);
        let is_level = self.books.latest().watermark >= self.books.acceptor.minimum();
        match self.books.is_merging() {
            // Clients are waiting.
            true if view.has_switched() => 0,
            true => after(2 * lateness),
            false if is_level => after(4 * longest_pause),
            false => after(4 * longest_pause).min(self.moved_at + longest_pause / 4),
        }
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
