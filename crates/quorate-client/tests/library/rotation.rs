//! Neither a stolen writer nor a full disk may stop the rotation that locks that writer out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use quorate_client::cut::{Cut, Settings};
use quorate_client::keys::{Access, Role};
use quorate_client::rotation::{Charter, Era, RotationError, Rotator};
use quorate_client::{Client, Options};
use quorate_member::{Event, Machine, Output, SessionId};
use quorate_net::Endpoint;
use quorate_protocol::crypto::{PublicKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{Now, SECOND};
use quorate_protocol::wire::{Refusal, Reply, Request};
use quorate_replica::Replica;

use crate::support::rubbish::{Backdated, plant, plant_expired_in};
use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

const LARGE: usize = 100_000;

fn open(cluster: &TestCluster) -> Rotator {
    let options = Options { timeout: PATIENCE, ..Options::default() };
    Rotator::open(&cluster.owner, cluster.map.clone(), options, None).unwrap()
}

/// Stores rubbish everywhere, at a ballot that no other write of its era can exceed.
fn block(cluster: &TestCluster, thief: &Access, id: Id, era: Era) {
    plant(cluster, thief, (id, Ballot::at(era, u64::MAX - 1)), cluster.servers.len());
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

/// A rotation reads the first id of one slot in each group, to open its sessions.
#[test]
fn rubbish_at_the_ids_that_a_rotation_reads_does_not_stop_it() {
    survive(|cluster, thief, kept| {
        let mut last_slot = Id([0; 16]);
        last_slot.0[..2].copy_from_slice(&[0xff, 0xf0]);
        [Id([0; 16]), last_slot].into_iter().for_each(|id| block(cluster, thief, id, Era::FIRST));
        let mut rotation = open(cluster);
        rotation.begin(&[kept]).unwrap();
        rotation.finish(None, |_, _| {}).unwrap();
    });
}

/// A rotation can't begin until the last has ended.
#[test]
fn a_credential_stolen_during_a_rotation_does_not_keep_it_from_ending() {
    survive(|cluster, thief, kept| {
        let mut rotation = open(cluster);
        rotation.begin(&[kept, thief.key.public()]).unwrap();
        block(cluster, thief, Id([1; 16]), rotation.charter().era);
        rotation.finish(None, |_, _| {}).unwrap();
        rotation.begin(&[kept]).unwrap();
        rotation.finish(None, |_, _| {}).unwrap();
    });
}

#[test]
fn sharing_the_data_key_does_not_restart_a_snapshot() {
    let cluster = TestCluster::start(1);
    let kept = cluster.owner.issue(Role::Writer, None);
    let mut rotation = open(&cluster);
    rotation.begin(&[kept.key.public()]).unwrap();
    rotation.finish(None, |_, _| {}).unwrap();
    let client = cluster.client_with(&kept);
    client.put("k", "v").wait().unwrap();

    let cut = Cut::take(&client, &Settings::new(std::env::temp_dir()), |_, _| {
        let new = cluster.owner.issue(Role::Writer, None);
        rotation.share(&[new.key.public()]).unwrap();
        // The client hears of the charter with this answer.
        client.get("k").wait().unwrap();
    });
    assert_eq!(cut.unwrap().unwrap().count(), 1);
}

#[test]
fn a_revocation_frees_the_ballots_that_its_thief_used_up() {
    survive(|cluster, thief, _| {
        block(cluster, thief, cluster.client().id("blocked"), Era::FIRST);
        open(cluster).revoke(&[thief.key.public()]).unwrap();
        cluster.client().put("blocked", "free").wait().unwrap();
    });
}

/// Holds back all that a replica hears, except from the thief, while it is cut off.
struct CutOff {
    is_on: Arc<AtomicBool>,
    thief: PublicKey,
    session: Option<SessionId>,
    held: Vec<Event>,
}

impl Meddler for CutOff {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
            Event::Opened(session, key) if key == self.thief => self.session = Some(session),
            Event::Request(session, _) if Some(session) == self.session => {}
            Event::Committed(_) | Event::Checked(_) | Event::Idle => {}
            _ => return self.held.push(event),
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        if !self.is_on.load(Relaxed) {
            self.held.drain(..).for_each(|event| replica.handle(now, event));
        }
        replica.poll(now, outputs);
    }
}

/// Whether a write appears that the thief gave, after `revoke`, to a replica that was cut off.
fn is_planted(revoke: impl FnOnce(&TestCluster, PublicKey)) -> bool {
    is_planted_from(|cluster, thief| {
        revoke(cluster, thief);
        Ballot::ZERO
    })
}

/// The same, where `revoke` returns the lowest ballot that the thief then uses.
fn is_planted_from(revoke: impl FnOnce(&TestCluster, PublicKey) -> Ballot) -> bool {
    let mut cluster = TestCluster::start(1);
    let (stolen, is_on) =
        (cluster.owner.issue(Role::Writer, None), Arc::new(AtomicBool::new(false)));
    let (thief, flag) = (stolen.key.public(), is_on.clone());
    cluster.servers[0].start(move |replica| {
        Meddled(replica, CutOff { is_on: flag.clone(), thief, session: None, held: Vec::new() })
    });
    let plant = |cluster: &TestCluster, name, lowest: Ballot| {
        let id = cluster.client().id(name);
        plant(cluster, &stolen, (id, lowest.max(Ballot::at(Era::FIRST, Now::read().wall))), 1);
    };
    plant(&cluster, "earlier", Ballot::ZERO);
    let running = cluster.client();
    running.get("opens its sessions").wait().unwrap();
    is_on.store(true, Relaxed);
    let lowest = revoke(&cluster, thief);
    plant(&cluster, "planted", lowest);
    plant(&cluster, "planted too", lowest);
    is_on.store(false, Relaxed);
    let new = cluster.client();
    appears(&mut cluster, &running, "planted") || appears(&mut cluster, &new, "planted too")
}

/// Whether a get takes the rubbish that only the first server has, while every quorum includes that server.
fn appears(cluster: &mut TestCluster, client: &Client, name: &str) -> bool {
    // Repair must not spread it meanwhile.
    std::thread::sleep(Duration::from_secs(1));
    cluster.servers[1].stop();
    let mut found = client.with_timeout(Duration::from_secs(3)).get(name).wait();
    if found.as_ref().is_err_and(|it| !it.reason().is_unreadable_record()) {
        // A liar and a silent member are two faults. Only a charter lets the others do without both.
        if open(cluster).latest().unwrap().era == Era::FIRST {
            cluster.servers[1].start(|replica| replica);
        }
        found = client.get(name).wait();
    }
    match found {
        Ok(None) => false,
        Err(error) if error.reason().is_unreadable_record() => true,
        other => panic!("{other:?}"),
    }
}

fn end_sessions(cluster: &TestCluster, thief: PublicKey) {
    let (mut admin, revocation) = (cluster.admin(), cluster.revocation(thief));
    while admin.deliver(&revocation, Duration::from_secs(1)).values().flatten().count() < 3 {}
}

#[test]
fn a_revoked_writer_plants_nothing_through_a_replica_that_was_cut_off() {
    assert!(!is_planted(|cluster, thief| open(cluster).revoke(&[thief]).unwrap()));
}

/// The highest ceiling of the members that are not cut off.
fn highest_ceiling(cluster: &TestCluster) -> Ballot {
    let own = cluster.owner.own_access();
    let credential = Some(Box::new(own.credential.clone()));
    let hello = Request::Hello { credential, epoch: cluster.map.epoch() };
    let known = vec![Eras::new(cluster.owner.namespace()).summary()];
    let survey = Request::Survey { request: 1, known };
    let (mut endpoint, members) = (Endpoint::new(&own.key).unwrap(), &cluster.servers[1..]);
    for server in members {
        endpoint.connect(cluster.map.node_with_key(&server.node.key).unwrap(), &server.node);
    }
    let (mut ceilings, mut events, started) = (BTreeMap::new(), Vec::new(), Instant::now());
    while ceilings.len() < members.len() {
        assert!(started.elapsed() < PATIENCE, "only {ceilings:?} came");
        endpoint.flush();
        endpoint.poll(Some(PATIENCE), |event| events.push(event)).unwrap();
        for event in events.drain(..) {
            match event {
                quorate_net::Event::Connected(node) => {
                    endpoint.send(node, &hello);
                    endpoint.send(node, &survey);
                }
                quorate_net::Event::Reply(node, Reply::Survey { reports, .. }) => {
                    ceilings.insert(node, reports[0].bounds.unwrap().ceiling);
                }
                _ => {}
            }
        }
    }
    ceilings.into_values().max().unwrap()
}

/// Members back any ballot under the ceilings that they had, since they may have promised it. Those are ahead
/// of the clock if the running client has been offered the earlier write.
#[test]
fn a_writer_whose_sessions_alone_were_ended_plants_nothing_above_the_ceilings() {
    assert!(!is_planted_from(|cluster, thief| {
        end_sessions(cluster, thief);
        highest_ceiling(cluster)
    }));
}

#[test]
fn any_revocation_also_voids_those_of_earlier_releases() {
    assert!(!is_planted(|cluster, thief| {
        end_sessions(cluster, thief);
        open(cluster).revoke(&[cluster.owner.issue(Role::Reader, None).key.public()]).unwrap();
        // Otherwise it could sign in the new era.
        assert!(open(cluster).latest().unwrap().has_revoked(&thief));
    }));
}

/// A new cluster, after [`plant_expired_in`].
fn plant_expired(seconds: u64, servers: usize) -> (TestCluster, Access) {
    let mut cluster = TestCluster::start(1);
    let expired = plant_expired_in(&mut cluster, seconds, servers);
    (cluster, expired)
}

fn is_planted_after_expiry(seconds: u64, servers: usize) -> bool {
    let (mut cluster, _) = plant_expired(seconds, servers);
    let client = cluster.client();
    appears(&mut cluster, &client, "k")
}

#[test]
fn an_expired_writer_plants_nothing_through_a_liar() {
    assert!(!is_planted_after_expiry(600, 1));
}

/// Three servers have it, as if it had been saved before the expiry.
#[test]
fn an_expired_writers_saved_write_needs_only_two_of_its_holders() {
    assert!(is_planted_after_expiry(600, 3));
}

#[test]
fn a_revocation_frees_a_key_that_an_expired_writer_left_unfinished() {
    let (mut cluster, expired) = plant_expired(600, 1);
    cluster.servers[1].stop();
    cluster.servers[0].start(|replica| replica);
    open(&cluster).revoke(&[expired.key.public()]).unwrap();
    assert!(cluster.client().get("k").wait().unwrap_err().reason().is_unreadable_record());
}

#[track_caller]
fn assert_the_get_ends(cluster: &TestCluster) {
    let found = cluster.client().get("k").wait();
    let waits = found.as_ref().is_err_and(|it| !it.reason().is_unreadable_record());
    assert!(!waits, "the key is blocked: {found:?}");
}

/// Reports each vote. Unless `takes_writes`, it gets none, from a client or a peer.
struct Voter {
    takes_writes: bool,
    votes: std::sync::mpsc::Sender<()>,
}

impl Meddler for Voter {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
            Event::Request(_, Request::Write { .. }) | Event::PeerReply(_, Reply::Pass { .. })
                if !self.takes_writes => {}
            event => replica.handle(now, event),
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        if outputs.iter().any(|it| matches!(it, Output::Reply(_, Reply::Voted(_)))) {
            _ = self.votes.send(());
        }
    }
}

