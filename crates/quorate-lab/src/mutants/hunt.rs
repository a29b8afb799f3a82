//! Builds the copy that holds every mutant, and looks for a test, schedule or seed that catches one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Instant;

use anyhow::{Context, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;

use super::{Mutant, VARIABLE};
use crate::sim;

/// The most that one process may allocate, since a mutant may allocate without end.
const MEMORY_BYTES: u64 = 8 << 30;
/// How many seeds one thread runs under one time limit.
const BATCH: u64 = 50;
/// How many seeds of the model cost as much as one of the cluster.
const MODEL_SEEDS: u64 = 100;

/// How a run failed, if it did.
type Failure = Option<String>;

/// How hard a mutant is hunted.
pub struct Limits {
    pub seeds: u64,
    /// For one run.
    pub seconds: u64,
    /// For one batch of seeds.
    pub threads: usize,
}

/// The arguments of a `cargo test`.
#[derive(Debug, PartialEq)]
pub struct Test<'a> {
    package: &'a str,
    /// `--lib` or `--test=NAME`.
    target: String,
    /// What the test's program gets.
    rest: Vec<&'a str>,
}

impl<'a> Test<'a> {
    pub fn parse(arguments: &'a str) -> anyhow::Result<Self> {
        let (mut package, mut target, mut rest) = (None, None, Vec::new());
        let mut words = arguments.split([' ', '=']);
        while let Some(word) = words.next() {
            match word {
                "-p" | "--package" => package = words.next(),
                "--test" => target = words.next().map(|name| format!("--test={name}")),
                "--lib" => target = Some(word.into()),
                "--" => {}
                _ => rest.push(word),
            }
        }
        let package = package.context("the test names no package")?;
        Ok(Self { package, target: target.context("the test names no target")?, rest })
    }
}

/// Runs cargo in the copy at `root`, and returns what it printed.
fn cargo(root: &Path, arguments: &[&str]) -> anyhow::Result<String> {
    let mut command = Command::new("cargo");
    command.args(arguments).args(["--workspace", "--target-dir=target"]).current_dir(root);
    let output = command.output().context("can't run cargo")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// An edit may apply, and yet be no expression or have the wrong type.
pub fn check(root: &Path) -> anyhow::Result<()> {
    cargo(root, &["check", "--release", "--config=profile.release.opt-level=0"]).map(drop)
}

/// A program of the copy, with its arguments.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    folder: PathBuf,
    program: PathBuf,
    arguments: Vec<String>,
}

impl Run {
    /// Runs it with mutant `name`, or with none if that is empty, and removes what it leaves behind.
    /// If it fails with none, all of its output is shown.
    fn failure(&self, name: &str, seconds: u64) -> anyhow::Result<Failure> {
        let scratch = tempfile::tempdir()?;
        // A pipe would stay open for as long as any server that a failed test has left running.
        let log = scratch.path().join("log");
        let output = File::create(&log)?;
        let mut command = Command::new("timeout");
        command.args(["--signal=KILL", &seconds.to_string()]);
        command.args(["prlimit", &format!("--data={MEMORY_BYTES}")]);
        command.arg(&self.program).args(&self.arguments).current_dir(&self.folder);
        command.env(VARIABLE, name).env("TMPDIR", scratch.path()).process_group(0);
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let began = Instant::now();
        let mut child = command.spawn().context("can't run `timeout`")?;
        let status = child.wait()?;
        _ = kill_process_group(Pid::from_child(&child), Signal::KILL);

        let log = fs::read(log)?;
        let log = String::from_utf8_lossy(&log);
        if status.success() {
            ensure!(!log.contains("test result: ok. 0 passed"), "no test has that name");
            return Ok(None);
        }
        if name.is_empty() {
            eprintln!("{log}");
        }
        let finding = |line: &str| {
            if line.starts_with("seed ") || line.starts_with("schedule ") {
                return Some(line.splitn(3, ':').take(2).collect::<Vec<_>>().join(":"));
            }
            line.strip_prefix("test ")?.strip_suffix(" ... FAILED").map(|it| format!("test {it}"))
        };
        let is_late = began.elapsed().as_secs() >= seconds;
        let end = if is_late { "out of time".into() } else { status.to_string() };
        let unexplained = || format!("{end} in `{}`", self.arguments.join(" "));
        Ok(Some(log.lines().find_map(finding).unwrap_or_else(unexplained)))
    }
}

