//! A backup's index, which has a digest of each key's line, and the place of that line in the parts.
//!
//! An incremental backup stores a line only if its base's index lacks the digest. Its own index says
//! which lines of all the parts count, so it needs no record of what was deleted or replaced.

use std::io::{self, Write};

use anyhow::{Context, Result};
use hmac::{Hmac, KeyInit, Mac};
use quorate_client::keys::Access;
use sha2::Sha256;

const DIGEST: usize = 16;
const ENTRY: usize = DIGEST + 8;

/// Where a line begins. Both are counted from 0, and the rest of an earlier part's line counts as one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Place {
    pub(super) part: u32,
    pub(super) line: u32,
}

impl Place {
    fn of(&[.., a, b, c, d, e, f, g, h]: &[u8; ENTRY]) -> Self {
        Self { part: u32::from_le_bytes([a, b, c, d]), line: u32::from_le_bytes([e, f, g, h]) }
    }
}

/// Makes a backup's entries.
pub(super) struct Indexer {
    hasher: Hmac<Sha256>,
    /// The base's entries, sorted.
    base: Vec<[u8; ENTRY]>,
}

impl Indexer {
    /// An index is not encrypted, since `backup` must read it. Its digests are keyed by the signer's
    /// own secret, so that no other credential, revoked or not, can test guesses against them.
    pub(super) fn new(
        access: &Access,
        base: impl IntoIterator<Item = Result<Vec<u8>>>,
    ) -> Result<Self> {
        let keyed = |key: &[u8]| Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes any key");
        let key = keyed(b"quorate/1/backup-index").chain_update(access.key.seed()).finalize();
        let mut entries = Vec::new();
        for file in base {
            entries.extend_from_slice(file?.as_chunks().0);
        }
        entries.sort_unstable();
        Ok(Self { hasher: keyed(&key.into_bytes()), base: entries })
    }

    /// Takes a line that is written to it.
    pub(super) fn hasher(&self) -> Hasher {
        Hasher(self.hasher.clone())
    }

    /// Appends the entry of `line` to `index`. Returns whether the line must be stored, at `free`.
    pub(super) fn add(&self, line: Hasher, free: Place, index: &mut Vec<u8>) -> bool {
        let digest = &line.0.finalize().into_bytes()[..DIGEST];
        let known = self.base.binary_search_by(|entry| entry[..DIGEST].cmp(digest)).ok();
        let Place { part, line } = known.map_or(free, |at| Place::of(&self.base[at]));
        [digest, &part.to_le_bytes(), &line.to_le_bytes()].iter().for_each(|f| index.extend(*f));
        known.is_none()
    }
}

/// Makes the digest of one line.
pub(super) struct Hasher(Hmac<Sha256>);

impl Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The lines that an index names, as a bit for each line of each part.
pub(super) struct Current(Vec<Vec<u8>>);

impl Current {
    pub(super) fn new(
        parts: usize,
        index: impl IntoIterator<Item = Result<Vec<u8>>>,
    ) -> Result<Self> {
        let mut bits = vec![Vec::new(); parts];
        for file in index {
            for Place { part, line } in file?.as_chunks().0.iter().map(Place::of) {
                let part = bits.get_mut(part as usize).context("the index names a missing part")?;
                part.resize(part.len().max(line as usize / 8 + 1), 0);
                part[line as usize / 8] |= 1 << (line % 8);
            }
        }
        Ok(Self(bits))
    }

    pub(super) fn contains(&self, part: usize, line: usize) -> bool {
        self.0[part].get(line / 8).is_some_and(|byte| byte >> (line % 8) & 1 == 1)
    }
}
