//! The order in which commands reach the gateway, and which of their senders have gone.
//!
//! A runtime serves ready sockets in any order, and on several threads. So a `SET` that was sent after
//! a close can be read before the closed connection's last writes. Only the kernel knows of the close by
//! then, so the gateway asks it before it gives out a time. All of a closed connection's input counts as
//! received when the kernel told of the close.

use std::collections::BTreeSet;
use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use foldhash::HashMap;
use quorate_engine::transactions::writes::ANNOTATION_LIFE;
use quorate_protocol::time::Micros;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::Received;
use super::cutoffs::{Source, Write};
use super::line::Line;
use super::lobby::Lobby;
use crate::heartbeat::pause_between;

const EVENTS_AT_ONCE: usize = 64;
const OPEN: Micros = Micros::MAX;
/// Stands for the listener among the ids of connections.
const LISTENER: u64 = u64::MAX;

/// What all connections share.
pub(crate) struct Arrivals {
    /// Names the gateway in its cutoffs, until it stops other than for a restart in place.
    gateway: u32,
    pub(super) timeout: Micros,
    wall: Box<dyn Fn() -> Micros + Send + Sync>,
    annotation_life: Box<dyn Fn() -> Micros + Send + Sync>,
    started: Instant,
    /// The time at `started`. It follows the wall clock forward and never back, so that no step of that
    /// changes the order of two commands. Other gateways' are compared with them by the wall clock itself.
    origin: AtomicU64,
    /// Reports each socket once, when its peer has closed or reset it, and the listener while connections wait there.
    epoll: OwnedFd,
    state: Mutex<State>,
    pub(super) line: Line,
    pub(super) lobby_has_changed: Notify,
}

#[derive(Default)]
struct State {
    last_time: Micros,
    /// For `CLIENT KILL`.
    senders: HashMap<u64, Weak<Sender>>,
    watched: HashMap<u64, Weak<Closing>>,
    /// The connections that have closed and are about to read their last input, by the time of the close.
    unread: BTreeSet<(Micros, u64)>,
    lobby: Lobby<Entrant>,
    /// The id of the last connection.
    last_id: u64,
}

/// A connection in the lobby.
struct Entrant {
    id: u64,
    closed: Arc<Closing>,
    /// If it had closed unseen, how early that may have been.
    unseen_since: Option<Micros>,
}

/// What the next run needs to go on with this one's order, after a restart in place.
#[derive(Clone, Copy)]
pub(crate) struct Succession {
    gateway: u32,
    unseen_since: Micros,
    last_time: Micros,
}

impl Succession {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split(' ').map(|it| it.parse::<u64>().ok());
        let gateway = numbers.next()??.try_into().ok()?;
        Some(Self { gateway, unseen_since: numbers.next()??, last_time: numbers.next()?? })
    }
}

impl fmt::Display for Succession {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {} {}", self.gateway, self.unseen_since, self.last_time)
    }
}

/// When the gateway learned that a connection had ended.
type Closing = AtomicU64;

impl Arrivals {
    /// `wall` gives the time since the Unix epoch, and `annotation_life` how long a dead key keeps its cutoffs.
    #[cfg(test)]
    pub(crate) fn new(
        timeout: Duration,
        wall: impl Fn() -> Micros + Send + Sync + 'static,
        annotation_life: impl Fn() -> Micros + Send + Sync + 'static,
    ) -> io::Result<Arc<Self>> {
        Self::succeeding(None, timeout, wall, annotation_life)
    }

    /// The same, for a run that may follow an `earlier` one.
    pub(crate) fn succeeding(
        earlier: Option<Succession>,
        timeout: Duration,
        wall: impl Fn() -> Micros + Send + Sync + 'static,
        annotation_life: impl Fn() -> Micros + Send + Sync + 'static,
    ) -> io::Result<Arc<Self>> {
        let new_name = || (RandomState::new().hash_one(std::process::id()) as u32).max(1);
        let last_time = earlier.map_or(0, |it| it.last_time);
        let lobby = Lobby { unseen_since: earlier.map(|it| it.unseen_since), ..Lobby::default() };
        // No other gateway has these ids, so a `CLIENT KILL` that reaches the wrong one kills nobody. They are
        // exact as JavaScript's numbers.
        let last_id = rand::random_range(0..1 << 52);
        Ok(Arc::new(Self {
            gateway: earlier.map_or_else(new_name, |it| it.gateway),
            timeout: timeout.as_micros() as Micros,
            origin: wall().max(last_time).into(),
            wall: Box::new(wall),
            annotation_life: Box::new(annotation_life),
            started: Instant::now(),
            epoll: epoll::create(CreateFlags::CLOEXEC)?,
            state: Mutex::new(State { last_time, lobby, last_id, ..State::default() }),
            line: Line::default(),
            lobby_has_changed: Notify::new(),
        }))
    }

    /// What it leaves to the next run. Its lobby must have been closed.
    pub(crate) fn succession(&self) -> Option<Succession> {
        let state = self.state();
        let (unseen_since, last_time) = (state.lobby.unseen_since?, state.last_time);
        Some(Succession { gateway: self.gateway, unseen_since, last_time })
    }

