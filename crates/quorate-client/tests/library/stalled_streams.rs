//! A stream of changes while one of two groups answers nothing.

use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use quorate_client::changes::{ChangesError, Event};
use quorate_client::keys::Role;
use quorate_protocol::composite::Declared;
use quorate_protocol::envelope::Content;
use quorate_protocol::wire::Request;

use crate::support::{Meddled, PATIENCE, TestCluster};
use crate::undecided_commits::committed_record;
use crate::unknown::Loses;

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
    let (mut stream, mut cursor) = (reader.changes(None), None);
    while let Event::Cursor(next) = stream.wait_next().unwrap().unwrap() {
        cursor = Some(next);
    }
    drop(stream);

    let declare = |name: String| Declared { name: name.into(), may_write: true, required: None };
    let payer = cluster.client();
    let _transaction = payer.transact_declared(names.into_iter().map(declare).collect(), |it| {
        it.fill(Some(Content::string("new".into())));
    });
    let record = arrival.recv_timeout(PATIENCE).unwrap();
    let stalled = *stalled.get_or_init(|| map.layout.group_of(&record));

    let mut stream = reader.with_timeout(Duration::from_secs(1)).changes(cursor);
    let (names, began) = ((0..).map(|index| format!("free-{index}")), Instant::now());
    for name in names.filter(|name| map.layout.group_of(&client.id(name)) != stalled).take(20) {
        client.put(&name, "v").wait().unwrap();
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
