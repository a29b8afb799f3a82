//! The bytes that a connection has read and not yet parsed.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use tokio::io::AsyncRead;
use tokio_util::io::poll_read_buf;

use crate::limits::ALLOWANCE;
use crate::resp::Parser;

/// The buffer's usual size, and the size of each part of the backlog.
const READ_BYTES: usize = 16 << 10;
/// The buffer for a long word grows by this factor whenever it is full, so a length that is only
/// declared costs nothing.
const GROWTH: usize = 4;

#[derive(Default)]
pub(crate) struct Input {
    /// What the parser reads.
    pub(crate) buffer: BytesMut,
    has_grown: bool,
    /// What follows `buffer`. It is read ahead for a peer that must finish sending before it reads.
    backlog: VecDeque<BytesMut>,
    has_ended: bool,
}

impl Input {
    pub(crate) fn backlog_bytes(&self) -> usize {
        self.backlog.len() * READ_BYTES
    }

    /// Adds to the buffer, and returns how much: 0 at the end of the input.
    pub(crate) fn poll_fill(
        &mut self,
        cx: &mut Context,
        socket: impl AsyncRead + Unpin,
        parser: &Parser,
    ) -> Poll<io::Result<usize>> {
        if self.has_grown && parser.is_between_requests() {
            (self.buffer, self.has_grown) = (BytesMut::new(), false);
        }
        if let Some(part) = self.backlog.pop_front() {
            self.make_room(part.len(), parser.wanted());
            self.buffer.extend_from_slice(&part);
            return Poll::Ready(Ok(part.len()));
        }
        self.backlog.shrink_to(0);
        if self.has_ended {
            return Poll::Ready(Ok(0));
        }
        let missing = parser.wanted().saturating_sub(self.buffer.len());
        let least = if missing > 0 { missing.min(READ_BYTES / 8) } else { READ_BYTES / 8 };
        self.make_room(least, parser.wanted());
        poll_read_buf(std::pin::pin!(socket), cx, &mut self.buffer)
    }

    /// Adds to the backlog, and returns how much. It is pending at the end of the input too.
    pub(crate) fn poll_read_ahead(
        &mut self,
        cx: &mut Context,
        mut socket: impl AsyncRead + Unpin,
    ) -> Poll<io::Result<usize>> {
        if self.has_ended {
            return Poll::Pending;
        }
        let unfilled = self.backlog.pop_back_if(|part| part.len() < part.capacity());
        let mut part = unfilled.unwrap_or_else(|| BytesMut::with_capacity(READ_BYTES));
        let read = poll_read_buf(Pin::new(&mut socket), cx, &mut part);
        self.backlog.extend(Some(part).filter(|part| !part.is_empty()));
        let length = ready!(read)?;
        self.has_ended = length == 0;
        if self.has_ended { Poll::Pending } else { Poll::Ready(Ok(length)) }
    }

    /// Makes room for `least` more bytes, on the way to a word of `wanted`.
    fn make_room(&mut self, least: usize, wanted: usize) {
        let length = self.buffer.len();
        if length == 0 {
            // Going back to the buffer's start keeps a quiet connection within one page of it.
            _ = self.buffer.try_reclaim(READ_BYTES);
        }
        if self.buffer.capacity() - length < least {
            let size = wanted.min(GROWTH * length).max(length + READ_BYTES);
            let mut larger = BytesMut::with_capacity(size);
            larger.extend_from_slice(&self.buffer);
            self.buffer = larger;
            self.has_grown |= size > ALLOWANCE;
        }
    }
}
