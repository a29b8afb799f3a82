//! Compiles a connection's slow scripts on other threads, while their requests wait.

use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::FutureExt;
use quorate_scripts::Script;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use super::Scripts;

/// How many are compiled at once. Each connection has one at most, and they take turns.
static THREADS: Semaphore = Semaphore::const_new(2);

pub(super) type Compiled = Result<Script, String>;

/// One connection's part.
#[derive(Default)]
pub(crate) enum Compiler {
    #[default]
    Idle,
    Busy(AbortOnDropHandle<Option<Compiled>>),
    /// For the request that waits. It is empty if the cache has the script, or the thread has failed.
    Done(Option<Box<Compiled>>),
}

impl Compiler {
    /// It compiles nothing if another connection has had the script compiled by its turn.
    pub(super) fn begin(scripts: Arc<Scripts>, source: Bytes) -> Self {
        Self::Busy(AbortOnDropHandle::new(tokio::spawn(async move {
            let permit = THREADS.acquire().await;
            if scripts.cache.with_source(&source).is_some() {
                return None;
            }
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
