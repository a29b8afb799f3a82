//! A restored group, until the restore's era is complete.

use std::ops::Range;

use borsh::from_slice;
use quorate_engine::client::Operation;
use quorate_member::{Machine, Origin};
use quorate_protocol::crypto::{Signed, encode};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::{Bounds, Horizon};
use quorate_protocol::formats::era::{Charter, EraCertificate, Recovery, Remedy};
use quorate_protocol::formats::head_start::HeadStart;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::pass;
use quorate_protocol::incarnation;
use quorate_protocol::map::{GroupId, SlotSet};
use quorate_protocol::placement::{proceed, revise};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::storage::{Commit, Storage};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Cursor, Reply, Request};

use crate::eras::{self, second_era};
use crate::gains::install;
use crate::group::{Group, LONG_AGO, NEVER, OPERATOR, id, key, server};
use crate::passes::{held, write};
use crate::wired::Wired;
use crate::writes::{self, Item};

const LIAR: usize = 3;

/// The eras of the restore, and of the charter that reopens the namespace after it.
pub const RESTORED: u32 = 3;
pub const REOPENED: u32 = 4;

/// The ballot that a writer which is in `era` would take now.
pub fn ballot(group: &Group, era: u32) -> Ballot {
    let ballot = Ballot::at(Era(era), group.now);
    if era == REOPENED { ballot.after(Era(RESTORED)) } else { ballot }
}

fn save(group: &mut Group, members: Range<usize>, era: u32, value: &'static str) -> Item {
    save_at(group, members, ballot(group, era), value)
}

pub fn save_at(group: &mut Group, members: Range<usize>, at: Ballot, value: &'static str) -> Item {
    let (writer, item) = (group.writer(1), writes::item(id(1), at, value));
    members.for_each(|member| assert!(write(group, &writer, member, item.clone())));
    item
}

/// A rotation and a write in its era, which a restore has erased.
struct Erased {
    charter: Request,
    write: Item,
}

impl Erased {
    /// Runs a group on copies from before those, in which the key has the value `copied`.
    fn by_a_restore(copied: Option<&'static str>, origin: Origin) -> (Group, Self) {
        let mut group = Group::new();
        let writer = group.writer(1);
        copied.inspect(|value| _ = save(&mut group, 0..4, 1, value));
        group.run(LONG_AGO);
        let copies = group.disks.iter().map(|disk| disk.copy()).collect();
        let charter = second_era(&group, 0, &[writer.key.public()]);
        eras::tell(&mut group, 0..4, &charter);
        let write = save(&mut group, 0..4, 2, "erased");
        group.restore(copies, origin);
        group.run(5 * SECOND);
        (group, Self { charter, write })
    }

    /// The liar shows both while member 2 is slow, in the latest `era`. Returns what an update finds.
    fn show(self, mut group: Group, era: u32) -> Option<Vec<u8>> {
        group.set_script(|_, _, _| NEVER);
        eras::tell(&mut group, 0..4, &self.charter);
        update_beside(group, self.write, era)
    }
}

/// What an update finds in `era`, while the liar shows this write and member 2 is slow.
pub fn update_beside(mut group: Group, shown: Item, era: u32) -> Option<Vec<u8>> {
    let writer = group.writer(1);
    group.set_script(|_, _, _| NEVER);
    group.disks[LIAR].plant(writer.sign(shown));
    writer.call_in(&mut group, LIAR, era);
    group.run(10 * MILLISECOND);
    group.restart(LIAR);

    let mut wired = Wired::join(group, &writer, 0);
    wired.up.speeds[2] = 0;
    wired.submit(1, Operation::update(|_| Some("updated".into())));
    wired.run(3 * SECOND);
    wired.up.speeds[2] = usize::MAX;
    wired.finish(1).unwrap().found
}

pub fn order(group: &mut Group, request: &Request) {
    for member in 0..4 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, request.clone());
    }
    group.run(5 * MILLISECOND);
}

