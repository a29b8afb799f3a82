//! Tells a dialled session that has died in silence from one that is only slow.
//!
//! The kernel can't, if a proxy acknowledges what is sent. So a dialler that receives no byte
//! sends a *ping*, and soon if it is owed a reply. If that brings none either, it dials beside the session, and
//! gives the session up only once the new connection works. A paused server thus keeps its sessions.
//!
//! A ping may wait behind a long request, so the accepting side also sends a *pong* now and then while
//! a request is arriving. An older release does not, and is given time for the request instead.

use std::time::{Duration, Instant};

use quorate_protocol::wire::{Reply, Request, RequestId};

const ID: RequestId = RequestId::MAX;
/// Every release answers this. An endpoint does so itself, and reports neither it nor its answer.
pub(super) const PING: Request = Request::Status { request: ID };
pub(super) const PONG: Reply = Reply::Done { request: ID };
/// The first wire version in which a pong may come unasked.
pub(super) const UNASKED_PONGS_SINCE: u8 = 4;

/// How long each byte of a request may take to reach a release that sends no such pong.
const TIME_PER_BYTE: Duration = Duration::from_micros(128);
/// A session that owes no reply may still owe news, such as that its replica votes again. It is allowed
/// this many times the silence.
const IDLE_SILENCES: u32 = 4;

pub(super) fn is_ping(request: &Request) -> bool {
    matches!(request, Request::Status { request: ID })
}

/// What a session's silence calls for.
pub(super) enum Alarm {
    /// Look again at this time.
    Later(Instant),
    Ping,
    Dial,
}

pub(super) struct Watchdog {
    /// About how many replies are to come. Some requests get none, and an answered ping forgets those.
    owed: usize,
    /// The length of the longest request since none was owed.
    longest: usize,
    quiet_since: Instant,
    is_pinged: bool,
}

impl Watchdog {
    pub(super) fn new(now: Instant) -> Self {
        Self { owed: 0, longest: 0, quiet_since: now, is_pinged: false }
    }

    /// Notes a request of `length` bytes that gets a reply.
    pub(super) fn asked(&mut self, now: Instant, length: usize) {
        if self.owed == 0 && !self.is_pinged {
            (self.quiet_since, self.longest) = (now, 0);
        }
        (self.owed, self.longest) = (self.owed + 1, self.longest.max(length));
    }

    /// Notes a reply, and returns whether it is for the driver.
    pub(super) fn replied(&mut self, reply: &Reply) -> bool {
        match reply.request() {
            Some(ID) if self.is_pinged => self.owed = 0,
            Some(ID) | None => {}
            Some(_) => self.owed = self.owed.saturating_sub(1),
        }
        reply.request() != Some(ID)
    }

    /// Notes that bytes came, after any replies in them.
    pub(super) fn heard(&mut self, now: Instant) {
        (self.quiet_since, self.is_pinged) = (now, false);
    }

    /// Each step of the alarm comes after a `silence`, or more. `version` is the session's.
    pub(super) fn check(&mut self, now: Instant, silence: Duration, version: u8) -> Alarm {
        let allowed = match (self.is_pinged, self.owed) {
            (false, 0) => silence * IDLE_SILENCES,
            (true, 1..) if version < UNASKED_PONGS_SINCE => {
                silence + TIME_PER_BYTE * self.longest as u32
            }
            _ => silence,
        };
        if now < self.quiet_since + allowed {
            // A request may come meanwhile, and shorten what is allowed.
            Alarm::Later((self.quiet_since + allowed).min(now + silence))
        } else if self.is_pinged {
            Alarm::Dial
        } else {
            (self.quiet_since, self.is_pinged) = (now, true);
            Alarm::Ping
        }
    }
}
