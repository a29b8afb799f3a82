//! A group that gains the slots of another.

use quorate_member::{Machine, Tuning};
use quorate_protocol::map::{Map, MapBody, NodeId, slot};
use quorate_protocol::placement::revise;
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use crate::group::{Group, NEVER, OPERATOR, key, server};
use crate::passes::{held, put, write};

const GAINED: Id = Id([u8::MAX; 16]);

pub fn install(group: &mut Group, body: MapBody) {
    group.map = Map::sign(body, &key(OPERATOR)).unwrap();
    for member in 0..4 {
        let operator = group.call(member, key(OPERATOR).public(), None);
        group.send(operator, Request::Map(group.map.signed().clone()));
    }
    group.run(SECOND);
}

/// The group, in a map that gives one slot to another.
pub fn beside_another(tuning: Tuning) -> Group {
    Group::in_map(tuning, |body| {
        body.nodes.extend((4..8).map(|i| (NodeId(i.into()), server(i))));
        body.layout.groups.insert(1, (4..8).map(NodeId).collect());
        body.layout.slots[slot(&GAINED)] = 1;
        (body.next_node, body.next_group) = (8, 2);
    })
}

/// Begins to remove that other group.
pub fn begin_copy(group: &mut Group) {
    let body = revise(&group.map, &[0, 1, 2, 3].map(server)).unwrap().unwrap();
    install(group, body);
}

/// The group, while it copies the one slot of a group that is being removed.
pub fn copying() -> Group {
    let mut group = beside_another(Tuning::default());
    begin_copy(&mut group);
    group
}

/// The old owners never answer, so the copy can't end.
#[test]
fn a_rebooted_member_votes_before_it_fetches_what_its_peers_have_copied() {
    let mut group = copying();
    group.set_script(|_, to, _| if to == 3 { NEVER } else { MILLISECOND });
    for writer in [1, 2].map(|namespace| group.writer(namespace)) {
        for member in 0..3 {
            assert!(write(&mut group, &writer, member, put(0, 1)));
            group.disks[member].plant(writer.sign((GAINED, put(0, 1).1)));
        }
    }
    group.reboot(3);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(SECOND / 2);
    assert!(group.is_voting(3) && held(&group, 3, 0) == Some(1));
    assert!(!group.replicas[3].status().copied, "it will not go back for the key");
}
