//! Mending records that the disk has damaged, where the store can still name them.
//!
//! The replica goes on voting, and every read of such a key fails. It asks each peer for the key, and
//! stores again the record that has the fingerprint in its index. That takes back no vote, so it needs
//! no quorum and no fence. A record that is sure to be higher, from a client or a peer, mends it too.
//!
//! If nobody has the record, the replica has lost something that it may have voted for. It then
//! counts as a lost disk, discards the record, and merges. Its cursors stay valid for every other key,
//! so that merge only has to fetch the discarded keys again from each peer. Members that merge
//! together count it as lost for those keys alone.
//!
//! A record for which the disk gave an error may be intact, and storage that a group shares fails for
//! all its members at once. So such a record is given up much later, and only if enough peers lack
//! it. A peer that can't read it either is not one of them.

use std::collections::{BTreeMap, BTreeSet};

use super::effort;
use super::peers::{Follower, Step};
use crate::incarnation::Condition;
use crate::map::{NodeId, Phase, SlotSet};
use crate::record::{Fingerprint, Key, Namespace, Record};
use crate::replica::serve::space::Source;
use crate::replica::state::Name;
use crate::replica::{Output, Replica};
use crate::storage::{Damaged, Storage};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::Request;

/// How many records it asks a peer for at once.
const FETCH_KEYS: usize = 64;
/// How long a follower has for other work, after a fetch that failed.
const RETRY: Micros = 200 * MILLISECOND;
/// How long after its last answer a peer is asked again. The record may have been on its way there.
const ASK_AGAIN_AFTER: Micros = SECOND;
/// How long slow peers have to bring a record, or repair a higher one, before it is given up.
const GIVE_UP_AFTER: Micros = 2 * SECOND;
/// The same for a record that may be intact.
const GIVE_UP_INTACT_AFTER: Micros = 30 * SECOND;
/// With more discarded keys than this, it merges everything.
pub(super) const MAX_DISCARDED: usize = 1 << 16;

/// An unreadable record.
struct Wanted {
    fingerprint: Fingerprint,
    /// When it may be given up. That happens only once.
    deadline: Option<Micros>,
    /// The peers that could not give it, each with its incarnation number then, or with none if it is
    /// to be asked again.
    lacking: BTreeMap<NodeId, Option<u32>>,
    /// Those of them that refused, as a peer does whose own record is unreadable.
    refusing: BTreeSet<NodeId>,
}

#[derive(Default)]
pub(crate) struct Mending {
    wanted: BTreeMap<Key, Wanted>,
    /// The keys whose records it has given up. They stay on disk until its merges are over.
    discarded: BTreeSet<Key>,
    /// Those that the store has yet to be told of.
    to_discard: Vec<Key>,
    /// Whether those records are all that makes it count as lost.
    pub(crate) is_only_loss: bool,
}

impl Mending {
    pub(crate) fn new(discarded: BTreeSet<Key>, is_only_loss: bool) -> Self {
        Self { discarded, is_only_loss, ..Self::default() }
    }

    /// How many records are unreadable.
    pub(crate) fn count(&self) -> usize {
        self.wanted.len()
    }

    pub(crate) fn has_any_of(&self, namespace: &Namespace) -> bool {
        self.wanted.keys().any(|key| key.namespace == *namespace)
    }

    /// The keys that each pass of a merge must fetch, wherever its cursor is.
    pub(crate) fn discarded(&self) -> &BTreeSet<Key> {
        &self.discarded
    }

    /// The unreadable keys that the follower's peer has yet to answer for.
    fn keys_for(&self, follower: &Follower) -> impl Iterator<Item = &Key> {
        let is_unasked = |wanted: &Wanted| {
            wanted.lacking.get(&follower.peer) != Some(&Some(follower.incarnation))
        };
        self.wanted.iter().filter(move |(_, wanted)| is_unasked(wanted)).map(|(key, _)| key)
    }

    /// Has `peer` asked for every key again. Its earlier answers count until then.
    fn ask_again(&mut self, peer: NodeId) {
        for wanted in self.wanted.values_mut() {
            wanted.lacking.entry(peer).and_modify(|incarnation| *incarnation = None);
        }
    }

