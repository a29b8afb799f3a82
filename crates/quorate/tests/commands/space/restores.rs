//! Restores of a backup over a namespace that has little room.

use std::collections::BTreeSet;

use quorate_client::collections::Data;

use super::*;

const RESTORE: &str = "--config tenant.toml restore b --identity key --overwrite";

fn export(dev: &Dev) -> BTreeSet<String> {
    crate::released::entries(&dev.run("--config tenant.toml export -").ok())
}

/// Backs the tenant up, and leaves it a fifth more room than that takes. Returns an export.
fn back_up_and_limit(dev: &Dev, namespace: &str, least_bytes: u64) -> BTreeSet<String> {
    dev.run("backup-key key").ok();
    dev.run("--config tenant.toml backup b --recipient key.pub").ok();
    let used = || usage(dev, namespace)["bytes_per_server"].as_u64().unwrap();
    eventually("the servers have counted it", || used() >= least_bytes);
    dev.run(&format!("namespace quota {namespace} {}", used() * 6 / 5)).ok();
    export(dev)
}

#[test]
fn an_overwriting_restore_of_long_lists_needs_no_more_room_than_they_take() {
    let dev = Dev::start("--gateways 0");
    let (namespace, client) = tenant(&dev);
    let list = |byte| Data::List(vec![vec![byte; 100]; 12_000]).encode().unwrap();
    for name in ["a", "b", "c", "d"] {
        client.put_whole(name, list(b'1')).wait().unwrap();
    }
    let expected = back_up_and_limit(&dev, &namespace, 4_800_000);
    for name in ["a", "b"] {
        client.delete(name).wait().unwrap();
        client.sweep_lists().wait().unwrap();
        client.put_whole(name, list(b'2')).wait().unwrap();
    }
    let before = client.get_versioned_content("d").wait().unwrap();

    dev.run(RESTORE).ok();
    assert!(export(&dev) == expected);
    let after = client.get_versioned_content("d").wait().unwrap();
    assert!(after.0 == before.0, "an equal list has new pages");
    assert!(after.1 != before.1, "no write outranks those of unknown outcome");
}

#[test]
fn an_overwriting_restore_shrinks_the_keys_that_have_grown_before_it_needs_their_room() {
    let dev = Dev::start("--gateways 0");
    let (namespace, client) = tenant(&dev);
    // A backup is in the order of the ids.
    let mut names = Vec::from_iter((0..20).map(|number| format!("k{number}")));
    names.sort_by_key(|name| client.id(name));
    let put = |names: &[String], length| {
        names.iter().for_each(|name| _ = client.put(name, vec![b'v'; length]).wait().unwrap());
    };
    let (first, last) = names.split_at(10);
    put(first, VALUE);
    put(last, 1);
    let expected = back_up_and_limit(&dev, &namespace, 1_000_000);
    put(first, 1);
    put(last, VALUE);

    dev.run(RESTORE).ok();
    assert!(export(&dev) == expected);
}
