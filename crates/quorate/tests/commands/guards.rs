//! Input that a slip or a failed script gives, and defaults that would expose a secret.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Background, Dev, QUORATE, eventually, finish, run, signal};

const ISSUE: &str = "namespace issue new --owner cluster/client/dev.owner --role reader";

#[test]
fn the_empty_output_of_a_failed_producer_replaces_no_value() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k live").ok();
    fs::write(dev.path("empty"), "").unwrap();
    for line in ["put k --file -", "put k --file empty", "cas k --file - --expect live"] {
        dev.run(line).fails(2, "--allow-empty");
        assert_eq!(dev.run("get k").ok(), "live");
    }
    dev.run("put k --file - --allow-empty").ok();
    dev.run("cas k full --expect-file empty").ok();
    finish(dev.command("put k").arg(""), b"").ok();
    assert_eq!(dev.run("get k --raw").stdout, b"");
}

#[test]
fn an_unset_variable_names_neither_every_key_nor_the_empty_one() {
    let dev = Dev::start("--gateways 0");
    dev.run("put quorate-escaped: v").ok();
    finish(dev.command("list --prefix").arg(""), b"").fails(2, "leave the option out");
    for (verb, rest) in
        [("del", None), ("put", Some("new")), ("expire", Some("1ms")), ("get", None)]
    {
        finish(dev.command(verb).arg("").args(rest), b"").fails(2, "quorate-escaped:");
    }
    assert_eq!(dev.run("get quorate-escaped:").ok(), "v");
}

#[test]
fn a_time_that_reads_in_two_ways_is_refused() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k live").ok();
    for line in ["put k new --ttl", "expire k", &format!("{ISSUE} --expires-in")] {
        dev.run(&format!("{line} 30M")).fails(2, "`min` or `months`");
        dev.run(&format!("{line} 1h30M")).fails(2, "`min` or `months`");
        dev.run(&format!("{line} 0")).fails(2, "does not mean never");
        dev.run(&format!("{line} 0s")).fails(2, "does not mean never");
    }
    dev.run("cluster apply --timeout 30M").fails(2, "`min` or `months`");
    assert_eq!([dev.run("get k").ok(), dev.run("ttl k").ok()], ["live", "never"]);
    dev.run(&format!("{ISSUE} --expires-in 3months")).ok();
}

#[test]
fn each_usage_line_has_the_key_before_the_other_operands() {
    for command in ["get", "put", "del", "cas", "settle", "ttl", "expire"] {
        let help = run(".".as_ref(), &format!("{command} --help")).ok();
        let usage = help.lines().find(|line| line.starts_with("Usage:")).unwrap();
        assert_eq!(usage.find('<'), usage.find("<KEY>"), "{usage}");
    }
}

#[test]
fn a_secret_that_every_user_can_read_is_used_only_on_request() {
    let dev = Dev::start("--gateways 0");
    dev.run("backup-key age").ok();
    dev.run("backup b --recipient age.pub").ok();
    for (file, line) in [
        ("cluster/client/dev.credential", "put k v"),
        ("cluster/client/dev.owner", "namespace credentials --owner cluster/client/dev.owner"),
        ("cluster/operator/operator.key", "cluster apply"),
        ("age", "check-backup b --identity age"),
    ] {
        let set_mode = |mode| fs::set_permissions(dev.path(file), Permissions::from_mode(mode));
        set_mode(0o644).unwrap();
        dev.run(line).fails(2, "QUORATE_ALLOW_EXPOSED_SECRETS=1");
        finish(dev.command(line).env("QUORATE_ALLOW_EXPOSED_SECRETS", "1"), b"").ok();
        set_mode(0o640).unwrap();
        dev.run(line).ok();
    }
}

/// Whether a gateway that has no limit on core files dumps its memory when it aborts.
fn dumps_core(dev: &Dev, allowed: &str) -> bool {
    let script = r#"ulimit -c "$(ulimit -Hc)"; exec "$0" gateway --listen unix:socket"#;
    let mut shell = Command::new("sh");
    shell.args(["-c", script, QUORATE]).current_dir(dev.dir());
    shell.env("QUORATE_CONFIG", "cluster/client/client.toml");
    _ = fs::remove_file(dev.path("socket"));
    let mut gateway =
        Background::start(shell.env("QUORATE_ALLOW_CORE_DUMPS", allowed), &dev.path("log"));
    eventually("it listens", || dev.path("socket").exists());
    signal(gateway.0.id(), Signal::ABORT);
    gateway.0.wait().unwrap().core_dumped()
}

#[test]
fn a_process_that_holds_keys_dumps_no_core_unless_it_is_asked_to() {
    let dev = Dev::start("--gateways 0");
    assert!(!dumps_core(&dev, "0"));
    // A machine may forbid all dumps.
    let mut other = Command::new("sh");
    other.args(["-c", r#"ulimit -c "$(ulimit -Hc)"; kill -ABRT $$"#]).current_dir(dev.dir());
    assert_eq!(dumps_core(&dev, "1"), other.status().unwrap().core_dumped());
}

#[test]
fn a_change_that_gives_one_provider_more_than_f_members_is_applied_only_on_request() {
    let dev = Dev::start("--gateways 0");
    let path = dev.path("cluster/operator/servers.toml");
    let mut list = quorate::operator::ServerList::load(&path).unwrap();
    list.servers[0].provider = list.servers[1].provider.clone();
    list.save(&path).unwrap();
    dev.run("cluster apply").fails(2, "--trust-providers");
    assert_eq!(dev.run("cluster show --json").json()["epoch"], 1);
    dev.run("cluster apply --trust-providers").ok();
}
