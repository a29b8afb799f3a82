//! A store beside a model of what it should hold.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::task::Poll;
use std::time::{Duration, Instant};

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::{Fingerprint, Key, Namespace};
use quorate_protocol::storage::writes::{Change, WriteStore};
use quorate_protocol::storage::{self, Commit, Position, Retain, Storage, Usage};
use quorate_store::{Opened, Options, Reader};

use crate::author::{Author, NAMESPACE, OTHER, finals, key};

/// Segments are tiny, so that a few commits seal and compact some.
pub fn options() -> Options {
    Options { scrub_bytes_per_second: 0, min_segment_bytes: 8 << 10, ..Options::default() }
}

pub fn open(dir: &Path) -> Opened {
    quorate_store::open(dir, options()).unwrap()
}

/// The writes that a commit stores, in order.
pub fn stored_by(commit: &Commit) -> Vec<Held> {
    let changes = commit.updates.iter().flat_map(|(_, update)| &update.keys);
    Vec::from_iter(changes.filter_map(|(_, change)| match change {
        Change::Top(write, _) => write.clone(),
        Change::State(..) => None,
    }))
}

#[derive(Clone, Default)]
pub struct Model {
    pub records: BTreeMap<Key, Held>,
    pub notes: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The highest ever written.
    generation: u32,
    slots: Option<SlotSet>,
    rules: BTreeMap<Namespace, Retain>,
}

impl Model {
    pub fn apply(&mut self, commit: &Commit) {
        let stored = stored_by(commit);
        self.records.extend(stored.iter().map(|held| (*held.key(), held.clone())));
        for (name, value) in commit.notes.clone() {
            match value {
                Some(value) => self.notes.insert(name, value),
                None => self.notes.remove(&name),
            };
        }
        let generations = stored.iter().map(|held| held.header().ballot.era.0);
        self.generation = generations.fold(self.generation, u32::max);
        self.slots = commit.keep_only.clone().or(self.slots.take());
        for &(namespace, mut rule) in &commit.retain {
            if let (Retain::From(new), Some(Retain::From(old))) = (rule, self.rules.get(&namespace))
            {
                rule = Retain::From(new.max(*old));
            }
            self.rules.insert(namespace, rule);
        }
        self.records.retain(|key, record| {
            self.slots.as_ref().is_none_or(|slots| slots.contains(slot(&key.id)))
                && self.rules.get(&key.namespace).is_none_or(|rule| {
                    matches!(rule, Retain::From(oldest) if record.header().ballot.era.0 >= *oldest)
                })
        });
    }

    pub fn usages(&self) -> Vec<(Namespace, Usage)> {
        let mut usages = BTreeMap::<_, Usage>::new();
        for (key, record) in &self.records {
            let usage = usages.entry(key.namespace).or_default();
            usage.keys += 1;
            usage.bytes += storage::size(record.ciphertext().len());
        }
        usages.into_iter().collect()
    }

    pub fn commit(&mut self, store: &mut Opened, commit: &Commit) {
        store.writer.commit(commit, || Ok(())).unwrap();
        self.apply(commit);
    }

    pub fn fingerprints(&self) -> BTreeMap<Key, Fingerprint> {
        self.records.iter().map(|(key, record)| (*key, record.rank().fingerprint)).collect()
    }

    #[track_caller]
    pub fn check(&self, reader: &Reader) {
        self.check_records(reader);
        assert_eq!(reader.usages(), self.usages());
    }

    /// Checks all but the usage, which is behind until dropped records are swept.
    #[track_caller]
    pub fn check_records(&self, reader: &Reader) {
        for (key, record) in &self.records {
            assert_eq!(reader.write(key), Ok(Some(record.signed())));
            let entry = reader.entry(key).unwrap();
            assert_eq!(entry.fingerprint, record.rank().fingerprint);
            assert!(
                record.rank().ballot <= entry.bound && entry.bound.era.0 <= self.generation.max(1)
            );
            assert_eq!(reader.size(key), Some(storage::size(record.ciphertext().len())));
        }
        assert_eq!((reader.write(&key(u64::MAX)), reader.entry(&key(u64::MAX))), (Ok(None), None));
        assert_eq!(listing(reader), self.fingerprints());
        let namespaces = self.usages().into_iter().map(|(namespace, _)| namespace);
        let keys = namespaces.flat_map(|namespace| keys_of(reader, namespace, 7).0);
        assert!(keys.eq(self.fingerprints()));
        let (slots, mut own) = (SlotSet::from_fn(|slot| slot / 256 == 7), self.fingerprints());
        own.retain(|key, _| key.namespace == NAMESPACE && slots.contains(slot(&key.id)));
        assert_eq!(keys_in(reader, &slots, 7).0, own);
        assert_eq!(BTreeMap::from_iter(reader.notes().unwrap()), self.notes);
        assert_eq!(reader.damage(), None);
    }
}

