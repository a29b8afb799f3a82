//! A store's directory: its lock, its format, and its damage flag.
//!
//! The format is in a file's name, where a bad sector can't change it. That file's one byte is the
//! flag, which is overwritten in place so that it can be raised on a full disk.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use parking_lot::Mutex;
use quorate_files::Lock;
use quorate_protocol::storage::Damaged;

use crate::OpenError;

const PREFIX: &str = "format-";
/// The format file, until it is complete.
const DRAFT: &str = "creating";
/// Anything else in the format file counts as a raised flag.
const INTACT: &[u8] = b"+";
const FLAGGED: &[u8] = b"!";

pub struct Directory {
    pub path: PathBuf,
    handle: Lock,
    flag_file: File,
    flagged: Mutex<bool>,
    damage: OnceLock<Damaged>,
}

impl Directory {
    pub fn open(path: &Path, format: &'static str) -> Result<Self, OpenError> {
        let io = |cause| OpenError::Io { dir: path.into(), cause };
        quorate_files::create_dir(path, 0o700).map_err(io)?;
        let handle = Lock::take(File::open(path).map_err(io)?).map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked(path.into()),
            TryLockError::Error(cause) => io(cause),
        })?;

        let flag_path = path.join(format!("{PREFIX}{format}"));
        let mut names = names_in(path).map_err(io)?;
        names.retain(|name| name != DRAFT && name != "lost+found");
        let mut formats = names.iter().filter_map(|name| name.strip_prefix(PREFIX));
        if let Some(found) = formats.clone().find(|found| *found != format) {
            let (dir, found) = (path.into(), found.into());
            return Err(OpenError::Format { dir, found, expected: format });
        }
        if formats.next().is_none() {
            if !names.is_empty() {
                return Err(OpenError::NotAStore(path.into()));
            }
            let draft = File::create(path.join(DRAFT)).map_err(io)?;
            draft.write_all_at(INTACT, 0).and_then(|()| draft.sync_all()).map_err(io)?;
            fs::rename(path.join(DRAFT), &flag_path).map_err(io)?;
        }
        handle.sync_all().map_err(io)?;

        let flag_file = File::options().read(true).write(true).open(flag_path).map_err(io)?;
        let mut flag = [0];
        let flagged = flag_file.read_exact_at(&mut flag, 0).is_err() || flag != INTACT;
        let (path, flagged) = (path.into(), flagged.into());
        Ok(Self { path, handle, flag_file, flagged, damage: OnceLock::new() })
    }

    /// Makes created, renamed and removed files durable.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    pub fn is_flagged(&self) -> bool {
        *self.flagged.lock()
    }

    /// Must come before anything is salvaged, so that a crash can't hide the loss.
    pub fn raise_flag(&self) -> io::Result<()> {
        let mut flagged = self.flagged.lock();
        *flagged = true;
        self.write_flag(FLAGGED)
    }

    /// Does nothing if damage has been found since the store opened.
    pub fn lower_flag(&self) -> io::Result<()> {
        let mut flagged = self.flagged.lock();
        if self.damage.get().is_none() {
            self.write_flag(INTACT)?;
            *flagged = false;
        }
        Ok(())
    }

    fn write_flag(&self, flag: &[u8]) -> io::Result<()> {
        self.flag_file.write_all_at(flag, 0)?;
        self.flag_file.sync_data()
    }

    /// Keeps the first damage found while the store is open, and tells the next open to salvage.
    pub fn report(&self, damage: &Damaged) {
        if self.damage.set(damage.clone()).is_ok() {
            tracing::error!(%damage);
            if let Err(error) = self.raise_flag() {
                tracing::error!(%error, "can't raise the store's damage flag");
            }
        }
    }

    pub fn damage(&self) -> Option<Damaged> {
        self.damage.get().cloned()
    }
}

pub fn names_in(path: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
}
