//! One key's writes.
//!
//! A client runs one *call* of a key at a time. All the operations that were waiting when that began share
//! its write.
//!
//! | Part | Its job |
//! |---|---|
//! | `admission` | When a key's operations may begin, and the column that they begin in |
//! | `call`, `patience`, `repeats` | The rounds of one call |
//! | `merge` | Running the operations' functions |
//! | `kept`, `doubts` | Promises, and writes of unknown outcome, that outlast their calls |

mod admission;
mod call;
mod doubts;
mod kept;
mod merge;
mod patience;
mod repeats;

use std::sync::Arc;

use admission::Admission;
use call::{Call, Need};
pub use doubts::Doubts;
pub(crate) use kept::KeptPromises;
use merge::{Entry, Merged, Scene};

use super::plaintexts::placeholder;
use super::round::Round;
use crate::client::context::Context;
use crate::client::jobs::{JobId, Jobs, News};
use crate::client::policy::bandwidth::LARGE;
use crate::client::{Cause, Cipher, Found, Host, Replacement};
use quorate_protocol::certificate::{AttachedMap, Certificate};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::messages::{Shown, Tell};
use quorate_protocol::record::Id;
use quorate_protocol::register::{Goal, KeptPromise, Outcome, Parent, Purpose, Read};
use quorate_protocol::time::Micros;
use quorate_protocol::wire::{Refusal, RequestId};

/// A call, and what its operations have made of its offers.
struct Running {
    call: Call,
    /// The size of the one write that gives the operations their effects, while it may take effect.
    staked: Option<usize>,
    /// Whether the call's last write only shuts that one out, so that the functions can run again.
    /// If so, this is the size of the first.
    clearing: Option<usize>,
    /// The parent that its gets have found.
    read: Option<Box<Read>>,
    /// The operation for which the clocks are being read.
    timed: Option<JobId>,
    has_read_clocks: bool,
    /// Present while a function has no answer.
    held_since: Option<Micros>,
}

impl Running {
    /// Whether an earlier write of unknown outcome must be ended before its updates answer.
    fn has_doubt(&self, cx: &Context<impl Cipher>, id: &Id) -> bool {
        let parent = self.call.offer.as_ref().filter(|_| self.read.is_none());
        parent.is_some_and(|it| cx.doubts.may_replace(id, it, cx.eras.horizon_of_copies().ballot))
    }
}

pub(crate) struct Writes {
    id: Id,
    admission: Admission,
    queue: Vec<Entry>,
    /// The operations of the running call.
    merged: Vec<Entry>,
    running: Option<Box<Running>>,
    /// Whether it waits for its group's next column.
    is_boarding: bool,
    has_run: bool,
}

impl Writes {
    fn new(id: Id, admission: Admission) -> Self {
        let (queue, merged, running, is_boarding, has_run) = Default::default();
        Self { id, admission, queue, merged, running, is_boarding, has_run }
    }

    fn call(&mut self) -> Option<&mut Call> {
        self.running.as_mut().map(|running| &mut running.call)
    }

    pub(crate) fn round(&self) -> Option<&Round> {
        self.running.as_ref()?.call.round()
    }

    /// Call it before an operation of the key is failed.
    pub(crate) fn note_doubt(&self, cx: &Context<impl Cipher>) {
        if let Some(running) = self.running.as_ref().filter(|it| it.staked.is_some()) {
            cx.doubts.add(self.id, running.call.ballot());
        }
    }

    /// Whether this differs from the member's last message of its kind.
    pub(crate) fn is_news(&mut self, place: usize, tell: &Tell) -> bool {
        self.call().is_none_or(|call| call.is_news(place, tell))
    }

    /// See [`Round::admit_tell`].
    pub(crate) fn admit_tell(&mut self, place: usize) -> bool {
        self.call().is_some_and(|call| call.admit_tell(place))
    }

    pub(crate) fn lighten(&mut self, place: usize) -> bool {
        self.call().is_some_and(|call| call.lighten(place))
    }

    pub(crate) fn discard(&mut self, place: usize) {
        self.call().into_iter().for_each(|call| call.discard(place));
    }

    pub(crate) fn restart(&mut self, cx: &mut Context<impl Cipher>) {
        self.call().into_iter().for_each(|call| call.restart(cx));
    }

    pub(crate) fn join_batch(
        &mut self,
        cx: &mut Context<impl Cipher>,
        request: RequestId,
        index: usize,
    ) {
        self.call().into_iter().for_each(|call| call.join_batch(cx, request, index));
    }

