//! A client's calls. A get only reads. Every other call prepares, and then asks for accepts.

use crate::context::{Context, trace};
use crate::expiry::Clocks;
use crate::history::{Kind, Outcome};
use crate::lineage::{Attempt, Lineage, lineage};
use crate::promises::Grant;
use crate::replica::Request;
use crate::signed::{Ballot, Id, Time, Value, Vote, Write};
use crate::tally::{Answer, Tally};
use crate::variant::Variant::*;

const LONGEST_TRAIL: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Parent {
    id: Id,
    is_decided: bool,
    is_certified: bool,
    /// Its value, unless that has expired.
    found: Option<Value>,
}

impl Parent {
    fn has_expired(&self, cx: &Context) -> bool {
        self.found != cx.write(self.id).value
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub enum Phase {
    #[default]
    Idle,
    Read,
    Prepare,
    /// It asks for headers, to learn whether the parent descends from one of its attempts.
    Trace(Parent),
    /// The call has this outcome once the write is decided.
    Accept(Id, Outcome),
}

#[derive(Clone, Default)]
pub struct Client {
    pub number: u8,
    pub group: usize,
    /// The error of the clock by which it judges deadlines.
    pub clock_error: i32,
    /// The error of the clock that its ballots follow. Any number of these may be wrong.
    pub ballot_skew: i32,
    pub phase: Phase,
    pub call: usize,
    pub ballot: Ballot,
    /// The highest signed ceiling that came with a refusal.
    pub ceiling: Ballot,
    /// When the round that reads the value began.
    pub read_at: Time,
    pub round: Tally,
    /// Every answer since a put or delete began.
    pub whole_call: Tally,
    pub attempts: Vec<Attempt>,
    pub headers: Vec<Id>,
    /// Its last write, if that was decided and it has taken no ballot since.
    pub kept: Option<Id>,
    pub last_found: Option<Value>,
    was_preempted: bool,
    /// It has prepared its ballot, and signed no write with it.
    may_leave: bool,
    /// The members whose promises of its ballot it has handed back.
    handed_back: Vec<(usize, Grant)>,
}

impl Client {
    pub fn request(&self) -> Option<Request> {
        match self.phase {
            Phase::Idle => None,
            Phase::Read | Phase::Trace(_) => Some(Request::Read),
            Phase::Prepare => Some(Request::Prepare(self.ballot)),
            Phase::Accept(id, _) => Some(Request::Accept(id)),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.request().is_none()
    }

    fn kind(&self, cx: &Context) -> Kind {
        cx.history.calls[self.call].kind
    }

    pub fn begin(&mut self, kind: Kind, may_skip_prepare: bool, cx: &mut Context) {
        self.read_at = cx.instant();
        self.call = cx.history.begin(kind, self.read_at);
        (self.whole_call, self.attempts, self.headers, self.was_preempted) = Default::default();
        trace!(cx, "client {} begins call {}: {kind:?}", self.number, self.call);
        let parent = |id| {
            Some(Parent { id, is_decided: true, is_certified: true, found: self.judge(id, cx)? })
        };
        match self.kept.and_then(parent).filter(|it| kind.effect(self.call, it.found).is_some()) {
            _ if kind == Kind::Get => self.enter(Phase::Read, cx),
            // No ballot lies between two steps, so the last accepts serve as promises.
            Some(parent) if may_skip_prepare => {
                self.ballot.step += 1;
                self.ballot.counter += if cx.is(KeptPromiseSkips) { 50 } else { 0 };
                self.apply(Some(parent), cx);
            }
            _ => self.prepare(cx),
        }
    }

    fn enter(&mut self, phase: Phase, cx: &Context) {
        trace!(cx, "client {} at {:?} enters {phase:?}", self.number, self.ballot);
        (self.phase, self.round) = (phase, Tally::default());
    }

    fn prepare(&mut self, cx: &mut Context) {
        let passed = self.ballot.max(self.ceiling);
        let counter = (passed.counter + 1).max(cx.now.saturating_add_signed(self.ballot_skew));
        if counter > Ballot::LAST_COUNTER {
            return self.give_up(cx);
        }
        self.leave(cx);
        self.ballot = Ballot { counter, writer: self.number, ..Ballot::start_of(passed.era) };
        (self.kept, self.may_leave, self.handed_back) = (None, true, vec![]);
        self.was_preempted |= !self.attempts.is_empty();
        cx.signed.prepares.push(self.ballot);
        cx.signed.ceiling = cx.signed.ceiling.max(self.ballot.ceiling());
        self.enter(Phase::Prepare, cx);
    }

    fn leave(&mut self, cx: &mut Context) {
        cx.signed.left.extend(std::mem::take(&mut self.may_leave).then_some(self.ballot));
    }

    /// A member recalls its promise. The writer hands it back if it has not yet taken a parent.
    pub fn hand_back(&mut self, member: usize, cx: &Context) -> Option<Request> {
        let promise = self.round.answers.iter().rfind(|it| it.member == member && it.is_granted);
        let grant = promise.filter(|_| matches!(self.phase, Phase::Prepare))?.grant;
        self.handed_back.push((member, grant));
        self.round.answers.retain(|it| it.member != member || cx.is(CountsHandedBack));
        Some(Request::HandBack(self.ballot, grant))
    }

    pub fn hear(&mut self, answer: Answer, headers: &[Id], cx: &Context) {
        if self.handed_back.contains(&(answer.member, answer.grant)) {
            return;
        }
        if !answer.is_granted {
            self.ceiling = self.ceiling.max(answer.ceiling);
        }
        if let Phase::Trace(_) = self.phase {
            self.headers.extend(headers.iter().chain([&answer.top]));
        }
        if self.kind(cx).is_blind() {
            self.whole_call.add(answer, cx);
        }
        self.round.add(answer, cx);
    }

    /// Takes the next step, if the answers so far allow one.
    pub fn act(&mut self, cx: &mut Context) {
        if self.is_idle() || !self.round.has_quorum(cx, |_| true) {
            return;
        }
        if let Some(id) = self.absorber(cx) {
            cx.count("puts absorbed");
            return self.end_on(id, Outcome::Absorbed, cx);
        }
        match self.phase {
            Phase::Idle => {}
            Phase::Read => self.read(cx),
            Phase::Prepare => {
                if let Some(parent) =
                    self.choose(Some(self.ballot).filter(|_| !cx.is(ParentAboveBallot)), cx)
                {
                    cx.history.rely(self.call, parent.id, cx.now);
                    self.headers.push(parent.id);
                    self.enter(Phase::Trace(parent), cx);
                    self.build_on(parent, cx);
                }
            }
            Phase::Trace(parent) => self.build_on(parent, cx),
            Phase::Accept(id, outcome) => {
                if self.round.has_quorum(cx, |it| it.is_granted) {
                    cx.signed.marks.extend((!cx.is(NoMarks)).then_some(id));
                    cx.history.rely(self.call, id, cx.now);
                    self.kept = Some(id);
                    self.end_on(id, outcome, cx);
                }
            }
        }
    }

    fn read(&mut self, cx: &mut Context) {
        let Some(parent @ Parent { id, is_decided: true, found, .. }) = self.choose(None, cx)
        else {
            return;
        };
        if parent.has_expired(cx) {
            cx.count("gets that answered \"expired\"");
        }
        cx.history.rely(self.call, id, cx.now);
        self.end(Outcome::Read(found), cx);
    }

    /// A current candidate, and a decided one if there is one.
    fn choose(&self, limit: Option<Ballot>, cx: &Context) -> Option<Parent> {
        let granted = self.round.only(|it| it.is_granted);
        let candidates = granted
            .candidates(cx)
            .into_iter()
            .filter(|&id| limit.is_none_or(|it| cx.ballot(id) < it));
        let is_marked = |id| granted.answers.iter().any(|it| it.marked == Some(id));
        let takes_highest = (cx.takes_any_parent || cx.is_overridden) && self.kind(cx) != Kind::Get;
        let (id, is_decided) = candidates
            .filter(|&id| granted.is_current(id, cx) || cx.is(MarkedIsCurrent) && is_marked(id))
            .map(|id| (id, granted.is_decided_or_marked(id, cx)))
            .max_by_key(|&(_, is_decided)| is_decided || takes_highest)?;
        Some(Parent {
            id,
            is_decided,
            is_certified: granted.is_certified(id, cx),
            found: self.judge(id, cx)?,
        })
    }

    /// What the call finds in a write. It must wait if the clocks disagree about the deadline.
    fn judge(&self, id: Id, cx: &Context) -> Option<Option<Value>> {
        let (kind, value) = (self.kind(cx), cx.write(id).value);
        let Some(Value { deadline, .. }) = value.filter(|_| !kind.is_blind()) else {
            return Some(value);
        };
        let clocks =
            |instant| Clocks { instant, own_error: self.clock_error, answers: &self.round };
        let expired_at = if kind == Kind::Get { self.read_at } else { cx.now };
        let live = clocks(cx.now).are_before(deadline, cx).then_some(value);
        let expired = clocks(expired_at).have_reached(deadline, cx).then_some(None);
        // A deadline that passes during the call allows either answer, so half of the calls prefer each.
        if self.call.is_multiple_of(2) { live.or(expired) } else { expired.or(live) }
    }

    /// A blind write that was decided after this put began, and outranks all of the put's attempts.
    fn absorber(&self, cx: &Context) -> Option<Id> {
        let bound = |it: &Answer| {
            if cx.is(AbsorbIgnoresHorizon) { cx.ballot(it.top) } else { it.bound(cx) }
        };
        self.whole_call.candidates(cx).into_iter().find(|&id| {
            (cx.write(id).is_blind || cx.is(AbsorbByUpdate))
                && (self.outranks_attempts(id, cx) || cx.is(AbsorbBelowOwn))
                && self.whole_call.has_quorum(cx, |it| bound(it) < cx.ballot(id))
                && self.whole_call.is_certified(id, cx)
        })
    }

    fn outranks_attempts(&self, id: Id, cx: &Context) -> bool {
        self.attempts.iter().all(|attempt| cx.ballot(attempt.id) < cx.ballot(id))
    }

    fn build_on(&mut self, parent: Parent, cx: &mut Context) {
        let (kind, found) = (self.kind(cx), parent.found);
        // An expired parent is deleted before the call answers.
        let is_unexpired = !parent.has_expired(cx);
        let is_final = (parent.is_decided || cx.is(CompareFailsOnUndecided))
            && is_unexpired
            && (self.outranks_attempts(parent.id, cx) || cx.is(NotAppliedBelowOwn));
        let skips = cx.is(RetryWithoutTrail) || cx.is(PutRetriesWithoutTrail) && kind.is_blind();
        let attempts = if skips { &[] } else { &self.attempts[..] };
        let (outcome, is_final) = match lineage(parent.id, attempts, &self.headers, &self.round, cx)
        {
            Lineage::Unclear => return,
            Lineage::Includes(attempt) => (Outcome::Saved(attempt.found), parent.is_certified),
            Lineage::Excludes if kind == Kind::Settle => (Outcome::Saved(found), false),
            Lineage::Excludes if kind == Kind::UpdateOnce && self.was_preempted => {
                (Outcome::NotApplied, is_final)
            }
            Lineage::Excludes if kind.effect(self.call, found).is_none() => {
                (Outcome::Read(found), is_final)
            }
            Lineage::Excludes => return self.apply(Some(parent), cx),
        };
        if is_final {
            return self.end_on(parent.id, outcome, cx);
        }
        let Write { origin, value, discard_time, .. } = *cx.write(parent.id);
        let origin = if cx.is(IdentityChangesOrigin) { self.ballot } else { origin };
        let identity = Write { origin, value, discard_time, ..Write::default() };
        let content = if is_unexpired {
            identity
        } else {
            Write { is_blind: cx.is(HousekeepingIsBlind), ..self.encrypt(None, cx) }
        };
        let id = self.sign(Some(parent), content, cx);
        self.enter(Phase::Accept(id, outcome), cx);
    }

    fn apply(&mut self, parent: Option<Parent>, cx: &mut Context) {
        let (kind, found) = (self.kind(cx), parent.and_then(|it| it.found));
        let value = kind.effect(self.call, found).expect("the call writes");
        let content = Write { is_blind: kind.is_blind(), ..self.encrypt(value, cx) };
        let id = self.sign(parent, content, cx);
        if cx.is(OnlyLastAttempt) {
            self.attempts.clear();
        }
        self.attempts.push(Attempt { id, found });
        self.enter(Phase::Accept(id, Outcome::Saved(found)), cx);
    }

    fn encrypt(&self, value: Option<Value>, cx: &Context) -> Write {
        Write {
            origin: self.ballot,
            value,
            discard_time: cx.discard_time(value, self.clock_error),
            ..Write::default()
        }
    }

    fn sign(&mut self, parent: Option<Parent>, content: Write, cx: &mut Context) -> Id {
        self.may_leave &= cx.is(LeavesAfterSigning);
        let mut trail = Vec::from_iter(parent.map(|it| it.id));
        if let Some(Parent { id, is_decided: false, .. }) = parent {
            trail.extend(&cx.write(id).trail);
            trail.truncate(if cx.is(ParentOnly) { 1 } else { LONGEST_TRAIL });
        }
        let id =
            cx.signed.sign(Write { ballot: self.ballot, trail, call: Some(self.call), ..content });
        trace!(cx, "client {} signs {id}: {:?}", self.number, cx.write(id));
        id
    }

    /// The round has taken too long.
    pub fn time_out(&mut self, cx: &mut Context) {
        match self.phase {
            Phase::Idle => {}
            Phase::Read => {
                self.read_at = cx.now;
                self.enter(Phase::Read, cx);
            }
            Phase::Trace(_) if self.round.has_quorum(cx, |_| true) => {
                self.end(Outcome::Unknown, cx)
            }
            // A put needs promises, but no parent. So any key can be overwritten.
            Phase::Prepare
                if self.kind(cx).is_blind()
                    && self.attempts.is_empty()
                    && self.round.has_quorum(cx, |it| it.is_granted) =>
            {
                self.apply(None, cx)
            }
            _ => self.prepare(cx),
        }
    }

    pub fn change_group(&mut self, group: usize) {
        self.group = group;
        (self.round, self.whole_call, self.handed_back) = Default::default();
    }

    /// The client crashes, or reaches its deadline.
    pub fn give_up(&mut self, cx: &mut Context) {
        if !self.is_idle() {
            (self.kept, self.was_preempted) = (None, false);
            self.end(
                if self.attempts.is_empty() { Outcome::NotApplied } else { Outcome::Unknown },
                cx,
            );
        }
    }

    /// Ends on the strength of a decided write, whose votes are the certificate of a call that is saved.
    fn end_on(&mut self, id: Id, outcome: Outcome, cx: &mut Context) {
        if let Outcome::Saved(_) | Outcome::Absorbed = outcome {
            let honest =
                |group| Vote::signers(cx.signed.votes[id].iter().filter(|it| it.group == group));
            cx.history.lacks_certificate |= honest(0).max(honest(1)) <= cx.f;
        }
        self.end(outcome, cx);
    }

    fn end(&mut self, outcome: Outcome, cx: &mut Context) {
        self.leave(cx);
        trace!(cx, "client {} ends call {}: {outcome:?}", self.number, self.call);
        if self.was_preempted {
            cx.count(if outcome == Outcome::Unknown {
                "preempted calls: unknown"
            } else {
                "preempted calls: known"
            });
        }
        if let Outcome::Read(found) | Outcome::Saved(found) = outcome {
            self.last_found = self.kind(cx).effect(self.call, found).unwrap_or(found);
        }
        let now = cx.instant();
        cx.history.end(self.call, outcome, now);
        self.phase = Phase::Idle;
    }
}
