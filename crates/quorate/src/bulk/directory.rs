//! The files of a backup's directory, and the signed inventory of those that `backup` has written.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::keys::Access;
use quorate_protocol::crypto::{Signed, Statement};
use sha2::{Digest, Sha256};

use super::checkpoint::Checkpoint;
use super::manifest::MANIFEST;
use super::source::Tally;
use crate::output::note;

/// Longer than any file of a backup.
const MAX_FILE: usize = 64 << 20;
const INVENTORY: &str = "inventory";
const INVENTORY_KIND: &str = "backup-inventory";

/// A kind of numbered file.
#[derive(Clone, Copy)]
pub(super) struct Series {
    prefix: &'static str,
    suffix: &'static str,
}

pub(super) const PARTS: Series = Series { prefix: "part-", suffix: ".age" };
pub(super) const INDEX: Series = Series { prefix: "index-", suffix: ".bin" };

impl Series {
    pub(super) fn path(self, directory: &Path, number: usize) -> PathBuf {
        directory.join(format!("{}{:06}{}", self.prefix, number + 1, self.suffix))
    }

    fn has(self, name: &str) -> bool {
        name.starts_with(self.prefix) && name.ends_with(self.suffix)
    }

    /// Writes the next file, and adds its hash to `hashes`.
    pub(super) fn push(
        self,
        directory: &Path,
        hashes: &mut Vec<String>,
        bytes: &[u8],
    ) -> Result<()> {
        quorate_files::replace(&self.path(directory, hashes.len()), bytes)?;
        hashes.push(hash(bytes));
        Ok(())
    }

    /// Reads a file, and fails unless it has its hash in `hashes`.
    pub(super) fn read(
        self,
        directory: &Path,
        hashes: &[String],
        number: usize,
    ) -> Result<Vec<u8>> {
        let path = self.path(directory, number);
        let bytes = read_file(&path)?;
        ensure!(hash(&bytes) == hashes[number], "{path:?} is damaged, or from another backup");
        Ok(bytes)
    }

    pub(super) fn read_all(
        self,
        directory: &Path,
        hashes: &[String],
    ) -> impl Iterator<Item = Result<Vec<u8>>> {
        (0..hashes.len()).map(move |number| self.read(directory, hashes, number))
    }
}

fn hash(bytes: &[u8]) -> String {
    hex::encode(Sha256::digest(bytes))
}

pub(super) fn read_file(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|f| f.take(MAX_FILE as u64 + 1).read_to_end(&mut bytes));
    read.with_context(|| format!("can't read {path:?}"))?;
    ensure!(bytes.len() <= MAX_FILE, "{path:?} is larger than {} MiB", MAX_FILE >> 20);
    Ok(bytes)
}

/// What a backup has written. It is the backup's checkpoint, and at the end a file for later backups
/// to build on. It is signed, or whoever can write there could leave parts for the next run to sign.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Inventory {
    recipient: String,
    pub(super) tally: Tally,
    /// How many keys are in parts of its own.
    pub(super) stored: u64,
    /// The hashes of the parts. The base's come first.
    pub(super) parts: Vec<String>,
    pub(super) index: Vec<String>,
    /// The hashes of the base's parts and index.
    base: Option<(Vec<String>, Vec<String>)>,
}

impl Statement for Inventory {
    const DOMAIN: &'static str = "quorate/1/backup-inventory";
}

/// A finished backup that an incremental one builds on.
pub(super) struct Base<'a> {
    directory: &'a Path,
    inventory: Inventory,
}

impl<'a> Base<'a> {
    pub(super) fn open(directory: &'a Path, access: &Access, recipient: &str) -> Result<Self> {
        let path = directory.join(INVENTORY);
        ensure!(
            directory.join(MANIFEST).exists() && path.exists(),
            "{directory:?} is not a finished backup, or an earlier release made it"
        );
        let signed = quorate_files::read_public(&path, INVENTORY_KIND)?;
        let inventory = Inventory::if_by(signed, access);
        let inventory = inventory.context("it was not made with this credential")?;
        ensure!(inventory.recipient == recipient, "it was made with another backup key");
        Ok(Self { directory, inventory })
    }

