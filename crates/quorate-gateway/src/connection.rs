//! One task serves each connection: it reads a burst, starts its commands, and writes the replies
//! that are ready in one call.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::Sleep;
use tokio_util::io::poll_read_buf;
use tokio_util::sync::CancellationToken;

use crate::limits::{ALLOWANCE, ANONYMOUS_BYTES, Account, Budget, MAX_FENCES, PATIENCE};
use crate::metrics::Metrics;
use crate::pipeline::Pipeline;
use crate::resp::{MAX_REQUEST, Parsed, Parser, Reply};
use crate::security::Password;
use crate::session::{Plan, Session};
use crate::store::Store;

/// The input buffer's usual size.
const READ_BYTES: usize = 16 << 10;
/// Reads in one turn, before other connections get theirs.
const READS_PER_TURN: usize = 8;
/// How long a closing connection discards input.
const LINGER: Duration = Duration::from_millis(250);

/// What all connections share.
pub(crate) struct Shared<S> {
    pub(crate) store: S,
    pub(crate) password: Option<Password>,
    pub(crate) budget: Arc<Budget>,
    pub(crate) metrics: Metrics,
    /// Once cancelled, connections answer the commands that they have taken, and close.
    pub(crate) stopping: CancellationToken,
}

pub(crate) async fn serve<S: Store>(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    id: i64,
    shared: &Shared<S>,
) -> io::Result<()> {
    let mut connection = Connection {
        socket: &mut socket,
        metrics: &shared.metrics,
        account: Account::new(shared.budget.clone()),
        session: Session::new(id, shared.password.clone()),
        pipeline: Pipeline::new(shared.store.clone()),
        parser: Parser::new(),
        input: BytesMut::new(),
        input_grew: false,
        output: Vec::new(),
        written: 0,
        flushed: true,
        peer_moved: false,
        patience: None,
    };
    let stopping = shared.stopping.child_token();
    let mut stopping = pin!(stopping.cancelled());
    // The runtime's own fairness would cut a burst of results short, and its write in pieces.
    tokio::task::unconstrained(std::future::poll_fn(|cx| {
        if !connection.session.ended && stopping.as_mut().poll(cx).is_ready() {
            connection.session.ended = true;
        }
        connection.poll(cx)
    }))
    .await?;
    drop(connection);

    // Closing with input unread would reset the connection, and could destroy the last replies.
    let linger = async {
        socket.shutdown().await?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
    };
    tokio::time::timeout(LINGER, linger).await.unwrap_or(Ok(()))
}

struct Connection<'a, T, S: Store> {
    socket: T,
    metrics: &'a Metrics,
    account: Account,
    session: Session,
    pipeline: Pipeline<S>,
    parser: Parser,
    input: BytesMut,
    input_grew: bool,
    output: Vec<u8>,
    /// How much of `output` the socket has taken.
    written: usize,
    flushed: bool,
    /// Whether bytes have passed since `patience` was last looked at.
    peer_moved: bool,
    /// Runs while the connection waits for its peer to log in, end a request or take a reply.
    patience: Option<Pin<Box<Sleep>>>,
}

/// Why a connection took no more requests in this turn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Intake {
    Drained,
    Full,
    TurnOver,
    Ended,
}

