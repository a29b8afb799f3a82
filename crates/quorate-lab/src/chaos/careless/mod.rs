//! An operator who makes one mistake after another, and mends each only as the errors, `status` and
//! the manual say. A mistake may cost time, but no answer and no intact data.
//!
//! The mistakes stay inside the threat model: liars and old disks together are at most 2f, and no
//! disk comes back with its marker.

mod commands;
mod fleet;
mod jobs;
mod maps;
mod probes;
mod shell;
mod starts;
mod stores;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use self::fleet::Fleet;
use self::probes::Probes;
use self::shell::Shell;
use super::wait_until;
use crate::cluster::Rig;

/// The operator's directory, from the run's.
const HOME: &str = "cluster/operator";

/// A kind of mistake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Slip {
    /// List a replaced server again, with its old disk and marker.
    RelistReplaced,
    /// List a newcomer again that was swapped out during its switch.
    RelistSwapped,
    /// Apply two edits at once, from two copies of the operator's directory.
    RaceApply,
    /// Apply from an old copy of the operator's directory.
    OldDirectory,
    /// Rotate with two lists at once, from two copies of the owner's file.
    RaceRotate,
    /// Run vouch, declare, salvage and format where they don't fit.
    MisfitCommands,
    /// Interrupt an import, a backup and a restore, spoil what they left, and run them again.
    RepeatJobs,
    /// Start a running server again, on the same directories.
    StartTwice,
    /// Start a copy of a server on another port.
    StartCopy,
    /// Start a server on a peer's directories.
    PeersDirectory,
    /// Start servers on empty directories, and then on their real ones.
    Unmounted,
    /// Start servers on directories that they can't write.
    Unwritable,
    /// Put back an old copy of a store.
    OldStore,
    /// Copy some files of an old copy into a store.
    OldFiles,
    /// Put a peer's segment in place of a sealed one.
    PeersSegment,
    /// Copy some of a peer's files in beside a store's own.
    PeersFiles,
    /// Cut a store's file short, or delete it.
    MissingFile,
    /// Format a server that has lost its disk.
    FormatLostDisk,
    /// Make intact disks look lost, with old markers or by deleting their format files.
    FalseLoss,
}

impl Slip {
    /// As `--careless` spells it.
    pub(super) fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().into()
    }
}

/// Works on the first group, which has the liars.
pub(super) struct Operator<'a> {
    /// The run's directory, in which its commands run.
    dir: PathBuf,
    rng: Xoshiro256PlusPlus,
    faults: usize,
    fleet: Fleet,
    shell: Shell,
    probes: Probes,
    /// For each server, the first copy that was made of its store.
    first_copies: BTreeMap<String, PathBuf>,
    journal: File,
    began: Instant,
    interrupted: &'a AtomicBool,
    /// How many names [`Operator::unique`] has made.
    names: u32,
    pub made: BTreeMap<Slip, u32>,
}

