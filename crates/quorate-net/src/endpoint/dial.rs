//! Keeping a session open to each wanted replica.
//!
//! A round tries each of a replica's addresses, and starts on the next without giving up on a slow
//! one, as in Happy Eyeballs (RFC 8305). It begins with the addresses that it already knows while
//! the name is looked up again, so a resolver that is down costs nothing. A stale address is
//! harmless, since only the holder of the replica's key can finish the handshake.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::map::{Node, NodeId};
use quorate_protocol::wire::Request;

use super::watchdog::Alarm;
use super::{Endpoint, Event, Phase};
use crate::socket;
use crate::stream::Failure;

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// How long an attempt runs alone before the next address is tried beside it.
const STAGGER: Duration = Duration::from_millis(250);
/// Whoever runs a replica also answers for its name, and each address tried takes a descriptor.
const MAX_ADDRESSES: usize = 8;

type Resolver = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;
/// A name, and what came of looking it up.
type Lookup = (String, io::Result<Vec<SocketAddr>>);

#[derive(Default)]
struct Round {
    tried: Vec<SocketAddr>,
    /// The connections whose handshakes are under way.
    attempts: Vec<(u64, SocketAddr)>,
    /// Why the last attempt to end failed.
    failure: Option<Failure>,
}

struct Peer {
    name: String,
    key: PublicKey,
    session: Option<u64>,
    /// It runs beside a session only while that is [silent](super::watchdog).
    round: Option<Round>,
    /// When to try the round's next address, or else to check the session, or else to begin a round.
    due: Option<Instant>,
    /// From the last lookup that gave any.
    resolved: Vec<SocketAddr>,
    last_good: Option<SocketAddr>,
    backoff: Duration,
    dialled: Instant,
}

impl Peer {
    fn disconnected(&self, id: NodeId, failure: &Failure) -> Event {
        Event::Disconnected(id, format!("{}: {failure}", self.name.escape_debug()))
    }

    /// The last good address comes first while the name still has it, and otherwise last.
    fn next_address(&self) -> Option<SocketAddr> {
        let round = self.round.as_ref()?;
        let current = self.last_good.filter(|good| self.resolved.contains(good));
        let mut addresses = current.iter().chain(&self.resolved).chain(&self.last_good);
        let has_room = round.tried.len() < 2 * MAX_ADDRESSES;
        addresses.find(|address| has_room && !round.tried.contains(address)).copied()
    }
}

pub(super) struct Dialler {
    peers: HashMap<NodeId, Peer>,
    due: BTreeSet<(Instant, NodeId)>,
    /// The last good address of each name that was in use at the last reset.
    remembered: HashMap<String, SocketAddr>,
    resolver: Arc<Resolver>,
    /// A name has one lookup under way at a time, however long that takes.
    resolving: HashSet<String>,
    lookups: (Sender<Lookup>, Receiver<Lookup>),
}

impl Dialler {
    pub(super) fn new() -> Self {
        Self {
            peers: HashMap::default(),
            due: BTreeSet::new(),
            remembered: HashMap::default(),
            resolver: Arc::new(|name| name.to_socket_addrs().map(Iterator::collect)),
            resolving: HashSet::default(),
            lookups: channel(),
        }
    }

    /// Forgets every peer, but not where it was last reached.
    pub(super) fn reset(&mut self) {
        self.due.clear();
        let peers = self.peers.drain();
        self.remembered = peers.filter_map(|(_, p)| Some((p.name, p.last_good?))).collect();
    }

    pub(super) fn connection(&self, id: NodeId) -> Option<u64> {
        self.peers.get(&id)?.session
    }

    /// The end of the session that a new one to `id` replaces, if there is one.
    pub(super) fn replacement(&self, id: NodeId) -> Option<Event> {
        let peer = self.peers.get(&id)?;
        peer.session.map(|_| peer.disconnected(id, &Failure::Silent))
    }

    pub(super) fn next_dial(&self) -> Option<Instant> {
        self.due.first().map(|&(due, _)| due)
    }

    fn schedule(&mut self, id: NodeId, due: Option<Instant>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if let Some(old) = std::mem::replace(&mut peer.due, due) {
            self.due.remove(&(old, id));
        }
        self.due.extend(due.map(|due| (due, id)));
    }
}

impl Endpoint {
    /// Looks names up with `resolver` in place of the system's. It is called on another thread,
    /// with a `host:port`, and may block.
    pub fn resolve_with(
        &mut self,
        resolver: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) {
        self.dialler.resolver = Arc::new(resolver);
    }

