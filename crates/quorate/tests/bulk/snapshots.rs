//! Backups and exports of a namespace that changes while they run.

use std::io::Read;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use quorate_client::{Client, Content, Declared, Id};
use quorate_member::{Event, Machine, Output as Action};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Refusal, Reply, Request};
use quorate_replica::Replica;
use serde_json::Value;

use super::cluster::{Meddled, Meddler, Server};
use super::*;

pub const ACCOUNTS: usize = 50;

/// Refuses every request for a hold.
#[derive(Default)]
struct Unheld(Vec<Action>);

impl Meddler for Unheld {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        let Event::Request(session, Request::Hold { request, .. }) = event else {
            return replica.handle(now, event);
        };
        self.0.push(Action::Reply(session, Reply::Refused { request, why: Refusal::Inapplicable }));
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Action>) {
        replica.poll(now, outputs);
        outputs.append(&mut self.0);
    }
}

/// Holds no write. It hides every change from a list that has ended once, or
/// else gives false fingerprints and invents ids.
struct Liar {
    unheld: Unheld,
    hides: bool,
    has_ended: Vec<quorate_member::SessionId>,
}

impl Meddler for Liar {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        self.unheld.handle(replica, now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Action>) {
        self.unheld.poll(replica, now, outputs);
        for output in outputs {
            let Action::Reply(to, Reply::Listed { ids, fingerprints, more, .. }) = output else {
                continue;
            };
            if !self.hides {
                ids.push(Id(rand::random()));
                *fingerprints = ids.iter().map(|_| Fingerprint(rand::random())).collect();
            } else if self.has_ended.contains(to) {
                (*ids, *fingerprints) = Default::default();
            } else if !*more {
                self.has_ended.push(*to);
            }
        }
    }
}

fn members(cluster: &mut TestCluster, group: GroupId) -> impl Iterator<Item = &mut Server> {
    let map = &cluster.map;
    let keys = Vec::from_iter(map.layout.members(group).iter().map(|id| map.nodes[id].key));
    cluster.servers.iter_mut().filter(move |server| keys.contains(&server.node.key))
}

/// Gives each of two groups one kind of liar.
pub fn start_liars(cluster: &mut TestCluster) {
    for (group, hides) in
        Vec::from_iter(cluster.map.layout.groups.keys().copied().zip([true, false]))
    {
        let liar =
            move |it| Meddled(it, Liar { unheld: Unheld::default(), hides, has_ended: Vec::new() });
        members(cluster, group).next().unwrap().start(liar);
    }
    cluster.wait_until_voting();
}

/// Runs `action` while f+1 members of a group refuse holds.
fn while_a_group_holds_nothing(cluster: &mut TestCluster, action: impl FnOnce(&TestCluster)) {
    let first = cluster.map.layout.slots[0];
    members(cluster, first).take(2).for_each(|it| it.start(|it| Meddled(it, Unheld::default())));
    action(cluster);
    members(cluster, first).take(2).for_each(|server| server.start(|replica| replica));
}

fn number(bytes: &[u8]) -> i64 {
    std::str::from_utf8(bytes).unwrap().parse().unwrap()
}

/// Moves 1 from one account to another. An account that is absent has 0.
pub fn transfer(client: &Client, accounts: [usize; 2]) -> bool {
    let key = |n| Declared { name: format!("account{n}").into(), may_write: true, required: None };
    let change = |contents: &mut [Option<Content>]| {
        for (content, amount) in contents.iter_mut().zip([-1, 1]) {
            let balance = content.as_ref().map_or(0, |it| number(&it.bytes)) + amount;
            *content = (balance != 0).then(|| Content::string(balance.to_string().into()));
        }
    };
    client.transact_declared(accounts.map(key).into(), change).wait().is_ok()
}

pub fn put_all(client: &Client, prefix: &str, count: usize, value: &[u8]) {
    for numbers in Vec::from_iter(0..count).chunks(((4 << 20) / value.len()).min(2000)) {
        let puts =
            Vec::from_iter(numbers.iter().map(|n| client.put(format!("{prefix}{n}"), value)));
        puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    }
}

fn parse(export: &[u8]) -> Contents {
    let lines = serde_json::Deserializer::from_slice(export).into_iter::<Value>();
    let field = |line: &Value, name: &str| line[name].as_str().unwrap().as_bytes().to_vec();
    lines.map(Result::unwrap).map(|line| (field(&line, "key"), field(&line, "value"))).collect()
}

pub fn numbers(copy: &Contents, prefix: &str, count: usize) -> Vec<i64> {
    let value = |n| copy.get(format!("{prefix}{n}").as_bytes()).map_or(0, |it| number(it));
    (0..count).map(value).collect()
}

/// Exports to a pipe that is too small, and runs `meanwhile` once the first byte has come.
fn export_around(cluster: &TestCluster, meanwhile: impl FnOnce()) -> Output {
    let mut export = command(cluster, cluster.dir.path(), "export -");
    let mut child = export.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut first = [0];
    child.stdout.as_mut().unwrap().read_exact(&mut first).unwrap();
    meanwhile();
    let mut output = child.wait_with_output().unwrap();
    output.stdout.insert(0, first[0]);
    output
}

