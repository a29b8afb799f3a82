//! Copies of what has changed since a mark.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quorate_client::cut::{Increment, Mark, Missed, Record, Settings, Unavailable};
use quorate_client::keys::Role;
use quorate_client::{Client, Content, Declared, Id};
use quorate_member::{Event, Machine, Output};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::{Reply, Request};
use quorate_replica::Replica;

use crate::stalled_streams::LateCommit;
use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

fn settings() -> Settings {
    Settings::new(std::env::temp_dir())
}

/// Is kept as a backup is: by a mark, a scan, and then increments.
struct Backup {
    client: Client,
    mark: Mark,
    values: BTreeMap<Id, Vec<u8>>,
}

impl Backup {
    fn new(cluster: &TestCluster) -> Self {
        let client = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
        let (mark, mut scan) = (Mark::now(&client, &settings()).unwrap().unwrap(), client.scan());
        let entries = std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap);
        let values = entries.map(|entry| (client.id(entry.name), entry.value)).collect();
        Self { client, mark, values }
    }

    /// Says how many values it was given.
    fn step(&mut self) -> Result<usize, Unavailable> {
        let increment =
            Increment::take(&self.client, &settings(), &self.mark, |_, _| {}).unwrap()?;
        Ok(self.apply(increment))
    }

    fn apply(&mut self, mut increment: Increment) -> usize {
        let mut count = 0;
        while let Some((id, record)) = increment.next_key().unwrap() {
            match record.unwrap() {
                Record::Key(_, content) => {
                    self.values.insert(id, content.bytes);
                    count += 1;
                }
                _ => _ = self.values.remove(&id),
            }
        }
        self.mark = increment.into_mark();
        count
    }

    /// Keeps of its mark only what a file does.
    fn restart(&mut self) -> &mut Self {
        self.mark = borsh::from_slice(&borsh::to_vec(&self.mark).unwrap()).unwrap();
        self
    }

    fn get(&self, name: &str) -> Option<&[u8]> {
        self.values.get(&self.client.id(name)).map(|value| &value[..])
    }
}

/// Writes until the watermark has passed everything that was written before.
fn let_the_watermark_pass(cluster: &TestCluster) {
    let (client, began) = (cluster.client(), Instant::now());
    let new_name = || rand::random::<u64>().to_string();
    let earlier = new_name();
    client.put(&earlier, "").wait().unwrap();
    loop {
        client.put(new_name(), "").wait().unwrap();
        let mut probe = Backup::new(cluster);
        probe.values.clear();
        if probe.step().is_ok() && probe.get(&earlier).is_none() {
            return;
        }
        assert!(began.elapsed() < 4 * PATIENCE, "the watermark is stuck");
        std::thread::sleep(Duration::from_millis(500));
    }
}

#[test]
fn an_increment_has_a_commit_whose_locks_and_status_are_older_than_its_mark() {
    let mut cluster = TestCluster::start(1);
    cluster.client().put("a", "old").wait().unwrap();
    let (keys, may_commit) =
        (["a", "b"].map(|name| cluster.client().id(name)), Arc::<AtomicBool>::default());
    for server in &mut cluster.servers {
        let may_commit = may_commit.clone();
        server.start(move |it| {
            Meddled(it, LateCommit { keys, may_commit: may_commit.clone(), held: None })
        });
    }
    cluster.wait_until_voting();
    let (mut early, owner) = (Backup::new(&cluster), cluster.client().with_timeout(6 * PATIENCE));
    let both = ["a", "b"].map(|it| Declared { name: it.into(), may_write: true, required: None });
    let transaction =
        owner.transact_declared(both.into(), |it| it.fill(Some(Content::string("new".into()))));
    while early.step() == Ok(0) {}
    let_the_watermark_pass(&cluster);
    early.step().unwrap();
    let mut late = Backup::new(&cluster);
    for backup in [&early, &late] {
        assert_eq!([backup.get("a"), backup.get("b")], [Some(&b"old"[..]), None]);
    }

    may_commit.store(true, SeqCst);
    transaction.wait().unwrap().unwrap();
    drop(owner);
    // A late commit's ballot may be ahead of the clocks.
    (0..2).for_each(|_| let_the_watermark_pass(&cluster));
    // The second step's lists lack the status record too.
    for backup in [&mut early, &mut late] {
        for _ in 0..2 {
            backup.restart().step().unwrap();
            assert_eq!([backup.get("a"), backup.get("b")], [Some(&b"new"[..]); 2]);
        }
    }
}

