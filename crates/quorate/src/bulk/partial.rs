//! The file that an export writes, until it is whole.

use std::fs::{File, Metadata, TryLockError};
use std::io::{BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};

use crate::lock;

/// A locked file that only this user can read.
pub(super) struct Partial {
    path: PathBuf,
    output: BufWriter<File>,
}

pub(super) fn is_same_file(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

impl Partial {
    /// Creates it, or empties the one that an earlier run left.
    pub(super) fn open(path: &Path) -> Result<Self> {
        let foreign = || format!("{path:?} is not the file that this export made; delete it");
        let flags = OFlags::RDWR | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        let create = flags | OFlags::CREATE | OFlags::EXCL;
        let file = match rustix::fs::open(path, create, Mode::RUSR | Mode::WUSR) {
            Err(rustix::io::Errno::EXIST) => {
                let file = rustix::fs::open(path, flags, Mode::empty()).with_context(foreign)?;
                let file = File::from(file);
                let found = file.metadata()?;
                let is_own = found.uid() == rustix::process::geteuid().as_raw();
                let is_private = found.mode() & 0o077 == 0 && found.nlink() == 1;
                ensure!(found.is_file() && is_own && is_private, foreign());
                file
            }
            created => File::from(created.with_context(|| format!("can't create {path:?}"))?),
        };
        let refusal = |error| lock::refusal(error, "another export", path);
        file.try_lock().map_err(refusal)?;
        let partial = Self { path: path.into(), output: BufWriter::new(file) };
        // The lock's last holder may have just given the file its final name.
        ensure!(partial.has_its_name(), refusal(TryLockError::WouldBlock));
        partial.output.get_ref().set_len(0).with_context(|| format!("can't write {path:?}"))?;
        Ok(partial)
    }

    fn has_its_name(&self) -> bool {
        let both = self.path.symlink_metadata().ok().zip(self.output.get_ref().metadata().ok());
        both.is_some_and(|(named, open)| is_same_file(&named, &open))
    }

    pub(super) fn output(&mut self) -> &mut impl Write {
        &mut self.output
    }

    /// Makes it durable under its final name, which must be free.
    pub(super) fn finish(&mut self, name: &Path) -> Result<()> {
        self.output.flush()?;
        self.output.get_ref().sync_data()?;
        ensure!(self.has_its_name(), "{:?} was removed or replaced meanwhile", self.path);
        Ok(quorate_files::rename_new(&self.path, name)?)
    }
}
