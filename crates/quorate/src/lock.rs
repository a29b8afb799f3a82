//! Locks between processes, which the system releases however their holder ends.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Context;

/// Held until it is dropped.
#[derive(Debug)]
pub(crate) struct Lock(File);

impl Drop for Lock {
    /// Closing is not enough: a child that another thread is starting has a copy of the file.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// Takes the lock at `path`, or returns `None` if another process keeps it.
pub(crate) fn take(path: &Path) -> anyhow::Result<Option<Lock>> {
    let file = File::create(path).with_context(|| path.display().to_string())?;
    // A process that is only looking holds it for a moment.
    for _ in 0..20 {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(10)),
            taken => return Ok(taken.map(|()| Some(Lock(file)))?),
        }
    }
    Ok(None)
}

/// Whether some process has the lock at `path`.
pub(crate) fn is_held(path: &Path) -> bool {
    File::open(path).map(Lock).is_ok_and(|lock| lock.0.try_lock_shared().is_err())
}

#[test]
fn a_dropped_lock_is_free_though_a_copy_of_its_file_is_open() {
    let scratch = tempfile::tempdir().unwrap();
    let path = scratch.path().join("lock");
    let lock = take(&path).unwrap().unwrap();
    let _copy = lock.0.try_clone().unwrap();
    assert!(is_held(&path));
    drop(lock);
    assert!(!is_held(&path));
}
