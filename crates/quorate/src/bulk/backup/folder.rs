//! A backup's directory, held open. A path could come to name another backup while a job runs.

use std::collections::BTreeSet;
use std::fs::{File, Permissions, TryLockError};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quorate_files::sync_directory;
use rustix::fs::{AtFlags, Dir, Mode, OFlags};
use rustix::io::Errno;

use super::format::Name;
use crate::bulk::shard::Shard;
use crate::lock;
use crate::output::note;

/// Longer than any file of a backup.
const MAX_FILE: usize = 64 << 20;
/// Begins the name of a file until it is whole.
const STAGED: &str = ".staged-";

pub(super) struct Folder {
    /// Where it was when it was opened. Only messages use it.
    pub(super) path: PathBuf,
    handle: File,
    /// Begins the names that this job stages.
    staged: String,
    /// A reader has a shared lock on the step that was the last when it began, which keeps that step's points from
    /// being pruned.
    _pin: Option<File>,
}

impl Folder {
    /// Opens it for reading. The restore points that it shows from now on keep their files until it is dropped.
    pub(super) fn open(path: &Path) -> Result<Self> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let handle = rustix::fs::open(path, flags, Mode::empty());
        let handle = handle.with_context(|| format!("{path:?} is not a finished backup"))?;
        let folder =
            Self { path: path.into(), handle: handle.into(), staged: String::new(), _pin: None };
        // A copy may be where nothing can be locked. No backup can write there, so none prunes it.
        let last = folder.own_names()?.pop_last();
        let file = last.and_then(|it| folder.open_file(&it.to_string(), OFlags::RDONLY).ok());
        Ok(Self { _pin: file.filter(|it| it.lock_shared().is_ok()), ..folder })
    }

    /// Whether a reader may have locked this step.
    pub(super) fn is_pinned(&self, step: u64) -> bool {
        // NFS gives an exclusive lock only on a file that is open for writing.
        let file = self.open_file(&Name::Step(step).to_string(), OFlags::RDWR);
        match file.map_err(TryLockError::Error).and_then(|it| it.try_lock()) {
            Ok(()) => false,
            Err(TryLockError::WouldBlock) => true,
            Err(TryLockError::Error(error)) if error.kind() == io::ErrorKind::NotFound => false,
            Err(TryLockError::Error(error)) => {
                let path = self.path_of(Name::Step(step));
                note(format_args!(
                    "Keeping old points, since nothing shows whether {path:?} is in use: {error}."
                ));
                true
            }
        }
    }

    fn open_file(&self, name: &str, access: OFlags) -> io::Result<File> {
        Ok(rustix::fs::openat(&self.handle, name, access | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    /// Opens it for writing, and creates it if need be. Only shards share it.
    pub(super) fn lock(path: &Path, shard: Shard) -> Result<Self> {
        quorate_files::create_dir(path, 0o777).with_context(|| format!("can't create {path:?}"))?;
        let handle = File::open(path)?;
        let locked =
            if shard == Shard::WHOLE { handle.try_lock() } else { handle.try_lock_shared() };
        locked.map_err(|error| lock::refusal(error, "another backup", path))?;
        let folder =
            Self { path: path.into(), handle, staged: format!("{STAGED}{shard}-"), _pin: None };
        let mut left = folder.names()?.into_iter().filter(|name| name.starts_with(&folder.staged));
        left.try_for_each(|name| folder.remove(name)).map(|()| folder)
    }

    pub(super) fn path_of(&self, name: impl ToString) -> PathBuf {
        self.path.join(name.to_string())
    }

    /// A path that leads to it whatever it is called by then.
    pub(super) fn lasting_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.handle.as_raw_fd()).into()
    }

    pub(super) fn names(&self) -> Result<Vec<String>> {
        let names =
            Dir::read_from(&self.handle)?.map(|it| Ok(it?.file_name().to_string_lossy().into()));
        names.collect::<io::Result<_>>().with_context(|| format!("can't read {:?}", self.path))
    }

    /// Those of its files that have the names of the present format.
    pub(super) fn own_names(&self) -> Result<BTreeSet<Name>> {
        Ok(self.names()?.iter().filter_map(|name| Name::parse(name)).collect())
    }

    /// Whether it has no other files. It may be the root of a new file system.
    pub(super) fn has_only_own_names(&self) -> Result<bool> {
        let is_own = |name: &String| {
            matches!(&**name, "." | ".." | "lost+found")
                || name.starts_with(STAGED)
                || Name::parse(name).is_some()
        };
        Ok(self.names()?.iter().all(is_own))
    }

    /// It gives nothing if there is no such file.
    pub(super) fn length(&self, name: impl ToString) -> Option<u64> {
        let found = rustix::fs::statat(&self.handle, name.to_string(), AtFlags::empty());
        found.ok().map(|it| it.st_size as u64)
    }

    pub(super) fn read(&self, name: impl ToString) -> Result<Vec<u8>> {
        let (name, mut bytes) = (name.to_string(), Vec::new());
        let path = self.path_of(&name);
        self.open_file(&name, OFlags::RDONLY)
            .and_then(|file| file.take(MAX_FILE as u64 + 1).read_to_end(&mut bytes))
            .with_context(|| format!("can't read {path:?}"))?;
        ensure!(bytes.len() <= MAX_FILE, "{path:?} is larger than {} MiB", MAX_FILE >> 20);
        Ok(bytes)
    }

    /// Creates a file atomically and durably, and says whether the name has these bytes, and not another's. It writes
    /// nothing that [`Self::read`] would refuse.
    pub(super) fn create(&self, name: Name, bytes: &[u8]) -> Result<bool> {
        let path = self.path_of(name);
        ensure!(bytes.len() <= MAX_FILE, "{path:?} would be larger than {} MiB", MAX_FILE >> 20);
        let write = || {
            let (mut builder, directory) = (tempfile::Builder::new(), self.lasting_path());
            let builder = builder.prefix(&self.staged).permissions(Permissions::from_mode(0o644));
            let mut file = builder.tempfile_in(&directory)?;
            file.write_all(bytes)?;
            file.as_file().sync_all()?;
            Ok(file.persist_noclobber(directory.join(name.to_string())).map(drop)?)
        };
        let is_new = is_new(write()).with_context(|| format!("can't write {path:?}"))?;
        // If NFS loses a reply, it repeats the request, and then reports the name that it has just given as taken.
        let is_own = is_new || self.read(name)? == bytes;
        self.sync().map(|()| is_own)
    }

    /// Creates an empty file durably, unless it is there.
    pub(super) fn touch(&self, name: impl ToString) -> Result<()> {
        let (name, flags) = (name.to_string(), OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC);
        rustix::fs::openat(&self.handle, &name, flags, Mode::from_raw_mode(0o644))
            .with_context(|| format!("can't create {:?}", self.path_of(name)))?;
        self.sync()
    }

    pub(super) fn sync(&self) -> Result<()> {
        sync_directory(&self.handle).with_context(|| format!("can't sync {:?}", self.path))
    }

    /// Removes a file, if it is there. The next creation makes that durable.
    pub(super) fn remove(&self, name: impl ToString) -> Result<()> {
        let name = name.to_string();
        match rustix::fs::unlinkat(&self.handle, &name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            removed => removed.with_context(|| format!("can't remove {:?}", self.path_of(name))),
        }
    }

    /// Gives a file of `other` the same name here, unless that is taken. The next creation makes that durable.
    pub(super) fn link(&self, other: &Self, name: Name) -> Result<()> {
        let text = name.to_string();
        let linked =
            rustix::fs::linkat(&other.handle, &text, &self.handle, &text, AtFlags::empty());
        is_new(linked.map_err(Into::into)).map(drop).with_context(|| {
            let (from, to) = (other.path_of(name), self.path_of(name));
            format!("can't link {from:?} to {to:?}; both must be on one file system")
        })
    }
}

