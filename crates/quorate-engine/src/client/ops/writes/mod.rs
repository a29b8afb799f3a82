//! One key's writes.
//!
//! A client runs one *call* of a key at a time. All the operations that were waiting when that began share
//! its write.
//!
//! | Part | Its job |
//! |---|---|
//! | `rows` | The slab that holds them |
//! | `admission` | When a key's operations may begin, and the column that they begin in |
//! | `call`, `dissent`, `patience`, `repeats` | The rounds of one call |
//! | `merge` | Running the operations' functions |
//! | `kept`, `doubts` | Promises, and writes of unknown outcome, that outlast their calls |

mod admission;
mod call;
mod dissent;
mod doubts;
mod kept;
mod merge;
mod patience;
mod repeats;
mod rows;

use std::sync::Arc;
use std::task::Poll;

use smallvec::SmallVec;

use admission::Admission;
use call::{Call, Need};
pub(crate) use dissent::{Said, Word};
pub use doubts::Doubts;
pub(crate) use kept::KeptPromises;
use merge::{Entries, Entry, Hold, Merged, Scene};
pub(crate) use rows::{RowId, Rows};

use super::plaintexts::placeholder;
use super::round::Round;
use crate::client::context::Context;
use crate::client::jobs::{JobId, Jobs, News};
use crate::client::policy::bandwidth::LARGE;
use crate::client::{Cause, Cipher, Client, Found, Host, Replacement, Saved, Times};
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::messages::{Shown, Tell};
use quorate_protocol::formats::write::{HashedWrite, Write};
use quorate_protocol::map::GroupId;
use quorate_protocol::prefetch::{prefetch_shared, prefetch_start};
use quorate_protocol::record::{Id, Key};
use quorate_protocol::register::{Goal, KeptPromise, Outcome, Parent, Purpose, Read};
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::wire::{RequestId, Shortage};

/// So many rows are prefetched together, and have their writes sealed together.
pub(crate) const STRIDE: usize = 16;
/// How often a call goes over what a member says beyond its share.
const CHATTER_PAUSE: Micros = 2 * MILLISECOND;

/// What a group's members have said, as it concerns the calls that began at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Outlook {
    of: (GroupId, Micros),
    shortage: Option<Shortage>,
    suspects_shortage: bool,
    times: Option<Times>,
}

impl<C: Cipher> Context<C> {
    fn outlook(&mut self, group: GroupId, began: Now) -> Outlook {
        let of = (group, began.steady);
        let outlook = self.outlook.filter(|it| it.of == of).unwrap_or_else(|| Outlook {
            of,
            shortage: self.shortage(group, 0),
            suspects_shortage: self.suspects_shortage(group),
            times: self.agreed_times(group, began),
        });
        *self.outlook.insert(outlook)
    }
}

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
    hold: Option<Hold>,
    /// Whether it has put off its answer until its batch is signed. It does so once.
    has_waited: bool,
    /// When the last of the operations came that have joined it since its prepare, if any has.
    joined: Option<Now>,
}

impl Running {
    /// Whether an earlier write of unknown outcome must be ended before its updates answer.
    fn has_doubt(&self, cx: &Context<impl Cipher>, id: &Id) -> bool {
        let parent = self.call.offer.as_ref().filter(|_| self.read.is_none());
        parent.is_some_and(|it| cx.doubts.may_replace(id, it, cx.eras.horizon_of_copies().ballot))
    }
}

/// When a row's functions next run.
#[derive(PartialEq, Eq)]
enum Next {
    Unplanned,
    /// After its group's next column.
    Column,
    /// When its group's next batch is signed. It has a promise already.
    Postponed,
    /// Now, since that batch is being signed.
    Due,
}

/// Where a row has stopped.
enum Stop {
    Waiting,
    /// Its functions have made this, which must be sealed and [written](Writes::write).
    Drafted(Replacement),
    /// Its key needs its place no longer.
    Ended,
}

/// A key's row.
pub(crate) struct Writes {
    id: Id,
    pub(crate) row: RowId,
    admission: Admission,
    entries: Entries,
    /// When the last of those came.
    last_arrival: Now,
    /// The client's last counter then, or when its last call ended. No call of the key has used a higher one.
    floor: Micros,
    running: Option<Box<Running>>,
    next: Next,
    has_run: bool,
    is_stirred: bool,
}

