//! A pipeline is paced by the values that it reads, whatever it shows of them.

use super::{Fate, Gateway, each};

/// The most operations that are in flight at once. A connection may have 16 values of 1 MiB.
async fn most_in_flight(gateway: Gateway, commands: String) -> usize {
    gateway.state().usual_fate = Some(Fate::After(10));
    let mut peer = gateway.connect();
    peer.send(commands).await;
    assert!(peer.first_lines(600).await.iter().all(|reply| !reply.starts_with('-')));
    gateway.state().most_in_flight
}

#[tokio::test(start_paused = true)]
async fn values_that_have_expired_count() {
    let gateway = Gateway::new();
    gateway.state().expired_bytes = 1 << 20;
    let most = most_in_flight(gateway, each("GET", 600)).await;
    assert!(most <= 20, "{most}");
}

#[tokio::test(start_paused = true)]
async fn a_reading_of_the_clocks_is_no_sign_of_small_values() {
    for commands in [each("TTL", 600), each("EXPIRE", 600).replace('\n', " 100\n")] {
        let gateway = Gateway::new();
        gateway.fill(600, 1 << 20);
        let most = most_in_flight(gateway, commands).await;
        assert!(most <= 20, "{most}");
    }
}
