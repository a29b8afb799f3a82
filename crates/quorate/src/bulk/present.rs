//! Compares what a namespace holds with a backup.

use anyhow::{Context, Result};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Entry, Error, Loader};
use quorate_protocol::record::Id;

use super::archive::Archive;
use super::{WRITE_FAILED, digest};

/// The most entries of a scan that it keeps.
const ENTRIES: usize = 64;

/// The id and the fingerprint of each of a backup's entries, in order.
pub(super) struct Wanted(Vec<(Id, Id)>);

impl Wanted {
    /// Reads and checks all of the backup.
    pub(super) fn read(backup: &Archive, client: &Client) -> Result<Self> {
        let mut wanted = Vec::new();
        backup.check(|entry| {
            wanted.push((client.id(entry.name()), fingerprint(client, &entry)?));
            Ok(())
        })?;
        wanted.sort_unstable();
        Ok(Self(wanted))
    }

    fn fingerprint_of(&self, key: Id) -> Option<Id> {
        self.0.binary_search_by_key(&key, |(id, _)| *id).ok().map(|place| self.0[place].1)
    }

    /// Deletes each key that holds anything else. Returns what is left, and how many of those keys the backup lacks.
    pub(super) fn delete_rest(self, client: &Client) -> Result<(Present, usize)> {
        let (mut scan, mut loader) =
            (client.scan().heads_only().skip_unreadable(), Loader::new(client));
        let mut entries = std::iter::from_fn(|| scan.wait_next()).fuse().peekable();
        let (mut present, mut lacked) = (Vec::new(), 0);
        while entries.peek().is_some() {
            let (mut shared, mut wanted) = (Vec::new(), Vec::new());
            for entry in entries.by_ref().take(ENTRIES) {
                let entry = entry?;
                if let Some(fingerprint) = self.fingerprint_of(client.id(&entry.name)) {
                    wanted.push((entry.name.clone(), fingerprint));
                    shared.push(entry);
                } else {
                    loader.delete(entry.name).context(WRITE_FAILED)?;
                    lacked += 1;
                }
            }
            for ((name, wanted), found) in wanted.into_iter().zip(fingerprints(client, shared)) {
                match found {
                    Ok(Some(found)) if found == wanted => present.push(found),
                    Err(error) if !error.reason().is_unreadable_record() => {
                        return Err(error.into());
                    }
                    _ => loader.delete(name).context(WRITE_FAILED)?,
                }
            }
        }
        loader.drain().context(WRITE_FAILED)?;
        present.sort_unstable();
        Ok((Present(present), lacked))
    }
}

/// The entries that a namespace holds, as sorted fingerprints.
#[derive(Default)]
pub(super) struct Present(Vec<Id>);

impl Present {
    /// Takes a scan that gives only the heads of long lists. It stops once it has more entries than the backup.
    pub(super) fn read(
        backup: &Archive,
        client: &Client,
        entries: impl Iterator<Item = Result<Whole>>,
    ) -> Result<Self> {
        let (mut entries, mut present) = (entries.fuse().peekable(), Vec::new());
        while present.len() as u64 <= backup.manifest.keys && entries.peek().is_some() {
            let some = entries.by_ref().take(ENTRIES).map(|entry| Ok(entry?.into_entry()?));
            for found in fingerprints(client, some.collect::<Result<_>>()?) {
                present.extend(found?);
            }
        }
        present.sort_unstable();
        Ok(Self(present))
    }

    /// Reads the namespace. It gives nothing if that holds anything which the backup lacks.
    pub(super) fn within(backup: &Archive, client: &Client) -> Result<Option<Self>> {
        let mut scan = client.scan().heads_only();
        let entries = std::iter::from_fn(|| scan.wait_next()).map(|it| Ok(Whole::InMemory(it?)));
        let present = Self::read(backup, client, entries)?;
        let is_within = present.0.is_empty() || present.is_within(backup, client, drop)?;
        Ok(is_within.then_some(present))
    }

    /// Whether they are just the backup's entries, but for those that may have expired.
    pub(super) fn is_all_of(&self, backup: &Archive, client: &Client) -> Result<bool> {
        let mut last_lacking = None;
        let is_within = self.is_within(backup, client, |entry| {
            let lacking = (entry.deadline().unwrap_or(u64::MAX), entry.name().to_vec());
            last_lacking = last_lacking.take().max(Some(lacking));
        })?;
        Ok(match last_lacking {
            None => is_within,
            Some((deadline, name)) => is_within && deadline <= client.times(name).wait()?.later,
        })
    }

    /// Whether the backup has them all. It passes the backup's other entries to `lacking`.
    fn is_within(
        &self,
        backup: &Archive,
        client: &Client,
        mut lacking: impl FnMut(Whole),
    ) -> Result<bool> {
        let mut is_foreign = vec![true; self.0.len()];
        for part in backup.parts() {
            for entry in part? {
                match self.find(client, &entry)? {
                    Some(place) => is_foreign[place] = false,
                    None => lacking(entry),
                }
            }
        }
        Ok(!is_foreign.contains(&true))
    }

    pub(super) fn find(&self, client: &Client, entry: &Whole) -> Result<Option<usize>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        Ok(self.0.binary_search(&fingerprint(client, entry)?).ok())
    }
}

fn fingerprint(client: &Client, entry: &Whole) -> Result<Id, Error> {
    Ok(client.id(digest::of_entry(entry)?))
}

/// Those of a scan's entries, after reading its long lists. A list that has been deleted meanwhile has none.
fn fingerprints(client: &Client, entries: Vec<Entry>) -> Vec<Result<Option<Id>, Error>> {
    let entries = Vec::from_iter(entries.into_iter().map(Whole::of));
    let heads = Vec::from_iter(entries.iter().filter_map(|it| it.as_ref().err().cloned()));
    let mut lists = client.read_lists(&heads);
    let wholes = entries.into_iter().map(|entry| match entry {
        Ok(whole) => Ok(Some(whole)),
        Err(_) => lists.next().expect("each head gives a result"),
    });
    wholes.map(|whole| whole?.map(|it| fingerprint(client, &it)).transpose()).collect()
}
