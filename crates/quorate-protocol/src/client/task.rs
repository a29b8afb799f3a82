//! A round together with the kind of question that it asks.

use std::hint::black_box;
use std::ops::Range;

use super::context::Context;
use super::jobs::{JobId, News};
use super::prepare::Prepare;
use super::probe::Probe;
use super::read::Read;
use super::round::Round;
use super::write::Write;
use super::{Cipher, Progress};
use crate::table::SerialTable;
use crate::wire::{Reply, RequestId};

/// Reads and probes are most of the rounds, and a box would cost each of their replies a cache miss.
pub(super) enum Question {
    Read(Read),
    Probe(Probe),
    Prepare(Box<Prepare>),
    Write(Box<Write>),
}

pub(super) struct Task {
    pub(super) round: Round,
    pub(super) question: Question,
}

/// How many rounds are fetched into the processor's cache together.
const WARMED: RequestId = 24;

/// The rounds that were last fetched into the processor's cache.
#[derive(Default)]
pub(super) struct Warm(Range<RequestId>);

impl Warm {
    /// Under load, a round has left the cache by the time each reply comes. A member answers in
    /// order, so this reads a little of each part of the next rounds, in a loop whose waits overlap.
    pub(super) fn fetch(&mut self, tasks: &SerialTable<Task>, request: RequestId) {
        if !self.0.contains(&request) {
            self.0 = request..request.saturating_add(WARMED);
            let next = self.0.clone().filter_map(|request| tasks.get(&request));
            black_box(next.fold(0, |touched, task| touched ^ task.touch()));
        }
    }
}

impl Task {
    fn touch(&self) -> usize {
        let question = if let Question::Read(read) = &self.question { read.touch() } else { 0 };
        self.round.seats.len() ^ self.round.wake as usize ^ question
    }

    fn jobs(&self) -> Vec<JobId> {
        match &self.question {
            Question::Read(read) => read.jobs.clone(),
            Question::Probe(probe) => vec![probe.job],
            Question::Prepare(prepare) => vec![prepare.job],
            Question::Write(write) => write.jobs().collect(),
        }
    }

    fn forget(&mut self, place: usize) {
        self.round.seats[place].bytes = 0;
        match &mut self.question {
            Question::Read(read) => read.forget(place),
            Question::Probe(probe) => probe.forget(place),
            Question::Prepare(prepare) => {
                prepare.forget(place);
                prepare.sightings.prune();
            }
            Question::Write(write) => write.forget(place),
        }
    }

    /// Drops a member's answers, as if it had never been asked.
    pub(super) fn discard(&mut self, place: usize) {
        self.round.defer(place);
        self.forget(place);
    }

    /// Drops the answers that no longer count, even those that had been counted already.
    pub(super) fn sync(&mut self, cx: &mut Context<impl Cipher>) {
        self.round.sync(cx).into_iter().for_each(|place| self.forget(place));
    }

    /// Takes a reply from a member whose answers count.
    pub(super) fn hear(&mut self, cx: &mut Context<impl Cipher>, place: usize, reply: Reply) {
        self.sync(cx);
        if let (Question::Prepare(prepare), Reply::Notice { notice, .. }) =
            (&mut self.question, &reply)
        {
            return prepare.notice(cx, place, *notice);
        }
        if matches!(self.question, Question::Read(_) | Question::Probe(_)) {
            self.round.time_reply(cx, place);
        }
        if !self.round.replied(place) {
            return;
        }
        self.round.seats[place].bytes += super::retention::weight(&reply) as u32;
        match &mut self.question {
            Question::Read(read) => read.sightings.note_thaw(cx, place),
            Question::Prepare(prepare) => prepare.sightings.note_thaw(cx, place),
            _ => {}
        }
        let is_sound = match (&mut self.question, reply) {
            (_, Reply::Refused { why, .. }) => {
                cx.link(self.round.group, place).repute.was_no_help();
                self.round.refused(place, why);
                self.forget(place);
                true
            }
            (Question::Read(read), Reply::Holds { answer, .. }) => read.answer(place, answer),
            (Question::Probe(probe), Reply::Probed { header, .. }) => {
                probe.answer(place, header);
                true
            }
            (
                Question::Prepare(prepare),
                Reply::Promised { answer, proposals, forgotten, accepted, .. },
            ) => prepare.promised(place, answer, proposals, forgotten, accepted),
            (Question::Prepare(prepare), Reply::Outbid { promised, ceiling, .. }) => {
                prepare.outbid(place, promised, ceiling)
            }
            (Question::Prepare(prepare), Reply::Holds { answer, .. }) => {
                prepare.answer(place, answer)
            }
            (Question::Write(write), Reply::Written { path, signature, outbid, .. }) => {
                write.answer(cx, &self.round, place, (path, signature), outbid)
            }
            _ => false,
        };
        if !is_sound {
            cx.link(self.round.group, place).repute.lied();
        }
    }

    /// Sends what is to be sent, and reports if the round is decided. `late` says that its time to
    /// wait has passed.
    pub(super) fn advance(&mut self, cx: &mut Context<impl Cipher>, late: bool) -> Progress {
        self.sync(cx);
        if late {
            let jobs = self.jobs();
            if !jobs.iter().any(|&job| cx.jobs.is_open(job)) {
                return Progress::Finished;
            }
            let stubborn = match &self.question {
                Question::Prepare(prepare) => prepare.request.pursuit.is_some(),
                question => matches!(question, Question::Write(_)),
            };
            if let Some(cause) = self.round.time_out(cx, stubborn) {
                jobs.into_iter().for_each(|job| cx.jobs.report(job, News::Failed(cause.clone())));
                return Progress::Finished;
            }
        }
        let round = &mut self.round;
        match &mut self.question {
            Question::Read(read) => read.advance(cx, round, late),
            Question::Probe(probe) => probe.advance(cx, round, late),
            Question::Prepare(prepare) => prepare.advance(cx, round),
            Question::Write(write) => write.advance(cx, round),
        }
    }
}
