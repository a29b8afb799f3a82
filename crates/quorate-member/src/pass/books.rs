//! One namespace's acceptor and ledger: what is staged, what is durable, and what the replica may show.

use std::collections::BTreeMap;
use std::mem::take;
use std::task::Poll;

use super::api::{Host, Part, Stored};
use super::settling::Settling;
use super::view::View;
use crate::acceptor::{Acceptance, Acceptor, Top};
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::{Bounds, Ceiling, Horizon, State};
use quorate_protocol::formats::head_start::{HeadStart, MAX_HEAD_STARTS};
use quorate_protocol::formats::horizon::{Certificates, HorizonCertificate};
use quorate_protocol::formats::ledger::{Ledger, Switch};
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::storage::writes::{Change, Dead, Entry, Update, WriteStore};
use quorate_protocol::time::{Micros, Now, SECOND};

pub(super) struct Books {
    namespace: Namespace,
    pub(super) acceptor: Acceptor,
    settling: Settling,
    latest: Ledger,
    in_flight: Option<Ledger>,
    durable: Ledger,
    certificates: Certificates,
    has_new_certificates: bool,
    /// When the latest ledger must be on its way to the disk, if it has changed.
    commit_by: Option<Micros>,
    /// The wall clock at the last poll, and the latest time that a writer has signed since.
    wall: Micros,
    heard_clock: Micros,
    /// See [`Books::follow_present`].
    group_present: Micros,
    /// What the store was last told to drop.
    dead: Dead,
    /// How many commits have begun, and how many have landed.
    commits: (u64, u64),
    /// The keys whose tops it can't read. Each has the tightest bound on its ballot, once that is known.
    unreadable: BTreeMap<Id, Option<Rank>>,
    /// During a switch, the tops that it had accepted before that.
    old_accepts: BTreeMap<Id, Fingerprint>,
}

/// A top as a listing shows it. That bounds its own ballot, where the index bounds only its segment's.
fn listed(store: &dyn WriteStore, top: Entry) -> Option<Rank> {
    let wanted = BTreeMap::from([(top.key.namespace, Ballot::ZERO)]);
    let Ok(Poll::Ready(listing)) = store.try_entries(&wanted, top.position, 1) else { return None };
    let found = listing.entries.into_iter().find(|it| it.key == top.key)?;
    Some(Rank { ballot: found.bound, fingerprint: found.fingerprint })
}

impl Books {
    pub(super) fn new(view: &View, namespace: Namespace, stored: Stored) -> Self {
        let Stored { ledger, certificates, open } = stored;
        let (settings, faults) = (view.settings.acceptor, view.faults());
        let mut books = Self {
            namespace,
            acceptor: Acceptor::new(settings, faults, view.seed, ledger.ceiling, open),
            // They may come from a set whose notes are being deleted.
            has_new_certificates: !certificates.0.is_empty(),
            certificates: Certificates::default(),
            settling: Settling::new(&ledger),
            latest: ledger.clone(),
            in_flight: None,
            durable: ledger,
            commit_by: Some(0),
            wall: 0,
            heard_clock: 0,
            group_present: 0,
            dead: Dead::default(),
            commits: (0, 0),
            unreadable: BTreeMap::new(),
            old_accepts: BTreeMap::new(),
        };
        books.recall_old_accepts(view);
        books.enter_group(view, &Vec::from_iter(books.accepted_in().iter().map(|it| it.0)));
        // A set may have ended before its ledger showed them, and a replica takes no certificate twice.
        for certificate in &certificates.0 {
            books.learn_certificate(view, certificate);
        }
        books
    }

    /// A restart forgets which accepts came before the switch. Those below every later one did.
    fn recall_old_accepts(&mut self, view: &View) {
        if let Some(Switch { from, lowest }) = &self.durable.switch
            && view.is_old_group(from.iter().copied())
            && !self.durable.is_suspect()
        {
            let is_old =
                |id| self.acceptor.durable_top(&id).is_some_and(|it| it.rank.ballot < *lowest);
            self.old_accepts = self.acceptor.durable_accepts().filter(|it| is_old(it.0)).collect();
        }
    }

