//! How a pass learns its peers' [head starts](quorate_protocol::formats::head_start), and comes to back its own.

use smallvec::SmallVec;

use super::Pass;
use crate::pass::view::View;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::head_start::{HeadStart, HeadStarts, MAX_HEAD_STARTS};
use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::Id;
use quorate_protocol::rules::endorse::attested;
use quorate_protocol::rules::pass::Cover;
use quorate_protocol::table::table;

impl Pass {
    /// Those that a member last showed.
    pub(in crate::pass) fn head_starts_of(&self, member: usize) -> &HeadStarts {
        &self.sources[member].head_starts
    }

    pub(super) fn hear_head_starts(&mut self, view: &View, member: usize, shown: &HeadStarts) {
        let source = &mut self.sources[member];
        source.head_starts =
            shown.within(&view.group().scope.slots).take(MAX_HEAD_STARTS).collect();
        source.has_had_head_start |= !source.head_starts.is_empty();
    }

    /// Whether the replica has the horizons of these, or needs none.
    pub(in crate::pass) fn has_horizons<'a>(
        &self,
        view: &View,
        mut shown: impl Iterator<Item = &'a HeadStart>,
    ) -> bool {
        view.allowances.is_salvage || shown.all(|it| self.books.latest().has_horizon_of(it))
    }

    /// The watermark that vouches for a key.
    pub(in crate::pass) fn watermark_of(&self, id: Id) -> Ballot {
        let ledger = self.books.latest();
        ledger.head_starts.of(id).map(|it| it.watermark).fold(ledger.watermark, Ballot::max)
    }

    /// If a member's last listing can count, the highest horizon that any of its slots may have had by then.
    pub(super) fn listed_horizon(&self, view: &View, member: usize) -> Option<Ballot> {
        let source = &self.sources[member];
        let listed = source.session.listed().filter(|it| self.can_count(view, it))?;
        if !source.has_had_head_start {
            return Some(listed.bounds.horizon.ballot);
        }
        // No slot's horizon falls, so its present ones will do.
        let stance = source.session.stance().filter(|it| self.can_count(view, it))?;
        let horizons = source.head_starts.iter().map(|it| it.horizon.ballot);
        self.has_horizons(view, source.head_starts.iter())
            .then(|| horizons.fold(stance.bounds.horizon.ballot, Ballot::max))
    }

    /// Takes the horizon that f+1 peers show for the slots of any one's head start.
    pub(super) fn follow_head_starts(&mut self, view: &View) {
        for start in self.attested_head_starts(view) {
            self.books.add_head_start(start);
        }
    }

    /// Nobody signs head starts. So each is looked at once, and only slots in which f+1 peers are ahead cost more.
    fn attested_head_starts(&self, view: &View) -> Vec<HeadStart> {
        let (faults, own) = (view.faults(), self.books.latest());
        let stance = |member: usize| {
            let stance = self.session(member).stance().filter(|it| self.shares_history(it))?;
            Some((member, stance.bounds))
        };
        let stances = || (0..view.size()).filter_map(stance);
        let is_ahead =
            |it: &Bounds| own.horizon.join(it.horizon) != own.horizon || own.ripe < it.ripe;
        let ahead = |member: usize| {
            self.head_starts_of(member).iter().filter(|it| !it.is_reached_by(own.horizon, own.ripe))
        };
        let partly = stances().filter(|(at, it)| is_ahead(it) || ahead(*at).next().is_some());
        if !faults.include_honest(partly.map(|it| it.0)) {
            return Vec::new();
        }
        let wholly = Vec::from_iter(stances().filter(|it| is_ahead(&it.1)).map(|it| it.0));
        let all = || (0..view.size()).flat_map(|at| ahead(at).map(move |start| (at, start)));
        let mut by_slots = table::<&SlotSet, SmallVec<[(usize, &HeadStart); 4]>>(view.seed);
        by_slots.reserve(all().count());
        all().for_each(|it| by_slots.entry(&it.1.slots).or_default().push(it));
        let attest = |(_, HeadStart { slots, .. }): (usize, &HeadStart)| {
            let starts = by_slots.remove(slots)?;
            let members = starts.iter().map(|it| it.0).chain(wholly.iter().copied());
            if !faults.include_honest(members) || starts.iter().all(|it| own.has_horizon_of(it.1)) {
                return None;
            }
            let raised = stances().map(|(member, bounds)| {
                let start = starts.iter().find(|it| it.0 == member);
                (member, start.map_or(bounds, |it| it.1.raise(bounds)))
            });
            let (horizon, ripe) = attested(faults, &Vec::from_iter(raised));
            Some(HeadStart { slots: slots.clone(), watermark: Ballot::ZERO, horizon, ripe })
        };
        all().filter_map(attest).collect()
    }

    /// Raises each head start's watermark to its horizon, if nothing in its own slots holds that back. `goal`
    /// gives the watermark that some covers allow.
    pub(super) fn back_head_starts(
        &mut self,
        view: &View,
        covers: &[Cover],
        goal: impl Fn(&[Cover]) -> Option<Ballot>,
    ) {
        for start in self.books.latest().head_starts.clone().iter().filter(|it| !it.is_backed()) {
            let (is_inside, horizon) =
                (|id: &Id| start.slots.contains(slot(id)), start.horizon.ballot);
            let narrow = |cover: &Cover| {
                let allows = self.session(cover.member).allows_among(is_inside);
                Cover { allows: cover.allows.max(allows), ..*cover }
            };
            let is_reached = goal(&Vec::from_iter(covers.iter().map(narrow))) >= Some(horizon)
                && self.unchecked.allows_among(is_inside).min(self.compared_below(view)) >= horizon
                && self.books.acceptor.minimum() >= horizon
                && !self.books.acceptor.overdue().any(|(at, id)| at < horizon && is_inside(&id));
            if is_reached {
                self.books.add_head_start(HeadStart { watermark: horizon, ..start.clone() });
            }
        }
    }
}
