//! The files that say who may use a gateway, when every user of the machine can use them.

use super::Gateway;
use crate::harness::{Background, Dev, QUORATE, eventually, run, signal};

const HASH: &str = "30c952fab122c3f9759f02a6d95c3758b246b4fee239957b2d4fee46e26170c4";

#[test]
fn a_file_is_refused_if_anyone_can_change_it_or_read_a_secret_in_it() {
    let dev = Dev::start("--gateways 0");
    dev.write_private("password", "pw");
    dev.write_private("plain", "user root on >pw ~* +@all");
    dev.write_private("hashed", &format!("user root on #{HASH} ~* +@all"));
    super::tls::issue(&dev, "name", "+0");
    let refuses = |flags: &str| {
        // A gateway that has taken its files fails at this address.
        let ran = dev.run(&format!("gateway --listen unix:absent/socket {flags}"));
        assert_ne!(ran.stderr.contains("every user"), ran.stderr.contains("can't listen"));
        ran.stderr.contains("every user")
    };
    for (flags, file, is_secret) in [
        ("--password-file password", "password", true),
        ("--users-file plain", "plain", true),
        ("--users-file hashed", "hashed", false),
        ("--tls-cert cert --tls-key key", "key", true),
        ("", "cluster/client/client.toml", false),
    ] {
        for (directory, mode, is_refused) in [
            (0o700, 0o602, true),
            (0o700, 0o644, false),
            (0o755, 0o644, is_secret),
            (0o755, 0o660, false),
        ] {
            dev.set_mode(".", directory);
            dev.set_mode(file, mode);
            assert_eq!(refuses(flags), is_refused, "{file} has mode {mode:o} in {directory:o}");
        }
    }
}

#[test]
fn a_reload_takes_no_users_from_a_file_that_anyone_can_change() {
    let dev = Dev::start("--gateways 0");
    dev.write_private("users", "user root on >pw ~* +@all");
    let gateway = Gateway::with(&dev, "gateway.log", "--users-file users");
    dev.write_private("users", "user intruder on >pw ~* +@all");
    dev.set_mode("users", 0o666);
    gateway.reload(&dev, "keeping the old users");
    assert!(super::Peer::connect(gateway.address).ask("AUTH intruder pw").starts_with("-WRONG"));
}

#[test]
fn a_local_cluster_starts_whatever_the_umask() {
    let dir = tempfile::tempdir().unwrap();
    let line = "umask 0 && exec \"$0\" dev --dir cluster --faults 1 --base-port 0";
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", line, QUORATE]).current_dir(&dir);
    let Background(dev) = &mut Background::start(&mut shell, &dir.path().join("log"));
    let has_ended = |dev: &mut std::process::Child| dev.try_wait().unwrap().is_some();
    eventually("it is ready", || dir.path().join("cluster/dev.json").exists() || has_ended(dev));
    assert!(!has_ended(dev));
    signal(dev.id(), rustix::process::Signal::TERM);
    dev.wait().unwrap();
    run(dir.path(), "dev clean --dir cluster").ok();
}
