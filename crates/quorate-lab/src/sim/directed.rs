//! Schedules written out step by step, for rules that chance is too slow to test.
//!
//! Each leads up to the moment at which a broken rule would do harm, and then ends as a seed does,
//! with the calm and every check. Voters' passes are held up, unless a schedule lets them run.

mod absorption;
mod damage;
mod drops;
mod eras;
#[cfg(test)]
mod gains;
mod joins;
mod offers;
#[cfg(test)]
mod rebuilds;
mod restores;
mod slips;
mod stalls;
mod switches;
mod turns;
mod unknown;

use quorate_protocol::map::NodeId;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use self::Loss::{RolledBack, Wiped};
use self::restores::Witness::{HoldsAnother, HoldsIt};
use self::switches::Hitch;
use super::env::Host;
use super::user::Kind::{Compare, Get, Put, Update};
use super::user::PATIENCE;
use super::world::World;

pub struct Schedule {
    pub name: &'static str,
    pub faults: u8,
    pub play: fn(&mut World),
}

const fn on_four(name: &'static str, play: fn(&mut World)) -> Schedule {
    Schedule { name, faults: 1, play }
}

const fn on_seven(name: &'static str, play: fn(&mut World)) -> Schedule {
    Schedule { name, faults: 2, play }
}

/// How a server forgets. A wiped one merges twice, which can hide a flaw in the first merge. One
/// that is rolled back and rebooted can't tell, and merges once.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Loss {
    Wiped,
    RolledBack,
}

impl Loss {
    /// The disk that `server` will come back with.
    fn prepare(self, world: &World, server: usize) -> Option<usize> {
        (self == RolledBack).then(|| world.snapshot(server))
    }
}

