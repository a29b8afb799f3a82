//! `quorate restore`.

use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::{Client, Loader};

use super::backup::{FORMAT, MANIFEST, Manifest, hash, part_path, read_file, read_key_line};
use super::checkpoint::Checkpoint;
use super::{Progress, WRITE_FAILED, lines, report};

/// Put each key and value of a backup, into any cluster. Run it again to resume
#[derive(Debug, clap::Args)]
pub(crate) struct Restore {
    /// The backup
    directory: PathBuf,
    /// A file with the age secret key that opens it
    #[arg(long)]
    identity: PathBuf,
    /// Restore into a namespace that holds keys, replacing those that the backup has too
    #[arg(long)]
    overwrite: bool,
    /// Where to keep progress [default: DIRECTORY/restore-checkpoint]
    #[arg(long)]
    checkpoint: Option<PathBuf>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct State {
    /// The hash of the manifest's file.
    backup: String,
    /// How many parts, and keys in them, are saved.
    parts: usize,
    keys: u64,
}

impl Restore {
    pub(super) fn run(self, client: &Client, json: bool) -> Result<()> {
        let directory = &self.directory;
        let identity: age::pq::Identity = read_key_line(&self.identity)?.parse().map_err(|_| {
            anyhow!("{:?} is not an age key that starts with `AGE-SECRET-KEY-PQ-`", self.identity)
        })?;
        let path = directory.join(MANIFEST);
        ensure!(path.exists(), "{directory:?} has no {MANIFEST}, so it is not a finished backup");
        let encrypted = read_file(&path)?;
        let manifest = decrypt(&identity, &encrypted).and_then(|json| parse_manifest(&json));
        let manifest = manifest.with_context(|| format!("can't open {path:?}"))?;
        let backup = hash(&encrypted);

        let path = self.checkpoint.unwrap_or_else(|| directory.join("restore-checkpoint"));
        let mut checkpoint = Checkpoint::new(path, "restore-checkpoint", client);
        let saved = checkpoint.load::<State>()?.filter(|saved| saved.backup == backup);
        if saved.is_none() && !self.overwrite {
            let empty = client.scan().wait_next().transpose()?.is_none();
            ensure!(empty, "the namespace holds keys; use a new one, or pass --overwrite");
        }
        let mut state = saved.unwrap_or(State { backup, parts: 0, keys: 0 });
        checkpoint.save(&state).context("name a writable place with --checkpoint")?;

        let (mut loader, progress) = (Loader::new(client), Progress::new());
        for (index, expected) in manifest.parts.iter().enumerate().skip(state.parts) {
            let path = part_path(directory, index);
            let encrypted = read_file(&path)?;
            ensure!(hash(&encrypted) == *expected, "{path:?} is damaged, or from another backup");
            let part = decrypt(&identity, &encrypted).with_context(|| format!("{path:?}"))?;
            for (number, line) in (1u64..).zip(part.split(|&byte| byte == b'\n')) {
                let entry = lines::decode(line);
                if let Some(entry) =
                    entry.with_context(|| format!("{}:{number}", path.display()))?
                {
                    loader.put(entry).context(WRITE_FAILED)?;
                    progress.update(state.keys, || state.keys as f64 / manifest.keys as f64);
                    state.keys += 1;
                }
            }
            loader.drain().context(WRITE_FAILED)?;
            state.parts += 1;
            checkpoint.save(&state)?;
        }
        drop(progress);
        checkpoint.remove()?;
        report(json, state.keys, format_args!("Restored {} keys.", state.keys))
    }
}

fn parse_manifest(json: &[u8]) -> Result<Manifest> {
    let manifest: serde_json::Value = serde_json::from_slice(json)?;
    let format = &manifest["format"];
    ensure!(format == FORMAT, "the backup has format {format}; upgrade quorate");
    Ok(serde_json::from_value(manifest)?)
}

fn decrypt(identity: &dyn age::Identity, encrypted: &[u8]) -> Result<Vec<u8>> {
    let mut plaintext = Vec::new();
    let decryptor = age::Decryptor::new_buffered(encrypted)?;
    decryptor.decrypt(std::iter::once(identity))?.read_to_end(&mut plaintext)?;
    Ok(plaintext)
}
