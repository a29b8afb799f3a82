//! Honest registers that stand in for clients and their replicas, and run an operation one step at a time.
//!
//! They have what transactions must allow for: turns that lapse, kept promises, preemption, undecided
//! writes, watermarks and drops. The protocol's tests of transactions use this file too.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_engine::client::{
    Cause, Decision, Failure, Found, Growth, Host, Operation, Source, Success, Times, Token, Turn,
    Write,
};
use quorate_engine::transactions::plaintext::Plaintext;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::write::{self, HashedWrite, Header};
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::register::{Parent, Purpose};
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::wire::Refusal;

/// How long a client keeps a promise.
const KEPT: Micros = 2 * SECOND;

/// Names one life of a client.
pub type Writer = u64;

/// A write. One with no plaintext only says that its key is absent.
#[derive(Clone, Default)]
pub struct Top {
    pub ballot: Ballot,
    pub origin: Ballot,
    pub plaintext: Option<Bytes>,
    pub is_intent: bool,
    discard_after: Option<Micros>,
}

impl Top {
    pub fn decoded(&self) -> Option<Plaintext> {
        Plaintext::decode(self.plaintext.as_ref()?, self.origin)
    }

    fn hashed(&self, id: Id) -> Option<HashedWrite> {
        let header = Header { ballot: self.ballot, ..Header::default() };
        let key = Key { namespace: Namespace([0; 8]), id };
        let write = || HashedWrite::new(key, write::Write { header, ciphertext: Bytes::new() });
        (self.ballot != Ballot::ZERO).then(write)
    }
}

#[derive(Default)]
struct Register {
    top: Top,
    /// A higher write that too few members have accepted.
    undecided: Option<Top>,
    promise: Ballot,
    /// When the turn of that promise lapses.
    turn_until: Micros,
    /// The writes that are under way, by their clients and then in the order of their calls.
    writes: BTreeSet<(Writer, u64)>,
    /// The writes that wait for a turn, in order.
    line: Vec<(Writer, u64)>,
    kept: BTreeMap<Writer, (Top, Micros)>,
}

#[derive(Clone)]
struct Offer {
    ballot: Ballot,
    parent: Top,
    horizon: Horizon,
    watermark: Ballot,
    is_decided: bool,
    /// When its function was first called.
    since: Micros,
    /// The earlier time from before the prepare.
    earlier: Micros,
}

#[derive(Default)]
enum Stage {
    #[default]
    Queued,
    Preparing,
    /// With how often its key had been woken when its function was last pending.
    Offered(Offer, Option<u64>),
    /// With the purpose of its function's write, unless that only wanted to keep the parent.
    Sent(Offer, Top, Option<Purpose>),
}

/// An operation that is under way.
pub struct Running {
    pub writer: Writer,
    pub token: Token,
    pub id: Id,
    pub deadline: Micros,
    number: u64,
    operation: Operation,
    growth: Growth,
    stage: Stage,
}

/// What an operation does next.
pub enum Step<'a> {
    /// It needs no message.
    Local,
    Get,
    Clock,
    Prepare,
    Accept(&'a Top),
}

impl Running {
    pub fn next(&self) -> Step<'_> {
        match (&self.operation, &self.stage) {
            (Operation::Get | Operation::Peek | Operation::Check | Operation::CheckAll(_), _) => {
                Step::Get
            }
            (Operation::Clock(_), _) => Step::Clock,
            (_, Stage::Preparing) => Step::Prepare,
            (_, Stage::Sent(_, top, _)) => Step::Accept(top),
            _ => Step::Local,
        }
    }

    pub fn is_check(&self) -> bool {
        matches!(self.operation, Operation::Check | Operation::CheckAll(_))
    }

    /// The moment from which the clocks that it asks for may be.
    pub fn clocks_since(&self) -> Option<Now> {
        if let Operation::Clock(since) = self.operation { Some(since) } else { None }
    }

    /// Whether the step that came to this has left it waiting for another client's turn.
    pub fn is_behind_rival(&self, progress: &Progress) -> bool {
        matches!((&self.stage, progress), (Stage::Preparing, Progress::Blocked(_)))
    }

    fn ticket(&self) -> (Writer, u64) {
        (self.writer, self.number)
    }

    fn write(&mut self) -> &mut Write {
        let Operation::Write(write) = &mut self.operation else { unreachable!("it has a stage") };
        write
    }
}

/// What a step has come to.
pub enum Progress {
    Ended(Box<Result<Success, Failure>>),
    Moved,
    /// It waits for another operation on its key, or for this time.
    Blocked(Micros),
}

