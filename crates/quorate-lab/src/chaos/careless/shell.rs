//! Runs `quorate` in the run's directory, and keeps what each command said.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Instant;

use anyhow::{Context, ensure};

use crate::chaos::task::Task;
use crate::chaos::{RECOVERY_LIMIT, TICK};

pub struct Shell {
    quorate: PathBuf,
    dir: PathBuf,
    started: u32,
}

/// Dropping it kills the command.
pub struct Running {
    task: Task,
    log: PathBuf,
}

pub struct Ran {
    pub succeeded: bool,
    /// The command line, and then both of its outputs.
    pub said: String,
}

impl Shell {
    pub fn new(quorate: &Path, dir: &Path) -> anyhow::Result<Self> {
        fs::create_dir(dir.join("commands"))?;
        Ok(Self { quorate: quorate.canonicalize()?, dir: dir.into(), started: 0 })
    }

    /// Spaces separate the arguments, so paths are given from the run's directory.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.quorate);
        command.args(line.split(' ')).current_dir(&self.dir).env_remove("QUORATE_CONFIG");
        command
    }

    pub fn start(&mut self, line: &str) -> anyhow::Result<Running> {
        self.started += 1;
        let log = self.dir.join(format!("commands/{:04}.log", self.started));
        fs::write(&log, format!("$ quorate {line}\n"))?;
        Ok(Running { task: Task::spawn(self.command(line), &log)?, log })
    }

    pub fn run(&mut self, line: &str) -> anyhow::Result<Ran> {
        self.start(line)?.finish()
    }

    /// The standard output of a command that changes nothing, whatever its exit code.
    pub fn ask(&self, line: &str) -> anyhow::Result<String> {
        Ok(String::from_utf8(self.command(line).output()?.stdout)?)
    }
}

impl Running {
    pub fn has_ended(&mut self) -> anyhow::Result<bool> {
        Ok(self.task.status()?.is_some())
    }

    /// Fails if the command hangs, panics or dies of a signal.
    pub fn finish(mut self) -> anyhow::Result<Ran> {
        let began = Instant::now();
        while !self.has_ended()? && began.elapsed() < RECOVERY_LIMIT {
            thread::sleep(TICK / 4);
        }
        let said = fs::read_to_string(&self.log)?;
        let status = self.task.status()?.with_context(|| format!("it does not end: {said}"))?;
        ensure!(status.code().is_some_and(|code| code <= 5), "it crashed ({status}): {said}");
        Ok(Ran { succeeded: status.success(), said })
    }
}

impl Ran {
    pub fn expect_success(self) -> anyhow::Result<()> {
        ensure!(self.succeeded, "it should have worked: {}", self.said);
        Ok(())
    }

    /// The error must name its `cause`.
    pub fn expect_refusal(self, cause: &str) -> anyhow::Result<()> {
        let is_refused = !self.succeeded && self.said.contains(cause);
        ensure!(is_refused, "it should have failed with {cause:?}: {}", self.said);
        Ok(())
    }
}
