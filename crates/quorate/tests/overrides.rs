//! The operator's overrides, beside replicas whose timing a test directs.

#[allow(dead_code)]
#[path = "../../quorate-client/tests/support/cluster.rs"]
mod cluster;

use std::process::Command;
use std::sync::mpsc::{Sender, channel};

use cluster::{Meddled, Meddler, TestCluster};
use quorate_member::{Event, Machine, Output};
use quorate_protocol::map::Map;
use quorate_protocol::placement;
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;

/// Keeps its first commit from the disk until it has been asked for its status.
struct SlowDisk {
    held: Vec<Output>,
    was_asked: bool,
    running: Sender<()>,
}

impl Meddler for SlowDisk {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        self.was_asked |= matches!(event, Event::Request(_, Request::Status { .. }));
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        if self.was_asked {
            outputs.append(&mut self.held);
        } else {
            self.held.extend(outputs.extract_if(.., |output| matches!(output, Output::Commit(..))));
            _ = self.running.send(());
        }
    }
}

/// A cluster whose directory is also its operator's.
fn with_operators_key() -> TestCluster {
    let cluster = TestCluster::start(1);
    let key_file = cluster.dir.path().join("operator.key");
    quorate_files::write_key(&key_file, quorate_files::OPERATOR_KEY, &cluster.operator).unwrap();
    cluster
}

fn run(cluster: &TestCluster, line: &str) -> std::process::Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
    command.args(line.split(' ')).arg("--dir").arg(cluster.dir.path()).output().unwrap()
}

#[test]
fn an_override_waits_for_the_ticket_of_a_replica_that_has_just_started() {
    let mut cluster = with_operators_key();
    cluster.servers[0].stop();
    for order in ["vouch server-1 --only-copy", "declare server-1 --faulty server-0"] {
        let (rebooted, (running, started)) = (&mut cluster.servers[1], channel());
        rebooted.stop();
        std::fs::remove_dir_all(&rebooted.config.runtime_dir).unwrap();
        rebooted.start(move |replica| {
            let running = running.clone();
            Meddled(replica, SlowDisk { held: Vec::new(), was_asked: false, running })
        });
        started.recv().unwrap();

        let ran = run(&cluster, order);
        assert!(ran.status.success(), "{order}: {}", String::from_utf8_lossy(&ran.stderr));
    }
}

/// Gets a newer map, as from a peer, when it is asked for a reservation. It never finishes saving that.
struct Overtaken {
    newer: Map,
    is_saving: bool,
}

impl Meddler for Overtaken {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
            Event::Request(session, Request::Reserve { .. }) => {
                replica.handle(
                    now,
                    Event::Request(session, Request::Map(self.newer.signed().clone())),
                );
                self.is_saving = true;
            }
            Event::Committed(_) if self.is_saving => return,
            _ => {}
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

#[test]
fn assuming_the_newest_map_signs_no_rival_of_one_that_is_still_being_saved() {
    let mut cluster = with_operators_key();
    let mut servers = placement::servers(&cluster.map);
    servers[0].provider = "theirs".into();
    let draft = placement::revise(&cluster.map, &servers).unwrap().unwrap();
    let theirs = Map::sign(draft, &cluster.operator).unwrap();
    for server in &mut cluster.servers {
        let theirs = theirs.clone();
        server.start(move |replica| {
            Meddled(replica, Overtaken { newer: theirs.clone(), is_saving: false })
        });
    }
    cluster.wait_until_voting();

    let (dir, list) = (cluster.dir.path(), run(&cluster, "cluster show").stdout);
    let list = String::from_utf8(list).unwrap().replace("provider-0", "ours");
    std::fs::write(dir.join("servers.toml"), list).unwrap();
    let ran = run(&cluster, "cluster apply --assume-newest --timeout 30s");
    let said = String::from_utf8_lossy(&ran.stderr);
    let second = quorate_files::read_map(&dir.join("maps/000002.map")).expect(&said);
    assert!(second.nodes == theirs.nodes, "it signed a rival: {said}");
}
