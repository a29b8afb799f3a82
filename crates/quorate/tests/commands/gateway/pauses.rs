//! A write and its remedy that both wait in the sockets of a stopped gateway.

use std::net::Shutdown;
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

/// The gateway is stopped for far less than a pause, so that it finds the close and the `SET` together.
#[test]
fn a_set_that_is_sent_just_after_a_close_ends_that_connections_write() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let mut other = Peer::connect(gateway.address);
    for key in 0..20 {
        let mut closed = Peer::connect(gateway.address);
        assert_eq!(closed.ask(&format!("PING\r\nMSET j 1 i 1\r\nMSET j 2 {key} old")), "+PONG");
        gateway.freeze();
        closed.0.get_ref().shutdown(Shutdown::Write).unwrap();
        other.send(&format!("SET {key} new"));
        signal(gateway.process.0.id(), Signal::CONT);
        assert_eq!(other.reply(), "+OK");
        while !closed.reply().is_empty() {}
        assert_eq!(other.ask(&format!("GET {key}")), "new");
    }
}

/// The gateway finds a write, its connection's close and the remedy together, in either order.
#[test]
fn a_remedy_ends_the_write_of_a_closed_connection_that_is_still_unread() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let mut other = Peer::connect(gateway.address);
    for key in 0..20 {
        let remedies = [(format!("SET {key} new"), "new"), (format!("ERASE {key}"), "$-1")];
        let (remedy, value) = &remedies[key % 2];
        let mut closed = Peer::connect(gateway.address);
        assert_eq!(closed.ask("PING"), "+PONG");
        gateway.freeze();
        closed.send(&format!("SET {key} old EX 100"));
        closed.0.get_ref().shutdown(Shutdown::Write).unwrap();
        other.send(remedy);
        signal(gateway.process.0.id(), Signal::CONT);
        assert_eq!(other.reply(), "+OK");
        closed.reply();
        assert_eq!(other.ask(&format!("GET {key}")), *value);
    }
}

/// The pings keep the thread busy after the thaw, so that it serves the writers late.
#[test]
fn a_gateway_that_thaws_beside_busy_connections_replaces_no_confirmed_value() {
    let dev = Dev::start("--gateways 0");
    let frozen = super::Gateway::with(&dev, "frozen.log", "--threads 1");
    let other = super::patient_gateway(&dev, "other", "");
    let connect = |_| {
        let mut peer = Peer::connect(frozen.address);
        assert_eq!(peer.ask("PING"), "+PONG");
        peer
    };
    let [mut busy, mut writers] = [200, 25].map(|count| Vec::from_iter((0..count).map(connect)));
    let mut other = Peer::connect(other.address);

    frozen.freeze();
    busy.iter_mut().for_each(|peer| peer.send(&"PING\r\n".repeat(8000)));
    writers.extend((0..25).map(|_| Peer::connect(frozen.address)));
    for (key, writer) in writers.iter_mut().enumerate() {
        writer.send(&format!("SET {key} old"));
        writer.0.get_ref().shutdown(Shutdown::Write).unwrap();
    }
    thread::sleep(Duration::from_millis(500));
    for key in 0..writers.len() {
        assert_eq!(other.ask(&format!("SETTLE {key}")), "$-1");
        assert_eq!(other.ask(&format!("SET {key} new")), "+OK");
    }
    signal(frozen.process.0.id(), Signal::CONT);
    for (key, writer) in writers.iter_mut().enumerate() {
        let reply = writer.reply();
        assert_eq!(other.ask(&format!("GET {key}")), "new", "{key}");
        assert!(reply.starts_with("-NOTAPPLIED "), "{reply}");
    }
}
