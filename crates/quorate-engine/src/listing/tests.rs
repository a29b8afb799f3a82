use super::*;
use quorate_protocol::credential::{Admission, Grant, Role};
use quorate_protocol::crypto::{Cluster, SecretKey, Signed};
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::Node;
use quorate_protocol::placement::first_map;
use quorate_protocol::record::Namespace;
use quorate_protocol::time::SECOND;

const SLACK: u64 = 1000;

/// A pass over a group of four, whose members the test plays.
struct Stage {
    listing: Listing,
    map: Map,
    now: Micros,
    asked: BTreeMap<NodeId, (RequestId, bool)>,
    roll: BTreeMap<Id, Witnesses>,
    result: Option<Ending>,
}

fn key(index: usize) -> SecretKey {
    SecretKey::from_seed([index as u8; 32])
}

const NEXT: Cursor = Cursor { issuer: 1, position: 1 };

fn listed(request: RequestId, ids: Vec<Id>, more: bool) -> Reply {
    Reply::Listed { request, ids, fingerprints: Vec::new(), next: NEXT, more }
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
        let (namespace, owner) = (Namespace([1; 8]), key(9).public());
        let admission = Admission { namespace, owner, secrets_check: map.digest() };
        let grant = Grant { namespace, holder: owner, role: Role::Reader, expires: None };
        let credential = Credential {
            admission: Signed::new(&cluster, &key(9), admission),
            grant: Signed::new(&cluster, &key(9), grant),
        };
        let (wanted, timeout) = (SlotSet::from_fn(|_| true), SECOND);
        let pass = Pass { credential, first: 0, wanted, slack: SLACK, timeout };
        let (listing, (asked, roll)) = (Listing::new(0, map.clone(), pass), Default::default());
        let mut stage = Self { listing, map, now: 0, asked, roll, result: None };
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
            is_restored: false,
            epoch: 1,
            map: self.map.digest(),
            condition: Condition::Voting,
            adopting: false,
            behind: false,
            leftovers: None,
            is_overridden: false,
            grace: 0,
            incarnations: vec![self.incarnation(member, 1)],
        };
        alter(&mut standing);
        self.reply(member, Reply::Standing(standing.into()));
    }

    fn page(&mut self, member: usize, ids: impl IntoIterator<Item = Id>, more: bool) {
        let request = self.asked[&self.node(member)].0;
        self.reply(member, listed(request, ids.into_iter().collect(), more));
    }

    fn reply(&mut self, member: usize, reply: Reply) {
        let page = self.listing.handle(self.now, Event::Reply(self.node(member), reply));
        let (witness, ids) = page.unwrap_or_default();
        ids.into_iter().for_each(|id| *self.roll.entry(id).or_default() |= witness);
        self.wait(0);
    }

    fn wait(&mut self, time: Micros) {
        assert!(self.result.is_none(), "the pass ended too soon");
        self.now += time;
        let mut requests = Vec::new();
        self.result = self.listing.poll(self.now, &mut requests);
        for (node, request) in requests {
            let Request::List { request, cursor, .. } = request else { panic!("{request:?}") };
            self.asked.insert(node, (request, cursor != NEXT));
        }
    }

    fn is_asked(&self, member: usize) -> bool {
        matches!(self.listing.members[&self.node(member)].state, State::Asked(_))
    }

    fn listed(self) -> Vec<Id> {
        let Some(Ending::Listed(census)) = self.result else { panic!("{:?}", self.result) };
        self.roll.into_iter().filter(|(_, by)| census.includes(*by)).map(|(id, _)| id).collect()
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
    assert_eq!(stage.listed(), [id(3, 0), id(7, 0)]);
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
    assert_eq!(stage.listed(), [id(1, 0)]);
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
        stage.reply(0, listed(request, Vec::new(), false));
        stage.page(1, [], false);
        stage.page(2, [], false);
        stage.page(3, [id(1, 0)], false);
        assert_eq!(stage.listed(), [id(1, 0)]);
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
        assert_eq!(stage.listed().len(), if others_finish { 1 } else { 3001 });
    }
}

