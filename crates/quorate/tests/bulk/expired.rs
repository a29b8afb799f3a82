//! Keys that have expired, which are no data to a restore or an import.

use quorate_client::collections::Data;
use quorate_client::{Client, Content};
use quorate_protocol::time::{Now, SECOND};

use super::points::{element, follow, next_point, with_a_key};
use super::*;

/// Gives each name a string or a long list that expires at `deadline`.
fn put_expiring(client: &Client, [string, list]: [&str; 2], deadline: u64) {
    let elements = Data::List((0..40).map(element).collect()).encode().unwrap();
    for (name, content) in [(string, Content::string(b"old".to_vec())), (list, elements)] {
        client.put_whole(name, Content { deadline: Some(deadline), ..content }).wait().unwrap();
    }
}

fn is_unwritten(cluster: &TestCluster, name: &str) -> bool {
    let version = |name| cluster.client().get_versioned_content(name).wait().unwrap().1;
    version(name) == version("never written")
}

#[test]
fn a_restore_neither_writes_a_key_that_has_expired_nor_merges_it_over_a_live_one() {
    let (cluster, target) = (with_a_key(1), TestCluster::start(1));
    let (client, here, mut backup) = (cluster.client(), cluster.dir.path(), follow(&cluster, ""));
    client.put("balance", "good").wait().unwrap();
    next_point(&cluster, &mut backup);
    let (names, deadline) = (["session", "cart"], Now::read().wall + 5 * SECOND);
    put_expiring(&client, names, deadline);
    let early = next_point(&cluster, &mut backup);
    backup.until(|| Now::read().wall > deadline + SECOND);
    let late = next_point(&cluster, &mut backup);
    drop(backup);
    let checked = succeeds(quorate(&cluster, here, "check-backup b --identity key"));
    assert!(checked.contains("Checked 1 key,"), "{checked}");

    for time in [early, late] {
        let restore = format!("restore b --identity key --at {time}{}", signer(&cluster));
        for name in ["balance", "session", "cart"] {
            client.put(name, "new").wait().unwrap();
        }
        succeeds(quorate(&cluster, here, &format!("{restore} --merge")));
        let held = Vec::from_iter(contents(&cluster).into_values());
        assert_eq!(held, [&b"good"[..], b"new", b"new"], "{time}");

        assert!(succeeds(quorate(&target, here, &restore)).contains("Restored 1 key,"));
        assert!(names.iter().all(|name| is_unwritten(&target, name)), "{time}");
    }
    succeeds(quorate(&cluster, here, "restore b --identity key --overwrite"));
    assert_eq!(contents(&cluster), contents(&target));
}

#[test]
fn an_import_neither_writes_an_exported_key_that_has_expired_nor_puts_it_over_a_live_one() {
    let (cluster, old) =
        (TestCluster::start(1), r#""value":"old","expires_at_us":1500000000000000"#);
    let (client, here) = (cluster.client(), cluster.dir.path());
    let lines = [
        format!(r#"{{"key":"first",{old},"export_start":true}}"#),
        format!(r#"{{"key":"absent",{old}}}"#),
        r#"{"key":"lasting","value":"old"}"#.into(),
        format!(r#"{{"key":"last",{old},"export_end":4}}"#),
    ];
    fs::write(here.join("export"), lines.join("\n")).unwrap();
    for name in ["first", "last"] {
        client.put(name, "new").wait().unwrap();
    }
    for options in ["", " --overwrite"] {
        let said = succeeds(quorate(&cluster, here, &format!("import export{options}")));
        assert!(
            said.contains("3 keys had already expired") && said.contains("Imported 1 key."),
            "{said}"
        );
        assert_eq!(Vec::from_iter(contents(&cluster).into_values()), [b"new", b"new", b"old"]);
        assert!(is_unwritten(&cluster, "absent"));
    }

    // In any other file, such as a stream's, it is the key's latest state.
    fs::write(here.join("changes"), format!(r#"{{"key":"first",{old}}}"#)).unwrap();
    succeeds(quorate(&cluster, here, "import changes --overwrite"));
    assert_eq!(client.get("first").wait().unwrap(), None);
}

#[test]
fn a_wrong_clock_stops_a_restore_or_an_import_only_at_a_deadline_that_it_leaves_in_doubt() {
    let cluster = with_a_key(1);
    let (client, here) = (cluster.client(), cluster.dir.path());
    put_expiring(&client, ["session", "cart"], Now::read().wall + 3600 * SECOND);
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub"));
    succeeds(quorate(&cluster, here, "export e"));
    // A merge has no last check, whose reads of such keys would need a right clock, like any other.
    let merge = format!("restore b --identity key --merge{}", signer(&cluster));
    for line in [merge, "import e".into()] {
        for shift in ["+10s", "-10s"] {
            let target = TestCluster::start(1);
            let run = |shift| shift_clock(&mut command(&target, here, &line), shift).output();
            fails(run("+2h").unwrap(), "can't tell which keys have expired");
            assert!(contents(&target).is_empty());
            succeeds(run(shift).unwrap());
            assert_eq!(contents(&target).len(), 2);
        }
    }
}
