//! The file that proves a disk across restarts of the process, but not across reboots.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_files::Lock;
use quorate_member::Marker;
use quorate_protocol::crypto::{PublicKey, encode};
use sha2::{Digest, Sha256};

const NAME: &str = "marker";
/// Starts the file, and names its format's version.
const MAGIC: [u8; 16] = *b"quorate-marker-1";
/// The file is a body padded with zeros, then its SHA-256. Every write replaces all of it.
const BODY: usize = 96;
const LENGTH: usize = BODY + 32;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The kinds of file system that are kept in memory, from statfs(2): tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

#[derive(BorshSerialize, BorshDeserialize)]
struct Body {
    magic: [u8; 16],
    /// A hash of the kernel's boot id. A file that outlives a boot could have been rolled back
    /// together with the store, so it proves nothing.
    boot: [u8; 32],
    reserved: u8,
    marker: Option<Marker>,
    /// The start of the server's key. The marker of another key, which the machine had before, says
    /// nothing about this server's disk. Release 0.1.0 wrote none.
    owner: Option<[u8; 24]>,
}

pub(crate) struct MarkerFile {
    file: Lock,
    boot: [u8; 32],
    owner: [u8; 24],
    marker: Option<Marker>,
}

impl MarkerFile {
    /// Opens and locks the marker of the server `key` in `dir`, and creates both if need be.
    pub(crate) fn open(dir: &Path, key: &PublicKey) -> anyhow::Result<Self> {
        let boot = fs::read(BOOT_ID).with_context(|| format!("can't read {BOOT_ID}"))?;
        Self::open_in_boot(dir, key, Sha256::digest(boot).into())
    }

    fn open_in_boot(dir: &Path, key: &PublicKey, boot: [u8; 32]) -> anyhow::Result<Self> {
        let path = dir.join(NAME);
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let file = fs::create_dir_all(dir)
            .and_then(|()| options.open(&path))
            .with_context(|| format!("can't open the marker {path:?}"))?;
        let file = lock(file, dir)?;
        let owner = *key.0.first_chunk().expect("a key has 32 bytes");
        // A file on a disk can be rolled back together with the store, with no reboot.
        let is_in_memory = IN_MEMORY.contains(&(rustix::fs::fstatfs(&*file)?.f_type as u32));
        if !is_in_memory {
            tracing::warn!(
                runtime_dir = ?dir,
                "runtime_dir is not in memory, so every start counts as a reboot, and this server \
                 merges before it votes; move it to a tmpfs such as /run"
            );
        }
        let applies = |body: &Body| {
            is_in_memory && body.boot == boot && body.owner.is_none_or(|of| of == owner)
        };
        let marker = read(&file).filter(applies).and_then(|body| body.marker);
        Ok(Self { file, boot, owner, marker })
    }

    /// Runs `act` unless a replica is using `dir`, and then removes the marker there, if it has one.
    pub(crate) fn remove_after(
        dir: &Path,
        act: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let path = dir.join(NAME);
        let file = match File::options().write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return act(),
            opened => opened.with_context(|| format!("can't open the marker {path:?}"))?,
        };
        let _held = lock(file, dir).context("stop the server first")?;
        act()?;
        fs::remove_file(&path).with_context(|| format!("can't remove the marker {path:?}"))
    }

    /// The marker, if one was written to memory for this key since the machine booted.
    pub(crate) fn marker(&self) -> Option<Marker> {
        self.marker
    }

    /// There is no fsync: the page cache outlives the process, and nothing more is wanted.
    pub(crate) fn write(&mut self, marker: Marker) -> io::Result<()> {
        self.marker = Some(marker);
        let Self { boot, marker, owner, .. } = *self;
        let mut bytes =
            encode(&Body { magic: MAGIC, boot, reserved: 0, marker, owner: Some(owner) });
        bytes.resize(BODY, 0);
        bytes.extend(Sha256::digest(&bytes));
        let written = self.file.write_all_at(&bytes, 0);
        written.map_err(|e| io::Error::other(format!("can't write the marker in runtime_dir: {e}")))
    }
}

fn lock(marker: File, dir: &Path) -> anyhow::Result<Lock> {
    match Lock::take(marker) {
        Err(TryLockError::WouldBlock) => bail!("another replica is using runtime_dir {dir:?}"),
        locked => locked.with_context(|| format!("can't lock the marker {:?}", dir.join(NAME))),
    }
}

fn read(file: &File) -> Option<Body> {
    let mut bytes = [0; LENGTH];
    file.read_exact_at(&mut bytes, 0).ok()?;
    let (mut body, checksum) = bytes.split_at(BODY);
    let intact = Sha256::digest(body)[..] == *checksum;
    Body::deserialize(&mut body).ok().filter(|body| intact && body.magic == MAGIC)
}

#[cfg(test)]
mod tests {
    use quorate_protocol::incarnation::Condition;

    use super::*;

    const KEY: PublicKey = PublicKey([1; 32]);
    const MARKER: Marker = Marker { incarnation: 7, condition: Condition::Voting, commit: 9 };

    fn found(dir: &Path, boot: u8) -> Option<Marker> {
        MarkerFile::open_in_boot(dir, &KEY, [boot; 32]).unwrap().marker()
    }

    fn marked() -> (tempfile::TempDir, MarkerFile) {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let mut file = MarkerFile::open_in_boot(dir.path(), &KEY, [1; 32]).unwrap();
        assert_eq!(file.marker(), None);
        file.write(MARKER).unwrap();
        (dir, file)
    }

    #[test]
    fn it_outlives_the_process_but_not_the_boot() {
        let (dir, file) = marked();
        assert!(MarkerFile::open(dir.path(), &KEY).is_err(), "it is locked");
        drop(file);
        assert_eq!(found(dir.path(), 1), Some(MARKER));
        assert_eq!(found(dir.path(), 2), None);
    }

    #[test]
    fn another_keys_marker_is_no_marker() {
        let (dir, file) = marked();
        drop(file);
        let newcomer = MarkerFile::open_in_boot(dir.path(), &PublicKey([2; 32]), [1; 32]);
        assert_eq!(newcomer.unwrap().marker(), None);
    }

    #[test]
    fn an_altered_or_short_file_is_no_marker() {
        let (dir, file) = marked();
        drop(file);
        let path = dir.path().join("marker");
        let good = fs::read(&path).unwrap();
        for at in 0..LENGTH {
            let mut altered = good.clone();
            altered[at] ^= 1;
            for bad in [&altered[..], &good[..at]] {
                fs::write(&path, bad).unwrap();
                assert_eq!(found(dir.path(), 1), None);
            }
        }
    }
}
