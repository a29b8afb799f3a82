//! What a credential can still do once a rotation has dropped it.

use super::{OWNER, issue};
use crate::harness::Dev;

#[test]
fn every_command_of_a_dropped_credential_says_why_it_fails() {
    let dev = Dev::start("");
    for name in ["kept", "dropped"] {
        issue(&dev, name, "writer");
    }
    dev.run("--config dropped.toml put key value").ok();
    dev.run(&format!("namespace rotate {OWNER} --keep kept")).ok();
    let can_stop = format!("can-stop {}", dev.manifest().nodes[0].name);
    for command in ["status", &can_stop, "get key", "put key stolen", "list", "export all.jsonl"] {
        dev.run(&format!("--config dropped.toml {command}")).fails(2, "was not given it");
    }
    // With the operator's key offline, the credential stands in for it.
    let key = dev.path("cluster/operator/operator.key");
    std::fs::rename(&key, dev.path("offline.key")).unwrap();
    let list = dev.path("cluster/operator/servers.toml");
    let renamed = std::fs::read_to_string(&list).unwrap().replace("node-0", "renamed");
    std::fs::write(list, renamed).unwrap();
    let apply = "--config dropped.toml cluster apply --timeout 1s";
    dev.run(apply).fails(2, "was not given it");

    dev.run(&format!("namespace share dropped {OWNER}")).ok();
    dev.run("--config dropped.toml status").ok();
}
