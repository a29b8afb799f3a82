//! Keeps repair to a share of the time of a replica that serves clients, and to a short slice of each turn.
//!
//! A live request waits for whatever the replica is doing, and may need several turns. So each turn serves clients
//! first, and repair goes in small steps, which the [host's stopwatch](super::Host::stopwatch) times.

use super::ration::Rations;
use super::view::Context;
use quorate_protocol::map::NodeId;
use quorate_protocol::time::{MILLISECOND, Micros};

/// How long after a client's request the replica counts as serving clients.
const LIVE_FOR: Micros = 100 * MILLISECOND;
/// No step begins once a turn has had this much repair, unless the turn has come late.
const SLICE: Micros = 300;
/// Of the time by which a turn is late, repair makes up one part in so many, up to a limit. So a replica that clients
/// keep fully busy still repairs, with that part of its share.
const LATE_PARTS: Micros = 4;
const MOST_MADE_UP: Micros = 8 * MILLISECOND;
/// No step counts for more. The process may have been paused, and repair would then rest several times as long.
const LONGEST_STEP: Micros = 5 * MILLISECOND;
/// How long it waits before it asks the store again for what is being read.
pub(super) const DISK_WAIT: Micros = 200;

pub(super) struct Pace {
    percent: Micros,
    /// The time up to which the share is spent.
    spent: Micros,
    /// The last turn that spent any.
    turn: Micros,
    live_until: Micros,
    /// What it rests beyond its share, in percent of its work. Other processes' clients are then waiting.
    pub(super) rest_percent: u64,
    pub(super) rations: Rations,
}

/// Some work, with the stopwatch's reading at its start. It is not timed if no client can be waiting.
#[must_use]
pub(super) struct Step(Option<Micros>);

impl Step {
    pub(super) fn elapsed(&self, cx: Context) -> Micros {
        self.0.map_or(0, |began| cx.host.stopwatch() - began).min(LONGEST_STEP)
    }

    /// Whether it should leave the rest of its work for another turn.
    pub(super) fn is_long(&self, cx: Context) -> bool {
        self.elapsed(cx) >= SLICE
    }
}

impl Pace {
    pub(super) fn new(percent: u32, least_ration: u64) -> Self {
        let (percent, rations) = (percent.clamp(1, 100).into(), Rations::new(least_ration));
        Self { percent, spent: 0, turn: 0, live_until: 0, rest_percent: 0, rations }
    }

    /// Notes clients' requests, which pay for `credit` more of repair.
    pub(super) fn note_clients(&mut self, now: Micros, credit: Micros) {
        self.spent = self.spent.saturating_sub(self.time_for(credit));
        self.live_until = now + LIVE_FOR;
    }

    fn has_clients(&self, now: Micros) -> bool {
        now < self.live_until
    }

    fn paced_until(&self) -> Micros {
        if self.rest_percent > 0 { Micros::MAX } else { self.live_until }
    }

    /// The time in which the share comes to so much work.
    pub(super) fn time_for(&self, effort: Micros) -> Micros {
        effort * 100 / self.percent + effort * self.rest_percent / 100
    }

    /// When more work may begin.
    pub(super) fn ready(&self) -> Micros {
        self.spent.min(self.paced_until())
    }

    /// When a peer's ration allows more.
    pub(super) fn rationed_until(&self, peer: NodeId) -> Micros {
        self.rations.ready(peer).min(self.live_until)
    }

    /// Takes so many keys from a peer's ration.
    pub(super) fn charge(&mut self, now: Micros, peer: NodeId, keys: u64) {
        if self.has_clients(now) {
            self.rations.spend(now, peer, keys);
        }
    }

    pub(super) fn begin(&self, cx: Context) -> Step {
        Step((cx.now < self.paced_until()).then(|| cx.host.stopwatch()))
    }

    pub(super) fn spend(&mut self, now: Micros, effort: Micros) {
        if now >= self.paced_until() {
            return;
        }
        if std::mem::replace(&mut self.turn, now) != now {
            let made_up = MOST_MADE_UP.min(now.saturating_sub(self.spent) / LATE_PARTS);
            self.spent = self.spent.max(now.saturating_sub(self.time_for(SLICE).max(made_up)));
        }
        self.spent += self.time_for(effort);
    }
}
