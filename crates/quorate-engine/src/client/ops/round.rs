//! One question to one group: who has been asked, who has answered, and when to stop waiting.

use std::cmp::Reverse;

use smallvec::{SmallVec, smallvec};

use crate::client::context::Context;
use crate::client::{Cause, Cipher, Obstacle};
use quorate_protocol::map::GroupId;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Refusal, Request, RequestId};

const LONGEST_WAIT: Micros = 200 * MILLISECOND;
/// A round fails once more than f members have each refused it, or been down, for this long.
const LASTING_OBSTACLE: Micros = SECOND;
/// A round keeps its priority for the room for replies this much longer than it should need.
const ROOM_LEASE: Micros = SECOND;

/// An honest member seldom says more than this about a key between two questions.
const EAGER_TELLS: u8 = 8;

#[derive(Clone, Copy, Default)]
pub(crate) struct MemberState {
    pub(crate) asked: bool,
    pub(crate) outstanding: u8,
    /// Caps how many answers a liar can make a round keep.
    replies: u8,
    /// Its messages about the key, since it was last asked.
    tells: u8,
    /// What the kept answers [weigh](crate::client::policy::retention::weight).
    pub(crate) bytes: u32,
    refusal: Option<Refusal>,
    /// Whether its answers were dropped for lack of room, since the last timeout.
    is_deferred: bool,
}

impl MemberState {
    /// Whether it has yet to be asked, or has not refused since the last timeout.
    pub(crate) fn is_free(&self) -> bool {
        !self.asked && self.refusal.is_none() && !self.is_deferred
    }
}

/// The timeouts at which a member began to be no help.
#[derive(Clone, Copy)]
struct Blocked {
    since: Micros,
    /// Since when its obstacle has been of a kind that ends a round.
    final_since: Option<Micros>,
}

pub(crate) struct Round {
    pub(crate) request: RequestId,
    pub(crate) group: GroupId,
    /// One for each member, in the map's order.
    pub(crate) members: SmallVec<[MemberState; 10]>,
    pub(crate) began: Micros,
    pub(crate) wake: Micros,
    /// For each member, since when it has been no help.
    blocked_since: Vec<Option<Blocked>>,
    /// When it joined the line for the room for replies. The earliest keep their answers.
    pub(crate) in_line_since: Micros,
    /// Since when none of its answers has been dropped.
    has_room_since: Micros,
    timeouts: u32,
    /// The group's serial when the members' states were last brought up to date.
    serial: u64,
}

impl Round {
    pub(crate) fn new(cx: &mut Context<impl Cipher>, request: RequestId, group: GroupId) -> Self {
        let now = cx.now.steady;
        let wake = now + cx.hedge(group);
        let members = cx.group(group);
        Self {
            request,
            group,
            members: smallvec![MemberState::default(); members.links.len()],
            began: now,
            wake,
            blocked_since: Vec::new(),
            in_line_since: now,
            has_room_since: now,
            timeouts: 0,
            serial: members.serial,
        }
    }

    /// Goes to the back of the line for good, since it waits for a later round that needs the room.
    pub(crate) fn give_way(&mut self) {
        self.in_line_since = Micros::MAX;
    }

    /// Empties the state of each member whose answers no longer count, and returns their places.
    pub(crate) fn sync(&mut self, cx: &mut Context<impl Cipher>) -> Vec<usize> {
        let group = cx.group(self.group);
        let mut emptied = Vec::new();
        let synced = std::mem::replace(&mut self.serial, group.serial);
        if synced != group.serial {
            for (place, (member, link)) in self.members.iter_mut().zip(&mut group.links).enumerate()
            {
                if link.era > synced {
                    if member.asked {
                        link.score.was_no_help();
                    }
                    *member = MemberState::default();
                    emptied.push(place);
                } else if member.refusal == Some(Refusal::CatchingUp) {
                    member.refusal = None;
                }
            }
        }
        emptied
    }

    /// Whether it has dropped what it had from a link before this era.
    pub(crate) fn is_synced_with(&self, era: u64) -> bool {
        era <= self.serial
    }

