//! What a replica makes of its disk and its marker, and which members' answers a client counts.

use quorate_engine::client::Operation;
use quorate_member::{Disk, Machine};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::Map;
use quorate_protocol::placement::{proceed, revise, servers, swap_blockers};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Group, NEVER, OPERATOR, key, server};
use crate::passes::{put, write};
use crate::wired::Wired;

/// Its members don't hear each other, so each judges its disk alone.
fn parted() -> Group {
    let mut group = Group::new();
    group.set_script(|_, _, _| NEVER);
    group.run(2 * SECOND);
    group
}

#[test]
fn a_fence_is_answered_only_once_it_is_on_disk() {
    let mut group = parted();
    group.commit_time = SECOND;
    let caller = group.call(2, group.key(1).public(), None);
    group.send(caller, Request::Fence { request: 1, incarnation: group.incarnation(1, 8) });
    group.run(SECOND - 10 * MILLISECOND);
    assert_eq!(group.answers(caller), []);
    group.run(2 * SECOND);
    assert_eq!(group.answers(caller), [Reply::Done { request: 1 }]);
    group.restart(2);
    group.run(2 * SECOND);
    assert!(group.replicas[2].status().standing.number(group.node(1)) >= 8);
}

#[test]
fn a_lost_disk_is_still_lost_after_a_reboot() {
    let mut group = parted();
    group.wipe(0);
    group.run(SECOND);
    group.reboot(0);
    assert_eq!(group.replicas[0].status().standing.condition, Condition::Lost);
}

#[test]
fn a_restart_does_not_end_a_merge() {
    let mut group = parted();
    group.reboot(0);
    group.run(SECOND);
    group.restart(0);
    group.run(SECOND);
    assert!(!group.is_voting(0));
}

#[test]
fn a_disk_that_is_behind_its_marker_does_not_vote() {
    let mut group = parted();
    let (writer, copy) = (group.writer(1), group.disks[0].copy());
    assert!(write(&mut group, &writer, 0, put(0, 1)));
    group.disks[0] = copy;
    group.restart(0);
    group.run(SECOND);
    assert!(!group.is_voting(0));
}

/// It is about to show what its last commit holds, so it must notice if that is rolled back.
#[test]
fn a_start_marks_a_commit_that_a_kill_had_left_unmarked() {
    let mut group = parted();
    let earlier = group.markers[&0];
    group.writer(1).call(&mut group, 0);
    group.run_until(2 * SECOND, |group| group.markers[&0] != earlier);
    let (_, marker) = group.start(0, Disk { marker: Some(earlier), ..Disk::default() });
    assert_eq!(marker, group.markers[&0]);
}

#[test]
fn a_forged_vote_completes_no_quorum() {
    let mut wired = Wired::new();
    wired.is_lost = |member, _| member == 2;
    let forged = wired.group.incarnation(3, 1).signature;
    wired.tamper = Box::new(move |member, replies| {
        for reply in replies {
            if let (3, Reply::Voted(voted)) = (member, reply) {
                voted.signature = forged;
            }
        }
    });
    wired.submit(1, Operation::put(vec![7]));
    assert!(wired.finish(1).unwrap_err().outcome_unknown);
}

#[test]
fn a_client_counts_no_member_that_lacks_its_map() {
    let mut wired = Wired::new();
    let mut moved = servers(&wired.group.map);
    moved[0].address = "elsewhere:1".into();
    let map = Map::sign(revise(&wired.group.map, &moved).unwrap().unwrap(), &key(OPERATOR));
    wired.is_lost = |_, request| matches!(request, Request::Map(_));
    wired.hear(3, Reply::Map(map.unwrap().signed().clone()));
    wired.submit(1, Operation::Get);
    assert!(wired.finish(1).is_err());
}

/// Each swap takes a disk away, with what was saved since the switch.
#[test]
fn a_second_swap_waits_until_the_first_newcomer_votes() {
    let sign = |body| Map::sign(body, &key(OPERATOR)).unwrap();
    let revised = |map: &Map, ids: [u8; 4]| revise(map, &ids.map(server)).unwrap().unwrap();
    let switching = sign(proceed(&sign(revised(&Group::new().map, [4, 1, 2, 3]))).unwrap());
    let blockers = |map: &Map, ids| {
        swap_blockers(map, &revised(map, ids), &Default::default(), |_| Some(switching.clone()))
    };
    assert_eq!(blockers(&switching, [5, 1, 2, 3]), []);
    let swapped = sign(revised(&switching, [5, 1, 2, 3]));
    assert_eq!(blockers(&swapped, [5, 6, 2, 3]), [swapped.node_with_key(&server(5).key).unwrap()]);
}

#[test]
fn a_disk_from_before_a_change_that_gave_it_slots_is_lost() {
    let mut group = crate::gains::beside_another(Default::default());
    group.set_script(|_, _, _| NEVER);
    let sign = |body| Map::sign(body, &key(OPERATOR)).unwrap();
    let copying = revise(&group.map, &[0, 1, 2, 3].map(server)).unwrap().map(sign);
    let settled = std::iter::successors(copying, |map| proceed(map).map(sign)).last().unwrap();
    let first = std::mem::replace(&mut group.map, settled);
    group.reboot(0);
    group.map = first;
    group.run(SECOND);
    assert_eq!(group.replicas[0].status().standing.condition, Condition::Lost);
}
