//! Cuts a backup's lines into parts. Only the line of a list that would make its part too long spans several.

use std::io::{self, Write};
use std::sync::mpsc::SyncSender;

use anyhow::Result;
use quorate_client::spooled::Whole;

use super::index::{Indexer, Place};
use super::lines::{self, MAX_LINE};

/// A part ends with the line that makes it or its file of the index this long, or else at its limit.
const PART_BYTES: usize = 32 << 20;
const MAX_PART: usize = PART_BYTES + MAX_LINE;

/// A part, and its file of the index. Either may be empty.
#[derive(Default)]
pub(super) struct Chunk {
    pub(super) part: Vec<u8>,
    pub(super) index: Vec<u8>,
}

pub(super) struct Chunker {
    indexer: Indexer,
    chunks: SyncSender<Chunk>,
    chunk: Chunk,
    /// Where the next line begins.
    free: Place,
    /// How many lines it has put in parts.
    stored: u64,
}

impl Chunker {
    pub(super) fn new(indexer: Indexer, first_part: u32, chunks: SyncSender<Chunk>) -> Self {
        let free = Place { part: first_part, line: 0 };
        Self { indexer, chunks, chunk: Chunk::default(), free, stored: 0 }
    }

    pub(super) fn add(&mut self, entry: &Whole) -> Result<()> {
        if let Whole::Spooled(_) = entry {
            return self.add_line(|mut output| lines::write(entry, &mut output));
        }
        let mut line = Vec::new();
        lines::write(entry, &mut line)?;
        self.add_line(|output| Ok(output.write_all(&line)?))
    }

    /// It calls `write` a second time if the base lacks the line.
    fn add_line(&mut self, write: impl Fn(&mut dyn Write) -> Result<()>) -> Result<()> {
        let mut hasher = self.indexer.hasher();
        write(&mut hasher)?;
        if self.indexer.add(hasher, self.free, &mut self.chunk.index) {
            write(self)?;
            (self.free.line, self.stored) = (self.free.line + 1, self.stored + 1);
        }
        if self.chunk.part.len().max(self.chunk.index.len()) >= PART_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Returns how many lines it has stored.
    pub(super) fn finish(mut self) -> Result<u64> {
        self.flush()?;
        Ok(self.stored)
    }
}

impl Write for Chunker {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.part.len() == MAX_PART {
            self.flush()?;
        }
        let room = MAX_PART - self.chunk.part.len();
        self.chunk.part.reserve_exact(room);
        self.chunk.part.write(&bytes[..bytes.len().min(room)])
    }

    /// Ends the part.
    fn flush(&mut self) -> io::Result<()> {
        let chunk = std::mem::take(&mut self.chunk);
        self.free = Place { part: self.free.part + u32::from(!chunk.part.is_empty()), line: 0 };
        self.chunks.send(chunk).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}
