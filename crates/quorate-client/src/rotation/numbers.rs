//! The number of a new generation, which gives its data key and its rank.
//!
//! A restore can erase every copy of a count, so the number is the Unix time by the replicas' clocks.

use std::time::Duration;

use quorate_protocol::crypto::PublicKey;
use quorate_protocol::rotation::Decree;
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::wire::{Reply, Request};

use super::{RotationError, Rotator};

/// The time nearest to `own` that f+1 of a quorum's `clocks` have reached, and f+1 have not passed.
/// If the whole group has answered, f liars and one wrong clock leave it right.
fn agreed_time(own: Micros, mut clocks: Vec<Micros>, faults: usize) -> Micros {
    clocks.sort_unstable();
    own.clamp(clocks[faults], clocks[clocks.len() - 1 - faults])
}

impl Rotator {
    /// The time by the replicas of one group.
    fn replicas_time(&self) -> Result<Micros, RotationError> {
        let mut admin = self.admin()?;
        let asking = |request| vec![Request::Clock { request }];
        let answers =
            admin.ask_quorums(asking, self.options.timeout, |_, _, reply| match reply {
                Reply::Clock { time, .. } => Some(time),
                _ => None,
            })?;
        let map = admin.map();
        let members = map.layout.members(map.layout.slots[0]).iter();
        let clocks = members.filter_map(|node| answers.get(node).copied()).collect();
        Ok(agreed_time(Now::read().wall, clocks, map.faults()))
    }

    /// Signs the decree that begins a generation after `last`, which only the owner and `keep` can
    /// read and write. It has a data key of its own, and outranks every earlier rotation, even one
    /// that a restore has erased.
    pub fn begin(
        &self,
        last: Option<&Decree>,
        keep: &[PublicKey],
    ) -> Result<Decree, RotationError> {
        let now = self.replicas_time()?;
        // No later rotation may read the same second.
        std::thread::sleep(Duration::from_micros(SECOND - now % SECOND));
        // A time past 2106 is wrong, and would leave no number for the next rotation.
        Ok(self.owner.begin(last, keep, u32::try_from(now / SECOND).unwrap_or(0))?)
    }
}

#[test]
fn a_liar_and_one_wrong_clock_do_not_move_the_time() {
    assert_eq!(agreed_time(100, vec![900, 100, 900, 100], 1), 100);
    assert_eq!(agreed_time(100, vec![0, 100, 0, 100], 1), 100);
    assert_eq!(agreed_time(900, vec![900, 100, 100, 100], 1), 100);
}
