//! A `SET` that is read before the close of another connection, although it was sent afterwards.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::{Fate, Gateway, Peer, apply, each};

const MOMENT: Duration = Duration::from_millis(5);

impl Gateway {
    /// A connection, and both ends of a socket that stands for it in the kernel. Its task never reads their close.
    fn connect_watched(&self) -> (Peer, UnixStream, UnixStream) {
        let ((own, peers), sender) = (UnixStream::pair().unwrap(), self.sender());
        sender.watch(own.as_fd()).unwrap();
        (self.connect_as(sender), own, peers)
    }
}

/// The write runs, waits behind a transaction, and is not yet parsed.
#[apply(both_modes)]
async fn a_set_ends_the_writes_of_a_connection_whose_close_is_still_unread() {
    let behind_reads = each("GET", 5000) + "SET k old\n";
    for commands in ["SET k old EX 100\n", "MSET j 1 i 1\nMSET k old j 2\n", &behind_reads] {
        let gateway = Gateway::new();
        gateway.script([Fate::After(100)]);
        let ((mut closed, _own, peers), mut other) = (gateway.connect_watched(), gateway.connect());
        closed.send(commands).await;
        sleep(MOMENT).await;
        drop(peers);
        assert_eq!(other.ask("SET k new").await, "+OK|");
        closed.replies().await;
        assert_eq!(other.ask("GET k").await, "$3|new|", "{:.20}", commands);
    }
}

#[apply(both_modes)]
async fn a_set_finds_one_close_among_many_and_waits_for_no_open_connection() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(100), Fate::Overtaken(1000)]);
    let mut all = Vec::from_iter((0..130).map(|_| gateway.connect_watched()));
    let (mut open, _own, _peers) = gateway.connect_watched();
    all[129].0.send("SET k old\n").await;
    sleep(MOMENT).await;
    open.send("SET k open\n").await;
    sleep(MOMENT).await;
    let _unread = Vec::from_iter(all.into_iter().map(|(peer, own, _)| (peer, own)));
    let mut other = gateway.connect();
    other.send("SET k new\n").await;
    assert_eq!(other.first_lines(1).await, ["+OK"]);
    assert_eq!(gateway.state().in_flight, 1);
}

/// Another key's `SET` learns of the close. The write is read only afterwards, soon or too late.
#[apply(both_modes)]
async fn a_remedy_ends_a_write_that_a_closed_connection_has_yet_to_read() {
    for (remedy, value) in [("SET k new", "$3|new|"), ("ERASE k", "$-1|")] {
        for (delay, reply) in [(MOMENT, "+OK"), (200 * MOMENT, "-NOTAPPLIED")] {
            let gateway = Gateway::new();
            let ((mut closed, _own, peers), mut other) =
                (gateway.connect_watched(), gateway.connect());
            drop(peers);
            other.send("SET j 1\n").await;
            sleep(MOMENT).await;
            other.send(format!("{remedy}\n")).await;
            sleep(delay).await;
            closed.send("SET k old EX 100\n").await;
            closed.stream.shutdown().await.unwrap();
            assert!(closed.replies().await.starts_with(reply), "{remedy} after {delay:?}");
            assert_eq!(other.ask("GET k").await, format!("+OK|+OK|{value}"));
        }
    }
}

/// The remedy is read long before it is parsed: with the commands that fill the pipeline, or after them.
#[apply(both_modes)]
async fn a_remedy_behind_a_full_pipeline_ends_a_closed_connections_unread_write() {
    let remedies = [("SET k new", "$3|new|"), ("ERASE k", "$-1|")];
    for ((remedy, value), is_later) in remedies.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let gateway = Gateway::new();
        gateway.script([Fate::After(100)]);
        let ((mut closed, _own, peers), mut other) = (gateway.connect_watched(), gateway.connect());
        let (before, with) = if is_later { (5000, 0) } else { (4000, 200) };
        other.send(each("GET", before)).await;
        sleep(MOMENT).await;
        drop(peers);
        other.send(format!("{}{remedy}\n", each("GET", with))).await;
        sleep(MOMENT).await;
        closed.send("MSET j 1 i 1\nMSET k old j 2\n").await;
        gateway.script([Fate::After(300)]);
        closed.stream.shutdown().await.unwrap();
        closed.replies().await;
        assert!(other.replies().await.ends_with("+OK|"));
        assert_eq!(other.ask("GET k").await, value, "{remedy}, later: {is_later}");
    }
}

/// Only the `ERASE` must wait for the transaction, and its close comes after the `SET`.
#[apply(both_modes)]
async fn no_set_passes_a_write_that_waits_and_is_about_to_half_close() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(100)]);
    let mut peers = [(); 3].map(|()| gateway.connect());
    peers[2].send("MSET k 0 j 0\n").await;
    sleep(MOMENT).await;
    peers[0].send("ERASE k\n").await;
    sleep(MOMENT).await;
    peers[1].send("SET k 2\n").await;
    sleep(MOMENT).await;
    peers[0].stream.shutdown().await.unwrap();
    assert_eq!([peers[0].replies().await, peers[1].replies().await], ["+OK|"; 2]);
}
