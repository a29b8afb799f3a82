//! The get of one key that a [lookup](super::lookup) did not settle. It fetches the value from another
//! member, or writes the record back.

use smallvec::{SmallVec, smallvec};

use super::round::Round;
use crate::client::context::Context;
use crate::client::jobs::{Completion, JobId};
use crate::client::policy::contended;
use crate::client::policy::copies::{Ask, Copies};
use crate::client::{Cipher, Progress};
use crate::credential::Role;
use crate::record::{Id, Record, Stamp};
use crate::rules::read;
use crate::rules::responses::Responses;
use crate::time::{MILLISECOND, Micros};
use crate::wire::{Answer, Request, Want};

/// How often a parked read asks again.
const PARKED_FOR: Micros = 50 * MILLISECOND;

/// How long a read of a contended key holds out for the first answers of 2f+1 honest members.
const THOROUGH_FOR: Micros = 250 * MILLISECOND;

pub(crate) struct Read {
    /// All began before the first request was sent.
    pub(crate) jobs: Vec<JobId>,
    pub(crate) responses: Responses,
    /// The most that each member has been asked for or has shown.
    asked: SmallVec<[Want; 16]>,
    /// The places that have shown a whole record.
    shown: SmallVec<[usize; 4]>,
    copies: Copies,
    /// The places that records have been written back to, and their stamps.
    written: Vec<(usize, Stamp)>,
    /// How many members showed a whole record unasked, as they do just after a write.
    volunteered: usize,
    rounds: usize,
    has_widened: bool,
    /// Whether it waits for a writer to carry the key into the current generation.
    is_parked: bool,
    /// Whether it asks everyone for the whole record: see [`crate::client::policy::contended`].
    is_contended: bool,
    began: Micros,
}

impl Read {
    pub(crate) fn new(
        cx: &Context<impl Cipher>,
        jobs: Vec<JobId>,
        id: Id,
        is_contended: bool,
        round: &Round,
    ) -> Self {
        Self {
            jobs,
            responses: Responses::new(cx.key_of(id), cx.generations),
            asked: smallvec![Want::Fingerprint; round.members.len()],
            shown: SmallVec::new(),
            copies: Copies::default(),
            written: Vec::new(),
            volunteered: 0,
            rounds: 1,
            has_widened: is_contended,
            is_parked: false,
            is_contended,
            began: cx.now.steady,
        }
    }

    /// Forgets what a member said and what it was asked, so that it can be asked again.
    pub(crate) fn forget(&mut self, place: usize) {
        self.asked[place] = Want::Fingerprint;
        self.shown.retain(|other| *other != place);
        self.responses.forget(place);
        self.responses.prune();
        // The answers to a write-back end the read only while the record itself is at hand.
        let known = self.responses.in_order();
        let is_known = |stamp: &Stamp| known.iter().any(|(other, _)| other == stamp);
        self.written.retain(|(other, stamp)| *other != place && is_known(stamp));
    }

    pub(crate) fn answer(&mut self, place: usize, answer: Answer) -> bool {
        if matches!(answer, Answer::Record(_)) && self.asked[place] < Want::Record {
            self.asked[place] = Want::Record;
            self.volunteered += 1;
        }
        self.shown.extend(matches!(answer, Answer::Record(_)).then_some(place));
        self.responses.add(place, answer)
    }

    /// Whether a member has shown a whole record, and holds all that was written back to it. Any
    /// request that it has yet to answer would then only have it show that record again.
    pub(crate) fn has_all_from(&self, place: usize) -> bool {
        let holds = |stamp| self.responses.at_least(stamp).any(|holder| holder == place);
        self.shown.contains(&place)
            && self.written.iter().all(|(other, stamp)| *other != place || holds(stamp))
    }

    fn ask(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round, place: usize, want: Want) {
        self.asked[place] = self.asked[place].max(want);
        if want >= Want::Value {
            self.copies.asked(cx.now.steady, place);
        }
        round.ask(
            cx,
            place,
            Request::Read { request: round.request, id: self.responses.key.id, want },
        );
    }

    /// Notes that a member was asked for the value in a lookup.
    pub(crate) fn was_source(&mut self, place: usize) {
        self.asked[place] = self.asked[place].max(Want::Value);
    }

