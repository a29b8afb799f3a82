//! An honest member: real passes and acceptors on a disk in memory. It does what a replica must do for them.

use std::collections::{BTreeMap, BTreeSet};

use quorate_member::SessionId;
use quorate_member::acceptor::{Acceptance, Acceptor, Notice, Top};
use quorate_member::pass::{self, Output, Part, Passes, Settings, Start, Stored};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::{Bounds, State};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::messages::{Ask, Body, Shown, Tell, Verdict};
use quorate_protocol::formats::votes::{AcceptedTree, Bitmap};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::storage::writes::{Change, WriteStore};
use quorate_protocol::time::{Micros, Now};

use super::{Disk, Reply, Request, Signed};
use crate::samples::{NAMESPACE, NAMESPACES, cluster, server, vote_by};

/// What the operator and the namespaces' owner have signed. A member learns it when it starts.
#[derive(Clone, Copy, Default)]
pub struct Orders {
    /// The last hurried era.
    pub era: Option<Era>,
    /// The era and the floor of the last restore.
    pub restore: Option<(Era, Ballot)>,
    pub is_overridden: bool,
}

enum Commit {
    Writing(Vec<Part>, BTreeMap<NodeId, u32>),
    /// The store shows it, and the replica has yet to hear so.
    Shown,
}

pub struct Member {
    pub node: usize,
    secret: SecretKey,
    settings: Settings,
    pub group: pass::Group,
    pub passes: Passes,
    pub disk: Disk,
    /// The incarnations that it has learned.
    known: BTreeMap<NodeId, u32>,
    /// Its condition when it last began to merge, until that is over.
    pub merge: Option<Condition>,
    pub starts: u32,
    /// Every write that it has ever accepted.
    pub accepted: BTreeSet<Fingerprint>,
    /// How far its wall clock is ahead.
    pub lead: i64,
    commit: Option<Commit>,
    replies: Vec<(SessionId, Reply)>,
}

impl Member {
    /// It has yet to [start](Member::start).
    pub fn new(node: usize, group: pass::Group, settings: Settings, disk: Disk) -> Self {
        let secret = server(node);
        Self {
            passes: passes(node, &secret, &group, settings, &disk, 0),
            node,
            secret,
            settings,
            group,
            disk,
            known: BTreeMap::new(),
            merge: None,
            starts: 0,
            accepted: BTreeSet::new(),
            lead: 0,
            commit: None,
            replies: Vec::new(),
        }
    }

    pub fn cut_power(&mut self, keeps_commit: bool) {
        if keeps_commit {
            self.write_commit();
        }
        self.commit = None;
    }

    /// Starts on its disk, and merges in a new incarnation if it is given one.
    pub fn start(&mut self, now: Micros, orders: Orders, merge: Option<(Condition, u32)>) {
        (self.starts, self.known) = (self.starts + 1, self.disk.incarnations.clone());
        self.replies.clear();
        self.passes =
            passes(self.node, &self.secret, &self.group, self.settings, &self.disk, self.starts);
        for namespace in NAMESPACES {
            let new =
                || (Ledger::new(merge.map_or(Condition::Voting, |it| it.0)), Default::default());
            let (mut ledger, certificates) =
                self.disk.ledgers.get(&namespace).cloned().unwrap_or_else(new);
            orders.restore.into_iter().for_each(|(era, floor)| ledger.restore(era, floor));
            let open =
                self.disk.open_tops().unwrap().into_iter().filter(|it| it.0.namespace == namespace);
            let open = open.map(|(key, rank, state)| (key.id, Top { rank, state })).collect();
            self.passes.open(now, &self.disk, namespace, Stored { ledger, certificates, open });
        }
        self.obey(now, orders);
        if let Some((condition, number)) = merge {
            self.begin_merge(condition, number, false);
        }
    }

    pub fn begin_merge(&mut self, condition: Condition, number: u32, is_provisional: bool) {
        self.known.insert(NodeId(self.node as u32), number);
        self.passes.begin_merge(condition, number, is_provisional);
        self.merge = Some(condition);
    }

    pub fn obey(&mut self, now: Micros, orders: Orders) {
        self.passes.set_overridden(orders.is_overridden);
        for (era, namespace) in
            orders.era.into_iter().flat_map(|era| NAMESPACES.map(|it| (era, it)))
        {
            self.passes.enter_era(now, &namespace, era, true);
        }
    }

