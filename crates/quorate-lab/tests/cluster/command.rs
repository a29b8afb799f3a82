//! `quorate-lab cluster`, as a script uses it.

use std::path::Path;
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use quorate::dev::{Manifest, remove_runtime_dirs};
use quorate_client::Client;
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{PATIENCE, PROGRAMS, expect_all, put_all};

fn command(dir: &Path, flags: &str) -> Command {
    let mut command = Command::new(&PROGRAMS.lab);
    command.args(["cluster", "--base-port", "0", "--dir"]).arg(dir).args(flags.split(' '));
    command
}

/// Dropping it sends SIGTERM, and waits.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.0.wait().unwrap();
    }
}

fn start(dir: &Path, flags: &str) -> (Running, Manifest, Client) {
    let _ = std::fs::remove_file(Manifest::path(dir));
    let (running, began) = (Running(command(dir, flags).spawn().unwrap()), Instant::now());
    while !Manifest::path(dir).exists() {
        assert!(began.elapsed() < PATIENCE, "the cluster did not start");
        thread::sleep(Duration::from_millis(20));
    }
    let manifest = Manifest::load(dir).unwrap();
    let client = Client::open(&manifest.client_config).unwrap().with_timeout(PATIENCE);
    (running, manifest, client)
}

#[test]
fn a_cluster_with_liars_stops_its_children_and_resumes() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--faults 1 --groups 2 --gateways 2 --liars 1 --attack stale";
    let (running, manifest, client) = start(dir.path(), flags);
    let liars = manifest.nodes.iter().filter(|node| node.liar);
    assert_eq!(liars.map(|node| node.group).collect::<Vec<_>>(), [0]);
    assert_eq!((manifest.nodes.len(), manifest.gateways.len()), (8, 2));
    put_all(&client, 0..50, 0);
    drop((client, running));
    for node in manifest.nodes {
        assert!(!Path::new(&format!("/proc/{}", node.pid)).exists(), "{} lives", node.name);
    }

    let (running, _, client) = start(dir.path(), &format!("{flags} --rtt 30"));
    expect_all(&client, 0..50, Some(0));
    let began = Instant::now();
    put_all(&client, 0..1, 1);
    assert!(began.elapsed() >= Duration::from_millis(60), "a put takes two round trips");
    drop((client, running));
    remove_runtime_dirs(dir.path()).unwrap();
}

#[test]
fn a_bad_flag_is_named_before_anything_starts() {
    let dir = tempfile::tempdir().unwrap();
    for (flags, cause) in [
        ("--liars 1 --attack stail", "no attack is called \"stail\""),
        ("--liars 1 --attack missing.toml", "missing.toml"),
        ("--liars 5 --faults 1", "a group has 4 replicas"),
    ] {
        let output = command(dir.path(), flags).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && errors.contains(cause), "{errors}");
    }
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}
