//! Backups that store only what has changed since another.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use quorate_client::Client;

use super::*;

fn backup(cluster: &TestCluster, here: &Path, arguments: &str) -> Output {
    quorate(cluster, here, &format!("backup {arguments} --recipient key.pub"))
}

/// The bytes of the parts that no other backup shares.
pub fn own_bytes(directory: &Path) -> u64 {
    let sizes = files(directory, "part-").into_iter().map(|part| part.metadata().unwrap());
    sizes.filter(|part| part.nlink() == 1).map(|part| part.len()).sum()
}

/// Makes a backup on which another would store nothing, and gives what it said. The last ten seconds' writes are
/// always read again.
pub fn settled_backup(cluster: &TestCluster, here: &Path, arguments: &str) -> String {
    let (began, name) = (Instant::now(), arguments.split(' ').next().unwrap());
    loop {
        let said = succeeds(backup(cluster, here, arguments));
        let next = succeeds(backup(cluster, here, &format!("probe --base {name}")));
        fs::remove_dir_all(here.join("probe")).unwrap();
        if next.contains("stores 0 changes") {
            return said;
        }
        fs::remove_dir_all(here.join(name)).unwrap();
        assert!(began.elapsed() < 4 * cluster::PATIENCE, "the watermark is stuck");
        std::thread::sleep(Duration::from_secs(3));
    }
}

/// Restores a backup of `from` into the emptied namespace of `to`, twice, since that must resume.
fn restored(from: &TestCluster, to: &TestCluster, here: &Path, name: &str) -> Contents {
    delete_all(to);
    let restore = format!("restore {name} --identity key{}", signer(from));
    (0..2).for_each(|_| _ = succeeds(quorate(to, here, &restore)));
    contents(to)
}

#[test]
fn each_backup_of_a_chain_restores_alone_to_its_own_state() {
    let (old, new) = (TestCluster::start(2), TestCluster::start(1));
    let (first, here, client) = (fill(&old), new.dir.path(), old.client());
    succeeds(quorate(&old, here, "backup-key key"));
    settled_backup(&old, here, "0");
    let full = own_bytes(&here.join("0"));

    client.put("user/1", "changed").wait().unwrap();
    client.put("created", "new").wait().unwrap();
    client.delete("user/2").wait().unwrap();
    futures_executor::block_on(client.expire("user/3", Some(Duration::from_secs(3600)))).unwrap();
    let second = contents(&old);
    assert!(settled_backup(&old, here, "1 --base 0").contains("stores 4 changes"));
    assert!(own_bytes(&here.join("1")) < full / 100);

    // Both go back to values that the first backup's parts still have.
    client.put("user/1", "balance 1").wait().unwrap();
    client.put("user/2", "balance 2").wait().unwrap();
    client.delete("created").wait().unwrap();
    assert!(settled_backup(&old, here, "2 --base 1").contains("stores 3 changes"));
    assert!(succeeds(backup(&old, here, "3 --base 2")).contains("stores 0 changes"));
    delete_all(&old);
    succeeds(backup(&old, here, "4 --base 3"));

    let states = [&first, &second, &first, &first, &Contents::new()];
    for (number, expected) in states.into_iter().enumerate() {
        let name = number.to_string();
        assert!(restored(&old, &new, here, &name) == *expected, "{name}");
        let export = succeeds(quorate(&new, here, "export -"));
        assert_eq!(export.contains("expires_at_us"), (1..4).contains(&number), "{name}");
        fs::remove_dir_all(here.join(name)).unwrap();
    }
}

fn set_grace(cluster: &mut TestCluster, seconds: u64) {
    for server in &mut cluster.servers {
        server.config.tuning.grace_seconds = seconds;
        server.start(|replica| replica);
    }
    cluster.wait_until_voting();
}

/// Waits until the servers can no longer list the changes since a backup.
fn outlast(cluster: &mut TestCluster, here: &Path, base: &str) {
    set_grace(cluster, 1);
    let began = Instant::now();
    while !succeeds(backup(cluster, here, &format!("probe --base {base}"))).contains("every key") {
        fs::remove_dir_all(here.join("probe")).unwrap();
        assert!(began.elapsed() < 4 * cluster::PATIENCE, "no delete is ever dropped");
        cluster.client().delete("tick").wait().unwrap();
        std::thread::sleep(Duration::from_millis(500));
    }
    fs::remove_dir_all(here.join("probe")).unwrap();
    set_grace(cluster, 3600);
}

/// Runs `action` while some of the keys that [`fill`] has put hold another value.
fn while_changed(client: &Client, numbers: Range<usize>, action: impl FnOnce()) {
    let put_all = |value: fn(usize) -> String| {
        let puts =
            Vec::from_iter(numbers.clone().map(|n| client.put(format!("user/{n}"), value(n))));
        puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    };
    put_all(|_| "brief".into());
    action();
    put_all(|n| format!("balance {n}"));
}

/// Links those files of `from` that `to` lacks, and whose names contain `word`.
fn add_files(from: &Path, to: &Path, word: &str) {
    fs::create_dir_all(to).unwrap();
    for file in files(from, "") {
        let name = file.file_name().unwrap().to_str().unwrap();
        if name.contains(word) && !to.join(name).exists() {
            fs::hard_link(&file, to.join(name)).unwrap();
        }
    }
}

