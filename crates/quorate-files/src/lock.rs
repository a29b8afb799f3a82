//! Locks between processes, which the system releases however their holder ends.

use std::fs::{File, TryLockError};
use std::ops::Deref;

/// An open file or directory, which is locked until this is dropped.
#[derive(Debug)]
pub struct Lock(File);

impl Lock {
    /// Takes the lock on `file`, without waiting.
    pub fn take(file: File) -> Result<Self, TryLockError> {
        file.try_lock().map(|()| Self(file))
    }

    /// Whether somebody has the lock on `file`. Looking keeps others from taking it for a moment.
    pub fn is_held(file: File) -> bool {
        matches!(Self(file).try_lock_shared(), Err(TryLockError::WouldBlock))
    }
}

impl Deref for Lock {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for Lock {
    /// Closing is not enough: a child that another thread is starting has a copy of the file.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}
