//! How a replica endorses a watermark, learns a horizon, and drops a key that was deleted or has expired.

use crate::context::Context;
use crate::replica::{Disk, Replica, Status};
use crate::signed::{ABSENT, Ballot, Endorsement, Horizon};
use crate::tally::{Claim, Move};
use crate::variant::Variant::*;

impl Replica {
    pub fn note_watermark(&mut self, member: usize, incarnation: u8, watermark: Ballot) {
        self.claimed[member] = self.claimed[member].max((incarnation, watermark));
    }

    /// The watermark that every peer has claimed in its present incarnation.
    fn claimed_by_all(&self, cx: &Context) -> Ballot {
        let claimed = |peer: usize| {
            let (incarnation, watermark) = self.claimed[peer];
            if incarnation >= self.disk.known[peer] || cx.is(ClaimsOutliveDisk) {
                watermark
            } else {
                Ballot::ZERO
            }
        };
        (0..cx.members()).filter(|&it| it != self.member).map(claimed).min().unwrap_or_default()
    }

    pub fn endorse(&mut self, cx: &Context) -> Option<Endorsement> {
        let is_suspended = self.disk.map != Move::NotBegun && !cx.is(EndorseWhileMoving)
            || cx.is_overridden && !cx.is(EndorseAfterOverride)
            || self.disk.watermark < cx.restored_at;
        if self.status != Status::Voting || is_suspended {
            return None;
        }
        let watermark = self.disk.watermark.min(match cx.variant {
            EndorseAlone => self.disk.watermark,
            NeverHurries => self.claimed_by_all(cx),
            _ => self.claimed_by_all(cx).max(cx.hurried),
        });
        self.disk.endorsed = self.disk.endorsed.max(watermark);
        Some(Endorsement { watermark, clock: self.clock(cx), known: self.disk.known })
    }

    /// A restore may have erased the watermarks behind an older horizon, so that is void.
    pub fn learn_horizon(&mut self, horizon: Horizon, cx: &Context) {
        if horizon.ballot >= cx.restored_at || cx.is(RestoreLearnsOldHorizons) {
            self.disk.horizon.raise(horizon);
            self.seal_at(horizon.ballot);
        }
    }

    pub fn drop_if_dead(&mut self, cx: &mut Context) {
        let Disk { top, watermark, horizon, .. } = self.disk;
        let time = if cx.is(DiscardByOwnClock) { self.clock(cx) } else { horizon.time };
        let limit = match cx.variant {
            DropAtWatermark => watermark,
            DropAboveWatermark => horizon.ballot,
            _ => watermark.min(horizon.ballot),
        };
        if cx.ballot(top) < limit && cx.write(top).discard_time.is_some_and(|it| it <= time) {
            cx.count(if cx.write(top).value.is_some() {
                "expired values dropped"
            } else {
                "tombstones dropped"
            });
            cx.history.highest_dropped = cx.history.highest_dropped.max(Some(cx.ballot(top)));
            (self.disk.top, self.disk.claim, self.marked) = (ABSENT, Claim::Accepted, None);
        }
    }
}