impl<C: Cipher> Client<C> {
    /// A hint that these rows are about to advance. Each loop's trips to memory overlap, and the next follows them.
    fn prefetch_rows(&self, rows: &[RowId]) {
        self.rows.prefetch(rows.iter().copied());
        let rows =
            SmallVec::<[_; STRIDE]>::from_iter(rows.iter().filter_map(|it| self.rows.get(*it)));
        let entries = rows.iter().filter_map(|row| row.entries.all().first());
        entries.for_each(|entry| self.cx.jobs.prefetch(entry.job));
        let ending =
            rows.iter().filter(|row| row.running.as_ref().is_some_and(|it| it.call.has_ended()));
        self.rows.prefetch_ids(ending.map(|row| row.id));
        let parents =
            SmallVec::<[_; STRIDE]>::from_iter(rows.iter().filter_map(|row| match &row.running {
                Some(running) if running.hold.is_some() || running.call.has_ended() => None,
                Some(running) => running.call.current_write(),
                None => self.cx.kept.write_of(&row.id).inspect(|it| prefetch_shared(it)),
            }));
        parents.iter().for_each(|parent| prefetch_start(parent.ciphertext()));
    }

    /// Has these rows do all that they can without waiting.
    pub(crate) fn advance_rows(&mut self, rows: &[RowId], host: &mut dyn Host) {
        self.prefetch_rows(rows);
        let mut drafts = SmallVec::<[_; STRIDE]>::new();
        for &row in rows {
            let Some(writes) = self.rows.get_mut(row) else { continue };
            writes.is_stirred = false;
            match writes.advance(&mut self.cx, host) {
                Stop::Waiting => {}
                Stop::Drafted(replacement) => drafts.push((row, replacement)),
                Stop::Ended => self.end_writes(row),
            }
        }
        if drafts.is_empty() {
            return;
        }
        self.cx.cipher.expect(drafts.len());
        let sealed = drafts.iter().map(|(row, replacement)| {
            self.rows.get(*row).expect("it has a call").seal(&mut self.cx, replacement)
        });
        for (write, (row, replacement)) in HashedWrite::all(sealed).into_iter().zip(&drafts) {
            self.rows.get_mut(*row).expect("it has a call").write(&mut self.cx, write, replacement);
        }
    }
}

impl Writes {
    fn new(id: Id, row: RowId, admission: Admission) -> Self {
        let (entries, last_arrival, floor, running, has_run, is_stirred) = Default::default();
        Self {
            id,
            row,
            admission,
            entries,
            last_arrival,
            floor,
            running,
            next: Next::Unplanned,
            has_run,
            is_stirred,
        }
    }

    fn push(&mut self, cx: &Context<impl Cipher>, entry: Entry) {
        self.entries.push(entry);
        (self.last_arrival, self.floor) = (cx.now, cx.ballots.last());
    }

    /// Has it advance before the client next waits.
    pub(crate) fn stir(&mut self, cx: &mut Context<impl Cipher>) {
        if !std::mem::replace(&mut self.is_stirred, true) {
            cx.stirred.push(self.row);
        }
    }

    /// Has it act on what a member has said: at once, or soon if that member repeats itself or says too much.
    fn stir_by(&mut self, cx: &mut Context<impl Cipher>, place: usize, is_news: bool) {
        if is_news && self.call().is_some_and(|call| call.admit_tell(place)) {
            self.stir(cx);
        } else {
            cx.alarms.insert(((cx.now.steady + 1).next_multiple_of(CHATTER_PAUSE), self.row));
        }
    }

