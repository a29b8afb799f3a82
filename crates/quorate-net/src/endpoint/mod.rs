//! The sessions of one thread.

mod accept;
mod connection;
mod dial;
mod encoded;
mod ready;
mod room;
mod shares;
mod watchdog;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use foldhash::HashMap;
use mio::net::TcpStream;
use quorate_protocol::credential::Caller;
use quorate_protocol::crypto::{PublicKey, SecretKey};
use quorate_protocol::map::NodeId;
use quorate_protocol::wire::SessionId;
use quorate_protocol::wire::{Reply, Request};

use crate::Limits;
use crate::poller::{Poller, Waker};
use crate::stream::{Failure, Shared, Stream};
use crate::tls::{Handshake, Tls};
use accept::Listener;
use connection::{Connection, Phase};
use dial::Dialler;
use encoded::EncodedWrite;
use ready::{Queues, RoundRobin, Usage};
use room::Places;
use shares::Account;
use watchdog::Watchdog;

/// The poller's name for the listener. Connections are numbered from 1.
const LISTENER: u64 = 0;
/// How long a closed session has to take its last replies.
const LINGER: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(3600);
/// A wait that finds something ready is quicker than this.
const SHORTEST_SLEEP: Duration = Duration::from_micros(30);
/// Reading this many bytes from a caller uses as much of a turn as one request does.
const BYTES_PER_REQUEST: u64 = 4 << 10;

/// What [`Endpoint::poll`] reports.
#[derive(Debug)]
pub enum Event {
    /// Somebody opened a session, and proved this key.
    Opened(SessionId, PublicKey),
    /// That session ended. It is reported once, whichever side ended it.
    Closed(SessionId),
    /// A request came.
    Request(SessionId, Request),
    /// A session to a replica is open, and the replica has proved its key.
    Connected(NodeId),
    /// That session ended, or an attempt to open one failed, for this reason.
    Disconnected(NodeId, String),
    /// That session carried something that is no reply, and so is about to end.
    Garbled(NodeId),
    /// A reply came.
    Reply(NodeId, Reply),
    /// Bytes of a reply came, and the rest of it has yet to.
    Receiving(NodeId),
}

/// An endpoint's totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Bytes written to sockets, with TLS's overhead.
    pub bytes_sent: u64,
    /// Bytes read from sockets.
    pub bytes_received: u64,
    /// Connections ended for a bad handshake, a bad frame, or passing one of the [`Limits`].
    pub dropped: u64,
    /// Of those, the clients' sessions that gave way at [`Limits::connections`].
    pub displaced: u64,
    /// Of those, the handshakes with a release that speaks another wire version.
    pub other_versions: u64,
}

/// Sessions, dialled and accepted. No method blocks except [`Endpoint::poll`].
pub struct Endpoint {
    limits: Limits,
    tls: Tls,
    poller: Poller,
    shared: Shared,
    listener: Option<Listener>,
    dialler: Dialler,
    connections: HashMap<u64, Box<Connection>>,
    last_id: u64,
    deadlines: BTreeSet<(Instant, u64)>,
    places: Places,
    /// Connections with input to serve.
    ready: Queues<RoundRobin>,
    /// Connections with output to flush.
    dirty: Queues<VecDeque<u64>>,
    /// When the last wait ended.
    woke: Instant,
    /// Endings to report, at the end of the current poll or in the next.
    ended: Vec<Event>,
    buffered: usize,
    /// The last write that was queued since the last flush.
    last_write: Option<EncodedWrite>,
}

impl Endpoint {
    /// An endpoint that proves `key`.
    pub fn new(key: &SecretKey) -> io::Result<Self> {
        Self::with_limits(key, Limits::default())
    }

    /// [`Endpoint::new`], with other limits.
    pub fn with_limits(key: &SecretKey, limits: Limits) -> io::Result<Self> {
        Ok(Self {
            limits,
            tls: Tls::new(key).map_err(io::Error::other)?,
            poller: Poller::new()?,
            shared: Shared::new(),
            listener: None,
            dialler: Dialler::new(),
            connections: HashMap::default(),
            last_id: LISTENER,
            deadlines: BTreeSet::new(),
            places: Places::new(),
            ready: Queues::default(),
            dirty: Queues::default(),
            woke: Instant::now(),
            ended: Vec::new(),
            buffered: 0,
            last_write: None,
        })
    }

    /// Its waker.
    pub fn waker(&self) -> Waker {
        self.poller.waker().clone()
    }

    /// Its totals.
    pub fn traffic(&self) -> Traffic {
        self.shared.traffic
    }

    /// The bytes that all its connections hold, in both directions.
    pub fn buffered_bytes(&self) -> usize {
        self.buffered
    }

