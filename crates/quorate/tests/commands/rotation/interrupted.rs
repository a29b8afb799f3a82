//! A rotation that is resumed after its data key's holders have changed.

use std::{fs, thread};

use quorate_client::ScanPosition;
use quorate_client::rotation::{Era, RotationError};

use super::{OWNER, follows, generation, issue, latest, left_behind, open, rotator};
use crate::harness::{Dev, eventually};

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

/// A pass that is stopped stands for one that takes hours.
#[test]
fn a_second_theft_gets_a_new_key_while_the_last_rotation_is_at_work() {
    let dev = Dev::start("--gateways 0 --groups 2");
    let [(_, web), (_, _)] = ["web", "stolen"].map(|name| issue(&dev, name, "writer"));
    let names = Vec::from_iter((0..20_000).map(|number| format!("key{number}")));
    for some in names.chunks(2000) {
        let puts = Vec::from_iter(some.iter().map(|name| web.put(name, name)));
        puts.into_iter().for_each(|put| drop(put.wait().unwrap()));
    }
    let oldest = follows(&dev, dev.run(&format!("namespace rotate {OWNER} --keep web stolen")), 1);
    web.put("old", "value").wait().unwrap();

    // A lock that is held, on a rotation that has done some keys.
    let (_, mut slow) = rotator(&dev);
    let members = Vec::from_iter(slow.charter().members().copied());
    slow.begin(&members).unwrap();
    let leaked = slow.charter().keyring.current.0;
    let lock = fs::File::create(dev.path("cluster/client/dev.owner.rotation.lock")).unwrap();
    lock.lock().unwrap();
    dev.run(&format!("namespace rotate {OWNER}")).fails(2, "another command is rotating");
    thread::scope(|scope| {
        let mut second = None;
        let ended = slow.finish(None, |_, _| {
            if second.is_some() {
                return;
            }
            dev.run(&format!("namespace revoke stolen {OWNER}")).ok();
            second = Some(scope.spawn(|| dev.run(&format!("namespace rotate {OWNER}"))));
            eventually("the new key is in effect", || generation(&dev) > leaked);
            let charter = latest(&dev);
            assert!(charter.keyring.is_rotating && charter.retired.contains_key(&Era(oldest)));
            assert_eq!(charter.members_only_from, Some(Era(oldest)), "a pass has ended");
            // A new client has only the keys that this charter gives it.
            let fresh = open(&dev, "web");
            fresh.put("new", "value").wait().unwrap();
            let found = fresh.multi_get(names.iter().step_by(50)).wait().into_iter();
            assert!(
                found.zip(names.iter().step_by(50)).all(|it| it.0 == Ok(Some(it.1.clone().into())))
            );
        });
        assert!(matches!(ended, Err(RotationError::Overtaken)), "{ended:?}");
        drop(lock);
        let ran = second.unwrap().join().unwrap();
        assert!(String::from_utf8_lossy(&ran.stdout).contains("covered 20002 keys"));
        follows(&dev, ran, leaked);
    });
    assert!(!latest(&dev).keyring.is_rotating);
    assert_eq!(open(&dev, "web").get("old").wait(), Ok(Some(b"value".into())));
}

#[test]
fn a_pass_that_overtakes_another_covers_the_keys_that_that_one_had_done() {
    let dev = Dev::start("--gateways 0");
    let [(web, client), (stolen, _)] = ["web", "stolen"].map(|name| issue(&dev, name, "writer"));
    let puts = Vec::from_iter((0..500).map(|number| client.put(format!("key{number}"), "v")));
    puts.into_iter().for_each(|put| drop(put.wait().unwrap()));
    let leaked = interrupt(&dev, &[&web, &stolen]);
    let halfway = ScanPosition::default().part(|slot| slot >= 2048);
    let path = dev.path("cluster/client/dev.owner.rotation.bookmark");
    quorate_files::write_public(&path, "rotation-bookmark", &(Era(leaked), None::<Era>, halfway))
        .unwrap();
    dev.run(&format!("namespace revoke stolen {OWNER}")).ok();
    let ran = dev.run(&format!("namespace rotate {OWNER}"));
    assert!(String::from_utf8_lossy(&ran.stdout).contains("covered 500 keys"));
    follows(&dev, ran, leaked);
}
