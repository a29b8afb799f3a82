//! A Paxos proposer's ballots on one key: which is in use, and how to back off when one fails.

use rand::Rng;

use super::prepare::{BackOff, Preemption};
use crate::batch::Hint;
use crate::client::context::Context;
use crate::client::jobs::{Job, JobId};
use crate::client::{Cause, Cipher};
use crate::map::GroupId;
use crate::proposal::{Ballot, Reserve, SLOWEST_BYTE};
use crate::record::Id;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::{self, Pursuit, Want};

/// How often in a row liars can send a proposer to the back of its line.
const MAX_YIELDS: u32 = 2;
/// Enough for the ballots to pass the floor of a replica that has just restarted.
const QUICK_PREEMPTIONS: u32 = 6;
const LONGEST_PAUSE: Micros = SECOND;

/// A prepare round for the client to start.
pub(crate) struct Attempt {
    pub(crate) job: JobId,
    pub(crate) request: wire::Prepare,
    pub(crate) back_off: BackOff,
}

impl Attempt {
    /// That of a proposer that has yet to be opposed.
    pub(crate) fn first(job: JobId, request: wire::Prepare) -> Self {
        Self { job, request, back_off: BackOff { may_yield: true, pause: 0, not_before: 0 } }
    }
}

/// How long a turn is, in microseconds, after so many that were too short.
pub(crate) fn turn(cx: &mut Context<impl Cipher>, group: GroupId, overruns: u32) -> u32 {
    ((100 * MILLISECOND + 4 * cx.hedge(group)) << overruns.min(4)).try_into().unwrap_or(u32::MAX)
}

pub(crate) struct Proposer {
    id: Id,
    /// Present if it finishes another client's proposal.
    reserve: Option<Reserve>,
    /// The round under way.
    step: Option<JobId>,
    /// The last ballot, while it may have a turn or a place in line.
    ballot: Option<Ballot>,
    /// Ballots in a row that failed on the word of f members or fewer.
    preemptions: u32,
    /// Prepares in a row that f+1 members outbid.
    late_arrivals: u32,
    /// Turns in a row that were lost while accepting.
    overruns: u32,
    /// Ballots that failed, for any reason, since the last success.
    losses: u32,
    /// How often its wait for the last members has doubled since the last success. An accept needs
    /// as long as the prepare before it did.
    doublings: u32,
    /// Whether the last accept failed with no higher ballot in its way.
    lacked_room: bool,
    /// The size of the last value that it sent.
    pub(crate) sent_bytes: usize,
}

impl Proposer {
    pub(crate) fn new(id: Id) -> Self {
        Self {
            id,
            reserve: None,
            step: None,
            ballot: None,
            preemptions: 0,
            late_arrivals: 0,
            overruns: 0,
            losses: 0,
            doublings: 0,
            lacked_room: false,
            sent_bytes: 0,
        }
    }

    /// Makes its next rounds those of an adoption.
    pub(crate) fn adopt_for(&mut self, reserve: Reserve) {
        self.reserve = Some(reserve);
    }

    pub(crate) fn ballot(&self) -> Option<Ballot> {
        self.ballot
    }

    /// Opens the job that the next round reports to.
    pub(crate) fn begin_step(&mut self, cx: &mut Context<impl Cipher>) -> JobId {
        self.begin_write(cx, None)
    }

    /// The same, for a round that writes an item with this hint.
    pub(crate) fn begin_write(
        &mut self,
        cx: &mut Context<impl Cipher>,
        hint: Option<Hint>,
    ) -> JobId {
        // With a fixed wait, a liar's nacks would beat a slow honest member every time.
        let doublings =
            self.overruns.max(self.preemptions.saturating_sub(QUICK_PREEMPTIONS)).min(8);
        let doublings = doublings.max(self.doublings);
        self.doublings = doublings;
        let step =
            Job::Step { id: self.id, doublings, reserve: self.reserve, hint, last_era: None };
        *self.step.insert(cx.jobs.open(step))
    }

    /// Stops waiting for the round under way, if it has not ended.
    pub(crate) fn end_step(&mut self, cx: &mut Context<impl Cipher>) {
        if let Some(step) = self.step.take() {
            cx.jobs.cancel(step);
        }
    }

    /// Gives up the ballot's turn, or its place in line.
    pub(crate) fn release(&mut self, cx: &mut Context<impl Cipher>) {
        if let Some(ballot) = self.ballot.take() {
            cx.release(self.id, ballot);
        }
    }

