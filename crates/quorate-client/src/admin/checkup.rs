//! Judges each replica by what it does: it must show real records of real keys, and finish a commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use quorate_protocol::map::{GroupId, Map, NodeId};
use quorate_protocol::record::{Id, Key, Namespace, Stamp};
use quorate_protocol::status::Status;
use quorate_protocol::verifier::Verifier;
use quorate_protocol::wire::{Answer, Lookup, Reply, Request, RequestId, Want};
use rand::RngExt;

use super::ordinary::{Shown, lasting_dissents};
use super::sampler::{SAMPLE, Sampler};
use super::{Admin, Answers, Excuse, Fault, Finding, Heard, Problem, RETRY, Step, status_in, tap};
use crate::Client;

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

impl Admin {
    /// Asks every server for its report, and tests those that say they vote. Each step waits for at
    /// most `timeout`. It writes no key.
    ///
    /// The reads are of the credential's namespace. The operator's key has none, and so gets only
    /// the reports.
    pub fn checkup(&mut self, timeout: Duration) -> Checkup {
        self.examine(None, timeout)
    }

    /// [`Admin::checkup`], which also samples the keys that `live` uses for one `timeout`, and has it get
    /// those again. That finds a liar which tells a checkup's sessions from an application's. Make one
    /// such call at a time for each client.
    pub fn checkup_beside(&mut self, live: &Client, timeout: Duration) -> Checkup {
        self.examine(Some(live), timeout)
    }

    fn examine(&mut self, live: Option<&Client>, timeout: Duration) -> Checkup {
        let Some(namespace) = self.credential.as_ref().map(|c| c.holder().namespace) else {
            return Checkup { statuses: self.statuses(timeout), ..Checkup::default() };
        };
        loop {
            // A session is shown each credential and rotation only once.
            self.unlock();
            let map = self.map.clone();
            let verifier = Verifier::new(map.cluster, rand::random());
            let signers = Signers { map: &map, namespace, verifier, oldest: 0, latest: None };
            let found = Checkup::default();
            let checkup = Exam { admin: self, map: &map, timeout, signers, found }.run(live);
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
    /// The generation of the latest rotation, and whether that is complete.
    latest: Option<(u32, bool)>,
}

impl Signers<'_> {
    fn hear(&mut self, reply: &Reply) {
        match reply {
            Reply::Writer(credential) if credential.holder().namespace == self.namespace => {
                self.verifier.learn_writer(credential);
            }
            Reply::Rotation { decree, .. }
                if decree.namespace == self.namespace
                    && Some((decree.generation, decree.complete)) > self.latest
                    && decree.is_valid(&self.map.cluster) =>
            {
                self.oldest = self.oldest.max(decree.generations().oldest());
                self.latest = Some((decree.generation, decree.complete));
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
    fn run(mut self, live: Option<&Client>) -> Checkup {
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
        let (arrears, undisputed) = self.read(sample);
        self.await_commits();
        self.await_repair(arrears);
        self.read_as_a_client(&undisputed);
        if let Some(client) = live {
            let (ids, timeout) = (tap::sample(client, self.timeout), self.timeout);
            let read = |ids: &[Id]| tap::read(client, ids, timeout);
            self.blame_dissents(lasting_dissents(&ids, self.map.quorum(), timeout, read));
        }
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

    /// Blames a replica that differs from its peers on so many `keys`, unless there is a cause for that.
    fn blame_unless_behind(&mut self, node: NodeId, keys: usize, fault: Fault) {
        // A cause may have ended or arisen since the checkup began, so either report will do.
        let cause = self.excuse(node).or_else(|| {
            let report = |_, request| Request::Status { request };
            if let (Reply::Status { status, .. }, _) =
                self.round([node].into(), report).remove(&node)?
            {
                self.found.statuses.insert(node, Ok(*status));
            }
            self.excuse(node)
        });
        self.blame(node, cause.map_or(fault, |cause| Fault::Behind { keys, cause }));
    }

    fn excuse(&self, node: NodeId) -> Option<Excuse> {
        let (all, is_rotating) =
            (&self.found.statuses, matches!(self.signers.latest, Some((_, false))));
        Excuse::of(all[&node].as_ref().ok()?, all, is_rotating)
    }

    fn blame_dissents(&mut self, dissents: BTreeMap<NodeId, usize>) {
        let sound = self.sound();
        for (node, keys) in dissents.into_iter().filter(|(node, _)| sound.contains(node)) {
            self.blame_unless_behind(node, keys, Fault::Inconsistent);
        }
    }

    /// Reads keys again, over new sessions that make only the requests of gets.
    fn read_as_a_client(&mut self, ids: &[Id]) {
        let lookup = |request, reads| Request::Lookup {
            request,
            lookup: Lookup { reads, ..Lookup::default() }.into(),
            values: (0, 0),
        };
        self.admin.unlock();
        let (map, request) = (self.map, self.admin.next_request());
        let nodes = self.sound().into_iter().map(|id| (id, map.nodes[&id].clone())).collect();
        let is_found = |reply| match reply {
            Reply::Found { .. } => Step::Finish(()),
            _ => Step::Ignore,
        };
        for (node, answer) in
            self.admin.ask(nodes, &[lookup(request, Vec::new())], self.timeout, is_found)
        {
            answer.unwrap_or_else(|why| self.blame(node, Fault::Failed(why)));
        }
        let dissents = lasting_dissents(ids, map.quorum(), self.timeout, |ids| {
            let own = |node| {
                let group = map.layout.group_with(node);
                Vec::from_iter(
                    ids.iter().copied().filter(|id| Some(map.layout.group_of(id)) == group),
                )
            };
            let mut shown = Shown::new();
            for (node, (reply, _)) in self.round(self.sound(), |node, id| lookup(id, own(node))) {
                match (reply, own(node)) {
                    (Reply::Found { found, .. }, ids) if found.fingerprints.len() == ids.len() => {
                        for (id, answer) in ids.into_iter().zip(found.fingerprints) {
                            shown.entry(id).or_default().insert(node, answer);
                        }
                    }
                    _ => self.blame(node, Fault::Invalid),
                }
            }
            shown
        });
        self.blame_dissents(dissents);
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

    /// Reads one key of each group at a time, from all its members. Also returns the keys on which all agreed.
    fn read(&mut self, sample: BTreeMap<GroupId, Vec<Id>>) -> (Arrears, Vec<Id>) {
        let mut undisputed = Vec::new();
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
                // a rotation, a member that lacks an old record stays behind until the key is carried.
                let Some(&(least, _)) = stamps.iter().rev().nth(self.map.faults()) else {
                    continue;
                };
                undisputed.extend(stamps.iter().all(|(stamp, _)| *stamp == least).then_some(id));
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
        (arrears, undisputed)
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
                        self.blame_unless_behind(node, arrears[&node].len(), Fault::Stale);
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