    /// Keeps [`Ledger::switch`] true of a commit that has accepts, which it made among the members `known`.
    fn note_switch(&mut self, view: &View, known: &[(NodeId, u32)], changes: &[(Id, Change)]) {
        let members = |group: &[(NodeId, u32)]| Vec::from_iter(group.iter().map(|it| it.0));
        let is_old = |group: &[(NodeId, u32)]| view.is_old_group(group.iter().map(|it| it.0));
        let so_far = match (is_old(known), is_old(&self.latest.accepted_in)) {
            (true, _) => None,
            (_, true) => {
                Some(Switch { from: members(&self.latest.accepted_in), lowest: Ballot::MAX })
            }
            _ => self.latest.switch.clone(),
        };
        let ballots = changes.iter().filter_map(|(_, change)| match change {
            Change::Top(Some(write), State::Accepted) => Some(write.rank().ballot),
            _ => None,
        });
        let switch = so_far.map(|it| Switch { lowest: ballots.fold(it.lowest, Ballot::min), ..it });
        if switch != self.latest.switch {
            self.edit(0).switch = switch;
        }
    }

    /// Takes in a new group. The last one in which it may have accepted had the members `last`, if that is known.
    pub(super) fn enter_group(&mut self, view: &View, last: &[NodeId]) {
        if !view.has_switched() && view.is_old_group(view.nodes()) {
            self.old_accepts.clear();
        } else if view.is_old_group(last.iter().copied()) {
            self.old_accepts = self.acceptor.durable_accepts().collect();
        }
    }

    /// What it shows a merge from the old group. Accepts in two groups make a quorum of neither.
    pub(super) fn for_old_group(&self, view: &View, id: Id, top: Top) -> Top {
        // One that has left has no later accepts, unless it stayed at first and was then swapped out.
        let last = self.accepted_in().iter().map(|it| it.0);
        if view.has_switched() && (last.len() == 0 || view.is_old_group(last)) {
            return top;
        }
        let is_old = self.old_accepts.get(&id) == Some(&top.rank.fingerprint);
        if top.state == State::Accepted && !is_old {
            Top { state: State::Copied, ..top }
        } else {
            top
        }
    }

    pub(super) fn key(&self, id: Id) -> Key {
        Key { namespace: self.namespace, id }
    }

    pub(super) fn namespace(&self) -> Namespace {
        self.namespace
    }

    /// The ledger once everything staged is on disk.
    pub(super) fn latest(&self) -> &Ledger {
        &self.latest
    }

    pub(super) fn durable(&self) -> &Ledger {
        &self.durable
    }

    pub(super) fn certificates(&self) -> &Certificates {
        &self.certificates
    }

    /// See [`Ledger::accepted_in`]. A suspect top shows as accepted although it may never have been.
    pub(super) fn accepted_in(&self) -> &[(NodeId, u32)] {
        if self.durable.is_suspect() { &[] } else { &self.durable.accepted_in }
    }

    /// Edits the ledger, which must then be in a commit that begins by `deadline`.
    fn edit(&mut self, deadline: Micros) -> &mut Ledger {
        self.commit_by = Some(self.commit_by.map_or(deadline, |by| by.min(deadline)));
        &mut self.latest
    }

    pub(super) fn is_merging(&self) -> bool {
        self.latest.condition != Condition::Voting
    }

    pub(super) fn bounds(&self) -> Bounds {
        let Ledger { watermark, endorsed, horizon, ripe, .. } = self.durable;
        let (ceiling, minimum) = (self.acceptor.ceiling(), self.acceptor.minimum());
        Bounds {
            ceiling,
            minimum,
            watermark,
            endorsed,
            horizon,
            ripe,
            unsettled: self.latest.unsettled,
        }
    }

