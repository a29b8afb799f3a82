use super::*;
use crate::crypto::{Cluster, SecretKey, Signed};
use crate::incarnation::Incarnation;
use crate::map::Node;
use crate::placement::first_map;
use crate::time::SECOND;

const MAX_IDS: usize = 4000;

/// A pass over a group of four, whose members the test plays.
struct Stage {
    listing: Listing,
    map: Map,
    now: Micros,
    asked: BTreeMap<NodeId, (RequestId, bool)>,
    result: Option<Result<Listed, ListError>>,
}

fn key(index: usize) -> SecretKey {
    SecretKey::from_seed([index as u8; 32])
}

fn id(slot: u16, serial: u16) -> Id {
    Id((u128::from(slot) << 116 | u128::from(serial)).to_be_bytes())
}

impl Stage {
    fn new() -> Self {
        let node = |i: usize| {
            let (name, address) = (format!("s{i}"), format!("s{i}:1"));
            Node { provider: name.clone(), name, address, key: key(i).public() }
        };
        let cluster = Cluster { operator: key(9).public(), nonce: 0 };
        let map =
            Map::sign(first_map(cluster, 1, &[0, 1, 2, 3].map(node)).unwrap(), &key(9)).unwrap();
        let (group, slots) = (map.layout.slots[0], SlotSet::from_fn(|_| true));
        let listing =
            Listing::new(0, map.clone(), Pass { group, slots, max_ids: MAX_IDS, timeout: SECOND });
        let mut stage = Self { listing, map, now: 0, asked: BTreeMap::new(), result: None };
        (0..4).for_each(|member| stage.stand(member, |_| {}));
        stage
    }

    fn node(&self, member: usize) -> NodeId {
        self.map.node_with_key(&key(member).public()).unwrap()
    }

    fn incarnation(&self, member: usize, number: u32) -> Signed<Incarnation> {
        let body = Incarnation { node: self.node(member), number, nonce: 0 };
        Signed::new(&self.map.cluster, &key(member), body)
    }

    fn stand(&mut self, member: usize, alter: impl FnOnce(&mut Standing)) {
        let mut standing = Standing {
            epoch: 1,
            map: self.map.digest(),
            condition: Condition::Voting,
            adopting: false,
            behind: false,
            incarnations: vec![self.incarnation(member, 1)],
        };
        alter(&mut standing);
        self.reply(member, Reply::Standing(standing.into()));
    }

    fn page(&mut self, member: usize, ids: impl IntoIterator<Item = Id>, more: bool) {
        let request = self.asked[&self.node(member)].0;
        self.reply(member, Reply::Listed { request, ids: ids.into_iter().collect(), more });
    }

    fn reply(&mut self, member: usize, reply: Reply) {
        self.listing.handle(self.now, Event::Reply(self.node(member), reply));
        self.wait(0);
    }

    fn wait(&mut self, time: Micros) {
        assert_eq!(self.result, None, "the pass ended too soon");
        self.now += time;
        let mut requests = Vec::new();
        self.result = self.listing.poll(self.now, &mut requests);
        for (node, request) in requests {
            let Request::List { request, restart, .. } = request else { panic!("{request:?}") };
            self.asked.insert(node, (request, restart));
        }
    }

    fn listed(self) -> Listed {
        self.result.unwrap().unwrap()
    }
}

#[test]
fn one_list_among_the_quorum_is_enough_to_show_a_key() {
    let mut stage = Stage::new();
    stage.page(0, [], false);
    stage.page(0, [], false);
    stage.page(1, [], false);
    stage.page(2, [id(7, 0)], true);
    stage.page(2, [id(3, 0), id(7, 0)], false);
    assert_eq!(stage.listed().ids, [id(3, 0), id(7, 0)]);
}

#[test]
fn a_finished_list_stops_counting_once_its_incarnation_is_superseded() {
    let mut stage = Stage::new();
    stage.page(0, [], false);
    let newer = stage.incarnation(0, 2);
    // While the group changes, a standing has more entries than the group has members.
    let others = [2, 3, 3].map(|member| stage.incarnation(member, 1));
    stage.stand(1, |standing| standing.incarnations.extend(others.into_iter().chain([newer])));
    stage.page(1, [], false);
    stage.page(2, [], false);
    stage.page(3, [id(1, 0)], false);
    assert_eq!(stage.listed().ids, [id(1, 0)]);
}

#[test]
fn a_list_does_not_span_a_change_of_incarnation_epoch_or_condition() {
    for change in 0..3 {
        let mut stage = Stage::new();
        stage.page(0, [], true);
        let (node, reborn) = (stage.node(0), stage.incarnation(0, 2));
        let (request, _) = stage.asked[&node];
        stage.stand(0, |standing| match change {
            0 => standing.incarnations = vec![reborn],
            1 => standing.epoch = 2,
            _ => standing.condition = Condition::Unproven,
        });
        stage.reply(0, Reply::Listed { request, ids: Vec::new(), more: false });
        stage.page(1, [], false);
        stage.page(2, [], false);
        stage.page(3, [id(1, 0)], false);
        assert_eq!(stage.listed().ids, [id(1, 0)]);
    }
}

#[test]
fn a_padded_list_is_used_only_if_no_other_finishes() {
    for others_finish in [true, false] {
        let mut stage = Stage::new();
        stage.page(0, (0..3000).map(|serial| id(5, serial)), false);
        stage.page(1, [id(1, 0)], false);
        stage.page(2, [id(1, 0)], false);
        if others_finish {
            stage.page(3, [id(1, 0)], false)
        } else {
            stage.wait(SECOND)
        }
        assert_eq!(stage.listed().ids.len(), if others_finish { 1 } else { 3001 });
    }
}

#[test]
fn lists_over_the_cap_give_up_their_highest_slots() {
    let mut stage = Stage::new();
    for member in 0..3 {
        for slot in (0..100).rev() {
            stage.page(member, (0..300).map(|serial| id(slot, serial)), slot > 0);
            assert!(stage.listing.members.values().all(|m| m.ids.len() <= MAX_IDS * 3 / 2));
        }
    }
    let Listed { slots, ids } = stage.listed();
    assert_eq!((slots, ids.len()), (SlotSet::from_fn(|slot| slot < 13), 13 * 300));
}

#[test]
fn a_slot_over_the_cap_is_an_error_only_if_an_honest_member_says_so() {
    let mut stage = Stage::new();
    (0..2).for_each(|member| stage.page(member, (0..5000).map(|serial| id(0, serial)), false));
    assert_eq!(stage.result, Some(Err(ListError::SlotTooLarge(MAX_IDS))));
}
