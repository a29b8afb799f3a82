//! The RocksDB engine.
//!
//! Values are filed by feed position and not by key, so compaction seldom rewrites them. Readers
//! use a snapshot, which is how a commit stays hidden until its marker is written.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use quorate_protocol::crypto::encode;
use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::{Fingerprint, Height, Key, Record};
use quorate_protocol::storage::{Commit, Damaged, FeedPage, Position, Storage};
use rocksdb::{
    BlockBasedOptions, Cache, ColumnFamily, DB, DBCompressionType, DBRecoveryMode, Direction,
    ErrorKind, IteratorMode, Snapshot, WriteBatch, WriteOptions,
};

use crate::background::{Background, Pacer, Stopped};
use crate::directory::Directory;
use crate::{CommitError, Halves, Options, Sink, Source, Stats};

pub const FORMAT: &str = "rocksdb-1";

/// From a key to its [`Entry`].
const INDEX: &str = "index";
/// From a position to a key and a fingerprint.
const FEED: &str = "feed";
/// From a position to a record.
const RECORDS: &str = "records";
const NOTES: &str = "notes";
/// Holds [`END`].
const META: &str = "default";
const END: &[u8] = b"end";
const FAMILIES: [&str; 5] = [INDEX, FEED, RECORDS, NOTES, META];

/// RocksDB stops for good if it runs out of space, so commits are refused while this much is left.
const RESERVE: u64 = 512 << 20;
/// How many keys each commit examines for [`Commit::keep_only`].
const SWEEP_STEP: usize = 256;

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    position: Position,
    fingerprint: Fingerprint,
    height: Height,
}

self_cell::self_cell!(
    struct View {
        owner: Arc<DB>,
        #[covariant]
        dependent: Snapshot,
    }
);

struct Store {
    db: Arc<DB>,
    /// What readers see, and the end of its feed.
    shown: RwLock<(Arc<View>, Position)>,
    directory: Arc<Directory>,
}

struct Writer {
    store: Arc<Store>,
    /// The slots to keep, and the next key to examine.
    sweep: Option<(SlotSet, Box<[u8]>)>,
    _scrub: Option<Background>,
}

fn damaged(error: impl ToString) -> Damaged {
    Damaged(error.to_string())
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Damaged> {
    borsh::from_slice(bytes).map_err(damaged)
}

fn family<'a>(db: &'a DB, name: &str) -> &'a ColumnFamily {
    db.cf_handle(name).expect("open creates every family")
}

fn view_of(db: &Arc<DB>) -> Arc<View> {
    Arc::new(View::new(db.clone(), |db| db.snapshot()))
}

fn settings() -> rocksdb::Options {
    let mut table = BlockBasedOptions::default();
    table.set_bloom_filter(10.0, false);
    table.set_block_cache(&Cache::new_lru_cache(128 << 20));
    let mut settings = rocksdb::Options::default();
    settings.set_block_based_table_factory(&table);
    settings.create_if_missing(true);
    settings.create_missing_column_families(true);
    settings.set_compression_type(DBCompressionType::None);
    settings.set_wal_recovery_mode(DBRecoveryMode::TolerateCorruptedTailRecords);
    settings.set_max_total_wal_size(128 << 20);
    settings.set_allow_concurrent_memtable_write(false);
    settings.set_max_file_opening_threads(2);
    settings.set_keep_log_file_num(2);
    settings
}

pub fn open(directory: &Arc<Directory>, options: &Options) -> io::Result<Halves> {
    let (path, settings) = (directory.path.join("db"), settings());
    // Opening replays the write-ahead log into synced tables.
    let open = || {
        let db = DB::open_cf_with_opts(&settings, &path, FAMILIES.map(|f| (f, settings.clone())))?;
        db.get(END).map(|_| db)
    };
    let db = match (!directory.is_flagged()).then(open) {
        Some(Ok(db)) => db,
        Some(Err(error)) if error.kind() != ErrorKind::Corruption => {
            return Err(io::Error::other(error));
        }
        _ => {
            directory.raise_flag()?;
            DB::repair(&settings, &path).map_err(io::Error::other)?;
            let db = open().map_err(io::Error::other)?;
            reconcile(&db).map_err(io::Error::other)?;
            db
        }
    };
    directory.sync()?;
    let end = db.get(END).map_err(io::Error::other)?;
    let end = end.map_or(Ok(0), |bytes| borsh::from_slice(&bytes))?;
    let db = Arc::new(db);
    let shown = RwLock::new((view_of(&db), end));
    let store = Arc::new(Store { db, shown, directory: directory.clone() });
    let (scrubbed, rate) = (store.clone(), options.scrub_bytes_per_second);
    let scrub = move |pacer: &Pacer| scrubbed.scrub(pacer, rate);
    let _scrub = (rate > 0).then(|| Background::spawn("store-scrub", scrub)).transpose()?;
    Ok((store.clone(), Box::new(Writer { store, sweep: None, _scrub })))
}

