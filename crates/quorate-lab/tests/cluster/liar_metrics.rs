//! A gateway's metrics single out the liars that its ordinary reads only outvote.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use crate::fixture::{Fixture, PROGRAMS, put_all};
use crate::status::run;

struct Gateway(Child);

impl Drop for Gateway {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// The labels of a metric's series that are above zero.
fn raised(address: &str, metric: &str) -> Vec<String> {
    let (mut stream, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    stream
        .write_all(b"GET /metrics HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\n\r\n")
        .unwrap();
    stream.read_to_string(&mut page).unwrap();
    assert!(page.contains(metric), "{page}");
    let series = page.lines().filter_map(|line| line.strip_prefix(metric)?.split_once(' '));
    series.filter(|(_, value)| value.parse() != Ok(0.0)).map(|it| it.0.into()).collect()
}

fn fails_its_checkup(attack: &str) {
    is_singled_out(attack, "quorate_gateway_replica_failed_checkup");
}

fn is_singled_out(attack: &str, metric: &str) {
    let mut cluster = Fixture::with_liars(1, 1, attack);
    let liar = cluster.nodes().into_iter().find(|node| node.liar).unwrap().name;
    let client = cluster.client();
    let mut round = 0;
    cluster.eventually("status catches it", |cluster| {
        round += 1;
        put_all(&client, 0..20, round);
        let report = run(cluster, &["status"]).1;
        let mut nodes = report["nodes"].as_array().unwrap().iter();
        nodes.any(|node| node["name"] == *liar && !node["problem"].is_null())
    });

    let mut command = Command::new(&PROGRAMS.quorate);
    command.args("gateway --listen 127.0.0.1:0 --metrics 127.0.0.1:0 --config".split(' '));
    command.arg(cluster.manifest().client_config).stderr(Stdio::piped());
    let mut gateway = Gateway(command.spawn().unwrap());
    let log = BufReader::new(gateway.0.stderr.as_mut().unwrap());
    let line = log.lines().map(Result::unwrap).find(|l| l.contains("serving metrics")).unwrap();
    let address = line.split(['=', ' ']).find(|word| word.starts_with("127.0.0.1:")).unwrap();
    cluster.eventually("a checkup has ended", |_| !raised(address, metric).is_empty());
    assert_eq!(raised(address, metric), [format!("{{replica=\"{liar}\"}}")]);
}

#[test]
fn a_liar_that_serves_old_records_fails_a_gateways_checkup() {
    fails_its_checkup("stale");
}

#[test]
fn a_forger_that_only_a_checkup_proves_is_counted_as_a_liar() {
    is_singled_out("forged-values", "quorate_gateway_replica_lies_total");
}

#[test]
fn a_liar_that_hides_writes_fails_a_gateways_checkup() {
    fails_its_checkup("absent");
}

#[test]
fn a_liar_that_refuses_requests_fails_a_gateways_checkup() {
    fails_its_checkup("false-refusals");
}