#[test]
fn an_id_is_left_out_only_if_a_quorum_of_finished_lists_lacks_it() {
    let mut stage = Stage::new();
    stage.wait(SECOND / 2);
    stage.page(0, [id(1, 0), id(2, 0)], false);
    stage.page(1, [id(2, 0), id(3, 0)], false);
    stage.page(2, [id(3, 0)], false);
    stage.page(3, [id(4, 0)], false);
    assert_eq!(stage.listed(), [id(2, 0), id(3, 0)]);
}

#[test]
fn an_endless_list_is_held_near_the_honest_ones_even_if_it_starts_again() {
    let mut stage = Stage::new();
    for slot in 0..40 {
        for flood in 0..10 {
            if stage.is_asked(0) {
                stage.page(0, (0..100).map(|serial| id(100 + slot, 100 * flood + serial)), true);
            }
        }
        let reborn = stage.incarnation(0, 2 + u32::from(slot) / 8);
        stage.stand(0, |standing| standing.incarnations = vec![reborn]);
        stage.wait(SECOND / 2);
        (1..4).for_each(|member| stage.page(member, (0..100).map(|n| id(slot, n)), slot < 39));
    }
    assert!(stage.roll.len() as u64 <= 4000 + (4500 + SLACK + 100), "{}", stage.roll.len());
    stage.wait(5 * SECOND);
    assert_eq!(stage.listed().len(), 4000);
}

/// Members 1 and 2 hold nothing, 3 is silent, and 0 lists so many pages as fast as it may.
fn needing_a_long_list(pages: u16) -> Stage {
    let (mut stage, mut sent) = (Stage::new(), 0);
    stage.page(1, [], false);
    stage.page(2, [], false);
    while stage.result.is_none() {
        if stage.is_asked(0) {
            sent += 1;
            stage.page(0, (0..100).map(|serial| id(sent, serial)), sent < pages);
        } else {
            stage.wait(10 * MILLISECOND);
        }
    }
    stage
}

#[test]
fn a_list_that_the_quorum_needs_may_be_far_longer_than_the_others_but_not_endless() {
    assert_eq!(needing_a_long_list(80).listed().len(), 8000);
    let stage = needing_a_long_list(u16::MAX);
    assert!(matches!(stage.result, Some(Ending::Failed(_))));
    assert!(stage.roll.len() as u64 <= (PATIENCE + 1) * SLACK + 100);
}

#[test]
fn a_pass_goes_on_for_as_long_as_honest_lists_grow() {
    let mut stage = Stage::new();
    stage.page(2, [], false);
    // Member 0 is held for most of the time, so that only member 1 is sending.
    for slot in 0..200 {
        if stage.is_asked(0) {
            stage.page(0, (0..2000).map(|serial| id(slot, serial)), true);
        }
        stage.wait(SECOND / 2);
        stage.page(1, [id(slot, 0)], slot < 199);
    }
    stage.page(3, [], false);
    assert_eq!(stage.listed().len(), 200);
}

#[test]
fn a_session_that_replaces_another_between_polls_gets_one_hello() {
    let (mut stage, mut requests) = (Stage::new(), Vec::new());
    let node = stage.node(0);
    let closed = Event::Disconnected(node, "closed".into());
    for event in [Event::Connected(node), closed, Event::Connected(node)] {
        assert!(stage.listing.handle(0, event).is_none());
    }
    assert!(stage.listing.poll(0, &mut requests).is_none());
    assert!(matches!(requests[..], [(to, Request::Hello { .. })] if to == node), "{requests:?}");
}

#[test]
fn the_last_of_a_burst_of_standings_is_taken_in_later() {
    let mut stage = Stage::new();
    for number in 2..=1000 {
        let reborn = stage.incarnation(0, number);
        stage.stand(0, |standing| standing.incarnations = vec![reborn]);
    }
    assert!(stage.listing.incarnations.number(stage.node(0)) < 100 && !stage.is_asked(0));
    stage.wait(SECOND / 10);
    assert!(stage.listing.incarnations.number(stage.node(0)) == 1000 && stage.is_asked(0));
}

#[test]
fn a_member_that_forged_a_map_has_no_other_checked_for_a_while() {
    let mut stage = Stage::new();
    let signed = |signer| Signed::new(&stage.map.cluster, &key(signer), stage.map.draft_next());
    let [forged, genuine] = [0, 9].map(|signer| Reply::Map(signed(signer).into()));
    stage.reply(0, forged);
    stage.reply(0, genuine.clone());
    stage.reply(1, genuine);
    assert!(matches!(stage.result, Some(Ending::Moved(_))));
}

