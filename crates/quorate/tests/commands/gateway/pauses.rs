//! A write and its remedy that both wait in the sockets of a stopped gateway.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use super::Peer;
use crate::harness::{Dev, signal};

#[test]
fn a_set_that_waited_through_a_short_pause_does_not_take_effect_after_a_later_erase() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let connect = || {
        let mut peer = Peer::connect(gateway.address);
        assert_eq!(peer.ask("PING"), "+PONG");
        peer
    };
    let mut pairs = [(); 20].map(|()| (connect(), connect()));
    // The runtime serves the last socket that became ready first, and here that is an erase's.
    for turn in 0..3 {
        gateway.freeze();
        for (key, (writer, eraser)) in pairs.iter_mut().enumerate() {
            writer.send(&format!("SET {turn}.{key} old"));
            eraser.send(&format!("ERASE {turn}.{key}"));
        }
        thread::sleep(Duration::from_millis(500));
        signal(gateway.process.0.id(), Signal::CONT);
        for (key, (writer, eraser)) in pairs.iter_mut().enumerate() {
            let (written, erased) = (writer.reply(), eraser.reply());
            assert!(written == "+OK" || written.starts_with("-NOTAPPLIED "), "{written}");
            assert_eq!([erased, eraser.ask(&format!("GET {turn}.{key}"))], ["+OK", "$-1"]);
        }
    }
}