#[test]
fn a_put_that_its_credentials_end_cut_short_blocks_no_key_while_a_member_is_down() {
    let (mut cluster, (votes, voted)) = (TestCluster::start(1), channel());
    for (index, server) in cluster.servers.iter_mut().enumerate() {
        let (takes_writes, votes) = (index == 0, votes.clone());
        server.start(move |it| Meddled(it, Voter { takes_writes, votes: votes.clone() }));
    }
    cluster.wait_until_voting();
    let ending = cluster.owner.issue(Role::Writer, None);
    let client = cluster.client_with(&ending);
    let _put = client.put("k", "v");
    voted.recv_timeout(PATIENCE).unwrap();
    cluster.servers[0].stop();
    end_sessions(&cluster, ending.key.public());
    cluster.servers[1].stop();
    [0, 2, 3].into_iter().for_each(|index| cluster.servers[index].start(|replica| replica));
    assert_eq!(cluster.client().get("k").wait().unwrap(), Some("v".into()));
}

/// No member promised its ballot. The others can't tell its holder from a liar.
#[test]
#[should_panic(expected = "the key is blocked")]
fn known_issue_an_expired_thiefs_unprepared_write_blocks_its_key_while_a_member_is_down() {
    let (mut cluster, _) = plant_expired(600, 1);
    cluster.servers[1].stop();
    cluster.servers[0].start(|replica| replica);
    assert_the_get_ends(&cluster);
}

