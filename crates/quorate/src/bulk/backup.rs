//! `quorate backup-key` and `quorate backup`.
//!
//! A backup is a directory of age files: numbered parts of JSON Lines, and a manifest of their
//! hashes, written last. An age stream can't be appended to, so parts are what make it resumable.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use age::secrecy::ExposeSecret;
use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::{Client, Entry, ScanPosition};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use super::checkpoint::Checkpoint;
use super::lines::MAX_LINE;
use super::source::Reading;
use super::{Progress, lines, report};
use crate::output::note;

pub(super) const FORMAT: u32 = 1;
pub(super) const MANIFEST: &str = "manifest.age";
/// A part ends once it is this long, or this old.
const PART_BYTES: usize = 32 << 20;
const PART_TIME: Duration = Duration::from_secs(30);
/// Longer than any part or manifest.
const MAX_FILE: usize = 2 * PART_BYTES;

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub(super) format: u32,
    pub(super) keys: u64,
    /// The SHA-256 of each part's file.
    pub(super) parts: Vec<String>,
}

pub(super) fn part_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("part-{:06}.age", index + 1))
}

pub(super) fn hash(bytes: &[u8]) -> String {
    hex::encode(Sha256::digest(bytes))
}

pub(super) fn read_file(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|f| f.take(MAX_FILE as u64 + 1).read_to_end(&mut bytes));
    read.with_context(|| format!("can't read {path:?}"))?;
    ensure!(bytes.len() <= MAX_FILE, "{path:?} is larger than {} MiB", MAX_FILE >> 20);
    Ok(bytes)
}

/// The one key in a file of age's, which may have comments too.
pub(super) fn read_key_line(path: &Path) -> Result<String> {
    // An error would quote the path, and so log the secret.
    let is_key = ["AGE-SECRET-KEY-", "age1"].iter().any(|k| path.to_string_lossy().starts_with(k));
    ensure!(!is_key || path.exists(), "give the path of a file that holds the key, not the key");
    let text = quorate_files::read_text(path)?;
    let lines = text.lines().map(str::trim);
    let keys: Vec<&str> = lines.filter(|line| !line.is_empty() && !line.starts_with('#')).collect();
    ensure!(keys.len() == 1, "{path:?} must hold exactly one age key");
    Ok(keys[0].to_owned())
}

/// Make an age key for backups: FILE restores them, and FILE.pub makes them
#[derive(Debug, clap::Args)]
pub(crate) struct BackupKey {
    /// The secret file to create
    file: PathBuf,
}

impl BackupKey {
    pub(super) fn run(self) -> Result<()> {
        let (identity, public) =
            (age::pq::Identity::generate(), self.file.with_added_extension("pub"));
        ensure!(!public.exists(), "{public:?} exists, and a key is never overwritten");
        let line = Zeroizing::new([identity.to_string().expose_secret(), "\n"].concat());
        quorate_files::create_private(&self.file, line.as_bytes())?;
        quorate_files::replace(&public, format!("{}\n", identity.to_public()).as_bytes())?;
        note(format_args!("Keep {:?} offline. Give {public:?} to `quorate backup`.", self.file));
        Ok(())
    }
}

/// Write every key and value to an encrypted backup. Run it again to resume
#[derive(Debug, clap::Args)]
pub(crate) struct Backup {
    /// The directory to create
    directory: PathBuf,
    /// A file with the age public key to encrypt to, such as `quorate backup-key` makes
    #[arg(long)]
    recipient: PathBuf,
    #[command(flatten)]
    reading: Reading,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct State {
    recipient: String,
    position: ScanPosition,
    keys: u64,
    parts: Vec<String>,
}

impl Backup {
    pub(super) fn run(self, client: &Client, json: bool) -> Result<()> {
        let directory = &self.directory;
        let key = read_key_line(&self.recipient)?;
        let recipient: age::pq::Recipient = key.parse().map_err(|_| {
            anyhow!("{:?} is not an age public key that starts with `age1pq1`", self.recipient)
        })?;
        quorate_files::create_dir(directory, 0o777)
            .with_context(|| format!("can't create {directory:?}"))?;
        let lock = File::open(directory)?;
        lock.try_lock().with_context(|| format!("another backup is writing {directory:?}"))?;
        let mut checkpoint =
            Checkpoint::new(directory.join("checkpoint"), "backup-checkpoint", client);
        let mut state = match checkpoint.load()? {
            Some(state) => state,
            None => {
                let empty = directory.read_dir()?.next().is_none();
                ensure!(empty, "{directory:?} is not empty, and a backup never overwrites");
                State { recipient: key.clone(), ..State::default() }
            }
        };
        ensure!(state.recipient == key, "the backup in {directory:?} was begun with another key");
        checkpoint.save(&state)?;

        let (mut scan, progress) =
            (self.reading.start(client, state.position.clone()), Progress::new());
        let (mut ended, mut keys) = (None, state.keys);
        let mut save = |(part, position, keys): (Vec<u8>, ScanPosition, u64)| {
            if !part.is_empty() {
                let path = part_path(directory, state.parts.len());
                state.parts.push(write_encrypted(&path, &recipient, &part)?);
            }
            (state.position, state.keys) = (position, keys);
            checkpoint.save(&state)
        };
        // Each part is encrypted and written while the next is read.
        std::thread::scope(|scope| {
            let (writer, parts) = sync_channel(0);
            let written = scope.spawn(|| parts.into_iter().try_for_each(&mut save));
            while ended.is_none() {
                let (mut part, begun) = (Vec::with_capacity(PART_BYTES + MAX_LINE), Instant::now());
                while ended.is_none() && part.len() < PART_BYTES && begun.elapsed() < PART_TIME {
                    match scan.next() {
                        Ok(Some(Entry { name, value })) => {
                            part.extend(lines::encode(name, Some(value)));
                            progress.update(keys, || scan.position().progress());
                            keys += 1;
                        }
                        other => ended = Some(other),
                    }
                }
                if writer.send((part, scan.position(), keys)).is_err() {
                    break;
                }
            }
            drop(writer);
            written.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
        drop(progress);
        ended.transpose().context("the backup is incomplete; run the command again to go on")?;

        let manifest = Manifest { format: FORMAT, keys: state.keys, parts: state.parts };
        write_encrypted(&directory.join(MANIFEST), &recipient, &serde_json::to_vec(&manifest)?)?;
        checkpoint.remove()?;
        report(json, keys, format_args!("Backed up {keys} keys to {directory:?}."))
    }
}

/// Returns the file's hash.
fn write_encrypted(
    path: &Path,
    recipient: &dyn age::Recipient,
    plaintext: &[u8],
) -> Result<String> {
    let encryptor = age::Encryptor::with_recipients(std::iter::once(recipient))?;
    let mut writer = encryptor.wrap_output(Vec::with_capacity(plaintext.len() + (64 << 10)))?;
    writer.write_all(plaintext)?;
    let encrypted = writer.finish()?;
    quorate_files::replace(path, &encrypted)?;
    Ok(hash(&encrypted))
}
