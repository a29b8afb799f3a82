//! Money is conserved in every snapshot while clients, gateways and replicas are killed.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use quorate_client::Client;
use quorate_lab::cluster::Rig;

use crate::fixture::{Fixture, PATIENCE, PROGRAMS};

const ACCOUNTS: u64 = 24;
const RUN: u64 = 7;
const ROUNDS: usize = 6;

/// A load generator that makes transfers until it is dropped. Its worker dies with it, at once.
struct Load(Child);

impl Load {
    fn start(cluster: &Fixture, via: &str) -> Self {
        let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/transfer.toml");
        let mut command = Command::new(&PROGRAMS.lab);
        command.arg("bench").arg("--dir").arg(cluster.dir.path());
        command.args([
            "--workload",
            workload,
            "--via",
            via,
            "--preload",
            "none",
            "--duration",
            "600",
        ]);
        command.args([
            format!("--keys={ACCOUNTS}"),
            format!("--run-id={RUN}"),
            "--concurrency=6".into(),
        ]);
        Self(command.stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// The balances in a snapshot. They must add up to zero there, and in a multi-get.
fn audit(client: &Client) -> Vec<i64> {
    let names = || (0..ACCOUNTS).map(|index| format!("{:016x}", RUN << 32 | 3 << 30 | index));
    let balance = |value: Option<Vec<u8>>| {
        value.map_or(0, |it| str::from_utf8(&it).unwrap().parse().unwrap())
    };
    let values = client.multi_get(names()).wait().into_iter();
    assert_eq!(values.map(|value| balance(value.unwrap())).sum::<i64>(), 0);
    let balances =
        Vec::from_iter(client.snapshot(names()).wait().unwrap().into_iter().map(balance));
    assert_eq!(balances.iter().sum::<i64>(), 0, "{balances:?}");
    balances
}

/// Tells the auditor to stop, also when the test panics.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn money_is_conserved_in_every_snapshot() {
    let mut cluster = Fixture::start(2, |args| {
        (args.dev.gateways, args.dev.groups) = (Some(2), Some(2));
        (args.liars, args.attack) = (1, Some("mixed".into()));
    });
    let (auditor, client, is_over) = (cluster.client(), cluster.client(), AtomicBool::new(false));
    let wait_for_transfers = |cluster: &mut Fixture| {
        let mut seen = BTreeSet::new();
        cluster.eventually("transfers go on", |_| seen.insert(audit(&client)) && seen.len() > 3);
    };
    thread::scope(|scope| {
        let _stop = Stop(&is_over);
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                audit(&auditor);
                thread::sleep(Duration::from_millis(50));
            }
        });
        for round in 0..ROUNDS {
            // Each way in must be seen to work by itself, after the other's clients have been killed.
            let [first, second] = [["library", "gateway"], ["gateway", "library"]][round % 2];
            let first = Load::start(&cluster, first);
            wait_for_transfers(&mut cluster);
            let second = Load::start(&cluster, second);
            wait_for_transfers(&mut cluster);
            let honest = cluster.honest_nodes();
            let victims =
                [Rig::gateway_name(round / 2 % 2), honest[5 * round % honest.len()].name.clone()];
            cluster.kill(&victims).unwrap();
            wait_for_transfers(&mut cluster);
            drop((first, second));
            victims.iter().for_each(|name| cluster.revive(name).unwrap());
            cluster.wait_until_voting(PATIENCE).unwrap();
            // A load generator exits if it can't connect at its start.
            for gateway in cluster.manifest().gateways {
                cluster.eventually("it listens", |_| TcpStream::connect(gateway.address).is_ok());
            }
        }
    });
    audit(&cluster.client());
}

#[test]
fn the_bench_checks_the_books_of_the_wallets_payments() {
    let cluster = Fixture::start(1, |args| args.dev.gateways = Some(2));
    let workload = cluster.dir.path().join("payments.toml");
    let mix = "[mix]\nget = 1\npayment = 1";
    let sizes =
        "keys = 4\ncustomers = 30\nhistory_lines = 40\nlimited_percent = 10\nvalue_bytes = 8";
    std::fs::write(&workload, format!("{sizes}\n{mix}")).unwrap();
    let bench = |preload: &str| {
        let mut command = Command::new(&PROGRAMS.lab);
        command.args(["bench", "--via=gateway", "--unpipelined", "--burst=60", "--processes=2"]);
        command.arg(format!("--run-id={RUN}")).arg(format!("--preload={preload}"));
        command.arg("--dir").arg(cluster.dir.path()).arg("--workload").arg(&workload);
        command.output().unwrap()
    };
    let sound = bench("first");
    assert!(sound.status.success(), "{sound:?}");
    assert!(!String::from_utf8_lossy(&sound.stdout).contains("only in part"), "{sound:?}");

    for merchant in 0..4 {
        let balance = format!("balance/{:016x}", RUN << 32 | 3 << 30 | merchant);
        cluster.client().put(balance, "5").wait().unwrap();
    }
    let robbed = bench("done");
    assert!(String::from_utf8_lossy(&robbed.stderr).contains("history adds up to"), "{robbed:?}");
}