#[test]
fn a_list_that_goes_on_ends_only_in_answer_to_a_later_request() {
    let mut stage = Stage::new();
    stage.page(0, [], false);
    assert!(stage.is_asked(1) && stage.listing.finished() != 0);
    stage.listing.go_on(stage.now);
    stage.page(1, [], false);
    assert_eq!(stage.listing.finished(), 0);
    (0..2).for_each(|member| stage.page(member, [], false));
    assert_eq!(stage.listing.finished().count_ones(), 2);
}

#[test]
fn a_member_that_restarts_in_a_later_round_may_list_everything_again() {
    let mut stage = Stage::new();
    let all = || (0..3 * SLACK as u16).map(|serial| id(0, serial));
    (0..2).for_each(|member| stage.page(member, all(), false));
    stage.listing.go_on(stage.now);
    stage.stand(0, |standing| standing.condition = Condition::Lost);
    stage.stand(0, |_| {});
    stage.page(0, all(), true);
    assert!(stage.is_asked(0));
}

#[test]
fn a_liar_that_never_ends_its_page_does_not_keep_a_pass_from_failing() {
    let mut stage = Stage::new();
    (0..2).for_each(|member| stage.page(member, [], false));
    while stage.result.is_none() {
        assert!(stage.now < 10 * SECOND);
        stage.listing.receiving(stage.now, stage.node(2));
        stage.wait(SECOND / 2);
    }
    assert!(matches!(stage.result, Some(Ending::Failed(_))));
}

#[test]
fn a_listing_waits_for_pages_that_are_arriving() {
    let mut stage = Stage::new();
    for _ in 0..100 {
        (0..4).for_each(|member| stage.listing.receiving(stage.now, stage.node(member)));
        stage.wait(SECOND / 2);
    }
    (0..4).for_each(|member| stage.page(member, [id(1, 0)], false));
    assert_eq!(stage.listed(), [id(1, 0)]);
}

#[test]
fn a_list_of_fingerprints_begins_again_once_a_delete_may_have_been_dropped_unlisted() {
    use quorate_protocol::formats::ballot::{Ballot, Era};
    use quorate_protocol::formats::bounds::Horizon;

    let show = |stage: &mut Stage, watermark, horizon, clock| {
        let [watermark, ballot] = [watermark, horizon].map(|it| Ballot::at(Era::FIRST, it));
        let bounds = Bounds {
            watermark,
            horizon: Horizon { ballot, clock },
            ripe: ballot,
            ..Bounds::default()
        };
        stage.reply(0, Reply::Bounds([(SlotSet::from_fn(|_| true), bounds)].into()));
    };
    for (horizon, clock, begins_again) in [(10, 1, false), (11, 0, false), (11, 1, true)] {
        let mut stage = Stage::new();
        stage.listing.with_fingerprints = true;
        show(&mut stage, 10, 5, clock);
        stage.page(0, [id(1, 0)], true);
        show(&mut stage, 20, horizon, clock);
        stage.page(0, [], true);
        assert_eq!(stage.asked[&stage.node(0)].1, begins_again, "{horizon} at {clock}");
    }
}

#[test]
fn a_page_of_the_last_slots_is_no_list_of_the_next() {
    let mut stage = Stage::new();
    stage.listing.turn_to(0, SlotSet::from_fn(|slot| slot == 8));
    // All four answer for the earlier slots, and one of them is then silent.
    (0..4).for_each(|member| stage.page(member, [], false));
    stage.page(0, [], false);
    stage.page(1, [], false);
    stage.page(2, [id(7, 0), id(8, 0)], false);
    assert_eq!(stage.listed(), [id(8, 0)]);
}

#[test]
fn a_write_is_confirmed_only_by_a_quorum_of_finished_lists() {
    let census = Census { slots: SlotSet::from_fn(|_| true), finished: vec![1, 2, 4], quorum: 3 };
    // A liar and a laggard can both show a write that has been replaced.
    assert_eq!([0b0111, 0b0011, 0b1011].map(|it| census.confirms(it)), [true, false, false]);
}
