//! Writes that one user hands to another, and takes back at any moment, as gateways do.

use std::sync::Arc;

use quorate_protocol::client::{Draft, Errand, Failure, Operation, Success, Token};
use quorate_protocol::credential::Role;
use quorate_protocol::crypto::encode;
use quorate_protocol::time::Micros;

use super::env::{Host, Task};
use super::user::{CALLS, Kind, LastCall, update};
use super::values::{lineage, number};
use super::world::World;
use crate::history::{Action, Entry, Outcome};

/// An agent's function numbers its values from here, apart from the origin's.
const AGENT_CALLS: u64 = CALLS / 2;

/// A write that has been handed on. Only one message about it is ever on its way.
pub struct Lent {
    origin: usize,
    agent: usize,
    /// Tells the agent's process from a later one.
    born: Micros,
    key: usize,
    kind: Kind,
    deadline: Micros,
    agent_call: LastCall,
    /// The last draft that the origin let go ahead.
    allowed: Option<Draft>,
    is_taken_back: bool,
    post: Option<Post>,
}

enum Post {
    ToAgent(Errand),
    /// With what the agent's function had last done.
    ToOrigin(Result<Success, Failure>, Option<Action>),
}

impl World {
    /// Hands a write to another user, in some runs. Returns whether it did.
    pub fn lend(
        &mut self,
        origin: usize,
        token: Token,
        key: usize,
        kind: Kind,
        patience: Micros,
    ) -> bool {
        let share = self.plan.errands;
        if share == 0.0 || !self.nemesis.storming || matches!(kind, Kind::Get | Kind::Carry) {
            return false;
        }
        let anyone = self.env.below(self.users.len());
        let agent = self.env.one_of([0, 0, anyone]);
        let is_able = self.users[agent].credential.grant.body.role == Role::Writer;
        if agent == origin || !is_able || !self.env.chance(share) {
            return false;
        }
        let agent_call = LastCall::default();
        let errand = match kind {
            Kind::Put => Errand::Put(encode(&[token * CALLS][..])),
            _ => Errand::Update(update(token, AGENT_CALLS, kind, Arc::clone(&agent_call))),
        };
        let (born, deadline) = (self.process(Host::User(agent)).born, self.env.now + patience);
        let (allowed, is_taken_back, post) = (None, false, None);
        let lent = Lent {
            origin,
            agent,
            born,
            key,
            kind,
            deadline,
            agent_call,
            allowed,
            is_taken_back,
            post,
        };
        self.lent.insert(token, lent);
        self.post(token, Post::ToAgent(errand));
        let soon = self.env.between(self.plan.weather.latency, self.plan.storm);
        let wait = self.env.one_of([soon, self.plan.storm]);
        self.env.after(wait.min(patience), Task::TakeBack(token));
        self.env.count("errand: handed on");
        true
    }

    fn post(&mut self, token: Token, post: Post) {
        let weather = self.plan.weather;
        let most = if self.env.chance(0.1) { weather.worst } else { weather.latency };
        let delay = self.env.up_to(most);
        self.env.after(delay, Task::Errand(token));
        self.lent.entry(token).and_modify(|lent| lent.post = Some(post));
    }

    /// Takes the result of a user's operation, if that user is its agent.
    pub fn agent_ends(
        &mut self,
        index: usize,
        token: Token,
        result: Result<Success, Failure>,
    ) -> Option<Result<Success, Failure>> {
        let Some(lent) = self.lent.get(&token).filter(|lent| lent.agent == index) else {
            return Some(result);
        };
        let call = *lent.agent_call.lock().expect("a run has one thread");
        self.post(token, Post::ToOrigin(result, call));
        None
    }

    /// Delivers the message about an errand.
    pub fn run_errand(&mut self, token: Token) {
        let Some(lent) = self.lent.get_mut(&token) else { return };
        let Lent { origin, agent, born, .. } = *lent;
        match lent.post.take() {
            Some(Post::ToAgent(errand)) if self.process(Host::User(agent)).born == born => {
                self.begin_part(agent, token, Operation::Errand(Box::new(errand)));
            }
            Some(Post::ToOrigin(result, call)) => self.hear_agent(origin, token, result, call),
            _ => {}
        }
    }

    fn hear_agent(
        &mut self,
        origin: usize,
        token: Token,
        result: Result<Success, Failure>,
        call: Option<Action>,
    ) {
        let Some(lent) = self.lent.get_mut(&token).filter(|lent| !lent.is_taken_back) else {
            return;
        };
        let Some(running) = self.users[origin].running.get(&token) else { return };
        let mut last_call = running.last_call.lock().expect("a run has one thread");
        match result {
            Ok(Success { draft: Some(draft), .. }) => {
                (lent.allowed, *last_call) = (Some(*draft.clone()), call);
                drop(last_call);
                self.post(token, Post::ToAgent(Errand::Proceed(*draft)));
                if self.env.chance(0.3) {
                    let wait = self.env.up_to(8 * self.plan.weather.latency);
                    self.env.after(wait, Task::TakeBack(token));
                }
            }
            Ok(success) => {
                (lent.is_taken_back, *last_call) = (true, call);
                drop(last_call);
                self.env.count("errand: done by its agent");
                self.finish(origin, token, Ok(success));
            }
            Err(failure) => {
                drop(last_call);
                lent.allowed.take_if(|_| !failure.outcome_unknown);
                self.take_back(token);
            }
        }
    }

    /// The origin gives up on its agent, which is not told.
    pub fn take_back(&mut self, token: Token) {
        let Some(lent) = self.lent.get_mut(&token) else { return };
        let Some(running) = self.users[lent.origin].running.get(&token) else { return };
        if std::mem::replace(&mut lent.is_taken_back, true) {
            return;
        }
        let (origin, entry) = (lent.origin, running.entry);
        let function = update(token, 0, lent.kind, Arc::clone(&running.last_call));
        let finish = |errand| Operation::Errand(Box::new(errand));
        let (operation, name) = match (lent.kind, lent.allowed.take()) {
            (Kind::Put, None) => {
                (Operation::Put(encode(&[token * CALLS][..])), "errand: put begun anew")
            }
            (Kind::Put, Some(draft)) => {
                (finish(Errand::FinishPut(draft)), "errand: put taken over")
            }
            (_, None) => (Operation::Update(function), "errand: update begun anew"),
            (_, Some(draft)) => {
                // No value is written twice here, so the filler goes down as an update of its own.
                let (read, wrote) = (number(draft.before()), (token + 1) * CALLS - 1);
                let (action, end) =
                    (Action::Update { read, wrote: Some(wrote) }, self.oracle.tick());
                self.oracle.history.push(Entry { action, end, outcome: Outcome::Unknown, ..entry });
                let mut values = draft.before().map(lineage).unwrap_or_default();
                values.push(wrote);
                let errand = Errand::FinishUpdate { draft, function, unchanged: encode(&values) };
                (finish(errand), "errand: update taken over")
            }
        };
        self.env.count(name);
        self.env.trace(Host::User(origin), format_args!("takes back {token}: {name}"));
        self.begin_part(origin, token, operation);
    }

    fn begin_part(&mut self, index: usize, token: Token, operation: Operation) {
        let (host, lent) = (Host::User(index), &self.lent[&token]);
        let (id, patience) = (self.keys[lent.key].id, lent.deadline.saturating_sub(self.env.now));
        let now = self.clock(host);
        if let Some(client) = &mut self.users[index].client {
            client.submit(now, token, id, operation, now.steady + patience);
            self.poll_soon(host);
        }
    }
}
