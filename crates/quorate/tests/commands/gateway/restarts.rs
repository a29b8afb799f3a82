//! A restart in place that can't succeed leaves the gateway serving.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use rustix::process::Signal;

use super::{Gateway, Peer};
use crate::harness::{Dev, QUORATE, eventually, signal};

const LINE: &str = "./program --config cluster/client/client.toml gateway \
    --listen 127.0.0.1:0 --metrics 127.0.0.1:0 --password-file";

/// Runs a shell's `line`, whose program is a link and whose password is in a file.
fn start(dev: &Dev, line: &str) -> Gateway {
    dev.write_private("password", "pw");
    _ = symlink(QUORATE, dev.path("program"));
    _ = fs::remove_file(dev.path("gateway.log"));
    Gateway::run(dev, "gateway.log", Command::new("bash").args(["-c", line]).current_dir(dev.dir()))
}

/// Sends SIGUSR2, and waits for `text` to be logged after that.
fn restart(dev: &Dev, gateway: &mut Gateway, text: &str) {
    let log = || fs::read_to_string(dev.path("gateway.log")).unwrap();
    let before = log().len();
    signal(gateway.process.0.id(), Signal::USR2);
    eventually(text, || {
        assert_eq!(gateway.process.0.try_wait().unwrap(), None, "{}", &log()[before..]);
        log()[before..].contains(text)
    });
}

fn logged_in(gateway: &Gateway) -> Peer {
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask("AUTH pw"), "+OK");
    peer
}

fn replace_program(dev: &Dev, script: &str) {
    _ = fs::remove_file(dev.path("program"));
    dev.write_private("program", &format!("#!/bin/bash\n{script}\n"));
    dev.set_mode("program", 0o700);
}

#[test]
fn a_gateway_whose_secret_was_piped_keeps_serving() {
    let dev = Dev::start("--gateways 0");
    for source in ["<(cat password)", "- < password", "/dev/stdin < password"] {
        let mut gateway = start(&dev, &format!("exec {LINE} {source}"));
        let mut peer = logged_in(&gateway);
        restart(&dev, &mut gateway, "the password comes through a pipe or standard input");
        assert_eq!(peer.ask("PING"), "+PONG");
    }
}

#[test]
fn a_gateway_restarts_only_once_its_files_and_its_program_are_mended() {
    let dev = Dev::start("--gateways 0");
    let mut gateway = start(&dev, &format!("exec {LINE} password"));
    let mut peer = logged_in(&gateway);
    for file in ["password", "cluster/client/client.toml", "program"] {
        fs::rename(dev.path(file), dev.path("aside")).unwrap();
        restart(&dev, &mut gateway, "not restarting");
        fs::rename(dev.path("aside"), dev.path(file)).unwrap();
    }
    dev.set_mode(".", 0o755);
    dev.set_mode("password", 0o644);
    restart(&dev, &mut gateway, "not restarting");
    dev.set_mode("password", 0o600);

    replace_program(&dev, "echo a stricter rule >&2; [[ $* = *--help ]]");
    restart(&dev, &mut gateway, "a stricter rule");
    replace_program(&dev, "touch asked; exec sleep 1000");
    signal(gateway.process.0.id(), Signal::USR2);
    eventually("the program hangs", || dev.path("asked").exists());
    assert_eq!(peer.ask("PING"), "+PONG");

    fs::remove_file(dev.path("program")).unwrap();
    symlink(QUORATE, dev.path("program")).unwrap();
    restart(&dev, &mut gateway, "gateway listening");
    logged_in(&gateway);
}

/// The script stands for a release that restarts with no check.
#[test]
fn a_restart_that_was_not_checked_keeps_a_password_that_others_can_read() {
    let dev = Dev::start("--gateways 0");
    let mut gateway = start(&dev, &format!("exec {LINE} password"));
    replace_program(&dev, &format!("[[ $* != *--check* ]] && exec '{QUORATE}' \"$@\""));
    dev.set_mode(".", 0o755);
    dev.set_mode("password", 0o644);
    restart(&dev, &mut gateway, "the next start or restart will refuse this file");
    logged_in(&gateway);
}
