//! Compares what a namespace holds with a backup.

use anyhow::Result;
use quorate_client::Client;
use quorate_client::spooled::Whole;
use quorate_protocol::record::Id;

use super::archive::Archive;
use super::digest;

/// The most heads of long lists that it keeps.
const HEADS: usize = 64;

/// The entries that a namespace holds, as sorted fingerprints.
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
            let mut heads = Vec::new();
            for entry in entries.by_ref().take(HEADS) {
                match Whole::of(entry?.into_entry()?) {
                    Ok(entry) => present.push(Self::fingerprint(client, &entry)?),
                    Err(head) => heads.push(head),
                }
            }
            for list in client.read_lists(&heads).filter_map(Result::transpose) {
                present.push(Self::fingerprint(client, &list?)?);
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

    fn fingerprint(client: &Client, entry: &Whole) -> Result<Id> {
        Ok(client.id(digest::of_entry(entry)?))
    }

    pub(super) fn find(&self, client: &Client, entry: &Whole) -> Result<Option<usize>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        Ok(self.0.binary_search(&Self::fingerprint(client, entry)?).ok())
    }
}
