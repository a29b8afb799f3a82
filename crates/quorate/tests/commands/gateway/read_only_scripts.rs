//! Scripts that only read, beside writers of their keys.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::{Peer, patient_gateway};
use crate::harness::Dev;

#[test]
fn a_script_adds_up_busy_keys_that_it_has_not_declared() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let (mut reader, is_over) = (Peer::connect(gateway.address), AtomicBool::new(false));
    assert_eq!(reader.ask("MSET a 1000 b 1000"), "+OK");
    let transfer = "EVAL \"redis.call('decr', KEYS[1]) return redis.call('incr', KEYS[2])\" 2 a b";
    let total = "EVAL_RO \"return redis.call('get', 'a') + redis.call('get', 'b')\" 0";
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                let mut writer = Peer::connect(gateway.address);
                while !is_over.load(Relaxed) {
                    assert!(writer.ask(transfer).starts_with(':'));
                }
            });
        }
        let wrong = (0..300).map(|_| reader.ask(total)).find(|sum| sum != ":2000");
        is_over.store(true, Relaxed);
        assert_eq!(wrong, None);
    });
}
