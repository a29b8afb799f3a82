//! A client that is held up while it carries a key.

use std::sync::mpsc;

use quorate_client::Change;
use rustix::process::Signal;

use super::restores::{bring_back, take_back};
use super::{OWNER, issue, rotator};
use crate::harness::{Dev, signal};

/// Begins a rotation that keeps `key`, and carries nothing.
pub(super) fn begin_rotation(dev: &Dev, key: &str) {
    let (owner, mut rotator) = rotator(dev);
    let last = rotator.latest().unwrap();
    let next = owner.begin_rotation(last.as_ref(), &[key.parse().unwrap()]).unwrap();
    rotator.agree(last.as_ref(), &next).unwrap();
    rotator.deliver(&next).unwrap();
}

#[test]
fn a_carry_that_lost_does_not_come_back_in_the_next_rotation() {
    let mut dev = Dev::start("");
    let (key, client) = issue(&dev, "kept", "writer");
    client.put("balance", "100").wait().unwrap();
    drop(client);

    // One server gets a disk with a later put, once the others have closed that put's generation.
    take_back(&mut dev, "--config kept.toml put balance unsaved");
    begin_rotation(&dev, &key);
    let nodes = dev.manifest().nodes;
    let holder = bring_back(&dev, &nodes[0]);

    // A comparison finds that put, and is held just before it proposes to carry it.
    signal(nodes[3].pid, Signal::STOP);
    let ((found, has_found), (go_on, held)) = (mpsc::channel(), mpsc::channel::<()>());
    let slow = super::open(&dev, "kept");
    let comparison = slow.update("balance", move |value| {
        _ = found.send(value.map(<[u8]>::to_vec));
        _ = held.recv();
        Change::Keep
    });
    assert_eq!(has_found.recv(), Ok(Some(b"unsaved".into())));

    signal(holder.0.id(), Signal::STOP);
    signal(nodes[3].pid, Signal::CONT);
    dev.run(&format!("namespace rotate {OWNER}")).ok();
    let client = super::open(&dev, "kept");
    assert!(client.compare_and_swap("balance", Some(b"100"), Some(b"115")).wait().unwrap().wrote());
    begin_rotation(&dev, &key);
    signal(holder.0.id(), Signal::CONT);
    drop(go_on);
    comparison.wait().unwrap();
    assert_eq!(client.get("balance").wait(), Ok(Some(b"115".into())));
}
