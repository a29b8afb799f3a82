//! Restores over a namespace that has little room.

use std::collections::BTreeSet;
use std::time::Instant;

use quorate_client::collections::{Data, List};
use quorate_client::spooled::{ElementsWriter, Whole};
use quorate_client::{Client, Content, Entry, Kind};
use quorate_protocol::quota::{Order, Terms};
use rand::prelude::*;

use super::cluster::PATIENCE;
use super::points::{Running, elements, with_a_key};
use super::snapshots::put_all;
use super::*;

/// What the namespace takes, once the servers nearly agree on that.
fn used(cluster: &TestCluster) -> u64 {
    let (mut admin, namespace, began) =
        (cluster.admin(), cluster.client().namespace(), Instant::now());
    loop {
        let all =
            admin.usage(Some(namespace), PATIENCE).into_values().map(|it| it.unwrap()[0].bytes);
        let all = Vec::from_iter(all);
        let (least, most) = (all.iter().min().unwrap(), all.iter().max().unwrap());
        if most - least <= most / 200 {
            return *most;
        }
        assert!(began.elapsed() < 4 * PATIENCE, "{all:?}");
    }
}

/// Sets the quota to this many hundredths of that, and gives it.
fn limit(cluster: &TestCluster, percent: u64) -> u64 {
    let (namespace, quota) = (cluster.client().namespace(), used(cluster) * percent / 100);
    let order = Order { namespace, serial: 1, terms: Terms::Quota(quota) };
    let order = Signed::new(&cluster.map.cluster, &cluster.operator, order);
    assert!(cluster.admin().deliver_order(&order, PATIENCE).values().all(Result::is_ok));
    quota
}

fn line(number: usize) -> Vec<u8> {
    format!("{number:0100}").into()
}

fn push(client: &Client, name: &str, all: &[Vec<u8>]) {
    for some in all.chunks(500) {
        client.execute(List::new(name).push_back(some.to_vec())).wait().unwrap();
    }
}

#[test]
fn long_lists_that_have_changed_fit_the_quota_that_they_had() {
    let cluster = with_a_key(1);
    let (client, here, wanted) =
        (cluster.client(), cluster.dir.path(), Vec::from_iter((0..3000).map(line)));
    let names = ["appended", "prepended", "popped", "edited", "expiring"];
    names.iter().for_each(|name| push(&client, name, &wanted));
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    let quota = limit(&cluster, 104);
    client.execute(List::new(names[0]).push_back(["mistake"])).wait().unwrap();
    client.execute(List::new(names[1]).push_front(["mistake"])).wait().unwrap();
    client.execute(List::new(names[2]).trim(50, -50)).wait().unwrap();
    client.execute(List::new(names[3]).set(1500, "mistake")).wait().unwrap();
    succeeds(quorate(&cluster, here, "expire expiring 1h"));
    succeeds(quorate(&cluster, here, "restore b --identity key --overwrite"));
    for name in names {
        assert!(elements(&client, name) == wanted, "{name}");
        assert_eq!(client.get_content(name).wait().unwrap().unwrap().deadline, None);
    }
    // Writes that are under way together can pass it.
    assert!(used(&cluster) <= quota);
}

#[test]
fn an_edited_list_that_has_filled_its_namespace_is_restored() {
    let cluster = with_a_key(1);
    let (client, here, wanted) =
        (cluster.client(), cluster.dir.path(), Vec::from_iter((0..7000).map(line)));
    push(&client, "list", &wanted);
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    for edit in 1..30 {
        client.execute(List::new("list").set(edit * 233, "mistake")).wait().unwrap();
    }
    push(&client, "list", &Vec::from_iter((7000..50_000).map(line)));
    client.sweep_lists().wait().unwrap();
    limit(&cluster, 90);
    succeeds(quorate(&cluster, here, "restore b --identity key --overwrite"));
    assert!(elements(&client, "list") == wanted);
}

/// Its pages have left records for a grace, and the new ones have other names.
#[test]
#[should_panic(expected = "a write failed")]
fn known_issue_long_lists_that_have_been_deleted_fit_the_quota_that_they_had() {
    let cluster = with_a_key(1);
    let (client, here, wanted) =
        (cluster.client(), cluster.dir.path(), Vec::from_iter((0..3000).map(line)));
    let names = Vec::from_iter((0..8).map(|number| format!("list{number}/")));
    names.iter().for_each(|name| push(&client, name, &wanted));
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    limit(&cluster, 101);
    delete_all(&cluster);
    client.sweep_lists().wait().unwrap();
    // Writes that are under way together can pass a quota, so it restores one list at a time.
    for name in names {
        succeeds(quorate(&cluster, here, &format!("restore b --identity key --prefix {name}")));
    }
}