    /// Keeps a session open to `node`, whose first frame must be a `Hello`. Asked again with
    /// another address or key, it ends the old session first.
    pub fn connect(&mut self, id: NodeId, node: &Node) {
        if let Some(old) = self.dialler.peers.get(&id) {
            if old.name == node.address && old.key == node.key {
                return;
            }
            if old.session.is_some() {
                self.ended.push(Event::Disconnected(id, Failure::Moved.to_string()));
            }
            self.forget(id);
        }
        let now = Instant::now();
        let peer = Peer {
            name: node.address.clone(),
            key: node.key,
            session: None,
            round: None,
            due: None,
            resolved: node.address.parse().into_iter().collect(),
            last_good: self.dialler.remembered.remove(&node.address),
            backoff: FIRST_BACKOFF,
            dialled: now,
        };
        self.dialler.peers.insert(id, peer);
        self.dialler.schedule(id, Some(now));
    }

    /// Ends the session to `id` at once, and stops dialling. No event follows. It remembers where the peer was last reached.
    pub fn disconnect(&mut self, id: NodeId) {
        let reached =
            self.dialler.peers.get(&id).and_then(|it| Some((it.name.clone(), it.last_good?)));
        self.dialler.remembered.extend(reached);
        self.forget(id);
        self.ended.retain(|event| !matches!(event, Event::Disconnected(node, _) if *node == id));
    }

    fn forget(&mut self, id: NodeId) {
        self.end_round(id);
        if let Some(session) = self.dialler.peers.remove(&id).and_then(|peer| peer.session) {
            self.remove(session);
        }
    }

    /// Gives up the attempts that are under way, and whatever is due.
    fn end_round(&mut self, id: NodeId) {
        self.dialler.schedule(id, None);
        let round = self.dialler.peers.get_mut(&id).and_then(|peer| peer.round.take());
        for (attempt, _) in round.into_iter().flat_map(|round| round.attempts) {
            self.remove(attempt);
        }
    }

    /// Begins to watch the session to `id`, whose greeting has been queued, unless it is watched already.
    pub(super) fn watch(&mut self, id: NodeId) {
        let is_unwatched = |peer: &Peer| peer.due.is_none() && peer.round.is_none();
        if self.dialler.peers.get(&id).is_some_and(is_unwatched) {
            self.dialler.schedule(id, Some(self.woke + self.limits.silence));
        }
    }

    /// Notes that the session to `id` has brought bytes, and so needs no replacement.
    pub(super) fn heard(&mut self, id: NodeId) {
        if self.dialler.peers.get(&id).is_some_and(|peer| peer.round.is_some()) {
            self.end_round(id);
            self.dialler.schedule(id, Some(self.woke + self.limits.silence));
        }
    }

    /// Checks the session to `id`, and returns whether it has none that works.
    fn needs_round(&mut self, id: NodeId, now: Instant) -> bool {
        let Some(session) = self.dialler.connection(id) else { return true };
        let Some(connection) = self.connections.get_mut(&session) else { return true };
        let silence = self.limits.silence;
        match connection.watchdog.check(now, silence) {
            Alarm::Later(time) => self.dialler.schedule(id, Some(time)),
            Alarm::Ping => {
                connection.stream.queue(&mut self.shared, &Request::Ping);
                let result = connection.flush(&mut self.shared);
                self.dialler.schedule(id, Some(now + silence));
                self.settle(session, result);
            }
            Alarm::Dial => return true,
        }
        false
    }

    /// Takes in the lookups that have finished, and begins the attempts that are due.
    pub(super) fn dial(&mut self, now: Instant) {
        while let Ok((name, result)) = self.dialler.lookups.1.try_recv() {
            self.looked_up(&name, result);
        }
        while let Some(&(due, id)) = self.dialler.due.first()
            && due <= now
        {
            self.dialler.schedule(id, None);
            if self.dialler.peers[&id].round.is_none() && self.needs_round(id, now) {
                let peer = self.dialler.peers.get_mut(&id).expect("only a known peer is scheduled");
                peer.round = Some(Round::default());
                if peer.name.parse::<SocketAddr>().is_err() {
                    let name = peer.name.clone();
                    self.look_up(name);
                }
            }
            self.try_next_address(id);
        }
    }

    fn look_up(&mut self, name: String) {
        if !self.dialler.resolving.insert(name.clone()) {
            return;
        }
        let (resolver, results) = (self.dialler.resolver.clone(), self.dialler.lookups.0.clone());
        let (asked, waker) = (name.clone(), self.waker());
        let spawned = std::thread::Builder::new().name("resolve".into()).spawn(move || {
            let addresses = resolver(&asked);
            let _ = results.send((asked, addresses));
            waker.wake();
        });
        if let Err(error) = spawned {
            self.looked_up(&name, Err(error));
        }
    }

