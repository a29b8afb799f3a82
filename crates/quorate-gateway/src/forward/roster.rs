//! The gateways that have lately met rivals, in the order in which they listed themselves in a hidden key.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_client::{Client, Error};
use quorate_protocol::crypto::{PublicKey, encode};
use quorate_protocol::time::{Micros, Now, SECOND};
use tokio::net::UdpSocket;
use tokio::time::sleep;

use super::Settings;

const CHECK_EVERY: Duration = Duration::from_secs(2);
const RENEWED_AFTER: Micros = 20 * SECOND;
const LIFETIME: Micros = 60 * SECOND;
const MAX_ENTRIES: usize = 1024;

/// One run of a gateway.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Entry {
    nonce: u64,
    address: SocketAddr,
    /// The key of its credential. Only gateways that share one can link.
    holder: PublicKey,
    renewed: Micros,
}

/// The nonce and address of each listed gateway that has this one's credential.
pub(super) async fn read(settings: &Settings) -> Result<Vec<(u64, SocketAddr)>, Error> {
    let holder = settings.clients.borrow().access.key.public();
    let entries = current(&settings.client().roster(|_| None).await?, Now::read().wall);
    Ok(entries.iter().filter(|it| it.holder == holder).map(|it| (it.nonce, it.address)).collect())
}

/// Keeps this gateway listed, which takes links at `address`.
pub(super) async fn attend(settings: &Settings, address: SocketAddr) {
    let mut is_logged = false;
    loop {
        match enter(settings, address).await {
            Ok(()) => is_logged = false,
            Err(_) if std::mem::replace(&mut is_logged, true) => {}
            Err(error) => tracing::warn!(%error, "can't list this gateway as a home"),
        }
        sleep(CHECK_EVERY).await;
    }
}

async fn enter(settings: &Settings, address: SocketAddr) -> anyhow::Result<()> {
    let (client, holder) = (settings.client(), settings.clients.borrow().access.key.public());
    let address = reachable(address, &client).await?;
    let own = Entry { nonce: settings.nonce, address, holder, renewed: Now::read().wall };
    Ok(client.roster(move |old| amend(old, own)).await.map(drop)?)
}

/// A gateway that listens on every interface names the one that leads to the servers. No packet is sent.
async fn reachable(address: SocketAddr, client: &Client) -> io::Result<SocketAddr> {
    if !address.ip().is_unspecified() {
        return Ok(address);
    }
    let socket = UdpSocket::bind((address.ip(), 0)).await?;
    for node in client.map().nodes.values() {
        if socket.connect(&node.address).await.is_ok() {
            return Ok(SocketAddr::new(socket.local_addr()?.ip().to_canonical(), address.port()));
        }
    }
    Err(io::Error::other("no interface leads to the servers: name one in --peer-listen"))
}

fn current(roster: &[u8], now: Micros) -> Vec<Entry> {
    let mut entries: Vec<Entry> = borsh::from_slice(roster).unwrap_or_default();
    entries.retain(|entry| entry.renewed.abs_diff(now) < LIFETIME);
    entries.truncate(MAX_ENTRIES);
    entries
}

/// The roster with `own` in it, unless it needs no change or is full.
fn amend(roster: &[u8], own: Entry) -> Option<Bytes> {
    let mut entries = current(roster, own.renewed);
    let is_fresh = |it: &Entry| {
        *it == Entry { renewed: it.renewed, ..own } && own.renewed < it.renewed + RENEWED_AFTER
    };
    if entries.iter().any(is_fresh) {
        return None;
    }
    match entries.iter_mut().find(|entry| entry.nonce == own.nonce) {
        Some(entry) => *entry = own,
        None => entries.push(own),
    }
    (entries.len() <= MAX_ENTRIES).then(|| encode(&entries).into())
}

#[test]
fn a_gateway_writes_only_to_join_or_renew_and_then_drops_those_that_have_left() {
    let holder = PublicKey([0; 32]);
    let entry =
        |nonce, renewed| Entry { nonce, address: ([127, 0, 0, 1], 1).into(), holder, renewed };
    let first = amend(b"rubbish", entry(1, 0)).unwrap();
    let both = amend(&first, entry(2, 1)).unwrap();
    assert_eq!(amend(&both, entry(1, RENEWED_AFTER - 1)), None);
    let renewed = amend(&both, entry(1, RENEWED_AFTER)).unwrap();
    assert_eq!(current(&renewed, 0), [entry(1, RENEWED_AFTER), entry(2, 1)]);
    let alone = amend(&renewed, entry(1, LIFETIME + 1)).unwrap();
    assert_eq!(alone, encode(&vec![entry(1, LIFETIME + 1)]));
}

#[test]
fn an_entry_is_pinned() {
    let (address, holder) = (([127, 0, 0, 1], 2).into(), PublicKey([3; 32]));
    let entry = hex::encode(encode(&Entry { nonce: 1, address, holder, renewed: 4 }));
    assert_eq!(entry, format!("0100000000000000007f0000010200{}0400000000000000", "03".repeat(32)));
}
