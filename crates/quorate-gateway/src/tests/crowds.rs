//! Overwrites of one key from many connections keep their order, and refuse none of each other.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use super::{Fate, Gateway, Peer, apply, each};

const MOMENT: Duration = Duration::from_millis(5);

impl Gateway {
    /// Sends commands on a new connection, and closes its sending side.
    pub(super) async fn send_and_close(&self, commands: &str) -> Peer {
        let mut peer = self.connect();
        peer.send(commands.replace('|', "\n") + "\n").await;
        peer.stream.shutdown().await.unwrap();
        sleep(MOMENT).await;
        peer
    }
}

#[apply(both_modes)]
async fn a_crowd_that_half_closes_is_served_and_the_last_write_stays() {
    for (shapes, replies) in [
        (&["SET k #"][..], "+OK|"),
        (&["SET k # EX 100"], "+OK|"),
        (&["ERASE k", "SET k #"], "+OK|"),
        (&["ERASE k|SET k #"], "+OK|+OK|"),
        (&["SET k 6|INCR k|SET k #"], "+OK|:7|+OK|"),
        (&["SET k #|EXPIRE k 100"], "+OK|:1|"),
        (&["SET k 6|INCR k|MSET k # j 1"], "+OK|:7|+OK|"),
    ] {
        let gateway = Gateway::new();
        gateway.state().usual_fate = Some(Fate::After(50));
        let mut crowd = Vec::new();
        for (turn, shape) in shapes.iter().cycle().take(400).enumerate() {
            crowd.push(gateway.send_and_close(&shape.replace('#', &turn.to_string())).await);
        }
        assert_eq!(
            join_all(crowd.iter_mut().map(Peer::replies)).await,
            [replies; 400],
            "{shapes:?}"
        );
        assert_eq!(gateway.connect().ask("GET k").await, "$3|399|", "{shapes:?}");
    }
}

#[apply(both_modes)]
async fn erases_that_wait_long_for_transactions_refuse_none_of_each_other() {
    let gateway = &Gateway::new();
    gateway.script([Fate::After(900)]);
    gateway.state().usual_fate = Some(Fate::After(50));
    let crowd = (0..16).map(async |turn| {
        sleep(MOMENT * turn).await;
        let mut peer = gateway.connect();
        peer.send("MSET k 1 j 1\nERASE k\n").await;
        peer.first_lines(2).await
    });
    assert_eq!(join_all(crowd).await, [["+OK"; 2]; 16]);
}

#[apply(both_modes)]
async fn an_erase_that_has_waited_does_not_take_effect_after_a_later_one() {
    let gateway = Gateway::new();
    // The second operation is slow, whichever erase it serves.
    gateway.script([Fate::After(100), Fate::After(300)]);
    let mut peers = [(); 3].map(|()| gateway.connect());
    peers[0].send("INCR k\n").await;
    sleep(MOMENT).await;
    peers[1].send("ERASE k\n").await;
    sleep(Duration::from_millis(150)).await;
    peers[2].send("ERASE k\n").await;
    assert_eq!(peers[2].first_lines(1).await, ["+OK"]);
    assert_eq!(peers[2].ask("SET k new").await + &peers[2].ask("GET k").await, "+OK|$3|new|");
}

#[apply(both_modes)]
async fn an_overwrite_is_saved_although_a_later_one_fails() {
    for fate in [Fate::NotApplied, Fate::Unknown] {
        let gateway = Gateway::new();
        gateway.script([Fate::After(100), Fate::After(1), fate]);
        let _running = gateway.send_and_close("SET k 1").await;
        let mut earlier = gateway.send_and_close("SET k 2").await;
        let mut later = gateway.send_and_close("SET k 3").await;
        assert!(later.replies().await.starts_with('-'));
        assert_eq!(earlier.replies().await, "+OK|");
        let is_applied = matches!(fate, Fate::Unknown);
        let value = gateway.connect().ask("GET k").await;
        assert!(value == "$1|2|" || is_applied && value == "$1|3|", "{value}");
    }
}

