//! The owner's client for a namespace's register, which has the namespace's admission.

use std::sync::Arc;

use quorate_protocol::client::{Client, Config, Tuning};
use quorate_protocol::credential::{Credential, Grant};
use quorate_protocol::crypto::Signed;
use quorate_protocol::rotation::{Decree, Rotation};

use crate::group::{Group, Plain, key};

/// Any server can show it that decree. It would then sign in a generation that the register lacks.
#[test]
fn it_takes_no_decree_of_the_namespace_itself() {
    let group = Group::new();
    let (cluster, writer, owner) = (group.map.cluster, group.writer(1), key(101));
    let (namespace, admission) = (writer.namespace, writer.credential.admission.clone());
    let rotation =
        Rotation { namespace, generation: 2, complete: true, serial: 1, members: Vec::new() };
    let decree = Decree(Arc::new((admission.clone(), Signed::new(&cluster, &owner, rotation))));
    assert!(decree.is_valid(&cluster));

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
    assert!(!client.learn_rotation(&decree));
    assert!(client.rotation().is_none());
}
