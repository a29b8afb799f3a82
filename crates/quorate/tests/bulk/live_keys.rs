//! Imports and restores into a namespace that is in use.

use quorate_client::{Content, Entry, Loader};
use serde_json::json;

use super::pipes::shell;
use super::*;

/// A time in 2027.
const IN_NANOSECONDS: u64 = 1_800_000_000_000_000_000;

fn pairs(pairs: &[(&str, &str)]) -> Contents {
    pairs.iter().map(|&(name, value)| (name.into(), value.into())).collect()
}

fn line(key: &str, value: &str) -> String {
    format!("{}\n", json!({ "key": key, "value": value }))
}

#[test]
fn an_import_replaces_a_live_value_only_if_it_is_told_to() {
    let cluster = TestCluster::start(1);
    let file = [line("new", "1"), line("same", "2"), line("live", "3")].concat();
    fs::write(cluster.dir.path().join("in"), file).unwrap();
    for import in ["quorate import in", "cat in | quorate import -"] {
        delete_all(&cluster);
        succeeds(shell(&cluster, "quorate put same 2; quorate put live 100"));
        fails(shell(&cluster, import), "1 key (line 3); pass --overwrite");
        assert_eq!(contents(&cluster), pairs(&[("same", "2"), ("live", "100")]));
        let said = succeeds(shell(&cluster, &format!("{import} --keep-changes --json")));
        assert!(said.starts_with(r#"{"changed_since":1,"keys":2}"#), "{said}");
        assert_eq!(contents(&cluster), pairs(&[("new", "1"), ("same", "2"), ("live", "100")]));
        succeeds(shell(&cluster, &format!("{import} --overwrite")));
        assert_eq!(contents(&cluster), pairs(&[("new", "1"), ("same", "2"), ("live", "3")]));
    }
}

#[test]
fn a_later_batch_replaces_the_imports_own_value_even_after_a_stop() {
    let cluster = TestCluster::start(1);
    let (here, batch) = (cluster.dir.path(), |value| line("k", value).repeat(1 << 15));
    fs::write(here.join("in"), batch("1") + &batch("2") + "oops").unwrap();
    fails(quorate(&cluster, here, "import in"), "in:65537");
    fs::write(here.join("in"), batch("1") + &batch("2") + &line("k", "3")).unwrap();
    succeeds(quorate(&cluster, here, "import in"));
    assert_eq!(contents(&cluster), pairs(&[("k", "3")]));
}

#[test]
fn a_conditional_put_names_the_keys_that_it_left() {
    let cluster = TestCluster::start(1);
    succeeds(shell(&cluster, "quorate put same new; quorate put live old"));
    let mut loader = Loader::new(&cluster.client());
    for name in ["absent", "same", "live"] {
        let entry = Entry { name: name.into(), value: "new".into(), ..Entry::default() };
        loader.put_if(entry, |held| held.is_none()).unwrap();
    }
    loader.drain().unwrap();
    assert_eq!(loader.take_refused(), [b"live"]);
    assert_eq!(contents(&cluster), pairs(&[("absent", "new"), ("same", "new"), ("live", "old")]));
}

#[test]
fn an_import_refuses_a_deadline_in_another_unit_and_counts_those_that_have_passed() {
    let cluster = TestCluster::start(1);
    let import = |key: &str, deadline: u64, options: &str| {
        let line = json!({ "key": key, "value": "new", "expires_at_us": deadline });
        shell(&cluster, &format!("echo '{line}' | quorate import - {options}"))
    };
    cluster.client().put("k", "live").wait().unwrap();
    for deadline in [0, 4_000_000_000, 4_000_000_000_000, IN_NANOSECONDS, u64::MAX] {
        fails(import("k", deadline, "--overwrite"), "-:1: `expires_at_us` counts microseconds");
    }
    let in_2017 = 1_500_000_000_000_000;
    fails(import("k", in_2017, ""), "--overwrite");
    let said = succeeds(import("other", in_2017, "--json"));
    assert!(
        said.contains(r#""expired":1"#) && said.contains("1 key had already expired"),
        "{said}"
    );
    assert_eq!(contents(&cluster), pairs(&[("k", "live")]));
}

#[test]
fn an_export_imports_whatever_its_deadlines() {
    let cluster = TestCluster::start(1);
    let content = |name| Content { deadline: Some(IN_NANOSECONDS), ..Content::string(name) };
    let client = cluster.client();
    for name in ["a", "b", "c"] {
        client.put_content(name, content(name)).wait().unwrap();
    }
    succeeds(shell(&cluster, "quorate export out"));
    delete_all(&cluster);
    succeeds(shell(&cluster, "quorate import - < out"));
    assert_eq!(client.get_content("b").wait().unwrap().unwrap().deadline, Some(IN_NANOSECONDS));
}

/// Leaves a backup with a balance of 100, and a namespace that has paid for an order since.
fn paid_since_the_backup() -> TestCluster {
    let cluster = TestCluster::start(2);
    let script = "quorate put balance 100; quorate backup-key key
        quorate backup b --recipient key.pub; quorate put balance 60; quorate put order paid";
    succeeds(shell(&cluster, script));
    cluster
}

#[test]
fn an_overwriting_restore_gives_the_backups_state_and_a_merge_keeps_other_keys() {
    let cluster = paid_since_the_backup();
    succeeds(shell(&cluster, "quorate restore b --identity key --merge"));
    assert_eq!(contents(&cluster), pairs(&[("balance", "100"), ("order", "paid")]));
    let said = succeeds(shell(&cluster, "quorate restore b --identity key --overwrite --json"));
    assert!(said.contains(r#""deleted":1"#), "{said}");
    assert_eq!(contents(&cluster), pairs(&[("balance", "100")]));
}

#[test]
fn a_merge_writes_nothing_if_any_one_part_is_damaged() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    // These are more than the restore keeps unsent, and it reads a long list's pages only after them.
    (0..30).for_each(|n| _ = client.put(format!("{n}"), vec![1; MAX_VALUE]).wait().unwrap());
    let elements = (0..4000).map(|n| format!("{n:0200}"));
    let push = quorate_client::collections::Command::raw(
        ["RPUSH".into(), "list".into()].into_iter().chain(elements),
    );
    client.execute(push).wait().unwrap();
    succeeds(shell(&cluster, "quorate backup-key key; quorate backup b --recipient key.pub"));
    delete_all(&cluster);
    let parts = files(&cluster.dir.path().join("b"), "part-");
    assert!(parts.len() > 2);
    for part in parts {
        let mut bytes = fs::read(&part).unwrap();
        let mut flip = || {
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(&part, &bytes).unwrap();
        };
        flip();
        fails(shell(&cluster, "quorate restore b --identity key --merge"), "b/part-");
        assert_eq!(contents(&cluster).len(), 0);
        flip();
    }
}

#[test]
fn a_damaged_backup_replaces_and_deletes_nothing() {
    let cluster = paid_since_the_backup();
    let script = "quorate put balance 100; quorate backup c --base b --recipient key.pub
        quorate put balance 5; quorate put later 1; rm c/part-0000000000-*";
    succeeds(shell(&cluster, script));
    let before = contents(&cluster);
    for option in ["--overwrite", "--merge"] {
        let restore = format!("quorate restore c --identity key {option}");
        fails(shell(&cluster, &restore), "c/part-");
        assert_eq!(contents(&cluster), before);
    }
}

#[test]
fn an_overwriting_restore_does_not_pass_over_a_record_that_it_cannot_delete() {
    let cluster = paid_since_the_backup();
    rubbish_writer(&cluster).put("rubbish", "b").wait().unwrap();
    let restore = "quorate restore b --identity key --overwrite";
    fails(shell(&cluster, restore), "--skip-unreadable");
    assert_eq!(succeeds(shell(&cluster, "quorate list --skip-unreadable 2>&-")), "balance\n");
    let said = succeeds(shell(&cluster, &format!("{restore} --skip-unreadable")));
    assert!(said.contains("Left out 1 unreadable record."), "{said}");
}
