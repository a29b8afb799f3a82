//! Calls that need 2f+1 answers from every group, and don't wait for the silent.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quorate_protocol::client::{Cause, Obstacle};
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::wire::{Reply, Request, RequestId};

use super::{Admin, Answers, Problem, Step};
use crate::{Error, Reason};

/// How long the last f members get, where their answers help.
const GRACE: Duration = Duration::from_millis(500);

/// Fails with a group in which fewer than 2f+1 have answered.
fn check_quorums<T>(map: &Map, answers: &Answers<T>) -> Result<(), Cause> {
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

impl Admin {
    /// Sends every server the `requests`, and returns what `judge` first makes of each one's replies.
    pub(crate) fn ask_quorums<T>(
        &mut self,
        requests: impl FnOnce(RequestId) -> Vec<Request>,
        timeout: Duration,
        judge: impl FnMut(&Map, NodeId, Reply) -> Option<T>,
    ) -> Result<BTreeMap<NodeId, T>, Error> {
        self.ask_until_quorums(requests, (timeout, GRACE), judge)
    }

    /// The same, with another wait for the last members.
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
