//! Drives the passes of every set: their polls, commits and signature checks.

use super::check::{Check, Checked};
use super::sets::{Set, SetId};
use crate::acceptor::Acceptance;
use crate::pass::{self, Host, Part};
use crate::serve::space::Source;
use crate::state::Name;
use crate::{Origin, Output, Replica};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::unsettled::Ending;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::{NodeId, Phase};
use quorate_protocol::record::{Fingerprint, Key, Namespace};
use quorate_protocol::storage::writes::{Change, Update, WriteStore};
use quorate_protocol::storage::{Position, Storage, Usage};
use quorate_protocol::time::Micros;
use quorate_protocol::wire::{Refusal, Reply, Request};

/// It is used while the sets are taken out of the replica.
impl<S: Storage> Host for Replica<S> {
    fn store(&self) -> &dyn WriteStore {
        &self.store
    }

    fn fingerprints(&self, keys: &[Key]) -> Vec<Fingerprint> {
        let mut found = Vec::with_capacity(keys.len());
        self.store.fingerprints(keys, &mut found);
        found
    }

    fn may_sign(&self, namespace: &Namespace, signer: &PublicKey, era: Era) -> bool {
        self.verifier.may_sign(namespace, signer, era)
    }

    fn is_within_quota(&self, namespace: &Namespace) -> bool {
        !matches!(self.shortage(*namespace), Some(Refusal::OverQuota | Refusal::OverShare))
    }

    fn is_full(&self, namespace: &Namespace, slot: usize) -> bool {
        self.has_turned_away(namespace, slot)
    }

    fn take_room(&self, write: &HashedWrite, is_merge: bool) -> bool {
        let map = &self.state.map;
        let is_gain = matches!(&map.phase, Phase::Copying { next }
            if (self.state.me.and_then(|me| next.group_with(me)))
                .is_some_and(|own| own != map.layout.group_of(&write.key().id)));
        let usual = if is_merge { Source::Merge } else { Source::Repair };
        self.admit_from_peer(write, if is_gain { Source::Gain } else { usual })
    }

    fn could_sign(&self, namespace: &Namespace, signer: &PublicKey, era: Era) -> bool {
        let writer = Holder { namespace: *namespace, key: *signer };
        self.is_warranted(writer, era)
            || self.may_sign(namespace, signer, era)
            || self.could_sign_on_copies(writer, era)
    }

    fn ending(&self, writer: &Holder) -> Option<Ending> {
        let (grant, eras) =
            (&self.verifier.writer(writer)?.grant, self.verifier.eras(&writer.namespace));
        Ending::of(&grant.body, self.is_revoked(writer), self.now.wall)
            .filter(|_| eras.is_none_or(|it| it.still_allow(&writer.key)))
    }

    fn has_ended(&self, writer: &Holder) -> bool {
        // A recovery from before 0.5.0 may have come without the charter.
        let eras = self.verifier.eras(&writer.namespace);
        self.is_revoked(writer)
            || !self.is_informed() && eras.is_some_and(|it| it.is_in_recovery())
            || self.verifier.writer(writer).is_some_and(|it| it.grant.body.has_ended(self.now.wall))
    }

    fn is_erased(&self, namespace: &Namespace, ballot: Ballot) -> bool {
        self.verifier.eras(namespace).is_some_and(|eras| eras.is_erased(ballot))
    }

    fn is_left_behind(&self, namespace: &Namespace, ballot: Ballot) -> bool {
        self.verifier.eras(namespace).is_some_and(|eras| eras.is_left_behind(ballot))
    }

    fn is_marked(&self) -> bool {
        self.sets.origin == Origin::Restored
    }

    fn is_voting(&self, peer: NodeId) -> bool {
        self.peers.standing(peer).is_some_and(|it| it.is_voting())
    }

    fn is_silent(&self, peer: NodeId) -> bool {
        let since = self.peers.get(peer).and_then(|it| it.owes_since);
        since.is_some_and(|it| it + self.tuning.passes.lateness <= self.now.steady)
    }

    fn feed_end(&self) -> Position {
        self.store.feed_end()
    }

    fn stopwatch(&self) -> Micros {
        (self.tuning.stopwatch)()
    }

    fn usage(&self) -> Usage {
        let add = |all: Usage, (_, it): (_, Usage)| Usage {
            keys: all.keys + it.keys,
            bytes: all.bytes + it.bytes,
        };
        self.store.usages().into_iter().fold(Usage::default(), add)
    }
}

impl<S: Storage> Replica<S> {
    pub(super) fn for_each_set(&mut self, mut act: impl FnMut(&Self, &mut Set)) {
        let mut sets = std::mem::take(&mut self.sets.each);
        sets.iter_mut().for_each(|set| act(self, set));
        self.sets.each = sets;
    }

    pub(crate) fn poll_sync(&mut self) {
        self.announce_facts();
        self.poll_followers();
        if self.peers.review_at <= self.now.steady {
            self.finish_merges();
            self.review_progress();
        }
        let (mut outputs, mut damage, mut id) = (Vec::new(), None, 0);
        self.for_each_set(|replica, set| {
            let mut own = Vec::new();
            damage = set.passes.poll(replica.now, replica, &mut own).err().or(damage.take());
            outputs.extend(own.into_iter().map(|output| (id, output)));
            id += 1;
        });
        match damage {
            Some(damage) => self.stop(Output::Damaged(damage)),
            None => outputs.into_iter().for_each(|(set, output)| self.carry_out(set, output)),
        }
    }