    fn note_lacking(&mut self, follower: &Follower, key: &Key) {
        if let Some(wanted) = self.wanted.get_mut(key) {
            wanted.lacking.insert(follower.peer, Some(follower.incarnation));
            wanted.refusing.remove(&follower.peer);
        }
    }
}

impl<S: Storage> Replica<S> {
    /// Learns from the store which records are unreadable now.
    pub(crate) fn review_damage(&mut self) {
        let (mut earlier, mut found) = (std::mem::take(&mut self.mending.wanted), 0);
        for (key, fingerprint) in self.records.storage.unreadable() {
            let known = earlier.remove(&key).filter(|known| known.fingerprint == fingerprint);
            found += u64::from(known.is_none());
            let may_be_intact = self.records.storage.may_be_intact(&key);
            let wait = if may_be_intact { GIVE_UP_INTACT_AFTER } else { GIVE_UP_AFTER };
            let (lacking, refusing) = Default::default();
            let new =
                Wanted { fingerprint, deadline: Some(self.now.steady + wait), lacking, refusing };
            self.mending.wanted.insert(key, known.unwrap_or(new));
        }
        self.counters.damaged += found;
        if !earlier.is_empty() {
            // Repair has skipped the records that it could not compare with these.
            self.followers.skipped.retry_now();
        }
        if found > 0 || !earlier.is_empty() {
            self.hasten_repair();
        }
    }

    /// Asks the follower's peer for unreadable records, if there are any that it may have.
    pub(super) fn ask_for_unreadable(&mut self, follower: &mut Follower) -> bool {
        if follower.standing.is_none() || self.now.steady < follower.pace.mend_after {
            return false;
        }
        if self.now.steady - follower.pace.mend_after >= ASK_AGAIN_AFTER {
            self.mending.ask_again(follower.peer);
        }
        let unstaged = self.mending.keys_for(follower).filter(|k| self.staging.stamp(k).is_none());
        let asked: Vec<Key> = unstaged.take(FETCH_KEYS).copied().collect();
        if asked.is_empty() {
            return false;
        }
        let keys = asked.iter().map(|&key| (key, None)).collect();
        self.ask(follower, Step::Mending(asked), |request| Request::Fetch { request, keys });
        follower.pace.mend_after = follower.wake + RETRY;
        true
    }

    /// Takes a peer's `records` for the keys `covered`. Returns false if one is forged.
    pub(super) fn mend(
        &mut self,
        follower: &mut Follower,
        covered: &[Key],
        mut records: Vec<Record>,
    ) -> bool {
        if records.len() > covered.len() {
            return false;
        }
        self.followers
            .schedule
            .spend(records.len() as Micros * (effort::of_record(0) + effort::SIGNATURE));
        records.retain(|record| {
            let wanted = self.mending.wanted.get(&record.key);
            wanted.is_some_and(|wanted| wanted.fingerprint == record.fingerprint())
                && self.verifier.admits(&record.key, record.proof.signer, &record.version)
        });
        // A fingerprint does not cover the proof, without which the record could never be handed on.
        let Some(copies) = self.verifier.records(records, &mut self.rng) else { return false };
        for key in covered.iter().filter(|key| copies.iter().all(|copy| copy.record.key != **key)) {
            self.mending.note_lacking(follower, key);
        }
        follower.pace.mend_after = self.now.steady;
        for copy in copies {
            let key = copy.record.key;
            let is_replaced = self.staging.stamp(&key).is_some();
            if is_replaced {
                continue;
            }
            if self.admit_record(&copy, Source::Merge).is_ok() {
                self.staging.records(self.now.steady, key.namespace, [copy.into()]);
                self.staging.hurry();
            } else {
                follower.pace.mend_after = self.now.steady + RETRY;
            }
        }
        follower.resume(self.now.steady);
        true
    }

    /// Takes a peer's refusal to give its record of `key`.
    pub(super) fn mend_refused(&mut self, follower: &mut Follower, key: Key) {
        self.mend(follower, &[key], Vec::new());
        if let Some(wanted) = self.mending.wanted.get_mut(&key) {
            wanted.refusing.insert(follower.peer);
        }
    }

