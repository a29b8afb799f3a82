//! Has a connection's commands take effect in the order sent. See journal/ordered-pipelines.md.
//!
//! One *wave* of commands runs at a time, and takes all that waits and can share an instant. Its commands have
//! all been sent and none has been answered, so one transaction can apply them as they were sent.
//!
//! | After | What happens |
//! |---|---|
//! | A write of unknown outcome | It is resolved or settled before the next wave starts |
//! | A write that failed through no fault of its own | Later writes are refused, until the peer has been told and its input is empty |
//! | A transaction of several commands that was not applied | They start again in smaller waves, so that each fails only by itself |
//!
//! This part does no I/O. It is told of commands and their outcomes, and says what to start.

mod request;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use quorate_client::TransactionId;
use tokio::time::Instant;

pub(crate) use self::request::{Request, Task, Terms};
use crate::deadlines::Deadlines;
use crate::lanes::{EXPIRED, HALTED, MOST_MERGED};
use crate::order::{Received, Sender};
use crate::resp::Reply;
use crate::steps::Outcome;
use crate::store::Failure;
use crate::transaction::Transaction;
use crate::window::{Room, Size};

/// How long a wave waits for the callers that the last one has answered. Without them, the callers of a shared
/// connection would form two groups that wait for each other.
const LULL: Duration = Duration::from_millis(1);
const IN_DOUBT: &str = "an earlier write of this connection may yet take effect";

pub(crate) struct Waves {
    sender: Arc<Sender>,
    /// The commands that have not started, behind those of a running transaction.
    waiting: VecDeque<Request>,
    /// The number of the first in `waiting`. Commands are numbered from 0.
    first: u64,
    /// How many keys those name.
    keys: usize,
    /// The commands before this one have their places in the gateway's line.
    lined_up: u64,
    running: Running,
    /// Whether each command that runs by itself may write.
    writes: VecDeque<bool>,
    outcomes: VecDeque<Outcome>,
    /// The commands that have waited for a wave which ended in time.
    held_back: Range<u64>,
    /// The writes before this one are refused.
    halted_until: u64,
    doubt: Doubt,
    /// The most commands in one transaction. A wave that fails halves it, and each success adds a quarter.
    most: usize,
    /// The size of the last wave if it left nothing waiting, and otherwise 0.
    callers: usize,
    /// The next wave waits until this time, or until so many commands have come in all.
    lull: Option<(Instant, u64)>,
    /// Whether the last wave would have taken more, if the gateway had had room.
    is_cramped: bool,
}

enum Running {
    Nothing,
    /// Commands that each run as they would alone. So many have yet to be started.
    Apart(usize),
    /// One transaction for so many commands.
    Together(usize),
    /// What ends a doubt.
    Remedy,
}

/// Whether an earlier write may yet take effect.
#[derive(Clone, Copy)]
enum Doubt {
    None,
    /// It may, until this transaction is resolved, or with none until its keys are settled.
    Open(Option<TransactionId>),
    /// Nothing can end it, so the connection must.
    Lasting,
}

/// What to do next.
pub(crate) enum Start {
    /// Give a command to the lanes. Any that they have already shares a key with it, and goes first.
    Alone(Request),
    /// Run this transaction, which serves several commands.
    Together(Box<Transaction>, Terms, Size),
    /// Resolve this transaction, or with none settle the keys that are in doubt. Its timeout begins then.
    Remedy(Option<TransactionId>, Instant),
    /// Ask again at this time.
    At(Instant),
}

impl Waves {
    pub(crate) fn new(sender: Arc<Sender>) -> Self {
        Self {
            sender,
            waiting: VecDeque::new(),
            first: 0,
            keys: 0,
            lined_up: 0,
            running: Running::Nothing,
            writes: VecDeque::new(),
            outcomes: VecDeque::new(),
            held_back: 0..0,
            halted_until: 0,
            doubt: Doubt::None,
            most: usize::MAX,
            callers: 0,
            lull: None,
            is_cramped: false,
        }
    }

