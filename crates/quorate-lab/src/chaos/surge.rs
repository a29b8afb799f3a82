//! Pipelined load beside the crowd's, to keep the machine busy while the faults strike.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::ensure;
use quorate::dev::Manifest;

use super::task::Task;

/// Exists for as long as the benches should go on.
const GO: &str = "go";

/// Two runs of `bench`, one through the library and one through the gateways. Each has keys of its
/// own, records every operation, and checks that record when it ends.
pub(super) struct Surge {
    dir: PathBuf,
    benches: Vec<(&'static str, Task)>,
}

impl Surge {
    /// With no `processes`, it does nothing.
    pub fn start(
        lab: &Path,
        dir: PathBuf,
        manifest: &Manifest,
        processes: u32,
    ) -> anyhow::Result<Self> {
        fs::create_dir(&dir)?;
        File::create(dir.join(GO))?;
        let gateways = manifest.gateways.iter().map(|gateway| gateway.address.to_string());
        let ways = [
            ("library", "--config", manifest.client_config.display().to_string()),
            ("gateways", "--gateway", Vec::from_iter(gateways).join(",")),
        ];
        let mut benches = Vec::new();
        for (name, flag, target) in
            ways.into_iter().filter(|way| processes > 0 && !way.2.is_empty())
        {
            let mut command = Command::new(lab);
            command.args(["bench", flag, &target, "--duration=3600"]);
            command.arg(format!("--processes={processes}"));
            command.arg(format!("--concurrency={}", 1024 * processes));
            command.arg("--while").arg(dir.join(GO)).arg("--announce").arg(dir.join(name));
            benches.push((name, Task::spawn(command, &dir.join(name).with_extension("log"))?));
        }
        Ok(Self { dir, benches })
    }

    pub fn has_begun(&self) -> bool {
        self.benches.iter().all(|(name, _)| self.dir.join(name).exists())
    }

    pub fn dismiss(&self) -> anyhow::Result<()> {
        Ok(fs::remove_file(self.dir.join(GO))?)
    }

    /// Whether both have ended. Fails if one has failed, as it does on a wrong answer.
    pub fn has_left(&mut self) -> anyhow::Result<bool> {
        let mut all = true;
        for (name, bench) in &mut self.benches {
            let status = bench.status()?;
            ensure!(status.is_none_or(|status| status.success()), "see surge/{name}.log");
            all &= status.is_some();
        }
        Ok(all)
    }

    /// What the benches printed.
    pub fn reports(&self) -> std::io::Result<String> {
        let log = |name| self.dir.join(name).with_extension("log");
        self.benches.iter().map(|(name, _)| fs::read_to_string(log(name))).collect()
    }
}
