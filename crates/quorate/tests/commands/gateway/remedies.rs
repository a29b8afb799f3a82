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