/// Whether a file has been given a name that was free.
fn is_new(named: io::Result<()>) -> io::Result<bool> {
    match named {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
        named => named.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_is_reported_as_taken_is_its_own_if_it_has_its_bytes() {
        let top = tempfile::tempdir().unwrap();
        let folder = Folder::lock(top.path(), Shard::WHOLE).unwrap();
        let created = [b"own", b"own", b"new"].map(|it| folder.create(Name::Step(1), it).unwrap());
        assert_eq!(created, [true, true, false]);
        assert_eq!(folder.read(Name::Step(1)).unwrap(), b"own");
    }

    #[test]
    fn a_step_whose_lock_cannot_be_tried_counts_as_pinned() {
        let top = tempfile::tempdir().unwrap();
        let folder = Folder::lock(top.path(), Shard::WHOLE).unwrap();
        folder.create(Name::Step(1), b"").unwrap();
        std::fs::create_dir(folder.path_of(Name::Step(2))).unwrap();
        assert_eq!([0, 1, 2].map(|step| folder.is_pinned(step)), [false, false, true]);
    }

    #[test]
    fn temporary_files_can_be_made_in_it_after_a_rename() {
        let top = tempfile::tempdir().unwrap();
        let folder = Folder::lock(&top.path().join("current"), Shard::WHOLE).unwrap();
        let scratch = folder.lasting_path();
        std::fs::rename(&folder.path, top.path().join("previous")).unwrap();
        tempfile::tempfile_in(scratch).unwrap();
    }
}
