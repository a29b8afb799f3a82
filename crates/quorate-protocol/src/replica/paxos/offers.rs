//! Offers abandoned proposals to writers, who finish them (`client/ops/adoption.rs`).
//!
//! A replica offers the same oldest proposals of a namespace until they are gone, to one writer at
//! a time. If they stay, it tries another.

use std::collections::{BTreeMap, BTreeSet};

use super::held::HeldProposal;
use super::open_proposals::Serial;
use crate::credential::Role;
use crate::proposal::{Proposal, first_bytes};
use crate::record::Namespace;
use crate::replica::{Replica, SessionId};
use crate::storage::Storage;
use crate::time::Micros;
use crate::wire::Reply;

/// The time that each byte of an offer has to reach a writer, before that is sent the same again.
const TIME_PER_BYTE: Micros = 4;
/// How often that time grows fourfold.
const MAX_BACK_OFFS: u32 = 2;

/// How often a session has been offered the same oldest proposal, and when it may be again.
#[derive(Clone, Copy, Default)]
struct Repeats {
    count: u32,
    not_before: Micros,
}

/// The last offer of one namespace's proposals.
#[derive(Clone, Copy)]
struct Offer {
    session: SessionId,
    /// The youngest proposal in it.
    last: Serial,
    /// When to try another writer.
    until: Micros,
}

#[derive(Default)]
struct Backlog {
    offer: Option<Offer>,
    /// The oldest proposal in the last offer, and the sessions that have been offered it.
    oldest: Option<Serial>,
    repeats: BTreeMap<SessionId, Repeats>,
    /// The last session whose prepare found no room. It is alive, and gains by adopting.
    waiting: Option<SessionId>,
    /// The last session that was chosen for being next in turn.
    in_turn: SessionId,
    /// The proposals of all generations before this one have been dropped.
    generation: u32,
}

#[derive(Default)]
pub(crate) struct Offers {
    /// Only for namespaces that had an open proposal at the last sweep, or have lacked room since.
    backlogs: BTreeMap<Namespace, Backlog>,
    /// The namespaces to look at in the next poll.
    due: BTreeSet<Namespace>,
}

impl Offers {
    /// Notes that a session's prepare found no room.
    pub(crate) fn waits(&mut self, namespace: Namespace, session: SessionId) {
        self.backlogs.entry(namespace).or_default().waiting = Some(session);
        self.due.insert(namespace);
    }

    /// Notes that an instance has ended, which may have been the last of an offer.
    pub(crate) fn ended(&mut self, namespace: Namespace) {
        if self.backlogs.get(&namespace).is_some_and(|backlog| backlog.offer.is_some()) {
            self.due.insert(namespace);
        }
    }

    /// Has it look at all these namespaces, and forgets the others.
    pub(crate) fn sweep(&mut self, with_proposals: impl Iterator<Item = Namespace>) {
        self.due = with_proposals.collect();
        self.backlogs.retain(|namespace, _| self.due.contains(namespace));
    }
}

impl<S: Storage> Replica<S> {
    pub(crate) fn make_offers(&mut self) {
        self.acceptor.open.unpack(self.now.steady);
        while let Some(namespace) = self.acceptor.offers.due.pop_first() {
            // A rotation that is still on its way to the disk could yet be lost.
            if self.check_closed(&namespace).is_ok() {
                let mut backlog =
                    self.acceptor.offers.backlogs.remove(&namespace).unwrap_or_default();
                self.drop_closed_generations(namespace, &mut backlog);
                self.make_offer(namespace, &mut backlog);
                self.acceptor.offers.backlogs.insert(namespace, backlog);
            }
        }
        self.stage_proposals();
    }

    /// Nobody can finish the proposals of a closed generation, and nobody needs them.
    fn drop_closed_generations(&mut self, namespace: Namespace, backlog: &mut Backlog) {
        let current = self.verifier.generations(&namespace).origin().generation;
        if std::mem::replace(&mut backlog.generation, current) < current {
            self.acceptor.open.remove_where(|proposal| {
                proposal.key().namespace == namespace && proposal.contents().0.generation < current
            });
        }
    }

    /// A namespace's abandoned proposals on keys that this replica votes on, oldest first.
    fn abandoned(&self, namespace: &Namespace) -> impl Iterator<Item = (Serial, &HeldProposal)> {
        (self.acceptor.open.oldest_first(namespace))
            .take_while(|(_, due, _)| self.state.is_voting() && *due <= self.now.steady)
            .filter(|(.., proposal)| self.check_serves(&proposal.key().id).is_ok())
            .map(|(serial, _, proposal)| (serial, proposal))
    }

    fn make_offer(&mut self, namespace: Namespace, backlog: &mut Backlog) {
        let (now, limits) = (self.now.steady, self.tuning.limits);
        let Some((oldest, _)) = self.abandoned(&namespace).next() else {
            backlog.offer = None;
            return;
        };
        let is_same = backlog.oldest.replace(oldest) == Some(oldest);
        backlog.repeats.retain(|&session, _| is_same && self.may_adopt(session));
        let session = match backlog.offer.filter(|last| self.may_adopt(last.session)) {
            Some(done) if done.last < oldest => Some(done.session),
            Some(pending) if now < pending.until => return,
            stale => self.next_adopter(namespace, backlog, stale.map(|offer| offer.session)),
        };
        let Some(session) = session else { return };
        let offered =
            first_bytes(self.abandoned(&namespace), limits.offer_bytes, |(_, p)| p.weight());
        let (serials, proposals): (Vec<Serial>, Vec<Proposal>) =
            offered.map(|(serial, proposal)| (serial, proposal.to_proposal())).unzip();
        let last = serials.last().copied().unwrap_or(oldest);
        backlog.offer = Some(Offer { session, last, until: now + limits.abandoned_after });
        let bytes = proposals.iter().map(Proposal::weight).sum::<usize>() as Micros;
        let repeats = backlog.repeats.entry(session).or_default();
        repeats.not_before = now + ((bytes * TIME_PER_BYTE) << (2 * repeats.count));
        repeats.count = MAX_BACK_OFFS.min(repeats.count + 1);
        for proposal in &proposals {
            self.sessions.introduce(session, proposal.writer(), &self.verifier);
        }
        self.sessions.reply(session, Reply::Abandoned(proposals));
    }

    /// Whether a session is open, and belongs to a writer of the current generation.
    fn may_adopt(&mut self, session: SessionId) -> bool {
        let grant = self.sessions.get(session).and_then(|open| open.grant.as_ref());
        let writer = grant.filter(|grant| grant.role == Role::Writer).map(|grant| grant.holder());
        writer.is_some_and(|writer| self.verifier.is_member(&writer))
    }

    /// A writer that waits for room, unless it has just `failed` to make any, or else the next one.
    fn next_adopter(
        &mut self,
        namespace: Namespace,
        backlog: &mut Backlog,
        failed: Option<SessionId>,
    ) -> Option<SessionId> {
        let (now, repeats) = (self.now.steady, &backlog.repeats);
        let is_ready = |session| repeats.get(&session).is_none_or(|last| last.not_before <= now);
        if let Some(waiting) = backlog.waiting.take()
            && is_ready(waiting)
            && Some(waiting) != failed
            && self.may_adopt(waiting)
        {
            return Some(waiting);
        }
        let mut writers = self.sessions.clients_of(namespace);
        writers.retain(|&session| is_ready(session) && self.may_adopt(session));
        let turn = |&session: &SessionId| (session <= backlog.in_turn, session);
        backlog.in_turn = writers.into_iter().min_by_key(turn)?;
        Some(backlog.in_turn)
    }
}
