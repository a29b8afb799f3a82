//! Disks that are restored from before the end of a rotation, as after a disaster.

use std::fs;
use std::process::Command;
use std::time::Duration;

use quorate::dev::NodeEntry;
use quorate_client::keys::Owner;
use quorate_client::rotation::{Charter, Era, EraCertificate, Rotator};
use quorate_client::{Client, Options};
use quorate_protocol::crypto::Signed;
use quorate_protocol::time::{Now, SECOND};
use rustix::process::Signal;

use super::forgotten::offer;
use super::{OWNER, issue, open, rotator};
use crate::harness::{Background, Dev, Ran, empty, eventually, finish, kill, signal};

const RECORD: &str = "cluster/client/dev.owner.rotation";
const KEEP: &str = "--keep kept cluster/client/dev.credential";

fn fill(client: &Client, count: usize) -> Vec<String> {
    let names: Vec<String> = (0..count).map(|index| format!("key{index}")).collect();
    let puts: Vec<_> = names.iter().map(|name| client.put(name, name)).collect();
    puts.into_iter().for_each(|put| drop(put.wait().unwrap()));
    names
}

#[track_caller]
fn check(client: &Client, names: &[String]) {
    for (name, read) in names.iter().zip(client.multi_get(names).wait()) {
        assert_eq!(read.unwrap().as_deref(), Some(name.as_bytes()));
    }
}

/// Stops the cluster, does something to each server's disk, and starts it as after a reboot.
pub(crate) fn with_each_disk(dev: &mut Dev, act: impl Fn(&NodeEntry)) {
    dev.stop();
    for node in dev.manifest().nodes {
        act(&node);
        empty(&node.runtime_dir);
    }
    dev.resume("");
}

pub(crate) fn copy(node: &NodeEntry) {
    let copy = node.data_dir.with_added_extension("copy");
    assert!(Command::new("cp").arg("-a").arg(&node.data_dir).arg(copy).status().unwrap().success());
}

/// Puts the copy back as a volume's snapshot would, with nothing to show that it is one.
pub(crate) fn restore(node: &NodeEntry) {
    restore_files(node);
    hide_copy(node);
}

pub(crate) fn hide_copy(node: &NodeEntry) {
    let birth = node.data_dir.join(quorate_store::BIRTH_FILE);
    // An empty disk has none.
    if birth.exists() {
        fs::remove_file(birth).unwrap();
    }
}

pub(crate) fn restore_files(node: &NodeEntry) {
    fs::remove_dir_all(&node.data_dir).unwrap();
    fs::rename(node.data_dir.with_added_extension("copy"), &node.data_dir).unwrap();
}

pub(crate) fn mark(node: &NodeEntry) -> Ran {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
    finish(command.args(["mark-restored", "--config"]).args(node.command.last()), b"")
}

pub(crate) fn end_restore(dev: &Dev, group: u16) {
    dev.run(&format!("cluster restore --group {group}")).ok();
    dev.reopen();
}

/// Restores the only group, as the manual says.
pub(crate) fn restore_all(dev: &mut Dev) {
    with_each_disk(dev, |node| {
        restore(node);
        mark(node).ok();
    });
    end_restore(dev, 0);
}

/// Runs a write that the first three servers store, and takes it back by restoring every disk. The
/// disks that have it are set aside.
fn take_back(dev: &mut Dev, write: &str) {
    with_each_disk(dev, copy);
    kill(dev.manifest().nodes[3].pid);
    dev.run(write).ok();
    with_each_disk(dev, |node| {
        fs::rename(&node.data_dir, node.data_dir.with_added_extension("later")).unwrap();
        fs::create_dir(&node.data_dir).unwrap();
        restore(node);
    });
    // Now no incarnation that those disks know is news.
    with_each_disk(dev, |_| {});
}

/// Reboots a server after `change`, and waits until it votes.
fn reboot(dev: &Dev, node: &NodeEntry, change: impl FnOnce()) -> Background {
    kill(node.pid);
    change();
    empty(&node.runtime_dir);
    let server = dev.restart(node);
    eventually("the server votes", || dev.status_of(&node.name)["state"] == "voting");
    server
}

/// Starts a server on the disk that [`take_back`] set aside.
fn bring_back(dev: &Dev, node: &NodeEntry) -> Background {
    reboot(dev, node, || {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(node.data_dir.with_added_extension("later"), &node.data_dir).unwrap();
    })
}

