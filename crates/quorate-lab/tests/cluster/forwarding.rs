//! Gateways that hand operations to each other, while some of them are killed and frozen.

use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use quorate_lab::cluster::Rig;
use serde_json::Value;

use crate::fixture::{Fixture, PROGRAMS};

/// The sum of a field over what a gateway logged as it gave up its peers.
fn logged(cluster: &Fixture, gateway: usize, field: &str) -> u64 {
    let log = cluster.dir.path().join(Rig::gateway_name(gateway)).with_extension("log");
    let text = fs::read_to_string(log).unwrap();
    text.split_whitespace().filter_map(|word| word.strip_prefix(field)?.parse::<u64>().ok()).sum()
}

#[test]
fn callers_of_healthy_gateways_get_no_error_while_the_others_are_killed_and_frozen() {
    let mut cluster = Fixture::start(1, |args| {
        (args.dev.groups, args.dev.gateways) = (Some(2), Some(6));
        (args.liars, args.attack) = (1, Some("mixed".into()));
    });
    let healthy = cluster.manifest().gateways[..2]
        .iter()
        .map(|one| one.address.to_string())
        .collect::<Vec<_>>();
    let (report, go) = (cluster.dir.path().join("report.json"), cluster.dir.path().join("go"));
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/churn.toml");
    fs::write(&go, "").unwrap();
    let mut bench = Command::new(&PROGRAMS.lab)
        .args(["bench", "--workload", workload, "--gateway", &healthy.join(",")])
        .args(["--processes", "2", "--concurrency", "64", "--warmup", "0", "--duration", "100"])
        .args(["--while".as_ref(), go.as_os_str(), "--json".as_ref(), report.as_os_str()])
        .spawn()
        .unwrap();

    let victims: Vec<String> = (2..6).map(Rig::gateway_name).collect();
    let mut round = 0;
    cluster.eventually("writes were taken over in their midst", |cluster| {
        thread::sleep(Duration::from_millis(400));
        if round % 2 == 0 {
            cluster.kill(&victims).unwrap();
            victims.iter().for_each(|name| cluster.revive(name).unwrap());
        } else {
            // They wake after they have been given up, and go on with what they had.
            victims.iter().for_each(|name| cluster.set_paused(name, true).unwrap());
            thread::sleep(Duration::from_millis(400));
            victims.iter().for_each(|name| cluster.set_paused(name, false).unwrap());
        }
        round += 1;
        round >= 8 && logged(cluster, 0, "drafts=") + logged(cluster, 1, "drafts=") >= 10
    });
    fs::remove_file(go).unwrap();

    assert!(bench.wait().unwrap().success(), "the history has a wrong answer");
    let counts = &serde_json::from_slice::<Value>(&fs::read(report).unwrap()).unwrap()["counts"];
    assert_eq!(counts["errors"], 0, "{counts}");
    assert!(counts["swaps_that_wrote"].as_u64() > Some(0), "{counts}");
}
