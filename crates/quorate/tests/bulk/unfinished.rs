//! Jobs that meet what an earlier writer has left unfinished.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use quorate_client::Options;
use quorate_client::rotation::Rotator;
use quorate_member::{Event, Machine, Output};
use quorate_protocol::record::Id;
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Reply, Request};
use quorate_replica::Replica;

use super::cluster::{Meddled, Meddler, PATIENCE, TestCluster};
use super::rubbish::plant_expired_in;
use super::{command, contents, fails, pipes, quorate, succeeds};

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

/// Restores an empty backup over a write that has reached only the first server, which has stopped.
fn restore_over_an_unfinished_write(sticks: bool) -> (TestCluster, std::process::Output) {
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

    let output = quorate(&cluster, here, "restore b --identity key --overwrite");
    (cluster, output)
}

#[test]
fn an_overwriting_restore_outlasts_a_write_that_reached_one_server() {
    let (mut cluster, output) = restore_over_an_unfinished_write(false);
    succeeds(output);
    cluster.servers[3].stop();
    cluster.servers[0].start(|replica| replica);
    assert_eq!(cluster.client().get("order").wait(), Ok(None));
}

/// Shows clients no watermark and no horizon, and learns nothing from its peers.
struct Behind;

impl Meddler for Behind {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if !matches!(event, Event::PeerReply(_, Reply::Pass { .. })) {
            replica.handle(now, event);
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        for output in outputs {
            let Output::Reply(_, Reply::Bounds(sets)) = output else { continue };
            Arc::make_mut(sets)
                .iter_mut()
                .for_each(|(_, it)| (it.watermark, it.horizon) = Default::default());
        }
    }
}

/// The first server is truly behind, and the second lies.
#[test]
fn no_liar_brings_back_an_unfinished_write_after_an_overwriting_restore() {
    let (mut cluster, output) = restore_over_an_unfinished_write(false);
    succeeds(output);
    cluster.servers[..2].iter_mut().for_each(|server| server.start(|it| Meddled(it, Behind)));
    let is_slow = Arc::new(AtomicBool::new(true));
    let flag = is_slow.clone();
    cluster.servers[3].start(move |replica| Meddled(replica, Slow(flag.clone())));
    cluster.wait_until_voting();
    let client = cluster.client();
    // It may have to wait for the slow server.
    _ = client.with_timeout(Duration::from_secs(3)).settle("order").wait();
    is_slow.store(false, SeqCst);
    assert_eq!(client.get("order").wait(), Ok(None), "the write has outlived the restore");
}

/// Answers no read or prepare while its flag is set.
struct Slow(Arc<AtomicBool>);

impl Meddler for Slow {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        let is_read = matches!(event, Event::Request(_, Request::Lookup { .. } | Request::Ask(..)));
        if !(is_read && self.0.load(SeqCst)) {
            replica.handle(now, event);
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

#[test]
fn an_overwriting_restore_does_not_succeed_while_the_watermark_is_stuck() {
    let (_, output) = restore_over_an_unfinished_write(true);
    assert_eq!(output.status.code(), Some(3));
    fails(output, "can still appear");
}

#[test]
fn an_overwriting_restore_changes_nothing_until_a_blocked_key_is_freed() {
    let mut cluster = TestCluster::start(1);
    let script = "quorate put k old; quorate backup-key key; quorate backup b --recipient key.pub";
    succeeds(pipes::shell(&cluster, script));
    let (client, newer) = (cluster.client(), Vec::from_iter((0..2000).map(|n| format!("n{n}"))));
    let puts = Vec::from_iter(newer.iter().map(|name| client.put(name, "1")));
    puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    drop(client);
    let expired = plant_expired_in(&mut cluster, 600, 1);
    cluster.servers[1].stop();
    cluster.servers[0].start(|replica| replica);

    let restore = || quorate(&cluster, cluster.dir.path(), "restore b --identity key --overwrite");
    let (output, client) = (restore(), cluster.client());
    let left = client.multi_get(&newer).wait().into_iter().filter_map(Result::unwrap).count();
    assert_eq!((output.status.code(), left), (Some(3), newer.len()), "{output:?}");
    fails(output, "namespace revoke");

    let options = Options { timeout: PATIENCE, ..Options::default() };
    let mut owner = Rotator::open(&cluster.owner, cluster.map.clone(), options, None).unwrap();
    owner.revoke(&[expired.key.public()]).unwrap();
    succeeds(restore());
    assert_eq!(contents(&cluster), [(b"k".into(), b"old".into())].into());
}

/// Reports each write, and loses it, until its flag is cleared. It lets those of `rival` pass.
struct Gate {
    is_shut: Arc<AtomicBool>,
    arrivals: mpsc::Sender<()>,
    rival: Id,
}

impl Meddler for Gate {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match &event {
            Event::Request(_, Request::Write { batch, .. })
                if self.is_shut.load(SeqCst) && batch.writes[0].0 != self.rival =>
            {
                _ = self.arrivals.send(())
            }
            _ => replica.handle(now, event),
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

#[test]
fn a_restore_fails_if_an_application_writes_meanwhile() {
    for (name, write) in [("order", "put order 1"), ("a", "put a 2"), ("a", "del a")] {
        let mut cluster = TestCluster::start(1);
        let script = "quorate put a 1; quorate put b 1; quorate backup-key key
            quorate backup b --recipient key.pub; quorate del b";
        succeeds(pipes::shell(&cluster, script));
        let (is_shut, (arrivals, arrived)) = (Arc::new(AtomicBool::new(true)), mpsc::channel());
        let rival = cluster.client().id(name);
        for server in &mut cluster.servers {
            let shared = (is_shut.clone(), arrivals.clone());
            server.start(move |replica| {
                let (is_shut, arrivals) = shared.clone();
                Meddled(replica, Gate { is_shut, arrivals, rival })
            });
        }
        let mut restore = command(&cluster, cluster.dir.path(), "restore b --identity key");
        let restore = std::thread::spawn(move || restore.output().unwrap());
        arrived.recv_timeout(PATIENCE).unwrap();
        succeeds(quorate(&cluster, cluster.dir.path(), write));
        is_shut.store(false, SeqCst);
        cluster.servers.iter_mut().for_each(|server| server.start(|replica| replica));
        fails(restore.join().unwrap(), "was written meanwhile");
    }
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
