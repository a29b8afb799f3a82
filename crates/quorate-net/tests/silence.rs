//! Sessions behind a proxy, whose kernel acknowledges whatever is sent.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use quorate_net::{Endpoint, Event, Limits};
use quorate_protocol::crypto::{PublicKey, SecretKey};
use quorate_protocol::formats::write::{self, Header};
use quorate_protocol::map::{Node, NodeId};
use quorate_protocol::wire::{Reply, Request};

const NODE: NodeId = NodeId(7);
const SILENCE: Duration = Duration::from_millis(30);

/// One connection through the proxy.
struct Flow {
    ends: [TcpStream; 2],
    /// The most that it passes on in one turn, each way.
    pace: usize,
}

/// A client, a proxy and a server that answers nothing, all turned by the test's thread.
struct Rig {
    client: Endpoint,
    proxy: TcpListener,
    flows: Vec<Flow>,
    server: Endpoint,
    address: SocketAddr,
    is_paused: bool,
    heard: Vec<Event>,
    served: Vec<Event>,
}

impl Rig {
    fn new() -> Self {
        let key = SecretKey::from_seed([1; 32]);
        let limits = Limits { silence: SILENCE, ..Limits::default() };
        let [mut client, mut server] =
            [(); 2].map(|()| Endpoint::with_limits(&key, limits).unwrap());
        let address = server.listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
        proxy.set_nonblocking(true).unwrap();
        let (name, provider) = Default::default();
        let front = proxy.local_addr().unwrap().to_string();
        client.connect(NODE, &Node { name, provider, address: front, key: key.public() });
        let (flows, heard, served) = Default::default();
        let mut rig =
            Self { client, proxy, flows, server, address, is_paused: false, heard, served };
        rig.until(|rig| !rig.heard.is_empty());
        rig.client.send(NODE, &Request::Hello { credential: None, epoch: 1 });
        rig.until(|rig| matches!(rig.served.last(), Some(Event::Request(..))));
        rig.heard.clear();
        rig
    }

    fn relay(&mut self) {
        while let Ok((front, _)) = self.proxy.accept() {
            let ends = [front, TcpStream::connect(self.address).unwrap()];
            for end in &ends {
                end.set_nonblocking(true).unwrap();
                end.set_nodelay(true).unwrap();
            }
            self.flows.push(Flow { ends, pace: 4096 });
        }
        for Flow { ends: [front, back], pace } in &self.flows {
            for (mut from, mut to) in [(front, back), (back, front)] {
                let mut bytes = vec![0; *pace];
                let length = from.read(&mut bytes).unwrap_or(0);
                _ = to.write_all(&bytes[..length]);
            }
        }
    }

    #[track_caller]
    fn until(&mut self, done: impl Fn(&Self) -> bool) {
        let began = Instant::now();
        while !done(self) {
            assert!(began.elapsed() < Duration::from_secs(20), "the client saw {:?}", self.heard);
            self.client.flush();
            self.relay();
            if !self.is_paused {
                self.server.poll(Some(Duration::ZERO), |event| self.served.push(event)).unwrap();
                self.server.flush();
            }
            self.relay();
            self.client.poll(Some(Duration::ZERO), |event| self.heard.push(event)).unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn outlast_silence(&mut self) {
        let began = Instant::now();
        self.until(|_| began.elapsed() > 10 * SILENCE);
    }

    fn ask(&mut self, keys: usize) {
        self.served.clear();
        self.client
            .send(NODE, &Request::Revoked { request: 1, keys: vec![PublicKey([0; 32]); keys] });
    }
}

#[test]
fn a_session_that_dies_behind_a_proxy_is_replaced() {
    let mut rig = Rig::new();
    rig.flows[0].pace = 0;
    rig.ask(0);
    rig.until(|rig| rig.heard.len() == 2);
    assert!(matches!(rig.heard[..], [Event::Disconnected(NODE, _), Event::Connected(NODE)]));
    rig.client.send(NODE, &Request::Hello { credential: None, epoch: 1 });
    rig.until(|rig| matches!(rig.served.last(), Some(Event::Request(..))));
}

#[test]
fn a_server_that_holds_a_request_keeps_its_session_and_sees_no_ping() {
    let mut rig = Rig::new();
    rig.ask(0);
    rig.outlast_silence();
    assert!(rig.heard.is_empty(), "{:?}", rig.heard);
    assert!(matches!(rig.served[..], [Event::Request(..)]), "{:?}", rig.served);
}

#[test]
fn a_paused_server_keeps_its_session() {
    let mut rig = Rig::new();
    rig.is_paused = true;
    rig.ask(0);
    rig.until(|rig| rig.flows.len() > 1);
    rig.outlast_silence();
    rig.is_paused = false;
    rig.outlast_silence();
    assert!(rig.heard.is_empty(), "{:?}", rig.heard);
}

#[test]
fn a_slow_request_and_a_slow_reply_keep_their_session() {
    let mut rig = Rig::new();
    rig.flows[0].pace = 64;
    rig.ask(1024);
    rig.until(|rig| !rig.served.is_empty());
    let [Event::Request(session, _)] = rig.served[..] else { panic!("{:?}", rig.served) };
    let write = write::Write { header: Header::default(), ciphertext: vec![0; 32 << 10].into() };
    rig.server
        .reply(session, &Reply::Deferred { request: 1, number: 0, write: Some(Box::new(write)) });
    rig.until(|rig| matches!(rig.heard.last(), Some(Event::Reply(..))));
    rig.heard.pop();
    assert!(rig.heard.iter().all(|event| matches!(event, Event::Receiving(NODE))));
    assert!(!rig.heard.is_empty());
}

#[test]
fn an_idle_session_that_dies_is_replaced() {
    let mut rig = Rig::new();
    rig.flows[0].pace = 0;
    rig.until(|rig| rig.heard.len() == 2);
    assert!(matches!(rig.heard[..], [Event::Disconnected(NODE, _), Event::Connected(NODE)]));
}
