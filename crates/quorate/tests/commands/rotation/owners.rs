//! An owner's slips: two copies of its file, revoked credentials, and records that are older, foreign
//! or cut short.

use std::fs;
use std::thread;

use super::{OWNER, follows, generation, issue, left_behind};
use crate::harness::{Dev, run};

const RECORD: &str = "cluster/client/dev.owner.rotation";

#[test]
fn of_two_rotations_at_once_at_most_one_succeeds() {
    let dev = Dev::start("--groups 2");
    let clients = ["a", "b"].map(|name| issue(&dev, name, "writer").1);
    let puts: Vec<_> = (0..2000).map(|key| clients[0].put(key.to_string(), "value")).collect();
    puts.into_iter().for_each(|put| drop(put.wait().unwrap()));
    for name in ["a", "b"] {
        fs::copy(dev.path("cluster/client/dev.owner"), dev.path(&format!("{name}.owner"))).unwrap();
    }
    let rotate = |name| dev.run(&format!("namespace rotate --owner {name}.owner --keep {name}"));

    let ran = thread::scope(|scope| {
        ["a", "b"].map(|name| scope.spawn(move || rotate(name))).map(|run| run.join().unwrap())
    });
    let winner = ran.iter().position(|ran| ran.code == 0).expect("one of them is chosen");
    let loser = 1 - winner;
    ran[loser].fails(3, "another copy of the owner's file");
    clients[winner].put("k", "kept").wait().unwrap();
    assert!(clients[loser].put("k", "dropped").wait().is_err());

    rotate(["a", "b"][loser]).ok();
    assert_eq!(clients[loser].get("k").wait(), Ok(Some(b"kept".into())));
    assert_eq!(clients[loser].get("7").wait(), Ok(Some(b"value".into())));
    assert!(clients[winner].put("k", "dropped").wait().is_err());
}

#[test]
fn a_rotation_record_that_is_older_cut_short_or_foreign_misleads_nobody() {
    let dev = Dev::start("");
    let [(_, kept), (_, dropped)] = ["kept", "dropped"].map(|name| issue(&dev, name, "writer"));
    kept.put("k", "value").wait().unwrap();
    let rotate = |keep| dev.run(&format!("namespace rotate {OWNER} --keep {keep}"));
    rotate("kept dropped").ok();
    let older = fs::read(dev.path(RECORD)).unwrap();
    rotate("kept").ok();

    fs::write(dev.path(RECORD), &older).unwrap();
    let third = generation(&dev);
    let fourth = follows(&dev, rotate("kept"), third);
    fs::write(dev.path(RECORD), &older[..older.len() / 2]).unwrap();
    follows(&dev, rotate("kept"), fourth);
    assert_eq!(kept.get("k").wait(), Ok(Some(b"value".into())));
    assert!(dropped.put("k", "other").wait().is_err());

    dev.run("namespace create other").ok();
    dev.run("namespace issue theirs --owner other --role reader").ok();
    fs::copy(dev.path(RECORD), dev.path("other.rotation")).unwrap();
    dev.run("namespace rotate --owner other --keep theirs").fails(2, "not signed by the owner");
}

#[test]
fn a_revoked_credential_is_not_given_the_data_key() {
    let dev = Dev::start("");
    let [_, (thief, _)] = ["kept", "thief"].map(|name| issue(&dev, name, "writer"));
    fs::copy(dev.path("cluster/client/dev.owner"), dev.path("copy.owner")).unwrap();
    dev.run("namespace revoke thief --owner copy.owner").ok();
    let refusal = format!("{thief} has been revoked");
    dev.run(&format!("namespace rotate {OWNER} --keep kept thief")).fails(2, &refusal);
    follows(&dev, dev.run(&format!("namespace rotate {OWNER} --keep kept")), 1);
    dev.run(&format!("namespace share thief {OWNER}")).fails(2, &refusal);
}