    fn looked_up(&mut self, name: &str, result: io::Result<Vec<SocketAddr>>) {
        self.dialler.resolving.remove(name);
        let mut stalled = Vec::new();
        for (&id, peer) in self.dialler.peers.iter_mut().filter(|(_, peer)| peer.name == name) {
            match (&result, &mut peer.round) {
                (Ok(addresses), _) if !addresses.is_empty() => {
                    peer.resolved = alternate_families(addresses);
                }
                (Err(error), Some(round)) if round.tried.is_empty() => {
                    round.failure = Some(io::Error::other(error.to_string()).into());
                }
                _ => {}
            }
            if peer.round.is_some() && peer.due.is_none() {
                stalled.push(id);
            }
        }
        stalled.into_iter().for_each(|id| self.try_next_address(id));
    }

    /// Begins one more attempt, or ends the round if nothing is left to wait for.
    fn try_next_address(&mut self, id: NodeId) {
        let Some(peer) = self.dialler.peers.get_mut(&id) else { return };
        let (next, key) = (peer.next_address(), peer.key);
        let Some(round) = &mut peer.round else { return };
        let Some(address) = next else {
            let needs_lookup =
                round.tried.is_empty() && self.dialler.resolving.contains(&peer.name);
            if round.attempts.is_empty() && !needs_lookup {
                let no_address = || io::Error::other("the name has no address").into();
                let failure = round.failure.take().unwrap_or_else(no_address);
                self.back_off(id, &failure);
            }
            return;
        };
        round.tried.push(address);
        let tls = self.tls.dial(key, address.ip());
        let added = tls.and_then(|tls| self.add(socket::dial(address)?, tls, address, Some(id)));
        let Some(Peer { round: Some(round), .. }) = self.dialler.peers.get_mut(&id) else {
            return;
        };
        match added {
            Ok(connection) => {
                round.attempts.push((connection, address));
                self.dialler.schedule(id, Some(Instant::now() + STAGGER));
            }
            Err(error) => {
                round.failure = Some(error.into());
                self.try_next_address(id);
            }
        }
    }

    /// Makes `connection` the session to `id`, and gives up the round's other attempts.
    pub(super) fn connected(&mut self, id: NodeId, connection: u64) {
        let Some(peer) = self.dialler.peers.get_mut(&id) else { return };
        let Some(round) = &mut peer.round else { return };
        let won = round.attempts.extract_if(.., |attempt| attempt.0 == connection).next();
        (peer.last_good, peer.dialled) = (won.map(|attempt| attempt.1), Instant::now());
        if let Some(silent) = peer.session.replace(connection) {
            self.remove(silent);
        }
        self.end_round(id);
    }

    /// Acts on the end of a connection to `id` that was in `phase`.
    pub(super) fn lost(&mut self, id: NodeId, connection: u64, phase: Phase, failure: Failure) {
        let Some(peer) = self.dialler.peers.get_mut(&id) else { return };
        if let (Phase::Handshake, Some(round)) = (phase, &mut peer.round) {
            round.attempts.retain(|&(attempt, _)| attempt != connection);
            round.failure = Some(failure);
            return self.try_next_address(id);
        }
        // A session that is denied as soon as it opens must back off like a failed dial.
        if peer.dialled.elapsed() > MAX_BACKOFF {
            peer.backoff = FIRST_BACKOFF;
        }
        peer.session = None;
        self.ended.extend(matches!(failure, Failure::Frame(_)).then_some(Event::Garbled(id)));
        self.back_off(id, &failure);
    }

    /// Schedules another round, and reports `failure` unless a session is still open.
    fn back_off(&mut self, id: NodeId, failure: &Failure) {
        self.end_round(id);
        let Some(peer) = self.dialler.peers.get_mut(&id) else { return };
        let due = Instant::now() + peer.backoff.mul_f64(rand::random_range(0.75..=1.0));
        peer.backoff = MAX_BACKOFF.min(peer.backoff * 2);
        if peer.session.is_none() {
            self.ended.push(peer.disconnected(id, failure));
        }
        self.dialler.schedule(id, Some(due));
    }
}

/// The first few addresses, taking IPv4 and IPv6 in turn, since a whole family may be broken.
fn alternate_families(addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    let mut seen = [0; 2];
    let mut place = |address: &SocketAddr| {
        let count = &mut seen[usize::from(address.is_ipv6())];
        *count += 1;
        *count
    };
    let mut placed: Vec<_> = addresses.iter().map(|address| (place(address), *address)).collect();
    placed.sort_by_key(|&(place, _)| place);
    placed.into_iter().map(|(_, address)| address).take(MAX_ADDRESSES).collect()
}
