//! An owner with two copies of its file, and records that are older, foreign or cut short.

use std::fs;
use std::thread;

use super::{OWNER, issue};
use crate::harness::Dev;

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
    assert!(rotate("kept").ok().contains("generation 4"));
    fs::write(dev.path(RECORD), &older[..older.len() / 2]).unwrap();
    assert!(rotate("kept").ok().contains("generation 5"));
    assert_eq!(kept.get("k").wait(), Ok(Some(b"value".into())));
    assert!(dropped.put("k", "other").wait().is_err());

    dev.run("namespace create other").ok();
    dev.run("namespace issue theirs --owner other --role reader").ok();
    fs::copy(dev.path(RECORD), dev.path("other.rotation")).unwrap();
    dev.run("namespace rotate --owner other --keep theirs").fails(2, "not signed by the owner");
}
