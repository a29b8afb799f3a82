//! A restart in place: the process runs its program anew, and keeps its listening socket open meanwhile. So callers
//! wait, and none is refused. See journal/restarting-a-gateway.md.

use std::env;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::{SigHandler, Signal, signal};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use crate::order::Succession;

/// If this is set, standard input is the listening socket. It gives [`Handover::since`] in microseconds.
const VARIABLE: &str = "QUORATE_GATEWAY_RESTARTED_AT";
/// It gives [`Handover::succession`].
const SUCCESSION: &str = "QUORATE_GATEWAY_SUCCESSION";

/// A listening socket on its way from one run to the next.
pub(crate) struct Handover {
    pub(crate) socket: OwnedFd,
    /// When it last had its connections accepted, on the machine's monotonic clock.
    since: Duration,
    /// Absent if the last run was of a release that left none.
    pub(crate) succession: Option<Succession>,
}

/// These would end a new program until that has its handlers, and it reads its files only after that. A signal that was
/// blocked would stay so in a release that does not unblock it.
#[expect(unsafe_code, reason = "no library ignores a signal safely")]
fn ignore_signals() -> io::Result<()> {
    for survived in [Signal::SIGHUP, Signal::SIGUSR2] {
        // SAFETY: it installs no handler, and the old one is not used.
        unsafe { signal(survived, SigHandler::SigIgn) }?;
    }
    Ok(())
}

fn uptime() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

impl Handover {
    /// `since` is no later than the coming of any connection that waits in the socket.
    pub(crate) fn new(socket: OwnedFd, since: Instant) -> Self {
        let waited = since.elapsed();
        Self { socket, since: uptime().saturating_sub(waited), succession: None }
    }

    /// What the last run has left, if this one is a restart.
    pub(crate) fn inherit() -> io::Result<Option<Self>> {
        let Some(micros) = env::var(VARIABLE).ok().and_then(|it| it.parse().ok()) else {
            return Ok(None);
        };
        let socket = io::stdin().as_fd().try_clone_to_owned()?;
        // A second descriptor would keep the address after a stop, and pass to the credential's command.
        rustix::stdio::dup2_stdin(std::fs::File::open("/dev/null")?)?;
        let succession = env::var(SUCCESSION).ok().and_then(|it| Succession::parse(&it));
        Ok(Some(Self { socket, since: Duration::from_micros(micros), succession }))
    }

    pub(crate) fn since(&self) -> Instant {
        Instant::now() - uptime().saturating_sub(self.since)
    }

    /// Replaces the process by the program that its name now stands for. It returns only if that fails.
    pub(crate) fn restart(self) -> io::Error {
        let mut words = env::args_os();
        let mut command = Command::new(words.next().unwrap_or_default());
        command.args(words).env(VARIABLE, self.since.as_micros().to_string());
        command.envs(self.succession.map(|it| (SUCCESSION, it.to_string())));
        match ignore_signals() {
            Ok(()) => command.stdin(self.socket).exec(),
            Err(error) => error,
        }
    }
}