pub const SCHEDULES: &[Schedule] = &[
    on_four("raised-ballot", raised_ballot),
    on_four("pursuit-sees-none", |world| pursuit(world, false)),
    on_four("pursuit-sees-a-rival", |world| pursuit(world, true)),
    on_four("pursuit-after-forgetting", pursuit_after_forgetting),
    on_four("busy-key-under-the-floor", busy_key_under_the_floor),
    on_four("pursuit-on-an-idle-key", turns::pursuit_on_an_idle_key),
    on_four("pursuit-without-a-quorum", turns::pursuit_without_a_quorum),
    on_four("overtaken-pursuit-without-a-quorum", turns::overtaken_pursuit_without_a_quorum),
    on_four("crowd-out-of-order", turns::crowd_out_of_order),
    on_four("duel-on-a-cold-key", turns::duel_on_a_cold_key),
    on_four("false-successor", turns::false_successor),
    on_four("accepted-by-too-few", turns::accepted_by_too_few),
    on_four("accept-dies-with-its-commit", turns::accept_dies_with_its_commit),
    on_four("chosen-and-never-stored", turns::chosen_and_never_stored),
    on_four("full-of-different-proposals", offers::full_of_different_proposals),
    on_four("accepts-past-the-room", offers::accepts_past_the_room),
    on_four("adopters-die", offers::adopters_die),
    on_four("liar-fills-the-reserve", offers::liar_fills_the_reserve),
    on_four("offered-by-all", offers::offered_by_all),
    on_four("liar-offers-first", offers::liar_offers_first),
    on_four("offers-from-before-a-restart", offers::offers_from_before_a_restart),
    on_four("offers-outlive-a-restart", offers::offers_outlive_a_restart),
    on_four("base-that-nobody-holds", offers::base_that_nobody_holds),
    on_four("chosen-long-ago", offers::chosen_long_ago),
    on_four("liar-shows-a-newer-write", offers::liar_shows_a_newer_write),
    on_four("invented-offer", offers::invented_offer),
    on_four("offer-that-has-lost", offers::offer_that_has_lost),
    on_four("offer-that-lost-long-ago", offers::offer_that_lost_long_ago),
    on_four("outbid-while-one-is-down", outbid_while_one_is_down),
    on_four("lone-promise-far-ahead", lone_promise_far_ahead),
    on_four("ballots-run-ahead", eras::ballots_run_ahead),
    on_four("settle", |world| unknown::proposal_outlives_its_client(world, false)),
    on_four("settle-absent", |world| unknown::proposal_outlives_its_client(world, true)),
    on_four("put-after-unknown-put", |world| unknown::write_after_unknown_put(world, Put)),
    on_four("update-after-unknown-put", |world| unknown::write_after_unknown_put(world, Update)),
    on_four("put-after-anothers-unknown-put", unknown::put_follows_anothers_unknown_put),
    on_four("put-behind-a-promise", absorption::behind_a_promise),
    on_four("put-behind-a-kept-promise", absorption::behind_a_kept_promise),
    on_four("put-behind-a-preempted-write", absorption::behind_a_preempted_write),
    on_four("unknown-put-is-finished", unknown::put_is_finished),
    on_four("unknown-put-meets-the-owner", eras::unknown_put_meets_the_owner),
    on_four("offered-loser-meets-a-rotation", eras::offered_loser_meets_a_rotation),
    on_four("repeat-offered-after-the-end", eras::offered_after_the_end),
    on_four("void-put-outlives-a-rotation", eras::unknown_put_outlives_its_rotation),
    on_four("lost-repeat-meets-a-rotation", eras::loser_meets_the_next_rotation),
    on_four("repeat-spreads-after-the-end", eras::spread_after_the_end),
    on_four("repeat-beside-a-silent-server", eras::shown_beside_a_silent_server),
    on_four("repeat-chosen-before-the-end", eras::chosen_before_the_end),
    on_four("repeat-sent-after-the-end", eras::sent_after_the_end),
    on_four("horizon-rises-under-a-get", eras::horizon_rises_under_a_get),
    on_four("liar-keeps-an-old-put", eras::liar_keeps_an_old_put),
    on_four("put-with-a-slow-clock", put_with_a_slow_clock),
    on_four("room-comes-back", room_comes_back),
    on_four("ceiling-never-written", ceiling_never_written),
    on_four("chosen-then-killed", |world| chosen_then(world, |world| world.kill(ALL))),
    on_four("chosen-then-wiped", |world| chosen_then(world, wipe_in_turn)),
    on_four("vote-outlives-its-disk", |world| vote_outlives_its_disk(world, true, &[B, C, D])),
    on_four("vote-outlives-one-fence", |world| vote_outlives_its_disk(world, false, &[B, C, D])),
    on_four("vote-outlives-a-merge", |world| vote_outlives_its_disk(world, false, &[])),
    on_four("vote-outlives-its-number", |world| vote_outlives_its_disk(world, true, &[])),
    on_four("two-disks-lost", two_disks_lost),
    on_four("mended-from-the-last-copy", damage::mended_from_the_last_copy),
    on_four("unreadable-is-not-absent", damage::unreadable_is_not_absent),
    on_four("vote-outlives-its-record", damage::vote_outlives_its_record),
    on_four("record-discarded", |world| damage::saved_record_under_a_lost_one(world, false)),
    on_four("discarded-then-killed", |world| damage::saved_record_under_a_lost_one(world, true)),
    on_four("successor-is-lost", damage::successor_is_lost),
    on_four("merge-meets-damage", damage::merge_meets_damage),
    on_four("damage-while-one-is-down", damage::nobody_has_it_while_one_is_down),
    on_four("adopted-record-is-lost", damage::adopted_record_is_lost),
    on_four("last-copy-moves", last_copy_moves),
    on_four("old-disk-presses-to-vote", old_disk_presses_to_vote),
    on_four("feed-begins-again", feed_begins_again),
    on_four("feed-moves-undone", feed_moves_undone),
    on_four("old-group-misses-the-switch", old_group_misses_the_switch),
    on_four("update-outlives-its-rivals", unknown::update_outlives_its_rivals),
    on_four("ceiling-outlives-its-charter", |world| {
        stalls::ceiling_outlives_its_proof(world, true)
    }),
    on_four("ceiling-outlives-its-signer", |world| {
        stalls::ceiling_outlives_its_proof(world, false)
    }),
    on_four("one-copy-has-a-ripe-horizon", restores::one_copy_has_a_ripe_horizon),
    on_four("floor-of-the-only-copy", restores::floor_of_the_only_copy),
    on_four("fast-servers-carry-a-lead", stalls::fast_servers_carry_a_lead),
    on_four("rollback-just-after-the-upgrade", slips::rollback_just_after_the_upgrade),
    on_four(
        "merge-waits-beside-an-unclaimed-watermark",
        stalls::merge_waits_beside_an_unclaimed_watermark,
    ),
    on_four("liar-churns-under-slow-commits", stalls::liar_churns_under_slow_commits),
    on_four("put-outlives-two-restores", restores::put_outlives_two_restores),
    on_four("pursuit-across-a-move", |world| pursuit_across_a_move(world, None)),
    on_four("move-past-false-gaps", |world| pursuit_across_a_move(world, Some("false-forgotten"))),
    on_four("move-after-forgetting", move_after_forgetting),
    on_four("liar-has-the-map-first", liar_has_the_map_first),
    on_four("wiped-while-switching", |world| lost_while_switching(world, Wiped)),
    on_four("rolled-back-while-switching", |world| lost_while_switching(world, RolledBack)),
    on_four("drained-into-a-stuck-group", |world| joins::drain_beside_an_undecided_key(world, 0)),
    on_four("put-before-a-switch", |world| switches::last_put(world, Hitch::None)),
    on_four("put-before-a-slow-merge", |world| switches::last_put(world, Hitch::SlowNewcomer)),
    on_four("put-before-a-late-map", |world| switches::last_put(world, Hitch::LateLeaver)),
    on_four("put-before-a-switch-and-restart", |world| switches::last_put(world, Hitch::Restart)),
    on_four("stuck-group-drained", |world| joins::drain_beside_an_undecided_key(world, 1)),
    on_four("swapped-twice", swapped_twice),
    on_four("swapped-and-wiped", swapped_and_wiped),
    on_four("swapped-beside-damage", damage::swapped_beside_damage),
    on_four("vouched-in-secret", |world| vouched_in_secret(world, Wiped)),
    on_four("vouched-and-rolled-back", |world| vouched_in_secret(world, RolledBack)),
    on_four("newcomer-vouched", newcomer_vouched),
    on_four("newcomer-listed-again", slips::newcomer_listed_again),
    on_four("volumes-unmounted", |world| slips::volumes_unmounted(world, false)),
    on_four("volumes-unmounted-at-boot", |world| slips::volumes_unmounted(world, true)),
    on_four("volume-mounted-too-late", slips::volume_mounted_too_late),
    on_four("old-record-repaired", |world| eras::old_record_resurfaces(world, false)),
    on_four("old-record-merged", |world| eras::old_record_resurfaces(world, true)),
    on_four("restored-after-a-rotation", restores::restored_after_the_end),
    on_four("get-before-a-rotation", |world| {
        restores::answered_before_the_next_rotation(world, Get)
    }),
    on_four("comparison-before-a-rotation", |world| {
        restores::answered_before_the_next_rotation(world, Compare)
    }),
    on_four("restored-in-turn", restores::restored_in_turn),
    on_four("restored-during-a-rotation", restores::restored_before_the_end),
    on_four("forged-after-a-rotation", |world| restores::forged_after_the_end(world, false)),
    on_four("forged-over-a-saved-record", |world| restores::forged_after_the_end(world, true)),
    on_seven("thief-reaches-a-laggard", |world| restores::thief_reaches_a_laggard(world, HoldsIt)),
    on_seven("forged-beside-a-put", |world| restores::thief_reaches_a_laggard(world, HoldsAnother)),
    on_four("restored-under-an-accept", |world| restores::restored_under_a_write(world, false)),
    on_four("restored-under-its-votes", |world| restores::restored_under_a_write(world, true)),
    on_four("update-outlives-a-restore", restores::update_outlives_a_restore),
    on_four("old-record-left-over", |world| eras::leftover_record(world, false)),
    on_four("old-record-meets-an-old-disk", |world| eras::leftover_record(world, true)),
    on_four("old-disk-after-a-drop", drops::old_disk_after_a_drop),
    on_four("update-is-dropped-unseen", drops::update_is_dropped_unseen),
    on_four("away-for-graces", drops::member_is_away_for_graces),
    on_four("servers-clocks-ahead", |world| drops::clocks_run_ahead(world, true)),
    on_four("writers-clock-ahead", |world| drops::clocks_run_ahead(world, false)),
    on_four("era-follows-a-delete", |world| drops::era_follows_a_delete(world, "false-watermarks")),
    on_four("horizon-is-forged", |world| drops::era_follows_a_delete(world, "forged-horizons")),
    on_four("liar-endorses-more", |world| {
        drops::liar_wants_a_higher_horizon(world, "false-watermarks")
    }),
    on_four("liar-shows-a-horizon", |world| {
        drops::liar_wants_a_higher_horizon(world, "false-bounds")
    }),
    on_four("dropped-value-is-shown", drops::liar_shows_a_dropped_value),
    on_four("horizon-of-a-group-that-has-left", stalls::horizon_of_a_group_that_has_left),
    on_four("newcomer-is-an-era-ahead", stalls::newcomer_is_an_era_ahead),
    on_four("key-dies-beside-leftovers", stalls::key_dies_beside_leftovers),
    on_four("staying-member-is-lost", stalls::staying_member_is_lost_in_a_switch),
    on_four("saved-then-revoked", eras::saved_then_revoked),
    on_seven("fences-forgotten", |world| fences_forgotten(world, Wiped, false)),
    on_seven("fences-outlived", |world| fences_forgotten(world, Wiped, true)),
    on_seven("old-disks-fences-forgotten", |world| fences_forgotten(world, RolledBack, false)),
    on_seven("old-disks-fences-outlived", |world| fences_forgotten(world, RolledBack, true)),
];

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
/// The liar, where there is one, takes D's place.
const L: usize = D;
const ALL: &[usize] = &[A, B, C, D];
const NEWCOMERS: &[usize] = &[4, 5, 6, 7];

