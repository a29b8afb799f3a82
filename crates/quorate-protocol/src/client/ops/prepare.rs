//! The first round of an update: Paxos's prepare, which is also the update's read.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::round::Round;
use super::sightings::Sightings;
use crate::client::context::Context;
use crate::client::jobs::{JobId, News};
use crate::client::links::Link;
use crate::client::{Cause, Cipher, Progress};
use crate::fact::Fact;
use crate::map::GroupId;
use crate::proposal::{Ballot, Bid, Proposal};
use crate::record::{Stamp, Version};
use crate::time::{MILLISECOND, Micros};
use crate::wire::{self, Answer, Notice, Pursuit, Request, Want};

/// A version and ciphertext that could follow a base.
pub(crate) type Successor = (Version, Bytes);

/// The record to build on.
pub(crate) struct Base {
    pub(crate) stamp: Stamp,
    pub(crate) ciphertext: Bytes,
    pub(crate) plaintext: Option<Vec<u8>>,
    /// The base that proposals name: its version, or the generation's origin if that is later.
    pub(crate) instance: Version,
    /// Whether 2f+1 hold it or higher, so that it may be returned as read.
    pub(crate) is_saved: bool,
    /// Whether it is a chosen proposal, which may be stored nowhere yet.
    pub(crate) is_proposal: bool,
    /// The proposal that must be finished first.
    pub(crate) unfinished: Option<Successor>,
}

/// What a prepare found.
pub(crate) enum Prepared {
    Base(Box<Base>),
    /// The pursued instance chose this, as f+1 members say that have stored it.
    Decided(Stamp),
    /// The pursued instance chose this record, which may be stored by liars only.
    Found(Stamp, Bytes),
    /// The pursued instance may still be open. This is the highest proposal in it, if one is later
    /// than the pursuer's own.
    Open(Option<Successor>),
}

/// Why a ballot failed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rebuff {
    /// An honest replica has promised this much.
    pub(crate) proven: Micros,
    /// A quorum would take a ballot above this, if all of them told the truth.
    claimed: Micros,
    /// How much of that the ceilings shown bear out. The answer to an accept shows none.
    pub(crate) credible: Micros,
}

impl Rebuff {
    /// How long to hope for the remaining members once 2f+1 have replied without agreeing.
    pub(crate) fn grace(cx: &mut Context<impl Cipher>, group: GroupId) -> Micros {
        20 * MILLISECOND + 2 * cx.hedge(group)
    }

    /// Whether a ballot has failed, given how many took it and the higher ones that others name.
    pub(crate) fn weigh(
        cx: &Context<impl Cipher>,
        taken: usize,
        mut outbid: Vec<Ballot>,
        impatient: bool,
    ) -> Option<Self> {
        outbid.sort_unstable();
        let proven = outbid.iter().rev().nth(cx.faults()).map(|ballot| ballot.time);
        let short = cx.quorum().checked_sub(taken + 1)?;
        match (proven, outbid.get(short)) {
            (Some(proven), _) => Some(Self { proven, claimed: proven, credible: 0 }),
            (None, Some(needed)) if impatient => {
                Some(Self { proven: 0, claimed: needed.time, credible: 0 })
            }
            _ => None,
        }
    }
}

/// How a prepare gives way to others.
#[derive(Clone, Copy)]
pub(crate) struct Retreat {
    /// Whether it may give up its place in line on the word of f members or fewer.
    pub(crate) may_yield: bool,
    /// How long to stay out of the line if its ballot fails.
    pub(crate) pause: Micros,
    /// It asks nobody before this time.
    pub(crate) not_before: Micros,
}

enum Stance {
    Unknown,
    Promised {
        proposals: Vec<Proposal>,
        accepted: Option<Bid>,
        asked_for_record: bool,
    },
    Forgotten,
    /// With the ceiling that it showed.
    Outbid(Ballot, Option<Box<Fact>>),
    Lied,
}

