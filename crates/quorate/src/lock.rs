//! Locks between processes, which the system releases however their holder ends.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Context;

/// Takes the lock at `path`, or returns `None` if another process keeps it.
pub(crate) fn take(path: &Path) -> anyhow::Result<Option<File>> {
    let file = File::create(path).with_context(|| path.display().to_string())?;
    // A process that is only looking holds it for a moment.
    for _ in 0..20 {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(10)),
            taken => return Ok(taken.map(|()| Some(file))?),
        }
    }
    Ok(None)
}

/// Whether some process has the lock at `path`.
pub(crate) fn is_held(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| file.try_lock_shared().is_err())
}
