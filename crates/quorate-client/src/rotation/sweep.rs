//! Completing a rotation, and ending the proposals to carry a key that clients have left open.
//!
//! The complete decree names a [sweep](Sweep), and replicas accept no further carry but that sweep's.
//! It goes through the keys again, and saves each for which a carry may have been chosen. A last decree
//! then lets proposers ignore all the others.

use quorate_protocol::composite::Purpose;
use quorate_protocol::rotation::{Decree, Mandate, Sweep};
use rand::RngExt;

use super::checkpoints::bear;
use super::{Carry, RotationError, Rotator};
use crate::keys::system_rng;
use crate::{Scan, ScanPosition};

impl Rotator {
    /// Signs that every key has been carried. No client serves an older record from then on, so call
    /// it only after [`Rotator::carry_all`]. Once it is delivered, call [`Rotator::sweep`] with it.
    ///
    /// Given a decree whose sweep was interrupted, it signs one that shuts that sweep out.
    pub fn complete(&self, last: &Decree) -> Result<Decree, RotationError> {
        Ok(self.owner.with_sweep(last, Sweep::Running(system_rng().random()))?)
    }

    /// Runs the sweep that `decree` names, if any. No two calls may be given the same one. For each key,
    /// `progress` gets the share of the keyspace that is done.
    pub fn sweep(
        &self,
        decree: &Decree,
        mut progress: impl FnMut(f64),
    ) -> Result<(), RotationError> {
        let Sweep::Running(id) = decree.generations().sweep() else { return Ok(()) };
        let sweeper = self.acting(Mandate { disks: self.disks, sweep: Some(id) })?;
        let scan = Scan::new(&sweeper.client, &ScanPosition::default(), Purpose::Sweep);
        let (mut keys, mut errors, mut done) = (Carry(scan.skip_unreadable()), 0, 0.0);
        for count in 0_u64.. {
            match keys.wait_next() {
                None => break,
                Some(Err(error)) => bear(error, &mut errors)?,
                Some(Ok(())) => {
                    if count % 1024 == 0 {
                        done = keys.position().progress();
                    }
                    errors = 0;
                    progress(done);
                }
            }
        }
        Ok(())
    }

    /// Signs that the sweep of `swept` has ended. `last` is the latest decree, which must still name it.
    pub fn end_sweep(&self, swept: &Decree, last: &Decree) -> Result<Decree, RotationError> {
        let [own, named] = [swept, last].map(|it| (it.generation, it.generations().sweep()));
        if own != named || !matches!(own.1, Sweep::Running(_)) {
            return Err(RotationError::Overtaken);
        }
        Ok(self.owner.with_sweep(last, Sweep::Ended)?)
    }
}
