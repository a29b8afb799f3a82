//! The clients and the two groups of replicas, and the delivery of one request.

use std::ops::Range;

use crate::client::Client;
use crate::context::{Context, trace};
use crate::liar;
use crate::replica::{Replica, Request, Status};
use crate::rng::Rng;
use crate::signed::{Ballot, Endorsement, Horizon, Signed};
use crate::tally::{Answer, Move};
use crate::variant::Variant::{self, AsBuilt, HorizonMixesIncarnations, VoteCoversBatch};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Lying,
    Silent,
    Helpful,
}

#[derive(Clone, Copy, Debug)]
pub enum Asker {
    Client(usize),
    Replica(usize),
}

pub struct World {
    pub cx: Context,
    pub clients: Vec<Client>,
    /// The members of the first group, and then those of the group to which the key may move.
    pub replicas: Vec<Replica>,
    /// So many members of each group are honest. The rest, which come last, lie.
    pub honest: usize,
    /// So many of those are running. The rest have stopped for good.
    pub running: usize,
    pub conduct: Conduct,
    pub map: Move,
    pub last_incarnation: u8,
}

impl World {
    pub fn new(variant: Variant, f: usize, seed: u64, is_traced: bool) -> Self {
        let (members, mut rng) = (3 * f + 1, Rng::new(seed));
        let honest = members - if rng.percent(80) { f } else { rng.below(f) };
        let mut replicas = vec![Replica::default(); 2 * members];
        let mut clients = vec![Client::default(); 3 + rng.below(3)];
        for (number, client) in clients.iter_mut().enumerate() {
            (client.number, client.ceiling) = (number as u8 + 1, Ballot::start_of(1));
            client.ballot_skew = rng.pick(&[0, 0, 0, 0, 20, -20, -10_000, 10_000]);
        }
        // Deadlines allow for one wrong clock among a client and its group.
        let (error, client) =
            (rng.pick(&[0, -20, 20, -300, 300, 1_000_000]), rng.below(clients.len()));
        if rng.percent(30) {
            clients[client].clock_error = error;
        } else {
            (0..2).for_each(|group| {
                replicas[group * members + rng.below(honest)].clock_error = error
            });
        }
        let (signed, history, restored_at) =
            (Signed::new(2 * members), Default::default(), Ballot::ZERO);
        let cx = Context {
            variant,
            f,
            now: 0,
            restored_at,
            floor: Ballot::ZERO,
            hurried: Ballot::ZERO,
            rounding: rng.pick(&[1, 1, 8, 40]),
            is_overridden: false,
            signed,
            history,
            rng,
            counted: vec![],
            takes_any_parent: false,
            is_traced,
        };
        for (at, replica) in replicas.iter_mut().enumerate() {
            replica.member = at % members;
            replica.seal_at(Ballot::start_of(1));
        }
        let (conduct, map) = (Conduct::Lying, Move::NotBegun);
        Self { cx, clients, replicas, honest, running: honest, conduct, map, last_incarnation: 0 }
    }

    pub fn owners(&self) -> usize {
        usize::from(self.map == Move::Switched)
    }

    pub fn running_in(&self, group: usize) -> Range<usize> {
        group * self.cx.members()..group * self.cx.members() + self.running
    }

    /// The running replicas that the map gives some work.
    pub fn active(&self) -> Vec<usize> {
        self.running_in(0)
            .chain(self.running_in(1).filter(|_| self.map != Move::NotBegun))
            .collect()
    }

    /// With the liars, so many honest members make a quorum.
    pub fn honest_quorum(&self) -> usize {
        self.honest - self.cx.f
    }

    fn group_asked_by(&self, asker: Asker) -> usize {
        match asker {
            Asker::Client(at) => self.clients[at].group,
            Asker::Replica(at)
                if matches!(self.replicas[at].status, Status::Joining | Status::Ready) =>
            {
                0
            }
            Asker::Replica(at) => at / self.cx.members(),
        }
    }

    /// Gives a client's request to a replica, which answers only if it votes on the key.
    pub fn deliver(&mut self, request: Request, to: usize) -> Option<Answer> {
        let replica = &mut self.replicas[to];
        let votes = replica.status == Status::Voting && replica.disk.map != Move::Switched;
        let answer = votes.then(|| replica.handle(request, &self.cx))?;
        trace!(self.cx, "  replica {to} answers {request:?}: {}", describe(&answer));
        self.vote_for_top(to);
        if let (Request::Accept(id), VoteCoversBatch) = (request, self.cx.variant) {
            self.vote(to, id);
        }
        Some(answer)
    }

