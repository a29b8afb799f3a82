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
}

impl Meddler for Loses {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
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

#[test]
fn an_overwriting_restore_outlasts_a_write_that_reached_one_server() {
    let mut cluster = TestCluster::start(1);
    let here = &cluster.dir.path().to_owned();
    succeeds(pipes::shell(
        &cluster,
        "quorate backup-key key; quorate backup b --recipient key.pub",
    ));
    let is_lossy = Arc::new(AtomicBool::new(true));
    for (index, server) in cluster.servers.iter_mut().enumerate() {
        let is_on = is_lossy.clone();
        server.start(move |replica| {
            Meddled(replica, Loses { writes: index > 0, is_on: is_on.clone() })
        });
    }
    cluster.wait_until_voting();
    let writer = cluster.client().with_timeout(Duration::from_secs(2));
    while !writer.put("order", "1").wait().unwrap_err().is_outcome_unknown() {}
    drop(writer);
    cluster.servers[0].stop();
    is_lossy.store(false, SeqCst);

    succeeds(quorate(&cluster, here, "restore b --identity key --overwrite"));
    cluster.servers[3].stop();
    cluster.servers[0].start(|replica| replica);
    assert_eq!(cluster.client().get("order").wait(), Ok(None));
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
