//! `quorate audit` and `quorate verify`, against a liar and against honest bad luck.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use quorate_client::Client;
use serde_json::Value;

use crate::fixture::{Fixture, PATIENCE, PROGRAMS, put_all};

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
