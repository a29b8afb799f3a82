//! A map that changes only what people call the servers. A driver asked to connect again to the
//! same address does nothing, so a machine that dropped its session would never hear of another.

use quorate_engine::client::{Event, Output};
use quorate_member::Machine;
use quorate_protocol::map::Map;
use quorate_protocol::wire::{Reply, Request};

use crate::clients::{client, first_bounds};
use crate::group::{Group, OPERATOR, key};

#[test]
fn a_client_keeps_its_sessions_to_renamed_servers() {
    let group = Group::new();
    let (mut client, node) = (client(&group), group.node(0));
    client.poll(group.clock(), &mut Vec::new());

    let mut body = group.map.draft_next();
    body.nodes.values_mut().for_each(|node| node.provider.push('2'));
    body.nodes.values_mut().for_each(|node| node.name.push('2'));
    body.nodes.get_mut(&group.node(1)).unwrap().address.push('2');
    let map = Map::sign(body, &key(OPERATOR)).unwrap();
    let mut standing = group.replicas[0].status().standing;
    (standing.epoch, standing.map) = (map.epoch(), map.digest());
    for reply in
        [Reply::Map(map.signed().clone()), Reply::Standing(standing.into()), first_bounds()]
    {
        client.handle(group.clock(), Event::Reply(node, reply));
    }

    let mut outputs = Vec::new();
    client.poll(group.clock(), &mut outputs);
    let dialled = outputs.iter().filter_map(|output| match output {
        Output::Connect(node, _) => Some(*node),
        _ => None,
    });
    assert_eq!(dialled.collect::<Vec<_>>(), [group.node(1)]);
    assert!(
        outputs
            .iter()
            .any(|o| matches!(o, Output::Send(to, Request::Lookup { .. }) if *to == node))
    );
}
