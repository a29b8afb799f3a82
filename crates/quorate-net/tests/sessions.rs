//! Real sockets on loopback, with both ends turned by the test's thread.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use quorate_net::{Endpoint, Event, Limits};
use quorate_protocol::credential::{Caller, Holder};
use quorate_protocol::crypto::{PublicKey, SecretKey, Signature, encode};
use quorate_protocol::formats::batch::Batch;
use quorate_protocol::formats::write::{self, Header};
use quorate_protocol::map::{Node, NodeId};
use quorate_protocol::record::{Id, Namespace};
use quorate_protocol::wire::SessionId;
use quorate_protocol::wire::{Denial, MAX_FRAME, Reply, Request, VERSION, write_frame};

const NODE: NodeId = NodeId(7);
const HELLO: Request = Request::Hello { credential: None, epoch: 1 };
const MIB: usize = 1 << 20;

fn key(name: u8) -> SecretKey {
    SecretKey::from_seed([name; 32])
}

fn node(address: impl ToString, key: &SecretKey) -> Node {
    let (name, provider) = Default::default();
    Node { name, provider, address: address.to_string(), key: key.public() }
}

fn client(namespace: u8, credential: u8) -> Caller {
    Caller::Client(Holder {
        namespace: Namespace([namespace; 8]),
        key: PublicKey([credential; 32]),
    })
}

fn value(request: u64, length: usize) -> Reply {
    let write =
        write::Write { header: Header::default(), ciphertext: vec![request as u8; length].into() };
    Reply::Deferred { request, number: 0, write: Some(Box::new(write)) }
}

fn long_request(length: usize) -> Request {
    let write = write::Write { header: Header::default(), ciphertext: vec![0; length].into() };
    let batch = Batch {
        writes: vec![(Id([0; 16]), write)],
        essential: Default::default(),
        signature: Signature([0; 64]),
    };
    Request::Write { request: 0, batch: batch.into() }
}

struct Side {
    endpoint: Endpoint,
    events: Vec<Event>,
}

impl Side {
    fn new(name: u8, limits: Limits) -> Self {
        Self { endpoint: Endpoint::with_limits(&key(name), limits).unwrap(), events: Vec::new() }
    }

    fn turn(&mut self) {
        self.endpoint.flush();
        let note = |event| match event {
            Event::Receiving(_) => {}
            event => self.events.push(event),
        };
        self.endpoint.poll(Some(Duration::from_micros(100)), note).unwrap();
    }

    fn saw(&self, wanted: impl Fn(&Event) -> bool) -> bool {
        self.events.iter().any(wanted)
    }

    fn reason(&self) -> Option<&str> {
        self.events.iter().find_map(|event| match event {
            Event::Disconnected(NODE, reason) => Some(reason.as_str()),
            _ => None,
        })
    }
}

struct Pair {
    server: Side,
    client: Side,
    address: SocketAddr,
}

impl Pair {
    fn new(limits: Limits) -> Self {
        let mut server = Side::new(1, limits);
        let address = server.endpoint.listen("127.0.0.1:0".parse().unwrap()).unwrap();
        Self { server, client: Side::new(2, Limits::default()), address }
    }

    #[track_caller]
    fn until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !done(self) {
            assert!(Instant::now() < deadline, "stuck; the client saw {:?}", self.client.reason());
            self.server.turn();
            self.client.turn();
        }
    }

    fn dial(&mut self) {
        self.client.endpoint.connect(NODE, &node(self.address, &key(1)));
        self.until(|pair| pair.client.saw(|event| matches!(event, Event::Connected(NODE))));
    }

    /// Opens a session and greets, and forgets the events so far.
    fn open(&mut self) -> SessionId {
        self.dial();
        self.client.endpoint.send(NODE, &HELLO);
        self.until(|pair| pair.server.saw(|event| matches!(event, Event::Request(..))));
        let [.., Event::Opened(session, caller), Event::Request(from, HELLO)] =
            self.server.events[..]
        else {
            panic!("{:?}", self.server.events)
        };
        assert_eq!((caller, from), (key(2).public(), session));
        self.server.events.clear();
        self.client.events.clear();
        session
    }

    /// Opens a session from an endpoint of its own, and admits it.
    fn admit(&mut self, caller: Caller) -> (SessionId, Side) {
        let session = self.open();
        self.server.endpoint.admit(session, caller);
        (session, std::mem::replace(&mut self.client, Side::new(2, Limits::default())))
    }

    /// The sessions that the server has reported closed since the last call.
    fn closed(&mut self) -> Vec<SessionId> {
        self.server.turn();
        let closed = |event| if let Event::Closed(session) = event { Some(session) } else { None };
        self.server.events.drain(..).filter_map(closed).collect()
    }

    fn until_closed(&mut self) {
        self.until(|pair| pair.server.saw(|event| matches!(event, Event::Closed(_))));
    }

    fn until_hung_up(&mut self, stranger: &mut TcpStream) {
        stranger.set_nonblocking(true).unwrap();
        self.until(|_| match stranger.read(&mut [0; 512]) {
            Ok(length) => length == 0,
            Err(error) => error.kind() != std::io::ErrorKind::WouldBlock,
        });
    }
}

