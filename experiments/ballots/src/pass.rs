//! A pass repairs a replica and raises its watermark. A merge is a pass by a replica that does not vote.

use crate::context::Context;
use crate::replica::{Disk, Replica, Status};
use crate::signed::{ABSENT, Ballot, Horizon, Id};
use crate::tally::{Answer, Claim, Move, Tally, learn};
use crate::variant::Variant::*;

impl Replica {
    /// Voters pull nothing from a merging peer, so its requests bring what only it may know.
    pub fn take_fence(&mut self, peer: &Disk, cx: &Context) {
        learn(&mut self.disk.known, &peer.known);
        if cx.is(AsBuilt) {
            return;
        }
        self.disk.ceiling = self.disk.ceiling.max(peer.ceiling);
        self.learn_horizon(peer.horizon, cx);
    }

    pub fn hear(&mut self, answer: Answer, cx: &Context) {
        self.disk.ceiling = self.disk.ceiling.max(answer.ceiling);
        if self.status != Status::Voting || !cx.is(PassIgnoresHorizon) {
            self.learn_horizon(answer.horizon, cx);
        }
        if self.status != Status::Voting {
            self.seal_at(self.disk.ceiling);
        }
        let least_map = match self.status {
            Status::Joining => Move::Copying,
            Status::Ready => Move::Switched,
            Status::Voting | Status::Merging => {
                learn(&mut self.disk.known, &answer.known);
                self.note_watermark(answer.member, answer.known[answer.member], answer.watermark);
                self.disk.map = self.disk.map.max(answer.map);
                Move::NotBegun
            }
        };
        if answer.map >= least_map {
            self.pass.add(answer, cx);
        }
    }

    /// Tries each seal that it was shown as the target, from the highest down. Returns the one that worked.
    pub fn end_pass(&mut self, may_stop_short: bool, cx: &mut Context) -> Option<Ballot> {
        if cx.is(DiscardOnDenials) {
            self.discard_if_denied(cx);
        }
        if self.status == Status::Voting || cx.is(AsBuilt) {
            self.catch_up(cx);
        }
        let mut targets =
            Vec::from_iter(self.pass.answers.iter().map(|it| it.seal.min(self.disk.ceiling)));
        targets.sort_unstable_by(|a, b| b.cmp(a));
        targets.dedup();
        let needs_all =
            self.status == Status::Merging && !self.pass.has_quorum(cx, |it| it.is_voting);
        let reached = targets.into_iter().find(|&target| {
            // Answers that know the same incarnations were all given while at most f disks were old.
            let is_fenced =
                |it: &Answer| it.known == self.pass.known || cx.is(NonVotersAnswerEarly);
            let counts = |it: &Answer| {
                (it.is_voting || needs_all && is_fenced(it))
                    && (it.seal >= target || cx.is(PassIgnoresSeals))
            };
            self.pass.has_quorum(cx, counts)
                && match self.status {
                    Status::Voting => {
                        self.repair(&self.pass.only(counts), target, may_stop_short, cx)
                    }
                    _ if needs_all => self.merge_from_all(&self.pass.only(counts), target, cx),
                    _ => self.merge(&self.pass.only(counts), target, cx),
                }
        })?;
        self.pass = Tally::default();
        Some(reached)
    }

    /// A higher write that is decided needs no seals.
    fn catch_up(&mut self, cx: &Context) {
        let is_newer =
            |id| cx.ballot(id) >= self.disk.watermark && cx.rank(id) > cx.rank(self.disk.top);
        let newer = self.pass.only(|it| it.is_voting && is_newer(it.top));
        if let Some(answer) = newer.answers.iter().find(|it| newer.is_decided(it.top, cx)) {
            self.hold(answer.top, Claim::Final, cx);
        }
    }

    fn repair(
        &mut self,
        sealed: &Tally,
        target: Ballot,
        may_stop_short: bool,
        cx: &mut Context,
    ) -> bool {
        if target < self.disk.watermark {
            return false;
        }
        if cx.ballot(self.disk.top) < target && !self.is_unchanged(sealed, cx) {
            let is_good = |&id: &Id| sealed.is_current(id, cx) && self.is_decided(sealed, id, cx);
            let Some(id) = self.options(sealed, cx).into_iter().find(is_good) else { return false };
            self.hold(id, Claim::Final, cx);
        }
        // Another key of the namespace may hold the watermark back, after this one has been repaired.
        if !(may_stop_short && cx.rng.percent(15)) {
            self.raise_watermark(target, cx);
        }
        true
    }

    /// No member of a quorum has news of the key, so a real pass never looks at it.
    fn is_unchanged(&self, sealed: &Tally, cx: &Context) -> bool {
        let watermark = self.disk.watermark;
        cx.ballot(self.disk.top) < watermark
            && (watermark >= cx.restored_at || cx.is(RestoreKeepsFinal))
            && !cx.is_overridden
            && sealed.has_quorum(cx, |it| {
                cx.ballot(it.top) < watermark
                    && (it.horizon.ballot <= watermark || cx.is(NoFullComparison))
            })
    }

