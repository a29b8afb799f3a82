//! Services outlive their logs and their terminals.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};

use quorate::dev::Manifest;
use rustix::process::Signal;

use crate::harness::{Background, Dev, QUORATE, eventually, kill, run, signal};

fn spawn(command: &[String], log: impl Into<Stdio>) -> Background {
    Background(Command::new(&command[0]).args(&command[1..]).stderr(log).spawn().unwrap())
}

fn gateway_saves(address: SocketAddr) -> bool {
    let mut reply = [0; 3];
    let exchange = TcpStream::connect(address).and_then(|mut stream| {
        stream.set_read_timeout(Some(std::time::Duration::from_secs(5)))?;
        stream.write_all(b"SET k v\r\n")?;
        stream.read_exact(&mut reply)
    });
    exchange.is_ok() && reply == *b"+OK"
}

/// Restarts the gateway, and a replica that every write needs, with the logs that `log` opens.
/// Both must serve, survive SIGHUP and stop cleanly.
fn services_outlive(mut log: impl FnMut() -> Stdio) {
    let dev = Dev::start("");
    let (node, gateway) = (dev.node("node-1"), dev.manifest().gateways.remove(0));
    [dev.node("node-0").pid, node.pid, gateway.pid].into_iter().for_each(kill);
    let mut services = [spawn(&node.command, log()), spawn(&gateway.command, log())];
    for _ in 0..2 {
        eventually("a write is saved", || {
            services.iter_mut().for_each(|s| assert_eq!(s.0.try_wait().unwrap(), None));
            gateway_saves(gateway.address)
        });
        services.iter().for_each(|service| signal(service.0.id(), Signal::HUP));
    }
    for Background(service) in &mut services {
        signal(service.id(), Signal::TERM);
        assert!(service.wait().unwrap().success());
    }
}

#[test]
fn a_hangup_ends_no_service() {
    services_outlive(Stdio::null);
}

#[test]
fn a_log_on_a_full_disk_ends_no_service() {
    services_outlive(|| File::options().write(true).open("/dev/full").unwrap().into());
}

#[test]
fn a_log_on_a_closed_pipe_ends_no_service() {
    services_outlive(|| io::pipe().unwrap().1.into());
}

#[test]
fn a_log_that_nobody_reads_stalls_no_service() {
    let mut readers = Vec::new();
    services_outlive(|| {
        let (reader, mut writer) = io::pipe().unwrap();
        readers.push(reader);
        rustix::io::ioctl_fionbio(&writer, true).unwrap();
        while writer.write(&[b'\n'; 4096]).is_ok() {}
        rustix::io::ioctl_fionbio(&writer, false).unwrap();
        writer.into()
    });
}

#[test]
fn a_service_that_cannot_start_still_says_why() {
    let scratch = tempfile::tempdir().unwrap();
    run(scratch.path(), "serve --config missing.toml").fails(2, "missing.toml");
}

#[test]
fn a_cluster_under_nohup_survives_a_hangup() {
    let scratch = tempfile::tempdir().unwrap();
    let (dir, log) = (scratch.path().join("c"), scratch.path().join("log"));
    let mut nohup = Command::new("nohup");
    nohup.args([QUORATE, "dev", "--faults", "1", "--base-port", "0", "--dir"]).arg(&dir);
    let dev = Background::start(&mut nohup, &log);
    eventually("it serves", || Manifest::load(&dir).is_ok());
    signal(dev.0.id(), Signal::HUP);
    // Only a supervisor that is still running reports a death.
    let manifest = Manifest::load(&dir).unwrap();
    kill(manifest.nodes[0].pid);
    eventually("it reports", || fs::read_to_string(&log).unwrap().contains("node-0 ended"));
    assert!(gateway_saves(manifest.gateways[0].address));
    drop(dev);
    quorate::dev::remove_runtime_dirs(&dir).unwrap();
}
