//! Judges the replicas' answers. The types here are the shape of `status --json`.

use std::collections::{BTreeMap, BTreeSet};

use quorate_client::admin::{Answers, Problem};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{Epoch, GroupId, Map, NodeId, Phase};
use quorate_protocol::status::Status;
use serde::Serialize;

use super::{describe_wait, names};
use crate::operator::overrides;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Health {
    Healthy,
    Degraded,
    Unavailable,
}

#[derive(Debug, Serialize)]
pub(super) struct Report {
    pub health: Health,
    pub epoch: Epoch,
    pub phase: &'static str,
    pub faults: u8,
    pub groups: Vec<Group>,
    pub nodes: Vec<Replica>,
}

#[derive(Debug, Serialize)]
pub(super) struct Group {
    pub group: GroupId,
    pub health: Health,
    pub members: usize,
    pub voting: usize,
    /// How many more members may fail before it has no quorum. Known liars count as failed.
    pub margin: isize,
    pub slots: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum State {
    Voting,
    /// Votes, and has much to fetch.
    Behind,
    DiskFull,
    Adopting,
    Unproven,
    Lost,
    OldMap,
    Joining,
    Leaving,
    Unreachable,
}

#[derive(Debug, Serialize)]
pub(super) struct Replica {
    pub name: String,
    pub group: Option<GroupId>,
    pub provider: String,
    pub address: String,
    pub state: State,
    pub epoch: Option<Epoch>,
    pub lag: Option<u64>,
    pub seconds_left: Option<u64>,
    pub sessions: Option<u64>,
    pub problem: Option<String>,
    pub waits_for: Option<String>,
    /// The overrides that fit its wait.
    pub advice: Option<String>,
    pub ticket: Option<String>,
    /// The peers that say it sent them something invalid.
    pub accused_by: Vec<String>,
    /// Whether f+1 say so, of whom one is honest, or it claims a map that does not exist.
    pub misbehaving: bool,
}

impl Report {
    pub(super) fn new(map: &Map, answers: &Answers<Status>) -> Self {
        let mut accusers: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
        for (&id, status) in answers {
            let feeds = status.iter().flat_map(|status| &status.feeds);
            for feed in feeds.filter(|feed| feed.lies > 0 && map.nodes.contains_key(&feed.peer)) {
                accusers.entry(feed.peer).or_default().insert(id);
            }
        }
        let replica = |&id: &NodeId| {
            let answer = answers.get(&id).unwrap_or(&Err(Problem::Silent));
            (id, Replica::new(map, id, answer, accusers.remove(&id).unwrap_or_default()))
        };
        let nodes: BTreeMap<NodeId, Replica> = map.nodes.keys().map(replica).collect();
        let groups: Vec<Group> =
            map.layout.groups.keys().map(|&group| Group::new(map, group, &nodes)).collect();
        let mut nodes: Vec<Replica> = nodes.into_values().collect();
        nodes.sort_by_key(|node| node.group);
        Self {
            health: groups.iter().map(|group| group.health).max().unwrap_or(Health::Unavailable),
            epoch: map.epoch(),
            phase: phase_name(&map.phase),
            faults: map.faults,
            groups,
            nodes,
        }
    }
}

pub(crate) fn phase_name(phase: &Phase) -> &'static str {
    match phase {
        Phase::Settled => "settled",
        Phase::Copying { .. } => "copying",
        Phase::Switching { .. } => "switching",
    }
}

impl Group {
    fn new(map: &Map, group: GroupId, nodes: &BTreeMap<NodeId, Replica>) -> Self {
        let members = || map.layout.members(group).iter().map(|id| &nodes[id]);
        // One with an old map votes as soon as any client shows it the new one.
        let voters = || {
            members()
                .filter(|node| matches!(node.state, State::Voting | State::Behind | State::OldMap))
        };
        let health = if voters().count() < map.quorum() {
            Health::Unavailable
        } else if members().all(|node| node.state == State::Voting && !node.misbehaving) {
            Health::Healthy
        } else {
            Health::Degraded
        };
        let sound = voters().filter(|node| !node.misbehaving).count();
        Self {
            group,
            health,
            members: members().count(),
            voting: voters().count(),
            margin: sound as isize - map.quorum() as isize,
            slots: map.layout.slots.iter().filter(|&&owner| owner == group).count(),
        }
    }
}

