//! A replica's own durable state, its notes on disk, and the proof of a disk by its marker.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::sync::ledgers::{StoredSet, add_scopes};
use super::{Disk, Marker};
use quorate_protocol::crypto::{PublicKey, Signed, encode};
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::incarnation::{Condition, Incarnation};
use quorate_protocol::map::{Draft, Epoch, GroupId, Map, NodeId, Phase, SignedMap, SlotSet};
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::{Commit, Damaged, Note, Position};
use quorate_protocol::wire::Cursor;

/// How many past incarnations' cursors stay valid.
const LINEAGE: usize = 64;
/// Copying, switching and settled.
pub(crate) const MAPS_IN_A_CHANGE: Epoch = 3;

/// The name of a note. A changed format takes a new variant, and an obsolete one keeps its place.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Name {
    Identity,
    Map,
    Commits,
    Cursor(NodeId),
    Fact(Topic),
    Checkpoint(Namespace),
    Accepted(Namespace, u64),
    Discarded,
    Bookmark(NodeId),
    /// The drafts for which the next epoch is reserved.
    Reserved,
    OnlyLoss,
    /// The slots that it has given away and still holds, if there are any.
    Leftovers,
    /// The sets of slots that have ledgers. A store without it is from a release before 0.4.0.
    Sets,
    /// A namespace's ledger, in the set with this first slot.
    Ledger(u16, Namespace),
    /// The certificates of that ledger's horizon, as 0.4.0 stored them.
    Horizon(u16, Namespace),
    /// The certificates of a ledger's horizons. It replaces [`Name::Horizon`].
    Certificates(u16, Namespace),
    /// Present while the disk counts as a copy because it was filled from copies.
    FromCopies,
    /// A number above every incarnation that the last restore erased.
    ErasedBelow,
    /// Present from a salvage that has closed no namespace until the operator's restore.
    Salvaged,
}

impl Name {
    pub(crate) fn set(self, value: &impl BorshSerialize) -> (Vec<u8>, Option<Vec<u8>>) {
        (encode(&self), Some(encode(value)))
    }

    pub(crate) fn delete(self) -> (Vec<u8>, Option<Vec<u8>>) {
        (encode(&self), None)
    }
}

/// The random names of the last two commits. One is in flight at a time, so a disk extends its
/// marker only if the marker names one of them.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commits {
    pub(crate) last: u64,
    pub(crate) previous: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub(crate) key: PublicKey,
    pub(crate) incarnation: Option<Signed<Incarnation>>,
    pub(crate) condition: Condition,
    /// The slots that it has merged, and so may vote on.
    pub(crate) merged: SlotSet,
    /// Where the feed ended, on this disk, when each past incarnation did.
    pub(crate) lineage: Vec<Cursor>,
}

impl Identity {
    pub(crate) fn new(key: PublicKey, condition: Condition) -> Self {
        let merged = SlotSet::from_fn(|_| false);
        Self { key, incarnation: None, condition, merged, lineage: Vec::new() }
    }

    pub(crate) fn nonce(&self) -> u64 {
        self.incarnation.as_ref().map_or(0, |own| own.body.nonce)
    }

    pub(crate) fn number(&self) -> u32 {
        self.incarnation.as_ref().map_or(0, |own| own.body.number)
    }

    pub(crate) fn is_provisional(&self) -> bool {
        self.incarnation.as_ref().is_some_and(|own| own.body.is_provisional())
    }

    /// Begins an incarnation, which may not vote until it has merged.
    pub(crate) fn begin(&mut self, incarnation: Signed<Incarnation>, feed_end: Position) {
        self.lineage.insert(0, Cursor { issuer: self.nonce(), position: feed_end });
        self.lineage.truncate(LINEAGE);
        self.incarnation = Some(incarnation);
        if self.condition == Condition::Voting {
            self.condition = Condition::Unproven;
        }
    }

    /// The position up to which whoever holds `cursor` has seen this disk's feed.
    pub(crate) fn resume(&self, cursor: Cursor) -> Position {
        if cursor.issuer == self.nonce() {
            return cursor.position;
        }
        let ended = self.lineage.iter().find(|past| past.issuer == cursor.issuer);
        ended.map_or(0, |ended| ended.position.min(cursor.position))
    }

    pub(crate) fn marker(&self, commit: u64) -> Marker {
        Marker { incarnation: self.nonce(), condition: self.condition, commit }
    }
}

/// What decides whether, and on what, a replica votes. Changes take effect once they are on disk.
#[derive(Clone, Debug)]
pub(crate) struct State {
    pub(crate) map: Map,
    /// Its id, if the map names its key.
    pub(crate) me: Option<NodeId>,
    pub(crate) identity: Identity,
    /// The slots that it holds although the map gives it none of them.
    pub(crate) leftovers: SlotSet,
    /// Its own slots that it must merge from other groups' leftovers, one part after another. They are not stored.
    pub(crate) legacies: Vec<(GroupId, SlotSet)>,
}

