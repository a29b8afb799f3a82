//! A restart in place: the process runs its program anew, and keeps its listening socket open meanwhile. So callers
//! wait, and none is refused. See journal/restarting-a-gateway.md.

use std::env;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::sys::signal::{SigHandler, Signal, signal};
use rustix::time::{ClockId, clock_gettime};
use tokio::signal::unix;
use tokio::time::Instant;

use crate::Args;
use crate::order::Succession;
use crate::reload::load_config;
use crate::security::Security;

/// If this is set, standard input is the listening socket. It gives [`Handover::since`] in microseconds.
const VARIABLE: &str = "QUORATE_GATEWAY_RESTARTED_AT";
/// It gives [`Handover::succession`].
const SUCCESSION: &str = "QUORATE_GATEWAY_SUCCESSION";

/// The option that runs [`check`].
const CHECK: &str = "--check";

/// Ends once a signal has asked for a restart, and the program has said that it could start. Another signal has a
/// check that hangs begin again.
pub(crate) async fn wanted(signals: &mut unix::Signal) {
    let mut is_signalled = false;
    loop {
        tokio::select! {
            _ = signals.recv() => is_signalled = true,
            checked = ask_program(), if is_signalled => {
                let Err(error) = checked else { return };
                let cause = format!("{error:#}");
                tracing::error!(cause, "not restarting, since the program could not start");
                is_signalled = false;
            }
        }
    }
}

/// Only the next program knows its own rules. A release that lacks the check must at least take the options.
async fn ask_program() -> anyhow::Result<()> {
    let run = async |options: &[&str]| {
        let mut command = tokio::process::Command::from(own_command());
        let ran = command.args(options).stdin(Stdio::null()).kill_on_drop(true).output().await;
        let ran = ran.context("can't run it")?;
        ensure!(
            ran.status.success(),
            "{}: {}",
            ran.status,
            String::from_utf8_lossy(&ran.stderr).trim()
        );
        Ok(())
    };
    let has_check = run(&[CHECK, "--help"]).await.is_ok();
    run(&[if has_check { CHECK } else { "--help" }]).await
}

/// Reads all that a start reads, but takes nothing from a pipe, which the next run would then find empty.
pub(crate) fn check(client_config: &Path, args: &Args) -> anyhow::Result<()> {
    let lasts = |(what, path): (&str, &Path)| {
        let is_input = quorate_files::is_standard_stream(path) || path == Path::new("/dev/stdin");
        let is_pipe = path.metadata().is_ok_and(|it| it.file_type().is_fifo());
        ensure!(
            !is_input && !is_pipe,
            "the {what} comes through a pipe or standard input, which can't be read again: \
             stop the gateway, and start it"
        );
        Ok(())
    };
    lasts(("configuration", client_config))?;
    let config = load_config(client_config)?;
    let files = [
        ("password", args.password_file.as_deref()),
        ("list of users", args.users_file.as_deref()),
        ("TLS certificate", args.tls_cert.as_deref()),
        ("TLS key", args.tls_key.as_deref()),
        ("map", Some(&config.map_file)),
        ("credential", Some(&config.credential_file)),
    ];
    files.into_iter().filter_map(|(what, path)| Some((what, path?))).try_for_each(lasts)?;
    Security::load(args, false)?;
    Ok(config.access()?.check(&config.newest_map()?.cluster)?)
}

/// The program that the process's name now stands for, with the process's arguments.
fn own_command() -> Command {
    let mut words = env::args_os();
    let mut command = Command::new(words.next().unwrap_or_default());
    command.args(words);
    command
}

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

    /// Replaces the process by its program. It returns only if that fails.
    pub(crate) fn restart(self) -> io::Error {
        let mut command = own_command();
        command.env(VARIABLE, self.since.as_micros().to_string());
        command.envs(self.succession.map(|it| (SUCCESSION, it.to_string())));
        match ignore_signals() {
            Ok(()) => command.stdin(self.socket).exec(),
            Err(error) => error,
        }
    }
}
