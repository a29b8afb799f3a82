//! `namespace revoke --expired`.

use std::collections::BTreeSet;

use quorate_client::keys::Role;
use quorate_protocol::credential::Grant;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::era::MAX_LISTED;

use super::{OWNER, issue, latest, rotator};
use crate::harness::{Dev, finish, shift_clock};

#[test]
fn the_signatures_of_expired_credentials_are_voided_and_no_others() {
    let dev = Dev::start("--gateways 0");
    let revoke = || dev.run(&format!("namespace revoke --expired {OWNER} --json"));
    revoke().fails(2, "lists no credential");
    let (lasting, client) = issue(&dev, "lasting", "writer");
    client.put("key", "value").wait().unwrap();
    assert_eq!(revoke().json()["revoked"], serde_json::json!([]));

    let issue_yesterday = |name: &str, life: &str| {
        let line = format!("namespace issue {name} {OWNER} --role writer --expires-in {life}");
        finish(shift_clock(&mut dev.command(&line), "-1d"), b"").ok()
    };
    let expired = BTreeSet::from(["a", "b"].map(|name| issue_yesterday(name, "1h")));
    let current = issue_yesterday("c", "2d");
    let revoked: BTreeSet<String> =
        serde_json::from_value(revoke().json()["revoked"].take()).unwrap();
    assert_eq!(revoked, expired);
    let (_, rotator) = rotator(&dev);
    for key in expired.iter().chain([&current, &lasting]) {
        assert_eq!(rotator.charter().has_revoked(&key.parse().unwrap()), expired.contains(key));
    }
    assert_eq!(revoke().json()["revoked"], serde_json::json!([]));
    assert_eq!(client.get("key").wait().unwrap().unwrap(), b"value");
}

/// Adds more expired credentials to the owner's list than a charter can revoke.
fn list_too_many(dev: &Dev, role: Role) {
    let namespace = latest(dev).namespace;
    let line = |number: usize| {
        let mut holder = PublicKey([role as u8; 32]);
        holder.0[..size_of::<usize>()].copy_from_slice(&number.to_le_bytes());
        let grant = Grant { namespace, holder, role, expires: Some(1) };
        quorate_files::public_line("granted", &(grant, "job"))
    };
    let lines = String::from_iter((0..=MAX_LISTED).map(line));
    quorate_files::append(&dev.path("cluster/client/dev.owner.issued"), lines.as_bytes()).unwrap();
}

#[test]
fn too_many_expired_credentials_leave_room_to_revoke_a_thief_and_a_rotation_ends_them() {
    let dev = Dev::start("--gateways 0");
    ["kept", "thief"].iter().for_each(|it| drop(issue(&dev, it, "writer")));
    let revoke = |what| dev.run(&format!("namespace revoke {what} {OWNER}"));
    list_too_many(&dev, Role::Reader);
    revoke("--expired").ok();
    list_too_many(&dev, Role::Writer);
    revoke("--expired").fails(2, "rotate");
    revoke("thief").ok();
    dev.run("--config thief.toml put key value").fails(2, "revoked");
    dev.run(&format!("namespace rotate {OWNER} --keep kept")).ok();
    revoke("--expired").ok();
}

#[test]
fn a_fast_clock_revokes_no_credential_that_has_yet_to_expire_and_begins_no_era() {
    let dev = Dev::start("--gateways 0");
    dev.run(&format!("namespace issue brief {OWNER} --role writer --expires-in 30m")).ok();
    issue(&dev, "thief", "writer");
    dev.run(&format!("namespace revoke thief {OWNER}")).ok();
    let before = latest(&dev);
    let ran = dev.run_an_hour_ahead(&format!("namespace revoke --expired {OWNER} --json"));
    assert_eq!(ran.json()["revoked"], serde_json::json!([]));
    assert_eq!(latest(&dev), before);
}
