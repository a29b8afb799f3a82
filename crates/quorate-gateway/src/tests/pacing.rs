//! A pipeline is paced by the values that it reads, whatever it shows of them.

use futures_util::future::join_all;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::{Fate, Gateway, apply, each};
use crate::action::Value;

/// The most operations that are in flight at once. A connection may have 16 values of 1 MiB.
async fn most_in_flight(gateway: Gateway, commands: String, round: u64) -> usize {
    gateway.state().usual_fate = Some(Fate::After(round));
    let mut peer = gateway.connect();
    peer.send(commands).await;
    assert!(peer.first_lines(600).await.iter().all(|reply| !reply.starts_with('-')));
    gateway.state().most_in_flight
}

#[apply(both_modes)]
async fn values_that_have_expired_count() {
    let gateway = Gateway::new();
    gateway.state().expired_bytes = 1 << 20;
    let most = most_in_flight(gateway, each("GET", 600), 10).await;
    assert!(most <= 20, "{most}");
}

#[apply(both_modes)]
async fn a_reading_of_the_clocks_is_no_sign_of_small_values() {
    for commands in [each("TTL", 600), each("EXPIRE", 600).replace('\n', " 100\n")] {
        let gateway = Gateway::new();
        gateway.fill(600, 1 << 20);
        let most = most_in_flight(gateway, commands, 10).await;
        assert!(most <= 20, "{most}");
    }
}

/// An `APPEND` of nothing is the same update, and renews no key.
#[apply(unordered)]
async fn an_update_that_may_renew_its_key_counts_as_the_transaction_that_it_becomes() {
    let most = async |length, commands| {
        let gateway = Gateway::new();
        gateway.fill(600, length);
        let expiring = |value: &mut Value| value.deadline = Some(2_000_000_000);
        gateway.state().values.values_mut().flatten().for_each(expiring);
        // Rounds of this length let the shared limit on load grow only slowly.
        most_in_flight(gateway, commands, 500).await
    };
    for length in [10, 100_000] {
        let updates = most(length, each("APPEND", 600).replace('\n', " ''\n")).await;
        for commands in [each("PERSIST", 600), each("SET", 600).replace('\n', " v XX\n")] {
            let renewals = most(length, commands).await;
            assert!(
                2 * renewals <= updates,
                "{renewals} renewals or {updates} updates of {length} bytes"
            );
        }
    }
}

#[apply(unordered)]
async fn a_long_pipelines_write_that_the_client_sheds_starts_again() {
    for (keys, wait, refused) in [(10_000, 1000, 0), (10_000, 0, 8), (20, 1000, 8)] {
        let gateway = Gateway::new();
        gateway.state().fates.extend([Fate::Shed(wait); 8]);
        let mut peer = gateway.connect();
        peer.send(each("INCR", keys)).await;
        let replies = peer.first_lines(keys).await;
        let applied = replies.iter().filter(|reply| reply.starts_with(":1")).count();
        assert_eq!(keys - applied, refused, "{keys} keys, shed after {wait} ms");
    }
}

/// The writes behind one that was refused at once must not run.
#[tokio::test(start_paused = true)]
async fn a_long_ordered_pipelines_wave_that_the_client_sheds_starts_again() {
    for (keys, wait, sheds, refused) in [(10_000, 1000, 1, 0), (10_000, 200, 6, 0), (20, 0, 8, 20)]
    {
        let gateway = Gateway::new();
        gateway.script(vec![Fate::Shed(wait); sheds]);
        let mut peer = gateway.connect();
        peer.send(each("INCR", keys)).await;
        let applied = peer.first_lines(keys).await.iter().filter(|reply| *reply == ":1").count();
        assert_eq!(keys - applied, refused, "{keys} keys, shed after {wait} ms");
    }
}

/// The oldest write takes nearly the whole timeout. Those beside it end sooner or as late.
#[apply(both_modes)]
async fn a_slow_write_that_succeeds_fails_none_that_wait_behind_it() {
    for (oldest, beside) in [(1450, 1450), (1450, 1250)] {
        let gateway = Gateway::new();
        gateway.script([Fate::Needs(oldest)].into_iter().chain([Fate::Needs(beside); 15]));
        gateway.state().usual_fate = Some(Fate::Needs(300));
        let mut peer = gateway.connect();
        peer.send(each("INCR", 5000)).await;
        let failed = peer.first_lines(5000).await.iter().filter(|it| *it != ":1").count();
        assert_eq!(failed, 0, "beside writes of {beside} ms");
    }
}