#[test]
fn frames_arrive_in_order_and_every_byte_is_counted() {
    let mut pair = Pair::new(Limits::default());
    let session = pair.open();
    for request in 0..20_000 {
        pair.client.endpoint.send(NODE, &Request::Status { request });
        pair.server.endpoint.reply(session, &value(request, request as usize % 700));
    }
    pair.until(|pair| pair.server.events.len() + pair.client.events.len() == 40_000);
    for (n, pair) in (0..).zip(pair.server.events.iter().zip(&pair.client.events)) {
        assert!(matches!(pair.0, Event::Request(_, Request::Status { request }) if *request == n));
        assert!(matches!(pair.1, Event::Reply(NODE, r) if *r == value(n, n as usize % 700)));
    }
    let (server, client) = (&pair.server.endpoint, &pair.client.endpoint);
    assert_eq!(server.traffic().bytes_sent, client.traffic().bytes_received);
    assert_eq!(client.traffic().bytes_sent, server.traffic().bytes_received);
    assert_eq!((server.buffered_bytes(), client.buffered_bytes()), (0, 0));
}

#[test]
fn a_server_with_another_key_is_refused() {
    let mut pair = Pair::new(Limits::default());
    pair.client.endpoint.connect(NODE, &node(pair.address, &key(9)));
    pair.until(|pair| pair.client.events.len() >= 2);
    assert!(pair.client.reason().unwrap().contains("key is not the one in the map"));
    assert!(!pair.client.saw(|event| matches!(event, Event::Connected(_))));
    assert!(pair.server.events.is_empty());
}

#[test]
fn garbage_and_silence_are_dropped_and_harm_nobody() {
    let mut pair = Pair::new(Limits { handshake: Duration::from_secs(1), ..Limits::default() });
    let session = pair.open();
    let mut silent = TcpStream::connect(pair.address).unwrap();
    let mut noisy = TcpStream::connect(pair.address).unwrap();
    noisy.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    pair.until_hung_up(&mut noisy);
    pair.until_hung_up(&mut silent);
    assert_eq!(pair.server.endpoint.traffic().dropped, 2);
    assert!(pair.server.events.is_empty());
    pair.server.endpoint.reply(session, &value(1, 1));
    pair.until(|pair| pair.client.saw(|event| matches!(event, Event::Reply(..))));
}

#[test]
fn a_caller_that_never_greets_is_dropped() {
    let mut pair = Pair::new(Limits { handshake: Duration::from_secs(1), ..Limits::default() });
    pair.dial();
    pair.until_closed();
}

#[test]
fn frames_over_the_limits_end_the_session() {
    let mut pair = Pair::new(Limits::default());
    pair.dial();
    pair.client.endpoint.send(NODE, &long_request(Limits::default().first_frame));
    pair.until_closed();
    assert!(!pair.server.saw(|event| matches!(event, Event::Request(..))));

    let mut pair = Pair::new(Limits::default());
    pair.open();
    pair.client.endpoint.send(NODE, &long_request(MIB));
    pair.client.endpoint.send(NODE, &long_request(MAX_FRAME));
    pair.until_closed();
    assert!(matches!(pair.server.events[..], [Event::Request(..), Event::Closed(_)]));
}

