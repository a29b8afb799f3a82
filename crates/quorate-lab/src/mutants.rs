//! `quorate-lab mutants`: breaks each of the protocol's rules in turn, to show that it is checked.
//!
//! The files in `mutants/`, one for each area, name expressions, each with a broken form. A copy of
//! the source gets all of them at once, behind an environment variable, so one build serves every
//! mutant and the real source holds none.

mod hunt;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use serde::Deserialize;

use self::hunt::{Hunt, Limits};

const CATALOG: &str = "crates/quorate-lab/mutants";
/// The crates in which an edit is looked for, unless it names one.
const MACHINES: [&str; 3] = ["quorate-protocol", "quorate-member", "quorate-engine"];
/// The copy lies inside the source, so cargo would read a copied `.cargo` as well as the source's.
const SKIPPED: [&str; 6] = [".cargo", ".git", "corpus", "node_modules", "scratch", "target"];
const VARIABLE: &str = "QUORATE_MUTANT";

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
    /// The directed schedule to try first.
    schedule: Option<String>,
    /// For a rule that the simulator does not see: the arguments of a `cargo test` that must fail.
    /// They name one package and one of its targets.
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
    /// How many tests or simulations to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// How long one test, schedule or batch of seeds may take.
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    time_limit: u64,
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
        // The switch would still compile inside an included script, and break it for every mutant.
        ensure!(file.extension().is_some_and(|it| it == "rs"), "{file:?} is not Rust");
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

impl Args {
    /// Runs the mutants. Fails if any escapes, or if its test or schedule fails without it too.
    pub fn run(self) -> anyhow::Result<()> {
        let mut mutants = catalog(&self.source)?;
        for name in &self.names {
            ensure!(mutants.contains_key(name), "no mutant is called {name:?}");
        }
        mutants.retain(|name, _| self.names.is_empty() || self.names.contains(name));
        let root = self.source.join("target/mutants");
        mirror(&self.source, &root, &mutated(&self.source)?)?;
        eprintln!("building in {}", root.display());
        if self.check {
            return hunt::check(&root);
        }
        let jobs = self.jobs.map_or_else(thread::available_parallelism, Ok)?.get();
        let limits = Limits {
            seeds: self.seeds,
            seconds: self.time_limit,
            threads: (jobs / mutants.len()).max(1),
        };
        let hunt = Hunt::build(&root, mutants.values(), limits)?;

        // The longest searches start first.
        let mut queue = Vec::from_iter(&mutants);
        queue.sort_by_key(|(_, mutant)| mutant.test.is_some() || mutant.schedule.is_some());
        let is_missed = |(name, mutant): &(&String, &Mutant)| {
            let catch = hunt.catch(name, mutant);
            match &catch {
                Ok(Some(catcher)) => println!("caught   {name:<28} {catcher}"),
                Ok(None) => println!("ESCAPED  {name:<28} {}", mutant.rule),
                Err(error) => println!("UNJUDGED {name:<28} {error:#}"),
            }
            !matches!(catch, Ok(Some(_)))
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(jobs).build()?;
        let missed = queue.into_iter().par_bridge().filter(is_missed);
        let missed: Vec<&str> = pool.install(|| missed.map(|(name, _)| name.as_str()).collect());
        ensure!(missed.is_empty(), "nothing caught {}", missed.join(" "));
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
        for (name, mutant) in catalog(&root).unwrap() {
            assert!(all.contains(&format!("MUTANT == {name:?}")), "{name} changes nothing");
            mutant.test.as_deref().map(hunt::Test::parse).transpose().expect(&name);
            let is_known = |it: String| crate::sim::schedules().any(|known| known == it);
            assert!(mutant.schedule.is_none_or(is_known), "{name} names no schedule");
        }
    }
}
