//! How the checkup of `status` and of a gateway tells a laggard from a liar.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quorate_client::admin::{Admin, Excuse, Fault};
use quorate_client::keys::{Access, Role};
use quorate_client::rotation::Rotator;
use quorate_client::{Client, Options, Reputation};
use quorate_member::{Event, Machine, Output, SessionId};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::storage::DiskFull;
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Reply, Request};
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

/// A cluster whose first server is down, and has missed a put.
fn with_a_laggard() -> (TestCluster, Access) {
    let mut cluster = TestCluster::start(1);
    let writer = cluster.owner.issue(Role::Writer, None);
    cluster.servers[0].stop();
    cluster.client_with(&writer).put("key", "value").wait().unwrap();
    (cluster, writer)
}

/// What is wrong with the first server. A busy machine may make it late, which gives no verdict.
fn verdict(cluster: &TestCluster, access: &Access, live: Option<&Client>) -> Option<Fault> {
    cluster.wait_until_voting();
    let first = cluster.map.node_with_key(&cluster.servers[0].node.key).unwrap();
    let mut admin = Admin::as_client(cluster.map.clone(), access).unwrap();
    let mut checkups = (0..20).map(|_| match live {
        Some(live) => admin.checkup_beside(live, Duration::from_secs(2)),
        None => admin.checkup(Duration::from_secs(2)),
    });
    let verdict = checkups.find_map(|checkup| match checkup.findings.get(&first)?.fault.clone() {
        Some(Fault::Failed(_) | Fault::Stalled) => None,
        fault => (checkup.keys > 0).then_some(fault),
    });
    verdict.expect("no checkup has read the key")
}

/// A server that has just started may give another cause at first, but it is never blamed.
fn assert_behind(cluster: &TestCluster, access: &Access, cause: Excuse) {
    let gives_cause = |_| match verdict(cluster, access, None) {
        Some(Fault::Behind { keys: 1, cause: given }) => given == cause,
        other => panic!("an honest server is found to be {other:?}"),
    };
    assert!((0..10).any(gives_cause), "it never gives the cause {cause:?}");
}

#[test]
fn an_honest_server_that_lacks_an_old_write_catches_up_during_a_rotation() {
    let (mut cluster, writer) = with_a_laggard();
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let mut rotator = Rotator::open(&cluster.owner, cluster.map.clone(), options, None).unwrap();
    rotator.begin(&[writer.key.public()]).unwrap();
    drop(rotator);
    cluster.servers[0].start(|replica| replica);
    let is_sound = |_| match verdict(&cluster, &writer, None) {
        None => true,
        Some(Fault::Behind { .. }) => false,
        other => panic!("an honest server is found to be {other:?}"),
    };
    assert!((0..10).any(is_sound), "it never catches up");
}

/// A disk that takes no record.
struct Full;

impl Meddler for Full {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        let adds = |it: &mut Output| matches!(it, Output::Commit(it, _) if it.updates.iter().any(|(_, update)| !update.keys.is_empty()));
        for _ in outputs.extract_if(.., adds) {
            replica.handle(now, Event::Committed(Err(DiskFull)));
        }
    }
}

#[test]
fn an_honest_server_whose_disk_is_full_is_behind() {
    let (mut cluster, writer) = with_a_laggard();
    cluster.servers[0].start(|replica| Meddled(replica, Full));
    assert_behind(&cluster, &writer, Excuse::DiskFull);
}

/// A full disk, which its server notices only once a checkup has read a key several times. It counts each
/// session's reads.
#[derive(Default)]
struct FullLater(BTreeMap<SessionId, usize>);

impl Meddler for FullLater {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if let Event::Request(session, Request::Ask(..)) = &event {
            *self.0.entry(*session).or_default() += 1;
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        Full.poll(replica, now, outputs);
        for output in outputs {
            if let Output::Reply(session, Reply::Status { status, .. }) = output
                && self.0.get(session) < Some(&6)
            {
                (status.disk_full, status.lacks_room, status.standing.behind) = Default::default();
                status.counters.commits = now.steady;
                status.feeds.clear();
            }
        }
    }
}