    pub(crate) fn declined(
        &mut self,
        cx: &mut Context<impl Cipher>,
        place: usize,
        ballot: Option<Ballot>,
        why: Refusal,
    ) {
        self.call().into_iter().for_each(|call| call.declined(cx, place, ballot, why));
    }

    /// Takes in what a member says, with its clock and weight. Returns whether that concerns its call.
    ///
    /// `take_promise` takes the member's promise out of a column. A column must not count one that the call
    /// may hand back.
    pub(crate) fn hear(
        &mut self,
        cx: &mut Context<impl Cipher>,
        (place, clock, bytes): (usize, Micros, usize),
        (bounds, tell): (Bounds, Tell),
        take_promise: impl FnOnce(RequestId, usize) -> Option<(Bounds, Box<Shown>)>,
    ) -> bool {
        let Some(call) = self.call().filter(|call| call.has_asked_for(&tell)) else { return false };
        if let Some((bounds, shown)) =
            call.column.and_then(|(lookup, number)| take_promise(lookup, number))
        {
            call.promised(cx, place, bounds, shown);
        }
        if matches!(tell, Tell::Verdict { .. }) {
            cx.note_clock((call.group, place), call.began.steady, clock);
        }
        call.hear(cx, place, (bounds, tell), bytes);
        true
    }

    pub(crate) fn hear_news(&mut self, cx: &mut Context<impl Cipher>, job: JobId, news: News) {
        let Some(running) = self.running.as_mut().filter(|it| it.call.job == job) else { return };
        let News::Clocks(result) = news else { return running.call.hear_news(cx, news) };
        running.has_read_clocks = true;
        if let Some((job, cause)) = running.timed.take().zip(result.err()) {
            cx.jobs.fail(job, cause);
        }
    }

    /// Begins a call for the first operations that wait. Gets share none with writes, since they report
    /// the rank of the write that decides them.
    fn begin(&mut self, cx: &mut Context<impl Cipher>, kept: Option<KeptPromise>) -> &mut Call {
        let is_get = self.queue[0].write.is_none();
        let alike = self.queue.iter().take_while(|entry| entry.write.is_none() == is_get).count();
        let rest = self.queue.split_off(alike);
        self.merged = std::mem::replace(&mut self.queue, rest);
        let writes = || self.merged.iter().filter_map(|entry| entry.write.as_ref());
        // In a namespace that is short of room, an overwrite must know the size of what it replaces.
        let is_blind = !is_get
            && writes().all(|write| write.goal == Goal::Overwrite)
            && cx.shortage(cx.group_of(&self.id), 0).is_none();
        let mut call =
            Call::new(cx, self.id, if is_blind { Goal::Overwrite } else { Goal::Update }, kept);
        (call.is_urgent, call.above) =
            (is_get, writes().map(|it| it.above).max().unwrap_or_default());
        call.turn = writes().filter_map(|it| it.turn).max();
        let (staked, clearing, read, timed, has_read_clocks, held_since) = Default::default();
        self.has_run = true;
        &mut self
            .running
            .insert(
                Running { call, staked, clearing, read, timed, has_read_clocks, held_since }.into(),
            )
            .call
    }

    /// Begins a call that needs no prepare, if a promise allows it.
    fn begin_under(&mut self, cx: &mut Context<impl Cipher>, promise: KeptPromise) {
        let ballot = promise.write().header().ballot;
        let allows = |entry: &Entry| {
            entry.write.as_ref().is_some_and(|it| it.above <= ballot && it.turn.is_none())
        };
        if kept::is_fresh(&promise, cx.last_ballot()) && self.queue.iter().all(allows) {
            self.begin(cx, Some(promise));
        }
    }

