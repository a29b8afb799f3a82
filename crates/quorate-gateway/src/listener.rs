//! The listening socket, TCP or Unix.

use std::fs::{self, Permissions};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::thread::ThreadId;
use std::time::Duration;

use nix::libc::{TIOCOUTQ, c_int};
use rustix::ioctl::{Getter, Opcode, ioctl};
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, copy, sink};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UnixListener, UnixSocket, UnixStream};
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use crate::Listen;
use crate::guesses::Source;

/// Pools open thousands of connections at once.
const BACKLOG: u32 = 4096;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const DELIVERY_CHECK: Duration = Duration::from_millis(50);
/// A peer whose machine has vanished is found within 90 s, and its connection's place is freed.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const KEEPALIVE_PROBES: u32 = 3;

pub(crate) type Stream = Either<TcpStream, UnixStream>;

pub(crate) enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener, SocketFile),
}

/// It is removed when this is dropped, unless a newer gateway has taken the path.
pub(crate) struct SocketFile {
    path: PathBuf,
    identity: Option<(u64, u64)>,
}

impl SocketFile {
    fn at(path: &Path) -> Self {
        Self { path: path.into(), identity: identity(path).ok() }
    }
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        if identity(&self.path).is_ok_and(|found| Some(found) == self.identity) {
            let _ = fs::remove_file(&self.path);
        }
    }
}

impl Listener {
    /// Only its owner may use a Unix socket, and the members of `group` if that is given.
    pub(crate) async fn bind(listen: &Listen, group: Option<u32>) -> io::Result<Self> {
        match listen {
            Listen::Tcp(address) => {
                let socket =
                    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
                socket.set_reuseaddr(true)?;
                // Accepted sockets inherit these options.
                socket.set_nodelay(true)?;
                socket.set_keepalive(true)?;
                sockopt::set_tcp_keepidle(&socket, KEEPALIVE_IDLE)?;
                sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_INTERVAL)?;
                sockopt::set_tcp_keepcnt(&socket, KEEPALIVE_PROBES)?;
                socket.bind(*address)?;
                socket.listen(BACKLOG).map(Self::Tcp)
            }
            Listen::Unix(path) => {
                if is_abandoned(path).await {
                    fs::remove_file(path)?;
                }
                // Nobody can connect before `listen`, so the mode is in place in time.
                let socket = UnixSocket::new_stream()?;
                socket.bind(path)?;
                let mode = if group.is_some() { 0o660 } else { 0o600 };
                chown(path, None, group)?;
                fs::set_permissions(path, Permissions::from_mode(mode))?;
                Ok(Self::Unix(socket.listen(BACKLOG)?, SocketFile::at(path)))
            }
        }
    }

    /// Takes up a socket that an earlier run has [left open](Self::leave_open).
    pub(crate) fn resume(listen: &Listen, socket: OwnedFd) -> io::Result<Self> {
        Ok(match listen {
            Listen::Tcp(_) => Self::Tcp(TcpListener::from_std(socket.into())?),
            Listen::Unix(path) => {
                Self::Unix(UnixListener::from_std(socket.into())?, SocketFile::at(path))
            }
        })
    }

    /// Stops accepting, and lets new connections wait.
    pub(crate) fn leave_open(self) -> io::Result<OwnedFd> {
        match self {
            Self::Tcp(listener) => listener.into_std().map(OwnedFd::from),
            Self::Unix(listener, mut file) => {
                file.identity = None;
                listener.into_std().map(OwnedFd::from)
            }
        }
    }

    pub(crate) fn descriptor(&self) -> BorrowedFd<'_> {
        match self {
            Self::Tcp(listener) => listener.as_fd(),
            Self::Unix(listener, _) => listener.as_fd(),
        }
    }

    /// The stream of a connection that has been accepted from its descriptor.
    pub(crate) fn stream(&self, socket: OwnedFd) -> io::Result<Stream> {
        Ok(match self {
            Self::Tcp(_) => Either::Left(TcpStream::from_std(socket.into())?),
            Self::Unix(..) => Either::Right(UnixStream::from_std(socket.into())?),
        })
    }

    pub(crate) fn address(&self) -> io::Result<Listen> {
        match self {
            Self::Tcp(listener) => listener.local_addr().map(Listen::Tcp),
            Self::Unix(_, file) => Ok(Listen::Unix(file.path.clone())),
        }
    }

    /// The next connection. A failure, such as a lack of descriptors, is logged and waited out.
    pub(crate) async fn next(&self) -> Stream {
        loop {
            match self.accept().await {
                Ok(stream) => return stream,
                Err(error) => tracing::warn!(%error, "can't accept a connection"),
            }
            tokio::time::sleep(ACCEPT_RETRY).await;
        }
    }

    async fn accept(&self) -> io::Result<Stream> {
        Ok(match self {
            Self::Tcp(listener) => Either::Left(listener.accept().await?.0),
            Self::Unix(listener, ..) => Either::Right(listener.accept().await?.0),
        })
    }
}

