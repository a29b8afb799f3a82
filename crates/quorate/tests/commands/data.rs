//! Reads, writes, certificates and credentials.

use std::fs;
use std::os::unix::fs::{FileTypeExt, symlink};
use std::os::unix::net::UnixListener;
use std::process::Command;
use std::time::UNIX_EPOCH;

use quorate_protocol::certificate::Certificate;
use quorate_protocol::map::SignedMap;
use serde_json::json;

use crate::harness::{Dev, QUORATE, eventually, finish, run};

#[test]
fn values_go_in_and_come_out() {
    let dev = Dev::start("");
    dev.run("get k").fails(1, "absent");
    assert_eq!(dev.run("get k --json").json(), json!({"found": false, "value": null}));
    dev.run("put k -5").ok();
    assert_eq!(dev.run("get k").stdout, b"-5\n");

    dev.run("cas k 6 --expect 5").fails(1, "another value");
    let refused = dev.run("--json cas k 6 --expect-absent").json();
    assert_eq!(refused, json!({"saved": false, "found": true, "value": "-5"}));
    dev.run("cas k 6 --expect -5").ok();
    dev.run("cas k --delete --expect 6").ok();
    dev.run("cas k 7 --expect-absent").ok();
    assert_eq!(dev.run("del k --json").json()["saved"], true);
    dev.run("get k").exits(1);

    let largest: Vec<u8> = (0..=255).cycle().take(1 << 20).collect();
    finish(&mut dev.command("put blob --file -"), &largest).ok();
    assert!(dev.run("get blob --raw").stdout == largest);
    fs::write(dev.path("old"), &largest).unwrap();
    finish(&mut dev.command("cas blob --file - --expect-file old"), b"\xff\0").ok();
    assert_eq!(dev.run("get blob --json").json()["value_base64"], "/wA=");

    finish(&mut dev.command("put blob --file -"), &vec![0; (1 << 20) + 1]).fails(2, "limit");
    dev.run(&format!("put {} v", "k".repeat(1025))).fails(2, "limit is 1024");
    dev.run("put blob --file nowhere").fails(2, "given to --file: No such file");
    dev.run("cas blob --file - --expect-file -").fails(2, "only one value");
    dev.run("cas blob v").fails(2, "--expect");
    assert_eq!(dev.run("get blob --raw").stdout, b"\xff\0");
}

#[test]
fn settle_prints_the_value_and_writes_it_again() {
    let dev = Dev::start("--gateways 0");
    dev.run("settle absent").fails(1, "absent");
    dev.run("put k 1 --certificate put").ok();
    assert_eq!(dev.run("settle k").stdout, b"1\n");
    dev.run("cas k 2 --expect 1 --certificate second").ok();
    dev.run("cas absent 2 --expect-absent --certificate first").ok();
    dev.run("cas k 3 --expect 2 --certificate third").ok();
    let [put, first, second, third] = ["put", "first", "second", "third"].map(|file| {
        let (certificate, _): (Certificate, SignedMap) =
            quorate_files::read_public(&dev.path(file), "write-certificate").unwrap();
        let write = certificate.subject();
        (write.header.fingerprint(&certificate.key, &write.digest), write.header.trail[0])
    });
    // A swap's parent is the last swap's write, unless a settle's lies between them.
    assert_eq!(third.1, second.0);
    assert_ne!(second.1, put.0);
    assert_ne!(first.1, quorate_protocol::record::Fingerprint::ABSENT);
}

#[test]
fn the_command_raises_its_own_limit_on_open_files() {
    let dev = Dev::start("--gateways 0");
    let script = "ulimit -S -n 6 && exec \"$0\" --config cluster/client/client.toml put k v";
    finish(Command::new("sh").args(["-c", script, QUORATE]).current_dir(dev.dir()), b"").ok();
}

