//! Ties the acceptor to sessions, records and the disk.

use super::line::{Suitor, Verdict};
use super::open_proposals::Room;
use crate::credential::Credential;
use crate::fact::{Fact, Topic};
use crate::proposal::{Ballot, Instance, Proposal, Reserve};
use crate::record::{Key, Stamp};
use crate::replica::log::staging::Waiter;
use crate::replica::session::budget::Account;
use crate::replica::state::Name;
use crate::replica::sync::follower::PENALTY;
use crate::replica::sync::peers::Follower;
use crate::replica::{Outcome, Replica};
use crate::storage::{Damaged, Storage};
use crate::wire::{Denial, Notice, Refusal, Reply};

/// What became of a proposal that a peer listed.
pub(crate) enum Merged {
    Taken,
    Forged,
    /// The peer's pass has been abandoned.
    NoRoom,
}

impl<S: Storage> Replica<S> {
    /// A ballot may be promised only under a ceiling that is on disk or on its way there.
    fn check_ceiling(&self, key: &Key, ballot: &Ballot) -> Outcome {
        match self.facts.get(&Topic::Ceiling(key.namespace)) {
            Some(fact) if Some(ballot.time) <= fact.ceiling() => Ok(()),
            // A rotation may have dropped the ceiling since the client sent it.
            _ if self.verifier.rotation(&key.namespace).is_some() => {
                Err(Refusal::Inapplicable.into())
            }
            _ => Err(Denial::Violation.into()),
        }
    }

    pub(crate) fn prepare(&mut self, suitor: Suitor) -> Outcome {
        self.check_serves(&suitor.key.id)?;
        self.check_ceiling(&suitor.key, &suitor.prepare.ballot)?;
        self.check_proposal_room(&suitor)?;
        let most = self.tuning.limits.session_prepares;
        match self.sessions.get(suitor.session) {
            Some(session)
                if session.in_line < most && self.acceptor.book(self.now.steady, &suitor.key) =>
            {
                session.in_line += 1
            }
            _ => return Err(Refusal::Unfinished.into()),
        }
        self.tell_successor(&suitor);
        self.acceptor.prepare(self.now.steady, suitor);
        Ok(())
    }

    /// An update that could not be accepted is refused before it has signed anything. A pursuit, or
    /// a prepare that will find a proposal to finish, leads to more room.
    fn check_proposal_room(&mut self, &Suitor { session, key, prepare, .. }: &Suitor) -> Outcome {
        let open = &self.acceptor.open;
        if open.has_room(&key.namespace, 0) {
            return Ok(());
        }
        let is_new = prepare.pursuit.is_none() && open.of_key(key).next().is_none();
        let is_refused = is_new && !open.may_accept(&key.namespace, size_of::<Proposal>());
        self.acceptor.offers.waits(key.namespace, session);
        if is_refused { Err(Refusal::Unfinished.into()) } else { Ok(()) }
    }

    /// Tells a pursuer how its instance ended, if this replica knows. That needs no turn.
    fn tell_successor(&mut self, &Suitor { session, request, key, prepare }: &Suitor) {
        let known = prepare.pursuit.and_then(|pursuit| self.acceptor.successor(key, pursuit.base));
        if let Some(stamp) = known {
            self.sessions.reply(session, Reply::Notice { request, notice: Notice::Decided(stamp) });
        }
    }

    /// Tells suitors what the acceptor has decided.
    pub(crate) fn deliver_verdicts(&mut self) {
        self.acceptor.poll(self.now.steady);
        while !self.acceptor.mail.verdicts.is_empty() {
            for (suitor, verdict) in std::mem::take(&mut self.acceptor.mail.verdicts) {
                let Suitor { session, request, key, prepare } = suitor;
                self.acceptor.unbook(key.namespace);
                let Some(open) = self.sessions.get(session) else {
                    self.acceptor.release(&key, &prepare.ballot);
                    continue;
                };
                open.in_line -= 1;
                match verdict {
                    Verdict::Promised => {
                        let outcome = self.promise(suitor);
                        self.conclude(session, request, outcome);
                    }
                    Verdict::Outbid(promised) => {
                        let ceiling = self.facts.get(&Topic::Ceiling(key.namespace));
                        if let Some(writer) = ceiling.and_then(Fact::signer) {
                            self.sessions.introduce(session, writer, &self.verifier);
                        }
                        let ceiling = ceiling.cloned().map(Box::new);
                        self.sessions.reply(session, Reply::Outbid { request, promised, ceiling });
                    }
                    Verdict::Left => {}
                }
            }
            self.acceptor.poll(self.now.steady);
        }
        for suitor in std::mem::take(&mut self.acceptor.mail.notices) {
            self.tell_successor(&suitor);
            let notice = Reply::Notice { request: suitor.request, notice: Notice::Moving };
            self.sessions.reply(suitor.session, notice);
        }
    }

    /// Sends a promise, once its ceiling and its proposer's credential are on disk.
    pub(crate) fn promise(&mut self, suitor: Suitor) -> Outcome {
        let Suitor { session, key, prepare, .. } = suitor;
        let writer =
            self.sessions.get(session).and_then(|open| Some(open.grant.as_ref()?.holder()));
        if !self.acceptor.covers(&key.namespace, &prepare.ballot)
            || writer.is_some_and(|writer| self.waits_for_credential(&writer))
        {
            self.check_ceiling(&key, &prepare.ballot)?;
            self.check_room()?;
            self.staging.wait(Waiter::Promise(suitor));
            return Ok(());
        }
        let account = Account { session, namespace: key.namespace };
        self.metered(account, |replica| replica.send_promise(suitor))
    }

