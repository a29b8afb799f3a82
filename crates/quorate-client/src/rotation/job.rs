//! Encrypting every key again, by ordinary updates.

use std::io::{self, Read};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_engine::composite::Purpose;
use quorate_protocol::map::{SLOTS, SlotSet};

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
    /// The slots that follow those, which an overtaken rotation had come to.
    #[borsh(deserialize_with = "read_later")]
    later: Option<SlotSet>,
}

/// A bookmark from before 0.5.0 ends after its position.
fn read_later(reader: &mut impl Read) -> io::Result<Option<SlotSet>> {
    let mut rest = Vec::new();
    if reader.read_to_end(&mut rest)? == 0 { Ok(None) } else { borsh::from_slice(&rest) }
}

impl Bookmark {
    /// The share of the keys that is done, from 0 to 1.
    pub fn progress(&self) -> f64 {
        self.position.progress()
            - self.later.as_ref().map_or(0, SlotSet::count) as f64 / SLOTS as f64
    }

    /// Where a pass goes on after `last`. A new pass first takes the slots that the last had not finished, since those
    /// are under the oldest keys, and frequent rotations would otherwise never reach them.
    fn after(last: Option<Self>, under: (Era, Option<Era>)) -> Self {
        match last {
            Some(last) if last.under == under => last,
            Some(Self { position, .. }) => {
                let later = Some(SlotSet::from_fn(|slot| !position.remaining().contains(slot)));
                Self { under, position: all_of(position.remaining()), later }
            }
            None => Self { under, position: ScanPosition::default(), later: None },
        }
    }

    /// The one that follows, once its position has reached the end.
    fn next(self) -> Option<Self> {
        Some(Self { position: all_of(&self.later?), later: None, ..self })
    }
}

fn all_of(slots: &SlotSet) -> ScanPosition {
    ScanPosition::default().part(|slot| slots.contains(slot))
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
    /// After a restore from before its end, a rotation can be finished a second time. It stops as soon as another
    /// rotation has begun since [`begin`](Self::begin) or [`latest`](Self::latest).
    ///
    /// A few times a second, `progress` gets the number of keys so far, and a bookmark from which another call
    /// can resume, even for a later rotation. It returns the last such number.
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
            let mut left = Some(Bookmark::after(bookmark.take(), under));
            while let Some(start) = left.take().filter(|_| data_key > Era::FIRST) {
                let report =
                    |keys, position| progress(keys, &Bookmark { position, ..start.clone() });
                keys = self.reencrypt((data_key, &start.position), keys, report)?;
                left = start.next();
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
        (data_key, start): (Era, &ScanPosition),
        mut keys: u64,
        mut report: impl FnMut(u64, ScanPosition),
    ) -> Result<u64, RotationError> {
        let mut scan = self.reencryption(start);
        let (mut reported, mut errors, mut full_since) = (Instant::now(), 0, None);
        while let Some(next) = scan.wait_next() {
            match next {
                Ok(_) => (keys, errors, full_since) = (keys + 1, 0, None),
                Err(error) if is_disk_full(&error) => {
                    if full_since.get_or_insert_with(Instant::now).elapsed() > FULL_DISK_PATIENCE {
                        return Err(error.into());
                    }
                    std::thread::sleep(FULL_DISK_PAUSE);
                }
                Err(error) if errors == RETRIES => return Err(error.into()),
                Err(_) => errors += 1,
            }
            if reported.elapsed() >= REPORT_EVERY {
                report(keys, scan.position());
                reported = Instant::now();
                if self.client.eras().is_some_and(|it| it.charter().keyring.current > data_key) {
                    return Err(RotationError::Overtaken);
                }
            }
        }
        report(keys, scan.position());
        Ok(keys)
    }
}

#[test]
fn a_pass_that_overtakes_another_takes_every_slot_and_the_oldest_first() {
    let from = |first: usize| SlotSet::from_fn(|slot| slot >= first);
    let last = Bookmark { under: (Era(5), None), position: all_of(&from(1024)), later: None };
    let first = Bookmark::after(Some(last), (Era(6), None));
    let stored: Bookmark = borsh::from_slice(&borsh::to_vec(&first).unwrap()).unwrap();
    assert_eq!(Bookmark::after(Some(stored), (Era(6), None)), first);
    assert_eq!((first.position.remaining(), first.progress()), (&from(1024), 0.0));
    let second = first.next().unwrap();
    assert_eq!(second.position.remaining(), &from(0).without(&from(1024)));
    assert_eq!((second.progress(), second.next()), (0.75, None));
}
