//! What SIGHUP takes from the gateway's files.

use std::fs;
use std::io::Write;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::Signal;

use super::{Gateway, Peer};
use crate::harness::{Background, Dev, command, eventually, signal};

#[test]
fn a_credential_is_taken_only_once_it_has_read() {
    let dev = Dev::start("--gateways 0");
    let owner = "--owner cluster/client/dev.owner";
    for name in ["revoked", "good"] {
        dev.run(&format!("namespace issue {name} {owner} --role writer")).ok();
    }
    dev.run(&format!("namespace revoke revoked {owner}")).ok();
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    let logged = |text| fs::read_to_string(dev.path("gateway.log")).unwrap().matches(text).count();

    let turns = [("revoked", "keeping the old credential"), ("good", "using the new credential")];
    for (turn, (name, verdict)) in turns.into_iter().enumerate() {
        fs::copy(dev.path(name), dev.path("gateway.credential")).unwrap();
        super::signal_two(&dev, Signal::STOP);
        signal(gateway.process.0.id(), Signal::HUP);
        eventually("it has tried both", || {
            logged("neither credential") + logged("using the new credential") > turn
        });
        super::signal_two(&dev, Signal::CONT);
        assert_eq!(logged("neither credential"), turn + 1);
        eventually(verdict, || logged(verdict) == 1);
        assert_eq!(peer.ask("INCR n"), format!(":{}", turn + 1));
    }
}

#[test]
fn a_reload_takes_each_file_that_it_can_use_and_keeps_the_rest() {
    let dev = Dev::start("--gateways 0");
    let write = |name: &str, text: &str| dev.write_private(name, text);
    let log = || fs::read_to_string(dev.path("gateway.log")).unwrap();
    write("password", "old");
    let gateway = super::patient_gateway(&dev, "gateway", "--password-file password");
    let [mut logged_in, mut waiting] = [(); 2].map(|()| Peer::connect(gateway.address));
    assert_eq!(logged_in.ask("AUTH old"), "+OK");
    assert!(waiting.ask("PING").starts_with("-NOAUTH"));

    let config = fs::read_to_string(dev.path("gateway.toml")).unwrap();
    write("password", "new");
    write("gateway.credential", "cut short");
    write("gateway.toml", &config.replace("3000000", "4000000"));
    gateway.reload(&dev, "keeping the old credential");
    assert!(log().contains("needs a restart"));
    eventually("it has the password", || log().contains("read the password again"));
    assert!(waiting.ask("AUTH old").starts_with("-WRONGPASS"));
    assert_eq!([waiting.ask("AUTH new"), logged_in.ask("SET k v")], ["+OK"; 2]);

    dev.run("namespace issue moved --owner cluster/client/dev.owner --role writer").ok();
    write("password", "");
    write("gateway.toml", &config.replace("gateway.credential", "moved"));
    gateway.reload(&dev, "using the new credential");
    eventually("it has refused the password", || log().contains("keeping the old password"));
    let mut peer = Peer::connect(gateway.address);
    assert_eq!([peer.ask("AUTH new"), peer.ask("GET k")], ["+OK", "v"]);
}

#[test]
fn a_reload_takes_a_map_that_no_server_can_hand_over() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    dev.manifest().nodes.iter().for_each(|node| crate::harness::kill(node.pid));
    let home = quorate::dev::operator_home(&dev.path("cluster"));
    let next = home.newest_map().unwrap().draft_next();
    let next = quorate_protocol::map::Map::sign(next, &home.read_key().unwrap()).unwrap();
    let config = quorate_client::ClientConfig::load(&dev.path("cluster/client/client.toml"));
    quorate_files::write_map(&config.unwrap().map_file, &next).unwrap();
    gateway.reload(&dev, "the credential has not changed");
    assert_eq!(gateway.metric("map_epoch"), 2);
}

