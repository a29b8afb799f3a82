//! A round together with the phase of the operation that it serves.

use super::clock::Clock;
use super::lookup::Lookup;
use super::prepare::Prepare;
use super::read::Read;
use super::round::Round;
use super::write::Write;
use crate::client::context::Context;
use crate::client::jobs::{Completion, JobId};
use crate::client::{Cipher, Progress};
use crate::offence::Offence;
use crate::wire::{Answer, Refusal, Reply};

pub(crate) enum Phase {
    Lookup(Box<Lookup>),
    Read(Box<Read>),
    Prepare(Box<Prepare>),
    Write(Box<Write>),
    Clock(Box<Clock>),
}

pub(crate) struct Task {
    pub(crate) round: Round,
    pub(crate) phase: Phase,
}

impl Task {
    fn jobs(&self) -> Vec<JobId> {
        match &self.phase {
            Phase::Lookup(lookup) => lookup.jobs().collect(),
            Phase::Read(read) => read.jobs.clone(),
            Phase::Prepare(prepare) => vec![prepare.job],
            Phase::Write(write) => write.jobs().collect(),
            Phase::Clock(clock) => clock.jobs.iter().map(|(job, _)| *job).collect(),
        }
    }

    fn forget(&mut self, place: usize) {
        self.round.members[place].bytes = 0;
        match &mut self.phase {
            Phase::Lookup(lookup) => lookup.forget(place),
            Phase::Read(read) => read.forget(place),
            Phase::Prepare(prepare) => {
                prepare.forget(place);
                prepare.promises.records.prune();
            }
            Phase::Write(write) => write.forget(place),
            Phase::Clock(_) => {}
        }
    }

    /// Drops a member's answers, as if it had never been asked.
    pub(crate) fn discard(&mut self, place: usize) {
        self.round.defer(place);
        self.forget(place);
    }

    /// Drops the answers that no longer count, even those that had been counted already.
    pub(crate) fn sync(&mut self, cx: &mut Context<impl Cipher>) {
        self.round.sync(cx).into_iter().for_each(|place| self.forget(place));
    }

    /// Takes a deferred value from a member whose answers count. `cell` is its place and the key's number.
    /// Returns whether it could decide anything.
    pub(crate) fn hear_follow_up(
        &mut self,
        cx: &mut Context<impl Cipher>,
        cell: (usize, usize),
        reply: Reply,
    ) -> bool {
        self.sync(cx);
        let Phase::Lookup(lookup) = &mut self.phase else { return false };
        lookup.follow_up(cx, &mut self.round, cell, reply)
    }

    /// Takes a reply from a member whose answers count. Returns whether it could decide anything, which
    /// only a few can beyond those that were asked for.
    pub(crate) fn hear(
        &mut self,
        cx: &mut Context<impl Cipher>,
        place: usize,
        reply: Reply,
    ) -> bool {
        self.sync(cx);
        if let (Phase::Prepare(prepare), Reply::Notice { notice, .. }) = (&mut self.phase, &reply) {
            return prepare.notice(cx, (self.round.group, place), *notice);
        }
        if let Reply::Unreadable { items, .. } = reply {
            if let Phase::Write(write) = &mut self.phase {
                write.note_unreadable(place, items);
            }
            return false;
        }
        if !self.round.replied(place) {
            return false;
        }
        if !matches!(reply, Reply::Refused { .. }) {
            self.round.helped(place);
        }
        self.round.members[place].bytes += crate::client::policy::retention::weight(&reply) as u32;
        match &mut self.phase {
            _ if cx.is_frozen(self.round.group, place) => {}
            Phase::Read(read) => read.responses.note_thaw(place),
            Phase::Prepare(prepare) => prepare.promises.records.note_thaw(place),
            _ => {}
        }
        if let Reply::Found { found, .. } = &reply
            && let Some(session) = &mut cx.link(self.round.group, place).session
        {
            session.clock = session.clock.max(Some((self.round.began, found.clock)));
        }
        let now = cx.now.steady;
        if let Reply::Holds { answer: Answer::Value { .. } | Answer::Record(_), .. } = &reply
            && let Some(session) = &mut cx.link(self.round.group, place).session
        {
            session.served_at = Some(now);
        }
        let is_sound = match (&mut self.phase, reply) {
            (Phase::Write(write), Reply::Refused { why: Refusal::LacksValue, .. })
                if write.was_briefed(place) =>
            {
                self.round.members[place].asked = false;
                true
            }
            (Phase::Read(read), Reply::Refused { why: Refusal::Overloaded, .. })
                if read.has_all_from(place) =>
            {
                true
            }
            (_, Reply::Refused { why, .. }) => {
                cx.link(self.round.group, place).score.was_no_help();
                self.round.refused(place, why);
                self.forget(place);
                true
            }
            (Phase::Lookup(lookup), Reply::Found { found, .. }) => {
                lookup.answer(place, *found, cx.is_frozen(self.round.group, place))
            }
            (Phase::Clock(_), Reply::Found { .. }) => true,
            (Phase::Read(read), Reply::Holds { answer, .. }) => read.answer(place, answer),
            (
                Phase::Prepare(prepare),
                Reply::Promised { answer, proposals, forgotten, accepted, .. },
            ) => prepare.promised(place, answer, proposals, forgotten, accepted),
            (Phase::Prepare(prepare), Reply::Outbid { promised, ceiling, .. }) => {
                prepare.outbid(place, promised, ceiling)
            }
            (Phase::Prepare(prepare), Reply::Holds { answer, .. }) => {
                prepare.promises.add_record(place, answer)
            }
            (Phase::Write(write), Reply::Written { path, signature, outbid, .. }) => {
                write.answer(cx, &self.round, place, (path, signature), outbid)
            }
            _ => false,
        };
        if !is_sound {
            cx.link(self.round.group, place).score.lied(Offence::UnfitReply);
        }
        true
    }

    /// Sends what is to be sent, and reports if the round is decided. `late` says that its time to
    /// wait has passed.
    pub(crate) fn advance(&mut self, cx: &mut Context<impl Cipher>, late: bool) -> Progress {
        self.sync(cx);
        if late {
            let jobs = self.jobs();
            if !jobs.iter().any(|&job| cx.jobs.is_open(job)) {
                return Progress::Finished;
            }
            let stubborn = match &self.phase {
                Phase::Prepare(prepare) => prepare.request.pursuit.is_some(),
                phase => matches!(phase, Phase::Write(_)),
            };
            if matches!(self.phase, Phase::Read(_)) {
                self.round.excuse_serving(cx);
            }
            if let Some(cause) = self.round.time_out(cx, stubborn) {
                jobs.into_iter()
                    .for_each(|job| cx.jobs.report(job, Completion::Failed(cause.clone())));
                return Progress::Finished;
            }
        }
        let round = &mut self.round;
        match &mut self.phase {
            Phase::Read(read) if cx.is_overtaken(round, &read.responses) => Progress::Overtaken,
            Phase::Prepare(prepare) if cx.is_overtaken(round, &prepare.promises.records) => {
                Progress::Overtaken
            }
            Phase::Lookup(lookup) => lookup.advance(cx, round, late),
            Phase::Read(read) => read.advance(cx, round, late),
            Phase::Prepare(prepare) => prepare.advance(cx, round),
            Phase::Write(write) if late && write.may_split() => Progress::Split,
            Phase::Write(write) => write.advance(cx, round),
            Phase::Clock(clock) => clock.advance(cx, round),
        }
    }
}