/// Lists one more of these ids in each page, and hides the others.
struct Nostalgic(Vec<Id>);

impl Meddler for Nostalgic {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        for output in outputs {
            if let Output::Reply(_, Reply::Listed { ids, fingerprints, .. }) = output {
                self.0.rotate_left(1);
                (*ids, *fingerprints) = (vec![self.0[0]], vec![Fingerprint(rand::random())]);
            }
        }
    }
}

#[test]
fn an_increment_has_each_change_once_beside_a_liar_that_the_quorum_needs() {
    let mut cluster = TestCluster::start(1);
    let (client, names) = (cluster.client(), Vec::from_iter((0..2000).map(|n| format!("k{n}"))));
    Vec::from_iter(names.iter().map(|it| client.put(it, "old")))
        .into_iter()
        .for_each(|it| _ = it.wait().unwrap());
    let_the_watermark_pass(&cluster);
    let (mut backup, ids) =
        (Backup::new(&cluster), Vec::from_iter(names.iter().map(|it| client.id(it))));
    cluster.servers[0].start(move |replica| Meddled(replica, Nostalgic(ids.clone())));
    cluster.wait_until_voting();
    cluster.servers[1].stop();
    backup.step().unwrap();

    client.put("k1", "new").wait().and(client.delete("k2").wait()).unwrap();
    assert_eq!([backup.step(), backup.step()], [Ok(1), Ok(0)]);
    assert_eq!(
        ["k0", "k1", "k2"].map(|it| backup.get(it)),
        [Some(&b"old"[..]), Some(b"new"), None]
    );
}

#[test]
fn an_increment_has_a_delete_until_it_is_refused() {
    let mut cluster = TestCluster::start(1);
    for server in &mut cluster.servers {
        server.config.tuning.grace_seconds = 1;
        server.start(|replica| replica);
    }
    cluster.wait_until_voting();
    let (client, began) = (cluster.client(), Instant::now());
    client.put("k", "v").wait().unwrap();
    let first = Backup::new(&cluster);
    client.delete("k").wait().unwrap();
    loop {
        let mut backup = Backup {
            client: client.clone(),
            mark: first.mark.clone(),
            values: first.values.clone(),
        };
        match backup.step() {
            Ok(_) => assert_eq!(backup.get("k"), None),
            Err(why) => break assert_eq!(why, Unavailable::Gap),
        }
        assert!(began.elapsed() < 4 * PATIENCE, "the delete is never dropped");
        client.put("tick", "").wait().unwrap();
        std::thread::sleep(Duration::from_millis(300));
    }
}

/// Notes when each request for a hold came, and the time that it asked for.
struct Holds(Arc<Mutex<Vec<(Micros, Micros)>>>);

