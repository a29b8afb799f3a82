//! Servers that first start some time after they were formatted.

use std::fs;

use quorate::operator::{Home, Ledger};

use crate::harness::{Dev, empty, eventually, finish};

/// Gives every server a newly formatted store.
fn format_anew(dev: &Dev) {
    for node in dev.manifest().nodes {
        [&node.data_dir, &node.runtime_dir].into_iter().for_each(|dir| empty(dir));
        finish(dev.command("format --config").arg(node.command.last().unwrap()), b"").ok();
    }
}

fn starts_by_itself(dev: &Dev) {
    let nodes = dev.manifest().nodes;
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    eventually("all vote", || {
        let ran = dev.run("cluster status --strict --json");
        assert!(ran.json()["nodes"].as_array().unwrap().iter().all(|it| it["state"] != "lost"));
        ran.code == 0
    });
}

#[test]
fn a_cluster_whose_map_was_corrected_three_times_starts_by_itself() {
    let mut dev = Dev::start("--gateways 0");
    dev.stop();
    format_anew(&dev);
    let home = Home::new(dev.path("cluster/operator"));
    let (mut ledger, key) = (Ledger::open(&home).unwrap(), home.read_key().unwrap());
    for _ in 0..3 {
        let mut body = ledger.newest().draft_next();
        body.nodes.values_mut().for_each(|node| node.provider.push('2'));
        ledger.sign(body, &key).unwrap();
    }
    starts_by_itself(&dev);

    // They may have had keys by now, so their empty stores must not pass for whole ones.
    format_anew(&dev);
    let nodes = dev.manifest().nodes;
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    eventually("all are lost", || {
        let states =
            Vec::from_iter(nodes.iter().map(|it| dev.status_of(&it.name)["state"].clone()));
        assert!(states.iter().all(|state| state != "voting"), "{states:?}");
        states.iter().all(|state| state == "lost")
    });
}

#[test]
fn a_cluster_that_was_created_again_before_its_first_start_needs_no_new_format() {
    let mut dev = Dev::start("--gateways 0");
    dev.stop();
    format_anew(&dev);
    fs::remove_dir_all(dev.path("cluster/operator/maps")).unwrap();
    fs::remove_file(dev.path("cluster/operator/cluster.map")).unwrap();
    dev.run("cluster create").ok();
    starts_by_itself(&dev);
}