pub(crate) struct Prepare {
    pub(crate) job: JobId,
    pub(crate) request: wire::Prepare,
    pub(crate) sightings: Sightings,
    stances: Vec<Stance>,
    asked_for_value: bool,
    /// Who was asked for it, until that is found not to have been enough.
    source: Option<usize>,
    /// When 2f+1 had first replied.
    quorate_at: Option<Micros>,
    pub(crate) retreat: Retreat,
    /// Why its ballot failed, and when to report that.
    failure: Option<(Rebuff, Micros)>,
    /// When a member was first found to have passed its ballot.
    passed_at: Option<Micros>,
    /// How far its ballot was ahead of the clock.
    lead: Micros,
    /// The members that have said that the line moves, since that was last believed.
    moving: BTreeSet<usize>,
    /// The successor that each member says the pursued base has.
    decided: BTreeMap<usize, Stamp>,
}

impl Prepare {
    pub(crate) fn new(
        cx: &Context<impl Cipher>,
        job: JobId,
        request: wire::Prepare,
        retreat: Retreat,
        round: &Round,
    ) -> Self {
        let stances = round.seats.iter().map(|_| Stance::Unknown).collect();
        let sightings = Sightings::new(cx, request.id, round.group);
        Self {
            job,
            request,
            sightings,
            stances,
            asked_for_value: false,
            source: None,
            quorate_at: None,
            retreat,
            failure: None,
            passed_at: None,
            lead: request.ballot.time.saturating_sub(cx.now.wall),
            moving: BTreeSet::new(),
            decided: BTreeMap::new(),
        }
    }

    pub(crate) fn forget(&mut self, place: usize) {
        self.stances[place] = Stance::Unknown;
        self.sightings.forget(place);
    }

    pub(crate) fn promised(
        &mut self,
        place: usize,
        answer: Answer,
        proposals: Vec<Proposal>,
        forgotten: bool,
        accepted: Option<Bid>,
    ) -> bool {
        if !matches!(self.stances[place], Stance::Unknown) {
            return true;
        }
        let is_sound = (!forgotten || self.request.pursuit.is_some())
            && proposals.iter().all(|proposal| proposal.key == self.sightings.key)
            && self.sightings.add(place, answer);
        self.stances[place] = match (is_sound, forgotten) {
            (false, _) => Stance::Lied,
            (true, true) => Stance::Forgotten,
            (true, false) => Stance::Promised { proposals, accepted, asked_for_record: false },
        };
        is_sound
    }

    pub(crate) fn outbid(
        &mut self,
        place: usize,
        promised: Ballot,
        ceiling: Option<Box<Fact>>,
    ) -> bool {
        let is_sound = promised >= self.request.ballot
            && ceiling.as_ref().is_none_or(|fact| fact.ceiling().is_some());
        if matches!(self.stances[place], Stance::Unknown) {
            self.stances[place] =
                if is_sound { Stance::Outbid(promised, ceiling) } else { Stance::Lied };
        }
        is_sound
    }

    /// A notice is believed once f+1 have given it, since one of those is honest.
    pub(crate) fn notice(&mut self, cx: &mut Context<impl Cipher>, place: usize, notice: Notice) {
        match notice {
            Notice::Decided(stamp) => drop(self.decided.insert(place, stamp)),
            Notice::Moving => drop(self.moving.insert(place)),
        }
        if self.moving.len() > cx.faults() {
            self.moving.clear();
            cx.jobs.advancing.push(self.request.id);
        }
    }

    /// Takes the answer to a later read, which counts only from a member that has promised.
    pub(crate) fn answer(&mut self, place: usize, answer: Answer) -> bool {
        !self.has_promised(place) || self.sightings.add(place, answer)
    }

    fn has_promised(&self, place: usize) -> bool {
        matches!(self.stances[place], Stance::Promised { .. })
    }

