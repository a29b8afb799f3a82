//! Carrying every key, with the rotation's progress kept by the replicas.
//!
//! A place kept on the owner's machine would outlive a restore of the disks, and skip the keys that
//! the restore had taken back. See [`Checkpoint`](quorate_protocol::rotation::Checkpoint).

use std::time::{Duration, Instant};

use quorate_protocol::fact::Fact;
use quorate_protocol::map::{SLOTS, SlotSet};
use quorate_protocol::rotation::{Carried, Decree, Disks, FIRST_GENERATION, Ticket, reached_by};
use quorate_protocol::wire::{Refusal, Reply, Request};

use super::{RotationError, Rotator};
use crate::admin::Admin;
use crate::{Cause, Error, Obstacle, Reason, ScanPosition};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// How long replicas get to take a report. Those that must hear it from their peers need a second.
const REPORT_PATIENCE: Duration = Duration::from_secs(5);
/// How long the last f members get to take the last report. With it, the checkpoint outlives a lost disk.
const LAST_REPORT_GRACE: Duration = Duration::from_millis(500);
/// How many errors in a row a rotation bears. Carrying a key again is harmless.
const RETRIES: u32 = 3;
/// The same for refusals by full disks, where compaction is making room. Each takes a second or more.
const FULL_DISK_RETRIES: u32 = 30;

/// Counts an error, and fails with it if there have been too many in a row.
pub(super) fn bear(error: Error, errors: &mut u32) -> Result<(), Error> {
    *errors += 1;
    let is_full = |(_, obstacle): &(_, _)| *obstacle == Obstacle::Refused(Refusal::DiskFull);
    let retries = match error.reason() {
        Reason::Protocol(Cause::Unavailable { obstacles, .. }) if obstacles.iter().any(is_full) => {
            FULL_DISK_RETRIES
        }
        _ => RETRIES,
    };
    if *errors > retries { Err(error) } else { Ok(()) }
}

/// What the replicas say before keys are listed.
struct Survey {
    tickets: Vec<Ticket>,
    /// The slots that 2f+1 have in that generation.
    carried: SlotSet,
}

/// The owner's sessions for checkpoints.
struct Reporter<'a> {
    admin: Admin,
    decree: &'a Decree,
    /// The generation that it asks about and reports.
    generation: u32,
}

impl Reporter<'_> {
    fn survey(&mut self, timeout: Duration) -> Result<Survey, Error> {
        let Self { admin, decree, generation } = self;
        let offer = Request::Learn(Fact::Rotation(decree.clone()));
        let ask = Request::Checkpoint { namespace: decree.namespace, carried: None };
        let map = admin.map().clone();
        let answers = admin.ask_quorums(
            |_| vec![offer.clone(), ask.clone()],
            timeout,
            |_, _, reply| match reply {
                Reply::Checkpoint { ticket, checkpoint, .. } => Some((ticket, checkpoint)),
                _ => None,
            },
        )?;
        let carried = SlotSet::from_fn(|slot| {
            let members = map.layout.members(map.layout.slots[slot]).iter();
            let claims = members.filter_map(|node| Some(&answers.get(node)?.1));
            reached_by(map.quorum(), claims, slot) >= *generation
        });
        Ok(Survey { tickets: answers.values().map(|(ticket, _)| *ticket).collect(), carried })
    }

    /// Succeeds once 2f+1 of each group have those of `slots` that are theirs on disk as carried.
    fn report(&mut self, slots: SlotSet, tickets: &[Ticket], grace: Duration) -> Result<(), Error> {
        let (namespace, generation) = (self.decree.namespace, self.generation);
        let carried = Carried { generation, slots: slots.clone(), tickets: tickets.to_vec() };
        let report = Request::Checkpoint { namespace, carried: Some(carried) };
        let answers = self.admin.ask_until_quorums(
            |_| vec![report],
            (REPORT_PATIENCE, grace),
            |map, node, reply| {
                let Reply::Checkpoint { checkpoint, .. } = reply else { return None };
                let theirs = slots.intersection(&map.layout.slots_of(node));
                checkpoint.covers(&theirs, generation).then_some(())
            },
        );
        answers.map(drop)
    }
}