/// The programs that were built from the copy, and how they fare with no mutant.
pub struct Hunt {
    root: PathBuf,
    limits: Limits,
    /// By package and target.
    tests: BTreeMap<(String, String), PathBuf>,
    controls: Mutex<BTreeMap<Run, Arc<OnceLock<anyhow::Result<Failure>>>>>,
}

impl Hunt {
    /// Builds what `mutants` need. All packages are built together, so that they share features.
    pub fn build<'a>(
        root: &Path,
        mutants: impl Iterator<Item = &'a Mutant>,
        limits: Limits,
    ) -> anyhow::Result<Self> {
        // Cargo builds the simulator along with any integration test of its package.
        let simulator = "--package=quorate-lab --test=cluster";
        let targets: BTreeSet<String> = mutants
            .map(|mutant| Ok(Test::parse(mutant.test.as_deref().unwrap_or(simulator))?.target))
            .collect::<anyhow::Result<_>>()?;
        let mut arguments = vec!["test", "--no-run", "--message-format=json-render-diagnostics"];
        arguments.extend(targets.iter().map(String::as_str));
        let test = |line: &str| {
            let built: Value = serde_json::from_str(line).ok()?;
            let package = Path::new(built["manifest_path"].as_str()?).parent()?.file_name()?;
            let target = match built["target"]["kind"][0].as_str()? {
                "lib" => "--lib".into(),
                "test" => format!("--test={}", built["target"]["name"].as_str()?),
                _ => return None,
            };
            Some(((package.to_str()?.into(), target), built["executable"].as_str()?.into()))
        };
        let tests = cargo(root, &arguments)?.lines().filter_map(test).collect();
        Ok(Self { root: root.canonicalize()?, limits, tests, controls: Mutex::default() })
    }

    /// What fails with mutant `name` and passes without it.
    pub fn catch(&self, name: &str, mutant: &Mutant) -> anyhow::Result<Failure> {
        if let Some(arguments) = &mutant.test {
            return self.judge(name, &self.test(arguments)?);
        }
        let mut schedules = Vec::from_iter(sim::schedules().filter(|_| !mutant.model));
        schedules.sort_by_key(|schedule| Some(*schedule) != mutant.schedule.as_deref());
        for schedule in schedules {
            let run = self.simulation(format!("--directed={schedule}"), None);
            if let Some(catcher) = self.judge(name, &run)? {
                return Ok(Some(catcher));
            }
        }
        match mutant.model {
            true => self.try_seeds(name, MODEL_SEEDS, Some("--model")),
            false => self.try_seeds(name, 1, mutant.eras.then_some("--eras")),
        }
    }

    /// A few seeds stall with no mutant, and are passed over.
    fn try_seeds(&self, name: &str, scale: u64, mode: Option<&str>) -> anyhow::Result<Failure> {
        let Limits { seeds, seconds, threads } = self.limits;
        let run = |first, end| self.simulation(format!("--seeds={first}..{end}"), mode);
        let mut first = 0;
        while first < scale * seeds {
            let end = (first + scale * BATCH * threads as u64).min(scale * seeds);
            let Some(failure) = run(first, end).failure(name, seconds)? else {
                first = end;
                continue;
            };
            let seed = failure.strip_prefix("seed ").and_then(|it| it.split(':').next());
            let seed = seed.map(str::parse::<u64>).transpose()?;
            let (suspect, end) = seed.map_or((first, end), |seed| (seed, seed + 1));
            if self.control(&run(suspect, end))?.is_none() {
                return Ok(Some(failure));
            }
            first = end;
        }
        Ok(None)
    }

    /// How `run` fails with mutant `name`. It is an error if it fails without it too.
    fn judge(&self, name: &str, run: &Run) -> anyhow::Result<Failure> {
        let failure = run.failure(name, self.limits.seconds)?;
        if failure.is_some()
            && let Some(failure) = self.control(run)?
        {
            anyhow::bail!("with no mutant too: {failure}");
        }
        Ok(failure)
    }

    /// How `run` fails with no mutant. That is tried only once.
    fn control(&self, run: &Run) -> anyhow::Result<Failure> {
        let slot =
            self.controls.lock().expect("nothing panics").entry(run.clone()).or_default().clone();
        let outcome = slot.get_or_init(|| run.failure("", self.limits.seconds));
        outcome.as_ref().cloned().map_err(|error| anyhow!("{error:#}"))
    }

    fn test(&self, arguments: &str) -> anyhow::Result<Run> {
        let Test { package, target, rest } = Test::parse(arguments)?;
        let program = self.tests.get(&(package.into(), target)).context("no such target")?.clone();
        // With one thread, a test's name and its verdict may be printed far apart.
        let arguments = rest.into_iter().chain(["--test-threads=2"]).map(String::from).collect();
        Ok(Run { folder: self.root.join("crates").join(package), program, arguments })
    }

    fn simulation(&self, what: String, mode: Option<&str>) -> Run {
        let threads = format!("--threads={}", self.limits.threads);
        let arguments = ["sim", "--max-failures=1", &threads, &what].into_iter().chain(mode);
        Run {
            folder: self.root.clone(),
            program: self.root.join("target/debug/quorate-lab"),
            arguments: arguments.map(String::from).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shell(script: &str) -> Run {
        Run {
            folder: ".".into(),
            program: "sh".into(),
            arguments: vec!["-c".into(), script.into()],
        }
    }

    fn hunt(seconds: u64) -> Hunt {
        let limits = Limits { seeds: 0, seconds, threads: 1 };
        Hunt { root: ".".into(), limits, tests: BTreeMap::new(), controls: Mutex::default() }
    }

    #[test]
    fn a_test_may_be_named_in_either_of_cargos_ways() {
        for arguments in ["-p a --test b c -- --ignored", "--package=a --test=b -- c --ignored"] {
            let test =
                Test { package: "a", target: "--test=b".into(), rest: vec!["c", "--ignored"] };
            assert_eq!(Test::parse(arguments).unwrap(), test);
        }
        assert!(Test::parse("-p a c").is_err());
    }

    #[test]
    fn a_failure_counts_only_if_the_run_passes_with_no_mutant_which_is_tried_once() {
        let folder = tempfile::tempdir().unwrap();
        let script =
            "echo x$QUORATE_MUTANT >>runs; echo 'test t ... FAILED'; [ -z $QUORATE_MUTANT ]";
        let (hunt, run) = (hunt(600), Run { folder: folder.path().into(), ..shell(script) });
        for name in ["a", "b"] {
            assert_eq!(hunt.judge(name, &run).unwrap().unwrap(), "test t");
        }
        assert_eq!(fs::read_to_string(folder.path().join("runs")).unwrap(), "xa\nx\nxb\n");
        assert_eq!(hunt.judge("a", &shell("true")).unwrap(), None);
        assert!(hunt.judge("a", &shell("false")).is_err());
        assert!(hunt.judge("a", &shell("echo 'test result: ok. 0 passed;'")).is_err());
    }

    #[test]
    fn a_run_that_hangs_is_ended() {
        let failure = shell("sleep 600").failure("a", 1).unwrap().unwrap();
        assert!(failure.starts_with("out of time"), "{failure}");
    }
}