/// Gives a member an override, if it waits.
pub fn end_wait(group: &mut Group, member: usize, remedy: incarnation::Remedy) {
    let Some(wait) = group.replicas[member].status().wait else { return };
    let body = incarnation::Override { node: group.node(member), ticket: wait.ticket, remedy };
    let signed = Signed::new(&group.map.cluster, &key(OPERATOR), body);
    order(group, &Request::Override { request: 1, order: signed });
}

/// Offers the restore of the group `restored`.
pub fn recovery(group: &Group, restored: GroupId, era: u32) -> Request {
    sign_recovery(group, restored, era, true)
}

/// The same as release 0.4.1 signed it.
pub fn old_recovery(group: &Group, restored: GroupId, era: u32) -> Request {
    sign_recovery(group, restored, era, false)
}

fn sign_recovery(group: &Group, restored: GroupId, era: u32, closes: bool) -> Request {
    let (namespace, remedy) = (group.writer(1).namespace, Remedy::Restore { floor: Ballot::ZERO });
    let body = Recovery { namespace, era: Era(era), group: restored, remedy, closes };
    let signed = Signed::new(&group.map.cluster, &key(OPERATOR), body);
    Request::Era(EraCertificate::Recovery(signed.into()))
}

/// Offers the successor of `last` that reopens the namespace, in the era after that of the recovery.
pub fn reopening(group: &Group, last: Charter, recovery: u32) -> Request {
    let era = Era(recovery + 1);
    Request::Era(eras::sign(group, Charter { era, ..last.reopen([(Era(recovery), era)]) }))
}

/// Does what `cluster restore` does, while the members can't hear each other. So its era stays incomplete.
pub fn close(group: &mut Group, era: u32) {
    group.set_script(|_, _, _| NEVER);
    for request in [
        recovery(group, 0, era),
        Request::Release { request: 1, epoch: group.map.epoch(), number: 0 },
    ] {
        order(group, &request);
    }
}

/// Reopens the namespace, as an owner that knows of no charter.
pub fn reopen(group: &mut Group, recovery: u32) {
    let charter = reopening(group, Charter::first(group.writer(1).namespace), recovery);
    eras::tell(group, 0..4, &charter);
}

fn release(group: &mut Group) {
    close(group, RESTORED);
    reopen(group, RESTORED);
}

#[test]
fn on_unmarked_snapshots_a_write_of_an_erased_era_replaces_none_that_all_members_have() {
    let (mut group, erased) = Erased::by_a_restore(Some("copied"), Origin::Own);
    save(&mut group, 0..4, 1, "saved");
    group.run(SECOND);
    assert_eq!(erased.show(group, 2), Some("saved".into()));
}

/// The limit that the threat model states. The key has a later write that one member has missed, or has none.
#[test]
fn on_unmarked_snapshots_a_liar_can_bring_back_an_erased_write() {
    for savers in [1..4, 0..0] {
        let (mut group, erased) = Erased::by_a_restore(Some("copied"), Origin::Own);
        let reached = savers.clone();
        group.set_script(move |_, to, _| if reached.contains(&to) { MILLISECOND } else { NEVER });
        save(&mut group, savers, 1, "saved");
        group.run(SECOND);
        assert_eq!(erased.show(group, 2), Some("erased".into()));
    }
}

#[test]
fn marked_copies_serve_no_client_though_a_liar_replays_an_earlier_restore() {
    let (mut group, _) = Erased::by_a_restore(Some("copied"), Origin::Restored);
    let (writer, earlier) = (group.writer(1), recovery(&group, 0, 2));
    eras::tell(&mut group, 0..4, &earlier);
    reopen(&mut group, 2);
    group.run(LONG_AGO);
    let mut wired = Wired::connect(group, &writer, 0);
    wired.submit(1, Operation::Get);
    assert!(wired.finish(1).is_err());
}

