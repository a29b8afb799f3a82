//! A client or gateway that applies all of its waiting calls in one write.

use super::context::{Context, Event};
use super::message::{Ballot, Members, Reply, Request, Verdict};
use super::scenario::{CEILING_LEAD, HEADERS_KEPT, LEASE, Load, TurnRule};
use crate::agenda::Time;
use crate::network::{FAULTS, MEMBERS, QUORUM};

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Idle,
    /// Its last write was chosen and nobody was waiting, so it may take the next step.
    Keeping,
    Preparing,
    Accepting,
    BackingOff,
}

/// The answers about one ballot.
#[derive(Default)]
struct Answers {
    bounds: [Option<Ballot>; MEMBERS],
    promised_tops: [Option<Ballot>; MEMBERS],
    tails: [Ballot; MEMBERS],
    heard: Members,
    accepted: Members,
    refused: Members,
    lapsed: Members,
    is_in_grace: bool,
}

/// A signed write whose fate is open.
struct Attempt {
    ballot: Ballot,
    signed_at: Time,
    /// It gives so many of the oldest calls their effect.
    calls: usize,
}

#[derive(Default)]
pub struct Writer {
    client: usize,
    /// How far its ballots run ahead of true time.
    lead: Time,
    phase: Phase,
    ballot: Ballot,
    answers: Answers,
    /// When each waiting call began.
    calls: Vec<Time>,
    calls_at_prepare: usize,
    attempts: Vec<Attempt>,
    failures: u32,
    alarm: u64,
}

impl Answers {
    /// Some honest member has seen this ballot or a higher one.
    fn believed_tail(&self) -> Ballot {
        *self.tails.clone().select_nth_unstable(MEMBERS - 1 - FAULTS).1
    }

    /// It waits for 2f+1 answers, or else quick liars would choose the tail.
    fn is_lost(&self) -> bool {
        self.refused.count() > FAULTS && self.heard.count() >= QUORUM
    }

    fn ceiling(&self) -> Time {
        self.tails.iter().map(|it| it.counter).fold(0, Time::max) + CEILING_LEAD
    }

    fn promises(&self) -> usize {
        self.promised_tops.iter().flatten().count()
    }
}

impl Writer {
    pub fn new(client: usize, lead: Time) -> Self {
        Self { client, lead, ..Self::default() }
    }

    pub fn waiting_calls(&self) -> &[Time] {
        &self.calls
    }

    pub fn call(&mut self, cx: &mut Context) {
        self.calls.push(cx.agenda.now);
        self.begin(cx);
    }

    pub fn hear(&mut self, member: usize, reply: Reply, cx: &mut Context) {
        match reply {
            Reply::Pushed(decided) => self.learn(decided, cx),
            Reply::About { ballot, verdict, tail } if ballot == self.ballot => {
                self.answers.tails[member] = tail;
                self.answers.heard.add(member);
                match self.phase {
                    Phase::Preparing => self.hear_of_prepare(member, verdict, cx),
                    Phase::Accepting => self.hear_of_accept(member, verdict, cx),
                    _ => {}
                }
            }
            _ => {}
        }
    }

    pub fn wake(&mut self, alarm: u64, cx: &mut Context) {
        match self.phase {
            _ if alarm != self.alarm => {}
            Phase::BackingOff => self.prepare(cx),
            Phase::Preparing => self.retry(cx),
            Phase::Accepting => self.retry_above_ceiling(cx),
            Phase::Idle | Phase::Keeping => {}
        }
    }

    fn begin(&mut self, cx: &mut Context) {
        match self.phase {
            _ if self.calls.is_empty() => {}
            Phase::Idle => self.prepare(cx),
            Phase::Keeping => {
                let parent = self.ballot;
                (self.ballot.step, self.answers) = (parent.step + 1, Answers::default());
                self.propose(parent, cx);
            }
            _ => {}
        }
    }

    fn prepare(&mut self, cx: &mut Context) {
        if cx.scenario.turns >= TurnRule::PassTail {
            self.pass(self.answers.believed_tail().counter, cx);
        }
        self.pass(self.ballot.counter, cx);
        self.ballot = Ballot { counter: cx.agenda.now + self.lead, writer: self.client, step: 0 };
        (self.answers, self.calls_at_prepare) = (Answers::default(), self.calls.len());
        self.enter(Phase::Preparing);
        cx.ask_all(self.client, Request::Prepare(self.ballot));
    }

    fn hear_of_prepare(&mut self, member: usize, verdict: Verdict, cx: &mut Context) {
        let answers = &mut self.answers;
        match verdict {
            Verdict::Queued { top } => answers.bounds[member] = Some(top),
            Verdict::Promised { top } => answers.promised_tops[member] = Some(top),
            Verdict::Recalled => {
                answers.promised_tops[member] = None;
                cx.ask(self.client, member, Request::HandBack(self.ballot));
            }
            Verdict::Lapsed => {
                answers.lapsed.add(member);
                cx.ask(self.client, member, Request::Prepare(self.ballot));
            }
            Verdict::Refused => answers.refused.add(member),
            Verdict::Accepted => {}
        }
        let is_doubted = answers.refused.count() > 0;
        let needs_grace = cx.scenario.turns < TurnRule::HandBack && !answers.is_in_grace;
        if answers.promises() >= QUORUM {
            let parent = answers.promised_tops.into_iter().flatten().max().unwrap_or_default();
            self.propose(parent, cx);
        } else if is_doubted && answers.lapsed.count() > FAULTS {
            self.retry_above_ceiling(cx);
        } else if answers.is_lost() {
            self.retry(cx);
        } else if is_doubted && needs_grace && answers.promises() > FAULTS {
            answers.is_in_grace = true;
            self.set_alarm(2 * cx.scenario.network.round_trip, cx);
        }
    }

