use proptest::prelude::*;

use super::*;
use crate::crypto::{PublicKey, SecretKey};
use crate::incarnation::Condition;
use crate::status::Status;

fn server(number: u32, provider: u32) -> Node {
    let mut key = [0; 32];
    key[..4].copy_from_slice(&number.to_le_bytes());
    Node {
        name: format!("s{number}"),
        provider: format!("p{provider}"),
        address: format!("host{number}:1"),
        key: PublicKey(key),
    }
}

fn fleet(count: u32) -> Vec<Node> {
    (0..count).map(|number| server(number, number % 4)).collect()
}

fn sign(body: MapBody) -> Map {
    Map::sign(body, &SecretKey::from_seed([7; 32])).unwrap()
}

fn start(faults: u8, servers: &[Node]) -> Map {
    let cluster = Cluster { operator: SecretKey::from_seed([7; 32]).public(), nonce: 1 };
    sign(first_map(cluster, faults, servers).unwrap())
}

fn revised(map: &Map, servers: &[Node]) -> Map {
    map.advance(sign(revise(map, servers).unwrap().unwrap()).signed().clone()).unwrap()
}

fn step(map: &Map) -> Map {
    sign(proceed(map).unwrap())
}

fn shares(map: &Map, group: GroupId) -> Vec<usize> {
    let mut shares = BTreeMap::new();
    for id in target(map).members(group) {
        *shares.entry(&map.nodes[id].provider).or_insert(0) += 1;
    }
    let mut shares: Vec<usize> = shares.into_values().collect();
    shares.sort_unstable();
    shares
}

fn moved(map: &Map) -> usize {
    map.layout.slots.iter().zip(&target(map).slots).filter(|(old, new)| old != new).count()
}

fn without_group(map: &Map, group: GroupId) -> Vec<Node> {
    let stays = |node: &Node| target(map).group_with(map.node_with_key(&node.key).unwrap());
    servers(map).into_iter().filter(|node| stays(node) != Some(group)).collect()
}

fn all_ready(map: &Map) -> Reports {
    map.nodes.keys().map(|&id| (id, Status::idle(map))).collect()
}

fn blockers(map: &Map, reports: &Reports) -> Vec<(u32, Why)> {
    progress(map, reports).blockers.iter().map(|holdup| (holdup.node.0, holdup.why)).collect()
}

#[test]
fn forty_servers_at_four_providers_are_spread_3_3_2_2() {
    let map = start(3, &fleet(40));
    assert_eq!(map.layout.groups.len(), 4);
    for group in 0..4 {
        assert_eq!(shares(&map, group), [2, 2, 3, 3]);
        assert_eq!(map.layout.slots_of(map.layout.members(group)[0]).count(), SLOTS / 4);
    }
    assert_eq!(revise(&map, &fleet(40)), Ok(None));
}

#[test]
fn replacements_keep_the_spread_and_move_no_slot() {
    let map = start(1, &fleet(16));
    let mut list = fleet(16);
    for (new, old) in [(100, 0), (101, 7), (102, 9), (103, 14), (104, 5)] {
        list[old] = server(new, old as u32 % 4);
    }
    let copying = revised(&map, &list);
    assert_eq!((moved(&copying), copying.nodes.len()), (0, 21));
    (0..4).for_each(|group| assert_eq!(shares(&copying, group), [1, 1, 1, 1]));
    assert_eq!(revise(&copying, &list), Ok(None));

    let switching = step(&copying);
    assert_eq!(switching.phase, Phase::Switching { previous: map.layout.clone(), since: 3 });
    assert_eq!(revise(&switching, &list), Ok(None));
    let settled = step(&switching);
    assert_eq!((settled.nodes.len(), proceed(&settled)), (16, None));
}

#[test]
fn a_new_address_takes_one_map() {
    let (map, mut list) = (start(1, &fleet(4)), fleet(4));
    list[2].address = "elsewhere:9".into();
    let next = revised(&map, &list);
    assert_eq!((&next.phase, &next.layout), (&Phase::Settled, &map.layout));
    assert_eq!(next.nodes[&NodeId(2)].address, "elsewhere:9");
}

#[test]
fn bad_lists_are_refused() {
    let map = start(1, &fleet(8));
    let refusal = |list: &[Node]| revise(&map, list).unwrap_err();
    assert_eq!(refusal(&fleet(7)), PlacementError::Count { listed: 7, size: 4 });
    assert_eq!(refusal(&[]), PlacementError::Count { listed: 0, size: 4 });
    assert!(matches!(refusal(&fleet(8)[2..6]), PlacementError::BrokenGroup { .. }));
    let mut list = fleet(8);
    list[1].key = list[0].key;
    assert!(matches!(refusal(&list), PlacementError::Duplicate { field: "key", .. }));
    list[1].key = server(99, 0).key;
    assert_eq!(refusal(&list), PlacementError::NameTaken("s1".into()));
}

