//! Durable records and the change feed.
//!
//! [`open`] gives a [`Reader`] for the replica's event loop and a [`Writer`] for its disk thread.

mod background;
mod directory;
mod files;
mod identity;
mod log;
mod name;
mod rescue;
mod undo;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::Poll;

use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::write::Write;
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::{Fingerprint, Key, Namespace};
use quorate_protocol::storage::writes::{Change, Entry, Listing, WriteStore};
use quorate_protocol::storage::{Commit, Damaged, Position, Space, Storage, Usage};

use crate::directory::Directory;

/// The longest commit that is sure to be taken. A longer one may fail, and poison the writer.
pub const MAX_COMMIT_BYTES: usize = 512 << 20;

/// The file by which the operator marks a restored copy. The store ignores it, and the next two.
pub const RESTORE_MARK: &str = "restored";
/// The file by which the server tells its directory from a copy.
pub const BIRTH_FILE: &str = "birth";
/// That file, until it is complete.
pub const BIRTH_DRAFT: &str = "birth.new";

/// Goes with any advice to give a store up, since the same fault may have hit the rest of its group.
pub const BEFORE_STARTING_EMPTY: &str = "Before you start on an empty directory, see that `quorate cluster \
    status` shows the group's other members as voting, and keep the old directory until this one votes too";

/// How to open a store. Start from `Options::default()`.
#[derive(Clone, Debug)]
pub struct Options {
    /// How fast the background scrub reads. Zero turns it off.
    pub scrub_bytes_per_second: u64,
    /// The size of the log's files while the store is small. Space is reclaimed a file at a time,
    /// and a little over twice this much is held in reserve.
    pub min_segment_bytes: u64,
    /// The reserve's part for essential commits grows to this size, or to an eighth of the disk if that is less.
    pub essential_bytes: u64,
    /// How much more garbage the log may keep while the disk has three times that free, in percent of its records'
    /// sizes. It saves compaction's work, and slows a restart: see journal/store-under-puts.md.
    pub slack_percent: u32,
    /// It may keep this much in any case, on the same terms, while it is written fast. A small store then moves almost nothing.
    pub least_slack_bytes: u64,
    /// How much memory the index may take beyond 52 B a key. It spares a small index most of its resizes.
    pub index_headroom_bytes: usize,
    /// How much memory an open may take beside the index. With less, it loads on fewer threads.
    pub loading_bytes: usize,
    /// Tells this server from others. A new store's identity starts with it, so that the store knows
    /// its own files when another's are mixed in. It is never a reason to refuse a store.
    pub owner: Option<u32>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            scrub_bytes_per_second: 4 << 20,
            min_segment_bytes: 4 << 20,
            essential_bytes: 0,
            slack_percent: 60,
            least_slack_bytes: 0,
            index_headroom_bytes: 0,
            loading_bytes: usize::MAX,
            owner: None,
        }
    }
}

/// An open store. It closes, and frees its lock, once the writer and every reader are dropped.
pub struct Opened {
    /// Reads it.
    pub reader: Reader,
    /// Writes it.
    pub writer: Writer,
    /// Whether records or notes may have been lost. It stays set, over any number of opens, until
    /// a commit succeeds, so the first commit must record the loss. While it is set, a dropped or erased
    /// key may have an earlier write again, and a top that is missing from the open ones may not be final.
    pub damaged: bool,
}

/// Why a store did not open.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It is open already.
    #[error("the store in {0:?} is in use by another process")]
    Locked(PathBuf),
    /// Another version made it.
    #[error(
        "the store in {dir:?} has the format {found:?}, but this server reads {expected:?}; leave it as \
         it is, and start the release that wrote it"
    )]
    Format {
        /// The store's directory.
        dir: PathBuf,
        /// The format that it has.
        found: String,
        /// The format that was asked for.
        expected: &'static str,
    },
    /// The directory holds something else.
    #[error("{0:?} is neither empty nor a store; check data_dir. {BEFORE_STARTING_EMPTY}")]
    NotAStore(PathBuf),
    /// These files are not part of this store. No record or note was changed.
    #[error("{0:?} is not part of this store; move that out, and start again")]
    Foreign(Vec<PathBuf>),
    /// These files are not all from one store at one time. No record or note was changed.
    #[error(
        "{0:?} don't belong together, and the store can't tell which is the stray; if you know, move \
         it out. {BEFORE_STARTING_EMPTY}"
    )]
    Mismatched(Vec<PathBuf>),
    /// A read gave an error, which may pass. Nothing was changed on its account. If it lasts, there
    /// is [`rescue()`].
    #[error("the disk can't read the store in {dir:?}: {cause}")]
    Unread {
        /// The store's directory.
        dir: PathBuf,
        /// What failed.
        cause: String,
    },
    /// The disk failed in another way.
    #[error("can't open the store in {dir:?}: {cause}")]
    Io {
        /// The store's directory.
        dir: PathBuf,
        /// What failed.
        cause: io::Error,
    },
}

