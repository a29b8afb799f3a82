//! The two files beside the store that say whether it is a copy.
//!
//! One holds its own birth time, which no tool that copies files can keep. A volume's snapshot does keep it, and
//! looks just like a disk after a power cut. So the operator marks a restored disk with the other.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::Context;
use quorate_member::Origin;
use quorate_store::{BIRTH_DRAFT, BIRTH_FILE, RESTORE_MARK};

use crate::Config;
use crate::marker::MarkerFile;

/// Marks a stopped server's store as a restored copy, and forgets the disk that it replaced.
pub fn mark_restored(config: &Config) -> anyhow::Result<()> {
    let dir = &config.data_dir;
    MarkerFile::remove_after(&config.runtime_dir, || {
        let marked = File::create(dir.join(RESTORE_MARK)).and_then(|_| sync(dir));
        // It creates no directory, since a volume that is mounted there later would hide the mark.
        marked.with_context(|| {
            format!("can't mark {dir:?}, which must hold the copy or be an empty directory")
        })
    })
}

/// What the open store in `dir` is. One whose birth time is missing or damaged gets a new one.
pub(crate) fn establish(dir: &Path) -> io::Result<Origin> {
    if dir.join(RESTORE_MARK).try_exists()? {
        return Ok(Origin::Restored);
    }
    Ok(match File::open(dir.join(BIRTH_FILE)).and_then(is_original) {
        Ok(true) => Origin::Own,
        Ok(false) => Origin::Copied,
        Err(_) => {
            record_birth(dir);
            Origin::Own
        }
    })
}

/// Makes a copy the server's own disk.
pub(crate) fn adopt(dir: &Path) -> io::Result<()> {
    for path in [BIRTH_FILE, RESTORE_MARK].map(|name| dir.join(name)) {
        if path.try_exists()? {
            quorate_files::remove(&path)?;
        }
    }
    record_birth(dir);
    Ok(())
}

fn is_original(mut file: File) -> io::Result<bool> {
    let mut recorded = String::new();
    file.read_to_string(&mut recorded)?;
    let (first, second) = recorded.as_bytes().split_at(recorded.len() / 2);
    if first.is_empty() || first != second || !recorded.ends_with('\n') {
        return Err(io::ErrorKind::InvalidData.into());
    }
    Ok(recorded == birth_record(&file)?)
}

/// The time in nanoseconds, twice, so that damage passes for no copy. A file system that keeps none gives zero.
fn birth_record(file: &File) -> io::Result<String> {
    let born = file.metadata()?.created().unwrap_or(UNIX_EPOCH);
    Ok(format!("{}\n", born.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos()).repeat(2))
}

/// A server on a full disk must still start, so a failure waits for the next start.
fn record_birth(dir: &Path) {
    let record = || {
        let mut draft = File::create(dir.join(BIRTH_DRAFT))?;
        draft.write_all(birth_record(&draft)?.as_bytes())?;
        draft.sync_all()?;
        fs::rename(dir.join(BIRTH_DRAFT), dir.join(BIRTH_FILE))?;
        sync(dir)
    };
    if let Err(error) = record() {
        tracing::warn!(%error, "can't record the store's birth time, which would show a copy of it");
    }
}

fn sync(dir: &Path) -> io::Result<()> {
    quorate_files::sync_directory(&File::open(dir)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_birth_time_shows_a_copy_and_damage_does_not() {
        let dir = tempfile::tempdir().unwrap();
        for damaged in ["", "17\n", "17\n16\n", "\0\0\0\0"] {
            fs::write(dir.path().join(BIRTH_FILE), damaged).unwrap();
            assert_eq!(establish(dir.path()).unwrap(), Origin::Own);
        }
        fs::write(dir.path().join(BIRTH_FILE), "17\n17\n").unwrap();
        assert_eq!(establish(dir.path()).unwrap(), Origin::Copied);
        adopt(dir.path()).unwrap();
        assert_eq!(establish(dir.path()).unwrap(), Origin::Own);
    }
}
