//! A stream of changes whose keys must wait, as while one of two groups answers nothing.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use pollster::block_on;
use quorate_client::changes::{ChangesError, Cursor, Event};
use quorate_client::collections::{Command, List};
use quorate_client::keys::Role;
use quorate_client::{Client, Options, Tuning};
use quorate_engine::composite::Declared;
use quorate_engine::envelope::Content;
use quorate_member::{Machine, Output};
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;

use crate::long_lists::lines;
use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};
use crate::undecided_commits::committed_record;
use crate::unknown::Loses;

fn first_cursor(reader: &Client) -> Option<Cursor> {
    let (mut stream, mut cursor) = (reader.changes(None), None);
    while let Event::Cursor(next) = stream.wait_next().unwrap().unwrap() {
        cursor = Some(next);
    }
    cursor
}

/// Puts `value` under keys of the other group, and waits for each to come in the stream.
fn check_others(
    cluster: &TestCluster,
    (reader, cursor): (&Client, Option<Cursor>),
    stalled: GroupId,
    value: &[u8],
) {
    let (client, layout) = (cluster.client(), &cluster.map.layout);
    let mut stream = reader.with_timeout(Duration::from_secs(1)).changes(cursor);
    let (names, began) = ((0..).map(|index| format!("free-{index}")), Instant::now());
    for name in names.filter(|name| layout.group_of(&client.id(name)) != stalled).take(20) {
        client.put(&name, value).wait().unwrap();
        loop {
            assert!(began.elapsed() < 2 * PATIENCE, "the stream is starved at {name}");
            match stream.wait_next().unwrap() {
                Ok(Event::Written(entry)) if entry.name == name.as_bytes() => break,
                Ok(_) | Err(ChangesError::Delayed(_)) => {}
                Err(error) => panic!("{error}"),
            }
        }
    }
}

#[test]
fn keys_that_wait_for_a_stalled_group_hold_up_no_other_change() {
    let mut cluster = TestCluster::start(2);
    let (client, map) = (cluster.client(), cluster.map.clone());
    let names = Vec::from_iter((0..64).map(|index| format!("locked-{index}")));
    let keys = Vec::from_iter(names.iter().map(|name| client.id(name)));
    let ((arrive, arrival), stalled) = (mpsc::channel(), Arc::new(OnceLock::new()));
    for (&group, members) in &map.layout.groups {
        let is_member = |key| members.iter().any(|it| map.nodes[it].key == key);
        for server in cluster.servers.iter_mut().filter(|it| is_member(it.node.key)) {
            let (arrive, stalled, keys) = (arrive.clone(), stalled.clone(), keys.clone());
            let loses = move |request: &Request| {
                let commit = committed_record(request, &keys).inspect(|id| _ = arrive.send(*id));
                commit.is_some() || stalled.get() == Some(&group)
            };
            server.start(move |replica| Meddled(replica, Loses(loses.clone())));
        }
    }
    cluster.wait_until_voting();
    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    let cursor = first_cursor(&reader);

    let declare = |name: String| Declared { name: name.into(), may_write: true, required: None };
    let payer = cluster.client();
    let _transaction = payer.transact_declared(names.into_iter().map(declare).collect(), |it| {
        it.fill(Some(Content::string("new".into())));
    });
    let record = arrival.recv_timeout(PATIENCE).unwrap();
    let stalled = *stalled.get_or_init(|| map.layout.group_of(&record));
    check_others(&cluster, (&reader, cursor), stalled, b"v");
}

#[test]
fn lists_that_wait_for_a_stalled_groups_pages_hold_up_no_large_value() {
    let mut cluster = TestCluster::start(2);
    let (client, map) = (cluster.client(), cluster.map.clone());
    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    let (cursor, (&stalled, members)) =
        (first_cursor(&reader), map.layout.groups.first_key_value().unwrap());
    let names = (0..).map(|index| format!("list-{index}"));
    for name in names.filter(|name| map.layout.group_of(&client.id(name)) != stalled).take(100) {
        client.execute(List::new(name).push_back(lines(0..500))).wait().unwrap();
    }
    let is_member = |key| members.iter().any(|it| map.nodes[it].key == key);
    for server in cluster.servers.iter_mut().filter(|it| is_member(it.node.key)) {
        server.start(|replica| Meddled(replica, Loses(|_: &Request| true)));
    }
    check_others(&cluster, (&reader, cursor), stalled, &vec![7; 900_000]);
}

#[test]
fn a_stream_gives_more_lists_than_it_has_room_for() {
    follow_a_backlog_of_lists(0, 2 * PATIENCE);
    // This one is judged by its lines, and its pushes take most of the time.
    follow_a_backlog_of_lists(100, 10 * PATIENCE);
}

