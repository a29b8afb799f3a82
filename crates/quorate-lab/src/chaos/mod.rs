//! Real processes under load and under faults, judged by what their clients sent and got.

pub mod by_hand;
mod careless;
mod crowd;
pub mod disks;
mod door;
mod inquest;
pub mod load;
mod nemesis;
mod power;
mod recovery;
mod rotation;
mod surge;
mod task;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::{Context, anyhow, ensure};
use clap::ValueEnum;
use quorate::dev::{self, Manifest, NodeEntry};
use quorate_client::Client;
use signal_hook::consts::{SIGINT, SIGTERM};

use self::careless::Operator;
pub use self::careless::Slip;
use self::crowd::Crowd;
use self::door::{Door, Operation};
use self::load::Recorder;
pub use self::nemesis::Fault;
use self::nemesis::{Nemesis, PATIENCE};
use self::power::Images;
pub use self::recovery::Recovery;
use self::surge::Surge;
use crate::cluster::{self, Programs, Rig};
use crate::history::{self, Entry, Outcome, Summary};

const TICK: Duration = Duration::from_millis(20);
/// How long each stage of recovery may take, once the faults have stopped.
const RECOVERY_LIMIT: Duration = Duration::from_secs(90);
const FINAL_READERS: usize = 8;

/// Break a cluster under load in random ways, heal it, and check all that its clients saw.
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// Picks the faults and the operations. The processes' timing differs from run to run.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// For how many seconds to inflict faults.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    duration: u32,
    /// The mean time between faults.
    #[arg(long, value_name = "MS", default_value_t = 700)]
    gap: u32,
    /// Inflict only these. The default is all but power-cut.
    #[arg(long, value_delimiter = ',', value_name = "FAULT")]
    only: Vec<Fault>,
    /// In place of faults, have an operator make these mistakes, or all, each at least once.
    #[arg(long, num_args = 0..=1, value_delimiter = ',', value_name = "SLIP")]
    #[arg(conflicts_with_all = ["only", "gap"])]
    careless: Option<Vec<Slip>>,
    /// How many liars each group of 3f+1 tolerates.
    #[arg(long, value_name = "F", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..))]
    faults: u8,
    /// How many groups to start with.
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=64))]
    groups: u16,
    /// How many gateways to run, each with a client of its own.
    #[arg(long, value_name = "N", default_value_t = 2)]
    #[arg(value_parser = clap::value_parser!(u16).range(..=64))]
    gateways: u16,
    /// Also run the wallet mix at full speed, from this many processes on the library and as many
    /// on the gateways, each with 1,024 operations in flight.
    #[arg(long, value_name = "PROCESSES", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=64))]
    surge: u32,
    /// How many replicas of the first group lie. More than f should fail the run [default: f]
    #[arg(long, value_name = "N")]
    liars: Option<u8>,
    /// A built-in attack, or a script's path [default: mixed, or amnesiac with --careless]
    #[arg(long, value_name = "NAME_OR_SCRIPT")]
    attack: Option<String>,
    /// A new directory for the run's files. The default is a temporary one, kept only on failure.
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// What a run that passed did.
#[derive(Debug)]
pub struct Report {
    /// How often each fault was inflicted.
    pub faults: BTreeMap<Fault, u32>,
    /// How often the careless operator made each mistake.
    pub slips: BTreeMap<Slip, u32>,
    /// The lies that the liars delivered.
    pub lies: u64,
    /// What was checked.
    pub checked: Summary,
    /// How many operations succeeded while faults were being inflicted.
    pub answered: usize,
    /// How long the cluster took to recover, and what it waited for.
    pub recovery: Recovery,
    /// By kind, the faults that were planted in copies of the history, and found by the checker.
    pub planted: BTreeMap<&'static str, usize>,
    /// How many logged certificates were verified, with the cluster stopped.
    pub certificates: usize,
    /// The bytes of the replicas' files, in which there was no name and no value.
    pub searched: usize,
    /// The reports of the benches that `--surge` ran.
    pub surge: String,
}

impl Args {
    /// Does one run, and prints its report.
    pub fn run(&self) -> anyhow::Result<()> {
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        println!("{}", self.execute(&Programs::find()?, &interrupted)?);
        Ok(())
    }