/// It fails if the peer has reset the connection.
pub(crate) fn source(stream: &Stream) -> io::Result<Source> {
    match stream {
        Either::Left(tcp) => tcp.peer_addr().map(|address| address.ip().into()),
        Either::Right(_) => Ok(Source::LOCAL),
    }
}

fn descriptor(stream: &Stream) -> BorrowedFd<'_> {
    match stream {
        Either::Left(tcp) => tcp.as_fd(),
        Either::Right(unix) => unix.as_fd(),
    }
}

/// Whether bytes wait in a new socket. It asks the kernel, and if so returns once the runtime knows too.
pub(crate) async fn has_input(stream: &Stream) -> io::Result<bool> {
    if rustix::io::ioctl_fionread(descriptor(stream))? == 0 {
        return Ok(false);
    }
    match stream {
        Either::Left(tcp) => tcp.readable().await?,
        Either::Right(unix) => unix.readable().await?,
    }
    Ok(true)
}

/// Discards input until the peer has all that was sent, or has closed. Input that reaches a closed
/// socket resets it, which destroys the replies that are still on their way.
///
/// It leaves the rest to the kernel if it `gives_up`.
pub(crate) async fn await_delivery(
    stream: &mut Stream,
    gives_up: impl Fn() -> bool,
) -> io::Result<()> {
    while has_undelivered_output(stream)? && !gives_up() {
        if let Ok(ended) = timeout(DELIVERY_CHECK, copy(stream, &mut sink())).await {
            return ended.map(drop);
        }
    }
    Ok(())
}

#[expect(unsafe_code, reason = "no library wraps SIOCOUTQ")]
fn has_undelivered_output(stream: &Stream) -> io::Result<bool> {
    let socket = descriptor(stream);
    // SAFETY: on a socket this request is SIOCOUTQ, which only writes one int.
    let bytes = unsafe { ioctl(socket, Getter::<{ TIOCOUTQ as Opcode }, c_int>::new()) }?;
    Ok(bytes > 0)
}

/// A connection's stream, which follows its task from thread to thread.
pub(crate) struct Socket {
    /// Absent if a move has failed.
    stream: Option<Stream>,
    /// The thread whose runtime watches it.
    thread: ThreadId,
}

thread_local! {
    static THREAD: ThreadId = std::thread::current().id();
}

impl Socket {
    pub(crate) fn new(stream: Stream) -> Self {
        Self { stream: Some(stream), thread: THREAD.with(|it| *it) }
    }

    /// The stream, which this thread's runtime watches from now on.
    pub(crate) fn here(&mut self) -> io::Result<&mut Stream> {
        let thread = THREAD.with(|it| *it);
        if std::mem::replace(&mut self.thread, thread) != thread {
            self.stream = match self.stream.take() {
                Some(Either::Left(tcp)) => {
                    Some(Either::Left(TcpStream::from_std(tcp.into_std()?)?))
                }
                Some(Either::Right(unix)) => {
                    Some(Either::Right(UnixStream::from_std(unix.into_std()?)?))
                }
                None => None,
            };
        }
        self.stream.as_mut().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(self.here()?).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.here()?).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.here()?).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.here()?).poll_shutdown(cx)
    }
}

/// What a connection is served on.
pub(crate) trait Transport: AsyncRead + AsyncWrite + Unpin {
    /// Whether bytes have come of which the runtime may not know yet.
    fn has_unread(&self) -> bool;

    /// Whether the kernel may still hold bytes that were sent.
    fn has_undelivered(&self) -> bool;

