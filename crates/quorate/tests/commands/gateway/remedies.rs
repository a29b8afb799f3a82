//! A settle of a key whose write has reached the gateway, and has not been parsed.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use super::Peer;
use crate::harness::Dev;

#[test]
fn a_write_behind_a_full_pipeline_does_not_take_effect_after_a_settle() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let (mut shared, mut other) = (Peer::connect(gateway.address), Peer::connect(gateway.address));
    assert_eq!(other.ask("SET k first"), "+OK");

    super::signal_two(&dev, Signal::STOP);
    // These lines are short enough to be read at once. The first fills the pipeline.
    let keys = String::from_iter((0..2100).map(|key| format!(" {key}")));
    shared.send(&format!("EXISTS{keys}\r\nSET k late"));
    while gateway.get("/metrics").contains("quorate_gateway_buffered_bytes 0") {
        thread::sleep(Duration::from_millis(10));
    }
    other.send("SETTLE k");
    thread::sleep(Duration::from_millis(300));
    super::signal_two(&dev, Signal::CONT);

    let (settled, [_, late]) = (other.reply(), [shared.reply(), shared.reply()]);
    assert_eq!(other.ask("GET k"), settled);
    assert_eq!(late.starts_with("-NOTAPPLIED "), settled == "first", "{late}");
}

/// The writes wait behind transactions that take turns, since a read comes between each two.
#[test]
fn a_closed_connections_write_replaces_nothing_that_another_gateway_has_saved_since() {
    let dev = Dev::start("--gateways 2");
    let [mut closed, mut other] =
        [0, 1].map(|it| Peer::connect(dev.manifest().gateways[it].address));
    let line = "MSET h 1 i 1\nGET h\n".repeat(300);
    closed.send(&format!("PING\n{line}MSET h 1 a old\nMSET h 1 b old\nMSET h 1 c old"));
    closed.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(closed.reply(), "+PONG");
    // Another gateway's cutoff binds a write that has waited for a quarter of the timeout.
    thread::sleep(Duration::from_millis(400));
    for remedy in ["SET a new", "MSET b new j 1", "ERASE c"] {
        crate::harness::eventually(remedy, || other.ask(remedy) == "+OK");
    }
    while !closed.reply().is_empty() {}
    assert_eq!(["GET a", "GET b", "GET c"].map(|get| other.ask(get)), ["new", "new", "$-1"]);
}

/// The first `MSET` can't end meanwhile, so each remedy would have to wait for the caller before it.
#[test]
fn a_crowd_that_pipelines_remedies_and_scripts_takes_no_turns() {
    const SCRIPT: &str = "EVAL 'return redis.call([[INCR]], KEYS[1])' 1";
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "--threads 1");
    let mut first = Peer::connect(gateway.address);
    assert_eq!(first.ask(&format!("{SCRIPT} warm")), ":1");
    for remedy in ["ERASE", "SETTLE"] {
        let before = gateway.metric("signed_items_total");
        super::signal_two(&dev, Signal::STOP);
        assert_eq!(first.ask("PING\r\nMSET k 100 j 1"), "+PONG");
        let mut crowd = [(); 48].map(|()| Peer::connect(gateway.address));
        for peer in &mut crowd {
            assert_eq!(peer.ask(&format!("PING\r\n{remedy} k\r\n{SCRIPT} k")), "+PONG");
        }
        super::signal_two(&dev, Signal::CONT);
        assert_eq!(first.reply(), "+OK");
        for (peer, count) in crowd.iter_mut().zip(100..) {
            let replies = match remedy {
                "ERASE" => ["+OK".into(), ":1".into()],
                _ => [count.to_string(), format!(":{}", count + 1)],
            };
            assert_eq!([peer.reply(), peer.reply()], replies);
        }
        let writes = gateway.metric("signed_items_total") - before;
        assert!(writes < 48, "{writes} writes with {remedy}");
    }
}
