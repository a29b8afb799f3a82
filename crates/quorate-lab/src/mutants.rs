//! `quorate-lab mutants`: breaks each of the protocol's rules in turn, to show that it is checked.
//!
//! `mutants.toml` names expressions in quorate-protocol, each with a broken form. A copy of the
//! source gets all of them at once, behind an environment variable, so one build serves every
//! mutant and the real source holds none.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, ensure};
use serde::Deserialize;

const CATALOG: &str = include_str!("../mutants.toml");
const SOURCE: &str = "crates/quorate-protocol/src";
const SKIPPED: [&str; 5] = [".git", "corpus", "node_modules", "scratch", "target"];
const VARIABLE: &str = "QUORATE_MUTANT";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    /// The rule that it breaks.
    rule: String,
    edits: Vec<Edit>,
    /// Whether it shows only in runs that rotate the data key.
    #[serde(default)]
    rotate: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    file: String,
    /// Text that occurs once in the file, with the expression to break between `«` and `»`.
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
    /// The simulator's threads [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

fn catalog() -> anyhow::Result<BTreeMap<String, Mutant>> {
    Ok(toml::from_str(CATALOG)?)
}

impl Edit {
    /// Where the expression starts and ends in `text`.
    fn locate(&self, text: &str) -> anyhow::Result<(usize, usize)> {
        let solid = |text: &str| text.split_ascii_whitespace().collect::<String>();
        let (find, haystack) = (solid(&self.find), solid(text));
        let (before, rest) = find.split_once('«').context("no «")?;
        let (expression, after) = rest.split_once('»').context("no »")?;
        let needle = [before, expression, after].concat();
        let found: Vec<usize> = haystack.match_indices(&needle).map(|(at, _)| at).collect();
        ensure!(found.len() == 1, "{:?} occurs {} times in {}", self.find, found.len(), self.file);
        let places: Vec<usize> =
            (0..text.len()).filter(|&at| !text.as_bytes()[at].is_ascii_whitespace()).collect();
        let start = found[0] + before.len();
        Ok((places[start], places[start + expression.len() - 1] + 1))
    }
}

/// The files under `root` that the mutants touch, with every mutant in them.
fn mutated(root: &Path) -> anyhow::Result<BTreeMap<PathBuf, String>> {
    let switch = format!(
        "static MUTANT: std::sync::LazyLock<String> = \
         std::sync::LazyLock::new(|| std::env::var({VARIABLE:?}).unwrap_or_default());"
    );
    let read =
        |file: &str| fs::read_to_string(root.join(SOURCE).join(file)).context(file.to_owned());
    // For each file, what to insert where. Of those at one place, the widest opens first.
    let mut insertions: BTreeMap<String, Vec<(usize, usize, String)>> = BTreeMap::new();
    let lenience = (0, 0, "#![allow(unused_parens)]\n".into());
    insertions.insert("lib.rs".into(), vec![lenience, (read("lib.rs")?.len(), 0, switch)]);
    for (name, mutant) in catalog()? {
        for edit in mutant.edits {
            let (start, end) = edit.locate(&read(&edit.file)?).context(name.clone())?;
            let opening = format!("(if *crate::MUTANT == {name:?} {{ {} }} else {{ ", edit.broken);
            let pair = [(start, usize::MAX - end, opening), (end, 0, " })".into())];
            insertions.entry(edit.file).or_default().extend(pair);
        }
    }
    let apply = |(file, mut insertions): (String, Vec<(usize, usize, String)>)| {
        let mut text = read(&file)?;
        insertions.sort();
        insertions.iter().rev().for_each(|(at, _, addition)| text.insert_str(*at, addition));
        Ok((root.join(SOURCE).join(file), text))
    };
    insertions.into_iter().map(apply).collect()
}

/// Copies a file or a tree, with `replaced` files changed. What is already right keeps its date.
fn mirror(from: &Path, to: &Path, replaced: &BTreeMap<PathBuf, String>) -> anyhow::Result<()> {
    if from.is_dir() {
        fs::create_dir_all(to)?;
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
fn complaint(output: &Output, prefixes: &[&str]) -> anyhow::Result<Option<String>> {
    if output.status.success() {
        return Ok(None);
    }
    let text = String::from_utf8_lossy(&output.stdout);
    let line = text.lines().find(|line| prefixes.iter().any(|prefix| line.starts_with(prefix)));
    let line = line.with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())?;
    Ok(Some(line.splitn(3, ':').take(2).collect::<Vec<_>>().join(":")))
}

impl Args {
    /// Runs the mutants. Fails if any escapes.
    pub fn run(self) -> anyhow::Result<()> {
        let mut mutants = catalog()?;
        for name in &self.names {
            ensure!(mutants.contains_key(name), "mutants.toml has no mutant called {name:?}");
        }
        mutants.retain(|name, _| self.names.is_empty() || self.names.contains(name));
        let lab = self.build()?;
        let control = self.hunt(&lab, "", self.seeds.min(500), false)?;
        ensure!(control.is_none(), "the unbroken protocol fails: {control:?}");
        let mut escaped = Vec::new();
        for (name, Mutant { rule, rotate, .. }) in mutants {
            match self.hunt(&lab, &name, self.seeds, rotate)? {
                Some(catch) => println!("caught   {name:<28} {catch}"),
                None => {
                    println!("ESCAPED  {name:<28} {rule}");
                    escaped.push(name);
                }
            }
        }
        ensure!(escaped.is_empty(), "nothing caught {}", escaped.join(", "));
        Ok(())
    }

    /// Builds this program around the mutants, and returns its path.
    fn build(&self) -> anyhow::Result<PathBuf> {
        let (replaced, copy) = (mutated(&self.source)?, self.source.join("target/mutants"));
        mirror(&self.source, &copy, &replaced)?;
        eprintln!("building in {}", copy.display());
        let build =
            ["build", "--quiet", "--release", "--package=quorate-lab", "--target-dir=target"];
        let built = Command::new("cargo").args(build).current_dir(&copy).output()?;
        ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        Ok(copy.join("target/release/quorate-lab"))
    }

    /// What catches the mutant first: a directed schedule, or else a seed.
    fn hunt(
        &self,
        lab: &Path,
        name: &str,
        seeds: u64,
        rotate: bool,
    ) -> anyhow::Result<Option<String>> {
        let simulate = |what: String| {
            let mut command = Command::new(lab);
            command.env(VARIABLE, name).args(["sim", "--max-failures=1", &what]);
            command.args(self.threads.map(|threads| format!("--threads={threads}")));
            command.args(rotate.then_some("--rotate"));
            complaint(&command.output()?, &["seed ", "schedule "])
        };
        match simulate("--directed".into())? {
            None => simulate(format!("--seeds=0..{seeds}")),
            caught => Ok(caught),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mutant_still_applies() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let all: String = mutated(&root).unwrap().into_values().collect();
        for name in catalog().unwrap().keys() {
            assert!(all.contains(&format!("MUTANT == {name:?}")), "{name} changes nothing");
        }
    }
}
