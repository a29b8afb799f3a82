//! The connections whose peers have closed, before their own tasks have read that.
//!
//! A runtime serves ready sockets in any order, and on several threads. So a `SET` that was sent after
//! a close can be read before it, and even before the closed connection's last writes. Only the kernel
//! knows of the close by then. All of that connection's input counts as received when the kernel told of it.

use std::collections::BTreeSet;
use std::io;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use tokio::time::Instant;

const EVENTS_AT_ONCE: usize = 64;

#[derive(Default)]
pub(super) struct Closes {
    /// Reports each socket once, when its peer has closed or reset it. Absent until there is a socket.
    epoll: Option<OwnedFd>,
    open: HashSet<u64>,
    /// When it learned of each close.
    closed: HashMap<u64, Duration>,
    by_time: BTreeSet<(Duration, u64)>,
    /// The connections that have more input than they take at once.
    busy: HashSet<u64>,
    /// It knows of every close before this time.
    known_until: Duration,
}

impl Closes {
    pub(super) fn watch(&mut self, sender: u64, socket: BorrowedFd) -> io::Result<()> {
        let epoll = match &mut self.epoll {
            Some(epoll) => epoll,
            absent => absent.insert(epoll::create(CreateFlags::CLOEXEC)?),
        };
        let flags = EventFlags::RDHUP | EventFlags::ONESHOT;
        epoll::add(epoll, socket, EventData::new_u64(sender), flags)?;
        self.open.insert(sender);
        Ok(())
    }

    pub(super) fn forget(&mut self, sender: u64) {
        self.open.remove(&sender);
        self.closed.remove(&sender).map(|time| self.by_time.remove(&(time, sender)));
    }

    pub(super) fn set_busy(&mut self, sender: u64, is_busy: bool) {
        _ = if is_busy { self.busy.insert(sender) } else { self.busy.remove(&sender) };
    }

    /// Learns of the closes up to `time`. The commands of one burst share a system call.
    pub(super) fn learn_up_to(&mut self, time: Duration, origin: Instant) {
        let Some(epoll) = self.epoll.as_ref().filter(|_| self.known_until <= time) else { return };
        self.known_until = origin.elapsed();
        let mut buffer = [MaybeUninit::uninit(); EVENTS_AT_ONCE];
        loop {
            let (events, room) = epoll::wait(epoll, &mut buffer, Some(&Timespec::default()))
                .expect("it does not sleep, so no signal interrupts it");
            let senders = events.iter().map(|event| event.data.u64());
            // They come in the order of their closes, and each gets a time of its own.
            for sender in senders.filter(|sender| self.open.remove(sender)) {
                let time = origin.elapsed();
                self.closed.insert(sender, time);
                self.by_time.insert((time, sender));
            }
            if !room.is_empty() {
                return;
            }
        }
    }

    pub(super) fn time_of(&self, sender: u64) -> Option<Duration> {
        self.closed.get(&sender).copied()
    }

    pub(super) fn oldest(&self) -> Duration {
        self.by_time.first().map_or(Duration::MAX, |oldest| oldest.0)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.closed.is_empty()
    }

    /// Whether another connection that closed at one of these `times` is about to read its last input.
    pub(super) fn is_reading(&self, own: u64, times: Range<Duration>) -> bool {
        let mut closed = self.by_time.range((times.start, 0)..).take_while(|it| it.0 < times.end);
        closed.any(|(_, sender)| *sender != own && !self.busy.contains(sender))
    }
}