    pub(crate) fn ask(&mut self, cx: &mut Context<impl Cipher>, place: usize, request: Request) {
        let member = &mut self.members[place];
        (member.asked, member.outstanding) = (true, member.outstanding.saturating_add(1));
        (member.replies, member.tells) = (member.replies.saturating_sub(1), 0);
        cx.send(self.group, place, request);
    }

    /// The members that are free to be asked, best first.
    pub(crate) fn recruits(&self, cx: &mut Context<impl Cipher>) -> SmallVec<[usize; 10]> {
        if self.members.iter().all(|member| member.asked) {
            return SmallVec::new();
        }
        let ranking = cx.group(self.group).ranking.places.iter().copied();
        ranking.filter(|&place| self.members[place].is_free()).collect()
    }

    /// Notes an answer that may have been meant for another round of the same key, and what it weighs.
    pub(crate) fn heard(&mut self, place: usize, bytes: usize) {
        let member = &mut self.members[place];
        member.outstanding = member.outstanding.saturating_sub(1);
        member.bytes = member.bytes.saturating_add(bytes as u32);
        self.helped(place);
    }

    /// Counts a message about the round's key. Returns whether to act on it at once, which costs more than
    /// a small frame costs a liar.
    pub(crate) fn admit_tell(&mut self, place: usize) -> bool {
        let member = &mut self.members[place];
        member.tells = member.tells.saturating_add(1);
        member.tells <= EAGER_TELLS
    }

    /// Whether 2f+1 members have answered all that they were asked. Until then, asking again gains nothing.
    pub(crate) fn has_heard_quorum(&self, cx: &Context<impl Cipher>) -> bool {
        self.members.iter().filter(|it| it.asked && it.outstanding == 0).count() >= cx.quorum()
    }

    /// Notes a reply. Returns false if the member has sent far more than it was asked for.
    pub(crate) fn replied(&mut self, place: usize) -> bool {
        let member = &mut self.members[place];
        (member.outstanding, member.replies) =
            (member.outstanding.saturating_sub(1), member.replies.saturating_add(1));
        member.replies <= 4
    }

    /// A member that answers between its refusals is busy, and no lasting obstacle.
    pub(crate) fn helped(&mut self, place: usize) {
        if let Some(since) = self.blocked_since.get_mut(place) {
            *since = None;
        }
    }

    /// The same holds for one that serves the client's other reads, and refuses the rest of each burst.
    pub(crate) fn excuse_serving(&mut self, cx: &mut Context<impl Cipher>) {
        let now = cx.now.steady;
        for (place, link) in cx.group(self.group).links.iter().enumerate() {
            let served_at = link.session.as_ref().and_then(|session| session.served_at);
            // On a slow link, it may have served nothing since the last burst.
            let blocked = self.blocked_since.get(place).and_then(|it| Some(it.as_ref()?.since));
            let is_since = |at: Micros| blocked.is_some_and(|since| since <= at);
            if served_at.is_some_and(|at| now < at + LASTING_OBSTACLE / 2 || is_since(at)) {
                self.helped(place);
            }
        }
    }

    pub(crate) fn refused(&mut self, place: usize, why: Refusal) {
        let member = &mut self.members[place];
        (member.asked, member.refusal) = (false, Some(why));
    }

    /// Times out soon, since only those that have refused can end it. The hedge can be long behind large values.
    pub(crate) fn stop_waiting(&mut self, now: Micros) {
        self.wake = self.wake.min(now + LONGEST_WAIT);
    }

    /// Leaves a member to be asked anew after the next timeout. Its answer would find no room sooner.
    pub(crate) fn defer(&mut self, place: usize) {
        self.members[place] = MemberState { is_deferred: true, ..MemberState::default() };
    }

    pub(crate) fn has_refused(&self, place: usize) -> bool {
        self.members[place].refusal.is_some() || self.members[place].is_deferred
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.members.iter().any(|member| member.outstanding > 0)
    }

