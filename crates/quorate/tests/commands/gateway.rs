//! The gateway as a process, in front of real replicas.

mod atomicity;
mod blocking;
mod clocks;
mod drops;
mod exposed_files;
mod fairness;
mod forwarding;
mod given_up;
mod growth;
mod homes;
mod idle;
mod memory;
mod new_connections;
mod pauses;
mod read_only_scripts;
mod remedies;
mod renewal;
mod restarts;
mod restores;
mod script_time;
mod stalls;
mod stopping;
mod tls;
mod users;
mod watches;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::thread;
use std::time::Duration;

use quorate_client::ClientConfig;
use rustix::process::Signal;

use crate::harness::{Background, Dev, QUORATE, command, eventually, kill, shift_clock, signal};

struct Peer(BufReader<TcpStream>);

impl Peer {
    fn connect(address: SocketAddr) -> Self {
        Self::try_connect(address).unwrap()
    }

    fn try_connect(address: SocketAddr) -> std::io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_read_timeout(Some(Duration::from_secs(60)))?;
        Ok(Self(BufReader::new(stream)))
    }

    fn send(&mut self, commands: &str) {
        self.0.get_mut().write_all(format!("{commands}\r\n").as_bytes()).unwrap();
    }

    /// Sends one command that is too long for a line.
    fn send_words(&mut self, command: &str) {
        let words = Vec::from_iter(command.split(' ').map(|it| format!("${}\r\n{it}", it.len())));
        self.send(&format!("*{}\r\n{}", words.len(), words.join("\r\n")));
    }

    /// A string's text, or the line of any other simple reply. Empty once the gateway has closed.
    fn reply(&mut self) -> String {
        let mut line = || (&mut self.0).lines().next().map(Result::unwrap).unwrap_or_default();
        let first = line();
        if first.starts_with('$') && first != "$-1" { line() } else { first }
    }

    fn ask(&mut self, command: &str) -> String {
        self.send(command);
        self.reply()
    }
}

/// One more gateway, with its HTTP endpoints.
struct Gateway {
    process: Background,
    address: SocketAddr,
    http: SocketAddr,
}

impl Gateway {
    fn start(dev: &Dev) -> Self {
        Self::with(dev, "gateway.log", "")
    }

    fn with(dev: &Dev, log: &str, flags: &str) -> Self {
        let mut command =
            dev.command(&format!("gateway --listen 127.0.0.1:0 --metrics 127.0.0.1:0 {flags}"));
        Self::run(dev, log, &mut command)
    }

    fn run(dev: &Dev, log: &str, command: &mut Command) -> Self {
        command.env("QUORATE_LOG", "debug");
        let process = Background::start(command, &dev.path(log));
        let logged = |event| logged_address(dev, log, event);
        eventually("the gateway listens", || logged("gateway listening").is_some());
        let (address, http) = (logged("gateway listening"), logged("serving metrics"));
        Self { process, address: address.unwrap(), http: http.unwrap() }
    }

    /// One that may open only 400 files.
    fn short_of_descriptors(dev: &Dev, flags: &str) -> Self {
        let line = format!(
            "ulimit -n 400 && exec \"$0\" --config cluster/client/client.toml gateway \
             --listen 127.0.0.1:0 --metrics 127.0.0.1:0 {flags}"
        );
        let mut command = Command::new("sh");
        Self::run(dev, "gateway.log", command.args(["-c", &line, QUORATE]).current_dir(dev.dir()))
    }

    /// One whose wall clock is off by `offset`, such as `-1.0s`.
    fn skewed(dev: &Dev, name: &str, offset: &str) -> Self {
        let mut command = patient_command(dev, name, "");
        shift_clock(&mut command, offset);
        Self::run(dev, &format!("{name}.log"), &mut command)
    }

