//! Takes backups beside the workload, and places them in its history.

use super::Violation;
use super::history::History;
use crate::protocol::Namespace;
use crate::protocol::envelope::Intent;
use crate::sim::Sim;
use crate::sim::register::Register;

/// A backup under a hold must be what a reader would find if every client crashed at that instant.
/// Unless a write is undecided or an open attempt has premises, its live keys must also fit what really follows.
pub fn check_held(sim: &Sim, space: &Namespace, history: &History) {
    let during = sim.now()..sim.now();
    let backup = space.held_backup(sim);
    let versions = || backup.iter().enumerate();
    let crashed = history.clone();
    crashed.add_read(
        during.clone(),
        versions().map(|(key, version)| (key, version.content_at(during.start))).collect(),
    );
    if !crashed.has_order() && history.has_order() {
        history.report(Violation::TornBackup);
    }
    let has_premises =
        |intent: Intent| !intent.premises.reads.is_empty() || intent.premises.until <= during.end;
    if space.keys.iter().any(Register::has_undecided)
        || space.statuses.iter().any(Register::has_undecided)
    {
        sim.count("backups beside an undecided write");
    } else if !(0..space.keys.len()).filter_map(|key| space.open_intent(sim, key)).any(has_premises)
    {
        let live = versions().filter(|(_, version)| !version.has_expired(during.start));
        history
            .add_read(during.clone(), live.map(|(key, version)| (key, version.content)).collect());
    }
    sim.count("backups under a hold");
}