impl OpenError {
    /// Sorts an error of the store in `dir`, which may wrap a more exact one.
    fn of(dir: &Path, error: io::Error) -> Self {
        let dir = dir.into();
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(Damaged::Unread(cause)) => Self::Unread { dir, cause: cause.clone() },
            _ => error.downcast().unwrap_or_else(|cause| Self::Io { dir, cause }),
        }
    }
}

/// Why a commit failed.
#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    /// Nothing changed. A later commit may work once there is space, a file descriptor, and leave
    /// to write in the directory.
    #[error("the disk is full")]
    Full,
    /// The commit may or may not be on disk. Readers don't see it, and the writer is poisoned. The
    /// next open shows every earlier commit, and this one only if it is durable.
    #[error("a commit failed: {0}")]
    Failed(#[from] io::Error),
    /// An earlier commit failed. Only opening the store again tells what is on disk.
    #[error("an earlier commit failed, so the store takes no more until it is opened again")]
    Poisoned,
}

/// How large a store is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// How many keys have a record.
    pub keys: u64,
    /// The size of the log's files.
    pub disk_bytes: u64,
    /// The memory that the index takes.
    pub index_bytes: u64,
}

/// Opens the store in `dir`, or creates one if `dir` is empty or missing.
///
/// A store of an earlier format is upgraded, and earlier releases then refuse it.
/// Everything that the reader will show is durable by the time this returns.
pub fn open(dir: impl AsRef<Path>, options: Options) -> Result<Opened, OpenError> {
    let directory = Arc::new(Directory::open(dir.as_ref(), options.owner, None)?);
    let has_undo = undo::exists(&directory.files);
    let (source, sink) =
        log::open(&directory, &options).map_err(|error| OpenError::of(dir.as_ref(), error))?;
    let damaged = directory.is_flagged();
    Ok(Opened {
        reader: Reader { source, directory: directory.clone() },
        writer: Writer { sink, directory, poisoned: false, owes_all_clear: damaged, has_undo },
        damaged,
    })
}

/// Gives up on the bad sectors of a closed store, so that it opens again, with what they held as damage.
///
/// Each file with such a sector is replaced by a copy of what can be read, and is itself kept under a
/// name that ends in `.unread`. This fails with [`OpenError::Unread`] if the whole disk is failing,
/// or if records may be lost and the disk has no room to keep the store as it was.
///
/// Until [`Writer::confirm_rescue`], an open that can read those sectors returns the store to what it was before
/// the rescue, and so forgets every commit since.
pub fn rescue(dir: impl AsRef<Path>, options: Options) -> Result<(), OpenError> {
    Directory::open(dir.as_ref(), options.owner, Some(log::cost_of_zeros)).map(drop)
}

/// Reads a store. Clones are cheap, and all see the same commits.
#[derive(Clone)]
pub struct Reader {
    source: Arc<log::State>,
    directory: Arc<Directory>,
}

impl Reader {
    /// The first damage that a read or the scrub has found since the store opened, other than
    /// that of [single records](WriteStore::unreadable_tops). Cheap to poll.
    ///
    /// To repair it, drop the store and open it again: that salvages the rest, and sets
    /// [`Opened::damaged`]. After [`Damaged::Unread`] or [`Damaged::Derived`] it may have nothing to salvage.
    pub fn damage(&self) -> Option<Damaged> {
        self.directory.damage()
    }

    /// The first file of the store that was found deleted, moved or replaced. Every commit then fails.
    /// Cheap to poll.
    pub fn missing_file(&self) -> Option<&str> {
        self.directory.missing_file()
    }

    /// Whether the disk now reads what a [`rescue()`] gave up, so that the next open would undo that. Cheap to poll.
    pub fn can_undo_rescue(&self) -> bool {
        self.directory.can_undo_rescue()
    }

    /// How large the store is.
    pub fn stats(&self) -> Stats {
        self.source.stats()
    }

    fn watch<T>(&self, result: Result<T, Damaged>) -> Result<T, Damaged> {
        if let Err(damage) = &result
            && !matches!(damage, Damaged::Record(_))
        {
            self.directory.report(damage);
        }
        result
    }
}

impl Storage for Reader {
    fn fingerprints(&self, keys: &[Key], out: &mut Vec<Fingerprint>) {
        self.source.fingerprints(keys, out);
    }

