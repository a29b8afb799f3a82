//! `quorate restore`.
//!
//! It reads the whole backup, compares the namespace with it, puts what is missing, and compares them again.

mod place;
mod room;
mod selection;
mod wanted;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorate_client::keys::Access;
use quorate_client::sorted::Known;
use quorate_client::spooled::Whole;
use quorate_client::{Client, Error, Kind, MAX_VALUE, Scan};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::encode;
use serde_json::{Value, json};

use self::place::{Place, Reached};
use self::selection::{Matches, Selecting, Selection};
use self::wanted::{Difference, Present, Wanted, is_held};
use super::backup::{Archive, Opening};
use super::cutoff::Cutoff;
use super::source::Skipped;
use super::{WRITE_FAILED, digest};
use crate::cli::Global;
use crate::output::{count, note};

/// A run that resumes puts no list of this size again, which would take its room twice.
const LONG_LIST: usize = 64 << 10;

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
    selecting: Selecting,
    /// Where a long restore keeps its place. The default is a file beside the backup
    #[arg(long, value_name = "FILE", conflicts_with = "merge")]
    checkpoint: Option<PathBuf>,
}

impl Restore {
    pub(super) fn run(self, (client, access): &(Client, Access), global: &Global) -> Result<()> {
        self.opening.trust_by_default(access);
        let selection = Selection::new(&self.selecting);
        let scope = client.id(encode(&("quorate restore", &selection)));
        let mut backup = self.opening.open(global, Some(scope))?;
        let job = client.id(encode(&("quorate restore", backup.hash, &selection, self.overwrite)));
        let (mut place, mut summary) =
            (Place::new(self.checkpoint(client)?, client, job), json!({}));
        let Reached { done, cutoff } = place.read()?;
        let (cutoff, matches) = (Cutoff::new(client, cutoff), Matches::new(&selection));
        if selection.is_sharded {
            // Each shard must refuse what any would, before it replaces a key.
            if self.overwrite || self.merge || selection.has_prefixes() {
                let picks = |name: &[u8], deadline| {
                    matches.note(name);
                    Ok(selection.has_name(name) && !cutoff.has_passed(deadline)?)
                };
                backup.read((&picks, |_| Ok(())), Ok)?;
            }
            backup.narrow(client.namespace(), &selection.slots)?;
        }
        let will_compare = self.overwrite || !selection.is_whole();
        let wanted =
            &Wanted::read((&backup, &selection, &matches), (client, cutoff), will_compare)?;
        self.check_signer(&backup, wanted, client)?;
        // An earlier run has made this check, and may then have deleted the only names that matched.
        if !self.selecting.allow_unmatched && !backup.is_begun()? {
            // A merge does nothing to a key that only the namespace has.
            if !self.merge {
                matches.search(client)?;
            }
            matches.ensure_all()?;
        }
        if done > 0 {
            note(format_args!("Resuming after {}.", count(done as usize, "key")));
        }
        let mut is_restored = self.restore((wanted, done), client, &mut place, &mut summary)?;
        if !is_restored && done > 0 {
            note("The namespace has changed since the earlier run, so this one begins anew.");
            is_restored = self.restore((wanted, 0), client, &mut place, &mut summary)?;
        }
        ensure!(is_restored, DISTURBED);
        place.remove()?;
        backup.release();
        wanted.expired.report(&mut summary);
        backup.report(("Restored", wanted.keys), summary, global.json)
    }

    /// A merge has none, since no check at its end would show that keys have changed again.
    fn checkpoint(&self, client: &Client) -> Result<Option<PathBuf>> {
        let own = format!("restore-{}-{}", client.namespace(), self.selecting.shard);
        let beside = std::path::absolute(&self.opening.directory)?.with_added_extension(own);
        Ok((!self.merge).then(|| self.checkpoint.clone().unwrap_or(beside)))
    }