#[test]
fn two_unfinished_writes_of_an_expired_writer_block_no_key() {
    let (mut cluster, expired) = plant_expired(600, 1);
    cluster.servers[0].stop();
    cluster.servers.swap(0, 1);
    cluster.servers[0].start(|it| Meddled(it, Backdated));
    let write = (cluster.client().id("k"), Ballot::at(Era::FIRST, Now::read().wall));
    plant(&cluster, &expired, write, 1);
    cluster.servers[0].stop();
    cluster.servers[..2].iter_mut().for_each(|it| it.start(|replica| replica));
    cluster.wait_until_voting();
    assert_the_get_ends(&cluster);
}

#[test]
fn a_writer_that_has_just_expired_in_an_idle_namespace_plants_nothing() {
    assert!(!is_planted_after_expiry(1, 1), "the write was planted");
}

/// Keeps certificates from clients while it is on, as a slow disk does.
struct Untold {
    is_on: Arc<AtomicBool>,
    held: Vec<Output>,
}

impl Meddler for Untold {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        self.held
            .extend(outputs.extract_if(.., |it| matches!(it, Output::Reply(_, Reply::Era(_)))));
        if !self.is_on.load(Relaxed) {
            outputs.splice(..0, self.held.drain(..));
        }
    }
}

#[test]
fn a_put_that_is_backing_off_when_it_hears_of_an_era_goes_on() {
    let (mut cluster, is_on) = (TestCluster::start(1), Arc::new(AtomicBool::new(true)));
    for server in &mut cluster.servers {
        let is_on = is_on.clone();
        server.start(move |replica| {
            Meddled(replica, Untold { is_on: is_on.clone(), held: Vec::new() })
        });
    }
    let kept = cluster.owner.issue(Role::Writer, None);
    open(&cluster).begin(&[kept.key.public()]).unwrap();
    let client = cluster.client_with(&kept);
    let put = client.put("k", "v");
    // By then it spends nearly all of its time between ballots.
    while client.counters().prepares < 11 {
        std::thread::sleep(Duration::from_millis(10));
    }
    is_on.store(false, Relaxed);
    put.wait().unwrap();
}

