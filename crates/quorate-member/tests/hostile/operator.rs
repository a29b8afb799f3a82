//! The operator's key, against a namespace's secrecy.

use quorate_protocol::credential::Admission;
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::era::EraCertificate;

use crate::clients::client;
use crate::eras::rotation;
use crate::group::{Group, OPERATOR, key};

/// A charter hands out the next data key, so whoever can make one can read all later writes.
#[test]
fn a_client_takes_a_data_key_only_from_its_own_owner() {
    let group = Group::new();
    let (cluster, writer) = (group.map.cluster, group.writer(1));
    let charter = |owner| {
        let admission =
            Admission { owner: key(owner).public(), ..writer.credential.admission.body.clone() };
        EraCertificate::Charter(Box::new((
            Signed::new(&cluster, &key(OPERATOR), admission),
            Signed::new(&cluster, &key(owner), rotation(&group, 2, &[])),
        )))
    };
    let (usurper, owner) = (99, 101);
    let mut client = client(&group);
    assert!(!client.learn_era(charter(usurper)));
    assert!(client.learn_era(charter(owner)));
}
