//! Judges each replica by what it does: it must show real records of real keys, and finish a commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use quorate_protocol::map::{GroupId, Map, NodeId};
use quorate_protocol::record::{Id, Key, Namespace, Stamp};
use quorate_protocol::status::Status;
use quorate_protocol::verifier::Verifier;
use quorate_protocol::wire::{Answer, Reply, Request, RequestId, Want};
use rand::RngExt;

use super::sampler::{SAMPLE, Sampler};
use super::{Admin, Answers, Heard, Problem, RETRY, Step, status_in};

/// What [`Admin::checkup`] found.
#[derive(Debug, Default)]
pub struct Checkup {
    /// Each server's own report.
    pub statuses: Answers<Status>,
    /// How each fared that claims to vote on all its keys under the newest map.
    pub findings: BTreeMap<NodeId, Finding>,
    /// How many keys were read that f+1 members hold.
    pub keys: usize,
}

/// How one replica fared.
#[derive(Clone, Debug, Default)]
pub struct Finding {
    /// The median time of its reads.
    pub read_time: Option<Duration>,
    /// What it did wrong, if anything.
    pub fault: Option<Fault>,
}

/// What a replica did wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Fault {
    #[error("a read failed: {0}")]
    Failed(Problem),
    /// No honest replica does this.
    #[error("it answered a read with something that no writer signed")]
    Invalid,
    /// It lies, or is an honest replica that has fallen behind.
    #[error("it keeps showing an older record than its peers do")]
    Stale,
    #[error("its disk did not finish a commit")]
    Stalled,
}

impl Admin {
    /// Asks every server for its report, and tests those that say they vote. Each step waits for at
    /// most `timeout`. It writes no key.
    ///
    /// The reads are of the credential's namespace. The operator's key has none, and so gets only
    /// the reports.
    pub fn checkup(&mut self, timeout: Duration) -> Checkup {
        let Some(namespace) = self.credential.as_ref().map(|c| c.holder().namespace) else {
            return Checkup { statuses: self.statuses(timeout), ..Checkup::default() };
        };
        loop {
            // A session is shown each credential and rotation only once.
            for id in std::mem::take(&mut self.sessions).into_keys() {
                self.endpoint.disconnect(id);
            }
            let map = self.map.clone();
            let verifier = Verifier::new(map.cluster, rand::random());
            let signers = Signers { map: &map, namespace, verifier, oldest: 0 };
            let found = Checkup::default();
            let checkup = Exam { admin: self, map: &map, timeout, signers, found }.run();
            // Only the operator can make an epoch, so this ends.
            if self.map.epoch() == map.epoch() {
                return checkup;
            }
        }
    }
}

/// What it takes to check the namespace's records.
struct Signers<'a> {
    map: &'a Map,
    namespace: Namespace,
    verifier: Verifier,
    /// The oldest generation that counts. Records of an older one are void, so replicas may differ
    /// on those.
    oldest: u32,
}

impl Signers<'_> {
    fn hear(&mut self, reply: &Reply) {
        match reply {
            Reply::Writer(credential) if credential.holder().namespace == self.namespace => {
                self.verifier.learn_writer(credential);
            }
            Reply::Rotation { decree, .. }
                if decree.namespace == self.namespace
                    && decree.generations().oldest() > self.oldest
                    && decree.is_valid(&self.map.cluster) =>
            {
                self.oldest = decree.generations().oldest();
            }
            _ => {}
        }
    }

    /// The stamp of what `reply` shows for `id`, if an honest replica could have sent it.
    fn check(&mut self, id: Id, reply: &Reply) -> Option<Stamp> {
        let key = Key { namespace: self.namespace, id };
        match reply {
            Reply::Holds { answer: Answer::Absent, .. } => Some(Stamp::ABSENT),
            Reply::Holds { answer: Answer::Record(record), .. } if record.key == key => {
                let stamp = record.stamp();
                self.verifier
                    .signed(key.namespace, stamp.leaf(&key), &record.proof)
                    .then_some(stamp)
            }
            _ => None,
        }
    }
}

/// One checkup, under one map. It goes in rounds of one request to each replica, so large values
/// cost little, and a replica that fails a round is left out of the later ones.
struct Exam<'a> {
    admin: &'a mut Admin,
    map: &'a Map,
    timeout: Duration,
    signers: Signers<'a>,
    found: Checkup,
}

/// For each replica, the keys of which it showed too old a record, with the least that would do.
type Arrears = BTreeMap<NodeId, Vec<(Id, Stamp)>>;