    fn promises(&self) -> usize {
        (0..self.stances.len()).filter(|&place| self.has_promised(place)).count()
    }

    /// The valid proposal on `base` with the highest ballot. Whoever shows a forged one is dropped.
    fn highest_on(
        &mut self,
        cx: &mut Context<impl Cipher>,
        group: GroupId,
        base: Version,
    ) -> Option<Proposal> {
        loop {
            let shown = self.stances.iter().enumerate().flat_map(|(place, stance)| {
                let proposals = match stance {
                    Stance::Promised { proposals, .. } => proposals.as_slice(),
                    _ => &[],
                };
                proposals
                    .iter()
                    .filter(|p| p.bid.base == base)
                    .map(move |proposal| (place, proposal))
            });
            let (place, highest) = shown.max_by_key(|(_, proposal)| proposal.bid.ballot)?;
            if cx.verifier.proposal(highest) {
                return Some(highest.clone());
            }
            if cx.verifier.admits(&highest.key, highest.proof.signer, &highest.version) {
                cx.link(group, place).repute.lied();
            }
            self.stances[place] = Stance::Lied;
            self.sightings.forget(place);
        }
    }

    /// The proposals that members say they have accepted, with those members' places.
    fn accepts(&self) -> impl Iterator<Item = (usize, &Proposal)> {
        self.stances.iter().enumerate().filter_map(|(place, stance)| {
            let Stance::Promised { proposals, accepted: Some(bid), .. } = stance else {
                return None;
            };
            Some((place, proposals.iter().find(|proposal| proposal.bid == *bid)?))
        })
    }

    /// The latest proposal of this generation that so many members say they have accepted.
    fn accepted_by(&self, cx: &Context<impl Cipher>, members: usize) -> Option<&Proposal> {
        let each = || self.accepts().map(|(_, proposal)| proposal);
        each()
            .filter(|proposal| !cx.generations.is_old(&proposal.version))
            .filter(|proposal| each().filter(|other| other == proposal).count() >= members)
            .max_by_key(|proposal| proposal.version)
    }

    /// How many that promised are known to have held `stamp` or a lower record.
    fn at_most(&self, stamp: &Stamp) -> usize {
        let below = self.accepts().filter(|(_, proposal)| proposal.bid.base < stamp.version);
        let places = below.map(|(place, _)| place).chain(self.sightings.at_most(stamp));
        places.collect::<BTreeSet<_>>().len()
    }

    /// Whether the group counts as full only by the earlier word of members that have yet to answer.
    /// A member says that it has room again just before it answers a prepare.
    fn may_have_room_again(&self, cx: &mut Context<impl Cipher>, group: GroupId) -> bool {
        let shortage = |link: &Link| link.session.as_ref()?.shortage;
        let has_answered = |place: usize| !matches!(self.stances[place], Stance::Unknown);
        cx.check_room(group, |_, link| shortage(link)).is_err()
            && cx
                .check_room(group, |place, link| shortage(link).filter(|_| has_answered(place)))
                .is_ok()
    }

