//! Draws faults, inflicts them and undoes them, and keeps inside the threat model.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use quorate::dev::NodeEntry;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::GroupId;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::crowd::Crowd;
use super::disks;
use super::power::Images;
use super::rotation::Rotation;
use super::task::Task;
use crate::cluster::Rig;
use crate::cluster::relay::Cut;

/// How long a fault lasts, in milliseconds.
const HOLD: RangeInclusive<u64> = 100..=1500;
/// The longest that a lagging connection is late.
const LAG: Duration = Duration::from_millis(100);
/// How long replicas get to say whether they have recovered their disks.
pub(super) const PATIENCE: Duration = Duration::from_millis(100);
const CHANGES_LOG: &str = "changes.log";

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    /// Kill up to f replicas.
    Kill,
    /// Freeze up to f+1 replicas.
    Pause,
    /// Hold back one direction, or both, of some or all connections to up to f+1 replicas.
    Cut,
    /// Delay each connection to a group by a time of its own, so that writes are seen half done.
    Lag,
    /// Kill up to f replicas, and empty their runtime directories.
    Reboot,
    /// Kill a replica, and empty its disk.
    Wipe,
    /// Kill a replica, and damage one of its files.
    Damage,
    /// Kill a replica, and put back an older copy of its disk.
    Rollback,
    /// Kill more than f replicas of a group.
    Outage,
    /// Reboot every replica of a group.
    Blackout,
    /// Kill a gateway.
    KillGateway,
    /// Freeze a gateway.
    PauseGateway,
    /// Kill a client, and start another.
    KillClient,
    /// Run `quorate dev replace`.
    Replace,
    /// Run `quorate dev grow`, once at most.
    Grow,
    /// Run `quorate namespace rotate`, or kill the one that is running and run it again.
    Rotate,
    /// Cut the power of up to f replicas, or of a whole group. It needs root, so it must be named.
    PowerCut,
}

impl Fault {
    /// Faults that stall a group are rarer, or there would be few answers to check.
    fn weight(self) -> usize {
        match self {
            Self::Blackout | Self::Grow => 1,
            Self::Outage
            | Self::Replace
            | Self::KillGateway
            | Self::PauseGateway
            | Self::Rotate => 2,
            Self::Reboot | Self::Wipe | Self::Damage | Self::Rollback | Self::KillClient => 3,
            Self::Kill | Self::Pause | Self::Cut | Self::Lag | Self::PowerCut => 5,
        }
    }

    /// As `--only` spells it.
    pub(super) fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().into()
    }
}

enum Undo {
    Revive,
    Resume,
    Mend { reset: bool },
}

pub(super) struct Nemesis {
    /// Only shuffles the deck, so that the faults' order does not depend on timing.
    kinds: Xoshiro256PlusPlus,
    rng: Xoshiro256PlusPlus,
    menu: Vec<Fault>,
    /// The faults to come. The first deck has one of each, so that short runs miss none.
    deck: Vec<Fault>,
    dir: PathBuf,
    quorate: PathBuf,
    began: Instant,
    journal: File,
    /// The processes under a fault, and when and how it ends.
    afflicted: BTreeMap<String, (Instant, Undo)>,
    /// Replicas whose disks were harmed, with the nonce of the incarnation that had them. A group
    /// has at most f, so one of the f+1 honest voters for any saved write still has it.
    harmed: BTreeMap<String, (GroupId, u64)>,
    /// Replicas of whose disks there is an older copy.
    copied: BTreeSet<String>,
    change: Option<Task>,
    rotation: Rotation,
    healed: bool,
    pub inflicted: BTreeMap<Fault, u32>,
}

