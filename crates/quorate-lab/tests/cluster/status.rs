//! `status` and `can-stop` judge replicas by what they do.

use std::process::Command;

use serde_json::Value;

use crate::fixture::{Fixture, PROGRAMS, put_all};

pub fn run(cluster: &Fixture, words: &[&str]) -> (i32, Value) {
    let mut command = Command::new(&PROGRAMS.quorate);
    command.arg("--json").arg("--config").arg(cluster.manifest().client_config);
    let output = command.args(words).output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    let json = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{errors}"));
    (output.status.code().unwrap(), json)
}

/// Status must single out a liar that reports itself healthy, and nobody else may then be stopped.
fn names_the_liar(attack: &str, state: &str, is_proven: bool) -> Fixture {
    let cluster = Fixture::with_liars(1, 1, attack);
    let liar = cluster.nodes().into_iter().find(|node| node.liar).unwrap().name;
    let client = cluster.client();
    let mut cluster = cluster;
    for round in 0..2 {
        put_all(&client, 0..20, round);
        cluster.eventually("every member has the keys", |cluster| {
            let liar = cluster.status(&liar).map(|status| status.standing.is_voting());
            liar == Some(true) && run(cluster, &["status"]).1["keys_checked"] == 20
        });
    }
    let (code, report) = run(&cluster, &["status", "--strict"]);
    assert_eq!((code, &report["groups"][0]["margin"]), (1, &0.into()), "{report}");
    for node in report["nodes"].as_array().unwrap() {
        let expected = if node["name"] == *liar { (state, is_proven) } else { ("voting", false) };
        assert!(node["state"] == expected.0 && node["misbehaving"] == expected.1, "{node}");
    }
    let (code, verdict) = run(&cluster, &["can-stop", &cluster.honest_nodes()[0].name]);
    assert!(code == 1 && verdict["obstacles"][0].as_str().unwrap().contains(&liar), "{verdict}");
    assert_eq!(run(&cluster, &["can-stop", &liar]).0, 0);
    cluster
}

#[test]
fn a_silent_liar_and_a_dead_server_make_a_group_unavailable() {
    let mut cluster = names_the_liar("silent", "failing", false);
    let honest = cluster.honest_nodes().remove(0).name;
    cluster.kill(&[honest]).unwrap();
    assert_eq!(run(&cluster, &["status"]).0, 3);
}

#[test]
fn a_forger_is_misbehaving() {
    for attack in ["forged-values", "self-signed", "withheld-values"] {
        names_the_liar(attack, "failing", true);
    }
}

#[test]
fn a_liar_that_hides_writes_is_stale() {
    names_the_liar("absent", "stale", false);
}

#[test]
fn a_liar_that_serves_old_records_is_stale() {
    names_the_liar("stale", "stale", false);
}

#[test]
fn writes_in_flight_get_no_honest_server_blamed() {
    let cluster = Fixture::honest(1);
    let client = cluster.client();
    std::thread::scope(|scope| {
        let writer =
            scope.spawn(|| (0..200).for_each(|round| drop(put_all(&client, 0..20, round))));
        while !writer.is_finished() {
            let (_, report) = run(&cluster, &["status"]);
            let nodes = report["nodes"].as_array().unwrap();
            assert!(nodes.iter().all(|node| node["problem"].is_null()), "{report}");
        }
    });
}

#[test]
fn a_deadline_names_the_silent_liar_and_the_dead_server_and_no_other() {
    let mut cluster = Fixture::with_liars(1, 1, "silent");
    let liar = cluster.nodes().into_iter().find(|node| node.liar).unwrap().name;
    let dead = cluster.honest_nodes().remove(0).name;
    let client = cluster.client();
    client.put("k", "v").wait().unwrap();
    cluster.kill(&[&dead]).unwrap();
    let client = client.with_timeout(std::time::Duration::from_secs(3));
    let (get, put, swap) = (client.get("k"), client.put("p", "w"), client.create("c", "w"));
    for error in [get.wait().unwrap_err(), put.wait().unwrap_err(), swap.wait().unwrap_err()] {
        let text = error.to_string();
        assert!(text.ends_with(&format!("(no answer from {liar}, {dead})")), "{text}");
    }
}
