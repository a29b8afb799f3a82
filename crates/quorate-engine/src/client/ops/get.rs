//! The get of one key that a [lookup](super::lookup) did not settle.

use super::lookup::{Leaver, Readers};
use super::plaintexts::Opened;
use super::round::Round;
use crate::client::context::{COPY_BYTES, Context};
use crate::client::jobs::JobId;
use crate::client::policy::contended;
use crate::client::policy::copies::Copies;
use crate::client::{Cause, Cipher, Progress, Source, Success, Times};
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::messages::{self, Ask, Tell};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::Id;
use quorate_protocol::register::{self, GetStep, Read};
use quorate_protocol::time::{MILLISECOND, Micros, Now};

/// A writer's get waits at least this long for a write under way, before it makes one of its own.
const PATIENCE: Micros = 50 * MILLISECOND;

pub(crate) struct Get {
    pub(crate) id: Id,
    /// All began before the first request was sent.
    pub(crate) readers: Readers,
    /// Gets that wait for this one to end before they begin, since the key has so many.
    pub(crate) followers: Vec<JobId>,
    /// Whether it may yet ask for a write that decides the key.
    may_write: bool,
    get: register::Get,
    began: Now,
    first: messages::Round,
    /// The latest read that is meant for every member.
    read: Ask,
    pub(crate) copies: Copies,
    /// Whether it has asked for a value apart from its rounds.
    has_fetched: bool,
    /// Whether it ended after racing with small writes.
    pub(crate) has_raced: bool,
}

impl Get {
    /// With no answers from a lookup, its first round asks every member for the value.
    pub(crate) fn new(
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        (id, readers): (Id, Readers),
        leaver: Option<Leaver>,
        is_peek: bool,
    ) -> Self {
        let (key, first) = (cx.key_of(id), cx.next_round());
        let (mut get, mut copies) =
            (register::Get::new(&cx.evidence(round.group), key, first), Copies::default());
        let needs_value = readers.iter().any(|job| cx.jobs.has_caller(*job));
        let read = Ask::Read { round: first, wants_value: needs_value && leaver.is_none() };
        let began = leaver.as_ref().map_or(cx.now, |leaver| leaver.began);
        if let Some(Leaver { answers, source, wants_spares, .. }) = leaver {
            copies.wants_spares = wants_spares && needs_value;
            source.into_iter().for_each(|place| copies.was_source(place));
            for (place, bounds, shown) in answers {
                round.members[place].asked = true;
                get.hear(place, bounds, Tell::Shown(first, shown));
            }
        }
        let get = if is_peek { get.taking_undecided() } else { get };
        let get = if needs_value { get } else { get.without_value() };
        let (followers, has_fetched, has_raced) = Default::default();
        Self {
            id,
            readers,
            followers,
            may_write: !is_peek,
            get,
            began,
            first,
            read,
            copies,
            has_fetched,
            has_raced,
        }
    }

    pub(crate) fn is_undecided(&self) -> bool {
        self.get.is_undecided()
    }

    pub(crate) fn forget(&mut self, place: usize) {
        self.get.forget(place);
        self.copies.answered(place);
    }

    /// Takes in what a member says, with its clock and weight.
    pub(crate) fn hear(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        (place, clock, bytes): (usize, Micros, usize),
        (bounds, tell): (Bounds, Tell),
    ) {
        if matches!(tell, Tell::Shown(number, _) if number >= self.first) {
            let now = cx.now.steady;
            round.heard(place, 0);
            self.copies.answered(place);
            cx.note_clock((round.group, place), self.began.steady, clock);
            cx.link(round.group, place).session.iter_mut().for_each(|it| it.served_at = Some(now));
        }
        let kept = &mut round.members[place].bytes;
        *kept = kept.saturating_add(bytes as u32);
        let claimed = match &tell {
            Tell::Shown(number, it) if *number >= self.first && it.body.is_some() => Some(it.top),
            _ => None,
        };
        self.get.hear(place, bounds, tell);
        if claimed.is_some_and(|top| !self.get.has_body_from(place, top.fingerprint)) {
            cx.link(round.group, place).score.lied(Offence::ForgedRecord);
        }
    }

