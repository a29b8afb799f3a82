//! Compiles a connection's slow scripts on other threads, while their requests wait.

use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::FutureExt;
use quorate_scripts::Script;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

/// How many are compiled at once. Each connection has one at most, and they take turns.
static THREADS: Semaphore = Semaphore::const_new(2);

pub(super) type Compiled = Result<Script, String>;

/// One connection's part.
#[derive(Default)]
pub(crate) enum Compiler {
    #[default]
    Idle,
    Busy(AbortOnDropHandle<Option<Compiled>>),
    /// For the request that waits. It is empty if the thread has failed, or the result has been taken.
    Done(Option<Box<Compiled>>),
}

impl Compiler {
    pub(super) fn begin(source: Bytes) -> Self {
        Self::Busy(AbortOnDropHandle::new(tokio::spawn(async move {
            let permit = THREADS.acquire().await;
            spawn_blocking(move || (Script::compile(&source), permit).0).await.ok()
        })))
    }

    pub(crate) fn is_busy(&self) -> bool {
        matches!(self, Self::Busy(_))
    }

    pub(crate) fn poll(&mut self, cx: &mut Context) {
        if let Self::Busy(task) = self
            && let Poll::Ready(ended) = task.poll_unpin(cx)
        {
            *self = Self::Done(ended.ok().flatten().map(Box::new));
        }
    }

    /// Compiles the source of the request that is being interpreted, unless that has been done.
    pub(super) fn compile(&mut self, source: &[u8]) -> Compiled {
        match std::mem::take(self) {
            Self::Done(Some(compiled)) => *compiled,
            _ => Script::compile(source),
        }
    }
}
