//! Edited files of the store. It may lose its last commits, which the marker is there to
//! notice, or report damage. It may not show anything else.
#![no_main]

use std::sync::LazyLock;

use quorate_fuzz::Edit;
use quorate_fuzz::keys::{CREDENTIAL, KEYS, MAP, NAMESPACE, WRITER};
use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::record::{Id, Key, Proof, Record, Version};
use quorate_protocol::storage::{Commit, Storage};
use quorate_protocol::verifier::Verifier;
use quorate_store::{Options, open};
use rand::SeedableRng;

/// Each has one record, of a key of its own, and one note.
static COMMITS: LazyLock<Vec<Commit>> = LazyLock::new(|| {
    let mut verifier = Verifier::new(MAP.cluster, 0);
    verifier.learn_writer(&CREDENTIAL);
    let commit = |number: u8| {
        let (id, version) = (Id([number; 16]), Version { counter: 1, ..Version::ABSENT });
        let item = Item { id, version, bid: None, ciphertext: vec![number; 300].into() };
        let (mut batch, tree) = Batch::sign(&MAP.cluster, &KEYS[WRITER], NAMESPACE, vec![item]);
        let (signer, signature) = (KEYS[WRITER].public(), batch.signature);
        let proof = Proof { signer, signature, path: tree.path(0) };
        let (key, ciphertext) =
            (Key { namespace: NAMESPACE, id }, batch.items.remove(0).ciphertext);
        let mut rng = rand::rngs::ChaCha8Rng::seed_from_u64(0);
        let records = verifier.records(vec![Record { key, version, ciphertext, proof }], &mut rng);
        let records = records.unwrap().into_iter().map(Into::into).collect();
        Commit { records, notes: vec![(vec![number], Some(vec![number]))], ..Commit::default() }
    };
    (0..8).map(commit).collect()
});

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let dir = tempfile::tempdir().unwrap();
    let options = Options {
        scrub_bytes_per_second: 0,
        min_segment_bytes: 2048,
        owner: Some(1),
        ..Options::default()
    };
    let mut store = open(&dir, options.clone()).unwrap();
    COMMITS.iter().for_each(|commit| store.writer.commit(commit, || Ok(())).unwrap());
    drop(store);

    let entries = std::fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = entries.filter(|path| path.is_file()).collect();
    files.sort();
    for edit in &edits {
        let path = &files[usize::from(edit.target) % files.len()];
        let mut bytes = std::fs::read(path).unwrap();
        edit.apply(&mut bytes);
        std::fs::write(path, bytes).unwrap();
    }

    let Ok(store) = open(&dir, options) else { return };
    let notes = store.reader.notes().unwrap_or_default();
    drop(store.reader.feed(0, 100));
    for (number, commit) in COMMITS.iter().enumerate() {
        let written = &commit.records[0].record();
        match store.reader.record(&written.key) {
            Ok(Some(record)) => assert_eq!(record, *written),
            Ok(None) => assert!(store.damaged || number >= notes.len(), "a record vanished"),
            Err(_) => {}
        }
    }
    assert!(notes.iter().all(|(name, value)| name == value));
});
