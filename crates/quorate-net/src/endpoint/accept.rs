//! Taking in callers.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};

use super::{Endpoint, LISTENER};
use crate::socket;

/// Each caller costs a handshake, so a crowd of them is spread over many turns.
const ACCEPTS_PER_TURN: usize = 8;
const RETRY: Duration = Duration::from_millis(50);

pub(super) struct Listener {
    socket: TcpListener,
    /// When to accept next, unless the backlog is known to be empty.
    due: Option<Instant>,
    /// Set while there is no place for a new caller.
    held_until: Option<Instant>,
    failing: bool,
}

impl Listener {
    pub(super) fn note(&mut self, now: Instant) {
        self.due.get_or_insert(now);
    }

    pub(super) fn next_accept(&self) -> Option<Instant> {
        self.due.map(|due| self.held_until.map_or(due, |held| held.max(due)))
    }

    fn take(&mut self, now: Instant) -> Option<(TcpStream, SocketAddr)> {
        self.next_accept().filter(|&due| due <= now)?;
        match self.socket.accept() {
            Ok(accepted) => {
                self.failing = false;
                return Some(accepted);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.due = None,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                if !std::mem::replace(&mut self.failing, true) {
                    tracing::warn!(%error, "can't accept connections; will keep trying");
                }
                self.due = Some(now + RETRY);
            }
        }
        None
    }
}

impl Endpoint {
    /// Accepts sessions, and returns the address bound. It raises the process's limit on open files.
    pub fn listen(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        // Callers must not be able to take the descriptors that a store needs.
        let files = usize::try_from(socket::raise_file_limit()?).unwrap_or(usize::MAX);
        self.limits.connections = self.limits.connections.min(files / 4 * 3);
        let mut socket = socket::listen(address)?;
        self.poller.watch(&mut socket, LISTENER)?;
        let bound = socket.local_addr()?;
        self.listener = Some(Listener { socket, due: None, held_until: None, failing: false });
        Ok(bound)
    }

    pub(super) fn accept(&mut self, now: Instant) {
        for _ in 0..ACCEPTS_PER_TURN {
            if self.listener.as_ref().is_none_or(|listener| listener.due.is_none()) {
                return;
            }
            let full_until = self.full_until().filter(|&until| until > now);
            let Some(listener) = &mut self.listener else { return };
            // Handshakes that end free their places sooner, so it looks again on every turn.
            listener.held_until = full_until;
            let Some((socket, from)) = listener.take(now) else { return };
            let accepted = self.make_room()
                && self.tls.accept().and_then(|tls| self.add(socket, tls, from, None)).is_ok();
            self.shared.traffic.dropped += u64::from(!accepted);
        }
    }
}
