//! The bytes that wait to go to one socket. Frames are encoded straight into their records.

use std::collections::VecDeque;
use std::io::{self, Write};

use borsh::BorshSerialize;

use crate::tls::{HEADER, RECORD, Records, TRAILER};

/// A buffer takes no further record once it is this long, so that a backlog is never copied.
const FULL: usize = 192 << 10;
const SPARE_BUFFERS: usize = 64;
const SPARE_CAPACITY: usize = 2 * FULL;

/// Empty buffers, which an endpoint's streams share so that an idle one holds none.
#[derive(Default)]
pub(crate) struct Spares(Vec<Vec<u8>>);

impl Spares {
    fn keep(&mut self, mut buffer: Vec<u8>) {
        if (1..=SPARE_CAPACITY).contains(&buffer.capacity()) && self.0.len() < SPARE_BUFFERS {
            buffer.clear();
            self.0.push(buffer);
        }
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// The full buffers, oldest first, and their length.
    full: VecDeque<Vec<u8>>,
    full_bytes: usize,
    last: Vec<u8>,
    /// Where the record begins that ends `last`, if it has yet to be sealed.
    unsealed: Option<usize>,
    /// How much of the oldest buffer has been written.
    sent: usize,
}

impl Outbox {
    pub(crate) fn len(&self) -> usize {
        self.full_bytes + self.last.len() - self.sent
    }

    /// Where a handshake appends its records.
    pub(crate) fn raw(&mut self) -> &mut Vec<u8> {
        &mut self.last
    }

    pub(crate) fn queue(
        &mut self,
        (records, spares): (&mut Records, &mut Spares),
        message: &impl BorshSerialize,
    ) -> io::Result<()> {
        let length = borsh::object_length(message)?;
        let used = self.unsealed.map_or(RECORD, |start| self.last.len() - start - HEADER);
        let mut encoder = Encoder { outbox: self, records, spares, room: RECORD - used, length };
        (length as u32, message).serialize(&mut encoder)
    }

    /// Seals the last record. Nothing may be [written](Outbox::write_to) before that.
    pub(crate) fn seal(&mut self, records: &mut Records) -> io::Result<()> {
        let sealed = self.unsealed.take().map(|start| records.seal(&mut self.last, start));
        sealed.unwrap_or(Ok(())).map_err(io::Error::other)
    }

    /// Makes one call of `socket`, and returns how much that took.
    pub(crate) fn write_to(
        &mut self,
        mut socket: impl Write,
        spares: &mut Spares,
    ) -> io::Result<usize> {
        assert!(self.unsealed.is_none(), "plaintext must not be sent");
        let oldest = self.full.front().unwrap_or(&self.last);
        let written = socket.write(&oldest[self.sent..])?;
        self.sent += written;
        if self.sent == oldest.len() {
            let full = self.full.pop_front().inspect(|full| self.full_bytes -= full.len());
            spares.keep(full.unwrap_or_else(|| std::mem::take(&mut self.last)));
            self.sent = 0;
        }
        Ok(written)
    }

    /// Gives up the room that it does not use, since its socket may stay full for long.
    pub(crate) fn shrink(&mut self) {
        self.last.shrink_to(2 * self.last.len());
    }
}

/// Appends a frame of `length` bytes.
struct Encoder<'a> {
    outbox: &'a mut Outbox,
    records: &'a mut Records,
    spares: &'a mut Spares,
    /// How much more the unsealed record takes.
    room: usize,
    length: usize,
}

impl Encoder<'_> {
    /// Appends more `bytes` than there is room for.
    #[inline(never)]
    fn spill(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let outbox = &mut *self.outbox;
        while bytes.len() > self.room {
            outbox.last.extend_from_slice(&bytes[..self.room]);
            bytes = &bytes[self.room..];
            outbox.seal(self.records)?;
            if outbox.last.len() >= FULL {
                outbox.full_bytes += outbox.last.len();
                outbox.full.push_back(std::mem::take(&mut outbox.last));
            }
            if outbox.last.capacity() == 0 {
                outbox.last = self.spares.0.pop().unwrap_or_default();
                let content = (size_of::<u32>() + self.length).min(FULL + RECORD);
                outbox.last.reserve_exact(content + content.div_ceil(RECORD) * (HEADER + TRAILER));
            }
            outbox.unsealed = Some(self.records.begin(&mut outbox.last).map_err(io::Error::other)?);
            self.room = RECORD;
        }
        self.write_all(bytes)
    }
}

impl Write for Encoder<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(room) = self.room.checked_sub(bytes.len()) else { return self.spill(bytes) };
        self.room = room;
        self.outbox.last.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
