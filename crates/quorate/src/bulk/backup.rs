//! `quorate backup-key` and `quorate backup`.
//!
//! A backup is a directory of age files: numbered parts of JSON Lines, and a signed manifest of
//! their hashes, written last. An age stream can't be appended to, so parts make it resumable.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use age::secrecy::ExposeSecret;
use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::keys::Access;
use quorate_client::{Client, Entry};
use quorate_protocol::crypto::{Signed, Statement};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use super::checkpoint::{Checkpoint, now};
use super::lines::MAX_LINE;
use super::manifest::{MANIFEST, Manifest};
use super::source::{Reading, Tally, date};
use super::{Progress, lines};
use crate::output::note;

/// A part ends once it is this long, or this old.
const PART_BYTES: usize = 32 << 20;
const PART_TIME: Duration = Duration::from_secs(30);
/// Longer than any part or manifest.
const MAX_FILE: usize = 2 * PART_BYTES;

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
    let is_key = path.to_string_lossy().starts_with("age1") && !path.exists();
    ensure!(!is_key, "give the path of a file that holds the key, not the key");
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

/// Write every key and value to an encrypted, signed backup. Run it again to resume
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

/// What a checkpoint holds. It is signed, or whoever can write in the directory could leave parts
/// there for the next run to sign.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct State {
    recipient: String,
    tally: Tally,
    parts: Vec<String>,
}

impl Statement for State {
    const DOMAIN: &'static str = "quorate/1/backup-checkpoint";
}

impl State {
    fn save(&self, checkpoint: &mut Checkpoint, access: &Access) -> Result<()> {
        checkpoint.save(&Signed::new(&access.cluster, &access.key, self.clone()))
    }
}

impl Backup {
    pub(super) fn run(self, client: &Client, access: &Access, json: bool) -> Result<()> {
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
        let mut state = resume(directory, &mut checkpoint, access, key)?;

        let mut source = self.reading.start(client, state.tally.clone(), directory)?;
        let (mut ended, progress) = (None, Progress::new());
        let mut save = |(part, tally): (Vec<u8>, Tally)| {
            if !part.is_empty() {
                let path = part_path(directory, state.parts.len());
                state.parts.push(write_encrypted(&path, &recipient, &part)?);
            }
            state.tally = tally;
            state.save(&mut checkpoint, access)
        };
        // Each part is encrypted and written while the next is read.
        std::thread::scope(|scope| {
            let (writer, parts) = sync_channel(0);
            let written = scope.spawn(|| parts.into_iter().try_for_each(&mut save));
            while ended.is_none() {
                let (mut part, begun) = (Vec::with_capacity(PART_BYTES + MAX_LINE), Instant::now());
                while ended.is_none() && part.len() < PART_BYTES && begun.elapsed() < PART_TIME {
                    match source.next() {
                        Ok(Some(Entry { name, value, deadline })) => {
                            part.extend(lines::encode(name, Some(value), deadline));
                            progress.update(source.keys(), || source.tally().position.progress());
                        }
                        other => ended = Some(other),
                    }
                }
                if writer.send((part, source.tally())).is_err() {
                    break;
                }
            }
            drop(writer);
            written.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
        drop(progress);
        ended.transpose().context("the backup is incomplete; run the command again to go on")?;

        let State { tally, parts, .. } = state;
        let period = Some((date(tally.began), date(now())));
        let manifest = Manifest { keys: tally.keys, parts, period }.sign(access)?;
        write_encrypted(&directory.join(MANIFEST), &recipient, &manifest)?;
        checkpoint.remove()?;
        source.report(json, "Backed up", directory)?;
        if !json {
            note(format_args!(
                "Its signer is {}. Keep that with the backup key.",
                access.key.public()
            ));
        }
        Ok(())
    }
}

/// What earlier runs have written, if all of it is still there. Otherwise it starts anew.
fn resume(
    directory: &Path,
    checkpoint: &mut Checkpoint,
    access: &Access,
    recipient: String,
) -> Result<State> {
    let entries = directory.read_dir()?.map(|entry| Ok(entry?.file_name()));
    let names = entries.collect::<Result<Vec<_>>>()?;
    // The directory may be the root of a new file system.
    let is_empty = names.iter().all(|name| name == "lost+found");
    let is_unfinished = checkpoint.exists() && !names.iter().any(|name| name == MANIFEST);
    ensure!(is_empty || is_unfinished, "{directory:?} is not empty, and a backup never overwrites");

    let mut earlier = checkpoint.load::<Signed<State>>()?;
    if earlier.take_if(|state| !state.is_by(&access.cluster, &access.key.public())).is_some() {
        note(format_args!(
            "This credential did not begin {directory:?}, so the backup starts anew."
        ));
    }
    if let Some(Signed { body: state, .. }) = earlier {
        ensure!(
            state.recipient == recipient,
            "the backup in {directory:?} was begun with another key"
        );
        let damaged = state.parts.iter().enumerate().find_map(|(index, expected)| {
            let path = part_path(directory, index);
            (!read_file(&path).is_ok_and(|part| hash(&part) == *expected)).then_some(path)
        });
        let Some(path) = damaged else { return Ok(state) };
        note(format_args!("{path:?} is missing or has changed, so the backup starts anew."));
    }
    let state = State { recipient, ..State::default() };
    state.save(checkpoint, access)?;
    let is_part = |name: &&str| name.starts_with("part-") && name.ends_with(".age");
    for name in names.iter().filter_map(|name| name.to_str()).filter(is_part) {
        let path = directory.join(name);
        quorate_files::remove(&path).with_context(|| format!("can't remove {path:?}"))?;
    }
    Ok(state)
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
