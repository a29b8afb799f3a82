//! A round together with the operation that it serves.

use super::batch::Batch;
use super::clock::Clock;
use super::get::Get;
use super::lookup::Lookup;
use super::round::Round;
use crate::client::context::Context;
use crate::client::jobs::JobId;
use crate::client::policy::retention::weight;
use crate::client::{Cipher, Progress};
use quorate_protocol::offence::Offence;
use quorate_protocol::wire::{Refusal, Reply};

pub(crate) enum Phase {
    Lookup(Box<Lookup>),
    Get(Box<Get>),
    Batch(Box<Batch>),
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
            Phase::Get(get) => get.readers.to_vec(),
            Phase::Batch(batch) => batch.jobs().collect(),
            Phase::Clock(clock) => clock.jobs.iter().map(|(job, _)| *job).collect(),
        }
    }

    fn forget(&mut self, place: usize) {
        self.round.members[place].bytes = 0;
        match &mut self.phase {
            Phase::Lookup(lookup) => lookup.forget(place),
            Phase::Get(get) => get.forget(place),
            Phase::Batch(batch) => batch.forget(place),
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

    /// Has a round of writes begin again in a new epoch, as if nobody had been asked. Returns whether it is one.
    pub(crate) fn ask_again(&mut self, cx: &Context<impl Cipher>) -> bool {
        match &mut self.phase {
            Phase::Batch(batch) => batch.count_by(&cx.links.map),
            Phase::Lookup(lookup) if lookup.is_of_prepares() => {}
            _ => return false,
        }
        self.round.members.fill(Default::default());
        (0..self.round.members.len()).for_each(|place| self.forget(place));
        true
    }

    /// A member has refused a request. What it has shown to a get still counts.
    pub(crate) fn refused(&mut self, cx: &mut Context<impl Cipher>, place: usize, why: Refusal) {
        cx.link(self.round.group, place).score.was_no_help();
        self.round.refused(place, why);
        if let (Phase::Batch(batch), Refusal::Overloaded) = (&self.phase, why) {
            batch.overloaded(cx, &mut self.round);
        }
        match &mut self.phase {
            Phase::Get(get) => get.copies.answered(place),
            _ => self.forget(place),
        }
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
        let (round, bytes) = (&mut self.round, weight(&reply));
        let is_news = match (&mut self.phase, reply) {
            (Phase::Lookup(lookup), Reply::Deferred { number, write, .. }) => {
                Some(lookup.follow_up(cx, round, (place, number.into()), write.map(|it| *it)))
            }
            (Phase::Batch(batch), Reply::Voted(voted)) => {
                round.heard(place, 0);
                batch.answer(cx, round, place, *voted)
            }
            _ if !round.replied(place) => Some(false),
            (_, Reply::Refused { why, .. }) => {
                self.refused(cx, place, why);
                Some(true)
            }
            (phase @ (Phase::Lookup(_) | Phase::Clock(_)), Reply::Found { found, .. }) => {
                round.helped(place);
                round.members[place].bytes += bytes as u32;
                cx.note_clock((round.group, place), round.began, found.clock);
                let Phase::Lookup(lookup) = phase else { return true };
                lookup.answer(cx, round, place, *found).then_some(true)
            }
            _ => None,
        };
        if is_news.is_none() {
            cx.link(self.round.group, place).score.lied(Offence::UnfitReply);
        }
        is_news.unwrap_or(!matches!(self.phase, Phase::Batch(_)))
    }

    /// Sends what is to be sent, and reports if the round is decided. `late` says that its time to
    /// wait has passed.
    pub(crate) fn advance(&mut self, cx: &mut Context<impl Cipher>, late: bool) -> Progress {
        self.sync(cx);
        if late {
            let jobs = self.jobs();
            let (is_of_use, is_stubborn) = match &self.phase {
                Phase::Batch(batch) => (batch.is_of_use(cx), true),
                _ => (jobs.iter().any(|&job| cx.jobs.is_open(job)), false),
            };
            if !is_of_use {
                return Progress::Finished;
            }
            if matches!(self.phase, Phase::Get(_)) {
                self.round.excuse_serving(cx);
            }
            if let Some(cause) = self.round.time_out(cx, is_stubborn) {
                jobs.into_iter().for_each(|job| cx.jobs.fail(job, cause.clone()));
                return Progress::Finished;
            }
        }
        let round = &mut self.round;
        match &mut self.phase {
            Phase::Lookup(lookup) => lookup.advance(cx, round, late),
            Phase::Get(get) => get.advance(cx, round, late),
            Phase::Batch(batch) => batch.advance(cx, round),
            Phase::Clock(clock) => clock.advance(cx, round),
        }
    }
}
