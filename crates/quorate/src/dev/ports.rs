//! Loopback ports.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::Context;

/// Below the ports that Linux hands to outgoing connections, which could take a stopped server's.
const QUIET: Range<u16> = 10_000..32_768;

pub(super) fn address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

pub(super) fn check_free(port: u16) -> anyhow::Result<()> {
    TcpListener::bind(address(port)).map(drop).with_context(|| format!("can't use port {port}"))
}

/// The first of `count` free ports in a row.
pub(super) fn pick_base(count: u16) -> anyhow::Result<u16> {
    let bases = QUIET.start..QUIET.end.saturating_sub(count);
    let tries = if bases.is_empty() { 0 } else { 100 };
    std::iter::repeat_with(|| rand::random_range(bases.clone()))
        .take(tries)
        .find(|&base| (base..base + count).all(|port| check_free(port).is_ok()))
        .with_context(|| format!("can't find {count} free ports in a row"))
}

/// The first free port above `port`.
pub(super) fn next_free(port: u16) -> anyhow::Result<u16> {
    (port..=u16::MAX).skip(1).find(|&port| check_free(port).is_ok()).context("no port is free")
}