/// After a repair, which may have dropped any table, makes the families agree again.
fn reconcile(db: &DB) -> Result<(), Damaged> {
    let mut end = db.get(END).map_err(damaged)?.map_or(Ok(0), |bytes| decode(&bytes))?;
    for row in db.iterator_cf(family(db, INDEX), IteratorMode::Start) {
        let (key, entry) = row.map_err(damaged)?;
        let Entry { position, fingerprint, .. } = decode(&entry)?;
        end = (position + 1).max(end);
        let position = position.to_be_bytes();
        match db.get_pinned_cf(family(db, RECORDS), position).map_err(damaged)? {
            Some(_) => db.put_cf(family(db, FEED), position, [&key, &fingerprint.0[..]].concat()),
            None => db.delete_cf(family(db, INDEX), key),
        }
        .map_err(damaged)?;
    }
    db.put(END, encode(&end)).and_then(|()| db.flush_wal(true)).map_err(damaged)
}

impl Store {
    fn view(&self) -> Arc<View> {
        self.shown.read().0.clone()
    }

    fn get<T: BorshDeserialize>(
        &self,
        view: &View,
        name: &str,
        key: &[u8],
    ) -> Result<Option<T>, Damaged> {
        let bytes = view.borrow_dependent().get_pinned_cf(family(&self.db, name), key);
        bytes.map_err(damaged)?.map(|bytes| decode(&bytes)).transpose()
    }

    fn entry(&self, view: &View, key: &Key) -> Result<Option<Entry>, Damaged> {
        self.get(view, INDEX, &encode(key))
    }

    fn scrub(&self, pacer: &Pacer, rate: u64) -> Result<(), Stopped> {
        loop {
            for name in FAMILIES {
                let mut from = Some(Vec::new());
                while let Some(start) = from {
                    let mut reading = rocksdb::ReadOptions::default();
                    reading.fill_cache(false);
                    let mut rows = self.db.raw_iterator_cf_opt(family(&self.db, name), reading);
                    rows.seek(start);
                    let mut bytes = 0;
                    while let Some((key, value)) = rows.item().filter(|_| bytes < 1 << 20) {
                        bytes += key.len() + value.len();
                        rows.next();
                    }
                    if let Err(error) = rows.status() {
                        self.directory.report(&damaged(error));
                    }
                    from = rows.key().map(Vec::from);
                    drop(rows);
                    pacer.spend(bytes as u64, rate)?;
                }
            }
            pacer.rest_between_scrubs(rate)?;
        }
    }
}

impl Storage for Store {
    fn fingerprint(&self, key: &Key) -> Result<Option<Fingerprint>, Damaged> {
        Ok(self.entry(&self.view(), key)?.map(|entry| entry.fingerprint))
    }

    fn record(&self, key: &Key) -> Result<Option<Record>, Damaged> {
        let view = self.view();
        let Some(entry) = self.entry(&view, key)? else { return Ok(None) };
        let record = self.get(&view, RECORDS, &entry.position.to_be_bytes())?;
        record.map(Some).ok_or_else(|| damaged("an indexed record is missing"))
    }

    fn is_surely_below(&self, key: &Key, height: Height) -> bool {
        self.entry(&self.view(), key).is_ok_and(|entry| entry.is_none_or(|e| e.height < height))
    }

    fn feed(&self, from: Position, limit: usize) -> Result<FeedPage, Damaged> {
        let (view, end) = self.shown.read().clone();
        let mut page = FeedPage { entries: Vec::new(), next: end, end };
        let from = from.to_be_bytes();
        let from = IteratorMode::From(&from, Direction::Forward);
        for row in view.borrow_dependent().iterator_cf(family(&self.db, FEED), from) {
            let (position, entry) = row.map_err(damaged)?;
            if page.entries.len() == limit {
                page.next = Position::from_be_bytes(decode(&position)?);
                break;
            }
            page.entries.push(decode(&entry)?);
        }
        Ok(page)
    }

