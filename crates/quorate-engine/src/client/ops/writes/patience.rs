//! When a call that is held up asks again, and how it backs off. It can't change an answer.

use rand::Rng;
use smallvec::{SmallVec, smallvec};

use crate::client::context::Context;
use crate::client::{Cause, Cipher};
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::Refusal;

/// Enough for the ballots to pass the minimum of a replica that has just restarted.
const QUICK_FAILURES: u32 = 6;
const LONGEST_PAUSE: Micros = SECOND;
/// No pause reaches into the last so many graces before a call's deadline, which leaves it time for one more ballot.
const LAST_TRY: Micros = 4;
/// The time that each byte of a write is allowed on a slow link, while a promise waits for it.
const SLOWEST_BYTE: Micros = 64;
/// How long a signed write hopes for room.
const WAIT_FOR_ROOM: Micros = SECOND;

/// How long a first turn is, in microseconds.
pub(crate) fn first_turn(cx: &mut Context<impl Cipher>, group: GroupId) -> u32 {
    (100 * MILLISECOND + 4 * cx.hedge(group)).try_into().unwrap_or(u32::MAX)
}

/// Shortens a wait that would run through `latest`.
fn ending_by(latest: Micros, now: Micros, wait: Micros) -> Micros {
    if now < latest { wait.min(latest - now) } else { wait }
}

/// What a call waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Awaited {
    Promises,
    Turn,
    Votes,
}

#[derive(Clone, Copy, Default)]
struct Member {
    /// Whether it has answered the present prepare or write, and why it refused that.
    has_answered: bool,
    refusal: Option<Refusal>,
    /// The top that it last showed, and whether that has changed since the call last moved up.
    top: Option<Fingerprint>,
    has_moved: bool,
}

pub(super) struct Patience {
    members: SmallVec<[Member; 10]>,
    /// The highest counter that a member has said the next ballot must pass.
    claimed: Micros,
    retry: Option<(Awaited, Micros)>,
    /// The retries of the present ballot, the ballots that have failed, and those that did so after signing.
    retries: u32,
    failures: u32,
    overruns: u32,
    full_since: Option<Micros>,
    /// When its last ballot must begin.
    last_try: Micros,
}

impl Patience {
    pub(super) fn new(members: usize) -> Self {
        let members = smallvec![Member::default(); members];
        Self {
            members,
            claimed: 0,
            retry: None,
            retries: 0,
            failures: 0,
            overruns: 0,
            full_since: None,
            last_try: 0,
        }
    }

    /// The call has sent a prepare or a write, which nobody has answered.
    pub(super) fn asked(&mut self) {
        self.members.iter_mut().for_each(|member| member.has_answered = false);
        self.retry = None;
    }

    /// The call has asked for something more, which gets its own time.
    pub(super) fn followed_up(&mut self) {
        self.retry = None;
    }

    pub(super) fn answered(&mut self, place: usize, refusal: Option<Refusal>) {
        (self.members[place].has_answered, self.members[place].refusal) = (true, refusal);
    }

    pub(super) fn preempted(&mut self, counter: Micros) {
        self.claimed = self.claimed.max(counter);
    }

    /// Notes a top that a member has shown. Returns whether an honest member's queue has moved.
    pub(super) fn saw(&mut self, place: usize, top: Fingerprint, faults: usize) -> bool {
        let member = &mut self.members[place];
        member.has_moved |= member.top.replace(top).is_some_and(|last| last != top);
        let has_moved = self.members.iter().filter(|member| member.has_moved).count() > faults;
        self.members.iter_mut().for_each(|member| member.has_moved &= !has_moved);
        has_moved
    }

    /// Fails once an honest member has had no room for long enough.
    pub(super) fn check_room(
        &mut self,
        cx: &Context<impl Cipher>,
        group: GroupId,
        is_in_doubt: bool,
    ) -> Result<(), Cause> {
        let refusals = self.members.iter().filter_map(|member| member.refusal);
        let Some(why) = refusals.filter(|why| why.is_for_lack_of_room()).nth(cx.faults()) else {
            self.full_since = None;
            return Ok(());
        };
        let since = *self.full_since.get_or_insert(cx.now.steady);
        let may_wait = is_in_doubt && cx.now.steady < since + WAIT_FOR_ROOM;
        if may_wait { Ok(()) } else { Err(Cause::NoRoom { group, why }) }
    }

