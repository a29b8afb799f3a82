use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::crypto::{Cluster, SecretKey};
use quorate_protocol::map::Node;
use quorate_protocol::placement::first_map;
use quorate_protocol::record::Fingerprint;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::roll::Roll;

fn map() -> Map {
    let key = |index: u8| SecretKey::from_seed([index; 32]);
    let node = |index: u8| {
        let (name, address) = (format!("s{index}"), format!("s{index}:1"));
        Node { provider: name.clone(), name, address, key: key(index).public() }
    };
    let cluster = Cluster { operator: key(9).public(), nonce: 0 };
    Map::sign(first_map(cluster, 1, &[0, 1, 2, 3].map(node)).unwrap(), &key(9)).unwrap()
}

/// Four members list records at random, restart, and are late. Checks that each round gets every id
/// that it must, and counts the gets that it spares.
fn play(seed: u64, long_run: u64) -> usize {
    let (map, mut random) = (map(), StdRng::seed_from_u64(seed));
    let ids = Vec::from_iter((0..1500).map(|_| Id(random.random())));
    let mut table = Table::new(&std::env::temp_dir(), long_run);
    let mut lists = Lists { quorum: 3, ..Lists::default() };
    // What each member's present list has, and each id's verdict before its last get.
    let (mut listed, mut bases) = ([(); 4].map(|()| BTreeMap::<Id, u8>::new()), BTreeMap::new());
    let (mut known, mut spared) = (BTreeSet::new(), 0);
    for round in 0..30 {
        let mut roll = Roll::new(200, std::env::temp_dir());
        let mut list = |lists: &Lists, member: usize, id: Id, record: u8| {
            known.insert(id);
            let fingerprint = Fingerprint([record; _]);
            roll.add([(id, Mentions::one(1 << member, fingerprint, lists.age))]).unwrap();
        };
        for (member, own) in listed.iter_mut().enumerate() {
            if round == 0 || random.random_ratio(1, 30) {
                lists.age += 1;
                lists.begin(1 << member, lists.age);
                own.retain(|_, _| random.random_ratio(99, 100));
                own.iter().for_each(|(&id, &record)| list(&lists, member, id, record));
            }
        }
        for _ in 0..if round == 0 { 3000 } else { random.random_range(0..60) } {
            let (id, record) = (ids[random.random_range(0..ids.len())], random.random_range(0..4));
            for (member, own) in listed.iter_mut().enumerate() {
                if random.random_ratio(9, 10) {
                    own.insert(id, record);
                    list(&lists, member, id, record);
                }
            }
        }
        lists.finished = 0b1111 & !(1 << random.random_range(0..8));

        let all = AllLists::from_iter([(map.layout.slots[0], lists.clone())]);
        let mut review =
            table.review(&map, &all, (vec![Box::new(roll.finish().unwrap())], Vec::new())).unwrap();
        let (mut got, mut wanted) = (table.writer(&map).unwrap(), BTreeSet::new());
        while let Some((id, row)) = review.next().unwrap() {
            got.push(id, &row).unwrap();
            wanted.insert(id);
        }
        table.add([review.confirmed, got]).unwrap();
        table.compact(&map, 3).unwrap();
        // Beyond the tolerated ones, each run has over half the rows of all newer ones, or twice if it is short.
        let mut newer = 0;
        for (place, run) in table.runs.iter().rev().enumerate() {
            let least = if run.length > long_run { newer / 2 } else { newer * 2 };
            assert!(place < 3 || run.length > least, "seed {seed}, round {round}");
            newer += run.length;
        }

        for &id in &known {
            let finished = (0..4).filter(|member| lists.finished >> member & 1 == 1);
            let shown = Vec::from_iter(finished.map(|member| listed[member].get(&id).copied()));
            let is_agreed = |one: &Option<u8>| shown.iter().filter(|it| *it == one).count() >= 3;
            let verdict = shown.iter().copied().find(is_agreed);
            let is_confirmed =
                verdict.is_some() && verdict == *bases.entry(id).or_insert(Some(None));
            assert!(is_confirmed || wanted.contains(&id), "seed {seed}, round {round}");
            assert!(long_run < u64::MAX || is_confirmed != wanted.contains(&id), "seed {seed}");
            spared += usize::from(!wanted.contains(&id));
            bases.insert(id, verdict);
        }
    }
    let rows = table.into_rows().unwrap().map(|row| row.unwrap().0);
    assert!(rows.eq(known));
    spared
}

#[test]
fn a_round_gets_each_id_that_its_lists_do_not_confirm() {
    for seed in 0..4 {
        let (exact, hasty) = (play(seed, u64::MAX), play(seed, 100));
        assert!(hasty < exact && hasty > exact / 10 * 9, "{hasty} of {exact}");
    }
}
