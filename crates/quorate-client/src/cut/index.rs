//! What a backup's signer can know of the records that it has stored, although it can't decrypt them.

use std::collections::HashMap;
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use hmac::{Hmac, KeyInit, Mac};
use quorate_commands::{List, PageId, Shape};
use quorate_protocol::record::Id;
use sha2::Sha256;
use zeroize::Zeroizing;

use super::lists::order;
use super::record::Record;
use crate::keys::{Access, random_bytes};
use crate::seal::xaes::Xaes;
use crate::sorted::Sorter;
use crate::spool::{Place, Spool};

/// Stands for a key's record. It is keyed, so nobody can look for two records with one digest.
pub type Digest = [u8; 8];

/// What an index has of one record. Backups store its [`borsh`] encoding.
#[derive(BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Summary {
    Absent,
    Key(Digest),
    /// With its slot, and its stored form without the elements.
    Head(Digest, u32, Vec<u8>),
    /// A damaged one has no shape.
    Page(Digest, PageId, Option<Shape>),
}

impl Summary {
    /// An absent key has none.
    pub fn digest(&self) -> Option<Digest> {
        match *self {
            Self::Absent => None,
            Self::Key(digest) | Self::Head(digest, ..) | Self::Page(digest, ..) => Some(digest),
        }
    }
}

/// Comes from the signer's own secret, so that no other credential, revoked or not, can test guesses of a value.
pub struct IndexKey {
    hasher: Hmac<Sha256>,
    cipher_key: Zeroizing<[u8; 32]>,
}

impl IndexKey {
    #[allow(missing_docs)]
    pub fn new(signer: &Access) -> Self {
        let keyed = |key: &[u8]| Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes any key");
        let derive = |label: &[u8]| {
            let key = keyed(label).chain_update(signer.key.seed()).finalize().into_bytes();
            Zeroizing::<[u8; 32]>::new(key.into())
        };
        Self {
            hasher: keyed(&*derive(b"quorate/1/backup-digests")),
            cipher_key: derive(b"quorate/1/backup-indexes"),
        }
    }

    /// `encoded` has the record and its id.
    pub fn summarize(&self, record: &Record, encoded: &[u8]) -> Summary {
        let hash = self.hasher.clone().chain_update(encoded).finalize().into_bytes();
        let digest = *hash.first_chunk().expect("a hash is longer");
        match record {
            Record::Absent => Summary::Absent,
            Record::Page(page, bytes) => {
                Summary::Page(digest, *page, Shape::of(bytes.clone().into()))
            }
            Record::Key(_, content) => match List::slot_of(content) {
                None => Summary::Key(digest),
                Some(slot) => {
                    let head = List::open(content.bytes.clone().into());
                    let runs = head.and_then(|it| it.paged_only().encode());
                    Summary::Head(digest, slot, runs.unwrap_or_default().into())
                }
            },
        }
    }

    /// Encrypts an index.
    pub fn seal(&self, index: &[u8]) -> Vec<u8> {
        Xaes::new(&self.cipher_key).seal(&random_bytes(), &[], index)
    }

    /// It gives nothing for another signer's.
    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        Xaes::new(&self.cipher_key).open(&[], sealed)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Piece {
    Head(u32, Place),
    Page(PageId, Shape),
}

/// Finds the long lists that lack a page, or have a damaged one, in bounded memory.
pub struct ListCheck<'a> {
    directory: &'a Path,
    heads: Spool,
    /// Absent until a long list has been met.
    pieces: Option<Sorter<Option<Piece>>>,
}

impl<'a> ListCheck<'a> {
    /// Its temporary files go in `directory`.
    pub fn new(directory: &'a Path) -> io::Result<Self> {
        Ok(Self { directory, heads: Spool::new(directory)?, pieces: None })
    }

    /// Takes the summary of a record, which may replace an earlier one if it `is_change`.
    pub fn push(&mut self, id: Id, summary: Summary, is_change: bool) -> io::Result<()> {
        let piece = match summary {
            Summary::Head(_, slot, runs) => Some(Piece::Head(slot, self.heads.push(runs)?)),
            Summary::Page(_, page, Some(shape)) => Some(Piece::Page(page, shape)),
            _ if is_change && self.pieces.is_some() => None,
            _ => return Ok(()),
        };
        self.pieces.get_or_insert_with(|| Sorter::new(self.directory)).push(id, piece)
    }

    /// Shows `visit` the id of each damaged list's key.
    pub fn finish<E: From<io::Error>>(
        mut self,
        mut visit: impl FnMut(Id) -> Result<(), E>,
    ) -> Result<(), E> {
        let Some(pieces) = self.pieces else { return Ok(()) };
        self.heads.flush()?;
        let mut by_slot = Sorter::new(self.directory);
        for (count, row) in (0..).zip(pieces.finish()?) {
            let (id, Some(piece)) = row? else { continue };
            let place = match piece {
                Piece::Head(slot, _) => order(slot, true, count),
                Piece::Page(page, _) => order(page.slot, false, count),
            };
            by_slot.push(place, (id, piece))?;
        }
        let mut shapes = HashMap::<PageId, Shape>::new();
        for row in by_slot.finish()? {
            match row?.1 {
                (_, Piece::Page(page, shape)) => {
                    if shapes.keys().next().is_some_and(|other| other.slot != page.slot) {
                        shapes = HashMap::new();
                    }
                    shapes.insert(page, shape);
                }
                (id, Piece::Head(_, place)) => {
                    let list = List::open(self.heads.read(place)?.into());
                    if !list.is_some_and(|it| it.is_whole(|page| shapes.get(&page).copied())) {
                        visit(id)?;
                    }
                }
            }
        }
        Ok(())
    }
}
