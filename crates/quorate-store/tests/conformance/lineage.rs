//! Segments of the format `log-1` that the same server wrote in another store.

use std::fs;
use std::path::Path;

use borsh::BorshSerialize;
use quorate_member::{Config, Disk, Marker, Replica};
use quorate_protocol::crypto::{Cluster, SecretKey, Signed, encode};
use quorate_protocol::incarnation::{Condition, Incarnation};
use quorate_protocol::map::{Map, Node, NodeId, SlotSet};
use quorate_protocol::placement::first_map;
use quorate_protocol::storage::Position;
use quorate_protocol::time::Now;
use quorate_protocol::wire::Cursor;

use crate::harness::open;

/// The nonce of the incarnation that the server had when it stopped.
const LATEST: u64 = 30;
/// The one before it ended at this position.
const PREVIOUS: Cursor = Cursor { issuer: 20, position: 50 };

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn map() -> Map {
    let node = |seed: u8| {
        let (name, address) = (format!("s{seed}"), format!("s{seed}:1"));
        Node { provider: name.clone(), name, address, key: key(seed).public() }
    };
    let cluster = Cluster { operator: key(9).public(), nonce: 0 };
    Map::sign(first_map(cluster, 1, &[0, 1, 2, 3].map(node)).unwrap(), &key(9)).unwrap()
}

fn identity(nonce: u64, lineage: &[Cursor]) -> Vec<u8> {
    let incarnation = Incarnation { node: NodeId(0), number: 2, nonce };
    let signed = Some(Signed::new(&map().cluster, &key(0), incarnation));
    encode(&(key(0).public(), signed, Condition::Voting, SlotSet::from_fn(|_| true), lineage))
}

/// Writes a segment that has only a checkpoint, and returns its length.
fn write_segment(
    dir: &Path,
    (number, first): (u64, Position),
    sealed: &[(u64, u64)],
    identity: impl BorshSerialize,
) -> u64 {
    const SALT: u64 = 0x5a17_5a17_5a17_5a17;
    let checksum = |bytes: &[u8]| {
        let mut hasher = crc32fast::Hasher::new_with_initial(SALT as u32);
        hasher.update(bytes);
        hasher.finalize()
    };
    let notes = vec![(vec![0_u8], Some(identity))];
    let body = encode(&(Some((0_u64, sealed)), None::<u64>, notes));
    let header = encode(&(SALT, first, body.len() as u32, checksum(&body)));
    let frame = [&header[..], &checksum(&header).to_le_bytes(), &body].concat();
    fs::write(dir.join(format!("{number:010x}-{first:012x}-{SALT:016x}.log")), &frame).unwrap();
    frame.len() as u64
}

/// How a server that has its marker starts on a store whose oldest segment has no neighbours, and was
/// written in the incarnation `nonce` at `position`.
fn upgraded_with(nonce: u64, position: Position) -> Condition {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("format-log-1"), "+").unwrap();
    let length = write_segment(dir.path(), (1, position), &[], identity(nonce, &[]));
    write_segment(dir.path(), (3, 100), &[(1, length)], identity(LATEST, &[PREVIOUS]));
    // The first start is killed before it has written the marker.
    drop(open(dir.path()));
    let store = open(dir.path());
    let marker = Marker { incarnation: LATEST, condition: Condition::Voting, commit: 0 };
    let disk = Disk { marker: Some(marker), damaged: store.damaged, ..Disk::default() };
    let config = Config { key: key(0), map: map(), seed: [0; 32], tuning: Default::default() };
    Replica::start(Now::read(), config, store.reader.clone(), disk).unwrap().1.condition
}

#[test]
fn a_released_store_whose_segments_are_of_its_own_past_votes_at_once() {
    assert_eq!(upgraded_with(LATEST, 70), Condition::Voting);
    assert_eq!(upgraded_with(PREVIOUS.issuer, PREVIOUS.position), Condition::Voting);
}

#[test]
fn a_released_segment_from_before_a_wipe_makes_its_replica_merge() {
    assert_eq!(upgraded_with(10, 40), Condition::Unproven);
}

#[test]
fn a_released_segment_from_a_copy_that_ran_on_makes_its_replica_merge() {
    assert_eq!(upgraded_with(PREVIOUS.issuer, PREVIOUS.position + 1), Condition::Unproven);
}