impl State {
    /// A key that was removed and listed again has a new id. Whatever the disk merged under the old
    /// one, it lacks what was saved in between, so it counts as lost.
    pub(crate) fn new(map: Map, identity: Identity) -> Self {
        let (me, leftovers) = (map.node_with_key(&identity.key), SlotSet::from_fn(|_| false));
        let mut state = Self { me, map, identity, leftovers, legacies: Vec::new() };
        if state.has_new_id() {
            state.identity.condition = Condition::Lost;
            state.identity.merged = SlotSet::from_fn(|_| false);
        }
        state
    }

    /// The state of a disk that was formatted without a map. If a change may have given it its slots, it
    /// may be a copy from before that change, and counts as lost.
    pub(crate) fn first(map: Map, identity: Identity) -> Self {
        let mut state = Self::new(map, identity);
        if state.map.epoch() > MAPS_IN_A_CHANGE && state.established().count() > 0 {
            state.identity.condition = Condition::Lost;
        }
        state
    }

    /// The same, with those of `slots` as leftovers that the map does not give it.
    pub(crate) fn holding(self, slots: &SlotSet) -> Self {
        Self { leftovers: slots.without(&self.kept()), ..self }
    }

    /// Whether the map gives its key another id than its incarnation has.
    pub(crate) fn has_new_id(&self) -> bool {
        let own = self.identity.incarnation.as_ref();
        own.zip(self.me).is_some_and(|(own, me)| own.body.node != me)
    }

    pub(crate) fn is_voting(&self) -> bool {
        self.identity.condition == Condition::Voting
    }

    fn slots(&self, of: impl FnOnce(NodeId) -> SlotSet) -> SlotSet {
        self.me.map_or_else(|| SlotSet::from_fn(|_| false), of)
    }

    /// Its slots in the layout in force.
    pub(crate) fn owned(&self) -> SlotSet {
        self.slots(|me| self.map.layout.slots_of(me))
    }

    /// Its slots in any layout.
    pub(crate) fn kept(&self) -> SlotSet {
        self.slots(|me| self.map.slots_kept_by(me))
    }

    /// Those and its leftovers.
    pub(crate) fn held(&self) -> SlotSet {
        self.kept().union(&self.leftovers)
    }

    /// Its slots before the change under way. Its own group's voters all have these.
    pub(crate) fn established(&self) -> SlotSet {
        match &self.map.phase {
            Phase::Switching { previous, .. } => self.slots(|me| previous.slots_of(me)),
            _ => self.owned(),
        }
    }

    /// False only for a newcomer that is still copying.
    pub(crate) fn may_have_voted(&self) -> bool {
        !matches!(self.map.phase, Phase::Copying { .. })
            || self.me.is_none_or(|me| self.map.layout.group_with(me).is_some())
    }

    /// See [`MapBody::may_be_swapped_in`](quorate_protocol::map::MapBody::may_be_swapped_in).
    pub(crate) fn may_be_swapped_in(&self) -> bool {
        self.me.is_some_and(|me| self.map.may_be_swapped_in(me))
    }

    /// Whether the map has given it slots that it has still to merge from their old owners.
    pub(crate) fn is_adopting(&self) -> bool {
        matches!(self.map.phase, Phase::Switching { .. })
            && !self.identity.merged.covers(&self.owned())
    }

    /// Moves to a newer map. Slots that it has not held throughout no longer count as merged.
    ///
    /// No change ends before each new owner has merged. So a disk that finds itself established on slots
    /// that it never merged is a copy from before a change, and counts as lost.
    pub(crate) fn install(&mut self, map: Map) {
        let since = |map: &Map| match map.phase {
            Phase::Switching { since, .. } => Some(since),
            _ => None,
        };
        let same_switch = since(&map).is_some() && since(&map) == since(&self.map);
        let held = self.established().union(&self.identity.merged);
        *self = Self::new(map, self.identity.clone()).holding(&self.held());
        let is_old = !held.covers(&self.established());
        if is_old {
            self.identity.condition = Condition::Lost;
        }
        if !same_switch {
            self.identity.merged = self.identity.merged.intersection(&self.established());
        }
    }
}