    pub(super) fn index(&self) -> impl Iterator<Item = Result<Vec<u8>>> {
        INDEX.read_all(self.directory, &self.inventory.index)
    }

    /// Gives its parts second names in `directory`, so that either backup can be deleted alone.
    fn link_parts(&self, directory: &Path) -> Result<()> {
        for number in 0..self.inventory.parts.len() {
            PARTS.read(self.directory, &self.inventory.parts, number).context(BAD_BASE)?;
            let (from, to) = (PARTS.path(self.directory, number), PARTS.path(directory, number));
            std::fs::hard_link(&from, &to).with_context(|| {
                format!("can't link {from:?} to {to:?}; both must be on one file system")
            })?;
        }
        Ok(())
    }
}

pub(super) const BAD_BASE: &str = "can't build on --base; leave that out for a full backup";

impl Inventory {
    fn signed(&self, access: &Access) -> Signed<Self> {
        Signed::new(&access.cluster, &access.key, self.clone())
    }

    fn if_by(signed: Signed<Self>, access: &Access) -> Option<Self> {
        signed.is_by(&access.cluster, &access.key.public()).then_some(signed.body)
    }

    pub(super) fn save(&self, checkpoint: &mut Checkpoint, access: &Access) -> Result<()> {
        checkpoint.save(&self.signed(access))
    }

    pub(super) fn publish(&self, directory: &Path, access: &Access) -> Result<()> {
        let path = directory.join(INVENTORY);
        Ok(quorate_files::write_public(&path, INVENTORY_KIND, &self.signed(access))?)
    }

    /// What earlier runs have written, if all of it is still there. Otherwise it starts anew.
    pub(super) fn resume(
        directory: &Path,
        checkpoint: &mut Checkpoint,
        access: &Access,
        recipient: String,
        base: Option<&Base>,
    ) -> Result<Self> {
        let entries = directory.read_dir()?.map(|entry| Ok(entry?.file_name()));
        let names = entries.collect::<Result<Vec<_>>>()?;
        // The directory may be the root of a new file system.
        let is_empty = names.iter().all(|name| name == "lost+found");
        let is_unfinished = checkpoint.exists() && !names.iter().any(|name| name == MANIFEST);
        ensure!(
            is_empty || is_unfinished,
            "{directory:?} is not empty, and a backup never overwrites"
        );

        let inherited =
            base.map(|Base { inventory, .. }| (inventory.parts.clone(), inventory.index.clone()));
        let parts = inherited.as_ref().map(|(parts, _)| parts.clone()).unwrap_or_default();
        let fresh = Self { recipient, parts, base: inherited, ..Self::default() };
        if let Some(signed) = checkpoint.load::<Signed<Self>>()? {
            ensure!(
                signed.body.recipient == fresh.recipient,
                "the backup in {directory:?} was begun with another key"
            );
            let earlier = Self::if_by(signed, access).context("another credential began it");
            match earlier.and_then(|earlier| earlier.check(directory, &fresh)) {
                Ok(earlier) => return Ok(earlier),
                Err(why) => note(format_args!("The backup starts anew, because {why}.")),
            }
        }
        fresh.save(checkpoint, access)?;
        let is_own = |name: &&str| PARTS.has(name) || INDEX.has(name);
        for name in names.iter().filter_map(|name| name.to_str()).filter(is_own) {
            let path = directory.join(name);
            quorate_files::remove(&path).with_context(|| format!("can't remove {path:?}"))?;
        }
        base.map_or(Ok(()), |base| base.link_parts(directory))?;
        Ok(fresh)
    }

    fn check(self, directory: &Path, fresh: &Self) -> Result<Self> {
        ensure!(self.base == fresh.base, "--base is not what it was begun with");
        PARTS
            .read_all(directory, &self.parts)
            .chain(INDEX.read_all(directory, &self.index))
            .try_for_each(|file| file.map(drop))?;
        Ok(self)
    }
}
