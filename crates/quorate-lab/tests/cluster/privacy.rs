//! What a server can see.

use std::fs;

use quorate_lab::chaos::disks::{empty, files_under};

use crate::fixture::{Fixture, PATIENCE, names};

/// Every name and value holds this, so finding a piece of one finds it.
const SECRET: &str = "TopSecret";

fn contains(haystack: &[u8], needle: &[u8]) -> bool {
    haystack.windows(needle.len()).any(|window| window == needle)
}

#[test]
fn no_name_or_value_reaches_a_replica() {
    let mut cluster = Fixture::start(1, |args| args.transcripts = true);
    let client = cluster.client();
    let text = |what: &str, length| format!("{SECRET}{what}").repeat(length).into_bytes();
    let keys = [text("a", 1), text("b", 100)];
    for (key, length) in keys.iter().zip([1, 10_000]) {
        let (old, new) = (text("old", length), text("new", length));
        assert!(client.create(key, &old).wait().unwrap().wrote());
        client.delete(key).wait().unwrap();
        client.put(key, &old).wait().unwrap();
        assert!(client.compare_and_swap(key, Some(&old), Some(&new)).wait().unwrap().wrote());
        assert_eq!(client.get(key).wait().unwrap(), Some(new));
    }
    // A rebuild puts the records into the traffic between replicas too.
    let nodes = cluster.nodes();
    cluster.kill(&[&nodes[0].name]).unwrap();
    empty(&nodes[0].data_dir).unwrap();
    cluster.revive(&nodes[0].name).unwrap();
    cluster.wait_until_voting(PATIENCE).unwrap();
    cluster.kill(&names(&nodes)).unwrap();

    let (id, in_hex) = (client.id(&keys[0]).0, hex::encode(SECRET));
    let (mut transcripts_with_id, mut stores_with_id) = (0, 0);
    for node in nodes {
        let home = node.log.parent().unwrap();
        assert!(node.data_dir.starts_with(home));
        for file in [home, &node.runtime_dir].into_iter().flat_map(|dir| files_under(dir).unwrap())
        {
            let bytes = fs::read(&file).unwrap();
            assert!(!contains(&bytes, SECRET.as_bytes()), "{}", file.display());
            assert!(!contains(&bytes, in_hex.as_bytes()), "{}", file.display());
            let has_id = usize::from(contains(&bytes, &id));
            transcripts_with_id += has_id * usize::from(file.ends_with("transcript"));
            stores_with_id += has_id * usize::from(file.starts_with(&node.data_dir));
        }
    }
    // The search does see what is there to see.
    assert_eq!(transcripts_with_id, 4);
    assert!(stores_with_id >= 3);
}