    fn feed_end(&self) -> Position {
        self.shown.read().1
    }

    fn notes(&self) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Damaged> {
        let view = self.view();
        let rows =
            view.borrow_dependent().iterator_cf(family(&self.db, NOTES), IteratorMode::Start);
        rows.map(|row| row.map(|(name, value)| (name.into(), value.into())).map_err(damaged))
            .collect()
    }
}

impl Source for Store {
    fn stats(&self) -> Stats {
        let read = |name, property: &str| {
            let value = self.db.property_int_value_cf(family(&self.db, name), property);
            value.ok().flatten().unwrap_or(0)
        };
        let sum = |property| FAMILIES.iter().map(|name| read(name, property)).sum::<u64>();
        Stats {
            keys: read(INDEX, "rocksdb.estimate-num-keys"),
            disk_bytes: sum("rocksdb.total-sst-files-size") + sum("rocksdb.size-all-mem-tables"),
            index_bytes: sum("rocksdb.estimate-table-readers-mem"),
        }
    }
}

impl Writer {
    fn unlist(&self, batch: &mut WriteBatch, entry: &Entry) {
        for name in [FEED, RECORDS] {
            batch.delete_cf(family(&self.store.db, name), entry.position.to_be_bytes());
        }
    }

    /// Drops some records that lie outside the slots to keep.
    fn sweep(&mut self, batch: &mut WriteBatch) -> Result<(), Damaged> {
        let Some((slots, from)) = self.sweep.take() else { return Ok(()) };
        let index = family(&self.store.db, INDEX);
        let rows = self.store.db.iterator_cf(index, IteratorMode::From(&from, Direction::Forward));
        for (count, row) in rows.enumerate() {
            let (key, entry) = row.map_err(damaged)?;
            if count == SWEEP_STEP {
                self.sweep = Some((slots, key));
                break;
            }
            if !slots.contains(slot(&decode::<Key>(&key)?.id)) {
                batch.delete_cf(index, key);
                self.unlist(batch, &decode(&entry)?);
            }
        }
        Ok(())
    }

    fn batch(&mut self, commit: &Commit) -> Result<(WriteBatch, Position), Damaged> {
        let mut batch = WriteBatch::default();
        if let Some(slots) = &commit.keep_only {
            self.sweep = Some((slots.clone(), Box::default()));
        }
        self.sweep(&mut batch)?;
        let db = &self.store.db;
        let (view, mut position) = self.store.shown.read().clone();
        for hashed in &commit.records {
            let (record, fingerprint) = (&hashed.record, hashed.fingerprint);
            if let Some(old) = self.store.entry(&view, &record.key)? {
                self.unlist(&mut batch, &old);
            }
            let entry = Entry { position, fingerprint, height: record.version.height() };
            let place = position.to_be_bytes();
            batch.put_cf(family(db, INDEX), encode(&record.key), encode(&entry));
            batch.put_cf(family(db, FEED), place, encode(&(record.key, fingerprint)));
            batch.put_cf(family(db, RECORDS), place, encode(record));
            position += 1;
        }
        for (name, value) in &commit.notes {
            match value {
                Some(value) => batch.put_cf(family(db, NOTES), name, value),
                None => batch.delete_cf(family(db, NOTES), name),
            }
        }
        batch.put(END, encode(&position));
        Ok((batch, position))
    }
}

impl Sink for Writer {
    fn commit(
        &mut self,
        commit: &Commit,
        on_durable: &mut dyn FnMut() -> io::Result<()>,
    ) -> Result<(), CommitError> {
        let space = rustix::fs::statvfs(&self.store.directory.path).map_err(io::Error::from)?;
        if space.f_bavail * space.f_frsize < RESERVE {
            return Err(CommitError::Full);
        }
        let batch = self.batch(commit).inspect_err(|damage| self.store.directory.report(damage));
        let (batch, end) = batch.map_err(io::Error::other)?;
        let mut synced = WriteOptions::default();
        synced.set_sync(true);
        self.store.db.write_opt(batch, &synced).map_err(io::Error::other)?;
        on_durable()?;
        *self.store.shown.write() = (view_of(&self.store.db), end);
        Ok(())
    }
}
