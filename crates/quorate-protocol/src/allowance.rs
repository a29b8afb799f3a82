//! Bounds the signature checks that one session can cause unasked.

use crate::map::Map;
use crate::time::{Micros, SECOND};

/// A replica can sign incarnations, and forge anything, as fast as it likes. Each takes its
/// receiver a signature check.
#[derive(Default)]
pub struct Allowance {
    /// The time up to which it is spent. It may be a second ahead.
    spent: Micros,
    forged_until: Micros,
}

impl Allowance {
    /// Pays for taking in one standing or incarnation, unless too many have come lately. An honest
    /// replica passes on at most 20 fences a second from each liar, which is well within this.
    pub fn take(&mut self, now: Micros, map: &Map) -> bool {
        let has_room = self.has_room(now);
        if has_room {
            self.spent = self.spent.max(now) + SECOND / (8 * map.most_mates() as Micros);
        }
        has_room
    }

    /// Whether anything is left at `now`.
    pub fn has_room(&self, now: Micros) -> bool {
        self.spent < now + SECOND
    }

    /// Notes a forged map, credential or rotation.
    pub fn forged(&mut self, now: Micros) {
        self.forged_until = now + SECOND;
    }

    /// Whether messages of those kinds should go unread.
    pub fn is_forging(&self, now: Micros) -> bool {
        now < self.forged_until
    }
}
