//! Reads the lines of an import.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Client;
use quorate_client::spooled::Whole;
use quorate_protocol::record::Id;
use sha2::{Digest, Sha256};

use crate::bulk::checkpoint::fingerprint;
use crate::bulk::lines::{self, Decoder, Rest};

/// From 2001 to the year 33,658. A time of our day is less in seconds or milliseconds, and more in nanoseconds.
const DEADLINES: Range<u64> = 10u64.pow(15)..10u64.pow(18);

/// Decodes a line, and refuses a deadline in another unit. An export has whichever deadlines its keys had.
fn decode(decoder: &mut Decoder, start: &[u8], rest: &mut dyn Read) -> Result<Option<Whole>> {
    let entry = decoder.decode(start, rest)?;
    let deadline = entry.as_ref().and_then(|entry| entry.deadline());
    let is_exported = |deadline| deadline >= DEADLINES.end && decoder.exports() > 0;
    ensure!(
        deadline.is_none_or(|deadline| DEADLINES.contains(&deadline) || is_exported(deadline)),
        "`expires_at_us` counts microseconds since 1970, and this one is before 2002 or after the \
         year 33,000. Convert seconds, milliseconds and nanoseconds, and leave the field out for a \
         key that never expires"
    );
    Ok(entry)
}

/// Stands for the first lines of a file.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Prefix {
    pub(super) lines: u64,
    fingerprint: Id,
}

pub(super) struct Input {
    path: PathBuf,
    reader: Box<dyn BufRead>,
    decoder: Decoder,
    line: Vec<u8>,
    /// These two cover the lines that have been decoded.
    pub(super) lines: u64,
    tally: Tally,
}

/// The length and the hash of some bytes.
#[derive(Clone, Default)]
struct Tally(u64, Sha256);

impl Tally {
    fn add(&mut self, bytes: &[u8]) {
        self.0 += bytes.len() as u64;
        self.1.update(bytes);
    }
}

/// Adds what is read to a tally.
struct Tallied<'a, R>(R, &'a mut Tally);

impl<R: Read> Read for Tallied<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|count| self.1.add(&buffer[..*count]))
    }
}

impl Input {
    pub(super) fn open(path: &Path) -> Result<Self> {
        let reader: Box<dyn BufRead> = if path == "-" {
            Box::new(std::io::stdin().lock())
        } else {
            let file = File::open(path).with_context(|| format!("can't read {path:?}"))?;
            Box::new(BufReader::with_capacity(64 << 10, file))
        };
        let (path, decoder, tally) = (path.into(), Decoder::default(), Tally::default());
        Ok(Self { path, reader, decoder, line: Vec::new(), lines: 0, tally })
    }

    fn read(&mut self) -> Result<bool> {
        let read = lines::read(&mut self.reader, &mut self.line);
        read.with_context(|| format!("can't read {:?}", self.path))
    }

    /// Where the line that was just read is.
    fn place(&self) -> String {
        format!("{}:{}", self.path.display(), self.lines + 1)
    }

    /// The length of the lines that have been decoded.
    pub(super) fn bytes(&self) -> u64 {
        self.tally.0
    }

    /// Has `take` read the line whose start was just read, and counts that line if it succeeds.
    fn count<T>(
        &mut self,
        take: impl FnOnce(&mut Decoder, &[u8], &mut dyn Read) -> Result<T>,
    ) -> Result<T> {
        let mut tally = self.tally.clone();
        tally.add(&self.line);
        let mut rest = Tallied(Rest::after(&self.line, &mut self.reader), &mut tally);
        let taken = take(&mut self.decoder, &self.line, &mut rest).with_context(|| self.place())?;
        (self.lines, self.tally) = (self.lines + 1, tally);
        Ok(taken)
    }

    /// The next entry that is not after line `last`. A line with a mistake is not counted.
    /// It also says whether the entry is an export's.
    pub(super) fn next(&mut self, last: u64) -> Result<Option<(Whole, bool)>> {
        while self.lines < last && self.read()? {
            let before = (self.decoder.is_in_an_export(), self.decoder.exports());
            if let Some(entry) = self.count(decode)? {
                return Ok(Some((entry, before.0 || self.decoder.exports() > before.1)));
            }
        }
        Ok(None)
    }

    /// Fails if what has been read is an export that lacks its end.
    pub(super) fn finish(&self) -> Result<()> {
        self.decoder.finish().with_context(|| self.path.display().to_string())
    }

    /// Refuses a failed export before any of it is imported. It leaves other mistakes for later.
    pub(super) fn ensure_whole(mut self) -> Result<()> {
        while self.read()? && !lines::is_too_long(&self.line) {
            let rest = Rest::after(&self.line, &mut self.reader);
            self.decoder.skim(&self.line, rest).with_context(|| self.place())?;
            self.lines += 1;
        }
        if self.line.is_empty() { self.finish() } else { Ok(()) }
    }

    pub(super) fn starts_with(mut self, client: &Client, prefix: &Prefix) -> Result<bool> {
        while self.lines < prefix.lines && self.read()? {
            self.count(|_, _, rest| Ok(io::copy(rest, &mut io::sink())?))?;
        }
        Ok(self.prefix(client) == *prefix)
    }

    pub(super) fn prefix(&self, client: &Client) -> Prefix {
        Prefix { lines: self.lines, fingerprint: fingerprint(client, &self.tally.1) }
    }
}
