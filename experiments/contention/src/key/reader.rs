//! A read-only client, which makes one get after another.

use super::context::{Context, Event};
use super::message::{Ballot, Members, Reply, Request};
use super::scenario::GetRule;
use crate::agenda::Time;
use crate::network::{MEMBERS, QUORUM};
use std::collections::BTreeMap;

#[derive(Default)]
struct Get {
    began: Time,
    first_round: u64,
    /// What had been saved or read when it began.
    least: Ballot,
    bounds: [Option<Ballot>; MEMBERS],
    holders: BTreeMap<Ballot, Members>,
    decided: Option<Ballot>,
}

pub struct Reader {
    client: usize,
    round: u64,
    answers_in_round: usize,
    get: Option<Get>,
}

impl Reader {
    pub fn new(client: usize) -> Self {
        Self { client, round: 0, answers_in_round: 0, get: None }
    }

    pub fn waiting_since(&self) -> Option<Time> {
        self.get.as_ref().map(|get| get.began)
    }

    pub fn call(&mut self, cx: &mut Context) {
        self.ask(cx);
        let (began, least) = (cx.agenda.now, cx.ledger.newest);
        self.get = Some(Get { began, first_round: self.round, least, ..Get::default() });
    }

    pub fn hear(&mut self, member: usize, reply: Reply, cx: &mut Context) {
        let Some(get) = &mut self.get else { return };
        get.note(member, reply);
        self.answers_in_round +=
            usize::from(matches!(reply, Reply::Shown { round, .. } if round == self.round));
        if let Some(result) = get.result() {
            assert!(result >= get.least, "a get never goes backward");
            cx.ledger.rely_on(result);
            cx.ledger.gets.add(cx.agenda.now - get.began);
            self.get = None;
            let pause = cx.rng.exponential(cx.scenario.network.round_trip);
            cx.agenda.after(pause, Event::Call { client: self.client });
        } else if self.answers_in_round == QUORUM && cx.scenario.gets != GetRule::Push {
            if let (GetRule::Relay, Some(&highest)) =
                (cx.scenario.gets, get.holders.keys().next_back())
            {
                cx.ask_all(self.client, Request::Relay(highest));
            }
            self.ask(cx);
        }
    }

    fn ask(&mut self, cx: &mut Context) {
        (self.round, self.answers_in_round) = (self.round + 1, 0);
        cx.ask_all(self.client, Request::Get { round: self.round });
    }
}

impl Get {
    fn note(&mut self, member: usize, reply: Reply) {
        match reply {
            Reply::Shown { round, top, marked } if round >= self.first_round => {
                self.bounds[member].get_or_insert(top);
                let holders = self.holders.entry(top).or_default();
                holders.add(member);
                self.decided =
                    self.decided.max(marked).max((holders.count() >= QUORUM).then_some(top));
            }
            Reply::Pushed(marked) => self.decided = self.decided.max(Some(marked)),
            _ => {}
        }
    }

    /// The highest decided write, if it is current.
    fn result(&self) -> Option<Ballot> {
        self.decided.filter(|decided| {
            self.bounds.iter().flatten().filter(|&it| it <= decided).count() >= QUORUM
        })
    }
}
