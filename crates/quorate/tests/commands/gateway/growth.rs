//! How much a transaction may add to its keys.

use quorate_client::MAX_VALUE;

use super::{Peer, patient_gateway};
use crate::harness::Dev;

/// A transaction and a script, each of which makes five new keys as long as a value may be, and how many replies
/// come before its own.
fn too_large() -> [(String, usize); 2] {
    let last = MAX_VALUE - 1;
    let commands = String::from_iter((0..5).map(|key| format!("SETRANGE new{key} {last} x\n")));
    let source =
        format!("for _, key in ipairs(KEYS) do redis.call('setrange', key, {last}, 'x') end");
    let script = format!("EVAL \"{source}\" 5 new0 new1 new2 new3 new4");
    [(format!("MULTI\n{commands}EXEC"), 6), (script, 0)]
}

#[test]
fn a_transaction_past_the_limit_is_refused_whatever_is_pipelined_around_it() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    for (request, queued) in too_large() {
        for before in ["SET z 1", "DEL old0 old1"] {
            for key in ["old0", "old1"] {
                assert!(peer.ask(&format!("SETRANGE {key} 1000000 x")).starts_with(':'));
            }
            // The others wait for the settle, and then start together, on a connection that no wave has failed on.
            let mut peer = Peer::connect(gateway.address);
            peer.send(&format!("SETTLE z\n{before}\n{request}\nSET z 2"));
            let replies = Vec::from_iter((0..queued + 4).map(|_| peer.reply()));
            let [.., refusal, last] = &replies[..] else { unreachable!() };
            assert!(
                refusal.contains("may have 8192 keys, and add") && last == "+OK",
                "{replies:?}"
            );
            assert_eq!(peer.ask("EXISTS new0 new4"), ":0");
        }
    }
}

#[test]
fn a_transaction_changes_and_moves_keys_that_are_as_long_as_a_value_may_be() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    for key in 0..6 {
        assert!(peer.ask(&format!("SETRANGE k{key} {} x", MAX_VALUE - 2)).starts_with(':'));
    }
    let appends = String::from_iter((0..6).map(|key| format!("APPEND k{key} y\n")));
    peer.send(&format!("MULTI\n{appends}RENAME k0 moved\nEXEC"));
    let replies = Vec::from_iter((0..9).map(|_| peer.reply()));
    assert_eq!(replies[8], "*7");
    (0..6).for_each(|_| assert_eq!(peer.reply(), format!(":{MAX_VALUE}")));
    assert_eq!([peer.reply(), peer.ask("GETRANGE moved -2 -1")], ["+OK", "xy"]);
}
