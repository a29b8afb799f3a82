//! The first round of an update: Paxos's prepare, which is also the update's read.

use std::collections::{BTreeMap, BTreeSet};

use super::round::Round;
use crate::client::context::Context;
use crate::client::jobs::{Completion, JobId};
use crate::client::links::Link;
use crate::client::policy::copies::{Ask, Copies};
use crate::client::{Cause, Cipher, Progress};
use crate::fact::Fact;
use crate::map::GroupId;
use crate::proposal::{Ballot, Bid, Proposal};
use crate::rules::proposer::{Base, Promises, Pursued};
use crate::rules::responses::Responses;
use crate::time::{MILLISECOND, Micros};
use crate::wire::{self, Answer, Notice, Request, Want};

/// What a prepare found.
pub(crate) enum Prepared {
    /// The record to build on, and its plaintext unless the key is absent.
    Base(Box<Base>, Option<Vec<u8>>),
    /// The same, for a record that does not open under a key that the client has.
    Undecryptable(Box<Base>),
    Pursued(Pursued),
}

impl Prepared {
    /// How a prepare ends that has found `base`, and tried to open it.
    pub(crate) fn of(base: Base, opened: Result<Option<Vec<u8>>, Cause>) -> Completion {
        match opened {
            Ok(plaintext) => Completion::Prepared(Self::Base(base.into(), plaintext)),
            Err(Cause::Undecryptable(_)) => Completion::Prepared(Self::Undecryptable(base.into())),
            Err(cause) => Completion::Failed(cause),
        }
    }
}

/// Why a ballot failed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Preemption {
    /// An honest replica has promised this much.
    pub(crate) proven: Micros,
    /// A quorum would take a ballot above this, if all of them told the truth.
    pub(crate) claimed: Micros,
    /// How much of that the ceilings shown bear out. The answer to an accept shows none.
    pub(crate) credible: Micros,
}

impl Preemption {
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
pub(crate) struct BackOff {
    /// Whether it may give up its place in line on the word of f members or fewer.
    pub(crate) may_yield: bool,
    /// How long to stay out of the line if its ballot fails.
    pub(crate) pause: Micros,
    /// It asks nobody before this time.
    pub(crate) not_before: Micros,
}

pub(crate) struct Prepare {
    pub(crate) job: JobId,
    pub(crate) request: wire::Prepare,
    pub(crate) promises: Promises,
    /// The members that have promised a higher ballot, each with the ceiling that it showed.
    outbid: BTreeMap<usize, (Ballot, Option<Box<Fact>>)>,
    asked_for_record: BTreeSet<usize>,
    asked_for_value: bool,
    copies: Copies,
    /// Who was asked for it, until that is found not to have been enough.
    source: Option<usize>,
    /// When 2f+1 had first replied.
    quorate_at: Option<Micros>,
    pub(crate) back_off: BackOff,
    /// Why its ballot failed, and when to report that.
    failure: Option<(Preemption, Micros)>,
    /// When a member was first found to have passed its ballot.
    passed_at: Option<Micros>,
    /// How far its ballot was ahead of the clock.
    lead: Micros,
    /// The members that have said that the line moves, since that was last believed.
    moving: BTreeSet<usize>,
}

impl Prepare {
    pub(crate) fn new(
        cx: &Context<impl Cipher>,
        job: JobId,
        request: wire::Prepare,
        back_off: BackOff,
    ) -> Self {
        Self {
            job,
            request,
            promises: Promises::new(Responses::new(cx.key_of(request.id), cx.generations)),
            outbid: BTreeMap::new(),
            asked_for_record: BTreeSet::new(),
            asked_for_value: false,
            copies: Copies::default(),
            source: None,
            quorate_at: None,
            back_off,
            failure: None,
            passed_at: None,
            lead: request.ballot.time.saturating_sub(cx.now.wall),
            moving: BTreeSet::new(),
        }
    }

