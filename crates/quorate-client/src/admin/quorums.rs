//! Calls that need 2f+1 answers from every group, and don't wait for the silent.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quorate_engine::client::{Cause, Obstacle};
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::wire::{Refusal, Reply, Request, RequestId};

use super::{Admin, Answers, Problem, Step};
use crate::{Error, Reason};

/// How long the last f members get, where their answers help.
pub(super) const GRACE: Duration = Duration::from_millis(500);
const RETRY_GAP: Duration = Duration::from_millis(100);

/// Fails with a group in which fewer than 2f+1 have answered.
pub(super) fn check_quorums<T>(map: &Map, answers: &Answers<T>) -> Result<(), Cause> {
    for (&group, members) in &map.layout.groups {
        let obstacle = |node| {
            let obstacle = match answers.get(node)?.as_ref().err()? {
                Problem::Denied(why) => Obstacle::Denied(*why),
                Problem::Refused(why) => Obstacle::Refused(*why),
                other => Obstacle::Unreachable(other.to_string()),
            };
            Some((map.nodes[node].name.clone(), obstacle))
        };
        let obstacles: Vec<_> = members.iter().filter_map(obstacle).collect();
        if obstacles.len() > map.faults() {
            return Err(Cause::Unavailable { group, obstacles });
        }
    }
    Ok(())
}

fn is_catching_up(error: &Error) -> bool {
    let Reason::Protocol(Cause::Unavailable { obstacles, .. }) = error.reason() else {
        return false;
    };
    obstacles.iter().any(|(_, obstacle)| *obstacle == Obstacle::Refused(Refusal::CatchingUp))
}

impl Admin {
    /// Sends every server the `requests`, and returns what `judge` first makes of each one's replies.
    ///
    /// A replica refuses for the moment in which it saves a decree, so it asks again while a quorum is
    /// missing and some are catching up.
    pub(crate) fn ask_quorums<T>(
        &mut self,
        requests: impl Fn(RequestId) -> Vec<Request>,
        timeout: Duration,
        mut judge: impl FnMut(&Map, NodeId, Reply) -> Option<T>,
    ) -> Result<BTreeMap<NodeId, T>, Error> {
        let began = Instant::now();
        loop {
            let left = timeout.saturating_sub(began.elapsed());
            match self.ask_until_quorums(&requests, (left, GRACE), &mut judge) {
                Err(error)
                    if is_catching_up(&error) && began.elapsed() + 2 * RETRY_GAP < timeout =>
                {
                    std::thread::sleep(RETRY_GAP);
                }
                answers => return answers,
            }
        }
    }

    /// Asks once, with another wait for the last members.
    pub(crate) fn ask_until_quorums<T>(
        &mut self,
        requests: impl FnOnce(RequestId) -> Vec<Request>,
        (timeout, grace): (Duration, Duration),
        mut judge: impl FnMut(&Map, NodeId, Reply) -> Option<T>,
    ) -> Result<BTreeMap<NodeId, T>, Error> {
        let (map, requests, mut quorate) = (self.map.clone(), requests(self.next_request()), None);
        let judge = |node, reply| judge(&map, node, reply).map_or(Step::Ignore, Step::Finish);
        let enough = |answers: &Answers<T>| {
            check_quorums(&map, answers).is_ok()
                && quorate.get_or_insert_with(Instant::now).elapsed() >= grace
        };
        let answers = self.ask_until(map.nodes.clone(), &requests, timeout, judge, enough);
        check_quorums(&map, &answers)
            .map_err(|cause| Error::NotApplied(Reason::Protocol(cause)))?;
        Ok(answers.into_iter().filter_map(|(node, answer)| Some((node, answer.ok()?))).collect())
    }
}