/// Asserts that a schedule for four servers passes in every variation.
#[cfg(test)]
fn passes(play: fn(&mut World)) {
    assert_eq!(super::run_schedule(&on_four("", play), false), None);
}

/// A liar shows a beaten write under a ballot above the chosen one's.
fn raised_ballot(world: &mut World) {
    world.turn_liar(L, "raised-ballots");
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    world.exchange(0, &[L]);
    world.begin(1, Update, 0);
    world.exchange(1, &[A, B, C]);
    world.exchange(1, ALL);
    world.perform(2, Update, 0, &[A, B, L]);
}

/// A write that only A accepted is chosen after its proposer has looked for it in vain.
fn pursuit(world: &mut World, rival: bool) {
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    world.exchange(0, &[A]);
    world.begin(1, Update, 0);
    world.exchange(1, &[B, C, D]);
    if rival {
        world.exchange(1, &[B]);
    }
    world.stop_user(1);
    world.exchange(0, &[B, C, D]);
    world.exchange(0, &[B, C, D]);
    world.perform(2, Update, 0, &[A, C, D]);
}

/// A proposer that lost comes back after the winner is forgotten, though the key stayed busy.
fn pursuit_after_forgetting(world: &mut World) {
    world.plan.replica.passes.acceptor.memory = 300 * MILLISECOND;
    world.kill(ALL);
    world.pause();
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    (0..5).for_each(|_| world.perform(1, Update, 0, ALL));
    world.talk(0, ALL);
}