    pub(crate) fn forget(&mut self, place: usize) {
        self.promises.forget(place);
        self.outbid.remove(&place);
        self.asked_for_record.remove(&place);
    }

    fn has_answered(&self, place: usize) -> bool {
        self.promises.has_answered(place) || self.outbid.contains_key(&place)
    }

    pub(crate) fn promised(
        &mut self,
        place: usize,
        answer: Answer,
        proposals: Vec<Proposal>,
        forgotten: bool,
        accepted: Option<Bid>,
    ) -> bool {
        if self.has_answered(place) {
            return true;
        }
        if forgotten && self.request.pursuit.is_none() {
            self.promises.reject(place);
            return false;
        }
        self.promises.add(place, (answer, proposals, accepted), forgotten)
    }

    pub(crate) fn outbid(
        &mut self,
        place: usize,
        promised: Ballot,
        ceiling: Option<Box<Fact>>,
    ) -> bool {
        let is_sound = promised >= self.request.ballot
            && ceiling.as_ref().is_none_or(|fact| fact.ceiling().is_some());
        match (self.has_answered(place), is_sound) {
            (true, _) => {}
            (false, true) => drop(self.outbid.insert(place, (promised, ceiling))),
            (false, false) => self.promises.reject(place),
        }
        is_sound
    }

    /// A notice is believed once f+1 have given it, since one of those is honest. Returns whether it
    /// could decide the round.
    pub(crate) fn notice(
        &mut self,
        cx: &mut Context<impl Cipher>,
        (group, place): (GroupId, usize),
        notice: Notice,
    ) -> bool {
        let wire::Prepare { id, ballot, .. } = self.request;
        match notice {
            Notice::Decided(stamp) => return self.promises.add_decision(place, stamp),
            Notice::Moving => {
                self.moving.insert(place);
                cx.send(group, place, Request::Waiting { id, ballot });
            }
        }
        if cx.threshold().include_honest(self.moving.iter().copied()) {
            self.moving.clear();
            cx.jobs.advancing.push(self.request.id);
        }
        false
    }

    /// Whether the group counts as full only by the earlier word of members that have yet to answer.
    /// A member says that it has room again just before it answers a prepare.
    fn may_have_room_again(&self, cx: &mut Context<impl Cipher>, group: GroupId) -> bool {
        let shortage = |link: &Link| link.session.as_ref()?.shortage;
        cx.check_room(group, |_, link| shortage(link)).is_err()
            && cx
                .check_room(group, |place, link| {
                    shortage(link).filter(|_| self.has_answered(place))
                })
                .is_ok()
    }

    fn find_base(&mut self, cx: &mut Context<impl Cipher>, group: GroupId) -> Option<Completion> {
        let candidate = self.promises.find_base(&mut cx.evidence(group))?;
        let is_void = self.promises.records.is_void(&candidate.stamp);
        if let (true, Err(cause)) = (is_void, cx.check_may_repair()) {
            return Some(Completion::Failed(cause));
        }
        // The last turn's proposal is probably chosen. Learning so is cheaper than finishing it.
        let is_behind = self.promises.is_behind(&cx.evidence(group), &candidate);
        if (is_behind || self.may_have_room_again(cx, group))
            && self
                .quorate_at
                .is_none_or(|since| cx.now.steady < since + Preemption::grace(cx, group))
        {
            return None;
        }
        let base = self.promises.confirm(&mut cx.evidence(group), candidate)?;
        let records = &self.promises.records;
        let opened = match cx.open_stamped(&records.key, &base.stamp, &base.ciphertext) {
            // A thief's rubbish must not stop a rotation. It stays unreadable.
            Err(_) if records.is_old(&base.stamp) => Ok(Some(Vec::new())),
            opened => opened,
        };
        Some(Prepared::of(base, opened))
    }

