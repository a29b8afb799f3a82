//! Opens what a released build stored. `../fixtures/make` made the archives, with that build.

mod horizons;
mod imports;
mod recoveries;
mod rotating;
mod transactions;

use std::collections::BTreeSet;
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use quorate_client::Client;
use quorate_client::rotation::EraCertificate;
use serde_json::Value;
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use crate::harness::{Background, Ran, command, empty, eventually, finish};

/// Where the archives' servers listened.
const OLD_HOST: &str = "127.20.42.1";
const OWNER: &str = "--owner shop.owner --map operator/cluster.map";
/// Starts the name of each key that a killed gateway was incrementing.
const COUNTERS: &str = "counter/";
/// Starts the name of each key that a killed gateway's transactions were writing.
const CRASHED: &str = "crashed/";
/// The archives with unfinished writes, which a reader can export only while a writer is connected.
const UNFINISHED: &[&str] = &[
    "9b5a03a/growing.tar.gz",
    "ee12be6/restoring.tar.gz",
    "35692f8/restoring.tar.gz",
    "8422bb8/restoring.tar.gz",
];

/// An unpacked archive, and its running servers.
struct Site {
    servers: Vec<Background>,
    scratch: TempDir,
    /// Holds the servers' runtime directories.
    memory: TempDir,
    /// The lines that an export must have, apart from the keys of a killed gateway.
    expected: BTreeSet<String>,
    has_unfinished_writes: bool,
}

impl Site {
    /// Gives the servers a random loopback address, so that runs of this test share no port.
    fn unpack(archive: &str) -> Self {
        let has_unfinished_writes = UNFINISHED.contains(&archive);
        let scratch = tempfile::tempdir().unwrap();
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(archive);
        finish(Command::new("tar").arg("-xzmf").arg(archive).current_dir(&scratch), b"").ok();
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let (servers, expected) = Default::default();
        let mut site = Self { servers, scratch, memory, expected, has_unfinished_writes };
        site.expected = entries(&site.read("expected.jsonl"));

        for dir in site.server_dirs() {
            let (run, moved) = (dir.join("run"), site.memory.path().join(dir.file_name().unwrap()));
            crate::changes::copy_directory(&run, &moved);
            fs::remove_dir_all(&run).unwrap();
            std::os::unix::fs::symlink(moved, run).unwrap();
        }

        let host = Ipv4Addr::new(127, rand::random_range(64..255), rand::random(), rand::random());
        let configs = site.server_dirs().into_iter().map(|dir| dir.join("replica.toml"));
        for path in configs.chain([site.path("operator/servers.toml")]) {
            let text = fs::read_to_string(&path).unwrap();
            fs::write(path, text.replace(OLD_HOST, &host.to_string())).unwrap();
        }
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    fn server_dirs(&self) -> Vec<PathBuf> {
        let paths = self.scratch.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.join("replica.toml").exists()).collect()
    }

    /// Runs a command as the operator and the writer.
    fn run(&self, line: &str) -> Ran {
        let mut command = command(self.scratch.path(), line);
        finish(command.env("QUORATE_CONFIG", "writer.toml").env("QUORATE_DIR", "operator"), b"")
    }

    fn client(&self, config: &str) -> Client {
        Client::open(self.path(config)).unwrap().with_timeout(Duration::from_secs(60))
    }

    /// Makes the markers those of this boot, as they are when a server is upgraded in place.
    fn keep_markers(&self) {
        let boot = Sha256::digest(fs::read("/proc/sys/kernel/random/boot_id").unwrap());
        for path in self.server_dirs().iter().map(|dir| dir.join("run/marker")) {
            let mut marker = fs::read(&path).unwrap();
            marker[16..48].copy_from_slice(&boot);
            let checksum = Sha256::digest(&marker[..96]);
            marker[96..].copy_from_slice(&checksum);
            fs::write(path, marker).unwrap();
        }
    }

    fn start(&mut self) {
        let serve = |dir: &PathBuf| {
            Background::start(&mut command(dir, "serve --config replica.toml"), &dir.join("log"))
        };
        self.servers = self.server_dirs().iter().map(serve).collect();
    }

