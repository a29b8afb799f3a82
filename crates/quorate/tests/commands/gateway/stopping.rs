//! What a gateway still owes its clients when it is told to stop.

use std::io::{Read, Write};
use std::thread;
use std::time::Duration;

use rustix::net::sockopt::set_socket_recv_buffer_size;
use rustix::process::Signal;

use super::{Gateway, Peer, patient_gateway};
use crate::harness::{Background, Dev, command, eventually, signal};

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

#[test]
fn a_credential_command_that_hangs_delays_no_shutdown() {
    let dev = Dev::start("--gateways 0");
    let mut running = patient_gateway(&dev, "gateway", "");
    let config = std::fs::read_to_string(dev.path("gateway.toml")).unwrap();
    let mark = dev.path("asked");
    let hang = format!(
        "credential_command = ['sh', '-c', 'touch $0; while [ -e $0 ]; do sleep 0.1; done', {mark:?}]"
    );
    let config = config.replace("credential_file = 'gateway.credential'", &hang);
    std::fs::write(dev.path("gateway.toml"), config).unwrap();
    let stop = |Background(process): &mut Background| {
        eventually("the command runs", || mark.exists());
        signal(process.id(), Signal::TERM);
        let has_ended = (0..600).any(|_| {
            thread::sleep(Duration::from_millis(100));
            process.try_wait().unwrap().is_some()
        });
        std::fs::remove_file(&mark).unwrap();
        assert!(has_ended);
    };
    signal(running.process.0.id(), Signal::HUP);
    stop(&mut running.process);
    let mut starting = command(dev.dir(), "--config gateway.toml gateway --listen 127.0.0.1:0");
    stop(&mut Background::start(&mut starting, &dev.path("starting.log")));
}

#[test]
fn scripts_that_wait_out_a_stall_are_answered_at_a_shutdown() {
    const SCRIPT: &str = "EVAL 'return redis.call([[INCR]], KEYS[1])' 1";
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask("CLIENT SETINFO LIB-NAME ioredis"), "+OK");
    eventually("the script runs", || peer.ask(&format!("{SCRIPT} warm")).starts_with(':'));
    super::signal_two(&dev, Signal::STOP);
    assert_eq!(peer.ask(&format!("PING\r\n{SCRIPT} a\r\n{SCRIPT} b")), "+PONG");
    signal(gateway.process.0.id(), Signal::TERM);
    let replies = [peer.reply(), peer.reply()];
    super::signal_two(&dev, Signal::CONT);
    assert!(replies.iter().all(|reply| reply.starts_with('-')), "{replies:?}");
}
