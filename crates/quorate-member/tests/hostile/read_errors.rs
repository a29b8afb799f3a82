//! Records that the disk can't read for a while.

use quorate_protocol::record::Key;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::group::{Group, id};
use crate::writes;

/// A group in which only `holders` have a record, which none of them can read.
fn with_failing_reads(holders: &[usize]) -> (Group, Key) {
    let mut group = Group::with(|it| it.passes.acceptor.batch_bytes = 0);
    let (writer, ballot) = (group.writer(1), writes::ballot(1));
    let key = Key { namespace: writer.namespace, id: id(0) };
    let callers = Vec::from_iter(holders.iter().map(|&member| writer.call(&mut group, member)));
    for caller in callers {
        group.send(caller, writer.write(writes::item(key.id, ballot, "v")));
    }
    group.run(3 * MILLISECOND);
    holders.iter().for_each(|&member| group.disks[member].damage(key));
    (group, key)
}

#[test]
fn a_record_that_no_holder_can_read_is_not_given_up() {
    let (mut group, key) = with_failing_reads(&[0, 1, 2]);
    group.run(70 * SECOND);
    assert!((0..4).all(|member| group.is_voting(member)));
    group.disks.iter().for_each(|disk| disk.recover());
    assert!(group.disks[..3].iter().all(|disk| disk.top(&key).is_some()));
    group.run_until(3 * SECOND + group.tuning.passes.longest_pause, |group| {
        group.disks[3].top(&key).is_some()
    });
}

/// It may be chosen until the peers' minimum ballots have passed it.
#[test]
fn a_write_that_all_peers_lack_is_given_up_only_once_it_can_never_be_chosen() {
    let (mut group, key) = with_failing_reads(&[0]);
    group.run(10 * SECOND);
    assert!(group.disks[0].write(&key).is_err());
    group.run(25 * SECOND);
    assert_eq!(group.disks[0].write(&key), Ok(None));
    assert!(group.is_voting(0));
}
