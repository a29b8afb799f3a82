//! A store's directory: its lock, its format and identity, and its damage flag.
//!
//! The format and the identity are in a file's name, where a bad sector can't change them. That
//! file holds the flag, and then a [`Mark`] with its checksum. Both are overwritten in place, so
//! that they can be written on a full disk.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use parking_lot::Mutex;
use quorate_files::Lock;
use quorate_protocol::crypto::encode;
use quorate_protocol::storage::Damaged;

use crate::files::{Files, Link};
use crate::name::{self, Name};
use crate::{BIRTH_DRAFT, BIRTH_FILE, OpenError, RESTORE_MARK, identity, rescue, undo};

/// The format file, until it is complete.
const DRAFT: &str = "creating";
/// What a directory may hold and still count as empty.
const IGNORED: [&str; 8] = [
    DRAFT,
    name::DRAFT,
    name::RESERVE,
    name::SHORT_RESERVE,
    RESTORE_MARK,
    BIRTH_FILE,
    BIRTH_DRAFT,
    "lost+found",
];
/// Anything else at the start of the format file counts as a raised flag.
const INTACT: &[u8] = b"+";
pub const FLAGGED: &[u8] = b"!";

/// A segment's number and a length, which the log has durably reached.
pub type Mark = (u64, u64);

/// The files that say what a directory holds.
#[derive(Default, PartialEq)]
struct Listing {
    /// Oldest first.
    segments: Vec<Name>,
    bitmaps: Vec<String>,
    /// Format files, and whatever is no part of a store.
    others: Vec<String>,
}

impl Listing {
    fn of(files: &Files) -> io::Result<Self> {
        let (mut listing, mut names) = (Self::default(), files.names()?);
        names.sort();
        for name in names {
            if let Some(segment) = Name::parse(&name) {
                listing.segments.push(segment);
            } else if name::BITMAPS.contains(&&*name) {
                listing.bitmaps.push(name);
            } else if !IGNORED.contains(&&*name)
                && !name.starts_with(name::SPARE)
                && ![rescue::KEPT, undo::SUFFIX].iter().any(|end| name.ends_with(end))
            {
                listing.others.push(name);
            }
        }
        listing.segments.sort();
        Ok(listing)
    }
}

pub struct Directory {
    pub path: PathBuf,
    /// The store's identity. Its segments' names hold it.
    pub store: u64,
    /// The segments that it held when it was opened, oldest first.
    pub segments: Vec<Name>,
    /// Whether it had an earlier format then.
    pub was_upgraded: bool,
    pub files: Files,
    flag_file: Lock,
    flag_link: Link,
    flagged: Mutex<bool>,
    damage: OnceLock<Damaged>,
    missing: OnceLock<String>,
    readable: OnceLock<()>,
}

impl Directory {
    /// Given a `judge`, it first [replaces](rescue) the files that have bad sectors.
    pub fn open(
        path: &Path,
        owner: Option<u32>,
        judge: Option<rescue::Judge>,
    ) -> Result<Self, OpenError> {
        let io = |cause| OpenError::of(path, cause);
        quorate_files::create_dir(path, 0o700).map_err(io)?;
        let lock = |file: io::Result<File>| {
            Lock::take(file.map_err(io)?).map_err(|error| match error {
                TryLockError::WouldBlock => OpenError::Locked(path.into()),
                TryLockError::Error(cause) => io(cause),
            })
        };
        let files = Files(lock(File::open(path))?);

        let listing = Listing::of(&files).map_err(io)?;
        let formats =
            Vec::from_iter(listing.others.iter().filter(|it| identity::is_format_file(it)));
        let found = identity::find(path, &formats, &listing.segments, owner)?;
        let store = found.unwrap_or_else(|| identity::draw(owner));
        let format_file = identity::format_file(store);
        let was_upgraded = formats.first().is_some_and(|old| **old != format_file);
        let (name, file) = match formats.first() {
            Some(name) => (name.as_str(), files.open(name)),
            None if listing.segments.is_empty() && !listing.others.is_empty() => {
                return Err(OpenError::NotAStore(path.into()));
            }
            None => (DRAFT, files.open_or_create(DRAFT)),
        };
        // On a network file system a directory's lock holds only on one machine, and a file's on all.
        let flag_file = lock(file)?;
        if files.has_lost(&Link::new(name.into(), &flag_file))
            || Listing::of(&files).map_err(io)? != listing
        {
            return Err(OpenError::Locked(path.into()));
        }
        if name == DRAFT {
            undo::discard(&files).map_err(io)?;
            flag_file.set_len(0).map_err(io)?;
            if listing.segments.is_empty() {
                flag_file.write_all_at(INTACT, 0).map_err(io)?;
            } else {
                // The flag may have been up. An empty file says so, and needs no room.
                tracing::warn!("the store is damaged: its format file is missing");
            }
            flag_file.sync_all().map_err(io)?;
        }
        // Earlier releases must refuse the store before any segment changes.
        if name != format_file {
            files.rename(name, &format_file).map_err(io)?;
        }
        files.sync().map_err(io)?;

        undo::run_if_readable(&files, &flag_file).map_err(io)?;
        let Listing { segments, bitmaps, .. } = Listing::of(&files).map_err(io)?;
        let flag_file = match judge {
            Some(judge) => {
                rescue::run(&files, (&format_file, flag_file), bitmaps, &segments, judge)
                    .map_err(io)?
            }
            None => flag_file,
        };
        let flagged = read_at::<1>(&flag_file, 0).map_err(io)?.is_none_or(|flag| flag != INTACT);
        let (path, flagged, (damage, missing)) = (path.into(), flagged.into(), Default::default());
        let flag_link = Link::new(format_file, &flag_file);
        Ok(Self {
            path,
            store,
            segments,
            was_upgraded,
            files,
            flag_file,
            flag_link,
            flagged,
            damage,
            missing,
            readable: OnceLock::new(),
        })
    }

