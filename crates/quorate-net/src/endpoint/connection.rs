//! One connection, from its handshake to its close.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Instant;

use quorate_protocol::map::NodeId;
use quorate_protocol::wire::{MAX_FRAME, Reply, Request};

use super::Event;
use super::ready::{Queues, RoundRobin, Usage};
use super::shares::Account;
use super::watchdog::Watchdog;
use crate::Limits;
use crate::stream::{Failure, Shared, Stream};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Handshake,
    /// A caller that has yet to send a frame.
    Greeting,
    Open,
    Closing,
}

pub(super) struct Connection {
    pub(super) stream: Stream,
    /// The replica, if this side dialled.
    pub(super) node: Option<NodeId>,
    pub(super) address: IpAddr,
    pub(super) began: Instant,
    pub(super) account: Account,
    pub(super) phase: Phase,
    /// When it is dropped, unless it is open by then.
    pub(super) deadline: Instant,
    /// Its share of the endpoint's `buffered`.
    pub(super) counted: usize,
    pub(super) usage: Usage,
    /// Used if this side dialled.
    pub(super) watchdog: Watchdog,
    /// If it did not, the earliest time for the next unasked pong.
    pub(super) next_pong: Instant,
    pub(super) in_ready: bool,
    pub(super) in_dirty: bool,
}

impl Connection {
    /// Only the accepting side ever pauses, or both could wait for the other to read.
    pub(super) fn wants_to_read(&self, limits: &Limits) -> bool {
        let paused = self.node.is_none() && self.stream.queued() > limits.pause_output;
        self.stream.has_input() && !paused
    }

    /// Joins a queue for its turn, unless it is in one.
    pub(super) fn line_up(&mut self, id: u64, now: Instant, ready: &mut Queues<RoundRobin>) {
        if !std::mem::replace(&mut self.in_ready, true) {
            ready.of(self.is_regular(now)).push(self.account.party, id);
        }
    }

    /// The same, for its output.
    pub(super) fn await_flush(&mut self, id: u64, now: Instant, dirty: &mut Queues<VecDeque<u64>>) {
        if !std::mem::replace(&mut self.in_dirty, true) {
            dirty.of(self.is_regular(now)).push_back(id);
        }
    }

    fn is_regular(&self, now: Instant) -> bool {
        self.node.is_some() || self.usage.is_regular(now)
    }

    pub(super) fn flush(&mut self, shared: &mut Shared) -> Result<(), Failure> {
        self.stream.flush(shared)?;
        if self.phase == Phase::Closing { self.stream.finish() } else { Ok(()) }
    }

    /// Gives the connection its share of one turn.
    pub(super) fn serve(
        &mut self,
        (id, now): (u64, Instant),
        shared: &mut Shared,
        limits: &Limits,
        handler: &mut impl FnMut(Event),
    ) -> Result<(), Failure> {
        if self.wants_to_read(limits) {
            self.read((id, now), shared, limits, handler)?;
        }
        if self.stream.can_flush() { self.flush(shared) } else { Ok(()) }
    }

    fn read(
        &mut self,
        (id, now): (u64, Instant),
        shared: &mut Shared,
        limits: &Limits,
        handler: &mut impl FnMut(Event),
    ) -> Result<(), Failure> {
        let (stream, received) = (&mut self.stream, shared.traffic.bytes_received);
        match (self.phase, self.node) {
            (Phase::Handshake, node) => {
                let Some(key) = stream.handshake(shared)? else { return Ok(()) };
                self.phase = if node.is_some() { Phase::Open } else { Phase::Greeting };
                handler(node.map_or(Event::Opened(id, key), Event::Connected));
            }
            (Phase::Closing, _) => stream.discard(shared)?,
            (_, Some(node)) => {
                // A later release sends a new kind of reply only to a request that this one lacks.
                stream.receive(
                    shared,
                    usize::MAX,
                    MAX_FRAME,
                    |_| None,
                    |reply| {
                        if self.watchdog.replied(&reply) {
                            handler(Event::Reply(node, reply));
                        }
                    },
                )?;
                if shared.traffic.bytes_received > received {
                    self.watchdog.heard(now);
                    if stream.is_mid_frame() {
                        handler(Event::Receiving(node));
                    }
                }
            }
            (Phase::Greeting, None) => {
                let request = |request| handler(Event::Request(id, request));
                if stream.receive(shared, 1, limits.first_frame, |_| None, request)? > 0 {
                    self.phase = Phase::Open;
                }
            }
            (Phase::Open, None) => {
                let mut is_pinged = false;
                stream.receive(
                    shared,
                    limits.requests_per_turn,
                    MAX_FRAME,
                    Request::stand_in,
                    |request| match request {
                        Request::Ping => is_pinged = true,
                        request => handler(Event::Request(id, request)),
                    },
                )?;
                if is_pinged || self.next_pong <= now && stream.is_mid_frame() {
                    self.next_pong = now + limits.silence / 3;
                    stream.queue(shared, &Reply::Pong);
                }
            }
        }
        Ok(())
    }
}
