//! Puts that reached only a liar.

use quorate_engine::client::Operation;
use quorate_protocol::formats::ballot::{Ballot, Form};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Refusal, Reply, Request};

use crate::group::{Group, LONG_AGO, NEVER, id};
use crate::passes::write;
use crate::wired::Wired;
use crate::writes;

const LIAR: usize = 3;
/// An honest member whose promises always come last.
const FAR: usize = 2;

#[test]
fn a_comparison_ends_though_its_prepares_and_its_gets_find_different_values() {
    let mut group = Group::new();
    group.set_script(|from, _, _| if from == LIAR { NEVER } else { MILLISECOND });
    let writer = group.writer(1);
    for (counter, value, members) in [(1, "saved", 0..4), (2, "stray", LIAR..4)] {
        let item = writes::item(id(1), writes::ballot(counter), value);
        members.for_each(|member| assert!(write(&mut group, &writer, member, item.clone())));
    }

    let mut wired = Wired::join(group, &writer, 0);
    wired.is_lost = |member, request| match request {
        Request::Lookup { lookup, .. } if lookup.prepare.is_none() => member == LIAR,
        Request::Lookup { .. } | Request::Ask(..) => member == FAR,
        _ => false,
    };
    let swap = |found: Option<&[u8]>| (found == Some(b"saved")).then(|| b"swapped".to_vec());
    assert_eq!(wired.perform(1, Operation::update(swap)), Some("stray".into()));
    let tops = wired.group.disks.iter().filter_map(|disk| disk.top(&writer.key_of(1)));
    assert!(tops.filter(|top| top.ciphertext() == "stray").count() >= 3, "it is not saved");
}

#[test]
fn a_put_that_a_liar_kept_from_before_the_upgrade_replaces_no_later_write() {
    let mut wired = Wired::new();
    wired.perform(1, Operation::put("later".into()));
    let ballot = Ballot { form: Form::Record, ..writes::ballot(u64::MAX) };
    let kept = wired.group.writer(1).sign(writes::item(id(1), ballot, "kept"));
    wired.group.disks[LIAR].plant(kept);
    wired.restart(LIAR);
    wired.run(3 * SECOND);
    wired.is_lost = |member, _| member == FAR;
    assert_eq!(wired.perform(1, Operation::Get), Some("later".into()));
}

#[test]
fn a_failed_comparison_ends_a_put_that_refusals_made_unknown() {
    let mut wired = Wired::new();
    wired.group.set_script(|from, _, _| if from == LIAR { NEVER } else { MILLISECOND });
    wired.is_lost = |member, request| member != LIAR && matches!(request, Request::Write { .. });
    let began = wired.group.now;
    wired.submit(1, Operation::put("stray".into()));
    wired.run(SECOND / 10);
    let top = wired.group.disks[LIAR].top(&wired.group.writer(1).key_of(1)).unwrap();
    wired.is_lost = |_, _| true;
    while wired.ended.is_empty() {
        for member in 0..LIAR {
            for ballot in [Some(top.header().ballot), None] {
                wired.hear(member, Reply::Declined { id: id(1), ballot, why: Refusal::OverQuota });
            }
        }
        wired.run(MILLISECOND);
    }
    assert!(wired.finish(1).is_err() && wired.group.now < began + 4 * SECOND);

    wired.is_lost = |member, _| member == LIAR;
    (0..LIAR).for_each(|member| wired.restart(member));
    assert_eq!(wired.perform(1, Operation::update(|_| None)), None);
    let key = wired.group.writer(1).key_of(1);
    let tops = wired.group.disks.iter().filter_map(|disk| disk.top(&key));
    let later = tops.filter(|it| it.header().ballot > top.header().ballot);
    assert_eq!(later.count(), 3, "the put can still take effect");
}

/// The put can't be chosen any more, but a later call can still take it as its parent.
#[test]
fn a_failed_comparison_ends_an_unknown_put_that_the_watermark_has_passed() {
    const HOLDER: usize = 0;
    let mut wired = Wired::new();
    let is_cut = |from, to| from == HOLDER || to == HOLDER || to == FAR;
    wired.group.set_script(move |from, to, _| if is_cut(from, to) { NEVER } else { MILLISECOND });
    wired.is_lost = |member, request| member != HOLDER && matches!(request, Request::Write { .. });
    wired.submit(1, Operation::put("stray".into()));
    assert!(wired.finish(1).is_err());
    wired.is_lost = |member, _| member == HOLDER;
    wired.run(2 * LONG_AGO);
    assert_eq!(wired.perform(1, Operation::update(|_| None)), None);

    // Only one of the others has that watermark.
    wired.is_lost = |member, _| member == 1;
    let append = |found: Option<&[u8]>| Some([found.unwrap_or_default(), b"+"].concat());
    assert_eq!(wired.perform(1, Operation::update(append)), None, "the key has come back");
}
