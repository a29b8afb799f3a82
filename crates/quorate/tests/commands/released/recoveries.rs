//! Restores of a group's disks and salvages, which a release finished or left unfinished.

use super::{OWNER, Site, upgrade_in_place, upgrade_with_a_reboot};

/// The release ended its restore with a rotation, which shut a credential out.
fn carry_on_after_recoveries(mut site: Site) {
    site.run("--config dropped.toml get first/0").fails(2, "was not given it");
    site.carry_on(site.generation());
}

#[test]
fn a_restored_and_salvaged_group_upgrades_in_place() {
    carry_on_after_recoveries(upgrade_in_place("35692f8/recovered.tar.gz"));
}

#[test]
fn a_restored_and_salvaged_group_upgrades_with_a_reboot() {
    carry_on_after_recoveries(upgrade_with_a_reboot("35692f8/recovered.tar.gz"));
}

/// That release had only the rotation to end a restore with, and its record has an older format.
#[test]
fn a_restored_and_salvaged_group_of_the_third_release_upgrades() {
    upgrade_in_place("9b5a03a/recovered.tar.gz").carry_on(1_799_548_823);
}

#[test]
fn a_restored_and_salvaged_group_of_the_fourth_release_upgrades() {
    carry_on_after_recoveries(upgrade_in_place("ee12be6/recovered.tar.gz"));
}

#[test]
fn a_restore_that_waited_for_a_writer_ends_after_an_upgrade_in_place() {
    upgrade_in_place("35692f8/restoring.tar.gz").carry_on(1);
}

#[test]
fn a_restore_that_waited_for_a_writer_ends_after_an_upgrade_with_a_reboot() {
    upgrade_with_a_reboot("35692f8/restoring.tar.gz").carry_on(1);
}

#[test]
fn a_restore_of_the_fourth_release_that_waited_for_a_writer_ends() {
    upgrade_in_place("ee12be6/restoring.tar.gz").carry_on(1);
}

#[test]
fn a_restored_and_salvaged_group_of_the_sixth_release_upgrades() {
    carry_on_after_recoveries(upgrade_in_place("8422bb8/recovered.tar.gz"));
}

#[test]
fn a_namespace_that_the_sixth_release_closed_stays_so_until_it_is_reopened() {
    let mut site = Site::unpack("8422bb8/restoring.tar.gz");
    site.keep_markers();
    site.start();
    site.run("cluster apply --timeout 60s").ok();
    site.run("get first/0").fails(3, "is closed");
    site.run(&format!("namespace reopen {OWNER}")).ok();
    site.wait_until_healthy();
    site.carry_on(1);
}

#[test]
fn marked_copies_serve_nobody_until_their_restore_is_ended() {
    end_restore_of_marked_copies("35692f8/marked.tar.gz", "--keep-all");
}

#[test]
fn so_do_those_of_the_sixth_release() {
    end_restore_of_marked_copies("8422bb8/marked.tar.gz", "");
}

fn end_restore_of_marked_copies(archive: &str, keep: &str) {
    let mut site = Site::unpack(archive);
    site.keep_markers();
    site.start();
    site.run("cluster apply --timeout 60s").ok();
    site.run("get first/0").fails(3, "no quorum");
    site.run("cluster restore --group 0").ok();
    site.run(&format!("namespace reopen {keep} {OWNER}")).ok();
    site.wait_until_healthy();
    site.carry_on(1);
}
