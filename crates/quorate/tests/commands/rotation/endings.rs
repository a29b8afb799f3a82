//! The last steps of a rotation, and the charter that it leaves.

use quorate_client::keys::Role;
use quorate_protocol::formats::era::MAX_MEMBERS;

use super::{OWNER, issue, latest, open, rotator};
use crate::harness::Dev;

#[test]
fn a_rotation_that_stops_after_its_last_key_is_resumed() {
    let dev = Dev::start("");
    let (key, client) = issue(&dev, "kept", "writer");
    client.put("key", "value").wait().unwrap();
    let (_, mut slow) = rotator(&dev);
    slow.begin(&[key.parse().unwrap()]).unwrap();
    slow.reencryption(&Default::default()).wait_next().unwrap().unwrap();

    let resumed = dev.run(&format!("namespace rotate {OWNER}"));
    assert!(resumed.stderr.contains("resuming"));
    resumed.ok();
    assert!(!latest(&dev).keyring.is_rotating);
    assert_eq!(client.get("key").wait(), Ok(Some(b"value".into())));
    dev.run(&format!("namespace rotate {OWNER}")).fails(2, "no rotation is under way");
}

/// Completes a rotation that has as many members as a charter can.
fn fill_the_charter(dev: &Dev, first: &str) {
    let (owner, mut rotator) = rotator(dev);
    let others = (2..MAX_MEMBERS).map(|_| owner.issue(Role::Reader, None).key.public());
    rotator.begin(&Vec::from_iter(others.chain([first.parse().unwrap()]))).unwrap();
    dev.run(&format!("namespace rotate {OWNER}")).ok();
}

#[test]
fn one_rotation_replaces_the_members_of_a_full_charter() {
    let dev = Dev::start("");
    let (old, client) = issue(&dev, "old", "writer");
    client.put("key", "value").wait().unwrap();
    fill_the_charter(&dev, &old);
    for name in ["new", "later"] {
        issue(&dev, name, "writer");
    }
    dev.run(&format!("namespace share new {OWNER}")).fails(2, "at most 4096");
    dev.run(&format!("namespace rotate {OWNER} --keep new")).ok();
    dev.run(&format!("namespace share later {OWNER}")).ok();
    for name in ["new", "later"] {
        assert_eq!(open(&dev, name).get("key").wait(), Ok(Some(b"value".into())));
    }
    dev.run("--config old.toml get key").fails(2, "was not given it");
}

#[test]
fn a_rotation_that_needs_every_place_admits_its_new_member() {
    let dev = Dev::start("");
    let (old, _) = issue(&dev, "old", "writer");
    fill_the_charter(&dev, &old);
    issue(&dev, "new", "writer");
    let (owner, full) = (rotator(&dev).0.own_access().key.public().to_string(), latest(&dev));
    let members = full.members().map(ToString::to_string);
    let kept = Vec::from_iter(members.filter(|key| ![&old, &owner].contains(&key))).join(" ");
    dev.run(&format!("namespace rotate {OWNER} --keep new {kept}")).ok();
    dev.run("--config new.toml put key value").ok();
    let last = latest(&dev);
    assert_eq!(last.members().count(), MAX_MEMBERS);
    assert!(last.keyring.current > full.keyring.current && !last.keyring.is_rotating);
}
