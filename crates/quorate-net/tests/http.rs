//! The port that serves metrics and health checks.
#![cfg(feature = "http")]

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use quorate_net::http::{Probe, Server};

struct Fine;

impl Probe for Fine {
    fn metrics(&self) -> String {
        String::new()
    }

    fn ready(&self) -> Result<(), String> {
        Ok(())
    }
}

#[test]
fn a_health_check_does_not_wait_for_idle_connections_to_time_out() {
    let server = Server::start("127.0.0.1:0".parse().unwrap(), Arc::new(Fine)).unwrap();
    let connect = || TcpStream::connect(server.address()).unwrap();
    let mut idle: Vec<_> = (0..64).map(|_| connect()).collect();
    // The newest idle one still works after the check, so the check did not outwait it.
    for (mut check, pause) in [(connect(), 200), (idle.pop().unwrap(), 0)] {
        let mut response = String::new();
        check.write_all(b"GET /livez HTTP/1.1\r\nHost: test\r\n\r\n").unwrap();
        check.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
        std::thread::sleep(std::time::Duration::from_millis(pause));
    }
}
