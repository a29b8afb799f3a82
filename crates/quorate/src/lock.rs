//! Lock files, which keep two commands from doing one job.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow};
pub(crate) use quorate_files::Lock;

/// Takes the lock at `path`, or returns `None` if another process keeps it.
pub(crate) fn take(path: &Path) -> anyhow::Result<Option<Lock>> {
    // A process that is only looking holds it for a moment.
    for _ in 0..20 {
        match Lock::take(File::create(path).with_context(|| path.display().to_string())?) {
            Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(10)),
            taken => {
                return taken.map(Some).map_err(|error| refusal(error, "another command", path));
            }
        }
    }
    Ok(None)
}

/// Whether some process has the lock at `path`.
pub(crate) fn is_held(path: &Path) -> bool {
    File::open(path).is_ok_and(Lock::is_held)
}

/// Explains why `path` can't be locked. Only a lock that is taken is the fault of a `rival`.
pub(crate) fn refusal(error: TryLockError, rival: &str, path: &Path) -> anyhow::Error {
    match error {
        TryLockError::WouldBlock => anyhow!("{rival} is writing {path:?}"),
        TryLockError::Error(cause) => anyhow!(
            "can't lock {path:?}: {cause}. Its file system must support flock, as NFS does with its \
             lock service or the mount option `local_lock=flock`"
        ),
    }
}
