//! Opens a finished backup, and decides whether to trust its signer.

use std::io::{self, BufRead, Cursor, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quorate_client::keys::{Access, is_possible_key};
use quorate_client::spooled::Whole;
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::PublicKey;
use serde_json::{Value, json};

use super::backup::read_identity;
use super::directory::{INDEX, PARTS};
use super::folder::Folder;
use super::index::Current;
use super::lines::{self, Decoder, Rest};
use super::manifest::{MANIFEST, Manifest};
use super::{Progress, own_access};
use crate::cli::Global;
use crate::output::{count, note, say};

#[derive(Debug, clap::Args)]
pub(super) struct Opening {
    /// The backup
    directory: PathBuf,
    /// A file with the age secret key that opens it
    #[arg(long)]
    identity: PathBuf,
    /// The credential that made it, as a public key or a file. It may be repeated. The default is
    /// the one in --config
    #[arg(long, value_name = "KEY_OR_PATH")]
    signer: Vec<String>,
    /// Trust a backup with no signature, as earlier releases made. Anyone who has the age public key
    /// can make one
    #[arg(long)]
    allow_unsigned: bool,
}

/// A backup that is trusted, and the key that opens it.
pub(super) struct Archive {
    folder: Folder,
    identity: age::pq::Identity,
    pub(super) signer: Option<Holder>,
    /// Present if the backup is incremental.
    current: Option<Current>,
    pub(super) manifest: Manifest,
}

impl Opening {
    pub(super) fn open(&self, global: &Global) -> Result<Archive> {
        let directory = &self.directory;
        let identity = read_identity(&self.identity)?;
        let (folder, path) = (Folder::open(directory)?, directory.join(MANIFEST));
        ensure!(
            folder.has(MANIFEST),
            "{directory:?} has no {MANIFEST}, so it is not a finished backup"
        );
        let parsed =
            decrypt(&identity, &folder.read(MANIFEST)?).and_then(|json| Manifest::parse(&json));
        let (manifest, signer) = parsed.with_context(|| format!("can't open {path:?}"))?;
        match signer {
            Some(Holder { key, .. }) => ensure!(
                self.trusted(global)?.contains(&key),
                "{directory:?} was signed by {key}, which is not a trusted signer. Name the \
                 credential that makes your backups with --signer. Take its key from your own \
                 records, since a forger's key would be shown here too"
            ),
            None => ensure!(
                self.allow_unsigned,
                "{directory:?} is not signed, so anyone who has the age public key could have made \
                 it. If an earlier release made it, and nobody else could write there, pass \
                 --allow-unsigned"
            ),
        }
        let index = manifest.index.as_ref().map(|hashes| INDEX.read_all(&folder, hashes));
        let current = index.map(|index| Current::new(manifest.parts.len(), index)).transpose()?;
        Ok(Archive { folder, identity, signer, current, manifest })
    }

    fn trusted(&self, global: &Global) -> Result<Vec<PublicKey>> {
        if self.signer.is_empty() {
            let own = own_access(global).context("name the backup's signer with --signer")?;
            return Ok(vec![own.key.public()]);
        }
        self.signer.iter().map(|name| public_key(name)).collect()
    }
}

fn public_key(name: &str) -> Result<PublicKey> {
    let Ok(key) = name.parse() else {
        let access = Access::load(Path::new(name));
        return Ok(access
            .context("--signer takes a public key or a credential file")?
            .key
            .public());
    };
    ensure!(is_possible_key(&key), "--signer is mistyped: no credential can have that key");
    Ok(key)
}

/// A backup's plaintext. It opens each part only once the last has been read.
struct Parts<'a> {
    archive: &'a Archive,
    /// How many parts it has opened, and how many lines have ended in the last.
    opened: usize,
    lines: usize,
    part: Cursor<Vec<u8>>,
}