impl Meddler for Holds {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if let Event::Request(_, Request::Hold { time, .. }) = event {
            self.0.lock().unwrap().push((now.steady, time));
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

#[test]
fn a_brief_increment_that_never_catches_up_has_three_holds() {
    let (mut cluster, times) = (TestCluster::start(1), Arc::<Mutex<_>>::default());
    let own = Arc::clone(&times);
    cluster.servers[0].start(move |replica| Meddled(replica, Holds(own.clone())));
    cluster.wait_until_voting();
    let (client, backup) = (cluster.client(), Backup::new(&cluster));
    client.put("k", "old").wait().unwrap();
    let settings = Settings { is_brief: true, patience: 100 * PATIENCE, ..settings() };
    let write = |_, _| _ = client.put("k", "new").wait().unwrap();
    let increment = Increment::take(&backup.client, &settings, &backup.mark, write).unwrap();
    assert_eq!(increment.err(), Some(Unavailable::Busy));
    let mut times = times.lock().unwrap();
    times.retain(|(_, time)| *time > 0);
    // Each later request of a hold asks for what is left of it.
    let holds = Vec::from_iter(times.chunk_by(|a, b| a.1 > b.1 && b.0 < a.0 + 3 * SECOND));
    assert!(holds.len() == 3 && times.iter().all(|it| it.1 <= 750 * MILLISECOND), "{times:?}");
}

/// Begins each list this much later than it is asked for.
struct LateLists(Micros, VecDeque<(Micros, Event)>);

impl Meddler for LateLists {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
            Event::Request(_, Request::List { .. }) => {
                self.1.push_back((now.steady + self.0, event))
            }
            _ => replica.handle(now, event),
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        while let Some((_, event)) = self.1.pop_front_if(|it| it.0 <= now.steady) {
            replica.handle(now, event);
        }
        replica.poll(now, outputs);
    }

    fn next_wake(&self) -> Micros {
        self.1.front().map_or(Micros::MAX, |it| it.0)
    }
}

/// Each round writes a new key that the next must find, so a hold has to outlast two rounds' lists. A writer with a
/// thread of its own would now and then leave a round unchanged, and then any hold would do.
#[test]
fn a_brief_increment_catches_up_although_its_lists_take_far_longer_than_a_round_trip() {
    let (mut cluster, holds) = (TestCluster::start(1), Arc::<Mutex<Vec<_>>>::default());
    let own = Arc::clone(&holds);
    cluster.servers[0].start(move |replica| Meddled(replica, Holds(own.clone())));
    for server in &mut cluster.servers[1..] {
        server.start(|replica| Meddled(replica, LateLists(200 * MILLISECOND, VecDeque::new())));
    }
    cluster.wait_until_voting();
    let (client, backup) = (cluster.client(), Backup::new(&cluster));
    client.put("k", "old").wait().unwrap();
    let brief = Settings { is_brief: true, patience: 100 * PATIENCE, ..settings() };
    let (mut keys, mut held) = (0.., Vec::new());
    let write = |_, _| {
        let put = client.put(format!("k{}", keys.next().unwrap()), "new");
        let end = holds.lock().unwrap().last().map_or(0, |(came, time)| came + time);
        if Now::read().steady < end { held.push(put) } else { _ = put.wait().unwrap() }
    };
    let increment = Increment::take(&backup.client, &brief, &backup.mark, write).unwrap();
    assert_eq!(increment.err(), None);
}

/// Lists false fingerprints, and counts its lists.
struct FalseLists(Arc<AtomicUsize>);

impl Meddler for FalseLists {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        for output in outputs {
            if let Output::Reply(_, Reply::Listed { fingerprints, .. }) = output {
                fingerprints.fill(Fingerprint([7; _]));
                self.0.fetch_add(1, SeqCst);
            }
        }
    }
}

#[test]
fn a_near_liar_does_not_have_large_values_read_in_every_round() {
    const LARGE: u64 = 20;
    let (mut cluster, rounds) = (TestCluster::start(1), Arc::<AtomicUsize>::default());
    let own = Arc::clone(&rounds);
    cluster.servers[0].start(move |replica| Meddled(replica, FalseLists(own.clone())));
    cluster.servers[1].start(|replica| Meddled(replica, LateLists(SECOND / 10, VecDeque::new())));
    cluster.wait_until_voting();
    let (client, mut backup) = (cluster.client(), Backup::new(&cluster));
    (0..LARGE).for_each(|n| _ = client.put(format!("k{n}"), vec![0; 1_000_000]).wait().unwrap());
    let mut gets = BTreeMap::new();
    let go_on = |count, _| {
        if gets.insert(rounds.load(SeqCst), count).is_none() && gets.len() < 12 {
            client.put("busy", "").wait().unwrap();
        }
    };
    let increment = Increment::take(&backup.client, &settings(), &backup.mark, go_on);
    assert_eq!(backup.apply(increment.unwrap().unwrap()), LARGE as usize + 1);
    assert!(gets.values().any(|count| *count < LARGE), "{gets:?}");
}

