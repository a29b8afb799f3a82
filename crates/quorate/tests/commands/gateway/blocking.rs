//! Pops that find nothing, and pops that wait, in front of real replicas.

use super::{Peer, patient_gateway};
use crate::harness::Dev;

#[test]
fn a_pop_that_finds_nothing_signs_nothing() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "--no-homes");
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask("SET string 1"), "+OK");
    let before = gateway.metric("signed_items_total");
    let pops = "LPOP a|LMOVE a string LEFT LEFT|RPOPLPUSH a a|LMPOP 3 a b a LEFT|ZMPOP 2 a b MIN|\
        BLPOP a 0.2|BRPOP a b 0.2|BLMOVE a b LEFT LEFT 0.2|BZPOPMIN a b 0.2";
    for pop in pops.split('|') {
        assert!(["$-1", "*-1"].contains(&&*peer.ask(pop)), "{pop}");
        assert_eq!(gateway.metric("signed_items_total"), before, "{pop}");
    }
    // Each source counts, and not only the first.
    assert_eq!(peer.ask("RPUSH b x"), ":1");
    peer.send("LMPOP 3 a a b LEFT");
    assert_eq!([(); 4].map(|()| peer.reply()), ["*2", "b", "*1", "x"]);
    assert!(gateway.metric("signed_items_total") > before + 1);
    assert!(peer.ask("BLPOP a string 0").starts_with("-WRONGTYPE"));
    assert_eq!(peer.ask("EVAL \"return redis.call('blpop', KEYS[1], 0)\" 1 a"), "$-1");
}

#[test]
fn waiters_at_two_gateways_share_out_a_long_list() {
    let dev = Dev::start("--gateways 0");
    let gateways = ["a", "b"].map(|name| patient_gateway(&dev, name, ""));
    let waiter = |at: usize| {
        let mut peer = Peer::connect(gateways[at % 2].address);
        peer.send(["BLPOP queue 0", "BRPOP queue other 0", "BLPOP other queue 0"][at % 3]);
        peer
    };
    let mut waiters = Vec::from_iter((0..60).map(waiter));
    gateways.iter().for_each(|gateway| gateway.await_metric("waiting_pops 30\n"));
    // Those who leave take nothing.
    waiters.truncate(40);
    gateways.iter().for_each(|gateway| gateway.await_metric("waiting_pops 20\n"));

    let mut elements = Vec::from_iter((0..50).map(|it| format!("{it:0500}")));
    let mut writer = Peer::connect(gateways[0].address);
    writer.send_words(&format!("RPUSH queue {}", elements.join(" ")));
    assert_eq!(writer.reply(), ":50");
    for peer in &mut waiters {
        assert_eq!([peer.reply(), peer.reply()], ["*2", "queue"]);
        elements.remove(elements.binary_search(&peer.reply()).unwrap());
    }
    assert_eq!(writer.ask("LRANGE queue 0 -1"), "*10");
    assert_eq!(Vec::from_iter((0..10).map(|_| writer.reply())), elements);
}
