//! A member that answers lookups at once, and gives their values truly but late.

use std::collections::{BTreeMap, VecDeque};

use quorate_engine::client::Operation;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Cell, Reply};

use crate::wired::{STEP, Wired};

const KEYS: usize = 500;
const LIAR: usize = 0;
const LATE: Micros = 840 * MILLISECOND;

fn holding(length: usize) -> Wired {
    let mut wired = Wired::new();
    (0..KEYS).for_each(|key| _ = wired.perform(key, Operation::put(vec![7; length])));
    wired.run(SECOND);
    wired
}

/// These members defer every value. Each sends those that are [`LATE`], and if it `trickles` one more in each step.
fn defer(wired: &mut Wired, members: std::ops::Range<usize>, trickles: bool) {
    let mut states: [(Micros, VecDeque<(Micros, Reply)>); 4] = Default::default();
    wired.tamper = Box::new(move |member, replies| {
        let (now, owed) = &mut states[member];
        *now += STEP;
        for reply in replies.iter_mut().filter(|_| members.contains(&member)) {
            let Reply::Found { request, found } = reply else { continue };
            for (number, cell) in &mut found.cells {
                if let Cell::Value(write) = std::mem::replace(cell, Cell::Deferred) {
                    let (request, number, write) = (*request, *number, Some(Box::new(write)));
                    owed.push_back((*now + LATE, Reply::Deferred { request, number, write }));
                }
            }
        }
        replies.extend(owed.pop_front_if(|_| trickles).map(|it| it.1));
        replies.extend(std::iter::from_fn(|| owed.pop_front_if(|it| it.0 <= *now)).map(|it| it.1));
    });
}

/// Begins six gets in each step. Returns the percentage that took over half of [`LATE`].
fn slow_percent(wired: &mut Wired, time: Micros) -> usize {
    let (mut began, mut slow, mut count) = (BTreeMap::new(), 0, 0);
    let end = wired.group.now + time;
    while wired.group.now < end || !began.is_empty() {
        for _ in (0..6).filter(|_| wired.group.now < end).collect::<Vec<_>>() {
            if let Some(key) = Some(count % KEYS).filter(|it| !began.contains_key(it)) {
                began.insert(key, wired.group.now);
                wired.submit(key, Operation::Get);
            }
            count += 1;
        }
        wired.run(STEP);
        for (key, result) in std::mem::take(&mut wired.ended) {
            assert_eq!(result.err(), None);
            slow +=
                usize::from(wired.group.now - began.remove(&(key as usize)).unwrap() > LATE / 2);
        }
    }
    100 * slow / count
}

#[test]
fn late_values_pass_for_no_queue_while_other_members_give_theirs_at_once() {
    let mut wired = holding(8000);
    defer(&mut wired, LIAR..LIAR + 1, true);
    assert_eq!(slow_percent(&mut wired, 20 * SECOND), 0);
}

#[test]
fn a_member_at_the_clients_own_provider_is_passed_over_if_its_values_stay_late() {
    let mut wired = holding(8000);
    let provider = wired.client.map().nodes.values().nth(LIAR).unwrap().provider.clone();
    wired.client.set_provider(Some(provider));
    defer(&mut wired, LIAR..LIAR + 1, true);
    let slow = slow_percent(&mut wired, 30 * SECOND);
    assert!(slow < 2, "{slow}% of the gets were slow");
}

#[test]
fn a_time_when_every_disk_was_slow_excuses_no_member_for_good() {
    let mut wired = holding(10);
    defer(&mut wired, 0..4, false);
    slow_percent(&mut wired, 5 * SECOND);
    wired.tamper = Box::new(|_, _| {});
    slow_percent(&mut wired, 90 * SECOND);
    defer(&mut wired, LIAR..LIAR + 1, false);
    assert_eq!(slow_percent(&mut wired, 10 * SECOND), 0);
}