/// Everything that a store's notes hold.
#[derive(Default)]
pub(crate) struct Notes {
    pub(crate) identity: Option<Identity>,
    pub(crate) map: Option<SignedMap>,
    pub(crate) reserved: Vec<Arc<Signed<Draft>>>,
    pub(crate) commits: Commits,
    /// The notes that are of no use any more.
    pub(crate) obsolete: Vec<Name>,
    pub(crate) facts: Vec<Fact>,
    pub(crate) leftovers: Option<SlotSet>,
    pub(crate) sets: Option<Vec<StoredSet>>,
    pub(crate) is_from_copies: bool,
    pub(crate) is_salvaged: bool,
    pub(crate) erased_below: u32,
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Damaged> {
    borsh::from_slice(bytes)
        .map_err(|error| Damaged::Store(format!("a note is unreadable: {error}")))
}

impl Notes {
    pub(crate) fn read(stored: Vec<Note>) -> Result<Self, Damaged> {
        let (mut notes, mut sets) = (Self::default(), None::<Vec<SlotSet>>);
        let (mut ledgers, mut horizons) = (BTreeMap::new(), BTreeMap::new());
        let mut certificates = BTreeMap::new();
        for (name, value) in stored {
            match decode(&name)? {
                Name::Identity => notes.identity = Some(decode(&value)?),
                Name::Map => notes.map = Some(decode(&value)?),
                Name::Reserved => notes.reserved = decode(&value)?,
                Name::Commits => notes.commits = decode(&value)?,
                Name::Leftovers => notes.leftovers = Some(decode(&value)?),
                Name::FromCopies => notes.is_from_copies = decode(&value)?,
                Name::Salvaged => notes.is_salvaged = decode(&value)?,
                Name::ErasedBelow => notes.erased_below = decode(&value)?,
                Name::Sets => sets = Some(decode(&value)?),
                Name::Ledger(set, of) => _ = ledgers.insert((set, of), decode(&value)?),
                Name::Horizon(set, of) => _ = horizons.insert((set, of), decode(&value)?),
                Name::Certificates(set, of) => _ = certificates.insert((set, of), decode(&value)?),
                Name::Fact(topic) if !topic.is_obsolete() => notes.facts.push(decode(&value)?),
                name @ (Name::Fact(_)
                | Name::Cursor(_)
                | Name::Checkpoint(_)
                | Name::Accepted(..)
                | Name::Discarded
                | Name::Bookmark(_)
                | Name::OnlyLoss) => notes.obsolete.push(name),
            }
        }
        let mut gather = |slots: SlotSet| {
            let own = ledgers.extract_if(.., |(set, _), _| Some(*set) == slots.first());
            let paired = own.map(|(name, ledger)| {
                let old = horizons.remove(&name).zip(notes.map.as_ref());
                let old = old.map(|(old, map)| add_scopes(old, &map.body, &slots));
                (name.1, (ledger, certificates.remove(&name).or(old).unwrap_or_default()))
            });
            StoredSet { ledgers: paired.collect(), slots }
        };
        notes.sets = sets.map(|sets| sets.into_iter().map(&mut gather).collect());
        // Damage can bring back the notes of sets that are gone.
        notes.obsolete.extend(ledgers.into_keys().map(|(set, of)| Name::Ledger(set, of)));
        notes.obsolete.extend(horizons.into_keys().map(|(set, of)| Name::Horizon(set, of)));
        notes
            .obsolete
            .extend(certificates.into_keys().map(|(set, of)| Name::Certificates(set, of)));
        Ok(notes)
    }

    /// What the disk proves. It votes at once only if it extends the marker of a finished merge.
    pub(crate) fn prove(&self, disk: &Disk) -> Condition {
        let Some(identity) = &self.identity else { return Condition::Lost };
        if disk.damaged || identity.condition == Condition::Lost {
            return Condition::Lost;
        }
        let Some(marker) = disk.marker else { return Condition::Unproven };
        let extends = [self.commits.last, self.commits.previous].contains(&marker.commit);
        if !extends && marker.commit != 0 {
            Condition::Lost
        } else if marker == identity.marker(marker.commit) {
            marker.condition
        } else {
            Condition::Unproven
        }
    }
}

/// The ledgers in a store's notes, each with its namespace and slots.
pub fn stored_ledgers(notes: Vec<Note>) -> Result<Vec<(Namespace, SlotSet, Ledger)>, Damaged> {
    let of_set = |StoredSet { slots, ledgers }| {
        ledgers.into_iter().map(move |(namespace, (ledger, _))| (namespace, slots.clone(), ledger))
    };
    Ok(Notes::read(notes)?.sets.into_iter().flatten().flat_map(of_set).collect())
}

/// The first commit of a new server's store. Without it an empty store counts as a lost disk. It
/// proves nothing: the replica still merges before it votes.
///
/// The `map` of that time shows which slots the server had from the start. Without it, a later map
/// can't tell the server's first start from the restore of a copy.
pub fn format(key: &PublicKey, map: Option<&Map>) -> Commit {
    let identity = || Identity::new(*key, Condition::Unproven);
    // A member of a cluster that has changed may have had keys, which its format has destroyed.
    let is_new =
        |map: &&Map| State::first((*map).clone(), identity()).identity.condition != Condition::Lost;
    let map = map.filter(is_new).map(|map| Name::Map.set(map.signed()));
    Commit {
        notes: [Name::Identity.set(&identity())].into_iter().chain(map).collect(),
        ..Commit::default()
    }
}
