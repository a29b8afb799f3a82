//! `status` finds a liar wherever its lies are in the namespace, and during a rotation.

use quorate_client::Options;
use quorate_client::keys::Owner;
use quorate_client::rotation::Rotator;

use crate::fixture::{Fixture, PATIENCE, expect_all, put_all};
use crate::status::run;

fn start(attack: &str) -> (Fixture, String) {
    let cluster = Fixture::start(1, |args| {
        (args.liars, args.attack) = (1, Some(attack.into()));
        // One reply to a listing then has 16 keys.
        args.dev.replica_tuning.push("page_records=4".into());
    });
    let liar = cluster.nodes().into_iter().find(|node| node.liar).unwrap().name;
    (cluster.once_liars_vote(), liar)
}

fn is_found(cluster: &mut Fixture, liar: &str, state: &str, problem: &str) {
    cluster.eventually("status finds the liar", |cluster| {
        let (_, report) = run(cluster, &["status"]);
        let mut nodes = report["nodes"].as_array().unwrap().iter();
        nodes.any(|node| {
            node["name"] == liar
                && node["state"] == state
                && node["problem"].to_string().contains(problem)
        })
    });
}

#[test]
fn a_stale_liar_is_found_behind_many_keys_that_were_written_once() {
    let (mut cluster, liar) = start("stale");
    let client = cluster.client();
    put_all(&client, 0..200, 0);
    // A liar that is slow can miss a round, and so hold no old record to serve.
    let mut round = 0;
    cluster.eventually("the liar has an old record", |cluster| {
        put_all(&client, 200..240, round);
        expect_all(&client, 200..240, Some(round));
        round += 1;
        round >= 3 && cluster.lies().contains_key("stale")
    });
    is_found(&mut cluster, &liar, "stale", "gives no cause");
}

#[test]
fn a_liar_is_found_before_a_rotation_has_carried_any_key() {
    let (mut cluster, liar) = start("absent");
    let client = cluster.client();
    put_all(&client, 0..20, 0);
    let owner = Owner::load(&cluster.manifest().client_config.with_file_name("dev.owner")).unwrap();
    let credential = quorate_client::ClientConfig::load(&cluster.manifest().client_config).unwrap();
    let kept = quorate_client::keys::Access::load(&credential.credential_file).unwrap();
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let mut rotator = Rotator::open(&owner, client.map(), options, None).unwrap();
    rotator.begin(&[kept.key.public()]).unwrap();
    is_found(&mut cluster, &liar, "stale", "gives no cause");
    let (code, report) = run(&cluster, &["status", "--strict"]);
    assert_eq!((code, &report["groups"][0]["margin"]), (1, &0.into()), "{report}");
}