#[test]
fn a_slow_reader_is_paused_and_then_gets_every_value() {
    let limits = Limits { requests_per_turn: 8, ..Limits::default() };
    let mut pair = Pair::new(limits);
    let session = pair.open();
    (0..300).for_each(|request| pair.client.endpoint.send(NODE, &Request::Status { request }));
    pair.client.endpoint.flush();
    let mut answered = 0;
    let mut answer = |server: &mut Side| {
        for _ in server.events.drain(..) {
            server.endpoint.reply(session, &value(answered, MIB));
            answered += 1;
        }
        assert!(server.endpoint.buffered_bytes() < limits.pause_output + 9 * MIB);
        answered
    };
    for _ in 0..200 {
        pair.server.turn();
        assert!(answer(&mut pair.server) < 100);
    }
    let mut received = 0;
    pair.until(|pair| {
        answer(&mut pair.server);
        for event in pair.client.events.drain(..) {
            assert!(matches!(event, Event::Reply(NODE, reply) if reply == value(received, MIB)));
            received += 1;
        }
        received == 300
    });
}

#[test]
fn a_session_past_either_cap_is_dropped() {
    let default = Limits::default();
    for limits in
        [Limits { max_output: 4 * MIB, ..default }, Limits { max_buffered: 4 * MIB, ..default }]
    {
        let mut pair = Pair::new(limits);
        let session = pair.open();
        (0..5).for_each(|request| pair.server.endpoint.reply(session, &value(request, MIB)));
        assert_eq!(pair.server.endpoint.buffered_bytes(), 0);
        pair.until_closed();
    }
}

#[test]
fn a_stranger_is_dropped_before_a_trusted_session_that_holds_more() {
    let mut pair = Pair::new(Limits { max_buffered: 4 * MIB, ..Limits::default() });
    let trusted = pair.open();
    pair.server.endpoint.admit(trusted, client(1, 1));
    let _first = std::mem::replace(&mut pair.client, Side::new(2, Limits::default()));
    let stranger = pair.open();
    pair.server.endpoint.reply(trusted, &value(1, 3 * MIB));
    pair.server.endpoint.reply(stranger, &value(1, 2 * MIB));
    pair.until_closed();
    assert!(matches!(pair.server.events[..], [Event::Closed(closed)] if closed == stranger));
}

#[test]
fn busy_sessions_take_turns_within_the_budget() {
    let limits = Limits { requests_per_turn: 4, total_requests_per_turn: 4, ..Limits::default() };
    let mut pair = Pair::new(limits);
    let mut clients = [(); 3].map(|()| {
        pair.open();
        std::mem::replace(&mut pair.client, Side::new(2, Limits::default()))
    });
    let mut ask = || {
        for client in &mut clients {
            (0..400).for_each(|request| client.endpoint.send(NODE, &Request::Status { request }));
            client.endpoint.flush();
        }
    };
    // Until it has asked for much, a session counts as busy only in its first 100 ms.
    ask();
    pair.until(|pair| pair.server.events.len() == 1200);
    pair.server.events.clear();
    ask();
    let mut turns = Vec::new();
    pair.until(|pair| {
        assert!(pair.server.events.len() <= 4);
        if let Some(Event::Request(session, _)) = pair.server.events.drain(..).next() {
            turns.push(session);
        }
        turns.len() == 300
    });
    assert!(turns[100..200].windows(3).all(|w| w[0] != w[1] && w[0] != w[2]), "{turns:?}");
}

#[test]
fn closing_delivers_what_came_before_even_to_a_caller_that_keeps_sending() {
    let mut pair = Pair::new(Limits::default());
    let session = pair.open();
    pair.server.endpoint.reply(session, &Reply::Denied(Denial::Revoked));
    pair.server.endpoint.close(session);
    pair.server.endpoint.reply(session, &value(1, 1));
    pair.client.endpoint.send(NODE, &long_request(4 * MIB));
    pair.until(|pair| pair.client.reason().is_some());
    assert!(matches!(
        pair.client.events[..],
        [Event::Reply(NODE, Reply::Denied(Denial::Revoked)), Event::Disconnected(..)]
    ));
    assert!(matches!(pair.server.events[..], [Event::Closed(closed)] if closed == session));
}

#[test]
fn a_lost_session_is_dialled_again_until_disconnected() {
    let mut pair = Pair::new(Limits::default());
    let first = pair.open();
    pair.server.endpoint.reset();
    pair.until(|pair| pair.client.reason().is_some());
    assert_ne!(pair.open(), first);

    pair.client.endpoint.disconnect(NODE);
    pair.until_closed();
    let quiet = Instant::now() + Duration::from_millis(600);
    pair.until(|_| Instant::now() > quiet);
    assert!(pair.client.events.is_empty());
    assert_eq!(pair.server.events.len(), 1);
}