fn serves(group: &mut Group, member: usize, era: u32) -> bool {
    let (writer, ballot) = (group.writer(1), ballot(group, era));
    write(group, &writer, member, writes::item(id(2), ballot, "probe"))
}

fn is_held(group: &Group, member: usize) -> bool {
    group.replicas[member].status().standing.is_restored
}

#[test]
fn an_unmarked_copy_serves_by_itself_only_if_more_than_f_peers_are_no_copies() {
    use Origin::{Copied, Restored};
    for (origins, is_released) in [
        (&[Copied][..], true),
        (&[Copied; 2], true),
        (&[Copied, Restored], true),
        (&[Copied; 3], false),
        (&[Copied; 4], false),
        (&[Copied, Restored, Restored], false),
        (&[Restored], false),
    ] {
        let mut group = Group::new();
        save(&mut group, 0..4, 1, "copied");
        origins.iter().enumerate().for_each(|(member, origin)| group.reboot_on(member, *origin));
        group.run(LONG_AGO);
        assert_eq!(serves(&mut group, 0, 1), is_released, "{origins:?}");
    }
}

#[test]
fn a_moved_server_serves_beside_a_dead_peer() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "moved");
    group.set_script(|from, _, _| if from == 3 { NEVER } else { MILLISECOND });
    group.restart_on(0, Origin::Copied);
    group.run(LONG_AGO);
    assert!(serves(&mut group, 0, 1));
}

/// Member 2 had no copy, and the liar claims to have kept its disk.
#[test]
fn a_peer_that_was_rebuilt_from_copies_does_not_release_them() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "copied");
    (0..2).for_each(|member| group.reboot_on(member, Origin::Copied));
    group.wipe(2);
    group.run(LONG_AGO);
    assert!((0..4).all(|member| group.is_voting(member)));
    assert!(is_held(&group, 0));
}

#[test]
fn no_restart_lets_a_peer_that_was_rebuilt_from_copies_release_them() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "copied");
    (0..2).for_each(|member| group.reboot_on(member, Origin::Copied));
    group.wipe(2);
    group.run(LONG_AGO);
    for restart in [|_: &mut Group, _| (), Group::restart, Group::reboot] {
        restart(&mut group, 2);
        group.restart_on(0, Origin::Copied);
        group.run(LONG_AGO);
        assert!((0..3).all(|member| group.is_voting(member)));
        assert!(!serves(&mut group, 0, 1) && !serves(&mut group, 2, 1));
    }
    release(&mut group);
    group.restart(2);
    assert!(!is_held(&group, 2), "its release is on its disk");
}

#[test]
fn a_peer_that_was_rebuilt_from_intact_disks_releases_a_moved_server() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "moved");
    group.wipe(2);
    group.restart_on(0, Origin::Copied);
    group.set_script(|from, to, _| if (from, to) == (3, 0) { NEVER } else { MILLISECOND });
    group.run(LONG_AGO);
    assert!(serves(&mut group, 2, 1) && serves(&mut group, 0, 1));
}

#[test]
fn members_that_are_released_during_their_salvage_stay_released() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "copied");
    let mut copies = Vec::from_iter((0..3).map(|_| Default::default()));
    copies.push(group.disks[3].copy());
    group.restore(copies, Origin::Restored);
    group.run(LONG_AGO);
    release(&mut group);
    group.run(SECOND);
    group.set_script(|_, _, _| MILLISECOND);
    (0..4).for_each(|member| end_wait(&mut group, member, incarnation::Remedy::Salvage));
    group.run(LONG_AGO);
    assert!((0..4).all(|member| group.is_voting(member)));
    assert!((0..4).all(|member| !is_held(&group, member)));
}

/// Members 0 and 1 have lost their disks. A stranger brings a salvage for member 0 to those that are `told`.
fn salvage_offline(told: &[usize]) -> Group {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "saved");
    (0..2).for_each(|member| group.wipe(member));
    group.run(LONG_AGO);
    let (node, ticket) = (group.node(0), group.replicas[0].status().wait.unwrap().ticket);
    let body = incarnation::Override { node, ticket, remedy: incarnation::Remedy::Salvage };
    let signed = Signed::new(&group.map.cluster, &key(OPERATOR), body);
    for &member in told {
        let stranger = group.call(member, key(77).public(), None);
        group.send(stranger, Request::Override { request: 1, order: signed.clone() });
    }
    group
}