impl Nemesis {
    pub fn new(
        seed: u64,
        menu: Vec<Fault>,
        dir: PathBuf,
        quorate: PathBuf,
    ) -> anyhow::Result<Self> {
        let (mut kinds, mut deck) = (Xoshiro256PlusPlus::seed_from_u64(seed), menu.clone());
        deck.shuffle(&mut kinds);
        Ok(Self {
            kinds,
            deck,
            rng: Xoshiro256PlusPlus::seed_from_u64(!seed),
            menu,
            journal: File::create(dir.join("faults.log"))?,
            rotation: Rotation::new(&quorate, &dir),
            healed: false,
            dir,
            quorate,
            began: Instant::now(),
            afflicted: BTreeMap::new(),
            harmed: BTreeMap::new(),
            copied: BTreeSet::new(),
            change: None,
            inflicted: BTreeMap::new(),
        })
    }

    /// From half of `mean` to one and a half times it.
    pub fn draw_gap(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(self.rng.random_range(0.5..1.5))
    }

    /// Inflicts one fault, unless the one that it draws has no victim to spare.
    pub fn strike(
        &mut self,
        rig: &mut Rig,
        crowd: &mut Crowd,
        images: &Images,
    ) -> anyhow::Result<()> {
        if self.deck.is_empty() {
            self.deck.extend(self.menu.iter().flat_map(|&fault| vec![fault; fault.weight()]));
            self.deck.shuffle(&mut self.kinds);
        }
        let fault = self.deck.pop().context("no fault is allowed")?;
        let manifest = rig.manifest();
        let faults = usize::from(manifest.faults);
        let liars = manifest.nodes.iter().filter(|node| node.liar).count();
        // The first group, which has the liars, gets most.
        let any_group = manifest.nodes.choose(&mut self.rng).context("no replicas")?.group;
        let group = if self.rng.random() { 0 } else { any_group };
        let mut free = manifest.nodes;
        free.retain(|node| node.group == group && !self.afflicted.contains_key(&node.name));
        free.shuffle(&mut self.rng);
        let count = match fault {
            Fault::Kill | Fault::Reboot => self.rng.random_range(1..=faults),
            Fault::Pause | Fault::Cut => self.rng.random_range(1..=faults + 1),
            Fault::Outage => self.rng.random_range(faults + 1..=3 * faults + 1),
            Fault::PowerCut if self.rng.random() => self.rng.random_range(1..=faults),
            _ => free.len(),
        };
        let victims = &free[..count.min(free.len())];
        let report = match fault {
            Fault::Kill | Fault::Outage => self.kill(rig, victims, false)?,
            Fault::Reboot | Fault::Blackout => self.kill(rig, victims, true)?,
            Fault::Pause => self.pause(rig, victims)?,
            Fault::Cut => self.cut(rig, victims)?,
            Fault::Lag => self.lag(rig, victims)?,
            Fault::Wipe | Fault::Damage | Fault::Rollback => self.harm(rig, fault, victims)?,
            Fault::KillGateway => {
                let names: Vec<_> = (0..manifest.gateways.len()).map(Rig::gateway_name).collect();
                let Some(name) = names.choose(&mut self.rng) else { return Ok(()) };
                rig.kill(&[name])?;
                self.afflict(name, Undo::Revive);
                name.clone()
            }
            Fault::PauseGateway => {
                let mut names: Vec<_> =
                    (0..manifest.gateways.len()).map(Rig::gateway_name).collect();
                names.retain(|name| !self.afflicted.contains_key(name));
                let Some(name) = names.choose(&mut self.rng) else { return Ok(()) };
                rig.set_paused(name, true)?;
                self.afflict(name, Undo::Resume);
                name.clone()
            }
            Fault::KillClient => crowd.replace_one(&mut self.rng)?,
            Fault::Replace | Fault::Grow if self.change.is_some() => String::new(),
            // A replacement is honest, so one liar is always kept.
            Fault::Replace => match victims.iter().find(|node| !node.liar || liars > 1) {
                Some(victim) => self.begin_change(&["replace", &victim.name])?,
                None => String::new(),
            },
            Fault::Grow if self.inflicted.contains_key(&fault) => String::new(),
            Fault::Grow => self.begin_change(&["grow"])?,
            Fault::Rotate => self.rotation.start(false)?.into(),
            Fault::PowerCut => self.cut_power(rig, images, victims)?,
        };
        if !report.is_empty() {
            *self.inflicted.entry(fault).or_default() += 1;
            self.note(&format!("{}: {report}", fault.name()))?;
        }
        Ok(())
    }