    /// When to retry. Until 2f+1 have answered, a retry would gain nothing.
    pub(super) fn retry_at(
        &mut self,
        cx: &mut Context<impl Cipher>,
        group: GroupId,
        awaited: Awaited,
        deadline: Micros,
    ) -> Option<Micros> {
        self.last_try = deadline.saturating_sub(LAST_TRY * cx.grace(group));
        self.retry.take_if(|(earlier, _)| *earlier != awaited);
        let answered = self.members.iter().filter(|member| member.has_answered).count();
        if self.retry.is_none() && answered >= cx.quorum() {
            // With a fixed wait, a liar's refusals would beat a slow honest member every time.
            let doublings =
                self.retries.min(4) + self.overruns + self.failures.saturating_sub(QUICK_FAILURES);
            let (now, grace) = (cx.now.steady, cx.grace(group));
            // The retry may end the ballot, and so comes before the pause that follows that.
            let latest = self.last_try.saturating_sub(grace);
            let doubled = ending_by(latest, now, grace << doublings.min(8)).max(grace);
            let wait = match awaited {
                Awaited::Promises => doubled,
                Awaited::Votes => doubled + cx.group(group).ranking.signal.vote_trip,
                // The answers show whether the queue moves, which puts the deadline off.
                // A crowd that came together must not ask together.
                Awaited::Turn => {
                    let third = (deadline.saturating_sub(now) / 3).clamp(SECOND / 10, 2 * SECOND);
                    third + cx.rng.next_u64() % third
                }
            };
            self.retry = Some((awaited, now + wait));
        }
        self.retry.map(|(_, at)| at)
    }

    pub(super) fn retried(&mut self) {
        self.retries += u32::from(self.retry.take().is_some_and(|(it, _)| it != Awaited::Turn));
    }

    /// Notes that a ballot has failed. Returns how long to pause before the next.
    ///
    /// Rivals whose prepares each reach a different member late can preempt each other for ever,
    /// since a queue orders only those that are in it. A random pause lets one of them through.
    pub(super) fn failed(
        &mut self,
        cx: &mut Context<impl Cipher>,
        group: GroupId,
        had_signed: bool,
    ) -> Micros {
        (self.retries, self.failures) = (0, self.failures + 1);
        self.overruns += u32::from(had_signed);
        let Some(doublings) = self.failures.checked_sub(QUICK_FAILURES) else { return 0 };
        let pause = cx.rng.next_u64() % (cx.grace(group) << doublings.min(8)).min(LONGEST_PAUSE);
        ending_by(self.last_try, cx.now.steady, pause)
    }

    /// The counter that the next ballot must pass, given the one that f+1 members have named, and the last ballot's.
    pub(super) fn next_above(
        &mut self,
        cx: &mut Context<impl Cipher>,
        group: GroupId,
        (believed, passes_ceiling): (Micros, bool),
        refused: Micros,
    ) -> Micros {
        let claimed = std::mem::take(&mut self.claimed);
        let credible = if passes_ceiling { cx.credible(group, claimed, refused) } else { 0 };
        // That tail is a round trip old when the ballot arrives. A nearer rival's clock has moved on by as
        // much, and would preempt it every time.
        let distance = cx.group(group).ranking.distance;
        let doublings = self.failures.checked_sub(2).filter(|_| believed > 0);
        let head_start = doublings.map_or(0, |it| distance + ((distance / 8) << it.min(3)));
        believed.saturating_add(head_start).max(credible)
    }

    /// How long a turn to ask for. The members may have passed its last before its write of `bytes` arrived.
    pub(super) fn turn(&self, cx: &mut Context<impl Cipher>, group: GroupId, bytes: usize) -> u32 {
        let transfer = if self.overruns > 0 { bytes as Micros * SLOWEST_BYTE } else { 0 };
        first_turn(cx, group).saturating_mul(1 << self.overruns.min(4)).max(transfer as u32)
    }
}