#[test]
fn a_new_address_ends_the_old_session_and_may_be_a_name() {
    let mut pair = Pair::new(Limits::default());
    pair.open();
    let named = node(format!("localhost:{}", pair.address.port()), &key(1));
    pair.client.endpoint.connect(NODE, &named);
    pair.until(|pair| pair.client.events.len() == 2);
    assert!(matches!(pair.client.events[..], [Event::Disconnected(..), Event::Connected(NODE)]));
}

#[test]
fn each_failed_dial_has_a_reason() {
    let mut pair = Pair::new(Limits::default());
    pair.server = Side::new(1, Limits::default());
    pair.client.endpoint.connect(NODE, &node(pair.address, &key(1)));
    pair.until(|pair| pair.client.events.len() >= 3);
    assert!(pair.client.reason().unwrap().contains("refused"), "{:?}", pair.client.events);

    pair.client.events.clear();
    pair.client.endpoint.connect(NODE, &node("no port\n", &key(1)));
    pair.until(|pair| pair.client.reason().is_some());
    assert!(pair.client.reason().unwrap().starts_with("no port\\n: invalid"));
}

#[test]
fn silent_callers_cannot_crowd_out_a_real_one() {
    let mut pair = Pair::new(Limits { connections: 4, ..Limits::default() });
    let _silent: Vec<_> = (0..20).map(|_| TcpStream::connect(pair.address).unwrap()).collect();
    pair.open();
    assert_eq!(pair.server.endpoint.traffic().dropped, 17);
}

#[test]
fn a_waker_or_a_short_timeout_ends_a_poll() {
    let mut endpoint = Endpoint::new(&key(1)).unwrap();
    let start = Instant::now();
    endpoint.poll(Some(Duration::from_micros(300)), |event| panic!("{event:?}")).unwrap();
    assert!(start.elapsed() >= Duration::from_micros(300));
    for _ in 0..100 {
        let waker = endpoint.waker();
        let thread = std::thread::spawn(move || waker.wake());
        endpoint.poll(None, |event| panic!("{event:?}")).unwrap();
        thread.join().unwrap();
    }
}

#[test]
fn strangers_that_greet_cannot_crowd_out_a_real_caller() {
    let mut pair = Pair::new(Limits { connections: 2, ..Limits::default() });
    let trusted = pair.open();
    pair.server.endpoint.admit(trusted, client(1, 1));
    let _first = std::mem::replace(&mut pair.client, Side::new(2, Limits::default()));
    let stranger = pair.open();
    let _second = std::mem::replace(&mut pair.client, Side::new(2, Limits::default()));
    pair.client.endpoint.connect(NODE, &node(pair.address, &key(1)));
    pair.until(|pair| !pair.client.events.is_empty());
    assert_eq!(pair.client.reason(), None);
    assert!(pair.server.saw(|event| matches!(event, Event::Closed(id) if *id == stranger)));
}

#[test]
fn a_busy_caller_goes_ahead_of_a_crowd_and_the_crowd_is_served_too() {
    const CROWD: u32 = 20;
    let mut pair = Pair::new(Limits { crowd_per_turn: 2, ..Limits::default() });
    let requests = |side: &Side| -> Vec<SessionId> {
        let sender = |event: &Event| match event {
            Event::Request(session, _) => Some(*session),
            _ => None,
        };
        side.events.iter().filter_map(sender).collect()
    };
    let busy = pair.open();
    let crowd = || (100..100 + CROWD).map(NodeId);
    crowd().for_each(|id| pair.client.endpoint.connect(id, &node(pair.address, &key(1))));
    pair.until(|pair| pair.client.events.len() == CROWD as usize);
    crowd().for_each(|id| pair.client.endpoint.send(id, &HELLO));
    pair.until(|pair| requests(&pair.server).len() == CROWD as usize);
    // New callers count as busy for a moment.
    std::thread::sleep(Duration::from_millis(300));
    (0..1000).for_each(|_| pair.client.endpoint.send(NODE, &HELLO));
    pair.until(|pair| requests(&pair.server).len() == CROWD as usize + 1000);
    pair.server.events.clear();
    pair.client.events.clear();

    crowd().chain([NODE]).for_each(|id| pair.client.endpoint.send(id, &HELLO));
    pair.until(|pair| requests(&pair.server).len() > CROWD as usize);
    let order = requests(&pair.server);
    assert_ne!(order.last(), Some(&busy), "it sent last, and was served last");

    let done = Reply::Done { request: 1 };
    order.iter().for_each(|&session| pair.server.endpoint.reply(session, &done));
    pair.server.endpoint.flush();
    assert!(pair.server.endpoint.is_crowded());
    pair.until(|pair| pair.client.events.len() > CROWD as usize);
}

