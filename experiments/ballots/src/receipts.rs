//! Votes, and how a replica learns from them that its top was chosen. A receipt is a vote that needs no signature.

use crate::context::trace;
use crate::replica::Status;
use crate::signed::{ABSENT, Id, Vote};
use crate::tally::{Claim, learn};
use crate::variant::Variant::*;
use crate::world::{Conduct, World};

impl World {
    /// A voter signs for its top whenever it is asked, unless that is a copy.
    pub fn vote_for_top(&mut self, at: usize) {
        let replica = &self.replicas[at];
        let is_copy = replica.claim(&self.cx) == Claim::Copied && !self.cx.is(CopyGivesReceipt);
        if replica.status == Status::Voting && !is_copy {
            self.vote(at, replica.disk.top);
        }
    }

    pub fn vote(&mut self, at: usize, id: Id) {
        let members = self.cx.members();
        let vote =
            Vote { group: at / members, member: at % members, known: self.replicas[at].disk.known };
        let votes = &mut self.cx.signed.votes[id];
        if id != ABSENT && !votes.contains(&vote) {
            votes.push(vote);
        }
        if self.cx.variant.forwards_votes() && self.can_certify(id, vote) {
            self.cx.signed.marks.push(id);
        }
    }

    /// Whether the liars' votes complete a set in which no voter knew a later incarnation of another.
    fn can_certify(&self, id: Id, newest: Vote) -> bool {
        let cx = &self.cx;
        let votes = || cx.signed.votes[id].iter().filter(|it| it.group == newest.group);
        let liars = if self.conduct == Conduct::Silent { 0 } else { cx.members() - self.honest };
        !cx.signed.marks.contains(&id)
            && votes().any(|other| {
                let mut known = newest.known;
                learn(&mut known, &other.known);
                let fits = |it: &&Vote| {
                    it.known[it.member] == known[it.member]
                        && it.known.iter().zip(known).all(|(a, b)| *a <= b)
                };
                Vote::signers(votes().filter(fits)) + liars >= cx.quorum()
            })
    }

    /// Gives a replica some of the votes that were ever cast for its top, however late, and those of the liars.
    pub fn send_receipts(&mut self, to: usize, delivery: usize) {
        let group = to / self.cx.members();
        self.running_in(group).for_each(|at| self.vote_for_top(at));
        let (cx, disk) = (&mut self.cx, &mut self.replicas[to].disk);
        if disk.top == ABSENT || disk.claim == Claim::Final {
            return;
        }
        let mut votes = cx.signed.votes[disk.top].clone();
        votes.retain(|it| {
            (it.group == group || cx.is(ReceiptsMixGroups)) && cx.rng.percent(delivery)
        });
        let mut known = disk.known;
        votes
            .iter()
            .filter(|_| !cx.is(VotesOmitIncarnations))
            .for_each(|it| learn(&mut known, &it.known));
        votes
            .retain(|it| it.known[it.member] >= known[it.member] || cx.is(ReceiptsMixIncarnations));
        let liars = if self.conduct == Conduct::Silent { 0 } else { cx.members() - self.honest };
        let are_void = cx.ballot(disk.top) < cx.restored_at && !cx.is(VotesOutliveRestore);
        if !are_void
            && Vote::signers(&votes) + liars >= cx.quorum() - usize::from(cx.is(FewReceipts))
        {
            trace!(cx, "replica {to} learns from receipts that {} is final", disk.top);
            disk.claim = Claim::Final;
        }
    }
}
