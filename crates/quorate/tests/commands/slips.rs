//! Arguments and files in the wrong place. None may cost a secret, or pass for a success.

use std::fs;

use quorate_protocol::certificate::Certificate;
use quorate_protocol::map::SignedMap;

use crate::harness::{Dev, Ran, finish};

/// Runs `line` with `text` in place of each `{}`.
fn run_with(dev: &Dev, line: &str, text: &str) -> Ran {
    finish(dev.command("").args(line.split(' ').map(|word| word.replace("{}", text))), b"")
}

/// Notes a command that did not fail as bad input, or that repeated a part of `secret`.
fn check(leaks: &mut Vec<String>, what: &str, ran: &Ran, secret: &str) {
    let said = String::from_utf8_lossy(&ran.stdout) + &*ran.stderr;
    if ran.code != 2 || said.contains(secret) {
        leaks.push(format!("{what}: exit {}: {said}", ran.code));
    }
}

#[test]
fn a_secrets_text_in_place_of_its_path_is_not_repeated() {
    let dev = Dev::start("--gateways 0");
    dev.run("backup-key age").ok();
    let read = |name| fs::read_to_string(dev.path(name)).unwrap().trim().to_owned();
    let key = read("cluster/operator/operator.key");
    let pem = "-----BEGIN PRIVATE KEY-----\nMC4CAQAwBQYDK2VwBCIEI\n-----END PRIVATE KEY-----";
    let digits = key.rsplit(':').next().unwrap().to_owned();
    let secrets = [read("cluster/client/dev.credential"), key, digits, read("age"), pem.into()];
    let owner = "--owner cluster/client/dev.owner";
    let lines = [
        "--config {} get k".into(),
        "--config={} gateway".into(),
        "namespace issue new --role reader --owner {}".into(),
        format!("namespace issue new {owner} --role {{}}"),
        format!("namespace issue new {owner} --role reader --expires-in {{}}"),
        format!("namespace revoke {{}} {owner}"),
        format!("namespace rotate {owner} --keep {{}}"),
        "namespace create new --key {}".into(),
        "cluster status --dir {}".into(),
        "keygen --show {}".into(),
        "keygen {}".into(),
        "backup b --recipient {}".into(),
        "import {}".into(),
        "verify {}".into(),
        "put k --file {}".into(),
        "get k {}".into(),
        "gateway --listen 127.0.0.1:0 --tls-cert age --tls-key {}".into(),
        "gateway --listen 127.0.0.1:0 --tls-cert age --tls-key={}".into(),
        String::from("{}"),
    ];
    let mut leaks = Vec::new();
    for secret in &secrets {
        let part = &secret[secret.len() / 2 - 8..][..16];
        for line in &lines {
            check(&mut leaks, line, &run_with(&dev, line, secret), part);
        }
        let from_environment = finish(dev.command("get k").env("QUORATE_CONFIG", secret), b"");
        check(&mut leaks, "QUORATE_CONFIG", &from_environment, part);
        for setting in ["credential_file = '''{}'''", "credential_file = {}", "'{}' = 1"] {
            let config = format!("map_file = 'cluster/operator/cluster.map'\n{setting}");
            fs::write(dev.path("pasted.toml"), config.replace("{}", secret)).unwrap();
            for line in ["get k", "gateway --listen 127.0.0.1:0"] {
                check(&mut leaks, setting, &dev.run(&format!("--config pasted.toml {line}")), part);
            }
        }
        let help = finish(
            dev.command("cluster apply --help")
                .envs(["QUORATE_CONFIG", "QUORATE_DIR"].map(|name| (name, secret))),
            b"",
        );
        assert!(!help.ok().contains(part));
        // As data, it is the user's to store.
        run_with(&dev, "put -- {} {}", &secret[..secret.len().min(1000)]).ok();
    }
    assert!(leaks.is_empty(), "{} leaks:\n{}", leaks.len(), leaks.join("\n"));
}