/// Member 1 was down when the salvage was delivered.
#[test]
#[should_panic(expected = "a quorum serves")]
fn known_issue_a_lost_member_that_misses_an_offline_salvage_serves_clients() {
    let mut group = salvage_offline(&[0]);
    group.run(LONG_AGO);
    assert!(!group.is_voting(1) || is_held(&group, 1), "a quorum serves");
}

#[test]
fn a_salvage_that_a_stranger_brings_holds_clients_until_a_release() {
    let mut group = salvage_offline(&[3, 2, 1, 0]);
    for _ in 0..2 {
        group.run(LONG_AGO);
        assert!((0..4).all(|member| group.is_voting(member)));
        assert_eq!([0, 1, 2, 3].map(|member| is_held(&group, member)), [true, true, false, false]);
        (0..2).for_each(|member| group.restart(member));
    }
    order(&mut group, &Request::Release { request: 1, epoch: 1, number: 0 });
    group.run(SECOND);
    group.restart(0);
    assert!((0..4).all(|member| !is_held(&group, member)));
}

/// The liar has kept the incarnations, and shows them once the restore has ended.
#[test]
fn erased_incarnations_stop_no_restored_group() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "copied");
    let copies = group.disks.iter().map(|disk| disk.copy()).collect();
    for _ in 0..2 {
        group.restore(group.disks.clone(), Origin::Own);
        group.run(LONG_AGO);
    }
    let erased = group.replicas[LIAR].status().standing.incarnations;
    group.restore(copies, Origin::Restored);
    group.run(LONG_AGO);
    for request in
        [recovery(&group, 0, RESTORED), Request::Release { request: 1, epoch: 1, number: 100 }]
    {
        order(&mut group, &request);
    }
    reopen(&mut group, RESTORED);
    group.run(SECOND);
    group.restart(0);
    group.restart(1);
    for member in 0..LIAR {
        let liar = group.call(member, group.key(LIAR).public(), None);
        erased
            .iter()
            .for_each(|it| group.send(liar, Request::Learn(Fact::Incarnation(it.clone()))));
    }
    group.run(LONG_AGO);
    assert!((0..LIAR).all(|member| serves(&mut group, member, REOPENED)));
}

#[test]
fn a_disk_that_goes_back_to_just_after_a_restore_still_counts_as_lost() {
    let (mut group, _) = Erased::by_a_restore(Some("copied"), Origin::Restored);
    order(&mut group, &Request::Release { request: 1, epoch: 1, number: 100 });
    let old = group.disks[0].copy();
    for _ in 0..2 {
        group.reboot(0);
        group.run(LONG_AGO);
    }
    group.set_script(|from, _, _| if from == LIAR { NEVER } else { MILLISECOND });
    group.disks[0] = old;
    group.reboot(0);
    group.run(SECOND);
    assert_eq!(group.replicas[0].status().standing.condition, incarnation::Condition::Lost);
}

#[test]
fn released_peers_release_no_copy_that_lacks_the_restores_era() {
    let (mut group, _) = Erased::by_a_restore(Some("copied"), Origin::Copied);
    group.set_script(|_, _, reply| match reply {
        Reply::Standing(_) => MILLISECOND,
        _ => NEVER,
    });
    for member in 1..4 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, recovery(&group, 0, RESTORED));
        group.run(5 * MILLISECOND);
        group.send(operator, Request::Release { request: 1, epoch: group.map.epoch(), number: 0 });
    }
    group.run(SECOND);
    assert!(is_held(&group, 0) && !is_held(&group, 1));
    group.restart_on(0, Origin::Copied);
    group.run(SECOND);
    assert!(is_held(&group, 0));
    group.set_script(|_, _, _| MILLISECOND);
    group.run(LONG_AGO);
    assert!(!is_held(&group, 0) && !serves(&mut group, 0, 1));
    reopen(&mut group, RESTORED);
    assert!(serves(&mut group, 0, REOPENED));
}