impl Exam<'_> {
    fn run(mut self) -> Checkup {
        let request = self.admin.next_request();
        let (nodes, requests) = (self.map.nodes.clone(), [Request::Status { request }]);
        self.found.statuses = self.admin.ask(nodes.clone(), &requests, self.timeout, |reply| {
            self.signers.hear(&reply);
            status_in(reply, request).map_or(Step::Ignore, Step::Finish)
        });
        self.admin.mark_forks(nodes, &mut self.found.statuses, self.timeout);
        for (&node, status) in &self.found.statuses {
            if let Ok(Status { standing, .. }) = status
                && self.map.layout.group_with(node).is_some()
                && (standing.is_voting() && !standing.adopting)
                && standing.epoch == self.map.epoch()
            {
                self.found.findings.insert(node, Finding::default());
                self.admin.endpoint.send(node, &Request::Sync);
            }
        }
        let sample = self.choose_keys();
        let arrears = self.read(sample);
        self.await_commits();
        self.await_repair(arrears);
        self.found
    }

    /// The replicas that have passed so far.
    fn sound(&self) -> BTreeSet<NodeId> {
        let sound = self.found.findings.iter().filter(|(_, finding)| finding.fault.is_none());
        sound.map(|(&node, _)| node).collect()
    }

    fn blame(&mut self, node: NodeId, fault: Fault) {
        self.found.findings.entry(node).or_default().fault.get_or_insert(fault);
    }

    /// Picks each group's keys from every member's listing, so that liars can't pick them all.
    fn choose_keys(&mut self) -> BTreeMap<GroupId, Vec<Id>> {
        let (layout, began) = (&self.map.layout, Instant::now());
        let mut asking = self.sound();
        let mut samplers: BTreeMap<_, _> =
            asking.iter().map(|&node| (node, Sampler::default())).collect();
        while !asking.is_empty() && began.elapsed() < self.timeout / 2 {
            let list = |node, request| {
                let (slots, cursor) = (layout.slots_of(node), samplers[&node].cursor());
                Request::List { request, slots, cursor, with_fingerprints: false }
            };
            for (node, (reply, _)) in self.round(std::mem::take(&mut asking), list) {
                match reply {
                    Reply::Listed { ids, next, more, .. } => {
                        if samplers.entry(node).or_default().hear(&ids, next, more) {
                            asking.insert(node);
                        }
                    }
                    _ => self.blame(node, Fault::Invalid),
                }
            }
        }
        let listed: BTreeMap<_, _> =
            samplers.into_iter().map(|(node, sampler)| (node, sampler.sample())).collect();
        let choose = |&group: &GroupId| {
            let lists = || layout.members(group).iter().filter_map(|node| listed.get(node));
            let offered = (0..SAMPLE).flat_map(|n| lists().filter_map(move |ids| ids.get(n)));
            let mut seen = BTreeSet::new();
            let own = |id: &Id| layout.group_of(id) == group;
            let mut ids: Vec<Id> =
                offered.copied().filter(|id| own(id) && seen.insert(*id)).take(SAMPLE).collect();
            // An absent key gives an empty namespace something to read.
            if layout.slots.contains(&group) {
                ids.extend(std::iter::repeat_with(|| Id(rand::rng().random())).find(own));
            }
            (group, ids)
        };
        layout.groups.keys().map(choose).collect()
    }

    /// Reads one key of each group at a time, from all its members.
    fn read(&mut self, sample: BTreeMap<GroupId, Vec<Id>>) -> Arrears {
        let (layout, began) = (&self.map.layout, Instant::now());
        let (mut arrears, mut times) = (Arrears::new(), BTreeMap::<NodeId, Vec<Duration>>::new());
        for n in 0..=SAMPLE {
            let ids = || sample.iter().filter_map(|(&group, ids)| Some((group, *ids.get(n)?)));
            let sound = self.sound();
            let asks =
                ids().flat_map(|(group, id)| layout.members(group).iter().map(move |&m| (m, id)));
            let shown = self.read_round(asks.filter(|(node, _)| sound.contains(node)).collect());
            shown.iter().for_each(|(&node, &(_, time))| times.entry(node).or_default().push(time));
            for (group, id) in ids() {
                let members = layout.members(group).iter();
                let mut stamps: Vec<_> =
                    members.filter_map(|m| Some((shown.get(m)?.0, *m))).collect();
                stamps.sort_unstable();
                // An honest member holds this or better, so repair will take it to the others. During
                // a rotation, a member that lacks an old record stays stale until the key is carried.
                let Some(&(least, _)) = stamps.iter().rev().nth(self.map.faults()) else {
                    continue;
                };
                if least.version.generation >= self.signers.oldest {
                    self.found.keys += usize::from(least > Stamp::ABSENT);
                    for &(_, node) in stamps.iter().filter(|(stamp, _)| *stamp < least) {
                        arrears.entry(node).or_default().push((id, least));
                    }
                }
            }
            if began.elapsed() > self.timeout / 2 && n > self.map.faults() {
                break;
            }
        }
        for (node, mut times) in times {
            times.sort_unstable();
            self.found.findings.entry(node).or_default().read_time = Some(times[times.len() / 2]);
        }
        arrears
    }

    fn read_round(&mut self, asks: BTreeMap<NodeId, Id>) -> BTreeMap<NodeId, (Stamp, Duration)> {
        let read = |node, request| Request::Read { request, id: asks[&node], want: Want::Record };
        let mut shown = BTreeMap::new();
        for (node, (reply, time)) in self.round(asks.keys().copied().collect(), read) {
            match self.signers.check(asks[&node], &reply) {
                Some(stamp) => _ = shown.insert(node, (stamp, time)),
                None => self.blame(node, Fault::Invalid),
            }
        }
        shown
    }

    /// Waits for each replica to report the commit that `Sync` asked for. Reads work without one.
    fn await_commits(&mut self) {
        let (mut waiting, began) = (self.sound(), Instant::now());
        let commits = |node, found: &Checkup| {
            found.statuses[&node].as_ref().ok().map(|status| status.counters.commits)
        };
        while !waiting.is_empty() {
            let is_last = began.elapsed() >= self.timeout;
            let report = |_, request| Request::Status { request };
            for (node, (reply, _)) in self.round(std::mem::take(&mut waiting), report) {
                let Reply::Status { status, .. } = reply else {
                    self.blame(node, Fault::Invalid);
                    continue;
                };
                let is_owed = commits(node, &self.found) == Some(status.counters.commits)
                    && !status.disk_full;
                self.found.statuses.insert(node, Ok(*status));
                match (is_owed, is_last) {
                    (true, true) => self.blame(node, Fault::Stalled),
                    (true, false) => _ = waiting.insert(node),
                    (false, _) => {}
                }
            }
            self.pause_if(!waiting.is_empty());
        }
    }

    /// Gives repair time to bring an honest replica what it missed.
    fn await_repair(&mut self, mut arrears: Arrears) {
        let began = Instant::now();
        loop {
            let (sound, is_late) = (self.sound(), began.elapsed() >= self.timeout);
            arrears.retain(|node, owed| sound.contains(node) && !owed.is_empty());
            let next = arrears.iter().filter_map(|(&node, owed)| Some((node, owed.last()?.0)));
            let shown = self.read_round(next.collect());
            if shown.is_empty() {
                return;
            }
            let mut is_behind = false;
            for (node, (stamp, _)) in shown {
                let oldest = self.signers.oldest;
                let is_paid = |(_, least): &mut (Id, Stamp)| {
                    stamp >= *least || least.version.generation < oldest
                };
                if arrears.entry(node).or_default().pop_if(is_paid).is_none() {
                    is_behind = true;
                    if is_late {
                        self.blame(node, Fault::Stale);
                    }
                }
            }
            self.pause_if(is_behind);
        }
    }

    fn pause_if(&self, is_needed: bool) {
        if is_needed {
            std::thread::sleep(2 * RETRY);
        }
    }

    /// Sends each of `waiting` one request, and returns the replies with their times. It asks again
    /// after a refusal, and blames those that have given no answer by the end.
    fn round(
        &mut self,
        waiting: BTreeSet<NodeId>,
        question: impl Fn(NodeId, RequestId) -> Request,
    ) -> BTreeMap<NodeId, (Reply, Duration)> {
        let (request, began) = (self.admin.next_request(), Instant::now());
        let mut due: BTreeMap<_, _> = waiting.iter().map(|&node| (node, began)).collect();
        let mut waiting: BTreeMap<_, _> =
            waiting.into_iter().map(|n| (n, Problem::Silent)).collect();
        let (mut replies, mut failed) = (BTreeMap::new(), Vec::new());
        while !waiting.is_empty()
            && began.elapsed() < self.timeout
            && self.admin.map.epoch() == self.map.epoch()
        {
            for (node, _) in due.extract_if(.., |_, at| *at <= Instant::now()) {
                self.admin.endpoint.send(node, &question(node, request));
            }
            self.admin.exchange(RETRY, |node, heard| match heard {
                Heard::Ended(problem) => {
                    failed.extend(waiting.remove(&node).map(|_| (node, problem)))
                }
                Heard::Reply(reply) if reply.request() != Some(request) => {
                    self.signers.hear(&reply)
                }
                Heard::Reply(Reply::Refused { why, .. }) => {
                    waiting.entry(node).and_modify(|problem| *problem = Problem::Refused(why));
                    due.insert(node, Instant::now() + RETRY);
                }
                Heard::Reply(reply) => {
                    replies.extend(waiting.remove(&node).map(|_| (node, (reply, began.elapsed()))));
                }
                Heard::Connected => {}
            });
        }
        failed
            .into_iter()
            .chain(waiting)
            .for_each(|(node, why)| self.blame(node, Fault::Failed(why)));
        replies
    }
}
