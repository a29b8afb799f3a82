//! Ties the acceptor to sessions, records and the disk.

use std::sync::Arc;

use bytes::Bytes;

use super::acceptor::Acceptor;
use super::held::HeldProposal;
use super::line::{QueuedPrepare, Verdict};
use super::open_proposals::Room;
use crate::batch::{Batch, BatchEntry, HashedBatch, Hint};
use crate::credential::{Credential, Holder};
use crate::crypto::Verified;
use crate::fact::{Fact, Topic};
use crate::proposal::{Ballot, Bid, Proposal};
use crate::record::{Key, Namespace};
use crate::replica::log::staging::Waiter;
use crate::replica::session::budget::Account;
use crate::replica::sync::follower::PENALTY;
use crate::replica::sync::peers::Follower;
use crate::replica::{Outcome, Replica, SessionId};
use crate::storage::{Damaged, Storage};
use crate::wire::{Denial, MAX_FRAME, Notice, Refusal, Reply};

/// What became of a proposal that a peer listed.
pub(crate) enum Merged {
    Taken,
    Forged,
    /// The peer's pass has been abandoned.
    NoRoom,
}

impl<S: Storage> Replica<S> {
    /// A ballot may be promised only under a ceiling that is on disk or on its way there.
    fn check_ceiling(&self, namespace: Namespace, ballot: &Ballot) -> Outcome {
        match self.facts.get(&Topic::Ceiling(namespace)) {
            Some(fact) if Some(ballot.time) <= fact.ceiling() => Ok(()),
            // A rotation may have dropped the ceiling since the client sent it.
            _ if self.verifier.rotation(&namespace).is_some() => Err(Refusal::Inapplicable.into()),
            _ => Err(Denial::Violation.into()),
        }
    }

    pub(crate) fn prepare(&mut self, queued: QueuedPrepare) -> Outcome {
        self.check_serves(&queued.key.id)?;
        self.check_ceiling(queued.key.namespace, &queued.prepare.ballot)?;
        self.check_proposal_room(&queued)?;
        let most = self.tuning.limits.session_prepares;
        match self.sessions.get(queued.session) {
            Some(session)
                if session.in_line < most && self.acceptor.book(self.now.steady, &queued.key) =>
            {
                session.in_line += 1;
            }
            _ => return Err(Refusal::Unfinished.into()),
        }
        self.tell_successor(&queued);
        self.acceptor.prepare(self.now.steady, queued);
        Ok(())
    }

    /// Whether a column of prepares may be promised with no wait. If not, each learns why alone.
    pub(crate) fn may_promise_at_once(
        &mut self,
        session: SessionId,
        writer: Holder,
        ballot: &Ballot,
    ) -> bool {
        let namespace = writer.namespace;
        self.tell_shortage(session, namespace);
        self.sessions.get(session).is_some_and(|open| open.is_admitted)
            && self.verifier.is_member(&writer)
            && self.check_ceiling(namespace, ballot).is_ok()
            && self.acceptor.covers(&namespace, ballot)
            && !self.waits_for_credential(&writer)
            && self.acceptor.open.has_room(&namespace, 0)
    }

    /// An update that could not be accepted is refused before it has signed anything. A pursuit, or
    /// a prepare that will find a proposal to finish, leads to more room. So does a sweep, since the room
    /// may be full of carries that nobody else may finish.
    fn check_proposal_room(
        &mut self,
        &QueuedPrepare { session, key, prepare, .. }: &QueuedPrepare,
    ) -> Outcome {
        let open = &self.acceptor.open;
        if open.has_room(&key.namespace, 0) {
            return Ok(());
        }
        let is_sweep = self.verifier.generations(&key.namespace).sweep().owns(&prepare.ballot);
        let is_new = prepare.pursuit.is_none() && open.first_bid(&key).is_none() && !is_sweep;
        let is_refused = is_new && !open.may_accept(&key.namespace, size_of::<Proposal>());
        self.acceptor.offers.waits(key.namespace, session);
        if is_refused { Err(Refusal::Unfinished.into()) } else { Ok(()) }
    }

