//! Copies of a namespace, with faults and writes at chosen moments of their rounds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use quorate_client::cut::{Cut, Settings, Unavailable};
use quorate_client::keys::Role;
use quorate_client::{Client, Content, Declared, Options};
use quorate_member::{Event, Machine, Output};
use quorate_protocol::map::Map;
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::wire::{Cursor, Reply, Request};
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

/// So few ids fit in memory that every part of a copy is on disk.
fn settings() -> Settings {
    Settings { max_ids: 200, ..Settings::new(std::env::temp_dir()) }
}

fn put(client: &Client, model: &mut Contents, numbers: impl Iterator<Item = usize>, value: &str) {
    let names = Vec::from_iter(numbers.map(|number| format!("k{number}").into_bytes()));
    let puts = Vec::from_iter(names.iter().map(|name| client.put(name, value)));
    puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    model.extend(names.into_iter().map(|name| (name, value.into())));
}

fn contents(cut: Cut) -> Contents {
    cut.map(|it| it.unwrap().into_entry().unwrap()).map(|entry| (entry.name, entry.value)).collect()
}

/// Takes a copy, and runs `meanwhile` with a count once the first gets of a round have ended. Also
/// gives the number of gets.
fn take(
    (client, settings): (&Client, &Settings),
    mut meanwhile: impl FnMut(usize),
) -> (Result<Cut, Unavailable>, u64) {
    let (mut rounds, mut last, mut gets) = (0, (0, f64::MAX), 0);
    let cut = Cut::take(client, settings, |count, share| {
        if count <= last.0 || share <= last.1 {
            meanwhile(rounds);
            (rounds, last.0) = (rounds + 1, 0);
        }
        (gets, last) = (gets + count - last.0, (count, share));
    });
    (cut.unwrap(), gets)
}

#[test]
fn a_namespace_that_is_larger_than_memory_is_copied_through_writes_and_restarts() {
    let mut cluster = TestCluster::start(2);
    let (client, mut model) = (cluster.client(), Contents::new());
    put(&client, &mut model, 0..4000, "old");
    let (cut, _) = take((&client.clone(), &settings()), |round| {
        if round < 4 {
            put(&client, &mut model, (0..4500).step_by(3 << (2 * round)), &round.to_string());
            client.delete(format!("k{}", 1 + 3 * round)).wait().unwrap();
            model.remove(format!("k{}", 1 + 3 * round).as_bytes());
            cluster.servers[round].start(|replica| replica);
            cluster.wait_until_voting();
        }
    });
    assert!(contents(cut.unwrap()) == model);
}

#[test]
fn a_new_map_does_not_make_a_copy_get_every_key_again() {
    let cluster = TestCluster::start(1);
    let (client, mut model) = (cluster.client(), Contents::new());
    put(&client, &mut model, 0..2000, "old");
    let (cut, gets) = take((&client.clone(), &settings()), |round| {
        if round == 0 {
            let next = Map::sign(cluster.map.draft_next(), &cluster.operator).unwrap();
            let answers = cluster.admin().offer_map(&next, PATIENCE).unwrap();
            assert!(answers.values().all(Result::is_ok));
            put(&client, &mut model, 1990..2010, "new");
        }
    });
    assert!(contents(cut.unwrap()) == model);
    assert!(gets < 4000, "{gets}");
}

#[test]
fn a_copy_that_never_catches_up_fails() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    client.put("k", "old").wait().unwrap();
    let settings = Settings { patience: Duration::from_millis(200), ..settings() };
    let cut = Cut::take(&client, &settings, |_, _| _ = client.put("k", "new").wait().unwrap());
    assert_eq!(cut.unwrap().err(), Some(Unavailable::Busy));
}

#[test]
#[should_panic(expected = "the writes have outrun the copy")]
fn known_issue_a_namespace_that_changes_in_every_round_gets_no_copy() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    client.put("k", "old").wait().unwrap();
    let settings = Settings { patience: Duration::from_millis(200), ..settings() };
    let cut = Cut::take(&client, &settings, |_, _| _ = client.put("k", "new").wait().unwrap());
    assert!(cut.unwrap().is_ok(), "the writes have outrun the copy");
}