    /// Takes in a ballot that 2f+1 watermarks have reached.
    pub(super) fn settle_below(&mut self, reached: Ballot, deadline: Micros) {
        self.settling.settle(reached);
        self.review_unsettled(deadline);
    }

    fn review_unsettled(&mut self, deadline: Micros) {
        let (old, ceiling) = (self.latest.unsettled, self.acceptor.staged_ceiling());
        let new = self.settling.review(old, ceiling, self.wall);
        self.set_unsettled(new, deadline);
    }

    /// Has its account of unsettled ballots cover `more` too.
    pub(super) fn add_unsettled(&mut self, more: Unsettled) {
        if !self.settling.has_passed(self.acceptor.staged_ceiling()) {
            let joined = self.settling.join(self.latest.unsettled, more);
            self.set_unsettled(joined, 0);
        }
    }

    fn set_unsettled(&mut self, unsettled: Unsettled, deadline: Micros) {
        if unsettled != self.latest.unsettled {
            self.edit(deadline).unsettled = unsettled;
        }
    }

    /// The tops that it may drop.
    pub(super) fn dead(&self) -> Dead {
        self.dead_by(&self.durable)
    }

    /// A horizon's clock never falls, and may date from a moment when clocks were ahead. So it only bounds
    /// the drops, which also wait for the present clocks of a writer and of 2f+1 members.
    fn dead_by(&self, ledger: &Ledger) -> Dead {
        let Ledger { watermark, horizon, ripe, .. } = *ledger;
        let most = Dead::under(&Bounds { watermark, horizon, ripe, ..Bounds::default() });
        Dead { clock: most.clock.min(self.group_present), ..most }
    }

    /// See [`Evidence::present`](quorate_protocol::formats::pass::Evidence::present). It never repeats what peers have
    /// said, or a time from the future could keep itself alive among them.
    pub(super) fn present(&self) -> Micros {
        self.durable.horizon.clock.min(self.durable.signed_clock).min(self.wall)
    }

    /// A time that both the operator's last restore and a writer have dated as past. Clients already count every
    /// member's horizon as having reached it, and it hastens no [drop](Books::dead_by).
    pub(super) fn time_of_copies(&self) -> Micros {
        let signed = self.latest.signed_ceiling.as_ref().map_or(0, |it| it.body.clock);
        signed.min(Micros::from(self.latest.restored.era.0) * SECOND)
    }

    /// Takes the present that 2f+1 members show now. Its own clock is only one of those, whether fast or slow.
    pub(super) fn follow_present(&mut self, present: Micros) {
        self.group_present = present;
    }

    /// The fingerprint of each key's top in the store, even if that can't be read.
    pub(super) fn stored(
        &self,
        host: &dyn Host,
        ids: impl Iterator<Item = Id>,
    ) -> Vec<Fingerprint> {
        let keys = Vec::from_iter(ids.map(|id| self.key(id)));
        let mut found = host.fingerprints(&keys);
        for (key, it) in keys.iter().zip(&mut found).filter(|it| *it.1 == Fingerprint::NO_ANSWER) {
            *it = Entry::rank(host.store().entry(key)).fingerprint;
        }
        found
    }

    /// Leaves out most of the writes that are their keys' tops already, which is cheaper than asking for each top.
    pub(super) fn unless_stored(
        &self,
        host: &dyn Host,
        writes: &[(Id, Fingerprint)],
    ) -> Vec<(Id, Fingerprint)> {
        let stored = host.fingerprints(&Vec::from_iter(writes.iter().map(|it| self.key(it.0))));
        let each = writes.iter().copied().zip(stored);
        each.filter(|((id, shown), stored)| {
            shown != stored
                || *stored == Fingerprint::NO_ANSWER
                || !self.acceptor.is_surely_at_rest(id)
        })
        .map(|it| it.0)
        .collect()
    }

    /// What it may say of a key. The ballot may be an upper bound.
    pub(super) fn top(&self, store: &dyn WriteStore, id: Id) -> Top {
        self.top_over(id, || Entry::rank(store.entry(&self.key(id))))
    }

