//! Tells a dialled session that has died in silence from one that is only slow.
//!
//! The kernel can't, if a proxy acknowledges what is sent. So a dialler that receives no byte
//! sends a *ping*, and soon if it is owed a reply. If that brings none either, it dials beside the session, and
//! gives the session up only once the new connection works. A paused server thus keeps its sessions.
//!
//! A ping may wait behind a long request, so the accepting side also sends a *pong* now and then while
//! a request is arriving.

use std::time::{Duration, Instant};

use quorate_protocol::wire::Reply;

/// A session that owes no reply may still owe news, such as that its replica votes again. It is allowed
/// this many times the silence.
const IDLE_SILENCES: u32 = 4;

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
    quiet_since: Instant,
    is_pinged: bool,
}

impl Watchdog {
    pub(super) fn new(now: Instant) -> Self {
        Self { owed: 0, quiet_since: now, is_pinged: false }
    }

    /// Notes a request that gets a reply.
    pub(super) fn asked(&mut self, now: Instant) {
        if self.owed == 0 && !self.is_pinged {
            self.quiet_since = now;
        }
        self.owed += 1;
    }

    /// Notes a reply, and returns whether it is for the driver.
    pub(super) fn replied(&mut self, reply: &Reply) -> bool {
        let is_pong = matches!(reply, Reply::Pong);
        if is_pong && self.is_pinged {
            self.owed = 0;
        } else if reply.request().is_some() {
            self.owed = self.owed.saturating_sub(1);
        }
        !is_pong
    }

    /// Notes that bytes came, after any replies in them.
    pub(super) fn heard(&mut self, now: Instant) {
        (self.quiet_since, self.is_pinged) = (now, false);
    }

    /// Each step of the alarm comes after a `silence`, or more.
    pub(super) fn check(&mut self, now: Instant, silence: Duration) -> Alarm {
        let is_idle = !self.is_pinged && self.owed == 0;
        let allowed = if is_idle { silence * IDLE_SILENCES } else { silence };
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
