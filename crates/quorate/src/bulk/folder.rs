//! A backup's directory, held open. A path could come to name another backup while a job runs.

use std::ffi::CString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use quorate_files::sync_directory;
use rustix::fs::{AtFlags, Dir, Mode, OFlags};
use rustix::io::Errno;

use crate::lock;

/// Longer than any file of a backup.
const MAX_FILE: usize = 64 << 20;
/// The name of a file until it is whole. Only the holder of the directory's lock writes.
const STAGED: &str = ".staged";

pub(super) struct Folder {
    /// Where it was when it was opened. Only messages use it.
    pub(super) path: PathBuf,
    handle: File,
}

impl Folder {
    pub(super) fn open(path: &Path) -> Result<Self> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let handle = rustix::fs::open(path, flags, Mode::empty());
        let handle = handle.with_context(|| format!("{path:?} is not a finished backup"))?;
        Ok(Self { path: path.into(), handle: handle.into() })
    }

    /// Opens it for writing, and creates it if need be.
    pub(super) fn lock(path: &Path) -> Result<Self> {
        quorate_files::create_dir(path, 0o777).with_context(|| format!("can't create {path:?}"))?;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| lock::refusal(error, "another backup", path))?;
        Ok(Self { path: path.into(), handle })
    }

    /// A path that leads to it whatever it is called by then.
    pub(super) fn lasting_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.handle.as_raw_fd()).into()
    }

    /// The names of its whole files.
    pub(super) fn names(&self) -> Result<Vec<CString>> {
        let names = Dir::read_from(&self.handle)?.map(|entry| Ok(entry?.file_name().to_owned()));
        let mut names = names.collect::<Result<Vec<_>>>()?;
        names.retain(|name| !matches!(name.to_str(), Ok("." | ".." | STAGED)));
        Ok(names)
    }

    pub(super) fn has(&self, name: &str) -> bool {
        rustix::fs::statat(&self.handle, name, AtFlags::SYMLINK_NOFOLLOW).is_ok()
    }

    pub(super) fn read(&self, name: &str) -> Result<Vec<u8>> {
        let (path, mut bytes) = (self.path.join(name), Vec::new());
        self.open_file(name, OFlags::RDONLY, 0)
            .and_then(|file| file.take(MAX_FILE as u64 + 1).read_to_end(&mut bytes))
            .with_context(|| format!("can't read {path:?}"))?;
        ensure!(bytes.len() <= MAX_FILE, "{path:?} is larger than {} MiB", MAX_FILE >> 20);
        Ok(bytes)
    }

    /// Reads a one-line file of this kind.
    pub(super) fn read_line<T: BorshDeserialize>(
        &self,
        name: &str,
        kind: &str,
    ) -> Result<Result<T, quorate_files::Error>> {
        let line =
            quorate_files::parse_public_line(kind, &String::from_utf8_lossy(&self.read(name)?));
        let path = self.path.join(name);
        Ok(line.map_err(|cause| quorate_files::Error { path, line: None, cause }))
    }

    /// Creates or replaces a file atomically and durably, with `mode` less the umask. It writes
    /// nothing that [`Self::read`] would refuse.
    pub(super) fn write(&self, name: &str, bytes: &[u8], mode: u32) -> Result<()> {
        let path = self.path.join(name);
        ensure!(bytes.len() <= MAX_FILE, "{path:?} would be larger than {} MiB", MAX_FILE >> 20);
        let write = || {
            self.unlink(STAGED)?;
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
            let mut file = self.open_file(STAGED, flags, mode)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            rustix::fs::renameat(&self.handle, STAGED, &self.handle, name)?;
            sync_directory(&self.handle)
        };
        write().with_context(|| format!("can't write {path:?}"))
    }

    /// Removes a file durably, if it is there.
    pub(super) fn remove(&self, name: &str) -> Result<()> {
        let removed = self.unlink(name).and_then(|()| sync_directory(&self.handle));
        removed.with_context(|| format!("can't remove {:?}", self.path.join(name)))
    }

    /// Gives a file of `other` the same name here. The next write makes that durable.
    pub(super) fn link(&self, other: &Self, name: &str) -> Result<()> {
        let linked = rustix::fs::linkat(&other.handle, name, &self.handle, name, AtFlags::empty());
        linked.with_context(|| {
            let (from, to) = (other.path.join(name), self.path.join(name));
            format!("can't link {from:?} to {to:?}; both must be on one file system")
        })
    }

    fn open_file(&self, name: &str, flags: OFlags, mode: u32) -> io::Result<File> {
        let (flags, mode) = (flags | OFlags::CLOEXEC, Mode::from_raw_mode(mode));
        Ok(rustix::fs::openat(&self.handle, name, flags, mode)?.into())
    }

    fn unlink(&self, name: &str) -> io::Result<()> {
        match rustix::fs::unlinkat(&self.handle, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            unlinked => Ok(unlinked?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn temporary_files_can_be_made_in_it_after_a_rename() {
        let top = tempfile::tempdir().unwrap();
        let folder = Folder::lock(&top.path().join("current")).unwrap();
        let scratch = folder.lasting_path();
        std::fs::rename(&folder.path, top.path().join("previous")).unwrap();
        tempfile::tempfile_in(scratch).unwrap();
    }
}
