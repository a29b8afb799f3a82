//! Gets a store past sectors that the disk can't read, and destroys no record in doing so.
//!
//! A file with such a sector is replaced by a copy that has zeros in its place, which the store then
//! mends or salvages like any other damage. The file itself is kept, and the rescue is [undone](undo) if the error passes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use quorate_files::Lock;
use quorate_protocol::record::MAX_CIPHERTEXT;
use quorate_protocol::storage::Damaged;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use rustix::io::retry_on_intr;

use crate::directory::FLAGGED;
use crate::files::Files;
use crate::name::{DRAFT, Name, RESERVE, spares};
use crate::undo;

const PAGE: usize = 4096;
/// How often a page must fail before it is given up.
const TRIES: usize = 8;
/// A value of the greatest size, with its proof.
const LONGEST_BLOCK: u64 = (MAX_CIPHERTEXT + PAGE) as u64;
/// Ends the name of a file that is kept.
pub const KEPT: &str = ".unread";

/// What a file's zeros may cost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cost {
    /// Only a summary, which the next open rebuilds.
    Summary,
    /// Anything, but the next open notices a loss.
    Evident,
    /// Records that the next open would not miss.
    Hidden,
}

/// Judges the zeros in a sealed segment's bytes, from this offset on.
pub type Judge = fn(Name, &[u8], u64) -> Cost;

/// Keeps the file `name` under a second name, which the store neither reads nor removes.
pub fn keep(files: &Files, name: &str) -> io::Result<()> {
    // A copy that replaces the file has its name, and may have to be kept too.
    let kept = format!("{name}.{}{KEPT}", files.stat(name)?.st_ino);
    match files.link(name, &kept) {
        Ok(()) => {
            tracing::warn!(file = kept, "keeping a file that the disk could not read in full")
        }
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error),
    }
    files.sync()
}

/// Replaces each of the store's files that has a bad sector. Takes and returns the format file, which stays locked.
pub fn run(
    files: &Files,
    (format_file, mut flag): (&str, Lock),
    bitmaps: Vec<String>,
    segments: &[Name],
    judge: Judge,
) -> io::Result<Lock> {
    let segments = Vec::from_iter(segments.iter().map(Name::to_string));
    // The format file comes first, since it must take the flag before a segment changes.
    let names = [&[format_file.to_owned()], &bitmaps[..], &segments].concat();
    check_disk(files, &names)?;
    let (mut surveyed, mut copied) = (Vec::new(), 0);
    for name in &names {
        let ((bytes, bad), is_newest) = (read(files, name)?, Some(name) == segments.last());
        // The open copies the newest segment before it writes to that.
        copied += bytes.len() as u64 * (u64::from(!bad.is_empty()) + u64::from(is_newest));
        let Some(&first) = bad.first() else { continue };
        // Zeros in the newest segment could pass for a torn write. In the format file they are a raised flag.
        let cost = match Name::parse(name) {
            Some(_) if is_newest => Cost::Hidden,
            Some(sealed) => judge(sealed, &bytes, first),
            None => Cost::Evident,
        };
        surveyed.push((name, bad, cost));
    }
    let needs_way_back = undo::exists(files) || surveyed.iter().any(|it| it.2 != Cost::Summary);
    if needs_way_back {
        check_room(files, copied)?;
    }
    let mut is_first = true;
    for (name, bad, cost) in surveyed {
        let (bytes, still_bad) = read(files, name)?;
        if still_bad != bad {
            return Err(erratic(name));
        }
        check_disk(files, &names)?;
        tracing::warn!(file = name, pages = bad.len(), "the store is damaged: it has bad sectors");
        if std::mem::take(&mut is_first) {
            undo::prepare(files, format_file, &names[1..])?;
        }
        // A replica that saw no damage would vote, and so give up the way back.
        if cost == Cost::Hidden {
            flag.write_all_at(FLAGGED, 0).and_then(|()| flag.sync_data())?;
        }
        let original = files.open(name)?;
        let copy = replace(files, name, &bytes)?;
        if name == format_file {
            flag = copy;
        }
        if !needs_way_back && files.free_bytes()? < 2 * bytes.len() as u64 {
            undo::abandon(files, &"the disk is full")?;
            trim(&original, &bad, bytes.len() as u64)?;
        }
    }
    Ok(flag)
}