    fn write(&self, key: &Key) -> Result<Option<SignedWrite>, Damaged> {
        self.watch(self.source.write(key))
    }

    fn try_value(&self, key: &Key) -> Result<Poll<Option<Write>>, Damaged> {
        self.watch(self.source.try_value(key))
    }

    fn try_slots(
        &self,
        wanted: (Namespace, &SlotSet),
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        self.watch(self.source.try_slots(wanted, from, limit.max(1)))
    }

    fn feed_end(&self) -> Position {
        self.source.feed_end()
    }

    fn size(&self, key: &Key) -> Option<u64> {
        self.source.size(key)
    }

    fn usage(&self, namespace: &Namespace) -> Usage {
        self.source.usage(namespace)
    }

    fn usages(&self) -> Vec<(Namespace, Usage)> {
        self.source.usages()
    }

    fn keys(&self) -> u64 {
        self.source.keys()
    }

    fn space(&self) -> Space {
        self.source.space()
    }

    fn notes(&self) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Damaged> {
        self.watch(self.source.notes())
    }
}

impl WriteStore for Reader {
    fn entry(&self, key: &Key) -> Option<Entry> {
        self.source.entry(key)
    }

    fn entries(&self, keys: &[Key]) -> Vec<Option<Entry>> {
        self.source.entries(keys)
    }

    fn prefetch(&self, keys: &[Key]) {
        self.source.prefetch(keys);
    }

    fn try_write(&self, key: &Key) -> Result<Poll<Option<SignedWrite>>, Damaged> {
        self.watch(self.source.try_write(key))
    }

    fn try_rank(&self, key: &Key) -> Result<Poll<Option<Rank>>, Damaged> {
        self.watch(self.source.try_rank(key))
    }

    fn read_ahead(&self, keys: &[Key], bytes: u64) -> Vec<Option<SignedWrite>> {
        self.source.read_ahead(keys, bytes)
    }

    fn try_entries(
        &self,
        wanted: &BTreeMap<Namespace, Ballot>,
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        self.watch(self.source.try_entries(wanted, from, limit.max(1)))
    }

    fn is_empty(&self, namespace: &Namespace) -> bool {
        self.source.is_empty(namespace)
    }

    fn unreadable_tops(&self) -> Vec<Key> {
        self.source.unreadable_tops()
    }

    fn open_tops(&self) -> Result<Vec<(Key, Rank, State)>, Damaged> {
        self.watch(self.source.open_tops())
    }
}

fn stores_a_write(commit: &Commit) -> bool {
    let mut changes = commit.updates.iter().flat_map(|(_, update)| &update.keys);
    changes.any(|(_, change)| matches!(change, Change::Top(Some(_), _)))
}

/// Writes a store. Its calls block, so it belongs on a thread of its own.
pub struct Writer {
    sink: log::Writer,
    directory: Arc<Directory>,
    poisoned: bool,
    owes_all_clear: bool,
    has_undo: bool,
}

impl Writer {
    /// Writes `commit`, syncs it, calls `on_durable`, and only then lets readers see it.
    ///
    /// Any error but [`CommitError::Full`], one from `on_durable` included, poisons the writer.
    pub fn commit(
        &mut self,
        commit: &Commit,
        on_durable: impl FnOnce() -> io::Result<()>,
    ) -> Result<(), CommitError> {
        if std::mem::replace(&mut self.poisoned, true) {
            return Err(CommitError::Poisoned);
        }
        let mut on_durable = Some(on_durable);
        let result = self.sink.commit(commit, &mut || on_durable.take().map_or(Ok(()), |f| f()));
        if result.is_ok() && std::mem::take(&mut self.owes_all_clear) {
            // A flag that stays up costs only a needless merge after the next start.
            if let Err(error) = self.directory.lower_flag() {
                tracing::warn!(%error, "can't clear the store's damage flag");
            }
        }
        self.poisoned = !matches!(result, Ok(()) | Err(CommitError::Full));
        // The kept files hold on to space that compaction would free. Writes come only from a merge, so the
        // group can spare those files.
        if self.has_undo && self.sink.is_full() && stores_a_write(commit) {
            self.has_undo = undo::abandon(&self.directory.files, &"the disk is full").is_err();
        }
        result
    }

    /// Makes any [`rescue()`] final. It must come before a commit that may not be forgotten.
    pub fn confirm_rescue(&mut self) -> io::Result<()> {
        if self.has_undo {
            undo::discard(&self.directory.files)?;
            self.has_undo = false;
        }
        Ok(())
    }

    /// Records where the log ends. Dropping the writer does that too, but can't report a failure.
    pub fn close(self) -> Result<(), CommitError> {
        Ok(self.sink.close()?)
    }
}