    /// Makes [`crate::open`] refuse the store because these segments can't be in one log.
    pub fn refuse(&self, older: Name, newer: Name) -> io::Error {
        let path = |name: Name| self.path.join(name.to_string());
        // Once a store is upgraded, its checkpoints name every segment of the old format that it has.
        io::Error::other(match (older.is_log1(), newer.is_log1()) {
            (true, false) if !self.is_flagged() => OpenError::Foreign(vec![path(older)]),
            _ => OpenError::Mismatched(vec![path(older), path(newer)]),
        })
    }

    /// The last mark that reached the disk whole.
    pub fn mark(&self) -> io::Result<Option<Mark>> {
        const LENGTH: usize = size_of::<Mark>() + size_of::<u32>();
        let bytes = read_at::<LENGTH>(&self.flag_file, INTACT.len() as u64)?;
        let found = bytes.and_then(|bytes| borsh::from_slice::<(Mark, u32)>(&bytes).ok());
        Ok(found.and_then(|(mark, sum)| (sum == self.checksum(mark)).then_some(mark)))
    }

    pub fn set_mark(&self, mark: Mark) -> io::Result<()> {
        self.flag_file.write_all_at(&encode(&(mark, self.checksum(mark))), INTACT.len() as u64)?;
        self.flag_file.sync_data()
    }

    fn checksum(&self, mark: Mark) -> u32 {
        crc32fast::hash(&encode(&(self.store, mark)))
    }

    /// Notes the format file as missing, if it is.
    pub fn look_for_format_file(&self) {
        if self.files.has_lost(&self.flag_link) {
            self.report_missing(self.flag_link.name.clone());
        }
    }

    /// Keeps the name of the first file that the store needs, and that has left the directory.
    pub fn report_missing(&self, name: String) {
        _ = self.missing.set(name);
    }

    pub fn missing_file(&self) -> Option<&str> {
        self.missing.get().map(String::as_str)
    }

    /// Notes that the next open would [undo] a rescue.
    pub fn report_readable(&self) {
        _ = self.readable.set(());
    }

    pub fn can_undo_rescue(&self) -> bool {
        self.readable.get().is_some()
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

    /// Keeps the first damage found while the store is open. Any that is a loss tells the next open
    /// to salvage.
    pub fn report(&self, damage: &Damaged) {
        if self.damage.set(damage.clone()).is_ok() {
            tracing::error!(%damage);
        }
        if matches!(damage, Damaged::Store(_))
            && let Err(error) = self.raise_flag()
        {
            tracing::error!(%error, "can't raise the store's damage flag");
        }
    }

    pub fn damage(&self) -> Option<Damaged> {
        self.damage.get().cloned()
    }
}

/// The format file's bytes at `offset`, unless it ends before them.
fn read_at<const N: usize>(file: &File, offset: u64) -> io::Result<Option<[u8; N]>> {
    let mut bytes = [0; N];
    match file.read_exact_at(&mut bytes, offset) {
        Ok(()) => Ok(Some(bytes)),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        Err(error) => Err(io::Error::other(Damaged::Unread(format!("its format file: {error}")))),
    }
}
