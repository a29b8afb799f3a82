//! Notices a group that does not do what it is asked, so that transactions on other groups go on.

use std::collections::BTreeMap;

use futures_util::FutureExt;

use crate::composite::executor::Handle;
use crate::error::{Error, ErrorKind};
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

/// What a task needs of a group. Each needs those before it. A group whose disks hang still serves reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Reads,
    Turns,
    Writes,
}

#[derive(Default)]
struct Silence {
    waiting: usize,
    /// Since when steps have waited with none done.
    since: Option<Micros>,
    /// Whether one has waited in vain since the last was done.
    has_failed: bool,
}

/// Each group's silences, by need.
#[derive(Default)]
pub(super) struct Groups(BTreeMap<GroupId, [Silence; 3]>);

/// A step that waits for a group. It must be ended or left.
pub(super) struct Waiting {
    need: (GroupId, Need),
    began: Micros,
}

impl Waiting {
    /// It ends once the group of `key` has met `need`.
    pub(super) fn begin(handle: &Handle, (key, need): (Id, Need)) -> Self {
        let (group, began) = (handle.group_of(&key), handle.now().steady);
        handle.with(|it| {
            let silence = &mut it.groups.0.entry(group).or_default()[need as usize];
            silence.waiting += 1;
            silence.since.get_or_insert(began);
        });
        Self { need: (group, need), began }
    }

    pub(super) fn end(self, handle: &Handle, error: Option<&Error>) {
        use ErrorKind::{Overloaded, Timeout, Unavailable};
        let is_met = !matches!(error.map(Error::kind), Some(Timeout | Unavailable | Overloaded));
        self.close(handle, Some(is_met));
    }

    pub(super) fn leave(self, handle: &Handle) {
        self.close(handle, None);
    }

    fn close(self, handle: &Handle, is_met: Option<bool>) {
        let ((group, need), now) = (self.need, handle.now().steady);
        handle.with(|it| {
            let silences = it.groups.0.get_mut(&group).expect("it has begun");
            let own = &mut silences[need as usize];
            own.waiting -= 1;
            own.has_failed |= is_met.is_some() || now - self.began > it.pace.least_patience;
            own.since.take_if(|_| own.waiting == 0 && !own.has_failed);
            for silence in silences[..=need as usize].iter_mut().filter(|_| is_met == Some(true)) {
                (silence.since, silence.has_failed) = ((silence.waiting > 0).then_some(now), false);
            }
        });
    }
}

/// Leaves a wait that has not ended.
struct Guard<'a>(&'a Handle, Option<Waiting>);

impl Guard<'_> {
    fn end(mut self, error: Option<&Error>) {
        self.1.take().into_iter().for_each(|waiting| waiting.end(self.0, error));
    }
}

impl Drop for Guard<'_> {
    fn drop(&mut self) {
        self.1.take().into_iter().for_each(|waiting| waiting.leave(self.0));
    }
}

/// Runs a step that ends once the group of `key` has met `need`.
pub(super) fn expect<T>(
    handle: &Handle,
    (key, need): (Id, Need),
    step: impl Future<Output = Result<T, Error>>,
) -> impl Future<Output = Result<T, Error>> {
    let guard = Guard(handle, Some(Waiting::begin(handle, (key, need))));
    step.inspect(|result| guard.end(result.as_ref().err()))
}

/// Whether one of several groups has met no task's `need` for `longest`, although it was asked.
pub(super) fn is_silent(handle: &Handle, (group, need): (GroupId, Need), longest: Micros) -> bool {
    let is_long = |since| handle.now().steady > since + longest;
    handle.groups() > 1
        && handle.with(|it| {
            let mut needs =
                it.groups.0.get(&group).into_iter().flat_map(|all| &all[..=need as usize]);
            needs.any(|silence| silence.since.is_some_and(is_long))
        })
}

/// Waits until one of several groups is silent on one of `needs`.
pub(super) async fn until_silent(handle: &Handle, needs: &[(GroupId, Need)], longest: Micros) {
    if handle.groups() < 2 {
        return std::future::pending().await;
    }
    while !needs.iter().any(|&need| is_silent(handle, need, longest)) {
        handle.sleep_until(handle.now().steady + 1 + longest / 4).await;
    }
}
