use super::*;
use quorate_protocol::credential::Role;
use quorate_protocol::crypto::{Cluster, SecretKey};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::Node;
use quorate_protocol::placement::{first_map, revise};

fn key(n: u8) -> PublicKey {
    SecretKey::from_seed([n; 32]).public()
}

/// Sessions under a map of servers 0 to 3, and the next map, which brings in server 4.
fn sessions() -> (Sessions, Map) {
    let operator = SecretKey::from_seed([100; 32]);
    let node = |n| Node {
        name: format!("s{n}"),
        provider: "p".into(),
        address: format!("s{n}:1"),
        key: key(n),
    };
    let cluster = Cluster { operator: operator.public(), nonce: 0 };
    let map =
        Map::sign(first_map(cluster, 1, &[0, 1, 2, 3].map(node)).unwrap(), &operator).unwrap();
    let next = revise(&map, &[0, 1, 2, 4].map(node)).unwrap().unwrap();
    let standing = Standing::of(&map, Condition::Voting);
    (Sessions::new(map, standing, 0), Map::sign(next, &operator).unwrap())
}

#[test]
fn a_server_that_called_before_its_map_is_admitted_with_it_and_keeps_few_sessions() {
    let (mut sessions, next) = sessions();
    (0..10).for_each(|id| sessions.opened(id, key(4), 0));
    assert!(sessions.outputs.is_empty());

    sessions.announce(&next, Standing::of(&next, Condition::Voting));
    let newcomer = next.node_with_key(&key(4)).unwrap();
    let is_admission =
        |o: &Output| matches!(o, Output::Admit(_, c) if *c == Caller::Peer(newcomer));
    assert!(sessions.outputs.iter().any(is_admission));
    assert_eq!(sessions.count(), SESSIONS_PER_PEER);
    assert_eq!(sessions.reached_by(next.nodes.keys().copied()), 1);

    (0..10).for_each(|id| sessions.closed(id));
    assert_eq!(sessions.reached_by(next.nodes.keys().copied()), 0);
}

#[test]
fn every_way_that_a_session_ends_takes_it_out_of_the_indexes() {
    let (mut sessions, _) = sessions();
    let namespace = Namespace([1; 8]);
    for id in 10..13 {
        let grant = Grant { namespace, holder: key(id), role: Role::Reader, expires: Some(1) };
        sessions.opened(id.into(), key(id), 0);
        sessions.admit_client(id.into(), grant.holder());
        let session = sessions.get(id.into()).unwrap();
        (session.grant, session.epoch) = (Some(grant), Some(1));
    }
    sessions.opened(0, key(0), 0);

    sessions.closed(10);
    sessions.revoke(Holder { namespace, key: key(11) });
    assert_eq!(sessions.clients_of(namespace), [12]);
    // The last credential has expired, and the peer has never said hello.
    sessions.sweep(Now { steady: 2 * STRANGER_PATIENCE, wall: 1 });
    assert_eq!((sessions.count(), sessions.of_clients.len(), sessions.of_peers.len()), (0, 0, 0));
}