    /// Restores the keys after the first that are `done`. Says whether the namespace then agrees with the backup.
    fn restore(
        &self,
        (wanted, done): (&Wanted, u64),
        client: &Client,
        place: &mut Place,
        summary: &mut Value,
    ) -> Result<bool> {
        if self.overwrite {
            note("Waiting for the servers to end unfinished writes, for up to forty seconds.");
        }
        // No scan shows a key whose only write is unfinished, so no delete would outrank that.
        let is_stuck = self.overwrite && !client.end_unfinished_writes(LONGEST_WAIT)?;
        if is_stuck {
            // A key that such a write blocks would stop the deletes halfway.
            for mut scan in wanted.scans()?.map(Scan::skip_unreadable) {
                while scan.wait_next().transpose().context(BLOCKED)?.is_some() {}
            }
        }
        let present = if self.overwrite {
            wanted.backup.keep()?;
            room::make(wanted, client, summary)?
        } else if done > 0 || self.merge {
            Present::none()
        } else {
            self.within(wanted, None)?.0.context(FOREIGN)?
        };
        wanted.backup.keep()?;
        let written = self.put((wanted, done), present, client, place)?;
        // Its deletes and puts may have removed the cause.
        if is_stuck && !client.end_unfinished_writes(LONGEST_WAIT)? {
            return Err(Stuck.into());
        }
        if self.merge {
            return Ok(true);
        }
        // An unreadable record shows no name to delete it by, so one may be left.
        let check = |known| {
            self.within(wanted, known).context("the backup's keys are restored, but not checked")
        };
        let (found, skipped) = match check(written.as_ref())? {
            // Only gets show which keys are lacking.
            (Some(found), _) if found.count < wanted.keys => check(None)?,
            checked => checked,
        };
        Skipped::default().add(skipped);
        found.map_or(Ok(false), |found| wanted.are_all(found))
    }

    /// Reads the namespace. It gives nothing if that holds anything which the backup lacks. It also counts the
    /// records that it has left out.
    fn within(&self, wanted: &Wanted, known: Option<&Known>) -> Result<(Option<Present>, u64)> {
        let adapt =
            |scan| known.into_iter().fold(self.opening.reading.tolerate(scan), Scan::without);
        wanted.compare(adapt, |_, difference| match difference {
            Difference::Unreadable(error) => Err(error.into()),
            Difference::Extra | Difference::Changed(..) => Ok(false),
        })
    }

    fn put(
        &self,
        (wanted, done): (&Wanted, u64),
        mut present: Present,
        client: &Client,
        place: &mut Place,
    ) -> Result<Option<Known>> {
        let (mut loader, cutoff) = (wanted.loader(), wanted.cutoff.time());
        let replaces = self.overwrite || self.merge;
        if !self.merge {
            loader.remember(wanted.scratch());
        }
        // The next place to save, once so many writes have ended.
        let mut next = None;
        wanted.each(|number, entry| {
            let was_found = present.has(number)?;
            if number < done {
                return Ok(());
            }
            let weight = entry.weight();
            let is_list = !matches!(&entry, Whole::InMemory(it) if it.kind != Kind::List);
            let is_present = was_found
                || done > 0
                    && !replaces
                    && is_list
                    && weight > LONG_LIST
                    && is_held(client, &entry)?;
            let mut is_refused = false;
            match entry {
                // In a namespace that was in use, a paused gateway may still have a write of the key.
                _ if is_present && !replaces => Ok(()),
                _ if is_present && is_list => {
                    loader.rewrite(entry.name().to_vec(), weight.min(MAX_VALUE))
                }
                Whole::InMemory(entry) if replaces => loader.put(entry),
                list if replaces => client.put_spooled(&list),
                Whole::InMemory(entry) => loader.put_if(entry, |held| held.is_none()),
                list => put_if_absent(client, &list).map(|is_put| is_refused = !is_put),
            }
            .context(WRITE_FAILED)?;
            ensure!(!is_refused && loader.take_refused().is_empty(), FOREIGN);
            let (begun, ended) = loader.counts();
            if place.is_due_after(weight) {
                next.get_or_insert((number + 1, begun));
            }
            next.take_if(|it| it.1 <= ended)
                .into_iter()
                .for_each(|(done, _)| place.save(Reached { done, cutoff }));
            Ok(())
        })?;
        loader.drain().context(WRITE_FAILED)?;
        ensure!(loader.take_refused().is_empty(), FOREIGN);
        Ok(loader.take_written()?)
    }

    /// Makes the checks of a backup's signer that need the cluster.
    fn check_signer(&self, backup: &Archive, wanted: &Wanted, client: &Client) -> Result<()> {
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
            self.within(wanted, None).with_context(refusal)?.0.with_context(refusal)?;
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
