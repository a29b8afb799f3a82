//! Replies on their way out. Holding one back holds back the rest of its session too, so that a
//! late reply is still a correct one.

use std::collections::BTreeMap;

use foldhash::HashMap;
use quorate_member::{Output, SessionId};
use quorate_protocol::time::Micros;

/// Past this many, the next that is due goes early.
const MAX_HELD: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Outbox {
    ready: Vec<Output>,
    /// By when each is due, then by its turn.
    held: BTreeMap<(Micros, u64), (SessionId, Output)>,
    /// The place in `held` of each session's last.
    last: HashMap<SessionId, (Micros, u64)>,
    turns: u64,
}

impl Outbox {
    /// Sends `output`, which belongs to no session, at the next poll.
    pub fn send(&mut self, output: Output) {
        self.ready.push(output);
    }

    /// Sends `output` after the session's earlier ones, and not before `due`.
    pub fn send_in(&mut self, session: SessionId, due: Option<Micros>, output: Output) {
        let Some(due) = due.max(self.last.get(&session).map(|last| last.0)) else {
            return self.ready.push(output);
        };
        self.turns += 1;
        self.last.insert(session, (due, self.turns));
        self.held.insert((due, self.turns), (session, output));
    }

    pub fn drain(&mut self, now: Micros, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.ready);
        while self.held.len() > MAX_HELD || self.next_due() <= now {
            let Some((place, (session, output))) = self.held.pop_first() else { break };
            if self.last.get(&session) == Some(&place) {
                self.last.remove(&session);
            }
            outputs.push(output);
        }
    }

    pub fn next_due(&self) -> Micros {
        self.held.first_key_value().map_or(Micros::MAX, |(place, _)| place.0)
    }
}
