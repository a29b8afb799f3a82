//! Workload files, and the stream of operations that one describes.

use std::path::Path;

use anyhow::{Context, ensure};
use quorate_protocol::record::MAX_VALUE;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use super::data::Recipe;

const MAX_KEYS: u32 = 4_000_000_000;
const MAX_WIDTH: u32 = 10_000;
const MAX_LINES: u32 = 1_000;

/// A workload file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub keys: u32,
    /// The exponent of the keys' popularity. Zero is uniform.
    #[serde(default)]
    pub zipf: f64,
    pub value_bytes: usize,
    #[serde(default = "default_width")]
    pub multi_get_width: u32,
    /// Whether every transfer pays one account.
    #[serde(default)]
    pub merchant: bool,
    /// Unless it is zero, transfers are paid from this many other accounts, all equally often.
    #[serde(default)]
    pub customers: u32,
    /// Before payments, each customer has up to this many lines of history, and each merchant twice as many.
    #[serde(default)]
    pub history_lines: u32,
    #[serde(default)]
    pub recipe: Recipe,
    /// How many in a hundred payers have a rate limit, whose counter is in each payment's transaction.
    #[serde(default)]
    pub limited_percent: u8,
    pub mix: Mix,
}

fn default_width() -> u32 {
    10
}

/// Each operation's share.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub get: u16,
    pub multi_get: u16,
    pub get_absent: u16,
    pub get_counter: u16,
    pub put: u16,
    pub swap: u16,
    pub delete: u16,
    pub increment: u16,
    pub transfer: u16,
    pub payment: u16,
}

/// What a client does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Get,
    MultiGet,
    GetAbsent,
    GetCounter,
    Put,
    /// Two operations: a get, then a compare-and-swap from the value that it found.
    GetThenSwap,
    Delete,
    Increment,
    Transfer,
    Payment,
}

impl Workload {
    /// Reads a file, or else the wallet mix that is built in.
    pub fn load(path: Option<&Path>) -> anyhow::Result<Self> {
        Ok(match path {
            Some(path) => quorate_files::load_toml(path)?,
            None => toml::from_str(include_str!("../../../../workloads/wallet.toml"))?,
        })
    }

    /// The steps, drawn at random. Fails if the workload makes no sense.
    pub fn steps(&self, seed: u64) -> anyhow::Result<Steps> {
        let Self { keys, zipf, value_bytes, multi_get_width, mix, .. } = *self;
        ensure!((1..=MAX_KEYS).contains(&keys), "keys must be from 1 to {MAX_KEYS}");
        ensure!(
            (1..=MAX_VALUE).contains(&value_bytes),
            "value_bytes must be from 1 to {MAX_VALUE}"
        );
        ensure!(
            (1..=MAX_WIDTH).contains(&multi_get_width),
            "multi_get_width must be from 1 to {MAX_WIDTH}"
        );
        ensure!((0.0..=10.0).contains(&zipf), "zipf must be from 0 to 10");
        ensure!(
            self.customers <= MAX_KEYS - keys,
            "keys and customers must be at most {MAX_KEYS} together"
        );
        ensure!((mix.transfer, mix.payment) == (0, 0) || keys > 1, "a transfer needs two keys");
        ensure!(self.history_lines <= MAX_LINES, "history_lines must be at most {MAX_LINES}");
        ensure!(self.limited_percent <= 100, "limited_percent must be at most 100");
        let lone_gets = mix.get.checked_sub(mix.swap);
        let shares = [
            (
                Step::Get,
                lone_gets.context("each swap follows a get, so get must be at least swap")?,
            ),
            (Step::MultiGet, mix.multi_get),
            (Step::GetAbsent, mix.get_absent),
            (Step::GetCounter, mix.get_counter),
            (Step::Put, mix.put),
            (Step::GetThenSwap, mix.swap),
            (Step::Delete, mix.delete),
            (Step::Increment, mix.increment),
            (Step::Transfer, mix.transfer),
            (Step::Payment, mix.payment),
        ];
        let weights = WeightedIndex::new(shares.map(|(_, share)| u32::from(share)));
        Ok(Steps {
            rng: SmallRng::seed_from_u64(seed),
            kinds: shares.map(|(step, _)| step),
            weights: weights.ok().context("the mix is empty")?,
            zipf: (zipf > 0.0).then(|| Zipf::new(f64::from(keys), zipf)).transpose()?,
            keys,
        })
    }
}

/// Draws steps and keys.
pub struct Steps {
    rng: SmallRng,
    kinds: [Step; 10],
    weights: WeightedIndex<u32>,
    zipf: Option<Zipf<f64>>,
    keys: u32,
}

impl Steps {
    pub fn step(&mut self) -> Step {
        self.kinds[self.rng.sample(&self.weights)]
    }

    /// A key's index. Lower ones are more popular.
    pub fn index(&mut self) -> u32 {
        match self.zipf {
            Some(zipf) => (self.rng.sample(zipf) as u32).clamp(1, self.keys) - 1,
            None => self.rng.random_range(0..self.keys),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shipped_workloads_are_valid() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let files = folder.read_dir().unwrap().map(|file| file.unwrap().path());
        for file in files.filter(|file| file.extension().is_some_and(|it| it == "toml")) {
            Workload::load(Some(&file)).unwrap().steps(0).unwrap();
        }
    }

    #[test]
    fn the_wallet_has_five_reads_to_a_write_and_a_third_of_writes_swap() {
        let mut steps = Workload::load(None).unwrap().steps(0).unwrap();
        let drawn: Vec<Step> = (0..500_000).map(|_| steps.step()).collect();
        let count = |step| drawn.iter().filter(|&&other| other == step).count() as f64;
        let swaps = count(Step::GetThenSwap);
        let writes = count(Step::Put) + swaps;
        assert!(((count(Step::Get) + swaps) / writes - 5.0).abs() < 0.1);
        assert!((writes / swaps - 3.0).abs() < 0.1);
    }
}
