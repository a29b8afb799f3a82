//! The operator's own keys. Nobody else writes them, so each has one right value.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use quorate_client::Client;

use crate::chaos::RECOVERY_LIMIT;
use crate::chaos::door::{NAME_PREFIX, VALUE_PIECE};

/// Each round overwrites this many of the last round's keys, and creates as many.
const STRIDE: u32 = 8;
/// How long a read gets while too few servers should be voting to answer it.
const GLANCE: Duration = Duration::from_millis(300);
const BALLAST_KEYS: u32 = 48;
const BALLAST_BYTES: usize = 256 << 10;

pub struct Probes {
    config: PathBuf,
    saved: BTreeMap<String, Vec<u8>>,
    rounds: u32,
    ballast: u32,
}

impl Probes {
    pub fn new(config: PathBuf) -> Self {
        Self { config, saved: BTreeMap::new(), rounds: 0, ballast: 0 }
    }

    /// A new client, which has no opinion of any replica yet.
    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(Client::open(&self.config)?.with_timeout(RECOVERY_LIMIT))
    }

    /// Saves a round of writes, and returns their ids as a store holds them.
    pub fn save(&mut self) -> anyhow::Result<Vec<[u8; 16]>> {
        let (client, first) = (self.client()?, self.rounds * STRIDE);
        self.rounds += 1;
        let names = Vec::from_iter((first..first + 2 * STRIDE).map(|key| name("probe", key)));
        let value = format!("{VALUE_PIECE} of round {}", self.rounds).into_bytes();
        for put in Vec::from_iter(names.iter().map(|name| client.put(name, &value))) {
            put.wait().context("a quorum is up, but a put failed")?;
        }
        self.saved.extend(names.iter().map(|name| (name.clone(), value.clone())));
        Ok(names.iter().map(|name| client.id(name).0).collect())
    }

    /// Writes a megabyte, to fill segments.
    pub fn add_ballast(&mut self, client: &Client) -> anyhow::Result<()> {
        let keys = self.ballast..self.ballast + 4;
        self.ballast = keys.end % BALLAST_KEYS;
        let puts = keys.map(|key| client.put(name("ballast", key), vec![0; BALLAST_BYTES]));
        Ok(Vec::from_iter(puts).into_iter().try_for_each(|put| put.wait().map(drop))?)
    }

    /// Writes enough to need a new segment, unless a write fails first.
    pub fn attempt_ballast(&mut self) -> anyhow::Result<()> {
        let client = self.client()?.with_timeout(2 * GLANCE);
        _ = (0..5).try_for_each(|_| self.add_ballast(&client));
        Ok(())
    }

    /// Every key must read right.
    pub fn expect_all(&self) -> anyhow::Result<()> {
        self.read(&self.client()?, true)
    }

    /// Reads may fail for now, but none may give a wrong answer.
    pub fn expect_no_wrong_answer(&self) -> anyhow::Result<()> {
        self.read(&self.client()?.with_timeout(GLANCE), false)
    }

    fn read(&self, client: &Client, must_answer: bool) -> anyhow::Result<()> {
        let gets = Vec::from_iter(self.saved.keys().map(|name| client.get(name)));
        for (get, (name, saved)) in gets.into_iter().zip(&self.saved) {
            match get.wait() {
                Ok(found) => ensure!(
                    found.as_ref() == Some(saved),
                    "a wrong answer: {name} was saved as {:?}, and reads as {:?}",
                    String::from_utf8_lossy(saved),
                    found.as_deref().map(String::from_utf8_lossy),
                ),
                Err(error) => ensure!(!must_answer, "{name} can't be read: {error}"),
            }
        }
        Ok(())
    }
}

fn name(kind: &str, key: u32) -> String {
    format!("{NAME_PREFIX}{kind}:{key}")
}
