//! What release 0.2.0 added: transactions, deadlines, quotas and incremental backups.

use std::collections::BTreeSet;

use quorate_client::{Change, Client};

use super::{CRASHED, Site, entries, upgrade_in_place, upgrade_with_a_reboot};
use crate::harness::eventually;

const ARCHIVE: &str = "562c375/transactions.tar.gz";
const TRANSACTIONS: usize = 24;

fn keys(transaction: usize) -> [String; 3] {
    ["a", "b", "c"].map(|key| format!("{CRASHED}{transaction}/{key}"))
}

/// Whether any of the transaction's keys has an intent.
fn holds_a_lock(client: &Client, transaction: usize) -> bool {
    keys(transaction).iter().any(|key| client.is_locked(key).wait().unwrap())
}

/// Whether the transaction has taken effect. It may not show in part.
fn has_committed(client: &Client, transaction: usize) -> bool {
    let (old, new) = (Some(b"old".to_vec()), Some(b"new".to_vec()));
    let values = client.snapshot(keys(transaction)).wait().unwrap();
    let is_new = values == [new.clone(), None, new];
    assert!(is_new || values == [old.clone(), old, None], "{transaction}: {values:?}");
    is_new
}

fn committed(client: &Client) -> BTreeSet<usize> {
    (0..TRANSACTIONS).filter(|it| has_committed(client, *it)).collect()
}

/// Reads through the killed gateway's locks, and then sweeps them. Returns what has committed.
fn finish_crashed_transactions(site: &Site) -> BTreeSet<usize> {
    let reader = site.client("reader.toml");
    let answered: BTreeSet<usize> =
        site.read("answered.txt").lines().map(|it| it.parse().unwrap()).collect();
    assert!(answered.iter().all(|it| has_committed(&reader, *it)));
    let is_locked = |transaction| holds_a_lock(&reader, transaction);
    assert!(answered.iter().copied().any(is_locked), "no committed transaction has left a lock");
    let is_undecided = |it| is_locked(it) && !has_committed(&reader, it);
    assert!((0..TRANSACTIONS).any(is_undecided), "no undecided transaction has left a lock");

    let writer = site.client("writer.toml");
    eventually("the committed ones are cleaned up", || {
        writer.sweep().wait().is_ok() && !answered.iter().copied().any(is_locked)
    });
    let finished = committed(&writer);
    assert!(finished.is_superset(&answered), "only {finished:?} of {answered:?} took effect");
    finished
}

/// The release's full backup restores, and its incremental one is the base of another.
fn check_chain_of_backups(site: &Site) {
    let restore = |name| format!("restore {name} --identity backup.key --signer reader.credential");
    assert_eq!(site.load("first", &restore("base")), entries(&site.read("base.jsonl")));
    site.run("--config reader.toml backup next --base backup --recipient backup.key.pub").ok();
    assert_eq!(site.load("last", &restore("next")), site.expected);
}

fn carry_on(mut site: Site) {
    let finished = finish_crashed_transactions(&site);
    assert_eq!(site.run("namespace usage --json").json()["namespaces"][0]["quota"], 500_000_000);
    site.carry_on(1);
    assert_eq!(committed(&site.client("reader.toml")), finished);
    check_chain_of_backups(&site);

    // A lock whose transaction never got an entry stays until its key is next written.
    let writer = site.client("writer.toml");
    for key in (0..TRANSACTIONS).flat_map(keys) {
        writer.update(key, |_| Change::Delete).wait().unwrap();
    }
    assert!(!(0..TRANSACTIONS).any(|it| holds_a_lock(&writer, it)));
}

#[test]
fn a_group_with_crashed_transactions_upgrades_in_place() {
    carry_on(upgrade_in_place(ARCHIVE));
}

#[test]
fn a_group_with_crashed_transactions_upgrades_with_a_reboot() {
    carry_on(upgrade_with_a_reboot(ARCHIVE));
}

#[test]
fn a_group_of_the_third_release_with_crashed_transactions_upgrades() {
    carry_on(upgrade_in_place("9b5a03a/transactions.tar.gz"));
}

#[test]
fn a_group_of_the_fourth_release_with_crashed_transactions_upgrades() {
    carry_on(upgrade_in_place("ee12be6/transactions.tar.gz"));
}

#[test]
fn a_group_of_the_fifth_release_with_crashed_transactions_upgrades() {
    carry_on(upgrade_in_place("35692f8/transactions.tar.gz"));
}

#[test]
fn a_group_of_the_sixth_release_with_crashed_transactions_upgrades() {
    carry_on(upgrade_in_place("8422bb8/transactions.tar.gz"));
}