#[test]
fn a_certificate_is_checked_offline_against_any_map_of_its_cluster() {
    let mut dev = Dev::start("");
    dev.run("put k 1 --certificate first").ok();
    dev.run("dev replace node-0 --dir cluster").ok();
    dev.run("put k 2 --certificate second").ok();
    dev.run("put k 3 --certificate cluster/operator/operator.key").fails(4, "is saved");
    dev.run("keygen --operator --show cluster/operator/operator.key").ok();
    dev.stop();

    for map in ["maps/000001.map", "maps/000002.map", "cluster.map"] {
        for file in ["first", "second"] {
            let said = run(dev.dir(), &format!("verify {file} --map cluster/operator/{map}")).ok();
            assert!(said.starts_with("valid"), "{said}");
        }
    }
    let (mut certificate, map): (Certificate, SignedMap) =
        quorate_files::read_public(&dev.path("second"), "write-certificate").unwrap();
    certificate.chosen.header.ballot.counter += 1;
    quorate_files::write_public(&dev.path("forged"), "write-certificate", &(certificate, map))
        .unwrap();
    assert!(dev.run("verify forged").exits(1).contains("does not verify"));

    fs::create_dir(dev.path("other")).unwrap();
    fs::copy(dev.path("cluster/operator/servers.toml"), dev.path("other/servers.toml")).unwrap();
    dev.run("cluster create --dir other --key cluster/operator/operator.key").ok();
    assert!(dev.run("verify first --map other/cluster.map").exits(1).contains("another cluster"));
}

/// As root, replacing `/dev/null` or `/dev/stdout` would succeed.
#[test]
fn output_files_replace_no_device_or_link_to_one() {
    let dev = Dev::start("--gateways 0");
    let (socket, link) = (dev.path("socket"), dev.path("link"));
    drop(UnixListener::bind(&socket).unwrap());
    fs::write(dev.path("empty"), "").unwrap();
    symlink("empty", &link).unwrap();
    for path in ["socket", "link"] {
        dev.run(&format!("put k v --certificate {path}")).fails(4, "is saved");
    }
    assert!(link.is_symlink());
    for _ in 0..2 {
        dev.run("put k v --certificate empty").ok();
    }

    let config = "map_file = 'cluster/operator/maps/000001.map'\nmap_cache_file = 'socket'\n\
                  credential_file = 'cluster/client/dev.credential'";
    fs::write(dev.path("old.toml"), config).unwrap();
    dev.run("dev replace node-0 --dir cluster").ok();
    assert_eq!(dev.run("--config old.toml get k").ok(), "v");
    assert!(socket.metadata().unwrap().file_type().is_socket());
}

#[test]
fn an_audit_makes_its_directory_before_it_has_a_proof_to_lose() {
    let dev = Dev::start("--gateways 0");
    fs::write(dev.path("log"), "").unwrap();
    dev.run("audit --log log --proofs new/proofs").ok();
    assert!(dev.path("new/proofs").is_dir());
    dev.run("audit --log log --proofs log").fails(2, "can't create");
}

