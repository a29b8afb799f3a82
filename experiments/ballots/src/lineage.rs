//! How a preempted call learns from trails whether its new parent descends from one of its own writes.

use crate::context::Context;
use crate::signed::{ABSENT, Id, Value};
use crate::tally::Tally;
use crate::variant::Variant::TrustAbsentTrail;

/// A signed write that would give the call its effect, and the value that it replaces.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub id: Id,
    pub found: Option<Value>,
}

pub enum Lineage {
    Includes(Attempt),
    Excludes,
    Unclear,
}

pub fn lineage(
    mut id: Id,
    attempts: &[Attempt],
    headers: &[Id],
    round: &Tally,
    cx: &Context,
) -> Lineage {
    let Some(first) = attempts.first() else { return Lineage::Excludes };
    let first = cx.write(first.id);
    let mut trail = &[id][..];
    loop {
        if let Some(&attempt) = attempts.iter().find(|attempt| trail.contains(&attempt.id)) {
            return Lineage::Includes(attempt);
        }
        let is_older = |it: &Id| {
            first.trail.contains(it) || headers.contains(it) && cx.ballot(*it) < first.ballot
        };
        if trail.iter().any(|it| *it != ABSENT && is_older(it)) {
            return Lineage::Excludes;
        }
        let Some(&last) = trail.last() else { return Lineage::Unclear };
        id = last;
        if id == ABSENT {
            // An attempt may have been applied, deleted and dropped, unless no horizon has passed it.
            let is_recent = round.has_quorum(cx, |it| it.endorsed <= first.ballot);
            return if is_recent || cx.is(TrustAbsentTrail) {
                Lineage::Excludes
            } else {
                Lineage::Unclear
            };
        }
        if !headers.contains(&id) {
            return Lineage::Unclear;
        }
        trail = &cx.write(id).trail;
    }
}