    pub fn regroup(&mut self, group: pass::Group) {
        self.group = group.clone();
        self.passes.regroup(group);
    }

    /// Takes in the incarnations that come ahead of a peer's message.
    pub fn learn(&mut self, shown: &BTreeMap<NodeId, u32>) {
        for (&node, &number) in shown.iter().filter(|(node, _)| node.0 as usize != self.node) {
            let known = self.known.entry(node).or_default();
            *known = number.max(*known);
            self.passes.learn_incarnation(node, number);
        }
    }

    /// The incarnation numbers on its disk, in its group's order.
    pub fn numbers(&self) -> Vec<u32> {
        self.group.scope.members.iter().map(|(node, _)| self.disk.incarnations[node]).collect()
    }

    pub fn votes(&self) -> bool {
        self.passes.votes(&NAMESPACE)
    }

    pub fn acceptor(&self) -> &Acceptor {
        self.passes.acceptor(&NAMESPACE).unwrap()
    }

    pub fn bounds(&self) -> Bounds {
        self.passes.bounds(&NAMESPACE).unwrap()
    }

    pub fn top(&self, key: &Key) -> Top {
        self.passes.top(&self.disk, key).unwrap()
    }

    pub fn progress(&self, now: Micros, namespace: Namespace) -> pass::Progress {
        self.passes.progress(now, &self.disk, &namespace).unwrap()
    }

    fn tell(&mut self, session: SessionId, id: Id, tell: Tell) {
        self.replies.push((session, Reply::Tell(id, self.bounds(), tell)));
    }

    /// What it can say without reading its disk.
    fn fingerprint(&self, id: Id) -> Box<Shown> {
        let Top { rank, state } = self.top(&Key { namespace: NAMESPACE, id });
        Box::new(Shown { top: rank, state, body: None, proof: None })
    }

    fn verdict(
        &mut self,
        session: SessionId,
        id: Id,
        ballot: Ballot,
        verdict: Verdict,
        tail: Ballot,
    ) {
        let mut shown =
            matches!(verdict, Verdict::Queued | Verdict::Promised).then(|| self.fingerprint(id));
        if let (Some(shown), Verdict::Queued) = (&mut shown, verdict) {
            shown.top = self.acceptor().bound_for_queued(&id, shown.top);
        }
        if let (Some(shown), Verdict::Promised) = (&mut shown, verdict) {
            shown.body = self.acceptor().durable_write(&id).map(|write| Body::Value(write.write()));
        }
        self.tell(session, id, Tell::Verdict { ballot, verdict, tail, shown });
    }

    pub fn handle(&mut self, now: Micros, session: SessionId, request: Request) {
        match request {
            Request::Ceiling(ceiling) => self.passes.raise_ceiling(now, ceiling),
            Request::Batch(batch) => {
                let namespace = batch.writer().namespace;
                let wanted =
                    Bitmap::all(batch.writes().len() * usize::from(self.passes.votes(&namespace)));
                self.passes.note_clients(now, batch.writes().len() as u64);
                self.passes.acceptor_mut(&namespace).unwrap().accept(
                    now,
                    Some(session),
                    &batch,
                    wanted,
                );
            }
            Request::Votes(votes) => self.passes.hear_votes(&NAMESPACE, &votes.into()),
            Request::Ask(id, ask) if self.votes() => self.answer(now, session, id, ask),
            Request::Ask(..) => {}
        }
    }

    fn answer(&mut self, now: Micros, session: SessionId, id: Id, ask: Ask) {
        let acceptor = self.passes.acceptor_mut(&NAMESPACE).unwrap();
        match ask {
            Ask::Read { round, wants_value } => {
                let (certified, mut shown) = (acceptor.certified(&id), self.fingerprint(id));
                let stored =
                    self.disk.top(&Key { namespace: NAMESPACE, id }).map(|(write, _)| write);
                if let Some(write) =
                    stored.filter(|it| it.rank().fingerprint == shown.top.fingerprint)
                {
                    let body = match wants_value {
                        true => Body::Value(write.write()),
                        false => Body::Header(write.link().clone()),
                    };
                    (shown.top, shown.body, shown.proof) =
                        (write.rank(), Some(body), Some(write.signed().proof));
                }
                certified.into_iter().for_each(|it| self.tell(session, id, Tell::Certified(it)));
                self.tell(session, id, Tell::Shown(round, shown));
            }
            Ask::Prepare(prepare) => {
                let (verdict, tail) = acceptor.prepare(now, session, id, prepare);
                self.verdict(session, id, prepare.ballot, verdict, tail);
            }
            Ask::HandBack(recall) => acceptor.hand_back(now, session, id, recall),
            Ask::Leave(ballot) => acceptor.leave(now, session, id, ballot),
            Ask::Watch(least) => acceptor.watch(now, session, id, least),
            Ask::Headers { from, until } => {
                let headers = acceptor.headers(&from, until);
                self.tell(session, id, Tell::Headers(headers));
            }
        }
    }