    /// Asks the members that have yet to be asked.
    fn recruit(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> bool {
        let recruits = round.recruits(cx);
        let want = if self.is_contended { Want::Record } else { Want::Fingerprint };
        recruits.iter().for_each(|&place| self.ask(cx, round, place, want));
        !recruits.is_empty()
    }

    fn write_back_target(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
    ) -> Option<(Record, Stamp)> {
        read::write_back(
            &mut self.responses,
            &mut cx.evidence(round.group),
            self.written.is_empty(),
        )
    }

    /// Whether it has a proven record that 2f+1 are known not to exceed.
    fn has_target(&mut self, cx: &mut Context<impl Cipher>, round: &Round) -> bool {
        read::write_back(&mut self.responses, &mut cx.evidence(round.group), false).is_some()
    }

    fn write_back(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> bool {
        let Some((record, stamp)) = self.write_back_target(cx, round) else { return false };
        let holders: Vec<usize> = self.responses.at_least(&stamp).collect();
        let mut places = cx.group(round.group).ranking.places.clone();
        places.retain(|place| {
            let was_sent =
                self.written.iter().any(|(other, sent)| other == place && *sent >= stamp);
            !holders.contains(place) && !was_sent && !round.has_refused(*place)
        });
        for &place in &places {
            self.written.push((place, stamp));
            round.ask(
                cx,
                place,
                Request::WriteBack { request: round.request, record: Box::new(record.clone()) },
            );
        }
        !places.is_empty()
    }

    /// Asks those not yet asked, and gets the value that most have named.
    fn widen(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> bool {
        if std::mem::replace(&mut self.has_widened, true) {
            return false;
        }
        let mut holders = self.responses.holders_of_unshown();
        // One that was asked for the value, and only named it, is not asked again.
        for place in holders.extract_if(.., |place| self.asked[*place] >= Want::Value) {
            cx.link(round.group, place).score.was_no_help();
        }
        let ranking = &cx.group(round.group).ranking.places;
        let best = ranking.iter().copied().find(|place| holders.contains(place));
        if let Some(place) = best {
            self.ask(cx, round, place, Want::Value);
        }
        self.recruit(cx, round) || best.is_some()
    }

    fn ask_for_records(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> bool {
        let mut places = match self.copies.next(cx, round, &self.responses) {
            Ask::Nobody => return false,
            Ask::One(place) => vec![place],
            Ask::Everyone => cx.group(round.group).ranking.places.clone(),
        };
        places.retain(|&place| self.asked[place] < Want::Record && !round.has_refused(place));
        places.iter().for_each(|&place| self.ask(cx, round, place, Want::Record));
        !places.is_empty()
    }

    pub(crate) fn advance(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        late: bool,
    ) -> Progress {
        let decided = read::decide(&mut self.responses, &mut cx.evidence(round.group));
        if let Some(index) = decided {
            self.finish(cx, round, index);
            return Progress::Finished;
        }
        if self.is_parked {
            if !late {
                return Progress::Waiting;
            }
            return self.unpark(cx, round);
        }
        let has_quorum = cx.threshold().is_quorum(self.responses.answered());
        if !has_quorum || self.has_widened {
            self.recruit(cx, round);
        }
        if !late && round.is_hopeful(cx) {
            return Progress::Waiting;
        }
        let written = self.written.iter().map(|(_, stamp)| *stamp).max();
        if written.is_some_and(|stamp| cx.threshold().is_quorum(self.responses.at_most(&stamp))) {
            // The honest members' answers to that write-back will end the read, however slow. They
            // fetch a revoked writer's record from their peers instead, and so are asked again.
            self.written.retain(|&(place, _)| !late || round.members[place].outstanding > 0);
            self.write_back(cx, round);
            return Progress::Waiting;
        }
        // Those answers will name a record that one write-back is sure to settle.
        if self.is_contended
            && round.is_waiting()
            && cx.now.steady < self.began + THOROUGH_FOR
            && !self.has_target(cx, round)
        {
            return Progress::Waiting;
        }
        let asked_more = (has_quorum && self.write_back(cx, round))
            || self.widen(cx, round)
            || (has_quorum && self.ask_for_records(cx, round));
        if asked_more {
            self.rounds += 1;
            round.followed_up(cx);
            return Progress::Waiting;
        }
        let old = read::to_carry(&mut self.responses, &mut cx.evidence(round.group));
        if let Some(stamp) = old {
            if let (true, Err(cause)) = (self.responses.is_void(&stamp), cx.check_may_repair()) {
                self.jobs
                    .iter()
                    .for_each(|&job| cx.jobs.report(job, Completion::Failed(cause.clone())));
                return Progress::Finished;
            }
            if cx.credential.grant.body.role == Role::Writer && cx.check_has_key().is_ok() {
                self.jobs.iter().for_each(|&job| self.hand_over(cx, job));
                return Progress::Finished;
            }
            self.is_parked = true;
            round.wake = cx.now.steady + PARKED_FOR.max(2 * cx.hedge(round.group));
        }
        Progress::Waiting
    }

    /// Leaves a job to the key's updates, which carry it over and then read it.
    fn hand_over(&self, cx: &mut Context<impl Cipher>, job: JobId) {
        if cx.jobs.is_operation(job) {
            cx.uncarried.push((job, self.responses.key.id));
        } else {
            cx.jobs.report(job, Completion::Uncarried);
        }
    }

    fn unpark(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> Progress {
        let fresh =
            Self::new(cx, std::mem::take(&mut self.jobs), self.responses.key.id, false, round);
        *self = Self { rounds: self.rounds, ..fresh };
        round.members.iter_mut().for_each(|member| member.asked = false);
        self.ask_for_records(cx, round);
        Progress::Waiting
    }

    /// Its key, if that counts as contended: it had to write back, and was shown more than one record.
    /// A race that an ordinary read settled in two rounds does not count.
    pub(crate) fn raced(&self) -> Option<Id> {
        let raced = (self.is_contended || self.rounds > 2)
            && !self.written.is_empty()
            && self.responses.shown_whole(contended::LONGEST_VALUE) > 1;
        raced.then_some(self.responses.key.id)
    }

    fn finish(&mut self, cx: &mut Context<impl Cipher>, round: &Round, index: usize) {
        cx.counters.read_rounds[self.rounds.min(3) - 1] += 1;
        // Honest replicas differ while a write is under way. That is a fault only if it costs time.
        let is_harmless = self.is_contended
            || self.rounds == 1 && self.volunteered > 0 && self.responses.was_shown_whole(index);
        for place in self.responses.dissenters(index).filter(|_| !is_harmless) {
            cx.link(round.group, place).score.dissented();
        }
        let stamp = self.responses.stamp(index).expect("a decided record has been shown");
        let result = cx.open_stamped(&self.responses.key, stamp, &self.responses.ciphertext(index));
        let mut readers = self.jobs.clone();
        if self.responses.is_old(stamp) {
            // An update leaves its key carried over, even if it writes nothing.
            let steps = Vec::from_iter(readers.extract_if(.., |job| !cx.jobs.is_operation(*job)));
            steps.into_iter().for_each(|job| self.hand_over(cx, job));
        }
        cx.end_read(&readers, self.responses.key.id, result, stamp);
    }
}