    /// Forgets the refusals of records that are due to be given up, but may be intact. Those peers
    /// may hold them too, so they don't count, and are asked again.
    fn forget_refusals(&mut self) {
        let now = self.now.steady;
        for (key, wanted) in &mut self.mending.wanted {
            if wanted.deadline.is_some_and(|deadline| deadline <= now)
                && !wanted.refusing.is_empty()
                && self.records.storage.may_be_intact(key)
            {
                let refusing = std::mem::take(&mut wanted.refusing);
                wanted.lacking.retain(|peer, _| !refusing.contains(peer));
            }
        }
    }

    /// Whether a merge or a change of the map may be waiting for its unreadable records.
    fn holds_up_others(&self) -> bool {
        let mut standings = self.followers.iter().filter_map(|follower| follower.standing.as_ref());
        self.is_merging()
            || self.state.map.phase != Phase::Settled
            || standings.any(|standing| !standing.is_voting())
    }

    /// The unreadable keys whose records nobody has.
    ///
    /// That takes 2f+1 peers at hand for the merge that follows, or else one key's damage would stop
    /// the group. But if it holds up a merge, 2f will do, and the rest is for the operator's overrides.
    fn hopeless_keys(&self) -> Vec<Key> {
        let enough = self.state.map.quorum() - usize::from(self.holds_up_others());
        let is_hopeless = |(key, wanted): &(&Key, &Wanted)| {
            let owners = wanted.lacking.keys().filter(|&&peer| self.must_keep(peer, key));
            wanted.deadline.is_some_and(|deadline| deadline <= self.now.steady)
                && owners.count() >= enough
                && self.staging.stamp(key).is_none()
                && !self.records.has_just_landed(key)
        };
        self.mending.wanted.iter().filter(is_hopeless).map(|(key, _)| *key).collect()
    }

    /// Gives up the records that nobody has, and begins to merge their keys.
    pub(crate) fn give_up_unreadable(&mut self) {
        self.forget_refusals();
        let hopeless = self.hopeless_keys();
        if hopeless.is_empty() {
            return;
        }
        for key in hopeless {
            self.mending.wanted.entry(key).and_modify(|wanted| wanted.deadline = None);
            self.mending.discarded.insert(key);
            self.mending.to_discard.push(key);
        }
        if self.mending.discarded.len() > MAX_DISCARDED {
            let damage = Damaged::Store("no peer has the records that it lost".into());
            return self.stop(Output::Damaged(damage));
        }
        self.staging.note(self.now.steady, Name::Discarded.set(&self.mending.discarded));
        self.mending.is_only_loss |= self.next.identity.condition != Condition::Lost;
        self.next.identity.condition = Condition::Lost;
        // The record may have come from a slot's old owners.
        self.next.identity.merged = SlotSet::from_fn(|_| false);
        self.reincarnate(0);
    }

    /// Stages its next state, and with a lost one whether that is for the discarded keys alone.
    pub(crate) fn stage_state_and_loss(&mut self) {
        if self.next.identity.condition == Condition::Lost {
            let name = Name::OnlyLoss;
            let note = if self.mending.is_only_loss { name.set(&()) } else { name.delete() };
            self.staging.replace_note(self.now.steady, note);
        }
        self.staging.state(&self.next);
    }

    /// The keys for which it counts as lost, unless it does for all or none.
    pub(super) fn only_loss(&self) -> Option<&BTreeSet<Key>> {
        let is_lost = self.state.identity.condition == Condition::Lost;
        (is_lost && self.mending.is_only_loss).then_some(&self.mending.discarded)
    }

    /// Acts on a state that has just taken effect.
    pub(crate) fn review_discarded(&mut self) {
        if self.state.identity.condition == Condition::Lost {
            // The store shows a commit before it is reported. Had this been in the commit of the new
            // state, the replica could have voted that the key is absent.
            self.staging.discard(std::mem::take(&mut self.mending.to_discard));
        } else if self.state.is_voting()
            && self.next.is_voting()
            && self.sources.is_empty()
            && !std::mem::take(&mut self.mending.discarded).is_empty()
        {
            self.staging.note(self.now.steady, Name::Discarded.delete());
        }
    }
}