#[test]
fn copies_under_load_and_liars_are_states_that_existed() {
    const STEPS: usize = 8;
    let mut cluster = TestCluster::start(2);
    start_liars(&mut cluster);
    let (here, target) = (cluster.dir.path(), TestCluster::start(1));
    put_all(&cluster.client(), "other", 5000, b"0");
    succeeds(quorate(&cluster, here, "backup-key key"));

    let (stop, transfers, laps) = (AtomicBool::new(false), AtomicU64::new(0), AtomicU64::new(0));
    let mut runs = Vec::new();
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                let client = cluster.client();
                while !stop.load(Relaxed) {
                    let from = rand::random_range(0..ACCOUNTS);
                    let to = (from + rand::random_range(1..ACCOUNTS)) % ACCOUNTS;
                    transfers.fetch_add(transfer(&client, [from, to]).into(), Relaxed);
                }
            });
        }
        // Plain puts, each of which begins after the last has been saved.
        let stepper = scope.spawn(|| {
            let client = cluster.client();
            while !stop.load(Relaxed) {
                let lap = (laps.load(Relaxed) + 1).to_string();
                (0..STEPS).for_each(|n| _ = client.put(format!("step{n}"), &lap).wait().unwrap());
                laps.fetch_add(1, Relaxed);
            }
        });
        while (transfers.load(Relaxed) < 20 || laps.load(Relaxed) < 1) && !stepper.is_finished() {
            std::thread::sleep(Duration::from_millis(10));
        }
        for line in ["backup b --recipient key.pub", "export e0", "export e1", "export e2"] {
            runs.push((laps.load(Relaxed), quorate(&cluster, here, &format!("{line} --json"))));
        }
        stop.store(true, Relaxed);
    });

    let (laps, outputs): (Vec<_>, Vec<_>) = runs.into_iter().unzip();
    outputs.into_iter().for_each(|output| _ = succeeds(output));
    succeeds(quorate(&target, here, &format!("restore b --identity key{}", signer(&cluster))));
    let exports = (0..3).map(|n| parse(&fs::read(here.join(format!("e{n}"))).unwrap()));
    for (copy, laps) in [contents(&target)].into_iter().chain(exports).zip(laps) {
        assert_eq!(copy.keys().filter(|name| name.starts_with(b"other")).count(), 5000);
        let (balances, steps) =
            (numbers(&copy, "account", ACCOUNTS), numbers(&copy, "step", STEPS));
        assert_eq!(balances.iter().sum::<i64>(), 0, "{balances:?}");
        assert!(steps.is_sorted_by(|a, b| a >= b) && steps[0] - steps[STEPS - 1] <= 1, "{steps:?}");
        assert!(steps[STEPS - 1] >= laps as i64, "{steps:?} is older than lap {laps}");
    }
}

#[test]
fn an_export_has_no_write_from_after_its_first_line() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    put_all(&client, "large", 100, &[b'0'; 256 << 10]);
    put_all(&client, "account", ACCOUNTS, b"1");
    let before = contents(&cluster);
    let output = export_around(&cluster, || {
        (1..ACCOUNTS).for_each(|from| assert!(transfer(&client, [from, 0])));
    });
    assert!(parse(&output.stdout) == before);
    succeeds(output);
}

#[test]
fn without_holds_an_export_has_no_write_from_after_its_first_line() {
    while_a_group_holds_nothing(&mut TestCluster::start(1), |cluster| {
        let client = cluster.client();
        put_all(&client, "large", 100, &[b'0'; 256 << 10]);
        let before = contents(cluster);
        let output = export_around(cluster, || put_all(&client, "large", 100, b"1"));
        assert!(parse(&output.stdout) == before);
        succeeds(output);
    });
}

/// Has a clock that is a minute ahead.
struct Ahead;

impl Meddler for Ahead {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        replica.handle(Now { wall: now.wall + 60_000_000, ..now }, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Action>) {
        replica.poll(Now { wall: now.wall + 60_000_000, ..now }, outputs);
    }
}

#[test]
fn a_copy_needs_the_clocks_to_agree_only_if_a_key_has_a_deadline() {
    let mut cluster = TestCluster::start(1);
    let client = cluster.client();
    client.put("lasting", "v").wait().unwrap();
    cluster.servers.iter_mut().for_each(|server| server.start(|it| Meddled(it, Ahead)));
    cluster.wait_until_voting();
    assert!(succeeds(quorate(&cluster, cluster.dir.path(), "export -")).contains("lasting"));
    let content = Content { deadline: Some(1), ..Content::string("v") };
    cluster.client().put_content("brief", content).wait().unwrap();
    fails(quorate(&cluster, cluster.dir.path(), "export -"), "no deadline can be judged");
}

#[test]
fn an_export_frees_its_temporary_copy_as_it_writes() {
    use std::io::Read;
    use std::os::unix::fs::MetadataExt;

    let (cluster, megabytes) = (TestCluster::start(1), 60);
    put_all(&cluster.client(), "key", 100 * megabytes, &[b'x'; 10_000]);
    let scratch = tempfile::tempdir().unwrap();
    let mut line = command(&cluster, cluster.dir.path(), "export -");
    line.env("TMPDIR", scratch.path()).stdout(std::process::Stdio::piped());
    let mut export = super::points::Running(line.spawn().unwrap());
    let (mut output, mut text) = (export.0.stdout.take().unwrap(), Vec::new());
    // The export waits for its reader.
    let mut kept_after = |megabytes: usize| {
        (&mut output).take(megabytes as u64 * 1_000_000).read_to_end(&mut text).unwrap();
        let open = fs::read_dir(format!("/proc/{}/fd", export.0.id())).unwrap().flatten();
        let own =
            open.filter(|it| fs::read_link(it.path()).is_ok_and(|it| it.starts_with(&scratch)));
        own.map(|it| fs::metadata(it.path()).unwrap().blocks() * 512).sum::<u64>() / 1_000_000
    };
    let (first, last) = (kept_after(1), kept_after(megabytes - 5));
    assert!(first >= 55 && last <= 25, "{first} MB and then {last}");
    output.read_to_end(&mut text).unwrap();
    assert!(export.0.wait().unwrap().success());
    assert_eq!(text.iter().filter(|it| **it == b'x').count(), megabytes * 1_000_000 + 2);
}
