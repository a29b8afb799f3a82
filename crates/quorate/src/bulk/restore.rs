//! `quorate restore`.
//!
//! It keeps no checkpoint. What the namespace holds shows how far an earlier run got.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Error, Loader, MAX_VALUE};
use quorate_protocol::credential::Holder;
use serde_json::json;

use super::archive::{Archive, Opening};
use super::expired::Expired;
use super::present::{Present, Wanted};
use super::source::Reading;
use super::{Progress, WRITE_FAILED, digest};
use crate::cli::Global;
use crate::output::{count, note};

/// How long it waits for the pages of deleted lists to be freed.
const LONGEST_SWEEP: Duration = Duration::from_secs(60);

/// How long it waits for a horizon above the unfinished writes, which takes up to twenty seconds.
const LONGEST_WAIT: Duration = Duration::from_secs(40);

/// The servers could not end the namespace's unfinished writes.
#[derive(Debug, thiserror::Error)]
#[error(
    "the backup's keys are restored, but the namespace's watermark is stuck, so a write that an \
     application left unfinished can still appear. `quorate status` says why. Run this again once \
     that has ended"
)]
pub(crate) struct Stuck;

const BLOCKED: &str = "nothing is deleted or restored, since the namespace has an unfinished write \
    and can't be listed. If the credential that made the write has expired, start every server, or \
    have the owner run `quorate namespace revoke` on that credential. `quorate status` shows other \
    causes";

const DISTURBED: &str = "the backup's keys were put, but the namespace was written meanwhile, and \
    differs from the backup. Stop its applications, and run this again with --overwrite";

const FOREIGN: &str = "the namespace holds keys or values that are not this backup's. Use a new \
    one, or pass --overwrite to be left with the backup's keys alone, or --merge to keep the other \
    keys too";

/// Put each key and value of a backup, into any cluster. Run it again to resume
#[derive(Debug, clap::Args)]
pub(crate) struct Restore {
    #[command(flatten)]
    opening: Opening,
    /// Give a namespace that holds keys the backup's state. This deletes every key that the backup lacks
    #[arg(long)]
    overwrite: bool,
    /// Replace the keys that the backup has, and keep the others. The result is a mix of two times
    #[arg(long, conflicts_with = "overwrite")]
    merge: bool,
    /// Let --overwrite or --merge replace keys by those of another namespace's backup
    #[arg(long)]
    allow_other_namespace: bool,
    /// Trust a backup although its signer has been revoked. Whoever has that credential can make one
    #[arg(long)]
    allow_revoked: bool,
    #[command(flatten)]
    reading: Reading,
}

impl Restore {
    pub(super) fn run(self, client: &Client, global: &Global) -> Result<()> {
        let backup = self.opening.open(global)?;
        let (mut loader, mut summary) = (Loader::new(client), json!({}));
        self.check_signer(&backup, client)?;
        let mut is_stuck = false;
        let present = if self.overwrite {
            let wanted = Wanted::read(&backup, client)?;
            // No scan shows a key whose only write is unfinished, so no delete would outrank that.
            is_stuck = !client.end_unfinished_writes(LONGEST_WAIT)?;
            if is_stuck {
                // A key that such a write blocks would stop the deletes halfway.
                let mut scan = client.scan().heads_only().skip_unreadable();
                while scan.wait_next().transpose().context(BLOCKED)?.is_some() {}
            }
            // Deleting comes first, so that the namespace needs no more room than it has or the backup takes.
            let (present, deleted) = wanted.delete_rest(client)?;
            note(format_args!("Deleted {} that the backup lacks.", count(deleted, "key")));
            summary["deleted"] = deleted.into();
            sweep_lists(client);
            present
        } else if self.merge {
            backup.check(|_| Ok(()))?;
            Present::default()
        } else {
            Present::within(&backup, client)?.context(FOREIGN)?
        };

        let replaces = self.overwrite || self.merge;
        let (progress, mut expired, mut keys) = (Progress::new(), Expired::default(), 0);
        for part in backup.parts() {
            let mut is_refused = false;
            for entry in part? {
                expired.count(&entry);
                let is_present = present.find(client, &entry)?.is_some();
                match entry {
                    // In a namespace that was in use, a paused gateway may still have a write of the key.
                    _ if is_present && replaces => {
                        loader.rewrite(entry.name().to_vec(), entry.weight().min(MAX_VALUE))
                    }
                    _ if is_present => Ok(()),
                    Whole::InMemory(entry) if replaces => loader.put(entry),
                    list if replaces => client.put_spooled(&list),
                    Whole::InMemory(entry) => loader.put_if(entry, |held| held.is_none()),
                    list => put_if_absent(client, &list).map(|is_put| is_refused |= !is_put),
                }
                .context(WRITE_FAILED)?;
                progress.update(keys, || keys as f64 / backup.manifest.keys as f64);
                keys += 1;
            }
            loader.drain().context(WRITE_FAILED)?;
            ensure!(!is_refused && loader.take_refused().is_empty(), FOREIGN);
        }
        drop((progress, present));
        backup.ensure_count(keys)?;
        // Its deletes and puts may have removed the cause.
        if is_stuck && !client.end_unfinished_writes(LONGEST_WAIT)? {
            return Err(Stuck.into());
        }
        if !self.merge {
            // An unreadable record shows no name to delete it by, so one may be left.
            let mut rest = self.reading.scan(client, &std::env::temp_dir())?;
            let found =
                Present::read(&backup, client, std::iter::from_fn(|| rest.next().transpose()));
            let found = found.context("the backup's keys are restored, but not checked")?;
            ensure!(found.is_all_of(&backup, client)?, DISTURBED);
        }
        expired.report(&mut summary);
        backup.report("Restored", summary, global.json)
    }

    /// Makes the checks of a backup's signer that need the cluster.
    fn check_signer(&self, backup: &Archive, client: &Client) -> Result<()> {
        let Some(Holder { namespace, key }) = backup.signer else { return Ok(()) };
        if namespace == client.namespace() {
            ensure!(
                self.allow_revoked || !client.is_revoked(key)?,
                "the backup's signer, {key}, has been revoked, and whoever has that credential can \
                 forge a backup. If they could not have written this one, pass --allow-revoked"
            );
        } else if (self.overwrite || self.merge) && !self.allow_other_namespace {
            let refusal = || {
                format!(
                    "the backup is of namespace {namespace}, and this is {}, which may hold other \
                     data. To replace that, pass --allow-other-namespace",
                    client.namespace()
                )
            };
            Present::within(backup, client).with_context(refusal)?.with_context(refusal)?;
        }
        Ok(())
    }
}

/// Returns whether the key has taken the list, or had it.
fn put_if_absent(client: &Client, list: &Whole) -> Result<bool, Error> {
    client.put_spooled_if(list, |held| {
        held.map_or(Ok(true), |held| Ok(digest::of_entry(&held)? == digest::of_entry(list)?))
    })
}

/// The sweep only makes room, and a thief may have left records that fail it or make it endless.
fn sweep_lists(client: &Client) {
    let (sweep, (ended, has_ended)) = (client.sweep_lists(), mpsc::channel());
    thread::spawn(move || ended.send(sweep.wait()));
    _ = has_ended.recv_timeout(LONGEST_SWEEP);
}
