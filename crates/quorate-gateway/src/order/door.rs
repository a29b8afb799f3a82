//! Hands the gateway's new connections to the task that serves them.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio_util::sync::CancellationToken;

use super::{Arrivals, Sender};

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A connection whose close its gateway can learn of.
pub(crate) type Newcomer = (OwnedFd, Arc<Sender>);

pub(crate) struct Door {
    arrivals: Arc<Arrivals>,
    listener: AsyncFd<OwnedFd>,
    stopping: CancellationToken,
}

impl Door {
    #[expect(
        unsafe_code,
        reason = "the runtime has no safe way to await a listener without accepting"
    )]
    pub(crate) fn open(
        arrivals: Arc<Arrivals>,
        listener: BorrowedFd,
        stopping: CancellationToken,
    ) -> io::Result<Self> {
        arrivals.open_lobby(listener.try_clone_to_owned()?)?;
        let own = listener.try_clone_to_owned()?;
        // SAFETY: the descriptor is owned, so it stays open and the same while it is registered.
        let listener = unsafe { AsyncFd::register_with_interest(own, Interest::READABLE) }?;
        Ok(Self { arrivals, listener, stopping })
    }

    /// The next connection, or `None` once the lobby has been [closed](Arrivals::close_lobby) and is empty. It calls
    /// `on_empty` before it waits for one. A failure, such as a lack of descriptors, is logged and waited out.
    pub(crate) async fn next(&self, mut on_empty: impl FnMut()) -> Option<Newcomer> {
        loop {
            match self.arrivals.take_newcomer(&self.stopping) {
                Ok(newcomer) => return newcomer,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    on_empty();
                    tokio::select! {
                        Ok(mut ready) = self.listener.readable() => ready.clear_ready(),
                        () = self.arrivals.lobby_has_changed.notified() => {}
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept a connection");
                    tokio::time::sleep(RETRY_AFTER).await;
                }
            }
        }
    }
}

#[tokio::test]
async fn each_close_that_came_before_a_command_counts_as_earlier_however_many_wait() {
    use std::os::fd::AsFd;
    use std::os::unix::net::{UnixListener, UnixStream};

    let (directory, stopping) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (path, now) = (directory.path().join("socket"), tokio::time::Instant::now);
    let listener = UnixListener::bind(&path).unwrap();
    listener.set_nonblocking(true).unwrap();
    let arrivals = Arrivals::new(Duration::from_secs(1), || 0, || u64::MAX).unwrap();
    let door = Door::open(arrivals.clone(), listener.as_fd(), stopping.clone()).unwrap();
    (0..100).for_each(|_| drop(UnixStream::connect(&path).unwrap()));
    let remedy = arrivals.sender(0, &stopping).receive(now());
    for _ in 0..100 {
        let (_socket, sender) = door.next(|| {}).await.unwrap();
        assert!(sender.receive(now()).earliest < remedy.at && sender.has_ended());
    }
}
