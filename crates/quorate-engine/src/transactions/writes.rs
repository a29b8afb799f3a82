//! How an update, a put or an attempt passes an intent and a deadline on a key that it has prepared.

use bytes::Bytes;

use super::plaintext::Plaintext;
use super::status::State;
use super::version::{Body, Change, Intent, Stamp, Version};
use crate::client::Replacement;
use crate::envelope::{Kind, Space};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::write::Flags;
use quorate_protocol::register::{Goal, Parent, Purpose};
use quorate_protocol::rules::clock::Times;
use quorate_protocol::time::{Micros, SECOND};

/// No write with an annotation is dropped sooner, however short the servers' grace is.
pub const ANNOTATION_LIFE: Micros = 30 * SECOND;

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
/// A put must keep its key's annotation, and reads only a parent that has the intent bit. So a write with an
/// annotation has that bit too.
pub fn flags(goal: Goal, purpose: Purpose, body: &Body) -> Flags {
    let is_blind = goal == Goal::Overwrite && purpose == Purpose::Effect;
    match body {
        Body::Plain(version) => Flags { is_blind, is_intent: !version.annotation.is_empty() },
        Body::Intent(_) | Body::OldIntent(..) => Flags { is_blind: false, is_intent: true },
    }
}

/// The write of `plaintext` at `ballot`, when the wall clock shows `now`.
pub fn replacement(
    plaintext: &Plaintext<impl AsRef<[u8]>>,
    ballot: Ballot,
    goal: Goal,
    purpose: Purpose,
    now: Micros,
) -> Replacement {
    let is_annotated = matches!(&plaintext.body, Body::Plain(it) if !it.annotation.is_empty());
    let earliest = if is_annotated { now.saturating_add(ANNOTATION_LIFE) } else { 0 };
    Replacement {
        discard_after: plaintext.body.discard_after(now).map(|time| time.max(earliest)),
        flags: flags(goal, purpose, &plaintext.body),
        purpose,
        ..Replacement::new(plaintext.encode(ballot))
    }
}

/// Whether a list's second stored form is its first after pops, which have moved the next elements of a page into its
/// head. Only `quorate-commands` can read those forms.
pub type IsRefill = fn(&Bytes, &Bytes) -> bool;

/// Whether a new version takes more room than the old. Stamps and annotations don't count, or a full
/// namespace could refuse a value of the same size. They have limits, so the overdraft bears them.
///
/// It also bears a refill, whose page is then freed. Otherwise nobody could empty the queue that has filled a namespace.
pub fn grows(name: &[u8], old: &Version, new: &Version, is_refill: IsRefill) -> bool {
    let length = |version: &Version| {
        let (stamp, content) = (Stamp::Written(Ballot::ZERO), version.content.clone());
        let body = Body::Plain(Version { stamp, content, ..Version::missing(Horizon::default()) });
        Plaintext { space: Space::User, name, body }.encode(Ballot::ZERO).len()
    };
    let list = |it: &Version| it.content.clone().filter(|it| it.kind == Kind::List);
    length(new) > length(old)
        && !list(old).zip(list(new)).is_some_and(|(old, new)| is_refill(&old.bytes, &new.bytes))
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
    // It saves the key without that value, so no slower clock can find it again.
    let is_deletable = found.deletable_from().is_some_and(|time| times.has_passed(time));
    let is_live = if is_deletable { Some(false) } else { found.is_live(times) };
    let Some(is_live) = is_live else { return UpdateStep::Wait };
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
