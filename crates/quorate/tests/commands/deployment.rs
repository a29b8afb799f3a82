//! Follows the deployment guide word for word.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use crate::harness::{QUORATE, finish};

const GUIDE: &str = include_str!("../../../../docs/deployment.md");
const STAND_INS: &str = include_str!("stand_ins.sh");
const SERVERS: u16 = 10;

/// A retired server has erased its key, and its unit must not start it again at each boot.
#[test]
fn the_unit_starts_a_server_only_while_the_guides_key_file_exists() {
    let unit = include_str!("../../../../deploy/quorate-replica.service");
    let condition = unit.lines().find_map(|line| line.strip_prefix("ConditionPathExists="));
    assert!(GUIDE.contains(&format!("key_file = {:?}", condition.unwrap())));
}

#[test]
fn the_guide_leads_to_a_certified_write() {
    let scratch = tempfile::tempdir().unwrap();
    let is_free = |port: &u16| TcpListener::bind(("127.0.0.1", *port)).is_ok();
    let ports = (rand::random_range(8_000..9_900)..).filter(is_free);
    let host = |(n, port)| format!("server-{n} provider-{} localhost:{port}\n", n % 4);
    let hosts: String = (0..SERVERS).zip(ports).map(host).collect();
    fs::write(scratch.path().join("hosts.txt"), hosts).unwrap();

    let blocks = GUIDE.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let script = STAND_INS.to_owned() + &blocks.collect::<String>();
    let binaries = Path::new(QUORATE).parent().unwrap().display();
    let mut bash = Command::new("timeout");
    bash.args(["120", "bash", "-euo", "pipefail", "-c", &script]).current_dir(&scratch);
    bash.env("PATH", format!("{binaries}:{}", std::env::var("PATH").unwrap()));
    let output = finish(bash.env_remove("QUORATE_CONFIG").env_remove("QUORATE_DIR"), b"").ok();

    assert!(output.contains("healthy: 10 servers in 1 group, f = 3"), "{output}");
    let last: Vec<&str> = output.lines().rev().take(2).collect();
    assert!(last[0].starts_with("valid: ") && last[1] == "hello", "{output}");
}
