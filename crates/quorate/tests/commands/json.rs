//! `--json` holds for the commands that scripts run.

use serde_json::json;

use crate::harness::Dev;

#[test]
fn the_operators_and_owners_commands_print_json() {
    let dev = Dev::start("--gateways 0");
    let run = |line: &str| dev.run(&format!("--json {line}")).json();
    let owner = "--owner cluster/client/dev.owner";

    assert_eq!(run("keygen k")["key"], dev.run("keygen k --show").ok().trim());
    let namespace = run("namespace create new.owner")["namespace"].as_str().unwrap().to_owned();
    let told = run(&format!("namespace quota {namespace} 1GiB"));
    assert_eq!((&told["namespace"], &told["servers"]), (&json!(namespace), &json!(4)));
    let key = run(&format!("namespace issue new.credential {owner} --role reader"))["key"].clone();

    dev.run("backup-key backup.key").ok();
    let backup = run("backup b --recipient backup.key.pub");
    let signer = backup["signer"].as_str().unwrap();
    dev.run(&format!("check-backup b --identity backup.key --signer {signer}")).ok();

    let rotate = format!("namespace rotate {owner} --keep cluster/client/dev.credential");
    let generation = run(&rotate)["generation"].as_u64().unwrap();
    assert_eq!(run(&format!("namespace share new.credential {owner}"))["generation"], generation);
    assert_eq!(run(&format!("namespace revoke new.credential {owner}"))["revoked"], key);
    assert_eq!(run("cluster show")["servers"].as_array().unwrap().len(), 4);
    assert_eq!(run("cluster preview")["changed"], false);
    assert_eq!(run("cluster apply"), json!({ "settled": true }));
}