    /// Queues a request, or drops it if there is no open session.
    pub fn send(&mut self, node: NodeId, request: &Request) {
        let Some(id) = self.dialler.connection(node) else { return };
        self.watch(node);
        if let (Some(connection), Some(_)) = (self.connections.get_mut(&id), request.id()) {
            connection.watchdog.asked(self.woke);
        }
        match EncodedWrite::of(request, &mut self.last_write) {
            Some(write) => {
                self.queue(id, &write);
                self.last_write = Some(write);
            }
            None => self.queue(id, request),
        }
    }

    /// Queues a reply, or drops it if the session has ended.
    pub fn reply(&mut self, session: SessionId, reply: &Reply) {
        self.queue(session, reply);
    }

    /// Ends a session after sending what is queued.
    pub fn close(&mut self, session: SessionId) {
        let Some(connection) = self.connections.get_mut(&session) else { return };
        if matches!(connection.phase, Phase::Greeting | Phase::Open) {
            self.deadlines.remove(&(connection.deadline, session));
            (connection.phase, connection.deadline) = (Phase::Closing, Instant::now() + LINGER);
            self.deadlines.insert((connection.deadline, session));
            self.ended.push(Event::Closed(session));
            connection.await_flush(session, self.woke, &mut self.dirty);
            // Sessions that linger would otherwise let a peer hold more than its few.
            let stranger = Account::stranger(connection.address);
            self.charge(session, stranger);
        }
    }

    /// Drops every session and stops dialling, with no events. It keeps listening.
    pub fn reset(&mut self) {
        self.dialler.reset();
        self.connections.clear();
        self.deadlines.clear();
        self.places = Places::new();
        self.ended.clear();
        self.buffered = 0;
    }

    /// Sends what is queued. What a socket can't take yet goes out during later polls, and
    /// most of what is queued for a large crowd in later flushes.
    pub fn flush(&mut self) {
        self.last_write = None;
        // Twice what a turn takes in, so that the backlog can't grow.
        let mut slice = 0..2 * self.limits.crowd_per_turn;
        while let Some(id) = (self.dirty.regulars.pop_front())
            .or_else(|| slice.next().and_then(|_| self.dirty.crowd.pop_front()))
        {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.in_dirty = false;
            let result = connection.flush(&mut self.shared);
            self.settle(id, result);
        }
    }

    /// Waits for at most `timeout`, and reports what happened. It may return early with nothing.
    pub fn poll(
        &mut self,
        timeout: Option<Duration>,
        handler: impl FnMut(Event),
    ) -> io::Result<()> {
        self.wait(timeout).map(|_| self.report(handler))
    }

    /// The first half of a poll. Returns whether it slept, for lack of anything to report.
    pub fn wait(&mut self, timeout: Option<Duration>) -> io::Result<bool> {
        let now = Instant::now();
        let busy = !self.ready.regulars.is_empty() || self.is_crowded() || !self.ended.is_empty();
        let wakes = [
            busy.then_some(now),
            timeout.map(|timeout| now + timeout.min(LONGEST_WAIT)),
            self.deadlines.first().map(|&(deadline, _)| deadline),
            self.dialler.next_dial(),
            self.listener.as_ref().and_then(Listener::next_accept),
        ];
        self.poller.wait(now, wakes.into_iter().flatten().min(), |id, event| {
            if let Some(connection) = self.connections.get_mut(&id) {
                connection.stream.note(event);
                connection.line_up(id, now, &mut self.ready);
            } else if let (LISTENER, Some(listener)) = (id, &mut self.listener) {
                listener.note(now);
            }
        })?;

        self.woke = Instant::now();
        Ok(!busy && timeout != Some(Duration::ZERO) && self.woke - now >= SHORTEST_SLEEP)
    }

    /// The second half of a poll.
    pub fn report(&mut self, mut handler: impl FnMut(Event)) {
        // Each queue has its own budget, so that neither can starve the other.
        self.ready.regulars.take_arrivals();
        self.ready.crowd.take_arrivals();
        self.serve_queue(true, usize::MAX, &mut handler);
        self.serve_queue(false, self.limits.crowd_per_turn, &mut handler);

        let now = Instant::now();
        while let Some(&(deadline, id)) = self.deadlines.first()
            && deadline <= now
        {
            self.fail(id, Failure::TimedOut);
        }
        self.accept(now);
        self.dial(now);
        self.ended.drain(..).for_each(handler);
    }

    /// Lets a session pass the crowd for a moment, since the crowd waits for it.
    pub fn expedite(&mut self, session: SessionId) {
        if let Some(connection) = self.connections.get_mut(&session)
            && !connection.usage.is_regular(self.woke)
        {
            (connection.usage, connection.in_dirty) = (Usage::new(self.woke), false);
            connection.await_flush(session, self.woke, &mut self.dirty);
            if std::mem::take(&mut connection.in_ready) {
                connection.line_up(session, self.woke, &mut self.ready);
            }
        }
    }