    pub(super) fn open_lobby(&self, listener: OwnedFd) -> io::Result<()> {
        let mut state = self.state();
        epoll::add(&self.epoll, &listener, EventData::new_u64(LISTENER), EventFlags::IN)?;
        state.lobby.listener = Some(listener);
        Ok(())
    }

    /// Accepts no more connections. Those in the lobby must still be taken.
    pub(crate) fn close_lobby(&self) {
        let mut state = self.state();
        let now = self.tick(&mut state);
        state.lobby.unseen_since.get_or_insert(now);
        state.lobby.listener.take().inspect(|listener| _ = epoll::delete(&self.epoll, listener));
        self.lobby_has_changed.notify_one();
    }

    fn fill_lobby(&self, state: &mut State) -> io::Result<()> {
        let now = self.tick(state);
        let State { lobby, watched, last_id, .. } = state;
        lobby.fill(now, |socket, unseen_since| {
            *last_id += 1;
            let entrant = Entrant { id: *last_id, closed: Arc::new(OPEN.into()), unseen_since };
            self.watch(watched, (entrant.id, &entrant.closed), socket).map(|()| entrant)
        })
    }

    /// Lets other connections learn from the kernel that the peer of `socket` has closed.
    fn watch(
        &self,
        watched: &mut HashMap<u64, Weak<Closing>>,
        (id, closed): (u64, &Arc<Closing>),
        socket: BorrowedFd,
    ) -> io::Result<()> {
        let flags = EventFlags::RDHUP | EventFlags::ONESHOT;
        epoll::add(&self.epoll, socket, EventData::new_u64(id), flags)?;
        watched.insert(id, Arc::downgrade(closed));
        Ok(())
    }

    /// The oldest connection that waits. If there is none, it would block, unless the lobby has been closed.
    pub(super) fn take_newcomer(
        self: &Arc<Self>,
        stopping: &CancellationToken,
    ) -> io::Result<Option<(OwnedFd, Arc<Sender>)>> {
        let mut state = self.state();
        let filled =
            if state.lobby.waiting.is_empty() { self.fill_lobby(&mut state) } else { Ok(()) };
        let (next, is_open) = (state.lobby.waiting.pop_front(), state.lobby.listener.is_some());
        drop(state);
        match next {
            Some((socket, entrant)) => Ok(Some((socket, self.sender_of(entrant, stopping)))),
            None if is_open => filled.and(Err(io::ErrorKind::WouldBlock.into())),
            None => Ok(None),
        }
    }

    /// The part of a connection that has no socket.
    #[cfg(test)]
    pub(crate) fn sender(self: &Arc<Self>, id: u64, stopping: &CancellationToken) -> Arc<Sender> {
        self.sender_of(Entrant { id, closed: Arc::new(OPEN.into()), unseen_since: None }, stopping)
    }

    fn sender_of(self: &Arc<Self>, entrant: Entrant, stopping: &CancellationToken) -> Arc<Sender> {
        let Entrant { id, closed, unseen_since } = entrant;
        let stopping = stopping.child_token();
        let sender = Arc::new(Sender {
            all: self.clone(),
            id,
            closed,
            unseen_since,
            is_read: false.into(),
            may_hide_close: false.into(),
            is_killed: false.into(),
            requires_peer: false.into(),
            leaving: stopping.child_token(),
            stopping,
        });
        self.state().senders.insert(id, Arc::downgrade(&sender));
        sender
    }

    /// Closes a connection, and refuses each of its writes that has yet to be judged. Returns whether
    /// there was one, or any of its writes.
    pub(crate) fn kill(&self, id: u64) -> bool {
        let sender = self.state().senders.remove(&id);
        let Some(sender) = sender.and_then(|it| it.upgrade()) else { return false };
        sender.is_killed.store(true, SeqCst);
        sender.end();
        sender.stopping.cancel();
        true
    }

    fn now(&self) -> Micros {
        self.origin.load(Relaxed) + self.started.elapsed().as_micros() as Micros
    }

    /// Whether a write has waited so long that its key may have been dropped, with a cutoff that would end it.
    pub(crate) fn may_outlast_cutoffs(&self, received: Received) -> bool {
        let needed = self.now().saturating_sub(received.earliest).saturating_mul(2);
        needed > ANNOTATION_LIFE && needed > (self.annotation_life)()
    }

    /// A time that is later than all that it has given.
    fn tick(&self, state: &mut State) -> Micros {
        let (wall, elapsed) = ((self.wall)(), self.started.elapsed().as_micros() as Micros);
        self.origin.fetch_max(wall.saturating_sub(elapsed), Relaxed);
        state.last_time = (self.origin.load(Relaxed) + elapsed).max(state.last_time + 1);
        state.last_time
    }

