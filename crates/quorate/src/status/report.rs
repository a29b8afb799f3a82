//! Judges the replicas' answers. The types here are the shape of `status --json`.

use std::collections::{BTreeMap, BTreeSet};

use quorate_client::admin::{Answers, Checkup, Fault, Problem};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{Epoch, GroupId, Map, NodeId, Phase};
use quorate_protocol::status::Status;
use quorate_protocol::time::MILLISECOND;
use serde::Serialize;

use super::watermarks::{self, StuckWatermark};
use super::{describe_wait, names};
use crate::operator::{overrides, quotas};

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
    #[serde(skip)]
    pub is_settled: bool,
    /// Whether the caller's namespace waits for its owner.
    #[serde(skip)]
    pub is_closed: bool,
    pub faults: u8,
    /// How many stored keys were read from every member of their groups.
    pub keys_checked: usize,
    pub groups: Vec<Group>,
    pub nodes: Vec<Replica>,
    pub stuck_watermarks: Vec<StuckWatermark>,
    /// Largest first. Only the operator may ask for them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub namespaces: Option<Vec<quotas::Summary>>,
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
    /// The overrides that would each end the waits of all its members.
    pub advice: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum State {
    Voting,
    /// Votes, and has much to fetch, or lacks records for a cause that an honest replica may have.
    Behind,
    /// Votes, except in a namespace that it has yet to merge.
    Merging,
    /// Votes, but has too few sessions with its peers to be part of a quorum, although enough of them run.
    CutOff,
    /// Votes, and kept showing an older record than its peers, with no such cause.
    Stale,
    /// Says that it votes, but left a read unanswered or answered it wrongly.
    Failing,
    DiskFull,
    MemoryFull,
    DiskStalled,
    Adopting,
    Unproven,
    Lost,
    /// Runs on a restored disk, and waits for `cluster restore`.
    Restored,
    OldMap,
    Joining,
    Leaving,
    /// Follows a rival map that the operator signed.
    Forked,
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
    /// How many keys of the caller's namespace are in its index, dead ones included.
    pub records: Option<u64>,
    pub lag: Option<u64>,
    pub seconds_left: Option<u64>,
    pub sessions: Option<u64>,
    pub release: Option<String>,
    /// The median time of the reads that it was tested with.
    pub read_us: Option<u64>,
    /// How long its commit in flight has taken so far.
    pub commit_age_ms: Option<u64>,
    pub disk_full: bool,
    pub free_bytes: Option<u64>,
    /// Its keys, in percent of what its memory allows.
    pub index_percent: Option<u8>,
    /// Whether that is four fifths or more.
    pub memory_short: bool,
    /// How many damaged records it has yet to mend.
    pub unreadable: Option<u64>,
    /// How many other members of its group have a session to it.
    pub reached_by: Option<u32>,
    pub problem: Option<String>,
    pub waits_for: Option<String>,
    /// The overrides that fit its wait.
    pub advice: Option<String>,
    pub ticket: Option<String>,
    /// The peers that say it sent them something invalid.
    pub accused_by: Vec<String>,
    /// Whether f+1 of one group say so, of whom one is honest, or it claims a map that does not exist, or it
    /// showed a forged record.
    pub misbehaving: bool,
}

