//! A settle or an overwrite ends the writes of its key that reached the gateway before it.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::{Fate, Gateway, IS_ORDERED, apply, each};
use crate::limits::{DEFAULT_TIMEOUT, MAX_DEPTH};

const MOMENT: Duration = Duration::from_millis(5);

#[apply(both_modes)]
async fn a_settle_or_erase_waits_for_the_write_of_a_connection_that_is_still_open() {
    for write in ["SET k old EX 100\n", "MSET k old j old\n"] {
        for (remedy, replies) in [("SETTLE k", "$3|old|$3|old|"), ("ERASE k", "+OK|$-1|")] {
            let gateway = Gateway::new();
            gateway.script([Fate::After(100)]);
            let (mut first, mut second) = (gateway.connect(), gateway.connect());
            first.send(write).await;
            sleep(MOMENT).await;
            assert_eq!(second.ask(remedy).await + &second.ask("GET k").await, replies);
            assert_eq!(first.replies().await, "+OK|");
        }
    }
}

/// The write is parsed behind the shorter line, and not behind the longer one.
#[apply(both_modes)]
async fn a_write_far_behind_is_refused_once_its_key_has_been_settled_or_overwritten() {
    // The write is parsed at once, or waits in the buffer, or in the backlog behind that.
    for transactions in [500, 3000, 2 * MAX_DEPTH] {
        for (remedy, value) in [("SETTLE k", "$-1|"), ("ERASE k", "$-1|"), ("SET k 2", "$1|2|")] {
            let gateway = Gateway::unmerged();
            gateway.state().usual_fate = Some(Fate::After(20));
            let (mut shared, mut other) = (gateway.connect(), gateway.connect());
            let burst = each("MSET hot 1", transactions).replace('\n', " 1\n");
            shared.send(burst + "MSET hot 1 k 1\nMSET hot 1 j 1\n").await;
            sleep(2 * DEFAULT_TIMEOUT).await;
            assert!(!other.ask(remedy).await.starts_with('-'));
            let replies = shared.first_lines(transactions + 2).await;
            let refused = replies.iter().enumerate().filter(|(_, reply)| *reply != "+OK");
            let expected = transactions..=transactions + usize::from(IS_ORDERED.get());
            assert_eq!(Vec::from_iter(refused.map(|(place, _)| place)), Vec::from_iter(expected));
            assert_eq!(other.ask("GET k").await, value);
            gateway.renew(&mut shared);
            assert_eq!(shared.ask("SET k 3").await, "+OK|");
        }
    }
}

#[apply(both_modes)]
async fn a_full_pipeline_does_not_hide_the_end_of_its_connection() {
    let (write, reads) = ("SET k old EX 100\n", each("GET", 5000));
    for commands in [[write, &reads], [&reads, write]] {
        let gateway = Gateway::new();
        gateway.state().usual_fate = Some(Fate::After(30));
        let (mut closed, mut other) = (gateway.connect(), gateway.connect());
        closed.send(commands.concat()).await;
        closed.stream.shutdown().await.unwrap();
        sleep(MOMENT).await;
        assert_eq!(other.ask("SET k new").await, "+OK|");
        closed.replies().await;
        assert_eq!(other.ask("GET k").await, "$3|new|");
    }
}

#[apply(both_modes)]
async fn a_peer_that_reads_no_reply_does_not_hold_its_keys() {
    let gateway = Gateway::new();
    gateway.fill(100, 1 << 20);
    let mut deaf = gateway.connect();
    deaf.send(each("GETSET", 100).replace('\n', " new\n")).await;
    sleep(MOMENT).await;
    assert_eq!(gateway.connect().ask("ERASE 99").await, "+OK|");
}

#[apply(both_modes)]
async fn a_crowd_on_one_key_neither_takes_turns_nor_starves_others() {
    for commands in ["SET k 1\nQUIT\n", "ERASE k\nQUIT\n", "ERASE k\nPING\n"] {
        let gateway = &Gateway::new();
        gateway.state().usual_fate = Some(Fate::After(50));
        let crowd = (0..600).map(async |turn| {
            sleep(MOMENT * turn).await;
            let mut peer = gateway.connect();
            let commands = if turn % 100 == 50 { "SET k 2\nPING\n" } else { commands };
            peer.send(commands).await;
            peer.first_lines(2).await.swap_remove(0)
        });
        assert_eq!(join_all(crowd).await, ["+OK"; 600]);
    }
}

#[apply(both_modes)]
async fn bulk_loads_of_the_same_keys_refuse_none_of_each_others_sets() {
    let gateway = &Gateway::new();
    gateway.state().usual_fate = Some(Fate::Queued(1000));
    let loads = [(0, false), (2, true)].map(async |(delay, is_reversed)| {
        sleep(DEFAULT_TIMEOUT * delay).await;
        let mut commands = Vec::from_iter((0..10_000).map(|key| format!("SET {key} 1\n")));
        if is_reversed {
            commands.reverse();
        }
        let mut peer = gateway.connect();
        peer.send(commands.concat()).await;
        peer.first_lines(10_000).await.iter().all(|reply| reply == "+OK")
    });
    assert_eq!(join_all(loads).await, [true; 2]);
}

#[apply(both_modes)]
async fn a_set_that_is_sent_with_quit_comes_after_every_write_of_a_closed_connection() {
    let gateway = Gateway::new();
    gateway.script([300, 200, 100].map(Fate::Overtaken));
    let mut peers = [(); 3].map(|()| gateway.connect());
    for (peer, commands) in peers.iter_mut().zip(["SET k 1\n", "SET k 2\n", "SET k 3\nQUIT\n"]) {
        peer.send(commands).await;
        peer.stream.shutdown().await.unwrap();
        sleep(2 * MOMENT).await;
    }
    assert_eq!(peers[2].replies().await, "+OK|+OK|");
    sleep(DEFAULT_TIMEOUT).await;
    assert_eq!(gateway.connect().ask("GET k").await, "$1|3|");
}

#[apply(both_modes)]
async fn pipelines_of_a_remedy_and_a_write_of_one_key_do_not_take_turns() {
    for commands in ["ERASE k\nSET k 1\n", "SETTLE k\nSET k 1\n"] {
        let gateway = &Gateway::new();
        gateway.state().usual_fate = Some(Fate::After(50));
        let crowd = (0..64).map(async |turn| {
            sleep(Duration::from_millis(turn)).await;
            let mut peer = gateway.connect();
            for _ in 0..10 {
                peer.send(commands).await;
                let replies = peer.first_lines(2).await;
                assert!(replies.iter().all(|reply| !reply.starts_with('-')), "{replies:?}");
            }
        });
        join_all(crowd).await;
    }
}

#[apply(both_modes)]
async fn a_set_behind_an_mget_of_its_key_still_ends_an_overdue_write() {
    let gateway = Gateway::unmerged();
    gateway.state().usual_fate = Some(Fate::After(20));
    let (mut shared, mut other) = (gateway.connect(), gateway.connect());
    shared.send("MSET hot 1 a 1\n".repeat(500) + "MSET hot 1 k 1\n").await;
    sleep(2 * DEFAULT_TIMEOUT).await;
    assert_eq!(other.ask("MGET k j|SET k 2").await, "*2|$-1|$-1|+OK|");
    shared.first_lines(501).await;
    assert_eq!(other.ask("GET k").await, "$1|2|");
}