/// A fast clock's ballot on one key becomes the floor, while another key is never idle. A proposer
/// that loses there must still learn so.
fn busy_key_under_the_floor(world: &mut World) {
    world.process(Host::User(0)).skew = 100 * SECOND as i64;
    world.perform(0, Update, 1, ALL);
    for _ in 0..4 {
        world.perform(1, Update, 0, ALL);
        world.run_for(3 * SECOND);
    }
    world.submit(1, 0, Update, PATIENCE);
    world.exchange(1, ALL);
    (0..2).for_each(|_| world.perform(2, Update, 0, ALL));
    world.talk(1, ALL);
}

/// A hundred updates get no quorum, and a liar outbids each of their ballots.
fn outbid_while_one_is_down(world: &mut World) {
    world.turn_liar(L, "false-outbid");
    world.stop_server(C);
    for _ in 0..100 {
        world.submit(0, 0, Update, 20 * MILLISECOND);
        world.run_for(30 * MILLISECOND);
    }
}

/// Only A has promised a ballot from a clock that is a day fast, and a quorum needs A.
fn lone_promise_far_ahead(world: &mut World) {
    world.process(Host::User(0)).skew = 86_400 * SECOND as i64;
    world.begin(0, Update, 0);
    world.exchange(0, &[A]);
    world.stop_user(0);
    world.perform(1, Update, 0, &[A, B, C]);
    // The ceiling proves all but the last two seconds, which the client's clock must cover.
    world.run_for(3 * SECOND);
    world.expect(world.users[1].is_idle(), "the update did not pass A's promise");
}

