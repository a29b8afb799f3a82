//! The Ledgerline example conserves money while its processes are killed and three replicas lie.

#[allow(dead_code)]
#[path = "../../quorate-client/tests/support/cluster.rs"]
mod cluster;
#[path = "../../quorate-client/examples/ledgerline/ledger.rs"]
mod ledger;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use cluster::TestCluster;
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{Effect, Ledger, Transfer};
use quorate_client::Client;
use quorate_lab::attack::{Liar, Plot, Script};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const USERS: usize = 12;
const OPENING: u32 = 1000;
const TOTAL: u64 = USERS as u64 * OPENING as u64;
/// Each round's processes all attempt the same transfers, as if each were retrying for another.
const TRANSFERS_A_ROUND: usize = 16;

fn user(index: usize) -> String {
    format!("user-{}", index % USERS)
}

fn transfer(number: usize) -> Transfer {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(number as u64);
    let from = rng.random_range(0..USERS);
    let (to, cents) = (user(from + rng.random_range(1..USERS)), rng.random_range(1..OPENING));
    Transfer { key: number.to_string(), from: user(from), to, cents }
}

/// Attempts transfers, four at a time, and gives each one's number and effect.
fn attempt(
    ledger: &Ledger,
    numbers: std::ops::Range<usize>,
) -> impl stream::Stream<Item = Result<(usize, Effect)>> {
    let one = move |number| async move { Ok((number, ledger.transfer(&transfer(number)).await?)) };
    stream::iter(numbers).map(one).buffer_unordered(4)
}

async fn work(config: &str, round: usize) -> Result<()> {
    let ledger = Ledger(Client::open(config)?);
    let numbers = round * TRANSFERS_A_ROUND..(round + 1) * TRANSFERS_A_ROUND;
    let report = async |done| {
        println!("\ndone {}", serde_json::to_string(&done)?);
        Ok(())
    };
    attempt(&ledger, numbers).try_for_each(report).await
}

/// Starts this test again as three workers, and kills them once one has finished a few transfers.
/// Returns what they were told.
fn run_and_kill(cluster: &TestCluster, round: usize) -> Result<Vec<(usize, Effect)>> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["--exact", "money_is_conserved", "--nocapture"]).stdout(Stdio::piped());
    command.env("LEDGERLINE_CONFIG", cluster.config()).env("LEDGERLINE_ROUND", round.to_string());
    let mut workers: Vec<Child> = (0..3).map(|_| command.spawn()).collect::<Result<_, _>>()?;
    let reports = workers.iter_mut().map(|worker| {
        let lines = BufReader::new(worker.stdout.take().unwrap()).lines().map_while(Result::ok);
        lines.filter_map(|line| serde_json::from_str(line.strip_prefix("done ")?).ok())
    });
    let mut reports: Vec<_> = reports.collect();
    let mut told: Vec<_> = reports[0].by_ref().take(1 + round % 4).collect();
    std::thread::sleep(Duration::from_millis(round as u64 % 7));
    for worker in &mut workers {
        worker.kill()?;
    }
    for worker in &mut workers {
        worker.wait()?;
    }
    assert!(!told.is_empty(), "a worker failed");
    told.extend(reports.into_iter().flatten());
    Ok(told)
}

/// Checks the total of a snapshot.
async fn audit(ledger: &Ledger) -> Result<()> {
    let users = Vec::from_iter((0..USERS).map(user));
    let balances = ledger.balances(&Vec::from_iter(users.iter().map(String::as_str))).await?;
    assert_eq!(balances.iter().sum::<u64>(), TOTAL);
    Ok(())
}

/// Whether any account was locked. A settle ends the lock.
async fn unlock_accounts(client: &Client) -> Result<bool> {
    let mut was_locked = false;
    for name in (0..USERS).map(|index| format!("account/{:?}", user(index))) {
        was_locked |= client.is_locked(&name).await?;
        client.settle(&name).await?;
    }
    Ok(was_locked)
}

