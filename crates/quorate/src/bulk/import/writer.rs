//! Decides which of a batch's lines an import may put, and puts them.

use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Loader, Version};
use quorate_protocol::record::Id;
use serde_json::json;

use super::batch::Batch;
use super::reads::{Held, read_keys};
use crate::bulk::WRITE_FAILED;
use crate::bulk::cutoff::Cutoff;
use crate::bulk::digest::{self, Digest};
use crate::bulk::expired::Expired;
use crate::output::{count, note, say};

/// How many of its own values an import remembers, which is as many as fit in about 140 MB.
const MAX_OWN: usize = 7_000_000;
/// How many lines an error names.
const SHOWN: usize = 10;

/// What to do with a key that holds something other than its line.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(super) struct Policy {
    /// Replace the values that keys already hold
    #[arg(long)]
    overwrite: bool,
    /// Leave a key as it is if it holds another value, or has changed since an earlier run came to it
    #[arg(long)]
    pub(super) keep_changes: bool,
}

/// When a line is put.
#[derive(Clone, Copy)]
pub(super) enum Step {
    Always,
    /// Unless its key has been written since it had this version.
    UnlessWritten(Version),
    /// Its key holds it already.
    Done,
    /// It is an export's, and has expired.
    Lapsed,
    /// This run has nothing to do with it, since an earlier one came to its key.
    Leave,
    /// Its key holds a value that the import may not replace.
    Conflict,
}

pub(super) struct Writer<'a> {
    client: &'a Client,
    loader: Loader,
    pub(super) policy: Policy,
    /// The values that it has put. A later line of the same key may replace one.
    own: HashSet<Id>,
    /// How many lines it has imported, and how many conflicts it has left.
    pub(super) imported: usize,
    left: usize,
    cutoff: Cutoff<'a>,
    expired: Expired,
    /// Whether its entries come from lines, which an error can name.
    pub(super) has_lines: bool,
}

impl<'a> Writer<'a> {
    pub(super) fn new(client: &'a Client, policy: Policy) -> Self {
        let (loader, own, expired) = (Loader::new(client), HashSet::new(), Expired::default());
        let cutoff = Cutoff::new(client, None);
        Self { client, loader, policy, own, imported: 0, left: 0, cutoff, expired, has_lines: true }
    }

    /// Notes a value that this import has put, in this run or an earlier one.
    pub(super) fn note_own(&mut self, digest: Digest) {
        if !self.policy.overwrite && self.own.len() < MAX_OWN {
            self.own.insert(self.client.id(digest));
        }
    }

    /// Whether an entry counts as absent from its export, and so replaces no live key. Any other line is put although it
    /// has expired, since it may be the last of several for its key.
    pub(super) fn has_lapsed(&self, (batch, at): (&Batch, usize)) -> Result<bool> {
        Ok(batch.are_exported[at] && self.cutoff.has_passed(batch.entries[at].deadline())?)
    }

    pub(super) fn step(&self, (batch, at): (&Batch, usize), held: Held) -> Result<Step> {
        let entry = &batch.entries[at];
        Ok(match held {
            _ if self.has_lapsed((batch, at))? => Step::Lapsed,
            // Even an equal value is put, to outrank any write whose outcome is still unknown.
            _ if self.policy.overwrite => Step::Always,
            Held::Absent(version) => Step::UnlessWritten(version),
            Held::Value { digest, .. } if digest == digest::of_entry(entry)? => Step::Done,
            Held::Value { digest, version } if self.own.contains(&self.client.id(digest)) => {
                Step::UnlessWritten(version)
            }
            Held::Value { .. } | Held::Unreadable => Step::Conflict,
        })
    }

    /// Fails if any step is a conflict that the user has not allowed for.
    pub(super) fn check(&mut self, batch: &Batch, steps: &[Step]) -> Result<()> {
        let lines = steps.iter().zip(&batch.numbers);
        let conflicts = lines.filter(|(step, _)| matches!(step, Step::Conflict));
        self.note_conflicts(conflicts.map(|(_, &line)| line).collect())
    }

