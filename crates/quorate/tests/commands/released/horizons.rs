//! What release 0.4.0 added: a restore's era, horizons, collections, long lists and cursors.

use super::{Site, upgrade_in_place, upgrade_with_a_reboot};

const ARCHIVE: &str = "ee12be6/horizons.tar.gz";
const FIFTH: &str = "35692f8/horizons.tar.gz";

fn carry_on(mut site: Site) {
    site.run("put after-upgrade new").ok();
    let changes = site.run("--config reader.toml changes --cursor cursor --until-now").ok();
    assert!(changes.contains("after-upgrade") && !changes.contains("history"), "{changes}");
    site.run("del after-upgrade").ok();
    site.carry_on(1);
}

#[test]
fn a_restored_and_grown_cluster_with_dropped_keys_upgrades_in_place() {
    carry_on(upgrade_in_place(ARCHIVE));
}

#[test]
fn a_restored_and_grown_cluster_with_dropped_keys_upgrades_with_a_reboot() {
    carry_on(upgrade_with_a_reboot(ARCHIVE));
}

/// Its backup is incremental. It also has a copy of a long list, and collections with deadlines.
#[test]
fn one_of_the_fifth_release_upgrades_in_place() {
    carry_on(upgrade_in_place(FIFTH));
}

#[test]
fn one_of_the_fifth_release_upgrades_with_a_reboot() {
    carry_on(upgrade_with_a_reboot(FIFTH));
}

#[test]
fn one_of_the_sixth_release_upgrades() {
    carry_on(upgrade_in_place("8422bb8/horizons.tar.gz"));
}