    fn propose(&mut self, parent: Ballot, cx: &mut Context) {
        let applied = self.trace(parent, cx);
        cx.ledger.sign(self.ballot, parent, self.calls.len() - applied);
        self.attempts.push(Attempt {
            ballot: self.ballot,
            signed_at: cx.agenda.now,
            calls: self.calls.len(),
        });
        self.enter(Phase::Accepting);
        self.set_alarm(LEASE, cx);
        cx.ask_all(self.client, Request::Accept(self.ballot));
    }

    fn hear_of_accept(&mut self, member: usize, verdict: Verdict, cx: &mut Context) {
        match verdict {
            Verdict::Accepted => self.answers.accepted.add(member),
            Verdict::Refused => self.answers.refused.add(member),
            _ => {}
        }
        if self.answers.accepted.count() >= QUORUM {
            cx.ask_all(self.client, Request::Mark(self.ballot));
            self.enter(if self.answers.believed_tail() > self.ballot {
                Phase::Idle
            } else {
                Phase::Keeping
            });
            self.save(self.attempts.last().map_or(0, |it| it.calls), self.ballot, cx);
        } else if self.answers.is_lost() {
            self.retry(cx);
        }
    }

    /// A decided write above all of its attempts settles them, and may absorb puts.
    fn learn(&mut self, decided: Ballot, cx: &mut Context) {
        if self.attempts.iter().any(|it| it.ballot > decided) {
            return;
        }
        let bounds_below = self.answers.bounds.iter().flatten().filter(|&&it| it < decided).count();
        let absorbs = cx.scenario.is_blind && bounds_below >= QUORUM;
        let saved = self.trace(decided, cx).max(if absorbs { self.calls_at_prepare } else { 0 });
        if self.phase == Phase::Accepting || saved > 0 && saved == self.calls.len() {
            self.leave(cx);
        }
        self.save(saved, decided, cx);
    }

    /// Returns how many calls a write has applied. If the headers are gone, those in doubt end as unknown.
    fn trace(&mut self, write: Ballot, cx: &mut Context) -> usize {
        let (Some(first), Some(last)) = (self.attempts.first(), self.attempts.last()) else {
            return 0;
        };
        if cx.agenda.now - first.signed_at > HEADERS_KEPT {
            cx.ledger.unknown += last.calls;
            self.end(last.calls, cx);
            return 0;
        }
        let mut recent = cx.ledger.lineage(write).take_while(|&it| it >= first.ballot);
        recent
            .find_map(|ballot| self.attempts.iter().find(|it| it.ballot == ballot))
            .map_or(0, |it| it.calls)
    }

    fn save(&mut self, calls: usize, decided: Ballot, cx: &mut Context) {
        cx.ledger.rely_on(decided);
        for began in &self.calls[..calls] {
            cx.ledger.saved.add(cx.agenda.now - began);
            (cx.ledger.last_saved_at, self.failures) = (cx.agenda.now, 0);
        }
        self.end(calls, cx);
        self.begin(cx);
    }

    fn end(&mut self, calls: usize, cx: &mut Context) {
        self.attempts.clear();
        self.calls_at_prepare = self.calls_at_prepare.saturating_sub(calls);
        for _ in self.calls.drain(..calls) {
            if let Load::Steady { pause } = cx.scenario.load {
                cx.agenda.after(cx.rng.exponential(pause), Event::Call { client: self.client });
            }
        }
    }

    fn retry_above_ceiling(&mut self, cx: &mut Context) {
        self.pass(self.answers.ceiling(), cx);
        self.retry(cx);
    }

    fn retry(&mut self, cx: &mut Context) {
        self.leave(cx);
        self.failures += 1;
        if cx.scenario.turns < TurnRule::PassTail || self.failures > 1 {
            self.pass(self.answers.ceiling(), cx);
        }
        if cx.scenario.turns > TurnRule::BackOff {
            return self.prepare(cx);
        }
        self.enter(Phase::BackingOff);
        self.set_alarm(cx.rng.below(cx.scenario.network.round_trip << self.failures.min(8)), cx);
    }

    fn leave(&mut self, cx: &mut Context) {
        if self.phase == Phase::Preparing {
            cx.ask_all(self.client, Request::Leave(self.ballot));
        }
        self.enter(Phase::Idle);
    }

    fn pass(&mut self, counter: Time, cx: &Context) {
        self.lead = self.lead.max((counter + 1).saturating_sub(cx.agenda.now));
    }

    /// Also cancels the alarm.
    fn enter(&mut self, phase: Phase) {
        (self.phase, self.alarm) = (phase, self.alarm + 1);
    }

    fn set_alarm(&self, delay: Time, cx: &mut Context) {
        cx.agenda.after(delay, Event::Alarm { client: self.client, alarm: self.alarm });
    }
}
