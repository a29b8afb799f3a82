//! An honest member's top, its line of prepares, and the marked writes that it owes.

use super::context::{Context, Event};
use super::message::{Ballot, Reply, Request, Verdict};
use super::scenario::{GetRule, LEASE, TurnRule};
use crate::agenda::Time;
use crate::network::FSYNC;
use std::collections::BTreeSet;
use std::mem::take;

#[derive(Default)]
pub struct Replica {
    member: usize,
    /// The highest durable write.
    top: Ballot,
    marked: Ballot,
    /// The highest promise that can't be handed back.
    floor: Ballot,
    tail: Ballot,
    line: BTreeSet<Ballot>,
    /// The promise whose turn it is.
    holder: Option<Ballot>,
    is_recalled: bool,
    turn: u64,
    /// Accepts below the holder's promise, which wait for its turn to end.
    deferred: BTreeSet<Ballot>,
    syncing: usize,
    /// Clients that are owed a marked write at or above a ballot.
    owed: Vec<(usize, Ballot)>,
}

impl Replica {
    pub fn new(member: usize) -> Self {
        Self { member, ..Self::default() }
    }

    pub fn handle(&mut self, client: usize, request: Request, cx: &mut Context) {
        match request {
            Request::Get { round } => self.show(client, round, cx),
            Request::Relay(ballot) if ballot > self.top && ballot >= self.floor => {
                self.accept(ballot, cx)
            }
            Request::Relay(_) => {}
            Request::Prepare(ballot) => self.enqueue(ballot, cx),
            Request::HandBack(ballot) => self.line.extend(self.holder.take_if(|it| *it == ballot)),
            Request::Leave(ballot) => self.remove(ballot),
            Request::Accept(ballot) => {
                self.accept(ballot, cx);
                if cx.scenario.turns >= TurnRule::PassTail {
                    self.owe(client, ballot, cx);
                }
            }
            Request::Mark(ballot) => self.mark(ballot, cx),
        }
        self.serve(cx);
    }

    pub fn synced(&mut self, ballot: Ballot, cx: &mut Context) {
        (self.top, self.syncing) = (ballot, self.syncing - 1);
        self.tell(ballot, Verdict::Accepted, cx);
        self.serve(cx);
    }

    pub fn lease_ended(&mut self, turn: u64, cx: &mut Context) {
        if let Some(holder) = self.holder.filter(|_| turn == self.turn) {
            self.empty_line(holder, cx);
        }
    }

    pub fn restart(&mut self, ceiling_lead: Time, cx: &mut Context) {
        self.tail.counter += ceiling_lead;
        self.empty_line(self.tail, cx);
    }

    fn empty_line(&mut self, floor: Ballot, cx: &mut Context) {
        self.floor = floor;
        for ballot in self.holder.take().into_iter().chain(take(&mut self.line)) {
            self.tell(ballot, Verdict::Lapsed, cx);
        }
        self.serve(cx);
    }

    fn show(&mut self, client: usize, round: u64, cx: &mut Context) {
        let keeps_marked = matches!(cx.scenario.gets, GetRule::ShowMarked | GetRule::Push);
        let marked = Some(self.marked).filter(|&it| keeps_marked || it == self.top);
        cx.reply(self.member, client, Reply::Shown { round, top: self.top, marked });
        if self.marked < self.top && cx.scenario.gets == GetRule::Push {
            self.owe(client, self.top, cx);
        }
    }

    fn owe(&mut self, client: usize, ballot: Ballot, cx: &mut Context) {
        if ballot <= self.marked {
            cx.reply(self.member, client, Reply::Pushed(self.marked));
        } else {
            self.owed.push((client, ballot));
        }
    }

    fn mark(&mut self, ballot: Ballot, cx: &mut Context) {
        if ballot <= self.marked {
            return;
        }
        self.marked = ballot;
        let puts = self.line.iter().take_while(|_| cx.scenario.is_blind).map(|it| it.writer);
        let owed =
            self.owed.extract_if(.., |(_, least)| *least <= ballot).map(|(client, _)| client);
        for client in BTreeSet::from_iter(owed.chain(puts).filter(|&it| it != ballot.writer)) {
            cx.reply(self.member, client, Reply::Pushed(ballot));
        }
    }

    fn enqueue(&mut self, ballot: Ballot, cx: &mut Context) {
        self.tail = self.tail.max(ballot);
        self.line.insert(ballot);
        if cx.scenario.turns == TurnRule::BackOff {
            self.holder.take_if(|it| *it < ballot);
        }
        self.tell(ballot, Verdict::Queued { top: self.top }, cx);
    }

    fn remove(&mut self, ballot: Ballot) {
        self.line.remove(&ballot);
        self.holder.take_if(|it| *it == ballot);
    }

    /// An accept needs no turn, since its writer has had 2f+1.
    fn accept(&mut self, ballot: Ballot, cx: &mut Context) {
        self.remove(ballot);
        if ballot < self.floor {
            return self.tell(ballot, Verdict::Refused, cx);
        }
        if self.holder > Some(ballot) {
            self.deferred.insert(ballot);
            return;
        }
        (self.floor, self.tail, self.syncing) = (ballot, self.tail.max(ballot), self.syncing + 1);
        if let Some(passed) = self.holder.take() {
            self.tell(passed, Verdict::Refused, cx);
        }
        cx.agenda.after(FSYNC, Event::Synced { member: self.member, ballot });
    }

    fn serve(&mut self, cx: &mut Context) {
        if self.holder.is_none() {
            take(&mut self.deferred).into_iter().for_each(|ballot| self.accept(ballot, cx));
        }
        while let Some(passed) = self.line.first().copied().filter(|&it| it <= self.floor) {
            self.line.remove(&passed);
            self.tell(passed, Verdict::Refused, cx);
        }
        match self.holder {
            Some(holder) => self.recall_if_overtaking(holder, cx),
            None if self.syncing == 0 => self.begin_turn(cx),
            None => {}
        }
    }

    fn recall_if_overtaking(&mut self, holder: Ballot, cx: &mut Context) {
        let is_overtaking =
            !self.deferred.is_empty() || self.line.first().is_some_and(|&it| it < holder);
        if is_overtaking && !self.is_recalled {
            self.is_recalled = true;
            self.tell(holder, Verdict::Recalled, cx);
        }
    }

    fn begin_turn(&mut self, cx: &mut Context) {
        let Some(ballot) = self.line.pop_first() else { return };
        (self.holder, self.is_recalled, self.turn) = (Some(ballot), false, self.turn + 1);
        if cx.scenario.turns < TurnRule::HandBack {
            self.floor = ballot;
        }
        self.tell(ballot, Verdict::Promised { top: self.top }, cx);
        cx.agenda.at(
            cx.idle_at(self.member) + LEASE,
            Event::LeaseEnded { member: self.member, turn: self.turn },
        );
    }

    fn tell(&self, ballot: Ballot, verdict: Verdict, cx: &mut Context) {
        cx.reply(self.member, ballot.writer, Reply::About { ballot, verdict, tail: self.tail });
    }
}