    fn peak_mebibytes(&self) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.0.id())).unwrap();
        let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        peak.unwrap().parse::<usize>().unwrap() >> 10
    }

    fn freeze(&self) {
        crate::harness::freeze(self.process.0.id());
    }

    fn metric(&self, name: &str) -> u64 {
        let (page, start) = (self.get("/metrics"), format!("quorate_gateway_{name} "));
        page.lines().find_map(|line| line.strip_prefix(&start)?.parse::<f64>().ok()).unwrap() as u64
    }

    fn await_metric(&self, line: &str) {
        eventually(line, || self.get("/metrics").contains(&format!("\nquorate_gateway_{line}")));
    }

    /// Sends SIGHUP, and waits for `text` to be logged after that.
    fn reload(&self, dev: &Dev, text: &str) {
        let log = || fs::read_to_string(dev.path("gateway.log")).unwrap();
        let before = log().len();
        signal(self.process.0.id(), Signal::HUP);
        eventually(text, || log()[before..].contains(text));
    }

    fn get(&self, path: &str) -> String {
        let (mut peer, mut response) = (Peer::connect(self.http), String::new());
        peer.send(&format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n"));
        peer.0.read_to_string(&mut response).unwrap();
        response
    }

    fn await_status(&self, path: &str, status: &str) {
        eventually(path, || self.get(path).starts_with(&format!("HTTP/1.1 {status}")));
    }
}

/// A gateway with the credential in the file `NAME.credential`. Its timeout is so long that no command
/// or link runs out of time.
fn patient_gateway(dev: &Dev, name: &str, flags: &str) -> Gateway {
    Gateway::run(dev, &format!("{name}.log"), &mut patient_command(dev, name, flags))
}

fn patient_command(dev: &Dev, name: &str, flags: &str) -> Command {
    let config = ClientConfig::load(&dev.path("cluster/client/client.toml")).unwrap();
    fs::copy(&config.credential_file, dev.path(&format!("{name}.credential"))).unwrap();
    let text = format!(
        "map_file = {:?}\ncredential_file = '{name}.credential'\ntimeout_ms = 3000000",
        config.map_file
    );
    fs::write(dev.path(&format!("{name}.toml")), text).unwrap();
    let line =
        format!("--config {name}.toml gateway --listen 127.0.0.1:0 --metrics 127.0.0.1:0 {flags}");
    command(dev.dir(), &line)
}

fn logged_address(dev: &Dev, log: &str, event: &str) -> Option<SocketAddr> {
    let log = fs::read_to_string(dev.path(log)).unwrap();
    log.split_once(&format!("{event} address="))?.1.split_whitespace().next()?.parse().ok()
}

/// Signals two of the four replicas, which is one more than the cluster can do without.
fn signal_two(dev: &Dev, which: Signal) {
    dev.manifest().nodes[..2].iter().for_each(|node| signal(node.pid, which));
}

#[test]
fn counts_through_two_gateways_are_each_given_once_and_in_order() {
    let dev = Dev::start("--gateways 2");
    let gateways = dev.manifest().gateways;
    let count = |peer: usize| {
        let mut peer = Peer::connect(gateways[peer % 2].address);
        let mut counts: Vec<u32> = Vec::new();
        for _ in 0..10 {
            peer.send(&"INCR hits\n".repeat(25));
            counts.extend((0..25).map(|_| peer.reply()).map(|reply| {
                reply.trim_start_matches(':').parse::<u32>().unwrap_or_else(|_| panic!("{reply}"))
            }));
        }
        assert!(counts.is_sorted());
        counts
    };
    let mut counts: Vec<u32> = thread::scope(|scope| {
        let peers: Vec<_> = (0..8).map(|peer| scope.spawn(move || count(peer))).collect();
        peers.into_iter().flat_map(|peer| peer.join().unwrap()).collect()
    });
    counts.sort_unstable();
    assert_eq!(counts, Vec::from_iter(1..=2000));
    assert_eq!(dev.run("get hits").ok(), "2000");
}

