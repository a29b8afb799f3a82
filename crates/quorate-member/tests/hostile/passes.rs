//! What a pass must not miss, and the means by which tests take part in one.

use quorate_member::Event;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::pass::{self, Body, Page};
use quorate_protocol::map::SlotSet;
use quorate_protocol::storage::Space;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Refusal, Reply, Request};

use crate::eras::{self, second_era};
use crate::group::{Caller, Group, LONG_AGO, NEVER, id, key};
use crate::wired::Wired;
use crate::writes::{self, Item, Writer};

pub fn put(key: usize, counter: u64) -> Item {
    writes::item(id(key), writes::ballot(counter), "value")
}

/// Returns whether the member voted for it.
pub fn write(group: &mut Group, writer: &Writer, member: usize, item: Item) -> bool {
    let caller = writer.call_in(group, member, item.1.header.ballot.era.0);
    group.send(caller, writer.write(item));
    group.run(10 * MILLISECOND);
    let has_voted = group.replies(caller).iter().any(writes::is_vote);
    group.hang_up(caller);
    has_voted
}

/// The counter of a member's top, or of the write which that repeats.
pub fn held(group: &Group, member: usize, key: usize) -> Option<u64> {
    group.disks[member].top(&group.writer(1).key_of(key)).map(|top| top.header().origin().counter)
}

pub fn body(reply: &mut Reply) -> Option<&mut Body> {
    if let Reply::Pass { message, .. } = reply { Some(&mut message.body) } else { None }
}

pub fn page(reply: &mut Reply) -> Option<&mut Page> {
    if let Body::Page(page) = body(reply)? { Some(page) } else { None }
}

/// Whether it answers a fetch.
pub fn has_writes(reply: &mut Reply) -> bool {
    matches!(body(reply), Some(Body::Writes(_)))
}

pub fn request(message: pass::Request) -> Request {
    Request::Pass { request: 1, slot: 0, message: Box::new(message) }
}

/// Takes the place of `follower` in its pass over `member`.
pub fn follow(group: &mut Group, follower: usize, member: usize) -> Caller {
    group.tell(follower, Event::PeerDisconnected(group.node(member)));
    group.run(10 * MILLISECOND);
    let caller = group.call(member, group.key(follower).public(), None);
    group.send(caller, request(pass::Request::Open(SlotSet::from_fn(|_| true))));
    assert!(group.replies(caller).iter_mut().any(|reply| page(reply).is_some()));
    caller
}

pub fn without_repair() -> (Group, Writer) {
    let mut group = Group::new();
    group.set_script(|_, _, _| NEVER);
    let writer = group.writer(1);
    (group, writer)
}

/// Member 0 has replaced key 0 by a write that is never chosen, and so lists it last. Members 1 and 2 hide it.
#[test]
fn a_follower_in_mid_pass_gets_a_write_that_a_rollback_moves_back() {
    let mut group = Group::with(|it| (it.passes.page, it.passes.acceptor.batch_bytes) = (1, 0));
    let writer = group.writer(1);
    for member in 0..3 {
        (0..40).for_each(|key| assert!(write(&mut group, &writer, member, put(key, 1))));
    }
    let copy = group.disks[0].copy();
    group.set_script(|_, _, _| NEVER);
    assert!(write(&mut group, &writer, 0, put(0, 2)));

    let script = |mut pages: usize| {
        move |from, to, reply: &mut Reply| match (from, to, page(reply)) {
            (0, 3, Some(page)) if !page.entries.is_empty() || page.ends_listing => {
                pages = pages.saturating_sub(1);
                if pages == 0 { NEVER } else { MILLISECOND }
            }
            (_, 3, Some(page)) => {
                page.entries.iter_mut().for_each(|it| it.tops.retain(|top| top.0 != id(0)));
                MILLISECOND
            }
            _ => MILLISECOND,
        }
    };
    group.set_script(script(3));
    group.wipe(3);
    group.run(5 * SECOND);
    assert_eq!([0, 1].map(|key| held(&group, 3, key)), [None, Some(1)]);
    assert!(!group.is_voting(3));

    group.disks[0] = copy;
    group.reboot(0);
    group.set_script(script(usize::MAX));
    group.run(5 * SECOND);
    assert_eq!([0, 39].map(|key| held(&group, 3, key)), [Some(1); 2]);
}

