//! A lifetime counts from when its write takes effect, however long ago the clocks were read.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use futures_util::FutureExt;
use quorate_protocol::time::{Micros, Now};

use crate::fixture::{Fixture, PATIENCE, names};

/// Sends inline commands, which `|` separates, and gives the first line of each reply.
pub fn pipeline(mut stream: &TcpStream, commands: &str) -> Vec<String> {
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all((commands.replace('|', "\r\n") + "\r\n").as_bytes()).unwrap();
    let lines = BufReader::new(stream).lines().map(Result::unwrap);
    lines.take(commands.split('|').count()).collect()
}

#[test]
fn a_pipelined_lifetime_counts_from_after_the_commands_before_it() {
    let mut cluster = Fixture::start(1, |args| (args.rtt, args.dev.gateways) = (Some(10), Some(1)));
    let (address, mut replies) = (cluster.manifest().gateways[0].address, Vec::new());
    let set = "SET k v EX 3600|PEXPIRETIME k";
    cluster.eventually("the gateway takes every command", |_| {
        let stream = TcpStream::connect(address).unwrap();
        replies = pipeline(&stream, &format!("{set}|MSET k v j v|{set}"));
        !replies.iter().any(|reply| reply.starts_with('-'))
    });
    let [first, second] = [1, 4].map(|at| replies[at][1..].parse::<u64>().unwrap());
    assert!(second >= first + 10, "an MSET takes more than a round trip: {replies:?}");
}

#[tokio::test]
async fn a_call_that_is_held_up_after_it_asked_for_the_time_gives_the_whole_lifetime() {
    let (cluster, hour) = (Fixture::honest(1), Duration::from_secs(3600));
    let client = cluster.client();
    let put = client.put_expiring("k", "v", hour).map(|it| drop(it.unwrap())).boxed_local();
    let expire = client.expire("k", Some(hour)).map(|it| assert!(it.unwrap())).boxed_local();
    for mut call in [put, expire] {
        // The first poll asks for the time, and the call goes no further until the next.
        names(&cluster.nodes()).iter().for_each(|name| cluster.set_paused(name, true).unwrap());
        assert!(call.as_mut().now_or_never().is_none());
        names(&cluster.nodes()).iter().for_each(|name| cluster.set_paused(name, false).unwrap());
        client.times("k").await.unwrap();
        std::thread::sleep(Duration::from_millis(50));
        let resumed = Now::read().wall;
        call.await;
        let deadline = client.get_content("k").await.unwrap().unwrap().deadline.unwrap();
        assert!(deadline >= resumed + hour.as_micros() as Micros);
    }
}
