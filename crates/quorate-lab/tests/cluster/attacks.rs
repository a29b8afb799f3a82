//! Every attack gives no wrong answer and no error, and is shown to have told lies.

use std::collections::BTreeSet;

use quorate_client::{Change, Client};
use quorate_lab::attack::Script;
use quorate_lab::chaos::disks;
use quorate_lab::cluster::replica::LIES_FILE;
use quorate_protocol::incarnation::Condition;

use crate::fixture::{Fixture, PATIENCE, expect_all, name, put_all, value};

const KEYS: u32 = 32;
const INCREMENTS: u32 = 24;

/// Attacks that a peer meets only when it has something to catch up on.
const ON_REPAIR: [&str; 7] = [
    "endless-feed",
    "false-feed",
    "omitting-feed",
    "hiding",
    "slow-feed",
    "stonewall-fetches",
    "forged-fetches",
];

/// Does every kind of operation, each through one client, and checks it through another.
fn exercise([first, second]: &[Client; 2], round: u32) {
    let (put, swapped) = (2 * round, 2 * round + 1);
    for certificate in put_all(first, 0..KEYS, put) {
        certificate.verify(&first.map()).unwrap();
    }
    expect_all(second, 0..KEYS, Some(put));

    let swap = |client: &Client, key| {
        client.compare_and_swap(name(key), Some(&value(key, put)), Some(&value(key, swapped)))
    };
    let races: Vec<_> = (0..KEYS).map(|key| [swap(first, key), swap(second, key)]).collect();
    for race in races {
        let [one, other] = race.map(|swap| swap.wait().unwrap().wrote());
        assert!(one != other, "exactly one of two rival swaps wins");
    }
    expect_all(first, 0..KEYS, Some(swapped));

    let count =
        |bytes: Option<&[u8]>| bytes.map_or(0, |b| u32::from_le_bytes(b.try_into().unwrap()));
    let add = move |found: Option<&[u8]>| Change::Set((count(found) + 1).to_le_bytes().into());
    let clients = [first, second].into_iter().cycle().take(INCREMENTS as usize);
    let increments: Vec<_> = clients.map(|client| client.update("counter", add)).collect();
    let found = increments.into_iter().map(|one| count(one.wait().unwrap().previous.as_deref()));
    let expected = round * INCREMENTS..(round + 1) * INCREMENTS;
    assert_eq!(BTreeSet::from_iter(found), BTreeSet::from_iter(expected));

    second.delete(name(0)).wait().unwrap();
    expect_all(first, 0..1, None);
    expect_all(first, KEYS..KEYS + 4, None);
}

fn script(steps: &str) -> tempfile::NamedTempFile {
    let file = tempfile::Builder::new().suffix(".toml").tempfile().unwrap();
    std::fs::write(&file, steps).unwrap();
    file
}

/// Exercises the cluster until `kinds` kinds of lie have been told.
fn withstand(faults: u8, attack: &str, kinds: usize) {
    eprintln!("attack {attack}");
    let mut cluster = Fixture::with_liars(faults, faults.into(), attack);
    let (veteran, mut round) = (cluster.client(), 0);
    cluster.eventually("the liars lie", |cluster| {
        exercise(&[veteran.clone(), cluster.client()], round);
        round += 1;
        round >= 3 && cluster.lies().len() >= kinds
    });
}

#[test]
fn one_liar_of_four_misleads_no_client() {
    for attack in Script::names() {
        if !ON_REPAIR.contains(&attack) && attack != "stonewall-merges" {
            withstand(1, attack, 1);
        }
    }
}

#[test]
fn three_colluding_liars_of_ten_mislead_no_client() {
    for attack in
        ["stale", "silent", "slow", "forged-values", "amnesiac", "hoarded-accepts", "false-bounds"]
    {
        withstand(3, attack, 1);
    }
    withstand(3, "mixed", 12);
}

/// A client ignores a connection on which it was denied, so a liar that kept it would be a silent one.
#[test]
fn a_client_that_was_falsely_denied_hears_the_next_lie() {
    let script = script("[[step]]\nattack = 'false-denials'\npeers = false");
    let mut cluster = Fixture::with_liars(1, 1, script.path().to_str().unwrap());
    let client = cluster.client();
    let denials = |cluster: &Fixture| cluster.lies().get("false-denials").copied();
    for _ in 0..4 {
        let before = denials(&cluster);
        cluster.eventually("the same client is denied again", |cluster| {
            put_all(&client, 0..1, 0);
            denials(cluster) > before
        });
    }
}

#[test]
fn a_hiccup_does_not_leave_a_client_with_a_slow_liar() {
    let script = script("[[step]]\nattack = 'slow'\ndelay_ms = 300");
    let mut cluster = Fixture::with_liars(1, 1, script.path().to_str().unwrap());
    let (client, paused) = (cluster.client(), cluster.honest_nodes().remove(0).name);
    let lookups = |cluster: &mut Fixture| cluster.statuses(PATIENCE)[&paused].1.counters.lookups;
    let read = |times| (0..times).for_each(|_| expect_all(&client, 0..1, None));
    read(5);
    cluster.set_paused(&paused, true).unwrap();
    read(6);
    cluster.set_paused(&paused, false).unwrap();
    read(1);
    let before = lookups(&mut cluster);
    read(20);
    assert!(lookups(&mut cluster) >= before + 10, "the client no longer asks it");
}

