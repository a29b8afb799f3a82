//! The client processes of a run.

use std::path::PathBuf;
use std::process::Command;

use anyhow::ensure;
use quorate::dev::Manifest;
use rand::RngExt;

use super::task::Task;
use crate::history::{self, Entry};

/// How many go through the library. One more goes through each gateway.
const LIBRARY_CLIENTS: usize = 2;

pub(super) struct Crowd {
    lab: PathBuf,
    dir: PathBuf,
    manifest: Manifest,
    seed: u64,
    origin: u64,
    running: Vec<Task>,
    /// How many have been started. Each has a history file of its own.
    started: u32,
}

impl Crowd {
    pub fn start(
        lab: PathBuf,
        dir: PathBuf,
        manifest: Manifest,
        seed: u64,
        origin: u64,
    ) -> anyhow::Result<Self> {
        std::fs::create_dir(&dir)?;
        let seats = manifest.gateways.len() + LIBRARY_CLIENTS;
        let mut crowd = Self { lab, dir, manifest, seed, origin, running: Vec::new(), started: 0 };
        crowd.running = (0..seats).map(|seat| crowd.spawn(seat)).collect::<Result<_, _>>()?;
        Ok(crowd)
    }

    /// Kills one in the midst of its work, and starts another in its place.
    pub fn replace_one(&mut self, rng: &mut impl RngExt) -> anyhow::Result<String> {
        let seat = rng.random_range(0..self.running.len());
        self.running[seat] = self.spawn(seat)?;
        Ok(format!("client {} takes seat {seat}", self.started))
    }

    /// Asks each to finish what it has in flight, and end.
    pub fn dismiss(&mut self) {
        self.running.iter_mut().for_each(Task::end_input);
    }

    /// Whether all have ended. Fails if one has failed.
    pub fn has_left(&mut self) -> anyhow::Result<bool> {
        let mut all = true;
        for client in &mut self.running {
            let status = client.status()?;
            ensure!(status.is_none_or(|status| status.success()), "a client failed; see its log");
            all &= status.is_some();
        }
        Ok(all)
    }

    /// The history file of the client with this number. They are numbered from 1.
    pub fn history(&self, number: u32) -> PathBuf {
        self.dir.join(format!("{number}.jsonl"))
    }

    /// All that they recorded. Any that still run are killed first, or one's file could show a
    /// write that came after another's was read.
    pub fn entries(&mut self) -> anyhow::Result<Vec<Entry>> {
        self.running.clear();
        let mut entries = Vec::new();
        for number in 1..=self.started {
            entries.append(&mut history::read(&self.history(number))?);
        }
        Ok(entries)
    }

    fn spawn(&mut self, seat: usize) -> anyhow::Result<Task> {
        self.started += 1;
        let history = self.history(self.started);
        // It may be killed before it has opened the file.
        history::Writer::create(&history)?;
        let mut command = Command::new(&self.lab);
        command.arg("chaos-client").arg("--config").arg(&self.manifest.client_config);
        command.arg("--history").arg(&history).arg(format!("--number={}", self.started));
        command.args([format!("--seed={}", self.seed), format!("--origin={}", self.origin)]);
        let gateway = self.manifest.gateways.get(seat);
        command.args(gateway.map(|gateway| format!("--gateway={}", gateway.address)));
        Ok(Task::spawn(command, &history.with_extension("log"))?)
    }
}
