//! Encrypting every key again, by ordinary updates.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_engine::composite::Purpose;

use super::{Era, RotationError, Rotator};
use crate::{Cause, Error, Obstacle, Reason, Refusal, Scan, ScanPosition};

const REPORT_EVERY: Duration = Duration::from_millis(200);
/// How many errors in a row a rotation bears. Encrypting a key twice is harmless.
const RETRIES: u32 = 3;
/// How long it waits for compaction to make room on full disks, and how long between its tries.
const FULL_DISK_PATIENCE: Duration = Duration::from_secs(60);
const FULL_DISK_PAUSE: Duration = Duration::from_millis(250);

/// How far a rotation has got.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// The data key, and the last restore or salvage. A later one may have taken the keys back.
    under: (Era, Option<Era>),
    position: ScanPosition,
}

impl Bookmark {
    /// The share of the keys that is done, from 0 to 1.
    pub fn progress(&self) -> f64 {
        self.position.progress()
    }
}

fn is_disk_full(error: &Error) -> bool {
    let may_pass = |why: &Refusal| matches!(why, Refusal::DiskFull | Refusal::OverShare);
    let is_full = |(_, it): &(_, _)| matches!(it, Obstacle::Refused(why) if may_pass(why));
    match error.reason() {
        Reason::Protocol(Cause::Unavailable { obstacles, .. }) => obstacles.iter().any(is_full),
        Reason::Protocol(Cause::NoRoom { why, .. }) => may_pass(why),
        _ => false,
    }
}

impl Rotator {
    /// Encrypts every key under the current data key, hidden and deleted ones too, and ends the rotation.
    /// After a restore from before its end, a rotation can be finished a second time. It fails if another
    /// rotation has begun since [`begin`](Self::begin) or [`latest`](Self::latest).
    ///
    /// A few times a second, `progress` gets the number of keys so far, and a bookmark from which another call
    /// can resume. It returns the last such number.
    pub fn finish(
        &mut self,
        mut bookmark: Option<Bookmark>,
        mut progress: impl FnMut(u64, &Bookmark),
    ) -> Result<u64, RotationError> {
        let meant = self.has_delivered.then(|| self.charter().keyring.current);
        let (data_key, mut keys) = (self.latest()?.keyring.current, 0);
        if meant.is_some_and(|meant| meant != data_key) {
            return Err(RotationError::Overtaken);
        }
        while self.certificate().is_some() {
            self.shut_out()?;
            let under = (data_key, self.eras.last_recovery());
            let position = bookmark.take().filter(|it| it.under == under).map(|it| it.position);
            if data_key > Era::FIRST {
                let report = |keys, position| progress(keys, &Bookmark { under, position });
                keys = self.reencrypt(&position.unwrap_or_default(), keys, report)?;
            }
            self.amend(|rotator| {
                let last = rotator.charter().clone();
                let is_done = (last.keyring.current, rotator.eras.last_recovery()) == under;
                Ok(if is_done && last.keyring.is_rotating { last.finish_rotation() } else { last })
            })?;
            if self.charter().keyring.current != data_key {
                return Err(RotationError::Overtaken);
            }
            if self.eras.last_recovery() == under.1 {
                break;
            }
        }
        Ok(keys)
    }

    /// The scan that [`finish`](Self::finish) runs. It gives an empty entry for each key.
    #[doc(hidden)]
    pub fn reencryption(&self, start: &ScanPosition) -> Scan {
        // A restore may have erased the charter for a while, so that writers used an older key in its era.
        let (data_key, latest) = (self.charter().keyring.current, self.charter().era);
        let before = if self.eras.last_recovery() >= Some(data_key) { latest } else { data_key };
        Scan::new(&self.client, start, Purpose::Reencrypt(before))
    }

    fn reencrypt(
        &self,
        start: &ScanPosition,
        mut keys: u64,
        mut report: impl FnMut(u64, ScanPosition),
    ) -> Result<u64, Error> {
        let mut scan = self.reencryption(start);
        let (mut reported, mut errors, mut full_since) = (Instant::now(), 0, None);
        while let Some(next) = scan.wait_next() {
            match next {
                Ok(_) => (keys, errors, full_since) = (keys + 1, 0, None),
                Err(error) if is_disk_full(&error) => {
                    if full_since.get_or_insert_with(Instant::now).elapsed() > FULL_DISK_PATIENCE {
                        return Err(error);
                    }
                    std::thread::sleep(FULL_DISK_PAUSE);
                }
                Err(error) if errors == RETRIES => return Err(error),
                Err(_) => errors += 1,
            }
            if reported.elapsed() >= REPORT_EVERY {
                report(keys, scan.position());
                reported = Instant::now();
            }
        }
        report(keys, scan.position());
        Ok(keys)
    }
}