#[test]
fn at_the_limit_the_largest_holder_gives_way_and_peers_and_the_operator_get_in() {
    let mut pair = Pair::new(Limits { connections: 8, ..Limits::default() });
    let hog: Vec<_> = (0..7).map(|_| pair.admit(client(1, 1))).collect();
    let extra = pair.admit(client(1, 1));
    assert_eq!(pair.closed(), [extra.0]);
    let newcomers = [client(1, 2), client(2, 1), Caller::Operator, Caller::Peer(NodeId(1))];
    let mut kept = Vec::new();
    for (caller, (victim, _)) in newcomers.into_iter().zip(hog.iter().rev()) {
        kept.push(pair.admit(caller));
        assert_eq!(pair.closed(), [*victim], "for {caller:?}");
    }
    // A new credential for each session wins the namespace nothing from the others.
    for credential in 3..10 {
        kept.push(pair.admit(client(1, credential)));
        let closed = pair.closed();
        assert!(closed.len() == 1 && kept[1..4].iter().all(|(other, _)| *other != closed[0]));
    }
    assert_eq!(pair.server.endpoint.traffic().displaced, 12);
}

#[test]
fn a_session_that_is_closing_keeps_no_place() {
    let mut pair = Pair::new(Limits { connections: 2, ..Limits::default() });
    let mut lingering = Vec::new();
    for _ in 0..4 {
        let (session, side) = pair.admit(Caller::Peer(NodeId(1)));
        pair.server.endpoint.close(session);
        lingering.push(side);
    }
    assert_eq!(pair.server.endpoint.traffic().dropped, 2, "each displaced one that lingered");
}

#[test]
fn many_small_buffers_cannot_push_out_another_namespaces_large_one() {
    let mut pair = Pair::new(Limits { max_buffered: 8 * MIB, ..Limits::default() });
    let (gateway, _side) = pair.admit(client(1, 1));
    let hog: Vec<_> = (0..8).map(|credential| pair.admit(client(2, credential))).collect();
    pair.server.endpoint.reply(gateway, &value(1, 2 * MIB));
    hog.iter().for_each(|(session, _)| pair.server.endpoint.reply(*session, &value(1, MIB)));
    assert!(pair.server.endpoint.buffered_bytes() <= 8 * MIB);
    let closed = pair.closed();
    assert!(!closed.is_empty() && !closed.contains(&gateway), "{closed:?}");
}

#[test]
fn many_busy_sessions_get_their_namespace_no_more_turns() {
    let limits = Limits { requests_per_turn: 4, total_requests_per_turn: 4, ..Limits::default() };
    let mut pair = Pair::new(limits);
    let callers = (0..9).map(|n| client(u8::from(n > 0), n));
    let mut sessions: Vec<_> = callers.map(|caller| pair.admit(caller)).collect();
    for (_, side) in &mut sessions {
        (0..2000).for_each(|request| side.endpoint.send(NODE, &Request::Status { request }));
        side.endpoint.flush();
    }
    let mut senders = Vec::new();
    pair.until(|pair| {
        let sender = |event| if let Event::Request(id, _) = event { Some(id) } else { None };
        senders.extend(pair.server.events.drain(..).filter_map(sender));
        senders.len() >= 2000
    });
    let alone = senders[1000..2000].iter().filter(|&&id| id == sessions[0].0).count();
    assert!(alone >= 490, "the namespace with one session got {alone} of 1,000");
}

/// The start of a 60,000-byte ClientHello, in records of 1,000 bytes.
fn unfinished_hello(records: usize) -> Vec<u8> {
    let mut message = vec![0; records * 1000];
    message[..4].copy_from_slice(&(1 << 24 | 60_000u32).to_be_bytes());
    let record = |part| [&[22, 3, 1][..], &1000u16.to_be_bytes(), part].concat();
    message.chunks(1000).flat_map(record).collect()
}

#[test]
fn an_unfinished_handshake_is_counted_and_kept_small() {
    let mut pair = Pair::new(Limits { handshake: Duration::from_secs(60), ..Limits::default() });
    let mut stranger = TcpStream::connect(pair.address).unwrap();
    stranger.write_all(&unfinished_hello(3)).unwrap();
    pair.until(|pair| pair.server.endpoint.traffic().bytes_received > 3000);
    assert!((3000..16 << 10).contains(&pair.server.endpoint.buffered_bytes()));
    drop(stranger);

    let mut stranger = TcpStream::connect(pair.address).unwrap();
    stranger.write_all(&unfinished_hello(5)).unwrap();
    pair.until_hung_up(&mut stranger);
    pair.until(|pair| pair.server.endpoint.buffered_bytes() == 0);
}