    /// Whether some of the crowd have been left waiting. A driver should then not pause.
    pub fn is_crowded(&self) -> bool {
        !self.ready.crowd.is_empty() || !self.dirty.crowd.is_empty()
    }

    /// Serves at most `most` connections of one queue, within the turn's budget.
    fn serve_queue(&mut self, regulars: bool, most: usize, handler: &mut impl FnMut(Event)) {
        let (mut served, mut spent) = (0, 0);
        while served < most
            && spent < self.limits.total_requests_per_turn
            && let Some(id) = self.ready.of(regulars).pop()
        {
            (served, spent) = (served + 1, spent + self.serve(id, handler));
        }
    }

    /// Gives a connection its share of a turn, and says what that cost, in requests.
    fn serve(&mut self, id: u64, handler: &mut impl FnMut(Event)) -> usize {
        let Some(connection) = self.connections.get_mut(&id) else { return 0 };
        connection.in_ready = false;
        let (before, mut requests) = (connection.phase, 0);
        let mut handler = |event| {
            requests += usize::from(matches!(event, Event::Request(..)));
            if let Event::Connected(node) = event
                && let Some(replaced) = self.dialler.replacement(node)
            {
                handler(replaced);
            }
            handler(event);
        };
        let received = self.shared.traffic.bytes_received;
        let result =
            connection.serve((id, self.woke), &mut self.shared, &self.limits, &mut handler);
        connection.usage.add(self.woke, requests);
        let (node, bytes) = (connection.node, self.shared.traffic.bytes_received - received);
        if before != Phase::Open && connection.phase == Phase::Open {
            self.deadlines.remove(&(connection.deadline, id));
            if let Some(node) = node {
                self.connected(node, id);
            }
        } else if let (Some(node), Phase::Open, 1..) = (node, before, bytes) {
            self.heard(node);
        }
        self.settle(id, result);
        if node.is_some() { 0 } else { requests.max((bytes / BYTES_PER_REQUEST) as usize).max(1) }
    }

    fn add(
        &mut self,
        mut socket: TcpStream,
        tls: Handshake,
        address: SocketAddr,
        node: Option<NodeId>,
    ) -> io::Result<u64> {
        self.last_id += 1;
        let id = self.last_id;
        self.poller.watch(&mut socket, id)?;
        let address = address.ip();
        let account = node.map(Caller::Peer).map_or(Account::stranger(address), Account::of);
        let connection = Connection {
            stream: Stream::new(socket, tls)?,
            node,
            address,
            began: Instant::now(),
            account,
            phase: Phase::Handshake,
            deadline: Instant::now() + self.limits.handshake,
            counted: 0,
            usage: Usage::new(Instant::now()),
            watchdog: Watchdog::new(Instant::now()),
            next_pong: Instant::now(),
            in_ready: false,
            in_dirty: false,
        };
        self.deadlines.insert((connection.deadline, id));
        self.connections.insert(id, Box::new(connection));
        self.places.insert(account, id);
        Ok(id)
    }

    fn queue(&mut self, id: u64, message: &impl BorshSerialize) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if matches!(connection.phase, Phase::Greeting | Phase::Open) {
            connection.stream.queue(&mut self.shared, message);
            connection.await_flush(id, self.woke, &mut self.dirty);
            self.settle(id, Ok(()));
        }
    }

    /// After work on a connection: applies the limits, and schedules its remaining input.
    fn settle(&mut self, id: u64, result: Result<(), Failure>) {
        if let Err(failure) = result {
            return self.fail(id, failure);
        }
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.stream.queued() > self.limits.max_output {
            return self.fail(id, Failure::Backlog);
        }
        self.buffered -= connection.counted;
        connection.counted = connection.stream.buffered();
        self.buffered += connection.counted;
        if connection.wants_to_read(&self.limits) {
            connection.line_up(id, self.woke, &mut self.ready);
        }
        if self.buffered > self.limits.max_buffered {
            self.shed_buffers();
        }
    }

    fn remove(&mut self, id: u64) -> Option<Box<Connection>> {
        let connection = self.connections.remove(&id)?;
        self.deadlines.remove(&(connection.deadline, id));
        self.buffered -= connection.counted;
        self.places.remove(connection.account, id);
        Some(connection)
    }

    fn fail(&mut self, id: u64, failure: Failure) {
        let Some(connection) = self.remove(id) else { return };
        if !matches!(failure, Failure::Io(_) | Failure::Closed) {
            self.shared.traffic.dropped += 1;
            self.shared.traffic.other_versions +=
                u64::from(matches!(failure, Failure::OtherVersion));
            tracing::debug!(connection = id, %failure, "dropped a connection");
        }
        match (connection.node, connection.phase) {
            (Some(node), phase) => self.lost(node, id, phase, failure),
            (None, Phase::Greeting | Phase::Open) => self.ended.push(Event::Closed(id)),
            (None, Phase::Handshake | Phase::Closing) => {}
        }
    }
}