#[test]
fn a_copy_is_not_released_under_an_old_map() {
    let (mut group, _) = Erased::by_a_restore(Some("copied"), Origin::Restored);
    for (ahead, is_released) in [(1, false), (0, true)] {
        let release = Request::Release { request: 1, epoch: group.map.epoch() + ahead, number: 0 };
        order(&mut group, &release);
        assert_eq!(serves(&mut group, 0, 1), is_released);
    }
}

/// That group has no marks, and would serve the copies' keys.
#[test]
fn marked_copies_give_no_slots_to_another_group() {
    let mut group = Group::new();
    let grown = revise(&group.map, &Vec::from_iter((0..8).map(server))).unwrap().unwrap();
    install(&mut group, grown);
    let switching = proceed(&group.map).unwrap();
    install(&mut group, switching);
    group.restore(group.disks.clone(), Origin::Restored);
    group.run(5 * SECOND);
    let feeds = |group: &mut Group| {
        let slots = group.map.layout.slots_of(group.map.node_with_key(&server(4).key).unwrap());
        let (slot, message) = (slots.first().unwrap(), pass::Request::Open(slots).into());
        let newcomer = group.call(0, server(4).key, None);
        group.send(newcomer, Request::Pass { request: 1, slot, message });
        matches!(group.answers(newcomer)[..], [Reply::Pass { .. }])
    };
    assert!(!feeds(&mut group));
    release(&mut group);
    assert!(feeds(&mut group));
}

#[test]
fn a_write_of_an_erased_era_replaces_none_that_a_member_has_missed() {
    let (mut group, erased) = Erased::by_a_restore(Some("copied"), Origin::Restored);
    let (writer, early) = (group.writer(1), Ballot::at(Era(1), group.now));
    for member in 0..4 {
        let is_taken = write(&mut group, &writer, member, writes::item(id(1), early, "early"));
        assert!(!is_taken, "it took a write that the erased one outranks");
    }
    release(&mut group);
    group.run(3 * SECOND);
    save(&mut group, 1..4, REOPENED, "saved");
    assert_eq!(erased.show(group, REOPENED), Some("saved".into()));
}

#[test]
fn no_erased_write_returns_on_a_key_that_has_only_been_read_since() {
    for copied in [Some("copied"), None] {
        let (mut group, erased) = Erased::by_a_restore(copied, Origin::Restored);
        release(&mut group);
        let writer = group.writer(1);
        let mut wired = Wired::join(group, &writer, 0);
        assert_eq!(wired.perform(1, Operation::Get), copied.map(Into::into));
        assert_eq!(erased.show(wired.group, REOPENED), copied.map(Into::into));
    }
}

/// The threat model says why. The liar need not show a write that was saved.
#[test]
fn an_erased_write_returns_on_an_untouched_key_of_marked_copies() {
    for value in ["erased", "never sent"] {
        let (mut group, mut erased) = Erased::by_a_restore(Some("copied"), Origin::Restored);
        erased.write.1.ciphertext = value.into();
        release(&mut group);
        assert_eq!(erased.show(group, REOPENED), Some(value.into()));
    }
}

/// These disks have two histories. In one the write was saved before any copy was made, and member 0 hides it.
/// In the other it came after the copies, and member 3 has kept its disk.
#[test]
fn a_restore_keeps_a_saved_write_that_only_one_copy_shows() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "old");
    group.run(LONG_AGO);
    let mut copies = Vec::from_iter(group.disks.iter().map(|disk| disk.copy()));
    save(&mut group, 0..4, 1, "saved");
    (copies[1], copies[3]) = (Default::default(), group.disks[3].copy());
    group.restore(copies, Origin::Restored);
    group.run(LONG_AGO);
    release(&mut group);
    let writer = group.writer(1);
    let mut wired = Wired::join(group, &writer, 0);
    wired.up.speeds[3] = 0;
    assert_eq!(wired.perform(1, Operation::Get), Some("saved".into()));
}