/// Follows the feed to its end, and returns that end.
pub fn follow(
    reader: &Reader,
    mut from: Position,
    seen: &mut BTreeMap<Key, Fingerprint>,
) -> Position {
    let namespaces = reader.usages().into_iter().map(|it| it.0).chain([NAMESPACE, OTHER]);
    let wanted = namespaces.map(|namespace| (namespace, Ballot::ZERO)).collect();
    loop {
        let Poll::Ready(page) = reader.try_entries(&wanted, from, 7).unwrap() else { continue };
        seen.extend(page.entries.iter().map(|entry| (entry.key, entry.fingerprint)));
        if page.is_last {
            return page.next;
        }
        assert!(from < page.next);
        from = page.next;
    }
}

/// Lists a namespace as a replica does. Also returns how many pages that read.
pub fn keys_of(
    reader: &Reader,
    namespace: Namespace,
    limit: usize,
) -> (BTreeMap<Key, Fingerprint>, u64) {
    let (mut keys, mut from, mut read) = (BTreeMap::new(), 0, 0);
    loop {
        let Poll::Ready(page) =
            reader.try_entries(&[(namespace, Default::default())].into(), from, limit).unwrap()
        else {
            continue;
        };
        keys.extend(page.entries.iter().map(|it| (it.key, it.fingerprint)));
        (read, from) = (read + u64::from(!page.is_last || !page.entries.is_empty()), page.next);
        if page.is_last {
            return (keys, read);
        }
    }
}

/// Lists some slots of [`NAMESPACE`] as a replica does. Also returns how many pages that read.
pub fn keys_in(
    reader: &Reader,
    slots: &SlotSet,
    limit: usize,
) -> (BTreeMap<Key, Fingerprint>, u64) {
    let (mut keys, mut from, mut read) = (BTreeMap::new(), 0, 0);
    loop {
        let Poll::Ready(page) = reader.try_slots((NAMESPACE, slots), from, limit).unwrap() else {
            continue;
        };
        let own = page.entries.iter().filter(|it| slots.contains(slot(&it.key.id)));
        keys.extend(own.map(|it| (it.key, it.fingerprint)));
        (read, from) = (read + 1, page.next);
        if page.is_last {
            return (keys, read);
        }
    }
}

/// Where a sealed segment's trailer begins.
pub fn trailer_of(segment: &[u8]) -> usize {
    segment.len()
        - u32::from_le_bytes(*segment[segment.len() - 8..].first_chunk().unwrap()) as usize
}

/// A place among the entries of its summary.
pub fn in_summary(segment: &[u8]) -> u64 {
    u64::from_le_bytes(*segment[trailer_of(segment)..].first_chunk().unwrap()) + 30
}

pub fn listing(reader: &Reader) -> BTreeMap<Key, Fingerprint> {
    let mut seen = BTreeMap::new();
    follow(reader, 0, &mut seen);
    seen
}

/// A commit of these keys, with a note that changes every time.
pub fn puts(author: &mut Author, keys: impl IntoIterator<Item = u64>, length: usize) -> Commit {
    let records = author.batch(keys.into_iter().map(|number| (number, length)));
    let notes = vec![(b"counter".to_vec(), Some(author.counter.to_le_bytes().to_vec()))];
    Commit { updates: finals(records), notes, ..Commit::default() }
}

pub const RESERVE: &str = "reserve";

/// The contents of every file in a directory, apart from the reserve.
#[derive(Clone, Default)]
pub struct Image(pub BTreeMap<PathBuf, Vec<u8>>);

impl Image {
    pub fn of(dir: &Path) -> Self {
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
            let name = PathBuf::from(entry.file_name());
            if name != Path::new(RESERVE) {
                files.insert(name, fs::read(entry.path()).unwrap());
            }
        }
        Self(files)
    }

    pub fn fixture(name: &str) -> Self {
        Self::of(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name))
    }

    pub fn restore(&self) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        for (name, bytes) in &self.0 {
            fs::write(dir.path().join(name), bytes).unwrap();
        }
        dir
    }

    pub fn format_file(&self) -> &PathBuf {
        self.0.keys().find(|name| name.to_string_lossy().starts_with("format-")).unwrap()
    }

    /// The files that hold records.
    pub fn data_files(&self) -> impl Iterator<Item = (&PathBuf, &Vec<u8>)> {
        let is_data = |name: &Path| name.extension().is_some_and(|e| e == "log");
        self.0.iter().filter(move |(name, _)| is_data(name))
    }
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

const CHILD_DIR: &str = "QUORATE_STORE_TEST_DIR";

/// Makes `command`, which must end with this test binary, run the current test as a child.
pub fn as_child<'a>(command: &'a mut Command, dir: &Path) -> &'a mut Command {
    let test = std::thread::current().name().unwrap().to_owned();
    command.args(["--exact", &test, "--nocapture", "--include-ignored"]).env(CHILD_DIR, dir)
}

/// In such a child, its directory.
pub fn child_dir() -> Option<PathBuf> {
    std::env::var_os(CHILD_DIR).map(PathBuf::from)
}