#[test]
fn an_outage_is_reported_and_what_was_not_applied_stays_so() {
    let dev = Dev::start("");
    let gateway = Gateway::start(&dev);
    let mut peer = Peer::connect(gateway.address);
    gateway.await_status("/readyz", "200");
    assert_eq!(peer.ask("SET private-key private-value"), "+OK");

    signal_two(&dev, Signal::STOP);
    let refusal = peer.ask("SET private-key other");
    gateway.await_status("/readyz", "503");
    gateway.await_status("/livez", "200");
    signal_two(&dev, Signal::CONT);
    assert!(refusal.starts_with("-NOTAPPLIED "), "{refusal}");
    gateway.await_status("/readyz", "200");
    assert_eq!(peer.ask("GET private-key"), "private-value");

    let metrics = gateway.get("/metrics");
    let lies = format!(r#"replica_lies_total{{replica="{}"}} 0"#, dev.manifest().nodes[0].name);
    for line in [
        r#"commands_total{command="set"} 2"#,
        r#"command_duration_seconds_count{command="get"} 1"#,
        r#"errors_total{kind="not_applied"} 1"#,
        "connections 1",
        &lies,
    ] {
        assert!(metrics.contains(&format!("\nquorate_gateway_{line}\n")), "{line}\n{metrics}");
    }
    let log = fs::read_to_string(dev.path("gateway.log")).unwrap();
    assert!(!(log + &metrics).contains("private-"));
}

#[test]
fn a_write_that_waited_out_a_frozen_gateway_does_not_replace_a_newer_one() {
    let dev = Dev::start("");
    let frozen = Gateway::start(&dev);
    let mut old = Peer::connect(frozen.address);
    assert_eq!(old.ask("SET a first"), "+OK");

    frozen.freeze();
    let mut new = Peer::connect(frozen.address);
    for (peer, command) in [(&mut old, "SET a older"), (&mut new, "SET b older")] {
        peer.send(command);
        peer.0.get_ref().shutdown(Shutdown::Write).unwrap();
    }
    thread::sleep(Duration::from_secs(2));
    let saved = ["a", "b"].map(|key| dev.run(&format!("put {key} newer")));
    signal(frozen.process.0.id(), Signal::CONT);

    for ((key, peer), saved) in [("a", &mut old), ("b", &mut new)].into_iter().zip(saved) {
        saved.ok();
        let reply = peer.reply();
        assert_eq!(dev.run(&format!("get {key}")).ok(), "newer");
        assert!(reply.starts_with("-NOTAPPLIED "), "{reply}");
    }
}

#[test]
fn settling_and_erasing_write_even_where_a_read_finds_nothing() {
    let dev = Dev::start("");
    let gateway = Gateway::start(&dev);
    let mut peer = Peer::connect(gateway.address);
    for (command, reply) in [
        ("SETTLE absent", "$-1"),
        ("ERASE other", "+OK"),
        ("SET key value", "+OK"),
        ("SETTLE key", "value"),
        ("ERASE key", "+OK"),
    ] {
        let signed = gateway.metric("signed_items_total");
        assert_eq!(peer.ask(command), reply);
        assert!(gateway.metric("signed_items_total") > signed, "{command} wrote nothing");
    }
    assert_eq!(peer.ask("EXISTS absent other key"), ":0");
}

#[test]
fn a_gateway_that_was_left_out_of_a_rotation_is_not_ready() {
    let dev = Dev::start("");
    let owner = "--owner cluster/client/dev.owner";
    dev.run(&format!("namespace issue kept {owner} --role writer")).ok();
    let running = Gateway::start(&dev);
    running.await_status("/readyz", "200");
    dev.run(&format!("namespace rotate {owner} --keep kept")).ok();

    let started = Gateway::with(&dev, "started.log", "");
    let cause = "this credential was not given it";
    eventually("the new one says why", || {
        let response = started.get("/readyz");
        assert!(response.starts_with("HTTP/1.1 503"), "{response}");
        response.contains(cause)
    });
    eventually("the old one says why", || running.get("/readyz").contains(cause));
    eventually("it logs why", || {
        fs::read_to_string(dev.path("started.log")).unwrap().contains(cause)
    });
}

#[test]
fn a_renewed_credential_is_taken_without_losing_a_connection_or_a_command() {
    let dev = Dev::start("--gateways 0");
    let owner = "--owner cluster/client/dev.owner";
    for (name, flags) in [
        ("first", "--role writer --expires-in 1d"),
        ("second", "--role writer --expires-in 90d"),
        ("revoked", "--role writer"),
        ("reader", "--role reader"),
    ] {
        dev.run(&format!("namespace issue {name} {owner} {flags}")).ok();
    }
    dev.run(&format!("namespace revoke revoked {owner}")).ok();
    let install = |name| _ = fs::copy(dev.path(name), dev.path("current")).unwrap();
    install("first");
    let config = ClientConfig::load(&dev.path("cluster/client/client.toml")).unwrap();
    let text = format!(
        "map_file = {:?}\ncredential_file = 'current'\ntimeout_ms = 30000",
        config.map_file
    );
    fs::write(dev.path("own.toml"), text).unwrap();
    let line = "--config own.toml gateway --listen 127.0.0.1:0 --metrics 127.0.0.1:0";
    let gateway = Gateway::run(&dev, "gateway.log", &mut command(dev.dir(), line));
    let expiry = || gateway.metric("credential_expiry_timestamp_seconds");
    let first_expiry = expiry();

    let mut peer = Peer::connect(gateway.address);
    thread::scope(|scope| {
        let renewal = scope.spawn(|| {
            for (file, cause) in [
                ("own.toml", "keeping the old credential"),
                ("revoked", "has been revoked"),
                ("reader", "another role"),
                ("first", "has not changed"),
            ] {
                install(file);
                gateway.reload(&dev, cause);
                assert_eq!(expiry(), first_expiry);
            }
            install("second");
            gateway.reload(&dev, "using the new credential");
            assert_eq!((expiry() - first_expiry) / 86_400, 89);
            // What the old credential began has ended once this is answered.
            assert!(Peer::connect(gateway.address).ask("INCRBY n 0").starts_with(':'));
            dev.run(&format!("namespace revoke first {owner}")).ok();
        });
        for count in 1.. {
            let was_renewed = renewal.is_finished();
            assert_eq!(peer.ask("INCR n"), format!(":{count}"));
            if was_renewed {
                break;
            }
        }
    });
}

#[test]
fn a_unix_socket_is_shared_with_the_group_that_is_named() {
    let dev = Dev::start("--gateways 0");
    // Root may give a file to any group, and others only to their own.
    let own = fs::metadata(dev.dir()).unwrap();
    let group = if own.uid() == 0 { 4242 } else { own.gid() };
    let mut command = dev.command(&format!("gateway --listen unix:socket --socket-group {group}"));
    let _gateway = Background::start(&mut command, &dev.path("gateway.log"));
    eventually("it listens", || UnixStream::connect(dev.path("socket")).is_ok());
    let socket = fs::metadata(dev.path("socket")).unwrap();
    assert_eq!((socket.gid(), socket.mode() & 0o777), (group, 0o660));
}

#[test]
fn dead_and_silent_replicas_are_logged_and_counted_until_they_answer() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    let mut peer = Peer::connect(gateway.address);
    let logs = |text: &str| {
        eventually(text, || fs::read_to_string(dev.path("gateway.log")).unwrap().contains(text));
    };
    let (frozen, dead) = (dev.node("node-0"), dev.node("node-1"));
    assert_eq!(peer.ask("SET key value"), "+OK");
    signal(frozen.pid, Signal::STOP);
    assert_eq!(peer.ask("SET key value"), "+OK");
    gateway.await_metric(r#"replica_silent{replica="node-0"} 1"#);
    logs(r#"connected, but silent replica="node-0""#);
    signal(frozen.pid, Signal::CONT);
    logs(r#"answers again replica="node-0""#);

    kill(dead.pid);
    gateway.await_metric(r#"replica_up{replica="node-1"} 0"#);
    logs(r#"can't be reached replica="node-1""#);
    let _restarted = dev.restart(&dead);
    gateway.await_metric(r#"replica_up{replica="node-1"} 1"#);
    gateway.await_metric(r#"replica_silent{replica="node-0"} 0"#);
    let log = fs::read_to_string(dev.path("gateway.log")).unwrap();
    assert!(!log.contains(r#"replica="node-2""#), "{log}");
}

#[test]
fn a_crowd_of_connections_leaves_descriptors_for_the_replicas() {
    let dev = Dev::start("");
    let gateway = Gateway::short_of_descriptors(&dev, "");
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask("SET key value"), "+OK");
    let mut crowd: Vec<Peer> = (0..500).map(|_| Peer::connect(gateway.address)).collect();
    assert_eq!(crowd[499].reply(), "-ERR max number of clients reached");

    let nodes = &dev.manifest().nodes[..2];
    nodes.iter().for_each(|node| kill(node.pid));
    let _restarted: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    eventually("it reaches the replicas again", || peer.ask("GET key") == "value");
}

#[test]
fn connections_that_have_not_logged_in_give_way() {
    let dev = Dev::start("");
    dev.write_private("password", "secret");
    let gateway = Gateway::short_of_descriptors(&dev, "--password-file password");
    let mut first = Peer::connect(gateway.address);
    assert_eq!([first.ask("AUTH secret"), first.ask("PING")], ["+OK", "+PONG"]);
    let mut strangers: Vec<Peer> = (0..500).map(|_| Peer::connect(gateway.address)).collect();
    assert_eq!(Peer::connect(gateway.address).ask("AUTH secret"), "+OK");
    assert_eq!([first.ask("PING"), strangers[0].reply()], ["+PONG", ""]);
    assert_eq!(strangers[320].ask("AUTH secret"), "+OK", "it waited until their time ran out");
}

#[test]
fn shutdown_finishes_the_commands_in_flight() {
    let dev = Dev::start("");
    let mut gateway = Gateway::start(&dev);
    let (mut peer, mut idle) = (Peer::connect(gateway.address), Peer::connect(gateway.address));
    assert_eq!(idle.ask("INCR n"), ":1");

    signal_two(&dev, Signal::STOP);
    // Both go in one packet, so the first reply shows that the gateway has taken the second.
    assert_eq!(peer.ask("PING\nINCR n"), "+PONG");
    signal(gateway.process.0.id(), Signal::TERM);
    assert_eq!(idle.reply(), "");
    signal_two(&dev, Signal::CONT);
    assert_eq!([peer.reply(), peer.reply()], [":2", ""]);
    assert!(gateway.process.0.wait().unwrap().success());
}

#[test]
fn a_gateway_that_cannot_start_says_why() {
    let dev = Dev::start("");
    let taken = dev.manifest().gateways[0].address;
    for (flags, cause) in [
        (format!("--listen {taken}"), "Address already in use"),
        ("--password-file absent".into(), "--password-file: No such file"),
        ("--socket-group 0".into(), "needs --listen unix:PATH"),
        ("--listen unix:socket --socket-group no-such".into(), "there is no such group"),
        ("--listen localhost:6380".into(), "a host name can't be listened on"),
        ("--metrics localhost:9381".into(), "a host name can't be listened on"),
        ("--tls-cert dev.log --tls-key dev.log".into(), "dev.log: expected certificates in PEM"),
    ] {
        let ran = dev.run(&format!("gateway {flags}"));
        assert!(ran.code != 0 && ran.stderr.contains(cause), "{ran:?}");
    }
}