    fn recruit(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) {
        let recruits = round.recruits(cx);
        // One of the f+1 best gives the value, since the round ends without the slowest.
        let chosen = usize::from(self.request.id.0[15]) % recruits.len().clamp(1, cx.faults() + 1);
        for (index, place) in recruits.into_iter().enumerate() {
            let mut prepare = self.request;
            if index == chosen && !std::mem::replace(&mut self.asked_for_value, true) {
                (prepare.want, self.source) = (prepare.want.max(Want::Value), Some(place));
                self.copies.asked(cx.now.steady, place);
            }
            round.ask(cx, place, Request::Prepare { request: round.request, prepare });
        }
    }

    fn ask_for_records(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) {
        let only = match self.copies.next(cx, round, &self.promises.records) {
            Ask::Nobody => return,
            Ask::One(place) => Some(place),
            Ask::Everyone => None,
        };
        if let Some(place) = self.source.take() {
            cx.link(round.group, place).score.was_no_help();
        }
        for place in self.promises.promisers() {
            if only.is_none_or(|only| only == place) && self.asked_for_record.insert(place) {
                self.copies.asked(cx.now.steady, place);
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
    ) -> Option<Preemption> {
        if !self.back_off.may_yield
            || outbid.iter().all(|ballot| ballot.time >= cx.now.wall.saturating_add(self.lead))
        {
            return None;
        }
        let due = *self.passed_at.get_or_insert(cx.now.steady) + Preemption::grace(cx, round.group);
        round.wake = round.wake.min(due);
        (due <= cx.now.steady).then_some(Preemption { proven: 0, claimed: 0, credible: 0 })
    }

    fn decide(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> Option<Completion> {
        let found = match self.request.pursuit {
            Some(pursuit) => match self.promises.pursue(&mut cx.evidence(round.group), pursuit) {
                Some(Pursued::Forgotten) => Some(Completion::Failed(Cause::Forgotten)),
                pursued => pursued.map(|pursued| Completion::Prepared(Prepared::Pursued(pursued))),
            },
            None => self.find_base(cx, round.group),
        };
        if found.is_some() {
            return found;
        }
        let outbid: Vec<Ballot> = self.outbid.values().map(|(promised, _)| *promised).collect();
        let promises = self.promises.promisers().count();
        if promises + outbid.len() < cx.quorum() {
            // It is waiting in line, or for the network.
            self.quorate_at = None;
            let yielded = self.yield_place(cx, round, &outbid);
            return Preemption::weigh(cx, promises, outbid, false)
                .or(yielded)
                .map(Completion::Outbid);
        }
        let now = cx.now.steady;
        let since = *self.quorate_at.get_or_insert(now);
        let grace = Preemption::grace(cx, round.group);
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
        Preemption::weigh(cx, promises.min(cx.quorum() - 1), outbid, stuck).map(Completion::Outbid)
    }

    pub(crate) fn advance(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> Progress {
        if let Some((preemption, due)) = self.failure {
            if cx.now.steady < due {
                round.wake = round.wake.min(due);
                return Progress::Waiting;
            }
            cx.jobs.report(self.job, Completion::Outbid(preemption));
            return Progress::Finished;
        }
        if cx.now.steady < self.back_off.not_before {
            round.wake = self.back_off.not_before;
            return Progress::Waiting;
        }
        self.recruit(cx, round);
        let Some(mut completion) = self.decide(cx, round) else { return Progress::Waiting };
        if let Completion::Outbid(preemption @ Preemption { proven: 0, claimed: 1.., .. }) =
            &mut completion
        {
            let ceilings = self.outbid.values().filter_map(|(_, ceiling)| ceiling.as_deref());
            preemption.credible = cx.credible(preemption.claimed, ceilings.collect());
        }
        if let (Completion::Outbid(preemption), pause @ 1..) = (&completion, self.back_off.pause) {
            cx.release(self.request.id, self.request.ballot);
            self.failure = Some((*preemption, cx.now.steady + pause));
            return self.advance(cx, round);
        }
        cx.jobs.report(self.job, completion);
        Progress::Finished
    }
}
