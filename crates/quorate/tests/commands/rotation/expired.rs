//! `namespace revoke --expired`.

use std::collections::BTreeSet;

use super::{OWNER, issue, rotator};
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
