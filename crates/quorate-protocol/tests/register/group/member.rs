//! An honest member: an acceptor, and a disk in memory.

use std::collections::BTreeMap;

use quorate_protocol::crypto::SecretKey;
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::{Bounds, State};
use quorate_protocol::formats::messages::{Ask, Body, Shown, Tell, Verdict};
use quorate_protocol::formats::votes::{AcceptedTree, Bitmap};
use quorate_protocol::record::Id;
use quorate_protocol::replica::SessionId;
use quorate_protocol::replica::acceptor::{
    Acceptance, Acceptor, Change, Changes, Notice, Settings, Top,
};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::Micros;

use super::{Reply, Request, Signed};
use crate::samples::{server, vote_knowing};

#[derive(Clone, Default)]
pub struct Disk {
    pub ceiling: Ballot,
    pub tops: BTreeMap<Id, (Held, State)>,
}

impl Disk {
    pub fn apply(&mut self, Changes { ceiling, keys }: Changes) {
        self.ceiling = ceiling.unwrap_or(self.ceiling);
        for (id, change) in keys {
            match change {
                Change::Top(Some(write), state) => drop(self.tops.insert(id, (write, state))),
                Change::Top(None, _) => drop(self.tops.remove(&id)),
                Change::State(fingerprint, state) => {
                    let top = self.tops.get_mut(&id).unwrap();
                    assert_eq!(top.0.rank().fingerprint, fingerprint);
                    top.1 = state;
                }
            }
        }
    }

    pub fn open(&self, settings: Settings, faults: Faults) -> Acceptor {
        let open = self.tops.iter().filter(|(_, (_, state))| *state != State::Final);
        let open =
            open.map(|(id, (write, state))| (*id, Top { rank: write.rank(), state: *state }));
        Acceptor::new(settings, faults, 1, self.ceiling.max(Ballot::first_of(Era::FIRST)), open)
    }
}

pub struct Member {
    index: usize,
    secret: SecretKey,
    faults: Faults,
    settings: Settings,
    pub acceptor: Acceptor,
    pub disk: Disk,
    pub starts: u32,
    in_flight: Option<Changes>,
    replies: Vec<(SessionId, Reply)>,
}

impl Member {
    pub fn new(index: usize, faults: Faults, settings: Settings) -> Self {
        let (disk, secret) = (Disk::default(), server(index));
        let acceptor = disk.open(settings, faults);
        Self {
            index,
            secret,
            faults,
            settings,
            acceptor,
            disk,
            starts: 0,
            in_flight: None,
            replies: Vec::new(),
        }
    }

    pub fn restart(&mut self, keeps_commit: bool) {
        if let Some(changes) = self.in_flight.take().filter(|_| keeps_commit) {
            self.disk.apply(changes);
        }
        (self.acceptor, self.starts) =
            (self.disk.open(self.settings, self.faults), self.starts + 1);
    }

    fn tell(&mut self, session: SessionId, id: Id, tell: Tell) {
        let (ceiling, minimum) = (self.acceptor.ceiling(), self.acceptor.minimum());
        self.replies.push((
            session,
            Reply::Tell(id, Bounds { ceiling, minimum, ..Bounds::default() }, tell),
        ));
    }

    /// What it can say without reading its disk.
    fn fingerprint(&self, id: &Id) -> Box<Shown> {
        let stored = self.disk.tops.get(id).map(|(write, _)| write.rank());
        let bound = |stored: Rank| Rank { ballot: self.acceptor.unlisted_bound(), ..stored };
        let unlisted = Top { rank: stored.map_or(Rank::ABSENT, bound), state: State::Final };
        let Top { rank, state } = self.acceptor.durable_top(id).unwrap_or(unlisted);
        assert_eq!(rank.fingerprint, stored.unwrap_or(Rank::ABSENT).fingerprint);
        assert!(stored.is_none_or(|stored| stored.ballot <= rank.ballot));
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
            matches!(verdict, Verdict::Queued | Verdict::Promised).then(|| self.fingerprint(&id));
        if let (Some(shown), Verdict::Promised) = (&mut shown, verdict) {
            shown.body = self.acceptor.durable_write(&id).map(|write| Body::Value(write.write()));
        }
        self.tell(session, id, Tell::Verdict { ballot, verdict, tail, shown });
    }

