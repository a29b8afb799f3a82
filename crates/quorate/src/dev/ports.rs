//! Loopback ports.

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::Context;
use rustix::fs::{Mode, OFlags};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};

/// Below the ports that Linux hands to outgoing connections, which could take a stopped server's.
const QUIET: Range<u16> = 10_000..32_768;
/// Ports left after a cluster's own, for the servers that changes add.
const HEADROOM: u16 = 32;

pub(super) fn address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// It binds without listening. A child that another thread is starting may get a copy of the
/// socket, and a listening one would keep the port from its server.
pub(super) fn check_free(port: u16) -> anyhow::Result<()> {
    let (family, kind) = (AddressFamily::INET, SocketType::STREAM);
    let socket = net::socket_with(family, kind, SocketFlags::CLOEXEC, None)?;
    net::sockopt::set_socket_reuseaddr(&socket, true)?;
    let bound = net::bind(&socket, &address(port)).map_err(io::Error::from);
    bound.with_context(|| format!("can't use port {port}"))
}

/// A loopback address for one more server, which this user's other clusters will not pick.
pub fn free_address() -> anyhow::Result<SocketAddr> {
    pick_base(1).map(address)
}

/// The first of `count` free ports in a row.
pub(super) fn pick_base(count: u16) -> anyhow::Result<u16> {
    let candidate = |_| {
        let turn = take_turn(count.saturating_add(HEADROOM)).unwrap_or_else(|_| rand::random());
        base_at(turn, count)
    };
    (0..100)
        .filter_map(candidate)
        .find(|&base| (base..base + count).all(|port| check_free(port).is_ok()))
        .with_context(|| format!("can't find {count} free ports in a row"))
}

/// Where a turn falls, if `count` ports fit there. The place must not depend on `count`, or clusters
/// of different sizes would overlap once the counter has wrapped.
fn base_at(turn: u64, count: u16) -> Option<u16> {
    let base = QUIET.start + (turn % QUIET.len() as u64) as u16;
    (count <= QUIET.end - base).then_some(base)
}

/// Advances a counter that this user's clusters share. A port looks free while its server is
/// starting or stopped, so clusters that picked at random would sometimes collide.
fn take_turn(width: u16) -> io::Result<u64> {
    let path = format!("/dev/shm/quorate-dev-ports-{}", rustix::process::getuid().as_raw());
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    file.lock()?;
    let mut bytes = [0; 8];
    file.read_at(&mut bytes, 0)?;
    let turn = u64::from_le_bytes(bytes);
    file.write_all_at(&turn.wrapping_add(width.into()).to_le_bytes(), 0)?;
    Ok(turn)
}

/// The first free port above `port`.
pub(super) fn next_free(port: u16) -> anyhow::Result<u16> {
    (port..=u16::MAX).skip(1).find(|&port| check_free(port).is_ok()).context("no port is free")
}

#[test]
fn clusters_of_different_sizes_keep_apart_after_the_counter_wraps() {
    let turn = 9 * QUIET.len() as u64;
    assert_eq!(base_at(turn, 20), Some(QUIET.start));
    assert_eq!(base_at(turn + 52, 4), Some(QUIET.start + 52));
    assert_eq!(base_at(turn - 1, 4), None);
}
