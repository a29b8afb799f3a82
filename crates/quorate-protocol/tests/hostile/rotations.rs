//! A rotation of the data key, against a replica that had missed a write.

use std::sync::Arc;

use quorate_protocol::batch::Item;
use quorate_protocol::crypto::{PublicKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::record::{Key, Version};
use quorate_protocol::rotation::{Decree, Member, Rotation};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use crate::group::{Group, Writer, id, key};

/// Offers a decree that begins the second generation.
pub fn decree(group: &Group, writer: &Writer, serial: u32, members: &[PublicKey]) -> Request {
    let members =
        members.iter().map(|&key| Member { key, generation: 2, share: "".into() }).collect();
    let rotation =
        Rotation { namespace: writer.namespace, generation: 2, complete: false, serial, members };
    let rotation = Signed::new(&group.map.cluster, &key(101), rotation);
    let decree = Decree(Arc::new((writer.credential.admission.clone(), rotation)));
    Request::Learn(Fact::Rotation(decree))
}

#[test]
fn a_merge_goes_back_for_an_old_record_that_repair_passed_over() {
    let mut group = Group::new();
    let writer = group.writer(1);
    let callers = [0, 1, 2, 3].map(|member| writer.call(&mut group, member));
    for &caller in &callers[1..] {
        let version = Version { generation: 1, counter: 1, tag: 0, step: 0 };
        let item = Item { id: id(1), version, bid: None, ciphertext: "old".into() };
        group.send(caller, writer.write(item));
    }
    group.run(5 * MILLISECOND);
    for caller in callers {
        group.send(caller, decree(&group, &writer, 0, &[writer.key.public()]));
    }
    let record = Key { namespace: writer.namespace, id: id(1) };
    let holds = |group: &Group| group.disks[0].record(&record).unwrap().is_some();
    group.run(10 * SECOND);
    assert!(!holds(&group), "a closed replica takes no old record");

    group.reboot(0);
    group.run(10 * SECOND);
    assert!(group.is_voting(0) && holds(&group));
}