#[test]
fn disks_from_before_a_rotation_lose_no_key() {
    let mut dev = Dev::start("");
    let ((_, gateway), (_, dropped)) =
        (issue(&dev, "kept", "writer"), issue(&dev, "old", "writer"));
    dev.run(&format!("namespace rotate {OWNER} {KEEP} old")).ok();
    let names = fill(&dropped, 50);
    drop(dropped);
    with_each_disk(&mut dev, copy);
    for _ in 0..2 {
        dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    }
    check(&gateway, &names);
    drop(gateway);

    let (owner, before) = rotator(&dev);
    let (map, record) = (open(&dev, "kept").map(), before.certificate().cloned());
    drop(before);
    with_each_disk(&mut dev, |node| {
        restore(node);
        mark(node).ok();
    });
    dev.run("cluster restore --group 0").ok();
    // Unlike the command, this encrypts no key again.
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    Rotator::open(&owner, map, options, record.as_ref()).unwrap().reopen(None).unwrap();
    dev.run("--config kept.toml put since saved").ok();
    let client = Client::open(dev.path("kept.toml")).unwrap();
    // The keys are under a data key that is older than either of the keyring's.
    check(&client, &names);
    dev.run("--config old.toml get since").fails(2, "was not given it");
    dev.run("--config kept.toml export all.jsonl").ok();
    assert_eq!(client.get("never written").wait(), Ok(None));
    client.put("later", "saved too").wait().unwrap();

    // A new member must get the old records, though it knows that the rotations were completed.
    for node in dev.manifest().nodes.iter().take(3) {
        dev.run(&format!("dev replace {} --dir cluster", node.name)).ok();
    }
    check(&client, &names);
    dev.run(&format!("namespace rotate {OWNER} {KEEP} --disks-restored")).ok();
    check(&client, &names);
    assert_eq!(dev.run("--config kept.toml get since").ok(), "saved");
    assert_eq!(dev.run("--config kept.toml get later").ok(), "saved too");
}

#[test]
fn a_group_that_is_restored_alone_loses_no_key_even_where_its_slots_move() {
    let mut dev = Dev::start("--groups 2");
    let (_, gateway) = issue(&dev, "kept", "writer");
    let names = fill(&gateway, 100);
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    check(&gateway, &names);

    with_each_disk(&mut dev, |node| {
        if node.group == 0 {
            restore(node);
        }
    });
    end_restore(&dev, 0);
    check(&gateway, &names);
    dev.run("dev grow --dir cluster").ok();
    check(&gateway, &names);
    // The new group has slots that were restored, and slots that were not.
    let newcomer = dev.manifest().nodes.into_iter().find(|node| node.group == 2).unwrap();
    dev.run(&format!("dev replace {} --dir cluster", newcomer.name)).ok();

    dev.run(&format!("namespace reopen {OWNER}")).ok();
    check(&gateway, &names);
}

#[test]
fn a_rotation_does_not_resume_past_what_a_restore_undid() {
    let mut dev = Dev::start("");
    let ((_, gateway), (_, dropped)) =
        (issue(&dev, "kept", "writer"), issue(&dev, "old", "reader"));
    let names = fill(&gateway, 20_000);
    with_each_disk(&mut dev, copy);
    let line = format!("namespace rotate {OWNER} {KEEP}");
    let mut running = Background::start(&mut dev.command(&line), &dev.path("rotate.log"));
    // A credential that was left out can read only the keys that have not been carried.
    let carried = || dropped.multi_get(&names[..30]).wait().into_iter().filter(Result::is_err);
    eventually("a third of the keys are carried", || carried().count() >= 10);

    // The command lives through the outage, and is run again if it gives up.
    signal(running.0.id(), Signal::STOP);
    restore_all(&mut dev);
    signal(running.0.id(), Signal::CONT);
    if !running.0.wait().unwrap().success() {
        dev.run(&line).ok();
    }
    check(&gateway, &names);
}