    /// The base is the highest authentic record or chosen proposal, once 2f+1 that promised are
    /// known not to exceed it. Those have shown every proposal that they accepted on it.
    fn find_base(&mut self, cx: &mut Context<impl Cipher>, group: GroupId) -> Option<News> {
        let quorum = cx.quorum();
        self.sightings.drop_void(cx);
        let chosen = self.accepted_by(cx, quorum).map(|p| (p.version, p.ciphertext.clone()));
        let chosen = chosen.map(|(version, ciphertext)| self.sightings.shown(version, ciphertext));
        let (stamp, index) =
            self.sightings.in_order().into_iter().rev().find(|(stamp, index)| {
                self.at_most(stamp) >= quorum
                    && !self.sightings.is_in_doubt(cx, stamp)
                    && (chosen == Some(*index) || self.sightings.is_authentic(cx, *index))
            })?;
        if let (true, Err(cause)) = (self.sightings.is_void(&stamp), cx.check_may_repair()) {
            return Some(News::Failed(cause));
        }
        // The last turn's proposal is probably chosen. Learning so is cheaper than finishing it.
        let is_behind = self
            .accepted_by(cx, cx.faults() + 1)
            .is_some_and(|later| later.version > stamp.version);
        if (is_behind || self.may_have_room_again(cx, group))
            && self.quorate_at.is_none_or(|since| cx.now.steady < since + Rebuff::grace(cx, group))
        {
            return None;
        }
        let instance = stamp.version.max(cx.generations.origin());
        let unfinished = self.highest_on(cx, group, instance).map(|p| (p.version, p.ciphertext));
        if self.at_most(&stamp) < quorum {
            return None;
        }
        let is_saved = self.sightings.at_least(&stamp).count() >= quorum;
        let is_proposal = chosen == Some(index);
        let plaintext = match self.sightings.open(cx, index) {
            Ok(plaintext) => plaintext,
            // A thief's rubbish must not stop a rotation. It stays unreadable.
            Err(_) if self.sightings.is_old(&stamp) => Some(Vec::new()),
            Err(cause) => return Some(News::Failed(cause)),
        };
        let ciphertext = self.sightings.ciphertext(index);
        let base =
            Base { stamp, ciphertext, plaintext, instance, is_saved, is_proposal, unfinished };
        Some(News::Prepared(Prepared::Base(Box::new(base))))
    }

    /// Seeing no proposal, or a rival's, does not mean that the pursuer lost. Only the exact
    /// successor or another accept decides that.
    fn pursue(
        &mut self,
        cx: &mut Context<impl Cipher>,
        group: GroupId,
        pursuit: Pursuit,
    ) -> Option<News> {
        let tellers = |stamp: &Stamp| self.decided.values().filter(|told| *told == stamp).count();
        if let Some(&stamp) = self.decided.values().find(|stamp| tellers(stamp) > cx.faults()) {
            return Some(News::Prepared(Prepared::Decided(stamp)));
        }
        for (stamp, index) in self.sightings.in_order() {
            if stamp.version.follows(&pursuit.base) && self.sightings.is_authentic(cx, index) {
                let ciphertext = self.sightings.ciphertext(index);
                return Some(News::Prepared(Prepared::Found(stamp, ciphertext)));
            }
        }
        if self.stances.iter().filter(|stance| matches!(stance, Stance::Forgotten)).count()
            > cx.faults()
        {
            return Some(News::Failed(Cause::Forgotten));
        }
        if self.promises() < cx.quorum() {
            return None;
        }
        let later =
            self.highest_on(cx, group, pursuit.base).filter(|p| p.bid.ballot > pursuit.since);
        let open = Prepared::Open(later.map(|proposal| (proposal.version, proposal.ciphertext)));
        (self.promises() >= cx.quorum()).then_some(News::Prepared(open))
    }

    fn recruit(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) {
        let recruits = round.recruits(cx);
        // One of the f+1 best gives the value, since the round ends without the slowest.
        let chosen = usize::from(self.request.id.0[15]) % recruits.len().clamp(1, cx.faults() + 1);
        for (index, place) in recruits.into_iter().enumerate() {
            let mut prepare = self.request;
            if index == chosen && !std::mem::replace(&mut self.asked_for_value, true) {
                (prepare.want, self.source) = (prepare.want.max(Want::Value), Some(place));
            }
            round.ask(cx, place, Request::Prepare { request: round.request, prepare });
        }
    }

    fn ask_for_records(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) {
        if let Some(place) = self.source.take() {
            cx.link(round.group, place).repute.was_no_help();
        }
        for (place, stance) in self.stances.iter_mut().enumerate() {
            if let Stance::Promised { asked_for_record, .. } = stance
                && !std::mem::replace(asked_for_record, true)
            {
                let (request, id) = (round.request, self.request.id);
                round.ask(cx, place, Request::Read { request, id, want: Want::Record });
            }
        }
    }

