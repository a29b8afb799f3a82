//! `quorate backup-key` and `quorate backup`.
//!
//! A backup is a directory. It has numbered parts of JSON Lines and a signed manifest of their hashes,
//! which are age files, and an [index](super::index). The manifest is written last.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::sync_channel;
use std::time::{Duration, SystemTime};

use age::secrecy::ExposeSecret;
use anyhow::{Context, Result, anyhow, ensure};
use quorate_client::Client;
use quorate_client::keys::Access;
use zeroize::Zeroizing;

use super::Progress;
use super::checkpoint::{Checkpoint, now};
use super::chunks::{Chunk, Chunker};
use super::directory::{BAD_BASE, Base, INDEX, Inventory, PARTS, READABLE};
use super::folder::Folder;
use super::index::Indexer;
use super::manifest::{MANIFEST, Manifest};
use super::source::{Reading, Source};
use crate::output::{count, note, say};

fn date(seconds: u64) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds))
        .to_string()
}

/// The one key in a file of age's, which may have comments too.
fn read_key_line(path: &Path) -> Result<String> {
    let is_key = path.to_string_lossy().starts_with("age1") && !path.exists();
    ensure!(!is_key, "give the path of a file that holds the key, not the key");
    let text = quorate_files::read_text(path)?;
    let lines = text.lines().map(str::trim);
    let keys: Vec<&str> = lines.filter(|line| !line.is_empty() && !line.starts_with('#')).collect();
    ensure!(keys.len() == 1, "{path:?} must hold exactly one age key");
    Ok(keys[0].to_owned())
}

pub(super) fn read_identity(path: &Path) -> Result<age::pq::Identity> {
    let identity = read_key_line(path)?.parse();
    let identity = identity
        .map_err(|_| anyhow!("{path:?} is not an age key that starts with `AGE-SECRET-KEY-PQ-`"))?;
    quorate_files::ensure_private(path)?;
    Ok(identity)
}

/// Make an age key for backups: FILE restores them, and FILE.pub makes them
#[derive(Debug, clap::Args)]
pub(crate) struct BackupKey {
    /// The secret file to create, or - for standard output
    file: PathBuf,
    /// Make nothing, and print the public half of the key in FILE
    #[arg(long)]
    show: bool,
}

impl BackupKey {
    pub(super) fn run(self) -> Result<()> {
        if self.show {
            return Ok(say(read_identity(&self.file)?.to_public())?);
        }
        let identity = age::pq::Identity::generate();
        let line = Zeroizing::new([identity.to_string().expose_secret(), "\n"].concat());
        if quorate_files::is_standard_stream(&self.file) {
            quorate_files::create_private(&self.file, line.as_bytes())?;
            note(
                "`quorate backup-key --show -` prints the public half, which `quorate backup` needs.",
            );
            return Ok(());
        }
        let public = self.file.with_added_extension("pub");
        ensure!(!public.exists(), "{public:?} exists, and a key is never overwritten");
        quorate_files::create_private(&self.file, line.as_bytes())?;
        quorate_files::replace(&public, format!("{}\n", identity.to_public()).as_bytes())?;
        note(format_args!("Keep {:?} offline. Give {public:?} to `quorate backup`.", self.file));
        Ok(())
    }
}

/// Write every key and value to an encrypted, signed backup
#[derive(Debug, clap::Args)]
pub(crate) struct Backup {
    /// The directory to create
    directory: PathBuf,
    /// A file with the age public key to encrypt to, such as `quorate backup-key` makes
    #[arg(long)]
    recipient: PathBuf,
    /// Store only what has changed since this earlier backup, whose parts are then hard links
    #[arg(long, value_name = "DIRECTORY")]
    base: Option<PathBuf>,
    #[command(flatten)]
    reading: Reading,
}

impl Backup {
    pub(super) fn run(self, client: &Client, access: &Access, json: bool) -> Result<()> {
        let key = read_key_line(&self.recipient)?;
        let recipient: age::pq::Recipient = key.parse().map_err(|_| {
            anyhow!("{:?} is not an age public key that starts with `age1pq1`", self.recipient)
        })?;
        let base = self.base.as_deref().map(|base| Base::open(base, access, &key));
        let base = base.transpose().context(BAD_BASE)?;
        let indexer = Indexer::new(access, base.iter().flat_map(Base::index)).context(BAD_BASE)?;
        let directory = &Folder::lock(&self.directory)?;
        let mut checkpoint = Checkpoint::of_backup(directory, client);
        let mut inventory = Inventory::begin(directory, &mut checkpoint, key, base.as_ref())?;

        let mut source = self.reading.snapshot(client, &directory.lasting_path())?;
        let first_part = u32::try_from(inventory.parts.len())?;
        let mut save = |chunk: Chunk| {
            if !chunk.part.is_empty() {
                PARTS.push(directory, &mut inventory.parts, &encrypt(&recipient, &chunk.part)?)?;
            }
            if !chunk.index.is_empty() {
                INDEX.push(directory, &mut inventory.index, &chunk.index)?;
            }
            anyhow::Ok(())
        };
        // Each part is encrypted and written while the next is read.
        let stored = std::thread::scope(|scope| {
            let (writer, chunks) = sync_channel(0);
            let written = scope.spawn(|| chunks.into_iter().try_for_each(&mut save));
            let stored = copy(&mut source, Chunker::new(indexer, first_part, writer));
            written.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            stored.context("the backup is incomplete; run the command again")
        })?;

        (inventory.keys, inventory.skipped) = (source.keys(), source.skipped());
        inventory.stored = stored;
        inventory.publish(directory, access)?;
        let Inventory { keys, began, parts, index, .. } = inventory;
        let index = base.is_some().then_some(index);
        let period = Some((date(began), date(now())));
        let manifest = Manifest { keys, parts, index, period }.sign(access)?;
        directory.write(MANIFEST, &encrypt(&recipient, &manifest)?, READABLE)?;
        checkpoint.remove()?;
        let signer = || serde_json::json!({ "signer": access.key.public().to_string() });
        source.report(json.then(signer), "Backed up", &self.directory)?;
        if let (Some(base), false) = (&self.base, json) {
            let stored = count(stored as usize, "key");
            note(format_args!("It stores {stored}, and shares the rest with {base:?}."));
        }
        if !json {
            note(format_args!(
                "Its signer is {}. Keep that with the backup key.",
                access.key.public()
            ));
        }
        Ok(())
    }
}

/// Returns how many keys it has stored.
fn copy(source: &mut Source, mut chunker: Chunker) -> Result<u64> {
    let progress = Progress::new();
    while let Some(entry) = source.next()? {
        chunker.add(&entry)?;
        progress.update(source.keys(), || source.progress());
    }
    chunker.finish()
}

fn encrypt(recipient: &dyn age::Recipient, plaintext: &[u8]) -> Result<Vec<u8>> {
    let encryptor = age::Encryptor::with_recipients(std::iter::once(recipient))?;
    let mut writer = encryptor.wrap_output(Vec::with_capacity(plaintext.len() + (64 << 10)))?;
    writer.write_all(plaintext)?;
    Ok(writer.finish()?)
}
