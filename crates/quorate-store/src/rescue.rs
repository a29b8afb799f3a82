//! Gets a store past sectors that the disk can't read, and destroys no byte in doing so.
//!
//! A file with such a sector is replaced by a copy that has zeros in its place, which the open then
//! salvages like any other damage. The file itself is kept, since the error may yet pass.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use quorate_protocol::storage::Damaged;
use rustix::fs::{Advice, fadvise};

use crate::directory::FLAGGED;
use crate::files::Files;
use crate::name::{DRAFT, Name, RESERVE, SPARE};

const PAGE: usize = 4096;
/// How often a page must fail before it is given up.
const TRIES: usize = 3;

/// Keeps the file `name` under a second name, which the store neither reads nor removes.
pub fn keep(files: &Files, name: &str) -> io::Result<()> {
    // A copy that replaces the file has its name, and may have to be kept too.
    let kept = format!("{name}.{}.unread", files.stat(name)?.st_ino);
    match files.link(name, &kept) {
        Ok(()) => {
            tracing::warn!(file = kept, "keeping a file that the disk could not read in full")
        }
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error),
    }
    files.sync()
}

/// Replaces each of the store's files that has a bad sector, and raises the damage flag if any has.
pub fn run(files: &Files, format_file: &str, segments: &[Name]) -> io::Result<()> {
    let segments = segments.iter().map(Name::to_string);
    // The format file comes first, since it must take the flag before a segment changes.
    let names = Vec::from_iter([format_file.to_owned()].into_iter().chain(segments));
    for name in &names {
        let file = files.open(name)?;
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        if file.read_exact_at(&mut bytes, 0).is_ok() {
            continue;
        }
        check_disk(files, &names)?;
        let pages = (0..).step_by(PAGE).zip(bytes.chunks_mut(PAGE));
        let bad = pages.map(|(at, page)| read_page(&file, at, page)).filter(|read| !read).count();
        if bad == 0 {
            continue;
        }
        check_disk(files, &names)?;
        tracing::warn!(file = name, pages = bad, "the store is damaged: it has bad sectors");
        // The copy of the format file starts with a zero, which is a raised flag already.
        if name != format_file {
            let flag = files.open(format_file)?;
            flag.write_all_at(FLAGGED, 0).and_then(|()| flag.sync_data())?;
        }
        replace(files, name, &bytes)?;
    }
    Ok(())
}

/// Fills `page` from `offset`, or else with zeros. Returns whether it was read.
fn read_page(file: &File, offset: u64, page: &mut [u8]) -> bool {
    let is_read = (0..TRIES).any(|_| file.read_exact_at(page, offset).is_ok());
    if !is_read {
        page.fill(0);
    }
    is_read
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

fn replace(files: &Files, name: &str, bytes: &[u8]) -> io::Result<()> {
    // The copy may need their space. The open takes the reserve again.
    for room in [RESERVE, SPARE] {
        _ = files.remove(room);
    }
    let draft = files.create(DRAFT)?;
    draft.write_all_at(bytes, 0).and_then(|()| draft.sync_all())?;
    keep(files, name)?;
    files.rename(DRAFT, name)?;
    files.sync()
}
