//! The connections whose peers have closed, before their own tasks have read that.
//!
//! A runtime serves ready sockets in any order, and on several threads. So a `SET` that was sent after
//! a close can be read before it, and only the kernel knows of the close by then.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::time::Duration;

use foldhash::HashSet;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};

const EVENTS_AT_ONCE: usize = 64;

#[derive(Default)]
pub(super) struct Closes {
    /// Reports each socket once, when its peer has closed or reset it. Absent until there is a socket.
    epoll: Option<OwnedFd>,
    open: HashSet<u64>,
    closed: HashSet<u64>,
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
        self.closed.remove(&sender);
    }

    /// Learns of the closes up to `time`. The commands of one burst share a system call.
    pub(super) fn learn_up_to(&mut self, time: Duration, now: Duration) {
        let Some(epoll) = self.epoll.as_ref().filter(|_| self.known_until <= time) else { return };
        let mut buffer = [MaybeUninit::uninit(); EVENTS_AT_ONCE];
        loop {
            let (events, room) = epoll::wait(epoll, &mut buffer, Some(&Timespec::default()))
                .expect("it does not sleep, so no signal interrupts it");
            let senders = events.iter().map(|event| event.data.u64());
            self.closed.extend(senders.filter(|sender| self.open.remove(sender)));
            if !room.is_empty() {
                self.known_until = now;
                return;
            }
        }
    }

    pub(super) fn contains(&self, sender: u64) -> bool {
        self.closed.contains(&sender)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.closed.is_empty()
    }
}
