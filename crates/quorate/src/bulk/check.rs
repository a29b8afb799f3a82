//! `quorate check-backup`.

use anyhow::Result;
use serde_json::json;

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
        backup.check(|_| Ok(()))?;
        backup.report("Checked", json!({}), global.json)
    }
}