#[test]
fn an_overwrite_of_a_full_namespace_deletes_no_key_that_it_must_put_back() {
    let cluster = with_a_key(1);
    let (client, here) = (cluster.client(), cluster.dir.path());
    put_all(&client, "account", 20, &[b'1'; 500]);
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    let wanted = contents(&cluster);
    put_all(&client, "account", 20, &[b'2'; 500]);
    // Deleting these frees nothing.
    put_all(&client, "junk", 500, b"0");
    limit(&cluster, 90);
    succeeds(quorate(&cluster, here, "restore b --identity key --overwrite"));
    assert!(contents(&cluster) == wanted);
}

#[test]
fn a_resumed_overwrite_makes_room_again() {
    let cluster = with_a_key(1);
    let (client, here) = (cluster.client(), cluster.dir.path());
    put_all(&client, "large", 400, &[b'1'; 256 << 10]);
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    let wanted = contents(&cluster);
    put_all(&client, "large", 400, b"wrong");
    let line = "restore b --identity key --overwrite --checkpoint place";
    Running::start(&cluster, here, line).until(|| here.join("place").exists());
    put_all(&client, "junk", 400, &[b'2'; 256 << 10]);
    limit(&cluster, 90);
    assert!(succeeds(quorate(&cluster, here, line)).contains("Resuming after"));
    assert!(contents(&cluster) == wanted);
}

#[test]
fn a_resumed_overwrite_leaves_unchanged_lists_their_pages() {
    let cluster = with_a_key(1);
    let (client, here, names) = (cluster.client(), cluster.dir.path(), 0..40);
    put_all(&client, "large", 400, &[b'1'; 256 << 10]);
    let history = Vec::from_iter((0..100).map(line));
    names.clone().for_each(|it| push(&client, &format!("list{it}"), &history));
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    let pages = || {
        client.sweep_lists().wait().unwrap();
        let mut scan = client.scan().with_hidden_keys();
        let entries = std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap);
        BTreeSet::from_iter(entries.filter(|it| it.kind == Kind::Hidden).map(|it| it.name))
    };
    let (before, line) = (pages(), "restore b --identity key --overwrite --checkpoint place");
    Running::start(&cluster, here, line).until(|| here.join("place").exists());
    assert!(succeeds(quorate(&cluster, here, line)).contains("Resuming after"));
    assert!(before.len() > names.len() && pages() == before);
}

#[test]
fn an_overwrite_shrinks_keys_before_it_lets_others_grow() {
    let cluster = with_a_key(1);
    let (client, here) = (cluster.client(), cluster.dir.path());
    let fill = |[large, small]: [&str; 2]| {
        put_all(&client, small, 30, b"small");
        put_all(&client, large, 30, &[b'1'; 100_000]);
    };
    fill(["a", "b"]);
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    let wanted = contents(&cluster);
    fill(["b", "a"]);
    limit(&cluster, 101);
    succeeds(quorate(&cluster, here, "restore b --identity key --overwrite"));
    assert!(contents(&cluster) == wanted);
}

#[test]
fn a_long_list_is_mended_into_any_other() {
    let cluster = TestCluster::start(1);
    let (client, mut random) = (cluster.client(), StdRng::seed_from_u64(1));
    let mut held = Vec::new();
    for round in 0..40 {
        let (mut wanted, kinds) = (held.clone(), [3, 1 << 30][round / 4 % 2]);
        for _ in 0..[1, 2, 5, 150][round % 4] {
            let start =
                [0, wanted.len(), random.random_range(0..=wanted.len())][random.random_range(0..3)];
            let most =
                if round % 4 == 3 { 20 } else { [3, 500, 12_000][random.random_range(0..3)] };
            let end = wanted.len().min(start + random.random_range(0..most));
            let added = Vec::from_iter(
                (0..random.random_range(1..most)).map(|_| line(random.random_range(0..kinds))),
            );
            wanted.splice(start..end, added);
        }
        let deadline = (round % 3 == 0).then_some(9_000_000_000_000_000);
        let whole = if round % 2 == 0 {
            let Content { kind, bytes, .. } = Data::List(wanted.clone()).encode().unwrap();
            Whole::InMemory(Entry { name: "list".into(), kind, value: bytes, deadline })
        } else {
            let mut writer = ElementsWriter::new().unwrap();
            wanted.iter().for_each(|it| writer.push(it.clone()).unwrap());
            Whole::spooled("list".into(), deadline, writer.finish().unwrap().unwrap())
        };
        if !client.trim_to(&whole).unwrap() {
            let mut rest = wanted.iter();
            assert!(
                elements(&client, "list").iter().all(|it| rest.any(|own| own == it)),
                "{round}"
            );
            client.sweep_lists().wait().unwrap();
            client.fill_to(&whole).unwrap();
        }
        client.sweep_lists().wait().unwrap();
        assert!(elements(&client, "list") == wanted, "{round}");
        assert_eq!(client.get_content("list").wait().unwrap().unwrap().deadline, deadline);
        held = wanted;
    }
}
