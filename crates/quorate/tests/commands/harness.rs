//! Running commands, and a `quorate dev` to run them against.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use quorate::dev::{Manifest, NodeEntry};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const QUORATE: &str = env!("CARGO_BIN_EXE_quorate");

/// How a command ended.
#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Ran {
    /// Its output, after checking its exit code.
    #[track_caller]
    pub fn exits(&self, code: i32) -> String {
        let stdout = String::from_utf8_lossy(&self.stdout);
        assert_eq!(self.code, code, "{stdout}\n{}", self.stderr);
        stdout.trim_end().to_owned()
    }

    #[track_caller]
    pub fn ok(&self) -> String {
        self.exits(0)
    }

    #[track_caller]
    pub fn fails(&self, code: i32, cause: &str) {
        self.exits(code);
        assert!(self.stderr.contains(cause), "no {cause:?} in: {}", self.stderr);
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.stdout).unwrap_or_else(|_| panic!("no JSON: {}", self.stderr))
    }
}

/// `quorate` with the words of `line`, in `dir`.
pub fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(QUORATE);
    command.args(line.split_whitespace()).current_dir(dir);
    command.env_remove("QUORATE_CONFIG").env_remove("QUORATE_DIR");
    command
}

pub fn run(dir: &Path, line: &str) -> Ran {
    finish(&mut command(dir, line), b"")
}

pub fn finish(command: &mut Command, input: &[u8]) -> Ran {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    // It may refuse the input before reading all of it.
    let _ = child.stdin.take().unwrap().write_all(input);
    let output = child.wait_with_output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr).into();
    Ran { code: output.status.code().unwrap_or(-1), stdout: output.stdout, stderr }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60), "timed out waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

pub fn freeze(pid: u32) {
    signal(pid, Signal::STOP);
    let state = format!("/proc/{pid}/status");
    eventually("it has stopped", || fs::read_to_string(&state).unwrap().contains("(stopped)"));
}

pub fn is_alive(pid: u32) -> bool {
    test_kill_process(Pid::from_raw(pid as i32).unwrap()).is_ok()
}

pub fn kill(pid: u32) {
    signal(pid, Signal::KILL);
    eventually("the process is gone", || !is_alive(pid));
}

pub fn empty(dir: &Path) {
    fs::remove_dir_all(dir).unwrap();
    fs::create_dir(dir).unwrap();
}

/// A process that gets SIGTERM when dropped.
pub struct Background(pub Child);

impl Background {
    pub fn start(command: &mut Command, log: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log).unwrap();
        Self(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
    }

    pub fn kill(mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if self.0.try_wait().unwrap().is_none() {
            signal(self.0.id(), Signal::TERM);
            self.0.wait().unwrap();
        }
    }
}

/// A cluster with f = 1 in `cluster/` under a scratch directory, where commands run.
pub struct Dev {
    process: Option<Background>,
    scratch: TempDir,
}

impl Dev {
    pub fn start(flags: &str) -> Self {
        let mut dev = Self { process: None, scratch: tempfile::tempdir().unwrap() };
        dev.resume(&format!("--faults 1 --base-port 0 {flags}"));
        dev
    }

    pub fn resume(&mut self, flags: &str) {
        let before = Manifest::load(&self.path("cluster")).ok();
        let mut command = command(self.dir(), &format!("dev --dir cluster {flags}"));
        let mut process = Background::start(&mut command, &self.path("dev.log"));
        eventually("dev.json is written", || {
            assert_eq!(process.0.try_wait().unwrap(), None, "`quorate dev` has ended");
            Manifest::load(&self.path("cluster")).is_ok_and(|now| Some(now) != before)
        });
        self.process = Some(process);
    }

    /// Sends SIGTERM, and checks that it ends well and leaves nothing running.
    pub fn stop(&mut self) {
        let Background(process) = self.process.as_mut().unwrap();
        signal(process.id(), Signal::TERM);
        assert!(process.wait().unwrap().success());
        assert_eq!(self.pids().into_iter().find(|&pid| self.runs(pid)), None);
    }

    /// Whether one of its processes has this id. A busy machine soon gives a dead one's to another.
    pub fn runs(&self, pid: u32) -> bool {
        let own = self.dir().canonicalize().unwrap();
        let words = fs::read_to_string(format!("/proc/{pid}/cmdline"));
        words.is_ok_and(|words| words.contains(own.to_str().unwrap()))
    }

    /// Sends SIGKILL to `quorate dev` alone.
    pub fn kill(&mut self) {
        self.process.take().unwrap().kill();
    }

    pub fn dir(&self) -> &Path {
        self.scratch.path()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir().join(name)
    }

    /// Writes a file that only its owner may use.
    pub fn write_private(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
        self.set_mode(name, 0o600);
    }

    pub fn set_mode(&self, name: &str, mode: u32) {
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(mode);
        fs::set_permissions(self.path(name), permissions).unwrap();
    }

    pub fn manifest(&self) -> Manifest {
        Manifest::load(&self.path("cluster")).unwrap()
    }

    pub fn pids(&self) -> Vec<u32> {
        let Manifest { nodes, gateways, .. } = self.manifest();
        nodes.iter().map(|node| node.pid).chain(gateways.iter().map(|one| one.pid)).collect()
    }

    pub fn node(&self, name: &str) -> NodeEntry {
        self.manifest().nodes.into_iter().find(|node| node.name == name).unwrap()
    }

    /// Runs the node's `command`.
    pub fn restart(&self, node: &NodeEntry) -> Background {
        let mut command = Command::new(&node.command[0]);
        Background::start(command.args(&node.command[1..]).current_dir("/"), &node.log)
    }

    /// A command that has the cluster's client configuration and operator's directory.
    pub fn command(&self, line: &str) -> Command {
        let mut command = command(self.dir(), line);
        command.env("QUORATE_CONFIG", "cluster/client/client.toml");
        command.env("QUORATE_DIR", "cluster/operator");
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        finish(&mut self.command(line), b"")
    }

    /// Ends a restore or a salvage, with a copy of the owner's file that knows of no revocation or rotation.
    pub fn reopen(&self) {
        let copy = tempfile::tempdir_in(self.dir()).unwrap();
        let owner = copy.path().join("owner");
        fs::copy(self.path("cluster/client/dev.owner"), &owner).unwrap();
        self.run(&format!("namespace reopen --keep-all --owner {}", owner.display())).ok();
    }

    /// Runs the command with a clock that is fast.
    pub fn run_an_hour_ahead(&self, line: &str) -> Ran {
        finish(shift_clock(&mut self.command(line), "+1h"), b"")
    }

    /// What `status` says of the node.
    pub fn status_of(&self, name: &str) -> Value {
        let report = self.run("status --json").json();
        let mut nodes = report["nodes"].as_array().unwrap().iter();
        nodes.find(|node| node["name"] == name).unwrap().clone()
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        self.process = None;
        let _ = quorate::dev::remove_runtime_dirs(&self.path("cluster"));
        if thread::panicking() {
            self.scratch.disable_cleanup(true);
            let log = fs::read_to_string(self.path("dev.log")).unwrap_or_default();
            eprintln!("{log}\nThe cluster's files are kept in {}", self.dir().display());
        }
    }
}

/// Sets the command's wall clock off by `offset`, such as `-1.0s`. The program `faketime` would pass no signal on,
/// and fails if a killed process with the same id has left its semaphore behind.
pub fn shift_clock<'a>(command: &'a mut Command, offset: &str) -> &'a mut Command {
    command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    command.envs([("FAKETIME", offset), ("DONT_FAKE_MONOTONIC", "1")])
}
