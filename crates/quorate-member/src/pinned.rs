//! Pins the names of the notes, and the values that this crate defines. The protocol's tests pin the other values.

use borsh::BorshDeserialize;
use quorate_protocol::crypto::{Cluster, Digest, HashDomain, SecretKey, Signed};
use quorate_protocol::incarnation::{Condition, Incarnation};
use quorate_protocol::map::{NodeId, SlotSet};
use quorate_protocol::storage::FORMAT;
use quorate_protocol::wire::Cursor;

use crate::state::{Commits, Identity, Name};

#[test]
fn a_changed_note_needs_a_new_format() {
    let name = |kind| Name::deserialize(&mut &[&[kind][..], &[0; 64]].concat()[..]).ok();
    let names = Vec::from_iter((0..=u8::MAX).filter_map(name));
    let key = SecretKey::from_seed([1; 32]);
    let cluster = Cluster { operator: key.public(), nonce: 1 };
    let incarnation = Incarnation { node: NodeId(2), number: 3, nonce: 4 };
    let identity = Identity {
        key: key.public(),
        incarnation: Some(Signed::new(&cluster, &key, incarnation)),
        condition: Condition::Unproven,
        merged: SlotSet::from_fn(|slot| slot % 3 == 0),
        lineage: vec![Cursor { issuer: 5, position: 6 }],
    };
    let digest =
        Digest::of(HashDomain::Record, &(names, identity, Commits { last: 7, previous: 8 }));
    assert_eq!(
        (FORMAT, u64::from_le_bytes(*digest.0.first_chunk().unwrap())),
        ("log-4", 13632187814792521030),
        "change both or neither; see CONTRIBUTING.md"
    );
}