#[apply(both_modes)]
async fn a_set_does_not_stand_in_for_an_erase_which_ends_more() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(100)]);
    let mut open = gateway.connect();
    open.send("SET k old\n").await;
    sleep(MOMENT).await;
    let mut erase = gateway.send_and_close("ERASE k").await;
    let mut set = gateway.send_and_close("SET k new").await;
    let replies = join_all([open.replies(), erase.replies(), set.replies()]).await;
    assert_eq!(replies, ["+OK|"; 3]);
    assert_eq!(gateway.connect().ask("GET k").await, "$3|new|");
}

#[apply(both_modes)]
async fn a_settle_waits_for_the_overwrites_that_wait() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(1000)]);
    let mut peers = Vec::new();
    for commands in ["SET k 1", "SET k 2", "SET k 3", "SETTLE k"] {
        peers.push(gateway.send_and_close(commands).await);
    }
    sleep(Duration::from_secs(1)).await;
    let replies = join_all(peers.iter_mut().map(Peer::replies)).await;
    assert_eq!(replies, ["+OK|", "+OK|", "+OK|", "$1|3|"]);
}

#[apply(both_modes)]
async fn a_set_behind_a_slow_mget_ends_an_overdue_write() {
    let gateway = Gateway::unmerged();
    gateway.state().usual_fate = Some(Fate::After(20));
    let (mut shared, mut other) = (gateway.connect(), gateway.connect());
    shared.send("MSET hot 1 a 1\n".repeat(500) + "MSET hot 1 k 1\n").await;
    sleep(Duration::from_millis(3005)).await;
    gateway.script([Fate::After(800)]);
    assert_eq!(other.ask("MGET k j|SET k 2").await, "*2|$-1|$-1|+OK|");
    shared.first_lines(501).await;
    assert_eq!(other.ask("GET k").await, "$1|2|");
}

#[apply(both_modes)]
async fn a_crowd_that_half_closes_behind_transactions_is_slowed_and_not_refused() {
    for commands in ["SET k #|MSET k # j 2", "INCR k|SET k #", "MSET k # j 2|SET k #"] {
        let gateway = Gateway::new();
        gateway.state().usual_fate = Some(Fate::After(50));
        let mut crowd = Vec::new();
        for turn in 0..50 {
            crowd.push(gateway.send_and_close(&commands.replace('#', &turn.to_string())).await);
        }
        sleep(Duration::from_secs(10)).await;
        let replies = join_all(crowd.iter_mut().map(Peer::replies)).await;
        assert!(replies.iter().all(|it| it.ends_with("|+OK|") && !it.contains('-')), "{replies:?}");
        assert_eq!(gateway.connect().ask("GET k").await, "$2|49|");
    }
}

#[apply(both_modes)]
async fn open_callers_that_pipeline_a_remedy_and_a_transaction_take_no_turns() {
    for commands in [
        "ERASE k\nMSET k 1 j 1\n",
        "SETTLE k\nMSET k 1 j 1\n",
        "ERASE k\nERASE j\nMSET k 1 j 1\n",
        "ERASE k\nSET k 1 EX 100\nGET k\nDEL k j\n",
    ] {
        let gateway = &Gateway::new();
        gateway.state().usual_fate = Some(Fate::After(50));
        let crowd = (0..48).map(async |turn| {
            sleep(Duration::from_millis(turn)).await;
            let mut peer = gateway.connect();
            for _ in 0..5 {
                peer.send(commands).await;
                let replies = peer.first_lines(commands.lines().count()).await;
                assert!(replies.iter().all(|it| !it.starts_with('-')), "{commands}{replies:?}");
            }
        });
        join_all(crowd).await;
    }
}

#[apply(both_modes)]
async fn a_carried_remedy_sees_and_ends_what_it_would_have_alone() {
    for (remedy, reply) in [
        ("ERASE k|DEL k j", "+OK|:0|"),
        ("SETTLE k|DEL k j", "$1|0|:1|"),
        ("CLIENT SETINFO LIB-NAME x|ERASE k|MULTI|DEL k|EXEC", "+OK|+OK|+OK|+QUEUED|*1|:0|"),
    ] {
        let gateway = Gateway::new();
        gateway.connect().ask("SET k 0").await;
        gateway.started();
        gateway.script([Fate::Overtaken(500)]);
        let mut open = gateway.connect();
        open.send("MSET k 1 i 1\n").await;
        sleep(MOMENT).await;
        assert_eq!(gateway.connect().ask(remedy).await, reply);
        assert_eq!(gateway.started(), ["call"; 2]);
        assert!(open.replies().await.starts_with("-NOTAPPLIED"), "{remedy}");
        assert_eq!(gateway.connect().ask("EXISTS k i").await, ":0|");
    }
}

