//! `quorate-lab mutants`: breaks each of the protocol's rules in turn, to show that it is checked.
//!
//! The files in `mutants/`, one for each area, name expressions, each with a broken form. A copy of
//! the source gets all of them at once, behind an environment variable, so one build serves every
//! mutant and the real source holds none.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::Mutex;
use std::{fs, thread};

use anyhow::{Context, ensure};
use serde::Deserialize;

const CATALOG: &str = "crates/quorate-lab/mutants";
/// The crates in which an edit is looked for, unless it names one.
const MACHINES: [&str; 3] = ["quorate-protocol", "quorate-member", "quorate-engine"];
const SKIPPED: [&str; 5] = [".git", "corpus", "node_modules", "scratch", "target"];
const VARIABLE: &str = "QUORATE_MUTANT";

/// What caught a mutant, if anything did.
type Catch = anyhow::Result<Option<String>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    /// The rule that it breaks.
    rule: String,
    edits: Vec<Edit>,
    /// Whether it shows only in runs that begin eras.
    #[serde(default)]
    eras: bool,
    /// Whether to hunt it on the model of the cluster, with a hundred times the seeds.
    #[serde(default)]
    model: bool,
    /// For a rule that the simulator does not see: the arguments of a `cargo test` that must fail.
    test: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    /// The crate to edit, if that is none of [`MACHINES`].
    package: Option<String>,
    /// Text that occurs once under the crate's `src`, with the expression to break between `«` and `»`.
    /// Whitespace does not count.
    find: String,
    broken: String,
}

/// The command's options.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The mutants to run [default: all]
    names: Vec<String>,
    /// The root of Quorate's source.
    #[arg(long, default_value = ".")]
    source: PathBuf,
    /// How many seeds to try on a mutant that no directed schedule catches.
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    /// How many simulations to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Only checks that the source compiles with every mutant in it.
    #[arg(long)]
    check: bool,
}

/// The mutants of every area in the source at `root`, by name.
fn catalog(root: &Path) -> anyhow::Result<BTreeMap<String, Mutant>> {
    let mut all = BTreeMap::new();
    for Source { file, text, .. } in sources(&root.join(CATALOG))? {
        let area: BTreeMap<String, Mutant> =
            toml::from_str(&text).context(file.display().to_string())?;
        for (name, mutant) in area {
            ensure!(!all.contains_key(&name), "two mutants are called {name:?}");
            all.insert(name, mutant);
        }
    }
    Ok(all)
}

/// A crate's source file, and its text without whitespace.
struct Source {
    file: PathBuf,
    text: String,
    solid: String,
}

fn solid(text: &str) -> String {
    text.split_ascii_whitespace().collect()
}

/// Every file under `directory`.
fn sources(directory: &Path) -> anyhow::Result<Vec<Source>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory).context(directory.display().to_string())? {
        let file = entry?.path();
        if file.is_dir() {
            found.extend(sources(&file)?);
        } else {
            let text = fs::read_to_string(&file)?;
            found.push(Source { file, solid: solid(&text), text });
        }
    }
    Ok(found)
}

impl Edit {
    /// The file that has the expression, and where it starts and ends there.
    fn locate(&self, sources: &[Source]) -> anyhow::Result<(PathBuf, usize, usize)> {
        let find = solid(&self.find);
        let (before, rest) = find.split_once('«').context("no «")?;
        let (expression, after) = rest.split_once('»').context("no »")?;
        let needle = [before, expression, after].concat();
        let found: Vec<(&Source, usize)> = (sources.iter())
            .flat_map(|source| source.solid.match_indices(&needle).map(move |(at, _)| (source, at)))
            .collect();
        ensure!(found.len() == 1, "{:?} occurs {} times", self.find, found.len());
        let (Source { file, text, .. }, at) = found[0];
        let places: Vec<usize> =
            (0..text.len()).filter(|&at| !text.as_bytes()[at].is_ascii_whitespace()).collect();
        let start = at + before.len();
        Ok((file.clone(), places[start], places[start + expression.len() - 1] + 1))
    }
}

