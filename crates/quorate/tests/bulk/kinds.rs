//! Collections in exports, backups and rotations, and what the commands on one key make of them.

use quorate_client::collections::{self, Data, Hash, List};
use quorate_client::{Content, Entry, Kind};

use super::*;

const LINES: &str = r#"{"key":"a","hash":{"balance":"100","name":"Ann"}}
{"key":"b","hash_base64":{"/w==":""}}
{"key":"c","list":["2","1","2"],"expires_at_us":9000000000000000}
{"key":"d","list_base64":["/w==","YQ=="]}
{"key":"e","set":["2","10"]}
{"key":"f","set_base64":["/w=="]}
{"key":"g","sorted_set":{"high":"inf","low":"-inf","tiny":2.2250738585072011e-308,"whole":3}}
{"key":"h","sorted_set_base64":{"/w==":0.1}}
{"key":"i","value":"\u0001\u0001\u0001a"}
"#;

fn entries(cluster: &TestCluster) -> Vec<Entry> {
    let mut scan = cluster.client().scan();
    let mut entries = Vec::from_iter(std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap));
    entries.sort_by(|first, second| first.name.cmp(&second.name));
    entries
}

pub fn rotate(cluster: &TestCluster) {
    let here = cluster.dir.path();
    cluster.owner.save(&here.join("owner")).unwrap();
    let own = quorate_client::keys::Access::load(&credential_file(cluster)).unwrap().key.public();
    let line = format!("namespace rotate --owner owner --keep {own} --unlisted");
    succeeds(quorate(cluster, here, &line));
}

#[test]
fn every_way_of_copying_a_namespace_keeps_kinds() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(1));
    let here = old.dir.path();
    fs::write(here.join("written"), LINES).unwrap();
    succeeds(quorate(&old, here, "import written"));
    let expected = entries(&old);
    let kinds = Vec::from_iter(expected.iter().map(|entry| entry.kind.name()));
    assert_eq!(kinds.join(" "), "hash hash list list set set zset zset string");
    assert_eq!(old.client().execute(Hash::new("a").increment("balance", 0)).wait(), Ok(100));
    let Some(Data::SortedSet(members)) = Data::decode(Kind::SortedSet, expected[6].value.clone())
    else {
        panic!()
    };
    let scores = Vec::from_iter(members.into_iter().map(|(_, score)| score));
    assert_eq!(scores, [f64::NEG_INFINITY, 2.225_073_858_507_201e-308, 3.0, f64::INFINITY]);

    rotate(&old);
    assert_eq!(entries(&old), expected);

    succeeds(quorate(&old, here, "export exported"));
    succeeds(quorate(&new, here, "import exported"));
    assert_eq!(entries(&new), expected);
    succeeds(quorate(&new, here, "import written"));

    // The string has the bytes of this list, and only its kind tells them apart.
    let same_bytes = Content { kind: Kind::List, ..Content::string(&expected[8].value) };
    new.client().put_content("i", same_bytes).wait().unwrap();
    succeeds(quorate(&old, here, "backup-key key"));
    succeeds(quorate(&old, here, "backup b --recipient key.pub"));
    let restore = format!("restore b --identity key{}", signer(&old));
    fails(quorate(&new, here, &restore), "not this backup's");
    delete_all(&new);
    succeeds(quorate(&new, here, &restore));
    assert_eq!(entries(&new), expected);
}

#[test]
fn every_way_of_copying_a_namespace_keeps_long_lists_whole() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(1));
    let (here, client) = (old.dir.path(), old.client());
    // Escapes take this line past the limit of the others.
    let elements = |count| Vec::from_iter((0..count).map(|number| format!("{number:\u{1}>100}")));
    let line =
        serde_json::json!({"key": "a", "list": elements(16_000), "expires_at_us": 9u64 << 50});
    fs::write(here.join("written"), line.to_string()).unwrap();
    succeeds(quorate(&old, here, "import written"));
    client.execute(List::new("b").push_front(elements(500))).wait().unwrap();
    client.execute(collections::Command::raw(["COPY", "b", "c"])).wait().unwrap();
    client.execute(List::new("c").trim(100, -1)).wait().unwrap();
    let expected = entries(&old);
    let count = |it: &Entry| match Data::decode(it.kind, it.value.clone()) {
        Some(Data::List(elements)) => elements.len(),
        _ => 0,
    };
    assert_eq!(Vec::from_iter(expected.iter().map(count)), [16_000, 500, 400]);
    assert_eq!(succeeds(quorate(&old, here, "list")).lines().count(), 3);
    assert_eq!(succeeds(quorate(&old, here, "get c --json")).matches(',').count(), 400);

    rotate(&old);
    assert!(entries(&old) == expected);
    succeeds(quorate(&old, here, "export exported"));
    for _ in 0..2 {
        succeeds(quorate(&new, here, "import exported"));
    }
    assert!(entries(&new) == expected);
    new.client().execute(List::new("a").set(8000, "changed")).wait().unwrap();
    fails(quorate(&new, here, "import exported"), "other values for 1 key");

    succeeds(quorate(&old, here, "backup-key key"));
    succeeds(quorate(&old, here, "backup b --recipient key.pub"));
    let restore = format!("restore b --identity key{}", signer(&old));
    fails(quorate(&new, here, &restore), "not this backup's");
    succeeds(quorate(&new, here, &format!("{restore} --overwrite --allow-other-namespace")));
    new.client().sweep_lists().wait().unwrap();
    assert!(entries(&new) == expected);
}

#[test]
fn a_collection_that_cannot_be_stored_or_read_is_named() {
    let cluster = TestCluster::start(1);
    let here = cluster.dir.path();
    let large = format!(r#""set":["{0}","{0}y"]"#, "x".repeat(MAX_VALUE / 2));
    for (fields, complaint) in [
        (r#""list":[]"#, "at least one entry"),
        (r#""list":["a"],"value":"a""#, "exactly one"),
        (r#""set":["a"],"set_base64":["YQ=="]"#, "exactly one"),
        (r#""hash_base64":{"?":""}"#, "`hash_base64` is not base64"),
        (&large, "longer than 1048576 bytes"),
    ] {
        fs::write(here.join("bad"), format!(r#"{{"key":"k",{fields}}}"#)).unwrap();
        fails(quorate(&cluster, here, "import bad"), complaint);
    }

    let client = cluster.client();
    client.execute(Hash::new("hash").set([("a", "1")])).wait().unwrap();
    client
        .put_content("damaged", Content { kind: Kind::Set, ..Content::string("x") })
        .wait()
        .unwrap();
    fails(quorate(&cluster, here, "get hash"), "the key holds a hash");
    fails(quorate(&cluster, here, "cas hash new --expect-absent"), "the key holds a hash");
    for line in ["get hash --json", "settle hash"] {
        assert_eq!(
            succeeds(quorate(&cluster, here, line)),
            "{\"found\":true,\"hash\":{\"a\":\"1\"}}\n"
        );
    }
    fails(quorate(&cluster, here, "get damaged --json"), "damaged set");
    fails(quorate(&cluster, here, "export all"), "--skip-unreadable");
    assert!(
        succeeds(quorate(&cluster, here, "export all --skip-unreadable")).contains("Left out 1")
    );
}
