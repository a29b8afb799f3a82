//! `DEL`, `MGET` and `EXISTS` of several keys take effect at one instant.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::{Gateway, Peer, patient_gateway};
use crate::harness::Dev;

fn start() -> (Dev, [Gateway; 2], [Peer; 2]) {
    let dev = Dev::start("--gateways 0");
    let gateways = ["one", "two"].map(|name| patient_gateway(&dev, name, ""));
    let peers = gateways.each_ref().map(|gateway| Peer::connect(gateway.address));
    (dev, gateways, peers)
}

fn keys(count: usize, suffix: &str) -> String {
    (0..count).map(|key| format!("k{key}{suffix} ")).collect()
}

#[test]
fn a_delete_beside_a_set_of_the_same_keys_leaves_all_or_none() {
    let (_dev, _gateways, [mut writer, mut deleter]) = start();
    for round in 0..40 {
        writer.send(&format!("MSET {}", keys(300, " 1")));
        std::thread::sleep(std::time::Duration::from_micros(100 * round));
        let deleted = deleter.ask(&format!("DEL {}", keys(300, "")));
        assert_eq!(writer.reply(), "+OK");
        for count in [deleted, writer.ask(&format!("EXISTS {}", keys(300, "")))] {
            assert!(count == ":0" || count == ":300", "{count} in round {round}");
        }
    }
}

#[test]
fn a_delete_has_as_many_keys_as_a_transaction_and_is_refused_whole_past_that() {
    let (_dev, _gateways, [mut peer, _]) = start();
    assert_eq!(peer.ask("MSET k0 1 k8191 1"), "+OK");
    let refusal = peer.ask(&format!("DEL {}", keys(8193, "")));
    assert!(refusal.starts_with("-UNSUPPORTED ") && refusal.contains("8192 keys"), "{refusal}");
    assert_eq!(peer.ask(&format!("UNLINK {}", keys(8192, ""))), ":2");
    assert_eq!(peer.ask("EXISTS k0 k8191"), ":0");
}

/// Has one gateway repeat `writes`, each of which is answered before the next, while the other `reads`.
fn beside(writes: impl Fn(u64) -> Vec<String> + Sync, reads: impl Fn(&mut Peer)) {
    let (_dev, _gateways, [mut writer, mut reader]) = start();
    let mut write = |turn| {
        writes(turn).iter().for_each(|command| assert!(!writer.ask(command).starts_with('-')));
    };
    write(0);
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| (1..).take_while(|_| !is_over.load(Relaxed)).for_each(write));
        let read = std::panic::AssertUnwindSafe(|| (0..20).for_each(|_| reads(&mut reader)));
        let result = std::panic::catch_unwind(read);
        is_over.store(true, Relaxed);
        result.unwrap();
    });
}

#[test]
fn a_read_of_many_keys_shows_no_later_write_without_an_earlier_one() {
    let writes = |turn| vec![format!("SET document {turn}"), format!("SET pointer {turn}")];
    beside(writes, |reader| {
        assert_eq!(reader.ask(&format!("MGET document {}pointer", keys(6000, ""))), "*6002");
        let values = Vec::from_iter((0..6002).map(|_| reader.reply()));
        let [document, pointer] = [0, 6001].map(|place| values[place].parse::<u64>().unwrap());
        assert!((pointer..=pointer + 1).contains(&document), "{document} and {pointer}");
    });
}

#[test]
fn a_count_of_many_keys_misses_no_value_that_moves_between_them() {
    let writes = |_| ["SET a 1", "DEL b", "SET b 1", "DEL a"].map(String::from).into();
    beside(writes, |reader| assert_ne!(reader.ask(&format!("EXISTS a {}b", keys(6000, ""))), ":0"));
}

/// A wave once wrote each key that it only read twice. Thousands of callers on a few connections then overran the timeout.
#[test]
fn a_wave_writes_none_of_the_keys_that_it_only_reads() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    let command = |key| if key % 8 == 0 { format!("SET {key} 1") } else { format!("GET {key}") };
    let pipeline = Vec::from_iter((0..400).map(command)).join("\r\n");
    let mut writes = || {
        let before = gateway.metric("signed_items_total");
        peer.send(&pipeline);
        (0..400).for_each(|key| assert_eq!(peer.reply(), if key % 8 == 0 { "+OK" } else { "$-1" }));
        gateway.metric("signed_items_total") - before
    };
    // The first waves are small, since the connection does not know its values' sizes.
    let fewest = [(); 4].map(|()| writes()).into_iter().min().unwrap();
    assert!(fewest < 350, "{fewest} writes");
}

#[test]
fn no_delete_follows_a_transaction_or_a_script_whose_read_has_passed_a_limit() {
    let (_dev, gateways, [mut peer, _]) = start();
    peer.send_words(&format!("HSET h f {}", "v".repeat(900_000)));
    assert_eq!(peer.reply(), ":1");
    let (fields, plain) = (", 'f'".repeat(20), format!("HMGET h{}", " f".repeat(20)));
    let declared = format!("\"return redis.call('HMGET', KEYS[1]{fields})\" 1 h");
    let undeclared = format!("\"return redis.call('HMGET', ARGV[1]{fields})\" 0 h");
    // Its run ends before it has come to the key.
    let unreached =
        format!("\"redis.call('HMGET', KEYS[1]{fields}) return redis.call('HLEN', 'h')\" 1 g");
    let writing = format!(
        "\"redis.call('INCR', KEYS[2]) return redis.call('HMGET', KEYS[1]{fields})\" 2 h n"
    );
    assert_eq!(peer.ask("COPY h g"), ":1");
    for (read, spares_others) in [
        (format!("MULTI\n{plain}\nEXEC"), true),
        (format!("MULTI\n{plain}\nINCR n\nEXEC"), true),
        (format!("EVAL {declared}"), true),
        (format!("EVAL_RO {declared}"), true),
        (format!("MULTI\nEVAL {declared}\nEXEC"), true),
        (format!("EVAL {writing}"), true),
        (format!("EVAL_RO {undeclared}"), false),
        (format!("EVAL {unreached}"), false),
    ] {
        let mut pipeline = Peer::connect(gateways[0].address);
        pipeline.send(&format!("{read}\nSET other 1\nDEL h"));
        let last = Vec::from_iter(read.lines().map(|_| pipeline.reply())).pop().unwrap();
        assert!(last.starts_with("-NOTAPPLIED "), "{last}");
        assert_eq!(pipeline.reply() == "+OK", spares_others, "{read}");
        assert!(pipeline.reply().starts_with("-NOTAPPLIED "), "{read}");
        assert_eq!(peer.ask("EXISTS h"), ":1");
    }
}