impl Rotator {
    fn reporter<'a>(&self, decree: &'a Decree) -> Result<Reporter<'a>, RotationError> {
        Ok(Reporter { admin: self.admin()?, decree, generation: decree.generation })
    }

    /// Tells the replicas that the last completed rotation still stands, so that the records which it
    /// left behind count as absent. Call it only if no disks were restored or salvaged from before
    /// that rotation. It goes through the keys first, and refuses if any looks as if they were.
    pub fn reissue_checkpoint(&self, decree: &Decree) -> Result<(), RotationError> {
        let generation = decree.generations().oldest();
        if generation > FIRST_GENERATION {
            let mut reporter = Reporter { generation, ..self.reporter(decree)? };
            let Survey { tickets, carried } = reporter.survey(self.options.timeout)?;
            let start = ScanPosition::default().part(|slot| !carried.contains(slot));
            let mut keys = self.assuming(Disks::NotRestored)?.carry(start);
            while let Some(key) = keys.wait_next() {
                key.map_err(|error| match error.reason() {
                    Reason::Protocol(Cause::Restored(_)) => RotationError::MayBeSaved,
                    _ => error.into(),
                })?;
            }
            reporter.report(SlotSet::from_fn(|_| true), &tickets, LAST_REPORT_GRACE)?;
        }
        Ok(())
    }

    /// Whether every key is known to be in the generation of `decree`. After a restore of the disks
    /// that may be false, though the decree is complete.
    pub fn has_carried(&self, decree: &Decree) -> Result<bool, RotationError> {
        let survey = self.reporter(decree)?.survey(self.options.timeout)?;
        Ok(survey.carried.count() == SLOTS)
    }

    /// Fails unless the replicas still say that [`Rotator::carry_all`] has ended.
    pub fn confirm_carried(&self, decree: &Decree) -> Result<(), RotationError> {
        Ok(self.reporter(decree)?.report(SlotSet::from_fn(|_| true), &[], Duration::ZERO)?)
    }

    /// Carries every key into the generation of `decree`, which has been delivered. It resumes from
    /// the replicas' checkpoints, unless it [assumes a restore](Rotator::assume_restored), after which
    /// those may be false. For each key, `progress` gets the share of the keyspace that is done.
    pub fn carry_all(
        &self,
        decree: &Decree,
        mut progress: impl FnMut(f64),
    ) -> Result<(), RotationError> {
        let (mut reporter, mut errors) = (self.reporter(decree)?, 0);
        'listing: loop {
            let Survey { tickets, carried } = reporter.survey(self.options.timeout)?;
            let is_believed = self.disks != Disks::Restored;
            let carried = SlotSet::from_fn(|slot| is_believed && carried.contains(slot));
            let start = ScanPosition::default().part(|slot| !carried.contains(slot));
            let (mut done, mut carry) = (start.progress(), self.carry(start));
            let (mut reported, mut failed_keys) = (Instant::now(), 0);
            loop {
                let next = carry.wait_next();
                if next.is_none() || reported.elapsed() >= REPORT_EVERY {
                    let position = carry.position();
                    let left = position.remaining();
                    let slots =
                        SlotSet::from_fn(|slot| !left.contains(slot) && !carried.contains(slot));
                    let grace = if next.is_none() { LAST_REPORT_GRACE } else { Duration::ZERO };
                    // Restarts or a new map have voided the tickets, and a restore would look the same.
                    if let Err(error) = reporter.report(slots, &tickets, grace) {
                        bear(error, &mut errors)?;
                        continue 'listing;
                    }
                    if position.progress() > done {
                        errors = 0;
                    }
                    (done, reported) = (position.progress(), Instant::now());
                }
                match next {
                    None => return Ok(()),
                    Some(Err(error)) => bear(error, &mut failed_keys)?,
                    Some(Ok(())) => {
                        failed_keys = 0;
                        progress(done);
                    }
                }
            }
        }
    }
}
