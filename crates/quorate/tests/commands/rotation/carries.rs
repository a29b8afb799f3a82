//! A client that is held up while it repeats an unfinished write.

use std::sync::mpsc;

use quorate_client::Change;
use rustix::process::Signal;

use super::restores::{copy, restore, with_each_disk};
use super::{OWNER, begin_rotation, issue};
use crate::harness::{Dev, signal};

#[test]
fn a_carry_that_lost_does_not_come_back_in_the_next_rotation() {
    let mut dev = Dev::start("--gateways 0");
    let (key, client) = issue(&dev, "kept", "writer");
    client.put("balance", "100").wait().unwrap();
    drop(client);

    // Only the first server is left with a later put.
    dev.stop();
    dev.manifest().nodes.iter().for_each(copy);
    dev.resume("");
    crate::harness::kill(dev.manifest().nodes[3].pid);
    dev.run("--config kept.toml put balance unsaved").ok();
    let holder = dev.manifest().nodes[0].name.clone();
    with_each_disk(&mut dev, |node| {
        if node.name != holder {
            restore(node);
        }
    });
    begin_rotation(&dev, &key);
    let nodes = dev.manifest().nodes;

    // A comparison finds that put, and is held just before it repeats it.
    signal(nodes[3].pid, Signal::STOP);
    let ((found, has_found), (go_on, held)) = (mpsc::channel(), mpsc::channel::<()>());
    let slow = super::open(&dev, "kept");
    let comparison = slow.update("balance", move |value| {
        _ = found.send(value.map(<[u8]>::to_vec));
        _ = held.recv();
        Change::Keep
    });
    assert_eq!(has_found.recv(), Ok(Some(b"unsaved".into())));

    signal(nodes[0].pid, Signal::STOP);
    signal(nodes[3].pid, Signal::CONT);
    dev.run(&format!("namespace rotate {OWNER}")).ok();
    let client = super::open(&dev, "kept");
    let found = client.get("balance").wait().unwrap();
    assert!(matches!(found.as_deref(), Some(b"100" | b"unsaved")), "{found:?}");
    assert!(
        client.compare_and_swap("balance", found.as_deref(), Some(b"115")).wait().unwrap().wrote()
    );
    begin_rotation(&dev, &key);
    signal(nodes[0].pid, Signal::CONT);
    drop(go_on);
    comparison.wait().unwrap();
    assert_eq!(client.get("balance").wait(), Ok(Some(b"115".into())));
}