    /// The same, given the fingerprint that the store shows and a bound on its ballot.
    #[inline]
    pub(super) fn top_over(&self, id: Id, stored: impl FnOnce() -> Rank) -> Top {
        let listed = self.acceptor.durable_top(&id);
        let Top { rank, state } = listed.unwrap_or_else(|| self.stored_top(stored(), id));
        let is_suspect = self.durable.is_suspect()
            && listed.is_none_or(|top| top.rank.ballot < self.durable.suspect_below);
        Top { rank, state: if is_suspect { state.min(State::Accepted) } else { state } }
    }

    /// What a follower's lookup is shown, given what the store shows.
    ///
    /// A listing reads the store, so it can name a top whose commit has yet to land. The follower would take the
    /// older top as that one's successor, and forget its hint.
    #[inline]
    pub(super) fn for_followers(&self, id: Id, stored: Rank) -> Top {
        let top = self.top_over(id, || stored);
        let is_behind = top.rank.fingerprint != stored.fingerprint
            && !stored.is_absent()
            && self.may_be_staged(stored, id);
        if is_behind { self.staged_top(stored) } else { top }
    }

    /// What a client is shown of a top. Until a restore's era is complete, an erased write can replace any older
    /// one. So those count as copies, and a client that needs such a key must decide it in the new era.
    #[inline]
    pub(super) fn for_clients(&self, id: Id, top: Top) -> Top {
        let is_older = |top: Top| top.rank.ballot < self.durable.restored;
        let may_fall =
            self.latest.is_restoring && self.acceptor.durable_top(&id).is_none_or(is_older);
        if may_fall { Top { state: State::Copied, ..top } } else { top }
    }

    /// Whether the store's top may be from a commit that has yet to land.
    #[inline]
    fn may_be_staged(&self, stored: Rank, id: Id) -> bool {
        self.acceptor.latest_top(&id).is_some_and(|staged| {
            staged.rank.fingerprint == stored.fingerprint || self.acceptor.staged_tops(&id) > 1
        })
    }

    /// Nothing is known of such a top.
    fn staged_top(&self, stored: Rank) -> Top {
        let ballot = self.acceptor.staged_ceiling().previous();
        Top { rank: Rank { ballot, ..stored }, state: State::Copied }
    }

    #[inline]
    fn stored_top(&self, mut rank: Rank, id: Id) -> Top {
        if self.may_be_staged(rank, id) {
            return self.staged_top(rank);
        }
        rank.ballot = rank.ballot.min(self.acceptor.unlisted_bound().previous());
        if let Some(Some(tight)) = self.unreadable.get(&id)
            && tight.fingerprint == rank.fingerprint
        {
            rank = rank.min(*tight);
        }
        Top { rank, state: State::Final }
    }

    pub(super) fn is_unreadable(&self, id: &Id) -> bool {
        self.unreadable.contains_key(id)
    }

    pub(super) fn set_unreadable(&mut self, store: &dyn WriteStore, ids: Vec<Id>) {
        let bound = |id: Id| {
            let entry = store.entry(&self.key(id))?;
            let known = self.unreadable.get(&id).copied().flatten();
            known.filter(|it| it.fingerprint == entry.fingerprint).or_else(|| listed(store, entry))
        };
        self.unreadable = ids.into_iter().map(|id| (id, bound(id))).collect();
    }

    /// Forgets that the key's top is unreadable, if another is on its way to the disk.
    pub(super) fn note_replaced(&mut self, id: &Id) {
        if self.acceptor.staged_tops(id) > 0 {
            self.unreadable.remove(id);
        }
    }

    /// Takes in a ceiling whose signer may write.
    pub(super) fn raise_ceiling(&mut self, now: Micros, signed: Signed<Ceiling>) {
        self.acceptor.raise_ceiling(signed.body.ballot());
        if self.is_news(&signed.body) {
            self.edit(now).signed_ceiling = Some(signed);
        }
    }

