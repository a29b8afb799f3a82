//! Crowds on one key, at a round trip of 3 ms on the virtual clock, with three liars among ten members.

use quorate_member::pass::Settings;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::group::history::{Call, Ending};
use crate::group::{Conduct, Group};

const CONDUCTS: [Conduct; 3] = [Conduct::Silent, Conduct::Agreeable, Conduct::Mixed];

/// Every client makes one call at once. Returns how long they took.
fn crowd(conduct: Conduct, clients: usize, call: impl Fn(u64) -> Call) -> (Group, Micros) {
    let mut group = Group::new(1, 3, &[conduct; 3], clients, Settings::default());
    let began = group.now;
    (0..clients).for_each(|client| assert!(group.call(client, 0, call(client as u64 + 1))));
    assert!(group.run_until_idle(100 * SECOND), "{conduct:?}");
    assert_eq!(group.history.count(Ending::Unknown), 0, "{conduct:?}");
    let took = group.now - began;
    println!(
        "{conduct:?}: {clients} calls in {} ms, with {} writes",
        took / MILLISECOND,
        group.signed.writes.len()
    );
    (group, took)
}

#[test]
fn a_lone_write_takes_one_ballot_and_a_get_one_round() {
    let (mut group, _) = crowd(Conduct::Silent, 1, Call::Put);
    group.clients[0].keeps_promises = false;
    for call in [Call::Exchange(2), Call::Swap(2, 3), Call::Put(0), Call::Read] {
        group.call(0, 0, call);
        assert!(group.run_until_idle(SECOND));
        assert_eq!(group.history.entries.last().unwrap().rounds, 1, "{call:?}");
    }
    assert_eq!(group.history.broken_key(), None);
}

#[test]
fn a_kept_promise_needs_no_prepare() {
    let (mut group, _) = crowd(Conduct::Silent, 1, Call::Put);
    group.call(0, 0, Call::Exchange(2));
    assert!(group.run_until_idle(SECOND));
    let last = group.history.entries[1];
    assert_eq!((last.rounds, last.end.unwrap().1), (0, Ending::Done(Some(1))));
}

#[test]
fn a_few_puts_absorb_a_crowd_of_others() {
    for conduct in CONDUCTS {
        let (group, took) = crowd(conduct, 1000, Call::Put);
        assert!(took < SECOND && group.history.count(Ending::Absorbed) > 950, "{conduct:?}");
    }
}

#[test]
fn a_crowd_of_updates_takes_about_one_round_each() {
    for conduct in CONDUCTS {
        let (group, took) = crowd(conduct, 300, Call::Exchange);
        assert!(took < 300 * 8 * MILLISECOND, "{conduct:?}");
        let mut found = Vec::from_iter(
            group.history.entries.iter().map(|it| format!("{:?}", it.end.unwrap().1)),
        );
        found.sort();
        found.dedup();
        assert_eq!(found.len(), 300, "each replaces a different value");
    }
}

#[test]
fn a_get_keeps_up_with_sixty_four_writers() {
    for conduct in CONDUCTS {
        let mut group = Group::new(2, 3, &[conduct; 3], 68, Settings::default());
        for tick in 0..1000 {
            for client in 0..68 {
                let call = if client < 64 {
                    Call::Exchange(tick * 100 + client as u64 + 1)
                } else {
                    Call::Read
                };
                if group.clients[client].is_idle() {
                    group.call(client, 0, call);
                }
            }
            group.run_for(MILLISECOND);
        }
        let gets = group.history.entries.iter().filter(|it| it.call == Call::Read);
        let mut times = Vec::from_iter(gets.filter_map(|it| Some(it.end?.0 - it.began_at)));
        times.sort_unstable();
        let (p99, writes) = (times[times.len() * 99 / 100], group.signed.writes.len());
        println!(
            "{conduct:?}: {writes} writes, {} gets, median {} and p99 {p99} µs",
            times.len(),
            times[times.len() / 2]
        );
        assert!(writes > 150 && times.len() > 400 && p99 <= 3 * 3600, "{conduct:?}");
        assert_eq!(group.history.count(Ending::Unknown), 0);
    }
}
