//! Keeps a store as it was before a [rescue](crate::rescue), and puts it back if the disk reads again.
//!
//! A sector that is dead and one that will work tomorrow look alike, and the storage of a whole group can fail at once.
//! So each file gets a second name first, and the store never writes to a file that still has one. A replica
//! that has yet to vote on the rescued store can return to those files as to its real disk. See journal/undoing-a-rescue.md.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::background::Background;
use crate::directory::{Directory, FLAGGED};
use crate::files::Files;
use crate::name::{BITMAPS, Name};

/// Ends the name of each file that is kept.
pub const SUFFIX: &str = ".undo";
/// The format file. The others count only while it is there, so it comes last and goes first.
const FORMAT: &str = "format.undo";
/// The same file, while the others are put back.
const UNDER_WAY: &str = "under-way.undo";
const CHUNK: usize = 1 << 20;
const RETRY: Duration = Duration::from_millis(100);

fn kept(name: &str) -> String {
    format!("{name}{SUFFIX}")
}

pub fn exists(files: &Files) -> bool {
    !files.lacks(FORMAT)
}

/// Keeps the store's files, unless those from before an earlier rescue are still kept.
pub fn prepare(files: &Files, format_file: &str, others: &[String]) -> io::Result<()> {
    if exists(files) {
        return Ok(());
    }
    let keep = || {
        others.iter().try_for_each(|name| files.link(name, &kept(name)))?;
        files.sync()?;
        // The store overwrites this file in place, unless the rescue replaces it.
        match first_error(&files.open(format_file)?) {
            Some(_) => files.link(format_file, FORMAT).and_then(|()| files.sync()),
            None => copy(files, format_file, FORMAT),
        }
    };
    keep().or_else(|cause| abandon(files, &cause))
}

/// Must come before any write to the segment or bitmap `name`.
pub fn unshare(files: &Files, name: &str) -> io::Result<()> {
    if !exists(files) || !is_shared(files, name)? {
        return Ok(());
    }
    copy(files, name, &kept(name)).or_else(|cause| abandon(files, &cause))
}

fn is_shared(files: &Files, name: &str) -> io::Result<bool> {
    let kept = kept(name);
    Ok(!files.lacks(name)
        && !files.lacks(&kept)
        && files.stat(name)?.st_ino == files.stat(&kept)?.st_ino)
}

fn copy(files: &Files, from: &str, to: &str) -> io::Result<()> {
    let (mut source, draft) = (files.open(from)?, kept(&format!("{from}.draft")));
    let mut target = files.create(&draft)?;
    io::copy(&mut source, &mut target)?;
    target.sync_all()?;
    files.rename(&draft, to)?;
    files.sync()
}

/// The store must get past a bad sector even if it can't keep the way back.
pub fn abandon(files: &Files, cause: &dyn std::fmt::Display) -> io::Result<()> {
    if exists(files) {
        tracing::warn!(%cause, "can't keep the store as it was before its read errors");
    }
    discard(files)
}

/// Makes the rescue final.
pub fn discard(files: &Files) -> io::Result<()> {
    let mut names = files.names()?;
    names.retain(|name| name.ends_with(SUFFIX));
    if !names.is_empty() {
        [FORMAT, UNDER_WAY].iter().try_for_each(|name| files.remove(name))?;
        files.sync()?;
    }
    names.iter().try_for_each(|name| files.remove(name))
}

/// Puts the kept files back if the disk reads them, or if a crash has interrupted that.
pub fn run_if_readable(files: &Files, format_file: &File) -> io::Result<()> {
    if exists(files) {
        if find_bad_chunk(files)?.is_some() {
            return Ok(());
        }
        tracing::warn!(
            "the read errors have passed, so the store returns to what it was before them"
        );
        files.rename(FORMAT, UNDER_WAY)?;
        files.sync()?;
    }
    if !files.lacks(UNDER_WAY) {
        put_back(files, format_file)?;
    }
    discard(files)
}

fn put_back(files: &Files, format_file: &File) -> io::Result<()> {
    let is_stored = |name: &&str| Name::parse(name).is_some() || BITMAPS.contains(name);
    let names = files.names()?;
    names.iter().map(String::as_str).filter(is_stored).try_for_each(|name| files.remove(name))?;
    for name in names.iter().filter_map(|name| name.strip_suffix(SUFFIX)).filter(is_stored) {
        files.link(&kept(name), name)?;
    }
    files.sync()?;
    // The format file is overwritten, since it has the lock. The flag may have been up in one that fails again.
    let old = files.open(UNDER_WAY)?;
    let mut bytes = vec![0; old.metadata()?.len() as usize];
    let bytes = old.read_exact_at(&mut bytes, 0).map_or(FLAGGED, |()| &bytes);
    format_file.write_all_at(bytes, 0)?;
    format_file.set_len(bytes.len() as u64)?;
    format_file.sync_all()
}

/// A place in a kept file that the disk can't read. Those that the store still uses were read by the rescue.
fn find_bad_chunk(files: &Files) -> io::Result<Option<(File, u64)>> {
    for name in files.names()? {
        if let Some(own) = name.strip_suffix(SUFFIX)
            && !is_shared(files, own)?
        {
            let file = files.open(&name)?;
            if let Some(offset) = first_error(&file) {
                return Ok(Some((file, offset)));
            }
        }
    }
    Ok(None)
}

fn first_error(file: &File) -> Option<u64> {
    let (mut buffer, mut offset) = (vec![0; CHUNK], 0);
    loop {
        match file.read_at(&mut buffer, offset) {
            Ok(0) => return None,
            Ok(read) => offset += read as u64,
            Err(_) => return Some(offset),
        }
    }
}

/// Starts the thread that tells the `directory` once the kept files can be read.
pub fn spawn_watcher(directory: Arc<Directory>) -> io::Result<Background> {
    Background::spawn("store-undo", move |pacer| {
        let (files, mut bad) = (&directory.files, None::<(File, u64)>);
        while exists(files) {
            let began = Instant::now();
            if bad.as_ref().is_none_or(|(file, at)| file.read_at(&mut vec![0; CHUNK], *at).is_ok())
            {
                match find_bad_chunk(files) {
                    Ok(None) if exists(files) => {
                        directory.report_readable();
                        break;
                    }
                    found => bad = found.unwrap_or_default(),
                }
            }
            // A bad sector can take seconds to fail, and holds up the disk meanwhile.
            pacer.sleep(RETRY + 4 * began.elapsed())?;
        }
        Ok(())
    })
}
