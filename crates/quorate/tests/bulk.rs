//! list, export, import, backup and restore, against running clusters.

#[path = "bulk/clocks.rs"]
mod clocks;
#[allow(dead_code)]
#[path = "../../quorate-client/tests/support/cluster.rs"]
mod cluster;
#[path = "bulk/expired.rs"]
mod expired;
#[path = "bulk/exports.rs"]
mod exports;
#[path = "bulk/from_redis.rs"]
mod from_redis;
#[path = "bulk/incremental.rs"]
mod incremental;
#[path = "bulk/kinds.rs"]
mod kinds;
#[path = "bulk/live_keys.rs"]
mod live_keys;
#[path = "bulk/long_lists.rs"]
mod long_lists;
#[path = "bulk/overwrites.rs"]
mod overwrites;
#[path = "bulk/pipes.rs"]
mod pipes;
#[path = "bulk/points.rs"]
mod points;
#[path = "bulk/resuming.rs"]
mod resuming;
#[allow(dead_code)]
#[path = "../../quorate-client/tests/support/rubbish.rs"]
mod rubbish;
#[path = "bulk/selections.rs"]
mod selections;
#[path = "bulk/signing.rs"]
mod signing;
#[path = "bulk/snapshots.rs"]
mod snapshots;
#[path = "bulk/unfinished.rs"]
mod unfinished;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use cluster::TestCluster;
use quorate_client::keys::{NamespaceSecrets, Role};
use quorate_client::{MAX_NAME, MAX_VALUE};
use quorate_protocol::credential::Admission;
use quorate_protocol::crypto::Signed;
use quorate_protocol::map::GroupId;

type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

fn command(cluster: &TestCluster, directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
    command.current_dir(directory).arg("--config").arg(cluster.config());
    command.args(arguments.split(' '));
    command
}

fn quorate(cluster: &TestCluster, directory: &Path, arguments: &str) -> Output {
    command(cluster, directory, arguments).output().unwrap()
}

/// Sets the command's wall clock off by `shift`, such as `-1h`.
fn shift_clock<'a>(command: &'a mut Command, shift: &str) -> &'a mut Command {
    command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    command.env("FAKETIME", shift).env("DONT_FAKE_MONOTONIC", "1")
}

fn credential_file(cluster: &TestCluster) -> PathBuf {
    quorate_client::ClientConfig::load(&cluster.config()).unwrap().credential_file
}

/// The option that trusts the backups of `cluster`, after a space.
fn signer(cluster: &TestCluster) -> String {
    format!(" --signer {}", credential_file(cluster).display())
}

#[track_caller]
fn succeeds(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[track_caller]
fn fails(output: Output, complaint: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(complaint), "{said}");
}

/// The files of a backup whose names begin with `kind`, in order.
fn files(directory: &Path, kind: &str) -> Vec<PathBuf> {
    let all = directory.read_dir().into_iter().flatten().map(Result::unwrap);
    let own = all.filter(|file| file.file_name().to_string_lossy().starts_with(kind));
    let mut paths = Vec::from_iter(own.map(|file| file.path()));
    paths.sort();
    paths
}

/// Ordinary keys, and the awkward ones.
fn fill(cluster: &TestCluster) -> Contents {
    let pair = |n| (format!("user/{n}").into_bytes(), format!("balance {n}").into_bytes());
    let mut contents: Contents = (0..2000).map(pair).collect();
    contents.extend([
        (b"".into(), b"".into()),
        (b"odd\n\x1b\\\xff".into(), b"\0\xfe\r\n".into()),
        ("odd é".into(), "\"quoted\"".into()),
        (vec![1; MAX_NAME], vec![1; MAX_VALUE]),
    ]);
    let client = cluster.client();
    let puts: Vec<_> = contents.iter().map(|(name, value)| client.put(name, value)).collect();
    puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    contents
}

fn contents(cluster: &TestCluster) -> Contents {
    let mut scan = cluster.client().scan();
    let entries = std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap);
    entries.map(|entry| (entry.name, entry.value)).collect()
}

fn delete_all(cluster: &TestCluster) {
    let client = cluster.client();
    let deletes: Vec<_> = contents(cluster).keys().map(|name| client.delete(name)).collect();
    deletes.into_iter().for_each(|delete| _ = delete.wait().unwrap());
}

/// A writer with other secrets, which the library takes only if the admission names them.
fn rubbish_writer(cluster: &TestCluster) -> quorate_client::Client {
    let mut writer = cluster.owner.issue(Role::Writer, None);
    writer.secrets = NamespaceSecrets::generate();
    let secrets_check = writer.secrets.check();
    let admission = Admission { secrets_check, ..writer.credential.admission.body };
    writer.credential.admission = Signed::new(&writer.cluster, &cluster.operator, admission);
    cluster.client_with(&writer)
}

