//! A blocking pop, from when it is read until it is answered.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use quorate_commands::{Spec, Wait};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use super::lookout::{Lookout, PERIOD, Waiter};
use crate::resp::Reply;
use crate::store::Store;

/// The most keys that one pop may wait for, since each is read for as long as it waits.
const MAX_SOURCES: usize = 1024;
/// Roughly the memory that the lookout spends on each.
const SOURCE_BYTES: usize = 512;

pub(crate) struct Pop {
    pub(crate) spec: &'static Spec,
    arguments: Vec<Bytes>,
    wait: Wait,
    /// Absent until its turn has come on its connection. Its timeout counts from then.
    began: Option<Instant>,
    /// Absent until it begins to wait.
    waiting: Option<Waiting>,
    /// The memory that it takes.
    pub(crate) bytes: usize,
}

struct Waiting {
    waiter: Waiter,
    /// If it has let earlier waiters go first: when it tries all the same. Only a try shows a mistake, or that all
    /// of its sources are empty.
    first_try: Option<Pin<Box<Sleep>>>,
    /// Absent if it waits for ever.
    timeout: Option<Pin<Box<Sleep>>>,
}

/// What a pop does next.
pub(crate) enum Step {
    /// The flag says whether a source has just had an element.
    Try(Vec<Bytes>, bool),
    TimeOut,
}

/// The gateway's lookout, its store, and how long a read may take.
type Means<'a, S> = (&'a Arc<Lookout>, &'a S, Duration);

impl Pop {
    /// It is `None` for a command that does not block, or that will fail for its arguments.
    pub(crate) fn of(spec: &'static Spec, arguments: &[Bytes]) -> Result<Option<Box<Self>>, Reply> {
        let Some(wait) = spec.wait(arguments) else { return Ok(None) };
        if wait.sources > MAX_SOURCES {
            return Err(Reply::error(format_args!("a pop may wait for {MAX_SOURCES} keys")));
        }
        // A word is a slice of the input, all of which it would keep in memory.
        let arguments = Vec::from_iter(arguments.iter().map(|word| Bytes::copy_from_slice(word)));
        let bytes = wait.sources * SOURCE_BYTES + arguments.iter().map(Bytes::len).sum::<usize>();
        Ok(Some(Box::new(Self { spec, arguments, wait, began: None, waiting: None, bytes })))
    }

    /// Call it while no try is running, and say whether the last one has just `found_nothing`.
    pub(crate) fn poll<S: Store>(
        &mut self,
        cx: &mut Context,
        found_nothing: bool,
        means: Means<S>,
    ) -> Poll<Step> {
        let began = *self.began.get_or_insert_with(Instant::now);
        if self.waiting.is_none() {
            let keys = self.spec.keys_of(&self.arguments).expect("it has a wait");
            let ((lookout, store, timeout), sources) = (means, &keys[..self.wait.sources]);
            if !found_nothing && !lookout.has_sleepers(sources) {
                return Poll::Ready(Step::Try(self.arguments.clone(), false));
            }
            let ends = self.wait.timeout.and_then(|timeout| began.checked_add(timeout));
            self.waiting = Some(Waiting {
                waiter: lookout.enter((sources.into(), self.wait, ends), (store, timeout)),
                first_try: (!found_nothing).then(|| Box::pin(sleep(2 * PERIOD))),
                timeout: ends.map(|ends| Box::pin(sleep_until(ends))),
            });
        }
        let Waiting { waiter, first_try, timeout } = self.waiting.as_mut().expect("it waits");
        if found_nothing {
            waiter.reset();
        }
        let source = waiter.ready_source(cx);
        let mut is_over = |sleep: &mut Pin<Box<Sleep>>| sleep.poll_unpin(cx).is_ready();
        let is_late = timeout.as_mut().is_some_and(&mut is_over);
        let source = source.filter(|_| !is_late);
        if first_try.as_mut().is_some_and(&mut is_over) && waiter.may_let_others_go() {
            *first_try = Some(Box::pin(sleep(PERIOD)));
        }
        let step = match source {
            Some(_) => Step::Try(self.arguments.clone(), true),
            _ if first_try.take_if(|it| is_late || is_over(it)).is_some() => {
                Step::Try(self.arguments.clone(), false)
            }
            _ if is_late => Step::TimeOut,
            _ => return Poll::Pending,
        };
        Poll::Ready(step)
    }
}