#[test]
fn a_caller_of_another_wire_version_is_refused_and_counted() {
    let mut pair = Pair::new(Limits::default());
    let (config, _) = quorate_net::twin_tls(&key(1), "quorate/4").unwrap();
    let mut tls = rustls::ClientConnection::new(config, pair.address.ip().into()).unwrap();
    let mut socket = TcpStream::connect(pair.address).unwrap();
    tls.write_tls(&mut socket).unwrap();
    pair.until(|pair| pair.server.endpoint.traffic().other_versions == 1);
    tls.read_tls(&mut socket).unwrap();
    let alert = rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol);
    assert_eq!(tls.process_new_packets().unwrap_err(), alert);
    assert!(pair.server.events.is_empty());
}

#[test]
fn a_server_of_another_wire_version_is_named_as_such() {
    let mut pair = Pair::new(Limits::default());
    let older = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    pair.client.endpoint.connect(NODE, &node(older.local_addr().unwrap(), &key(1)));
    pair.client.turn();
    let (mut socket, _) = older.accept().unwrap();
    // The fatal alert no_application_protocol, with which every release answers another's hello.
    socket.write_all(&[21, 3, 3, 0, 2, 2, 120]).unwrap();
    pair.until(|pair| pair.client.reason().is_some());
    let reason = pair.client.reason().unwrap();
    assert!(reason.contains("another release") && reason.contains("wire version"), "{reason}");
}

#[test]
fn a_burst_from_its_own_host_leaves_a_caller_time_for_its_handshake() {
    let mut pair = Pair::new(Limits { connections: 4, ..Limits::default() });
    pair.client.endpoint.connect(NODE, &node(pair.address, &key(1)));
    pair.client.turn();
    let _burst: Vec<_> = (0..20).map(|_| TcpStream::connect(pair.address).unwrap()).collect();
    pair.until(|pair| !pair.client.events.is_empty());
    assert_eq!(pair.client.reason(), None);
}

/// Sends a greeting and these frames as another program would, and gives the server's events up to the `last`.
fn events_of(bodies: &[&[u8]], last: fn(&Event) -> bool) -> Vec<Event> {
    let mut pair = Pair::new(Limits::default());
    let (config, _) = quorate_net::twin_tls(&key(1), VERSION).unwrap();
    let tls = rustls::ClientConnection::new(config, pair.address.ip().into()).unwrap();
    let mut stream = rustls::StreamOwned::new(tls, TcpStream::connect(pair.address).unwrap());
    let mut frames = Vec::new();
    write_frame(&mut frames, &HELLO);
    // A list of bytes is encoded as a frame is.
    bodies.iter().for_each(|body| frames.extend(encode(body)));
    let caller = std::thread::spawn(move || stream.write_all(&frames).map(|()| stream).unwrap());
    pair.until(|pair| pair.server.saw(last));
    caller.join().unwrap();
    pair.server.events.split_off(2)
}

#[test]
fn a_request_of_a_later_release_is_passed_on_as_unknown_and_the_session_goes_on() {
    let next = encode(&Request::Unknown { request: 0 })[0];
    let later = |kind: u8, request: u64| encode(&(kind, request, "more fields"));
    let bodies = [&later(next, 1)[..], &later(u8::MAX, 2), &encode(&Request::Sync)];
    let is_last = |it: &Event| matches!(it, Event::Request(_, Request::Sync) | Event::Closed(_));
    let events = events_of(&bodies, is_last);
    let request = |event| if let Event::Request(_, it) = event { Some(it) } else { None };
    let expected =
        [Request::Unknown { request: 1 }, Request::Unknown { request: 2 }, Request::Sync];
    assert_eq!(Vec::from_iter(events.into_iter().map(request)), expected.map(Some));
}

#[test]
fn a_malformed_request_still_ends_its_session() {
    let too_long = encode(&(Request::Status { request: 1 }, 0u8));
    for body in [&too_long[..], &[u8::MAX, 1]] {
        let events = events_of(&[body], |it| matches!(it, Event::Closed(_)));
        assert!(matches!(events[..], [Event::Closed(_)]), "{events:?}");
    }
}