/// C and D tell a client that they are full. C then gets room, and is the last to answer a prepare.
fn room_comes_back(world: &mut World) {
    let has_key = |world: &World| !world.top(A, 0).is_absent();
    world.perform(0, Update, 1, ALL);
    world.servers[&C].fill_disk(world.env.now + SECOND, 20_000);
    world.servers[&D].fill_disk(Micros::MAX, 20_000);
    world.perform(0, Update, 1, ALL);
    world.perform(0, Update, 0, ALL);
    world.expect(!has_key(world), "the group did not count as full");
    world.run_for(SECOND);
    world.begin(0, Update, 0);
    world.exchange(0, &[A, B, D]);
    world.talk(0, ALL);
    world.expect(has_key(world), "an update was refused though a quorum had room");
}

/// Every server is killed while the ceiling over a high ballot is on its way to the disk.
fn ceiling_never_written(world: &mut World) {
    // A writer's first promise also waits for its credential to reach the disk.
    world.perform(0, Update, 1, ALL);
    world.process(Host::User(0)).skew = 100 * SECOND as i64;
    let fsync = std::mem::replace(&mut world.plan.fsync, SECOND);
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    world.plan.fsync = fsync;
    ALL.iter().for_each(|&server| world.server(server).in_flight = None);
    world.kill(ALL);
    world.perform(1, Update, 0, ALL);
}

/// A write is chosen, and before they learn so its acceptors suffer and a rival comes.
fn chosen_then(world: &mut World, trouble: fn(&mut World)) {
    world.begin(0, Update, 0);
    world.exchange(0, &[A, B, C]);
    world.exchange(0, &[A, B, C]);
    trouble(world);
    world.perform(1, Update, 0, &[A, B, D]);
}

fn wipe_in_turn(world: &mut World) {
    for server in [A, B] {
        world.replace_disk(server, None);
        world.pause();
    }
}

