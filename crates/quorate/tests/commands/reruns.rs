//! Imports, backups and restores that meet others' work, and must not destroy it.

use std::fs::{self, File};
use std::io::Write;

use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::process::Signal;

use crate::drops::{self, await_records, restore_all, with_disks};
use crate::harness::{Background, Dev, eventually, signal};
use crate::rotation::restores::copy;

const BACKUP: &str = "backup b --recipient key.pub";
const RESTORE: &str = "restore b --identity key";

fn write_lines(dev: &Dev, pairs: &[(&str, &str)], rest: &str) {
    let line = |(key, value): &(&str, &str)| format!(r#"{{"key":"{key}","value":"{value}"}}"#);
    let lines: String = pairs.iter().map(|pair| line(pair) + "\n").collect();
    fs::write(dev.path("in"), lines + rest).unwrap();
}

/// The option for a reader whose calls outlast any pause.
pub fn reader(dev: &Dev) -> &'static str {
    dev.run("namespace issue reader --owner cluster/client/dev.owner --role reader").ok();
    let settings = "map_file = \"cluster/operator/cluster.map\"\ncredential_file = \"reader\"\n";
    fs::write(dev.path("reader.toml"), format!("{settings}timeout_ms = 120000\n")).unwrap();
    "--config reader.toml"
}

fn values<const N: usize>(dev: &Dev, keys: [&str; N]) -> [String; N] {
    keys.map(|key| String::from_utf8(dev.run(&format!("get {key}")).stdout).unwrap().trim().into())
}

#[test]
fn a_resumed_import_keeps_later_writes_though_one_of_its_keys_has_expired() {
    let dev = Dev::start("--gateways 0");
    let session = r#"{"key":"session","value":"s","expires_at_us":1500000000000000}"#;
    write_lines(&dev, &[("balance", "100")], &format!("{session}\noops"));
    dev.run("import in").fails(2, "in:3");
    dev.run("cas balance 25 --expect 100").ok();
    let rest = r#"{"key":"last","value":"7"}"#;
    write_lines(&dev, &[("balance", "100")], &format!("{session}\n{rest}"));
    dev.run("import in").fails(2, "(line 1) that an earlier run came to");
    assert_eq!(dev.run("import in --keep-changes --json").json()["changed_since"], 1);
    assert_eq!(values(&dev, ["balance", "last"]), ["25", "7"]);
}

#[test]
fn a_resumed_import_stops_at_a_deleted_key_until_it_is_told_what_to_do() {
    let dev = Dev::start("--gateways 0");
    let pairs = [("balance", "100"), ("session", "s"), ("last", "7"), ("balance", "101")];
    write_lines(&dev, &pairs[..2], "oops");
    dev.run("import in").fails(2, "in:3");
    dev.run("put balance 25").ok();
    dev.run("del session").ok();
    write_lines(&dev, &pairs, "");
    dev.run("import in").fails(2, "(line 1, 2) that an earlier run came to; pass --keep-changes");
    assert_eq!(values(&dev, ["balance", "session", "last"]), ["25", "", ""]);
    assert_eq!(dev.run("import in --keep-changes --json").json()["changed_since"], 2);
    assert_eq!(values(&dev, ["balance", "session", "last"]), ["25", "", "7"]);
}

#[test]
fn a_resumed_import_puts_only_the_begun_keys_that_nobody_has_written_since() {
    let dev = Dev::start("--gateways 0");
    let keys = ["new", "old", "put", "swapped", "deleted", "put-back"];
    write_lines(&dev, &keys.map(|key| (key, "100")), "");
    dev.run("put old 1").ok();
    dev.run("put put-back 1").ok();
    // A reader's run ends at its first put, and the test makes the puts that a killed run got through.
    dev.run(&format!("{} import in --overwrite", reader(&dev))).fails(2, "a write failed");
    keys[2..].iter().for_each(|key| _ = dev.run(&format!("put {key} 100")).ok());
    for write in ["cas swapped 25 --expect 100", "del deleted", "put put-back 1"] {
        dev.run(write).ok();
    }
    dev.run("import in --overwrite").fails(2, "(line 4, 5, 6) that an earlier run came to");
    assert_eq!(dev.run("import in --overwrite --keep-changes --json").json()["changed_since"], 3);
    assert_eq!(values(&dev, keys), ["100", "100", "100", "25", "", "1"]);
}

#[test]
fn a_resumed_import_stops_at_a_begun_key_that_was_made_to_expire_but_not_if_it_was_settled_or_rotated()
 {
    let rotate =
        "namespace rotate --owner cluster/client/dev.owner --keep cluster/client/dev.credential";
    for meanwhile in [&["expire k 1ms"][..], &["settle k"], &[rotate], &[rotate, rotate]] {
        let dev = Dev::start("--gateways 0");
        write_lines(&dev, &[("k", "new")], "");
        dev.run("put k old").ok();
        dev.run(&format!("{} import in --overwrite", reader(&dev))).fails(2, "a write failed");
        meanwhile.iter().for_each(|line| _ = dev.run(line).ok());
        if meanwhile == ["expire k 1ms"] {
            dev.run("import in --overwrite").fails(2, "(line 1) that an earlier run came to");
            fs::remove_file(dev.path("in.checkpoint")).unwrap();
        }
        dev.run("import in --overwrite").ok();
        assert_eq!(values(&dev, ["k"]), ["new"]);
    }
}

