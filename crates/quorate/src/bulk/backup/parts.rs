//! Writes and reads the parts that hold a backup's records.

use std::io::{Read, Write};

use age::stream::StreamWriter;
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Id;
use quorate_client::cut::Record;

use super::folder::Folder;
use super::format::{Hash, Link, Part, Records, hash};

/// A part ends with the record that makes it this long.
const PART_BYTES: usize = 16 << 20;

/// Cuts the records of a step or a range into parts.
pub(super) struct PartWriter<'a> {
    folder: &'a Folder,
    recipient: &'a age::pq::Recipient,
    step: u64,
    /// The open part, and how much it has been given.
    part: Option<(StreamWriter<Vec<u8>>, usize)>,
    encoded: Vec<u8>,
    records: Records,
}

impl<'a> PartWriter<'a> {
    pub(super) fn new(folder: &'a Folder, recipient: &'a age::pq::Recipient, step: u64) -> Self {
        Self {
            folder,
            recipient,
            step,
            part: None,
            encoded: Vec::new(),
            records: Records::default(),
        }
    }

    pub(super) fn push(&mut self, id: Id, record: &Record) -> Result<()> {
        let (writer, length) = match &mut self.part {
            Some(part) => part,
            none => {
                let encryptor = age::Encryptor::with_recipients([self.recipient as _].into_iter())?;
                none.insert((encryptor.wrap_output(Vec::new())?, 0))
            }
        };
        self.encoded.clear();
        (id, record).serialize(&mut self.encoded)?;
        writer.write_all(&self.encoded)?;
        *length += self.encoded.len();
        self.records.keys += u64::from(!matches!(record, Record::Page(..)));
        if *length >= PART_BYTES { self.end_part() } else { Ok(()) }
    }

    fn end_part(&mut self) -> Result<()> {
        let Some((writer, _)) = self.part.take() else { return Ok(()) };
        let bytes = writer.finish()?;
        let part =
            Part { file: Link { step: self.step, hash: hash(&bytes) }, length: bytes.len() as u64 };
        self.folder.create(part.name(), &bytes)?;
        self.records.parts.push(part);
        Ok(())
    }

    pub(super) fn finish(mut self) -> Result<Records> {
        self.end_part().map(|()| self.records)
    }
}

/// Reads a file, and fails unless it has this hash.
pub(super) fn read_hashed(
    folder: &Folder,
    name: impl ToString,
    expected: &Hash,
) -> Result<Vec<u8>> {
    let name = name.to_string();
    let bytes = folder.read(&name)?;
    ensure!(
        hash(&bytes) == *expected,
        "{:?} is damaged, or from another backup",
        folder.path_of(name)
    );
    Ok(bytes)
}

pub(super) fn decrypt(identity: &dyn age::Identity, encrypted: &[u8]) -> Result<Vec<u8>> {
    let mut plaintext = Vec::with_capacity(encrypted.len());
    let decryptor = age::Decryptor::new_buffered(encrypted)?;
    decryptor.decrypt(std::iter::once(identity))?.read_to_end(&mut plaintext)?;
    Ok(plaintext)
}

/// A part's records. They must not be read after an error.
pub(super) fn records(
    folder: &Folder,
    identity: &dyn age::Identity,
    part: &Part,
) -> impl Iterator<Item = Result<(Id, Record)>> + use<> {
    let path = folder.path_of(part.name());
    let opened = read_hashed(folder, part.name(), &part.file.hash).and_then(|bytes| {
        decrypt(identity, &bytes).with_context(|| format!("can't open {path:?}"))
    });
    let (plaintext, error) = opened.map_or_else(|error| (Vec::new(), Some(error)), |it| (it, None));
    let mut offset = 0;
    error.map(Err).into_iter().chain(std::iter::from_fn(move || {
        let mut rest = plaintext.get(offset..).filter(|rest| !rest.is_empty())?;
        let record = BorshDeserialize::deserialize(&mut rest);
        offset = plaintext.len() - rest.len();
        Some(record.with_context(|| format!("{path:?} has an unknown record; upgrade quorate")))
    }))
}