#[test]
fn a_rotation_that_outlives_a_restore_overwrites_no_later_write() {
    let mut dev = Dev::start("");
    let ((_, gateway), (_, dropped)) =
        (issue(&dev, "kept", "writer"), issue(&dev, "old", "reader"));
    let names = fill(&gateway, 10_000);
    drop(gateway);
    with_each_disk(&mut dev, copy);
    let line = format!("namespace rotate {OWNER} {KEEP}");
    let mut running = Background::start(&mut dev.command(&line), &dev.path("rotate.log"));
    let carried = || dropped.multi_get(&names[..30]).wait().into_iter().filter(Result::is_err);
    eventually("a third of the keys are carried", || carried().count() >= 10);
    signal(running.0.id(), Signal::STOP);
    drop(dropped);

    // No running client knows of the rotation, so these writes are in the old generation.
    with_each_disk(&mut dev, restore);
    let client = Client::open(dev.path("kept.toml")).unwrap();
    let puts: Vec<_> = names.iter().map(|name| client.put(name, "later")).collect();
    puts.into_iter().for_each(|put| drop(put.wait().unwrap()));

    signal(running.0.id(), Signal::CONT);
    if !running.0.wait().unwrap().success() {
        dev.run(&line).ok();
    }
    let values = client.multi_get(&names).wait().into_iter().map(Result::unwrap);
    let undone = values.filter(|value| value.as_deref() != Some(b"later"));
    assert_eq!(Vec::from_iter(undone.map(|value| value.map(String::from_utf8))), []);
}