    /// Prepares under a new ballot that is later than `above`.
    pub(crate) fn prepare(
        &mut self,
        cx: &mut Context<impl Cipher>,
        above: Micros,
        pursuit: Option<Pursuit>,
    ) -> Result<Attempt, Cause> {
        self.release(cx);
        cx.check_has_key()?;
        let above = above.saturating_add(self.head_start(cx));
        let ballot = cx.ballot(above).ok_or(Cause::VersionExhausted)?;
        Ok(self.prepare_under(cx, ballot, pursuit))
    }

    /// The promise that outbid it is a round trip old when its next ballot arrives. A nearer rival's
    /// clock has moved on by as much, and would outbid it every time.
    fn head_start(&self, cx: &mut Context<impl Cipher>) -> Micros {
        let Some(doublings) = self.late_arrivals.checked_sub(2) else { return 0 };
        let distance = cx.group(cx.group_of(&self.id)).ranking.distance;
        distance + ((distance / 8) << doublings.min(3))
    }

    /// Prepares in a column, under a new ballot that other keys share.
    pub(crate) fn prepare_in_column(
        &mut self,
        cx: &mut Context<impl Cipher>,
        ballot: Ballot,
    ) -> JobId {
        self.ballot = Some(ballot);
        cx.counters.prepares += 1;
        self.begin_step(cx)
    }

    fn prepare_under(
        &mut self,
        cx: &mut Context<impl Cipher>,
        ballot: Ballot,
        pursuit: Option<Pursuit>,
    ) -> Attempt {
        self.ballot = Some(ballot);
        cx.counters.prepares += 1;
        // The members may have forgotten their promises before the last accept had arrived.
        let transfer = if self.overruns > 0 { self.sent_bytes as Micros * SLOWEST_BYTE } else { 0 };
        let turn = turn(cx, cx.group_of(&self.id), self.overruns).max(transfer as u32);
        let want = if pursuit.is_some() { Want::Record } else { Want::Fingerprint };
        let request = wire::Prepare { id: self.id, ballot, want, turn, pursuit };
        let (pause, not_before) = (self.draw_pause(cx), cx.now.steady + self.wait_for_room(cx));
        let back_off = BackOff { may_yield: self.preemptions < MAX_YIELDS, pause, not_before };
        Attempt { job: self.begin_step(cx), request, back_off }
    }

    /// Rivals whose prepares each reach a different member late can outbid each other for ever,
    /// since a line orders only those that are in it. A random pause lets one of them through.
    fn draw_pause(&self, cx: &mut Context<impl Cipher>) -> Micros {
        let Some(doublings) = self.losses.checked_sub(QUICK_PREEMPTIONS) else { return 0 };
        let longest = Preemption::grace(cx, cx.group_of(&self.id)) << doublings.min(8);
        cx.rng.next_u64() % longest.min(LONGEST_PAUSE)
    }

    /// A replica with no room for a proposal still promises. Trying again at once would spend its
    /// time, which other namespaces share, on signatures and ciphertexts that it will refuse.
    fn wait_for_room(&mut self, cx: &mut Context<impl Cipher>) -> Micros {
        if !std::mem::take(&mut self.lacked_room) {
            return 0;
        }
        let grace = Preemption::grace(cx, cx.group_of(&self.id));
        (grace << self.overruns.saturating_sub(1).min(8)).min(LONGEST_PAUSE / 2)
    }

    /// Notes that a quorum promised the ballot.
    pub(crate) fn promised(&mut self) {
        (self.preemptions, self.late_arrivals) = (0, 0);
    }

    /// Notes that a record was stored, which ends its proposer's turn.
    pub(crate) fn stored(&mut self) {
        self.ballot = None;
    }

    /// Whether no ballot has failed since the last success.
    pub(crate) fn is_unopposed(&self) -> bool {
        self.losses == 0
    }

    /// Ends the back-off.
    pub(crate) fn succeeded(&mut self) {
        (self.preemptions, self.overruns, self.losses, self.doublings) = (0, 0, 0, 0);
    }

    /// Notes that the ballot failed, and returns the time that the next must pass.
    pub(crate) fn outbid(&mut self, preemption: Preemption, was_accepting: bool) -> Micros {
        self.lacked_room =
            was_accepting && self.ballot.is_some_and(|b| b.time == preemption.claimed);
        self.losses += 1;
        self.overruns += u32::from(was_accepting);
        self.preemptions = if preemption.proven == 0 { self.preemptions + 1 } else { 0 };
        let is_late = !was_accepting && preemption.proven > 0;
        self.late_arrivals = if is_late { self.late_arrivals + 1 } else { 0 };
        preemption.proven.max(preemption.credible)
    }
}
