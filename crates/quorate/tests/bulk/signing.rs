//! Whose backups are trusted, and checking one without a cluster.

use quorate_client::Options;
use quorate_client::rotation::Rotator;
use serde_json::Value;

use super::*;

const BACKUP: &str = "backup b --recipient key.pub";

/// Runs the command with no configuration.
fn offline(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
    command.current_dir(directory).env_remove("QUORATE_CONFIG").args(arguments.split(' '));
    command.output().unwrap()
}

#[test]
fn only_a_backup_by_a_trusted_credential_restores() {
    let (ours, theirs) = (TestCluster::start(1), TestCluster::start(1));
    let here = ours.dir.path();
    theirs.client().put("balance", "forged").wait().unwrap();
    succeeds(quorate(&ours, here, "backup-key key"));
    succeeds(quorate(&theirs, here, BACKUP));

    let restore = "restore b --identity key";
    for options in ["", " --overwrite", " --allow-unsigned", &signer(&ours)] {
        fails(quorate(&ours, here, &format!("{restore}{options}")), "not a trusted signer");
    }
    fails(quorate(&theirs, here, &format!("{restore}{}", signer(&ours))), "not a trusted signer");
    let weak = format!("{restore} --signer {}", "00".repeat(32));
    fails(quorate(&ours, here, &weak), "mistyped");
    assert!(contents(&ours).is_empty());

    succeeds(quorate(&ours, here, &format!("{restore}{}{}", signer(&ours), signer(&theirs))));
    assert!(contents(&ours) == contents(&theirs));
}

#[test]
fn another_namespaces_backup_replaces_no_key_unasked() {
    let (ours, theirs) = (TestCluster::start(1), TestCluster::start(1));
    let here = ours.dir.path();
    ours.client().put("balance", "ours").wait().unwrap();
    theirs.client().put("balance", "theirs").wait().unwrap();
    succeeds(quorate(&ours, here, "backup-key key"));
    succeeds(quorate(&theirs, here, BACKUP));

    let restore = format!("restore b --identity key{}{}", signer(&ours), signer(&theirs));
    for option in ["--overwrite", "--merge"] {
        fails(quorate(&ours, here, &format!("{restore} {option}")), "--allow-other-namespace");
        assert_eq!(contents(&ours)[&b"balance"[..]], b"ours");
    }
    succeeds(quorate(&ours, here, &format!("{restore} --merge --allow-other-namespace")));
    assert!(contents(&ours) == contents(&theirs));
    // Nothing is left to lose.
    succeeds(quorate(&ours, here, &format!("{restore} --merge")));
}

#[test]
fn a_revoked_signers_backup_does_not_restore_unasked() {
    for has_charter in [false, true] {
        let cluster = TestCluster::start(1);
        let (here, thief) = (cluster.dir.path(), use_new_credential(&cluster, Role::Reader));
        succeeds(quorate(&cluster, here, "backup-key key"));
        succeeds(quorate(&cluster, here, BACKUP));
        use_new_credential(&cluster, Role::Writer);
        let restore = format!("restore b --identity key --signer {thief}");
        succeeds(quorate(&cluster, here, &restore));

        let (owner, key) = (&cluster.owner, thief.parse().unwrap());
        if has_charter {
            let options = Options { timeout: cluster::PATIENCE, ..Options::default() };
            Rotator::open(owner, cluster.map.clone(), options, None)
                .unwrap()
                .revoke(&[key])
                .unwrap();
        } else {
            cluster.admin().deliver(&cluster.revocation(key), cluster::PATIENCE);
        }
        fails(quorate(&cluster, here, &restore), "has been revoked");
        succeeds(quorate(&cluster, here, &format!("{restore} --allow-revoked")));
    }
}

#[test]
fn a_readers_backup_is_checked_with_no_cluster() {
    let (cluster, scratch) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let (count, here) = (fill(&cluster).len(), scratch.path());
    let reader = use_new_credential(&cluster, Role::Reader);
    succeeds(quorate(&cluster, here, "backup-key key"));
    assert!(succeeds(quorate(&cluster, here, BACKUP)).contains(&reader));
    let namespace = cluster.owner.namespace().to_string();
    drop(cluster);

    fails(offline(here, "check-backup b --identity key"), "--signer");
    let check = format!("check-backup b --identity key --signer {reader} --json");
    let summary: Value = serde_json::from_str(&succeeds(offline(here, &check))).unwrap();
    assert_eq!(summary["keys"], count);
    assert!(summary["signer"] == reader && summary["namespace"] == namespace, "{summary}");

    let part = files(&here.join("b"), "part-").remove(0);
    let mut bytes = fs::read(&part).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&part, bytes).unwrap();
    fails(offline(here, &check), "is damaged");
    fs::remove_file(&part).unwrap();
    fails(offline(here, &check), part.file_name().unwrap().to_str().unwrap());
}

#[test]
fn a_backup_does_not_sign_the_parts_that_another_credential_left() {
    let (cluster, scratch) = (TestCluster::start(2), tempfile::tempdir().unwrap());
    let (count, here) = (fill_two_parts(&cluster).len(), scratch.path());
    succeeds(quorate(&cluster, here, "backup-key key"));
    plant_a_late_obstacle(&cluster);
    fails(quorate(&cluster, here, BACKUP), "unreadable");
    let left = files(&here.join("b"), "");

    use_new_credential(&cluster, Role::Reader);
    let backup = format!("{BACKUP} --skip-unreadable");
    fails(quorate(&cluster, here, &backup), "not made with this credential");
    // The files are put among those of an unfinished backup of its own.
    fs::rename(here.join("b"), here.join("other")).unwrap();
    fails(quorate(&cluster, here, BACKUP), "unreadable");
    files(&here.join("b"), "range-").iter().for_each(|range| fs::remove_file(range).unwrap());
    let left = Vec::from_iter(left.iter().filter(|path| !path.ends_with("step-0000000000")));
    for path in &left {
        fs::copy(here.join("other").join(path.file_name().unwrap()), path).unwrap();
    }
    succeeds(quorate(&cluster, here, &backup));
    left.iter().for_each(|path| fs::remove_file(path).unwrap());
    let said = succeeds(quorate(&cluster, here, "check-backup b --identity key"));
    assert!(said.contains(&format!("Checked {count} keys")), "{said}");
}

/// Replaces the credential in the cluster's configuration, and returns the new one's public key.
fn use_new_credential(cluster: &TestCluster, role: Role) -> String {
    let (path, access) = (credential_file(cluster), cluster.owner.issue(role, None));
    fs::remove_file(&path).unwrap();
    access.save(&path).unwrap();
    access.key.public().to_string()
}
