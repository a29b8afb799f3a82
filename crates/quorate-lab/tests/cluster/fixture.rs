use std::fs;
use std::net::TcpStream;
use std::ops::{Deref, DerefMut, Range};
use std::path::Path;
use std::sync::LazyLock;
use std::thread;
use std::time::{Duration, Instant};

use quorate::dev::{self, NodeEntry};
use quorate_client::{Certificate, Client};
use quorate_lab::cluster::{Args, Programs, Rig};
use quorate_protocol::status::Status;
use tempfile::TempDir;

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Cargo builds only this package's binary for its tests. Under the name `quorate`, that binary is
/// `quorate`, so the tests never run a missing or outdated one.
pub static PROGRAMS: LazyLock<Programs> = LazyLock::new(|| {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("programs");
    fs::create_dir_all(&dir).unwrap();
    let link = |name| {
        let drafts = TempDir::new_in(&dir).unwrap();
        fs::hard_link(env!("CARGO_BIN_EXE_quorate-lab"), drafts.path().join(name)).unwrap();
        fs::rename(drafts.path().join(name), dir.join(name)).unwrap();
        dir.join(name)
    };
    Programs { quorate: link("quorate"), lab: link("quorate-lab") }
});

/// A running cluster. Its files are kept if the test fails.
pub struct Fixture {
    rig: Rig,
    pub dir: TempDir,
}

impl Fixture {
    pub fn honest(faults: u8) -> Self {
        Self::start(faults, |_| {})
    }

    pub fn with_liars(faults: u8, liars: usize, attack: &str) -> Self {
        Self::start(faults, |args| (args.liars, args.attack) = (liars, Some(attack.into())))
    }

    /// Four replicas, of which one serves old records, and all vote.
    pub fn with_stale_liar() -> Self {
        Self::with_liars(1, 1, "stale").once_liars_vote()
    }

    /// A liar's first merge needs every honest peer, so a test that kills one must wait for it.
    pub fn once_liars_vote(mut self) -> Self {
        for liar in self.nodes().into_iter().filter(|node| node.liar) {
            self.eventually("the liar votes", |cluster| {
                cluster.status(&liar.name).is_some_and(|status| status.standing.is_voting())
            });
        }
        self
    }

    /// Four replicas, and a gateway with `--unordered-pipelines`.
    pub fn unordered(rtt: Option<u32>) -> Self {
        Self::start(1, |args| {
            (args.rtt, args.dev.gateways, args.dev.unordered_pipelines) = (rtt, Some(1), true)
        })
    }

    pub fn start(faults: u8, adjust: impl FnOnce(&mut Args)) -> Self {
        let dir = TempDir::with_prefix("quorate-test-").unwrap();
        let dev = dev::Args {
            dir: dir.path().into(),
            faults: Some(faults),
            gateways: Some(0),
            base_port: Some(0),
            replica_tuning: vec!["pull_interval_us=50000".into()],
            ..dev::Args::default()
        };
        let mut args = Args { dev, ..Args::default() };
        adjust(&mut args);
        Self { rig: Rig::start(&args, &PROGRAMS).unwrap(), dir }
    }

    /// A new client, which has no opinion of any replica yet.
    pub fn client(&self) -> Client {
        Client::open(self.manifest().client_config).unwrap().with_timeout(PATIENCE)
    }

    pub fn honest_nodes(&self) -> Vec<NodeEntry> {
        self.nodes().into_iter().filter(|node| !node.liar).collect()
    }

    pub fn status(&mut self, name: &str) -> Option<Status> {
        Some(self.statuses(Duration::from_secs(1)).remove(name)?.1)
    }

    /// Also waits until a replica listens. A client fails at once if too many refuse it.
    pub fn revive(&mut self, name: &str) -> anyhow::Result<()> {
        self.rig.revive(name)?;
        let (node, began) = (self.nodes().into_iter().find(|it| it.name == name), Instant::now());
        while node.as_ref().is_some_and(|node| TcpStream::connect(node.address).is_err()) {
            anyhow::ensure!(began.elapsed() < PATIENCE, "{name} does not listen");
            thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    /// Calls `holds` until it does. No process may end meanwhile.
    pub fn eventually(&mut self, what: &str, mut holds: impl FnMut(&mut Self) -> bool) {
        let began = Instant::now();
        while !holds(self) {
            self.tend().unwrap();
            assert!(began.elapsed() < PATIENCE, "never happened: {what}");
            thread::sleep(Duration::from_millis(20));
        }
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the cluster's files are in {}", self.dir.path().display());
        }
    }
}

impl Deref for Fixture {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        &self.rig
    }
}

impl DerefMut for Fixture {
    fn deref_mut(&mut self) -> &mut Rig {
        &mut self.rig
    }
}

pub fn names(nodes: &[NodeEntry]) -> Vec<String> {
    nodes.iter().map(|node| node.name.clone()).collect()
}

pub fn name(key: u32) -> String {
    format!("account:{key}")
}

pub fn value(key: u32, round: u32) -> Vec<u8> {
    format!("balance of {key} in round {round}").into()
}

/// Writes this round's value to each key, all at once.
pub fn put_all(client: &Client, keys: Range<u32>, round: u32) -> Vec<Certificate> {
    let puts: Vec<_> = keys.map(|key| client.put(name(key), value(key, round))).collect();
    puts.into_iter().map(|put| put.wait().unwrap()).collect()
}

/// Asserts that each key holds this round's value, or is absent.
pub fn expect_all(client: &Client, keys: Range<u32>, round: Option<u32>) {
    let gets: Vec<_> = keys.map(|key| (key, client.get(name(key)))).collect();
    for (key, get) in gets {
        assert_eq!(get.wait().unwrap(), round.map(|round| value(key, round)), "key {key}");
    }
}
