//! What `EXEC` answers after `WATCH`.

use std::net::TcpStream;

use crate::fixture::Fixture;
use crate::lifetimes::pipeline;

#[test]
fn a_write_that_leaves_the_value_as_it_was_disturbs_a_watch() {
    let mut cluster = Fixture::start(1, |args| args.dev.gateways = Some(1));
    let address = cluster.manifest().gateways[0].address;
    for write in ["SET k 5 XX", "INCRBY k 0", "APPEND k ''", "INCR k|DECR k", "DEL k|SETNX k 5"] {
        let mut replies = Vec::new();
        cluster.eventually("the gateway takes every command", |_| {
            let stream = TcpStream::connect(address).unwrap();
            replies = pipeline(&stream, &format!("SET k 5|WATCH k|{write}|MULTI|SET k 6|EXEC"));
            !replies.iter().any(|reply| reply.starts_with('-'))
        });
        assert_eq!(replies.last().unwrap(), "*-1", "after {write}");
    }
}

#[test]
fn exec_after_a_watch_that_failed_gives_an_error_and_not_null() {
    let cluster = Fixture::start(1, |args| args.dev.gateways = Some(1));
    let stream = TcpStream::connect(cluster.manifest().gateways[0].address).unwrap();
    let replies = pipeline(&stream, &format!("WATCH {}|MULTI|PING|EXEC", "k".repeat(2000)));
    assert!(replies[0].starts_with("-ERR") && replies[3].starts_with("-EXECABORT"), "{replies:?}");
}
