//! Runs `quorate namespace rotate` as an owner would: again, until it succeeds.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use quorate_client::rotation::EraCertificate;

use super::task::Task;

pub(super) struct Rotation {
    quorate: PathBuf,
    dir: PathBuf,
    /// The command, and whether it began after the last fault. Then it may not fail.
    running: Option<(Task, bool)>,
}

impl Rotation {
    pub fn new(quorate: &Path, dir: &Path) -> Self {
        Self { quorate: quorate.into(), dir: dir.into(), running: None }
    }

    /// If the command is running, how far it has got.
    pub fn state(&self) -> Option<String> {
        // It has no ledger until it has signed a charter.
        self.running.as_ref().map(|_| self.read_ledger().unwrap_or_else(|_| "starting".into()))
    }

    fn read_ledger(&self) -> anyhow::Result<String> {
        let path = self.dir.join("cluster/client/dev.owner.rotation");
        let record: EraCertificate = quorate_files::read_public(&path, "charter")?;
        let keyring = record.charter().context("the record holds no charter")?.keyring;
        let log = fs::read_to_string(self.dir.join("rotations.log"))?;
        let progress = log.lines().next_back().filter(|line| line.contains("% "));
        let stage = progress.unwrap_or(if keyring.is_rotating { "begun" } else { "complete" });
        Ok(format!("generation {}, {stage}", keyring.current.0))
    }

    /// Begins a rotation. If one is under way, its command is killed and run again.
    pub fn start(&mut self, healed: bool) -> anyhow::Result<&'static str> {
        let report = if self.running.take().is_some() { "killed, and resumed" } else { "begun" };
        let mut command = Command::new(&self.quorate);
        command.current_dir(self.dir.join("cluster/client"));
        command.args(["--config", "client.toml", "namespace", "rotate"]);
        command.args(["--owner", "dev.owner", "--keep", "dev.credential"]);
        self.running = Some((Task::spawn(command, &self.dir.join("rotations.log"))?, healed));
        Ok(report)
    }

    /// Resumes a command that has stopped, and says what happened, if anything.
    pub fn tend(&mut self, healed: bool) -> anyhow::Result<Option<String>> {
        let Some((task, must_succeed)) = &mut self.running else { return Ok(None) };
        let Some(status) = task.status()? else { return Ok(None) };
        if status.success() {
            self.running = None;
            return Ok(Some(format!("the rotation is done: {}", self.read_ledger()?)));
        }
        ensure!(!*must_succeed, "healed, but the rotation failed; see rotations.log");
        self.start(healed)?;
        Ok(Some("the rotation stopped, and is resumed".into()))
    }
}