    pub(crate) fn advance(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        late: bool,
    ) -> Progress {
        let (group, mut steps) = (round.group, Vec::new());
        self.get.act(&mut cx.evidence(group), &mut steps);
        if late && steps.is_empty() && round.has_heard_quorum(cx) {
            let patience =
                PATIENCE + 2 * cx.hedge(group) + cx.group(group).ranking.signal.vote_trip;
            if self.get.is_undecided()
                && self.may_write
                && self.began.steady + patience <= cx.now.steady
                && cx.may_write()
                && cx.check_has_key().is_ok()
            {
                // It reads on meanwhile, since that write may have to wait in a long queue.
                cx.undecided.extend(self.readers.iter().map(|job| (*job, self.id)));
                self.may_write = false;
                round.give_way();
            }
            if !self.copies.is_arriving(cx, round) {
                self.get.retry(&mut cx.evidence(group), &mut steps);
            }
        }
        for step in steps {
            match step {
                GetStep::Send(to, ask) => {
                    self.has_fetched |= matches!(ask, Ask::Read { wants_value: true, .. });
                    if let Ask::Read { round, .. } = ask {
                        self.read = Ask::Read { round, wants_value: false };
                    }
                    self.copies.send(cx, round, (self.id, ask), to);
                    if !late {
                        round.followed_up(cx);
                    }
                }
                GetStep::Done(read) => {
                    self.finish(cx, round, read);
                    return Progress::Finished;
                }
            }
        }
        for place in round.recruits(cx) {
            round.ask(cx, place, quorate_protocol::wire::Request::Ask(self.id, self.read));
        }
        Progress::Waiting
    }

    fn finish(&mut self, cx: &mut Context<impl Cipher>, round: &Round, read: Read) {
        let rounds = self.get.rounds() + usize::from(self.has_fetched);
        cx.counters.count_read(rounds + usize::from(cx.jobs.has_looked(&self.readers)));
        let top = read.write.as_ref().map_or(Rank::ABSENT, |write| write.rank());
        // Honest replicas differ while a write is under way. That is a fault only if it costs time.
        for place in self.get.dissenters(top.fingerprint).into_iter().filter(|_| rounds > 1) {
            cx.link(round.group, place).score.dissented();
        }
        let length = read.write.as_ref().map_or(0, |write| write.ciphertext().len());
        self.has_raced = self.get.rounds() > 1 && length <= contended::LONGEST_VALUE;
        let times = cx.read_times(round.group, self.began);
        let mut result = cx.success_of(&read, None, times);
        if let Ok(Success { source: Some(source), .. }) = &mut result {
            source.is_decided = !self.get.has_taken_undecided();
        }
        cx.give_result(&self.readers, self.id, &read, result);
    }
}

impl<C: Cipher> Context<C> {
    /// What a get of this write gives its caller.
    fn success_of(
        &mut self,
        read: &Read,
        decider: Option<Rank>,
        times: Option<Times>,
    ) -> Result<Success, Cause> {
        let Read { write, watermark, missing_under } = read;
        let (found, missing_under) = match write.as_ref().map(|it| self.open(it)).transpose()? {
            Some(Opened::Plaintext(plaintext)) => (Some(plaintext), None),
            Some(Opened::Placeholder(horizon)) => (None, Some(horizon)),
            // A client that was left behind must not take its credential for a working one.
            None => self.check_has_key().map(|()| (None, *missing_under))?,
        };
        let rank = decider.or(write.as_ref().map(|write| write.rank())).unwrap_or(Rank::ABSENT);
        let origin = write.as_ref().map(|write| write.header().origin()).unwrap_or_default();
        let trail = write.as_ref().map_or(&[][..], |write| &write.header().trail);
        let ancestors = std::array::from_fn(|at| trail.get(at).map_or(0, Source::abridge));
        let (watermark, is_decided) = (*watermark, true);
        let source = Some(Source { rank, origin, watermark, missing_under, ancestors, is_decided });
        Ok(Success { found, source, times, ..Success::default() })
    }

    /// Gives the `readers` of a key what their read found. The gets whose copies don't fit read again.
    /// `decider` is the identity write that decided it, if one did, or the write that was not fetched.
    pub(crate) fn end_read(
        &mut self,
        readers: &[JobId],
        id: Id,
        (read, decider): (&Read, Option<Rank>),
        times: Option<Times>,
    ) {
        let result = self.success_of(read, decider, times);
        self.give_result(readers, id, read, result);
    }

    fn give_result(
        &mut self,
        readers: &[JobId],
        id: Id,
        read: &Read,
        result: Result<Success, Cause>,
    ) {
        let length = read.write.as_ref().map_or(0, |write| write.ciphertext().len());
        let (served, others) = readers.split_at(readers.len().min(COPY_BYTES / length.max(1)));
        others.iter().for_each(|&job| self.repeat_get(job, id));
        for (result, &job) in std::iter::repeat_n(result, served.len()).zip(served) {
            match result {
                Ok(success) => self.jobs.succeed(job, success),
                Err(cause) => self.jobs.fail(job, cause),
            }
        }
    }
}
