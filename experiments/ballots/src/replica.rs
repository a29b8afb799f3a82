//! An honest replica's state for one key, and how it answers.

use crate::context::Context;
use crate::promises::{Grant, Promises};
use crate::signed::{ABSENT, Ballot, Horizon, Id, Incarnations, Time};
use crate::tally::{Answer, Claim, Move, Tally};
use crate::variant::Variant::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    Read,
    Prepare(Ballot),
    HandBack(Ballot, Grant),
    Leave(Ballot),
    Accept(Id),
    Mark(Id),
}

/// Only the first two fields belong to the key. The rest belongs to its slots of the namespace, or to the group.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Disk {
    pub top: Id,
    pub claim: Claim,
    pub ceiling: Ballot,
    pub watermark: Ballot,
    pub endorsed: Ballot,
    pub horizon: Horizon,
    pub known: Incarnations,
    /// What `known` was at the latest accept of any key.
    pub accepted_in: Incarnations,
    pub map: Move,
    /// It was formatted, and its merge has not ended.
    pub is_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Status {
    #[default]
    Voting,
    /// It may have lost data, and merges from its own group.
    Merging,
    /// A future owner that has yet to reach the old owners' endorsements.
    Joining,
    /// A future owner that merges from the old ones once they have switched.
    Ready,
}

#[derive(Clone, Default)]
pub struct Replica {
    pub member: usize,
    pub status: Status,
    pub disk: Disk,
    pub seal: Ballot,
    pub promises: Promises,
    /// The highest write for which it has a commit mark. It shows that even beside a newer top.
    pub marked: Option<Id>,
    /// The writes that it accepted lately.
    pub headers: Vec<Id>,
    /// The answers to the pass that is under way.
    pub pass: Tally,
    /// Each member's latest incarnation, and the highest watermark that it has claimed in that.
    pub claimed: [(u8, Ballot); 10],
    pub clock_error: i32,
}

impl Replica {
    pub fn handle(&mut self, request: Request, cx: &Context) -> Answer {
        let (mut is_granted, mut grant) = (true, 0);
        match request {
            Request::Read => {}
            Request::Prepare(ballot) => {
                is_granted = self.promises.allow(ballot)
                    && ballot >= self.seal.max(cx.ballot(self.disk.top));
                if is_granted {
                    grant = self.promises.grant(ballot);
                    self.disk.ceiling = self.disk.ceiling.max(ballot.ceiling());
                }
            }
            Request::HandBack(ballot, number) => {
                self.promises.release(|it, grant| {
                    it == ballot && (grant == number || cx.is(HandBackNamesBallot))
                });
            }
            Request::Leave(ballot) => self.promises.release(|it, _| it == ballot),
            Request::Accept(id) => is_granted = self.accept(id, cx),
            Request::Mark(id) => {
                self.marked = self.marked.into_iter().chain([id]).max_by_key(|&it| cx.rank(it))
            }
        }
        Answer { is_granted, grant, ..self.answer(cx) }
    }

    pub fn answer(&self, cx: &Context) -> Answer {
        let Self { member, seal, marked, clock_error, .. } = *self;
        let Disk { top, ceiling, watermark, endorsed, horizon, known, map, .. } = self.disk;
        Answer {
            member,
            known,
            map,
            is_voting: self.status == Status::Voting,
            is_granted: true,
            grant: 0,
            top,
            claim: self.claim(cx),
            accepted_in: (watermark >= cx.restored_at).then_some(self.disk.accepted_in),
            marked,
            has_voted_for_marked: marked.is_some_and(|id| self.headers.contains(&id)),
            clock_error,
            ceiling,
            seal,
            watermark,
            endorsed,
            horizon,
        }
    }

    pub fn claim(&self, cx: &Context) -> Claim {
        let Disk { top, claim, watermark, .. } = self.disk;
        let is_restored =
            watermark.max(cx.ballot(top)) < cx.restored_at && !cx.is(RestoreKeepsFinal);
        match claim {
            Claim::Final if cx.is(RestoreKeepsEarlyFinal) && cx.ballot(top) >= watermark => claim,
            Claim::Final if is_restored => Claim::Accepted,
            _ if cx.ballot(top) < watermark && !is_restored => Claim::Final,
            Claim::Copied if cx.is(CopyCountsAsAccepted) => Claim::Accepted,
            _ => claim,
        }
    }

    fn accept(&mut self, id: Id, cx: &Context) -> bool {
        let ballot = cx.ballot(id);
        let is_tied = ballot == cx.ballot(self.disk.top) && cx.is(AcceptIgnoresDigest);
        let is_granted = id != ABSENT
            && (self.promises.allow(ballot) || cx.is(AcceptIgnoresPromise))
            && (ballot >= self.seal || cx.is(AcceptIgnoresSeal))
            && (cx.rank(id) >= cx.rank(self.disk.top) || is_tied || cx.is(AcceptIgnoresTop));
        if is_granted {
            let is_final = (self.disk.top, self.disk.claim) == (id, Claim::Final);
            self.hold(id, if is_final { Claim::Final } else { Claim::Accepted }, cx);
            self.disk.accepted_in = self.disk.known;
            self.headers.push(id);
        }
        is_granted
    }

    /// The top stands in for the promises up to its ballot.
    pub fn hold(&mut self, id: Id, claim: Claim, cx: &Context) {
        let new = cx.ballot(id);
        self.promises.release(|ballot, _| ballot <= new);
        (self.disk.top, self.disk.claim) = (id, claim);
        self.disk.ceiling = self.disk.ceiling.max(new.ceiling());
    }

    pub fn seal_at(&mut self, ballot: Ballot) {
        self.seal = self.seal.max(ballot);
        self.disk.ceiling = self.disk.ceiling.max(ballot);
    }

    pub fn clock(&self, cx: &Context) -> Time {
        cx.now.saturating_add_signed(self.clock_error)
    }

    pub fn restart(&mut self, cx: &Context) {
        let Self { member, status, disk, clock_error, .. } = *self;
        let seal = if cx.is(RestartForgetsCeiling) { self.seal } else { disk.ceiling };
        *self = Self { member, status, disk, clock_error, seal, ..Self::default() };
    }

    /// Starts on a copy of its disk, in the restore's era.
    pub fn restore(&mut self, copy: Disk, cx: &Context) {
        (self.disk, self.status) = (copy, Status::Voting);
        self.enter_restored_era(cx);
        self.restart(cx);
    }

    pub fn enter_restored_era(&mut self, cx: &Context) {
        if self.disk.ceiling < cx.restored_at && !cx.is(RestoreKeepsHorizons) {
            let floor = if cx.is(RestoreClearsHorizons) { Ballot::ZERO } else { cx.floor };
            (self.disk.horizon.ballot, self.disk.endorsed) = (floor, floor);
        }
        self.disk.ceiling = self.disk.ceiling.max(cx.restored_at);
    }

    /// Starts on an old or empty disk, in a new incarnation. A disk that missed the last restore is formatted.
    pub fn reboot(&mut self, disk: Disk, incarnation: u8, cx: &Context) {
        (self.disk, self.status) = (disk, Status::Merging);
        if disk.ceiling < cx.restored_at && !cx.is(LateDiskIsKept) {
            if !cx.is(LateDiskCountsAsCopy) {
                self.disk = Disk { is_lost: true, ..Disk::default() };
            }
            self.enter_restored_era(cx);
        }
        self.disk.known[self.member] = incarnation;
        self.restart(cx);
    }
}
