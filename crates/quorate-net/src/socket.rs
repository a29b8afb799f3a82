//! Socket options.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};

const BACKLOG: i32 = 4096;
/// A connection ends once its peer has acknowledged nothing for this long.
const SILENCE: Duration = Duration::from_secs(5);
/// A dialler probes an idle connection soon, since it may be waiting for a reply.
const DIALLER_IDLE: Duration = Duration::from_secs(3);
/// A listener has thousands of connections, and loses only memory to a dead one.
const LISTENER_IDLE: Duration = Duration::from_secs(60);

/// Accepted sockets inherit the listener's options.
pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    let socket = SockRef::from(&listener);
    tune(&socket, LISTENER_IDLE)?;
    socket.listen(BACKLOG)?;
    Ok(listener)
}

pub(crate) fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address)?;
    tune(&SockRef::from(&stream), DIALLER_IDLE)?;
    Ok(stream)
}

fn tune(socket: &SockRef<'_>, idle: Duration) -> io::Result<()> {
    let keepalive = TcpKeepalive::new().with_time(idle).with_interval(Duration::from_secs(1));
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&keepalive)?;
    socket.set_tcp_user_timeout(Some(SILENCE))
}

/// Raises the process's soft limit on open files to its hard one, and returns it.
pub fn raise_file_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}

/// Parses an address to listen on. A name is refused, since it can stand for several addresses.
pub fn listen_address(text: &str) -> Result<SocketAddr, &'static str> {
    text.parse().map_err(|_| match text.starts_with(char::is_alphabetic) {
        true => "a host name can't be listened on: expected IP:PORT, with an IP address such as 127.0.0.1",
        false => "expected IP:PORT",
    })
}
