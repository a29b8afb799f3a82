//! Backups that follow a namespace, and their restore points.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use quorate_client::collections::{Data, List};
use quorate_client::keys::Owner;
use quorate_client::{Client, Kind};
use quorate_protocol::map::Map;
use quorate_protocol::time::Now;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::cluster::PATIENCE;
use super::snapshots::{ACCOUNTS, numbers, put_all, start_liars, transfer};
use super::*;

/// A command that is killed when this is dropped.
pub struct Running(pub Child);

impl Running {
    pub fn start(cluster: &TestCluster, here: &Path, line: &str) -> Self {
        Self(command(cluster, here, line).stdout(Stdio::null()).spawn().unwrap())
    }

    #[track_caller]
    pub fn until(&mut self, mut holds: impl FnMut() -> bool) {
        let began = Instant::now();
        while !holds() {
            assert!(self.0.try_wait().unwrap().is_none(), "the command has ended");
            assert!(began.elapsed() < 10 * PATIENCE, "it hangs");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

pub fn follow(cluster: &TestCluster, options: &str) -> Running {
    let line = format!("backup b --recipient key.pub --follow --every 500ms{options}");
    Running::start(cluster, cluster.dir.path(), &line)
}

pub fn with_a_key(groups: usize) -> TestCluster {
    let cluster = TestCluster::start(groups);
    succeeds(quorate(&cluster, cluster.dir.path(), "backup-key key"));
    cluster
}

/// The text and the microseconds of each point's time. It has none while the check fails.
pub fn points(cluster: &TestCluster) -> Vec<(String, u64)> {
    let output = quorate(cluster, cluster.dir.path(), "check-backup b --identity key --json");
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let point = |it: &Value| (it["time"].as_str().unwrap().into(), it["time_us"].as_u64().unwrap());
    summary["points"].as_array().into_iter().flatten().map(point).collect()
}

/// Waits for a point that has all that has been saved, and gives its time.
#[track_caller]
pub fn next_point(cluster: &TestCluster, backup: &mut Running) -> String {
    let (now, mut next) = (Now::read().wall, None);
    backup.until(|| {
        next = points(cluster).into_iter().find(|it| it.1 >= now);
        next.is_some()
    });
    next.unwrap().0
}

/// Restores the backup into a new namespace of `target`.
pub fn restored(source: &TestCluster, target: &TestCluster, options: &str) -> Client {
    let access =
        Owner::create(&target.map.cluster, &target.operator).unwrap().issue(Role::Writer, None);
    fs::remove_file(credential_file(target)).unwrap();
    access.save(&credential_file(target)).unwrap();
    let line = format!("restore b --identity key{}{options}", signer(source));
    succeeds(quorate(target, source.dir.path(), &line));
    target.client()
}

pub fn elements(client: &Client, name: &str) -> Vec<Vec<u8>> {
    match client.get_whole(name).wait().unwrap().0.map(|it| Data::decode(Kind::List, it.bytes)) {
        Some(Some(Data::List(elements))) => elements,
        _ => Vec::new(),
    }
}

pub fn element(number: usize) -> Vec<u8> {
    format!("{number:04000}").into()
}

#[test]
fn each_point_is_a_state_that_existed_at_its_time() {
    let (mut cluster, target) = (with_a_key(2), TestCluster::start(1));
    start_liars(&mut cluster);
    put_all(&cluster.client(), "other", 3000, b"0");
    // When each lap began and ended. A lap appends to a list, and then moves a token from one key to the next.
    let (stop, laps) = (AtomicBool::new(false), Mutex::new(Vec::<(u64, u64)>::new()));
    std::thread::scope(|scope| {
        let _stopping = Stopping(&stop);
        for _ in 0..2 {
            scope.spawn(|| {
                let client = cluster.client();
                while !stop.load(Relaxed) {
                    let from = rand::random_range(0..ACCOUNTS);
                    transfer(&client, [from, (from + rand::random_range(1..ACCOUNTS)) % ACCOUNTS]);
                }
            });
        }
        scope.spawn(|| {
            let client = cluster.client();
            for lap in (0..).take_while(|_| !stop.load(Relaxed)) {
                let began = Now::read().wall;
                client.execute(List::new("log").push_back([element(lap)])).wait().unwrap();
                client.put(format!("token{}", lap + 1), "1").wait().unwrap();
                client.delete(format!("token{lap}")).wait().unwrap();
                laps.lock().unwrap().push((began, Now::read().wall));
                std::thread::sleep(Duration::from_millis(50));
            }
        });
        let mut backup = follow(&cluster, "");
        next_point(&cluster, &mut backup);
        drop(backup);
        backup = follow(&cluster, "");
        next_point(&cluster, &mut backup);
        let next = Map::sign(cluster.map.draft_next(), &cluster.operator).unwrap();
        assert!(cluster.admin().offer_map(&next, PATIENCE).unwrap().values().all(Result::is_ok));
        next_point(&cluster, &mut backup);
        // By then the steps leave out the first writes, and the list has pages.
        backup.until(|| laps.lock().unwrap().len() > 300);
        next_point(&cluster, &mut backup);
        super::kinds::rotate(&cluster);
        next_point(&cluster, &mut backup);
    });

    let (points, laps) = (points(&cluster), laps.into_inner().unwrap());
    assert!(points.is_sorted_by_key(|it| it.1));
    for (text, time) in points.iter().rev().step_by(points.len().div_ceil(12)) {
        let log = elements(&restored(&cluster, &target, &format!(" --at {text}")), "log");
        let copy = contents(&target);
        assert_eq!(copy.keys().filter(|name| name.starts_with(b"other")).count(), 3000);
        assert_eq!(numbers(&copy, "account", ACCOUNTS).iter().sum::<i64>(), 0, "{text}");
        assert!(log.iter().cloned().eq((0..log.len()).map(element)), "{text}");
        let (ended, begun) =
            (laps.partition_point(|it| it.1 <= *time), laps.partition_point(|it| it.0 <= *time));
        assert!((ended..=begun).contains(&log.len()), "{text} has {} of {ended} laps", log.len());
        let held = numbers(&copy, "token", laps.len() + 2);
        let tokens = Vec::from_iter((0..held.len()).filter(|lap| held[*lap] == 1));
        let lap = log.len();
        let is_possible =
            lap < 2 || [vec![lap - 1], vec![lap - 1, lap], vec![lap]].contains(&tokens);
        assert!(is_possible, "{text} has the tokens {tokens:?} in lap {lap}");
    }
}

/// Sets its flag when it is dropped, so that a failure ends a test's threads.
struct Stopping<'a>(&'a AtomicBool);

impl Drop for Stopping<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn snapshot_of(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let all =
        ["step-", "range-", "part-", "index-"].into_iter().flat_map(|kind| files(directory, kind));
    all.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

#[test]
fn old_points_are_pruned_with_their_keys_and_no_file_changes() {
    let (cluster, target) = (with_a_key(1), TestCluster::start(1));
    let (client, directory) = (cluster.client(), cluster.dir.path().join("b"));
    client.put("erased", "1").wait().and(client.put("kept", "1").wait()).unwrap();
    let mut backup = follow(&cluster, "");
    let first = next_point(&cluster, &mut backup);
    client.delete("erased").wait().unwrap();
    next_point(&cluster, &mut backup);
    drop(backup);
    restored(&cluster, &target, &format!(" --at {first}"));
    assert_eq!(contents(&target).len(), 2);

    let (old, mut backup) = (snapshot_of(&directory), follow(&cluster, " --keep 2s"));
    backup.until(|| {
        let now = snapshot_of(&directory);
        assert!(now.iter().all(|(path, bytes)| old.get(path).is_none_or(|it| it == bytes)));
        !now.keys().any(|path| old.contains_key(path))
    });
    drop(backup);
    let restore = format!("restore b --identity key --at {first}");
    fails(quorate(&cluster, cluster.dir.path(), &restore), "first restore point is");
    let points = points(&cluster);
    assert!(points[points.len() - 1].1 - points[0].1 >= 2_000_000, "{points:?}");
    for (time, _) in points {
        restored(&cluster, &target, &format!(" --at {time}"));
        assert_eq!(contents(&target), contents(&cluster));
    }
}

#[test]
fn a_backup_that_has_no_room_for_its_changes_still_prunes() {
    let cluster = with_a_key(1);
    let (client, directory) = (cluster.client(), cluster.dir.path().join("b"));
    let mut backup = follow(&cluster, "");
    next_point(&cluster, &mut backup);
    let (old, ranges) = (files(&directory, "range-"), || files(&directory, "range-"));
    // So many changes have the ranges copied again, and a point then has those.
    put_all(&client, "large", 20, &[b'0'; MAX_VALUE]);
    backup.until(|| ranges().len() > old.len());
    super::exports::let_writes_age(&cluster);
    (0..2).for_each(|_| drop(next_point(&cluster, &mut backup)));
    drop(backup);
    let last = points(&cluster).pop().unwrap();
    put_all(&client, "large", 1, &[b'1'; MAX_VALUE]);
    let script =
        "trap '' XFSZ; ulimit -f 256; quorate backup b --recipient key.pub --follow --keep 1ms";
    fails(super::pipes::shell(&cluster, script), "too large");
    assert_eq!(points(&cluster), [last]);
    assert!(!old.iter().any(|path| path.exists()));
}

#[test]
fn a_point_keeps_its_files_until_its_restore_ends() {
    // It has begun to write, and is about to read the backup again.
    prune_beside_a_restore_that_has_said("Deleted");
}

#[test]
fn a_point_keeps_its_files_before_its_restore_has_a_bookmark() {
    prune_beside_a_restore_that_has_said("Waiting");
}

fn prune_beside_a_restore_that_has_said(word: &str) {
    let cluster = with_a_key(1);
    let (client, here) = (cluster.client(), cluster.dir.path());
    client.put("balance", "good").wait().unwrap();
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    client.put("balance", "bad").wait().unwrap();
    let old = files(&here.join("b"), "");

    let mut line = command(&cluster, here, "restore b --identity key --overwrite");
    let mut restore = Running(line.stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(restore.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with(word)));
    kill_process(Pid::from_child(&restore.0), Signal::STOP).unwrap();
    let mut backup = follow(&cluster, " --keep 1s");
    for _ in 0..3 {
        let (ranges, newest) = (|| files(&here.join("b"), "range-"), Now::read().wall);
        let last = ranges().pop();
        backup.until(|| ranges().pop() > last);
        backup.until(|| points(&cluster).first().is_some_and(|it| it.1 > newest));
    }
    assert!(old.iter().all(|path| path.exists()));
    if word == "Waiting" && files(&here.join("b"), ".restoring").is_empty() {
        // It may have been stopped while it connected, which fails its call.
        drop(restore);
    } else {
        kill_process(Pid::from_child(&restore.0), Signal::CONT).unwrap();
        let said = Vec::from_iter(said);
        assert!(restore.0.wait().unwrap().success(), "{said:?}");
        assert_eq!(client.get("balance").wait().unwrap(), Some("good".into()));
    }
    backup.until(|| !old.iter().any(|path| path.exists()));
}

#[test]
fn a_killed_restore_keeps_its_point_and_does_not_choose_it_for_a_later_one() {
    let (cluster, target) = (with_a_key(1), TestCluster::start(1));
    let (client, here) = (cluster.client(), cluster.dir.path());
    client.put("balance", "good").wait().unwrap();
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    let (time, old) = (points(&cluster).remove(0).0, files(&here.join("b"), ""));
    let (restore, bookmarks) =
        ("restore b --identity key --overwrite", || files(&here.join("b"), ".restoring"));
    // Its last check fails at this record, so it can't end before it is killed.
    let thief = rubbish_writer(&cluster);
    thief.put("obstacle", "rubbish").wait().unwrap();
    client.put("balance", "bad").wait().unwrap();
    let mut killed =
        Running(command(&cluster, here, restore).stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(killed.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with("Deleted")));
    drop(killed);
    thief.delete("obstacle").wait().unwrap();

    client.put("balance", "worse").wait().unwrap();
    let mut backup = follow(&cluster, " --keep 1s --skip-unreadable");
    for _ in 0..3 {
        let (ranges, newest) = (|| files(&here.join("b"), "range-"), Now::read().wall);
        let last = ranges().pop();
        backup.until(|| ranges().pop() > last);
        backup.until(|| points(&cluster).first().is_some_and(|it| it.1 > newest));
    }
    let elsewhere = restored(&cluster, &target, &format!(" --at {time}"));
    assert_eq!(elsewhere.get("balance").wait().unwrap(), Some("good".into()));
    assert_eq!(bookmarks().len(), 1);
    // Nothing shows whether this is a second run, or a restore after another accident.
    fails(
        quorate(&cluster, here, &format!("{restore} --skip-unreadable")),
        &format!("--at {time}"),
    );
    assert_eq!(client.get("balance").wait().unwrap(), Some("worse".into()));
    succeeds(quorate(&cluster, here, &format!("{restore} --skip-unreadable --at {time}")));
    assert_eq!(client.get("balance").wait().unwrap(), Some("good".into()));
    backup.until(|| !old.iter().chain(&bookmarks()).any(|path| path.exists()));
}

#[test]
fn no_point_takes_its_time_from_a_wrong_clock() {
    let cluster = with_a_key(1);
    let backup = |shift, options: &str| {
        let line = format!("backup {options} --recipient key.pub --json");
        let mut command = command(&cluster, cluster.dir.path(), &line);
        shift_clock(&mut command, shift).output().unwrap()
    };
    cluster.client().put("k", "v").wait().unwrap();
    succeeds(backup("+0", "base"));
    for shift in ["-1h", "+1h"] {
        fails(backup(shift, "full"), "clock");
        fails(backup(shift, &format!("b{shift} --base base")), "clock");
    }
    // A clock that is only a little slow does not date a point before a write that it has.
    for (shift, options) in [("-1.5s", "full"), ("+0", "b+1h --base base")] {
        let (began, said) = (Now::read().wall, succeeds(backup(shift, options)));
        let time = serde_json::from_str::<Value>(&said).unwrap()["time"].clone();
        let time = humantime::parse_rfc3339(time.as_str().unwrap()).unwrap();
        let time = time.duration_since(UNIX_EPOCH).unwrap().as_micros() as u64;
        assert!((began..Now::read().wall).contains(&time), "{said}");
        // A point's instant follows its ranges, however long those took.
        let directory = cluster.dir.path().join(options.split(' ').next().unwrap());
        for range in files(&directory, "range-") {
            let written = range.metadata().unwrap().modified().unwrap();
            assert!(written <= UNIX_EPOCH + Duration::from_micros(time), "{said}");
        }
    }
}

#[test]
fn an_append_adds_only_its_pages() {
    let (cluster, target) = (with_a_key(1), TestCluster::start(1));
    let (client, directory) = (cluster.client(), cluster.dir.path().join("b"));
    client
        .put_whole("log", Data::List((0..2000).map(element).collect()).encode().unwrap())
        .wait()
        .unwrap();
    let bytes =
        || files(&directory, "part-").iter().map(|it| it.metadata().unwrap().len()).sum::<u64>();
    let mut backup = follow(&cluster, "");
    next_point(&cluster, &mut backup);
    let before = bytes();
    client.execute(List::new("log").push_back([element(2000)])).wait().unwrap();
    (0..2).for_each(|_| drop(next_point(&cluster, &mut backup)));
    assert!(bytes() - before < 200_000, "{before} and then {}", bytes());
    drop(backup);
    assert!(
        elements(&restored(&cluster, &target, ""), "log").into_iter().eq((0..2001).map(element))
    );
}

#[test]
fn shards_make_one_backup_in_any_order_and_keep_what_was_copied() {
    let (cluster, target) = (with_a_key(2), TestCluster::start(1));
    let (mut expected, here) = (fill(&cluster), cluster.dir.path());
    let shard = |options: &str| format!("backup b --recipient key.pub{options}");
    assert!(succeeds(quorate(&cluster, here, &shard(" --shard 3/3"))).contains("The last shard"));
    fails(quorate(&cluster, here, "check-backup b --identity key"), "not a finished backup");
    let copied = snapshot_of(&here.join("b"));
    for (name, value) in expected.iter_mut().step_by(10) {
        *value = "changed".into();
        cluster.client().put(name, value).wait().unwrap();
    }
    let others =
        [" --shard 1/3", " --shard 2/3"].map(|it| Running::start(&cluster, here, &shard(it)));
    others.into_iter().for_each(|mut it| assert!(it.0.wait().unwrap().success()));
    assert_eq!(points(&cluster).len(), 1);
    restored(&cluster, &target, "");
    assert!(contents(&target) == expected);

    // The point rests on the ranges of the first run.
    for path in copied.keys().filter(|path| !path.ends_with("step-0000000000")) {
        fs::remove_file(path).unwrap();
        let name = path.file_name().unwrap().to_str().unwrap();
        fails(quorate(&cluster, here, "check-backup b --identity key"), name);
        fs::write(path, &copied[path]).unwrap();
    }
    fails(quorate(&cluster, here, &shard(" --shard 4/3")), "I/N");
}

#[test]
fn a_backup_copies_again_what_has_been_taken_from_it() {
    let (cluster, target) = (with_a_key(1), TestCluster::start(1));
    let (client, directory) = (cluster.client(), cluster.dir.path().join("b"));
    let mut backup = follow(&cluster, "");
    next_point(&cluster, &mut backup);
    client.put("k", "v").wait().unwrap();
    let lost = next_point(&cluster, &mut backup);
    files(&directory, "part-").iter().for_each(|part| fs::remove_file(part).unwrap());
    let check = |options: &str| {
        quorate(&cluster, cluster.dir.path(), &format!("check-backup b --identity key{options}"))
    };
    backup.until(|| check(" --at 2200-01-01T00:00:00Z").status.success());
    drop(backup);
    fails(check(""), "part-");
    fails(check(&format!(" --at {lost}")), "part-");
    assert_eq!(restored(&cluster, &target, "").get("k").wait().unwrap(), Some("v".into()));
}

#[test]
fn a_restore_takes_no_earlier_point_in_place_of_one_that_it_cannot_read() {
    let (cluster, target) = (with_a_key(1), TestCluster::start(1));
    let (client, here, mut backup) = (cluster.client(), cluster.dir.path(), follow(&cluster, ""));
    for value in ["1", "2", "3", "4", "5"] {
        client.put("k", value).wait().unwrap();
        next_point(&cluster, &mut backup);
    }
    drop(backup);
    let (points, steps) = (points(&cluster), files(&here.join("b"), "step-"));
    let restore = |time: &str| {
        quorate(&target, here, &format!("restore b --identity key{} --at {time}", signer(&cluster)))
    };
    fails(restore("2020-01-01T00:00:00Z"), &format!("first restore point is {}", points[0].0));
    fails(restore("2020-01-01T00:00:00"), "with its zone");
    // The newest steps are all points, unless one was skipped, which adds no step.
    let (step, (time, _)) = (&steps[steps.len() - 2], &points[points.len() - 2]);
    let (name, intact) = (step.file_name().unwrap().to_str().unwrap(), fs::read(step).unwrap());
    let spoilers: [&dyn Fn(); 3] = [
        &|| fs::write(step, &intact[..intact.len() - 9]).unwrap(),
        &|| _ = fs::copy(&steps[steps.len() - 3], step).unwrap(),
        &|| fs::remove_file(step).unwrap(),
    ];
    for spoil in spoilers {
        spoil();
        [time, "2200-01-01T00:00:00Z"].into_iter().for_each(|time| fails(restore(time), name));
        assert!(contents(&target).is_empty());
    }
    succeeds(restore(&points[0].0));
}

#[test]
fn a_copy_of_a_growing_backup_gives_its_newest_whole_point_and_says_so() {
    let (cluster, target) = (with_a_key(1), TestCluster::start(1));
    let (client, here) = (cluster.client(), cluster.dir.path());
    let all = || files(&here.join("b"), "");
    let add_point = |value: &str| {
        client.put("k", value).wait().unwrap();
        next_point(&cluster, &mut follow(&cluster, ""));
    };
    add_point("old");
    let old = all();
    ["newer", "newest"].into_iter().for_each(add_point);
    let time = points(&cluster).pop().unwrap().0;
    for kind in ["step-", "part-"] {
        let lost =
            Vec::from_iter(files(&here.join("b"), kind).into_iter().filter(|it| !old.contains(it)));
        let lost = if kind == "step-" { &lost[..1] } else { &lost[..] };
        lost.iter().for_each(|it| fs::rename(it, it.with_added_extension("gone")).unwrap());
        let check = "check-backup b --identity key";
        assert!(succeeds(quorate(&cluster, here, check)).contains("newest whole point"));
        fails(quorate(&cluster, here, &format!("{check} --at {time}")), kind);
        assert_eq!(restored(&cluster, &target, "").get("k").wait().unwrap(), Some("old".into()));
        lost.iter().for_each(|it| fs::rename(it.with_added_extension("gone"), it).unwrap());
    }
}

/// If this fails, the format needs a new version.
#[test]
fn a_backup_of_the_first_release_with_points_restores() {
    let (cluster, fixture) =
        (TestCluster::start(1), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/points"));
    let (here, read) =
        (cluster.dir.path(), |name| fs::read_to_string(format!("{fixture}/{name}")).unwrap());
    quorate_files::create_private(&here.join("key"), read("backup.key").as_bytes()).unwrap();
    let opening = format!("{fixture}/backup --identity key --signer {}", read("signer").trim());
    let summary = succeeds(quorate(&cluster, here, &format!("check-backup {opening} --json")));
    let first = serde_json::from_str::<Value>(&summary).unwrap()["points"][0]["time"].clone();
    for (at, expected) in [(first.as_str().unwrap(), "1"), ("2200-01-01T00:00:00Z", "2")] {
        delete_all(&cluster);
        succeeds(quorate(&cluster, here, &format!("restore {opening} --at {at}")));
        let (client, found) = (cluster.client(), contents(&cluster));
        assert_eq!(
            (&found[&b"changed"[..]][..], found.contains_key(&b"deleted"[..])),
            (expected.as_bytes(), expected == "1")
        );
        assert!(elements(&client, "list").into_iter().eq((0..20).map(element)));
        let brief = succeeds(quorate(&cluster, here, "export -"));
        assert!(brief.contains(r#""hash":{"a":"b"},"expires_at_us":9000000000000000"#), "{brief}");
    }
}