impl Parts<'_> {
    fn is_between_parts(&self) -> bool {
        self.part.position() == self.part.get_ref().len() as u64
    }

    /// Opens the next part, if there is one.
    fn open_next(&mut self) -> Result<bool> {
        let Archive { folder, identity, manifest, .. } = self.archive;
        if self.opened == manifest.parts.len() {
            return Ok(false);
        }
        let path = folder.path.join(PARTS.name(self.opened));
        self.part = Cursor::default();
        let encrypted = PARTS.read(folder, &manifest.parts, self.opened)?;
        let part = decrypt(identity, &encrypted).with_context(|| format!("{path:?}"))?;
        (self.opened, self.lines, self.part) = (self.opened + 1, 0, Cursor::new(part));
        Ok(true)
    }

    /// The entries whose lines begin in the next part.
    fn next_entries(&mut self) -> Result<Option<Vec<Whole>>> {
        if self.is_between_parts() && !self.open_next()? {
            return Ok(None);
        }
        let (Archive { folder, current, .. }, part) = (self.archive, self.opened - 1);
        let (mut decoder, mut start, mut entries) = (Decoder::default(), Vec::new(), Vec::new());
        while self.opened == part + 1 && !self.is_between_parts() {
            let line = self.lines;
            let place = || format!("{}:{}", folder.path.join(PARTS.name(part)).display(), line + 1);
            lines::read(self, &mut start)?;
            let mut rest = Rest::after(&start, &mut *self);
            if current.as_ref().is_none_or(|current| current.contains(part, line)) {
                entries.extend(decoder.decode(&start, rest).with_context(place)?);
            } else {
                io::copy(&mut rest, &mut io::sink())?;
            }
            self.lines += 1;
        }
        Ok(Some(entries))
    }
}

impl BufRead for Parts<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.is_between_parts() {
            self.open_next().map_err(|error| io::Error::other(format!("{error:#}")))?;
        }
        self.part.fill_buf()
    }

    fn consume(&mut self, count: usize) {
        self.part.consume(count);
    }
}

impl Read for Parts<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.part.read(buffer)
    }
}

impl Archive {
    /// Its entries, a part at a time.
    pub(super) fn parts(&self) -> impl Iterator<Item = Result<Vec<Whole>>> {
        let mut parts = Parts { archive: self, opened: 0, lines: 0, part: Cursor::default() };
        std::iter::from_fn(move || parts.next_entries().transpose())
    }

    /// Reads all of it, and passes each entry to `visit`.
    pub(super) fn check(&self, mut visit: impl FnMut(Whole) -> Result<()>) -> Result<()> {
        let (progress, mut keys) = (Progress::new(), 0);
        for part in self.parts() {
            for entry in part? {
                visit(entry)?;
                progress.update(keys, || keys as f64 / self.manifest.keys as f64);
                keys += 1;
            }
        }
        self.ensure_count(keys)
    }

    /// Fails unless `keys`, which a command has found in the parts, are all.
    pub(super) fn ensure_count(&self, keys: u64) -> Result<()> {
        let total = self.manifest.keys;
        ensure!(keys == total, "the backup's manifest counts {total} keys, and its parts {keys}");
        Ok(())
    }

    /// Ends a command. It says whose the keys are and from when, since a signature does not show that
    /// this is the backup that was wanted. With `json`, it prints `summary` with that added.
    pub(super) fn report(&self, verb: &str, mut summary: Value, json: bool) -> Result<()> {
        let &Manifest { keys, ref period, .. } = &self.manifest;
        if json {
            summary["keys"] = keys.into();
            summary["namespace"] = self.signer.map(|signer| signer.namespace.to_string()).into();
            summary["period"] = json!(period);
            summary["signer"] = self.signer.map(|signer| signer.key.to_string()).into();
            return Ok(say(summary)?);
        }
        let period = period.as_ref().map_or(String::new(), |(began, ended)| {
            format!(", as they were between {} and {}", began.escape_debug(), ended.escape_debug())
        });
        let origin = self.signer.map_or("is not signed".into(), |Holder { namespace, key }| {
            format!("is of namespace {namespace}, and signed by {key}")
        });
        note(format_args!("{verb} {}{period}. The backup {origin}.", count(keys as usize, "key")));
        Ok(())
    }
}

fn decrypt(identity: &dyn age::Identity, encrypted: &[u8]) -> Result<Vec<u8>> {
    let mut plaintext = Vec::new();
    let decryptor = age::Decryptor::new_buffered(encrypted)?;
    decryptor.decrypt(std::iter::once(identity))?.read_to_end(&mut plaintext)?;
    Ok(plaintext)
}