/// Reports, for each offer, whether it went to a session that surveys. It withholds the first few.
struct Offers {
    surveyors: BTreeSet<SessionId>,
    seen: std::sync::mpsc::Sender<bool>,
    withheld: usize,
}

impl Meddler for Offers {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if let Event::Request(session, Request::Survey { .. }) = &event {
            self.surveyors.insert(*session);
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        outputs.retain(|output| {
            let Output::Reply(session, Reply::Offer(_)) = output else { return true };
            _ = self.seen.send(self.surveyors.contains(session));
            self.withheld += 1;
            self.withheld > 4
        });
    }
}

#[test]
fn undecided_keys_are_offered_to_no_session_that_only_surveys() {
    let mut cluster = TestCluster::start(1);
    let thief = cluster.owner.issue(Role::Writer, None);
    cluster.client_with(&thief).put("earlier", "v").wait().unwrap();
    cluster.servers[2..].iter_mut().for_each(|server| server.stop());
    plant(&cluster, &thief, (Id([1; 16]), Ballot::at(Era::FIRST, Now::read().wall)), 2);
    let (seen, offers) = channel();
    for server in &mut cluster.servers[..3] {
        let seen = seen.clone();
        server.start(move |replica| {
            Meddled(replica, Offers { surveyors: BTreeSet::new(), seen: seen.clone(), withheld: 0 })
        });
    }
    open(&cluster).revoke(&[thief.key.public()]).unwrap();
    let offers = Vec::from_iter(offers.try_iter());
    assert!(!offers.is_empty() && !offers.contains(&true), "{offers:?}");
}