    /// Leaves the line if a member has passed its ballot and would take a new one. With f silent it
    /// could have no quorum, and each such waiter would hold up the line in its turn to learn so.
    fn yield_place(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        outbid: &[Ballot],
    ) -> Option<Rebuff> {
        if !self.retreat.may_yield
            || outbid.iter().all(|ballot| ballot.time >= cx.now.wall.saturating_add(self.lead))
        {
            return None;
        }
        let due = *self.passed_at.get_or_insert(cx.now.steady) + Rebuff::grace(cx, round.group);
        round.wake = round.wake.min(due);
        (due <= cx.now.steady).then_some(Rebuff { proven: 0, claimed: 0, credible: 0 })
    }

    fn decide(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> Option<News> {
        let found = match self.request.pursuit {
            Some(pursuit) => self.pursue(cx, round.group, pursuit),
            None if self.promises() >= cx.quorum() => self.find_base(cx, round.group),
            None => None,
        };
        if found.is_some() {
            return found;
        }
        let outbid = self.stances.iter().filter_map(|stance| match stance {
            Stance::Outbid(promised, _) => Some(*promised),
            _ => None,
        });
        let (outbid, promises): (Vec<Ballot>, _) = (outbid.collect(), self.promises());
        if promises + outbid.len() < cx.quorum() {
            // It is waiting in line, or for the network.
            self.quorate_at = None;
            let yielded = self.yield_place(cx, round, &outbid);
            return Rebuff::weigh(cx, promises, outbid, false).or(yielded).map(News::Outbid);
        }
        let now = cx.now.steady;
        let since = *self.quorate_at.get_or_insert(now);
        let grace = Rebuff::grace(cx, round.group);
        let grace = cx.jobs.stretch(self.job, grace);
        // Those that are still to come have had a round trip already.
        let hedge = cx.group(round.group).ranking.slack;
        if promises >= cx.quorum() && (since + hedge <= now || !round.is_hopeful(cx)) {
            self.ask_for_records(cx, round);
        }
        let next = [since + hedge, since + grace].into_iter().find(|&time| time > now);
        round.wake = round.wake.min(next.unwrap_or(Micros::MAX));
        // 2f+1 promises that lead to no base include a liar's, so one more honest one is needed.
        let stuck = match promises < cx.quorum() {
            true => since + grace <= now || !round.is_waiting(),
            false => since + 2 * grace <= now,
        };
        Rebuff::weigh(cx, promises.min(cx.quorum() - 1), outbid, stuck).map(News::Outbid)
    }

    pub(crate) fn advance(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> Progress {
        if let Some((rebuff, due)) = self.failure {
            if cx.now.steady < due {
                round.wake = round.wake.min(due);
                return Progress::Waiting;
            }
            cx.jobs.report(self.job, News::Outbid(rebuff));
            return Progress::Finished;
        }
        if cx.now.steady < self.retreat.not_before {
            round.wake = self.retreat.not_before;
            return Progress::Waiting;
        }
        self.recruit(cx, round);
        let Some(mut news) = self.decide(cx, round) else { return Progress::Waiting };
        if let News::Outbid(rebuff @ Rebuff { proven: 0, claimed: 1.., .. }) = &mut news {
            let ceilings = self.stances.iter().filter_map(|stance| match stance {
                Stance::Outbid(_, ceiling) => ceiling.as_deref(),
                _ => None,
            });
            rebuff.credible = cx.credible(rebuff.claimed, ceilings.collect());
        }
        if let (News::Outbid(rebuff), pause @ 1..) = (&news, self.retreat.pause) {
            cx.release(self.request.id, self.request.ballot);
            self.failure = Some((*rebuff, cx.now.steady + pause));
            return self.advance(cx, round);
        }
        cx.jobs.report(self.job, news);
        Progress::Finished
    }
}
