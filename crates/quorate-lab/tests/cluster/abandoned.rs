//! A process dies with 64 MiB of updates half done.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::sync::{Arc, Barrier, Once};
use std::time::Duration;
use std::{env, fs, io};

use quorate::dev::NodeEntry;
use quorate_client::{Change, Client, MAX_VALUE};
use quorate_lab::cluster::relay::Cut;

use crate::fixture::{Fixture, PATIENCE, PROGRAMS, name};
use crate::long_turn::LongTurn;

/// How many writes of the largest value are abandoned.
const ABANDONED: usize = 64;

/// How many writers send their writes at once. A session whose bytes nobody reads for five
/// seconds is dropped, and can't be dialled again while replies are cut. So the relays must never
/// have much to read.
const WAVE: usize = 4;

/// Takes each update as far as its function, says so, and lets one go on at each line of input.
#[test]
#[ignore = "the tests below run it, and kill it"]
fn doomed_writers() {
    let Some(config) = env::var_os("DOOMED_CONFIG") else { return };
    let prepared = Arc::new(Barrier::new(ABANDONED + 1));
    // A client would wait for the answers to its first few writes before it sent more.
    let open = |_| Client::open(&config).unwrap().with_timeout(10 * PATIENCE);
    let clients: Vec<Client> = (0..ABANDONED).map(open).collect();
    let puts: Vec<_> = clients.iter().map(|client| client.put("sessions are open", "")).collect();
    puts.into_iter().for_each(|put| drop(put.wait().unwrap()));
    // Three sessions are enough for a put, and the fourth could not be opened behind the cut.
    let has_heard_all = |client: &Client| {
        client.reputations().iter().filter(|(_, replica)| replica.latency > 0).count() == 4
    };
    while let Some(client) = clients.iter().find(|client| !has_heard_all(client)) {
        client.get("sessions are open").wait().unwrap();
    }
    let begin = |(key, client): (u32, &Client)| {
        let (prepared, once) = (prepared.clone(), Once::new());
        client.update(name(key), move |_| {
            once.call_once(|| {
                prepared.wait();
                io::stdin().read_line(&mut String::new()).unwrap();
            });
            Change::Set(vec![7; MAX_VALUE])
        })
    };
    let updates: Vec<_> = (0..).zip(&clients).map(begin).collect();
    prepared.wait();
    println!("\nprepared");
    updates.into_iter().for_each(|update| drop(update.wait()));
}

fn logged_bytes(node: &NodeEntry) -> usize {
    let files = fs::read_dir(&node.data_dir).unwrap().flatten();
    let logs = files.filter(|file| file.path().extension().is_some_and(|kind| kind == "log"));
    let contents = logs.filter_map(|file| fs::read(file.path()).ok());
    // A segment may have zeros ahead of its end, and ciphertext has few.
    contents.map(|bytes| bytes.chunks(4096).filter(|page| page != &[0; 4096]).count() * 4096).sum()
}

/// A cluster with writes whose writers never heard a vote. Those reach only the first `holders` replicas.
fn jammed(gateways: u16, holders: usize) -> Fixture {
    let mut cluster = Fixture::start(1, |args| {
        (args.rtt, args.dev.gateways) = (Some(0), Some(gateways));
        args.dev.replica_tuning.push("proposal_memory_us=3600000000".into());
    });
    cluster.wait_until_voting(PATIENCE).unwrap();
    // However long the other writers take, the last one's promise must still hold.
    let turn = LongTurn::take(&cluster);
    let mut writers = Command::new(env::current_exe().unwrap())
        .args(["--ignored", "--exact", "--nocapture", "abandoned::doomed_writers"])
        .env("DOOMED_CONFIG", cluster.manifest().client_config)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut output = BufReader::new(writers.stdout.take().unwrap()).lines();
    assert!(output.any(|line| line.unwrap() == "prepared"));

    let cut = |cluster: &Fixture, cut| {
        cluster.nodes().iter().for_each(|node| cluster.relay(&node.name, |r| r.cut(cut)).unwrap());
    };
    cut(&cluster, Cut { outbound: 1.0, ..Cut::default() });
    let missed = cluster.nodes().split_off(holders);
    let both_ways = Cut { inbound: 1.0, outbound: 1.0, ..Cut::default() };
    missed.iter().for_each(|node| cluster.relay(&node.name, |r| r.cut(both_ways)).unwrap());
    assert!(ABANDONED.is_multiple_of(WAVE));
    for sent in (WAVE..=ABANDONED).step_by(WAVE) {
        write!(writers.stdin.as_ref().unwrap(), "{}", "\n".repeat(WAVE)).unwrap();
        cluster.eventually("more than f replicas have accepted them all", |cluster| {
            let has_all = |node: &&NodeEntry| logged_bytes(node) >= sent * MAX_VALUE;
            cluster.nodes().iter().filter(has_all).count() >= 2
        });
    }
    writers.kill().unwrap();
    writers.wait().unwrap();
    turn.leave();
    missed.iter().for_each(|node| cluster.relay(&node.name, |r| r.reset()).unwrap());
    if !missed.is_empty() {
        // The others would accept the batches that the holders have in memory.
        let holders = crate::fixture::names(&cluster.nodes()[..holders]);
        cluster.kill(&holders).unwrap();
        holders.iter().for_each(|name| cluster.revive(name).unwrap());
    }
    cut(&cluster, Cut::default());
    cluster
}

