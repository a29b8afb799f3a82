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

/// Says whether zeros in a sealed segment's bytes, from this offset on, may cost records that an open would not miss.
pub type Judge = fn(Name, &[u8], u64) -> bool;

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
    zeros_may_hide_records: Judge,
) -> io::Result<Lock> {
    let segments = Vec::from_iter(segments.iter().map(Name::to_string));
    // The format file comes first, since it must take the flag before a segment changes.
    let names = [&[format_file.to_owned()], &bitmaps[..], &segments].concat();
    check_disk(files, &names)?;
    let mut surveyed = Vec::new();
    for name in &names {
        surveyed.push((name, read(files, name)?.1));
    }
    let mut is_first = true;
    for (name, bad) in surveyed.into_iter().filter(|(_, bad)| !bad.is_empty()) {
        let (bytes, still_bad) = read(files, name)?;
        if still_bad != bad {
            return Err(erratic(name));
        }
        check_disk(files, &names)?;
        tracing::warn!(file = name, pages = bad.len(), "the store is damaged: it has bad sectors");
        if std::mem::take(&mut is_first) {
            undo::prepare(files, format_file, &names[1..])?;
        }
        // Zeros in the newest segment could pass for a torn write, and an open reads few records of a sealed one.
        // A replica that saw no damage would vote, and so give up the way back. In the format file they are a raised flag.
        let is_newest = Some(name) == segments.last();
        let hides_records = |segment| zeros_may_hide_records(segment, &bytes, bad[0]);
        if is_newest || Name::parse(name).is_some_and(hides_records) {
            flag.write_all_at(FLAGGED, 0).and_then(|()| flag.sync_data())?;
        }
        let original = files.open(name)?;
        let copy = replace(files, name, &bytes)?;
        if name == format_file {
            flag = copy;
        }
        // The newest segment has no summary, so it loses the whole commit that a bad page is in.
        if !is_newest && files.free_bytes()? < 2 * bytes.len() as u64 {
            undo::abandon(files, &"the disk is full")?;
            trim(&original, &bad, bytes.len() as u64)?;
        }
    }
    Ok(flag)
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
    // The files from before an earlier rescue may hold some too.
    if files.free_bytes()? < 2 * bytes.len() as u64 {
        undo::abandon(files, &"the disk is full")?;
    }
    let draft = Lock::take(files.create(DRAFT)?)?;
    draft.write_all_at(bytes, 0).and_then(|()| draft.sync_all())?;
    keep(files, name)?;
    files.rename(DRAFT, name)?;
    files.sync().map(|()| draft)
}
