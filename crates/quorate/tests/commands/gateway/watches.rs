//! A `WATCH` whose read ends after its reply.

use rustix::process::Signal;

use super::{Gateway, Peer};
use crate::harness::{Dev, eventually};

#[test]
fn a_watch_that_timed_out_takes_no_later_version() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    let mut peer = Peer::connect(gateway.address);

    super::signal_two(&dev, Signal::STOP);
    let watched = peer.ask("WATCH k");
    super::signal_two(&dev, Signal::CONT);
    assert!(watched.starts_with("-NOTAPPLIED "), "{watched}");

    eventually("the replicas answer", || peer.ask("GET k") == "$-1");
    assert_eq!([peer.ask("MULTI"), peer.ask("SET k 1")], ["+OK", "+QUEUED"]);
    assert!(peer.ask("EXEC").starts_with("-EXECABORT "));
}
