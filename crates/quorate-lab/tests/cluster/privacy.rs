//! What a server can see.

use std::collections::HashMap;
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

/// Whether some four bytes occur with most keys of one user, and with no key of the other.
fn marks_a_user(traffic: &[(usize, Vec<u8>)]) -> bool {
    let mut counts = HashMap::<&[u8], [usize; 2]>::new();
    for (user, bytes) in traffic {
        let mut pieces: Vec<&[u8]> = bytes.windows(4).collect();
        pieces.sort_unstable();
        pieces.dedup();
        pieces.into_iter().for_each(|piece| counts.entry(piece).or_default()[*user] += 1);
    }
    counts
        .values()
        .any(|&[first, second]| first.min(second) == 0 && first + second > traffic.len() / 4)
}

/// Two users' keys differ only in the user's name, which is also in every value. They are written in
/// turns, since timing may link keys.
#[test]
fn nothing_that_a_replica_sees_groups_one_users_keys() {
    let mut cluster = Fixture::start(1, |args| args.transcripts = true);
    let client = cluster.client();
    let mut ids = Vec::new();
    for field in 0..128_u32 {
        let user = field.count_ones() as usize % 2;
        let name = ["alice", "bruno"][user];
        // Braces are how Redis Cluster is asked to keep keys together.
        let (key, value) = (format!("user:{{{name}}}:{field:03}"), name.repeat(20));
        client.put(&key, &value).wait().unwrap();
        let same = Some(value.as_bytes());
        assert!(client.compare_and_swap(&key, same, same).wait().unwrap().wrote());
        client.get(&key).wait().unwrap();
        ids.push((user, client.id(&key).0));
    }
    // An id decides a key's group and its place in every index.
    for (user, bit) in (0..2).flat_map(|user| (0..128).map(move |bit| (user, bit))) {
        let own = ids.iter().filter(|(owner, _)| *owner == user);
        let ones = own.filter(|(_, id)| u128::from_be_bytes(*id) >> bit & 1 == 1).count();
        assert!((5..60).contains(&ones), "bit {bit} is set in {ones} of a user's 64 ids");
    }

    let nodes = cluster.nodes();
    cluster.kill(&names(&nodes)).unwrap();
    let mut keys_seen = 0;
    for node in nodes {
        let transcript = fs::read(node.log.with_file_name("transcript")).unwrap();
        let first_seen = |id: &[u8; 16]| transcript.windows(16).position(|window| window == id);
        let mut starts: Vec<_> =
            ids.iter().filter_map(|(user, id)| Some((first_seen(id)?, *user))).collect();
        starts.sort_unstable();
        let stretch =
            |pair: &[(usize, usize)]| (pair[0].1, transcript[pair[0].0..pair[1].0].to_vec());
        let mut traffic: Vec<_> = starts.windows(2).map(stretch).collect();
        assert!(!marks_a_user(&traffic), "{} can tell the users apart", node.name);
        keys_seen += starts.len();

        // The search does find a mark that is there.
        traffic.iter_mut().for_each(|(user, bytes)| bytes.extend([b"mark", b"MARK"][*user]));
        assert!(starts.len() < ids.len() / 2 || marks_a_user(&traffic));
    }
    assert!(keys_seen >= 3 * ids.len());
}