    /// Undoes the faults that have run their time, or with `all`, every one.
    pub fn relent(&mut self, rig: &mut Rig, all: bool) -> anyhow::Result<()> {
        let is_due = |_: &String, (end, _): &mut (Instant, Undo)| all || *end <= Instant::now();
        for (name, (_, undo)) in self.afflicted.extract_if(.., is_due).collect::<Vec<_>>() {
            match undo {
                Undo::Revive => rig.revive(&name)?,
                Undo::Resume => rig.set_paused(&name, false)?,
                Undo::Mend { reset } => rig.relay(&name, |relay| {
                    if reset {
                        relay.reset();
                    }
                    relay.cut(Cut::default());
                })?,
            }
            self.note(&format!("back: {name}"))?;
        }
        if let Some(status) = self.change.as_mut().map(Task::status).transpose()?.flatten() {
            ensure!(status.success(), "a change of the map failed; see {CHANGES_LOG}");
            self.change = None;
            self.note("the change is done")?;
        }
        self.healed |= all;
        if let Some(news) = self.rotation.tend(self.healed)? {
            self.note(&news)?;
        }
        Ok(())
    }

    /// A change of the map and a rotation, if they are under way, and how far each has got.
    pub fn unfinished(&self) -> anyhow::Result<Vec<(&'static str, String)>> {
        let mut unfinished = Vec::new();
        if self.change.is_some() {
            let log = fs::read_to_string(self.dir.join(CHANGES_LOG))?;
            // Indented lines are advice, and the last may be half written.
            let is_state = |line: &&str| line.ends_with('\n') && !line.starts_with(' ');
            let state = log.split_inclusive('\n').rfind(is_state).unwrap_or("starting");
            unfinished.push(("the map's change", state.trim_end().into()));
        }
        unfinished.extend(self.rotation.state().map(|state| ("the rotation", state)));
        Ok(unfinished)
    }

    pub fn note(&mut self, what: &str) -> anyhow::Result<()> {
        Ok(writeln!(self.journal, "{} us: {what}", self.began.elapsed().as_micros())?)
    }

    fn afflict(&mut self, name: &str, undo: Undo) {
        let end = Instant::now() + Duration::from_millis(self.rng.random_range(HOLD));
        self.afflicted.insert(name.to_owned(), (end, undo));
    }

    fn copy_of(&self, node: &NodeEntry) -> PathBuf {
        self.dir.join("old-disks").join(&node.name)
    }

    fn kill(&mut self, rig: &mut Rig, nodes: &[NodeEntry], reboot: bool) -> anyhow::Result<String> {
        rig.kill(&names(nodes))?;
        for node in nodes {
            if reboot {
                disks::empty(&node.runtime_dir)?;
            }
            let rolls_back = self.menu.contains(&Fault::Rollback);
            if rolls_back
                && !self.harmed.contains_key(&node.name)
                && !self.copied.contains(&node.name)
            {
                disks::mirror(&node.data_dir, &self.copy_of(node))?;
                self.copied.insert(node.name.clone());
            }
            self.afflict(&node.name, Undo::Revive);
        }
        Ok(names(nodes).join(" "))
    }

    /// A server that joined during the run has no image, and only reboots.
    fn cut_power(
        &mut self,
        rig: &mut Rig,
        images: &Images,
        nodes: &[NodeEntry],
    ) -> anyhow::Result<String> {
        let mut with_images = names(nodes);
        with_images.retain(|name| images.has(name));
        images.cut_power(rig, &with_images, self.rng.random())?;
        self.kill(rig, nodes, true)
    }