/// The disks that come back never saw the rotation, and alone have the key.
#[test]
fn disks_of_another_history_are_restored_together() {
    let mut dev = Dev::start("");
    issue(&dev, "kept", "writer");
    take_back(&mut dev, "--config kept.toml put key saved");
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    with_each_disk(&mut dev, |node| {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(node.data_dir.with_added_extension("later"), &node.data_dir).unwrap();
    });
    end_restore(&dev, 0);

    dev.run(&format!("namespace reopen {OWNER}")).ok();
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

/// That is no restore, since each merges from a live group. So the history that they missed stands whole.
#[test]
fn disks_of_another_history_that_return_one_by_one_change_no_key() {
    let mut dev = Dev::start("");
    issue(&dev, "kept", "writer");
    take_back(&mut dev, "--config kept.toml put key erased");
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    let names = fill(&open(&dev, "kept"), 10);
    let nodes = dev.manifest().nodes;
    let _servers = Vec::from_iter(nodes.iter().map(|node| bring_back(&dev, node)));

    let check_all = || {
        let client = open(&dev, "kept");
        assert_eq!(client.get("key").wait(), Ok(None));
        check(&client, &names);
    };
    check_all();
    dev.run(&format!("namespace reopen {OWNER}")).ok();
    check_all();
}

#[test]
fn a_restore_that_the_operator_never_ends_loses_no_key() {
    let mut dev = Dev::start("");
    let (_, gateway) = issue(&dev, "kept", "writer");
    let names = fill(&gateway, 10);
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    with_each_disk(&mut dev, restore);

    dev.run(&format!("namespace reopen {OWNER}")).ok();
    check(&gateway, &names);
}

#[test]
fn a_write_that_was_erased_before_a_rotation_does_not_return_with_its_disk() {
    let mut dev = Dev::start("");
    ["kept", "old"].into_iter().for_each(|name| drop(issue(&dev, name, "writer")));
    take_back(&mut dev, "--config old.toml put stolen stolen");
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    let nodes = dev.manifest().nodes;
    let _holders = [bring_back(&dev, &nodes[0]), reboot(&dev, &nodes[1], || {})];

    let gateway = open(&dev, "kept");
    let names = fill(&gateway, 10);
    assert_eq!(gateway.get("stolen").wait(), Ok(None));
    check(&gateway, &names);
    dev.run(&format!("namespace rotate {OWNER}")).fails(2, "no rotation is under way");
}

#[test]
fn the_rotation_record_repeats_a_revocation_that_a_restore_erased() {
    let mut dev = Dev::start("--gateways 0");
    issue(&dev, "thief", "writer");
    dev.run("--config thief.toml put key before").ok();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace revoke thief {OWNER}")).ok();
    restore_all(&mut dev);
    dev.run("--config thief.toml put key between").ok();
    dev.run(&format!("namespace reopen {OWNER}")).ok();
    dev.run("--config thief.toml put key after").fails(2, "revoked");
}

#[test]
fn a_thief_whose_revocation_a_restore_erased_never_gets_in() {
    restore_past_a_revocation(false, true);
}

#[test]
fn a_thief_whose_revocation_a_salvage_erased_never_gets_in() {
    restore_past_a_revocation(true, true);
}

/// Only the list of credentials then has the revocation, as it does one by 0.3.0.
#[test]
fn a_revoked_thief_never_gets_in_after_a_restore_though_the_rotation_record_is_lost() {
    restore_past_a_revocation(false, false);
}

/// Runs the owner's command, while the credential `name` keeps trying to write. Every try must fail.
fn reopen_against(dev: &Dev, name: &str, flags: &str) {
    let put = || dev.run(&format!("--config {name}.toml put key after"));
    put().fails(3, "`quorate namespace reopen`");
    let line = format!("namespace reopen {OWNER} {flags}");
    let mut owner = Background::start(&mut dev.command(&line), &dev.path("reopen.log"));
    while owner.0.try_wait().unwrap().is_none() {
        assert_ne!(put().code, 0, "it got in");
    }
    assert!(owner.0.wait().unwrap().success(), "{:?}", fs::read_to_string(dev.path("reopen.log")));
}

fn restore_past_a_revocation(salvages: bool, has_record: bool) {
    let mut dev = Dev::start("--gateways 0");
    issue(&dev, "thief", "writer");
    dev.run("--config thief.toml put key before").ok();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace revoke thief {OWNER}")).ok();
    dev.stop();
    let _servers = Vec::from_iter(dev.manifest().nodes.iter().enumerate().map(|(at, node)| {
        restore(node);
        if salvages && at < 2 {
            empty(&node.data_dir);
        }
        mark(node).ok();
        empty(&node.runtime_dir);
        dev.restart(node)
    }));
    if salvages {
        eventually("the group is salvaged", || {
            dev.run("salvage --group 0 --accept-loss").code == 0
        });
    }
    if !has_record {
        fs::remove_file(dev.path(RECORD)).unwrap();
    }
    eventually("the restore ends", || dev.run("cluster restore --group 0").code == 0);
    reopen_against(&dev, "thief", if has_record { "" } else { "--keep-all" });
    dev.run("--config thief.toml put key after").fails(2, "revoked");
    assert_eq!(dev.run("get key").ok(), "before");
}

fn restore_past_a_rotation(has_record: bool) {
    let mut dev = Dev::start("--gateways 0");
    ["kept", "thief", "left-out"].iter().for_each(|it| drop(issue(&dev, it, "writer")));
    dev.run("--config kept.toml put key before").ok();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace revoke thief {OWNER}")).ok();
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    with_each_disk(&mut dev, |node| {
        restore(node);
        mark(node).ok();
    });
    dev.run("cluster restore --group 0").ok();
    if !has_record {
        fs::remove_file(dev.path(RECORD)).unwrap();
        dev.run(&format!("namespace reopen {OWNER}")).fails(2, "--keep");
    }
    reopen_against(&dev, "left-out", if has_record { "" } else { KEEP });
    dev.run("--config left-out.toml put key after").fails(2, "was not given it");
    dev.run("--config thief.toml get key").fails(2, "revoked");
    assert_eq!(dev.run("--config kept.toml get key").ok(), "before");
}

#[test]
fn a_left_out_writer_never_gets_in_after_a_restore() {
    restore_past_a_rotation(true);
}

#[test]
fn a_left_out_writer_never_gets_in_after_a_restore_though_the_rotation_record_is_lost() {
    restore_past_a_rotation(false);
}

#[test]
fn a_closed_namespace_names_the_command_and_stays_closed_wherever_its_keys_move() {
    let dev = Dev::start("--groups 2");
    let (_, client) = issue(&dev, "kept", "writer");
    let names = fill(&client, 30);
    let command = "`quorate namespace reopen`";
    assert!(dev.run("cluster restore --group 0").stderr.contains(command));
    dev.run("dev grow --dir cluster").ok();
    for read in client.multi_get(&names).wait() {
        assert!(read.unwrap_err().to_string().contains(command));
    }
    for status in ["status", "cluster status", "can-stop node-0"] {
        let ran = dev.run(status);
        assert!(String::from_utf8_lossy(&ran.stdout).contains(command), "{ran:?}");
    }
    dev.run("list").fails(3, command);
    for other in ["revoke kept", "share kept", "rotate --keep kept"] {
        dev.run(&format!("namespace {other} {OWNER}")).fails(3, command);
    }
    dev.run(&format!("namespace reopen {OWNER} --keep-all")).ok();
    check(&Client::open(dev.manifest().client_config).unwrap(), &names);
    dev.run("cluster status --strict").ok();
}

#[test]
fn a_namespace_that_the_copies_never_had_is_closed_too() {
    let mut dev = Dev::start("--gateways 0");
    with_each_disk(&mut dev, copy);
    dev.run("namespace create new.owner").ok();
    dev.run("namespace issue thief --owner new.owner --role writer").ok();
    let config = "map_file = 'cluster/operator/cluster.map'\ncredential_file = 'thief'";
    fs::write(dev.path("thief.toml"), config).unwrap();
    dev.run("namespace revoke thief --owner new.owner").ok();
    restore_all(&mut dev);
    dev.run("--config thief.toml put key value").fails(3, "`quorate namespace reopen`");
    dev.run("namespace reopen --owner new.owner").ok();
    dev.run("--config thief.toml put key value").fails(2, "revoked");
}

/// The clocks of the first restore were fast, and only the operator's directory is left to show that.
#[test]
fn a_second_restore_outranks_one_that_it_has_erased() {
    let mut dev = Dev::start("--gateways 0");
    let (_, client) = issue(&dev, "kept", "writer");
    client.put("key", "saved").wait().unwrap();
    drop(client);
    with_each_disk(&mut dev, copy);
    // An era ahead of the clocks has the same effect.
    let owner = Owner::load(&dev.path("cluster/client/dev.owner")).unwrap();
    let ahead = Era((Now::read().wall / SECOND) as u32 + 3600);
    let charter = Charter { era: ahead, ..Charter::first(owner.namespace()) };
    let charter = Signed::new(&open(&dev, "kept").map().cluster, &owner.own_access().key, charter);
    let admission = owner.own_access().credential.admission.clone();
    offer(&dev, &EraCertificate::Charter(Box::new((admission, charter))));
    end_restore(&dev, 0);
    let erased = open(&dev, "kept").last_recovery().unwrap().unwrap();
    assert!(erased > ahead);

    restore_all(&mut dev);
    assert!(open(&dev, "kept").last_recovery().unwrap().unwrap() > erased);
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

#[test]
fn another_copys_charter_after_a_restore_undoes_no_revocation_and_no_rotation() {
    for rotates in [false, true] {
        let mut dev = Dev::start("--gateways 0");
        ["kept", "thief", "left-out", "leaver"]
            .iter()
            .for_each(|it| drop(issue(&dev, it, "writer")));
        fs::copy(dev.path("cluster/client/dev.owner"), dev.path("second.owner")).unwrap();
        dev.run("--config kept.toml put key saved").ok();
        with_each_disk(&mut dev, copy);
        dev.run(&format!("namespace revoke thief {OWNER}")).ok();
        if rotates {
            dev.run(&format!("namespace rotate {OWNER} {KEEP} leaver")).ok();
        }
        restore_all(&mut dev);
        dev.run("namespace revoke leaver --owner second.owner").ok();
        dev.run(&format!("namespace reopen {OWNER}")).ok();

        for (name, is_out) in [("thief", true), ("leaver", true), ("left-out", rotates)] {
            let ran = dev.run(&format!("--config {name}.toml put other value"));
            assert_eq!(ran.code, if is_out { 2 } else { 0 }, "{name}: {}", ran.stderr);
        }
        dev.run("--config thief.toml get key").fails(2, "revoked");
        assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
    }
}

#[test]
fn a_revoked_thief_loses_the_data_key_that_another_copy_gave_it_after_a_restore() {
    let mut dev = Dev::start("--gateways 0");
    ["kept", "thief"].iter().for_each(|it| drop(issue(&dev, it, "writer")));
    fs::copy(dev.path("cluster/client/dev.owner"), dev.path("second.owner")).unwrap();
    dev.run("--config kept.toml put key saved").ok();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace revoke thief {OWNER}")).ok();
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    restore_all(&mut dev);
    let rotate = |options: String| {
        let report = dev.run(&format!("--json namespace rotate {options}")).json();
        report["generation"].as_u64().unwrap()
    };
    let stolen = rotate(format!("--owner second.owner {KEEP} thief"));
    assert_eq!(dev.run("--config thief.toml get key").ok(), "saved");

    let mended = rotate(format!("{OWNER} --disks-restored"));
    assert!(mended > stolen, "the thief has the current data key");
    dev.run("--config thief.toml get key").fails(2, "revoked");
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
    assert!(rotate(format!("{OWNER} --disks-restored")) > mended);
}

#[test]
fn a_restore_needs_consent_while_a_member_is_silent() {
    let dev = Dev::start("--gateways 0");
    dev.run("put key value").ok();
    let silent = dev.manifest().nodes.remove(0);
    kill(silent.pid);
    dev.run("cluster restore --group 7").fails(2, "no group 7");
    dev.run("cluster restore --group 0").fails(2, &format!("{} did not answer", silent.name));
    let report = dev.run("--json cluster restore --group 0 --accept-deleted-keys").json();
    assert_eq!(report["namespaces"], 1);
    dev.reopen();
    assert_eq!(dev.run("get key").ok(), "value");
}
