//! The number of a new generation, which gives its data key and its rank.
//!
//! A restore can erase every copy of a count, so the number is the Unix time by the replicas' clocks.

use std::time::Duration;

use quorate_protocol::crypto::PublicKey;
use quorate_protocol::rotation::Decree;
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::wire::{Refusal, Reply, Request};

use super::{RotationError, Rotator};
use crate::{Cause, Error, Obstacle, Reason};

fn is_from_older_servers(error: &Error) -> bool {
    let older = Obstacle::Refused(Refusal::Unsupported);
    matches!(error.reason(), Reason::Protocol(Cause::Unavailable { obstacles, .. })
        if obstacles.iter().any(|(_, obstacle)| *obstacle == older))
}

/// The time nearest to `own` that f+1 of a quorum's `clocks` have reached, and f+1 have not passed.
/// If the whole group has answered, f liars and one wrong clock leave it right.
fn agreed_time(own: Micros, mut clocks: Vec<Micros>, faults: usize) -> Micros {
    clocks.sort_unstable();
    own.clamp(clocks[faults], clocks[clocks.len() - 1 - faults])
}

/// What the owner learns if release 0.2.0 does not stand in its way.
pub(super) struct Upgraded {
    /// The replicas' time.
    now: Micros,
    /// Whether every server has answered, so that none runs that release.
    is_everywhere: bool,
}

impl Rotator {
    /// Gives `None` if release 0.2.0 runs on too many replicas, or for one of `keep`.
    pub(super) fn ask_for_releases(
        &self,
        keep: &[PublicKey],
    ) -> Result<Option<Upgraded>, RotationError> {
        let mut admin = self.admin()?;
        let asking = |request| vec![Request::Outdated { request, keys: keep.to_vec() }];
        let answers = admin.ask_quorums(asking, self.options.timeout, |_, _, reply| match reply {
            Reply::Outdated { is_open, clock, .. } => Some((is_open, clock)),
            _ => None,
        });
        let answers = match answers {
            Err(error) if is_from_older_servers(&error) => return Ok(None),
            answers => answers?,
        };
        let map = admin.map();
        let is_in_use = map.layout.slots.iter().any(|&group| {
            let members = map.layout.members(group).iter();
            members.filter(|node| matches!(answers.get(node), Some((true, _)))).count()
                > map.faults()
        });
        let members = map.layout.members(map.layout.slots[0]).iter();
        let clocks = members.filter_map(|node| Some(answers.get(node)?.1)).collect();
        let now = agreed_time(Now::read().wall, clocks, map.faults());
        let is_everywhere = map.nodes.keys().all(|node| answers.contains_key(node));
        Ok((!is_in_use).then_some(Upgraded { now, is_everywhere }))
    }

    /// Signs the decree that begins a generation after `last`, which only the owner and `keep` can
    /// read and write. It has a data key of its own, and outranks every earlier rotation, even one
    /// that a restore has erased.
    ///
    /// Programs of release 0.2.0 are refused until such a rotation is complete. While that release is
    /// in use, this therefore gives the number after `last`, as [`Owner::begin_rotation`] does.
    ///
    /// [`Owner::begin_rotation`]: crate::keys::Owner::begin_rotation
    pub fn begin(
        &self,
        last: Option<&Decree>,
        keep: &[PublicKey],
    ) -> Result<Decree, RotationError> {
        let least = self.ask_for_releases(keep)?.and_then(|Upgraded { now, is_everywhere }| {
            // No later rotation may read the same second.
            std::thread::sleep(Duration::from_micros(SECOND - now % SECOND));
            let was_everywhere = last.is_some_and(|last| last.extension().are_servers_upgraded);
            Some((u32::try_from(now / SECOND).ok()?, is_everywhere || was_everywhere))
        });
        // Naming the previous generation takes one of the decree's entries, and all may be in use.
        let skipping = least.and_then(|least| self.owner.begin(last, keep, least).ok());
        Ok(skipping.map_or_else(|| self.owner.begin_rotation(last, keep), Ok)?)
    }
}

#[test]
fn a_liar_and_one_wrong_clock_do_not_move_the_time() {
    assert_eq!(agreed_time(100, vec![900, 100, 900, 100], 1), 100);
    assert_eq!(agreed_time(100, vec![0, 100, 0, 100], 1), 100);
    assert_eq!(agreed_time(900, vec![900, 100, 100, 100], 1), 100);
}