#[test]
fn a_list_of_issued_credentials_that_is_foreign_or_cut_short_vouches_for_no_key() {
    let dev = Dev::start("");
    let (key, client) = issue(&dev, "ours", "writer");
    dev.run("namespace create other").ok();
    let theirs = dev.run("namespace issue theirs --owner other --role reader").ok();
    let list = dev.path("cluster/client/dev.owner.issued");
    let (own, foreign) = (fs::read(&list).unwrap(), fs::read(dev.path("other.issued")).unwrap());

    fs::write(&list, [&foreign, &own[..own.len() - 9]].concat()).unwrap();
    for key in [&key, &theirs] {
        dev.run(&format!("namespace revoke {key} {OWNER}")).fails(2, "nothing was done");
    }
    client.put("k", "value").wait().unwrap();
    fs::write(&list, own.repeat(2)).unwrap();
    dev.run(&format!("namespace revoke {key} {OWNER}")).ok();
    assert!(client.put("k", "value").wait().is_err());
}

/// It runs them with no configuration in the environment, as an owner's offline machine has none.
#[test]
fn the_manuals_commands_lock_out_a_stolen_credential() {
    let dev = Dev::start("");
    let [(_, web), (reports_key, reports), (stolen_key, stolen), (_, forgotten)] =
        ["web.cred", "reports", "stolen", "forgotten"].map(|name| issue(&dev, name, "writer"));
    web.put("k", "value").wait().unwrap();
    for (from, to) in [
        ("client/dev.owner", "shop.owner"),
        ("client/dev.owner.issued", "shop.owner.issued"),
        ("operator/cluster.map", "cluster.map"),
    ] {
        fs::copy(dev.path("cluster").join(from), dev.path(to)).unwrap();
    }
    let manual = include_str!("../../../../../docs/keys.md");
    let section =
        manual.split("\n## ").find(|text| text.starts_with("When a credential is stolen"));
    for line in section.unwrap().lines().filter_map(|line| line.strip_prefix("quorate ")) {
        let line = line.replace("STOLEN_PUBLIC_KEY", &stolen_key);
        run(dev.dir(), &line.replace("REPORTS_PUBLIC_KEY", &reports_key)).ok();
    }

    assert_eq!(reports.get("k").wait(), Ok(Some(b"value".into())));
    assert!(stolen.get("k").wait().is_err());
    for name in ["k", "never written"] {
        assert_eq!(forgotten.get(name).wait(), Err(left_behind(&dev)));
    }
}

fn flip(dev: &Dev, name: &str, byte: usize, bit: u8) {
    let mut bytes = fs::read(dev.path(name)).unwrap();
    bytes[byte] ^= bit;
    fs::write(dev.path(name), bytes).unwrap();
}

#[test]
fn a_flipped_bit_in_a_side_file_blocks_no_revocation() {
    let dev = Dev::start("--gateways 0");
    issue(&dev, "first", "writer");
    dev.run(&format!("namespace revoke first {OWNER}")).ok();
    let [kind, version] = ["quorate-public:", "quorate-public:charter:"].map(str::len);
    for (byte, bit) in [(60, 0x80), (kind, 1), (version, 2)] {
        let (key, thief) = issue(&dev, &format!("thief{byte}"), "writer");
        flip(&dev, RECORD, byte, bit);
        flip(&dev, "cluster/client/dev.owner.issued", byte, bit);
        dev.run(&format!("namespace revoke {key} {OWNER}")).ok();
        assert!(thief.put("k", "value").wait().is_err());
    }
}

/// Only the record knows what the restore has undone.
#[test]
fn a_damaged_rotation_record_does_not_pass_for_mending_a_restore() {
    let dev = Dev::start("--gateways 0");
    ["kept", "thief"].into_iter().for_each(|name| drop(issue(&dev, name, "writer")));
    dev.run(&format!("namespace revoke thief {OWNER}")).ok();
    flip(&dev, RECORD, 60, 1);
    let line = format!("namespace rotate {OWNER} --disks-restored");
    dev.run(&line).fails(2, "Name the credentials to let in");
    fs::remove_file(dev.path(RECORD)).unwrap();
    dev.run(&line).fails(2, "Name the credentials to let in");
    dev.run(&format!("{line} --keep kept")).ok();
}
