//! What a replica shows while a commit is under way.

use quorate_protocol::fact::Fact;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group::{Group, id};
use crate::passes::{put, write};
use crate::writes;

#[test]
fn a_record_is_shown_only_once_it_is_durable() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    let is_shown = |group: &mut Group| {
        group.send(caller, writes::read(99, id(0)));
        group.run(MILLISECOND);
        !group.replies(caller).iter().find_map(writes::shown).unwrap().top.is_absent()
    };
    group.is_full = true;
    let ballot = writes::ballot(1);
    let item = writes::item(id(0), ballot, "");
    group.send(caller, writer.write(item));
    assert!((0..20).all(|_| !is_shown(&mut group)));
    group.is_full = false;
    group.run(SECOND);
    assert!(is_shown(&mut group));
}

#[test]
fn a_vote_waits_for_the_disk() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    group.run(SECOND);
    group.commit_time = SECOND;
    group.send(caller, writer.write(writes::item(id(0), writes::ballot(1), "")));
    group.run(SECOND - 10 * MILLISECOND);
    assert!(!group.replies(caller).iter().any(writes::is_vote));
    group.run(2 * SECOND);
    assert!(group.replies(caller).iter().any(writes::is_vote));
}

/// The store shows a commit before the replica hears of it. No answer may then go back behind an earlier
/// one, or call the new write final.
#[test]
fn answers_agree_while_the_store_is_ahead_of_its_replica() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);

    for (counter, commit_time, wait) in [(1, 0, SECOND), (2, 0, 0), (3, SECOND, 0)] {
        group.commit_time = commit_time;
        let item = writes::item(id(0), writes::ballot(counter), "");
        let end = group.disks[0].feed_end();
        group.send(caller, writer.write(item));
        group.run_until(SECOND, |group| group.disks[0].feed_end() > end);
        group.run(wait);
    }
    group.replies(caller);

    group.send(caller, writes::lookup(1, vec![id(0)], 1));
    group.send(caller, writes::read(2, id(0)));
    group.send(caller, writes::prepare(id(0), writes::ballot(4), 0));
    group.run(MILLISECOND);
    let answers = group.answers(caller);
    assert!(
        !answers.iter().any(writes::is_promise),
        "it hides a write that is about to get a vote"
    );
    let shown = Vec::from_iter(answers.iter().filter_map(|reply| match reply {
        Reply::Found { found, .. } => {
            Some((found.fingerprints[0], found.open_top(0).map_or(State::Final, |it| it.state)))
        }
        _ => writes::shown(reply).map(|it| (it.top.fingerprint, it.state)),
    }));
    let thrice = |counter| {
        let rank = writer.hash(writes::item(id(0), writes::ballot(counter), "")).rank();
        [(rank.fingerprint, State::Accepted); 3]
    };
    assert!(shown == thrice(2) || shown == thrice(3), "{shown:?}");
}

/// Member 0 hears of a later incarnation of itself while a write is unchecked, staged or with the disk.
#[test]
fn a_write_that_was_accepted_in_one_incarnation_gets_no_vote_in_the_next() {
    for wait in [0, 1, 30, 70] {
        let mut group = Group::new();
        let writer = group.writer(1);
        assert!(write(&mut group, &writer, 0, put(0, 1)));
        let (caller, peer) =
            (writer.call(&mut group, 0), group.call(0, group.key(1).public(), None));
        group.commit_time = 50 * MILLISECOND;
        for key in 1..3 {
            group.send(caller, writer.write(put(key, 1)));
            group.run(MILLISECOND);
        }
        group.run(wait * MILLISECOND);
        let votes = group.replies(caller).iter().filter(|it| writes::is_vote(it)).count();
        assert_eq!(votes, usize::from(wait > 50));
        group.send(peer, Request::Learn(Fact::Incarnation(group.incarnation(0, 100))));
        group.run(10 * SECOND);
        assert!(group.is_voting(0) && !group.replies(caller).iter().any(writes::is_vote));
    }
}
