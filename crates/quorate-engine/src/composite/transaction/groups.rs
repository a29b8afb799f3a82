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

#[derive(Default)]
pub(super) struct Groups(BTreeMap<(GroupId, Need), Silence>);

/// A step that waits for a group.
struct Waiting<'a> {
    handle: &'a Handle,
    need: (GroupId, Need),
    began: Micros,
    /// Whether the group has answered, once the step has ended.
    is_met: Option<bool>,
}

impl Waiting<'_> {
    fn end(mut self, error: Option<ErrorKind>) {
        use ErrorKind::{Overloaded, Timeout, Unavailable};
        self.is_met = Some(!matches!(error, Some(Timeout | Unavailable | Overloaded)));
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let now = self.handle.now().steady;
        self.handle.with(|it| {
            let own = it.groups.0.entry(self.need).or_default();
            own.waiting -= 1;
            own.has_failed |= self.is_met.is_some() || now - self.began > it.pace.least_patience;
            own.since.take_if(|_| own.waiting == 0 && !own.has_failed);
            let met = it.groups.0.range_mut((self.need.0, Need::Reads)..=self.need);
            for (_, silence) in met.filter(|_| self.is_met == Some(true)) {
                (silence.since, silence.has_failed) = ((silence.waiting > 0).then_some(now), false);
            }
        });
    }
}

/// Runs a step that ends once the group of `key` has met `need`.
pub(super) fn expect<T>(
    handle: &Handle,
    (key, need): (Id, Need),
    step: impl Future<Output = Result<T, Error>>,
) -> impl Future<Output = Result<T, Error>> {
    let (need, began) = ((handle.group_of(&key), need), handle.now().steady);
    handle.with(|it| {
        let silence = it.groups.0.entry(need).or_default();
        silence.waiting += 1;
        silence.since.get_or_insert(began);
    });
    let waiting = Waiting { handle, need, began, is_met: None };
    step.inspect(|result| waiting.end(result.as_ref().err().map(Error::kind)))
}

/// Whether one of several groups has met no task's `need` for `longest`, although it was asked.
pub(super) fn is_silent(handle: &Handle, (group, need): (GroupId, Need), longest: Micros) -> bool {
    let is_long = |since| handle.now().steady > since + longest;
    handle.groups() > 1
        && handle.with(|it| {
            let mut needs = it.groups.0.range((group, Need::Reads)..=(group, need));
            needs.any(|(_, silence)| silence.since.is_some_and(is_long))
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
