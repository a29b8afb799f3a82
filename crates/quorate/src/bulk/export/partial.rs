//! A file that an export writes, until that is whole.

use std::fs::{File, Metadata, TryLockError};
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use sha2::{Digest, Sha256};

use crate::lock;

/// A locked file that only this user can read.
pub(super) struct Partial {
    path: PathBuf,
    output: BufWriter<File>,
    /// How much of it has been written in order, and the hash of that.
    length: u64,
    hash: Sha256,
}

pub(super) fn is_same_file(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

impl Partial {
    /// Creates it, or opens the one that an earlier run left.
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
        let output = BufWriter::with_capacity(256 << 10, file);
        let partial = Self { path: path.into(), output, length: 0, hash: Sha256::new() };
        // The lock's last holder may have just given the file its final name.
        ensure!(partial.has_its_name(), refusal(TryLockError::WouldBlock));
        Ok(partial)
    }

    fn has_its_name(&self) -> bool {
        let both = self.path.symlink_metadata().ok().zip(self.output.get_ref().metadata().ok());
        both.is_some_and(|(named, open)| is_same_file(&named, &open))
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn length(&self) -> u64 {
        self.length
    }

    pub(super) fn hash(&self) -> &Sha256 {
        &self.hash
    }

    /// What the file system has of it.
    pub(super) fn size(&self) -> Result<u64> {
        Ok(self.output.get_ref().metadata().map_err(|it| self.failed(it))?.len())
    }

    fn failed(&self, error: io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("can't write {:?}: {error}", self.path))
    }

    /// Reads it from its start. Nothing may be written in order until it has been cut.
    pub(super) fn reader(&self) -> Result<&File> {
        let mut file = self.output.get_ref();
        Ok(file.rewind().map(|()| file).map_err(|it| self.failed(it))?)
    }

    /// Takes its first bytes for what has been written, and gives their hash, unless it is shorter.
    pub(super) fn hash_start(&mut self, length: u64) -> Result<Option<&Sha256>> {
        self.flush()?;
        let (mut hash, mut block) = (Sha256::new(), vec![0; 1 << 20]);
        let mut rest = self.reader()?.take(length);
        while let count @ 1.. = rest.read(&mut block).map_err(|it| self.failed(it))? {
            hash.update(&block[..count]);
        }
        let is_whole = rest.limit() == 0;
        (self.length, self.hash) = (length, hash);
        Ok(is_whole.then_some(&self.hash))
    }

    /// Removes all after what has been written, and goes on there.
    pub(super) fn cut(&mut self) -> Result<()> {
        self.cut_at(self.length)
    }

    pub(super) fn cut_at(&mut self, length: u64) -> Result<()> {
        let sought = self.output.seek(SeekFrom::Start(length));
        self.length = length;
        Ok(sought
            .and_then(|_| self.output.get_ref().set_len(length))
            .map_err(|it| self.failed(it))?)
    }

    pub(super) fn read_at(&self, offset: u64, length: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        let read = self.output.get_ref().read_exact_at(&mut bytes, offset);
        read.map(|()| bytes).with_context(|| format!("can't read {:?}", self.path))
    }

    pub(super) fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        Ok(self.output.get_ref().write_all_at(bytes, offset).map_err(|it| self.failed(it))?)
    }

    pub(super) fn sync(&mut self) -> Result<()> {
        self.flush()?;
        Ok(self.output.get_ref().sync_data().map_err(|it| self.failed(it))?)
    }

    /// Makes it durable under its final name, which must be free.
    pub(super) fn finish(&mut self, name: &Path) -> Result<()> {
        self.sync()?;
        ensure!(self.has_its_name(), "{:?} was removed or replaced meanwhile", self.path);
        Ok(quorate_files::rename_new(&self.path, name)?)
    }

    pub(super) fn remove(&self) -> Result<()> {
        remove(&self.path)
    }
}

/// Removes a file, if it is there.
pub(super) fn remove(path: &Path) -> Result<()> {
    match quorate_files::remove(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("can't remove {path:?}")),
    }
}

impl Write for Partial {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write_all(bytes).map_err(|it| self.failed(it))?;
        self.hash.update(bytes);
        self.length += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush().map_err(|it| self.failed(it))
    }
}
