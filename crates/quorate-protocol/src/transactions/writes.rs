//! How an update, a put or an attempt passes an intent and a deadline on a key that it has prepared.

use super::status::State;
use super::version::{Body, Change, Intent, Version};
use crate::formats::bounds::Horizon;
use crate::formats::write::Flags;
use crate::register::{Goal, Parent, Purpose};
use crate::rules::clock::Times;

/// The version of a parent that is known to be absent.
///
/// Every dropped write is below the prepared ballot too. That bound keeps a liar's horizon from staying in
/// a tombstone, where it would fail every watch of the key.
pub fn missing(parent: &Parent) -> Option<Version> {
    let Horizon { ballot, clock } = parent.missing_under?;
    Some(Version::missing(Horizon { ballot: ballot.min(parent.ballot), clock }))
}

/// The version that follows an intent, given its attempt's [state](super::status::Status::state) in a copy
/// that covers it. While that is open the writer waits, and aborts it once its patience ends.
///
/// If an attempt that is gone had aborted, its rollback has preempted this writer's prepare. So the
/// result is true only if a write at that ballot is saved.
pub fn version_under(intent: &Intent, state: Option<State>) -> Option<&Version> {
    match state {
        Some(State::Open) => None,
        Some(State::Aborted) => Some(&intent.old),
        Some(State::Committed) | None => Some(&intent.new),
    }
}

/// The flags of a new write.
///
/// A blind write absorbs concurrent puts, so it must not depend on its parent. One with an annotation does.
pub fn flags(goal: Goal, purpose: Purpose, body: &Body) -> Flags {
    let is_unconditional = goal == Goal::Overwrite && purpose == Purpose::Effect;
    match body {
        Body::Plain(version) => {
            Flags { is_blind: is_unconditional && version.annotation.is_empty(), is_intent: false }
        }
        Body::Intent(_) | Body::OldIntent(..) => Flags { is_blind: false, is_intent: true },
    }
}

/// What an update does with its parent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UpdateStep {
    /// The value's deadline is in doubt. Try again once it has passed.
    Wait,
    /// Save this as housekeeping, and begin again. The function has not run.
    DecideParent(Version),
    /// The function changed nothing, and its answer stands with no write.
    Answer,
    /// The function's answer stands once this is saved.
    Write(Version, Purpose),
    /// The function would keep a value alive past its deadline, which a reader may have seen pass by the
    /// time that the write lands. Run it again as a transaction of one key.
    Renew,
}

/// Runs an update's `function`, which is told whether `found` is live. That version is the parent's, and
/// `was_locked` says whether it came from under an intent.
pub fn update(
    parent: &Parent,
    (found, was_locked): (&Version, bool),
    times: Times,
    function: impl FnOnce(bool) -> Option<Change>,
) -> UpdateStep {
    let Some(is_live) = found.is_live(times) else { return UpdateStep::Wait };
    let deadline = found.deadline().filter(|_| is_live);
    if deadline.is_some() && !parent.is_decided {
        return UpdateStep::DecideParent(found.clone());
    }
    let Some(change) = function(is_live) else {
        let has_expired = found.content.is_some() && !is_live;
        return match parent.is_settled && !was_locked && !has_expired {
            true => UpdateStep::Answer,
            false => UpdateStep::Write(found.kept(is_live), Purpose::Housekeeping),
        };
    };
    let new = found.changed(parent.ballot, change);
    let outlives = |old| new.content.is_some() && new.deadline().is_none_or(|new| new > old);
    if deadline.is_some_and(outlives) {
        UpdateStep::Renew
    } else {
        UpdateStep::Write(new, Purpose::Effect)
    }
}