    /// Does one run, which fails if `interrupted` is set.
    pub fn execute(&self, programs: &Programs, interrupted: &AtomicBool) -> anyhow::Result<Report> {
        let dir = match &self.dir {
            None => tempfile::Builder::new().prefix("quorate-chaos-").tempdir()?.keep(),
            Some(dir) => {
                fs::create_dir(dir).with_context(|| format!("can't create {}", dir.display()))?;
                dir.clone()
            }
        };
        let failed = || format!("seed {} failed; its files are in {}", self.seed, dir.display());
        let report = self.execute_in(&dir, programs, interrupted).with_context(failed)?;
        if self.dir.is_none() {
            fs::remove_dir_all(dir)?;
        }
        Ok(report)
    }

    fn cluster(&self, dir: &Path) -> cluster::Args {
        let dev = dev::Args {
            dir: dir.join("cluster"),
            faults: Some(self.faults),
            groups: Some(self.groups),
            gateways: Some(self.gateways),
            base_port: Some(0),
            ..dev::Args::default()
        };
        let liars = self.liars.unwrap_or(self.faults).into();
        // This liar always backs a replica that has forgotten a write.
        let attack = self.attack.clone().or(self.careless.as_ref().map(|_| "amnesiac".into()));
        cluster::Args { dev, liars, attack, seed: self.seed, rtt: Some(0), ..Default::default() }
    }

    fn execute_in(
        &self,
        dir: &Path,
        programs: &Programs,
        interrupted: &AtomicBool,
    ) -> anyhow::Result<Report> {
        let Programs { quorate, lab } = programs.clone();
        let mut menu = self.only.clone();
        if menu.is_empty() {
            menu.extend(Fault::value_variants().iter().filter(|&&fault| fault != Fault::PowerCut));
        }
        // Declared first, so that it outlives the replicas.
        let mut images = Images::default();
        let mut rig = Rig::start(&self.cluster(dir), programs)?;
        if menu.contains(&Fault::PowerCut) {
            images.install(&mut rig)?;
            rig.wait_until_voting(RECOVERY_LIMIT)?;
        }
        let take_over = |_| Operator::new(self.seed, dir, &quorate, &mut rig, interrupted);
        let operator = self.careless.as_ref().map(take_over).transpose()?;
        let origin = load::clock();
        let nemesis = Nemesis::new(self.seed, menu, dir.to_owned(), quorate)?;
        let surge = Surge::start(&lab, dir.join("surge"), &rig.manifest(), self.surge)?;
        let crowd = Crowd::start(lab, dir.join("clients"), rig.manifest(), self.seed, origin)?;
        let mut run =
            Run { nemesis, crowd, surge, operator, rig, images: &images, origin, interrupted };
        run.wait("start the surge", |run| Ok(run.surge.has_begun()))?;

        let (duration, gap) = (self.duration.into(), self.gap.into());
        let (duration, mut rereads) = (Duration::from_secs(duration), Vec::new());
        let afflicted = match self.careless.as_deref() {
            None => run.afflict(duration, Duration::from_millis(gap)),
            Some([]) => run.make_slips(Slip::value_variants(), duration, &mut rereads),
            Some(slips) => run.make_slips(slips, duration, &mut rereads),
        };
        let healed_at = load::clock() - origin;
        let served = afflicted.and_then(|()| Ok((run.heal()?, run.read_back()?)));

        // A wrong answer matters more than a stall, so the record is checked whatever happened.
        let mut entries = run.crowd.entries()?;
        entries.append(&mut rereads);
        entries.extend(served.iter().flat_map(|(_, last)| last));
        let checked = history::check(&entries)?;
        let (recovery, _) = served?;
        ensure!(checked.undecided == 0, "{} keys could not be decided", checked.undecided);
        let in_time = |entry: &&Entry| entry.outcome == Outcome::Done && entry.end < healed_at;
        let answered = entries.iter().filter(in_time).count();
        let lies = run.operator.as_mut().map_or(0, Operator::stop_all)
            + run.rig.lies().values().sum::<u64>();
        let searched = run.search_replicas(dir, &entries)?;
        Ok(Report {
            planted: history::plant_faults(&entries)?,
            certificates: inquest::verify_certificates(&dir.join("clients"), &dir.join("cluster"))?,
            surge: run.surge.reports()?,
            faults: run.nemesis.inflicted,
            slips: run.operator.map(|operator| operator.made).unwrap_or_default(),
            lies,
            checked,
            answered,
            recovery,
            searched,
        })
    }
}