#[test]
fn no_promise_is_given_while_its_writers_credential_cannot_be_saved() {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.is_full = true;
    let (caller, prepare) =
        (writer.call(&mut group, 0), writes::prepare(id(0), writes::ballot(1), 0));
    for _ in 0..2 {
        group.send(caller, prepare.clone());
        assert_eq!(group.answers(caller), writes::refusal(&prepare, Refusal::DiskFull).as_slice());
    }
}

/// Member 0 alone has a write of key 0 with counter 9, and loses its writer's credential. It then
/// merges as a lost disk.
fn orphan(group: &mut Group) {
    let stranger = group.writer(1).sibling(key(50));
    assert!(write(group, &stranger, 0, put(0, 9)));
    group.disks[0].lose(&Fact::Writer(stranger.credential.into()));
    group.reboot_damaged(0);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(5 * SECOND);
    assert!(group.is_voting(0));
}

/// If the orphan has replaced one of three accepts, a writer must decide the saved write before it spreads further.
#[test]
fn a_saved_write_replaces_an_orphan_for_good() {
    for (voters, has_lost_an_accept) in [(0..3, true), (1..4, false)] {
        let (mut group, writer) = without_repair();
        voters.for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
        orphan(&mut group);
        assert_eq!(held(&group, 0, 0), Some(1));
        if has_lost_an_accept {
            let mut wired = Wired::join(group, &writer, 0);
            wired.run(2 * LONG_AGO);
            group = wired.group;
        }
        assert!((0..4).all(|member| held(&group, member, 0) == Some(1)));
        group.set_script(|_, _, _| NEVER);
        group.reboot(0);
        group.run(2 * SECOND);
        assert_eq!(held(&group, 0, 0), Some(1));
    }
}