/// Keeps a replica from catching up.
struct Deaf;

impl Meddler for Deaf {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if !matches!(event, Event::PeerReply(..)) {
            replica.handle(now, event);
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

/// Says in every survey that a grace has passed since its horizon was made.
struct Ripened;

impl Meddler for Ripened {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        let bounds = surveyed(outputs).flat_map(|report| &mut report.bounds);
        bounds.for_each(|it| it.ripe = it.horizon.ballot);
    }
}

fn surveyed(
    outputs: &mut [Output],
) -> impl Iterator<Item = &mut quorate_protocol::formats::era::EraReport> {
    outputs.iter_mut().flat_map(|output| match output {
        Output::Reply(_, Reply::Survey { reports, .. }) => &mut reports[..],
        _ => &mut [],
    })
}

#[test]
fn the_inventory_for_a_restore_names_a_member_that_a_horizon_has_passed() {
    let mut cluster = TestCluster::start(1);
    plant(
        &cluster,
        &cluster.owner.own_access(),
        (Id([1; 16]), Ballot::at(Era::FIRST, Now::read().wall)),
        4,
    );
    let outdated =
        |cluster: &TestCluster| cluster.admin().inventory(0, &[], PATIENCE).unwrap().outdated;
    assert_eq!(outdated(&cluster), [].into());
    cluster.servers[0].start(|replica| Meddled(replica, Deaf));
    open(&cluster).rotate(&[]).unwrap();
    assert_eq!(outdated(&cluster), [].into(), "an era drops nothing");
    cluster.servers[1..3].iter_mut().for_each(|it| it.start(|replica| Meddled(replica, Ripened)));
    assert_eq!(
        outdated(&cluster),
        [cluster.map.node_with_key(&cluster.servers[0].node.key).unwrap()].into()
    );
}

/// Claims the highest horizon in every survey.
struct Boastful;

impl Meddler for Boastful {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        for bounds in surveyed(outputs).flat_map(|report| &mut report.bounds) {
            [bounds.watermark, bounds.horizon.ballot, bounds.ripe] = [Ballot::MAX; 3];
        }
    }
}

/// Says that it has yet to merge.
struct Unmerged;

impl Meddler for Unmerged {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        surveyed(outputs).for_each(|report| report.has_merged = false);
    }
}

fn beside_a_boaster() -> TestCluster {
    let mut cluster = TestCluster::start(1);
    cluster.servers[0].start(|replica| Meddled(replica, Boastful));
    cluster.wait_until_voting();
    let write = (Id([1; 16]), Ballot::at(Era::FIRST, Now::read().wall));
    plant(&cluster, &cluster.owner.own_access(), write, 4);
    cluster
}

fn whole_inventory(cluster: &TestCluster) -> quorate_client::admin::Inventory {
    let mut inventories = (0..10).map(|_| cluster.admin().inventory(0, &[], PATIENCE).unwrap());
    inventories.find(|it| it.silent.is_empty()).unwrap()
}

#[test]
fn one_members_horizon_casts_no_doubt_on_copies_that_have_merged() {
    let inventory = whole_inventory(&beside_a_boaster());
    assert_eq!(inventory.outdated, [].into());
    assert!(inventory.outweighs_those_ahead);
}

#[test]
fn one_members_horizon_makes_no_copy_outdated() {
    let mut cluster = beside_a_boaster();
    cluster.servers[1].start(|replica| Meddled(replica, Unmerged));
    let inventory = whole_inventory(&cluster);
    assert!(!inventory.outweighs_those_ahead);
    assert_eq!(inventory.outdated, [].into());
    assert_eq!(
        inventory.ahead,
        [cluster.map.node_with_key(&cluster.servers[0].node.key).unwrap()].into()
    );
}

