//! `quorate check-backup`.

use anyhow::Result;
use quorate_protocol::time::Now;
use serde_json::json;

use super::archive::Opening;
use crate::bulk::source::Skipped;
use crate::cli::Global;
use crate::output::{count, note};
use crate::times::date;

/// Check a backup's signer and files, and list its restore points. It needs no cluster
#[derive(Debug, clap::Args)]
pub(crate) struct CheckBackup {
    #[command(flatten)]
    opening: Opening,
}

impl CheckBackup {
    pub(crate) fn run(self, global: &Global) -> Result<()> {
        let (backup, mut keys) = (self.opening.open(global, None)?, 0);
        let count_key = |()| {
            keys += 1;
            Ok(())
        };
        // A restore puts each key whose deadline is yet to come, even from a point that is misdated.
        let now = Now::read().wall;
        let was_alive = |deadline| deadline > now || !backup.outlasts(deadline);
        let picks = |_: &_, deadline: Option<_>| Ok(deadline.is_none_or(was_alive));
        Skipped::default().add(backup.read((&picks, |_| Ok(())), count_key)?);
        let times = self.opening.check_points(&backup, global)?;
        if let ([first, .., last], false) = (&times[..], global.json) {
            let points = count(times.len(), "restore point");
            note(format_args!("It has {points}, from {} to {}.", date(*first), date(*last)));
        }
        let points =
            Vec::from_iter(times.iter().map(|&it| json!({"time": date(it), "time_us": it})));
        backup.report(("Checked", keys), json!({ "points": points }), global.json)
    }
}