/// A votes, goes back to an earlier disk, and merges before the others have the write. They hear of
/// that only by its fences. Those that are then `killed` refuse the write's ballot. If it `reuses_number`, its first new incarnation has the
/// number that it voted under, and it fences more than once.
fn vote_outlives_its_disk(world: &mut World, reuses_number: bool, killed: &[usize]) {
    let before = world.snapshot(A);
    if reuses_number {
        world.reboot(A, 0);
        world.pause();
    }
    world.sign_put(0, 0);
    world.exchange(0, &[A]);
    world.deafen(&[B, C, D], A);
    world.replace_disk(A, Some(before));
    world.pause();
    world.expect(world.servers[&A].serves().is_some(), "A has not merged");
    world.part(A, &[B, C, D]);
    world.kill(killed);
    world.talk(0, &[B, C]);
}

/// Saves a write whose only honest copies are on A and B.
fn save_on_a_and_b(world: &mut World) {
    world.perform(0, Put, 1, &[A, B, L]);
}

/// Of the three members that a put asks, only A shows the record of a writer with a faster clock.
fn put_behind_a_fast_clock(world: &mut World) {
    world.turn_liar(L, "amnesiac");
    world.perform(1, Put, 0, ALL);
    world.process(Host::User(0)).skew = 100 * SECOND as i64;
    save_on_a_and_b(world);
    world.perform(1, Put, 1, &[A, C, L]);
}

#[test]
fn a_put_waits_for_no_ballot_of_a_faster_clock() {
    passes(|world| {
        put_behind_a_fast_clock(world);
        world.expect(world.users[1].is_idle(), "the put waits");
    });
}

fn put_with_a_slow_clock(world: &mut World) {
    put_behind_a_fast_clock(world);
    // The client's clock must cover the last two seconds of A's promise.
    world.run_for(3 * SECOND);
    world.expect(world.users[1].is_idle(), "the put did not end");
    world.perform(2, Get, 1, ALL);
}

/// Both honest copies are lost, and then the markers that say so.
fn two_disks_lost(world: &mut World) {
    world.turn_liar(L, "amnesiac");
    save_on_a_and_b(world);
    world.replace_disk(A, None);
    world.replace_disk(B, None);
    world.pause();
    world.reboot(A, 0);
    world.reboot(B, 0);
}

/// While A merges from every member, a write passes from one that it has yet to read to one that it
/// has read.
fn last_copy_moves(world: &mut World) {
    world.turn_liar(L, "amnesiac");
    let before = world.snapshot(A);
    save_on_a_and_b(world);
    world.part(A, &[B]);
    world.replace_disk(A, Some(before));
    world.pause();
    world.part(A, &[C]);
    world.talk(0, &[C]);
    world.expect(world.top(C, 1) == world.top(B, 1), "the write did not reach C");
    world.part(B, &[C]);
    world.replace_disk(B, None);
    world.join(A, &[B]);
}

/// An old disk that can't finish its merge is killed, and is sent an override from an earlier wait.
fn old_disk_presses_to_vote(world: &mut World) {
    world.turn_liar(L, "amnesiac");
    world.part(A, &[B]);
    world.reboot(A, 0);
    world.pause();
    let ticket = world.ticket(A);
    world.vouch(A, ticket);
    let before = world.snapshot(A);
    save_on_a_and_b(world);
    world.replace_disk(A, Some(before));
    world.pause();
    world.kill(&[A]);
    world.pause();
    world.vouch(A, ticket);
}

/// Has these servers begin their passes anew, and every server catch up with its peers.
fn catch_up(world: &mut World, servers: &[usize]) {
    world.kill(servers);
    world.with_passes(|world| world.run_for(2 * SECOND));
}

/// A's feed grows past where B had listed it. Then B needs a write that lies before that place.
fn reuse_positions(world: &mut World) {
    world.pause();
    let before = world.snapshot(B);
    save_on_a_and_b(world);
    (0..6).for_each(|_| world.perform(0, Put, 0, &[A, B, L]));
    world.replace_disk(B, Some(before));
}