#[test]
fn a_key_that_nothing_shows_was_issued_is_refused() {
    let dev = Dev::start("--gateways 0");
    let issue = |name: &str, owner: &str| {
        let config =
            format!("map_file = 'cluster/operator/cluster.map'\ncredential_file = '{name}'");
        fs::write(dev.path(&format!("{name}.toml")), config).unwrap();
        dev.run(&format!("namespace issue {name} --owner {owner} --role writer")).ok()
    };
    let namespace = |line: String| dev.run(&format!("namespace {line} --owner owner"));
    let get = |name: &str| dev.run(&format!("--config {name}.toml get k"));
    dev.run("namespace create owner").ok();
    dev.run("namespace create other").ok();
    fs::copy(dev.path("owner"), dev.path("copy")).unwrap();
    fs::write(dev.path("owner.issued"), "a line that a crash cut sh").unwrap();
    let [listed, foreign, unlisted, kept, _] =
        [("a", "owner"), ("b", "other"), ("c", "copy"), ("d", "copy"), ("e", "copy")]
            .map(|(name, owner)| issue(name, owner));
    // Another namespace's list is no evidence, even in this one's place.
    let lists = ["owner.issued", "other.issued"].map(|list| fs::read(dev.path(list)));
    fs::write(dev.path("owner.issued"), lists.map(Result::unwrap_or_default).concat()).unwrap();

    let mistyped = format!("{}{}", if listed.starts_with('0') { 1 } else { 0 }, &listed[1..]);
    for command in ["revoke", "share", "rotate --keep"] {
        namespace(format!("{command} {mistyped}")).exits(2);
        for key in [&foreign, &unlisted] {
            namespace(format!("{command} {key}")).fails(2, "nothing shows that");
        }
        namespace(format!("{command} b")).fails(2, "another namespace");
        namespace(format!("{command} {} --unlisted", "0".repeat(64))).fails(2, "mistyped");
    }
    ["a", "c", "d", "e"].into_iter().for_each(|name| get(name).fails(1, "absent"));

    namespace(format!("rotate --keep {listed} {kept} --unlisted")).ok();
    for (name, argument) in
        [("a", listed), ("c", format!("{unlisted} --unlisted")), ("d", kept), ("e", "e".into())]
    {
        namespace(format!("revoke {argument}")).ok();
        get(name).fails(2, "revoked");
    }
}

#[test]
fn a_credential_is_issued_though_it_can_not_be_listed() {
    let dev = Dev::start("--gateways 0");
    dev.run("namespace create owner").ok();
    fs::create_dir(dev.path("owner.issued")).unwrap();
    let issued = dev.run("namespace issue a --owner owner --role reader");
    issued.fails(0, "--unlisted");
    dev.run(&format!("namespace revoke {} --owner owner --unlisted", issued.ok())).ok();
    dev.run("namespace revoke a --owner owner").ok();
}

#[test]
fn credentials_are_confined_and_can_be_revoked() {
    let dev = Dev::start("");
    dev.run("namespace create owner").ok();
    dev.run("namespace create owner").fails(2, "never overwritten");
    let issue = |name: &str, flags: &str| {
        let config =
            format!("map_file = 'cluster/operator/cluster.map'\ncredential_file = '{name}'");
        fs::write(dev.path(&format!("{name}.toml")), config).unwrap();
        dev.run(&format!("namespace issue {name} --owner owner {flags}")).ok()
    };
    let writer = issue("writer", "--role writer --expires-in 1d");
    issue("reader", "--role reader");
    issue("expired", "--role reader --expires-in 1ns");

    dev.run("--config writer.toml put k secret").ok();
    assert_eq!(dev.run("--config reader.toml get k").ok(), "secret");
    dev.run("get k").fails(1, "absent");
    dev.run("--config reader.toml put k other").fails(2, "reading only");
    dev.run("--config expired.toml get k").fails(2, "expired");

    assert_eq!(
        dev.run(&format!("namespace revoke {writer} --owner owner")).ok(),
        format!("revoked {writer}")
    );
    eventually("it is refused", || {
        dev.run("--config writer.toml get k").stderr.contains("revoked")
    });
    assert_eq!(dev.run("--config reader.toml get k").ok(), "secret");
    dev.run("namespace issue x --owner writer --role reader").fails(2, "kind is `credential`");
}

