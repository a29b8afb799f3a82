//! Accepts connections for whoever is about to give out a time.
//!
//! The kernel reports no close of a connection that still waits in the listener's queue. So each such is accepted into
//! the *lobby* first, and its close is learned like any other. Those that find no room there are *unseen*. One that has
//! closed by the time it is seen may have done so at any time since the queue was last empty.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use quorate_protocol::time::Micros;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{SocketFlags, accept_with};

/// Each has a descriptor that no limit on connections counts.
const ROOM: usize = 32;

/// `T` is what a connection has been given on entering.
pub(super) struct Lobby<T> {
    /// Absent unless it is open.
    pub(super) listener: Option<OwnedFd>,
    pub(super) waiting: VecDeque<(OwnedFd, T)>,
    /// Present while the listener's queue may hold a connection that came before a time that has been given out. It is
    /// earlier than each such time.
    pub(super) unseen_since: Option<Micros>,
}

impl<T> Default for Lobby<T> {
    fn default() -> Self {
        Self { listener: None, waiting: VecDeque::new(), unseen_since: None }
    }
}

fn has_closed(socket: BorrowedFd) -> bool {
    poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], Some(&Timespec::default())) != Ok(0)
}

impl<T> Lobby<T> {
    /// Accepts what it has room for. `now` is earlier than each time that is yet to be given out. `enter` is told how
    /// early a connection may have closed, if that was unseen.
    pub(super) fn fill(
        &mut self,
        now: Micros,
        mut enter: impl FnMut(BorrowedFd, Option<Micros>) -> io::Result<T>,
    ) -> io::Result<()> {
        let Some(listener) = &self.listener else { return Ok(()) };
        let unseen_since = self.unseen_since;
        self.unseen_since.get_or_insert(now);
        while self.waiting.len() < ROOM {
            let socket = match accept_with(listener, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC) {
                Err(Errno::AGAIN) => {
                    self.unseen_since = None;
                    break;
                }
                socket => socket?,
            };
            let entry = enter(socket.as_fd(), unseen_since.filter(|_| has_closed(socket.as_fd())))?;
            self.waiting.push_back((socket, entry));
        }
        Ok(())
    }
}
