//! A replica that is catching up refuses the owner's questions.

use quorate_client::Options;
use quorate_client::rotation::Rotator;
use quorate_member::{Event, Machine, Output};
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Refusal, Reply, Request};
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

/// Refuses the first question about revocations.
#[derive(Default)]
struct Saving {
    has_refused: bool,
    refusals: Vec<Output>,
}

impl Meddler for Saving {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
            Event::Request(session, Request::Revoked { request, .. })
                if !std::mem::replace(&mut self.has_refused, true) =>
            {
                let refusal = Reply::Refused { request, why: Refusal::CatchingUp };
                self.refusals.push(Output::Reply(session, refusal));
            }
            event => replica.handle(now, event),
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        outputs.append(&mut self.refusals);
    }
}

#[test]
fn the_owner_waits_for_replicas_that_are_catching_up() {
    let mut cluster = TestCluster::start(1);
    for server in &mut cluster.servers {
        server.start(|replica| Meddled(replica, Saving::default()));
    }
    cluster.wait_until_voting();
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let mut rotator = Rotator::open(&cluster.owner, cluster.map.clone(), options, None).unwrap();
    rotator.check_unrevoked(&[]).unwrap();
}
