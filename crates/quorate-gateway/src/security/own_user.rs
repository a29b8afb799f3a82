//! Tells whether a loopback connection comes from the gateway's own user.
//!
//! TCP has no `SO_PEERCRED`, so it asks sock_diag(7) who owns the socket at the other end.

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const LOOPBACK_INTERFACE: u32 = 1;
const ANY_COOKIE: [u8; 8] = [0xff; 8];

pub(crate) struct OwnUser {
    kernel: OwnedFd,
    uid: u32,
}

impl OwnUser {
    /// Fails unless the kernel names the owner of a trial connection to `address`.
    pub(super) fn new(address: SocketAddr) -> io::Result<Self> {
        let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
        let kernel =
            rustix::net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?;
        let mut this = Self { kernel, uid: rustix::process::geteuid().as_raw() };
        let listener = TcpListener::bind((address.ip(), 0))?;
        let trial = TcpStream::connect(listener.local_addr()?)?;
        let is_known = this.owns(trial.local_addr()?, trial.peer_addr()?)?;
        is_known.then_some(this).ok_or_else(|| io::ErrorKind::Unsupported.into())
    }

    /// Whether this user has a socket open that is connected `from` one address `to` the other.
    pub(crate) fn owns(&mut self, from: SocketAddr, to: SocketAddr) -> io::Result<bool> {
        let [source_address, destination_address] = [from, to].map(|it| it.ip().to_canonical());
        let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
            family: if source_address.is_ipv4() { AF_INET } else { AF_INET6 },
            protocol: IPPROTO_TCP,
            extensions: ExtensionFlags::empty(),
            states: StateFlags::all(),
            socket_id: SocketId {
                source_address,
                source_port: from.port(),
                destination_address,
                destination_port: to.port(),
                interface_id: LOOPBACK_INTERFACE,
                cookie: ANY_COOKIE,
            },
        }));
        request.header.flags = NLM_F_REQUEST;
        request.finalize();
        let mut buffer = [0; 1024];
        request.serialize(&mut buffer);
        // The kernel has queued its one reply by the time that `send` returns.
        rustix::net::send(&self.kernel, &buffer[..request.buffer_len()], SendFlags::empty())?;
        let (length, _) = rustix::net::recv(&self.kernel, &mut buffer, RecvFlags::DONTWAIT)?;
        let reply = NetlinkMessage::deserialize(&buffer[..length]).map_err(io::Error::other)?;
        let NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(found)) = reply.payload
        else {
            return Ok(false);
        };
        // A closed socket has no inode, and reads as root's whoever opened it. Once it is gone, the
        // kernel reports any listener that has taken its port.
        let is_open = found.header.inode != 0;
        let is_connected = found.header.socket_id.destination_port == to.port();
        Ok(is_open && is_connected && found.header.uid == self.uid)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Shutdown;

    use super::*;

    #[test]
    fn only_an_open_connection_of_its_own_user_passes() {
        for ip in ["127.0.0.1", "127.3.2.1", "::ffff:127.0.0.1"] {
            let listener = TcpListener::bind((ip, 0)).unwrap();
            let to = listener.local_addr().unwrap();
            let peer = TcpStream::connect(to).unwrap();
            let (_accepted, from) = listener.accept().unwrap();
            let mut own = OwnUser::new(to).unwrap();
            let mut other = OwnUser { uid: own.uid + 1, ..OwnUser::new(to).unwrap() };
            assert!(own.owns(from, to).unwrap());
            assert!(!other.owns(from, to).unwrap());
            assert!(!own.owns(to, (to.ip(), 1).into()).unwrap(), "a listener is no connection");

            peer.shutdown(Shutdown::Write).unwrap();
            assert!(own.owns(from, to).unwrap());
            drop(peer);
            let mut root = OwnUser { uid: 0, ..own };
            assert!(!root.owns(from, to).unwrap(), "a closed socket passed for root's");
        }
    }
}