/// Its holder would agree with no lower write, so the key would need all three others.
#[test]
fn a_merge_gives_up_its_own_orphan_so_that_another_member_may_die() {
    let (mut group, writer) = without_repair();
    (0..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    orphan(&mut group);
    assert_eq!(held(&group, 0, 0), Some(1));
}

/// A lower write gets a vote only if it is stored, and only if no quorum can have promised the orphan's ballot.
#[test]
fn no_vote_rests_on_an_orphan() {
    for (with_ceiling, votes) in [(1..3, false), (1..1, true)] {
        let (mut group, writer) = without_repair();
        with_ceiling.for_each(|member| assert!(write(&mut group, &writer, member, put(1, 9))));
        orphan(&mut group);
        assert_eq!(write(&mut group, &writer, 0, put(0, 1)), votes);
        assert_eq!(held(&group, 0, 0), votes.then_some(1));
        let counter = group.now;
        assert!(write(&mut group, &writer, 0, put(0, counter)));
        assert_eq!(held(&group, 0, 0), Some(counter));
    }
}

#[test]
fn a_merge_that_had_no_room_for_a_charter_takes_the_writes_that_it_admits() {
    let (mut group, writer) = without_repair();
    let charter = second_era(&group, 0, &[writer.key.public()]);
    eras::tell(&mut group, 0..3, &charter);
    // With a liar among the three, two accepts may be all that shows of a chosen write.
    let item = writes::item(id(0), Ballot::at(Era(2), 1), "value");
    (0..2).for_each(|member| assert!(write(&mut group, &writer, member, item.clone())));
    (0..2).for_each(|member| group.restart(member));
    let full = Space {
        is_full: true,
        free_bytes: 0,
        garbage_bytes: 0,
        reserve_size: 1 << 30,
        reserve_left: 1 << 20,
    };
    group.disks[3].set_space(full);
    group.set_script(|_, _, _| MILLISECOND);
    group.reboot(3);
    group.run(2 * SECOND);
    assert!(!group.is_voting(3));
    group.disks[3].set_space(Space::UNLIMITED);
    group.run_until(5 * SECOND, |group| group.is_voting(3));
    assert_eq!(held(&group, 3, 0), Some(1));
}

/// Member 3 misses a write that member 1 knows to be final. Then member 1 restarts, and member 0 loses its disk.
///
/// If the write is the namespace's first, its receipts come too early for member 2.
fn restart_and_wipe_the_holders(is_first: bool) -> (Group, Writer) {
    let mut group = Group::new();
    let writer = group.writer(1);
    group.set_script(|from, to, _| if from == 3 || to == 3 { NEVER } else { MILLISECOND });
    for key in [1, 0].into_iter().skip(is_first.into()) {
        (0..3).for_each(|member| assert!(write(&mut group, &writer, member, put(key, 1))));
    }
    group.run(SECOND / 2);
    let caller = writer.connect(&mut group, 1);
    group.send(caller, writes::read(1, id(0)));
    assert_eq!(writes::shown(&group.answers(caller)[0]).unwrap().state, State::Final);
    group.hang_up(caller);
    group.restart(1);
    group.wipe(0);
    group.restart(3);
    group.set_script(|_, _, _| MILLISECOND);
    (group, writer)
}

#[test]
fn a_saved_write_spreads_after_a_restart_and_a_lost_disk_if_a_writer_is_connected() {
    let (first, writer) = restart_and_wipe_the_holders(true);
    for group in [first, lose_a_voter_at_once()] {
        let mut wired = Wired::connect(group, &writer, 0);
        wired.run(60 * SECOND);
        assert!((0..4).all(|member| held(&wired.group, member, 0) == Some(1)));
    }
}

#[test]
fn a_saved_write_needs_no_writer_to_spread_after_a_restart_and_a_lost_disk() {
    for is_first in [false, true] {
        let (mut group, _) = restart_and_wipe_the_holders(is_first);
        group.run(60 * SECOND);
        assert_eq!(held(&group, 3, 0), Some(1), "repair waits for a writer");
    }
}

/// Member 3 misses a write, and its voters have had no time to tell each other.
fn just_saved() -> Group {
    let (mut group, writer) = without_repair();
    (0..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    group
}

fn is_final_everywhere(group: &mut Group) -> bool {
    group.set_script(|_, _, _| MILLISECOND);
    group.run(60 * SECOND);
    (0..4).all(|member| {
        let caller = group.writer(1).connect(group, member);
        group.send(caller, writes::read(1, id(0)));
        let state = writes::shown(&group.answers(caller)[0]).map(|it| it.state);
        (held(group, member, 0), state) == (Some(1), Some(State::Final))
    })
}

#[test]
fn a_write_that_was_just_saved_becomes_final_whichever_members_lose_power() {
    for rebooted in 0..16 {
        let mut group = just_saved();
        for member in 0..4 {
            match rebooted >> member & 1 {
                1 => group.reboot(member),
                _ => group.restart(member),
            }
        }
        assert!(is_final_everywhere(&mut group), "{rebooted:04b}");
    }
}

fn lose_a_voter_at_once() -> Group {
    let mut group = just_saved();
    (1..4).for_each(|member| group.restart(member));
    group.wipe(0);
    group.set_script(|_, _, _| MILLISECOND);
    group
}

/// What is left looks just like a write that two members accepted before its client died.
#[test]
#[should_panic(expected = "repair waits for a writer")]
fn known_issue_a_saved_write_needs_a_writer_if_a_voter_is_lost_before_its_vote_is_known() {
    let mut group = lose_a_voter_at_once();
    group.run(60 * SECOND);
    assert_eq!(held(&group, 3, 0), Some(1), "repair waits for a writer");
}

/// A replica whose horizon keeps moving has a ledger in every commit.
#[test]
fn a_ledger_on_its_way_to_the_disk_takes_no_room_from_a_write() {
    let mut group = Group::with(|tuning| tuning.max_staged_bytes = 64);
    let writer = group.writer(1);
    let caller = writer.connect(&mut group, 0);
    group.send(caller, writer.ceiling(1, 100));
    group.send(caller, writer.write(put(0, 1)));
    group.run(SECOND);
    group.answers(caller);
    group.commit_time = 100 * MILLISECOND;
    group.send(caller, writer.ceiling(1, u64::MAX));
    group.run(10 * MILLISECOND);
    group.send(caller, writer.write(put(1, 1)));
    group.run(SECOND);
    assert_eq!(held(&group, 0, 1), Some(1));
}
