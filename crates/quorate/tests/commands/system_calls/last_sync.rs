//! The sync with which a replica closes its store.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Background, Dev, eventually, kill, signal};

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_replica_whose_last_sync_fails_says_so() {
    let dev = Dev::start("--gateways 0");
    let node = dev.node("node-0");
    kill(node.pid);
    fs::write(&node.log, "").unwrap();
    // A store that starts no segment syncs its format file only as it closes.
    let files = fs::read_dir(&node.data_dir).unwrap().map(|file| file.unwrap());
    let mut formats = files.filter(|file| file.file_name().to_string_lossy().starts_with("format"));
    let mut strace = Command::new("strace");
    strace.args(["-D", "-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO", "-P"]);
    strace.arg(formats.next().unwrap().path()).args(&node.command);
    let mut replica = Background::start(&mut strace, &node.log);
    let log = || fs::read_to_string(&node.log).unwrap();
    eventually("it has started", || log().contains("standing changed"));

    signal(replica.0.id(), Signal::TERM);
    assert!(!replica.0.wait().unwrap().success());
    assert!(log().contains("the next start will repair it"), "{}", log());
}