fn feed_begins_again(world: &mut World) {
    world.turn_liar(L, "amnesiac");
    (0..3).for_each(|_| world.perform(0, Put, 0, ALL));
    // A stays up, since its cursors would not advance between a restart and its next commit.
    catch_up(world, &[B]);
    world.deafen(&[B], A);
    world.replace_disk(A, None);
    reuse_positions(world);
}

/// The store moves a record with no commit, and that alone is rolled back.
fn feed_moves_undone(world: &mut World) {
    world.turn_liar(L, "amnesiac");
    world.perform(0, Put, 0, ALL);
    catch_up(world, ALL);
    let before = world.snapshot(A);
    (0..6).for_each(|_| world.servers[&A].store.image.borrow_mut().shuffle(&mut world.env.rng));
    catch_up(world, &[B]);
    world.deafen(&[B], A);
    let marker = world.servers[&A].marker;
    world.replace_disk(A, Some(before));
    world.server(A).marker = marker;
    reuse_positions(world);
}

/// Only the new group hears of the switch from the operator. Then a client uses the old one.
fn old_group_misses_the_switch(world: &mut World) {
    world.begin_change(ALL);
    ALL.iter().for_each(|&old| world.network.stall(Host::Operator, Host::Server(old), u64::MAX));
    world.switch();
    world.pause();
    world.perform(0, Put, 0, ALL);
}

/// A proposer loses, its key is written again and again, and then all its owners change. The `laggards` among
/// the new ones hear of none of those writes.
fn lose_then_move(world: &mut World, laggards: &[usize]) {
    world.perform(1, Update, 0, ALL);
    world.begin_change(ALL);
    laggards.iter().for_each(|&new| world.part(new, ALL));
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    (0..3).for_each(|_| world.perform(1, Update, 0, ALL));
    world.switch();
}

#[test]
fn an_update_that_lost_before_a_move_learns_so() {
    passes(|world| {
        pursuit_across_a_move(world, None);
        world.expect_known_outcomes();
    });
}

#[test]
#[should_panic(expected = "the outcome is unknown")]
fn known_issue_an_update_whose_rivals_the_new_owners_missed_does_not_learn_that_it_lost() {
    passes(|world| {
        lose_then_move(world, NEWCOMERS);
        NEWCOMERS.iter().for_each(|&new| world.join(new, ALL));
        world.pause();
        world.talk(0, &[ALL, NEWCOMERS].concat());
        world.expect_idle(0, "the update waits");
        world.expect_known_outcomes();
    });
}

/// The proposer does not wait, even if a liar answers the new owners before C does.
fn pursuit_across_a_move(world: &mut World, attack: Option<&str>) {
    attack.inspect(|attack| world.turn_liar(L, attack));
    lose_then_move(world, &[]);
    world.part(C, NEWCOMERS);
    world.run_for(50 * MILLISECOND);
    world.join(C, NEWCOMERS);
    world.pause();
    world.talk(0, &[ALL, NEWCOMERS].concat());
    world.expect_idle(0, "the update waits");
}

/// The old owners have forgotten the winner, and a liar says that it has forgotten nothing.
fn move_after_forgetting(world: &mut World) {
    world.plan.replica.passes.acceptor.memory = 100 * MILLISECOND;
    world.kill(ALL);
    world.turn_liar(L, "amnesiac");
    lose_then_move(world, &[]);
    world.pause();
    world.talk(0, &[ALL, NEWCOMERS].concat());
}

/// A get begins while the client has heard of a new map only from A and a silent liar.
fn liar_has_the_map_first(world: &mut World) {
    world.turn_liar(L, "silent");
    // Two gets find no quorum and ask everyone, so the liar is seen to take over a second.
    world.perform(0, Get, 1, &[A, L]);
    world.talk(0, ALL);
    world.run_for(SECOND);
    world.talk(0, &[A, L]);
    world.begin_change(&[A]);
    world.perform(0, Get, 1, &[A, L]);
    world.perform(0, Get, 0, ALL);
    world.pause();
    world.expect(world.users[0].is_idle(), "a get waited for the liar");
}