/// Every member has a copy. Either member 3's was made last, or that member lies and has kept its disk.
fn restore_copies_of_two_ages() -> Group {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "old");
    group.run(LONG_AGO);
    let mut copies = Vec::from_iter(group.disks.iter().map(|disk| disk.copy()));
    save(&mut group, 0..4, 1, "saved");
    copies[3] = group.disks[3].copy();
    group.restore(copies, Origin::Restored);
    group.run(LONG_AGO);
    release(&mut group);
    group
}

#[test]
fn a_restore_keeps_a_saved_write_that_only_the_latest_of_all_copies_shows() {
    let group = restore_copies_of_two_ages();
    let writer = group.writer(1);
    assert_eq!(Wired::join(group, &writer, 0).perform(1, Operation::Get), Some("saved".into()));
}

#[test]
#[should_panic(expected = "it waits for a writer")]
fn known_issue_a_restore_waits_until_a_writer_repeats_each_key_on_which_copies_differ() {
    let mut group = restore_copies_of_two_ages();
    group.set_script(|_, _, _| MILLISECOND);
    group.run(60 * SECOND);
    assert_eq!(
        surveyed_bounds(&mut group).horizon.ballot.era,
        Era(REOPENED),
        "it waits for a writer"
    );
}

/// The liar shows a write only to the last member that merges, and then falls silent.
#[test]
fn a_write_that_one_restored_member_has_copied_from_a_liar_blocks_no_key() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "old");
    group.run(LONG_AGO);
    group.restore(group.disks.clone(), Origin::Restored);
    group.reboot(LIAR);
    group.run(5 * SECOND);
    group.set_script(|_, _, _| NEVER);
    save(&mut group, LIAR..4, 1, "erased");
    group.reboot_on(0, Origin::Restored);
    group.set_script(|_, to, _| if to == 0 { MILLISECOND } else { NEVER });
    group.run(5 * SECOND);
    assert!(group.is_voting(0) && held(&group, 0, 1) > held(&group, 1, 1));
    release(&mut group);
    let writer = group.writer(1);
    let mut wired = Wired::join(group, &writer, 0);
    wired.up.speeds[LIAR] = 0;
    assert!(wired.perform(1, Operation::Get).is_some());
}

/// Member 0 misses a write and a whole era. Then member 1 loses its disk, and member 2 lies with an old one.
#[test]
fn a_write_from_before_an_era_that_a_member_has_missed_outlives_a_liar_and_a_lost_disk() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "old");
    group.run(LONG_AGO);
    let (old_disk, old_marker) = (group.disks[2].copy(), group.markers[&2]);
    group.set_script(|from, to, _| if from == 0 || to == 0 { NEVER } else { MILLISECOND });
    save(&mut group, 1..4, 1, "saved");
    let thief = group.writer(1).sibling(key(77));
    eras::revoke_for_good(&mut group, 1..4, &thief);
    group.disks[2] = old_disk;
    group.markers.insert(2, old_marker);
    group.set_script(|_, to, _| if to == 2 { NEVER } else { MILLISECOND });
    group.restart(2);
    group.wipe(1);
    group.run(LONG_AGO);
    let declaration = incarnation::Remedy::Declare(vec![group.node(2)]);
    end_wait(&mut group, 1, declaration);
    group.run(LONG_AGO);
    let writer = group.writer(1);
    let mut wired = Wired::join(group, &writer, 0);
    wired.up.speeds[3] = 0;
    assert_eq!(wired.perform(1, Operation::Get), Some("saved".into()));
}

