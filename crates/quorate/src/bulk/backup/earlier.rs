//! Reads the backups of releases before 0.5.0.
//!
//! One has numbered parts of JSON Lines, and a [manifest](super::manifest) of their hashes. An incremental one also
//! has an *index*, which names the lines that count.

use std::io::{self, BufRead, Cursor, Read};

use anyhow::{Context, Result, ensure};
use quorate_client::spooled::Whole;

use super::folder::Folder;
use super::manifest::Manifest;
use super::parts::{decrypt, read_hashed};
use crate::bulk::lines::{self, Decoder, Rest};

/// A digest, and the part and the line at which a key's line begins. Both are counted from 0, and the rest of an
/// earlier part's line counts as one.
const INDEX_ENTRY: usize = 24;

pub(super) struct Earlier {
    pub(super) manifest: Manifest,
    /// Present if the backup is incremental.
    current: Option<Current>,
}

fn part_name(number: usize) -> String {
    format!("part-{:06}.age", number + 1)
}

fn read(folder: &Folder, name: &str, hash: &str) -> Result<Vec<u8>> {
    read_hashed(folder, name, &hex::FromHex::from_hex(hash)?)
}

impl Earlier {
    pub(super) fn open(folder: &Folder, manifest: Manifest) -> Result<Self> {
        let file =
            |(number, hash): (u32, &String)| read(folder, &format!("index-{number:06}.bin"), hash);
        let index = manifest.index.as_ref().map(|hashes| (1..).zip(hashes).map(file));
        let current = index.map(|index| Current::new(manifest.parts.len(), index)).transpose()?;
        Ok(Self { manifest, current })
    }

    /// Passes each entry to `visit`, with the share of them that came before.
    pub(super) fn read(
        &self,
        (folder, identity): (&Folder, &dyn age::Identity),
        mut visit: impl FnMut(Whole, f64) -> Result<()>,
    ) -> Result<()> {
        let part = Cursor::default();
        let mut parts = Parts { backup: self, folder, identity, opened: 0, lines: 0, part };
        let (total, mut keys) = (self.manifest.keys, 0);
        while let Some(entries) = parts.next_entries()? {
            for entry in entries {
                visit(entry, keys as f64 / total as f64)?;
                keys += 1;
            }
        }
        ensure!(keys == total, "the backup's manifest counts {total} keys, and its parts {keys}");
        Ok(())
    }
}

/// A backup's plaintext. It opens each part only once the last has been read.
struct Parts<'a> {
    backup: &'a Earlier,
    folder: &'a Folder,
    identity: &'a dyn age::Identity,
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
        let Self { folder, identity, backup: Earlier { manifest, .. }, .. } = *self;
        if self.opened == manifest.parts.len() {
            return Ok(false);
        }
        let path = folder.path_of(part_name(self.opened));
        self.part = Cursor::default();
        let encrypted = read(folder, &part_name(self.opened), &manifest.parts[self.opened])?;
        let part = decrypt(identity, &encrypted).with_context(|| format!("{path:?}"))?;
        (self.opened, self.lines, self.part) = (self.opened + 1, 0, Cursor::new(part));
        Ok(true)
    }

    /// The entries whose lines begin in the next part.
    fn next_entries(&mut self) -> Result<Option<Vec<Whole>>> {
        if self.is_between_parts() && !self.open_next()? {
            return Ok(None);
        }
        let (folder, current, part) = (self.folder, &self.backup.current, self.opened - 1);
        let (mut decoder, mut start, mut entries) = (Decoder::default(), Vec::new(), Vec::new());
        while self.opened == part + 1 && !self.is_between_parts() {
            let line = self.lines;
            let place = || format!("{}:{}", folder.path_of(part_name(part)).display(), line + 1);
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

/// The lines that an index names, as a bit for each line of each part.
struct Current(Vec<Vec<u8>>);

impl Current {
    fn new(parts: usize, index: impl IntoIterator<Item = Result<Vec<u8>>>) -> Result<Self> {
        let mut bits = vec![Vec::new(); parts];
        for file in index {
            for &[.., a, b, c, d, e, f, g, h] in file?.as_chunks::<INDEX_ENTRY>().0 {
                let [part, line] = [[a, b, c, d], [e, f, g, h]].map(u32::from_le_bytes);
                let part = bits.get_mut(part as usize).context("the index names a missing part")?;
                part.resize(part.len().max(line as usize / 8 + 1), 0);
                part[line as usize / 8] |= 1 << (line % 8);
            }
        }
        Ok(Self(bits))
    }

    fn contains(&self, part: usize, line: usize) -> bool {
        self.0[part].get(line / 8).is_some_and(|byte| byte >> (line % 8) & 1 == 1)
    }
}
