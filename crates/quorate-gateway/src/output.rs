//! The replies that a connection has encoded and not yet sent.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;

use crate::limits::ALLOWANCE;
use crate::resp::{Protocol, Reply};

/// Replies are kept in parts of about this size, so that memory is freed as they are sent.
const PART_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Output {
    full_parts: VecDeque<Vec<u8>>,
    last_part: Vec<u8>,
    /// How much of the first part the socket has taken.
    written: usize,
    unwritten: usize,
    needs_flush: bool,
}

impl Output {
    /// The bytes that the socket has not taken.
    pub(crate) fn len(&self) -> usize {
        self.unwritten
    }

    pub(crate) fn is_sent(&self) -> bool {
        self.unwritten == 0 && !self.needs_flush
    }

    pub(crate) fn prefetch(&self) {
        crate::cache::prefetch_bytes(&self.last_part, 320);
    }

    pub(crate) fn push(&mut self, reply: Reply, protocol: Protocol) {
        let before = self.last_part.len();
        let items = reply.encode_head(protocol, &mut self.last_part);
        self.unwritten += self.last_part.len() - before;
        if self.last_part.len() >= PART_BYTES {
            self.last_part.shrink_to_fit();
            self.full_parts.push_back(std::mem::take(&mut self.last_part));
        }
        items.into_iter().for_each(|item| self.push(item, protocol));
    }

    /// Begins a reply that never ends. Whoever reads it finds the close, and no answer to a command.
    pub(crate) fn push_stray_byte(&mut self) {
        self.last_part.push(b'-');
        self.unwritten += 1;
    }

    /// Writes what the socket takes, and is ready once that is everything.
    pub(crate) fn poll_send(
        &mut self,
        cx: &mut Context,
        mut socket: impl AsyncWrite + Unpin,
    ) -> Poll<io::Result<()>> {
        while self.unwritten > 0 {
            let part = self.full_parts.front().unwrap_or(&self.last_part);
            let taken = ready!(Pin::new(&mut socket).poll_write(cx, &part[self.written..]))?;
            if taken == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.written += taken;
            self.unwritten -= taken;
            self.needs_flush = true;
            if self.written == part.len() {
                self.written = 0;
                if self.full_parts.pop_front().is_none() {
                    self.last_part.clear();
                }
            }
        }
        if self.needs_flush {
            ready!(Pin::new(&mut socket).poll_flush(cx))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Gives back the memory that a burst of replies left.
    pub(crate) fn shrink(&mut self) {
        self.last_part.shrink_to(ALLOWANCE);
    }
}