fn follow_a_backlog_of_lists(busy: usize, limit: Duration) {
    let cluster = TestCluster::start(1);
    let tuning = Tuning { max_in_flight: NonZeroUsize::new(64), ..Tuning::default() };
    let options = Options { timeout: PATIENCE, tuning, ..Options::default() };
    let access = cluster.owner.issue(Role::Reader, None);
    let reader = Client::new(cluster.map.clone(), &access, options).unwrap();
    let (client, cursor) = (cluster.client(), first_cursor(&reader));
    let mut left = BTreeSet::from_iter((0..200).map(|index| format!("list-{index}").into_bytes()));
    client.execute(List::new("source").push_back(lines(0..2000))).wait().unwrap();
    let busy = Vec::from_iter((0..busy).map(|index| format!("busy-{index}").into_bytes()));
    for name in left.iter().chain(&busy) {
        client.execute(Command::raw([b"COPY", &b"source"[..], name])).wait().unwrap();
    }
    let (mut stream, began) = (reader.changes(cursor), Instant::now());
    for line in 0.. {
        if left.is_empty() {
            break;
        }
        let is_starved = line > 2000 || began.elapsed() > limit;
        assert!(!is_starved, "{} lists have not come", left.len());
        // These change faster than their lines are taken.
        if line % 10 == 0 {
            let push = |name: &Vec<u8>| client.execute(List::new(name).push_back(["x"]));
            assert!(block_on(join_all(busy.iter().map(push))).iter().all(Result::is_ok));
        }
        match stream.wait_next().unwrap() {
            Ok(Event::Written(entry)) => _ = left.remove(&entry.name),
            Ok(_) | Err(ChangesError::Delayed(_)) => {}
            Err(error) => panic!("{error}"),
        }
    }
}

/// Follows the stream until it has caught up. Gives its cursor, and the last value that it gave for `a`.
fn catch_up(reader: &Client, mut cursor: Option<Cursor>) -> (Option<Cursor>, Vec<u8>) {
    let (mut stream, mut value) = (reader.changes(cursor.clone()), Vec::new());
    loop {
        match stream.wait_next().unwrap() {
            Ok(Event::CaughtUp) => return (cursor, value),
            Ok(Event::Cursor(next)) => cursor = Some(next),
            Ok(Event::Written(entry)) if entry.name == b"a" => value = entry.value,
            Ok(_) | Err(ChangesError::Delayed(_)) => {}
            Err(error) => panic!("{error}"),
        }
    }
}

/// Holds back the commit of a transaction on `keys`, and loses its tidying.
pub struct LateCommit {
    pub keys: [Id; 2],
    pub may_commit: Arc<AtomicBool>,
    /// Present once the commit has come.
    pub held: Option<Vec<quorate_member::Event>>,
}

impl Meddler for LateCommit {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: quorate_member::Event) {
        if let quorate_member::Event::Request(_, request @ Request::Write { batch, .. }) = &event {
            if committed_record(request, &self.keys).is_some() {
                return self.held.get_or_insert_default().push(event);
            } else if self.held.is_some() && batch.writes.iter().any(|it| self.keys.contains(&it.0))
            {
                return;
            }
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        if let Some(held) = self.held.as_mut().filter(|_| self.may_commit.load(SeqCst)) {
            held.drain(..).for_each(|event| replica.handle(now, event));
        }
        replica.poll(now, outputs);
    }
}

#[test]
fn a_stream_gives_a_commit_whose_lock_is_older_than_its_first_cursor() {
    let mut cluster = TestCluster::start(1);
    cluster.client().put("a", "old").wait().unwrap();
    let keys = ["a", "b"].map(|name| cluster.client().id(name));
    let may_commit = Arc::new(AtomicBool::new(false));
    for server in &mut cluster.servers {
        let may_commit = may_commit.clone();
        server.start(move |replica| {
            Meddled(replica, LateCommit { keys, may_commit: may_commit.clone(), held: None })
        });
    }
    cluster.wait_until_voting();
    let (owner, other) = (cluster.client().with_timeout(2 * PATIENCE), cluster.client());
    let both = ["a", "b"].map(|it| Declared { name: it.into(), may_write: true, required: None });
    let transaction =
        owner.transact_declared(both.into(), |it| it.fill(Some(Content::string("new".into()))));
    // These take the watermark past the locks.
    for second in 0..20 {
        other.put(format!("tick-{second}"), "").wait().unwrap();
        std::thread::sleep(Duration::from_secs(1));
    }
    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    let (cursor, value) = catch_up(&reader, None);
    assert_eq!(value, b"old");
    may_commit.store(true, SeqCst);
    transaction.wait().unwrap().unwrap();
    assert_eq!(catch_up(&reader, cursor).1, b"new", "the stream has missed the commit");
}