    pub fn ask(&mut self, asker: Asker, member: usize) {
        let to = self.group_asked_by(asker) * self.cx.members() + member;
        match asker {
            Asker::Client(at) => {
                if let Some(answer) =
                    self.clients[at].request().and_then(|request| self.deliver(request, to))
                {
                    self.clients[at].hear(answer, &self.replicas[to].headers, &self.cx);
                }
            }
            Asker::Replica(at)
                if self.replicas[to].status == Status::Voting
                    || (self.replicas[at].status == Status::Merging
                        || self.replicas[at].status == Status::Voting && self.cx.is(AsBuilt))
                        && self.replicas[to].status == Status::Merging =>
            {
                if self.replicas[at].status == Status::Merging {
                    let fence = self.replicas[at].disk;
                    self.replicas[to].take_fence(&fence, &self.cx);
                }
                let answer = self.replicas[to].answer(&self.cx);
                trace!(self.cx, "  replica {to} shows replica {at}: {}", describe(&answer));
                self.replicas[at].hear(answer, &self.cx);
            }
            Asker::Replica(_) => {}
        }
    }

    /// The liars mostly tell one story, since that is what reaches a threshold.
    pub fn ask_liars(&mut self, asker: Asker) {
        let mut story = None;
        for member in self.honest..self.cx.members() {
            if story.is_none() || self.cx.rng.percent(10) {
                story = self.story_for(asker);
            }
            let Some(answer) = story.map(|it| Answer { member, ..it }) else { return };
            trace!(self.cx, "  liar {member} tells {asker:?}: {}", describe(&answer));
            let header = self.cx.rng.below(self.cx.signed.writes.len());
            match asker {
                Asker::Client(at) if self.clients[at].is_idle() => {}
                Asker::Client(at) => self.clients[at].hear(answer, &[header], &self.cx),
                Asker::Replica(at) => self.replicas[at].hear(answer, &self.cx),
            }
        }
    }

    fn story_for(&mut self, asker: Asker) -> Option<Answer> {
        let group = self.group_asked_by(asker);
        let honest = self.replicas[group * self.cx.members() + self.cx.rng.below(self.honest)]
            .answer(&self.cx);
        let map = if group == 0 { self.map } else { Move::NotBegun };
        let heard = match asker {
            Asker::Client(at) => &self.clients[at].round,
            Asker::Replica(at) => &self.replicas[at].pass,
        };
        match self.conduct {
            Conduct::Silent => None,
            Conduct::Helpful => Some(liar::echo(honest, map)),
            Conduct::Lying => {
                let map = self.cx.rng.pick(&[map, map, Move::NotBegun]);
                Some(liar::lie(honest, heard, map, self.cx.signed.horizons[group], &mut self.cx))
            }
        }
    }

    pub fn end_pass(&mut self, at: usize, may_stop_short: bool) -> Option<Ballot> {
        let before = (self.replicas[at].status, self.replicas[at].disk);
        let reached = self.replicas[at].end_pass(may_stop_short, &mut self.cx);
        self.replicas[at].drop_if_dead(&mut self.cx);
        let after = (self.replicas[at].status, self.replicas[at].disk);
        if before != after {
            trace!(
                self.cx,
                "replica {at} is now {:?}: {}",
                after.0,
                describe(&self.replicas[at].answer(&self.cx))
            );
        }
        reached
    }

    pub fn endorse(&mut self, at: usize) {
        let endorsement = self.replicas[at].endorse(&self.cx);
        self.cx.signed.endorsements[at].extend(endorsement);
    }

    /// Makes a horizon from one endorsement by each signer, the latest or any. Liars supply the rest of the quorum.
    pub fn certify(&mut self, signers: &[usize], takes_latest: bool) -> Option<Horizon> {
        let members = self.cx.members();
        let mut chosen: Vec<(usize, Endorsement)> = vec![];
        for &signer in signers {
            let all = &self.cx.signed.endorsements[signer];
            let latest = *all.last()?;
            chosen.push((
                signer % members,
                if takes_latest { latest } else { self.cx.rng.pick(all) },
            ));
        }
        let is_superseded = |&(member, own): &(usize, Endorsement)| {
            chosen.iter().any(|(_, other)| other.known[member] > own.known[member])
        };
        if chosen.iter().any(is_superseded) && !self.cx.is(HorizonMixesIncarnations) {
            return None;
        }
        let ballot = chosen.iter().map(|(_, it)| it.watermark).min()?;
        let horizon = Horizon { ballot, time: chosen.iter().map(|(_, it)| it.clock).min()? };
        trace!(self.cx, "replicas {signers:?} certify {horizon:?}");
        self.cx.signed.horizons[signers[0] / members..]
            .iter_mut()
            .for_each(|best| best.raise(horizon));
        Some(horizon)
    }
}

fn describe(answer: &Answer) -> String {
    let Answer {
        is_granted, top, claim, marked, seal, watermark, endorsed, horizon, known, ..
    } = answer;
    let (verdict, horizon) = (if *is_granted { "yes" } else { "no" }, horizon.ballot);
    format!(
        "{verdict}, top {top} {claim:?}, mark {marked:?}, \
         seal {seal:?}, watermark {watermark:?}, endorsed {endorsed:?}, horizon {horizon:?}, knows {:?}",
        &known[..5]
    )
}
