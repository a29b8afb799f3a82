//! One task serves each connection: it reads a burst, starts its commands, and writes the replies
//! that are ready in one call.

use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::join;
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::admission::Strangers;
use crate::alarm::Alarm;
use crate::blocking::Lookout;
use crate::budget::{Account, Budget};
use crate::cache::{prefetch, prefetch_bytes};
use crate::command::Plan;
use crate::deadlines::{Arrival, Deadlines};
use crate::guesses::Source;
use crate::heartbeat::{Left, Waits, Watch};
use crate::input::{Input, READ_BYTES};
use crate::lanes::Lanes;
use crate::library::Library;
use crate::limits::{
    ALLOWANCE, ANONYMOUS_BYTES, DEADLOCK, MAX_FENCES, PATIENCE, PATIENCE_IN_RESTART,
    PATIENCE_WHILE_SCARCE,
};
use crate::listener::Transport;
use crate::listing::Listings;
use crate::metrics::Metrics;
use crate::order::{Arrivals, Sender};
use crate::output::Output;
use crate::pipeline::{Pipeline, Request};
use crate::resp::{Excess, MAX_REQUEST, Parsed, Parser, Reply};
use crate::retirement::{Activity, IDLE, Retirement, Verdict};
use crate::scripts::Scripts;
use crate::session::Session;
use crate::stall::Stall;
use crate::store::Store;
use crate::users::Users;
use crate::window::{InFlight, Window};

/// Reads in one turn, before other connections get theirs.
const READS_PER_TURN: usize = 8;
/// The largest buffer that can hold blank lines or a refused request.
const MOST_PINNED: usize = 80 << 10;
/// How long a closing connection discards input.
const LINGER: Duration = Duration::from_millis(250);
/// How often a stalled connection that holds memory looks at the clock and the budget.
const STALL_CHECK: Duration = Duration::from_millis(250);

/// What all connections share.
pub(crate) struct Shared<S> {
    pub(crate) store: S,
    pub(crate) timeout: Duration,
    pub(crate) users: Arc<Users>,
    /// Whether commands on different keys take effect in the order sent.
    pub(crate) is_ordered: bool,
    pub(crate) budget: Arc<Budget>,
    pub(crate) in_flight: Arc<InFlight>,
    pub(crate) arrivals: Arc<Arrivals>,
    pub(crate) scripts: Arc<Scripts>,
    pub(crate) strangers: Strangers,
    pub(crate) listings: Arc<Listings>,
    pub(crate) lookout: Arc<Lookout>,
    pub(crate) metrics: Arc<Metrics>,
    /// Once cancelled, each connection closes when its peer is least likely to be sending. It follows `stopping`.
    pub(crate) draining: CancellationToken,
    /// Once cancelled, connections answer the commands that they have taken, and close.
    pub(crate) stopping: CancellationToken,
    /// Since when new callers have waited for its connections to end, if it is restarting.
    pub(crate) restart: OnceLock<Instant>,
}

impl<S> Shared<S> {
    /// Whether a restart should go on without a peer that has yet to take its replies. A read can be sent again, but
    /// the outcome of a write is waited for as in a stop.
    pub(crate) fn leaves_behind(&self, has_written: bool) -> bool {
        !has_written && self.restart.get().is_some_and(|it| it.elapsed() >= PATIENCE_IN_RESTART)
    }
}

/// What is known of a connection before it is read.
pub(crate) struct Accepted {
    pub(crate) source: Source,
    /// It runs the task that serves the connection.
    pub(crate) watch: Arc<Watch>,
    /// How long its first input may have waited for it to be accepted.
    pub(crate) delay: Duration,
}

