use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use quorate_protocol::map::{Map, MapBody, MapError, NodeId};

use crate::samples::{map, operator, owner, signed};

/// The map reached from the first by these changes of address.
fn descend(ports: &[u8]) -> Map {
    ports.iter().fold(map(1), |map, port| {
        let mut body = map.draft_next();
        body.nodes.get_mut(&NodeId(0)).unwrap().address = format!("s0.example:{port}");
        Map::sign(body, &operator()).unwrap()
    })
}

proptest! {
    #[test]
    fn a_map_advances_only_to_a_descendant(ours in vec(0..2u8, 0..4), theirs in vec(0..2u8, 0..5)) {
        let (held, offered) = (descend(&ours), descend(&theirs));
        let expected = if theirs.len() <= ours.len() {
            Err(MapError::Old(offered.epoch()))
        } else if theirs.starts_with(&ours) {
            Ok(offered.digest())
        } else {
            Err(MapError::Forked(held.epoch()))
        };
        prop_assert_eq!(held.advance(offered.signed().clone()).map(|map| map.digest()), expected);
    }
}

#[test]
fn only_the_operator_signs_maps() {
    let refusal = |offered| map(1).advance(Arc::new(offered)).unwrap_err();
    let mut body = map(1).draft_next();
    assert_eq!(refusal(signed(&owner(), body.clone())), MapError::Unsigned);

    let mut edited = signed(&operator(), body.clone());
    edited.body.layout.slots[0] = 1;
    assert_eq!(refusal(edited), MapError::Unsigned);

    body.cluster.operator = owner().public();
    let usurped = Map::sign(body, &owner()).unwrap();
    assert_eq!(refusal((**usurped.signed()).clone()), MapError::Foreign);
}

#[test]
fn a_map_that_breaks_a_rule_is_refused_even_if_signed() {
    let breaches: [fn(&mut MapBody); 7] = [
        |body| body.faults = 2,
        |body| body.layout.slots.truncate(1),
        |body| body.layout.slots[9] = 2,
        |body| body.layout.groups.get_mut(&0).unwrap()[0] = NodeId(1),
        |body| body.layout.groups.get_mut(&0).unwrap()[0] = NodeId(4),
        |body| drop(body.nodes.remove(&NodeId(0))),
        |body| body.nodes.get_mut(&NodeId(0)).unwrap().key = body.nodes[&NodeId(1)].key,
    ];
    for (index, breach) in breaches.iter().enumerate() {
        let mut body = map(1).draft_next();
        breach(&mut body);
        assert!(matches!(Map::sign(body, &operator()), Err(MapError::Invalid(_))), "{index}");
    }
}