    fn wait_until_healthy(&self) {
        eventually("it is healthy", || self.run("cluster status --strict").code == 0);
    }

    fn restart(&mut self, is_reboot: bool) {
        self.servers.drain(..).for_each(Background::kill);
        if is_reboot {
            self.server_dirs().iter().for_each(|dir| empty(&dir.join("run")));
        }
        self.start();
        self.wait_until_healthy();
    }

    #[track_caller]
    fn export(&self, config: &str) -> BTreeSet<String> {
        entries(&self.run(&format!("--config {config} export -")).ok())
    }

    #[track_caller]
    fn check_data(&self) {
        // Replicas offer it the writes that the release left unfinished, once it has sessions with their group.
        let _writer = self.has_unfinished_writes.then(|| {
            let writer = self.client("writer.toml");
            (0..64).for_each(|number| drop(writer.get(format!("unused/{number}")).wait().unwrap()));
            writer
        });
        assert_eq!(self.export("reader.toml"), self.expected);
        assert_eq!(self.run("get first/0").ok(), "overwritten");
        for key in self.read("deleted.txt").lines() {
            self.run(&format!("get {key}")).exits(1);
        }
        self.run("--config revoked.toml get first/0").fails(2, "revoked");
        self.run("--config reader.toml put first/0 changed").exits(2);
    }

    fn check_certificates(&self) {
        for era in ["first", "second", "third"] {
            if era == "first" || self.path(&format!("{era}.certificate")).exists() {
                let verdict = self.run(&format!("verify {era}.certificate")).ok();
                assert!(verdict.starts_with("valid: "), "{verdict}");
            }
        }
        let findings = self.run("audit --json").json();
        let kept = findings.as_array().unwrap().iter().map(|row| row["kept"].as_u64().unwrap());
        assert!(kept.sum::<u64>() > 0, "{findings}");
        self.run("audit").ok();
    }

    /// Each abandoned increment takes effect once or never, and its key takes updates again. No caller can have
    /// heard of one that was only proposed, so what a reader sees now must last.
    fn update_open_proposals(&self) {
        let writer = self.client("writer.toml");
        for key in self.read("open.txt").lines() {
            let expect = match writer.get(key).wait().unwrap().as_deref() {
                None => "--expect-absent",
                Some(b"1") => "--expect 1",
                Some(other) => panic!("{key} is {other:?}"),
            };
            self.run(&format!("cas {key} updated {expect}")).ok();
        }
    }

    fn check_counters(&self) {
        for key in self.read("open.txt").lines().step_by(5) {
            assert_eq!(self.run(&format!("get {key}")).ok(), "updated");
        }
    }

    /// Runs `line` in a new namespace, and returns that namespace's entries.
    fn load(&self, name: &str, line: &str) -> BTreeSet<String> {
        self.run(&format!("namespace create {name}.owner")).ok();
        self.run(&format!("namespace issue {name}.key --owner {name}.owner --role writer")).ok();
        let config = format!("map_file = 'operator/cluster.map'\ncredential_file = '{name}.key'");
        fs::write(self.path(&format!("{name}.toml")), config).unwrap();
        self.run(&format!("--config {name}.toml {line}")).ok();
        self.export(&format!("{name}.toml"))
    }

    fn check_backup(&self) {
        let is_signed =
            ["inventory", "step-0000000000"].map(|it| self.path("backup").join(it).exists());
        let trust = if is_signed.contains(&true) {
            self.run("restore backup --identity backup.key").fails(2, "--signer");
            "--signer reader.credential"
        } else {
            self.run("check-backup backup --identity backup.key").fails(2, "--allow-unsigned");
            self.run("restore backup --identity backup.key").fails(2, "is not signed");
            "--allow-unsigned"
        };
        self.run(&format!("check-backup backup --identity backup.key {trust}")).ok();
        let restore = format!("restore backup --identity backup.key {trust}");
        assert_eq!(self.load("restored", &restore), self.expected);
    }

