//! The sessions of one thread.
#![allow(unused_variables, clippy::todo)]

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use quorate_protocol::crypto::{PublicKey, SecretKey};
use quorate_protocol::map::{Node, NodeId};
use quorate_protocol::replica::SessionId;
use quorate_protocol::wire::{Reply, Request};

/// What [`Endpoint::poll`] reports.
#[derive(Debug)]
pub enum Event {
    /// Somebody opened a session, and proved this key.
    Opened(SessionId, PublicKey),
    /// That session ended.
    Closed(SessionId),
    /// A request came.
    Request(SessionId, Request),
    /// A session to a replica is open, and the replica has proved its key.
    Connected(NodeId),
    /// That session ended, or an attempt to open one failed, for this reason.
    Disconnected(NodeId, String),
    /// A reply came.
    Reply(NodeId, Reply),
}

/// An endpoint's totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Bytes written to sockets, with TLS's overhead.
    pub bytes_sent: u64,
    /// Bytes read from sockets.
    pub bytes_received: u64,
}

/// Ends a wait in [`Endpoint::poll`] from another thread. Drain your queue after each poll.
#[derive(Clone, Debug)]
pub struct Waker(());

impl Waker {
    /// Makes the current or next poll return. Repeats before it does cost no system call.
    pub fn wake(&self) {
        todo!()
    }
}

/// Sessions, dialled and accepted.
pub struct Endpoint(());

impl Endpoint {
    /// An endpoint that proves `key`.
    pub fn new(key: &SecretKey) -> io::Result<Self> {
        todo!()
    }
    /// Accepts sessions, and returns the address bound.
    pub fn listen(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        todo!()
    }
    /// Keeps a session open to `node`. Its first frame must be [`Request::Hello`].
    pub fn connect(&mut self, id: NodeId, node: &Node) {
        todo!()
    }
    /// Stops doing so. No event follows.
    pub fn disconnect(&mut self, id: NodeId) {
        todo!()
    }
    /// Queues a request, or drops it if there is no open session.
    pub fn send(&mut self, id: NodeId, request: &Request) {
        todo!()
    }
    /// Queues a reply, or drops it if the session has ended.
    pub fn reply(&mut self, session: SessionId, reply: &Reply) {
        todo!()
    }
    /// Ends a session after sending what is queued.
    pub fn close(&mut self, session: SessionId) {
        todo!()
    }
    /// Sends what is queued.
    pub fn flush(&mut self) {
        todo!()
    }
    /// Waits for at most `timeout`, and reports what happened. It may return early with nothing.
    pub fn poll(
        &mut self,
        timeout: Option<Duration>,
        handler: impl FnMut(Event),
    ) -> io::Result<()> {
        todo!()
    }
    /// Its waker.
    pub fn waker(&self) -> Waker {
        todo!()
    }
    /// The bytes that wait to be sent to `id`. A session is dropped past 256 MiB.
    pub fn queued_bytes(&self, id: NodeId) -> usize {
        todo!()
    }
    /// Its totals.
    pub fn traffic(&self) -> Traffic {
        todo!()
    }
}