    /// Gives the requests just sent the time of a round and a commit.
    pub(crate) fn followed_up(&mut self, cx: &mut Context<impl Cipher>) {
        let (now, ranking) = (cx.now.steady, &cx.group(self.group).ranking);
        let wake = now + ranking.hedge() + ranking.slack;
        // Only a timeout lets a member that refused be asked again, so a liar must not put it off.
        let has_refusal = self.members.iter().any(|member| member.refusal.is_some());
        self.wake = if has_refusal { wake.min(self.wake) } else { wake };
    }

    /// Why an operation in `group` has missed its deadline. It names the members that are known to be
    /// no help, and those that owe an answer to whichever of `rounds` has timed out most often.
    pub(crate) fn why_late<'a>(
        cx: &mut Context<impl Cipher>,
        group: GroupId,
        rounds: impl Iterator<Item = &'a Self>,
    ) -> Cause {
        cx.blockage(group, |_| None).unwrap_or_else(|| {
            let late = rounds.filter(|round| round.group == group && round.timeouts > 0);
            let latest = late.max_by_key(|round| (round.timeouts, Reverse(round.request)));
            let owes = |place: usize| latest.is_some_and(|r| r.members[place].outstanding > 0);
            let map = cx.links.map.clone();
            let links = cx.group(group).links.iter().enumerate();
            let missing = links.filter(|(place, link)| !link.counts() || owes(*place));
            let unanswered = missing.map(|(_, link)| map.nodes[&link.node].name.clone()).collect();
            Cause::Deadline { group, unanswered }
        })
    }

    /// Backs off, and lets those that refused be asked again. Returns a cause if the round should
    /// fail now. A `stubborn` one, whose outcome would be unknown, outwaits replicas that are down or
    /// overloaded.
    pub(crate) fn time_out(
        &mut self,
        cx: &mut Context<impl Cipher>,
        stubborn: bool,
    ) -> Option<Cause> {
        let now = cx.now.steady;
        let hedge = cx.hedge(self.group);
        self.wake = now + (hedge << self.timeouts.min(10)).min(LONGEST_WAIT.max(hedge));
        self.timeouts += 1;
        // A round that has had room and has not ended may never end, so it goes to the back.
        if self.members.iter().any(|member| member.is_deferred) {
            self.has_room_since = now;
        } else if now >= self.has_room_since + ROOM_LEASE + 2 * hedge {
            (self.in_line_since, self.has_room_since) = (self.in_line_since.max(now), now);
        }
        self.members.iter_mut().for_each(|member| member.is_deferred = false);

        let refusals: Vec<_> =
            self.members.iter_mut().map(|member| member.refusal.take()).collect();
        self.blocked_since.resize(self.members.len(), None);
        let (mut persistent, mut lasting) = (0, 0);
        for (place, link) in cx.group(self.group).links.iter().enumerate() {
            let since = &mut self.blocked_since[place];
            let Some(obstacle) = link.obstacle().or(refusals[place].map(Obstacle::Refused)) else {
                // A member that has been asked again may be about to refuse again.
                since.take_if(|_| self.members[place].outstanding == 0);
                continue;
            };
            let is_final = match obstacle {
                Obstacle::Refused(Refusal::Overloaded | Refusal::Closed | Refusal::Unsupported) => {
                    !stubborn
                }
                Obstacle::Refused(why) => why.is_for_lack_of_room(),
                _ => !stubborn,
            };
            let Blocked { since, final_since } =
                since.get_or_insert(Blocked { since: now, final_since: None });
            *final_since = is_final.then(|| final_since.unwrap_or(now));
            persistent += usize::from(now - *since >= LASTING_OBSTACLE / 2);
            lasting += usize::from(final_since.is_some_and(|it| now - it >= LASTING_OBSTACLE));
        }
        // The addresses of a removed group may refuse, or may never answer.
        let unheard =
            cx.group(self.group).links.iter().filter(|it| it.standing().is_none()).count();
        if persistent.max(unheard) > cx.faults() && now - self.began >= LASTING_OBSTACLE / 2 {
            cx.links.explore();
        }
        let cause = cx.blockage(self.group, |place| refusals[place])?;
        if !matches!(cause, Cause::Unavailable { .. }) {
            return Some(cause);
        }
        (lasting > cx.faults()).then_some(cause)
    }
}