#[test]
fn a_newcomer_can_be_swapped_and_a_copy_abandoned() {
    let (map, mut list) = (start(1, &fleet(8)), fleet(8));
    list[0] = server(100, 0);
    let copying = revised(&map, &list);
    assert_eq!(revise(&copying, &fleet(8)).unwrap(), abandon(&copying));
    assert_eq!(sign(abandon(&copying).unwrap()).nodes, map.nodes);

    list[0] = server(101, 0);
    let switching = step(&revised(&copying, &list));
    assert_eq!((abandon(&switching), switching.node_with_key(&server(100, 0).key)), (None, None));
    list[0] = server(102, 0);
    let swapped = revised(&switching, &list);
    assert_eq!(swapped.phase, switching.phase);
    assert_eq!(gainers(&swapped), BTreeMap::from([(0, vec![NodeId(10)])]));

    let refused = |edit: &dyn Fn(&mut Vec<Node>)| {
        let mut list = list.clone();
        edit(&mut list);
        assert_eq!(revise(&swapped, &list), Err(PlacementError::Switching));
    };
    refused(&|list| list[0] = server(0, 0));
    refused(&|list| list[4] = server(103, 0));
    refused(&|list| list[..2].clone_from_slice(&[server(103, 0), server(104, 1)]));
    refused(&|list| list.extend((200..204).map(|number| server(number, 0))));
}

#[test]
fn liars_cannot_block_the_switch_but_every_gainer_must_merge() {
    let copying = revised(&start(3, &fleet(10)), &fleet(20));
    let mut reports = all_ready(&copying);
    reports.retain(|id, _| id.0 >= 12);
    reports.get_mut(&NodeId(12)).unwrap().copied = false;
    let verdict = progress(&copying, &reports);
    assert_eq!((verdict.may_go_on(), verdict.stragglers.len()), (true, 3));
    reports.get_mut(&NodeId(13)).unwrap().standing.condition = Condition::Unproven;
    assert_eq!(blockers(&copying, &reports).len(), 4);

    let switching = step(&copying);
    assert_eq!(blockers(&switching, &all_ready(&copying)).len(), 20);
    let mut reports = all_ready(&switching);
    reports.retain(|id, _| id.0 >= 3);
    assert_eq!(blockers(&switching, &reports), []);
    reports.remove(&NodeId(10));
    reports.get_mut(&NodeId(11)).unwrap().standing.adopting = true;
    reports.get_mut(&NodeId(12)).unwrap().standing.condition = Condition::Unproven;
    let expected = [(10, Why::Silent), (11, Why::Merging), (12, Why::Merging)];
    assert_eq!(blockers(&switching, &reports), expected);

    let mut reports = all_ready(&switching);
    reports.retain(|id, _| id.0 >= 4);
    assert_eq!(blockers(&switching, &reports).len(), 4, "the giving group has no quorum");
}

#[test]
fn a_replacement_waits_for_the_newcomer_alone() {
    let mut list = fleet(4);
    list[0] = server(100, 0);
    let copying = revised(&start(1, &fleet(4)), &list);
    assert_eq!(blockers(&copying, &Reports::new()), [(4, Why::Silent)]);
    let switching = step(&copying);
    let mut reports = all_ready(&switching);
    reports.retain(|id, _| id.0 >= 2);
    assert_eq!(blockers(&switching, &reports), []);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn every_provider_is_dealt_evenly(providers in prop::collection::vec(0..5u32, 28)) {
        let list: Vec<Node> = (0..).zip(providers).map(|(n, p)| server(n, p)).collect();
        let map = start(2, &list);
        for provider in list.iter().map(|node| &node.provider) {
            let shares = map.layout.groups.values().map(|members| {
                members.iter().filter(|id| map.nodes[id].provider == *provider).count()
            });
            prop_assert!(shares.clone().max().unwrap() - shares.min().unwrap() <= 1);
        }
    }

    #[test]
    fn growing_and_draining_move_only_what_they_must(steps in prop::collection::vec(0..9u16, 12)) {
        let mut map = start(1, &fleet(4));
        for choice in steps {
            let before = map.layout.groups.len();
            let drained = map.layout.groups.keys().nth(choice.into()).filter(|_| before > 1);
            let fresh = (0..4).map(|place| server(map.next_node + place, place));
            let list = match drained {
                Some(&group) => without_group(&map, group),
                None => servers(&map).into_iter().chain(fresh).collect(),
            };
            let copying = revised(&map, &list);
            let after = target(&copying).groups.len();
            let share = |groups| SLOTS / groups..=SLOTS.div_ceil(groups);
            prop_assert!(share(before.max(after)).contains(&moved(&copying)));
            let switching = step(&copying);
            prop_assert_eq!(revise(&switching, &list), Ok(None));
            map = step(&switching);
            for members in map.layout.groups.values() {
                prop_assert!(share(after).contains(&map.layout.slots_of(members[0]).count()));
            }
        }
    }
}

#[test]
fn no_copy_is_skipped_into_a_group_that_has_run_out_of_room() {
    let copying = revised(&start(1, &fleet(4)), &fleet(8));
    let mut reports = all_ready(&copying);
    for (node, may_go_on) in [(4, true), (5, false)] {
        let report = reports.get_mut(&NodeId(node)).unwrap();
        (report.copied, report.lacks_room) = (false, true);
        assert_eq!(progress_without_copy(&copying, &reports).may_go_on(), may_go_on);
    }
    assert_eq!(blockers(&copying, &reports), [(4, Why::NoRoom), (5, Why::NoRoom)]);
}
