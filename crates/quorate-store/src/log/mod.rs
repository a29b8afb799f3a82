//! An append-only log, which is also the change feed, and an index in memory.

mod appender;
mod block;
mod budget;
mod cells;
mod frame;
mod heights;
mod index;
mod live;
mod reclaim;
mod recovery;
mod scrub;
mod segment;
mod state;
mod summary;

use std::io;
use std::sync::Arc;

use borsh::BorshSerialize;
use parking_lot::{Mutex, MutexGuard};
use quorate_protocol::storage::Commit;

use self::appender::Appender;
pub use self::state::State;
use crate::background::Background;
use crate::directory::Directory;
use crate::{CommitError, Options};

pub const FORMAT: &str = "log-1";

pub struct Writer {
    /// Declared first, so that they end before the appender closes the log.
    _threads: Vec<Background>,
    appender: Arc<Mutex<Appender>>,
}

pub fn open(directory: &Arc<Directory>, options: &Options) -> io::Result<(Arc<State>, Writer)> {
    let state = Arc::new(recovery::recover(directory)?);
    let appender = Arc::new(Mutex::new(Appender::new(state.clone(), options)?));
    let mut threads = vec![reclaim::spawn(state.clone(), appender.clone())?];
    if options.scrub_bytes_per_second > 0 {
        threads.push(scrub::spawn(state.clone(), options.scrub_bytes_per_second)?);
    }
    Ok((state, Writer { _threads: threads, appender }))
}

impl Writer {
    /// Makes `commit` durable, calls `on_durable`, and then shows it to readers.
    pub fn commit(
        &mut self,
        commit: &Commit,
        on_durable: &mut dyn FnMut() -> io::Result<()>,
    ) -> Result<(), CommitError> {
        take_turn(&self.appender, |appender| appender.commit(commit, on_durable))
    }
}

/// Commits and compaction alternate when both are waiting, so neither starves the other.
fn take_turn<T>(appender: &Mutex<Appender>, work: impl FnOnce(&mut Appender) -> T) -> T {
    let mut guard = appender.lock();
    let result = work(&mut guard);
    MutexGuard::unlock_fair(guard);
    result
}

fn checksum(seed: u64, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed as u32);
    hasher.update(bytes);
    hasher.finalize()
}

fn append(out: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(out).expect("writing to memory can't fail");
}
