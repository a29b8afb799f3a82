//! `MGET`s, above all those that have a key in common.

use std::time::Duration;

use quorate_client::keys::Role;
use tokio::time::{Instant, sleep, timeout};

use super::{Fate, Gateway, apply};
use crate::action::KeyAction;
use crate::budget::{Account, Budget};
use crate::call::Call;
use crate::command::Gather;
use crate::snapshot::Snapshot;

#[apply(both_modes)]
async fn a_shared_connection_keeps_up_with_mgets_of_a_common_key() {
    for more in ["", "GET common\n", "EXISTS common\n"] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        peer.ask("SET common c").await;
        gateway.fill(600, 1);
        gateway.state().usual_fate = Some(Fate::After(20));
        for user in 0..600 {
            peer.send(format!("MGET common {user}\n{more}")).await;
            sleep(Duration::from_millis(5)).await;
        }
        let (sent, own) =
            (Instant::now(), gateway.connect().ask(&format!("MGET common 0\n{more}")).await);
        let began = sent.elapsed();
        assert!(peer.replies().await == own.repeat(600));
        assert!(sent.elapsed() < 2 * began, "the replies took {:?}", sent.elapsed());
    }
}

#[apply(both_modes)]
async fn no_read_passes_a_write_of_one_of_its_keys() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("MSET a 1 b 1 c 1").await;
    let replies = peer.ask("MGET a b|MGET a c|INCR c|MGET a c|GET a|TTL a").await;
    assert_eq!(replies, "*2|$1|1|$1|1|*2|$1|1|$1|1|:2|*2|$1|1|$1|2|$1|1|:-1|");
}

#[apply(both_modes)]
async fn reads_that_fail_together_read_again_by_themselves() {
    let gateway = Gateway::new();
    gateway.script([Fate::NotApplied; 2]);
    let replies = gateway.connect().ask("MGET a b|MGET a c").await;
    assert_eq!(replies, "-NOTAPPLIED no  quorum|*2|$-1|$-1|");
}

#[apply(both_modes)]
async fn a_wave_reads_no_more_values_for_exists_than_the_pipeline_has_room_for() {
    let gateway = Gateway::new();
    gateway.fill(300, 1 << 20);
    gateway.script([Fate::After(500)]);
    let mut peer = gateway.connect();
    peer.send(crate::tests::each("EXISTS common", 300)).await;
    assert_eq!(peer.first_lines(300).await, [":1"; 300]);
    assert!(gateway.state().most_keys <= 32, "{}", gateway.state().most_keys);
}

/// The library's own timeouts are in real time, so only the gateway's can end the call here.
#[apply(both_modes)]
async fn a_snapshot_ends_with_its_commands_timeout() {
    let (clients, _servers) = crate::clients::tests::of_silent_servers(Role::Reader, 1);
    let (_renewals, clients) = tokio::sync::watch::channel(clients.into());
    let keys = ["a", "b"].map(Into::into);
    let snapshot = Snapshot::new(&keys, KeyAction::GetIfString, Gather::List);
    let (room, limit) =
        (Account::new(Budget::new(1 << 20)).reservation(), Duration::from_secs(800));
    let call = Call::Snapshot(snapshot.into()).run(clients, Instant::now() + limit, room);
    let ended = timeout(limit + Duration::from_secs(101), call).await.expect("it is overdue");
    assert!(ended.is_err_and(|failure| !failure.outcome_unknown));
}