    /// Takes in the time of a ceiling that a writer has lately signed. It counts from the next poll.
    pub(super) fn hear_clock(&mut self, signed: &Signed<Ceiling>) {
        // The one that it keeps was counted when it came, and may be of any age by now.
        if self.latest.signed_ceiling.as_ref() != Some(signed) {
            self.heard_clock = self.heard_clock.max(signed.body.clock);
        }
    }

    /// Keeps no signed time that its own clock has yet to reach, so that two clocks which are wrong at
    /// different moments never confirm each other.
    pub(super) fn read_clock(&mut self, now: Now) {
        let signed = self.latest.signed_clock.max(take(&mut self.heard_clock)).min(now.wall);
        self.wall = now.wall;
        self.review_unsettled(now.steady);
        if signed != self.latest.signed_clock {
            self.edit(now.steady).signed_clock = signed;
        }
    }

    pub(super) fn is_news(&self, ceiling: &Ceiling) -> bool {
        let order = |it: &Ceiling| (it.ballot(), it.clock);
        self.latest.signed_ceiling.as_ref().is_none_or(|own| order(&own.body) < order(ceiling))
    }

    /// Whether a horizon would raise its own. A restore has voided those below its era.
    pub(super) fn is_raised_by(&self, horizon: Horizon) -> bool {
        horizon.ballot >= self.latest.restored
            && self.latest.horizon.join(horizon) != self.latest.horizon
    }

    /// Takes in a horizon that is known to be certified. It is ignored until a ceiling covers it.
    pub(super) fn raise_horizon(&mut self, horizon: Horizon) {
        let is_covered = horizon.ballot <= self.acceptor.staged_ceiling();
        if is_covered && self.is_raised_by(horizon) {
            self.edit(0).horizon = self.latest.horizon.join(horizon);
            self.acceptor.raise_minimum(horizon.ballot);
        }
    }

    /// Takes in a ballot that is known to be ripe, as far as its horizon has reached that.
    pub(super) fn raise_ripe(&mut self, ripe: Ballot) {
        let ripe = ripe.min(self.latest.horizon.ballot);
        if ripe > self.latest.ripe {
            self.edit(0).ripe = ripe;
        }
    }

    /// Whether all that a peer may have dropped under this horizon is dead under its own. Clients tell from that
    /// which writes an absent key can have had.
    pub(super) fn explains_drops(&self, Horizon { ballot, clock }: Horizon) -> bool {
        // A restore has voided the certificates below its era.
        ballot <= self.latest.restored
            || ballot <= self.latest.ripe && clock <= self.latest.horizon.clock
    }

    /// Takes in a certified horizon of some slots, or a watermark of theirs, once a ceiling covers it.
    pub(super) fn add_head_start(&mut self, new: HeadStart) {
        let old = self.latest.head_starts.clone();
        let is_news = new.watermark > Ballot::ZERO || !self.latest.has_horizon_of(&new);
        let has_room = old.len() < MAX_HEAD_STARTS || old.iter().any(|it| it.slots == new.slots);
        if is_news && has_room && new.horizon.ballot <= self.acceptor.staged_ceiling() {
            self.acceptor.raise_minimum(new.horizon.ballot);
            self.edit(0).set_head_starts(old.iter().cloned().chain([new]));
        }
    }

    /// Forgets the head starts that the whole set has caught up with.
    ///
    /// A horizon that every slot has is the set's own, as it is for a peer that has joined them otherwise.
    pub(super) fn review_head_starts(&mut self, view: &View) {
        if self.latest.head_starts.is_empty() {
            return;
        }
        let (horizon, ripe) = self.latest.horizon_of(&view.group().scope.slots);
        self.raise_horizon(horizon);
        self.raise_ripe(ripe);
        let old = self.latest.head_starts.clone();
        if old.iter().any(|it| self.latest.has_caught_up_with(it)) {
            self.edit(0).set_head_starts(old.iter().cloned());
        }
    }

