//! When a connection's commands must be answered.
//!
//! A command's timeout counts from its arrival. The exception is one that is held back in a pipeline,
//! which may need more than one timeout in all. Its time counts from the last reply before it, so the
//! peer still never waits a timeout in silence. The
//! exception ends with the first command that times out: in an outage, all that was sent is answered.
//!
//! There is no exception for go-redis's pipelines of writes, which have one timeout in all. Nor is there
//! for a write whose sender may have given up and saved a newer value: one that waited through a long
//! pause of the gateway, or that came on a shared connection, whose callers each have their own timeout.
//!
//! A *patient* write goes on past its timeout while the cluster stalls, since its library would hide the
//! error. It then counts as given up, so it replaces no later write.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use crate::library::Library;

/// Any socket takes this much at once, so the sender of less has no more of it waiting.
const SOCKET_BYTES: usize = 16 << 10;

/// When input came.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) read: Instant,
    /// Earlier than `read` if the thread has just been paused.
    pub(crate) earliest: Instant,
}

/// When a command came, and how long it may take.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// When its timeout begins.
    pub(crate) arrived: Instant,
    pub(crate) may_write: bool,
    /// Whether it is a write that may wait out a stall of the cluster.
    pub(crate) is_patient: bool,
    /// Whether it starts again after an outage or overload, as a blocking pop and a [receipt](crate::receipt) do.
    pub(crate) insists: bool,
}

/// What a connection has been sent since it last had nothing to answer.
#[derive(Default)]
struct Burst {
    began: Option<Instant>,
    /// When it was seen to have been sent whole. A pipeline comes at once, so what follows is other
    /// callers' commands.
    whole_since: Option<Instant>,
    /// When it became more than the connection takes at once.
    long_since: Option<Instant>,
    has_writes: bool,
    has_updates: bool,
}

pub(crate) struct Deadlines {
    timeout: Duration,
    margin: Duration,
    pub(crate) library: Library,
    burst: Burst,
    /// When the last command came, if that was behind a whole burst, as on a connection that callers share.
    pub(crate) last_shared: Option<Instant>,
    /// When the peer last had a reply to read.
    replied: Instant,
    /// The steps that have been held back.
    held_back: Range<u64>,
    /// When all that the peer had sent had been read.
    drained: Instant,
    /// Whether input has been left unread since then.
    has_unread: bool,
    /// How much has been read since then.
    bytes_read: usize,
    lateness: Lateness,
    pause: Option<Pause>,
    /// No reply after this renews a timeout.
    stopping_since: Option<Instant>,
}

/// The last pause of the thread that was long enough to use up a timeout.
#[derive(Clone, Copy)]
struct Pause {
    began: Instant,
    /// Input that is read before this time may have waited through it. Absent until the socket is empty.
    lasts_until: Option<Instant>,
}

/// Whether the input is likely to have waited behind a step that timed out.
#[derive(Clone, Copy)]
enum Lateness {
    OnTime,
    Late,
    /// The socket has been emptied, but the rest of the pipeline may be on its way.
    Until(Instant),
}

impl Deadlines {
    pub(crate) fn new(timeout: Duration, now: Instant) -> Self {
        Self {
            timeout,
            margin: timeout / 8,
            library: Library::default(),
            burst: Burst::default(),
            last_shared: None,
            replied: now,
            held_back: 0..0,
            drained: now,
            has_unread: false,
            bytes_read: 0,
            lateness: Lateness::OnTime,
            pause: None,
            stopping_since: None,
        }
    }