#[test]
fn an_owner_lists_its_credentials_with_labels_roles_and_expiry() {
    let dev = Dev::start("--gateways 0");
    dev.run("namespace create owner").ok();
    let namespace = |line: &str| dev.run(&format!("namespace {line} --owner owner"));
    let web = namespace("issue web --role writer --label checkout --expires-in 90d").ok();
    namespace("issue reports --role reader").ok();
    namespace("issue brief --role reader --expires-in 1ns").ok();
    namespace("issue stolen --role writer").ok();
    namespace("revoke stolen").ok();
    let listed = || {
        let list = namespace("credentials --json").json();
        let row = |row: &serde_json::Value| {
            ["label", "role", "state"].map(|field| row[field].as_str().unwrap()).join(" ")
        };
        Vec::from_iter(list["credentials"].as_array().unwrap().iter().map(row)).join(", ")
    };
    let before = "brief reader expired, checkout writer active, reports reader active, \
                  stolen writer revoked";
    assert_eq!(listed(), before);
    namespace("rotate --keep web").ok();
    assert_eq!(listed(), before.replace("reader active", "reader lacks_data_key"));

    let shown = namespace("credentials").ok();
    let line = |label| shown.lines().find(|line| line.starts_with(label)).unwrap();
    assert!(line("reports").contains(" never ") && line("checkout").ends_with(&web), "{shown}");
    let expires = line("checkout").split_whitespace().nth(2).unwrap();
    let left = humantime::parse_rfc3339(expires).unwrap().elapsed().unwrap_err().duration();
    assert_eq!(left.as_secs().div_ceil(86_400), 90);
}

#[test]
fn a_key_expires_and_its_deadline_survives_a_rotation_an_export_and_a_backup() {
    let (dev, other) = (Dev::start("--gateways 0"), Dev::start("--gateways 0"));
    let ttl = |dev: &Dev| dev.run("ttl login --json").json()["ttl_ms"].as_u64();
    dev.run("ttl login").fails(1, "absent");
    dev.run("expire login 1h").fails(1, "absent");
    dev.run("put login secret").ok();
    assert_eq!(dev.run("ttl login").ok(), "never");
    dev.run("expire login 1h").ok();
    dev.run("put brief secret --ttl 50ms").ok();
    eventually("the key expires", || {
        !dev.run("get brief --json").json()["found"].as_bool().unwrap()
    });

    let keep = "--keep cluster/client/dev.credential";
    dev.run(&format!("namespace rotate --owner cluster/client/dev.owner {keep}")).ok();
    assert!((3_000_000..=3_600_000).contains(&ttl(&dev).unwrap()));
    let export = dev.run("export -").ok();
    assert!(export.contains("expires_at_us") && !export.contains("brief"), "{export}");
    dev.run("backup-key key").ok();
    dev.run("backup copy --recipient key.pub").ok();

    finish(&mut other.command("import -"), export.as_bytes()).ok();
    assert_eq!(other.run("export -").ok(), export);
    other.run("expire login --never").ok();
    assert_eq!(ttl(&other), None);
    let (copy, key) = (dev.path("copy"), dev.path("key"));
    let restore = format!("restore {} --identity {} --overwrite", copy.display(), key.display());
    let signer = dev.path("cluster/client/dev.credential");
    other.run(&format!("{restore} --allow-other-namespace --signer {}", signer.display())).ok();
    assert_eq!(other.run("export -").ok(), export);
}

#[test]
fn a_resumed_import_does_not_take_a_key_for_expired_by_its_own_clock_alone() {
    let dev = Dev::start("--gateways 0");
    let in_half_an_hour = (UNIX_EPOCH.elapsed().unwrap().as_secs() + 1800) * 1_000_000;
    let line = json!({"key": "live", "value": "v", "expires_at_us": in_half_an_hour});
    fs::write(dev.path("in"), format!("{line}\noops")).unwrap();
    dev.run("import in").fails(2, "in:2");
    fs::write(dev.path("in"), format!("{line}\n")).unwrap();
    dev.run("del live").ok();

    let resumed = dev.run_an_hour_ahead("import in");
    assert!(resumed.code != 0 && resumed.stderr.contains("clock"), "{}", resumed.stderr);
    dev.run("import in").fails(2, "(line 1)");
}

/// That release wrote no byte, which is also what an export leaves that is killed at once.
#[test]
#[should_panic(expected = "the export is refused")]
fn known_issue_the_first_releases_export_of_an_empty_namespace_is_refused() {
    let dev = Dev::start("--gateways 0");
    std::fs::write(dev.path("empty.jsonl"), "").unwrap();
    assert_eq!(dev.run("import empty.jsonl").code, 0, "the export is refused");
}
