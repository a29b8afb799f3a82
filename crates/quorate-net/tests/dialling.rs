//! Names with dead addresses, and resolvers that fail or hang.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quorate_net::{Endpoint, Event, Limits};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::map::{Node, NodeId};

const NODE: NodeId = NodeId(7);
const PATIENCE: Duration = Duration::from_secs(30);

struct Rig {
    server: Endpoint,
    address: SocketAddr,
    client: Endpoint,
    node: Node,
    /// What the resolver answers. It hangs while this is locked.
    dns: Arc<Mutex<Option<Vec<SocketAddr>>>>,
    lookups: Arc<AtomicUsize>,
}

impl Rig {
    fn new() -> Self {
        let key = SecretKey::from_seed([1; 32]);
        let mut server = Endpoint::new(&key).unwrap();
        let address = server.listen("127.0.0.1:0".parse().unwrap()).unwrap();
        // No attempt times out within a test, so none can be waited out.
        let limits = Limits { handshake: 2 * PATIENCE, ..Limits::default() };
        let mut client = Endpoint::with_limits(&key, limits).unwrap();
        let (dns, lookups) = (Arc::new(Mutex::new(Some(vec![address]))), Arc::default());
        let (answer, count): (_, Arc<AtomicUsize>) = (dns.clone(), Arc::clone(&lookups));
        client.resolve_with(move |_| {
            count.fetch_add(1, Ordering::Relaxed);
            answer.lock().unwrap().clone().ok_or_else(|| io::Error::other("no DNS"))
        });
        let (name, provider) = Default::default();
        let node = Node { name, provider, address: "replica.test:1".into(), key: key.public() };
        client.connect(NODE, &node);
        Self { server, address, client, node, dns, lookups }
    }

    fn resolve_to(&self, addresses: Option<Vec<SocketAddr>>) {
        *self.dns.lock().unwrap() = addresses;
    }

    #[track_caller]
    fn until(&mut self, wanted: impl Fn(&Event) -> bool) {
        let (began, mut seen) = (Instant::now(), false);
        while !seen {
            assert!(began.elapsed() < PATIENCE, "it never happened");
            let timeout = Some(Duration::from_millis(1));
            self.server.poll(timeout, drop).unwrap();
            self.client.poll(timeout, |event| seen |= wanted(&event)).unwrap();
        }
    }

    #[track_caller]
    fn until_connected(&mut self) {
        self.until(|event| matches!(event, Event::Connected(NODE)));
    }

    #[track_caller]
    fn restart_server(&mut self) {
        self.server.reset();
        self.until(|event| matches!(event, Event::Disconnected(..)));
    }
}

/// An address at which nothing is ever answered or refused.
fn silent() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

#[test]
fn a_silent_first_address_does_not_hold_up_the_second() {
    let (mut rig, (listener, dead)) = (Rig::new(), silent());
    rig.resolve_to(Some(vec![dead, rig.address]));
    rig.until_connected();
    let (mut abandoned, _) = listener.accept().unwrap();
    abandoned.set_read_timeout(Some(PATIENCE)).unwrap();
    io::copy(&mut abandoned, &mut io::sink()).expect("the losing attempt is closed");

    rig.restart_server();
    rig.until_connected();
    listener.set_nonblocking(true).unwrap();
    // A slow handshake may be joined by a second attempt, but the good address goes first.
    assert!(listener.incoming().map_while(Result::ok).count() <= 1);
}

#[test]
fn the_last_good_address_serves_while_lookups_fail() {
    let mut rig = Rig::new();
    rig.until_connected();
    rig.resolve_to(None);
    for _ in 0..2 {
        rig.restart_server();
        rig.until_connected();
    }
    rig.client.disconnect(NODE);
    rig.client.connect(NODE, &rig.node);
    rig.until_connected();
    rig.client.reset();
    rig.client.connect(NODE, &rig.node);
    rig.until_connected();
}

#[test]
fn the_last_good_address_serves_while_one_lookup_hangs() {
    let mut rig = Rig::new();
    rig.until_connected();
    let dns = rig.dns.clone();
    let _hang = dns.lock().unwrap();
    for _ in 0..3 {
        rig.restart_server();
        rig.until_connected();
    }
    assert!(rig.lookups.load(Ordering::Relaxed) <= 2);
}

#[test]
fn the_last_good_address_serves_when_the_name_points_elsewhere() {
    let (mut rig, (_listener, dead)) = (Rig::new(), silent());
    rig.until_connected();
    rig.resolve_to(Some(vec![dead]));
    for _ in 0..2 {
        rig.restart_server();
        rig.until_connected();
    }
}

#[test]
fn a_server_that_moves_is_found_though_its_old_address_is_silent() {
    let mut rig = Rig::new();
    rig.until_connected();
    let mut old = std::mem::replace(&mut rig.server, Rig::new().server);
    let moved = rig.server.listen("127.0.0.1:0".parse().unwrap()).unwrap();
    rig.resolve_to(Some(vec![moved]));
    old.reset();
    rig.until_connected();
}

#[test]
fn a_name_that_never_resolved_gives_the_resolvers_reason() {
    let mut rig = Rig::new();
    rig.resolve_to(None);
    rig.until(
        |event| matches!(event, Event::Disconnected(_, why) if why == "replica.test:1: no DNS"),
    );
}
