//! What must go on when another program has taken all the free space of every server.

use std::fs::File;
use std::io;

use quorate_client::{Change, Error, ErrorKind};

use super::{VALUE, open, put_all, tenant, with_own_mounts, with_small_disks};
use crate::harness::{Dev, Ran, eventually};

fn fill_disk(dev: &Dev, index: usize) {
    let node = &dev.manifest().nodes[index];
    let mut ballast = File::create(node.data_dir.join("ballast")).unwrap();
    // The store may give space back meanwhile.
    eventually("it is full", || {
        io::copy(&mut io::repeat(1), &mut ballast).unwrap_err();
        dev.status_of(&node.name)["state"] == "disk_full"
    });
}

fn fill_disks(dev: &Dev) {
    (0..dev.manifest().nodes.len()).for_each(|index| fill_disk(dev, index));
}

#[test]
fn updates_of_a_large_value_stop_no_other_namespace() {
    with_own_mounts(|| {
        let dev = with_small_disks(4, 32);
        dev.run("put mine v").ok();
        let (_, client) = tenant(&dev);
        client.put("large", vec![0; 1_000_000]).wait().unwrap();
        fill_disks(&dev);
        for turn in 1..=12 {
            // While compaction makes room, an update may be refused.
            let update =
                || client.update("large", move |_| Change::Set(vec![turn; 1_000_000])).wait();
            eventually("the update is saved", || update().is_ok());
        }
        eventually("a delete is saved", || dev.run("del mine").code == 0);
    });
}

#[test]
fn a_full_member_is_relied_on_only_in_a_full_group() {
    with_own_mounts(|| {
        let dev = with_small_disks(4, 32);
        dev.run("put mine v").ok();
        fill_disk(&dev, 1);
        assert!(dev.run("can-stop node-0").exits(1).contains("node-1 is disk_full"));
        fill_disk(&dev, 2);
        eventually("a server can be spared", || dev.run("can-stop node-0").code == 0);
    });
}

#[test]
fn a_first_revocation_ends() {
    with_own_mounts(|| {
        let dev = with_small_disks(4, 32);
        tenant(&dev).1.put("key", "value").wait().unwrap();
        fill_disks(&dev);
        dev.run("namespace revoke tenant.cred --owner tenant.owner").ok();
        dev.run("--config tenant.toml get key").fails(2, "revoked");
    });
}

#[test]
fn a_first_rotation_ends() {
    with_own_mounts(|| {
        let dev = with_small_disks(4, 32);
        let (_, client) = tenant(&dev);
        // A small disk takes few puts at a time, and refuses one while it still writes the last.
        let is_saved = |key| {
            let for_room = |error: &Error| assert_eq!(error.kind(), ErrorKind::NoRoom, "{error}");
            put_all(&client, key..key + 1).inspect_err(for_room).is_ok()
        };
        (0..40).for_each(|key| eventually("a put is saved", || is_saved(key)));
        drop(client);
        fill_disks(&dev);
        let owner = "--owner tenant.owner --map cluster/operator/cluster.map";
        let rotate = format!("namespace rotate {owner} --keep tenant.cred");
        // If compaction falls behind for long, the command stops, and the next one resumes. So even
        // the first run must have begun the rotation.
        let mut is_first = true;
        eventually("the rotation ends", || {
            let Ran { code, stderr, .. } = dev.run(&rotate);
            assert_eq!(stderr.contains("resuming"), !std::mem::take(&mut is_first), "{stderr}");
            assert!(code == 0 || stderr.contains("its disk is full"), "{stderr}");
            code == 0
        });
        let client = open(&dev, "tenant.toml");
        let get = |key| client.get(format!("k{key}")).wait().unwrap();
        assert!((0..40).all(|key| get(key) == Some(vec![7; VALUE])));
    });
}

#[test]
fn a_copy_of_moving_slots_leaves_the_reserve_to_deletes() {
    with_own_mounts(|| {
        let dev = super::shrink_disks(Dev::start("--groups 2"), 4, 48);
        let (_, client) = tenant(&dev);
        (0..80)
            .for_each(|key| eventually("it is saved", || put_all(&client, key..key + 1).is_ok()));
        (0..4).for_each(|index| fill_disk(&dev, index));
        let (before, nodes) = (super::log_bytes(&dev), dev.manifest().nodes);
        crate::changes::edit(&dev, |all| {
            all.retain(|it| nodes[..4].iter().any(|n| n.name == it.name))
        });
        assert_eq!(dev.run("cluster apply --timeout 5s").code, 3);
        let taken = super::log_bytes(&dev).saturating_sub(before);
        assert!(taken < 10 * VALUE as u64, "the copy has taken {taken} bytes of the reserve");
        for key in 0..80 {
            eventually("it is deleted", || client.delete(format!("k{key}")).wait().is_ok());
        }
        dev.run("cluster apply").ok();
    });
}
