//! The operator's key, against a namespace's secrecy.

use std::sync::Arc;

use quorate_protocol::credential::Admission;
use quorate_protocol::crypto::Signed;
use quorate_protocol::rotation::{Decree, Rotation};

use crate::group::{Group, OPERATOR, client, key};

/// A decree hands out the next data key, so whoever can make one can read all later writes.
#[test]
fn a_client_takes_a_data_key_only_from_its_own_owner() {
    let group = Group::new();
    let (cluster, writer) = (group.map.cluster, group.writer(1));
    let decree = |owner| {
        let admission =
            Admission { owner: key(owner).public(), ..writer.credential.admission.body.clone() };
        let (namespace, members) = (writer.namespace, Vec::new());
        let rotation = Rotation { namespace, generation: 2, complete: false, serial: 1, members };
        Decree(Arc::new((
            Signed::new(&cluster, &key(OPERATOR), admission),
            Signed::new(&cluster, &key(owner), rotation),
        )))
    };
    let (usurper, owner) = (99, 101);
    let mut client = client(&group);
    assert!(!client.learn_rotation(&decree(usurper)));
    assert!(client.learn_rotation(&decree(owner)));
}