    /// What may replace the top. After an override that may be a last copy, so only a horizon lets it fall.
    fn options(&self, sealed: &Tally, cx: &Context) -> Vec<Id> {
        let (mut options, own) = (sealed.candidates(cx), cx.ballot(self.disk.top));
        if cx.is_overridden && own >= self.disk.horizon.ballot && !cx.is(LowerAfterOverride) {
            options.retain(|&id| cx.rank(id) > cx.rank(self.disk.top));
            options.insert(0, self.disk.top);
        }
        options
    }

    fn merge(&mut self, sealed: &Tally, target: Ballot, cx: &mut Context) -> bool {
        // Old owners that have switched no longer vote, so their seals say nothing of the new owners' ballots.
        let has_switched = self.status == Status::Ready;
        let target = if has_switched && !cx.is(SealsOutliveSwitch) { Ballot::ZERO } else { target };
        for id in self.options(sealed, cx) {
            let is_decided = self.is_decided(sealed, id, cx);
            let watermark = self.watermark_with(id, is_decided, target, cx);
            let counts = |it: &Answer| {
                it.endorsed <= watermark || has_switched || cx.is(MergeIgnoresEndorsements)
            };
            let counted = sealed.only(counts);
            if counted.is_current(id, cx) {
                self.end_merge(id, is_decided, watermark, cx);
                cx.count("merges from a quorum");
                return true;
            }
        }
        false
    }

    /// For a group with too few voters. Up to f of the others have old disks, so every member must agree.
    fn merge_from_all(&mut self, sealed: &Tally, target: Ballot, cx: &mut Context) -> bool {
        let all = if cx.is(NonVotersMakeQuorum) { cx.quorum() } else { cx.members() };
        let endorsed =
            sealed.answers.iter().fold(Ballot::ZERO, |highest, it| highest.max(it.endorsed));
        let agreed =
            self.options(sealed, cx).into_iter().find(|&id| sealed.agreeing(id, cx) >= all);
        let Some(id) = agreed.filter(|_| endorsed <= target) else { return false };
        let is_decided = sealed.claiming(id, Claim::Accepted) >= all
            || sealed.claiming(id, Claim::Final) > cx.f
            || self.knows_final(id, cx)
            || self.pass.was_chosen(id, cx);
        let watermark = self.watermark_with(id, is_decided, target, cx);
        // No writer can decide the key until a quorum votes, so only a disk that is known to be lost waits for one.
        if watermark < endorsed && (self.disk.is_lost || cx.is(EveryMergeWaits)) {
            return false;
        }
        self.end_merge(id, is_decided, watermark, cx);
        self.disk.endorsed = watermark.max(endorsed);
        cx.count("merges from all members");
        true
    }

    fn knows_final(&self, id: Id, cx: &Context) -> bool {
        cx.is(AsBuilt) && !cx.is_overridden && (id, Claim::Final) == (self.disk.top, self.claim(cx))
    }

    fn is_decided(&self, sealed: &Tally, id: Id, cx: &Context) -> bool {
        is_decided(sealed, id, cx) || self.knows_final(id, cx) || self.pass.was_chosen(id, cx)
    }

    fn watermark_with(&self, id: Id, is_decided: bool, target: Ballot, cx: &Context) -> Ballot {
        self.disk.watermark.max(if is_decided { target } else { target.min(cx.ballot(id)) })
    }

    fn end_merge(&mut self, id: Id, is_decided: bool, watermark: Ballot, cx: &Context) {
        let is_skipped =
            cx.is(MergeSkipsUndecided) || cx.is(OldDiskKeepsAccept) && id == self.disk.top;
        let may_copy = cx.ballot(id) >= watermark || cx.is(MergeCopiesBelowWatermark);
        let stays =
            cx.is(AsBuilt) && self.status == Status::Ready && cx.rank(id) < cx.rank(self.disk.top);
        if (is_decided || may_copy && !is_skipped) && !stays {
            self.hold(id, if is_decided { Claim::Final } else { Claim::Copied }, cx);
        } else if self.disk.claim == Claim::Accepted && !cx.is(OldDiskKeepsAccept) {
            self.disk.claim = Claim::Copied;
        }
        self.raise_watermark(watermark, cx);
        self.seal_at(self.disk.ceiling);
        (self.disk.endorsed, self.disk.is_lost) = (watermark, false);
        self.status = if self.status == Status::Joining { Status::Ready } else { Status::Voting };
    }

    fn raise_watermark(&mut self, ballot: Ballot, cx: &Context) {
        self.disk.watermark = ballot;
        self.seal_at(ballot);
        if cx.is(HorizonIsOwnWatermark) {
            self.disk.horizon.raise(Horizon { ballot, time: 0 });
        }
    }

    fn discard_if_denied(&mut self, cx: &Context) {
        let own = cx.ballot(self.disk.top);
        if self.pass.members(|it| cx.ballot(it.top) < own && own < it.watermark) > cx.f {
            self.disk.top = self.marked.filter(|&id| cx.ballot(id) < own).unwrap_or(ABSENT);
        }
    }
}

fn is_decided(sealed: &Tally, id: Id, cx: &Context) -> bool {
    match cx.variant {
        PassTakesUndecided => true,
        PassTrustsMarks => sealed.is_decided_or_marked(id, cx),
        _ => sealed.is_decided(id, cx),
    }
}
