//! Writes and reads the parts that hold a backup's records.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::thread::Scope;

use age::stream::StreamWriter;
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Id;
use quorate_client::cut::{Digest, IndexKey, Record, Summary};

use super::folder::Folder;
use super::format::{Hash, Link, Part, Records, hash};

/// A part ends with the record that makes it this long.
const PART_BYTES: usize = 8 << 20;
/// Opening a part takes about as long as using its records.
const PARTS_AHEAD: usize = 2;

/// Cuts the records of a step or a range into parts.
pub(super) struct PartWriter<'a> {
    folder: &'a Folder,
    recipient: &'a age::pq::Recipient,
    key: &'a IndexKey,
    step: u64,
    /// The open part, and how much it has been given.
    part: Option<(StreamWriter<Vec<u8>>, usize)>,
    /// The last part's buffer.
    spare: Vec<u8>,
    index: Vec<u8>,
    encoded: Vec<u8>,
    records: Records,
}

impl<'a> PartWriter<'a> {
    pub(super) fn new(
        folder: &'a Folder,
        (recipient, key): (&'a age::pq::Recipient, &'a IndexKey),
        step: u64,
    ) -> Self {
        let (part, spare, index, encoded, records) = Default::default();
        Self { folder, recipient, key, step, part, spare, index, encoded, records }
    }

    pub(super) fn push(&mut self, id: Id, record: &Record) -> Result<()> {
        self.push_unless(id, record, None)
    }

    /// It leaves out a record whose digest is `stored`.
    pub(super) fn push_unless(
        &mut self,
        id: Id,
        record: &Record,
        stored: Option<Digest>,
    ) -> Result<()> {
        self.encoded.clear();
        (id, record).serialize(&mut self.encoded)?;
        let summary = self.key.summarize(record, &self.encoded);
        if stored.is_some() && stored == summary.digest() {
            return Ok(());
        }
        let (writer, length) = match &mut self.part {
            Some(part) => part,
            none => {
                let encryptor = age::Encryptor::with_recipients([self.recipient as _].into_iter())?;
                none.insert((encryptor.wrap_output(std::mem::take(&mut self.spare))?, 0))
            }
        };
        writer.write_all(&self.encoded)?;
        (id, summary).serialize(&mut self.index)?;
        *length += self.encoded.len();
        self.records.keys += u64::from(!matches!(record, Record::Page(..)));
        if *length >= PART_BYTES { self.end_part() } else { Ok(()) }
    }

    fn end_part(&mut self) -> Result<()> {
        let Some((writer, _)) = self.part.take() else { return Ok(()) };
        let (bytes, index) = (writer.finish()?, self.key.seal(&self.index));
        let part = Part {
            file: Link { step: self.step, hash: hash(&bytes) },
            length: bytes.len() as u64,
            index: (hash(&index), index.len() as u64),
        };
        self.folder.create(part.name(), &bytes)?;
        self.folder.create(part.index_name(), &index)?;
        self.spare = bytes;
        self.spare.clear();
        self.index.clear();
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
fn records(
    folder: &Folder,
    identity: &dyn age::Identity,
    part: &Part,
) -> impl Iterator<Item = Result<(Id, Record)>> + use<> {
    let path = folder.path_of(part.name());
    let opened = read_hashed(folder, part.name(), &part.file.hash).and_then(|bytes| {
        decrypt(identity, &bytes).with_context(|| format!("can't open {path:?}"))
    });
    rows(path, opened)
}

/// The records of each of these parts in turn. Threads check and decrypt the next few meanwhile.
pub(super) fn records_of_each<'scope>(
    scope: &'scope Scope<'scope, '_>,
    (folder, identity): (&'scope Folder, &'scope age::pq::Identity),
    parts: impl Iterator<Item = &'scope Part>,
) -> impl Iterator<Item = impl Iterator<Item = Result<(Id, Record)>>> {
    let mut opening = parts.map(move |part| scope.spawn(move || records(folder, identity, part)));
    let mut ahead = VecDeque::from_iter(opening.by_ref().take(PARTS_AHEAD));
    std::iter::from_fn(move || {
        ahead.extend(opening.next());
        Some(ahead.pop_front()?.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

/// The same as [`records`], for a part's index.
pub(super) fn summaries(
    folder: &Folder,
    key: &IndexKey,
    part: &Part,
) -> impl Iterator<Item = Result<(Id, Summary)>> + use<> {
    let path = folder.path_of(part.index_name());
    let opened = read_hashed(folder, part.index_name(), &part.index.0)
        .and_then(|bytes| key.open(&bytes).with_context(|| format!("can't open {path:?}")));
    rows(path, opened)
}

fn rows<T: BorshDeserialize>(
    path: PathBuf,
    opened: Result<Vec<u8>>,
) -> impl Iterator<Item = Result<T>> {
    let (plaintext, error) = opened.map_or_else(|error| (Vec::new(), Some(error)), |it| (it, None));
    let mut offset = 0;
    error.map(Err).into_iter().chain(std::iter::from_fn(move || {
        let mut rest = plaintext.get(offset..).filter(|rest| !rest.is_empty())?;
        let record = BorshDeserialize::deserialize(&mut rest);
        offset = plaintext.len() - rest.len();
        Some(record.with_context(|| format!("{path:?} has an unknown record; upgrade quorate")))
    }))
}