#[derive(Default)]
pub struct Registers {
    /// How far each writer's ballots have had to run ahead of its clock.
    leads: BTreeMap<Writer, Micros>,
    /// How long a turn lasts.
    pub turn: Micros,
    /// Whether the namespace is at its quota.
    pub is_full: bool,
    /// Whether a prepare finds an undecided write.
    pub shows_undecided: bool,
    keys: BTreeMap<Id, Register>,
    wakes: BTreeMap<(Writer, Id), u64>,
    watermark: Ballot,
    horizon: Horizon,
    operations: u64,
}

impl Registers {
    pub fn with_turns_of(turn: Micros) -> Self {
        Self { turn, ..Self::default() }
    }

    pub fn top(&self, id: Id) -> Top {
        self.keys.get(&id).map(|register| register.top.clone()).unwrap_or_default()
    }

    pub fn tops(&self) -> impl Iterator<Item = (Id, &Top)> {
        self.keys.iter().map(|(id, register)| (*id, &register.top))
    }

    /// Whether a writer has the key's turn, or waits for it.
    pub fn is_wanted(&self, id: Id) -> bool {
        self.keys.get(&id).is_some_and(|register| !register.writes.is_empty())
    }

    fn key(&mut self, id: Id) -> &mut Register {
        self.keys.entry(id).or_default()
    }

    /// Raises the watermark, and with a `clock` the horizon too, which drops the keys that are dead.
    pub fn seal(&mut self, counter: Micros, clock: Option<Micros>) {
        self.watermark = self.watermark.max(Ballot::at(Era::FIRST, counter));
        if let Some(clock) = clock {
            self.horizon = Horizon { ballot: self.watermark, clock };
        }
        for Register { top, undecided, .. } in self.keys.values_mut() {
            undecided.take_if(|it| it.ballot < self.watermark);
            let is_dead = top.discard_after.is_some_and(|time| time <= self.horizon.clock);
            if is_dead && top.ballot < self.horizon.ballot {
                *top = Top::default();
            }
        }
    }

    /// Takes a key back to before its first write, as a restore may.
    #[allow(dead_code, reason = "the tests of transactions use it")]
    pub fn erase(&mut self, id: Id) {
        self.keys.remove(&id);
    }

    /// Has a key's turn lapse.
    #[allow(dead_code, reason = "the tests of transactions use it")]
    pub fn end_turn(&mut self, id: Id) {
        self.key(id).turn_until = 0;
    }

    /// Gives a key a record as an earlier release has left it.
    pub fn plant(&mut self, id: Id, ballot: Ballot, plaintext: Bytes) {
        self.key(id).top =
            Top { ballot, origin: ballot, plaintext: Some(plaintext), ..Top::default() };
    }

    pub fn start(
        &mut self,
        (writer, token): (Writer, Token),
        id: Id,
        operation: Operation,
        deadline: Micros,
    ) -> Running {
        self.operations += 1;
        let ((operation, growth), number) = (operation.bare(), self.operations);
        if matches!(operation, Operation::Write(_)) {
            self.key(id).writes.insert((writer, number));
        }
        Running { writer, token, id, deadline, number, operation, growth, stage: Stage::Queued }
    }

    /// Has the writer's pending function for the key called again at its next step.
    pub fn wake(&mut self, writer: Writer, id: Id) {
        *self.wakes.entry((writer, id)).or_default() += 1;
    }

    /// Ends an operation for its client, which leaves no turn. A write that it has sent may still
    /// [land](Self::land).
    pub fn fail(&mut self, running: &Running, cause: Cause) -> Failure {
        self.forget(running);
        let outcome_unknown = matches!(running.stage, Stage::Sent(.., Some(Purpose::Effect)));
        Failure { outcome_unknown, cause }
    }

    fn forget(&mut self, running: &Running) {
        if let Some(register) = self.keys.get_mut(&running.id) {
            register.writes.remove(&running.ticket());
            register.line.retain(|ticket| *ticket != running.ticket());
        }
    }

    /// Has the write that an operation has sent accepted, by a quorum if it `is_chosen`. Returns whether
    /// it was in time.
    pub fn land(&mut self, running: &Running, is_chosen: bool) -> bool {
        let Stage::Sent(_, top, _) = &running.stage else { return false };
        let (watermark, register) = (self.watermark, self.key(running.id));
        let is_accepted = top.ballot >= register.promise.max(watermark);
        if is_accepted {
            (register.promise, register.turn_until) = (top.ballot, 0);
            register.undecided = (!is_chosen).then(|| top.clone());
            if is_chosen {
                register.top = top.clone();
            }
        }
        is_accepted
    }

    /// Has housekeeping that may have landed begin again, as if it had been preempted.
    pub fn repeat(&mut self, running: &mut Running) {
        if matches!(running.stage, Stage::Sent(.., Some(Purpose::Housekeeping))) {
            self.land(running, true);
            running.stage = Stage::Preparing;
        }
    }