#[apply(unordered)]
async fn a_carried_write_fails_with_its_transaction_only_if_the_outcome_is_unknown() {
    for (fates, replies, left) in [
        ([Fate::NotApplied, Fate::After(1), Fate::NotApplied], ["+OK", "-NOT", "+OK"], "$1|3|"),
        ([Fate::Unknown; 3], ["-UNK", "-UNK", "-NOT"], "$1|2|"),
    ] {
        let gateway = Gateway::new();
        gateway.script([Fate::After(100)].into_iter().chain(fates));
        let (mut earlier, mut peer) = (gateway.connect(), gateway.connect());
        earlier.send("MSET k 1 i 1\n").await;
        sleep(MOMENT).await;
        peer.send("ERASE k\nMSET k 2 j 2\nSET k 3\n").await;
        let lines = peer.first_lines(3).await;
        assert!(lines.iter().zip(replies).all(|(line, it)| line.starts_with(it)), "{lines:?}");
        gateway.state().fates.clear();
        assert_eq!(gateway.connect().ask("GET k").await, left);
    }
}

#[apply(both_modes)]
async fn an_open_crowd_that_pipelines_erases_and_unnamed_execs_takes_no_turns() {
    let gateway = &Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(50));
    let crowd = (0..48).map(async |turn| {
        sleep(Duration::from_millis(turn)).await;
        let mut peer = gateway.connect();
        peer.send("ERASE k\nMULTI\nSET k 1\nEXEC\n").await;
        peer.first_lines(4).await.join("|")
    });
    assert_eq!(join_all(crowd).await, ["+OK|+OK|+QUEUED|*1"; 48]);
}

/// A caller that is not named is answered only once its `EXEC` is resolved.
#[apply(both_modes)]
async fn a_carried_command_is_answered_by_its_timeout_although_its_exec_is_not() {
    for (remedy, code) in [("ERASE", "-UNKNOWN"), ("SETTLE", "-NOTAPPLIED")] {
        for (fate, last, left) in
            [(Fate::After(2200), "*1|+OK|", "$1|2|"), (Fate::Shed(2200), "-NOTAPPLIED", "$1|1|")]
        {
            let gateway = Gateway::new();
            gateway.script([Fate::After(100), fate]);
            let (mut earlier, mut peer) = (gateway.connect(), gateway.connect());
            earlier.send("MSET k 1 i 1\n").await;
            sleep(MOMENT).await;
            peer.send(format!("{remedy} k\nMULTI\nSET k 2\nEXEC\n")).await;
            let lines = peer.first_lines(3).await;
            assert!(lines[0].starts_with(code), "{lines:?}");
            assert!(peer.replies().await.starts_with(last));
            assert_eq!(peer.ask("GET k").await, left);
        }
    }
}

/// A transaction carries only the commands just ahead of it.
#[apply(both_modes)]
#[should_panic(expected = "a write of the crowd was refused")]
async fn known_issue_an_open_crowd_whose_erases_are_not_carried_takes_turns() {
    let gateway = &Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(50));
    let crowd = (0..48).map(async |turn| {
        sleep(Duration::from_millis(turn)).await;
        let mut peer = gateway.connect();
        peer.send(format!("ERASE k\n{}MSET k 1 j 1\n", each("GET", 16))).await;
        peer.first_lines(18).await.join("|")
    });
    let replies = join_all(crowd).await;
    assert!(!replies.concat().contains("NOTAPPLIED"), "a write of the crowd was refused");
}