    /// Whether a certificate shows more than those that it has.
    pub(super) fn wants(&self, view: &View, certificate: &HorizonCertificate) -> bool {
        certificate.horizon().ballot >= self.latest.restored
            && self.certificates.lack(certificate, &view.group().scope.slots)
    }

    /// Whether a certificate's signers were once a group, if their signatures hold.
    pub(super) fn knows_group_of(&self, view: &View, certificate: &HorizonCertificate) -> bool {
        let mapped = || std::iter::once(&view.group().scope).chain(&view.group().other_scopes);
        let held = self.certificates.0.iter().map(|it| &it.scope);
        mapped().chain(held).any(|it| it.members == certificate.scope.members)
            || mapped().any(|it| certificate.is_witnessed_by(it))
            || view.former_groups.iter().any(|it| it.covers(&certificate.scope))
    }

    /// Takes in a certificate that has been checked, and keeps it for its peers. One of only some of its slots
    /// gives those a head start. Returns `false` if no ceiling covers it yet.
    pub(super) fn learn_certificate(
        &mut self,
        view: &View,
        certificate: &HorizonCertificate,
    ) -> bool {
        let (horizon, ripe, own) =
            (certificate.horizon(), certificate.ripe(), &view.group().scope.slots);
        let is_covered = horizon.ballot <= self.acceptor.staged_ceiling();
        if is_covered && self.wants(view, certificate) {
            let slots = certificate.scope.slots.intersection(own);
            if slots == *own {
                self.raise_horizon(horizon);
                self.raise_ripe(ripe);
            } else {
                self.add_head_start(HeadStart { slots, watermark: Ballot::ZERO, horizon, ripe });
            }
            self.certificates.0.push(certificate.clone());
            self.certificates.prune(own);
            self.has_new_certificates = true;
            self.edit(0);
        }
        is_covered
    }

    /// Raises the watermark toward `target`, as far as its own open tops allow. Returns whether it rose.
    pub(super) fn raise_watermark(&mut self, target: Ballot, deadline: Micros) -> bool {
        let target = target.min(self.acceptor.staged_ceiling());
        // Every open top below the target is overdue after this.
        self.acceptor.raise_minimum(target);
        let lowest_open = self.acceptor.overdue().next().map(|(ballot, _)| ballot);
        let watermark = lowest_open.map_or(target, |open| open.min(target));
        let rises = watermark > self.latest.watermark;
        if rises {
            self.edit(deadline).watermark = watermark;
            self.acceptor.forget_offers();
        }
        rises
    }

    pub(super) fn raise_endorsed(&mut self, endorsed: Ballot) {
        if endorsed > self.latest.endorsed {
            self.edit(0).endorsed = endorsed;
        }
    }

    pub(super) fn set_claimed(&mut self, claimed: Vec<(Micros, Ballot)>) {
        if claimed != self.latest.claimed {
            self.edit(0).claimed = claimed;
        }
    }

    /// Enters the era of a restore, unless it has, or has seen it complete. Returns whether it did.
    pub(super) fn restore(&mut self, era: Era, floor: Ballot) -> bool {
        let first = Ballot::first_of(era);
        let complete = self.latest.watermark.min(self.latest.horizon.ballot);
        if self.latest.restored.max(complete) >= first {
            return false;
        }
        self.acceptor.raise_ceiling(first);
        self.edit(0).restore(era, floor);
        // It claims less from now on, which needs no commit.
        self.in_flight.iter_mut().chain([&mut self.durable]).for_each(|it| it.restore(era, floor));
        (self.certificates, self.has_new_certificates) = (Default::default(), true);
        true
    }

    pub(super) fn end_restore(&mut self) {
        self.edit(0).is_restoring = false;
    }