    /// Gives each connection that has closed a time of its own, in the order of their closes.
    fn learn_of_closes(&self, state: &mut State) {
        let (mut buffer, mut has_filled) = ([MaybeUninit::uninit(); EVENTS_AT_ONCE], false);
        loop {
            let (events, room) = epoll::wait(&self.epoll, &mut buffer, Some(&Timespec::default()))
                .expect("it does not sleep, so no signal interrupts it");
            for id in events.iter().map(|event| event.data.u64()) {
                if let Some(closed) = state.watched.remove(&id).and_then(|it| it.upgrade()) {
                    let time = self.tick(state);
                    closed.store(time, Relaxed);
                    state.unread.insert((time, id));
                }
            }
            if !has_filled && events.iter().any(|event| event.data.u64() == LISTENER) {
                // The door meets a failure too, and logs it.
                _ = self.fill_lobby(state);
                self.lobby_has_changed.notify_one();
                has_filled = true;
            } else if !room.is_empty() {
                return;
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("never poisoned")
    }
}

/// One connection, for as long as any of its writes may run.
pub(crate) struct Sender {
    pub(crate) all: Arc<Arrivals>,
    pub(crate) id: u64,
    closed: Arc<Closing>,
    /// See [`Entrant`].
    unseen_since: Option<Micros>,
    /// Whether it has taken what it can of its input since it closed.
    is_read: AtomicBool,
    /// Whether a pause has left it more input than it takes at once.
    may_hide_close: AtomicBool,
    is_killed: AtomicBool,
    requires_peer: AtomicBool,
    /// Cancelled once it has been killed, or the gateway is stopping.
    pub(crate) stopping: CancellationToken,
    /// Cancelled then too, or once the peer has closed. Nothing should wait past its timeout after that.
    pub(crate) leaving: CancellationToken,
}

impl Sender {
    #[cfg(test)]
    pub(crate) fn watch(&self, socket: BorrowedFd) -> io::Result<()> {
        self.all.watch(&mut self.all.state().watched, (self.id, &self.closed), socket)
    }

    /// The time of input that has been read, and came no earlier than `since`.
    pub(crate) fn receive(&self, since: Instant) -> Received {
        let mut state = self.all.state();
        self.all.learn_of_closes(&mut state);
        let now = self.all.tick(&mut state);
        // The thread can be stopped here too, so the pause is measured last.
        let pause = pause_between(since, Instant::now()).as_micros() as Micros;
        let at = now.min(self.closed.load(Relaxed));
        let earliest = self.unseen_since.unwrap_or(at);
        Received { at, earliest: earliest.min(now.saturating_sub(pause)) }
    }

    /// Notes that the connection has ended, so that its writes count as given up.
    pub(crate) fn end(&self) {
        if !self.has_ended() {
            let mut state = self.all.state();
            self.all.learn_of_closes(&mut state);
            state.watched.remove(&self.id);
            self.closed.fetch_min(self.all.tick(&mut state), Relaxed);
        }
        self.leaving.cancel();
        self.has_read();
    }

    pub(crate) fn is_killed(&self) -> bool {
        self.is_killed.load(SeqCst)
    }

    /// While that is on, no write is applied once the peer has closed, since only its reply would have the element.
    pub(crate) fn require_peer(&self, is_on: bool) {
        self.requires_peer.store(is_on, SeqCst);
    }

    pub(crate) fn lacks_peer(&self) -> bool {
        self.requires_peer.load(SeqCst) && self.has_ended()
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.closed.load(Relaxed) != OPEN
    }

    /// Notes that it has taken all the input that it can for now.
    pub(crate) fn has_read(&self) {
        if self.has_ended() && !self.is_read.swap(true, Relaxed) {
            self.all.state().unread.remove(&(self.closed.load(Relaxed), self.id));
        }
    }

    /// Notes that a pause has left input unread. The peer's close may lie behind that, so the writes that
    /// wait through a pause count as given up.
    pub(crate) fn may_hide_close(&self) {
        self.may_hide_close.store(true, Relaxed);
    }

    /// Whether another connection has just closed before `time`, and has yet to read its last input.
    pub(super) fn follows_unread(&self, time: Micros) -> bool {
        let recent = self.all.now().saturating_sub(self.all.timeout / 4).min(time);
        self.all.state().unread.range((recent, 0)..(time, 0)).any(|(_, id)| *id != self.id)
    }

    pub(super) fn is_given_up(&self, received: Received) -> bool {
        self.has_ended() || received.earliest < received.at && self.may_hide_close.load(Relaxed)
    }

    pub(crate) fn write(&self, received: Received) -> Write {
        let connection = (self.id % u64::from(u32::MAX)) as u32 + 1;
        let now = self.all.now();
        Write {
            source: Source { gateway: self.all.gateway, connection },
            received,
            is_given_up: self.is_given_up(received),
            now,
            lead: now.saturating_sub((self.all.wall)()),
            timeout: self.all.timeout,
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let mut state = self.all.state();
        state.senders.remove(&self.id);
        state.watched.remove(&self.id);
        state.unread.remove(&(self.closed.load(Relaxed), self.id));
    }
}