#[test]
fn an_import_resumes_from_a_checkpoint_in_the_format_of_0_3_0() {
    use quorate_protocol::crypto::Cluster;
    use quorate_protocol::record::{Id, Namespace, Version};

    let dev = Dev::start("--gateways 0");
    write_lines(&dev, &[("absent", "100"), ("written", "100"), ("deleted", "100")], "");
    ["put deleted 1", "del deleted"].iter().for_each(|line| _ = dev.run(line).ok());
    dev.run(&format!("{} import in", reader(&dev))).fails(2, "a write failed");
    let (path, kind) = (dev.path("in.checkpoint"), "import-checkpoint");
    type Start = (Cluster, Namespace, [u64; 3], Id);
    let (start, before, _): (Start, Vec<Option<Version>>, Option<u32>) =
        quorate_files::read_public(&path, kind).unwrap();
    // A run that takes the format of 0.4.0 gets as far as its first put.
    quorate_files::write_unshared(&path, kind, &(start, &before)).unwrap();
    dev.run("--config reader.toml import in").fails(2, "a write failed");
    let absent = (Some(Version { generation: 1, ..Version::ABSENT }), None::<Id>);
    // That release's versions did not say whether the key had a value.
    let deleted = (before[2].map(|it| Version { step: it.step & !(1 << 62), ..it }), None);
    quorate_files::write_unshared(&path, kind, &(start, vec![absent, absent, deleted])).unwrap();

    dev.run("put written 25").ok();
    assert_eq!(dev.run("import in --overwrite --keep-changes --json").json()["changed_since"], 1);
    assert_eq!(values(&dev, ["absent", "written", "deleted"]), ["100", "25", "100"]);
}

#[test]
fn a_resumed_import_puts_a_begun_key_whose_old_value_has_expired() {
    let dev = Dev::start("--gateways 0");
    write_lines(&dev, &[("k", "new")], "");
    let reader = reader(&dev);
    ["put k old", "expire k 5s"].iter().for_each(|line| _ = dev.run(line).ok());
    dev.run(&format!("{reader} import in --overwrite")).fails(2, "a write failed");
    eventually("the old value has expired", || dev.run("get k").code == 1);
    dev.run("import in --overwrite").ok();
    assert_eq!(values(&dev, ["k"]), ["new"]);
}

/// Follows the advice of an import that can't tell what has become of its key `k`.
fn assert_import_starts_anew(dev: &Dev) {
    for line in ["import in --keep-changes", "import in"] {
        dev.run(line).fails(2, "nothing shows whether 1 key (line 1)");
    }
    fs::remove_file(dev.path("in.checkpoint")).unwrap();
    dev.run("import in --keep-changes").ok();
    assert_eq!(values(dev, ["k"]), ["100"]);
}

#[test]
fn an_import_that_is_resumed_after_a_grace_does_not_call_an_absent_key_changed() {
    let (dev, writer) = drops::start();
    write_lines(&dev, &[("k", "100")], "");
    dev.run(&format!("{} import in", reader(&dev))).fails(2, "a write failed");
    writer.put("other", "1").wait().unwrap();
    writer.delete("other").wait().unwrap();
    await_records(&dev, 0);
    assert_import_starts_anew(&dev);
}

#[test]
fn an_import_that_is_resumed_after_a_restore_does_not_call_an_erased_key_changed() {
    let mut dev = Dev::start("--gateways 0");
    dev.run("put other 1").ok();
    with_disks(&mut dev, |_, node| copy(node));
    write_lines(&dev, &[("k", "100")], "oops");
    dev.run("import in").fails(2, "in:2");
    write_lines(&dev, &[("k", "100")], "");
    restore_all(&mut dev);
    assert_import_starts_anew(&dev);
}

/// Starts a backup to `b`, and pauses it before it has read a key.
fn paused_backup(dev: &Dev, reader: &str) -> Background {
    dev.pids().into_iter().for_each(|pid| signal(pid, Signal::STOP));
    let job = Background::start(&mut dev.command(&format!("{reader} {BACKUP}")), &dev.path("log"));
    eventually("the backup has opened its directory", || {
        let open = fs::read_dir(format!("/proc/{}/fd", job.0.id())).unwrap().flatten();
        open.flat_map(|it| fs::read_link(it.path())).any(|path| path.ends_with("b"))
    });
    signal(job.0.id(), Signal::STOP);
    dev.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
    job
}