#[test]
fn a_misplaced_value_is_not_repeated() {
    const CARD: &str = "4111111111111111";
    let (dev, mut leaks) = (Dev::start("--gateways 0"), Vec::new());
    for line in [
        "put k card {}",
        "put k --{}",
        "put k --file {}",
        "cas k v --expect-file {}",
        "cas k v --expect-absent={}",
        "del k {}",
        "{}",
    ] {
        check(&mut leaks, line, &run_with(&dev, line, CARD), CARD);
    }
    for line in [
        r#"{"key":"k","value":{}}"#,
        r#"{"key":"k","value":{}.5}"#,
        r#"{"key":{},"value":"v"}"#,
        r#"{"{}":"v"}"#,
        r#"{"key":"k","value":"v","export_end":"{}"}"#,
    ] {
        let ran = finish(&mut dev.command("import -"), line.replace("{}", CARD).as_bytes());
        check(&mut leaks, line, &ran, CARD);
    }
    for setting in ["timeout_ms = '{}'", "credential_file = {}", "{} = 1"] {
        fs::write(dev.path("bad.toml"), setting.replace("{}", CARD)).unwrap();
        check(&mut leaks, setting, &dev.run("--config bad.toml get k"), CARD);
    }
    assert!(leaks.is_empty(), "{} leaks:\n{}", leaks.len(), leaks.join("\n"));
    dev.run("get k --rwa").fails(2, "'--rwa'");
}

#[test]
fn usage_is_in_order_and_help_never_passes_for_a_write() {
    let dev = Dev::start("--gateways 0");
    for line in ["put --help", "cas -h", "put", "cas k", "put k v w", "cas k v --expect"] {
        let ran = dev.run(line);
        let said = String::from_utf8_lossy(&ran.stdout) + &*ran.stderr;
        if line == "put" {
            assert!(said.find("<KEY>") < said.find("VALUE"), "{said}");
        }
        if let Some(usage) = said.lines().find(|line| line.starts_with("Usage:")) {
            assert!(usage.find("<KEY>").unwrap() < usage.find("VALUE").unwrap(), "{usage}");
        }
        assert_eq!(ran.code == 0, line.contains("-h"), "{line}");
    }
    for line in ["put flag -h", "put flag --help", "cas flag -h --expect-absent", "del -host"] {
        dev.run(line).fails(2, "put -- before");
    }
    dev.run("put flag -- -h").ok();
    assert_eq!(dev.run("get flag").ok(), "-h");
}

#[test]
fn a_certificate_with_a_changed_map_is_invalid() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v --certificate good").ok();
    let (certificate, mut map): (Certificate, SignedMap) =
        quorate_files::read_public(&dev.path("good"), "write-certificate").unwrap();
    let nodes = &mut std::sync::Arc::make_mut(&mut map).body.nodes;
    nodes.values_mut().for_each(|node| node.provider = "elsewhere".into());
    quorate_files::write_public(&dev.path("bad"), "write-certificate", &(certificate, map))
        .unwrap();
    dev.run("verify good").ok();
    assert!(dev.run("verify bad").exits(1).starts_with("invalid"));
}

#[test]
fn an_audit_succeeds_only_if_it_checked_its_log() {
    let mut dev = Dev::start("--gateways 0");
    dev.run("namespace create other").ok();
    dev.run("namespace issue app --owner other --role writer").ok();
    let config = "map_file = 'cluster/operator/cluster.map'\ncredential_file = 'app'\n\
                  certificate_log = 'log'\ntimeout_ms = 30000";
    fs::write(dev.path("app.toml"), config).unwrap();
    fs::write(dev.path("log"), "quorate-public:logged-certificate:1:a line that was cut").unwrap();
    dev.run("--config app.toml put k v").ok();
    let kept = || {
        let rows = dev.run("--config app.toml audit --json").json();
        rows.as_array().unwrap().iter().map(|row| row["kept"].as_u64().unwrap()).sum::<u64>()
    };
    assert_eq!(kept(), 3);
    fs::copy(dev.path("log"), dev.path("log.old")).unwrap();
    assert_eq!(kept(), 3);

    dev.run("audit --log log").fails(2, "nothing was audited");
    dev.stop();
    dev.run("--config app.toml audit").fails(3, "nothing was audited");
}

#[test]
fn a_cache_or_a_log_never_costs_a_secret_file() {
    let dev = Dev::start("--gateways 0");
    dev.run("dev replace node-0 --dir cluster").ok();
    let owner = "cluster/client/dev.owner";
    let before = fs::read(dev.path(owner)).unwrap();
    for setting in ["map_cache_file", "certificate_log"] {
        let config = format!(
            "map_file = 'cluster/operator/maps/000001.map'\n\
             credential_file = 'cluster/client/dev.credential'\n{setting} = '{owner}'"
        );
        fs::write(dev.path("slip.toml"), config).unwrap();
        dev.run("--config slip.toml put k v").ok();
        assert!(fs::read(dev.path(owner)).unwrap() == before, "{setting}");
    }
}
