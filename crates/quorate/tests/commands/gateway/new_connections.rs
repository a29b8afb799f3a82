//! Writes that were given up on connections which the gateway had yet to accept.

use std::net::Shutdown;

use rustix::process::Signal;

use super::{Gateway, Peer, patient_gateway};
use crate::harness::{Dev, eventually, signal};

/// Sends a command on a new connection, and closes that for writing.
fn give_up(gateway: &Gateway, command: &str) -> Peer {
    let mut peer = Peer::connect(gateway.address);
    peer.send(command);
    peer.0.get_ref().shutdown(Shutdown::Write).unwrap();
    peer
}

/// Sends each remedy once all of the writes have been given up, and checks that none is undone.
fn check_remedies(pooled: &mut Peer, writers: Vec<Peer>, between: impl FnOnce()) -> Vec<String> {
    let remedy = |key| [format!("SET {key} new"), format!("ERASE {key}"), format!("SETTLE {key}")];
    let remedies = Vec::from_iter((0..writers.len()).map(|key| remedy(key)[key % 3].clone()));
    pooled.send(&remedies.join("\r\n"));
    between();
    let replies = Vec::from_iter(remedies.iter().map(|_| pooled.reply()));
    assert!(!replies.iter().any(|it| it.starts_with('-')), "{replies:?}");
    let value = |(key, reply): (usize, &String)| ["new", "$-1", reply][key % 3].to_owned();
    writers.into_iter().for_each(|mut writer| drop(writer.reply()));
    replies.iter().enumerate().map(value).collect()
}

fn values(gateway: &Gateway, count: usize) -> Vec<String> {
    let mut peer = Peer::connect(gateway.address);
    (0..count).map(|key| peer.ask(&format!("GETDEL {key}"))).collect()
}

#[test]
fn a_remedy_ends_the_writes_of_closed_connections_that_wait_to_be_accepted() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let mut pooled = Peer::connect(gateway.address);
    // The last is more than the gateway accepts at once.
    for count in [3, 3, 3, 3, 100] {
        assert_eq!(pooled.ask("PING"), "+PONG");
        gateway.freeze();
        let writers = (0..count).map(|key| give_up(&gateway, &format!("SET {key} old")));
        let thaw = || signal(gateway.process.0.id(), Signal::CONT);
        let expected = check_remedies(&mut pooled, writers.collect(), thaw);
        assert_eq!(values(&gateway, count), expected);
    }
}

#[test]
fn a_remedy_ends_the_writes_of_closed_connections_that_wait_for_a_restart() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let log = || std::fs::read_to_string(dev.path("gateway.log")).unwrap();
    // The old run reads this connection on for a moment. If it has stopped first, the new one takes the remedies.
    let mut pooled = Peer::connect(gateway.address);
    assert_eq!(pooled.ask("WATCH other"), "+OK");
    signal(gateway.process.0.id(), Signal::USR2);
    while !log().contains("finishing the commands") {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    let mut writer = give_up(&gateway, "SET 0 old");
    _ = std::io::Write::write_all(pooled.0.get_mut(), b"SET 0 new\r\n");
    let mut reply = String::new();
    _ = std::io::BufRead::read_line(&mut pooled.0, &mut reply);
    if !reply.starts_with("+OK") {
        assert_eq!(Peer::connect(gateway.address).ask("SET 0 new"), "+OK");
    }
    drop(pooled);
    eventually("it has restarted", || log().matches("gateway listening").count() == 2);
    writer.reply();
    assert_eq!(values(&gateway, 1), ["new"]);
}

#[test]
fn a_half_closed_new_connection_is_not_ended_by_a_write_that_was_answered_before_it() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    for _ in 0..20 {
        assert_eq!(give_up(&gateway, "SET k v").reply(), "+OK");
    }
}