    fn pause(&mut self, rig: &Rig, nodes: &[NodeEntry]) -> anyhow::Result<String> {
        for node in nodes {
            rig.set_paused(&node.name, true)?;
            self.afflict(&node.name, Undo::Resume);
        }
        Ok(names(nodes).join(" "))
    }

    fn cut(&mut self, rig: &Rig, nodes: &[NodeEntry]) -> anyhow::Result<String> {
        let mut reports = Vec::new();
        for node in nodes {
            let share = if self.rng.random() { 1.0 } else { 0.5 };
            let ways = [(share, 0.0), (0.0, share), (share, share)];
            let (inbound, outbound) = ways[self.rng.random_range(0..ways.len())];
            rig.relay(&node.name, |relay| relay.cut(Cut { inbound, outbound, ..Cut::default() }))?;
            let reset = self.rng.random();
            self.afflict(&node.name, Undo::Mend { reset });
            reports.push(format!("{} (in {inbound}, out {outbound})", node.name));
        }
        Ok(reports.join(" "))
    }

    fn lag(&mut self, rig: &Rig, nodes: &[NodeEntry]) -> anyhow::Result<String> {
        for node in nodes {
            rig.relay(&node.name, |relay| relay.cut(Cut { lag: LAG, ..Cut::default() }))?;
            self.afflict(&node.name, Undo::Mend { reset: false });
        }
        Ok(names(nodes).join(" "))
    }

    /// Harms the disk of the first of `nodes` that its group can spare.
    fn harm(&mut self, rig: &mut Rig, fault: Fault, nodes: &[NodeEntry]) -> anyhow::Result<String> {
        let statuses = rig.statuses(PATIENCE);
        let voting_as = |name: &String| {
            let (id, status) = statuses.get(name)?;
            let nonce = status.standing.incarnation(*id)?.nonce;
            (status.standing.condition == Condition::Voting).then_some(nonce)
        };
        // Damage may lie unnoticed, so only a merge under a new incarnation counts as recovery.
        let present = rig.nodes();
        self.harmed.retain(|name, (_, old)| {
            names(&present).contains(&name.as_str())
                && voting_as(name).is_none_or(|new| new == *old)
        });
        let faults = usize::from(rig.manifest().faults);
        let spare = nodes.iter().find_map(|node| {
            let others = self.harmed.iter().filter(|(name, _)| **name != node.name);
            let fits = others.filter(|(_, (group, _))| *group == node.group).count() < faults;
            let has_copy = fault != Fault::Rollback || self.copied.contains(&node.name);
            Some((node, voting_as(&node.name).filter(|_| fits && has_copy && !node.liar)?))
        });
        let Some((node, nonce)) = spare else { return Ok(String::new()) };
        self.harmed.insert(node.name.clone(), (node.group, nonce));
        let reboot = self.rng.random();
        self.kill(rig, std::slice::from_ref(node), reboot)?;
        let detail = match fault {
            Fault::Damage => disks::damage(&node.data_dir, &mut self.rng)?,
            Fault::Rollback => {
                self.copied.remove(&node.name);
                disks::mirror(&self.copy_of(node), &node.data_dir).map(|()| "older disk")?.into()
            }
            _ => disks::empty(&node.data_dir).map(|()| "empty disk")?.into(),
        };
        Ok(format!("{} ({detail}{})", node.name, if reboot { ", rebooted" } else { "" }))
    }

    fn begin_change(&mut self, arguments: &[&str]) -> anyhow::Result<String> {
        let mut command = Command::new(&self.quorate);
        command.arg("dev").args(arguments).arg("--dir").arg(self.dir.join("cluster"));
        self.change = Some(Task::spawn(command, &self.dir.join(CHANGES_LOG))?);
        Ok(arguments.join(" "))
    }
}

fn names(nodes: &[NodeEntry]) -> Vec<&str> {
    nodes.iter().map(|node| node.name.as_str()).collect()
}