    pub fn begin_commit(&mut self, now: Micros) -> bool {
        let is_due = self.commit.is_none() && self.passes.commit_by() <= now;
        if is_due {
            self.commit = Some(Commit::Writing(self.passes.take_commit(), self.known.clone()));
        }
        is_due
    }

    pub fn write_commit(&mut self) {
        if let Some(Commit::Writing(parts, known)) = self.commit.replace(Commit::Shown) {
            for (_, change) in parts.iter().flat_map(|part| &part.update.keys) {
                if let Change::Top(Some(write), State::Accepted) = change {
                    self.accepted.insert(write.rank().fingerprint);
                }
            }
            parts.into_iter().for_each(|part| self.disk.apply(part));
            self.disk.incarnations = known;
        }
    }

    pub fn landed(&mut self, now: Micros, signed: &mut Signed) {
        self.commit = None;
        for Acceptance { session, batch, accepted, tails } in self.passes.landed(now, &self.disk) {
            let subject = AcceptedTree::new(batch.tree(), accepted).unwrap().subject();

            if let Some(session) = session {
                let vote =
                    vote_by(&self.secret, self.node, self.group.epoch, &self.numbers(), subject);
                let votes = signed.votes.get_mut(&batch.root()).unwrap();
                votes
                    .votes
                    .extend((votes.epoch == self.group.epoch).then(|| (accepted, vote.clone())));
                self.replies
                    .push((session, Reply::Vote { root: batch.root(), accepted, tails, vote }));
            }
        }
        let is_merged = |it: &Namespace| !self.progress(now, *it).is_merging;
        self.merge = self.merge.filter(|_| !NAMESPACES.iter().all(is_merged));
    }

    pub fn next_wake(&self) -> Micros {
        let commit = if self.commit.is_none() { self.passes.commit_by() } else { Micros::MAX };
        self.passes.next_wake().min(commit)
    }

    /// Returns its replies to clients, and all else that it has to do.
    pub fn poll(&mut self, now: Micros) -> (Vec<(SessionId, Reply)>, Vec<Output>) {
        let (mut outputs, mut rest) = (Vec::new(), Vec::new());
        let now = Now { steady: now, wall: now.saturating_add_signed(self.lead) };
        self.passes.poll(now, &self.disk, &mut outputs).unwrap();
        for output in outputs {
            match output {
                Output::Notice(namespace, _) if namespace != NAMESPACE || !self.votes() => {}
                Output::Notice(_, Notice::Verdict { session, id, ballot, verdict, tail }) => {
                    self.verdict(session, id, ballot, verdict, tail)
                }
                Output::Notice(_, Notice::Certified(session, it)) => {
                    self.tell(session, it.certificate.key.id, Tell::Certified(it))
                }
                Output::Notice(_, Notice::WantVotes(session, root)) => {
                    self.passes.use_kept_votes(&NAMESPACE, &root);
                    self.replies.push((session, Reply::WantVotes(root)))
                }
                other => rest.push(other),
            }
        }
        (std::mem::take(&mut self.replies), rest)
    }
}

fn passes(
    node: usize,
    secret: &SecretKey,
    group: &pass::Group,
    settings: Settings,
    disk: &Disk,
    starts: u32,
) -> Passes {
    Passes::new(Start {
        settings,
        cluster: cluster(),
        node: NodeId(node as u32),
        secret: secret.clone(),
        group: group.clone(),
        incarnations: disk.incarnations.clone(),
        seed: [(node as u32 + 16 * starts) as u8; 32],
        issuer: (node as u32 + 16 * starts).into(),
        serial: 0,
    })
}
