//! A gateway's budget beside memory that is resident but not allocated. That figure is the whole process's.

#[path = "../../quorate-client/tests/support/cluster.rs"]
#[allow(dead_code)]
mod cluster;

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use clap::Parser;
use cluster::{PATIENCE, TestCluster};

#[derive(Parser)]
struct Gateway {
    #[command(flatten)]
    args: quorate_gateway::Args,
}

#[test]
fn a_gateway_refuses_commands_before_4_gib_are_resident() {
    let cluster = TestCluster::start(1);
    let (config, socket) = (cluster.config(), cluster.dir.path().join("socket"));
    let gateway = Gateway::parse_from(["", "--listen", &format!("unix:{}", socket.display())]);
    std::thread::spawn(move || quorate_gateway::run(&config, gateway.args).unwrap());
    let began = Instant::now();
    while UnixStream::connect(&socket).is_err() {
        assert!(began.elapsed() < PATIENCE);
        std::thread::sleep(Duration::from_millis(10));
    }
    let get_with = |resident_mib: u64| {
        quorate_gateway::report_resident(resident_mib << 20);
        let mut caller = UnixStream::connect(&socket).unwrap();
        caller.write_all(b"GET key\r\n").unwrap();
        BufReader::new(caller).lines().next().unwrap().unwrap()
    };
    assert!(get_with(3600).contains("no memory"));
    assert_eq!(get_with(3000), "$-1");
}