struct Run<'a> {
    nemesis: Nemesis,
    crowd: Crowd,
    surge: Surge,
    // Before the rig, which deletes the markers of the operator's replicas.
    operator: Option<Operator<'a>>,
    rig: Rig,
    images: &'a Images,
    origin: u64,
    interrupted: &'a AtomicBool,
}

impl Run<'_> {
    fn tick(&mut self) -> anyhow::Result<()> {
        thread::sleep(TICK);
        self.tend()
    }

    fn tend(&mut self) -> anyhow::Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        self.rig.tend()?;
        self.crowd.has_left()?;
        self.surge.has_left()?;
        self.nemesis.relent(&mut self.rig, false)
    }

    fn afflict(&mut self, duration: Duration, gap: Duration) -> anyhow::Result<()> {
        let began = Instant::now();
        let mut next = began + gap;
        while began.elapsed() < duration {
            self.tick()?;
            if Instant::now() >= next {
                self.nemesis.strike(&mut self.rig, &mut self.crowd, self.images)?;
                next = Instant::now() + self.nemesis.draw_gap(gap);
            }
        }
        Ok(())
    }

    /// Has the operator make each of `menu`, and go on until `duration` is over. After each slip, a
    /// new client reads every key, which adds to `rereads`.
    fn make_slips(
        &mut self,
        menu: &[Slip],
        duration: Duration,
        rereads: &mut Vec<Entry>,
    ) -> anyhow::Result<()> {
        let (began, mut deck, mut made) = (Instant::now(), Vec::new(), 0);
        while made < menu.len() || began.elapsed() < duration {
            let operator = self.operator.as_mut().context("there is no operator")?;
            if deck.is_empty() {
                deck = operator.shuffle(menu);
            }
            operator.make(deck.pop().context("no slip is allowed")?)?;
            made += 1;
            self.tick()?;
            let client = Client::open(self.rig.manifest().client_config)?;
            let path = self.crowd.history(0).with_file_name(format!("after-slip-{made}.jsonl"));
            let keys = BTreeSet::from_iter(0..load::window(self.origin));
            by_hand::read_keys(&client.with_timeout(RECOVERY_LIMIT), self.origin, &path, &keys)?;
            rereads.append(&mut history::read(&path)?);
        }
        Ok(())
    }

    /// Undoes every fault but the liars, and waits until the cluster has recovered.
    fn heal(&mut self) -> anyhow::Result<Recovery> {
        self.nemesis.relent(&mut self.rig, true)?;
        self.nemesis.note("all faults are undone")?;
        let (began, mut recovery) = (Instant::now(), Recovery::default());
        let mut observe = |run: &mut Self, unfinished: Vec<_>| {
            let is_done = unfinished.is_empty();
            let news = recovery.observe(began.elapsed(), unfinished);
            news.iter().try_for_each(|line| run.nemesis.note(line)).map(|()| is_done)
        };
        let changed = self.wait("finish the map's change and the rotation", |run| {
            observe(run, run.nemesis.unfinished()?)
        });
        let limit = if changed.is_ok() { RECOVERY_LIMIT } else { Duration::ZERO };
        let unready = self.unready_replicas().map(|states| ("replicas to vote", states));
        observe(self, Vec::from_iter(unready))?;
        let voting = self.rig.wait_until_voting(limit);
        observe(self, Vec::new())?;
        voting.and(changed)?;
        self.nemesis.note("all honest replicas vote")?;
        self.crowd.dismiss();
        self.surge.dismiss()?;
        self.wait("finish the clients' operations", |run| run.crowd.has_left())?;
        self.wait("check the surge", |run| run.surge.has_left())?;
        Ok(recovery)
    }

    /// The honest replicas that merge or don't answer, if there are any.
    fn unready_replicas(&mut self) -> Option<String> {
        let statuses = self.rig.statuses(PATIENCE);
        let honest = self.rig.nodes().into_iter().filter(|node| !node.liar);
        let states = honest.filter_map(|NodeEntry { name, .. }| match statuses.get(&name) {
            None => Some(format!("{name} did not answer")),
            Some((_, status)) => status.wait.as_ref().map(|_| format!("{name} merges")),
        });
        Some(Vec::from_iter(states).join(", ")).filter(|states| !states.is_empty())
    }

    fn wait(
        &mut self,
        goal: &str,
        mut is_reached: impl FnMut(&mut Self) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        wait_until(goal, || self.tend().and_then(|()| is_reached(self)))
    }

    /// Reads every key with a new client, updates it, and then uses each gateway. Nothing may fail.
    fn read_back(&mut self) -> anyhow::Result<Vec<Entry>> {
        let keys: BTreeSet<u64> = self.crowd.entries()?.iter().map(|entry| entry.key).collect();
        let (keys, manifest) = (Vec::from_iter(keys), self.rig.manifest());
        let client = Client::open(&manifest.client_config)?.with_timeout(RECOVERY_LIMIT);
        let path = self.crowd.history(0);
        let history = Mutex::new(history::Writer::create(&path)?);
        let origin = self.origin;
        let visit = |door, number: usize, keys: &[u64]| {
            let mut recorder = Recorder::new(door, number as u32, origin, &history);
            for &key in keys {
                let is_counter = load::is_counter(key);
                let fresh = recorder.fresh_value();
                let update =
                    if is_counter { Operation::Increment } else { Operation::Replace(fresh) };
                for operation in [Operation::Get, update] {
                    let done = recorder.perform(key, operation)?;
                    done.map_err(|failed| anyhow!("healed, but key {key}: {}", failed.why))?;
                }
            }
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let shares = keys.chunks(keys.len().div_ceil(FINAL_READERS).max(1)).enumerate();
            let spawn = |(number, keys)| {
                let (door, visit) = (Door::Library(client.clone()), &visit);
                scope.spawn(move || visit(door, number, keys))
            };
            let readers: Vec<_> = shares.map(spawn).collect();
            readers.into_iter().try_for_each(|reader| reader.join().expect("a reader panicked"))
        })?;
        for (index, gateway) in manifest.gateways.iter().enumerate() {
            let door = Door::gateway(&gateway.address.to_string())?;
            visit(door, FINAL_READERS + index, &keys[..keys.len().min(16)])?;
        }
        history::read(&path)
    }

    /// Kills the replicas, and searches their files, those of retired ones too, for plaintext.
    fn search_replicas(&mut self, dir: &Path, entries: &[Entry]) -> anyhow::Result<usize> {
        let Manifest { nodes, client_config, .. } = self.rig.manifest();
        self.rig.kill(&Vec::from_iter(nodes.iter().map(|node| &node.name)))?;
        let mut dirs = vec![dir.join("cluster/nodes"), dir.join("old-disks")];
        dirs.extend(nodes.into_iter().map(|node| node.runtime_dir));
        let written = entries.last().context("nothing was recorded")?.key;
        inquest::search_for_plaintext(
            &dirs,
            &Client::open(client_config)?.id(door::name(written)).0,
        )
    }
}

