//! The thread that makes commits durable.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::Instant;

use prometheus_client::metrics::histogram::Histogram;
use quorate_member::Marker;
use quorate_net::Waker;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::storage::{Commit, DiskFull};
use quorate_store::{CommitError, Writer};

use crate::marker::MarkerFile;

/// The thread has ended. [`DiskThread::finish`] says why.
pub(crate) struct Failed;

/// A lost replica does nothing that discredits its real disk, so only then may the store return to that.
pub(crate) fn confirm_rescue_unless_lost(writer: &mut Writer, next: Marker) -> io::Result<()> {
    if next.condition == Condition::Lost { Ok(()) } else { writer.confirm_rescue() }
}

pub(crate) struct DiskThread<'scope> {
    commits: SyncSender<(Arc<Commit>, Marker)>,
    outcomes: Receiver<Result<(), DiskFull>>,
    thread: ScopedJoinHandle<'scope, Result<(), CommitError>>,
    /// Whether any commit has been reported as durable.
    pub(crate) has_committed: Cell<bool>,
}

impl<'scope> DiskThread<'scope> {
    pub(crate) fn spawn(
        scope: &'scope Scope<'scope, '_>,
        mut writer: Writer,
        file: &'scope mut MarkerFile,
        waker: Waker,
        durations: Histogram,
    ) -> io::Result<Self> {
        let (commits, queue) = sync_channel::<(Arc<Commit>, Marker)>(1);
        let (report, outcomes) = sync_channel(1);
        let thread = thread::Builder::new().name("disk".into()).spawn_scoped(scope, move || {
            for (commit, marker) in queue {
                let start = Instant::now();
                confirm_rescue_unless_lost(&mut writer, marker)?;
                let outcome = match writer.commit(&commit, || file.write(marker)) {
                    Ok(()) => Ok(()),
                    Err(CommitError::Full) => Err(DiskFull),
                    // The disk is not lost: the next open shows only what is durable.
                    Err(fatal) => return Err(fatal),
                };
                // The loop's thread then frees it, as it allocated it.
                drop(commit);
                let _ = report.send(outcome);
                waker.wake();
                durations.observe(start.elapsed().as_secs_f64());
            }
            writer.close()
        })?;
        Ok(Self { commits, outcomes, thread, has_committed: false.into() })
    }

    /// Begins a commit. The machine has one in flight at a time, so this never waits.
    pub(crate) fn commit(&self, commit: Arc<Commit>, marker: Marker) -> Result<(), Failed> {
        self.commits.send((commit, marker)).map_err(|_| Failed)
    }

    /// How the commit in flight ended, if it has.
    pub(crate) fn outcome(&self) -> Result<Option<Result<(), DiskFull>>, Failed> {
        match self.outcomes.try_recv() {
            Ok(outcome) => {
                self.has_committed.update(|before| before || outcome.is_ok());
                Ok(Some(outcome))
            }
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Failed),
        }
    }

    /// Waits for the commit in flight, and closes the writer.
    pub(crate) fn finish(self) -> Result<(), CommitError> {
        drop((self.commits, self.outcomes));
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}