    /// Takes an operation's next step. Without `times`, its client's clock is too far off.
    pub fn step(
        &mut self,
        running: &mut Running,
        now: Now,
        times: Option<Times>,
        host: &mut dyn Host,
    ) -> Progress {
        let ended = match running.operation {
            Operation::Write(_) => match self.write(running, now, times, host) {
                Ok(Ok(success)) => Ok(success),
                Ok(Err(progress)) => return progress,
                Err(cause) => Err(cause),
            },
            _ => self.answer(running, now, times),
        };
        self.forget(running);
        Progress::Ended(ended.map_err(|cause| Failure { outcome_unknown: false, cause }).into())
    }

    fn answer(
        &mut self,
        running: &Running,
        now: Now,
        times: Option<Times>,
    ) -> Result<Success, Cause> {
        let mut success = Success { times, ..Success::default() };
        match running.operation {
            Operation::Get | Operation::Peek | Operation::Check => {
                let top = self.top(running.id);
                let fingerprint =
                    top.hashed(running.id).map_or(Fingerprint::ABSENT, |it| it.rank().fingerprint);
                success.source = Some(Source {
                    ancestors: [0; _],
                    is_decided: true,
                    rank: Rank { ballot: top.ballot, fingerprint },
                    origin: top.origin,
                    watermark: self.watermark,
                    missing_under: top.plaintext.is_none().then_some(self.horizon),
                });
                success.found = top.plaintext.filter(|_| !running.is_check()).map(Vec::from);
            }
            Operation::CheckAll(ref keys) => {
                let holds = |&(id, mark): &(Id, Fingerprint)| {
                    self.top(id).hashed(id).is_some_and(|it| it.rank().fingerprint == mark)
                };
                success.unchanged = Some(keys.iter().map(holds).collect());
            }
            Operation::Clock(_) => _ = times.ok_or(SKEW)?,
            Operation::Wake => self.wake(running.writer, running.id),
            Operation::NextBallot => {
                let lead = self.leads.get(&running.writer).unwrap_or(&0);
                success.ballot = Some(Ballot::at(Era::FIRST, now.wall + lead));
            }
            Operation::Watermark(_) => success.ballot = Some(self.watermark),
            Operation::CheckRoom if self.is_full => return Err(NO_ROOM),
            Operation::CheckRoom => {}
            _ => unreachable!("no composite operation starts it"),
        }
        Ok(success)
    }

    fn write(
        &mut self,
        running: &mut Running,
        now: Now,
        times: Option<Times>,
        host: &mut dyn Host,
    ) -> Result<Result<Success, Progress>, Cause> {
        let (horizon, watermark, turn) = (self.horizon, self.watermark, self.turn);
        let (since, earlier) = (now.steady, times.map_or(0, |times| times.earlier));
        let offer = |ballot, parent, is_decided| {
            Stage::Offered(
                Offer { ballot, parent, horizon, watermark, is_decided, since, earlier },
                None,
            )
        };
        let (ticket, above, shows_undecided) =
            (running.ticket(), running.write().above, self.shows_undecided);
        let (least_turn, register) = (running.write().turn, self.key(running.id));
        running.stage = match &running.stage {
            Stage::Queued if register.writes.range((ticket.0, 0)..).next() != Some(&ticket) => {
                return Ok(Err(Progress::Blocked(running.deadline)));
            }
            Stage::Queued => match register.kept.remove(&running.writer) {
                Some((top, until))
                    if now.steady < until && top.ballot >= above && least_turn.is_none() =>
                {
                    offer(top.ballot.next_step().expect("it has taken few steps"), top, true)
                }
                _ => Stage::Preparing,
            },
            Stage::Preparing => {
                if !register.line.contains(&ticket) {
                    register.line.push(ticket);
                }
                // The next in line has one turn in which to ask.
                let until = register.turn_until + if register.line[0] == ticket { 0 } else { turn };
                if now.steady < until && host.is_left(running.token) {
                    return Err(Cause::Locked);
                } else if now.steady < until {
                    return Ok(Err(Progress::Blocked(until)));
                }
                register.line.retain(|other| *other != ticket);
                let counter = now.wall.max(register.promise.max(above).max(watermark).counter + 1);
                register.promise =
                    Ballot { writer: running.writer, ..Ballot::at(Era::FIRST, counter) };
                register.turn_until = now.steady + turn.max(least_turn.unwrap_or(0).min(8 * turn));
                let offered = match register.undecided.clone().filter(|_| shows_undecided) {
                    Some(undecided) => offer(register.promise, undecided, false),
                    None => offer(register.promise, register.top.clone(), true),
                };
                let lead = self.leads.entry(running.writer).or_default();
                *lead = (counter - now.wall).max(*lead);
                offered
            }
            Stage::Offered(offer, woken) => {
                let since = if woken.is_some() { offer.since } else { since };
                let (offer, woken) = (Offer { since, ..offer.clone() }, *woken);
                return self.decide(running, (offer, woken), now, times, host);
            }
            Stage::Sent(offer, top, purpose) => {
                let (found, top) = (offer.parent.plaintext.clone().map(Vec::from), top.clone());
                let write = top.hashed(running.id).filter(|_| purpose.is_some());
                if self.land(running, true) {
                    let keeps_promise = running.write().keeps_promise;
                    let register = self.key(running.id);
                    let mut later =
                        register.writes.range((ticket.0, ticket.1 + 1)..=(ticket.0, u64::MAX));
                    if (keeps_promise || later.next().is_some()) && register.line.is_empty() {
                        register.kept.insert(running.writer, (top.clone(), now.steady + KEPT));
                    }
                    register.turn_until = now.steady;
                    let certify = |it: HashedWrite| {
                        Certificate::new(0, *it.key(), it.link().clone(), Vec::new())
                    };
                    let (ballot, certificate) =
                        write.map(|it| (top.ballot, certify(it).into())).unzip();
                    return Ok(Ok(Success { found, ballot, certificate, ..Success::default() }));
                }
                Stage::Preparing
            }
        };
        Ok(Err(Progress::Moved))
    }