#[apply(both_modes)]
async fn many_pipelines_merge_fewer_calls_while_those_are_slow() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(600));
    // The window of ordered pipelines begins so many times wider.
    let scale = if crate::tests::IS_ORDERED.get() { 8 } else { 1 };
    let mut peers = Vec::from_iter((0..16 * scale).map(|_| gateway.connect()));
    for (shop, peer) in peers.iter_mut().enumerate() {
        peer.send(String::from_iter((0..250).map(|it| format!("MSET {shop} 1 {shop}/{it} 1\n"))))
            .await;
    }
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    let saved = gateway.state().values.len() / scale;
    assert!((256..2000).contains(&saved), "two rounds have saved {saved} of 4,000");
}

/// Cy's payment rides on Ann's, and one of its steps is put aside until the slow reply.
#[apply(both_modes)]
async fn a_slow_merged_call_in_a_long_pipeline_has_no_other_run_twice() {
    let pay = |payer, payee| format!("MULTI\nDECR {payer}\nINCR {payee}\nEXEC\n");
    for beside in [1, 1200, 1205] {
        let gateway = Gateway::new();
        gateway.script([Fate::After(1200)].into_iter().chain([Fate::After(beside); 200]));
        let mut peer = gateway.connect();
        let (ann, bob, cy) = (pay("ann", "shop"), pay("bob", "cafe"), pay("cy", "shop"));
        peer.send([ann, each("INCR", 100), bob.clone(), cy, bob, each("INCR", 5000)].concat())
            .await;
        let lines = peer.first_lines(4 * 6 + 5100).await;
        assert_eq!(lines.iter().find(|it| it.starts_with('-')), None);
        peer.send("INCR bob\nINCR cafe\nINCR shop\n").await;
        assert_eq!(peer.first_lines(3).await, [":-1", ":3", ":3"], "beside writes of {beside} ms");
    }
}

#[apply(both_modes)]
async fn a_slow_mend_in_a_long_pipeline_answers_all_its_riders() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(1), Fate::After(1), Fate::After(1200)]);
    let mut peer = gateway.connect();
    peer.send(each("MGET a", 3000)).await;
    assert_eq!(peer.first_lines(9000).await, ["*2", "$-1", "$-1"].repeat(3000));
}

/// A wave takes its rounds whatever its size, and the first ones also wait for another gateway's.
#[tokio::test(start_paused = true)]
async fn thousands_of_callers_that_begin_at_once_on_distant_servers_are_all_served() {
    for first in [300, 600, 900] {
        let gateway = &Gateway::new();
        gateway.script([Fate::Needs(first); 4]);
        gateway.state().usual_fate = Some(Fate::Needs(450));
        let callers = (0..4).map(async |connection| {
            let set = |number| format!("SET {connection}/{number} {}\n", "v".repeat(300));
            let (reader, mut writer) = tokio::io::split(gateway.connect().stream);
            let mut replies = BufReader::new(reader).lines();
            writer.write_all(String::from_iter((0..1024).map(set)).as_bytes()).await.unwrap();
            for number in 1024..8192 {
                let reply = replies.next_line().await.unwrap().unwrap();
                assert_eq!(reply, "+OK", "after first waves of {first} ms");
                writer.write_all(set(number).as_bytes()).await.unwrap();
            }
        });
        join_all(callers).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_connections_waves_grow_only_while_they_are_quick() {
    for (length, round, keys) in [(1, 600, 768), (1000, 600, 256), (1, 10, 2048), (1000, 10, 1024)]
    {
        let gateway = Gateway::new();
        gateway.state().usual_fate = Some(Fate::After(round));
        let mut peer = gateway.connect();
        for _ in 0..3 {
            peer.send(each("SET", 2500).replace('\n', &format!(" {}\n", "v".repeat(length)))).await;
            assert_eq!(peer.first_lines(2500).await, ["+OK"; 2500]);
        }
        let most = gateway.state().most_keys;
        assert!((keys * 7 / 8..=keys).contains(&most), "{most} of {length} bytes in {round} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_wave_has_an_equal_share_of_the_window_although_others_came_first() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(300));
    let mut peers = [(); 8].map(|()| gateway.connect());
    for peer in &mut peers {
        let before = gateway.state().load;
        peer.send(each("INCR", 1000)).await;
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        let wave = gateway.state().load - before;
        assert!(wave >= 500, "{wave} commands beside {before}");
    }
}
