//! `quorate audit` and `quorate verify`, against a liar and against honest bad luck.

use std::fs;
use std::num::NonZeroU32;
use std::path::Path;
use std::process::{Command, Output};

use quorate_client::keys::Access;
use quorate_client::{Client, ClientConfig};
use serde_json::Value;

use crate::fixture::{Fixture, PATIENCE, PROGRAMS, name, put_all};
use crate::status::run;

fn quorate(config: &Path, args: &[&str]) -> Output {
    let mut command = Command::new(&PROGRAMS.quorate);
    command.current_dir(config.parent().unwrap()).arg("--config").arg(config);
    command.args(args).output().unwrap()
}

#[test]
fn a_replica_that_votes_without_storing_is_proved_a_liar_and_no_other_is() {
    let mut cluster = Fixture::start(1, |args| {
        (args.liars, args.attack) = (1, Some("hollow-votes".into()));
        // Repair would soon give the liar what it did not store.
        args.dev.replica_tuning = vec!["pull_interval_us=3600000000".into()];
    });
    let config = cluster.manifest().client_config;
    let settings = fs::read_to_string(&config).unwrap();
    fs::write(&config, format!("certificate_log = \"certificates.log\"\n{settings}")).unwrap();
    let liar = cluster.nodes().into_iter().find(|node| node.liar).unwrap().name;

    let (client, mut tallies) = (Client::open(&config).unwrap().with_timeout(PATIENCE), Vec::new());
    let mut keys = 0..0;
    cluster.eventually("a proof", |_| {
        keys = keys.end..keys.end + 100;
        put_all(&client, keys.clone(), 0);
        let audit = quorate(&config, &["audit", "--json"]);
        tallies = serde_json::from_slice::<Vec<Value>>(&audit.stdout).unwrap();
        audit.status.code() == Some(1)
    });
    let (guilty, innocent): (Vec<_>, Vec<_>) =
        tallies.iter().partition(|tally| tally["server"] == *liar);
    for tally in innocent {
        assert!(tally["kept"].as_u64() > Some(0), "{tally}");
        assert!(
            ["perjured", "invalid", "unanswered"].iter().all(|count| tally[count] == 0),
            "{tally}"
        );
    }

    let verdict = quorate(&config, &["verify", guilty[0]["proof"].as_str().unwrap()]);
    let said = String::from_utf8(verdict.stdout).unwrap();
    assert!(verdict.status.success() && said.contains(&format!("{liar} lied")), "{said}");
}

#[test]
fn dropped_keys_get_no_honest_server_blamed() {
    let mut cluster = Fixture::start(1, |args| {
        args.dev.replica_tuning.extend(["grace_seconds=1", "drop_dead_keys=true"].map(Into::into));
    });
    let config = ClientConfig::load(&cluster.manifest().client_config).unwrap();
    let (mut options, log) = (config.options(), cluster.dir.path().join("certificates.log"));
    (options.tuning.discard_grain, options.certificate_log) = (NonZeroU32::MIN, Some(log.clone()));
    let access = Access::load(&config.credential_file).unwrap();
    let client =
        Client::new(config.newest_map().unwrap(), &access, options).unwrap().with_timeout(PATIENCE);
    put_all(&client, 0..20, 0);
    (5..20).for_each(|key| drop(client.delete(name(key)).wait().unwrap()));

    cluster.eventually("every server has dropped the deleted keys", |cluster| {
        let (_, report) = run(cluster, &["status"]);
        let nodes = report["nodes"].as_array().unwrap();
        assert!(
            nodes.iter().all(|it| it["state"] != "stale" && it["misbehaving"] == false),
            "{report}"
        );
        let (code, tallies) = run(
            cluster,
            &[
                "audit",
                "--log",
                log.to_str().unwrap(),
                "--proofs",
                cluster.dir.path().to_str().unwrap(),
            ],
        );
        let total = |finding: &str| -> u64 {
            tallies.as_array().unwrap().iter().map(|it| it[finding].as_u64().unwrap()).sum()
        };
        assert_eq!((code, total("excused") + total("invalid")), (0, 0), "{tallies}");
        // Each of 15 keys had a put and a delete, with three votes or more.
        nodes.iter().all(|node| node["records"] == 5) && total("dropped") >= 90
    });
}
