//! Edited files of the store. It may lose its last commits, which the marker is there to
//! notice, or report damage. It may not show anything else.
#![no_main]

use std::sync::LazyLock;

use quorate_fuzz::Edit;
use quorate_fuzz::keys::{KEYS, MAP, NAMESPACE, WRITER};
use quorate_protocol::formats::ballot::{Ballot, Era, Form};
use quorate_protocol::formats::batch::{HashedBatch, Held};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::write::{HashedWrite, Header, Write};
use quorate_protocol::record::{Id, Key};
use quorate_protocol::storage::writes::{Change, Update, WriteStore};
use quorate_protocol::storage::{Commit, Storage};
use quorate_store::{Options, open};

/// Writes of both forms, each of a key of its own.
static WRITES: LazyLock<Vec<Held>> = LazyLock::new(|| {
    let sign = |number: u8| {
        let form = if number < 2 { Form::Record } else { Form::Write };
        let header =
            Header { ballot: Ballot { form, ..Ballot::at(Era::FIRST, 1) }, ..Header::default() };
        let key = Key { namespace: NAMESPACE, id: Id([number; 16]) };
        let write = HashedWrite::new(key, Write { header, ciphertext: vec![number; 300].into() });
        Held::Batched(HashedBatch::sign(&MAP.cluster, &KEYS[WRITER], vec![write]).into(), 0)
    };
    (0..8).map(sign).collect()
});

/// Each has one of those, and one note.
static COMMITS: LazyLock<Vec<Commit>> = LazyLock::new(|| {
    let commit = |(number, write): (u8, &Held)| {
        let state = [State::Final, State::Accepted, State::Copied][usize::from(number % 3)];
        let keys = vec![(write.key().id, Change::Top(Some(write.clone()), state))];
        let updates = vec![(NAMESPACE, Update { keys, dead: None })];
        Commit { updates, notes: vec![(vec![number], Some(vec![number]))], ..Commit::default() }
    };
    (0..).zip(&*WRITES).map(commit).collect()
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
    drop((
        store.reader.try_entries(&[(NAMESPACE, Default::default())].into(), 0, 100),
        store.reader.open_tops(),
    ));
    for (number, written) in WRITES.iter().enumerate() {
        match store.reader.write(written.key()) {
            Ok(Some(write)) => assert_eq!(write, written.signed()),
            Ok(None) => assert!(store.damaged || number >= notes.len(), "a record vanished"),
            Err(_) => {}
        }
    }
    assert!(notes.iter().all(|(name, value)| name == value));
});