#[test]
fn a_backup_whose_directory_is_renamed_finishes_there() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    dev.run("backup-key key").ok();
    let reader = reader(&dev);
    let mut first = paused_backup(&dev, reader);
    let renamed = fs::rename(dev.path("b"), dev.path("previous"));
    let second = dev.run(&format!("{reader} {BACKUP}"));
    let names = || Vec::from_iter(dev.path("b").read_dir().unwrap().map(|it| it.unwrap().path()));
    let own = names();
    signal(first.0.id(), Signal::CONT);
    renamed.unwrap();
    second.ok();
    assert!(first.0.wait().unwrap().success());
    assert_eq!(names(), own);
    for name in ["b", "previous"] {
        dev.run(&format!("{reader} check-backup {name} --identity key")).ok();
    }
}

/// Runs a restore, and `meanwhile` as that asks for its range's part. In a namespace that has keys it does so twice
/// before the listing that compares them, and again after that.
fn restore_around(dev: &Dev, has_listed: bool, meanwhile: &[&str]) -> (bool, String) {
    let mut paths = dev.path("b").read_dir().unwrap().map(|it| it.unwrap().path());
    let part = paths.find(|it| it.to_string_lossy().contains("part-0000000000")).unwrap();
    let (aside, bytes) = (dev.path("aside"), fs::read(&part).unwrap());
    let make_pipe = || mknodat(CWD, &part, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();
    fs::rename(&part, &aside).unwrap();
    make_pipe();
    let mut restore = Background::start(&mut dev.command(RESTORE), &dev.path("log"));
    let mut pipe = File::options().write(true).open(&part).unwrap();
    for _ in 0..if has_listed { 2 } else { 0 } {
        fs::remove_file(&part).unwrap();
        make_pipe();
        pipe.write_all(&bytes).unwrap();
        drop(pipe);
        pipe = File::options().write(true).open(&part).unwrap();
    }
    fs::rename(&aside, &part).unwrap();
    meanwhile.iter().for_each(|line| _ = dev.run(line).ok());
    eventually("the session has expired", || dev.run("get session").code == 1);
    pipe.write_all(&bytes).unwrap();
    drop(pipe);
    (restore.0.wait().unwrap().success(), fs::read_to_string(dev.path("log")).unwrap())
}

/// Leaves a backup with `session` in its range and two more keys in its last step, and a
/// namespace with `session` alone.
fn half_restored() -> Dev {
    half_restored_after("put session s")
}

fn half_restored_after(puts: &str) -> Dev {
    let dev = Dev::start("--gateways 0");
    puts.split(", ").for_each(|line| _ = dev.run(line).ok());
    let setup = "backup-key key, backup base --recipient key.pub, put balance 100, \
        put late 1, backup b --base base --recipient key.pub, del balance, del late";
    setup.split(", ").for_each(|line| _ = dev.run(line).ok());
    dev
}

#[test]
fn a_restore_resumes_while_its_keys_expire() {
    let dev = half_restored_after("put lasting 1, put session s --ttl 45s");
    let (succeeded, said) = restore_around(&dev, true, &["get session"]);
    assert!(succeeded, "{said}");
    assert_eq!(values(&dev, ["balance", "late"]), ["100", "1"]);
}

#[test]
fn no_key_that_comes_or_goes_hides_a_foreign_value_from_a_restore() {
    let dev = half_restored();
    dev.run("put balance 250").ok();
    let meanwhile = ["expire session 1ms", "put late 1"];
    let (succeeded, said) = restore_around(&dev, false, &meanwhile);
    assert!(!succeeded && said.contains("--overwrite"), "{said}");
    assert_eq!(values(&dev, ["balance"]), ["250"]);
}

#[test]
fn an_overwriting_restore_puts_a_key_that_already_has_its_value() {
    let dev = half_restored();
    let client = quorate_client::Client::open(dev.path("cluster/client/client.toml")).unwrap();
    let before = client.get_versioned("session").wait().unwrap();
    dev.run(&format!("{RESTORE} --overwrite")).ok();
    let after = client.get_versioned("session").wait().unwrap();
    assert!(after.value == before.value && after.version != before.version);
}

#[test]
fn a_restore_does_not_replace_a_key_that_is_written_after_its_check() {
    let dev = half_restored();
    let meanwhile = ["expire session 1ms", "put balance 250"];
    let (succeeded, said) = restore_around(&dev, true, &meanwhile);
    assert!(!succeeded && said.contains("--overwrite"), "{said}");
    assert_eq!(values(&dev, ["balance"]), ["250"]);
}

#[test]
fn a_resumed_import_stops_at_a_key_whose_old_value_was_put_back() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k old").ok();
    write_lines(&dev, &[("k", "new")], "oops");
    dev.run("import in --overwrite").fails(2, "in:2");
    dev.run("put k old").ok();
    write_lines(&dev, &[("k", "new"), ("last", "7")], "");
    dev.run("import in --overwrite").fails(2, "(line 1) that an earlier run came to");
    assert_eq!(values(&dev, ["k", "last"]), ["old", ""]);
}
