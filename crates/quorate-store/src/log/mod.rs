//! An append-only log, which is also the change feed, and an index in memory.

mod appender;
#[cfg(test)]
#[path = "../../tests/conformance/author.rs"]
#[allow(dead_code)]
mod author;
mod bitmap;
mod block;
mod budget;
mod dropper;
mod fetch;
mod frame;
mod index;
mod ledger;
mod listing;
mod live;
mod log1;
mod marks;
mod meta_parity;
mod namespaces;
mod parity;
#[cfg(test)]
mod pinned;
mod presence;
#[cfg(test)]
mod races;
mod reclaim;
mod recovery;
mod retention;
mod room;
#[cfg(test)]
mod scale;
mod scrub;
mod segment;
mod state;
mod summary;
mod table;
mod tops;
mod unreadable;
mod updates;
mod words;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use parking_lot::{Condvar, Mutex, MutexGuard};
use quorate_protocol::storage::{Commit, Damaged, Storage};

use self::appender::Appender;
pub use self::recovery::cost_of_zeros;
pub use self::state::State;
use crate::background::{Background, Stopped};
use crate::directory::Directory;
use crate::{CommitError, Options, undo};

/// How long a commit that finds no space waits for compaction to make some.
const MAX_WAIT_FOR_SPACE: Duration = Duration::from_secs(2);

/// Why background work stopped short.
#[derive(Debug, thiserror::Error)]
enum Interrupted {
    #[error("the store is closing")]
    Stopped,
    #[error(transparent)]
    Damaged(#[from] Damaged),
    #[error(transparent)]
    Commit(#[from] CommitError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<Stopped> for Interrupted {
    fn from(Stopped: Stopped) -> Self {
        Self::Stopped
    }
}

/// What commits and background work share.
struct Log {
    state: Arc<State>,
    appender: Mutex<Appender>,
    /// Signalled after each step of compaction.
    reclaimed: Condvar,
}

impl Log {
    /// Commits and compaction alternate when both are waiting, so neither starves the other.
    fn take_turn<T>(&self, work: impl FnOnce(&mut MutexGuard<Appender>) -> T) -> T {
        let mut guard = self.appender.lock();
        let result = work(&mut guard);
        MutexGuard::unlock_fair(guard);
        result
    }
}

pub struct Writer {
    reclaimer: Background,
    dropper: Background,
    _scrubber: Option<Background>,
    _rereader: Background,
    _presence: Background,
    _undo_watcher: Option<Background>,
    /// Declared last, so that the threads end before the appender closes the log.
    log: Arc<Log>,
}

pub fn open(directory: &Arc<Directory>, options: &Options) -> io::Result<(Arc<State>, Writer)> {
    let (mut state, retired) = recovery::recover(directory, options.loading_bytes)?;
    state.index.set_headroom(options.index_headroom_bytes);
    let state = Arc::new(state);
    let appender = Appender::new(state.clone(), retired, options)?.into();
    let log = Arc::new(Log { state: state.clone(), appender, reclaimed: Condvar::new() });
    let rate = options.scrub_bytes_per_second;
    let _scrubber = (rate > 0).then(|| scrub::spawn(state.clone(), rate)).transpose()?;
    let _rereader = unreadable::spawn_rereader(state.clone())?;
    let (reclaimer, dropper) = (reclaim::spawn(log.clone())?, dropper::spawn(log.clone())?);
    let _presence = presence::spawn(log.clone())?;
    let watch = || undo::spawn_watcher(directory.clone());
    let _undo_watcher = undo::exists(&directory.files).then(watch).transpose()?;
    Ok((state, Writer { reclaimer, dropper, _scrubber, _rereader, _presence, _undo_watcher, log }))
}

impl Writer {
    pub fn close(self) -> io::Result<()> {
        drop((self.reclaimer, self.dropper));
        self.log.take_turn(|appender| appender.close())
    }

    pub fn is_full(&self) -> bool {
        self.log.state.space().is_full
    }

    /// Makes `commit` durable, calls `on_durable`, and then shows it to readers.
    pub fn commit(
        &mut self,
        commit: &Commit,
        on_durable: &mut dyn FnMut() -> io::Result<()>,
    ) -> Result<(), CommitError> {
        let (Log { state, reclaimed, .. }, deadline) =
            (&*self.log, Instant::now() + MAX_WAIT_FOR_SPACE);
        self.log.take_turn(|appender| {
            loop {
                let result = appender.commit(commit, on_durable);
                if !matches!(result, Err(CommitError::Full)) {
                    if dropper::has_work(state, appender) {
                        self.dropper.wake();
                    }
                    return result;
                }
                self.reclaimer.wake();
                // On a disk that is known to be full, waiting would only hold up essential commits.
                if (state.space().is_full && !commit.is_essential)
                    || !reclaim::can_make_room(state, appender)
                    || reclaimed.wait_until(appender, deadline).timed_out()
                {
                    appender.survey();
                    appender.publish(true);
                    return result;
                }
            }
        })
    }
}

fn checksum(seed: u64, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed as u32);
    hasher.update(bytes);
    hasher.finalize()
}

fn append(out: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(out).expect("writing to memory can't fail");
}
