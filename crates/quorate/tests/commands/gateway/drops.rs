//! Keys that a gateway has written, and the servers have dropped.

use super::{Gateway, Peer};
use crate::drops::{SHORT_GRACE, await_records};
use crate::harness::Dev;

/// With homes, their roster would be one more record.
fn start() -> (Dev, Gateway) {
    let dev = Dev::start(&format!("--gateways 0 {SHORT_GRACE}"));
    let gateway = Gateway::with(&dev, "gateway.log", "--no-homes");
    (dev, gateway)
}

#[test]
fn a_watch_notices_a_key_that_was_written_deleted_and_dropped() {
    let (dev, gateway) = start();
    let [mut of_absent, mut of_present, mut other] =
        [(); 3].map(|()| Peer::connect(gateway.address));
    assert_eq!([other.ask("SET kept 1"), other.ask("SET present 1")], ["+OK"; 2]);
    assert_eq!([of_absent.ask("WATCH absent"), of_present.ask("WATCH present")], ["+OK"; 2]);
    assert_eq!([other.ask("SET absent 1"), other.ask("SET session 1 PX 100")], ["+OK"; 2]);
    assert_eq!([other.ask("DEL absent"), other.ask("DEL present")], [":1"; 2]);
    await_records(&dev, 1);
    for mut watcher in [of_absent, of_present] {
        assert_eq!([watcher.ask("MULTI"), watcher.ask("SET kept 2")], ["+OK", "+QUEUED"]);
        assert_eq!(watcher.ask("EXEC"), "*-1");
    }
    assert_eq!([other.ask("WATCH absent"), other.ask("MULTI")], ["+OK"; 2]);
    assert_eq!(
        [other.ask("INCR present"), other.ask("EXEC"), other.reply()],
        ["+QUEUED", "*1", ":1"]
    );
}

/// Its only lasting writer is a gateway that has never had a command.
#[test]
fn a_deleted_key_leaves_no_record_even_through_a_rotation() {
    let (dev, _gateway) = start();
    dev.run("put k v").ok();
    let namespace = dev.run("del k --json").json()["certificate"]["namespace"].clone();
    let files = "--owner cluster/client/dev.owner --keep cluster/client/dev.credential";
    dev.run(&format!("namespace rotate {files}")).ok();
    ["put k v", "del k"].iter().for_each(|line| drop(dev.run(line).ok()));
    await_records(&dev, 0);
    let usage = dev.run("namespace usage --json").json();
    let mut all = usage["namespaces"].as_array().unwrap().iter();
    assert!(all.all(|it| it["namespace"] != namespace || it["keys"] == 0), "{usage}");
}

#[test]
fn a_page_of_a_scan_names_no_key_that_was_deleted_before_it() {
    let dev = Dev::start("--groups 2 --gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let mut peer = super::Peer::connect(gateway.address);
    let keys = |after| String::from_iter((0..5000).map(|key| format!(" {key}{after}")));
    peer.send_words(&format!("MSET{}", keys(" 1")));
    assert_eq!([peer.reply(), peer.ask("SCAN 0")], ["+OK", "*2"]);
    let (mut cursor, count) = (peer.reply(), peer.reply());
    (0..count[1..].parse().unwrap()).for_each(|_: usize| drop(peer.reply()));
    assert_ne!(cursor, "0");
    peer.send_words(&format!("DEL{}", keys("")));
    assert_eq!(peer.reply(), ":5000");
    while cursor != "0" {
        assert_eq!(peer.ask(&format!("SCAN {cursor}")), "*2");
        cursor = peer.reply();
        assert_eq!(peer.reply(), "*0");
    }
}