#[apply(both_modes)]
#[should_panic(expected = "a half-closed caller was refused")]
async fn known_issue_another_gateway_ends_a_slow_write_of_a_caller_that_half_closed() {
    let gateway = Gateway::new();
    gateway.script([Fate::Overtaken(500)]);
    let mut slow = gateway.send_and_close("MSET k 1 j 1").await;
    assert_eq!(gateway.sibling(0).connect().ask("MSET k 2 j 2").await, "+OK|");
    assert!(slow.replies().await == "+OK|", "a half-closed caller was refused");
}

#[apply(unordered)]
async fn a_transaction_keeps_its_place_while_it_reads_the_time() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(100)]);
    let mut slow = gateway.send_and_close("MSETEX 2 k 1 j 1 EX 100").await;
    let mut peer = gateway.connect();
    assert_eq!(peer.ask("MSETEX 2 k 2 j 2 EX 100").await + &slow.replies().await, ":1|:1|");
    assert_eq!(peer.ask("GET k").await, "$1|2|");

    gateway.started();
    peer.ask("SET i 1 EX 100|MSETEX 1 i 2 EX 100|SET i 3 EX 100").await;
    assert_eq!(gateway.started(), ["overwrite", "call", "overwrite"]);

    gateway.script([Fate::NotApplied]);
    let replies = peer.ask("MSETEX 2 k 3 j 3 EX 100|GET j").await;
    assert!(replies.starts_with("-NOTAPPLIED") && replies.ends_with("|$1|2|"), "{replies}");
}

#[apply(both_modes)]
async fn a_shared_connections_transactions_recover_from_one_slow_call() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.state().usual_fate = Some(Fate::Needs(400));
    gateway.script([Fate::Needs(1250)]);
    for _ in 0..500 {
        peer.send("MSET shop 1 payer 1\n").await;
        sleep(Duration::from_millis(20)).await;
    }
    let replies = peer.first_lines(500).await;
    assert_eq!(replies[100..].iter().filter(|reply| *reply != "+OK").count(), 0);
}

/// How many of a shared connection's last 400 payments fail, if each transaction takes so many milliseconds. As a
/// library does, it connects again after a close. A payment that gets no reply has failed.
async fn failed_payments(duration: u64) -> usize {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::Needs(duration));
    let connect = || {
        let (mut reader, writer) = tokio::io::split(gateway.connect().stream);
        let replies = async move {
            let mut replies = String::new();
            reader.read_to_string(&mut replies).await.map(|_| replies)
        };
        (tokio::spawn(replies), writer, 0)
    };
    let mut connections = vec![connect()];
    for _ in 0..500 {
        if connections.last().unwrap().0.is_finished() {
            connections.push(connect());
        }
        let (_, writer, sent) = connections.last_mut().unwrap();
        writer.write_all(b"MSET shop 1 payer 1\n").await.unwrap();
        *sent += 1;
        sleep(Duration::from_millis(20)).await;
    }
    sleep(crate::limits::DEFAULT_TIMEOUT).await;
    let mut are_paid = Vec::new();
    for (replies, mut writer, sent) in connections {
        writer.shutdown().await.unwrap();
        let replies = replies.await.unwrap().unwrap();
        let mut replies = replies.lines();
        are_paid.extend((0..sent).map(|_| replies.next() == Some("+OK")));
    }
    are_paid[100..].iter().filter(|is_paid| !**is_paid).count()
}

#[apply(both_modes)]
async fn a_shared_connection_is_served_while_transactions_take_nearly_half_of_the_timeout() {
    assert_eq!(failed_payments(700).await, 0);
}

#[apply(both_modes)]
async fn a_shared_connection_is_served_while_transactions_take_over_half_of_the_timeout() {
    assert!(failed_payments(800).await <= 200);
}

/// An ordered pipeline can't be, since the first write that times out takes all behind it along.
#[apply(unordered)]
async fn a_shared_connection_is_served_while_transactions_take_three_quarters_of_the_timeout() {
    assert!(failed_payments(1100).await <= 350);
}

/// A payment waits for its connection's running transaction, and then needs as long itself.
#[apply(both_modes)]
#[should_panic(expected = "payments have failed")]
async fn known_issue_a_shared_connection_fails_payments_that_take_over_half_of_the_timeout() {
    assert!(failed_payments(800).await == 0, "payments have failed");
}