/// Runs `action` while one group has no quorum.
fn during_an_outage(cluster: &mut TestCluster, action: impl FnOnce(&TestCluster)) {
    let layout = &cluster.map.layout;
    let last: GroupId = *layout.slots.iter().find(|&&group| group != layout.slots[0]).unwrap();
    let down: Vec<_> =
        layout.members(last)[..2].iter().map(|id| cluster.map.nodes[id].key).collect();
    let config = fs::read_to_string(cluster.config()).unwrap();
    fs::write(cluster.config(), config.replace("30000", "1000")).unwrap();
    cluster.servers.iter_mut().filter(|s| down.contains(&s.node.key)).for_each(|s| s.stop());
    action(cluster);
    cluster.servers.iter_mut().filter(|s| down.contains(&s.node.key)).for_each(|s| s.start(|r| r));
    fs::write(cluster.config(), config).unwrap();
    cluster.wait_until_voting();
}

/// Stores an unreadable record, at which a job stops with most of its keys written.
fn plant_a_late_obstacle(cluster: &TestCluster) {
    let writer = rubbish_writer(cluster);
    let name = (0..).map(|n| format!("obstacle{n}")).find(|name| writer.id(name).0[0] > 240);
    writer.put(name.unwrap(), "rubbish").wait().unwrap();
}

/// Adds a key to a backup's first range too, and gives all that the cluster then holds.
fn fill_two_parts(cluster: &TestCluster) -> Contents {
    let client = cluster.client();
    let first =
        (0..).map(|n| format!("first{n}")).find(|name| client.id(name).0[..2] < [0, 16][..]);
    client.put(first.unwrap(), "v").wait().unwrap();
    (0..5).for_each(|n| _ = client.put(format!("large{n}"), vec![1; MAX_VALUE]).wait().unwrap());
    let mut contents = contents(cluster);
    contents.extend(fill(cluster));
    contents
}

