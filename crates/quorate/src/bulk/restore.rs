//! `quorate restore`.
//!
//! It keeps no checkpoint. What the namespace holds shows how far an earlier run got.

use anyhow::{Context, Result, ensure};
use quorate_client::{Client, Entry, Loader};
use quorate_protocol::record::Id;
use sha2::{Digest, Sha256};

use super::archive::{Archive, Opening};
use super::checkpoint::fingerprint;
use super::{Progress, WRITE_FAILED};
use crate::cli::Global;

const FOREIGN: &str = "the namespace holds keys or values that are not this backup's; use a new \
    one, or pass --overwrite";

/// Put each key and value of a backup, into any cluster. Run it again to resume
#[derive(Debug, clap::Args)]
pub(crate) struct Restore {
    #[command(flatten)]
    opening: Opening,
    /// Restore into a namespace that holds keys, replacing those that the backup has too
    #[arg(long)]
    overwrite: bool,
}

/// The entries that a namespace holds, as sorted fingerprints.
#[derive(Default)]
struct Present(Vec<Id>);

impl Present {
    /// Fails unless all that the namespace holds is in the backup too, so that nothing is lost or
    /// mixed in.
    fn within(backup: &Archive, client: &Client) -> Result<Self> {
        let (mut scan, mut present) = (client.scan(), Self::default());
        while let Some(entry) = scan.wait_next().transpose()? {
            present.0.push(Self::fingerprint(client, &entry));
            ensure!(present.0.len() as u64 <= backup.manifest.keys, FOREIGN);
        }
        present.0.sort_unstable();
        let mut is_foreign = vec![true; present.0.len()];
        let mut parts = 0..backup.manifest.parts.len();
        while is_foreign.contains(&true) {
            let part = backup.part(parts.next().context(FOREIGN)?)?;
            for place in part.iter().filter_map(|entry| present.find(client, entry)) {
                is_foreign[place] = false;
            }
        }
        Ok(present)
    }

    fn fingerprint(client: &Client, Entry { name, value, deadline }: &Entry) -> Id {
        let mut hash = Sha256::new();
        hash.update(borsh::to_vec(&(name, deadline)).expect("writing to memory can't fail"));
        fingerprint(client, &hash.chain_update(value))
    }

    fn find(&self, client: &Client, entry: &Entry) -> Option<usize> {
        let any = Some(&self.0).filter(|all| !all.is_empty())?;
        any.binary_search(&Self::fingerprint(client, entry)).ok()
    }
}

impl Restore {
    pub(super) fn run(self, client: &Client, global: &Global) -> Result<()> {
        let backup = self.opening.open(global)?;
        // In a namespace that was in use, an equal value is no proof of an earlier run's put. Only a
        // put outranks an application's write whose outcome is still unknown.
        let present =
            if self.overwrite { Present::default() } else { Present::within(&backup, client)? };
        let (mut loader, progress, mut keys) = (Loader::new(client), Progress::new(), 0);
        for index in 0..backup.manifest.parts.len() {
            for entry in backup.part(index)? {
                if present.find(client, &entry).is_none() {
                    loader.put(entry).context(WRITE_FAILED)?;
                }
                progress.update(keys, || keys as f64 / backup.manifest.keys as f64);
                keys += 1;
            }
            loader.drain().context(WRITE_FAILED)?;
        }
        drop(progress);
        backup.finish(keys, "Restored", global.json)
    }
}
