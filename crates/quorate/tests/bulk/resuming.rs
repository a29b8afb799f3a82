//! Jobs that are run again after their files, or the namespace, have changed.

use std::os::unix::fs::symlink;
use std::process::Stdio;
use std::time::SystemTime;

use quorate_protocol::crypto::Cluster;
use quorate_protocol::record::Namespace;
use sha2::{Digest, Sha256};

use super::*;

const BACKUP: &str = "backup b --recipient key.pub";

fn restore(from: &TestCluster) -> String {
    format!("restore b --identity key{}", signer(from))
}

fn change_all(cluster: &TestCluster) -> Contents {
    let client = cluster.client();
    let puts: Vec<_> = contents(cluster).keys().map(|name| client.put(name, "changed")).collect();
    puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    contents(cluster)
}

fn copy(directory: &Path, from: &str, to: &str) {
    assert!(
        Command::new("cp")
            .args(["-a", from, to])
            .current_dir(directory)
            .status()
            .unwrap()
            .success()
    );
}

/// Moves a checkpoint's time of saving into the past.
fn age(path: &Path, kind: &str, seconds: u64) {
    let line = fs::read_to_string(path).unwrap();
    let mut payload = hex::decode(line.trim().rsplit(':').next().unwrap()).unwrap();
    payload.truncate(payload.len() - 4);
    let mut rest = &payload[..];
    let (subject, saved): ((Cluster, Namespace), u64) =
        borsh::BorshDeserialize::deserialize(&mut rest).unwrap();
    assert!(saved.abs_diff(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()) < 600);
    let payload = [&borsh::to_vec(&(subject, saved - seconds)).unwrap(), rest].concat();
    let prefix = format!("quorate-public:{kind}:1:");
    let checksum = Sha256::new_with_prefix(&prefix).chain_update(&payload).finalize();
    fs::write(path, prefix + &hex::encode(payload) + &hex::encode(&checksum[..4])).unwrap();
}

fn lines(count: usize) -> String {
    (0..count).map(|n| format!("{{\"key\":\"k{n}\",\"value\":\"v{n}\"}}\n")).collect()
}

/// Leaves 50 keys imported, and a checkpoint. The file is then mended.
fn interrupt_import(cluster: &TestCluster) {
    let here = cluster.dir.path();
    fs::write(here.join("in"), lines(50) + "oops").unwrap();
    fails(quorate(cluster, here, "import in"), "in:51");
    fs::write(here.join("in"), lines(60)).unwrap();
}

