//! What a gateway still owes its clients when it is told to stop.

use std::io::{Read, Write};
use std::thread;
use std::time::Duration;

use rustix::net::sockopt::set_socket_recv_buffer_size;
use rustix::process::Signal;

use super::{Peer, patient_gateway};
use crate::harness::{Dev, eventually, signal};

#[test]
fn a_reply_that_is_on_its_way_outlasts_the_shutdown() {
    let dev = Dev::start("--gateways 0");
    let (mut gateway, value) = (patient_gateway(&dev, "gateway", ""), "v".repeat(400_000));
    std::fs::write(dev.path("value"), &value).unwrap();
    dev.run("put job --file value").ok();
    let mut peer = Peer::connect(gateway.address);
    // Most of the reply stays in the gateway's kernel, as it does on a slow link.
    set_socket_recv_buffer_size(peer.0.get_ref(), 64 << 10).unwrap();
    peer.send("GETDEL job");
    eventually("the key is deleted", || dev.run("get job").code == 1);

    signal(gateway.process.0.id(), Signal::TERM);
    thread::sleep(Duration::from_secs(1));
    _ = peer.0.get_mut().write_all(b"PING\r\n");
    let mut received = String::new();
    peer.0.read_to_string(&mut received).unwrap();
    assert!(received.starts_with(&format!("${}\r\n{value}\r\n", value.len())));
    assert!(gateway.process.0.wait().unwrap().success());
}
