//! One connection's slow commands keep no other's waiting.

use std::thread;
use std::time::{Duration, Instant};

use super::{Peer, patient_gateway};
use crate::harness::Dev;

#[test]
fn others_are_served_throughout_a_slow_pipeline_or_transaction() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let [mut busy, mut other] = [(); 2].map(|()| Peer::connect(gateway.address));
    busy.send_words(&format!("HSET h {} 1", "a".repeat(1_000_000)));
    assert_eq!(busy.reply(), ":1");
    let scan = format!("HSCAN h 0 MATCH *{}b\n", "a".repeat(40));
    for commands in [
        scan.repeat(300),
        format!("HINCRBY h n 1\n{scan}").repeat(300),
        format!("MULTI\n{scan}EXEC\n").repeat(100),
        format!("MULTI\n{}EXEC\n", scan.repeat(200)),
    ] {
        let (began, mut longest) = (Instant::now(), Duration::ZERO);
        thread::scope(|scope| {
            let work = scope.spawn(|| {
                busy.send(&format!("{commands}PING"));
                let replies = std::iter::repeat_with(|| busy.reply());
                for reply in replies.take_while(|reply| reply != "+PONG") {
                    assert!(!reply.is_empty() && !reply.starts_with('-'), "{reply}");
                }
            });
            while !work.is_finished() {
                let asked = Instant::now();
                assert_eq!(other.ask("GET other"), "$-1");
                longest = longest.max(asked.elapsed());
            }
        });
        assert!(longest < began.elapsed() * 3 / 4, "{longest:?} in {}", &commands[..30]);
    }
}