#[test]
fn list_prints_names_as_text() {
    let cluster = TestCluster::start(1);
    let (count, here) = (fill(&cluster).len(), cluster.dir.path());
    assert_eq!(succeeds(quorate(&cluster, here, "list")).lines().count(), count);
    let sorted = |arguments| {
        let mut lines =
            Vec::from_iter(succeeds(quorate(&cluster, here, arguments)).lines().map(String::from));
        lines.sort();
        lines
    };
    assert_eq!(sorted("list --prefix odd"), ["odd é", "quorate-escaped:odd%0A%1B%5C%FF"]);
    assert_eq!(
        sorted("list --prefix odd --json"),
        [r#"{"key":"odd é"}"#, r#"{"key_base64":"b2RkChtc/w=="}"#]
    );
}

#[test]
fn an_interrupted_export_goes_on_and_imports_elsewhere() {
    let (old, new) = (TestCluster::start(2), TestCluster::start(1));
    let (expected, here) = (fill(&old), new.dir.path());
    plant_a_late_obstacle(&old);
    fails(quorate(&old, here, "export all.jsonl"), "unreadable");
    assert!(!here.join("all.jsonl").exists());
    let checkpoint = fs::read_to_string(here.join("all.jsonl.checkpoint")).unwrap();
    for secret in ["user/", "balance"] {
        assert!(!checkpoint.contains(secret) && !checkpoint.contains(&hex::encode(secret)));
    }
    // A kill leaves a torn line.
    let partial = fs::read(here.join("all.jsonl.partial")).unwrap();
    assert!(!partial.is_empty());
    fs::write(here.join("all.jsonl.partial"), [&partial[..], b"{\"key\":\"to"].concat()).unwrap();
    fails(quorate(&new, here, "export all.jsonl"), "another namespace");

    succeeds(quorate(&old, here, "export all.jsonl --skip-unreadable"));
    let exported = fs::read_to_string(here.join("all.jsonl")).unwrap();
    assert_eq!(exported.lines().count(), expected.len());
    assert_eq!(here.join("all.jsonl").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let streamed = quorate(&old, here, "export - --skip-unreadable").stdout;
    assert!(exports::unmarked(&streamed) == exports::unmarked(exported.as_bytes()));
    fails(quorate(&old, here, "export all.jsonl"), "never overwrites");

    succeeds(quorate(&new, here, "import all.jsonl"));
    assert!(contents(&new) == expected);
    assert!(!here.join("all.jsonl.checkpoint").exists());
}

#[test]
fn an_export_takes_no_file_that_it_did_not_make() {
    let cluster = TestCluster::start(1);
    let here = cluster.dir.path();
    fs::write(here.join("mine.partial"), "mine").unwrap();
    std::os::unix::fs::symlink("elsewhere", here.join("link.partial")).unwrap();
    for _ in 0..2 {
        fails(quorate(&cluster, here, "export mine"), "never overwrites");
        fails(quorate(&cluster, here, "export link"), "never overwrites");
    }
    assert_eq!(fs::read(here.join("mine.partial")).unwrap(), b"mine");
    assert!(!here.join("elsewhere").exists());
}

#[test]
fn a_writers_rubbish_does_not_keep_the_other_keys_from_being_copied() {
    let cluster = TestCluster::start(1);
    let (count, here) = (fill(&cluster).len(), cluster.dir.path());
    rubbish_writer(&cluster).put("rubbish", "b").wait().unwrap();
    cluster.owner.save(&here.join("owner")).unwrap();
    succeeds(quorate(&cluster, here, "backup-key key"));

    // Before a rotation it does not decrypt, and after one it holds no name.
    for round in 0..2 {
        let files = [format!("export e{round}"), format!("backup b{round} --recipient key.pub")];
        for command in ["list", "export -", &files[0], &files[1]] {
            fails(quorate(&cluster, here, command), "--skip-unreadable");
            let output = quorate(&cluster, here, &format!("{command} --skip-unreadable"));
            let printed = output.stdout.iter().filter(|&&byte| byte == b'\n').count();
            let said = succeeds(output);
            assert!(said.contains("Left out 1 unreadable record."), "{command}");
            assert!(printed == count || said.contains(&format!("{count} keys")), "{command}");
        }
        succeeds(quorate(&cluster, here, "namespace rotate --owner owner --keep app.credential"));
    }
}

#[test]
fn import_takes_files_as_people_save_them_and_resumes_after_a_mistake() {
    let cluster = TestCluster::start(1);
    let (client, here) = (cluster.client(), cluster.dir.path());
    let repeats: String =
        (0..50).map(|n| format!("{{\"key\":\"n\",\"value\":\"{n}\"}}\r\n")).collect();
    let import = |last: &str| {
        fs::write(here.join("in.jsonl"), format!("\u{feff}{repeats} \r\n\r\n{last}")).unwrap();
        quorate(&cluster, here, "import in.jsonl")
    };
    let long = format!(r#"{{"key":"k","value":"{}"}}"#, "x".repeat(MAX_VALUE + 1));
    for (line, cause) in [
        (r#"{"key":"k","value":5}"#, "invalid type: integer, expected a string, at column 20"),
        (r#"{"key":"k","vaule":""}"#, "unknown field `vaule`"),
        (r#"{"key":"k"}"#, "expected exactly one of `value` and `value_base64`"),
        (r#"{"key_base64":"!","value":""}"#, "`key_base64` is not base64"),
        (
            r#"{"key":"k","sorted_set":{"m":"1.5"}}"#,
            r#"a score is a number with no quotes, "inf" or"#,
        ),
        ("k,v", "expected a JSON object"),
        (&long, "the value has 1048577 bytes"),
        (&"x".repeat(9 << 20), "the line is longer than 8 MiB"),
    ] {
        fails(import(line), &format!("in.jsonl:53: {cause}"));
    }
    assert_eq!(client.get("n").wait().unwrap(), Some("49".into()), "the last line wins");

    client.put("n", "changed since").wait().unwrap();
    fails(import(r#"{"key":"k","value":"v"}"#), "(line 50) that an earlier run came to");
    let resumed = succeeds(quorate(&cluster, here, "import in.jsonl --keep-changes"));
    assert!(resumed.contains("Resuming after line 52"));
    let expected = [("k".into(), "v".into()), ("n".into(), "changed since".into())];
    assert_eq!(contents(&cluster), Contents::from(expected));

    client.delete("n").wait().unwrap();
    fails(import("oops"), "in.jsonl:53");
    fs::write(here.join("in.jsonl"), r#"{"key":"n","value":"anew"}"#).unwrap();
    fails(quorate(&cluster, here, "import in.jsonl"), "changed at or before line 52");
    fs::remove_file(here.join("in.jsonl.checkpoint")).unwrap();
    succeeds(quorate(&cluster, here, "import in.jsonl --overwrite"));
    assert_eq!(client.get("n").wait().unwrap(), Some("anew".into()));
}

#[test]
fn the_last_line_of_a_key_wins_in_an_import_that_takes_several_clients() {
    let cluster = TestCluster::start(1);
    let here = cluster.dir.path();
    let line = |n| format!("{{\"key\":\"{}\",\"value\":\"{n}\"}}\n", n % 333);
    fs::write(here.join("in.jsonl"), (0..12_000).map(line).collect::<String>()).unwrap();
    assert_eq!(succeeds(quorate(&cluster, here, "import in.jsonl --json")), "{\"keys\":12000}\n");
    let last = |n: usize| ((n % 333).to_string().into(), n.to_string().into());
    assert!(contents(&cluster) == (12_000 - 333..12_000).map(last).collect());
}

#[test]
fn an_interrupted_backup_resumes_and_restores_into_a_new_cluster() {
    let (mut old, new) = (TestCluster::start(2), TestCluster::start(1));
    let (expected, here) = (fill_two_parts(&old), new.dir.path());
    let key = quorate_client::keys::Access::load(&credential_file(&old)).unwrap().key.public();
    let backup = "backup b --recipient key.pub";
    let restore = &format!("restore b --identity key --signer {key}");
    succeeds(quorate(&old, here, "backup-key key"));
    succeeds(quorate(&old, here, "backup-key other"));
    fails(quorate(&old, here, "backup-key key"), "never overwritten");
    assert_eq!(here.join("key").metadata().unwrap().permissions().mode() & 0o777, 0o600);

    during_an_outage(&mut old, |old| fails(quorate(old, here, backup), "no quorum"));
    fails(quorate(&new, here, restore), "not a finished backup");
    assert!(succeeds(quorate(&old, here, backup)).contains("2010 keys"));
    fails(quorate(&old, here, backup), "never overwrites");
    drop(old);
    for file in here.join("b").read_dir().unwrap() {
        assert!(
            !String::from_utf8_lossy(&fs::read(file.unwrap().path()).unwrap()).contains("user/")
        );
    }

    fails(quorate(&new, here, "restore b --identity other"), "not this backup's key");
    fails(quorate(&new, here, "restore b --identity key.pub"), "AGE-SECRET-KEY");
    let secret = fs::read_to_string(here.join("key")).unwrap();
    let pasted = quorate(&new, here, &format!("restore b --identity {}", secret.trim()));
    assert!(!String::from_utf8_lossy(&pasted.stderr).contains(secret.trim()));
    fails(pasted, "not the key");
    let utf16 =
        format!("\u{feff}{secret}").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    fs::write(here.join("utf16"), utf16).unwrap();
    fails(quorate(&new, here, "restore b --identity utf16"), "not UTF-8");
    fs::write(here.join("key"), format!("\u{feff}# saved on Windows\r\n{}", secret.trim()))
        .unwrap();
    let parts = files(&here.join("b"), "part-");
    let (last, intact) = (&parts[parts.len() - 1], fs::read(&parts[parts.len() - 1]).unwrap());
    fs::copy(&parts[0], last).unwrap();
    fails(
        quorate(&new, here, restore),
        &format!("{}\" is damaged", last.file_name().unwrap().display()),
    );
    assert!(contents(&new).is_empty());
    fs::write(last, intact).unwrap();
    assert!(succeeds(quorate(&new, here, restore)).contains("2010 keys"));
    assert!(contents(&new) == expected);

    new.client().put("user/1", "newer").wait().unwrap();
    fails(quorate(&new, here, restore), "--overwrite");
    succeeds(quorate(&new, here, &format!("{restore} --overwrite --allow-other-namespace")));
    assert!(contents(&new) == expected);
}

#[test]
fn small_limits_on_what_is_in_flight_only_slow_bulk_commands() {
    let (cluster, directory) = (TestCluster::start(2), tempfile::tempdir().unwrap());
    let client = cluster.client();
    let puts: Vec<_> = (0..100).map(|n| client.put(n.to_string(), [b'v'; 500])).collect();
    puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    let (expected, config) = (contents(&cluster), fs::read_to_string(cluster.config()).unwrap());
    let limits = [
        "max_in_flight = 1",
        "max_in_flight = 9",
        "max_bytes_in_flight = 1",
        "max_bytes_in_flight = 4000",
    ];
    for (index, limit) in limits.into_iter().enumerate() {
        fs::write(cluster.config(), format!("{config}[tuning]\n{limit}")).unwrap();
        let run = |line: &str| succeeds(quorate(&cluster, directory.path(), line));
        run(&format!("export {index}"));
        let deletes: Vec<_> = expected.keys().map(|name| client.delete(name)).collect();
        deletes.into_iter().for_each(|delete| _ = delete.wait().unwrap());
        run(&format!("import {index}"));
        assert!(contents(&cluster) == expected, "{limit}");
        run(&format!("backup-key key{index}"));
        run(&format!("backup b{index} --recipient key{index}.pub"));
        run(&format!("restore b{index} --identity key{index} --overwrite"));
    }
}