    /// Takes each entry's step, and returns once all are saved.
    pub(super) fn put(&mut self, batch: Batch, steps: Vec<Step>) -> Result<()> {
        let left = steps
            .iter()
            .filter(|step| matches!(step, Step::Lapsed | Step::Leave | Step::Conflict))
            .count();
        let (mut conditional, mut refused) = (Vec::new(), HashSet::new());
        for ((entry, line), step) in batch.entries.into_iter().zip(batch.numbers).zip(steps) {
            let since = match step {
                Step::Done => {
                    self.note_own(digest::of_entry(&entry)?);
                    continue;
                }
                Step::Lapsed => {
                    self.expired.0 += 1;
                    continue;
                }
                Step::Leave | Step::Conflict => continue,
                Step::Always => None,
                Step::UnlessWritten(since) => Some(since),
            };
            self.expired.count(&entry);
            if since.is_some() {
                let digest = digest::of_entry(&entry)?;
                self.note_own(digest);
                conditional.push((entry.name().to_vec(), digest, line));
            }
            match (since, entry) {
                (None, Whole::InMemory(entry)) => self.loader.put(entry),
                (None, list) => self.client.put_spooled(&list),
                (Some(since), Whole::InMemory(entry)) => {
                    self.loader.put_unless_written(entry, since)
                }
                (Some(since), list) => (self.client.put_spooled_unless_written(&list, since))
                    .map(|is_put| refused.extend((!is_put).then(|| list.name().to_vec()))),
            }
            .context(WRITE_FAILED)?;
        }
        self.loader.drain().context(WRITE_FAILED)?;
        refused.extend(self.loader.take_refused());
        conditional.retain(|(name, ..)| refused.contains(name));
        // The write may have been a killed run's, or that of another copy of the import.
        let names = Vec::from_iter(conditional.iter().map(|(name, ..)| &name[..]));
        let found = conditional.iter().zip(read_keys(self.client, &names)?);
        let others = found.filter(|((_, digest, _), held)| held.digest() != Some(*digest));
        let lines = Vec::from_iter(others.map(|((.., line), _)| *line));
        self.imported += batch.count - left - lines.len();
        self.note_conflicts(lines)
    }

    /// Says what the import has done, given how it `ended`, and how many keys it found `changed` on resuming.
    pub(super) fn report(&self, ended: Result<()>, changed: usize, json: bool) -> Result<()> {
        let (keys, left) = (count(self.imported, "key"), changed + self.left);
        if ended.is_err() && self.imported > 0 {
            note(format_args!("Imported {keys} before it stopped."));
        }
        ended?;
        let mut summary = json!({ "keys": self.imported });
        self.expired.report(&mut summary);
        if left > 0 {
            let source = if self.has_lines { "the file's" } else { "the source's" };
            note(format_args!("Left {} with another value than {source}.", count(left, "key")));
            summary["changed_since"] = left.into();
        }
        if json {
            say(summary)?
        } else {
            note(format_args!("Imported {keys}."))
        }
        Ok(())
    }

    fn note_conflicts(&mut self, lines: Vec<u64>) -> Result<()> {
        self.left += lines.len();
        if !lines.is_empty() && !self.policy.keep_changes {
            bail!(
                "the namespace holds other values for {}; pass --overwrite to replace them, or \
                 --keep-changes to leave them",
                if self.has_lines { show_keys(lines) } else { count(lines.len(), "key") }
            );
        }
        Ok(())
    }
}

/// "2 keys (line 5, 6)".
pub(super) fn show_keys(mut lines: Vec<u64>) -> String {
    lines.sort_unstable();
    let shown = Vec::from_iter(lines.iter().take(SHOWN).map(u64::to_string)).join(", ");
    let more = if lines.len() > SHOWN { " and more" } else { "" };
    format!("{} (line {shown}{more})", count(lines.len(), "key"))
}
