//! A rotation that is resumed after its data key's holders have changed.

use quorate_client::rotation::RotationError;

use super::{OWNER, follows, generation, issue, latest, left_behind, rotator};
use crate::harness::Dev;

/// Begins a rotation that keeps `keys`, and returns its generation.
fn interrupt(dev: &Dev, keys: &[&String]) -> u32 {
    rotator(dev).1.begin(&Vec::from_iter(keys.iter().map(|key| key.parse().unwrap()))).unwrap();
    generation(dev)
}

#[test]
fn a_resumed_rotation_replaces_a_data_key_that_a_revoked_credential_has() {
    let dev = Dev::start("--gateways 0");
    let (web, client) = issue(&dev, "web", "writer");
    client.put("key", "value").wait().unwrap();
    for (name, options) in [("first", " --keep web"), ("second", "")] {
        let (stolen, _) = issue(&dev, name, "writer");
        let leaked = interrupt(&dev, &[&web, &stolen]);
        dev.run(&format!("namespace revoke {name} {OWNER}")).ok();
        follows(&dev, dev.run(&format!("namespace rotate {OWNER}{options}")), leaked);
        assert!(!latest(&dev).keyring.is_rotating);
        assert_eq!(client.get("key").wait(), Ok(Some(b"value".into())));
    }
}

#[test]
fn revoking_a_credential_that_lacks_the_new_key_costs_no_second_rotation() {
    let dev = Dev::start("--gateways 0");
    let [web, _] = ["web", "stolen"].map(|name| issue(&dev, name, "writer").0);
    interrupt(&dev, &[&web]);
    dev.run(&format!("namespace revoke stolen {OWNER}")).ok();
    follows(&dev, dev.run(&format!("namespace rotate {OWNER} --keep web")), 1);
}

#[test]
fn a_credential_that_was_shared_meanwhile_outlasts_a_repeated_command() {
    let dev = Dev::start("--gateways 0");
    let [(web, _), (late, client)] = ["web", "late"].map(|name| issue(&dev, name, "writer"));
    let resume = |options| {
        let begun = interrupt(&dev, &[&web]);
        dev.run(&format!("namespace share late {OWNER}")).ok();
        (begun, dev.run(&format!("namespace rotate {OWNER}{options}")))
    };
    follows(&dev, resume("").1, 1);
    client.put("key", "value").wait().unwrap();

    let (begun, ran) = resume(" --keep web");
    ran.fails(2, &format!("--keep leaves out {late}"));
    assert!(generation(&dev) == begun && !latest(&dev).keyring.is_rotating);
    client.put("key", "value").wait().unwrap();
    follows(&dev, dev.run(&format!("namespace rotate {OWNER} --keep web")), begun);
    assert_eq!(client.get("key").wait(), Err(left_behind(&dev)));
}

#[test]
fn a_paused_rotation_does_not_take_another_copys_for_its_own() {
    let dev = Dev::start("--gateways 0");
    let [web, _] = ["web", "stolen"].map(|name| issue(&dev, name, "writer").0);
    let (_, mut paused) = rotator(&dev);
    paused.begin(&[web.parse().unwrap()]).unwrap();
    dev.run(&format!("namespace rotate {OWNER}")).ok();
    dev.run(&format!("namespace rotate {OWNER} --keep web stolen")).ok();
    assert!(matches!(paused.finish(None, |_, _| {}), Err(RotationError::Overtaken)));
}