    /// Tells a pursuer how its instance ended, if this replica knows. That needs no turn.
    fn tell_successor(
        &mut self,
        &QueuedPrepare { session, request, key, prepare }: &QueuedPrepare,
    ) {
        let known =
            prepare.pursuit.and_then(|pursuit| self.acceptor.successor(&(key, pursuit.base)));
        if let Some(stamp) = known {
            self.sessions.reply(session, Reply::Notice { request, notice: Notice::Decided(stamp) });
        }
    }

    /// Tells proposers what the acceptor has decided.
    pub(crate) fn deliver_verdicts(&mut self) {
        self.acceptor.poll(self.now.steady);
        while !self.acceptor.mail.verdicts.is_empty() {
            for (queued, verdict) in std::mem::take(&mut self.acceptor.mail.verdicts) {
                let QueuedPrepare { session, request, key, prepare } = queued;
                self.acceptor.unbook(key.namespace);
                let Some(open) = self.sessions.get(session) else {
                    self.acceptor.release(&key, &prepare.ballot);
                    continue;
                };
                open.in_line -= 1;
                match verdict {
                    Verdict::Promised => {
                        let outcome = self.promise(queued);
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
        for queued in std::mem::take(&mut self.acceptor.mail.notices) {
            self.tell_successor(&queued);
            let notice = Reply::Notice { request: queued.request, notice: Notice::Moving };
            self.sessions.reply(queued.session, notice);
        }
    }

    /// Sends a promise, once its ceiling and its proposer's credential are on disk.
    pub(crate) fn promise(&mut self, queued: QueuedPrepare) -> Outcome {
        let QueuedPrepare { session, key, prepare, .. } = queued;
        let writer =
            self.sessions.get(session).and_then(|open| Some(open.grant.as_ref()?.holder()));
        if !self.acceptor.covers(&key.namespace, &prepare.ballot)
            || writer.is_some_and(|writer| self.waits_for_credential(&writer))
        {
            self.check_ceiling(key.namespace, &prepare.ballot)?;
            self.check_room()?;
            self.staging.wait(Waiter::Promise(queued));
            return Ok(());
        }
        let account = Account { session, namespace: key.namespace };
        self.metered(account, |replica| replica.send_promise(queued))
    }

    fn send_promise(&mut self, queued: QueuedPrepare) -> Outcome {
        let QueuedPrepare { session, request, key, prepare } = queued;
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
        let accepted = match self.acceptor.open.claimed(&key) {
            // The store shows a record a moment before its commit is reported.
            Some(bid) if self.records.version(&key)? <= bid.base => Some(bid),
            _ => None,
        };
        self.tell_successor(&queued);
        let promised = Reply::Promised { request, answer, proposals, forgotten, accepted };
        self.sessions.reply(session, promised);
        Ok(())
    }

    /// Accepts the proposals of a batch. For each that it does not, it returns the index and the ballot
    /// to pass: the higher one that was promised, or its own if there is no room or the proposal is
    /// a carry that a sweep has stopped.
    pub(crate) fn accept(
        &mut self,
        batch: &Arc<Verified<HashedBatch>>,
    ) -> Outcome<Vec<(u16, Ballot)>> {
        let (now, writer) = (self.now.steady, batch.writer);
        let Some(highest) = batch.bids().map(|(_, bid)| bid.ballot).max() else {
            return Ok(Vec::new());
        };
        self.check_ceiling(writer.namespace, &highest)?;
        self.acceptor.prefetch(batch.bids().map(|(index, _)| batch.key(index)));
        let holds_base = self.records.holds_bases(writer.namespace, &batch.batch)?;
        let superseded = batch.bids().map(|(index, bid)| {
            Ok(!holds_base[usize::from(index)] && self.is_superseded(&batch.key(index), bid)?)
        });
        let superseded = superseded.collect::<Result<Vec<bool>, Damaged>>()?;
        let is_register = self.verifier.writer(&writer).is_some_and(Credential::is_for_register);
        let generations = self.verifier.generations(&writer.namespace);
        let entry = |index| HeldProposal::InBatch(BatchEntry { batch: batch.clone(), index });
        // A batch stays in memory only if its proposals are charged for a good part of it, and each is
        // for another key, so that none can replace one that has no note yet.
        let charged: usize = batch.bids().map(|(index, _)| entry(index).weight()).sum();
        let mut ids = Vec::from_iter(batch.bids().map(|(index, _)| batch.key(index).id));
        ids.sort_unstable();
        let may_stay = 4 * charged >= batch.weight() && ids.is_sorted_by(|a, b| a < b);
        let (mut outbid, mut in_batch) = (Vec::new(), Vec::new());
        let (after, due) =
            (self.acceptor.open.last_serial(), now + self.tuning.limits.abandoned_after);
        for ((index, bid), is_superseded) in batch.bids().zip(superseded) {
            let proposal = entry(index);
            let key = proposal.key();
            let layout = &self.state.map.layout;
            let members = || layout.members(layout.group_of(&key.id));
            let reserve = match batch.batch.hint(index) {
                Some(Hint::Adopted(reserve)) if members().contains(&reserve.member) => {
                    Some(reserve)
                }
                _ => None,
            };
            let may_fit = !is_register || self.acceptor.open.fits_in_register(&proposal);
            let open = &self.acceptor.open;
            let of_sweep =
                || open.room_for_sweep(&proposal).filter(|_| generations.sweep().owns(&bid.ballot));
            let room = open.room_for(&proposal, reserve).or_else(of_sweep).filter(|_| may_fit);
            let admitted = match room {
                _ if !generations.may_accept(&proposal.contents().0, &bid.ballot) => {
                    Err(bid.ballot)
                }
                None if !is_superseded => Err(bid.ballot),
                _ => self.acceptor.admit(now, key, bid.ballot),
            };
            match (admitted, room) {
                (Err(ballot), _) => outbid.push((index, ballot)),
                (Ok(()), Some(Room::Accepted))
                    if may_stay
                        && !is_superseded
                        && self.acceptor.open.get(&(key, bid.base)).is_none() =>
                {
                    self.acceptor.open.insert_in_batch(proposal);
                    in_batch.push(index);
                }
                (Ok(()), room) => self.keep_in(
                    room.unwrap_or(Room::Ordinary),
                    proposal.to_proposal(),
                    is_superseded,
                ),
            }
        }
        if !in_batch.is_empty() {
            self.acceptor.open.log_batch((batch.clone(), in_batch), after, due);
        }
        self.stage_proposals();
        Ok(outbid)
    }

    /// Whether the key's record is above a proposal's base. It fails if that record is an orphan.
    fn is_superseded(&self, key: &Key, bid: Bid) -> Result<bool, Damaged> {
        let is_superseded = self.acceptor.open.bound(key).is_none_or(|bound| bound > bid.base)
            && self.records.version(key)? > bid.base;
        if is_superseded {
            self.check_no_orphan(key)?;
        }
        Ok(is_superseded)
    }

    /// Puts back the ciphertexts that `batch` leaves out, from the proposals that it accepted.
    pub(crate) fn fill_in(
        &mut self,
        namespace: Namespace,
        batch: &mut Batch,
    ) -> Result<(), Refusal> {
        let omitted = Vec::from_iter((0..batch.items.len()).filter_map(|index| {
            let (base, stamp) = batch.omitted(index as u16)?;
            Some((index, (Key { namespace, id: batch.items[index].id }, base), stamp))
        }));
        omitted.iter().for_each(|(_, (key, _), _)| self.acceptor.open.prefetch(key));
        // They are copied, or this batch would keep each accept's whole batch in memory.
        let copy = |acceptor: &Acceptor| {
            let accepted = omitted.iter().map(|(_, instance, stamp)| {
                let held = acceptor.proposal(instance).filter(|held| held.stamp() == *stamp)?;
                Some(&held.contents().1[..])
            });
            let accepted = accepted.collect::<Option<Vec<&[u8]>>>()?;
            let lengths = Vec::from_iter(accepted.iter().map(|ciphertext| ciphertext.len()));
            (lengths.iter().sum::<usize>() <= MAX_FRAME)
                .then(|| (lengths, Bytes::from(accepted.concat())))
        };
        let mut copied = copy(&self.acceptor);
        if copied.is_none() {
            // The accept may have come, and still wait for its signature to be checked.
            self.stage_unchecked();
            copied = copy(&self.acceptor);
        }
        let (lengths, mut all) = copied.ok_or(Refusal::LacksValue)?;
        for ((index, ..), length) in omitted.into_iter().zip(lengths) {
            batch.items[index].ciphertext = all.split_to(length);
        }
        Ok(())
    }

    /// Ends the turns of the proposals in a batch that it has just voted for.
    pub(crate) fn voted(&mut self, batch: &HashedBatch, outbid: &[(u16, Ballot)]) {
        self.acceptor.prefetch(batch.bids().map(|(index, _)| batch.key(index)));
        for (index, bid) in batch.bids().filter(|(index, _)| outbid.iter().all(|o| o.0 != *index)) {
            self.acceptor.voted(&batch.key(index), bid);
        }
    }

    /// Stages what the open proposals need written or deleted.
    pub(crate) fn stage_proposals(&mut self) {
        for note in self.acceptor.open.notes.drain(..) {
            self.staging.note(self.now.steady, note);
        }
    }

    /// Takes in a proposal that a peer lists. If the peer has given too many, it is not dropped,
    /// since it may have been chosen: the merge does without that peer, and asks it again later.
    pub(crate) fn merge_proposal(
        &mut self,
        follower: &mut Follower,
        proposal: Box<Proposal>,
    ) -> Result<Merged, Damaged> {
        let (instance @ (key, base), peer) = (proposal.instance(), follower.peer);
        let held =
            |replica: &Self| replica.acceptor.open.get(&instance).map(|open| open.bid().ballot);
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
        } else if self.records.version(&key)? <= base {
            // Any room but the ordinary one says that the record is no higher, and an orphan may be.
            self.acceptor.open.move_to(&instance, Room::Merged(peer));
        }
        Ok(Merged::Taken)
    }

    /// Keeps a verified proposal from a merge. Showing one is always safe.
    pub(crate) fn keep_proposal(&mut self, proposal: Proposal) -> Result<(), Damaged> {
        let is_superseded = self.records.version(&proposal.key)? > proposal.bid.base
            && !self.holds_orphan(&proposal.key)?;
        self.keep_in(Room::Ordinary, proposal, is_superseded);
        self.stage_proposals();
        Ok(())
    }

    /// Whether it holds no open proposal in this one's instance with a ballot as high.
    pub(crate) fn outbids_open(&self, proposal: &Proposal) -> bool {
        let open = self.acceptor.open.get(&proposal.instance());
        open.is_none_or(|open| open.bid().ballot < proposal.bid.ballot)
    }

    /// Keeps a proposal, unless one with a higher ballot is known.
    fn keep_in(&mut self, room: Room, proposal: Proposal, is_superseded: bool) {
        let now = self.now.steady;
        if is_superseded {
            self.acceptor.keep_superseded(now, HeldProposal::alone(proposal), None);
        } else if self.outbids_open(&proposal) {
            self.acceptor.open.insert(proposal, room, now + self.tuning.limits.abandoned_after);
        }
    }

    /// Takes up a proposal from its own disk, whose proposer may have died long ago. One from a batch's
    /// note gets a note of its own.
    pub(crate) fn restore_proposal(
        &mut self,
        proposal: Proposal,
        has_note: bool,
    ) -> Result<(), Damaged> {
        let key = proposal.key;
        match (self.outbids_open(&proposal), has_note) {
            (false, _) => {}
            (true, true) => self.acceptor.open.insert_logged(proposal, Room::Ordinary, 0),
            (true, false) => self.acceptor.open.insert(proposal, Room::Ordinary, 0),
        }
        if let Some(Some(record)) = Damaged::tolerate(self.records.storage.record(&key))?
            && self.verifier.writer(&record.writer()).is_some()
        {
            self.acceptor.supersede(self.now.steady, key, &record.stamp());
        }
        self.stage_proposals();
        Ok(())
    }

    /// Drops the open proposals on keys that nobody can need, from the disk too.
    pub(crate) fn drop_proposals(&mut self, is_unwanted: impl Fn(&Key) -> bool) {
        self.acceptor.open.remove_where(|proposal| is_unwanted(&proposal.key()));
        self.stage_proposals();
    }
}