#[test]
fn another_user_is_served_only_with_a_password() {
    use rustix::process::{Uid, geteuid};
    if !geteuid().is_root() {
        return eprintln!("skipped: only root can connect as another user");
    }
    let dev = Dev::start("--gateways 0");
    dev.write_private("password", "secret");
    let open = Gateway::start(&dev);
    let guarded = Gateway::with(&dev, "guarded.log", "--password-file password");
    let addresses = [open.address, guarded.address];
    let connect = move || {
        rustix::thread::set_thread_uid(Uid::from_raw(65534)).unwrap();
        addresses.map(Peer::connect)
    };
    let [mut refused, mut served] = std::thread::spawn(connect).join().unwrap();
    assert_eq!([served.ask("AUTH secret"), served.ask("SET k v")], ["+OK"; 2]);
    assert!(refused.ask("GET k").starts_with("-DENIED"));
    assert_eq!(Peer::connect(open.address).ask("GET k"), "v");
}

const REVOKE_OLD: &str = "namespace revoke old --owner cluster/client/dev.owner";

fn renew(dev: &Dev, gateway: &Gateway, name: &str) {
    dev.run(&format!("namespace issue {name} --owner cluster/client/dev.owner --role writer")).ok();
    fs::copy(dev.path(name), dev.path("gateway.credential")).unwrap();
    gateway.reload(dev, "using the new credential");
}

#[test]
fn an_exec_that_a_revocation_cut_short_is_resolved_with_the_new_credential() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    renew(&dev, &gateway, "old");
    let is_over = AtomicBool::new(false);
    let pay = |key: usize| {
        let mut peer = Peer::connect(gateway.address);
        while !is_over.load(Relaxed) {
            peer.send(&format!("MULTI\nMSET a{key} 1 b{key} 1\nEXEC"));
            let [_, _, reply] = [(); 3].map(|()| peer.reply());
            if reply.starts_with("-NOTAPPLIED") {
                return;
            }
            assert_eq!([reply, peer.reply()], ["*1", "+OK"]);
        }
    };
    std::thread::scope(|scope| {
        (0..64).for_each(|key| _ = scope.spawn(move || pay(key)));
        dev.run(REVOKE_OLD).ok();
        renew(&dev, &gateway, "new");
        is_over.store(true, Relaxed);
    });
}

#[test]
fn a_paused_scan_goes_on_with_the_new_credential() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    renew(&dev, &gateway, "old");
    let mut peer = Peer::connect(gateway.address);
    peer.send_words(&format!(
        "MSET{}",
        String::from_iter((0..8000).map(|key| format!(" {key} 1")))
    ));
    assert_eq!(peer.reply(), "+OK");
    let (mut cursor, mut keys) = ("0".to_owned(), 0);
    while keys == 0 || cursor != "0" {
        assert_eq!(peer.ask(&format!("SCAN {cursor}")), "*2");
        if keys == 0 {
            renew(&dev, &gateway, "new");
            dev.run(REVOKE_OLD).ok();
        }
        cursor = peer.reply();
        keys += (0..peer.reply()[1..].parse().unwrap())
            .map(|_: usize| peer.reply())
            .filter(|key| !key.is_empty())
            .count();
    }
    assert_eq!(keys, 8000);
}

/// The configuration is a pipe at first, which holds the gateway up after it has read its password.
#[test]
fn a_hangup_during_the_start_is_not_lost() {
    let dev = Dev::start("--gateways 0");
    let (slow, config) = (dev.path("cluster/client/slow"), dev.path("cluster/client/client.toml"));
    mkfifoat(CWD, &slow, Mode::RUSR | Mode::WUSR).unwrap();
    dev.write_private("password", "old");
    let line = "--config cluster/client/slow gateway --listen 127.0.0.1:0 --password-file password";
    let gateway = Background::start(&mut command(dev.dir(), line), &dev.path("gateway.log"));
    let mut pipe = fs::File::options().write(true).open(&slow).unwrap();

    fs::write(dev.path("password"), "new").unwrap();
    signal(gateway.0.id(), Signal::HUP);
    pipe.write_all(&fs::read(&config).unwrap()).unwrap();
    fs::rename(config, slow).unwrap();
    drop(pipe);
    let log = || fs::read_to_string(dev.path("gateway.log")).unwrap();
    eventually("it reloads", || log().contains("read the password again"));
    let address = super::logged_address(&dev, "gateway.log", "gateway listening");
    assert_eq!(Peer::connect(address.unwrap()).ask("AUTH new"), "+OK");
}

