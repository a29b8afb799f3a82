//! The keys that a salvage neither keeps nor forgets until the operator has given a verdict.

use std::task::Poll;

use super::{Candidates, Evidence, Wanted};
use crate::pass::namespace::Pass;
use crate::pass::view::Context;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::incarnation::Verdict;
use quorate_protocol::rules::pass::{Finding, witnesses};
use quorate_protocol::storage::Damaged;

impl Evidence {
    /// Returns the witnesses against the `known` candidates that no verdict covers. If one that the operator trusts is
    /// among them, it makes "absent" the only candidate.
    pub(super) fn weigh_doubts(
        &self,
        cx: Context,
        pass: &Pass,
        key: &Wanted,
        known: &mut Candidates,
    ) -> Result<Poll<Vec<usize>>, Damaged> {
        let Some(&(lowest, finding)) = known.first() else { return Ok(Poll::Ready(Vec::new())) };
        let against = |discard| witnesses(&self.tally, &self.absences, lowest, discard);
        if lowest.is_absent() || against(None).is_empty() {
            return Ok(Poll::Ready(Vec::new()));
        }
        let discard = match key.fetched.iter().find(|it| it.rank() == lowest) {
            Some(write) => write.header().discard,
            None => {
                match Damaged::tolerate(cx.host.store().try_write(&pass.books().key(key.id)))? {
                    Some(Poll::Pending) => return Ok(Poll::Pending),
                    Some(Poll::Ready(Some(own))) => own.write.header.discard,
                    _ => None,
                }
            }
        };
        let (mut against, Verdict { trusted, keeps_the_rest }) =
            (against(discard), &cx.view.allowances.verdict);
        let is_dead = against.iter().any(|member| trusted.contains(&cx.view.node_of(*member)));
        if is_dead {
            *known = vec![(Rank::ABSENT, Finding { is_decided: true, ..finding })];
        }
        against.retain(|_| !is_dead && !keeps_the_rest);
        Ok(Poll::Ready(against))
    }
}