    fn rotation_record(&self) -> EraCertificate {
        quorate_files::read_public(&self.path("shop.owner.rotation"), "charter").unwrap()
    }

    /// That of the data key, by the rotation record.
    fn generation(&self) -> u32 {
        self.rotation_record().charter().unwrap().keyring.current.0
    }

    fn put(&mut self, key: &str) {
        self.run(&format!("put {key} new")).ok();
        self.expected.insert(serde_json::json!({"key": key, "value": "new"}).to_string());
    }

    /// Everything that users do next, once the servers have their new addresses. The data is in
    /// `generation`.
    fn carry_on(&mut self, generation: u32) {
        self.check_data();
        self.check_certificates();
        self.update_open_proposals();
        self.check_backup();
        assert_eq!(self.load("imported", "import export.jsonl"), self.expected);
        self.put("before-restart");

        self.restart(false);
        self.check_data();
        self.check_counters();
        // A rotation that the release had completed needs no carrying again.
        self.run(&format!("namespace rotate {OWNER}")).fails(2, "no rotation is under way");
        let keep = "--keep writer.credential reader.credential";
        let rotated = self.run(&format!("namespace rotate {OWNER} {keep}")).ok();
        let keyring = self.rotation_record().charter().unwrap().keyring;
        assert!(rotated.contains(&format!("generation {};", keyring.current.0)), "{rotated}");
        assert_eq!(keyring.previous.0, generation);
        self.put("after-rotation");

        self.restart(true);
        self.check_data();
        self.check_counters();
        self.check_certificates();
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.scratch.disable_cleanup(true);
            eprintln!("The files and logs are kept in {}", self.scratch.path().display());
        }
    }
}

/// The entries of an export in one spelling, without the keys of a killed gateway.
pub fn entries(export: &str) -> BTreeSet<String> {
    let lines = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let is_in_doubt = |line: &Value| {
        line["key"].as_str().is_some_and(|k| k.starts_with(COUNTERS) || k.starts_with(CRASHED))
    };
    let unmarked = |mut line: Value| {
        line.as_object_mut().unwrap().retain(|field, _| !field.starts_with("export_"));
        line.to_string()
    };
    lines.filter(|line| !is_in_doubt(line)).map(unmarked).collect()
}

/// The servers can't reach each other until the next map, which `apply` signs only once they vote.
/// So each must have proved its disk by its marker.
fn upgrade_in_place(archive: &str) -> Site {
    let mut site = Site::unpack(archive);
    site.keep_markers();
    site.start();
    site.run("cluster apply --timeout 60s").ok();
    site.wait_until_healthy();
    site
}

fn upgrade_with_a_reboot(archive: &str) -> Site {
    let mut site = Site::unpack(archive);
    site.server_dirs().iter().for_each(|dir| empty(&dir.join("run")));
    site.start();
    site.run("cluster apply --timeout 60s --assume-newest").ok();
    site.wait_until_healthy();
    site
}

#[test]
fn a_rotated_group_with_a_replaced_server_upgrades_in_place() {
    upgrade_in_place("2c4042e/rotated.tar.gz").carry_on(2);
}

#[test]
fn a_rotated_group_with_a_replaced_server_upgrades_with_a_reboot() {
    upgrade_with_a_reboot("2c4042e/rotated.tar.gz").carry_on(2);
}

#[test]
fn a_group_with_open_proposals_upgrades_in_place() {
    upgrade_in_place("2c4042e/open-proposals.tar.gz").carry_on(1);
}

#[test]
fn a_group_with_open_proposals_upgrades_with_a_reboot() {
    upgrade_with_a_reboot("2c4042e/open-proposals.tar.gz").carry_on(1);
}

#[test]
fn a_rotated_group_of_the_second_release_upgrades_in_place() {
    upgrade_in_place("562c375/rotated.tar.gz").carry_on(2);
}

#[test]
fn a_rotated_group_of_the_second_release_upgrades_with_a_reboot() {
    upgrade_with_a_reboot("562c375/rotated.tar.gz").carry_on(2);
}

