//! Turns one state machine against the sessions and the disk thread.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quorate_member::{Event, Machine, Output};
use quorate_net::Endpoint;
use quorate_protocol::storage::Damaged;
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_store::Reader;

use crate::checkers::Checkers;
use crate::disk::{DiskThread, Failed};
use crate::duplicate::{Duplicate, DuplicateCheck};
use crate::health::Health;
use crate::log::ChangeLog;
use crate::origin;

/// How often the loop reports its state, and looks for damage that the scrub has found.
const TICK: Micros = 100 * MILLISECOND;

/// Why the loop ended.
pub(crate) enum Exit {
    Stopped,
    Retired,
    Damaged(Damaged),
    /// This file of the store has left its directory.
    FileMissing(String),
    /// The disk reads what a rescue gave up.
    Readable,
    DiskFailed,
    Duplicate(Duplicate),
    Poll(io::Error),
}

impl From<Failed> for Exit {
    fn from(_: Failed) -> Self {
        Self::DiskFailed
    }
}

pub(crate) struct EventLoop<'a, 'scope, M> {
    pub(crate) machine: M,
    pub(crate) endpoint: &'a mut Endpoint,
    pub(crate) disk: &'a DiskThread<'scope>,
    pub(crate) checkers: Checkers,
    pub(crate) store: Reader,
    pub(crate) health: &'a Health,
    pub(crate) log: ChangeLog,
    pub(crate) duplicate_check: DuplicateCheck,
    pub(crate) data_dir: &'a std::path::Path,
}

impl<M: Machine> EventLoop<'_, '_, M> {
    pub(crate) fn run(mut self, stop: &AtomicBool) -> Exit {
        self.turn_until(stop).err().unwrap_or(Exit::Stopped)
    }

    fn turn_until(&mut self, stop: &AtomicBool) -> Result<(), Exit> {
        let mut outputs = Vec::new();
        let mut next_tick = 0;
        while !stop.load(Ordering::Relaxed) {
            let now = Now::read();
            self.machine.poll(now, &mut outputs);
            let checked = self.duplicate_check.poll(now.steady, self.endpoint, &mut outputs);
            checked.map_err(Exit::Duplicate)?;
            for output in outputs.drain(..) {
                self.act(output)?;
            }
            self.endpoint.flush();
            if now.steady >= next_tick {
                next_tick = now.steady + TICK;
                self.tick(now)?;
            }
            self.take_in(self.machine.next_wake().min(next_tick))?;
        }
        Ok(())
    }

    /// Waits until `wake` at most, and feeds the machine.
    fn take_in(&mut self, wake: Micros) -> Result<(), Exit> {
        let timeout = Duration::from_micros(wake.saturating_sub(Now::read().steady));
        let mut now = None;
        let mut handle = |machine: &mut M, event| {
            machine.handle(*now.get_or_insert_with(Now::read), event);
        };
        if self.endpoint.wait(Some(timeout)).map_err(Exit::Poll)? {
            handle(&mut self.machine, Event::Idle);
        }
        self.endpoint.report(|event| {
            let event = match event {
                event if self.duplicate_check.intercept(&event) => return,
                quorate_net::Event::Opened(session, key) => Event::Opened(session, key),
                quorate_net::Event::Closed(session) => Event::Closed(session),
                quorate_net::Event::Request(session, request) => Event::Request(session, request),
                quorate_net::Event::Connected(peer) => {
                    self.log.connected(self.machine.map(), peer);
                    Event::PeerConnected(peer)
                }
                quorate_net::Event::Disconnected(peer, reason) => {
                    self.log.disconnected(self.machine.map(), peer, reason);
                    Event::PeerDisconnected(peer)
                }
                quorate_net::Event::Reply(peer, reply) => Event::PeerReply(peer, reply),
                quorate_net::Event::Receiving(peer) => Event::PeerReceiving(peer),
                quorate_net::Event::Garbled(peer) => Event::PeerGarbled(peer),
            };
            handle(&mut self.machine, event);
        });
        if let Some(outcome) = self.disk.outcome()? {
            handle(&mut self.machine, Event::Committed(outcome));
        }
        for checked in self.checkers.outcomes() {
            handle(&mut self.machine, Event::Checked(checked));
        }
        Ok(())
    }

    fn act(&mut self, output: Output) -> Result<(), Exit> {
        match output {
            Output::Reply(session, reply) => {
                if reply.is_awaited_by_others() {
                    self.endpoint.expedite(session);
                }
                self.endpoint.reply(session, &reply)
            }
            Output::Admit(session, caller) => self.endpoint.admit(session, caller),
            Output::Close(session) => self.endpoint.close(session),
            Output::Connect(peer, node) => self.endpoint.connect(peer, &node),
            Output::Disconnect(peer) => {
                self.log.forget(peer);
                self.endpoint.disconnect(peer);
            }
            Output::Send(peer, request) => self.endpoint.send(peer, &request),
            Output::Commit(commit, marker) => self.disk.commit(commit, marker)?,
            Output::Check(check) => self.checkers.begin(check),
            Output::Damaged(damage) => return Err(Exit::Damaged(damage)),
            Output::Released => match origin::adopt(self.data_dir) {
                Ok(()) => tracing::info!("the copy of the store now serves clients"),
                Err(error) => tracing::error!(
                    %error,
                    "data_dir still counts as a copy, so the next start will wait again"
                ),
            },
            Output::Retired => {
                self.endpoint.flush();
                return Err(Exit::Retired);
            }
        }
        Ok(())
    }

    fn tick(&mut self, now: Now) -> Result<(), Exit> {
        if let Some(name) = self.store.missing_file() {
            return Err(Exit::FileMissing(name.into()));
        }
        if self.store.can_undo_rescue() {
            return Err(Exit::Readable);
        }
        if let Some(damage) = self.store.damage() {
            return Err(Exit::Damaged(damage));
        }
        let (status, map) = (self.machine.status(), self.machine.map());
        self.duplicate_check.dial(self.endpoint, map, &status.standing);
        self.log.status(now, &status, map);
        self.log.traffic(self.endpoint.traffic());
        self.health.publish(status, map, self.endpoint);
        Ok(())
    }
}
