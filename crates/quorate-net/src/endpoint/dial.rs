//! Keeping a session open to each wanted replica.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::map::{Node, NodeId};

use super::{Endpoint, Event, Phase};
use crate::socket;
use crate::stream::Failure;

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// A finished lookup: whose, of which name, and its result.
type Lookup = (NodeId, String, io::Result<Vec<SocketAddr>>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting(Instant),
    Resolving,
    Using(u64),
}

struct Peer {
    address: String,
    key: PublicKey,
    state: State,
    /// The name's other addresses, last first. An attempt fails only when all have.
    untried: Vec<SocketAddr>,
    backoff: Duration,
    dialled: Instant,
}

pub(super) struct Dialler {
    peers: HashMap<NodeId, Peer>,
    due: BTreeSet<(Instant, NodeId)>,
    /// Holds at most one for each lookup begun, and a peer has one under way at a time.
    lookups: (Sender<Lookup>, Receiver<Lookup>),
}

impl Dialler {
    pub(super) fn new() -> Self {
        Self { peers: HashMap::default(), due: BTreeSet::new(), lookups: channel() }
    }

    pub(super) fn connection(&self, id: NodeId) -> Option<u64> {
        match self.peers.get(&id)?.state {
            State::Using(connection) => Some(connection),
            State::Waiting(_) | State::Resolving => None,
        }
    }

    pub(super) fn next_dial(&self) -> Option<Instant> {
        self.due.first().map(|&(due, _)| due)
    }
}

impl Endpoint {
    /// Keeps a session open to `node`, whose first frame must be a `Hello`. Asked again with
    /// another address or key, it ends the old session first.
    pub fn connect(&mut self, id: NodeId, node: &Node) {
        if let Some(old) = self.dialler.peers.get(&id) {
            if old.address == node.address && old.key == node.key {
                return;
            }
            let connection = self.dialler.connection(id).and_then(|id| self.connections.get(&id));
            if connection.is_some_and(|connection| connection.phase == Phase::Open) {
                self.ended.push(Event::Disconnected(id, Failure::Moved.to_string()));
            }
            self.forget(id);
        }
        let now = Instant::now();
        let peer = Peer {
            address: node.address.clone(),
            key: node.key,
            state: State::Waiting(now),
            untried: Vec::new(),
            backoff: FIRST_BACKOFF,
            dialled: now,
        };
        self.dialler.peers.insert(id, peer);
        self.dialler.due.insert((now, id));
    }

    /// Ends the session to `id` at once, and stops dialling. No event follows.
    pub fn disconnect(&mut self, id: NodeId) {
        self.forget(id);
        self.ended.retain(|event| !matches!(event, Event::Disconnected(node, _) if *node == id));
    }

    fn forget(&mut self, id: NodeId) {
        match self.dialler.peers.remove(&id).map(|peer| peer.state) {
            Some(State::Waiting(due)) => _ = self.dialler.due.remove(&(due, id)),
            Some(State::Using(connection)) => _ = self.remove(connection),
            Some(State::Resolving) | None => {}
        }
    }

    /// Begins the attempts that are due, and carries on with those whose names have resolved.
    pub(super) fn dial(&mut self, now: Instant) {
        while let Some(&(due, id)) = self.dialler.due.first()
            && due <= now
        {
            self.dialler.due.pop_first();
            let Some(peer) = self.dialler.peers.get_mut(&id) else { continue };
            peer.state = State::Resolving;
            match peer.address.parse() {
                Ok(address) => self.attempt(id, address),
                Err(_) => {
                    let name = peer.address.clone();
                    self.resolve(id, name);
                }
            }
        }
        while let Ok((id, name, result)) = self.dialler.lookups.1.try_recv() {
            let wanted = |peer: &&mut Peer| peer.state == State::Resolving && peer.address == name;
            let Some(peer) = self.dialler.peers.get_mut(&id).filter(wanted) else { continue };
            let failure = match result {
                Ok(addresses) => {
                    peer.untried = addresses.into_iter().rev().collect();
                    io::Error::other("the name has no address")
                }
                Err(error) => error,
            };
            self.lost(id, false, failure.into());
        }
    }

    fn resolve(&mut self, id: NodeId, name: String) {
        let (results, waker) = (self.dialler.lookups.0.clone(), self.waker());
        let spawned = std::thread::Builder::new().name("resolve".into()).spawn(move || {
            let addresses = name.to_socket_addrs().map(Iterator::collect);
            let _ = results.send((id, name, addresses));
            waker.wake();
        });
        if let Err(error) = spawned {
            self.lost(id, false, error.into());
        }
    }

    fn attempt(&mut self, id: NodeId, address: SocketAddr) {
        let Some(peer) = self.dialler.peers.get_mut(&id) else { return };
        peer.dialled = Instant::now();
        let tls = self.tls.dial(peer.key, address.ip());
        match tls.and_then(|tls| self.add(socket::dial(address)?, tls, Some(id))) {
            Ok(connection) => {
                self.dialler.peers.entry(id).and_modify(|p| p.state = State::Using(connection));
            }
            Err(error) => self.lost(id, false, error.into()),
        }
    }

    /// Goes on to the peer's next address, or reports `failure` and schedules another attempt.
    pub(super) fn lost(&mut self, id: NodeId, was_open: bool, failure: Failure) {
        let Some(peer) = self.dialler.peers.get_mut(&id) else { return };
        if !was_open && let Some(address) = peer.untried.pop() {
            return self.attempt(id, address);
        }
        peer.untried.clear();
        // A session that is denied as soon as it opens must back off like a failed dial.
        if was_open && peer.dialled.elapsed() > MAX_BACKOFF {
            peer.backoff = FIRST_BACKOFF;
        }
        let due = Instant::now() + peer.backoff.mul_f64(rand::random_range(0.75..=1.0));
        peer.backoff = MAX_BACKOFF.min(peer.backoff * 2);
        peer.state = State::Waiting(due);
        self.dialler.due.insert((due, id));
        let reason = format!("{}: {failure}", peer.address.escape_debug());
        self.ended.push(Event::Disconnected(id, reason));
    }
}