#[test]
fn a_base_that_is_older_than_the_grace_still_has_the_unchanged_keys() {
    let (mut old, new) = (TestCluster::start(2), TestCluster::start(1));
    let (first, here, client) = (fill(&old), new.dir.path(), old.client());
    succeeds(quorate(&old, here, "backup-key key"));
    // No step may have the keys, since that would outrank every range.
    let settle = |name| _ = settled_backup(&old, here, name);
    settle("filled");
    succeeds(backup(&old, here, "0 --shard 1/2"));
    add_files(&here.join("0"), &here.join("late"), "");
    succeeds(backup(&old, here, "0 --shard 2/2"));
    let full =
        files(&here.join("0"), "part-").iter().map(|it| it.metadata().unwrap().len()).sum::<u64>();
    // A second process copies the same slots after that point, while some keys have other values.
    while_changed(&client, 200..400, || _ = succeeds(backup(&old, here, "late --shard 2/2")));
    settle("changed");

    client.put("user/1", "changed").wait().unwrap();
    client.put("user/4", "balance 4").wait().unwrap();
    client.put("created", "new").wait().unwrap();
    client.delete("user/2").wait().unwrap();
    futures_executor::block_on(client.expire("user/3", Some(Duration::from_secs(3600)))).unwrap();
    let second = contents(&old);
    outlast(&mut old, here, "0");
    // Each shard goes on with what the other has left, and a key goes back after it was compared.
    while_changed(&client, 100..120, || _ = succeeds(backup(&old, here, "1 --base 0 --shard 1/2")));
    fails(quorate(&old, here, "check-backup 1 --identity key"), "not a finished backup");
    add_files(&here.join("late"), &here.join("1"), "-0000000000-");
    let stores_little = |name: &str, said: String| {
        let changes: usize =
            said.split("stores ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
        assert!(changes < 60 && own_bytes(&here.join(name)) < full / 10, "{said}");
    };
    stores_little("1", succeeds(backup(&old, here, "1 --base 0 --shard 2/2")));

    // Both go back to values that the first backup's parts still have.
    client.put("user/1", "balance 1").wait().unwrap();
    client.put("user/2", "balance 2").wait().unwrap();
    client.delete("created").wait().unwrap();
    outlast(&mut old, here, "1");
    let said = succeeds(backup(&old, here, "2 --base 1"));
    assert!(said.contains("Comparing every key"), "{said}");
    stores_little("2", said);
    for (name, expected) in [("0", &first), ("1", &second), ("2", &first)] {
        assert!(restored(&old, &new, here, name) == *expected, "{name}");
        let export = succeeds(quorate(&new, here, "export -"));
        assert_eq!(export.contains("expires_at_us"), name != "0", "{name}");
        fs::remove_dir_all(here.join(name)).unwrap();
    }
}

#[test]
fn an_interrupted_one_is_not_its_base_and_resumes_with_or_without_it() {
    let (old, new) = (TestCluster::start(2), TestCluster::start(1));
    let here = new.dir.path();
    fill(&old);
    succeeds(quorate(&old, here, "backup-key key"));
    settled_backup(&old, here, "base");
    let client = old.client();
    (0..60).for_each(|n| _ = client.put(format!("user/{n}"), "changed").wait().unwrap());
    let expected = contents(&old);
    plant_a_late_obstacle(&old);
    for line in ["resumed --base base", "anew --base base"] {
        fails(backup(&old, here, line), "unreadable");
    }
    fails(quorate(&old, here, "check-backup anew --identity key"), "not a finished backup");

    let said = succeeds(backup(&old, here, "resumed --base base --skip-unreadable"));
    assert!(said.contains("stores 61 changes"), "{said}");
    succeeds(backup(&old, here, "anew --skip-unreadable"));
    for name in ["base", "resumed", "anew"] {
        assert_eq!(restored(&old, &new, here, name) == expected, name != "base", "{name}");
    }
}

#[test]
fn a_base_that_is_damaged_or_anothers_is_refused() {
    let (ours, theirs) = (TestCluster::start(1), TestCluster::start(1));
    let here = ours.dir.path();
    ours.client().put("name", "value").wait().unwrap();
    for key in ["key", "other"] {
        succeeds(quorate(&ours, here, &format!("backup-key {key}")));
    }
    succeeds(backup(&ours, here, "base"));
    fails(backup(&ours, here, "next --base missing"), "not a finished backup");
    fails(backup(&theirs, here, "next --base base"), "not made with this credential");
    fails(
        quorate(&ours, here, "backup next --base base --recipient other.pub"),
        "another backup key",
    );

    let while_damaged = |name: &str, action: &dyn Fn() -> Output| {
        for file in files(&here.join(name), "").iter().filter(|it| !it.ends_with("step-0000000000"))
        {
            let intact = fs::read(file).unwrap();
            fs::write(file, &intact[1..]).unwrap();
            fails(action(), file.strip_prefix(here).unwrap().to_str().unwrap());
            fs::write(file, intact).unwrap();
        }
    };
    while_damaged("base", &|| backup(&ours, here, "next --base base"));
    succeeds(backup(&ours, here, "next --base base"));
    let check = || quorate(&ours, here, "check-backup next --identity key");
    while_damaged("next", &check);
    assert!(succeeds(check()).contains("Checked 1 key"));
}