    /// Does all that it can without waiting. Returns false once the key needs its place no longer.
    pub(crate) fn advance(&mut self, cx: &mut Context<impl Cipher>, host: &mut dyn Host) -> bool {
        let mut promise = None;
        loop {
            let Some(running) = &mut self.running else {
                if self.admission == Admission::Waiting || self.is_boarding {
                    return true;
                }
                self.queue.retain(|entry| cx.jobs.is_open(entry.job));
                if self.queue.is_empty() || self.must_be_readmitted(cx) {
                    return false;
                }
                match promise.take().or_else(|| cx.kept.take(&self.id)) {
                    Some(promise) => self.begin_under(cx, promise),
                    None => self.board(cx),
                }
                continue;
            };
            if running.call.is_queued() {
                let left = self.merged.iter().filter(|entry| entry.is_left());
                left.for_each(|entry| cx.jobs.fail(entry.job, Cause::Locked));
            }
            if !self.merged.iter().any(|entry| cx.jobs.is_open(entry.job)) {
                self.end(cx);
                self.merged.clear();
                continue;
            }
            let deadlines =
                |jobs: &Jobs| self.merged.iter().filter_map(|it| jobs.deadline(it.job)).min();
            let need = running.call.advance(cx, |jobs| deadlines(jobs).unwrap_or(0));
            if std::mem::take(&mut running.call.has_advanced) {
                self.merged
                    .iter()
                    .chain(&self.queue)
                    .for_each(|it| cx.jobs.renew(it.job, cx.now.steady));
            }
            if !running.call.is_in_doubt() && running.staked.take().is_some() {
                self.merged.iter().for_each(|entry| cx.jobs.set_may_apply(entry.job, false));
            }
            match need {
                Need::Nothing => return true,
                Need::Answer => match self.answer(cx, host) {
                    Ok(true) => {}
                    Ok(false) => return true,
                    Err(cause) => self.fail(cx, &cause),
                },
                Need::Ended(outcome, kept) => promise = self.finish(cx, outcome, kept),
                Need::Failed(cause) => self.fail(cx, &cause),
            }
        }
    }