impl Replica {
    fn new(
        map: &Map,
        id: NodeId,
        answer: &Result<Status, Problem>,
        accusers: BTreeSet<NodeId>,
    ) -> Self {
        let (node, status) = (&map.nodes[&id], answer.as_ref().ok());
        let wait = status.and_then(|status| status.wait.as_ref());
        let invents_map = status.is_some_and(|Status { standing, .. }| {
            let digests = map.history.iter().copied().chain([map.digest()]);
            (1..).zip(digests).all(|known| known != (standing.epoch, standing.map))
        });
        Self {
            name: node.name.clone(),
            group: map.layouts().find_map(|layout| layout.group_with(id)),
            provider: node.provider.clone(),
            address: node.address.clone(),
            state: status.map_or(State::Unreachable, |status| state(map, id, status)),
            epoch: status.map(|status| status.standing.epoch),
            lag: status.map(|status| lag(map, status)),
            seconds_left: status.and_then(|status| status.seconds_left),
            sessions: status.map(|status| status.sessions),
            problem: answer.as_ref().err().map(Problem::to_string),
            waits_for: wait.map(|wait| describe_wait(map, wait)),
            advice: wait.map(|wait| overrides::advise(map, id, wait)),
            ticket: wait.map(|wait| wait.ticket.to_string()),
            misbehaving: accusers.len() > map.faults() || invents_map,
            accused_by: names(map, accusers),
        }
    }
}

fn state(map: &Map, id: NodeId, status: &Status) -> State {
    let standing = &status.standing;
    let is_member = map.layout.group_with(id).is_some();
    match standing.condition {
        _ if !is_member && matches!(map.phase, Phase::Copying { .. }) => State::Joining,
        _ if !is_member => State::Leaving,
        Condition::Lost => State::Lost,
        Condition::Unproven => State::Unproven,
        Condition::Voting if status.disk_full => State::DiskFull,
        Condition::Voting if standing.adopting => State::Adopting,
        Condition::Voting if standing.epoch < map.epoch() => State::OldMap,
        Condition::Voting if standing.behind => State::Behind,
        Condition::Voting => State::Voting,
    }
}

/// The longest lag after the f longest, since a liar's feed may be endless.
fn lag(map: &Map, status: &Status) -> u64 {
    let mut lags: Vec<u64> = status.feeds.iter().map(|feed| feed.lag).collect();
    lags.sort_unstable();
    lags.into_iter().rev().nth(map.faults()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use quorate_protocol::crypto::{Cluster, Digest, PublicKey, SecretKey};
    use quorate_protocol::map::Node;
    use quorate_protocol::placement::first_map;
    use quorate_protocol::status::FeedStatus;

    use super::*;

    /// The report on four sound replicas, after `tamper` has edited their answers.
    fn report(tamper: impl FnOnce(&mut [Status])) -> Report {
        let operator = SecretKey::from_seed([1; 32]);
        let node = |n: u8| Node {
            name: format!("s{n}"),
            provider: "p".into(),
            address: format!("s{n}:1"),
            key: PublicKey([n; 32]),
        };
        let cluster = Cluster { operator: operator.public(), nonce: 0 };
        let body = first_map(cluster, 1, &[0, 1, 2, 3].map(node)).unwrap();
        let map = Map::sign(body, &operator).unwrap();
        let feed = |n| FeedStatus { peer: NodeId(n), connected: true, lag: 0, lies: 0 };
        let status = Status { feeds: (0..4).map(feed).collect(), ..Status::idle(&map) };
        let mut statuses = vec![status; 4];
        tamper(&mut statuses);
        Report::new(&map, &(0..).map(NodeId).zip(statuses.into_iter().map(Ok)).collect())
    }

    #[test]
    fn it_takes_f_plus_1_peers_to_mark_a_liar() {
        let framed = report(|statuses| {
            statuses[0].feeds[3].lies = 1;
            let again = statuses[0].feeds[3].clone();
            statuses[0].feeds.push(again);
        });
        assert_eq!(framed.nodes[3].accused_by, ["s0"]);
        assert_eq!((framed.health, framed.groups[0].margin), (Health::Healthy, 1));

        let caught = report(|statuses| statuses[..2].iter_mut().for_each(|s| s.feeds[3].lies = 1));
        assert!(caught.nodes[3].misbehaving);
        assert_eq!((caught.health, caught.groups[0].margin), (Health::Degraded, 0));
    }

    #[test]
    fn an_invented_map_marks_its_claimant() {
        assert!(report(|statuses| statuses[1].standing.epoch = u64::MAX).nodes[1].misbehaving);
        assert!(report(|statuses| statuses[1].standing.map = Digest([0; 24])).nodes[1].misbehaving);
    }

    #[test]
    fn one_endless_feed_is_not_lag() {
        let report = report(|statuses| {
            (statuses[0].feeds[1].lag, statuses[0].feeds[2].lag) = (u64::MAX, 7);
        });
        assert_eq!(report.nodes[0].lag, Some(7));
    }
}