impl Report {
    pub(super) fn new(map: &Map, checkup: &Checkup) -> Self {
        let answers = &checkup.statuses;
        let replica = |&id: &NodeId| (id, Replica::new(map, id, checkup));
        let nodes: BTreeMap<NodeId, Replica> = map.nodes.keys().map(replica).collect();
        let groups: Vec<Group> = map
            .layout
            .groups
            .keys()
            .map(|&group| Group::new(map, group, &nodes, answers))
            .collect();
        let mut nodes: Vec<Replica> = nodes.into_values().collect();
        nodes.sort_by_key(|node| node.group);
        let (worst, is_closed) = (groups.iter().map(|it| it.health).max(), checkup.is_closed(map));
        Self {
            health: worst.filter(|_| !is_closed).unwrap_or(Health::Unavailable),
            is_closed,
            epoch: map.epoch(),
            phase: phase_name(&map.phase),
            is_settled: matches!(map.phase, Phase::Settled),
            faults: map.faults,
            keys_checked: checkup.keys,
            groups,
            nodes,
            stuck_watermarks: watermarks::collect(map, answers),
            namespaces: None,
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
    fn new(
        map: &Map,
        group: GroupId,
        nodes: &BTreeMap<NodeId, Replica>,
        answers: &Answers<Status>,
    ) -> Self {
        let members = || map.layout.members(group).iter().map(|id| &nodes[id]);
        // One with an old map votes as soon as any client shows it the new one.
        let votes = |node: &&Replica| {
            matches!(node.state, State::Voting | State::Behind | State::Stale | State::OldMap)
        };
        // These answer only some clients.
        let votes_in_part = |node: &&Replica| matches!(node.state, State::Merging | State::CutOff);
        let voters = || members().filter(|node| votes(node) || votes_in_part(node));
        let health = if voters().count() < map.quorum() {
            Health::Unavailable
        } else if members().all(|node| node.state == State::Voting && !node.misbehaving) {
            Health::Healthy
        } else {
            Health::Degraded
        };
        let sound = members()
            .filter(votes)
            .filter(|node| !node.misbehaving && node.problem.is_none())
            .count();
        let ids = map.layout.members(group);
        let waits: Vec<_> =
            ids.iter().filter_map(|id| answers.get(id)?.as_ref().ok()?.wait.as_ref()).collect();
        let down: Vec<_> =
            ids.iter().copied().filter(|id| nodes[id].state == State::Unreachable).collect();
        Self {
            advice: overrides::advise_group(map, group, &waits, &down),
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
    fn new(map: &Map, id: NodeId, checkup: &Checkup) -> Self {
        let (answers, finding) = (&checkup.statuses, checkup.findings.get(&id));
        let answer = answers.get(&id).unwrap_or(&Err(Problem::Silent));
        let report_of = |id: &NodeId| answers.get(id)?.as_ref().ok();
        let (node, status) = (&map.nodes[&id], answer.as_ref().ok());
        let fault = finding.and_then(|finding| finding.fault.as_ref());
        let wait = status.and_then(|status| status.wait.as_ref());
        Self {
            name: node.name.clone(),
            group: map.layouts().find_map(|layout| layout.group_with(id)),
            provider: node.provider.clone(),
            address: node.address.clone(),
            state: match answer {
                Ok(status) => state(map, id, status, fault, is_cut_off(map, id, status, answers)),
                Err(Problem::Forked) => State::Forked,
                Err(_) => State::Unreachable,
            },
            epoch: status.map(|status| status.standing.epoch),
            records: status.and_then(|status| status.records),
            lag: status.map(|status| lag(map, status)),
            seconds_left: status.and_then(|status| status.seconds_left),
            sessions: status.map(|status| status.sessions),
            release: status.map(|status| status.release.map(|part| part.to_string()).join(".")),
            read_us: finding.and_then(|finding| Some(finding.read_time?.as_micros() as u64)),
            commit_age_ms: status.map(|status| status.commit_age / MILLISECOND),
            disk_full: status.is_some_and(|status| status.disk_full),
            free_bytes: status.map(|status| status.free_bytes),
            index_percent: status.map(|status| status.index_percent),
            memory_short: status.is_some_and(Status::is_memory_short),
            unreadable: status.map(|status| status.unreadable),
            reached_by: status.map(|status| status.reached_by),
            problem: answer.as_ref().err().map(Problem::to_string).or(fault.map(Fault::to_string)),
            waits_for: wait.map(|wait| describe_wait(map, wait)),
            advice: wait.map(|wait| overrides::advise_if_borne_out(map, id, wait, report_of)),
            ticket: wait.map(|wait| wait.ticket.to_string()),
            misbehaving: checkup.convicts(map, id),
            accused_by: names(map, checkup.accusers(id)),
        }
    }
}

fn state(map: &Map, id: NodeId, status: &Status, fault: Option<&Fault>, is_cut_off: bool) -> State {
    let standing = &status.standing;
    let is_member = map.layout.group_with(id).is_some();
    match standing.condition {
        _ if !is_member && matches!(map.phase, Phase::Copying { .. }) => State::Joining,
        // The new owners of its keys wait for it, even if it is leaving.
        Condition::Lost => State::Lost,
        Condition::Unproven => State::Unproven,
        Condition::Voting if status.standing.is_restored => State::Restored,
        Condition::Voting if !is_member => State::Leaving,
        Condition::Voting if status.is_stalled() || fault == Some(&Fault::Stalled) => {
            State::DiskStalled
        }
        Condition::Voting
            if matches!(fault, Some(Fault::Failed(_) | Fault::Invalid | Fault::Inconsistent)) =>
        {
            State::Failing
        }
        Condition::Voting if standing.adopting => State::Adopting,
        Condition::Voting if is_cut_off => State::CutOff,
        Condition::Voting if status.wait.is_some() => State::Merging,
        Condition::Voting if standing.epoch < map.epoch() => State::OldMap,
        Condition::Voting if status.disk_full => State::DiskFull,
        Condition::Voting if status.is_memory_full() => State::MemoryFull,
        Condition::Voting if standing.behind || matches!(fault, Some(Fault::Behind { .. })) => {
            State::Behind
        }
        Condition::Voting if fault == Some(&Fault::Stale) => State::Stale,
        Condition::Voting => State::Voting,
    }
}

/// Whether fewer than 2f peers reach a member, or it reaches fewer, while at least that many answer here.
fn is_cut_off(map: &Map, id: NodeId, status: &Status, answers: &Answers<Status>) -> bool {
    let running =
        map.mates(id).filter(|it| *it != id && answers.get(it).is_some_and(Result::is_ok));
    let reached = status.feeds.iter().filter(|feed| feed.connected).count();
    let needed = map.quorum() - 1;
    running.collect::<BTreeSet<_>>().len() >= needed
        && reached.min(status.reached_by as usize) < needed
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
    use quorate_protocol::record::{Id, Namespace};
    use quorate_protocol::status::{Cause, FeedStatus, Need, Stuck, Wait};

    use super::*;

    /// The report on four sound replicas, after `tamper` has edited their answers.
    fn report(tamper: impl FnOnce(&mut [Status])) -> Report {
        report_on(4, tamper)
    }

    fn report_on(count: u8, tamper: impl FnOnce(&mut [Status])) -> Report {
        let operator = SecretKey::from_seed([1; 32]);
        let node = |n: u8| Node {
            name: format!("s{n}"),
            provider: "p".into(),
            address: format!("s{n}:1"),
            key: PublicKey([n; 32]),
        };
        let cluster = Cluster { operator: operator.public(), nonce: 0 };
        let body = first_map(cluster, 1, &Vec::from_iter((0..count).map(node))).unwrap();
        let map = Map::sign(body, &operator).unwrap();
        let feed = |n| FeedStatus {
            peer: NodeId(n),
            connected: true,
            lag: 0,
            lies: 0,
            last_offence: None,
        };
        let status = Status { feeds: (0..4).map(feed).collect(), ..Status::idle(&map) };
        let mut statuses = vec![status; count.into()];
        tamper(&mut statuses);
        let statuses = (0..).map(NodeId).zip(statuses.into_iter().map(Ok)).collect();
        Report::new(&map, &Checkup { statuses, ..Checkup::default() })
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
    fn the_liars_of_two_groups_together_mark_nobody() {
        let groups = report_on(8, |_| {}).nodes;
        let first_of = |group| {
            let node = groups.iter().find(|it| it.group == Some(group) && it.name != "s3").unwrap();
            node.name[1..].parse::<usize>().unwrap()
        };
        let framed = report_on(8, |statuses| {
            [0, 1].map(first_of).into_iter().for_each(|it| statuses[it].feeds[3].lies = 1);
        });
        let accused = framed.nodes.iter().find(|it| it.name == "s3").unwrap();
        assert_eq!((accused.accused_by.len(), accused.misbehaving), (2, false));
    }

    #[test]
    fn an_invented_map_marks_its_claimant() {
        assert!(report(|statuses| statuses[1].standing.epoch = u64::MAX).nodes[1].misbehaving);
        assert!(report(|statuses| statuses[1].standing.map = Digest([0; 24])).nodes[1].misbehaving);
    }

    #[test]
    fn it_takes_f_plus_1_members_to_advise_a_salvage() {
        for (claimants, is_advised) in [(1, false), (2, true)] {
            let (missing, lost) = (Vec::new(), vec![NodeId(1), NodeId(2)]);
            let wait =
                Wait { ticket: 7, needed: 3, missing, lost, may_vouch: false, need: Need::Salvage };
            let report = report(|statuses| {
                statuses[..claimants]
                    .iter_mut()
                    .for_each(|status| status.wait = Some(wait.clone()));
            });
            assert_eq!(super::super::render::text(&report).contains("quorate salvage"), is_advised);
        }
    }

    #[test]
    fn a_restored_voter_that_waits_is_advised_no_override() {
        let (missing, lost) = (vec![NodeId(1)], Vec::new());
        let wait =
            Wait { ticket: 7, needed: 1, missing, lost, may_vouch: false, need: Need::Peers };
        let report = report(|it| (it[0].wait, it[0].standing.is_restored) = (Some(wait), true));
        let advice = report.nodes[0].advice.as_ref().unwrap();
        assert!(advice.contains("cluster restore") && !advice.contains("declare"), "{advice}");
    }

    /// What `can-stop` would say, if every member had answered its reads.
    fn unsound(mut report: Report) -> Vec<String> {
        report.nodes.iter_mut().for_each(|node| node.read_us = Some(1));
        report.nodes.iter().filter_map(|it| super::super::render::why_unsound(it, false)).collect()
    }

    #[test]
    fn a_member_that_is_behind_is_not_relied_on() {
        assert_eq!(
            unsound(report(|statuses| statuses[0].standing.behind = true)),
            ["s0 is behind"]
        );
    }

    #[test]
    fn a_member_that_is_cut_off_in_either_direction_is_not_relied_on() {
        let unreached = report(|statuses| statuses[0].reached_by = 1);
        let unreaching = report(|statuses| {
            statuses[0].feeds[..3].iter_mut().for_each(|it| it.connected = false)
        });
        for report in [unreached, unreaching] {
            assert_eq!((report.health, report.groups[0].margin), (Health::Degraded, 0));
            assert_eq!(unsound(report), ["s0 is cut_off"]);
        }
        assert_eq!(report(|statuses| statuses[0].reached_by = 2).health, Health::Healthy);
    }

    #[test]
    fn a_member_that_has_yet_to_merge_a_namespace_adds_no_margin() {
        let (missing, lost) = (vec![NodeId(1)], Vec::new());
        let wait =
            Wait { ticket: 7, needed: 1, missing, lost, may_vouch: false, need: Need::Peers };
        let report = report(|it| (it[0].wait, it[0].standing.behind) = (Some(wait), true));
        assert_eq!((report.health, report.groups[0].margin), (Health::Degraded, 0));
        assert_eq!(unsound(report), ["s0 is merging"]);
    }

    #[test]
    fn a_stuck_watermark_names_its_member_or_key_and_each_reporter_once() {
        let stuck = |cause| Stuck {
            namespace: Namespace([1; 8]),
            age: 120_000 * MILLISECOND,
            cause,
            keys: 9,
        };
        let report = report(|statuses| {
            statuses[0].stuck = vec![stuck(Cause::Undecided(Id([2; 16]))); 1000];
            for status in &mut statuses[1..3] {
                status.stuck = vec![stuck(Cause::Unclaimed(vec![NodeId(0), NodeId(9)]))];
            }
        });
        let text = super::super::render::text(&report);
        let lines = Vec::from_iter(text.lines().filter(|line| line.contains("stuck for 2m")));
        let [member, key] = lines[..] else { panic!("{text}") };
        assert!(member.ends_with("reached by s0 (by the word of s1, s2)."), "{text}");
        assert!(
            key.contains(&Id([2; 16]).to_string())
                && key.contains("word of s0). Up to 9 keys are undecided"),
            "{text}"
        );
    }

    #[test]
    fn one_endless_feed_is_not_lag() {
        let report = report(|statuses| {
            (statuses[0].feeds[1].lag, statuses[0].feeds[2].lag) = (u64::MAX, 7);
        });
        assert_eq!(report.nodes[0].lag, Some(7));
    }
}