#[test]
fn an_import_never_succeeds_on_the_strength_of_an_earlier_run_that_was_undone() {
    let cluster = TestCluster::start(1);
    let (client, here) = (cluster.client(), cluster.dir.path());
    interrupt_import(&cluster);
    client.delete("k49").wait().unwrap();
    fails(quorate(&cluster, here, "import in"), "delete \"in.checkpoint\"");
    assert_eq!(contents(&cluster).len(), 49, "the run that stopped has written");
    fs::remove_file(here.join("in.checkpoint")).unwrap();
    succeeds(quorate(&cluster, here, "import in"));
    let all = (0..60).map(|n| (format!("k{n}").into_bytes(), format!("v{n}").into_bytes()));
    assert!(contents(&cluster) == all.collect());

    // The whole of the earlier run is undone, as by a restore of the disks.
    interrupt_import(&cluster);
    delete_all(&cluster);
    fails(quorate(&cluster, here, "import in"), "delete \"in.checkpoint\"");
    assert!(contents(&cluster).is_empty());
    fs::remove_file(here.join("in.checkpoint")).unwrap();

    interrupt_import(&cluster);
    client.put("k7", "newer").wait().unwrap();
    fails(quorate(&cluster, here, "import in"), "--keep-changes");
    let said = succeeds(quorate(&cluster, here, "import in --keep-changes --json"));
    assert!(said.starts_with(r#"{"changed_since":1,"keys":10}"#), "{said}");
    assert_eq!(client.get("k7").wait().unwrap(), Some("newer".into()));
}

#[test]
fn an_import_resumes_from_an_old_checkpoint_and_stops_at_one_that_is_cut_short() {
    let cluster = TestCluster::start(1);
    let here = cluster.dir.path();
    let checkpoint = here.join("in.checkpoint");
    interrupt_import(&cluster);
    age(&checkpoint, "import-checkpoint", 3700);
    assert!(succeeds(quorate(&cluster, here, "import in")).contains("Imported 10 keys"));
    assert_eq!(contents(&cluster).len(), 60);

    interrupt_import(&cluster);
    cluster.client().put("k7", "newer").wait().unwrap();
    fs::write(&checkpoint, &fs::read(&checkpoint).unwrap()[..90]).unwrap();
    fails(quorate(&cluster, here, "import in"), "checkpoint is damaged");
    assert_eq!(cluster.client().get("k7").wait().unwrap(), Some("newer".into()));
    fails(quorate(&cluster, here, "import in --checkpoint app.credential"), "kind is `credential`");
    fails(quorate(&cluster, here, "import in --checkpoint in"), "expected a Quorate");
}

#[test]
fn an_imports_checkpoint_is_private_and_confirms_no_guess() {
    let cluster = TestCluster::start(1);
    interrupt_import(&cluster);
    let path = cluster.dir.path().join("in.checkpoint");
    let hash = hex::encode(Sha256::digest(lines(50)));
    assert!(!fs::read_to_string(&path).unwrap().contains(&hash[..16]));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn an_earlier_restore_neither_stands_for_lost_keys_nor_permits_overwriting() {
    let (old, new) = (TestCluster::start(2), TestCluster::start(1));
    let (expected, here) = (fill_two_parts(&old), new.dir.path());
    succeeds(quorate(&old, here, "backup-key key"));
    succeeds(quorate(&old, here, BACKUP));
    let interrupt = || {
        delete_all(&new);
        succeeds(quorate(&new, here, &(restore(&old) + " --shard 1/2")));
        contents(&new)
    };

    assert!(!interrupt().is_empty());
    delete_all(&new);
    succeeds(quorate(&new, here, &restore(&old)));
    assert!(contents(&new) == expected);

    let written = interrupt();
    new.client().delete(written.keys().next().unwrap()).wait().unwrap();
    succeeds(quorate(&new, here, &restore(&old)));
    assert!(contents(&new) == expected);

    let written = interrupt();
    let unwritten = expected.keys().find(|name| !written.contains_key(*name)).unwrap();
    for live in [&unwritten[..], b"not in the backup"] {
        new.client().put(live, "live").wait().unwrap();
        let before = contents(&new);
        fails(quorate(&new, here, &restore(&old)), "--overwrite");
        assert!(contents(&new) == before);
        new.client().delete(live).wait().unwrap();
    }

    change_all(&new);
    succeeds(quorate(&new, here, &(restore(&old) + " --overwrite --allow-other-namespace")));
    assert!(contents(&new) == expected);
}

#[test]
fn a_job_that_is_run_again_keeps_no_old_value_of_its_earlier_run() {
    let (old, new) = (TestCluster::start(2), TestCluster::start(1));
    let here = new.dir.path();
    let mut expected = fill_two_parts(&old);
    succeeds(quorate(&old, here, "backup-key key"));
    plant_a_late_obstacle(&old);
    for job in [BACKUP, "export e"] {
        fails(quorate(&old, here, job), "unreadable");
    }
    assert!(here.join("e.partial").metadata().unwrap().len() > 0);
    let cut = |path: &Path| fs::write(path, &fs::read(path).unwrap()[..100]).unwrap();
    cut(&here.join("e.checkpoint"));
    let client = old.client();
    let deleted = Vec::from_iter(expected.extract_if(.., |name, _| name.ends_with(b"7")));
    let deletes = deleted.iter().map(|(name, _)| client.delete(name));
    let puts =
        Vec::from_iter(expected.keys().map(|name| client.put(name, "changed")).chain(deletes));
    puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    expected.values_mut().for_each(|value| *value = "changed".into());

    for (job, undo) in [(BACKUP, &restore(&old)[..]), ("export e", "import e")] {
        let said = succeeds(quorate(&old, here, &format!("{job} --skip-unreadable --json")));
        assert!(said.contains("Left out 1 ") && said.contains(r#""skipped":1"#), "{said}");
        delete_all(&new);
        succeeds(quorate(&new, here, undo));
        assert!(contents(&new) == expected);
    }
    fails(quorate(&old, here, BACKUP), "never overwrites");
}

#[test]
fn an_export_that_is_run_again_writes_only_to_its_own_file() {
    let cluster = TestCluster::start(2);
    let (expected, scratch) = (fill(&cluster), tempfile::tempdir().unwrap());
    let here = scratch.path();
    plant_a_late_obstacle(&cluster);
    fails(quorate(&cluster, here, "export e"), "unreadable");
    let (partial, elsewhere) = (here.join("e.partial"), here.join("elsewhere"));
    fails(quorate(&cluster, here, "import e.partial"), "cut short");
    let before = fs::read(&partial).unwrap();

    fs::rename(&partial, &elsewhere).unwrap();
    let make_readable = || {
        fs::write(&partial, &before).unwrap();
        fs::set_permissions(&partial, fs::Permissions::from_mode(0o644)).unwrap();
    };
    let plants: [&dyn Fn(); 3] = [
        &|| symlink(&elsewhere, &partial).unwrap(),
        &|| fs::hard_link(&elsewhere, &partial).unwrap(),
        &make_readable,
    ];
    for plant in plants {
        plant();
        fails(quorate(&cluster, here, "export e"), "not the file that this export made");
        assert!(fs::read(&partial).unwrap() == before);
        fs::remove_file(&partial).unwrap();
    }

    fs::write(&elsewhere, String::from_utf8(before).unwrap().replace("balance", "BALANCE"))
        .unwrap();
    fs::rename(&elsewhere, &partial).unwrap();
    succeeds(quorate(&cluster, here, "export e --skip-unreadable"));
    let new = TestCluster::start(1);
    succeeds(quorate(&new, here, "import e"));
    assert!(contents(&new) == expected);
}

#[test]
fn an_export_that_was_killed_after_its_rename_imports() {
    let (mut cluster, scratch) = (TestCluster::start(2), tempfile::tempdir().unwrap());
    let here = scratch.path();
    fill(&cluster);
    during_an_outage(&mut cluster, |down| fails(quorate(down, here, "export e"), "no quorum"));
    copy(here, "e.checkpoint", "left");
    succeeds(quorate(&cluster, here, "export e"));
    copy(here, "left", "e.checkpoint");
    fails(quorate(&cluster, here, "export e"), "never overwrites");
    succeeds(quorate(&cluster, here, "import e"));
}

#[test]
fn copies_of_a_job_that_race_leave_one_whole_result() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(1));
    let (expected, here) = (fill(&old), new.dir.path());
    succeeds(quorate(&old, here, "backup-key key"));
    let successes = |cluster: &TestCluster, line: &str| {
        let start = |_| command(cluster, here, line).stderr(Stdio::null()).spawn().unwrap();
        let copies: Vec<_> = (0..4).map(start).collect();
        copies
            .into_iter()
            .filter_map(|mut copy| copy.wait().unwrap().success().then_some(()))
            .count()
    };
    assert_eq!((successes(&old, "export e"), successes(&old, BACKUP)), (1, 1));
    assert_eq!(successes(&new, "import e"), 4);
    assert!(contents(&new) == expected);
    delete_all(&new);
    assert!(successes(&new, &restore(&old)) >= 1);
    assert!(contents(&new) == expected);
}
