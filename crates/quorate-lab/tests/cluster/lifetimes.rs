//! A lifetime counts from when its write takes effect, however long ago the clocks were read.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use quorate_protocol::time::{Micros, Now};

use crate::fixture::{Fixture, PATIENCE, PROGRAMS, names};

/// Sends inline commands, which `|` separates, and gives the first line of each reply.
pub fn pipeline(mut stream: &TcpStream, commands: &str) -> Vec<String> {
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all((commands.replace('|', "\r\n") + "\r\n").as_bytes()).unwrap();
    let lines = BufReader::new(stream).lines().map(Result::unwrap);
    lines.take(commands.split('|').count()).collect()
}

fn set_paused(cluster: &Fixture, is_paused: bool) {
    names(&cluster.nodes()).iter().for_each(|name| cluster.set_paused(name, is_paused).unwrap());
}

/// Has a call ask for the time. It goes no further until the replicas are resumed.
fn begin<T>(cluster: &Fixture, call: &mut LocalBoxFuture<T>) {
    set_paused(cluster, true);
    assert!(call.now_or_never().is_none());
}

/// An ordered pipeline would take effect at one instant.
#[test]
fn a_pipelined_lifetime_counts_from_after_the_commands_before_it() {
    let mut cluster = Fixture::unordered(Some(10));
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
        begin(&cluster, &mut call);
        std::thread::sleep(Duration::from_millis(50));
        let resumed = Now::read().wall;
        set_paused(&cluster, false);
        call.await;
        let deadline = client.get_content("k").await.unwrap().unwrap().deadline.unwrap();
        assert!(deadline >= resumed + hour.as_micros() as Micros);
    }
}

#[tokio::test]
async fn reading_the_time_counts_toward_a_calls_timeout() {
    let (cluster, timeout) = (Fixture::honest(1), Duration::from_millis(300));
    let client = cluster.client();
    client.put("k", "v").await.unwrap();
    let hurried = client.with_timeout(timeout);
    let mut expire = hurried.expire("k", Some(Duration::from_secs(3600))).boxed_local();
    begin(&cluster, &mut expire);
    assert!(!expire.await.unwrap_err().is_outcome_unknown());
    set_paused(&cluster, false);
    assert_eq!(client.get_content("k").await.unwrap().unwrap().deadline, None);
}

#[test]
fn the_expire_command_never_says_that_a_saved_deadline_was_not_written() {
    let cluster = Fixture::honest(1);
    cluster.client().put("k", "v").wait().unwrap();
    let mut command = Command::new(&PROGRAMS.quorate);
    command.arg("--config").arg(cluster.manifest().client_config).args(["expire", "k", "1h"]);
    let full = File::options().write(true).open("/dev/full").unwrap();
    assert_eq!(command.stdout(full).output().unwrap().status.code(), Some(4));
}
