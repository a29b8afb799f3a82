//! One question to one group: who has been asked, who has answered, and when to stop waiting.

use smallvec::{SmallVec, smallvec};

use crate::client::context::Context;
use crate::client::{Cause, Cipher, Obstacle};
use crate::map::GroupId;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::{Refusal, Request, RequestId};

const LONGEST_WAIT: Micros = 200 * MILLISECOND;
/// How long a round bears with a group that is known to have no quorum.
const PATIENCE: Micros = SECOND;

#[derive(Clone, Copy, Default)]
pub(crate) struct Seat {
    pub(crate) asked: bool,
    pub(crate) outstanding: u8,
    /// Caps how many answers a liar can make a round keep.
    replies: u8,
    /// What the kept answers [weigh](crate::client::policy::retention::weight).
    pub(crate) bytes: u32,
    refusal: Option<Refusal>,
    /// Whether its answers were dropped for lack of room, since the last timeout.
    is_deferred: bool,
}

impl Seat {
    /// Whether it has yet to be asked, or has not refused since the last timeout.
    pub(crate) fn is_free(&self) -> bool {
        !self.asked && self.refusal.is_none() && !self.is_deferred
    }
}

pub(crate) struct Round {
    pub(crate) request: RequestId,
    pub(crate) group: GroupId,
    /// One for each member, in the map's order.
    pub(crate) seats: SmallVec<[Seat; 10]>,
    pub(crate) wake: Micros,
    /// When it first found the group without a quorum.
    blocked_since: Option<Micros>,
    timeouts: u32,
    /// The group's serial when the seats were last brought up to date.
    serial: u64,
}

impl Round {
    pub(crate) fn new(cx: &mut Context<impl Cipher>, request: RequestId, group: GroupId) -> Self {
        let wake = cx.now.steady + cx.hedge(group);
        let members = cx.group(group);
        Self {
            request,
            group,
            seats: smallvec![Seat::default(); members.links.len()],
            wake,
            blocked_since: None,
            timeouts: 0,
            serial: members.serial,
        }
    }

    /// Empties the seats whose answers no longer count, and returns their places.
    pub(crate) fn sync(&mut self, cx: &mut Context<impl Cipher>) -> Vec<usize> {
        let group = cx.group(self.group);
        let mut emptied = Vec::new();
        let synced = std::mem::replace(&mut self.serial, group.serial);
        if synced != group.serial {
            for (place, (seat, link)) in self.seats.iter_mut().zip(&mut group.links).enumerate() {
                if link.era > synced {
                    if seat.asked {
                        link.repute.was_no_help();
                    }
                    *seat = Seat::default();
                    emptied.push(place);
                } else if seat.refusal == Some(Refusal::CatchingUp) {
                    seat.refusal = None;
                }
            }
        }
        emptied
    }

    pub(crate) fn ask(&mut self, cx: &mut Context<impl Cipher>, place: usize, request: Request) {
        let seat = &mut self.seats[place];
        (seat.asked, seat.outstanding) = (true, seat.outstanding.saturating_add(1));
        seat.replies = seat.replies.saturating_sub(1);
        cx.send(self.group, place, request);
    }

    /// The members that are free to be asked, best first.
    pub(crate) fn recruits(&self, cx: &mut Context<impl Cipher>) -> SmallVec<[usize; 10]> {
        if self.seats.iter().all(|seat| seat.asked) {
            return SmallVec::new();
        }
        let ranking = cx.group(self.group).ranking.places.iter().copied();
        ranking.filter(|&place| self.seats[place].is_free()).collect()
    }

    /// Notes a reply. Returns false if the member has sent far more than it was asked for.
    pub(crate) fn replied(&mut self, place: usize) -> bool {
        let seat = &mut self.seats[place];
        (seat.outstanding, seat.replies) =
            (seat.outstanding.saturating_sub(1), seat.replies.saturating_add(1));
        seat.replies <= 4
    }

    pub(crate) fn refused(&mut self, place: usize, why: Refusal) {
        let seat = &mut self.seats[place];
        (seat.asked, seat.refusal) = (false, Some(why));
    }

    pub(crate) fn refusal(&self, place: usize) -> Option<Refusal> {
        self.seats[place].refusal
    }

    /// Leaves a member to be asked anew after the next timeout. Its answer would find no room sooner.
    pub(crate) fn defer(&mut self, place: usize) {
        self.seats[place] = Seat { is_deferred: true, ..Seat::default() };
    }

    pub(crate) fn has_refused(&self, place: usize) -> bool {
        self.seats[place].refusal.is_some() || self.seats[place].is_deferred
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.seats.iter().any(|seat| seat.outstanding > 0)
    }

    /// Whether it waits for a member that is likely to help.
    pub(crate) fn is_hopeful(&self, cx: &mut Context<impl Cipher>) -> bool {
        let trusted = cx.group(self.group).ranking.trusted();
        trusted.iter().any(|&place| self.seats[place].outstanding > 0)
    }

    /// Gives the requests just sent the time of a round and a commit.
    pub(crate) fn followed_up(&mut self, cx: &mut Context<impl Cipher>) {
        let (now, ranking) = (cx.now.steady, &cx.group(self.group).ranking);
        let wake = now + ranking.hedge() + ranking.slack;
        // Only a timeout lets a member that refused be asked again, so a liar must not put it off.
        let has_refusal = self.seats.iter().any(|seat| seat.refusal.is_some());
        self.wake = if has_refusal { wake.min(self.wake) } else { wake };
    }

    /// Backs off, and lets those that refused be asked again. Returns a cause if the round should
    /// fail now. A `stubborn` one, whose outcome would be unknown, outwaits replicas that are down.
    pub(crate) fn time_out(
        &mut self,
        cx: &mut Context<impl Cipher>,
        stubborn: bool,
    ) -> Option<Cause> {
        let now = cx.now.steady;
        let hedge = cx.hedge(self.group);
        self.wake = now + (hedge << self.timeouts.min(10)).min(LONGEST_WAIT.max(hedge));
        self.timeouts += 1;
        self.seats.iter_mut().for_each(|seat| seat.is_deferred = false);
        let refusals: Vec<_> = self.seats.iter_mut().map(|seat| seat.refusal.take()).collect();
        let cause = cx.blockage(self.group, |place| refusals[place])?;
        let Cause::Unavailable { obstacles, .. } = &cause else { return Some(cause) };
        // A slow round's first timeout may come late, and one refusal must not end it.
        let since = *self.blocked_since.get_or_insert(now);
        if now < since + PATIENCE / 2 {
            return None;
        }
        cx.links.explore();
        let is_lasting = |(_, obstacle): &&(String, Obstacle)| match obstacle {
            Obstacle::Refused(why) => why.is_for_lack_of_room() || *why == Refusal::Overloaded,
            _ => !stubborn,
        };
        let hopeless = obstacles.iter().filter(is_lasting).count() > cx.faults();
        (hopeless && now >= since + PATIENCE).then_some(cause)
    }
}