    pub fn handle(&mut self, now: Micros, session: SessionId, request: Request) {
        match request {
            Request::Ceiling(ceiling) => self.acceptor.raise_ceiling(ceiling),
            Request::Batch(batch) => {
                self.acceptor.accept(now, Some(session), &batch, Bitmap::all(batch.writes().len()));
            }
            Request::Votes(votes) => self.acceptor.learn_votes(&votes),
            Request::Ask(id, Ask::Read { round, wants_value }) => {
                let mut shown = self.fingerprint(&id);
                if let Some((write, _)) = self.disk.tops.get(&id) {
                    let body = if wants_value {
                        Body::Value(write.write())
                    } else {
                        Body::Header(write.link().clone())
                    };
                    (shown.top, shown.body, shown.proof) =
                        (write.rank(), Some(body), Some(write.signed().proof));
                }
                self.acceptor
                    .certified(&id)
                    .into_iter()
                    .for_each(|it| self.tell(session, id, Tell::Certified(it)));
                self.tell(session, id, Tell::Shown(round, shown));
            }
            Request::Ask(id, Ask::Prepare(prepare)) => {
                let (verdict, tail) = self.acceptor.prepare(now, session, id, prepare);
                self.verdict(session, id, prepare.ballot, verdict, tail);
            }
            Request::Ask(id, Ask::HandBack(recall)) => {
                self.acceptor.hand_back(now, session, id, recall)
            }
            Request::Ask(id, Ask::Leave(ballot)) => self.acceptor.leave(now, session, id, ballot),
            Request::Ask(id, Ask::Watch(least)) => self.acceptor.watch(now, session, id, least),
            Request::Ask(id, Ask::Headers { from, until }) => {
                self.tell(session, id, Tell::Headers(self.acceptor.headers(&from, until)));
            }
        }
    }

    pub fn begin_commit(&mut self) -> bool {
        let is_due = self.in_flight.is_none() && self.acceptor.wants_commit();
        if is_due {
            self.in_flight = Some(self.acceptor.take_changes());
        }
        is_due
    }

    /// Returns the writes that it votes for.
    pub fn synced(&mut self, now: Micros, signed: &mut Signed) -> Vec<Held> {
        self.disk.apply(self.in_flight.take().unwrap());
        let mut voted = Vec::new();
        for Acceptance { session, batch, accepted, tails } in self.acceptor.landed(now) {
            let subject = AcceptedTree::new(batch.tree(), accepted).unwrap().subject();
            let vote =
                vote_knowing(&self.secret, self.index, &vec![1; 3 * self.faults.0 + 1], subject);
            signed.votes.get_mut(&batch.root()).unwrap().votes.push((accepted, vote.clone()));
            self.replies.push((
                session.unwrap(),
                Reply::Vote { root: batch.root(), accepted, tails, vote },
            ));
            voted.extend(accepted.iter().map(|index| Held::Batched(batch.clone(), index)));
        }
        voted
    }

    pub fn poll(&mut self, now: Micros) -> Vec<(SessionId, Reply)> {
        let mut notices = Vec::new();
        self.acceptor.poll(now, &mut notices);
        for notice in notices {
            match notice {
                Notice::Verdict { session, id, ballot, verdict, tail } => {
                    self.verdict(session, id, ballot, verdict, tail)
                }
                Notice::Certified(session, it) => {
                    self.tell(session, it.certificate.key.id, Tell::Certified(it))
                }
                Notice::WantVotes(session, root) => {
                    self.replies.push((session, Reply::WantVotes(root)))
                }
            }
        }
        std::mem::take(&mut self.replies)
    }
}