/// Returns whether the reply to a write may be undelivered.
pub(crate) async fn serve<S: Store>(
    mut socket: impl Transport,
    accepted: Accepted,
    sender: Arc<Sender>,
    shared: &Shared<S>,
) -> io::Result<bool> {
    let (id, Accepted { source, watch, delay }) = (sender.id as i64, accepted);
    let deadlines = Deadlines::new(shared.timeout, Instant::now() - delay);
    let window = Window::new(shared.in_flight.clone(), shared.timeout);
    let lanes =
        Lanes::new(shared.store.clone(), (deadlines, window), sender.clone(), shared.is_ordered);
    let mut connection = Connection {
        socket: &mut socket,
        id,
        shared,
        sender: &sender,
        waits: Waits::new(watch, delay),
        account: Account::new(shared.budget.clone()),
        session: Session::new(id, source, shared.users.clone(), shared.scripts.clone()),
        is_stranger: true,
        pipeline: Pipeline::new(lanes),
        parser: Parser::new(),
        input: Input::new(),
        consumed: 0,
        has_more: false,
        output: Output::default(),
        stall: Stall::default(),
        retirement: Retirement::default(),
        is_draining: false,
        closing: None,
        last_request: (Instant::now(), false),
    };
    connection.session.arrivals = Arc::downgrade(&shared.arrivals);
    connection.session.listings = Arc::downgrade(&shared.listings);
    connection.session.metrics = Arc::downgrade(&shared.metrics);
    // They are polled only to learn the task's waker. The gateway's own token tells the same, and is in the cache.
    let mut ends = pin!(join(sender.stopping.cancelled(), shared.draining.cancelled()));
    _ = std::future::poll_fn(|cx| Poll::Ready(ends.as_mut().poll(cx))).await;
    let (mut is_stopping, mut idle_alarm) = (false, Alarm::default());
    let mut turn = |connection: &mut Connection<_, S>, cx: &mut Context, is_draining: bool| {
        if !is_stopping && !sender.is_killed() && is_draining {
            if !shared.stopping.is_cancelled() {
                if let Poll::Ready(ended) = connection.poll(cx) {
                    return Poll::Ready(ended);
                }
                ready!(connection.poll_idle(cx, &mut idle_alarm));
                connection.closing = Some(Closing::AtRest);
            }
            connection.closing.get_or_insert(Closing::Now);
            (is_stopping, connection.session.ended) = (true, true);
            connection.pipeline.lanes.deadlines.stop_renewing(Instant::now());
            connection.pipeline.lanes.stop_waiting(cx);
        }
        if sender.is_killed() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        connection.poll(cx)
    };
    // The runtime's own fairness would cut a burst of results short, and its write in pieces.
    tokio::task::unconstrained(std::future::poll_fn(|cx| {
        connection.prefetch();
        // A pool that has read its last reply must find the close behind it, or it would send another command.
        let is_draining = shared.draining.is_cancelled();
        connection.is_draining = is_draining;
        let may_close = is_draining || connection.pipeline.lanes.is_retired();
        if may_close {
            connection.socket.cork(true);
        }
        let ended = turn(&mut connection, cx, is_draining);
        if may_close && ended.is_pending() {
            connection.socket.cork(false);
        }
        ended
    }))
    .await?;
    let was_idle = connection.closing == Some(Closing::AtRest);
    let has_written = connection.pipeline.has_written;
    drop(connection);

    // Closing with input unread would reset the connection, and could destroy the last replies.
    let linger = async {
        socket.shutdown().await?;
        if was_idle {
            return Ok(());
        }
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
    };
    tokio::time::timeout(LINGER, linger).await.unwrap_or(Ok(())).map(|()| has_written)
}

struct Connection<'a, T, S: Store> {
    socket: &'a mut T,
    id: i64,
    shared: &'a Shared<S>,
    sender: &'a Sender,
    waits: Waits,
    account: Account,
    session: Session,
    /// Whether it has never logged in.
    is_stranger: bool,
    pipeline: Pipeline<S>,
    parser: Parser,
    input: Input,
    /// The input since the last request. The next one keeps it in memory, blank lines and all.
    consumed: usize,
    /// Whether more input may have come with the last request.
    has_more: bool,
    output: Output,
    /// Lasts while the connection waits for its peer to log in, end a request or take a reply.
    stall: Stall,
    retirement: Retirement,
    /// Whether the gateway has begun to stop.
    is_draining: bool,
    /// Set once the gateway has chosen to close it.
    closing: Option<Closing>,
    /// When it came, and whether it was for the store.
    last_request: (Instant, bool),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Closing {
    /// Its peer is unlikely to be sending.
    AtRest,
    Now,
}

