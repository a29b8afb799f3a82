//! Runs a backup: has its ranges copied, and adds its steps when they are due.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use quorate_client::cut::Unavailable;
use quorate_protocol::map::SlotSet;

use super::directory::{Known, Survey};
use super::ranges::Plan;
use super::steps::Steps;
use crate::bulk::Progress;
use crate::bulk::patience::Patience;
use crate::output::note;
use crate::times::date;

/// How often it looks for what other shards have done, unless that would take over a twentieth of its time.
const LOOK: Duration = Duration::from_millis(500);
const LOOK_SHARE: u32 = 20;
/// A backup that does not follow gives up at this many gaps.
const MOST_GAPS: u32 = 3;

const OTHERS_ARE_VOID: &str = "this shard is copied, but what the others had copied no longer counts, \
    so run each of them again if it has ended";

pub(super) struct Job<'a> {
    pub(super) steps: Steps<'a>,
    pub(super) plan: &'a Plan,
    pub(super) slots: SlotSet,
    pub(super) follows: bool,
    /// How often it adds a step. Only the first shard does, so that the others spend no holds.
    pub(super) every: Option<Duration>,
    pub(super) patience: Patience,
}

impl Job<'_> {
    /// Unless it follows, it ends once the backup has a restore point, or lacks only other shards' slots.
    pub(super) fn run(mut self) -> Result<Survey> {
        let (mut known, mut gaps, directory) = (Known::default(), 0, self.steps.directory);
        // When it last began a step, and whether the ranges then covered every slot.
        let mut tried = (Instant::now(), false);
        // Whether it has begun patches, and has added no step since.
        let mut is_patching = false;
        // Whether it has begun again, so that what other shards had copied no longer counts.
        let mut has_voided = false;
        let bar = (!self.follows).then(Progress::new);
        while self.every.is_some()
            && let Err(error) = self.steps.prune_first()
        {
            self.bear(error)?;
        }
        loop {
            let began = Instant::now();
            let Some(survey) = self.plan.renew(&self.slots, || directory.survey(&mut known))?
            else {
                self.steps.begin(None).or_else(|error| self.bear(error))?;
                continue;
            };
            let (left, is_covered) = (self.plan.left(), survey.is_covered());
            if survey.last.body.is_patched() && !survey.has_all_ranges() {
                note("Copying every key again, since some of the backup's files are gone.");
                has_voided = true;
                self.steps.begin(Some(&survey.last)).or_else(|error| self.bear(error))?;
                continue;
            }
            let is_last = !self.follows && survey.done().covers(&self.slots);
            if !self.follows && (survey.is_finished() || is_last && !is_covered) {
                ensure!(!has_voided || survey.is_finished(), OTHERS_ARE_VOID);
                return Ok(survey);
            }
            bar.iter().for_each(|it| it.show_slots(self.slots.count() - left, self.slots.count()));
            let every = self.every.filter(|_| !survey.lacks_patches());
            let until_due = every.map(|every| every.saturating_sub(tried.0.elapsed()));
            if !is_last
                && !until_due
                    .is_some_and(|it| it.is_zero() || self.follows && is_covered && !tried.1)
            {
                let look = LOOK.max(began.elapsed() * LOOK_SHARE);
                self.plan
                    .wait(until_due.map_or(look, |it| if is_covered { it } else { it.min(look) }));
                continue;
            }
            tried = (Instant::now(), is_covered);
            self.steps.settings.is_brief = !is_last;
            match self.steps.add(&survey) {
                Ok(Ok(step)) => {
                    self.patience.has_worked();
                    is_patching = false;
                    let point = step.filter(|it| it.is_point() && self.follows);
                    point.iter().for_each(|it| {
                        note(format_args!("Added the restore point {}.", date(it.time)))
                    });
                }
                Ok(Err(why @ Unavailable::Gap)) => {
                    gaps += 1;
                    if !self.follows && gaps == MOST_GAPS {
                        bail!(
                            anyhow::Error::from(why)
                                .context("give --every less than half of the grace")
                        );
                    }
                    // No step is added while patches are made, so they may take longer than the grace again.
                    is_patching = !is_patching && self.steps.can_patch(&survey);
                    has_voided |= !is_patching || survey.last.body.is_patched();
                    let verb =
                        if is_patching { "Comparing every key" } else { "Copying every key again" };
                    note(format_args!("{verb}, since {why}."));
                    let begun = match is_patching {
                        true => self.steps.begin_patches(&survey),
                        false => self.steps.begin(Some(&survey.last)),
                    };
                    is_patching &= begun.is_ok();
                    begun.or_else(|error| self.bear(error))?;
                    tried.1 = false;
                }
                Ok(Err(why)) if is_last => {
                    bail!(anyhow::Error::from(why).context("can't take a snapshot"))
                }
                Ok(Err(why)) if is_covered => {
                    note(format_args!("Skipped a restore point, since {why}."))
                }
                Ok(Err(_)) => {}
                Err(error) => self.bear(error)?,
            }
        }
    }

    fn bear(&mut self, error: anyhow::Error) -> Result<()> {
        match error.downcast_ref::<quorate_client::Error>() {
            Some(cause) => self.patience.bear(cause.clone()).map_err(|_| error),
            None => Err(error),
        }
    }
}