/// Asks `is_reached` once a tick, for as long as a stage of recovery may take.
fn wait_until(
    goal: &str,
    mut is_reached: impl FnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let began = Instant::now();
    while !is_reached()? {
        ensure!(began.elapsed() < RECOVERY_LIMIT, "could not {goal} in {RECOVERY_LIMIT:?}");
        thread::sleep(TICK);
    }
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { operations, unknown, keys, .. } = self.checked;
        let each = |(fault, count): (&Fault, &u32)| format!("{count} {}", fault.name());
        let slips = self.slips.iter().map(|(slip, count)| format!("{count} {}", slip.name()));
        let faults = Vec::from_iter(self.faults.iter().map(each).chain(slips));
        let planted = self.planted.iter().map(|(kind, count)| format!("{count} {kind}"));
        write!(f, "{}", self.surge)?;
        writeln!(f, "faults     {}", faults.join(", "))?;
        writeln!(f, "lies       {}", self.lies)?;
        writeln!(f, "answered   {} operations under faults", self.answered)?;
        writeln!(f, "{}", self.recovery)?;
        writeln!(f, "verified   {} certificates offline", self.certificates)?;
        writeln!(
            f,
            "searched   {} MB of replicas' files: no name, no value",
            self.searched / 1_000_000
        )?;
        writeln!(f, "planted    and found {}", Vec::from_iter(planted).join(", "))?;
        write!(
            f,
            "checked    {operations} operations on {keys} keys, {unknown} of unknown outcome: "
        )?;
        write!(f, "linearizable")
    }
}