impl<'a> Operator<'a> {
    /// Takes over the first group's replicas from `rig`.
    pub fn new(
        seed: u64,
        dir: &Path,
        quorate: &Path,
        rig: &mut Rig,
        interrupted: &'a AtomicBool,
    ) -> anyhow::Result<Self> {
        let (dir, manifest) = (dir.canonicalize()?, rig.manifest());
        let mut operator = Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            faults: manifest.faults.into(),
            fleet: Fleet::take_over(rig, &dir, quorate)?,
            shell: Shell::new(quorate, &dir)?,
            probes: Probes::new(manifest.client_config),
            first_copies: BTreeMap::new(),
            journal: File::create(dir.join("slips.log"))?,
            began: Instant::now(),
            names: 0,
            made: BTreeMap::new(),
            interrupted,
            dir,
        };
        operator.recover()?;
        Ok(operator)
    }

    /// Each of `menu` once, in a random order.
    pub fn shuffle(&mut self, menu: &[Slip]) -> Vec<Slip> {
        let mut deck = menu.to_vec();
        deck.shuffle(&mut self.rng);
        deck
    }

    /// Makes the mistake, mends it, and returns once every server votes.
    pub fn make(&mut self, slip: Slip) -> anyhow::Result<()> {
        self.note(&format!("== {}", slip.name()))?;
        let made = match slip {
            Slip::RelistReplaced => self.relist_replaced(),
            Slip::RelistSwapped => self.relist_swapped(),
            Slip::RaceApply => self.race_apply(),
            Slip::OldDirectory => self.apply_from_old_directory(),
            Slip::RaceRotate => self.race_rotate(),
            Slip::MisfitCommands => self.run_misfit_commands(),
            Slip::RepeatJobs => self.repeat_jobs(),
            Slip::StartTwice => self.start_twice(),
            Slip::StartCopy => self.start_copy(),
            Slip::PeersDirectory => self.start_on_peers_directory(),
            Slip::Unmounted => self.start_unmounted(),
            Slip::Unwritable => self.start_unwritable(),
            Slip::OldStore => self.restore_old_store(),
            Slip::OldFiles => self.restore_old_files(),
            Slip::PeersSegment => self.swap_in_peers_segment(),
            Slip::PeersFiles => self.add_peers_files(),
            Slip::MissingFile => self.lose_file(),
            Slip::FormatLostDisk => self.format_lost_disk(),
            Slip::FalseLoss => self.feign_loss(),
        };
        let mended = made.and_then(|()| self.recover()).and_then(|()| self.probes.expect_all());
        mended.with_context(|| format!("after the slip {}; see slips.log", slip.name()))?;
        *self.made.entry(slip).or_default() += 1;
        Ok(())
    }

    /// Kills its replicas, and returns how many lies they told.
    pub fn stop_all(&mut self) -> u64 {
        self.fleet.stop(&self.fleet.names());
        self.fleet.lies
    }

    /// Starts every member that is down, and waits until `status` shows each as voting. That
    /// includes the liars, without whom there is no bare quorum.
    fn recover(&mut self) -> anyhow::Result<()> {
        let members = self.members()?;
        self.fleet.start(&members)?;
        self.wait("have every server vote", |operator| operator.are_voting(&members))
    }

    fn are_voting(&mut self, names: &[String]) -> anyhow::Result<bool> {
        let states = self.states()?;
        Ok(names.iter().all(|name| states.get(name).is_some_and(|state| state == "voting")))
    }

    /// Each server's state, as `quorate cluster status` gives it.
    fn states(&mut self) -> anyhow::Result<BTreeMap<String, String>> {
        let ran = self.shell.ask(&format!("cluster status --json --dir {HOME}"))?;
        let report: serde_json::Value = serde_json::from_str(&ran).context(ran)?;
        let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
        let nodes = report["nodes"].as_array().context("the status has no nodes")?;
        Ok(nodes.iter().map(|node| (text(&node["name"]), text(&node["state"]))).collect())
    }

    /// Waits until each of `names` runs and answers, in any state.
    fn wait_until_up(&mut self, names: &[String]) -> anyhow::Result<()> {
        self.wait(&format!("reach {}", names.join(", ")), |operator| {
            let states = operator.states()?;
            Ok(names.iter().all(|name| states.get(name).is_some_and(|is| is != "unreachable")))
        })
    }

    /// Meanwhile, it does what the last words of any server that exits say.
    fn wait(
        &mut self,
        goal: &str,
        mut is_reached: impl FnMut(&mut Self) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let waited = wait_until(goal, || {
            ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
            for (name, error) in self.fleet.exits()? {
                self.follow_advice(&name, &error)?;
            }
            is_reached(self)
        });
        waited.or_else(|error| {
            bail!("{error:#}:\n{}", self.shell.ask(&format!("cluster status --dir {HOME}"))?)
        })
    }

    /// The first group's members, once any change under way has ended.
    fn members(&self) -> anyhow::Result<Vec<String>> {
        let map = self.home().newest_map()?;
        let members = quorate_protocol::placement::target(&map).members(0);
        Ok(members.iter().map(|id| map.nodes[id].name.clone()).collect())
    }

    /// The honest ones, in a random order.
    fn honest(&mut self) -> anyhow::Result<Vec<String>> {
        let mut names = self.members()?;
        names.retain(|name| !self.fleet[name].is_liar);
        ensure!(names.len() > 2 * self.faults, "a careless operator needs at most f liars");
        names.shuffle(&mut self.rng);
        Ok(names)
    }

    fn home(&self) -> quorate::operator::Home {
        quorate::operator::Home::new(self.dir.join(HOME))
    }

    /// Empties the runtime directories of these stopped servers, half of the time.
    fn maybe_reboot(&mut self, names: &[String]) -> anyhow::Result<()> {
        if self.rng.random() {
            self.note(&format!("{} rebooted", names.join(", ")))?;
            self.fleet.reboot(names)?;
        }
        Ok(())
    }

    /// A name that no other server or file of the run has.
    fn unique(&mut self, stem: &str) -> String {
        self.names += 1;
        format!("{stem}-{}", self.names)
    }

    /// A new place for a store's copy, which the final search for plaintext covers.
    fn spare_dir(&mut self, stem: &str) -> PathBuf {
        let name = self.unique(stem);
        self.dir.join("old-disks").join(name)
    }

    fn note(&mut self, what: &str) -> anyhow::Result<()> {
        Ok(writeln!(self.journal, "{} us: {what}", self.began.elapsed().as_micros())?)
    }
}
