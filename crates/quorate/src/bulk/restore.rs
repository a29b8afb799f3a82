//! `quorate restore`.
//!
//! It keeps no checkpoint. What the namespace holds shows how far an earlier run got.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Entry, Loader};
use quorate_protocol::record::Id;
use serde_json::json;

use super::archive::{Archive, Opening};
use super::digest::put_if_holds;
use super::expired::Expired;
use super::source::Reading;
use super::{Progress, WRITE_FAILED, digest};
use crate::cli::Global;
use crate::output::{count, note};

/// How long it waits for the pages of deleted lists to be freed.
const LONGEST_SWEEP: Duration = Duration::from_secs(60);

/// How long it waits for unfinished writes, which takes about ten seconds from the last one.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

const STUCK: &str = "the namespace's watermark is stuck, so a write that an application left \
    unfinished can still appear. `quorate status` says why. Run this again once that has ended";

/// The most heads of long lists that it keeps.
const HEADS: usize = 64;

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
    #[command(flatten)]
    reading: Reading,
}

impl Restore {
    pub(super) fn run(self, client: &Client, global: &Global) -> Result<()> {
        let backup = self.opening.open(global)?;
        let (mut loader, mut summary) = (Loader::new(client), json!({}));
        let (present, mut has_unreadable) = (self.present(&backup, client)?, false);
        if self.overwrite {
            let mut kept = Vec::new();
            backup.check(|entry| kept.push(client.id(entry.name())))?;
            kept.sort_unstable();
            // No scan shows a key whose only write is unfinished, so no delete would outrank that.
            if !client.outwait_unfinished_writes(LONGEST_WAIT)? {
                note(STUCK);
            }
            // Deleting comes first, since the other keys may be what has filled the quota.
            let deleted;
            (deleted, has_unreadable) = delete_others(client, &mut loader, &kept)?;
            note(format_args!("Deleted {} that the backup lacks.", count(deleted, "key")));
            summary["deleted"] = deleted.into();
        } else if self.merge {
            backup.check(drop)?;
        }

        let (progress, mut expired, mut keys) = (Progress::new(), Expired::default(), 0);
        for part in backup.parts() {
            let mut is_refused = false;
            for entry in part? {
                expired.count(&entry);
                match (&present, entry) {
                    (None, Whole::InMemory(entry)) => loader.put(entry),
                    (None, list) => client.put_spooled(&list),
                    (Some(present), entry) if present.find(client, &entry)?.is_some() => Ok(()),
                    (_, Whole::InMemory(entry)) => loader.put_if(entry, |held| held.is_none()),
                    (_, list) => {
                        put_if_holds(client, &list, None).map(|is_put| is_refused |= !is_put)
                    }
                }
                .context(WRITE_FAILED)?;
                progress.update(keys, || keys as f64 / backup.manifest.keys as f64);
                keys += 1;
            }
            loader.drain().context(WRITE_FAILED)?;
            ensure!(!is_refused && loader.take_refused().is_empty(), FOREIGN);
        }
        drop(progress);
        backup.ensure_count(keys)?;
        if has_unreadable {
            // Such a record shows no name to delete it by. The puts may have replaced them all.
            let mut rest = self.reading.scan(client, &std::env::temp_dir())?;
            while rest.next().context("the backup's keys are restored")?.is_some() {}
        }
        expired.report(&mut summary);
        backup.report("Restored", summary, global.json)
    }

    /// What an earlier run has put, unless every key is to be put again. In a namespace that was in
    /// use, an equal value is no proof of such a put, and only a put outranks an application's write
    /// whose outcome is still unknown.
    fn present(&self, backup: &Archive, client: &Client) -> Result<Option<Present>> {
        (!self.overwrite && !self.merge).then(|| Present::within(backup, client)).transpose()
    }
}

/// Deletes the keys whose ids are not in `kept`, which is sorted. Returns how many there were, and
/// whether it met an unreadable record.
fn delete_others(client: &Client, loader: &mut Loader, kept: &[Id]) -> Result<(usize, bool)> {
    let (mut scan, mut deleted) = (client.scan().heads_only().skip_unreadable(), 0);
    while let Some(Entry { name, .. }) = scan.wait_next().transpose()? {
        if kept.binary_search(&client.id(&name)).is_err() {
            loader.delete(name).context(WRITE_FAILED)?;
            deleted += 1;
        }
    }
    loader.drain().context(WRITE_FAILED)?;
    // The sweep only makes room, and a thief may have left records that fail it or make it endless.
    let (sweep, (ended, has_ended)) = (client.sweep_lists(), mpsc::channel());
    thread::spawn(move || ended.send(sweep.wait()));
    _ = has_ended.recv_timeout(LONGEST_SWEEP);
    Ok((deleted, scan.skipped() > 0))
}

/// The entries that a namespace holds, as sorted fingerprints.
#[derive(Default)]
struct Present(Vec<Id>);

impl Present {
    /// Fails unless all that the namespace holds is in the backup too, so that nothing is lost or
    /// mixed in.
    fn within(backup: &Archive, client: &Client) -> Result<Self> {
        let (mut scan, mut present) = (client.scan().heads_only(), Self::default());
        let mut entries = std::iter::from_fn(|| scan.wait_next()).fuse().peekable();
        while entries.peek().is_some() {
            let mut heads = Vec::new();
            for entry in entries.by_ref().take(HEADS) {
                match Whole::of(entry?) {
                    Ok(entry) => present.0.push(Self::fingerprint(client, &entry)?),
                    Err(head) => heads.push(head),
                }
            }
            for list in client.read_lists(&heads).filter_map(Result::transpose) {
                present.0.push(Self::fingerprint(client, &list?)?);
            }
            ensure!(present.0.len() as u64 <= backup.manifest.keys, FOREIGN);
        }
        present.0.sort_unstable();
        let mut is_foreign = vec![true; present.0.len()];
        let mut parts = backup.parts();
        while is_foreign.contains(&true) {
            for entry in parts.next().context(FOREIGN)?? {
                if let Some(place) = present.find(client, &entry)? {
                    is_foreign[place] = false;
                }
            }
        }
        Ok(present)
    }

    fn fingerprint(client: &Client, entry: &Whole) -> Result<Id> {
        Ok(client.id(digest::of_entry(entry)?))
    }

    fn find(&self, client: &Client, entry: &Whole) -> Result<Option<usize>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        Ok(self.0.binary_search(&Self::fingerprint(client, entry)?).ok())
    }
}
