//! File systems that lack a call, as network shares do.

use std::fs;
use std::process::Command;

use crate::harness::{Dev, QUORATE, Ran, finish, kill};

/// Runs `words` under strace, whose `options` make some calls fail.
fn lacking(dev: &Dev, options: &str, words: &[&str]) -> Ran {
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "trace"]).args(options.split(' ')).args(words).current_dir(dev.dir());
    let ran = finish(strace.env("QUORATE_CONFIG", "cluster/client/client.toml"), b"");
    assert!(fs::read_to_string(dev.path("trace")).unwrap().contains("(INJECTED)"), "{ran:?}");
    ran
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_backup_does_without_the_sync_of_a_directory_and_names_a_missing_lock() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    dev.run("backup-key age").ok();
    let share = dev.dir().canonicalize().unwrap().join("share");
    fs::create_dir(&share).unwrap();
    let directories = format!("-P {0} -P {0}/b", share.display());
    for job in ["backup share/b --recipient age.pub", "export share/e"] {
        let words = Vec::from_iter([QUORATE].into_iter().chain(job.split(' ')));
        lacking(&dev, "-e inject=flock:error=ENOLCK", &words).fails(2, "can't lock");
        let failing = |error| format!("{directories} -e inject=fsync:error={error}");
        lacking(&dev, &failing("EIO:when=1"), &words).fails(2, "Input/output error");
        _ = fs::remove_file(share.join("e"));
        lacking(&dev, &failing("EINVAL"), &words).ok();
    }
    assert_eq!(dev.run("check-backup share/b --identity age --json").json()["keys"], 1);
    assert_eq!(fs::read(share.join("e")).unwrap(), dev.run("export -").stdout);
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_replica_refuses_at_once_a_file_system_without_fallocate_and_keeps_its_store() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    let node = dev.node("node-0");
    kill(node.pid);
    let limited = ["timeout", "60"].into_iter().chain(node.command.iter().map(String::as_str));
    lacking(&dev, "-e inject=fallocate:error=EOPNOTSUPP", &Vec::from_iter(limited))
        .fails(2, "its file system lacks fallocate");
    let _replica = dev.restart(&node);
    kill(dev.node("node-1").pid);
    crate::harness::eventually("it votes", || dev.run("get k").stdout == b"v\n");
}