#[test]
fn lying_feeds_keep_no_replica_from_catching_up() {
    for attack in ON_REPAIR {
        eprintln!("attack {attack}");
        let mut cluster = Fixture::with_liars(3, 3, attack).once_liars_vote();
        let (away, mut round) = (cluster.honest_nodes().remove(0).name, 0);
        cluster.eventually("the liars lie", |cluster| {
            cluster.kill(&[&away]).unwrap();
            put_all(&cluster.client(), 0..200, round);
            cluster.revive(&away).unwrap();
            cluster.eventually("it catches up", |cluster| {
                cluster.status(&away).is_some_and(|status| status.counters.repaired >= 200)
            });
            expect_all(&cluster.client(), 0..200, Some(round));
            round += 1;
            cluster.lies().contains_key(attack)
        });
    }
}

/// The merge needs one of the three. An endless feed is left out: it can't be told from a long one.
#[test]
fn a_rebooted_replica_rejoins_past_three_lying_feeds() {
    for attack in
        ["false-feed", "omitting-feed", "slow-feed", "stonewall-fetches", "forged-fetches"]
    {
        eprintln!("attack {attack}");
        let mut cluster = Fixture::with_liars(3, 3, attack).once_liars_vote();
        let (node, mut round) = (cluster.honest_nodes().remove(0), 0);
        cluster.eventually("the liars lie", |cluster| {
            cluster.kill(&[&node.name]).unwrap();
            put_all(&cluster.client(), 0..200, round);
            disks::empty(&node.runtime_dir).unwrap();
            cluster.revive(&node.name).unwrap();
            cluster.wait_until_voting(PATIENCE).unwrap();
            expect_all(&cluster.client(), 0..200, Some(round));
            round += 1;
            cluster.lies().contains_key(attack)
        });
    }
}

/// Reboots an honest replica once the liars attack their peers, and returns its name.
fn reboot_among_stonewallers(liars: usize, timing: &str) -> (Fixture, String) {
    let steps =
        format!("[[step]]\nattack = 'slow-feed'\n[[step]]\nattack = 'stonewall-merges'\n{timing}");
    let script = script(&steps);
    let mut cluster = Fixture::with_liars(3, liars, script.path().to_str().unwrap());
    put_all(&cluster.client(), 0..KEYS, 0);
    cluster.eventually("every liar attacks its peers", |cluster| {
        let counts = cluster.nodes().into_iter().map(|node| node.runtime_dir.join(LIES_FILE));
        let counts = counts.filter_map(|file| std::fs::read_to_string(file).ok());
        counts.filter(|counts| counts.contains("slow-feed")).count() == liars
    });
    let node = cluster.honest_nodes().remove(0);
    cluster.kill(&[&node.name]).unwrap();
    disks::empty(&node.runtime_dir).unwrap();
    cluster.revive(&node.name).unwrap();
    cluster.eventually("a merge is stonewalled", |c| c.lies().contains_key("stonewall-merges"));
    (cluster, node.name)
}

#[test]
fn a_rebooted_replica_rejoins_past_two_stonewallers() {
    let (mut cluster, _) = reboot_among_stonewallers(2, "");
    cluster.wait_until_voting(PATIENCE).unwrap();
    expect_all(&cluster.client(), 0..KEYS, Some(0));
}

#[test]
fn a_rebooted_replica_rejoins_once_three_stonewallers_answer_again() {
    let (mut cluster, _) = reboot_among_stonewallers(3, "duration_ms = 8000");
    cluster.wait_until_voting(PATIENCE).unwrap();
}

#[test]
fn a_rebooted_replica_waits_for_three_stonewallers_and_names_them() {
    let (mut cluster, rebooted) = reboot_among_stonewallers(3, "");
    let statuses = cluster.statuses(PATIENCE);
    let liars = cluster.nodes().into_iter().filter(|node| node.liar);
    let liars: BTreeSet<_> = liars.map(|node| statuses[&node.name].0).collect();
    cluster.eventually("it names the liars", |cluster| {
        let Some(status) = cluster.status(&rebooted) else { return false };
        assert_eq!(status.standing.condition, Condition::Unproven);
        status
            .wait
            .is_some_and(|wait| wait.needed == 1 && BTreeSet::from_iter(wait.missing) == liars)
    });
    expect_all(&cluster.client(), 0..KEYS, Some(0));
}

/// A liar can stall a merge that needs it, but only for as long as it lies.
#[test]
fn a_rebooted_replica_rejoins_once_a_liar_gives_true_bounds_again() {
    let script = script("[[step]]\nattack = 'false-bounds'\non_ms = 2000\noff_ms = 4000");
    let mut cluster = Fixture::with_liars(1, 1, script.path().to_str().unwrap()).once_liars_vote();
    let (node, client) = (cluster.honest_nodes().remove(0), cluster.client());
    for round in 0..3 {
        let before = cluster.lies();
        cluster.eventually("the liar lies", |cluster| {
            put_all(&client, 0..KEYS, round);
            cluster.lies() != before
        });
        cluster.kill(&[&node.name]).unwrap();
        disks::empty(&node.runtime_dir).unwrap();
        cluster.revive(&node.name).unwrap();
        // A replica reports its bounds only when they change.
        cluster.eventually("it votes again", |cluster| {
            client.put("moves the bounds", "").wait().ok();
            cluster.status(&node.name).is_some_and(|status| status.standing.is_voting())
        });
        expect_all(&client, 0..KEYS, Some(round));
    }
}
