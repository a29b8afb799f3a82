//! What can happen to the directories of a replica that is not running.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand::seq::IndexedRandom;

/// Every file under `dir`, in order.
pub fn files_under(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in walkdir::WalkDir::new(dir).sort_by_file_name() {
        let entry = entry?;
        files.extend(entry.file_type().is_file().then(|| entry.into_path()));
    }
    Ok(files)
}

/// Leaves `dir` there, and empty. It may be a mount point.
pub fn empty(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    fs::read_dir(dir)?.try_for_each(|entry| {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
    })
}

/// Makes `to` hold what `from` holds, and nothing else.
pub fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    empty(to)?;
    overlay(from, to)
}

/// Copies what `from` holds into `to`, and leaves the other files there.
pub fn overlay(from: &Path, to: &Path) -> io::Result<()> {
    for file in files_under(from)? {
        let copy = to.join(file.strip_prefix(from).map_err(io::Error::other)?);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}

/// Flips a bit of one file, zeroes a block of it, cuts it short or deletes it, and says which.
pub fn damage(dir: &Path, rng: &mut impl RngExt) -> io::Result<String> {
    let mut files = files_under(dir)?;
    files.retain(|file| file.metadata().is_ok_and(|metadata| metadata.len() > 0));
    // Nothing is ever read from a store's reserve.
    files.retain(|file| !file.ends_with("reserve"));
    let Some(path) = files.choose(rng) else { return Ok("no file".into()) };
    // A store may allocate ahead, and harm to its zeros would be none.
    let bytes = fs::read(path)?;
    let at = rng.random_range(0..=bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0));
    let file = OpenOptions::new().write(true).open(path)?;
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let (what, done) = match rng.random_range(0..6) {
        0 => ("deleted", fs::remove_file(path)),
        1 => ("cut short", file.set_len(at as u64)),
        2 => ("zeroed", file.write_all_at(&[0; 4096][..4096.min(bytes.len() - at)], at as u64)),
        _ => ("flipped", file.write_all_at(&[bytes[at] ^ 0x10], at as u64)),
    };
    done.map(|()| format!("{name} {what} at {at}"))
}
