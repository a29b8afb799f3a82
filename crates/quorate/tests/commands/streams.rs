//! `quorate changes` across a rotation, a restore, a salvage and its own end.

use std::fs::{self, File};
use std::io::Read;
use std::process::Stdio;

use rustix::process::Signal;

use crate::drops::{restore_all, with_disks};
use crate::harness::{Background, Dev, empty, eventually, kill, signal};
use crate::rotation::OWNER;
use crate::rotation::restores::copy;

#[test]
fn a_cursor_outlasts_a_rotation_but_not_a_restore() {
    let mut dev = Dev::start("--gateways 0");
    let changes = |dev: &Dev, cursor| dev.run(&format!("changes --until-now --cursor {cursor}"));
    dev.run("put key 1").ok();
    changes(&dev, "cursor").ok();
    dev.run("put key 2").ok();
    dev.run(&format!("namespace rotate {OWNER} --keep cluster/client/dev.credential")).ok();
    assert_eq!(changes(&dev, "cursor").json()["value"], "2");

    with_disks(&mut dev, |_, node| copy(node));
    restore_all(&mut dev);
    let refused = changes(&dev, "cursor");
    assert!(refused.code != 0 && refused.stderr.contains("restored"), "{}", refused.stderr);
    changes(&dev, "new-cursor").ok();
}

const FOLLOW: &str = "changes --until-now --cursor cursor";

/// Neither a server nor the operator's directory then knows the namespace, so no command begins an era in it.
#[test]
fn cursors_and_checkpoints_end_with_the_loss_of_every_disk() {
    let dev = Dev::start("--gateways 0");
    fs::remove_file(dev.path("cluster/operator/recoveries")).unwrap();
    let line = "{\"key\":\"doomed\",\"value\":\"1\"}\n";
    fs::write(dev.path("in"), format!("{line}oops")).unwrap();
    dev.run("import in").fails(2, "in:2");
    fs::write(dev.path("in"), line).unwrap();
    dev.run(FOLLOW).ok();
    fs::copy(dev.path("cursor"), dev.path("live")).unwrap();
    let mut live = Background::start(&mut dev.command("changes --cursor live"), &dev.path("log"));

    let nodes = dev.manifest().nodes;
    nodes.iter().for_each(|node| kill(node.pid));
    nodes.iter().for_each(|node| empty(&node.data_dir));
    let _running = Vec::from_iter(nodes.iter().map(|node| dev.restart(node)));
    let all_are = |state: &str| nodes.iter().all(|it| dev.status_of(&it.name)["state"] == state);
    eventually("all are lost", || all_are("lost"));
    eventually("the salvage begins", || dev.run("salvage --group 0 --accept-loss").code == 0);
    eventually("all vote", || all_are("voting"));

    dev.run(FOLLOW).fails(2, "restored or salvaged");
    eventually("the running stream ends", || live.0.try_wait().unwrap().is_some());
    assert!(fs::read_to_string(dev.path("log")).unwrap().contains("restored or salvaged"));
    dev.run("import in --keep-changes").fails(2, "restored or salvaged");
    fs::remove_file(dev.path("cursor")).unwrap();
    assert_eq!(dev.run(FOLLOW).ok(), "");
    dev.run("put kept 2").ok();
    assert_eq!(dev.run(FOLLOW).json()["key"], "kept");
}

#[test]
fn a_resumed_stream_cuts_off_a_torn_line_and_nothing_else() {
    let dev = Dev::start("--gateways 0");
    dev.run("put key 1").ok();
    let (old, new) = (r#"{"key":"old","value":"0"}"#, r#"{"key":"key","value":"1"}"#);
    let long = format!(r#"{{"key":"key","value":"{}"#, "x".repeat(200_000));
    for (left, kept) in [
        (format!("{old}\n{long}"), vec![old]),
        (format!("{old}\n\0\0\0"), vec![old]),
        (r#"{"k"#.into(), vec![]),
        (old.into(), vec![old]),
        ("a heading".into(), vec!["a heading"]),
    ] {
        fs::write(dev.path("out"), left).unwrap();
        let output = File::options().append(true).open(dev.path("out")).unwrap();
        assert!(dev.command(FOLLOW).stdout(output).status().unwrap().success());
        let text = fs::read_to_string(dev.path("out")).unwrap();
        let mut lines = Vec::from_iter(text.lines());
        lines.dedup();
        assert!(lines == [kept, vec![new]].concat(), "{:.200}", text);
        fs::remove_file(dev.path("cursor")).unwrap();
    }
}

#[test]
fn a_stream_that_is_stopped_ends_its_line() {
    let dev = Dev::start("--gateways 0");
    let client = quorate_client::Client::open(dev.manifest().client_config).unwrap();
    client.put("key", "x".repeat(1_000_000)).wait().unwrap();
    let mut command = dev.command("changes --cursor cursor");
    let mut stream = Background(command.stdout(Stdio::piped()).spawn().unwrap());
    let (mut pipe, mut rest) = (stream.0.stdout.take().unwrap(), Vec::new());
    // The line is longer than the pipe's buffer, so the signal comes in its middle.
    pipe.read_exact(&mut [0]).unwrap();
    signal(stream.0.id(), Signal::TERM);
    pipe.read_to_end(&mut rest).unwrap();
    assert!(rest.ends_with(b"\"}\n") && !stream.0.wait().unwrap().success());
}