    /// It stops voting at once. A lost disk stays lost until a merge ends.
    pub(super) fn begin_merge(&mut self, condition: Condition) {
        assert!(condition != Condition::Voting, "a merging replica does not vote");
        let is_lost =
            [&self.latest, &self.durable].iter().any(|it| it.condition == Condition::Lost);
        let condition = if is_lost { Condition::Lost } else { condition };
        self.edit(0).condition = condition;
        self.durable.condition = condition;
        self.in_flight.iter_mut().for_each(|ledger| ledger.condition = condition);
    }

    /// Its promises are forgotten, so it refuses everything under the ceilings that it has heard of.
    pub(super) fn end_merge(&mut self, endorsed: Ballot) {
        self.acceptor.raise_minimum(self.acceptor.staged_ceiling());
        let ledger = self.edit(0);
        (ledger.condition, ledger.endorsed) = (Condition::Voting, endorsed.max(ledger.watermark));
    }

    /// Makes a current candidate the key's top. Returns `false` if no ceiling covers it yet, or if it erases the key
    /// while a horizon is on its way to the disk. The store may show that commit beside the last one's bounds.
    pub(super) fn install(&mut self, id: Id, write: Option<Held>, state: State) -> bool {
        let is_alive = |write: &Held| !self.dead_by(&self.latest).includes(write.header());
        let write = write.filter(is_alive);
        (write.is_some() || self.shows_its_horizons()) && self.acceptor.install(id, write, state)
    }

    fn shows_its_horizons(&self) -> bool {
        let (staged, shown) = (&self.latest, &self.durable);
        (staged.horizon, staged.ripe) == (shown.horizon, shown.ripe)
            && staged.head_starts.iter().all(|it| shown.has_horizon_of(it))
    }

    /// The number of the commit that will hold all the tops that are staged now.
    pub(super) fn next_commit(&self) -> u64 {
        self.commits.0 + u64::from(self.acceptor.wants_commit())
    }

    pub(super) fn has_landed(&self, commit: u64) -> bool {
        self.commits.1 >= commit
    }

    /// When it needs a commit to begin.
    pub(super) fn commit_by(&self) -> Micros {
        let is_urgent = self.acceptor.wants_commit() || self.dead != self.dead();
        let due = self.commit_by.into_iter().chain(self.acceptor.states_due()).min();
        if is_urgent { 0 } else { due.unwrap_or(Micros::MAX) }
    }

    pub(super) fn take_part(&mut self, view: &View) -> Part {
        let changes = self.acceptor.take_changes();
        if changes.keys.iter().any(|(_, it)| matches!(it, Change::Top(_, State::Accepted))) {
            // One that has stopped voting may have left the incarnation in which it accepted.
            let has_stopped = self.is_merging() || view.has_switched();
            let known = Vec::from_iter(view.nodes().zip(view.numbers()).filter(|_| !has_stopped));
            self.note_switch(view, &known, &changes.keys);
            if known != self.latest.accepted_in {
                self.edit(0).accepted_in = known;
            }
        }
        if let Some(ceiling) = changes.ceiling {
            self.edit(0).ceiling = ceiling;
        }
        self.commits.0 += 1;
        self.in_flight = self.commit_by.take().map(|_| self.latest.clone());
        // A key may show as absent only under a horizon that the replica shows too.
        let dead = self.dead();
        let dead = (std::mem::replace(&mut self.dead, dead) != dead).then_some(dead);
        Part {
            namespace: self.namespace,
            update: Update { keys: changes.keys, dead },
            ledger: self.in_flight.clone(),
            certificates: take(&mut self.has_new_certificates).then(|| self.certificates.clone()),
        }
    }

    pub(super) fn landed(&mut self, now: Micros) -> Vec<Acceptance> {
        self.commits.1 += 1;
        if let Some(ledger) = self.in_flight.take() {
            assert!(ledger.watermark >= self.durable.watermark, "a watermark only rises");
            assert!(ledger.watermark <= ledger.ceiling, "a restart keeps the minimum above it");
            self.durable = ledger;
        }
        self.acceptor.landed(now)
    }
}