#[test]
fn a_cause_that_arises_during_a_checkup_counts() {
    let (mut cluster, writer) = with_a_laggard();
    cluster.servers[0].start(|replica| Meddled(replica, FullLater::default()));
    assert_behind(&cluster, &writer, Excuse::DiskFull);
}

type IsCheckup = Arc<dyn Fn(&Request) -> bool + Send + Sync>;

/// Tells gets that every key is absent, except in the sessions that it takes for a checkup's.
struct Choosy {
    is_checkup: IsCheckup,
    checkups: BTreeSet<SessionId>,
}

impl Meddler for Choosy {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if let Event::Request(session, request) = &event
            && (self.is_checkup)(request)
        {
            self.checkups.insert(*session);
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        for output in outputs {
            if let Output::Reply(session, Reply::Found { found, .. }) = output
                && !self.checkups.contains(session)
            {
                found.fingerprints.fill(Fingerprint::ABSENT);
                found.cells.clear();
            }
        }
    }
}

fn with_a_choosy_liar(is_checkup: IsCheckup) -> (TestCluster, Access) {
    let (mut cluster, writer) = with_a_laggard();
    let choosy = move |replica| {
        Meddled(replica, Choosy { is_checkup: is_checkup.clone(), checkups: BTreeSet::new() })
    };
    cluster.servers[0].start(choosy);
    (cluster, writer)
}

#[test]
fn a_liar_that_is_honest_with_whoever_asks_for_its_status_is_named() {
    let (cluster, writer) =
        with_a_choosy_liar(Arc::new(|request| matches!(request, Request::Status { .. })));
    // Repair may not have brought it the key at first.
    let is_named = |_| verdict(&cluster, &writer, None) == Some(Fault::Inconsistent);
    assert!((0..10).any(is_named), "a liar has passed");
}

#[test]
fn a_liar_that_lies_only_to_the_application_is_named_beside_it() {
    // It is honest in every session that opens after the application's.
    let is_late = Arc::new(AtomicBool::new(false));
    let flag = is_late.clone();
    let (cluster, writer) = with_a_choosy_liar(Arc::new(move |request| {
        matches!(request, Request::Hello { .. }) && flag.load(Ordering::Relaxed)
    }));
    cluster.wait_until_voting();
    let live = cluster.client_with(&writer);
    let get = || assert_eq!(live.get("key").wait().unwrap().as_deref(), Some(&b"value"[..]));
    let has_answered = |(_, it): &(_, Reputation)| it.latency > 0;
    while live.reputations().iter().filter(|it| has_answered(it)).count() < 4 {
        get();
    }
    is_late.store(true, Ordering::Relaxed);
    assert!((0..10).any(|_| verdict(&cluster, &writer, None).is_none()));

    std::thread::scope(|scope| {
        let is_named = |_| verdict(&cluster, &writer, Some(&live)) == Some(Fault::Inconsistent);
        let checkups = scope.spawn(move || (0..10).any(is_named));
        while !checkups.is_finished() {
            get();
            std::thread::sleep(Duration::from_millis(20));
        }
        assert!(checkups.join().unwrap(), "a liar has passed");
    });
}

#[test]
fn live_reads_of_a_key_that_keeps_changing_get_nobody_blamed() {
    let cluster = TestCluster::start(1);
    let writer = cluster.owner.issue(Role::Writer, None);
    let live = cluster.client_with(&writer);
    let mut admin = Admin::as_client(cluster.map.clone(), &writer).unwrap();
    let checkup = std::thread::scope(|scope| {
        let checkup = scope.spawn(|| admin.checkup_beside(&live, Duration::from_secs(2)));
        while !checkup.is_finished() {
            let put = live.put("key", "value");
            live.get("key").wait().unwrap();
            put.wait().unwrap();
        }
        checkup.join().unwrap()
    });
    let faults = Vec::from_iter(checkup.findings.values().map(|finding| finding.fault.clone()));
    assert!(faults.len() == 4 && !faults.contains(&Some(Fault::Inconsistent)), "{faults:?}");
}