/// Answers no get while its flag is set.
struct Deaf(Arc<AtomicBool>);

impl Meddler for Deaf {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if !(self.0.load(SeqCst) && matches!(event, Event::Request(_, Request::Lookup { .. }))) {
            replica.handle(now, event);
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

#[test]
fn a_get_that_times_out_does_not_end_a_copy() {
    let (mut cluster, is_deaf) = (TestCluster::start(1), Arc::new(AtomicBool::new(false)));
    for server in &mut cluster.servers {
        let is_deaf = is_deaf.clone();
        server.start(move |replica| Meddled(replica, Deaf(is_deaf.clone())));
    }
    cluster.wait_until_voting();
    let mut model = Contents::new();
    put(&cluster.client(), &mut model, 0..2000, "old");
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    let access = cluster.owner.issue(Role::Reader, None);
    let reader = Client::new(cluster.map.clone(), &access, options).unwrap();
    let mut calls = 0;
    let cut = std::thread::scope(|scope| {
        Cut::take(&reader, &settings(), |_, _| {
            calls += 1;
            if calls == 1 {
                is_deaf.store(true, SeqCst);
                scope.spawn(|| {
                    reader.get("k0").wait().unwrap_err();
                    std::thread::sleep(Duration::from_millis(500));
                    is_deaf.store(false, SeqCst);
                });
            }
        })
    });
    assert!(contents(cut.unwrap().unwrap()) == model);
}

/// Keeps back each answer to a list that goes on from an earlier round, while its flag is set.
struct Slow {
    is_slow: Arc<AtomicBool>,
    count: Arc<AtomicUsize>,
    is_later_round: bool,
    kept: Vec<Output>,
}

impl Meddler for Slow {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if let Event::Request(_, Request::List { cursor, .. }) = &event {
            self.is_later_round = *cursor != Cursor::default();
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        if !self.is_slow.load(SeqCst) {
            outputs.append(&mut self.kept);
        } else if self.is_later_round {
            for page in
                outputs.extract_if(.., |it| matches!(it, Output::Reply(_, Reply::Listed { .. })))
            {
                self.count.fetch_add(1, SeqCst);
                self.kept.push(page);
            }
        }
    }
}

/// Renews a key after the last round's lists, which arrive once its old deadline has passed. Gives
/// nothing if the machine was too slow to renew it in time.
fn copy_of_a_renewed_key(lifetime: Duration) -> Option<Contents> {
    let mut cluster = TestCluster::start(1);
    let (is_slow, count) = (Arc::new(AtomicBool::new(true)), Arc::new(AtomicUsize::new(0)));
    for server in &mut cluster.servers {
        let (is_slow, count) = (is_slow.clone(), count.clone());
        server.start(move |replica| {
            let (is_slow, count) = (is_slow.clone(), count.clone());
            Meddled(replica, Slow { is_slow, count, is_later_round: false, kept: Vec::new() })
        });
    }
    cluster.wait_until_voting();
    let (client, deadline) = (cluster.client(), Now::read().wall + lifetime.as_micros() as u64);
    let content = Content { deadline: Some(deadline), ..Content::string("v") };
    client.put_content("session", content).wait().unwrap();
    std::thread::scope(|scope| {
        let copy = scope.spawn(|| contents(take((&client, &settings()), |_| {}).0.unwrap()));
        while count.load(SeqCst) < 4 && Now::read().wall < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        client.put("session", "v").wait().unwrap();
        let is_in_time = Now::read().wall < deadline;
        std::thread::sleep(Duration::from_micros(deadline.saturating_sub(Now::read().wall)));
        is_slow.store(false, SeqCst);
        Some(copy.join().unwrap()).filter(|_| is_in_time)
    })
}

#[test]
fn a_copy_has_a_key_that_was_renewed_after_its_instant() {
    let copy =
        (0..5).find_map(|doublings| copy_of_a_renewed_key(Duration::from_secs(1 << doublings)));
    assert_eq!(copy, Some(Contents::from([("session".into(), "v".into())])));
}

#[test]
fn a_copy_under_a_hold_has_no_key_whose_twin_was_seen_to_expire() {
    let cluster = TestCluster::start(1);
    let (client, deadline) = (cluster.client(), Now::read().wall + 2_000_000);
    let content = Content { deadline: Some(deadline), ..Content::string(vec![1]) };
    let keys =
        ["a", "b"].map(|name| Declared { name: name.into(), may_write: true, required: None });
    let write = move |contents: &mut [Option<Content>]| contents.fill(Some(content.clone()));
    client.transact_declared(keys.into(), write).wait().unwrap();
    let mut calls = 0;
    let cut = Cut::take(&client, &settings(), |_, _| {
        calls += 1;
        if calls == 4 {
            let wait = (deadline + 500_000).saturating_sub(Now::read().wall);
            std::thread::sleep(Duration::from_micros(wait));
            assert_eq!(client.get("a").wait().unwrap(), None);
        }
        if calls <= 4 {
            client.put("busy", calls.to_string()).wait().unwrap();
        }
    });
    assert_eq!(contents(cut.unwrap().unwrap()), Contents::from([("busy".into(), "4".into())]));
}

/// Has a clock that is ahead by so many microseconds.
struct Skewed(Arc<AtomicI64>);

impl Skewed {
    fn now(&self, now: Now) -> Now {
        Now { wall: now.wall.saturating_add_signed(self.0.load(SeqCst)), ..now }
    }
}

impl Meddler for Skewed {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        replica.handle(self.now(now), event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(self.now(now), outputs);
    }
}

/// A cluster whose keys `a` and `b` expire together, with each server's skew and their deadline.
fn expiring_twins() -> (TestCluster, [Arc<AtomicI64>; 4], Micros) {
    let (mut cluster, skews) = (TestCluster::start(1), <[Arc<AtomicI64>; 4]>::default());
    for (server, skew) in cluster.servers.iter_mut().zip(skews.clone()) {
        server.start(move |replica| Meddled(replica, Skewed(skew.clone())));
    }
    cluster.wait_until_voting();
    let (client, deadline) = (cluster.client(), Now::read().wall + SECOND);
    let content = Content { deadline: Some(deadline), ..Content::string(vec![1]) };
    let keys =
        ["a", "b"].map(|name| Declared { name: name.into(), may_write: true, required: None });
    let write = move |contents: &mut [Option<Content>]| contents.fill(Some(content.clone()));
    client.transact_declared(keys.into(), write).wait().unwrap();
    client.watch("a").wait().and(client.watch("b").wait()).unwrap();
    (cluster, skews, deadline)
}

#[test]
fn a_copy_lacks_no_key_that_a_slower_right_clock_can_still_renew() {
    let (cluster, skews, deadline) = expiring_twins();
    let client = cluster.client();
    client.get("other").wait().unwrap();
    std::thread::sleep(Duration::from_micros(deadline.saturating_sub(Now::read().wall)));
    let copy = contents(take((&client, &settings()), |_| {}).0.unwrap());
    skews.iter().for_each(|skew| skew.store(-99_000, SeqCst));
    let is_alive = cluster.client().get("a").wait().unwrap().is_some();
    assert!(!is_alive || copy.contains_key(&b"a"[..]), "the copy lacks a key that was found later");
}

/// This machine's clock is slow. The delete stands for that of a writer whose clock is right.
#[test]
fn a_copy_with_a_slow_clock_has_no_key_whose_twin_has_been_deleted() {
    let (cluster, skews, deadline) = expiring_twins();
    cluster.client().delete("a").wait().unwrap();
    let lead = (deadline + SECOND / 5).saturating_sub(Now::read().wall);
    skews.iter().for_each(|skew| skew.store(lead as i64, SeqCst));
    let copy = contents(take((&cluster.client(), &settings()), |_| {}).0.unwrap());
    assert_eq!(copy, Contents::new());
}
