//! Judges each replica by what it does: it must show real writes of real keys, and finish a commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::messages::{self, Ask, Round, Tell};
use quorate_protocol::map::{GroupId, Map, Node, NodeId};
use quorate_protocol::record::Id;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::status::{Cause, Status};
use quorate_protocol::wire::{Lookup, Refusal, Reply, Request, RequestId};
use rand::RngExt;

use super::ordinary::{Shown, lasting_dissents};
use super::sampler::{SAMPLE, Sampler};
use super::tops::{Preamble, Tops};
use super::{Admin, Answers, Excuse, Fault, Finding, Heard, Problem, RETRY, Step, status_in, tap};
use crate::Client;

/// An honest replica shows a top without its value only in the moment when a commit replaces it. So it
/// does not do that this often for one top, over half a timeout.
const WITHHOLDINGS: usize = 10;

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

impl Checkup {
    /// Whether an honest server says that the namespace waits for its owner. No read can be tested then.
    pub fn is_closed(&self, map: &Map) -> bool {
        let says_so = |node: &&NodeId| {
            let status = self.statuses.get(*node).and_then(|it| it.as_ref().ok());
            status.is_some_and(|it| it.stuck.iter().any(|it| it.cause == Cause::Closed))
        };
        map.layout
            .groups
            .values()
            .any(|members| members.iter().filter(says_so).count() > map.faults())
    }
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
            // A session is shown each credential only once.
            self.unlock();
            let map = self.map.clone();
            let preamble = Preamble::new(map.cluster, namespace);
            let (found, stored, times) = Default::default();
            let checkup =
                Exam { admin: self, map: &map, timeout, preamble, found, stored, times }.run(live);
            // Only the operator can make an epoch, so this ends.
            if self.map.epoch() == map.epoch() {
                return checkup;
            }
        }
    }
}

/// One checkup, under one map. It goes in rounds of one request to each replica, so large values
/// cost little, and a replica that fails a round is left out of the later ones.
struct Exam<'a> {
    admin: &'a mut Admin,
    map: &'a Map,
    timeout: Duration,
    preamble: Preamble,
    found: Checkup,
    /// The keys that were read, and that f+1 members hold.
    stored: BTreeSet<Id>,
    /// How long each replica's reads took.
    times: BTreeMap<NodeId, Vec<Duration>>,
}

/// The keys on which replicas lag, each with the rank that was chosen and those that lacked it.
type Arrears = BTreeMap<Id, (Rank, Vec<NodeId>)>;

fn lookup(request: RequestId, reads: Vec<Id>) -> Request {
    Request::Lookup {
        request,
        lookup: Lookup { reads, ..Lookup::default() }.into(),
        values: (0, 0),
    }
}

/// Whether `reply` answers `asked`.
fn answers(asked: &Request, reply: &Reply) -> bool {
    match (asked, reply) {
        (
            Request::Ask(_, Ask::Read { round, .. }),
            Reply::Tell { tell: Tell::Shown(it, _), .. },
        ) => round == it,
        (Request::Ask(asked, _), Reply::Declined { id, .. }) => asked == id,
        _ => asked.id().is_some() && asked.id() == reply.request(),
    }
}

