//! The log, on standard error.
//!
//! A service must outlive its log. A thread of its own therefore does the writing, and lines are
//! lost, and counted, when the disk is full or the pipe is closed or is not being read.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, channel, sync_channel};
use std::time::Duration;

use signal_hook::consts::SIGHUP;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

/// How many lines may wait to be written.
const BACKLOG: usize = 4096;
/// How long a service that is ending waits for its last lines to be written.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// Logs errors as they happen, for a command that ends by itself.
pub(crate) fn start_for_command(json: bool) {
    subscribe(json, "error", BoxMakeWriter::new(io::stderr));
}

fn subscribe(json: bool, level: &str, writer: BoxMakeWriter) {
    let filter = EnvFilter::try_from_env("QUORATE_LOG").unwrap_or_else(|_| EnvFilter::new(level));
    // It would report a failed write with `eprintln!`, which panics when that fails too.
    let logs = tracing_subscriber::fmt().log_internal_errors(false);
    let logs = logs.with_env_filter(filter).with_writer(writer);
    if json {
        logs.json().init();
    } else {
        logs.with_ansi(io::stderr().is_terminal()).init();
    }
}

/// The log of a replica or a gateway. Dropping it waits briefly for the lines that are queued.
pub(crate) struct ServiceLog {
    queue: Arc<Queue>,
    finished: Receiver<()>,
}

struct Queue {
    /// `None` ends the log.
    lines: SyncSender<Option<Vec<u8>>>,
    lost: AtomicU64,
}

impl ServiceLog {
    /// Starts logging, and makes the process survive the loss of its terminal.
    pub(crate) fn start(json: bool) -> io::Result<Self> {
        signal_hook::flag::register(SIGHUP, Arc::default())?;
        let (lines, waiting) = sync_channel(BACKLOG);
        let queue = Arc::new(Queue { lines, lost: AtomicU64::new(0) });
        let ((finish, finished), shared) = (channel(), queue.clone());
        std::thread::Builder::new().name("log".into()).spawn(move || {
            while let Ok(Some(line)) = waiting.recv() {
                if io::stderr().write_all(&line).is_err() {
                    shared.lost.fetch_add(1, Ordering::Relaxed);
                } else if let lines @ 1.. = shared.lost.swap(0, Ordering::Relaxed) {
                    tracing::warn!(lines, "the log could not be written, and lost lines");
                }
            }
            let _ = finish.send(());
        })?;
        subscribe(json, "info", BoxMakeWriter::new(queue.clone()));
        Ok(Self { queue, finished })
    }

    /// Adds a line of plain text.
    pub(crate) fn note(&self, text: impl std::fmt::Display) {
        self.queue.push(format!("{text}\n").into());
    }
}

impl Drop for ServiceLog {
    fn drop(&mut self) {
        let _ = self.queue.lines.try_send(None);
        let _ = self.finished.recv_timeout(LAST_WORDS);
    }
}

impl Queue {
    fn push(&self, line: Vec<u8>) {
        if self.lines.try_send(Some(line)).is_err() {
            self.lost.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// The subscriber writes each event in one call.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
