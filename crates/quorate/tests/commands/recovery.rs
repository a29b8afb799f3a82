//! Status under faults, and the operator's overrides.

use std::time::Duration;

use quorate::operator::Home;
use quorate_client::admin::Admin;

use crate::harness::{Background, Dev, empty, eventually, kill};

#[test]
fn status_follows_failures() {
    let dev = Dev::start("--gateways 0");
    let summary = || {
        let report = dev.run("status --json").json();
        format!("{} {}", report["health"].as_str().unwrap(), report["groups"][0]["margin"])
    };
    assert_eq!(summary(), "healthy 1");
    kill(dev.node("node-0").pid);
    assert_eq!(summary(), "degraded 0");
    assert!(dev.run("status").ok().contains("unreachable"));
    dev.run("cluster status --strict").exits(1);
    kill(dev.node("node-1").pid);
    assert_eq!(summary(), "unavailable -1");
    dev.run("status").exits(3);
    dev.run("put k v").fails(3, "not applied");

    let _back = dev.restart(&dev.node("node-0"));
    eventually("it votes again", || summary() == "degraded 0");
    dev.run("put k v").ok();
}

#[test]
fn vouching_ends_a_rebooted_replicas_wait() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    dev.run("vouch node-1 --only-copy").fails(2, "not waiting");
    dev.run("vouch nobody --only-copy").fails(2, "no server called");
    let rebooted = dev.node("node-1");
    kill(dev.node("node-0").pid);
    kill(rebooted.pid);
    empty(&rebooted.runtime_dir);
    let _back = dev.restart(&rebooted);
    eventually("it waits", || {
        dev.status_of("node-1")["waits_for"] == "needs 1 more voting peer among node-0"
    });
    assert!(dev.run("status").exits(3).contains("`quorate vouch node-1`"));

    dev.run("vouch node-1").fails(2, "no other copy of the server");
    let ticket: u64 = dev.status_of("node-1")["ticket"].as_str().unwrap().parse().unwrap();
    dev.run(&format!("vouch node-1 --only-copy --ticket {} --out stale", ticket ^ 1)).ok();
    dev.run("cluster deliver stale").fails(2, "refused");
    dev.run(&format!("vouch node-1 --only-copy --ticket {ticket} --out fresh")).ok();
    dev.run("cluster deliver fresh").ok();
    eventually("it votes", || dev.status_of("node-1")["state"] == "voting");
    assert_eq!(dev.run("get k").ok(), "v");
    dev.run("cluster deliver fresh").fails(2, "refused");
}

#[test]
fn declaring_ends_a_lost_replicas_wait() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    let wiped = dev.node("node-1");
    kill(dev.node("node-0").pid);
    kill(wiped.pid);
    empty(&wiped.data_dir);
    let _back = dev.restart(&wiped);
    eventually("it waits", || dev.status_of("node-1")["state"] == "lost");

    dev.run("vouch node-1 --only-copy").fails(2, "refused");
    dev.run("declare node-1 --faulty node-0,node-2").fails(2, "but f is 1");
    dev.run("declare node-1 --faulty node-1").fails(2, "can't be among");
    dev.run("declare node-1 --faulty node-0").ok();
    eventually("it votes", || dev.status_of("node-1")["state"] == "voting");
    assert_eq!(dev.run("get k").ok(), "v");
}

#[test]
fn a_declaration_and_its_end_take_effect_or_fail_whatever_the_clock_showed_before() {
    let dev = Dev::start("--gateways 0");
    let (silent, wiped) = (dev.node("node-0"), dev.node("node-1"));
    let in_emergency = || {
        let home = Home::new(dev.path("cluster/operator"));
        let map = quorate_files::read_map(&dev.path("cluster/operator/cluster.map")).unwrap();
        let mut admin = Admin::as_operator(map, &home.read_key().unwrap()).unwrap();
        let statuses = admin.statuses(Duration::from_secs(30));
        statuses.values().flatten().filter(|it| it.standing.is_overridden).count()
    };
    dev.run_an_hour_ahead("undeclare --group 0").ok();
    kill(silent.pid);
    kill(wiped.pid);
    empty(&wiped.data_dir);
    let _back = dev.restart(&wiped);
    let mut ticket = None;
    eventually("it waits", || {
        ticket = dev.status_of("node-1")["ticket"].as_str().map(String::from);
        ticket.is_some()
    });
    let ticket = ticket.unwrap();
    dev.run(&format!("declare node-1 --faulty node-0 --ticket {ticket} --out early")).ok();
    dev.run("cluster deliver early").fails(2, "a later order");
    dev.run("declare node-1 --faulty node-0").ok();
    eventually("it votes", || dev.status_of("node-1")["state"] == "voting");
    let _returned = dev.restart(&silent);
    eventually("all know of the declaration", || in_emergency() == 4);

    dev.run("undeclare --group 0 --out end").ok();
    dev.run("cluster deliver end").fails(2, "a later order");
    dev.run("undeclare --group 0").ok();
    eventually("it has ended", || in_emergency() == 0);
}

#[test]
fn a_new_server_refuses_to_be_vouched_for() {
    let dev = Dev::start("--gateways 0");
    [dev.node("node-0").pid, dev.node("node-1").pid].into_iter().for_each(kill);
    let mut replace = dev.command("dev replace node-0 --dir cluster");
    let _replace = Background::start(&mut replace, &dev.path("replace.log"));
    eventually("the newcomer waits", || {
        let report = dev.run("status --json").json();
        let mut nodes = report["nodes"].as_array().unwrap().iter();
        nodes.any(|node| node["name"] == "node-4" && node["ticket"].is_string())
    });
    dev.run("vouch node-4 --only-copy").fails(2, "refused");
}

/// No member has yet noted that the put is final, so only their accepts show it.
#[test]
fn a_reader_needs_no_writer_after_a_power_cut_that_closely_follows_a_put() {
    let mut dev = Dev::start("--gateways 0");
    dev.run("namespace issue reader --owner cluster/client/dev.owner --role reader").ok();
    let config = "map_file = 'cluster/operator/cluster.map'\ncredential_file = 'reader'";
    std::fs::write(dev.path("reader.toml"), config).unwrap();
    // A busy machine may miss the moment.
    for _ in 0..20 {
        let nodes = dev.manifest().nodes;
        kill(nodes[0].pid);
        dev.run("put k saved").ok();
        nodes[1..].iter().for_each(|node| kill(node.pid));
        dev.stop();
        nodes.iter().for_each(|node| empty(&node.runtime_dir));
        dev.resume("");
        assert_eq!(dev.run("--config reader.toml get k").ok(), "saved");
    }
}