/// The files under `root` that the mutants touch, with every mutant in them.
fn mutated(root: &Path) -> anyhow::Result<BTreeMap<PathBuf, String>> {
    let switch = format!(
        "static MUTANT: std::sync::LazyLock<String> = \
         std::sync::LazyLock::new(|| std::env::var({VARIABLE:?}).unwrap_or_default());"
    );
    let read = |file: &Path| fs::read_to_string(file).context(file.display().to_string());
    // For each file, what to insert where. Of those at one place, the widest opens first.
    let mut insertions: BTreeMap<PathBuf, BTreeSet<(usize, usize, String)>> = BTreeMap::new();
    let mut crates = BTreeMap::new();
    for (name, mutant) in catalog(root)? {
        for edit in mutant.edits {
            if !crates.contains_key(&edit.package) {
                let mut found = Vec::new();
                for package in edit.package.as_deref().map_or(MACHINES.to_vec(), |it| vec![it]) {
                    found.extend(sources(&root.join("crates").join(package).join("src"))?);
                }
                crates.insert(edit.package.clone(), found);
            }
            let (file, start, end) = edit.locate(&crates[&edit.package]).context(name.clone())?;

            let source = file.ancestors().find(|folder| folder.ends_with("src"));
            let library = source.expect("it was found there").join("lib.rs");
            let lenience = (0, 0, "#![allow(unused_parens)]\n".into());
            let last = read(&library)?.len();
            insertions.entry(library).or_default().extend([lenience, (last, 0, switch.clone())]);

            let opening = format!("(if *crate::MUTANT == {name:?} {{ {} }} else {{ ", edit.broken);
            let closing = format!(" /* {name} */ }})");
            let pair = [(start, usize::MAX - end, opening), (end, 0, closing)];
            insertions.entry(file).or_default().extend(pair);
        }
    }
    let apply = |(file, insertions): (PathBuf, BTreeSet<(usize, usize, String)>)| {
        let mut text = read(&file)?;
        insertions.iter().rev().for_each(|(at, _, addition)| text.insert_str(*at, addition));
        Ok((file, text))
    };
    insertions.into_iter().map(apply).collect()
}

/// Copies a file or a tree, with `replaced` files changed. What is already right keeps its date.
fn mirror(from: &Path, to: &Path, replaced: &BTreeMap<PathBuf, String>) -> anyhow::Result<()> {
    if from.is_dir() {
        fs::create_dir_all(to)?;
        // A file that has left the source may clash with the module that took its place.
        for entry in fs::read_dir(to)? {
            let copy = entry?;
            if copy.file_type()?.is_file() && !from.join(copy.file_name()).exists() {
                fs::remove_file(copy.path())?;
            }
        }
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            // The bench has a module called `target`.
            let is_module = from.join(&name).join("mod.rs").exists();
            if is_module || !SKIPPED.iter().any(|skipped| name == *skipped) {
                mirror(&from.join(&name), &to.join(&name), replaced)?;
            }
        }
        return Ok(());
    }
    let bytes = replaced.get(from).map_or_else(|| fs::read(from), |text| Ok(text.clone().into()));
    let bytes = bytes.with_context(|| format!("can't read {from:?}"))?;
    if fs::read(to).ok().as_ref() != Some(&bytes) {
        fs::write(to, bytes)?;
    }
    Ok(())
}

/// The first line that starts with one of `prefixes`, if the command failed.
fn complaint(output: &Output, prefixes: &[&str]) -> Catch {
    if output.status.success() {
        return Ok(None);
    }
    let text = String::from_utf8_lossy(&output.stdout);
    let line = text.lines().find(|line| prefixes.iter().any(|prefix| line.starts_with(prefix)));
    let line = line.with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())?;
    Ok(Some(line.splitn(3, ':').take(2).collect::<Vec<_>>().join(":")))
}

/// A copy of the source that holds every mutant, and the simulator built from it.
struct Workshop {
    root: PathBuf,
    threads: NonZeroUsize,
    /// The arguments of the tests that have passed with no mutant.
    passed: BTreeSet<String>,
}

impl Workshop {
    fn new(source: &Path, threads: NonZeroUsize) -> anyhow::Result<Self> {
        let root = source.join("target/mutants");
        mirror(source, &root, &mutated(source)?)?;
        eprintln!("building in {}", root.display());
        Ok(Self { root, threads, passed: BTreeSet::new() })
    }

    /// An edit may apply, and yet be no expression or have the wrong type.
    fn check(&self) -> anyhow::Result<()> {
        let mut command = self.cargo("check");
        let checked =
            command.args(["--workspace", "--config=profile.release.opt-level=0"]).output()?;
        ensure!(checked.status.success(), "{}", String::from_utf8_lossy(&checked.stderr));
        Ok(())
    }

    fn build_simulator(&self) -> anyhow::Result<()> {
        let built = self.cargo("build").arg("--package=quorate-lab").output()?;
        ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        Ok(())
    }

    /// Optimising across crates would take longer than all the runs that it speeds up.
    fn cargo(&self, verb: &str) -> Command {
        let mut command = Command::new("cargo");
        command.args([verb, "--release", "--target-dir=target"]).current_dir(&self.root);
        command.args(["--config=profile.release.lto=false", "--config=profile.release.debug=0"]);
        command
    }

    /// The first schedule or seed that fails with mutant `name`, or with none if that is empty.
    fn simulate(&self, name: &str, what: &str, mode: Option<&str>) -> Catch {
        let mut command = Command::new(self.root.join("target/release/quorate-lab"));
        command.env(VARIABLE, name).args(["sim", "--max-failures=1", what]);
        command.arg(format!("--threads={}", self.threads)).args(mode);
        complaint(&command.output()?, &["seed ", "schedule "])
    }