    /// Whether the peer has sent more than the connection takes at once.
    pub(crate) fn is_long(&self) -> bool {
        self.burst.long_since.is_some()
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Whether all of the pipeline must be answered within one timeout.
    fn is_timed_whole(&self) -> bool {
        self.library == Library::GoRedis && self.burst.has_writes
    }

    /// Whether the peer would send its writes again if it were kept from sending the rest of them.
    pub(crate) fn must_read_ahead(&self) -> bool {
        self.library == Library::RedisPy && self.burst.has_writes
    }

    /// Whether the rest of a pipeline that can't be read ahead must be refused, so that its sender
    /// finishes in time. redis-py's plain `SET`s are only slowed: its blocking client loads any
    /// amount that way, and can't be told from the asyncio one.
    pub(crate) fn must_cut_short(&self, now: Instant) -> bool {
        (self.is_timed_whole() || (self.library == Library::RedisPy && self.burst.has_updates))
            && self.burst.long_since.is_some_and(|since| since + self.timeout <= now)
    }

    /// Makes what the peer has yet to send of a long pipeline as old as its beginning.
    pub(crate) fn cut_short(&mut self) {
        if let Some(since) = self.burst.long_since {
            (self.drained, self.has_unread, self.lateness) = (since, true, Lateness::Late);
        }
    }

    pub(crate) fn filled(&mut self, at: Arrival) {
        self.burst.long_since.get_or_insert(at.earliest);
    }

    pub(crate) fn end_burst(&mut self) {
        self.burst = Burst::default();
    }

    /// Call it before input is parsed or a step is started.
    pub(crate) fn woke(&mut self, at: Arrival) {
        if at.earliest + self.timeout <= at.read + self.margin() {
            self.pause = Some(Pause { began: at.earliest, lasts_until: None });
        }
    }

    /// Has every command answered within one timeout from now.
    pub(crate) fn stop_renewing(&mut self, now: Instant) {
        self.stopping_since = Some(now);
    }

    /// When the timeout of a command that has just been parsed begins.
    pub(crate) fn arrived(&mut self, arrival: Arrival, is_read: bool, is_blind: bool) -> Instant {
        if matches!(self.lateness, Lateness::Until(end) if end <= arrival.read) {
            self.caught_up(arrival);
        }
        self.burst.began.get_or_insert(arrival.read);
        self.last_shared = self.burst.whole_since.map(|_| arrival.read);
        self.burst.has_writes |= !is_read;
        self.burst.has_updates |= !is_read && !is_blind;
        let start = match self.lateness {
            // A late read harms nobody, so a pause does not count against it.
            Lateness::OnTime if is_read => arrival.read,
            Lateness::OnTime => arrival.earliest,
            Lateness::Late | Lateness::Until(_) => self.drained,
        };
        let waited = |pause: &Pause| pause.lasts_until.is_none_or(|end| arrival.read < end);
        let pause = self.pause.filter(|pause| !is_read && waited(pause));
        let start = pause.map_or(start, |pause| pause.began.min(start));
        self.burst.long_since.filter(|_| self.is_timed_whole()).map_or(start, |at| at.min(start))
    }

    /// Whether each reply before a step begins its timeout anew.
    pub(crate) fn is_renewed(&self, step: u64, terms: Terms) -> bool {
        self.held_back.contains(&step) && self.is_renewable(terms)
    }

    /// The same for a step that has yet to be held back.
    pub(crate) fn is_renewable(&self, terms: Terms) -> bool {
        !(self.is_timed_whole() || terms.may_write && self.may_be_given_up(terms.arrived))
    }

    /// Whether a long pipeline's last reply is half a timeout old, and the next would renew its timeouts.
    pub(crate) fn has_been_silent(&self, now: Instant) -> bool {
        self.is_long() && self.stopping_since.is_none() && self.replied + self.timeout / 2 <= now
    }

    /// When the timeout of a step ends, as things stand.
    pub(crate) fn of(&self, step: u64, terms: Terms) -> Instant {
        if !self.is_renewed(step, terms) {
            return terms.arrived + self.timeout;
        }
        let replied = self.stopping_since.map_or(self.replied, |since| since.min(self.replied));
        terms.arrived.max(replied) + self.timeout
    }

    /// Whether a command may go on past its timeout, if its peer stays.
    pub(crate) fn is_patient(&self, terms: Terms) -> bool {
        terms.is_patient && !self.waited_through_pause(terms.arrived)
    }

    fn waited_through_pause(&self, arrived: Instant) -> bool {
        self.pause.is_some_and(|pause| arrived <= pause.began)
    }

    /// Whether the sender of a command may stop waiting for it, even while replies keep coming.
    fn may_be_given_up(&self, arrived: Instant) -> bool {
        self.waited_through_pause(arrived)
            || !self.is_long() && self.burst.whole_since.is_some_and(|since| since < arrived)
    }

    /// The least time that an operation is started with, since a hurried write is likely to end as
    /// unknown. An operation that has not ended this long after its deadline is given up.
    pub(crate) fn margin(&self) -> Duration {
        self.margin
    }

    pub(crate) fn replied(&mut self, at: Instant) {
        self.replied = self.replied.max(at);
    }

    pub(crate) fn read(&mut self, bytes: usize) {
        self.bytes_read += bytes;
    }

    pub(crate) fn left_unread(&mut self) {
        self.has_unread = true;
    }

    /// Notes that the socket is empty.
    pub(crate) fn drained(&mut self, at: Arrival, mid_request: bool) {
        let margin = self.margin();
        if !mid_request && self.burst.began.is_some_and(|began| began + margin <= at.read) {
            self.burst.whole_since.get_or_insert(at.read);
        }
        if let Some(pause) = self.pause.as_mut().filter(|_| !mid_request) {
            // If the socket was full, more of that input may still be in the sender's buffer.
            pause.lasts_until.get_or_insert(if self.has_unread {
                at.read + margin
            } else {
                at.read
            });
        }
        match self.lateness {
            Lateness::Late
                if self.has_unread && (mid_request || self.bytes_read >= SOCKET_BYTES) =>
            {
                self.lateness = Lateness::Until(at.read + self.margin())
            }
            // The pipeline is still coming. The limit is for a peer whose every request comes in parts.
            Lateness::Until(end) if at.read < end && mid_request => {
                let later = (at.read + self.margin()).min(self.drained + 2 * self.timeout);
                self.lateness = Lateness::Until(end.max(later));
            }
            Lateness::Until(end) if at.read < end => {}
            _ => self.caught_up(at),
        }
    }

    fn caught_up(&mut self, at: Arrival) {
        (self.drained, self.has_unread, self.lateness) = (at.earliest, false, Lateness::OnTime);
        self.bytes_read = 0;
    }

    /// Notes that the steps before `next` are held back.
    pub(crate) fn hold_back(&mut self, next: u64) {
        self.held_back.end = next;
    }

    /// Notes that no reply renews the timeout of a step before `next`.
    pub(crate) fn stop_holding_back(&mut self, next: u64) {
        self.held_back.start = next;
    }

    /// Notes that one of the steps before `next` has run out of time.
    pub(crate) fn timed_out(&mut self, next: u64) {
        self.stop_holding_back(next);
        if let Lateness::OnTime = self.lateness {
            self.lateness = Lateness::Late;
            if self.is_timed_whole() {
                self.cut_short();
            }
        }
    }
}