    pub(crate) fn push(&mut self, task: Task, terms: Terms) {
        let request = Request::new(task, terms);
        self.keys += request.keys;
        self.waiting.push_back(request);
    }

    /// Refuses every write that has yet to start, until the peer has [caught up](Self::caught_up).
    pub(crate) fn halt(&mut self) {
        self.halted_until = u64::MAX;
    }

    /// Notes that the peer has been sent every reply so far, and that all of its input has been read.
    pub(crate) fn caught_up(&mut self) {
        self.halted_until = self.halted_until.min(self.end());
    }

    /// What should start now. Ask until it gives nothing, or a time. It asks for `room` only if it needs any.
    pub(crate) fn next(
        &mut self,
        deadlines: &Deadlines,
        room: impl FnOnce() -> Room,
    ) -> Option<Start> {
        let start = match self.running {
            Running::Nothing => self.begin(deadlines, room),
            Running::Apart(left @ 1..) => Some(self.release(left, deadlines)),
            _ => None,
        };
        if matches!(start, None | Some(Start::At(_))) {
            self.line_up();
        }
        start
    }

    /// Takes the outcome of the oldest thing that it has started.
    pub(crate) fn ended(&mut self, outcome: Outcome, deadlines: &Deadlines, now: Instant) {
        if outcome.is_ok() {
            self.most = self.most.saturating_add(self.most.div_ceil(4));
        }
        match std::mem::replace(&mut self.running, Running::Nothing) {
            Running::Apart(left) => {
                let may_write = self.writes.pop_front().expect("it has been started");
                self.conclude(outcome, may_write);
                if !self.writes.is_empty() {
                    self.running = Running::Apart(left);
                }
            }
            Running::Together(count) => self.end_together(count, outcome, deadlines, now),
            Running::Remedy => self.end_remedy(outcome, deadlines, now),
            Running::Nothing => unreachable!("nothing has been started"),
        }
        self.lull = Some((now + LULL, self.end() + self.callers as u64));
    }

    /// The outcome of the oldest command that has not been answered.
    pub(crate) fn take_outcome(&mut self) -> Option<Outcome> {
        self.outcomes.pop_front()
    }

    pub(crate) fn has_outcome(&self) -> bool {
        !self.outcomes.is_empty()
    }

    /// How many keys wait for a later wave, or are in a running transaction.
    pub(crate) fn keys(&self) -> usize {
        self.keys
    }

    pub(crate) fn is_cramped(&self) -> bool {
        self.is_cramped
    }

    /// Whether it can't keep the order of any more commands.
    pub(crate) fn is_stuck(&self) -> bool {
        matches!(self.doubt, Doubt::Lasting)
    }

    /// Roughly the memory that it has for more commands than wait, and than it would keep.
    pub(crate) fn spare_bytes(&self, kept: usize) -> usize {
        let kept = kept.max(2 * self.waiting.len());
        self.waiting.capacity().saturating_sub(kept) * size_of::<Request>()
    }

    pub(crate) fn shrink_to(&mut self, commands: usize) {
        self.waiting.shrink_to(commands);
        self.writes.shrink_to(commands);
        self.outcomes.shrink_to(commands);
    }

    /// The number of the next command to come.
    fn end(&self) -> u64 {
        self.first + self.waiting.len() as u64
    }

    fn pop(&mut self) -> Request {
        let request = self.waiting.pop_front().expect("one is waiting");
        (self.first, self.keys) = (self.first + 1, self.keys - request.keys);
        request
    }

    /// The terms of the command at this place, whose timeout may have begun anew while it waited.
    fn terms(&self, place: usize, deadlines: &Deadlines) -> Terms {
        let Request { terms, may_write, .. } = self.waiting[place];
        let is_held_back = self.held_back.contains(&(self.first + place as u64));
        Terms { arrived: deadlines.start(terms.arrived, may_write, is_held_back), ..terms }
    }