    /// While this is on, TCP holds back the end of what is written, so that a close can share its segment.
    fn cork(&self, is_on: bool);
}

impl Transport for &mut Socket {
    fn has_unread(&self) -> bool {
        let waiting = self.stream.as_ref().map(|it| rustix::io::ioctl_fionread(descriptor(it)));
        matches!(waiting, Some(Ok(1..)))
    }

    fn has_undelivered(&self) -> bool {
        !matches!(self.stream.as_ref().map(has_undelivered_output), Some(Ok(false)))
    }

    fn cork(&self, is_on: bool) {
        if let Some(Either::Left(tcp)) = &self.stream {
            _ = sockopt::set_tcp_cork(tcp, is_on);
        }
    }
}

impl Transport for Box<TlsStream<&mut Socket>> {
    fn has_unread(&self) -> bool {
        self.get_ref().0.has_unread()
    }

    fn has_undelivered(&self) -> bool {
        self.get_ref().0.has_undelivered()
    }

    fn cork(&self, is_on: bool) {
        self.get_ref().0.cork(is_on);
    }
}

/// A file's device and inode, which no other file takes while its socket is open.
fn identity(path: &Path) -> io::Result<(u64, u64)> {
    fs::symlink_metadata(path).map(|file| (file.dev(), file.ino()))
}

/// Whether `path` is a socket that a killed process left behind.
async fn is_abandoned(path: &Path) -> bool {
    let refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket())
        && UnixStream::connect(path).await.is_err_and(refused)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_unix_socket_is_private_and_replaces_only_an_abandoned_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let listen = Listen::Unix(path.clone());
        let in_use = async || Listener::bind(&listen, None).await.err().unwrap().kind();

        drop(UnixListener::bind(&path).unwrap());
        let listener = Listener::bind(&listen, None).await.unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(in_use().await, io::ErrorKind::AddrInUse);
        drop(listener);
        assert!(!path.exists());

        fs::write(&path, "data").unwrap();
        assert_eq!(in_use().await, io::ErrorKind::AddrInUse);
        assert_eq!(fs::read(&path).unwrap(), b"data");
    }

    #[tokio::test(start_paused = true)]
    async fn an_unread_reply_is_left_to_the_kernel_only_once_its_wait_is_given_up() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let unix = Listener::bind(&Listen::Unix(path.clone()), None).await.unwrap();
        let tcp = Listener::bind(&"127.0.0.1:0".parse().unwrap(), None).await.unwrap();
        let _peers = (
            UnixStream::connect(path).await.unwrap(),
            TcpStream::connect(tcp.address().unwrap().to_string()).await.unwrap(),
        );
        for listener in [unix, tcp] {
            let mut stream = listener.accept().await.unwrap();
            while rustix::io::write(descriptor(&stream), &[0; 1 << 16]).is_ok() {}
            for (patience, ends) in [(60, false), (1, true)] {
                let began = tokio::time::Instant::now();
                let delivery =
                    await_delivery(&mut stream, || began.elapsed().as_secs() >= patience);
                assert_eq!(timeout(Duration::from_secs(30), delivery).await.is_ok(), ends);
            }
        }
    }

    #[tokio::test]
    async fn a_listener_leaves_a_newer_ones_socket_at_its_path() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let old = Listener::bind(&Listen::Unix(path.clone()), None).await.unwrap();
        fs::remove_file(&path).unwrap();
        let _new = Listener::bind(&Listen::Unix(path.clone()), None).await.unwrap();
        drop(old);
        UnixStream::connect(&path).await.unwrap();
    }

    #[tokio::test]
    async fn accepted_connections_send_small_replies_at_once_and_probe_a_silent_peer() {
        let listener = Listener::bind(&"127.0.0.1:0".parse().unwrap(), None).await.unwrap();
        let _peer = TcpStream::connect(listener.address().unwrap().to_string()).await.unwrap();
        let Either::Left(accepted) = listener.accept().await.unwrap() else { panic!("not TCP") };
        assert!(accepted.nodelay().unwrap() && sockopt::socket_keepalive(&accepted).unwrap());
        assert_eq!(sockopt::tcp_keepidle(&accepted), Ok(Duration::from_secs(60)));
    }
}
