//! Keeps promises from going void while a test is being set up.
//!
//! A replica's minimum ballot passes each promise after ten seconds, but waits for a writer that still
//! has its turn. No client asks for a turn of over a minute, so this speaks the protocol itself.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use quorate_client::ClientConfig;
use quorate_net::{Endpoint, Event};
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::messages::{Ask, Prepare, Tell, Verdict};
use quorate_protocol::map::{Node, NodeId};
use quorate_protocol::record::Id;
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Reply, Request};

use crate::fixture::{Fixture, PATIENCE};

const KEY: Id = Id([7; 16]);

/// The turn of a spare key on every replica of one group.
pub struct LongTurn {
    endpoint: Endpoint,
    nodes: BTreeSet<NodeId>,
    ballot: Ballot,
}

impl LongTurn {
    /// Its sessions pass no relay.
    pub fn take(cluster: &Fixture) -> Self {
        let config = ClientConfig::load(&cluster.manifest().client_config).unwrap();
        let (map, access) = (config.newest_map().unwrap(), config.access().unwrap());
        let mut endpoint = Endpoint::new(&access.key).unwrap();
        for (&id, node) in &map.nodes {
            let entry = cluster.nodes().into_iter().find(|it| it.name == node.name).unwrap();
            endpoint.connect(id, &Node { address: entry.address.to_string(), ..node.clone() });
        }
        let ballot = Ballot::at(Era::FIRST, Now::read().wall);
        let ceiling = Ceiling {
            namespace: access.credential.holder().namespace,
            signer: access.key.public(),
            era: ballot.era,
            counter: ballot.counter + 1,
            clock: 0,
        };
        let ceiling = Request::Ceiling(Box::new(Signed::new(&map.cluster, &access.key, ceiling)));
        let credential = Some(Box::new(access.credential.clone()));
        let hello = Request::Hello { credential, epoch: map.epoch() };
        let prepare = Prepare { ballot, turn: u32::MAX, is_urgent: false };

        let (mut connected, mut nodes, began) = (BTreeSet::new(), BTreeSet::new(), Instant::now());
        while nodes.len() < map.nodes.len() {
            assert!(began.elapsed() < PATIENCE, "only {nodes:?} have given the turn");
            let mut events = Vec::new();
            endpoint.flush();
            endpoint.poll(Some(Duration::from_millis(20)), |event| events.push(event)).unwrap();
            if events.is_empty() {
                for &node in connected.difference(&nodes) {
                    endpoint.send(node, &ceiling);
                    endpoint.send(node, &Request::Ask(KEY, Ask::Prepare(prepare)));
                }
            }
            for event in events {
                match event {
                    Event::Connected(node) => {
                        endpoint.send(node, &hello);
                        connected.insert(node);
                    }
                    Event::Reply(node, Reply::Tell { tell: Tell::Verdict { verdict, .. }, .. }) => {
                        nodes.extend((verdict == Verdict::Promised).then_some(node));
                    }
                    _ => {}
                }
            }
        }
        Self { endpoint, nodes, ballot }
    }

    /// Lets the minimum rise again.
    pub fn leave(mut self) {
        for &node in &self.nodes {
            self.endpoint.send(node, &Request::Ask(KEY, Ask::Leave(self.ballot)));
        }
        self.endpoint.flush();
    }
}