#[test]
fn a_survey_shows_what_moved_slots_have_dropped() {
    let mut group = Group::new();
    save(&mut group, 0..4, 1, "copied");
    group.run(LONG_AGO);
    group.set_script(|_, _, _| NEVER);
    let is_used = |it: &Ledger| !it.is_unused();
    let as_ledger = |(name, it): (_, Vec<u8>)| Some((name, from_slice(&it).ok().filter(is_used)?));
    let (name, mut ledger) =
        group.disks[0].notes().unwrap().into_iter().find_map(as_ledger).unwrap();
    let (slots, ripe) = (SlotSet::from_fn(|slot| slot % 2 == 0), ledger.watermark);
    assert!(ledger.ripe < ripe);
    let horizon = Horizon { ballot: ripe, clock: SECOND };
    ledger.set_head_starts([HeadStart { slots, watermark: ripe, horizon, ripe }].into_iter());
    let notes = vec![(name, Some(encode(&ledger)))];
    group.disks[0].commit(&Commit { notes, ..Commit::default() });
    group.restart(0);
    assert_eq!(surveyed_bounds(&mut group).ripe, ripe);
}

fn surveyed_bounds(group: &mut Group) -> Bounds {
    let known = vec![Eras::new(group.writer(1).namespace).summary()];
    let operator = group.call(0, key(OPERATOR).public(), None);
    group.send(operator, Request::Survey { request: 1, known });
    let Some(Reply::Survey { reports, .. }) = group.answers(operator).pop() else {
        panic!("it gives no report")
    };
    reports[0].bounds.unwrap()
}

#[test]
fn listings_and_gets_that_write_nothing_return_once_the_era_is_complete() {
    let (mut group, _) = Erased::by_a_restore(Some("copied"), Origin::Restored);
    let writer = group.writer(1);
    let lists = |group: &mut Group| {
        let (caller, slots) = (writer.connect(group, 0), SlotSet::from_fn(|_| true));
        let (cursor, since) = (Cursor::default(), Ballot::ZERO);
        group.send(
            caller,
            Request::List { request: 1, slots, cursor, with_fingerprints: false, since },
        );
        matches!(group.answers(caller)[..], [Reply::Listed { .. }])
    };
    release(&mut group);
    group.restart(0);
    assert!(!lists(&mut group));
    group.set_script(|_, _, _| MILLISECOND);
    eras::complete(&mut group, 0..4, REOPENED);
    group.run(SECOND);
    assert!(lists(&mut group));
    let mut wired = Wired::connect(group, &writer, 0);
    wired.is_lost = |_, request| matches!(request, Request::Write { .. });
    assert_eq!(wired.perform(1, Operation::Get), Some("copied".into()));
}

/// A floor that skipped its copy would be a horizon which its watermark does not back.
#[test]
fn a_copy_from_before_a_namespace_began_shows_the_lowest_watermark() {
    assert_eq!(surveyed_bounds(&mut Group::new()).watermark, Ballot::ZERO);
}

/// Only member 3's copy has the last write, so only a writer can decide the key. Readers and listings wait for that.
#[test]
fn a_restore_ends_soon_after_a_writer_connects_however_late_that_is() {
    for waited in [30, 100, 200] {
        let mut group = Group::new();
        save(&mut group, 0..4, 1, "old");
        group.run(LONG_AGO);
        group.set_script(|_, _, _| NEVER);
        save(&mut group, 3..4, 1, "unfinished");
        group.restore(group.disks.clone(), Origin::Restored);
        release(&mut group);
        group.set_script(|_, _, _| MILLISECOND);
        group.run(waited * SECOND);
        assert!(surveyed_bounds(&mut group).horizon.ballot.era < Era(RESTORED));
        let writer = group.writer(1);
        let mut wired = Wired::connect(group, &writer, 0);
        wired.run(5 * SECOND);
        assert_eq!(
            surveyed_bounds(&mut wired.group).horizon.ballot.era,
            Era(REOPENED),
            "{waited} s"
        );
    }
}
