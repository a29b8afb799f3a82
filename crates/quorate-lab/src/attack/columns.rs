//! Lies in the shape of the answer to a lookup.

use quorate_protocol::record::Fingerprint;
use quorate_protocol::wire::{Cell, Found, Reply};
use rand::RngExt;

use super::catalog::{Attack, Lie};
use super::scene::Scene;

/// Gives a column that is short, long, permuted or wrong in one place, or values and states under other keys.
pub struct BadColumns;

impl Attack for BadColumns {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let Reply::Found { request, found } = honest else { return None };
        let mut found = found.clone();
        let Found { fingerprints, cells, open, .. } = &mut *found;
        let at = scene.props.rng.random_range(0..fingerprints.len().max(1));
        match scene.pick(&[0, 1, 2, 3, 4, 5, 6]) {
            0 => fingerprints.truncate(at),
            1 => fingerprints.insert(at, Fingerprint::ABSENT),
            2 => fingerprints.rotate_left(at),
            3 => fingerprints.get_mut(at)?.0[0] ^= 1,
            4 => cells.iter_mut().for_each(|cell| cell.0 += 1),
            5 => open.iter_mut().for_each(|top| top.number += 1),
            _ => cells.reverse(),
        }
        Some(Lie::instead(Reply::Found { request: *request, found }))
    }
}

/// Answers a lookup at once, says that its values are on the disk, and never sends them.
pub struct StalledValues;

impl Attack for StalledValues {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        let Reply::Found { request, found } = honest else {
            return matches!(honest, Reply::Deferred { .. }).then_some(Lie::Withhold);
        };
        let mut found = found.clone();
        found.cells.iter_mut().for_each(|cell| cell.1 = Cell::Deferred);
        Some(Lie::instead(Reply::Found { request: *request, found }))
    }
}