#[test]
fn an_increment_that_has_missed_its_hold_goes_on_with_its_copy() {
    let cluster = TestCluster::start(1);
    let (client, mut backup) = (cluster.client(), Backup::new(&cluster));
    let puts = Vec::from_iter((0..500).map(|n| client.put(format!("k{n}"), "old")));
    puts.into_iter().for_each(|it| _ = it.wait().unwrap());
    let brief = Settings { is_brief: true, patience: Duration::from_secs(1), ..settings() };
    let mut missed = Missed::default();
    for _ in 0..2 {
        let write = |_, _| _ = client.put("k0", "busy").wait().unwrap();
        let taken = Increment::go_on(&backup.client, &brief, (&backup.mark, &mut missed), write);
        assert_eq!(taken.unwrap().err(), Some(Unavailable::Busy));
    }

    client.put("k1", "new").wait().and(client.delete("k2").wait()).unwrap();
    let mut most_got = 0;
    let count = |got, _| most_got = most_got.max(got);
    let taken = Increment::go_on(&backup.client, &settings(), (&backup.mark, &mut missed), count);
    assert_eq!(backup.apply(taken.unwrap().unwrap()), 499);
    assert_eq!(
        ["k0", "k1", "k2", "k3"].map(|it| backup.get(it)),
        [Some(&b"busy"[..]), Some(b"new"), None, Some(b"old")]
    );
    assert!(most_got < 250, "it got {most_got} keys again");
}

/// Claims no watermark while its flag is set.
struct Lagging(Arc<AtomicBool>);

impl Meddler for Lagging {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        for output in outputs.iter_mut().filter(|_| self.0.load(SeqCst)) {
            if let Output::Reply(_, Reply::Bounds(all)) = output {
                let lower = |(slots, bounds): &(_, Bounds)| {
                    (Clone::clone(slots), Bounds { watermark: Ballot::ZERO, ..*bounds })
                };
                *all = all.iter().map(lower).collect();
            }
        }
    }
}

/// Begins a backup beside a liar and a member that lags, which catches up after 2 s if `lag_ends`.
fn begin_beside_a_laggard(lag_ends: bool) {
    let (mut cluster, flags) =
        (TestCluster::start(1), [(); 2].map(|()| Arc::<AtomicBool>::default()));
    for (server, flag) in cluster.servers.iter_mut().zip(flags.clone()) {
        server.start(move |replica| Meddled(replica, Lagging(flag.clone())));
    }
    cluster.wait_until_voting();
    cluster.client().put("k", "old").wait().unwrap();
    let_the_watermark_pass(&cluster);
    flags.iter().for_each(|it| it.store(true, SeqCst));
    let mut backup = std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(2));
            flags[1].store(!lag_ends, SeqCst);
        });
        Backup::new(&cluster)
    });
    backup.values.clear();
    backup.step().unwrap();
    assert_eq!(backup.get("k"), None, "an old key was given as a change");
}

#[test]
fn a_first_mark_waits_for_a_member_that_lags_beside_a_liar() {
    begin_beside_a_laggard(true);
}

#[test]
#[should_panic(expected = "an old key was given as a change")]
fn known_issue_a_backup_copies_a_group_twice_if_a_member_keeps_lagging_beside_a_liar() {
    begin_beside_a_laggard(false);
}
