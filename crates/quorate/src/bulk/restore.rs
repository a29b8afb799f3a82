//! `quorate restore`.
//!
//! It keeps no checkpoint. What the namespace holds shows how far an earlier run got.

use anyhow::{Context, Result, bail, ensure};
use quorate_client::{Client, Loader};

use super::archive::{Archive, Opening};
use super::compare::{Found, compare};
use super::manifest::Manifest;
use super::{Progress, WRITE_FAILED};
use crate::cli::Global;

/// How often a namespace whose count of keys changes is compared with the backup. A killed run's
/// late puts cost one or two repeats.
const MAX_COMPARISONS: usize = 5;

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

impl Archive {
    /// How many keys a part has, and how many of those have the same value in the namespace.
    fn compare(&self, client: &Client, index: usize) -> Result<(u64, u64)> {
        let (mut keys, mut same) = (0, 0);
        for compared in compare(client, self.part(index)?.into_iter().map(Ok)) {
            keys += 1;
            same += u64::from(compared?.1 == Found::Same);
        }
        Ok((keys, same))
    }

    /// Fails unless all that the namespace holds is in the backup too, so that nothing is lost or
    /// mixed in. Returns the comparison of the parts that it had to read.
    fn ensure_nothing_else(&self, client: &Client) -> Result<Vec<(u64, u64)>> {
        let count_keys = || {
            let (mut scan, mut held) = (client.scan(), 0);
            while scan.wait_next().transpose()?.is_some() {
                held += 1;
                ensure!(held <= self.manifest.keys, FOREIGN);
            }
            Ok(held)
        };
        account_for_keys(self.manifest.parts.len(), count_keys, |part| self.compare(client, part))
    }

    /// Compares parts up to the first that the namespace does not hold whole.
    fn compare_leading(&self, client: &Client) -> Result<Vec<(u64, u64)>> {
        let mut compared: Vec<(u64, u64)> = Vec::new();
        while compared.len() < self.manifest.parts.len()
            && compared.last().is_none_or(|(keys, same)| keys == same)
        {
            compared.push(self.compare(client, compared.len())?);
        }
        Ok(compared)
    }
}

/// Compares parts until they account for every key of the namespace.
fn account_for_keys(
    parts: usize,
    mut count_keys: impl FnMut() -> Result<u64>,
    mut compare: impl FnMut(usize) -> Result<(u64, u64)>,
) -> Result<Vec<(u64, u64)>> {
    let mut held = count_keys()?;
    for _ in 0..MAX_COMPARISONS {
        if held == 0 {
            return Ok(Vec::new());
        }
        let (mut compared, mut explained) = (Vec::new(), 0);
        while explained < held && compared.len() < parts {
            let (keys, same) = compare(compared.len())?;
            compared.push((keys, same));
            explained += same;
        }
        ensure!(explained >= held, FOREIGN);
        // A killed run's puts may still be taking effect. Only a count made after the comparison
        // shows that none of them stood in for a foreign key.
        held = count_keys()?;
        if held == explained {
            return Ok(compared);
        }
    }
    bail!(
        "the namespace's keys keep changing, so another restore or an application is writing to \
         it; stop that and run the command again, or pass --overwrite"
    )
}

impl Restore {
    pub(super) fn run(self, client: &Client, global: &Global) -> Result<()> {
        let backup = self.opening.open(global)?;
        let Manifest { keys: total, parts, .. } = &backup.manifest;
        let compared = match self.overwrite {
            true => backup.compare_leading(client)?,
            false => backup.ensure_nothing_else(client)?,
        };

        let (mut loader, progress, mut keys) = (Loader::new(client), Progress::new(), 0);
        for index in 0..parts.len() {
            if let Some((held, _)) = compared.get(index).filter(|(keys, same)| keys == same) {
                keys += held;
                continue;
            }
            for entry in backup.part(index)? {
                loader.put(entry).context(WRITE_FAILED)?;
                progress.update(keys, || keys as f64 / *total as f64);
                keys += 1;
            }
            loader.drain().context(WRITE_FAILED)?;
        }
        drop(progress);
        backup.finish(keys, "Restored", global.json)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks a backup of one part, given each count's result and each comparison's.
    fn check(counts: &[u64], matches: &[u64]) -> Result<Vec<(u64, u64)>> {
        let (mut counts, mut matches) = (counts.iter(), matches.iter());
        account_for_keys(
            1,
            || Ok(*counts.next().expect("it counted once too often")),
            |_| Ok((100, *matches.next().expect("it compared once too often"))),
        )
    }

    #[test]
    fn an_empty_namespace_is_scanned_once() {
        assert_eq!(check(&[0], &[]).unwrap(), []);
    }

    #[test]
    fn a_late_put_costs_a_repeat_and_hides_no_foreign_key() {
        assert_eq!(check(&[5, 6, 6], &[5, 6]).unwrap(), [(100, 6)]);
        assert_eq!(check(&[5, 6], &[5, 5]).unwrap_err().to_string(), FOREIGN);
    }

    #[test]
    fn a_namespace_that_keeps_changing_is_refused() {
        let growing = Vec::from_iter(1..50);
        assert!(check(&growing, &growing).unwrap_err().to_string().contains("keep changing"));
    }
}
