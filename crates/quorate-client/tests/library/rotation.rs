//! Neither a stolen writer nor a full disk may stop the rotation that locks that writer out.

use std::collections::BTreeSet;
use std::sync::mpsc::channel;
use std::time::Instant;

use quorate_client::Options;
use quorate_client::cut::{Cut, Settings};
use quorate_client::keys::{Access, Role};
use quorate_client::rotation::{Decree, Rotator};
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::record::Id;
use quorate_protocol::replica::{Event, Machine, Output};
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Refusal, Reply, Request};
use quorate_replica::Replica;

use crate::support::rubbish::plant_rubbish;
use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

const LARGE: usize = 100_000;

/// Takes the steps of `quorate namespace rotate`.
struct Rotation<'a> {
    cluster: &'a TestCluster,
    rotator: Rotator,
    decree: Option<Decree>,
}

impl<'a> Rotation<'a> {
    fn open(cluster: &'a TestCluster) -> Self {
        let options = Options { timeout: PATIENCE, ..Options::default() };
        let mut rotator =
            Rotator::open(&cluster.owner, cluster.map.clone(), options, None).unwrap();
        let decree = rotator.latest().unwrap();
        Self { cluster, rotator, decree }
    }

    fn publish(&mut self, next: &Decree) {
        self.rotator.agree(self.decree.as_ref(), next).unwrap();
        self.decree = Some(self.rotator.deliver(next).unwrap());
    }

    fn begin(&mut self, keep: &[PublicKey]) {
        self.publish(&self.cluster.owner.begin_rotation(self.decree.as_ref(), keep).unwrap());
    }

    fn finish(&mut self) {
        let begun = self.decree.clone().unwrap();
        self.rotator.carry_all(&begun, |_| {}).unwrap();
        self.publish(&self.cluster.owner.complete_rotation(&begun).unwrap());
    }
}

/// Saves some keys, lets `theft` rotate with a thief at work, and checks who can do what afterwards.
fn survive(theft: impl FnOnce(&TestCluster, &Access, PublicKey)) {
    let cluster = TestCluster::start(1);
    let [kept, thief] = [(); 2].map(|()| cluster.owner.issue(Role::Writer, None));
    let (client, names) = (cluster.client_with(&kept), ["a", "b", "c", "d", "e", "f"]);
    names.iter().for_each(|name| drop(client.put(name, name).wait().unwrap()));
    theft(&cluster, &thief, kept.key.public());
    for name in names {
        assert_eq!(client.get(name).wait().unwrap(), Some(name.into()));
    }
    assert!(cluster.client_with(&thief).put("a", "stolen").wait().is_err());
}

/// A rotation reads the first id of one slot in each group, to learn the latest decree.
#[test]
fn rubbish_at_the_ids_that_a_rotation_reads_does_not_stop_it() {
    survive(|cluster, thief, kept| {
        let mut last_slot = Id([0; 16]);
        last_slot.0[..2].copy_from_slice(&[0xff, 0xf0]);
        [Id([0; 16]), last_slot].into_iter().for_each(|id| plant_rubbish(cluster, thief, id, 1));
        let mut rotation = Rotation::open(cluster);
        rotation.begin(&[kept]);
        rotation.finish();
    });
}

/// A rotation can't begin until the last has ended.
#[test]
fn a_credential_stolen_during_a_rotation_does_not_keep_it_from_ending() {
    survive(|cluster, thief, kept| {
        let mut rotation = Rotation::open(cluster);
        rotation.begin(&[kept, thief.key.public()]);
        plant_rubbish(cluster, thief, Id([1; 16]), rotation.decree.as_ref().unwrap().generation);
        rotation.finish();
        rotation.begin(&[kept]);
        rotation.finish();
    });
}

#[test]
fn sharing_the_data_key_does_not_restart_a_snapshot() {
    let cluster = TestCluster::start(1);
    let kept = cluster.owner.issue(Role::Writer, None);
    let mut rotation = Rotation::open(&cluster);
    rotation.begin(&[kept.key.public()]);
    rotation.finish();
    let client = cluster.client_with(&kept);
    client.put("k", "v").wait().unwrap();

    let cut = Cut::take(&client, &Settings::new(std::env::temp_dir()), |_, _| {
        let new = cluster.owner.issue(Role::Writer, None);
        let last = rotation.decree.as_ref().unwrap();
        rotation.publish(&cluster.owner.share(last, &[new.key.public()]).unwrap());
        // The client hears of the decree with this answer.
        client.get("k").wait().unwrap();
    });
    assert_eq!(cut.unwrap().unwrap().count(), 1);
}

/// Refuses each write of [`LARGE`] values as a full disk does, if a test says so of their keys.
struct FullDisk<F> {
    lacks_room: F,
    refusals: Vec<Output>,
}

impl<F: FnMut(Vec<Id>) -> bool> Meddler for FullDisk<F> {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
            Event::Request(session, Request::Write { request, batch })
                if batch.items.iter().any(|item| item.ciphertext.len() >= LARGE)
                    && (self.lacks_room)(batch.items.iter().map(|item| item.id).collect()) =>
            {
                let refusal = Reply::Refused { request, why: Refusal::DiskFull };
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

/// A cluster that has saved this many large values, and then has a [`FullDisk`] on every server.
fn full(keys: u8, lacks_room: impl FnMut(Vec<Id>) -> bool + Clone + Send + 'static) -> TestCluster {
    let mut cluster = TestCluster::start(1);
    let client = cluster.client();
    (0..keys).for_each(|key| drop(client.put([key], [key; LARGE]).wait().unwrap()));
    drop(client);
    for server in &mut cluster.servers {
        let lacks_room = lacks_room.clone();
        server.start(move |replica| {
            Meddled(replica, FullDisk { lacks_room: lacks_room.clone(), refusals: Vec::new() })
        });
    }
    cluster.wait_until_voting();
    cluster
}

/// Each refusal takes a second or more, so eight seconds are more than other errors are borne for.
#[test]
fn a_rotation_waits_while_full_disks_make_room() {
    let mut first = None;
    let cluster = full(1, move |_| first.get_or_insert_with(Instant::now).elapsed().as_secs() < 8);
    let (kept, mut rotation) = (cluster.owner.issue(Role::Writer, None), Rotation::open(&cluster));
    rotation.begin(&[kept.key.public()]);
    rotation.finish();
    assert_eq!(cluster.client_with(&kept).get([0]).wait().unwrap().unwrap(), [0; LARGE]);
}

#[test]
fn a_rotation_carries_one_large_value_at_a_time_once_full_disks_have_refused_some() {
    let (sender, refused) = channel();
    let cluster = full(8, move |ids| sender.send(ids).is_ok());
    let mut rotation = Rotation::open(&cluster);
    rotation.begin(&[]);
    let mut carry = rotation.rotator.carry(Default::default());
    // The carries of one try may reach into the next.
    let mut tries = (0..8).map(|_| {
        carry.wait_next().unwrap().unwrap_err();
        BTreeSet::from_iter(refused.try_iter().flatten()).len()
    });
    assert!(tries.any(|keys| keys == 1));
}