fn reader(cluster: &Fixture) -> Client {
    let mut issue = Command::new(&PROGRAMS.quorate);
    issue.args("namespace issue reader --owner client/dev.owner --role reader".split(' '));
    let issued = issue.current_dir(cluster.dir.path()).output().unwrap();
    assert!(issued.status.success(), "{issued:?}");
    let config = cluster.dir.path().join("reader.toml");
    fs::write(&config, "map_file = 'operator/cluster.map'\ncredential_file = 'reader'").unwrap();
    Client::open(config).unwrap().with_timeout(PATIENCE)
}

#[test]
fn the_library_updates_again_and_finishes_what_was_abandoned() {
    let mut cluster = jammed(0, 2);
    cluster.wait_until_voting(PATIENCE).unwrap();
    // Two accepts decide nothing and a reader signs nothing, so only an offer can finish these writes.
    let reader = reader(&cluster);
    let early = reader.clone().with_timeout(Duration::from_secs(3)).get(name(0)).wait();
    assert!(!matches!(early, Ok(Some(_))), "the write needed no writer");
    let client = cluster.client();
    assert!(client.create("fresh", "value").wait().unwrap().wrote());
    for key in 0..ABANDONED as u32 {
        let stored = || reader.get(name(key)).wait();
        cluster.eventually("the write is decided", |_| matches!(stored(), Ok(Some(_))));
        assert!(stored() == Ok(Some(vec![7; MAX_VALUE])));
    }
}

#[test]
fn a_lone_command_updates_after_the_replicas_have_restarted() {
    let mut cluster = jammed(0, 4);
    let all = crate::fixture::names(&cluster.nodes());
    cluster.kill(&all).unwrap();
    all.iter().for_each(|name| cluster.revive(name).unwrap());
    cluster.wait_until_voting(PATIENCE).unwrap();
    let mut swap = Command::new(&PROGRAMS.quorate);
    swap.arg("--config").arg(cluster.manifest().client_config);
    // A small value would fit beside what the replicas found on their disks.
    let (file, value) = (cluster.dir.path().join("value"), vec![8; MAX_VALUE]);
    fs::write(&file, &value).unwrap();
    swap.args(["cas", "fresh", "--expect-absent", "--file"]).arg(file);
    // On a slow machine one command may time out, and a later one finds the value or writes it.
    cluster.eventually("the swap is decided", |_| {
        matches!(swap.output().unwrap().status.code(), Some(0 | 1))
    });
    assert!(cluster.client().get("fresh").wait().unwrap() == Some(value));
}

#[test]
fn a_gateway_counts_again_and_leaves_no_outcome_unknown() {
    let mut cluster = jammed(1, 4);
    let mut gateway =
        BufReader::new(TcpStream::connect(cluster.manifest().gateways[0].address).unwrap());
    cluster.eventually("an increment succeeds", |_| {
        let mut reply = String::new();
        gateway.get_mut().write_all(b"INCR fresh\r\n").unwrap();
        gateway.read_line(&mut reply).unwrap();
        assert!(reply == ":1\r\n" || reply.starts_with("-NOTAPPLIED"), "{reply}");
        reply == ":1\r\n"
    });
}