    /// Whether the command at this place has enough time left to start.
    fn has_time(&self, place: usize, deadlines: &Deadlines, now: Instant) -> bool {
        let Terms { arrived, is_patient, .. } = self.terms(place, deadlines);
        let is_patient = is_patient && !self.sender.leaving.is_cancelled();
        now + deadlines.margin()
            < arrived + deadlines.timeout() + deadlines.grace(arrived, is_patient)
    }

    fn is_halted(&self, place: usize) -> bool {
        self.waiting[place].may_write && self.first + (place as u64) < self.halted_until
    }

    /// Begins a wave.
    fn begin(&mut self, deadlines: &Deadlines, room: impl FnOnce() -> Room) -> Option<Start> {
        self.is_cramped = false;
        loop {
            if let Task::Shed = self.waiting.front()?.task {
                self.pop();
                self.halt();
            } else if self.is_stuck() || self.is_halted(0) {
                let cause = match self.has_time(0, deadlines, Instant::now()) {
                    _ if self.is_stuck() => IN_DOUBT,
                    true => HALTED,
                    false => EXPIRED,
                };
                self.pop();
                self.outcomes.push_back(Err(Failure::not_applied(cause)));
            } else {
                break;
            }
        }
        if let Doubt::Open(attempt) = self.doubt {
            let (terms, now) = (self.terms(0, deadlines), Instant::now());
            let can_wait = terms.is_patient && self.has_time(0, deadlines, now);
            (self.running, self.callers) = (Running::Remedy, 0);
            return Some(Start::Remedy(attempt, if can_wait { now } else { terms.arrived }));
        }
        match self.lull {
            Some((until, end)) if self.end() < end && Instant::now() < until => {
                return Some(Start::At(until));
            }
            _ if self.waiting.len() == 1 => {
                self.callers = 1;
                return Some(self.release(1, deadlines));
            }
            _ => {}
        }
        let (joinable, chained) = (self.joinable(deadlines, room()), self.chained());
        let together = (joinable > chained).then(|| self.combine(joinable, deadlines)).flatten();
        let count = if let Running::Together(count) = self.running { count } else { chained };
        self.callers = if count == self.waiting.len() { count } else { 0 };
        together.or_else(|| Some(self.release(chained, deadlines)))
    }

    /// How many of the first commands the lanes keep in order by themselves, and at less cost than a transaction.
    /// Those are the commands on one key. After a `SETTLE` or an `ERASE` they also take a transaction
    /// on that key, which can carry those. A crowd would otherwise take turns.
    fn chained(&self) -> usize {
        let Some(key) = self.waiting[0].sole_key() else { return 1 };
        let is_link = |&it: &usize| self.waiting[it].sole_key() == Some(key) && !self.is_halted(it);
        let count = (0..self.waiting.len()).take_while(is_link).count();
        let has_remedy = self.waiting.range(..count).any(Request::is_remedy);
        let next = self.waiting.get(count).filter(|it| has_remedy && it.transacts_on(key));
        count + usize::from(next.is_some() && !self.is_halted(count))
    }

    /// How many of the first commands should share a transaction.
    fn joinable(&mut self, deadlines: &Deadlines, room: Room) -> usize {
        let (now, mut size, mut scripts) = (Instant::now(), Size::default(), 0);
        let (mut first_write, mut writes) = (None::<usize>, 0);
        for (place, request) in self.waiting.iter().enumerate().take(self.most) {
            scripts += request.scripts();
            if !request.can_join(&self.waiting[0], size.may_write)
                || scripts > MOST_MERGED
                || self.is_halted(place)
                || !self.has_time(place, deadlines, now)
            {
                break;
            } else if !request.added_to(size).fits(&room) {
                self.is_cramped = true;
                break;
            }
            size = request.added_to(size);
            first_write = first_write.or(request.may_write.then_some(place));
            writes += usize::from(request.may_write);
        }
        // One write takes fewer rounds by itself, and then no read needs a lock.
        first_write.filter(|_| writes == 1).unwrap_or(size.commands)
    }

