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
use super::format::{Hash, Holds, Link, Part, Records, hash};
use crate::bulk::cores;

/// A part ends with the record that makes it this long.
const PART_BYTES: usize = 8 << 20;
/// How many threads may open parts for one that uses their records. Each takes about 30 MB.
const MOST_OPENERS: usize = 4;

/// Cuts the records of a step or a range into parts.
pub(super) struct PartWriter<'a> {
    folder: &'a Folder,
    recipient: &'a age::pq::Recipient,
    key: &'a IndexKey,
    step: u64,
    /// By what they hold.
    open: [Option<OpenPart>; 3],
    /// The last part's buffer.
    spare: Vec<u8>,
    encoded: Vec<u8>,
    records: Records,
}

struct OpenPart {
    holds: Holds,
    writer: StreamWriter<Vec<u8>>,
    /// How much it has been given.
    length: usize,
    index: Vec<u8>,
}

impl<'a> PartWriter<'a> {
    pub(super) fn new(
        folder: &'a Folder,
        (recipient, key): (&'a age::pq::Recipient, &'a IndexKey),
        step: u64,
    ) -> Self {
        let (open, spare, encoded, records) = Default::default();
        Self { folder, recipient, key, step, open, spare, encoded, records }
    }

    /// It takes each id at most once.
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
        let holds = match summary {
            Summary::Absent | Summary::Key(_) => Holds::Keys,
            Summary::Head(..) => Holds::Heads,
            Summary::Page(..) => Holds::Pages,
        };
        let open = &mut self.open[holds as usize];
        let part = match open {
            Some(part) => part,
            None => {
                let encryptor = age::Encryptor::with_recipients([self.recipient as _].into_iter())?;
                let writer = encryptor.wrap_output(std::mem::take(&mut self.spare))?;
                open.insert(OpenPart { holds, writer, length: 0, index: Vec::new() })
            }
        };
        part.writer.write_all(&self.encoded)?;
        (id, summary).serialize(&mut part.index)?;
        part.length += self.encoded.len();
        self.records.keys += u64::from(holds != Holds::Pages);
        open.take_if(|it| it.length >= PART_BYTES).map_or(Ok(()), |full| self.end_part(full))
    }

    fn end_part(&mut self, OpenPart { holds, writer, index, .. }: OpenPart) -> Result<()> {
        let (bytes, index) = (writer.finish()?, self.key.seal(&index));
        let part = Part {
            file: Link { step: self.step, hash: hash(&bytes) },
            holds,
            length: bytes.len() as u64,
            index: (hash(&index), index.len() as u64),
        };
        self.folder.create(part.name(), &bytes)?;
        self.folder.create(part.index_name(), &index)?;
        self.spare = bytes;
        self.spare.clear();
        self.records.parts.push(part);
        Ok(())
    }

    pub(super) fn finish(mut self) -> Result<Records> {
        let mut open = std::mem::take(&mut self.open).into_iter().flatten();
        open.try_for_each(|part| self.end_part(part)).map(|()| self.records)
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
    rows(path, opened)
}

/// What `open` makes of each part in turn. Threads work on the next few meanwhile.
pub(super) fn open_each<'scope, P: Send + 'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    parts: impl Iterator<Item = P>,
    open: impl Fn(P) -> T + Copy + Send + 'scope,
) -> impl Iterator<Item = T> {
    let mut opening = parts.map(move |part| scope.spawn(move || open(part)));
    let mut ahead = VecDeque::from_iter(opening.by_ref().take(cores().min(MOST_OPENERS)));
    std::iter::from_fn(move || {
        let opened = ahead.pop_front()?.join().unwrap_or_else(|panic| resume_unwind(panic));
        ahead.extend(opening.next());
        Some(opened)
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
