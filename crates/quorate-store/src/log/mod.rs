//! An append-only log, which is also the change feed, and an index in memory.

mod appender;
mod block;
mod budget;
mod fetch;
mod frame;
mod index;
mod ledger;
mod listing;
mod live;
mod log1;
mod namespaces;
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
mod unreadable;
mod words;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use parking_lot::{Condvar, Mutex, MutexGuard};
use quorate_protocol::storage::{Commit, Storage};

use self::appender::Appender;
pub use self::state::State;
use crate::background::Background;
use crate::directory::Directory;
use crate::{CommitError, Options};

/// How long a commit that finds no space waits for compaction to make some.
const MAX_WAIT_FOR_SPACE: Duration = Duration::from_secs(2);

/// What commits and compaction share.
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
    _scrubber: Option<Background>,
    _rereader: Background,
    /// Declared last, so that the threads end before the appender closes the log.
    log: Arc<Log>,
}

pub fn open(directory: &Arc<Directory>, options: &Options) -> io::Result<(Arc<State>, Writer)> {
    let (state, retired) = recovery::recover(directory)?;
    let state = Arc::new(state);
    let appender = Appender::new(state.clone(), retired, options)?.into();
    let log = Arc::new(Log { state: state.clone(), appender, reclaimed: Condvar::new() });
    let rate = options.scrub_bytes_per_second;
    let _scrubber = (rate > 0).then(|| scrub::spawn(state.clone(), rate)).transpose()?;
    let _rereader = unreadable::spawn_rereader(state.clone())?;
    Ok((state, Writer { reclaimer: reclaim::spawn(log.clone())?, _scrubber, _rereader, log }))
}

impl Writer {
    pub fn close(self) -> io::Result<()> {
        drop(self.reclaimer);
        self.log.take_turn(|appender| appender.close())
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