#[tokio::test]
async fn money_is_conserved() -> Result<()> {
    if let Ok(config) = std::env::var("LEDGERLINE_CONFIG") {
        return work(&config, std::env::var("LEDGERLINE_ROUND")?.parse()?).await;
    }
    let mut cluster = TestCluster::tolerating(3, 1);
    // "mixed" takes turns at every attack. The other two lie all the time, however short the run.
    for (rank, script) in ["stale", "bad-signatures", "mixed"].into_iter().enumerate() {
        let server = &mut cluster.servers[rank];
        let key = quorate_files::read_key(&server.config.key_file, quorate_files::NODE_KEY)?;
        let plot = Plot { script: Script::named(script)?, seed: 1, rank };
        server.start(move |replica| Liar::new(replica, key.clone(), plot.clone()));
    }
    let ledger = Ledger(cluster.client());
    for index in 0..USERS {
        assert!(ledger.open_account(&user(index), OPENING).await?);
    }

    let (mut told, mut rounds, mut caught_midway) = (Vec::new(), 0, 0);
    while rounds < 8 || caught_midway < 2 {
        assert!(rounds < 100, "no kill fell in the middle of a transfer");
        told.extend(run_and_kill(&cluster, rounds)?);
        audit(&ledger).await?;
        caught_midway += usize::from(unlock_accounts(&ledger.0).await?);
        audit(&ledger).await?;
        rounds += 1;
    }

    // Retrying everything gives the answers given before, and enters each transfer once.
    let effects: BTreeMap<_, _> =
        attempt(&ledger, 0..rounds * TRANSFERS_A_ROUND).try_collect().await?;
    assert!(told.iter().all(|(number, effect)| effects[number] == *effect));
    for name in (0..USERS).map(user) {
        let (mut cents, mut expected) = (i64::from(OPENING), Vec::new());
        for (&number, &effect) in &effects {
            let transfer = transfer(number);
            let moved = if effect == Effect::Sent { i64::from(transfer.cents) } else { 0 };
            if transfer.from == name {
                cents -= moved;
                expected.push((transfer.key, effect));
            } else if transfer.to == name && effect == Effect::Sent {
                cents += moved;
                expected.push((transfer.key, Effect::Received));
            }
        }
        let history = ledger.history(&name).await?.into_iter();
        let mut history = Vec::from_iter(history.map(|entry| (entry.transfer.key, entry.effect)));
        history.sort_by_key(|(key, _)| key.parse::<usize>().ok());
        assert_eq!(history, expected);
        assert_eq!(i64::try_from(ledger.balances(&[&name]).await?[0])?, cents);
    }
    audit(&ledger).await?;

    tokio::time::sleep(Duration::from_millis(200)).await;
    let lies: u64 = ledger.0.reputations().iter().map(|(_, reputation)| reputation.lies).sum();
    assert!(lies > 0, "no replica was caught lying");
    Ok(())
}

#[tokio::test]
async fn mistakes_move_nothing_and_credentials_are_kept() -> Result<()> {
    let cluster = TestCluster::start(1);
    let ledger = Ledger(cluster.client());
    assert!(ledger.open_account("a", 100).await? && ledger.open_account("b", 0).await?);
    assert!(!ledger.open_account("a", 999).await?);
    let order = |key: &str, to: &str, cents| Transfer {
        key: key.into(),
        from: "a".into(),
        to: to.into(),
        cents,
    };
    assert_eq!(ledger.transfer(&order("1", "b", 60)).await?, Effect::Sent);
    assert_eq!(ledger.transfer(&order("2", "b", 60)).await?, Effect::Declined);
    for (mistake, complaint) in [
        (order("1", "b", 5), "another transfer"),
        (order("3", "nobody", 5), "no account"),
        (order("3", "a", 5), "the same"),
        (order(&"3".repeat(1024), "b", 5), "the limit is 1024"),
    ] {
        let error = ledger.transfer(&mistake).await.err().context(complaint)?;
        assert!(error.to_string().contains(complaint), "{error}");
    }
    assert_eq!(ledger.balances(&["a", "b"]).await?, [40, 60]);

    ledger.save_credential("a", "card", b"token").await?;
    assert_eq!(ledger.credential("a", "card").await?, Some(b"token".into()));
    assert_eq!(ledger.credential("b", "card").await?, None);
    Ok(())
}
