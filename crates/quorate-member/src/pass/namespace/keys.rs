//! Which of a namespace's keys need a lookup, and what one settles.

use std::collections::BTreeSet;

use super::Pass;
use crate::acceptor::PREFETCHED;
use crate::pass::view::{Context, View};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::pass::Stance;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::rules::pass::Allowances;
use quorate_protocol::time::Micros;

/// A key that is about to be looked up.
pub(in crate::pass) struct Taken {
    pub(in crate::pass) id: Id,
    /// Its top in the store.
    pub(in crate::pass) stored: Fingerprint,
    /// The top that the peers most likely hold.
    pub(in crate::pass) expected: Fingerprint,
}

impl Pass {
    pub(in crate::pass) fn has_fresh_keys(&self) -> bool {
        self.agenda.has_fresh()
    }

    /// When a lookup is due, if enough members could answer one.
    pub(in crate::pass) fn lookup_due(&self, view: &View) -> Option<Micros> {
        let is_of_use = self.has_use_for_peers(view);
        let due = Some(self.agenda.due()).filter(|due| *due < Micros::MAX && is_of_use)?;
        self.has_basis(view, |_, it| it.condition == Condition::Voting).then_some(due)
    }

    /// Whether it has sessions with a quorum of voters, or in a merge with everyone.
    pub(super) fn has_basis(&self, view: &View, votes: impl Fn(usize, &Stance) -> bool) -> bool {
        let peer = |at| Some((at, votes(at, self.session(at).stance()?)));
        self.is_basis(view, (0..view.size()).filter_map(peer))
    }

    /// Whether the answers of these peers are enough for a lookup. Each comes with whether it votes.
    pub(in crate::pass) fn is_basis(
        &self,
        view: &View,
        peers: impl Iterator<Item = (usize, bool)> + Clone,
    ) -> bool {
        let declared = || view.allowances.declared.iter().copied();
        let voters = peers.clone().filter(|(_, votes)| *votes).map(|it| it.0).chain(declared());
        let all = peers.map(|it| it.0).chain(declared()).chain(view.me());
        match self.books.is_merging() {
            true => view.faults().is_quorum(voters) || view.faults().are_all(all),
            false => view.faults().is_quorum(voters.chain(view.me())),
        }
    }

    /// Until when lookups wait for the last members of a group that has switched. That is a period longer than the
    /// first of them would, and only once, since nobody serves the keys meanwhile.
    pub(in crate::pass) fn awaits_old_group(&mut self, view: &View, usual: Micros) -> Micros {
        let until = usual + view.settings.period;
        if view.has_switched() { *self.awaited_until.get_or_insert(until) } else { 0 }
    }

    /// A hint that these keys are about to be used. Those of a run were mostly listed by the same members.
    pub(in crate::pass) fn prefetch(&self, ids: impl Iterator<Item = Id> + Clone) {
        let Some(first) = ids.clone().next() else { return };
        self.books.acceptor.prefetch(ids.clone());
        self.agenda.prefetch(ids.clone());
        self.unchecked.prefetch(ids.clone());
        for member in self.agenda.hinters(&first).among(self.sources.len()) {
            self.session(member).hints.prefetch(ids.clone());
        }
    }

    /// The keys of the next lookup, and the most tries of any.
    pub(in crate::pass) fn take_keys(&mut self, cx: Context) -> (Vec<Taken>, u32) {
        let (ids, tries) = self.agenda.take(cx.now, cx.view.settings.page);
        let mut taken = Vec::with_capacity(ids.len());
        for ids in ids.chunks(PREFETCHED) {
            self.prefetch(ids.iter().copied());
            for (&id, stored) in ids.iter().zip(self.books.stored(cx.host, ids.iter().copied())) {
                let unlisted = Rank { ballot: Ballot::ZERO, fingerprint: stored };
                let held = self.books.acceptor.latest_top(&id).map_or(unlisted, |top| top.rank);
                let hinted = self.dismiss(cx.view, id, |_| held);
                let listed = self.agenda.listed(&id).filter(|it| *it != held.fingerprint);
                let shown = hinted.map(|it| it.fingerprint).or(listed);
                let expected = shown.unwrap_or(held.fingerprint);
                match self.is_in_doubt(cx, id) || shown.is_some() {
                    true => taken.push(Taken { id, stored, expected }),
                    false => self.agenda.done(&id),
                }
            }
        }
        (taken, tries)
    }

    /// Dismisses the key's hints that need no lookup. Returns the highest write of the others.
    pub(super) fn dismiss_held(&mut self, cx: Context, id: Id) -> Option<Rank> {
        self.dismiss(cx.view, id, |pass| pass.held(cx, id))
    }

    /// The same, given what it [holds](Pass::held).
    fn dismiss(&mut self, view: &View, id: Id, held: impl Fn(&Self) -> Rank) -> Option<Rank> {
        let (mut top, mut highest) = (None, None);
        for member in self.agenda.hinters(&id).among(view.size()) {
            let Some(&hint) = self.session(member).hints.get(&id) else { continue };
            let top = *top.get_or_insert_with(|| held(self));
            match hint.is_below(self.least_wanted(view)) || hint.is_covered_by(top) {
                true => self.session_mut(member).hints.dismiss(&id, |_| true),
                false => highest = highest.max(Some(hint.latest)),
            }
        }
        highest
    }

