//! Alone in its process, since it uses up the process's file descriptors.

use std::fs::File;
use std::time::{Duration, Instant};

use quorate_net::{Endpoint, Event};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::map::{Node, NodeId};
use rustix::process::{Resource, Rlimit, setrlimit};

#[test]
fn a_listener_with_no_descriptors_waits_and_then_accepts() {
    let key = SecretKey::from_seed([1; 32]);
    let (mut server, mut client) = (Endpoint::new(&key).unwrap(), Endpoint::new(&key).unwrap());
    let address = server.listen("127.0.0.1:0".parse().unwrap()).unwrap().to_string();
    let (name, provider) = Default::default();
    client.connect(NodeId(0), &Node { name, provider, address, key: key.public() });
    client.poll(Some(Duration::ZERO), |event| panic!("{event:?}")).unwrap();

    setrlimit(Resource::Nofile, Rlimit { current: Some(64), maximum: Some(64) }).unwrap();
    let hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    let (end, mut turns) = (Instant::now() + Duration::from_millis(300), 0);
    while Instant::now() < end {
        server.poll(Some(Duration::from_millis(300)), |event| panic!("{event:?}")).unwrap();
        turns += 1;
    }
    assert!(turns < 30, "it spun for {turns} turns");

    drop(hoard);
    let (deadline, mut opened) = (Instant::now() + Duration::from_secs(30), false);
    while !opened {
        assert!(Instant::now() < deadline);
        let timeout = Some(Duration::from_millis(1));
        client.poll(timeout, drop).unwrap();
        server.poll(timeout, |event| opened |= matches!(event, Event::Opened(..))).unwrap();
    }
}
