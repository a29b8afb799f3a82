//! What the manual pages of fsync(2) and fallocate(2) ask of their callers, checked under strace.

mod file_systems;
mod imports;
mod last_sync;
mod read_errors;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use crate::harness::{Background, Dev, QUORATE, eventually, finish, kill};

/// The directories that the command changed, and did not sync afterwards.
fn left_unsynced(dev: &Dev, line: &str) -> BTreeSet<String> {
    let calls = "trace=/^(mkdir|rename|link|unlink|fsync)";
    let mut strace = Command::new("strace");
    strace.args(["-f", "-y", "--successful-only", "-o", "trace", "-e", calls, QUORATE]);
    strace.args(["--config", "cluster/client/client.toml"]).args(line.split(' '));
    finish(strace.current_dir(dev.dir()), b"").ok();

    let (here, mut unsynced) = (dev.dir().canonicalize().unwrap(), BTreeSet::new());
    let name =
        |path: &Path| path.components().collect::<std::path::PathBuf>().display().to_string();
    let mut changes = 0;
    for call in fs::read_to_string(dev.path("trace")).unwrap().lines() {
        if call.contains(" fsync(") {
            let [start, path, ..] = call.split(['<', '>']).collect::<Vec<_>>()[..] else {
                panic!()
            };
            unsynced.remove(path);
            // A backup names its directory by the descriptor.
            unsynced.remove(&format!("/proc/self/fd/{}", start.rsplit('(').next().unwrap()));
        } else if let [_, path, before, ..] = call.rsplit('"').collect::<Vec<_>>()[..] {
            // A path may be relative to the open directory in the argument before it.
            let base = before.rsplit(['<', '>']).nth(1).map_or(&*here, Path::new);
            unsynced.insert(name(base.join(path).parent().unwrap()));
            changes += 1;
        }
    }
    assert!(changes > 0, "strace saw nothing of `{line}`");
    unsynced
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_command_that_has_succeeded_has_synced_every_directory_that_it_changed() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    let commands = [
        "keygen key",
        "export all.jsonl",
        "import all.jsonl",
        "backup-key age",
        "backup new/backup --recipient age.pub",
        "backup new/next --base new/backup --recipient age.pub",
    ];
    let mut faults = commands.map(|line| (line, left_unsynced(&dev, line))).to_vec();
    faults.retain(|(_, unsynced)| !unsynced.is_empty());
    assert_eq!(faults, []);
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_nonce_takes_one_call_to_the_kernel_and_not_one_for_each_byte() {
    const KEYS: usize = 1000;
    let dev = Dev::start("--gateways 0");
    let line = |key| format!("{{\"key\":\"{key}\",\"value\":\"v\"}}\n");
    fs::write(dev.path("keys.jsonl"), (0..KEYS).map(line).collect::<String>()).unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-f", "--seccomp-bpf", "-o", "trace", "-e", "trace=getrandom", QUORATE]);
    strace.args(["--config", "cluster/client/client.toml", "import", "keys.jsonl"]);
    finish(strace.current_dir(dev.dir()), b"").ok();
    let calls = fs::read_to_string(dev.path("trace")).unwrap().matches("getrandom(").count();
    // A write that is tried again is encrypted again.
    assert!((1..4 * KEYS).contains(&calls), "{calls} calls");
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_interrupted_fallocate_does_not_cost_a_replica_its_disk() {
    let dev = Dev::start("--gateways 0");
    let node = dev.node("node-1");
    kill(dev.node("node-0").pid);
    kill(node.pid);
    let mut strace = Command::new("strace");
    // With -D the replica is this test's child, and gets its signal.
    strace.args(["-D", "-f", "-e", "trace=fallocate"]);
    strace.args(["-e", "inject=fallocate:error=EINTR:when=1+2"]).args(&node.command);
    let mut replica = Background::start(&mut strace, &node.log);
    eventually("it takes a write", || {
        assert_eq!(replica.0.try_wait().unwrap(), None, "the replica has ended");
        dev.run("put k v").code == 0
    });
    assert!(fs::read_to_string(&node.log).unwrap().contains("(INJECTED)"));
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_sync_that_fails_on_every_server_costs_none_its_disk() {
    for (error, ends) in [("ENOSPC", false), ("EIO", true)] {
        let dev = Dev::start("--gateways 0");
        dev.run("put saved value").ok();
        let nodes = ["node-0", "node-1", "node-2", "node-3"].map(|name| dev.node(name));
        nodes.iter().for_each(|node| kill(node.pid));
        let mut replicas = nodes.each_ref().map(|node| {
            let mut strace = Command::new("strace");
            strace.args(["-D", "-f", "-e", "trace=fdatasync", "-e"]);
            strace.arg(format!("inject=fdatasync:error={error}:when=4")).args(&node.command);
            Background::start(&mut strace, &node.log)
        });
        // Any may fail first, and those that are left sync only while the group has a quorum.
        let mut left = Vec::from_iter(nodes.iter().zip(&mut replicas));
        while !left.is_empty() {
            let mut failed = None;
            eventually("another sync fails", || {
                failed = left.iter().position(|(node, _)| {
                    fs::read_to_string(&node.log).unwrap().contains("(INJECTED)")
                });
                if failed.is_none() {
                    dev.run("put other value");
                }
                failed.is_some()
            });
            let (node, replica) = left.remove(failed.unwrap());
            if ends {
                eventually("it ends", || replica.0.try_wait().unwrap().is_some());
                let mut command = Command::new(&node.command[0]);
                *replica = Background::start(command.args(&node.command[1..]), &node.log);
            }
        }
        eventually("it takes a write", || dev.run("put other value").code == 0);
        assert_eq!(dev.run("get saved").ok(), "value");
        assert!(replicas.iter_mut().all(|replica| replica.0.try_wait().unwrap().is_none()));
    }
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_backup_that_is_killed_at_its_first_rename_can_be_run_again() {
    let dev = Dev::start("--gateways 0");
    dev.run("backup-key age").ok();
    let (backup, mut strace) = ("backup b --recipient age.pub", Command::new("strace"));
    strace.args([
        "-f",
        "-e",
        "trace=/^rename",
        "-e",
        "inject=/^rename:signal=KILL:when=1",
        QUORATE,
    ]);
    strace.args(["--config", "cluster/client/client.toml"]).args(backup.split(' '));
    finish(strace.current_dir(dev.dir()), b"").exits(-1);
    assert_eq!(dev.path("b").read_dir().unwrap().count(), 1);
    dev.run(backup).ok();
    dev.run("check-backup b --identity age").ok();
}

/// A network share can take a write, and report its failure only when the file is synced.
#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_export_that_is_redirected_to_a_file_fails_if_that_cannot_be_synced() {
    let dev = Dev::start("--gateways 0");
    let mut strace = Command::new("strace");
    strace.args(["-e", "trace=fdatasync", "-e", "inject=fdatasync:error=ENOSPC", QUORATE]);
    strace.args(["--config", "cluster/client/client.toml", "export", "-"]).current_dir(dev.dir());
    let output = strace.stdout(fs::File::create(dev.path("out")).unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(2), "{output:?}");
}
