//! The last steps of a rotation, and the decree that it leaves.

use quorate_client::keys::Role;
use quorate_client::rotation::{Decree, RotationError, Rotator};
use quorate_protocol::rotation::{FIRST_DATED_GENERATION, MAX_MEMBERS, Sweep};

use super::{OWNER, issue, open, rotator};
use crate::harness::Dev;

fn publish(rotator: &mut Rotator, next: &Decree) {
    let last = rotator.latest().unwrap();
    rotator.agree(last.as_ref(), next).unwrap();
    rotator.deliver(next).unwrap();
}

fn latest(dev: &Dev) -> Decree {
    rotator(dev).1.latest().unwrap().unwrap()
}

#[test]
fn a_rotation_that_stops_in_its_sweep_is_resumed() {
    let dev = Dev::start("");
    let (key, client) = issue(&dev, "kept", "writer");
    client.put("key", "value").wait().unwrap();
    let (_, mut slow) = rotator(&dev);
    let begun = slow.begin(None, &[key.parse().unwrap()]).unwrap();
    publish(&mut slow, &begun);
    slow.carry_all(&begun, |_| {}).unwrap();
    let complete = slow.complete(&begun).unwrap();
    publish(&mut slow, &complete);

    // Another run takes the sweep over, so the first can no longer end it.
    let (_, mut other) = rotator(&dev);
    let taken_over = other.complete(&complete).unwrap();
    publish(&mut other, &taken_over);
    assert!(matches!(slow.end_sweep(&complete, &taken_over), Err(RotationError::Overtaken)));

    let resumed = dev.run(&format!("namespace rotate {OWNER}"));
    assert!(resumed.stderr.contains("resuming"));
    resumed.ok();
    assert_eq!(latest(&dev).generations().sweep(), Sweep::Ended);
    assert_eq!(client.get("key").wait(), Ok(Some(b"value".into())));
    dev.run(&format!("namespace rotate {OWNER}")).fails(2, "no rotation is under way");
}

/// Completes a rotation that lists as many credentials as a decree can.
fn fill_the_decree(dev: &Dev, first: &str) {
    let (owner, mut rotator) = rotator(dev);
    let others = (2..MAX_MEMBERS).map(|_| owner.issue(Role::Reader, None).key.public());
    let keep = Vec::from_iter(others.chain([first.parse().unwrap()]));
    publish(&mut rotator, &owner.begin_rotation(None, &keep).unwrap());
    dev.run(&format!("namespace rotate {OWNER}")).ok();
}

#[test]
fn one_rotation_replaces_the_members_of_a_full_decree() {
    let dev = Dev::start("");
    let (old, client) = issue(&dev, "old", "writer");
    client.put("key", "value").wait().unwrap();
    fill_the_decree(&dev, &old);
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
    fill_the_decree(&dev, &old);
    issue(&dev, "new", "writer");
    let (owner, full) = (rotator(&dev).0.own_access().key.public().to_string(), latest(&dev));
    let members = full.credentials().map(|member| member.key.to_string());
    let kept = Vec::from_iter(members.filter(|key| ![&old, &owner].contains(&key))).join(" ");
    dev.run(&format!("namespace rotate {OWNER} --keep new {kept}")).ok();
    dev.run("--config new.toml put key value").ok();
    let last = latest(&dev);
    assert_eq!(last.credentials().count(), MAX_MEMBERS);
    assert!(last.generation >= FIRST_DATED_GENERATION);
    assert_eq!(last.generations().sweep(), Sweep::Ended);
}