/// Why a connection took no more requests in this turn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Intake {
    Drained,
    Full,
    /// Its backlog is full too, and its peer can't wait to send.
    Jammed,
    TurnOver,
    Ended,
}

impl<T: Transport, S: Store> Connection<'_, T, S> {
    /// What it has on the heap. Its thread has asked for the rest.
    fn prefetch(&self) {
        prefetch(self.sender);
        prefetch_bytes(&self.input.buffer, 0);
        prefetch_bytes(self.parser.words(), 96);
        self.account.prefetch();
        self.pipeline.lanes.steps.prefetch();
        self.output.prefetch();
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let now = Instant::now();
        let turn = self.waits.begin_turn(now);
        let arrival = turn.arrival;
        self.pipeline.lanes.deadlines.woke(arrival);
        self.input.earliest = turn.earliest;
        let mut intake = self.take_requests(cx, arrival)?;
        if (intake != Intake::Drained || !self.parser.is_between_requests())
            && self.input.may_have_waited()
        {
            self.sender.may_hide_close();
        }
        if intake == Intake::Full {
            self.input.received(self.sender);
        }
        let has_input = !self.input.buffer.is_empty() || !self.parser.is_between_requests();
        if has_input {
            self.pipeline.lanes.note_input(self.session.pop.is_some());
        }
        let verdict = self.poll_retirement(cx, now, has_input || intake != Intake::Drained);
        self.pipeline.holds_last = verdict == Verdict::Hold;
        if verdict == Verdict::Close {
            (self.session.ended, self.closing) = (true, Some(Closing::Now));
        }
        if verdict == Verdict::Remedy {
            self.pipeline.remedy(arrival);
        }
        let unanswered = self.pipeline.lanes.steps.len();
        let made_room = self.run(cx, arrival)?;
        if self.is_worn() && self.pipeline.lanes.steps.len() < unanswered {
            cx.waker().wake_by_ref();
        }
        if self.pipeline.is_cut() || self.closing.is_some() {
            (self.session.ended, intake) = (true, Intake::Ended);
        }
        let (sent, mid_request) = (self.output.is_sent(), !self.parser.is_between_requests());
        if intake == Intake::Full && self.is_full() {
            intake = self.read_ahead(cx, sent)?;
        }
        if intake == Intake::Jammed && self.pipeline.lanes.deadlines.must_cut_short(now) {
            self.pipeline.lanes.deadlines.cut_short();
            self.refuse_the_rest(cx);
        }
        if intake != Intake::Drained {
            self.pipeline.lanes.deadlines.left_unread();
            self.sender.has_read();
        }
        let left = Left {
            input: intake == Intake::TurnOver,
            part_of_request: mid_request,
            work: intake != Intake::Drained || !self.pipeline.is_empty(),
        };
        self.waits.end_turn(turn, left);
        match intake {
            Intake::Ended if sent && self.pipeline.is_empty() => return Poll::Ready(Ok(())),
            // A blocking pop is owed a reply too, so no fence ends ahead of it.
            Intake::Drained => {
                self.pipeline.drained(arrival, sent && self.session.pop.is_none(), mid_request)
            }
            Intake::Full if !self.is_full() => cx.waker().wake_by_ref(),
            Intake::TurnOver => cx.waker().wake_by_ref(),
            _ => {}
        }
        if made_room && self.pipeline.wants_room() {
            cx.waker().wake_by_ref();
        }
        if self.session.authenticated && std::mem::take(&mut self.is_stranger) {
            self.shared.strangers.forget(self.id);
        }
        if !self.session.authenticated || !sent || (mid_request && intake == Intake::Drained) {
            self.bear_stall(cx, now, intake)?;
        } else {
            self.stall.end();
        }
        Poll::Pending
    }

    /// Whether its peer should get a new connection. So it should after a failed read, if its library would hide the
    /// refusal of a later write, or will find the close before it sends one.
    fn is_worn(&self) -> bool {
        let lanes = &self.pipeline.lanes;
        let library = self.session.library;
        lanes.is_retired()
            || (library == Library::Silent || library.looks_before_sending())
                && lanes.has_unread_keys()
    }

    fn poll_retirement(&mut self, cx: &mut Context, now: Instant, has_input: bool) -> Verdict {
        if !self.is_worn() || self.session.ended {
            return Verdict::Serve;
        }
        let is_retired = self.pipeline.lanes.is_retired();
        let activity = Activity {
            library: self.session.library,
            timeout: self.shared.timeout,
            last_request: self.last_request.0,
            last_shared: self.pipeline.lanes.deadlines.last_shared.filter(|_| is_retired),
            owes_reply: !self.pipeline.is_empty(),
            is_in_doubt: self.pipeline.lanes.is_in_doubt(),
            is_wanted: self.pipeline.lanes.is_wanted(),
            has_input: has_input || self.session.pop.is_some() || self.pipeline.is_refusing(),
            is_amid_transaction: self.session.is_amid_transaction(),
        };
        self.retirement.poll(cx, now, activity)
    }

    /// Whether it has encoded the replies to all that has come, and a close would lose no transaction.
    fn is_at_rest(&self) -> bool {
        self.pipeline.is_empty()
            && self.input.buffer.is_empty()
            && self.parser.is_between_requests()
            && !self.session.is_amid_transaction()
            && !self.socket.has_unread()
    }

    /// It is ready once a long silence makes it unlikely that a close crosses a command.
    fn poll_idle(&mut self, cx: &mut Context, alarm: &mut Alarm) -> Poll<()> {
        let (now, at) = (Instant::now(), self.last_request.0);
        if now < at + IDLE {
            *alarm = Alarm::default();
            alarm.ring_by(at + IDLE);
            alarm.has_rung(cx, now).then(|| cx.waker().wake_by_ref());
        }
        let may_close = now >= at + IDLE && self.output.is_sent() && self.is_at_rest();
        if may_close { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Call it when the last reply that is owed has been encoded, and not yet sent. A stopping gateway then closes
    /// before the peer has looked whether the connection is still open, unless that reply may be part of a greeting.
    fn close_behind_reply(&mut self) {
        let (library, was_for_store) = (self.session.library, self.last_request.1);
        let may_close = self.is_draining && was_for_store && library.looks_before_sending();
        if may_close && !self.session.ended && self.is_at_rest() {
            (self.session.ended, self.closing) = (true, Some(Closing::AtRest));
        }
        if self.closing.is_some() && self.session.release.looks_for_stray_bytes() {
            self.output.push_stray_byte();
        }
    }

    /// Runs the commands and sends their replies. Returns whether any were encoded or sent.
    fn run(&mut self, cx: &mut Context, arrival: Arrival) -> io::Result<bool> {
        if !self.output.is_sent() {
            self.pipeline.lanes.deadlines.replied(arrival.earliest);
        }
        self.record_memory();
        let before = self.output.len();
        self.pipeline.lanes.exchange(cx, &mut self.account);
        // Answering comes first, since a step that was held back counts its time from the last reply.
        loop {
            self.pipeline.answer(&mut self.output, &self.shared.metrics, arrival);
            self.record_memory();
            self.pipeline.lanes.start(cx, &self.account, self.output.len() < ALLOWANCE);
            if !self.pipeline.lanes.exchange(cx, &mut self.account)
                && !self.pipeline.poll_alarm(cx, arrival.read)
                && !self.pipeline.has_reply()
            {
                break;
            }
        }
        let (lookout, store) = (&self.shared.lookout, &self.shared.store);
        let (own, is_draining) = ((&mut self.session, &mut self.pipeline), self.is_draining);
        if crate::tries::advance(cx, own, (lookout, store), is_draining) {
            cx.waker().wake_by_ref();
        }
        if self.output.len() > before && self.pipeline.is_empty() && self.session.pop.is_none() {
            self.close_behind_reply();
        }
        let encoded = self.output.len();
        if self.output.poll_send(cx, &mut self.socket)?.is_ready() && self.pipeline.is_empty() {
            self.pipeline.stop_refusing();
            self.output.shrink();
        }
        self.peer_moved(encoded - self.output.len());
        self.record_memory();
        Ok(encoded > before || self.output.len() < encoded)
    }

    /// The memory of the request that is being read.
    fn receiving(&self) -> usize {
        self.parser.received() + self.input.buffer.capacity()
    }

    fn record_memory(&mut self) {
        let other =
            self.receiving() + self.session.bytes() + self.pipeline.bytes() + self.output.len();
        if self.pipeline.spare_bytes() > 0 && self.shared.budget.is_scarce() {
            self.pipeline.shrink();
        }
        self.account.record(self.input.backlog_bytes(), other + self.pipeline.spare_bytes());
    }

    fn is_full(&self) -> bool {
        let limit = if self.session.authenticated {
            self.account.pipeline_limit()
        } else {
            ANONYMOUS_BYTES
        };
        self.pipeline.is_full(limit, self.output.len())
            || (self.session.pop.is_some() || self.session.sent.compiler.is_busy())
                && !self.pipeline.is_refusing()
    }

    fn peer_sent(&mut self, bytes: usize) {
        self.pipeline.lanes.deadlines.read(bytes);
        self.peer_moved(bytes);
    }

    fn peer_moved(&mut self, bytes: usize) {
        if self.session.authenticated {
            self.stall.moved(bytes);
        }
    }

    fn take_requests(&mut self, cx: &mut Context, arrival: Arrival) -> io::Result<Intake> {
        let mut reads = 0;
        loop {
            if self.session.ended || self.pipeline.lanes.fences() >= MAX_FENCES {
                self.session.ended = true;
                if self.input.poll_discard(cx, &mut self.socket).is_ready() {
                    self.pipeline.lanes.abandon(cx);
                }
                return Ok(Intake::Ended);
            }
            self.session.sent.compiler.poll(cx);
            if self.is_full() {
                self.pipeline.lanes.deadlines.filled(arrival);
                // Otherwise only a read tells whether any input waits.
                if !self.input.buffer.is_empty() || !self.parser.is_between_requests() {
                    return Ok(Intake::Full);
                }
            }
            let took_request = self.take_request(arrival);
            self.hold_lost_read();
            if took_request {
                self.waits.took_request();
                if self.session.authenticated && self.output.is_sent() {
                    self.stall.end();
                }
                continue;
            }
            if reads == READS_PER_TURN {
                return Ok(Intake::TurnOver);
            }
            reads += 1;
            match self.input.poll_fill(cx, &mut self.socket, &self.parser)? {
                Poll::Ready(0) => self.session.ended = true,
                Poll::Ready(bytes) => self.peer_sent(bytes),
                Poll::Pending => return Ok(Intake::Drained),
            }
        }
    }

    fn hold_lost_read(&mut self) {
        if let Some(lost) = self.session.lost_read.take() {
            self.pipeline.lanes.note_lost_read(&lost);
        }
    }

    /// Returns false if the input holds no whole request.
    fn take_request(&mut self, arrival: Arrival) -> bool {
        self.parser.is_anonymous = !self.session.authenticated;
        let room = if self.session.authenticated {
            self.account.request_room(self.receiving()).min(MAX_REQUEST)
        } else {
            ANONYMOUS_BYTES
        };
        let refusal = |reply| Some(Plan { command: None, work: Err(reply) });
        let before = self.input.buffer.len();
        let parsed = self.parser.parse(&mut self.input.buffer, room);
        self.consumed = MOST_PINNED.min(self.consumed + before - self.input.buffer.len());
        // The next request may have come with the rest of a refused one.
        if std::mem::take(&mut self.parser.has_discarded_get) {
            self.session.note_oversized(b"get");
            self.hold_lost_read();
        }
        if let Some(name) = self.parser.refused_name.take() {
            self.session.note_oversized(&name);
            self.hold_lost_read();
        }
        if !matches!(parsed, Ok(None)) {
            self.pipeline.lanes.note_input(self.pipeline.is_refusing());
        }
        let (plan, size) = match parsed {
            Ok(None) => return false,
            Ok(Some(Parsed::Request(_))) if self.pipeline.is_refusing() => {
                self.session.skip(self.parser.words());
                self.pipeline.refuse();
                return true;
            }
            Ok(Some(Parsed::Request(size))) if self.session.defers(self.parser.words()) => {
                self.parser.hold(size);
                return true;
            }
            Ok(Some(Parsed::Request(size))) => (self.session.interpret(self.parser.words()), size),
            Ok(Some(Parsed::Refused(excess))) => {
                if matches!(excess, Excess::Request(room) if room < MAX_REQUEST) {
                    self.pipeline.note_shed();
                }
                (refusal(self.session.refuse_unread(excess)), 0)
            }
            Err(violation) => {
                self.session.ended = true;
                (refusal(Reply::error(format_args!("Protocol error: {violation}"))), 0)
            }
        };
        self.pipeline.lanes.deadlines.library = self.session.library;
        // A long request is read only up to its end.
        let has_more = !self.input.buffer.is_empty() || size >= READ_BYTES;
        let had_more = std::mem::replace(&mut self.has_more, has_more);
        self.last_request = (arrival.read, plan.as_ref().is_some_and(|it| it.work.is_ok()));
        if let Some(plan) = plan {
            let is_first = self.pipeline.is_empty() && self.output.is_sent();
            let had_written = is_first && std::mem::take(&mut self.pipeline.has_written);
            let request = Request {
                size: size.max(std::mem::take(&mut self.consumed)),
                room,
                protocol: self.session.protocol,
                arrival,
                is_patient: self.session.library == Library::Silent && (had_more || self.has_more),
                insists: std::mem::take(&mut self.session.insists),
            };
            self.pipeline.push(plan, request, || self.input.received(self.sender));
            // The kernel is asked only where a read follows a write.
            if had_written && !self.pipeline.has_written {
                self.pipeline.has_written = self.socket.has_undelivered();
            }
        }
        true
    }

    /// Some clients send a whole pipeline before they read any reply. If the connection stopped
    /// reading while its replies wait, neither side could go on. For the others it reads less far, to
    /// learn when their writes came and whether they have closed.
    fn read_ahead(&mut self, cx: &mut Context, is_sent: bool) -> io::Result<Intake> {
        if !self.session.authenticated {
            return Ok(Intake::Full);
        }
        let is_needed = !is_sent || self.pipeline.lanes.deadlines.must_read_ahead();
        for _ in 0..READS_PER_TURN {
            if is_needed && !self.account.may_read_ahead(is_sent) {
                return Ok(Intake::Jammed);
            } else if !is_needed && !self.account.may_look_out() {
                return Ok(Intake::Full);
            }
            let sender = self.sender;
            let Poll::Ready(bytes) = self.input.poll_read_ahead(cx, &mut self.socket, sender)?
            else {
                if self.input.has_ended {
                    self.pipeline.lanes.abandon(cx);
                }
                return Ok(Intake::Full);
            };
            self.peer_sent(bytes);
            self.record_memory();
        }
        Ok(Intake::TurnOver)
    }

    fn refuse_the_rest(&mut self, cx: &mut Context) {
        tracing::warn!(
            connection = self.id,
            "refusing the rest of a pipeline that is too long to be sent before its replies are read"
        );
        self.pipeline.start_refusing();
        cx.waker().wake_by_ref();
    }

    /// Waits for the peer, or fails if that has kept the connection waiting for too long.
    fn bear_stall(&mut self, cx: &mut Context, now: Instant, intake: Intake) -> io::Result<()> {
        let (is_jammed, is_charged) = (intake == Intake::Jammed, self.account.is_charged());
        let is_awaited = self.is_draining && self.shared.restart.get().is_some();
        let period = if is_jammed || is_charged || is_awaited { STALL_CHECK } else { PATIENCE / 4 };
        let stalled = self.stall.poll(cx, now, period);
        if is_jammed && stalled >= DEADLOCK {
            self.refuse_the_rest(cx);
            return Ok(());
        }
        let cause = if stalled >= PATIENCE {
            "the peer did not log in, finish its request or read its replies"
        } else if stalled >= PATIENCE_WHILE_SCARCE && is_charged && self.shared.budget.is_scarce() {
            "memory is scarce, and the peer did not finish its request or read its replies"
        } else if self.closing.is_some()
            && self.shared.leaves_behind(self.pipeline.has_written)
            && !self.pipeline.lanes.is_running()
        {
            "the gateway is restarting, and the peer did not read its replies"
        } else {
            return Ok(());
        };
        if self.session.authenticated {
            tracing::warn!(connection = self.id, cause, "closing a connection");
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, cause))
    }
}