    /// Its group's next batch is about to be signed.
    pub(crate) fn fall_due(&mut self, cx: &mut Context<impl Cipher>) {
        if self.next == Next::Postponed {
            self.next = Next::Due;
        }
        self.stir(cx);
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

    pub(crate) fn lighten(&mut self, place: usize) -> bool {
        self.call().is_some_and(|call| call.lighten(place))
    }

    pub(crate) fn discard(&mut self, place: usize) {
        self.call().into_iter().for_each(|call| call.discard(place));
    }

    /// Drops its promises, for a new map or era.
    pub(crate) fn restart(&mut self, cx: &mut Context<impl Cipher>, may_keep_ballot: bool) {
        self.call().into_iter().for_each(|call| call.restart(cx, may_keep_ballot));
        self.stir(cx);
    }

    pub(crate) fn join_batch(
        &mut self,
        cx: &mut Context<impl Cipher>,
        request: RequestId,
        index: usize,
    ) {
        self.call().into_iter().for_each(|call| call.join_batch(cx, request, index));
    }

    /// Takes in what a member says, and its clock if it has given that.
    ///
    /// `take_promise` takes out of a column the promise of the member that has this place and era. A column must not count one that the call
    /// may hand back.
    pub(crate) fn hear(
        &mut self,
        cx: &mut Context<impl Cipher>,
        (word, clock): (Word, Option<Micros>),
        mut take_promise: impl FnMut((usize, u64), (RequestId, usize)) -> Option<(Bounds, Box<Shown>)>,
    ) {
        let Some(call) = self.call().filter(|call| call.has_asked_for(&word.said)) else { return };
        let place = word.place;
        if let (Said::Tell(_, Tell::Verdict { .. }, _), Some(clock)) = (&word.said, clock) {
            cx.note_clock((call.group, place), call.began.steady, clock);
        }
        let is_news = call.is_news(&word);
        let Some(words) = call.put_aside(cx, word) else { return };
        for word in words {
            if let (Said::Tell(..), Some(column)) = (&word.said, call.column)
                && let era = cx.link(call.group, word.place).era
                && let Some((bounds, shown)) = take_promise((word.place, era), column)
            {
                call.promised(cx, word.place, bounds, shown);
            }
            call.take(cx, word);
        }
        self.stir_by(cx, place, is_news);
    }

    pub(crate) fn hear_news(&mut self, cx: &mut Context<impl Cipher>, job: JobId, news: News) {
        self.stir(cx);
        let Some(running) = self.running.as_mut().filter(|it| it.call.job == job) else { return };
        let News::Clocks(result) = news else { return running.call.hear_news(cx, news) };
        running.has_read_clocks = true;
        if let Some((job, cause)) = running.timed.take().zip(result.err()) {
            cx.jobs.fail(job, cause);
        }
    }

    /// Begins a call for the first operations that wait.
    fn begin(&mut self, cx: &mut Context<impl Cipher>, kept: Option<KeptPromise>) -> &mut Call {
        self.entries.merge_first();
        let is_get = self.entries.are_gets();
        let is_urgent = is_get || self.entries.queued().iter().any(|entry| entry.must_write);
        let writes = || self.entries.merged().iter().filter_map(|entry| entry.write.as_ref());
        // In a namespace that is short of room, an overwrite must know the size of what it replaces.
        let is_blind = !is_get
            && writes().all(|write| write.goal == Goal::Overwrite)
            && cx.outlook(cx.group_of(&self.id), cx.now).shortage.is_none();
        let goal = if is_blind { Goal::Overwrite } else { Goal::Update };
        let (staked, clearing, read, timed, has_read_clocks) = Default::default();
        let (hold, has_waited, joined) = Default::default();
        let call = Call::new(cx, (self.id, self.row), goal, kept);
        let running = Box::new(Running {
            call,
            staked,
            clearing,
            read,
            timed,
            has_read_clocks,
            hold,
            has_waited,
            joined,
        });
        let Running { call, staked, .. } = &mut **self.running.insert(running);
        (call.is_urgent, call.above) =
            (is_urgent, writes().map(|it| it.above).max().unwrap_or_default());
        call.turn = writes().filter_map(|it| it.turn).max();
        let first = &mut self.entries.merged_mut()[0];
        if let Some(write) = first.write.as_mut().and_then(|it| it.adopted.take()) {
            call.adopt(cx, *write);
            (*staked, first.wrote) = (Some(0), Some(Purpose::Effect));
        }
        self.has_run = true;
        call
    }

    /// Whether a promise allows a call that needs no prepare.
    fn may_use(&self, cx: &Context<impl Cipher>, promise: &KeptPromise) -> bool {
        let ballot = promise.write().header().ballot;
        let allows = |entry: &Entry| {
            entry.write.as_ref().is_some_and(|it| it.above <= ballot && it.turn.is_none())
                && !entry.adopts()
        };
        kept::is_fresh(ballot, cx.last_ballot()) && self.entries.queued().iter().all(allows)
    }

    /// Begins its next call, or has that wait for its batch. Returns where it stops, unless it goes on.
    fn plan(
        &mut self,
        cx: &mut Context<impl Cipher>,
        promise: Option<KeptPromise>,
    ) -> Option<Stop> {
        if self.admission == Admission::Waiting
            || matches!(self.next, Next::Column | Next::Postponed)
        {
            return Some(Stop::Waiting);
        }
        let is_due = std::mem::replace(&mut self.next, Next::Unplanned) == Next::Due;
        self.entries.retain(|entry| cx.jobs.is_open(entry.job));
        if self.entries.all().is_empty() || self.must_be_readmitted(cx) {
            return Some(Stop::Ended);
        }
        let is_prompt = self.entries.all()[0].write.as_ref().is_some_and(|it| it.is_prompt);
        let promise = promise.or_else(|| cx.kept.take(&self.id));
        match promise.filter(|promise| self.may_use(cx, promise)) {
            Some(promise) if is_prompt && !is_due && cx.pacing.is_on() => {
                cx.kept.keep(self.id, promise, cx.last_ballot());
                cx.postpone(cx.group_of(&self.id), self.row);
                self.next = Next::Postponed;
            }
            // The clocks that were read after its last operation came will do for all.
            Some(promise) if is_due => self.begin(cx, Some(promise)).began = self.last_arrival,
            Some(promise) => _ = self.begin(cx, Some(promise)),
            None => self.board(cx),
        }
        None
    }

    /// Does all that it can without waiting.
    fn advance(&mut self, cx: &mut Context<impl Cipher>, host: &mut dyn Host) -> Stop {
        let mut promise = None;
        loop {
            let Some(running) = &mut self.running else {
                match self.plan(cx, promise.take()) {
                    Some(stop) => return stop,
                    None => continue,
                }
            };
            let merged = self.entries.merged();
            if running.call.is_queued() {
                for Entry { job, .. } in merged {
                    if cx.jobs.token(*job).is_some_and(|token| host.is_left(token)) {
                        cx.jobs.fail(*job, Cause::Locked);
                    }
                }
            }
            if !merged.iter().any(|entry| cx.jobs.is_open(entry.job)) {
                self.end(cx);
                self.entries.take_merged().for_each(drop);
                continue;
            }
            let deadlines =
                |jobs: &Jobs| merged.iter().filter_map(|it| jobs.deadline(it.job)).min();
            let need = running.call.advance(cx, |jobs| deadlines(jobs).unwrap_or(0));
            if std::mem::take(&mut running.call.has_advanced) {
                self.entries.all().iter().for_each(|it| cx.jobs.renew(it.job, cx.now.steady));
            }
            if std::mem::take(&mut running.call.is_withdrawn) && running.hold.is_some() {
                let hosted = merged
                    .iter()
                    .filter(|it| it.write.as_ref().is_some_and(|it| it.function.is_none()));
                hosted.filter_map(|it| cx.jobs.token(it.job)).for_each(|it| host.lose_turn(it));
            }
            if !running.call.is_in_doubt() && running.staked.take().is_some() {
                merged.iter().for_each(|entry| cx.jobs.set_may_apply(entry.job, false));
            }
            match need {
                Need::Nothing if self.takes_consent(cx, host) => {}
                Need::Nothing => return Stop::Waiting,
                Need::Answer if self.postpones_answer(cx) => return Stop::Waiting,
                Need::Answer => match self.answer(cx, host) {
                    Ok(None) => {}
                    Ok(Some(stop)) => return stop,
                    Err(cause) => self.fail(cx, &cause),
                },
                Need::Ended(outcome, kept) => promise = self.finish(cx, outcome, kept),
                Need::Failed(cause) => self.fail(cx, &cause),
            }
        }
    }

    /// Sends a withheld write once all have consented, or begins again without those that have not. Returns whether
    /// it did either.
    fn takes_consent(&mut self, cx: &mut Context<impl Cipher>, host: &mut dyn Host) -> bool {
        let Running { call, clearing, .. } =
            &mut **self.running.as_mut().expect("a call is running");
        let Some(write) = call.withheld() else { return false };
        assert!(
            clearing.is_none(),
            "a refusal would run the functions again while a write is in doubt"
        );
        let (mut refused, mut is_awaited) = (Vec::new(), false);
        for &Entry { job, .. } in self.entries.merged().iter().filter(|it| it.must_consent()) {
            match cx.jobs.token(job).map_or(Poll::Ready(false), |it| host.consent(it, write)) {
                Poll::Ready(is_given) => refused.extend((!is_given).then_some(job)),
                Poll::Pending => is_awaited = true,
            }
        }
        if !refused.is_empty() {
            self.begin_again(cx);
            refused.into_iter().for_each(|job| cx.jobs.fail(job, Cause::Locked));
        } else if is_awaited {
            return false;
        } else {
            call.release();
        }
        true
    }

    /// Whether its functions wait for the next signed batch, so that a busy key's later operations can share this
    /// write. If that batch has come, they join the call.
    fn postpones_answer(&mut self, cx: &mut Context<impl Cipher>) -> bool {
        let running = self.running.as_mut().expect("a call has made an offer");
        let (group, ballot) = (running.call.group, running.call.ballot());
        let is_prompt = |entry: &Entry| {
            entry
                .write
                .as_ref()
                .is_some_and(|it| it.is_prompt && it.above < ballot && it.turn.is_none())
        };
        // A rival's put may absorb an overwrite only if it began after all of that call's operations.
        let may_grow = running.call.goal == Goal::Update && running.staked.is_none();
        match self.next {
            Next::Postponed => return true,
            Next::Due => {
                self.next = Next::Unplanned;
                if may_grow && cx.shortage(group, 0).is_none() && self.entries.merge_more(is_prompt)
                {
                    running.joined = Some(self.last_arrival);
                }
                return false;
            }
            Next::Unplanned | Next::Column => {}
        }
        let is_busy = self.entries.all().len() > 1 || running.call.round().is_some();
        let waits = is_busy
            && may_grow
            && cx.pacing.is_on()
            && ballot.is_prepared()
            && self.entries.merged().iter().all(is_prompt)
            && !std::mem::replace(&mut running.has_waited, true);
        if waits {
            self.next = Next::Postponed;
            cx.postpone(group, self.row);
        }
        waits
    }

    /// Answers the call's offer. Returns where it stops, unless it goes on.
    fn answer(
        &mut self,
        cx: &mut Context<impl Cipher>,
        host: &mut dyn Host,
    ) -> Result<Option<Stop>, Cause> {
        let running = self.running.as_mut().expect("a call has made an offer");
        if running.timed.is_some() {
            return Ok(Some(Stop::Waiting));
        }
        let Call { group, goal, began, .. } = running.call;
        let are_gets = self.entries.are_gets();
        let held_until = running.hold.as_ref().map(|it| it.until);
        let mut parent = running.call.offer.clone().expect("an offer stands");
        // It may no longer have been current when they came. Only a write shows that it was.
        parent.is_settled &= running.joined.is_none();
        let since = running.joined.unwrap_or(began);
        let mut scene = Scene::new(cx, parent, running.hold.as_ref())?;
        // No function runs while an earlier result of it may take effect, so only its last call counts.
        // Nor is that result signed again, since its operation may have been answered, and must not overtake a later one.
        running.clearing = None;
        if let Some(bytes) = running.staked {
            if scene.found == Found::Unread {
                return Err(Cause::Forgotten);
            }
            running.clearing = Some(bytes);
            self.repeat(cx);
            return Ok(None);
        }
        let outlook = cx.outlook(group, since);
        scene.shortage = outlook.shortage.map(|it| (it.left, Cause::NoRoom { group, why: it.why }));
        // A member says that it has room again just before it answers a prepare.
        let is_unsure = match scene.shortage {
            Some(_) => cx.shortage(group, began.steady).is_none(),
            None => scene.parent.ballot.is_prepared() && outlook.suspects_shortage,
        };
        if is_unsure {
            let until = began.steady + 2 * cx.grace(group);
            if !scene.parent.ballot.is_prepared() {
                self.begin_again(cx);
                return Ok(None);
            } else if cx.now.steady < until {
                let next = until.min(cx.now.steady + cx.hedge(group));
                cx.alarms.insert((next, self.row));
                return Ok(Some(Stop::Waiting));
            }
        }
        if scene.shortage.is_some() && scene.found == Found::Unread {
            self.begin_again(cx);
            return Ok(None);
        }
        scene.times = match running.has_read_clocks {
            true => cx.times(group, since).and_then(Result::ok),
            false => outlook.times,
        };
        if let Some(Parent { write, watermark, missing_under, .. }) =
            running.call.offer.as_ref().filter(|_| are_gets).cloned()
        {
            let write = write.map(Arc::unwrap_or_clone);
            running.read = Some(Read { write, watermark, missing_under }.into());
        }
        running.hold = None;
        match merge::merge(cx, host, &scene, &mut self.entries) {
            Merged::Keep
                if !self.entries.merged().iter().any(|entry| cx.jobs.is_open(entry.job)) => {}
            Merged::Keep if scene.parent.is_settled && !running.has_doubt(cx, &self.id) => {
                self.succeed(cx, None, false)
            }
            Merged::Keep | Merged::Repeat if scene.found == Found::Unread => {
                let writes =
                    self.entries.merged_mut().iter_mut().filter_map(|entry| entry.write.as_mut());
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
                return Ok(Some(Stop::Drafted(replacement)));
            }
            Merged::Pending(until) => {
                running.hold = Some(scene.hold(until));
                if held_until != Some(until) {
                    cx.holds.entry(until).or_default().push(self.row);
                }
                return Ok(Some(Stop::Waiting));
            }
            Merged::NeedsTimes(job) => {
                running.timed = Some(job);
                cx.clock_jobs.push((running.call.job, self.id));
                return Ok(Some(Stop::Waiting));
            }
        }
        Ok(None)
    }

    fn seal(&self, cx: &mut Context<impl Cipher>, replacement: &Replacement) -> (Key, Write) {
        let call = &self.running.as_ref().expect("a call has made an offer").call;
        let parent = call.offer.as_ref().expect("an offer stands");
        call.unhashed(cx.seal(self.id, parent.ballot, replacement))
    }

    /// Takes what it has [sealed](Self::seal).
    fn write(
        &mut self,
        cx: &mut Context<impl Cipher>,
        write: HashedWrite,
        replacement: &Replacement,
    ) {
        let running = self.running.as_mut().expect("a call has made an offer");
        // A placeholder that shuts out an earlier write finds the entries as that has left them.
        let has_effect = replacement.purpose == Purpose::Effect;
        let needs_consent = has_effect && self.entries.merged().iter().any(Entry::must_consent);
        running.call.write(cx, (write, replacement), needs_consent);
        if has_effect {
            let effects =
                self.entries.merged().iter().filter(|entry| entry.wrote == Some(Purpose::Effect));
            effects.for_each(|entry| cx.jobs.set_may_apply(entry.job, true));
            running.staked = Some(replacement.plaintext.len());
        }
        if needs_consent || running.call.round().is_some() {
            self.stir(cx);
        }
    }

    fn repeat(&mut self, cx: &mut Context<impl Cipher>) {
        let call = self.call().expect("a call has made an offer");
        match call.offer.as_ref().and_then(|parent| Some((parent.missing_under?, parent.ballot))) {
            Some((horizon, ballot)) => {
                let placeholder = placeholder(horizon, ballot, cx.now.wall);
                // Reads and revocations wait for it, so it may use the room that is kept for those.
                if cx.shortage(cx.group_of(&self.id), 0).is_some_and(|it| it.left == 0) {
                    cx.outbox.essential.insert(self.id);
                }
                let (key, write) = self.seal(cx, &placeholder);
                self.write(cx, HashedWrite::new(key, write), &placeholder);
            }
            None => call.repeat(cx),
        }
    }

    fn end(&mut self, cx: &mut Context<impl Cipher>) -> Box<Running> {
        let mut running = self.running.take().expect("a call is running");
        running.call.end(cx);
        self.floor = cx.ballots.last();
        running
    }

    /// Ends a call none of whose writes can take effect, and leaves its operations to the next.
    fn begin_again(&mut self, cx: &mut Context<impl Cipher>) {
        self.end(cx);
        self.entries.merged().iter().for_each(|entry| cx.jobs.set_may_apply(entry.job, false));
        self.entries.unmerge(0);
        self.has_run = false;
    }

    fn fail(&mut self, cx: &mut Context<impl Cipher>, cause: &Cause) {
        self.note_doubt(cx);
        self.end(cx);
        self.entries.take_merged().for_each(|entry| cx.jobs.fail(entry.job, cause.clone()));
    }

    /// Acts on a call's outcome. Returns the promise for the operations that wait, if any.
    fn finish(
        &mut self,
        cx: &mut Context<impl Cipher>,
        outcome: Outcome,
        mut promise: Option<KeptPromise>,
    ) -> Option<KeptPromise> {
        let keeps =
            self.entries.merged().iter().flat_map(|entry| &entry.write).any(|it| it.keeps_promise);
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
        mut certificate: Option<Saved>,
        is_absorbed: bool,
    ) {
        let running = self.end(cx);
        if let Some(read) = &running.read {
            let times = cx.read_times(running.call.group, running.call.began);
            let readers = Vec::from_iter(self.entries.take_merged().map(|entry| entry.job));
            return cx.end_read(&readers, self.id, (read, certificate.map(|it| it.rank())), times);
        }
        certificate.iter_mut().for_each(|it| it.attach(&cx.links.map));
        let certificates = std::iter::repeat_n(certificate, self.entries.merged().len());
        for (entry, certificate) in self.entries.take_merged().zip(certificates) {
            cx.jobs.succeed(entry.job, entry.success(certificate, is_absorbed));
        }
    }
}
