//! The bytes that a connection has read and not yet parsed.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::Instant;
use tokio_util::io::poll_read_buf;

use crate::heartbeat::pause_between;
use crate::limits::ALLOWANCE;
use crate::order::{Received, Sender};
use crate::resp::Parser;

/// The buffer's usual size, and the most in one part of the backlog.
pub(crate) const READ_BYTES: usize = 16 << 10;
/// What the backlog spends on each part, with room to grow.
const PART_OVERHEAD: usize = 2 * size_of::<(BytesMut, Received)>();
/// The buffer for a long word grows by this factor whenever it is full, so a length that is only
/// declared costs nothing.
const GROWTH: usize = 4;

pub(crate) struct Input {
    /// What the parser reads.
    pub(crate) buffer: BytesMut,
    /// When the end of `buffer` was received, once that has been asked.
    received: Option<Received>,
    /// It came no earlier than this.
    since: Instant,
    /// The same, for what is read next.
    pub(crate) earliest: Instant,
    has_grown: bool,
    /// What follows `buffer`, with the time of each part. It is read ahead while the pipeline is full.
    backlog: VecDeque<(BytesMut, Received)>,
    backlog_bytes: usize,
    /// The room for the backlog's next part.
    spare: BytesMut,
    /// Whether reading ahead or discarding has reached the end of the input.
    pub(crate) has_ended: bool,
}

impl Input {
    pub(crate) fn new() -> Self {
        let (buffer, has_grown, backlog, backlog_bytes, spare, has_ended) = Default::default();
        Self {
            buffer,
            received: None,
            since: Instant::now(),
            earliest: Instant::now(),
            has_grown,
            backlog,
            backlog_bytes,
            spare,
            has_ended,
        }
    }

    pub(crate) fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// Whether what is read now may have waited through a pause.
    pub(crate) fn may_have_waited(&self) -> bool {
        !pause_between(self.earliest, Instant::now()).is_zero()
    }

    /// When the end of the buffer was received. Only writes need that, and it takes a system call. So ask
    /// in the turn that read it, if it may hold one.
    pub(crate) fn received(&mut self, sender: &Sender) -> Received {
        *self.received.get_or_insert_with(|| sender.receive(self.since))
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
        if let Some((part, received)) = self.backlog.pop_front() {
            self.backlog_bytes -= part.len() + PART_OVERHEAD;
            self.received = Some(received);
            self.make_room(part.len(), parser.wanted());
            self.buffer.extend_from_slice(&part);
            return Poll::Ready(Ok(part.len()));
        }
        self.backlog.shrink_to(0);
        self.spare = BytesMut::new();
        if self.has_ended {
            return Poll::Ready(Ok(0));
        }
        let missing = parser.wanted().saturating_sub(self.buffer.len());
        let least = if missing > 0 { missing.min(READ_BYTES / 8) } else { READ_BYTES / 8 };
        self.make_room(least, parser.wanted());
        let read = ready!(poll_read(cx, socket, &mut self.buffer));
        (self.received, self.since) = (None, self.earliest);
        Poll::Ready(read)
    }

    /// Adds to the backlog, and returns how much. It is pending at the end of the input too.
    pub(crate) fn poll_read_ahead(
        &mut self,
        cx: &mut Context,
        socket: impl AsyncRead + Unpin,
        sender: &Sender,
    ) -> Poll<io::Result<usize>> {
        if self.has_ended {
            return Poll::Pending;
        }
        if self.spare.capacity() == 0 {
            self.spare = BytesMut::with_capacity(READ_BYTES);
        }
        let length = ready!(poll_read(cx, socket, &mut self.spare))?;
        self.has_ended = length == 0;
        if self.has_ended {
            return Poll::Pending;
        }
        self.backlog.push_back((self.spare.split(), sender.receive(self.earliest)));
        self.backlog_bytes += length + PART_OVERHEAD;
        Poll::Ready(Ok(length))
    }

    /// Discards further input, and is ready once the peer has closed or failed.
    pub(crate) fn poll_discard(
        &mut self,
        cx: &mut Context,
        mut socket: impl AsyncRead + Unpin,
    ) -> Poll<()> {
        if !self.has_ended {
            let mut bytes = [0; READ_BYTES];
            let mut discarded = ReadBuf::new(&mut bytes);
            let read = ready!(Pin::new(&mut socket).poll_read(cx, &mut discarded));
            self.has_ended = read.is_err() || discarded.filled().is_empty();
        }
        if self.has_ended {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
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

/// A TLS peer may end its input without `close_notify`. That can't turn one request into another,
/// since each marks its own end.
fn poll_read(
    cx: &mut Context,
    mut socket: impl AsyncRead + Unpin,
    buffer: &mut BytesMut,
) -> Poll<io::Result<usize>> {
    match ready!(poll_read_buf(Pin::new(&mut socket), cx, buffer)) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Poll::Ready(Ok(0)),
        read => Poll::Ready(read),
    }
}
