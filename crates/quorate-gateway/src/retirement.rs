//! When to close a *retired* connection: one that pipelines, and so runs no more writes since one has failed.
//!
//! Nothing that a caller sends shows whether it has read the error, so only a new connection can write again. The order
//! of writes does not depend on when this one closes. That only decides whether a command crosses the close, which its
//! library then raises or sends again. See journal/failed-pipelines.md.

use std::task::Context;
use std::time::Duration;

use tokio::time::Instant;

use crate::alarm::Alarm;
use crate::library::Library;
use crate::limits::PATIENCE;

/// A connection that has been idle for this long is unlikely to be used next, so a close crosses no command.
pub(crate) const IDLE: Duration = Duration::from_millis(100);
/// It is longer than stock libraries wait for a reply, so a pipeline that is still on its way has been given up.
const LONG_IDLE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Retirement {
    began: Option<Instant>,
    idle_since: Option<Instant>,
    last_remedy: Option<Instant>,
    /// When its peer was first seen to need a new connection.
    wanted_since: Option<Instant>,
    alarm: Alarm,
}

/// What a retired connection is doing.
pub(crate) struct Activity {
    pub(crate) library: Library,
    pub(crate) timeout: Duration,
    pub(crate) last_request: Instant,
    /// The same, if that came while others were being served.
    pub(crate) last_shared: Option<Instant>,
    pub(crate) owes_reply: bool,
    /// Whether a write has come since the error was sent.
    pub(crate) is_wanted: bool,
    /// Whether one of its writes may yet take effect.
    pub(crate) is_in_doubt: bool,
    /// Whether it has input that it has not taken.
    pub(crate) has_input: bool,
    pub(crate) is_amid_transaction: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Serve,
    /// It ends its write of unknown outcome, which could otherwise overtake the next connection's commands.
    Remedy,
    /// It keeps its last reply back, so that a caller which waits for that sends nothing new.
    Hold,
    /// It answers what it has taken, and closes.
    Close,
}

impl Retirement {
    /// Ask again after each command's end. The task is woken when time alone changes the verdict.
    pub(crate) fn poll(&mut self, cx: &mut Context, now: Instant, activity: Activity) -> Verdict {
        let Some((meanwhile, until, then)) = self.plan(now, activity) else {
            return Verdict::Serve;
        };
        if until <= now {
            self.last_remedy = Some(now);
            return then;
        }
        self.alarm.ring_by(until);
        if self.alarm.has_rung(cx, now) {
            cx.waker().wake_by_ref();
        }
        meanwhile
    }

    /// The verdict until a time, and the one from then on.
    fn plan(&mut self, now: Instant, it: Activity) -> Option<(Verdict, Instant, Verdict)> {
        let began = *self.began.get_or_insert(now);
        let idle_since = self.idle_since.or(Some(now)).filter(|_| !it.owes_reply && !it.has_input);
        self.idle_since = idle_since;
        // The next write of callers that keep sending need not be awaited.
        let is_busy =
            !it.library.resends_pipelines() && it.last_shared.is_some_and(|at| now < at + IDLE);
        if it.is_in_doubt && now < began + PATIENCE {
            let next = self.last_remedy.map_or(now, |last| last + IDLE);
            return idle_since.map(|_| (Verdict::Serve, next, Verdict::Remedy));
        } else if !it.is_wanted && !is_busy {
            let idle = if it.library.looks_before_sending() { LONG_IDLE } else { IDLE };
            let since = idle_since.filter(|_| !it.is_amid_transaction)?;
            return Some((Verdict::Serve, since + idle, Verdict::Close));
        }
        let since = *self.wanted_since.get_or_insert(now);
        let latest = since + PATIENCE;
        let (meanwhile, until) = match it.library.resends_pipelines() {
            // A library that reconnects in silence would commit without its `WATCH`.
            _ if it.is_amid_transaction => (Verdict::Serve, latest),
            // A refusal tells its caller more than a close does.
            false if it.has_input => (Verdict::Serve, since + it.timeout),
            // Callers may share it, and then it never falls silent.
            false => (Verdict::Serve, now),
            true if it.has_input => (Verdict::Serve, latest),
            true => (Verdict::Hold, latest.min(it.last_request + it.timeout / 2)),
        };
        Some((meanwhile, until, Verdict::Close))
    }
}