    /// Whether its own top needs a lookup, whatever peers have shown.
    fn is_in_doubt(&mut self, cx: Context, id: Id) -> bool {
        if self.unchecked.get(&id).is_some() && self.is_recent(cx, id) {
            self.unchecked.dismiss(&id, |_| true);
        }
        let (acceptor, minimum) = (&self.books.acceptor, self.books.acceptor.unlisted_bound());
        let open = acceptor.latest_top(&id).filter(|it| it.state != State::Final);
        open.is_some_and(|it| it.rank.ballot < minimum || acceptor.is_full())
            || open.is_some() && self.agenda.is_untried(&id)
            || self.is_unreadable(&id)
            || self.unchecked.get(&id).is_some()
    }

    /// Whether the key's top is too new to need comparing.
    pub(super) fn is_recent(&mut self, cx: Context, id: Id) -> bool {
        let may_skip = |state| state == State::Final || self.votes(cx.view);
        let top = self.books.acceptor.latest_top(&id).filter(|top| may_skip(top.state));
        let ballot = top.map(|top| top.rank.ballot).filter(|ballot| *ballot >= self.floor());
        ballot.inspect(|ballot| self.comparison.note(*ballot)).is_some()
    }

    pub(in crate::pass) fn is_unreadable(&self, id: &Id) -> bool {
        self.books.is_unreadable(id)
    }

    /// Notes that the key's top is at or above `current`, and that no higher write can be chosen below `through`.
    pub(in crate::pass) fn settle(&mut self, view: &View, id: Id, current: Rank, through: Ballot) {
        self.comparison.note(through.max(current.ballot));
        self.has_gained = self.has_gained || self.unchecked.get(&id).is_some();
        self.unchecked.dismiss(&id, |_| true);
        self.agenda.note_losers(id, None);
        // After a switch, hints hold back only the merge.
        let through = if view.has_switched() { Ballot::MAX } else { through };
        self.has_waived_hints |= view.has_switched() || !view.is_usual();
        let was_vain = self.books.acceptor.staged_tops(&id) == 0;
        let hinters = self.agenda.hinters(&id).among(view.size());
        if !was_vain && !self.has_gained {
            let is_listed = self.agenda.listed(&id).is_some();
            let blocks = |at: &usize| {
                let session = self.session(*at);
                is_listed && session.is_listing()
                    || session.hints.get(&id).is_some_and(|it| it.blocks_merge)
            };
            self.has_gained = view.faults().include_honest((0..view.size()).filter(blocks));
        }
        hinters.for_each(|at| self.sources[at].settle(id, current, through, was_vain));
    }

    /// Notes that a merge need not wait for the key, though the watermark must.
    ///
    /// There may be more such keys than hints have room for, and no writer can decide them until merges end.
    /// So it forgets some, and later goes through everything again.
    pub(in crate::pass) fn excuse(&mut self, view: &View, id: Id, current: Rank, through: Ballot) {
        // The sessions have shown all that they have, so the key now holds back only its own watermark.
        let through = if view.has_switched() { Ballot::MAX } else { through };
        self.sources.iter_mut().for_each(|it| it.session.settle(id, current, through, false));
        self.unchecked.dismiss(&id, |_| true);
        self.agenda.note_losers(id, None);
        self.has_waived_hints = true;
        if self.agenda.len() > view.settings.hints / 2 {
            self.has_forgotten_keys = true;
        } else {
            self.doubt(id);
            self.unchecked.looked_up(id, Ballot::ZERO);
        }
    }

    /// Whether a merge may copy another undecided write that no more than f members hold.
    ///
    /// A liar with a writer's key can show any number of those, and each takes memory until it is decided. So a
    /// process copies twice as many as all members can have accepted. After an upgrade, a restore or an override,
    /// honest disks may differ on every key.
    pub(in crate::pass) fn has_room_for_rare_copy(&self, view: &View) -> bool {
        self.rare_copies < view.settings.acceptor.open_writes.saturating_mul(4 * view.size())
            || view.allowances != Allowances::default()
            || self.books.latest().is_suspect()
    }

    pub(in crate::pass) fn note_rare_copy(&mut self) {
        self.rare_copies += 1;
    }

    /// Notes the members that have lost a key, if they are too many for a merge to go on.
    pub(in crate::pass) fn note_losers(&mut self, id: Id, members: Option<Vec<usize>>) {
        self.agenda.note_losers(id, members);
    }

    /// Whether its merge waits for such a key, or for a doubted one.
    pub(in crate::pass) fn needs_operator(&self) -> bool {
        self.agenda.losers().is_some() || self.agenda.witnesses().next().is_some()
    }

    pub(in crate::pass) fn note_dispute(&mut self, id: Id, members: Option<BTreeSet<usize>>) {
        self.agenda.note_dispute(id, members);
    }

    /// Notes the members whose word keeps a salvage from taking a key.
    pub(in crate::pass) fn note_witnesses(&mut self, id: Id, members: &[usize]) {
        self.agenda.note_witnesses(id, members);
    }

    /// The key's lookup is over.
    pub(in crate::pass) fn release(&mut self, cx: Context, id: Id) {
        self.books.note_replaced(&id);
        // Room or a writer may come at any moment, and a merge or a restore must then go on.
        let is_urgent = self.books.is_merging() || self.books.latest().is_restoring;
        // So must the writers that wait for a full table.
        let is_urgent = is_urgent || self.books.acceptor.is_full();
        let is_hinted = self.dismiss_held(cx, id).is_some();
        self.agenda.note_room(id, !cx.is_full(&self.books.namespace()));
        match self.is_in_doubt(cx, id) || is_hinted {
            true => self.agenda.retry(cx.now, &cx.view.settings, id, is_urgent),
            false => self.agenda.done(&id),
        }
    }
}