impl<T: AsyncRead + AsyncWrite + Unpin, S: Store> Connection<'_, T, S> {
    fn poll(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let now = Instant::now();
        let intake = self.take_requests(cx, now)?;
        self.pipeline.poll(cx, self.account.ceiling().saturating_sub(self.unwritten()));
        self.pipeline.answer(&mut self.output, self.metrics, now);
        let sent = self.poll_write(cx)?.is_ready();
        self.account.settle(self.held() + self.parser.declared());

        let mid_request = !self.parser.is_between_requests();
        match intake {
            Intake::Ended if sent && self.pipeline.is_empty() => return Poll::Ready(Ok(())),
            Intake::Drained if sent && !mid_request => self.pipeline.caught_up(),
            Intake::Full if !self.is_full() => cx.waker().wake_by_ref(),
            Intake::TurnOver => cx.waker().wake_by_ref(),
            _ => {}
        }
        self.poll_patience(cx, !sent || (mid_request && intake == Intake::Drained))
    }

    fn unwritten(&self) -> usize {
        self.output.len() - self.written
    }

    fn held(&self) -> usize {
        self.pipeline.bytes() + self.unwritten()
    }

    fn is_full(&self) -> bool {
        let limit =
            if self.session.authenticated { self.account.read_limit() } else { ANONYMOUS_BYTES };
        self.pipeline.is_full() || self.held() >= limit
    }

    fn take_requests(&mut self, cx: &mut Context, now: Instant) -> io::Result<Intake> {
        let mut reads = 0;
        loop {
            if self.session.ended || self.pipeline.lanes.fences() >= MAX_FENCES {
                self.session.ended = true;
                return Ok(Intake::Ended);
            }
            if self.is_full() {
                return Ok(Intake::Full);
            }
            if self.take_request(now) {
                continue;
            }
            if reads == READS_PER_TURN {
                return Ok(Intake::TurnOver);
            }
            reads += 1;
            match self.poll_read(cx)? {
                Poll::Ready(0) => self.session.ended = true,
                Poll::Ready(_) => self.peer_moved = true,
                Poll::Pending => return Ok(Intake::Drained),
            }
        }
    }

    /// Returns false if the input holds no whole request.
    fn take_request(&mut self, now: Instant) -> bool {
        let room = if self.session.authenticated {
            self.account.ceiling().min(MAX_REQUEST)
        } else {
            ANONYMOUS_BYTES
        };
        let refusal = |reply| Some(Plan { command: None, work: Err(reply) });
        let (plan, size) = match self.parser.parse(&mut self.input, room) {
            Ok(None) => return false,
            Ok(Some(Parsed::Request(size))) => (self.session.interpret(self.parser.words()), size),
            Ok(Some(Parsed::Refused(excess))) => (refusal(Reply::error(excess)), 0),
            Err(violation) => {
                self.session.ended = true;
                (refusal(Reply::error(format_args!("Protocol error: {violation}"))), 0)
            }
        };
        if let Some(plan) = plan {
            self.pipeline.push(plan, size, self.session.protocol, now);
        }
        true
    }

    fn poll_read(&mut self, cx: &mut Context) -> Poll<io::Result<usize>> {
        if self.input_grew && self.parser.is_between_requests() {
            (self.input, self.input_grew) = (BytesMut::new(), false);
        }
        if self.input.is_empty() {
            // Going back to the buffer's start keeps a quiet connection within one page of it.
            _ = self.input.try_reclaim(READ_BYTES);
        }
        let missing = self.parser.wanted().saturating_sub(self.input.len());
        if self.input.capacity() - self.input.len() < missing.max(READ_BYTES / 8) {
            self.input.reserve(missing.max(READ_BYTES));
            self.input_grew |= self.input.capacity() > ALLOWANCE;
        }
        poll_read_buf(Pin::new(&mut self.socket), cx, &mut self.input)
    }

    fn poll_write(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.written > self.output.len() / 2 {
            self.output.drain(..std::mem::take(&mut self.written));
        }
        while self.unwritten() > 0 {
            let rest = &self.output[self.written..];
            match ready!(Pin::new(&mut self.socket).poll_write(cx, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                taken => self.written += taken,
            }
            (self.flushed, self.peer_moved) = (false, true);
        }
        self.written = 0;
        self.output.clear();
        if self.pipeline.is_empty() {
            self.output.shrink_to(ALLOWANCE);
        }
        if !self.flushed {
            ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
            self.flushed = true;
        }
        Poll::Ready(Ok(()))
    }

    /// Fails if the peer has kept the connection waiting for too long, and is pending otherwise.
    fn poll_patience(&mut self, cx: &mut Context, waiting: bool) -> Poll<io::Result<()>> {
        let moved = std::mem::take(&mut self.peer_moved);
        if self.session.authenticated && (moved || !waiting) {
            self.patience = None;
        }
        if self.session.authenticated && !waiting {
            return Poll::Pending;
        }
        let patience = self.patience.get_or_insert_with(|| Box::pin(tokio::time::sleep(PATIENCE)));
        ready!(patience.as_mut().poll(cx));
        let stalled = "the peer did not log in, finish its request or read its replies";
        Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, stalled)))
    }
}
