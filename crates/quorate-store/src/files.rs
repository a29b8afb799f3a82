//! The files of a store's directory.
//!
//! They are reached through the directory's handle, and never by a path. A volume may be mounted over
//! the directory while the store is open, and the path then leads to another store.

use std::fs::File;
use std::io;

use quorate_files::Lock;
use rustix::fs::{
    AtFlags, Dir, Mode, OFlags, Stat, fstat, fstatvfs, linkat, openat, renameat, statat, unlinkat,
};
use rustix::io::{Errno, retry_on_intr};

/// An open file's name and inode. Every commit checks two of these, so they are worked out once.
pub struct Link {
    pub name: String,
    inode: Option<u64>,
}

impl Link {
    pub fn new(name: String, file: &File) -> Self {
        Self { name, inode: fstat(file).ok().map(|open| open.st_ino) }
    }
}

/// A locked directory.
pub struct Files(pub Lock);

impl Files {
    pub fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(&*self.0)? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.retain(|name| name != "." && name != "..");
        Ok(names)
    }

    /// Opens a file for reading and writing.
    pub fn open(&self, name: &str) -> io::Result<File> {
        self.open_with(name, OFlags::empty())
    }

    /// The same, but it creates a file that is missing.
    pub fn open_or_create(&self, name: &str) -> io::Result<File> {
        self.open_with(name, OFlags::CREATE)
    }

    /// The same, and it empties a file that exists.
    pub fn create(&self, name: &str) -> io::Result<File> {
        self.open_with(name, OFlags::CREATE | OFlags::TRUNC)
    }

    fn open_with(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let (flags, mode) = (flags | OFlags::RDWR | OFlags::CLOEXEC, Mode::from_raw_mode(0o666));
        Ok(retry_on_intr(|| openat(&*self.0, name, flags, mode))?.into())
    }

    pub fn stat(&self, name: &str) -> io::Result<Stat> {
        Ok(statat(&*self.0, name, AtFlags::empty())?)
    }

    /// Whether `name` is known to be gone.
    pub fn lacks(&self, name: &str) -> bool {
        self.stat(name).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    }

    /// Whether the file's name is known to be gone, or to lead to another file.
    pub fn has_lost(&self, Link { name, inode }: &Link) -> bool {
        match self.stat(name) {
            Ok(named) => inode.is_some_and(|open| open != named.st_ino),
            Err(_) => self.lacks(name),
        }
    }

    pub fn rename(&self, old: &str, new: &str) -> io::Result<()> {
        Ok(renameat(&*self.0, old, &*self.0, new)?)
    }

    /// Gives a file a second name.
    pub fn link(&self, old: &str, new: &str) -> io::Result<()> {
        Ok(linkat(&*self.0, old, &*self.0, new, AtFlags::empty())?)
    }

    /// Removes a file, unless it is gone already.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        match unlinkat(&*self.0, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Makes created, renamed and removed files durable.
    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_all().map_err(|error| match Errno::from_io_error(&error) {
            Some(Errno::INVAL) => io::Error::other("its file system can't sync a directory"),
            _ => error,
        })
    }

    /// How many bytes the disk can hold.
    pub fn capacity(&self) -> io::Result<u64> {
        Ok(fstatvfs(&*self.0).map(|disk| disk.f_blocks * disk.f_frsize)?)
    }

    /// How many bytes the disk has free.
    pub fn free_bytes(&self) -> io::Result<u64> {
        Ok(fstatvfs(&*self.0).map(|disk| disk.f_bavail * disk.f_frsize)?)
    }
}