#[test]
fn a_file_that_blocks_its_reader_holds_up_nothing_else() {
    let dev = Dev::start("--gateways 0");
    dev.write_private("password", "old");
    let mut gateway = super::patient_gateway(&dev, "gateway", "--password-file password");
    let block = |name| {
        fs::remove_file(dev.path(name)).unwrap();
        mkfifoat(CWD, dev.path(name), Mode::RUSR | Mode::WUSR).unwrap();
    };
    block("password");
    gateway.reload(&dev, "the credential has not changed");
    assert_eq!(Peer::connect(gateway.address).ask("AUTH old"), "+OK");

    block("gateway.toml");
    fs::write(dev.path("password"), "new").unwrap();
    eventually("it has the password", || Peer::connect(gateway.address).ask("AUTH new") == "+OK");
    signal(gateway.process.0.id(), Signal::HUP);
    assert_eq!(Peer::connect(gateway.address).ask("AUTH new"), "+OK");
    // The read of the pipe still waits, and must not keep a later file from being read.
    dev.write_private("later", "later");
    fs::rename(dev.path("later"), dev.path("password")).unwrap();
    signal(gateway.process.0.id(), Signal::HUP);
    eventually("it has the file", || Peer::connect(gateway.address).ask("AUTH later") == "+OK");
    signal(gateway.process.0.id(), Signal::TERM);
    eventually("it has stopped", || gateway.process.0.try_wait().unwrap().is_some());
}

#[test]
fn hangups_throughout_a_restart_in_place_do_not_end_the_gateway() {
    let dev = Dev::start("--gateways 0");
    let mut gateway = super::patient_gateway(&dev, "gateway", "");
    let log = || fs::read_to_string(dev.path("gateway.log")).unwrap();
    let (pid, process) = (gateway.process.0.id(), &mut gateway.process.0);
    for runs in 2..5 {
        signal(pid, Signal::USR2);
        while log().matches("gateway listening").count() < runs {
            assert_eq!(process.try_wait().unwrap(), None);
            signal(pid, Signal::HUP);
            std::thread::sleep(std::time::Duration::from_micros(200));
        }
    }
    // The last run takes both signals as the first did.
    dev.run("namespace issue moved --owner cluster/client/dev.owner --role writer").ok();
    fs::rename(dev.path("moved"), dev.path("gateway.credential")).unwrap();
    gateway.reload(&dev, "using the new credential");
    assert_eq!(Peer::connect(gateway.address).ask("SET k v"), "+OK");
}

/// An earlier release would never unblock them.
#[test]
fn a_restart_in_place_hands_its_program_no_blocked_signal() {
    let dev = Dev::start("--gateways 0");
    let program = dev.path("program");
    std::os::unix::fs::symlink(crate::harness::QUORATE, &program).unwrap();
    let line =
        "--config cluster/client/client.toml gateway --listen 127.0.0.1:0 --metrics 127.0.0.1:0";
    let mut command = std::process::Command::new(&program);
    let gateway =
        Gateway::run(&dev, "gateway.log", command.args(line.split(' ')).current_dir(dev.dir()));
    fs::remove_file(&program).unwrap();
    dev.write_private("program", "#!/bin/bash\nexec grep ^SigBlk /proc/self/status\n");
    dev.set_mode("program", 0o700);
    signal(gateway.process.0.id(), Signal::USR2);
    let log = || fs::read_to_string(dev.path("gateway.log")).unwrap();
    eventually("the program has run", || log().contains("SigBlk"));
    assert!(log().contains("SigBlk:\t0000000000000000"), "{}", log());
}
