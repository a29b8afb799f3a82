//! The files of a backup's directory, and the signed inventory of those that `backup` has written.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::ScanPosition;
use quorate_client::keys::Access;
use quorate_protocol::crypto::{Signed, Statement};
use sha2::{Digest, Sha256};

use super::checkpoint::{Checkpoint, now};
use super::folder::Folder;
use super::manifest::MANIFEST;

/// The mode of every file but the checkpoint.
pub(super) const READABLE: u32 = 0o644;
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
    pub(super) fn name(self, number: usize) -> String {
        format!("{}{:06}{}", self.prefix, number + 1, self.suffix)
    }

    fn has(self, name: &str) -> bool {
        name.starts_with(self.prefix) && name.ends_with(self.suffix)
    }

    /// Writes the next file, and adds its hash to `hashes`.
    pub(super) fn push(
        self,
        directory: &Folder,
        hashes: &mut Vec<String>,
        bytes: &[u8],
    ) -> Result<()> {
        directory.write(&self.name(hashes.len()), bytes, READABLE)?;
        hashes.push(hash(bytes));
        Ok(())
    }

    /// Reads a file, and fails unless it has its hash in `hashes`.
    pub(super) fn read(
        self,
        directory: &Folder,
        hashes: &[String],
        number: usize,
    ) -> Result<Vec<u8>> {
        let name = self.name(number);
        let (bytes, path) = (directory.read(&name)?, directory.path.join(name));
        ensure!(hash(&bytes) == hashes[number], "{path:?} is damaged, or from another backup");
        Ok(bytes)
    }

    pub(super) fn read_all(
        self,
        directory: &Folder,
        hashes: &[String],
    ) -> impl Iterator<Item = Result<Vec<u8>>> {
        (0..hashes.len()).map(move |number| self.read(directory, hashes, number))
    }
}

fn hash(bytes: &[u8]) -> String {
    hex::encode(Sha256::digest(bytes))
}

/// What a backup has written, for later backups to build on. It is signed, or whoever can write there
/// could leave parts for the next backup to sign.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Inventory {
    recipient: String,
    /// The format has room for it, though a backup does not resume.
    position: ScanPosition,
    pub(super) keys: u64,
    pub(super) skipped: u64,
    pub(super) began: u64,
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
pub(super) struct Base {
    directory: Folder,
    inventory: Inventory,
}

impl Base {
    pub(super) fn open(path: &Path, access: &Access, recipient: &str) -> Result<Self> {
        let directory = Folder::open(path)?;
        ensure!(
            directory.has(MANIFEST) && directory.has(INVENTORY),
            "{path:?} is not a finished backup, or an earlier release made it"
        );
        let signed = directory.read_line(INVENTORY, INVENTORY_KIND)??;
        let inventory = Inventory::if_by(signed, access);
        let inventory = inventory.context("it was not made with this credential")?;
        ensure!(inventory.recipient == recipient, "it was made with another backup key");
        Ok(Self { directory, inventory })
    }

    pub(super) fn index(&self) -> impl Iterator<Item = Result<Vec<u8>>> {
        INDEX.read_all(&self.directory, &self.inventory.index)
    }

    /// Gives its parts second names in `directory`, so that either backup can be deleted alone.
    fn link_parts(&self, directory: &Folder) -> Result<()> {
        for number in 0..self.inventory.parts.len() {
            PARTS.read(&self.directory, &self.inventory.parts, number).context(BAD_BASE)?;
            directory.link(&self.directory, &PARTS.name(number))?;
        }
        Ok(())
    }
}

pub(super) const BAD_BASE: &str = "can't build on --base; leave that out for a full backup";

impl Inventory {
    fn if_by(signed: Signed<Self>, access: &Access) -> Option<Self> {
        signed.is_by(&access.cluster, &access.key.public()).then_some(signed.body)
    }

    /// Fails if a file has been taken from the directory while the backup ran.
    pub(super) fn publish(&self, directory: &Folder, access: &Access) -> Result<()> {
        let parts = (0..self.parts.len()).map(|number| PARTS.name(number));
        for name in parts.chain((0..self.index.len()).map(|number| INDEX.name(number))) {
            ensure!(directory.has(&name), "{:?} was removed meanwhile", directory.path.join(name));
        }
        let signed = Signed::new(&access.cluster, &access.key, self.clone());
        let line = quorate_files::public_line(INVENTORY_KIND, &signed);
        directory.write(INVENTORY, line.as_bytes(), READABLE)
    }

    /// Begins a backup, in place of any that an earlier run left unfinished.
    pub(super) fn begin(
        directory: &Folder,
        checkpoint: &mut Checkpoint,
        recipient: String,
        base: Option<&Base>,
    ) -> Result<Self> {
        let (names, path) = (directory.names()?, &directory.path);
        // The directory may be the root of a new file system.
        let is_empty = names.iter().all(|name| name == c"lost+found");
        let is_unfinished = checkpoint.exists() && !directory.has(MANIFEST);
        ensure!(is_empty || is_unfinished, "{path:?} is not empty, and a backup never overwrites");

        let inherited =
            base.map(|Base { inventory, .. }| (inventory.parts.clone(), inventory.index.clone()));
        let parts = inherited.as_ref().map(|(parts, _)| parts.clone()).unwrap_or_default();
        checkpoint.read::<()>()?;
        checkpoint.save(&())?;
        let is_own = |name: &&str| PARTS.has(name) || INDEX.has(name);
        for name in names.iter().filter_map(|name| name.to_str().ok()).filter(is_own) {
            directory.remove(name)?;
        }
        base.map_or(Ok(()), |base| base.link_parts(directory))?;
        Ok(Self { recipient, parts, base: inherited, began: now(), ..Self::default() })
    }
}