    /// Answers the call's offer. Returns false if it must wait.
    fn answer(
        &mut self,
        cx: &mut Context<impl Cipher>,
        host: &mut dyn Host,
    ) -> Result<bool, Cause> {
        let running = self.running.as_mut().expect("a call has made an offer");
        if running.timed.is_some() {
            return Ok(false);
        }
        let Call { group, goal, began, .. } = running.call;
        let mut scene = Scene::new(cx, running.call.offer.clone().expect("an offer stands"))?;
        // No function runs while an earlier result of it may take effect, so only its last call counts.
        // Nor is that result signed again, since its operation may have been answered, and must not overtake a later one.
        running.clearing = None;
        if let Some(bytes) = running.staked {
            if scene.found == Found::Unread {
                return Err(Cause::Forgotten);
            }
            running.clearing = Some(bytes);
            self.repeat(cx);
            return Ok(true);
        }
        scene.shortage =
            cx.shortage(group, 0).map(|it| (it.left, Cause::NoRoom { group, why: it.why }));
        // A member says that it has room again just before it answers a prepare.
        let is_unsure = match scene.shortage {
            Some(_) => cx.shortage(group, began.steady).is_none(),
            None => scene.parent.ballot.is_prepared() && cx.suspects_shortage(group),
        };
        if is_unsure {
            let until = began.steady + 2 * cx.grace(group);
            if !scene.parent.ballot.is_prepared() {
                self.begin_again(cx);
                return Ok(true);
            } else if cx.now.steady < until {
                let next = until.min(cx.now.steady + cx.hedge(group));
                cx.alarms.insert((next, self.id));
                return Ok(false);
            }
        }
        if scene.shortage.is_some() && scene.found == Found::Unread {
            self.begin_again(cx);
            return Ok(true);
        }
        scene.times = match running.has_read_clocks {
            true => cx.times(group, began).and_then(Result::ok),
            false => cx.agreed_times(group, began),
        };
        if let Some(Parent { write, watermark, missing_under, .. }) =
            running.call.offer.as_ref().filter(|_| running.call.is_urgent).cloned()
        {
            let write = write.map(Arc::unwrap_or_clone);
            running.read = Some(Read { write, watermark, missing_under }.into());
        }
        scene.held_since = running.held_since.take().unwrap_or(scene.held_since);
        match merge::merge(cx, host, &scene, &mut self.merged, &mut self.queue) {
            Merged::Keep if !self.merged.iter().any(|entry| cx.jobs.is_open(entry.job)) => {}
            Merged::Keep if scene.parent.is_settled && !running.has_doubt(cx, &self.id) => {
                self.succeed(cx, None, false)
            }
            Merged::Keep | Merged::Repeat if scene.found == Found::Unread => {
                let writes = self.merged.iter_mut().filter_map(|entry| entry.write.as_mut());
                writes.for_each(|write| write.goal = Goal::Update);
                self.begin_again(cx);
            }
            Merged::Keep | Merged::Repeat => self.repeat(cx),
            Merged::Write(mut replacement) => {
                replacement.flags.is_blind &=
                    (goal, replacement.purpose) == (Goal::Overwrite, Purpose::Effect);
                self.note_size(cx, replacement.plaintext.len());
                match scene.shortage {
                    Some((0, _)) => cx.outbox.essential.insert(self.id),
                    _ => cx.outbox.essential.remove(&self.id),
                };
                self.write(cx, replacement);
            }
            Merged::Pending(until) => {
                running.held_since = Some(scene.held_since);
                cx.alarms.insert((until, self.id));
                return Ok(false);
            }
            Merged::NeedsTimes(job) => {
                running.timed = Some(job);
                cx.clock_jobs.push((running.call.job, self.id));
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn write(&mut self, cx: &mut Context<impl Cipher>, replacement: Replacement) {
        let running = self.running.as_mut().expect("a call has made an offer");
        let parent = running.call.offer.as_ref().expect("an offer stands");
        let draft = cx.seal(self.id, parent.ballot, &replacement);
        running.call.write(cx, draft, replacement.purpose);
        if replacement.purpose == Purpose::Effect {
            let effects = self.merged.iter().filter(|entry| entry.wrote == Some(Purpose::Effect));
            effects.for_each(|entry| cx.jobs.set_may_apply(entry.job, true));
            running.staked = Some(replacement.plaintext.len());
        }
    }

    fn repeat(&mut self, cx: &mut Context<impl Cipher>) {
        let call = self.call().expect("a call has made an offer");
        match call.offer.as_ref().and_then(|parent| Some((parent.missing_under?, parent.ballot))) {
            Some((horizon, ballot)) => self.write(cx, placeholder(horizon, ballot, cx.now.wall)),
            None => call.repeat(cx),
        }
    }

    fn end(&mut self, cx: &mut Context<impl Cipher>) -> Box<Running> {
        let mut running = self.running.take().expect("a call is running");
        running.call.end(cx);
        running
    }

    /// Ends a call none of whose writes can take effect, and leaves its operations to the next.
    fn begin_again(&mut self, cx: &mut Context<impl Cipher>) {
        self.end(cx);
        self.merged.iter().for_each(|entry| cx.jobs.set_may_apply(entry.job, false));
        self.queue.splice(..0, self.merged.drain(..));
        self.has_run = false;
    }

    fn fail(&mut self, cx: &mut Context<impl Cipher>, cause: &Cause) {
        self.note_doubt(cx);
        self.end(cx);
        self.merged.drain(..).for_each(|entry| cx.jobs.fail(entry.job, cause.clone()));
    }

    /// Acts on a call's outcome. Returns the promise for the operations that wait, if any.
    fn finish(
        &mut self,
        cx: &mut Context<impl Cipher>,
        outcome: Outcome,
        mut promise: Option<KeptPromise>,
    ) -> Option<KeptPromise> {
        let keeps = self.merged.iter().flat_map(|entry| &entry.write).any(|it| it.keeps_promise);
        if let Some(promise) = promise.take_if(|_| keeps) {
            cx.kept.keep(self.id, promise, cx.last_ballot());
        }
        match outcome {
            Outcome::Settled(_)
                if let Some(bytes) = self.running.as_ref().and_then(|it| it.clearing) =>
            {
                self.begin_again(cx);
                if bytes >= LARGE {
                    self.begin(cx, None).follow(cx, bytes);
                    return None;
                }
            }
            Outcome::Saved { certificate, .. } | Outcome::Settled(certificate) => {
                self.succeed(cx, Some(certificate), false)
            }
            Outcome::Absorbed(certificate) => self.succeed(cx, Some(certificate), true),
            Outcome::Unknown => self.fail(cx, &Cause::Forgotten),
            Outcome::NotApplied => unreachable!("only leaving ends a call so"),
        }
        promise
    }

    fn succeed(
        &mut self,
        cx: &mut Context<impl Cipher>,
        mut certificate: Option<Box<Certificate>>,
        is_absorbed: bool,
    ) {
        let running = self.end(cx);
        if let Some(read) = &running.read {
            let times = cx.read_times(running.call.group, running.call.began);
            let readers = Vec::from_iter(self.merged.drain(..).map(|entry| entry.job));
            return cx.end_read(&readers, self.id, (read, certificate.map(|it| it.rank())), times);
        }
        certificate.iter_mut().for_each(|it| it.map = AttachedMap(Some(cx.links.map.clone())));
        let certificates = std::iter::repeat_n(certificate, self.merged.len());
        for (entry, certificate) in self.merged.drain(..).zip(certificates) {
            cx.jobs.succeed(entry.job, entry.success(certificate, is_absorbed));
        }
    }
}
