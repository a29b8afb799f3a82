//! Puts that reached only a liar.

use quorate_protocol::client::Operation;
use quorate_protocol::formats::ballot::{Ballot, Form};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use crate::group::{Group, NEVER, id};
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