/// B is leaving with the only other honest copy, and its replacement has not merged yet.
fn lost_while_switching(world: &mut World, loss: Loss) {
    let newcomer = 4;
    world.turn_liar(L, "amnesiac");
    world.begin_change(&[B]);
    world.part(B, &[A, C, newcomer]);
    world.part(A, &[newcomer]);
    let disk = loss.prepare(world, A);
    save_on_a_and_b(world);
    world.replace_disk(A, disk);
    world.join(A, &[newcomer]);
    world.switch();
}

/// Both honest holders of a write from after the switch are swapped out, one right after the other.
fn swapped_twice(world: &mut World) {
    let newcomer = 4;
    world.turn_liar(L, "amnesiac");
    world.begin_change(&[B]);
    world.switch();
    world.pause();
    world.part(A, &[B, C, 5, 6]);
    world.part(newcomer, &[B, C, 5, 6]);
    world.perform(0, Put, 0, &[A, newcomer, L]);
    world.revise(&[NodeId(newcomer as u32)], 1, "change: living member swapped");
    world.revise(&[NodeId(A as u32)], 1, "change: living member swapped");
    world.pause();
}

/// Of the two honest holders of a write from after the switch, one is swapped out and one is wiped.
fn swapped_and_wiped(world: &mut World) {
    let newcomer = 4;
    world.turn_liar(L, "amnesiac");
    world.begin_change(&[B]);
    world.switch();
    world.pause();
    world.part(newcomer, &[A, B, C, 5]);
    world.perform(0, Put, 0, &[A, newcomer, L]);
    world.replace_disk(A, None);
    world.begin_change(&[newcomer]);
}

/// A votes and forgets. Three peers in turn take its fence, are wiped, and merge from the others,
/// so that none of the write's other voters knows that the vote is void.
fn fences_forgotten(world: &mut World, loss: Loss, in_sight: bool) {
    let (peers, disk) = ([1, 2, 3, 4, 5, 6], loss.prepare(world, A));
    world.sign_put(0, 0);
    world.exchange(0, &[A]);
    world.part(A, &peers);
    world.replace_disk(A, disk);
    for peer in [1, 2, 3] {
        world.join(A, &[peer]);
        world.pause();
        world.part(A, &[peer]);
        world.replace_disk(peer, None);
        world.pause();
    }
    world.deafen(&peers, A);
    if in_sight {
        world.join(A, &[1, 2, 3]);
    }
    world.join(A, &[4, 5]);
    world.pause();
    world.talk(0, &[1, 2, 3, 6]);
}

/// A is vouched for while no peer can hear of its new incarnation. If it votes, and forgets, its next
/// incarnation takes the same number.
fn vouched_in_secret(world: &mut World, loss: Loss) {
    let disk = loss.prepare(world, A);
    world.part(A, &[B, C, D]);
    world.reboot(A, 0);
    world.pause();
    world.vouch(A, world.ticket(A));
    world.sign_put(0, 0);
    world.exchange(0, &[A]);
    world.replace_disk(A, disk);
    world.pause();
    world.join(A, &[B, C, D]);
    world.pause();
    world.talk(0, &[B, C]);
}

/// A server that was swapped in is vouched for, though it has never merged from its group.
fn newcomer_vouched(world: &mut World) {
    let (first, second) = (4, 5);
    world.turn_liar(L, "amnesiac");
    world.begin_change(&[B]);
    world.switch();
    world.pause();
    world.part(A, &[B, C, second]);
    world.part(first, &[B, C, second]);
    world.perform(0, Put, 0, &[A, first, L]);
    world.begin_change(&[first]);
    world.vouch(second, world.ticket(second));
}
