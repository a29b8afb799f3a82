//! When a replica gives up a request to a peer, or a whole session. A merge may need a peer that has lied, so no
//! message that was false or missing may keep the replica from asking that peer again.

use super::follower::RETRY;
use super::peers::Follower;
use crate::{Output, Replica};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::RequestId;

/// The least that it waits for an answer, the least for one to passes that are not merging, and the most.
const MIN_TIMEOUT: Micros = SECOND;
const VOTER_TIMEOUT: Micros = 10 * SECOND;
const MAX_TIMEOUT: Micros = 120 * SECOND;

fn timeout(doublings: u32) -> Micros {
    MAX_TIMEOUT.min(MIN_TIMEOUT << doublings.min(8))
}

impl Follower {
    /// Only a slow peer needs more patience. One that drops requests would be out of reach for ever longer.
    pub(super) fn note_answer(&mut self, request: &RequestId) {
        if self.given_up.contains(request) {
            (self.late_answers, self.given_up) = (self.late_answers + 1, 0..0);
        }
    }
}

impl<S: Storage> Replica<S> {
    pub(super) fn review_timeouts(&mut self) {
        for peer in Vec::from_iter(self.peers.each.keys().copied()) {
            self.with_follower(peer, |replica, follower| {
                replica.give_up_requests(follower);
                replica.give_up_session(follower);
            });
        }
    }

    fn give_up_requests(&mut self, follower: &mut Follower) {
        let (now, patience) = (self.now.steady, timeout(follower.late_answers));
        let is_late = |asked: Option<(RequestId, Micros)>, patience: Micros| {
            asked.is_some_and(|(_, sent)| sent.max(follower.receiving_at) + patience <= now)
        };
        let is_ignored = is_late(follower.asked, patience);
        let is_stalled = self.sets.each.iter().any(|set| {
            let asked = set.asked(follower.peer);
            is_late(asked, patience) && (is_late(asked, VOTER_TIMEOUT) || set.passes.is_merging())
        });
        if is_ignored || is_stalled {
            let of_passes = self.sets.each.iter().filter_map(|set| set.asked(follower.peer));
            let late =
                of_passes.filter(|_| is_stalled).chain(follower.asked.filter(|_| is_ignored));
            let first = late.map(|it| it.0).chain(follower.given_up.clone().take(1)).min();
            follower.given_up = first.expect("a request is late")..self.peers.tick();
        }
        if is_ignored {
            follower.abandon(0);
        }
        if is_stalled {
            follower.resumes_at = Some(now + RETRY);
        }
    }

    /// A peer shows its standing only when that changes, and as a session begins. So it takes a new session to
    /// replace one that is of no use.
    fn give_up_session(&mut self, follower: &mut Follower) {
        let now = self.now.steady;
        if self.has_usable_standing(follower) {
            (follower.useless_since, follower.useless_sessions) = (None, 0);
        } else if follower.connected
            && *follower.useless_since.get_or_insert(now) + timeout(follower.useless_sessions)
                <= now
        {
            follower.useless_sessions += 1;
            follower.disconnect();
            self.sessions.outputs.push(Output::Disconnect(follower.peer));
            self.sessions.outputs.push(Output::Connect(follower.peer, follower.node.clone()));
        }
    }
}