    /// Starts one transaction for up to `most` commands, unless it has room for only one.
    fn combine(&mut self, most: usize, deadlines: &Deadlines) -> Option<Start> {
        let mut transaction = self.waiting[0].for_merging();
        let joins = |request: &&Request| request.join(&mut transaction, deadlines.is_long());
        let count = self.waiting.range(..most).take_while(joins).count();
        if count < 2 {
            return None;
        }
        let each = (0..count).map(|place| self.terms(place, deadlines));
        let arrived = each.map(|terms| terms.arrived).min()?;
        let mut writes = self.waiting.range(..count).filter(|it| it.may_write);
        let first = writes.next().map(|it| it.terms.received).unwrap_or_default();
        let last = writes.next_back().map_or(first, |it| it.terms.received);
        let received = Received { at: last.at, ..first };
        self.waiting.range_mut(..count).for_each(Request::note_transacting);
        self.running = Running::Together(count);
        self.lined_up = self.lined_up.max(self.first + count as u64);
        let terms = Terms { arrived, received, ..self.waiting[0].terms };
        let size = self.waiting.range(..count).fold(Size::default(), |size, it| it.added_to(size));
        Some(Start::Together(transaction.into(), terms, size))
    }

    /// Starts the first of `count` commands that run apart.
    fn release(&mut self, count: usize, deadlines: &Deadlines) -> Start {
        let terms = self.terms(0, deadlines);
        let mut request = self.pop();
        request.terms = terms;
        self.writes.push_back(request.may_write);
        self.running = Running::Apart(count - 1);
        Start::Alone(request)
    }

    /// Lets other connections wait for the writes that are left behind, in place of ending them.
    fn line_up(&mut self) {
        let known = self.lined_up.saturating_sub(self.first) as usize;
        self.waiting.range_mut(known..).for_each(|request| request.line_up(&self.sender));
        self.lined_up = self.end();
    }

    fn end_together(
        &mut self,
        count: usize,
        outcome: Outcome,
        deadlines: &Deadlines,
        now: Instant,
    ) {
        if let Ok(Reply::Array(replies)) = outcome {
            let mut replies = replies.into_iter();
            for _ in 0..count {
                let request = self.pop();
                self.conclude(Ok(request.reply_from(&mut replies)), request.may_write);
            }
            return;
        }
        self.callers = 0;
        let has_time = self.has_time(0, deadlines, now);
        match outcome {
            Err(failure) if failure.outcome_unknown || failure.is_outage || !has_time => {
                for _ in 0..count {
                    let may_write = self.pop().may_write;
                    let outcome_unknown = failure.outcome_unknown && may_write;
                    let own = Failure { outcome_unknown, is_timeout: true, ..failure.clone() };
                    self.conclude(Err(own), may_write);
                }
            }
            _ => (self.most, self.lined_up) = (count / 2, self.first),
        }
    }

    fn end_remedy(&mut self, outcome: Outcome, deadlines: &Deadlines, now: Instant) {
        match outcome {
            Ok(_) => self.doubt = Doubt::None,
            Err(failure) if !failure.is_transient() => self.doubt = Doubt::Lasting,
            Err(failure) if !failure.is_overload && self.has_time(0, deadlines, now) => {}
            Err(failure) => {
                let (may_write, cause) = (self.pop().may_write, failure.cause.clone());
                let cause = format!("{IN_DOUBT}, and {cause}").into();
                self.conclude(Err(Failure { cause, ..failure }), may_write);
            }
        }
    }

    /// Notes how the oldest command has ended.
    fn conclude(&mut self, outcome: Outcome, may_write: bool) {
        if may_write && outcome.as_ref().is_err_and(Failure::halts) {
            self.halt();
        }
        match &outcome {
            Err(failure) if failure.outcome_unknown || failure.is_transient() => {
                self.held_back.start = self.end();
                if failure.outcome_unknown {
                    self.doubt = Doubt::Open(failure.attempt);
                }
            }
            _ => self.held_back.end = self.end(),
        }
        self.outcomes.push_back(outcome);
    }
}
