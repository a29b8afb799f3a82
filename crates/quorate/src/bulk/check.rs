//! `quorate check-backup`.

use anyhow::Result;

use super::Progress;
use super::archive::Opening;
use crate::cli::Global;

/// Check a backup's signer, and read all of it as `restore` would. It needs no cluster
#[derive(Debug, clap::Args)]
pub(crate) struct CheckBackup {
    #[command(flatten)]
    opening: Opening,
}

impl CheckBackup {
    pub(super) fn run(self, global: &Global) -> Result<()> {
        let backup = self.opening.open(global)?;
        let (progress, mut keys) = (Progress::new(), 0);
        for index in 0..backup.manifest.parts.len() {
            for _ in backup.part(index)? {
                progress.update(keys, || keys as f64 / backup.manifest.keys as f64);
                keys += 1;
            }
        }
        drop(progress);
        backup.finish(keys, "Checked", global.json)
    }
}