    fn carry_out(&mut self, id: SetId, output: pass::Output) {
        let set = &mut self.sets.each[id];
        match output {
            pass::Output::Ask(peer, message) => {
                let (request, slot) = (self.peers.tick(), set.duty.first_slot());
                set.followed.entry(peer).or_default().push_back((request, self.now.steady));
                if let Some(Some(follower)) = self.peers.each.get_mut(&peer) {
                    follower.owes_since.get_or_insert(self.now.steady);
                }
                let request = Request::Pass { request, slot, message: Box::new(message) };
                self.sessions.outputs.push(Output::Send(peer, request));
            }
            pass::Output::Answer(follower, message) => {
                let owed = set.followers.get_mut(&follower);
                if let Some((session, request)) =
                    owed.and_then(|it| Some((it.0, it.1.pop_front()?)))
                {
                    self.tell_evictions(session);
                    self.sessions
                        .reply(session, Reply::Pass { request, message: Box::new(message) });
                }
            }
            pass::Output::Check(check) => {
                self.sessions.outputs.push(Output::Check(Check { set: set.serial, check }));
            }
            pass::Output::Notice(namespace, notice) => self.notify(id, namespace, notice),
            pass::Output::Offer(key) => self.offer(key),
            pass::Output::WantClock(namespace) => self.want_clock(namespace),
            pass::Output::TellCeiling(peer, namespace) => {
                let eras =
                    self.verifier.eras(&namespace).into_iter().flat_map(|it| it.certificates());
                let ceiling = set.passes.signed_ceiling(&namespace).cloned().map(Box::new);
                let all = eras.cloned().map(Request::Era).chain(ceiling.map(Request::Ceiling));
                self.sessions.outputs.extend(all.map(|it| Output::Send(peer, it)));
            }
            pass::Output::Offence(peer, offence) => self.peers.accuse(peer, offence),
        }
    }

    pub(crate) fn checked(&mut self, Checked { set: serial, checked }: Checked) {
        let mut checked = Some(checked);
        self.for_each_set(|replica, set| {
            if let Some(checked) = checked.take_if(|_| set.serial == serial) {
                set.passes.checked(replica.now.steady, replica, *checked);
            }
        });
    }

    pub(crate) fn next_sync_wake(&self) -> Micros {
        let passes = self.sets.each.iter().map(|set| set.passes.next_wake());
        passes.fold(self.peers.next_wake(), Micros::min)
    }

    pub(crate) fn sweep_sync(&mut self) {
        self.forget_closed_followers();
        self.dismiss_idle_guests();
        self.review_timeouts();
        self.review_leftovers();
        self.review_namespaces();
        // Only a fence must be announced at once. Other news of incarnations waits until now, or a
        // liar could have every session sent a standing with every reply.
        self.announce();
    }

    /// The changes to tops that the next commit must hold. It stages the ledgers that go with them.
    pub(crate) fn take_updates(&mut self) -> Vec<(Namespace, Update)> {
        let (now, mut updates) = (self.now.steady, Vec::new());
        for set in &mut self.sets.each {
            for Part { namespace, mut update, ledger, certificates } in set.passes.take_commit() {
                let first = set.duty.first_slot();
                let ledger = ledger.filter(|_| !self.sets.guests.contains(&namespace));
                let certificates = certificates.filter(|_| ledger.is_some());
                let ledger = ledger.map(|it| Name::Ledger(first, namespace).set(&it));
                let horizon = certificates.iter().flat_map(|it| {
                    [
                        Name::Certificates(first, namespace).set(it),
                        Name::Horizon(first, namespace).delete(),
                    ]
                });
                ledger.into_iter().chain(horizon).for_each(|it| self.staging.ledger(now, it));
                if update.dead.take().is_some() {
                    self.sets.drops.review(namespace);
                }
                updates.extend((!update.keys.is_empty()).then_some((namespace, update)));
            }
        }
        let changes = updates.iter().flat_map(|(_, update)| &update.keys);
        let fetched =
            changes.filter(|it| matches!(it.1, Change::Top(Some(_), State::Copied | State::Final)));
        self.peers.report.unlanded = fetched.count() as u64;
        updates.extend(self.sets.take_drops(now, self.tuning.passes.grace));
        updates
    }

    /// Tells the passes that their commit has landed. Returns the votes that are due.
    pub(crate) fn passes_landed(&mut self) -> Vec<Acceptance> {
        let (mut votes, mut repaired) =
            (Vec::new(), std::mem::take(&mut self.peers.report.unlanded));
        self.for_each_set(|replica, set| {
            let accepted = set.passes.landed(replica.now.steady, replica);
            let from_peers = accepted.iter().filter(|it| it.session.is_none());
            repaired += from_peers.map(|it| it.accepted.len() as u64).sum::<u64>();
            votes.extend(accepted.into_iter().filter(|_| set.refusal.is_none()));
        });
        self.counters.repaired += repaired;
        votes
    }
}
