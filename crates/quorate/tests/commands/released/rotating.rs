//! A rotation that an earlier release left unfinished.

use std::fs;

use quorate_client::rotation::Bookmark;

use super::{OWNER, Site, upgrade_in_place, upgrade_with_a_reboot};

const ARCHIVE: &str = "9b5a03a/rotating.tar.gz";

fn finish_and_carry_on(mut site: Site) {
    site.check_data();
    site.run("--config dropped.toml put first/0 stolen").fails(2, "was not given it");
    let resumed = site.run(&format!("--json namespace rotate {OWNER}"));
    assert!(resumed.stderr.contains("resuming"), "{}", resumed.stderr);
    site.carry_on(resumed.json()["generation"].as_u64().unwrap() as u32);
}

#[test]
fn it_is_finished_from_its_rotation_record() {
    finish_and_carry_on(upgrade_in_place(ARCHIVE));
}

#[test]
fn it_is_finished_after_a_reboot_with_no_record() {
    let site = upgrade_with_a_reboot(ARCHIVE);
    fs::remove_file(site.path("shop.owner.rotation")).unwrap();
    finish_and_carry_on(site);
}

#[test]
fn one_of_the_fourth_release_is_finished() {
    finish_and_carry_on(upgrade_in_place("ee12be6/rotating.tar.gz"));
}

#[test]
fn one_of_the_fifth_release_is_finished_from_its_bookmark() {
    let site = upgrade_in_place("35692f8/rotating.tar.gz");
    let path = site.path("shop.owner.rotation.bookmark");
    let bookmark: Bookmark = quorate_files::read_public(&path, "rotation-bookmark").unwrap();
    assert!(0.0 < bookmark.progress() && bookmark.progress() < 0.5, "{bookmark:?}");
    finish_and_carry_on(site);
}

#[test]
fn one_of_the_sixth_release_is_finished() {
    finish_and_carry_on(upgrade_in_place("8422bb8/rotating.tar.gz"));
}
