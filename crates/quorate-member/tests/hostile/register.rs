//! The owner's client for a namespace's register, which has the namespace's admission.

use quorate_engine::client::{Client, Config, Tuning};
use quorate_protocol::credential::{Credential, Grant};
use quorate_protocol::crypto::Signed;

use crate::clients::Plain;
use crate::eras::{rotation, sign};
use crate::group::{Group, key};

/// Any server can show it that charter. It would then sign in an era that the register lacks.
#[test]
fn it_takes_no_charter_of_the_namespace_itself() {
    let group = Group::new();
    let (cluster, writer, owner) = (group.map.cluster, group.writer(1), key(101));
    let (namespace, admission) = (writer.namespace, writer.credential.admission.clone());
    let charter = sign(&group, rotation(&group, 2, &[]).finish_rotation());
    assert!(charter.clone().verify(&cluster).is_some());

    let grant = Grant {
        namespace: namespace.register(),
        holder: owner.public(),
        ..writer.credential.grant.body
    };
    let credential = Credential { admission, grant: Signed::new(&cluster, &owner, grant) };
    let config = Config {
        map: group.map.clone(),
        credential,
        key: owner,
        seed: [0; 32],
        tuning: Tuning::default(),
    };
    let mut client = Client::new(config, Plain);
    assert!(!client.learn_era(charter));
    assert_eq!(client.eras().certificates().count(), 0);
}
