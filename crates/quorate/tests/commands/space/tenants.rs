//! Namespaces that have no quota, and share small disks.

use quorate_client::ErrorKind;

use super::{VALUE, open, put_all, tenant, with_own_mounts, with_small_disks};
use crate::harness::eventually;

#[test]
fn a_writer_with_no_quota_leaves_room_for_the_others_and_can_be_revoked() {
    with_own_mounts(|| {
        let dev = with_small_disks(4, 96);
        dev.run("put mine v").ok();
        let (_, client) = tenant(&dev);
        let is_refused = |key: &usize| {
            put_all(&client, *key..key + 1).is_err_and(|it| it.kind() == ErrorKind::NoRoom)
        };
        let saved = 1000 - (0..1000).filter(is_refused).count();
        assert!(saved * VALUE > 48 << 20, "it has saved only {saved} values");
        put_all(&open(&dev, "cluster/client/client.toml"), 0..10).unwrap();
        eventually("the revocation ends", || {
            dev.run("namespace revoke tenant.cred --owner tenant.owner").code == 0
        });
    });
}

#[test]
fn deletes_give_a_namespace_at_its_share_room_again() {
    with_own_mounts(|| {
        let dev = with_small_disks(4, 96);
        dev.run("put mine v").ok();
        let (_, client) = tenant(&dev);
        let is_saved = |key: &usize| put_all(&client, *key..key + 1).is_ok();
        assert!((0..1000).filter(is_saved).count() < 1000);
        for key in (0..500).step_by(5) {
            eventually("the key is deleted", || client.delete(format!("k{key}")).wait().is_ok());
        }
        (1000..1040).for_each(|key| eventually("a new key fits", || is_saved(&key)));
    });
}
