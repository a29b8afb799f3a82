//! Lock files, which keep two commands from doing one job.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Context;
pub(crate) use quorate_files::Lock;

/// Takes the lock at `path`, or returns `None` if another process keeps it.
pub(crate) fn take(path: &Path) -> anyhow::Result<Option<Lock>> {
    // A process that is only looking holds it for a moment.
    for _ in 0..20 {
        match Lock::take(File::create(path).with_context(|| path.display().to_string())?) {
            Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(10)),
            taken => return Ok(Some(taken?)),
        }
    }
    Ok(None)
}

/// Whether some process has the lock at `path`.
pub(crate) fn is_held(path: &Path) -> bool {
    File::open(path).is_ok_and(Lock::is_held)
}