    /// Calls a write's function, unless that is pending and has not been woken.
    fn decide(
        &mut self,
        running: &mut Running,
        (offer, woken): (Offer, Option<u64>),
        now: Now,
        times: Option<Times>,
        host: &mut dyn Host,
    ) -> Result<Result<Success, Progress>, Cause> {
        let Offer { ballot, parent: ref top, is_decided, watermark, earlier, .. } = offer;
        let wakes = Some(self.wakes.get(&(running.writer, running.id)).copied().unwrap_or(0));
        let until = offer.since + running.write().longest_hold;
        if woken == wakes && now.steady < until {
            return Ok(Err(Progress::Blocked(until)));
        }
        let token = running.token;
        let is_settled = is_decided && ballot.is_prepared();
        let (write, missing_under) =
            (top.hashed(running.id), top.plaintext.is_none().then_some(offer.horizon));
        let turn = Turn {
            parent: &Parent {
                ballot,
                write: write.map(Into::into),
                is_decided,
                is_settled,
                watermark,
                missing_under,
            },
            found: &top.plaintext.clone().map_or(Found::Absent, Found::Plaintext),
            origin: top.origin,
            is_merged: false,
            times: times.map(|times| Times { earlier, ..times }),
            is_full: self.is_full,
        };
        let decision = if woken == wakes {
            Decision::Pending
        } else {
            running.write().decide(host, token, &turn)
        };
        let discard_after =
            if top.plaintext.is_some() { top.discard_after } else { Some(now.wall) };
        let identity = Top { ballot, discard_after, ..top.clone() };
        let adds_nothing = matches!(&decision, Decision::Write(new) if new.adds_nothing);
        let new = match decision {
            Decision::Pending if now.steady < until => {
                running.stage = Stage::Offered(offer, wakes);
                return Ok(Err(Progress::Blocked(until)));
            }
            Decision::Pending | Decision::Keep => Ok((!is_settled).then_some((identity, None))),
            Decision::Repeat => Ok(Some((identity, Some(Purpose::Housekeeping)))),
            Decision::Write(new) => {
                let (plaintext, discard_after) = (Some(new.plaintext), new.discard_after);
                Ok(Some((
                    Top {
                        ballot,
                        origin: ballot,
                        plaintext,
                        is_intent: new.flags.is_intent,
                        discard_after,
                    },
                    Some(new.purpose),
                )))
            }
            Decision::NeedsTimes => Err(SKEW),
            Decision::Later => unreachable!("no turn is merged"),
        };
        let needed = |new: &Top| match [top, new].map(|it| it.plaintext.as_ref().map(Bytes::len)) {
            [None, _] => Growth::Create,
            [old, new] if new > old && !adds_nothing => Growth::Enlarge,
            _ => Growth::None,
        };
        let ended = match new {
            Ok(Some((new, _))) if self.is_full && needed(&new) > running.growth => Err(NO_ROOM),
            Ok(Some((new, purpose))) => {
                running.stage = Stage::Sent(offer, new, purpose);
                return Ok(Err(Progress::Moved));
            }
            Ok(None) => Ok(Ok(Success {
                found: top.plaintext.clone().map(Vec::from),
                ..Success::default()
            })),
            Err(cause) => Err(cause),
        };
        let register = self.key(running.id);
        if register.promise == ballot {
            register.turn_until = now.steady;
        }
        ended
    }
}

const SKEW: Cause = Cause::ClockSkew { group: 0, millis: 10_000 };
const NO_ROOM: Cause = Cause::NoRoom { group: 0, why: Refusal::OverQuota };