    /// The first of so many seeds that fails with mutant `name` and passes without it.
    fn try_seeds(&self, name: &str, seeds: u64, mode: Option<&str>) -> Catch {
        let mut first = 0;
        while first < seeds
            && let Some(catch) = self.simulate(name, &format!("--seeds={first}..{seeds}"), mode)?
        {
            let seed: u64 = catch.split([' ', ':']).nth(1).context("no seed is named")?.parse()?;
            if self.simulate("", &format!("--seeds={seed}"), mode)?.is_none() {
                return Ok(Some(catch));
            }
            eprintln!("seed {seed} fails with no mutant too");
            first = seed + 1;
        }
        Ok(None)
    }

    /// The schedules take one thread, so several mutants meet them at once.
    fn run_schedules<'a>(
        &self,
        mut names: Vec<&'a str>,
    ) -> anyhow::Result<BTreeMap<&'a str, Catch>> {
        names.extend((!names.is_empty()).then_some(""));
        let (queue, catches) = (Mutex::new(names), Mutex::new(BTreeMap::new()));
        let next = || queue.lock().expect("nothing panics").pop();
        thread::scope(|scope| {
            for _ in 0..self.threads.get() {
                scope.spawn(|| {
                    while let Some(name) = next() {
                        let catch = self.simulate(name, "--directed", None);
                        catches.lock().expect("nothing panics").insert(name, catch);
                    }
                });
            }
        });
        let mut catches = catches.into_inner().expect("nothing panics");
        let control = catches.remove("").transpose()?.flatten();
        ensure!(control.is_none(), "the unbroken protocol fails: {control:?}");
        Ok(catches)
    }

    /// The tests that `arguments` name, if they pass without mutant `name` and fail with it.
    fn test(&mut self, name: &str, arguments: &str) -> Catch {
        let run = |name| self.cargo("test").args(arguments.split(' ')).env(VARIABLE, name).output();
        if !self.passed.contains(arguments) {
            let control = complaint(&run("")?, &["test result: FAILED"])?;
            ensure!(control.is_none(), "the unbroken source fails `cargo test {arguments}`");
        }
        let catch = complaint(&run(name)?, &["test result: FAILED"])?;
        self.passed.insert(arguments.into());
        Ok(catch.map(|_| format!("cargo test {arguments}")))
    }
}

impl Args {
    /// Runs the mutants. Fails if any escapes.
    pub fn run(self) -> anyhow::Result<()> {
        let mut mutants = catalog(&self.source)?;
        for name in &self.names {
            ensure!(mutants.contains_key(name), "no mutant is called {name:?}");
        }
        mutants.retain(|name, _| self.names.is_empty() || self.names.contains(name));
        let threads = self.threads.map_or_else(thread::available_parallelism, Ok)?;
        let mut copy = Workshop::new(&self.source, threads)?;
        if self.check {
            return copy.check();
        }
        let mut escaped = Vec::new();
        let mut report = |name: &String, catch: Option<String>| match catch {
            Some(catch) => println!("caught   {name:<28} {catch}"),
            None => {
                println!("ESCAPED  {name:<28} {}", mutants[name].rule);
                escaped.push(name.clone());
            }
        };
        let mut simulated = Vec::new();
        for (name, mutant) in &mutants {
            match &mutant.test {
                Some(arguments) => report(name, copy.test(name, arguments)?),
                None => simulated.push((name, mutant)),
            }
        }
        if !simulated.is_empty() {
            copy.build_simulator()?;
        }
        let scheduled = simulated.iter().filter(|it| !it.1.model).map(|it| it.0.as_str());
        let mut directed = copy.run_schedules(scheduled.collect())?;
        for (name, Mutant { eras, model, .. }) in simulated {
            let catch = match directed.remove(name.as_str()).transpose()?.flatten() {
                None if *model => copy.try_seeds(name, 100 * self.seeds, Some("--model"))?,
                None => copy.try_seeds(name, self.seeds, eras.then_some("--eras"))?,
                caught => caught,
            };
            report(name, catch);
        }
        ensure!(escaped.is_empty(), "nothing caught {}", escaped.join(", "));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_drops_the_files_that_have_left_the_source() {
        let [from, to] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::write(to.path().join("gone.rs"), "").unwrap();
        mirror(from.path(), to.path(), &BTreeMap::new()).unwrap();
        assert!(!to.path().join("gone.rs").exists());
    }

    #[test]
    fn every_mutant_still_applies() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let all: String = mutated(&root).unwrap().into_values().collect();
        for name in catalog(&root).unwrap().keys() {
            assert!(all.contains(&format!("MUTANT == {name:?}")), "{name} changes nothing");
        }
    }
}