#[test]
fn a_cluster_that_was_killed_while_it_grew_upgrades_in_place() {
    upgrade_in_place("9b5a03a/growing.tar.gz").carry_on(1);
}

#[test]
fn a_cluster_that_was_killed_while_it_grew_upgrades_with_a_reboot() {
    upgrade_with_a_reboot("9b5a03a/growing.tar.gz").carry_on(1);
}

#[test]
fn a_group_that_was_killed_while_it_replaced_a_server_upgrades() {
    let mut site = upgrade_in_place("9b5a03a/replacing.tar.gz");
    fs::remove_file(site.path("server-1/replica.toml")).unwrap();
    site.carry_on(1);
}

#[test]
fn a_rotated_group_of_the_fourth_release_upgrades() {
    let mut site = upgrade_in_place("ee12be6/rotated.tar.gz");
    site.carry_on(site.generation());
}

#[test]
fn a_growing_cluster_of_the_fourth_release_upgrades() {
    upgrade_with_a_reboot("ee12be6/growing.tar.gz").carry_on(1);
}

#[test]
fn a_group_of_the_fourth_release_that_was_replacing_a_server_upgrades() {
    let mut site = upgrade_in_place("ee12be6/replacing.tar.gz");
    fs::remove_file(site.path("server-1/replica.toml")).unwrap();
    site.carry_on(1);
}

#[test]
fn a_rotated_group_of_the_fifth_release_upgrades() {
    let mut site = upgrade_in_place("35692f8/rotated.tar.gz");
    site.carry_on(site.generation());
}

#[test]
fn a_growing_cluster_of_the_fifth_release_upgrades_in_place() {
    upgrade_in_place("35692f8/growing.tar.gz").carry_on(1);
}

#[test]
fn a_growing_cluster_of_the_fifth_release_upgrades_with_a_reboot() {
    upgrade_with_a_reboot("35692f8/growing.tar.gz").carry_on(1);
}

#[test]
fn a_group_of_the_fifth_release_that_was_replacing_a_server_upgrades() {
    let mut site = upgrade_in_place("35692f8/replacing.tar.gz");
    fs::remove_file(site.path("server-1/replica.toml")).unwrap();
    site.carry_on(1);
}

/// Its stores have the name `log-3` too, but their ledgers have one more field than the fifth release's.
#[test]
fn a_rotated_group_of_the_sixth_release_upgrades() {
    let mut site = upgrade_in_place("8422bb8/rotated.tar.gz");
    site.carry_on(site.generation());
}

#[test]
fn a_growing_cluster_of_the_sixth_release_upgrades() {
    upgrade_with_a_reboot("8422bb8/growing.tar.gz").carry_on(1);
}

#[test]
fn a_group_of_the_sixth_release_that_was_replacing_a_server_upgrades() {
    let mut site = upgrade_in_place("8422bb8/replacing.tar.gz");
    fs::remove_file(site.path("server-1/replica.toml")).unwrap();
    site.carry_on(1);
}

#[test]
fn a_rotation_frees_the_keys_that_an_earlier_release_deleted() {
    let mut site = upgrade_in_place("562c375/rotated.tar.gz");
    for path in site.server_dirs().iter().map(|dir| dir.join("replica.toml")) {
        let settings = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("{settings}\n[tuning]\ngrace_seconds = 1")).unwrap();
    }
    site.restart(false);
    let records = |site: &Site| {
        let report = site.run("status --json").json();
        report["nodes"].as_array().unwrap().iter().filter_map(|it| it["records"].as_u64()).max()
    };
    let left = records(&site).unwrap() - site.read("deleted.txt").lines().count() as u64;
    site.run(&format!("namespace rotate {OWNER} --keep writer.credential reader.credential")).ok();
    let writer = site.client("writer.toml");
    writer.get("first/0").wait().unwrap();
    eventually("the dead keys are dropped", || records(&site).is_some_and(|it| it <= left));
    site.check_data();
}