#[test]
fn a_bookmark_holds_only_until_the_next_restore() {
    let cluster = TestCluster::start(1);
    cluster.client().put("k", "v").wait().unwrap();
    let (mut rotator, mut end) = (open(&cluster), None);
    rotator.begin(&[]).unwrap();
    assert_eq!(rotator.finish(None, |_, bookmark| end = Some(bookmark.clone())).unwrap(), 1);
    assert_eq!(rotator.finish(end.clone(), |_, _| {}).unwrap(), 0);
    let mut admin = cluster.admin();
    let mut inventory = admin.inventory(0, &[], PATIENCE).unwrap();
    let record = tempfile::tempdir().unwrap();
    let operator = (&cluster.operator, &*record.path().join("recoveries"));
    admin.begin_restore(&mut inventory, operator, PATIENCE).unwrap();
    assert!(matches!(rotator.finish(end.clone(), |_, _| {}), Err(RotationError::Closed)));
    rotator.reopen(None).unwrap();
    assert_eq!(rotator.finish(end, |_, _| {}).unwrap(), 1);
}

/// Members may hold writes of that charter's era, which a lower recovery would void for good.
#[test]
fn a_restore_outranks_an_erased_charter_that_returns_after_the_inventory() {
    let cluster = TestCluster::start(1);
    cluster.client().put("k", "v").wait().unwrap();
    let (mut admin, own) = (cluster.admin(), cluster.owner.own_access());
    let mut inventory = admin.inventory(0, &[], PATIENCE).unwrap();
    let fast = Era((Now::read().wall / SECOND) as u32 + 3600);
    let charter = Charter { era: fast, ..Charter::first(cluster.owner.namespace()) };
    let charter = Signed::new(&cluster.map.cluster, &own.key, charter);
    let erased = Fact::Charter(Box::new((own.credential.admission.clone(), charter)));
    assert!(admin.deliver(&erased, PATIENCE).values().all(Result::is_ok));

    let record = tempfile::tempdir().unwrap();
    let operator = (&cluster.operator, &*record.path().join("recoveries"));
    admin.begin_restore(&mut inventory, operator, PATIENCE).unwrap();
    assert!(cluster.client().last_recovery().unwrap() > Some(fast));
}

#[test]
fn a_rotation_keeps_versions_and_deadlines() {
    let cluster = TestCluster::start(1);
    let kept = cluster.owner.issue(Role::Writer, None);
    let client = cluster.client_with(&kept);
    pollster::block_on(client.put_expiring("k", "v", Duration::from_secs(3600))).unwrap();
    let look =
        || (client.get_versioned("k").wait().unwrap(), client.scan().wait_next().unwrap().unwrap());
    let before = look();
    open(&cluster).rotate(&[kept.key.public()]).unwrap();
    assert!(look() == before && before.1.deadline.is_some());
    assert!(client.swap_if_version("k", before.0.version, None).wait().unwrap().wrote());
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
                if batch.writes.iter().any(|(_, write)| write.ciphertext.len() >= LARGE)
                    && (self.lacks_room)(batch.writes.iter().map(|(id, _)| *id).collect()) =>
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
    let (kept, mut rotation) = (cluster.owner.issue(Role::Writer, None), open(&cluster));
    rotation.begin(&[kept.key.public()]).unwrap();
    rotation.finish(None, |_, _| {}).unwrap();
    assert_eq!(cluster.client_with(&kept).get([0]).wait().unwrap().unwrap(), [0; LARGE]);
}

#[test]
fn a_rotation_carries_one_large_value_at_a_time_once_full_disks_have_refused_some() {
    let (sender, refused) = channel();
    let cluster = full(8, move |ids| sender.send(ids).is_ok());
    let mut rotation = open(&cluster);
    rotation.begin(&[]).unwrap();
    let mut carry = rotation.reencryption(&Default::default());
    // The carries of one try may reach into the next.
    let mut tries = (0..8).map(|_| {
        carry.wait_next().unwrap().unwrap_err();
        BTreeSet::from_iter(refused.try_iter().flatten()).len()
    });
    assert!(tries.any(|keys| keys == 1));
}
