//! An override for a replica whose disk is slow to take its new incarnation.

#[allow(dead_code)]
#[path = "../../quorate-client/tests/support/cluster.rs"]
mod cluster;

use std::process::Command;
use std::sync::mpsc::{Sender, channel};

use cluster::{Meddled, Meddler, TestCluster};
use quorate_protocol::replica::{Event, Machine, Output};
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

#[test]
fn an_override_waits_for_the_ticket_of_a_replica_that_has_just_started() {
    let mut cluster = TestCluster::start(1);
    let key_file = cluster.dir.path().join("operator.key");
    quorate_files::write_key(&key_file, quorate_files::OPERATOR_KEY, &cluster.operator).unwrap();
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

        let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
        let ran = command.args(order.split(' ')).arg("--dir").arg(cluster.dir.path()).output();
        let ran = ran.unwrap();
        assert!(ran.status.success(), "{order}: {}", String::from_utf8_lossy(&ran.stderr));
    }
}