    fn send_promise(&mut self, suitor: Suitor) -> Outcome {
        let Suitor { session, request, key, prepare } = suitor;
        let answer = self.answer(session, &key, prepare.want)?;
        let proposals = self.acceptor.proposals(key, prepare.pursuit);
        for proposal in &proposals {
            self.value_bytes += proposal.weight() as u64;
            self.sessions.introduce(session, proposal.writer(), &self.verifier);
        }
        let forgotten = match prepare.pursuit {
            Some(pursuit) if self.acceptor.may_have_forgotten(key, &pursuit) => {
                self.records.version(&key)? > pursuit.base
            }
            _ => false,
        };
        let accepted = match self.acceptor.last_accepted(key) {
            // The store shows a record a moment before its commit is reported.
            Some(bid) if self.records.version(&key)? <= bid.base => Some(bid),
            _ => None,
        };
        self.tell_successor(&suitor);
        let promised = Reply::Promised { request, answer, proposals, forgotten, accepted };
        self.sessions.reply(session, promised);
        Ok(())
    }

    /// Accepts a verified proposal, or returns the ballot to pass: the higher one that was promised,
    /// or its own if there is no room. An adopter's accept names a `reserve`.
    pub(crate) fn accept(
        &mut self,
        proposal: Proposal,
        reserve: Option<Reserve>,
    ) -> Outcome<Option<Ballot>> {
        self.check_ceiling(&proposal.key, &proposal.bid.ballot)?;
        let layout = &self.state.map.layout;
        let members = layout.members(layout.group_of(&proposal.key.id));
        let reserve = reserve.filter(|reserve| members.contains(&reserve.member));
        let is_superseded = self.records.version(&proposal.key)? > proposal.bid.base;
        let is_register =
            self.verifier.writer(&proposal.writer()).is_some_and(Credential::is_for_register);
        let may_fit = !is_register || self.acceptor.open.fits_in_register(&proposal);
        let room = self.acceptor.open.room_for(&proposal, reserve).filter(|_| may_fit);
        if room.is_none() && !is_superseded {
            return Ok(Some(proposal.bid.ballot));
        }
        if let Err(promised) = self.acceptor.admit(self.now.steady, &proposal) {
            return Ok(Some(promised));
        }
        self.keep_in(room.unwrap_or(Room::Ordinary), proposal, is_superseded);
        Ok(None)
    }

    /// Takes in a proposal that a peer lists. If the peer has given too many, it is not dropped,
    /// since it may have been chosen: the merge does without that peer, and asks it again later.
    pub(crate) fn merge_proposal(
        &mut self,
        follower: &mut Follower,
        proposal: Box<Proposal>,
    ) -> Result<Merged, Damaged> {
        let (instance @ (key, base), peer) = (proposal.instance(), follower.peer);
        let held = |replica: &Self| replica.acceptor.live(key, base).map(|live| live.bid.ballot);
        let before = held(self);
        if before < Some(proposal.bid.ballot)
            && !self.acceptor.open.may_merge(&key.namespace, peer, self.state.map.faults())
            && self.records.version(&key)? <= base
        {
            follower.abandon(self.now.steady + PENALTY);
            return Ok(Merged::NoRoom);
        }
        if !self.learn(Fact::Proposal(proposal))? {
            return Ok(Merged::Forged);
        }
        if held(self) == before {
            self.acceptor.open.listed_by(&instance, peer);
        } else {
            self.acceptor.open.move_to(&instance, Room::Merged(peer));
        }
        Ok(Merged::Taken)
    }

    /// Keeps a verified proposal from a merge. Showing one is always safe.
    pub(crate) fn keep_proposal(&mut self, proposal: Proposal) -> Result<(), Damaged> {
        let is_superseded = self.records.version(&proposal.key)? > proposal.bid.base;
        self.keep_in(Room::Ordinary, proposal, is_superseded);
        Ok(())
    }

    /// Keeps a proposal, unless one with a higher ballot is known.
    fn keep_in(&mut self, room: Room, proposal: Proposal, is_superseded: bool) {
        let (now, (key, base)) = (self.now.steady, proposal.instance());
        if is_superseded {
            self.acceptor.keep_superseded(now, proposal);
        } else if self.acceptor.live(key, base).is_none_or(|l| l.bid.ballot < proposal.bid.ballot) {
            let fact = Fact::Proposal(Box::new(proposal.clone()));
            self.staging.note(self.now.steady, Name::Fact(fact.topic()).set(&fact));
            self.acceptor.open.insert(proposal, room, now + self.tuning.limits.abandoned_after);
        }
    }

    /// Drops open proposals that nobody can need, from the disk too.
    pub(crate) fn drop_proposals(&mut self, instances: Vec<Instance>) {
        for (key, base) in instances {
            self.acceptor.open.remove(&(key, base));
            self.staging.note(self.now.steady, Name::Fact(Topic::Proposal(key, base)).delete());
        }
    }

    /// Takes off the disk the proposals that a durable record supersedes.
    pub(crate) fn supersede(&mut self, key: Key, stamp: Stamp) {
        for base in self.acceptor.supersede(self.now.steady, key, stamp) {
            self.staging.note(self.now.steady, Name::Fact(Topic::Proposal(key, base)).delete());
        }
    }
}