/// Fails unless the disk has ample room for copies of so many bytes. Without those there is no way back, and the
/// storage of a whole group may be failing only for now.
fn check_room(files: &Files, copied: u64) -> io::Result<()> {
    let lacking = (2 * copied).saturating_sub(files.free_bytes()?).div_ceil(1 << 20);
    if lacking == 0 {
        return Ok(());
    }
    let cause = format!(
        "it needs {lacking} MiB more of free space to go on without its bad pages, and still \
         return to them if they can be read again"
    );
    Err(io::Error::other(Damaged::Unread(cause)))
}

/// A bad sector fails every time. Errors that come and go are the path's, and every byte is in place.
fn erratic(name: &str) -> io::Error {
    io::Error::other(Damaged::Unread(format!("reads of {name} fail now and then")))
}

/// The file's bytes, with zeros for the pages that can't be read, and the offsets of those.
fn read(files: &Files, name: &str) -> io::Result<(Vec<u8>, Vec<u64>)> {
    let file = files.open(name)?;
    let (mut bytes, mut bad) = (vec![0; file.metadata()?.len() as usize], Vec::new());
    if file.read_exact_at(&mut bytes, 0).is_ok() {
        return Ok((bytes, bad));
    }
    for (offset, page) in (0..).step_by(PAGE).zip(bytes.chunks_mut(PAGE)) {
        match (0..TRIES).position(|_| file.read_exact_at(page, offset).is_ok()) {
            Some(0) => {}
            Some(_) => return Err(erratic(name)),
            None => {
                page.fill(0);
                bad.push(offset);
            }
        }
    }
    if bad.is_empty() { Err(erratic(name)) } else { Ok((bytes, bad)) }
}

/// Frees a kept file's space, apart from that of the blocks that its `bad` pages may be in.
fn trim(file: &File, bad: &[u64], length: u64) -> io::Result<()> {
    let starts = [0].into_iter().chain(bad.iter().map(|page| page + PAGE as u64 + LONGEST_BLOCK));
    let ends = bad.iter().map(|page| page.saturating_sub(LONGEST_BLOCK)).chain([length]);
    for (start, end) in starts.zip(ends).filter(|(start, end)| start < end) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        retry_on_intr(|| fallocate(file, flags, start, end - start))?;
    }
    Ok(())
}

/// Fails if the disk can't read the start of most of these files. That is no bad sector but an outage,
/// which may hit a whole group at once, and leaves every byte in place.
fn check_disk(files: &Files, names: &[String]) -> io::Result<()> {
    let mut failures = 0;
    for name in names {
        let file = files.open(name)?;
        // The kernel's cache would hide the outage.
        fadvise(&file, 0, None, Advice::DontNeed)?;
        failures += usize::from(file.read_at(&mut [0], 0).is_err());
    }
    if 2 * failures <= names.len() {
        return Ok(());
    }
    let cause = format!("reads fail in {failures} of its {} files", names.len());
    Err(io::Error::other(Damaged::Unread(cause)))
}

fn replace(files: &Files, name: &str, bytes: &[u8]) -> io::Result<Lock> {
    // The copy may need their space. The open takes the reserve again.
    for room in &Vec::from_iter(spares().chain([RESERVE.into()])) {
        _ = files.remove(room);
    }
    let draft = Lock::take(files.create(DRAFT)?)?;
    draft.write_all_at(bytes, 0).and_then(|()| draft.sync_all())?;
    keep(files, name)?;
    files.rename(DRAFT, name)?;
    files.sync().map(|()| draft)
}
