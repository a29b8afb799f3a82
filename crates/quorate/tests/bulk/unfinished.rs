//! Jobs that meet what an earlier writer has left unfinished.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use quorate_protocol::replica::{Event, Machine, Output};
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;

use super::cluster::{Meddled, Meddler, TestCluster};
use super::{contents, pipes, quorate, succeeds};

/// Loses writes, or else what its peers ask.
struct Loses {
    writes: bool,
    is_on: Arc<AtomicBool>,
    /// Has every server lose what its peers ask, so that no watermark moves.
    is_stuck: Arc<AtomicBool>,
}

impl Meddler for Loses {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
            Event::Request(_, Request::Pass { .. }) if self.is_stuck.load(SeqCst) => {}
            event if !self.is_on.load(SeqCst) => replica.handle(now, event),
            Event::Request(_, Request::Write { .. }) if self.writes => {}
            Event::Request(_, Request::Pass { .. }) if !self.writes => {}
            event => replica.handle(now, event),
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

/// Restores an empty backup over a write that has reached one server. Returns what its key holds once that
/// server is back.
fn restore_over_an_unfinished_write(sticks: bool) -> Option<Vec<u8>> {
    let mut cluster = TestCluster::start(1);
    let here = &cluster.dir.path().to_owned();
    succeeds(pipes::shell(
        &cluster,
        "quorate backup-key key; quorate backup b --recipient key.pub",
    ));
    let [is_lossy, is_stuck] = [true, false].map(|it| Arc::new(AtomicBool::new(it)));
    for (index, server) in cluster.servers.iter_mut().enumerate() {
        let flags = (is_lossy.clone(), is_stuck.clone());
        server.start(move |replica| {
            let (is_on, is_stuck) = flags.clone();
            Meddled(replica, Loses { writes: index > 0, is_on, is_stuck })
        });
    }
    cluster.wait_until_voting();
    let writer = cluster.client().with_timeout(Duration::from_secs(2));
    while !writer.put("order", "1").wait().unwrap_err().is_outcome_unknown() {}
    drop(writer);
    cluster.servers[0].stop();
    is_stuck.store(sticks, SeqCst);
    is_lossy.store(false, SeqCst);

    succeeds(quorate(&cluster, here, "restore b --identity key --overwrite"));
    cluster.servers[3].stop();
    cluster.servers[0].start(|replica| replica);
    cluster.client().get("order").wait().unwrap()
}

#[test]
fn an_overwriting_restore_outlasts_a_write_that_reached_one_server() {
    assert_eq!(restore_over_an_unfinished_write(false), None);
}

#[test]
#[should_panic(expected = "the write has outlived the restore")]
fn known_issue_an_unfinished_write_outlives_a_restore_while_the_watermark_is_stuck() {
    assert_eq!(restore_over_an_unfinished_write(true), None, "the write has outlived the restore");
}

#[test]
fn a_repeated_pipe_gives_a_key_its_last_line() {
    let cluster = TestCluster::start(1);
    // An earlier run got as far as the first batch, which the filler ends.
    cluster.client().put("k", "first").wait().unwrap();
    let line = |key, value| format!("{{\"key\":\"{key}\",\"value\":\"{value}\"}}\n");
    let lines = [line("k", "first"), line("filler", "").repeat(1 << 15), line("k", "last")];
    std::fs::write(cluster.dir.path().join("in"), lines.concat()).unwrap();
    succeeds(pipes::shell(&cluster, "quorate import - --keep-changes < in"));
    assert_eq!(contents(&cluster)[&b"k"[..]], b"last");
}