impl Exam<'_> {
    fn run(mut self, live: Option<&Client>) -> Checkup {
        let request = self.admin.next_request();
        let nodes = self.map.nodes.clone();
        self.found.statuses =
            self.open(nodes.clone(), Request::Status { request }, |it| status_in(it, request));
        self.admin.mark_forks(nodes, &mut self.found.statuses, self.timeout);
        for (&node, status) in &self.found.statuses {
            if let Ok(Status { standing, .. }) = status
                && self.map.layout.group_with(node).is_some()
                && (standing.is_voting() && !standing.adopting && !standing.is_restored)
                && standing.epoch == self.map.epoch()
            {
                self.found.findings.insert(node, Finding::default());
                self.admin.endpoint.send(node, &Request::Sync);
            }
        }
        if self.found.is_closed(self.map) {
            return self.found;
        }
        let sample = self.choose_keys();
        let (arrears, undisputed) = self.read(sample);
        self.await_commits();
        self.await_repair(arrears);
        self.reopen_as_a_client();
        self.compare(&undisputed, Self::look_up);
        if let Some(client) = live {
            let ids = tap::sample(client, self.timeout);
            self.compare(&ids, |exam, ids| tap::read(client, ids, exam.timeout));
        }
        for (node, mut times) in self.times {
            times.sort_unstable();
            self.found.findings.entry(node).or_default().read_time = Some(times[times.len() / 2]);
        }
        Checkup { keys: self.stored.len(), ..self.found }
    }

    /// Sends the first request of each session, and returns what `judge` first makes of the replies.
    fn open<T>(
        &mut self,
        nodes: BTreeMap<NodeId, Node>,
        request: Request,
        judge: impl Fn(Reply) -> Option<T>,
    ) -> Answers<T> {
        let hear = |node, reply| {
            self.preamble.hear(node, &reply);
            judge(reply).map_or(Step::Ignore, Step::Finish)
        };
        self.admin.ask_until(nodes, &[request], self.timeout, hear, |_| false)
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
        let all = &self.found.statuses;
        Excuse::of(all[&node].as_ref().ok()?, all)
    }

    /// Blames the replicas whose `ordinary` answers keep differing from their peers'.
    ///
    /// A fingerprint can't tell a lie from a write that is undecided or dead. So it reads those keys in
    /// full, and blames only where all members then agree and the ordinary answers still differ.
    fn compare(&mut self, ids: &[Id], ordinary: impl Fn(&mut Self, &[Id]) -> Shown) {
        let (quorum, mut sample) = (self.map.quorum(), BTreeMap::<GroupId, Vec<Id>>::new());
        let dissents = lasting_dissents(ids, quorum, self.timeout, |ids| ordinary(self, ids));
        if dissents.is_empty() {
            return;
        }
        for id in BTreeSet::from_iter(dissents.iter().map(|(_, id)| *id)) {
            sample.entry(self.map.layout.group_of(&id)).or_default().push(id);
        }
        let (arrears, undisputed) = self.read(sample);
        let again =
            lasting_dissents(&undisputed, quorum, self.timeout / 4, |ids| ordinary(self, ids));
        for node in self.sound() {
            let keys = again.iter().filter(|it| it.0 == node && dissents.contains(it)).count();
            if keys > 0 {
                self.blame_unless_behind(node, keys, Fault::Inconsistent);
            }
        }
        self.await_repair(arrears);
    }

    /// Opens new sessions, which make only the requests of gets.
    fn reopen_as_a_client(&mut self) {
        self.admin.unlock();
        let probe = lookup(self.admin.next_request(), Vec::new());
        let nodes = self.sound().into_iter().map(|id| (id, self.map.nodes[&id].clone())).collect();
        let is_found = |reply| matches!(reply, Reply::Found { .. }).then_some(());
        for (node, answer) in self.open(nodes, probe, is_found) {
            answer.unwrap_or_else(|why| self.blame(node, Fault::Failed(why)));
        }
    }

    /// Asks for these keys' fingerprints, as a get does.
    fn look_up(&mut self, ids: &[Id]) -> Shown {
        let layout = &self.map.layout;
        let own = |node| {
            let is_own = |id: &Id| Some(layout.group_of(id)) == layout.group_with(node);
            Vec::from_iter(ids.iter().copied().filter(is_own))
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
                Request::List {
                    request,
                    slots,
                    cursor,
                    with_fingerprints: false,
                    since: Default::default(),
                }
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
        // A member lists nothing until a restore's era is complete. The reads show whether it serves.
        for finding in self.found.findings.values_mut() {
            finding.fault.take_if(|it| *it == Fault::Failed(Problem::Refused(Refusal::CatchingUp)));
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
        let (mut arrears, mut undisputed, mut began) = (Arrears::new(), Vec::new(), Instant::now());
        for n in 0..=SAMPLE {
            let sound = self.sound();
            for (id, tops) in self.read_round(sample.values().filter_map(|ids| ids.get(n))) {
                undisputed.extend(tops.is_undisputed().then_some(id));
                self.stored.extend(tops.is_stored().then_some(id));
                self.blame_forgers(id, &tops);
                if let Some(chosen) = tops.chosen() {
                    let lagging = tops.by_node.keys().copied().filter(|it| tops.lacks(*it, chosen));
                    arrears.insert(id, (chosen, lagging.collect()));
                }
            }
            // A replica that has just failed must not use up the others' time.
            if self.sound() != sound {
                began = Instant::now();
            }
            if began.elapsed() > self.timeout / 2 && n > self.map.faults() {
                break;
            }
        }
        (arrears, undisputed)
    }

    /// A write that no known writer signed must have been chosen, which a later round would show.
    fn blame_forgers(&mut self, id: Id, tops: &Tops) {
        let doubtful = tops.doubtful();
        for (_, later) in self.read_round(doubtful.first().map(|_| &id)) {
            for &(node, _) in doubtful.iter().filter(|(_, rank)| later.refutes(*rank)) {
                self.blame(node, Fault::Invalid);
            }
        }
    }

    /// Reads the last of `ids` in each group, from all its sound members.
    fn read_round<'i>(&mut self, ids: impl IntoIterator<Item = &'i Id>) -> Vec<(Id, Tops)> {
        let (layout, faults) = (&self.map.layout, Faults(self.map.faults()));
        let ids = BTreeMap::from_iter(ids.into_iter().map(|id| (layout.group_of(id), *id)));
        let ask = |node| Some((node, *ids.get(&layout.group_with(node)?)?));
        let asks = BTreeMap::from_iter(self.sound().into_iter().filter_map(ask));
        let read = |node, request| {
            Request::Ask(asks[&node], Ask::Read { round: Round(request), wants_value: true })
        };
        let mut shown = BTreeMap::<Id, BTreeMap<_, _>>::new();
        for (node, (reply, time)) in self.round(asks.keys().copied().collect(), read) {
            if let Reply::Tell { tell: Tell::Shown(_, top), .. } = reply
                && let Some(top) = self.preamble.check(node, asks[&node], *top)
            {
                shown.entry(asks[&node]).or_default().insert(node, top);
                self.times.entry(node).or_default().push(time);
            } else {
                self.blame(node, Fault::Invalid);
            }
        }
        shown.into_iter().map(|(id, tops)| (id, Tops::new(faults, tops))).collect()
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
            arrears.retain(|_, (_, nodes)| {
                nodes.retain(|node| sound.contains(node));
                !nodes.is_empty()
            });
            if arrears.is_empty() {
                return;
            }
            let mut is_behind = false;
            for (id, tops) in self.read_round(arrears.keys()) {
                let (owed, nodes) = arrears.get_mut(&id).expect("only those keys were read");
                nodes.retain(|node| tops.lacks(*node, *owed));
                is_behind |= !nodes.is_empty();
                for node in nodes.clone().into_iter().filter(|_| is_late) {
                    let keys = arrears.values().filter(|(_, nodes)| nodes.contains(&node)).count();
                    self.blame_unless_behind(node, keys, Fault::Stale);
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
    /// after a refusal or a top without its value, and blames those that have given no answer by the end.
    fn round(
        &mut self,
        waiting: BTreeSet<NodeId>,
        question: impl Fn(NodeId, RequestId) -> Request,
    ) -> BTreeMap<NodeId, (Reply, Duration)> {
        let (request, began) = (self.admin.next_request(), Instant::now());
        let asked = BTreeMap::from_iter(waiting.iter().map(|&it| (it, question(it, request))));
        let mut due: BTreeMap<_, _> = waiting.iter().map(|&node| (node, began)).collect();
        let mut waiting: BTreeMap<_, _> =
            waiting.into_iter().map(|n| (n, Problem::Silent)).collect();
        let (mut replies, mut failed) = (BTreeMap::new(), Vec::new());
        let mut withheld = BTreeMap::new();
        let mut may_be_passing = |node, shown: &messages::Shown| {
            let times: &mut usize = withheld.entry((node, shown.top.fingerprint)).or_default();
            *times += 1;
            (shown.body.is_none() && !shown.top.is_absent())
                && (*times < WITHHOLDINGS || began.elapsed() < self.timeout / 2)
        };
        while !waiting.is_empty()
            && began.elapsed() < self.timeout
            && self.admin.map.epoch() == self.map.epoch()
        {
            for (node, _) in due.extract_if(.., |_, at| *at <= Instant::now()) {
                self.admin.endpoint.send(node, &asked[&node]);
            }
            self.admin.exchange(RETRY, |node, heard| match heard {
                Heard::Ended(problem) => {
                    failed.extend(waiting.remove(&node).map(|_| (node, problem)))
                }
                Heard::Reply(reply) if !asked.get(&node).is_some_and(|it| answers(it, &reply)) => {
                    self.preamble.hear(node, &reply)
                }
                Heard::Reply(Reply::Refused { why, .. } | Reply::Declined { why, .. }) => {
                    waiting.entry(node).and_modify(|problem| *problem = Problem::Refused(why));
                    due.insert(node, Instant::now() + RETRY);
                }
                Heard::Reply(Reply::Tell { tell: Tell::Shown(_, shown), .. })
                    if may_be_passing(node, &shown) =>
                {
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
