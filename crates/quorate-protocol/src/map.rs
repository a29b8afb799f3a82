//! The cluster map: which servers exist, and which group holds each slot.
//!
//! A change takes three maps. In [`Phase::Copying`] the future owners copy in the background. In
//! [`Phase::Switching`] the new layout is in force, and each new owner merges from the old group
//! before it votes. [`Phase::Settled`] lets the old owners go.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bounded;
use crate::crypto::{Cluster, Digest, HashDomain, PublicKey, SecretKey, Signed, Statement};
use crate::record::Id;

/// How many slots the keyspace is cut into.
pub const SLOTS: usize = 4096;

/// The most members of a group, since f is one byte.
pub const MAX_GROUP: usize = 3 * u8::MAX as usize + 1;

/// The most [mates](MapBody::mates) that a server has in any map.
pub const MAX_MATES: usize = 2 * MAX_GROUP;

/// More servers, and more epochs, than fit a frame.
pub const MAX_NODES: usize = 1 << 18;
const MAX_EPOCHS: usize = 1 << 19;

/// A map's number. The first is 1.
pub type Epoch = u64;

/// Names a group for life. Never reused.
pub type GroupId = u16;

/// Names a server for life. Never reused, and never moved to another group.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct NodeId(pub u32);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{}", self.0)
    }
}

/// The slot of `id`: its first 12 bits.
#[inline]
pub fn slot(id: &Id) -> usize {
    usize::from(u16::from_be_bytes([id.0[0], id.0[1]]) >> 4)
}

/// A set of slots.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SlotSet(Box<[u64; SLOTS / 64]>);

impl SlotSet {
    /// The slots for which `is_member` holds.
    pub fn from_fn(is_member: impl Fn(usize) -> bool) -> Self {
        let mut words = Box::new([0; SLOTS / 64]);
        for slot in 0..SLOTS {
            words[slot / 64] |= u64::from(is_member(slot)) << (slot % 64);
        }
        Self(words)
    }

    /// Whether `slot` is a member.
    #[inline]
    pub fn contains(&self, slot: usize) -> bool {
        self.0[slot / 64] >> (slot % 64) & 1 == 1
    }

    /// How many slots are members.
    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// The lowest member.
    pub fn first(&self) -> Option<u16> {
        let (index, word) = (0..).zip(self.0.iter()).find(|(_, word)| **word != 0)?;
        Some(64 * index + word.trailing_zeros() as u16)
    }

    /// Its lowest members, of which it takes `count` at most.
    pub fn lowest(&self, count: usize) -> Self {
        let end = (0..SLOTS).filter(|slot| self.contains(*slot)).nth(count).unwrap_or(SLOTS);
        Self::from_fn(|slot| slot < end && self.contains(slot))
    }

    /// The slots in either set.
    pub fn union(&self, other: &Self) -> Self {
        Self(Box::new(std::array::from_fn(|word| self.0[word] | other.0[word])))
    }

    /// The slots in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        Self(Box::new(std::array::from_fn(|word| self.0[word] & other.0[word])))
    }

    /// Those of these slots that are not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        Self(Box::new(std::array::from_fn(|word| self.0[word] & !other.0[word])))
    }

    /// Whether every member of `other` is one of these.
    pub fn covers(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0.iter()).all(|(ours, theirs)| theirs & !ours == 0)
    }
}

/// A server.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Node {
    /// What people call it.
    pub name: String,
    /// Who hosts it.
    pub provider: String,
    /// `host:port`.
    pub address: String,
    /// Opens its sessions and signs its votes.
    pub key: PublicKey,
}

impl Node {
    /// Whether a session to `other` is one to this server too. Its name and provider may differ.
    pub fn is_reached_like(&self, other: &Self) -> bool {
        (&self.address, self.key) == (&other.address, other.key)
    }
}

/// Who holds what.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    /// Each group's 3f+1 members.
    #[borsh(deserialize_with = "read_groups")]
    pub groups: BTreeMap<GroupId, Vec<NodeId>>,
    /// Each slot's group.
    #[borsh(deserialize_with = "bounded::list::<SLOTS, _>")]
    pub slots: Vec<GroupId>,
}

fn read_groups(reader: &mut impl io::Read) -> io::Result<BTreeMap<GroupId, Vec<NodeId>>> {
    bounded::entries(reader, 1 << GroupId::BITS, bounded::list::<MAX_GROUP, _>)
}

impl Layout {
    /// The group that holds `id`.
    pub fn group_of(&self, id: &Id) -> GroupId {
        self.slots[slot(id)]
    }

    /// The members of `group`, or none if there is no such group.
    pub fn members(&self, group: GroupId) -> &[NodeId] {
        self.groups.get(&group).map_or(&[], Vec::as_slice)
    }

    /// The group that `node` is in.
    pub fn group_with(&self, node: NodeId) -> Option<GroupId> {
        self.groups.iter().find(|(_, members)| members.contains(&node)).map(|(&group, _)| group)
    }

    /// The slots that `node` holds.
    pub fn slots_of(&self, node: NodeId) -> SlotSet {
        let Some(group) = self.group_with(node) else { return SlotSet::from_fn(|_| false) };
        let (runs, _) = self.slots.as_chunks::<64>();
        let bits =
            |run: &[GroupId]| run.iter().rfold(0, |bits, it| bits << 1 | u64::from(*it == group));
        let word = |at: usize| if runs[at] == [group; 64] { u64::MAX } else { bits(&runs[at]) };
        SlotSet(Box::new(std::array::from_fn(word)))
    }
}

/// Where a change stands. There is one change at a time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// No change is under way.
    Settled,
    /// The owners in `next` are copying.
    Copying {
        /// The layout to come.
        next: Layout,
    },
    /// The new owners are merging from those in `previous`.
    Switching {
        /// The layout that was in force.
        previous: Layout,
        /// The epoch in which it stopped being so. Swapping a dead newcomer keeps it.
        since: Epoch,
    },
}

/// What the operator signs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MapBody {
    /// The cluster.
    pub cluster: Cluster,
    /// The digests of all earlier maps, oldest first. So any two maps show whether they fork.
    #[borsh(deserialize_with = "bounded::list::<MAX_EPOCHS, _>")]
    pub history: Vec<Digest>,
    /// f, the number of liars that each group tolerates.
    pub faults: u8,
    /// Every server in the layout or the phase.
    #[borsh(deserialize_with = "bounded::map::<MAX_NODES, _, _>")]
    pub nodes: BTreeMap<NodeId, Node>,
    /// The layout in force.
    pub layout: Layout,
    /// The change under way.
    pub phase: Phase,
    /// Above every node id ever used.
    pub next_node: u32,
    /// Above every group id ever used.
    pub next_group: GroupId,
}

impl Statement for MapBody {
    const DOMAIN: &'static str = "quorate/1/map";
}

/// A map that the operator means to sign. No server or client takes it for a map.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draft(pub MapBody);

impl Statement for Draft {
    const DOMAIN: &'static str = "quorate/1/draft";
}

/// A map as it travels.
pub type SignedMap = Arc<Signed<MapBody>>;

/// Why a map was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapError {
    /// Not the operator's.
    #[error("the map is not signed by the cluster's operator")]
    Unsigned,
    /// Another cluster's.
    #[error("the map belongs to another cluster")]
    Foreign,
    /// No newer than the one held.
    #[error("the map of epoch {0} is no newer than the one in force")]
    Old(Epoch),
    /// Not a descendant of the one held.
    #[error("the map forks from the one in force at epoch {0}")]
    Forked(Epoch),
    /// Breaks a rule of the format.
    #[error("the map is invalid: {0}")]
    Invalid(&'static str),
}

impl MapBody {
    /// Whether a server is new in a switch that has had a swap. The map does not show which newcomers that brought.
    pub fn may_be_swapped_in(&self, node: NodeId) -> bool {
        matches!(&self.phase, Phase::Switching { previous, since }
            if *since != self.epoch() && previous.group_with(node).is_none())
    }

    /// This map's number.
    pub fn epoch(&self) -> Epoch {
        self.history.len() as Epoch + 1
    }

    /// Its hash.
    pub fn digest(&self) -> Digest {
        Digest::of(HashDomain::Map, self)
    }

    /// f.
    pub fn faults(&self) -> usize {
        self.faults.into()
    }

    /// 2f+1.
    pub fn quorum(&self) -> usize {
        2 * self.faults() + 1
    }

    /// The layout in force, then the phase's if it has one.
    pub fn layouts(&self) -> impl Iterator<Item = &Layout> {
        let other = match &self.phase {
            Phase::Settled => None,
            Phase::Copying { next: layout } | Phase::Switching { previous: layout, .. } => {
                Some(layout)
            }
        };
        std::iter::once(&self.layout).chain(other)
    }

    /// The server with this key.
    pub fn node_with_key(&self, key: &PublicKey) -> Option<NodeId> {
        self.nodes.iter().find(|(_, node)| node.key == *key).map(|(&id, _)| id)
    }

    /// The members of the group of `node` in each layout, itself included.
    pub fn mates(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let group = self.layouts().find_map(|layout| layout.group_with(node));
        self.layouts().filter_map(move |layout| Some(layout.members(group?))).flatten().copied()
    }

    /// The most members that a group can have over two layouts.
    pub fn most_mates(&self) -> usize {
        2 * (3 * self.faults() + 1)
    }

    /// The slots that `node` holds in any layout.
    pub fn slots_kept_by(&self, node: NodeId) -> SlotSet {
        let sets = self.layouts().map(|layout| layout.slots_of(node));
        sets.reduce(|all, more| all.union(&more)).expect("a map has a layout")
    }

    fn validate(&self) -> Result<(), MapError> {
        let require = |holds: bool, rule| if holds { Ok(()) } else { Err(MapError::Invalid(rule)) };
        require(self.faults >= 1, "f must be at least 1")?;
        let keys: BTreeSet<_> = self.nodes.values().map(|node| node.key).collect();
        require(keys.len() == self.nodes.len(), "two servers share a key")?;
        let mut homes = BTreeMap::new();
        for layout in self.layouts() {
            require(layout.slots.len() == SLOTS, "wrong number of slots")?;
            let known = |group| layout.groups.contains_key(group);
            require(layout.slots.iter().all(known), "a slot's group does not exist")?;
            for (group, members) in &layout.groups {
                let distinct = members.iter().collect::<BTreeSet<_>>().len();
                let sized = distinct == members.len() && distinct == 3 * self.faults() + 1;
                require(sized, "a group needs 3f+1 distinct members")?;
                for member in members {
                    require(self.nodes.contains_key(member), "a member is not a listed server")?;
                    let home = homes.entry(member).or_insert(group);
                    require(*home == group, "a server is in two groups")?;
                }
            }
        }
        require(homes.len() == self.nodes.len(), "a listed server is in no group")
    }
}

/// A valid map, signed by the operator that it names. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Map {
    signed: SignedMap,
    digest: Digest,
}

impl Map {
    /// Signs `body` with the operator's key.
    pub fn sign(body: MapBody, operator: &SecretKey) -> Result<Self, MapError> {
        let cluster = body.cluster;
        Self::verify(Arc::new(Signed::new(&cluster, operator, body)))
    }

    /// Checks a map from a trusted place, such as a configuration file. Use [`Map::advance`] for
    /// one from a peer.
    pub fn verify(signed: SignedMap) -> Result<Self, MapError> {
        let cluster = &signed.body.cluster;
        if !signed.is_by(cluster, &cluster.operator) {
            return Err(MapError::Unsigned);
        }
        signed.body.validate()?;
        Ok(Self { digest: signed.body.digest(), signed })
    }

    /// Checks that `newer` descends from this map.
    pub fn advance(&self, newer: SignedMap) -> Result<Self, MapError> {
        if newer.body.cluster != self.cluster {
            return Err(MapError::Foreign);
        }
        match newer.body.history.get(self.history.len()) {
            None => Err(MapError::Old(newer.body.epoch())),
            Some(ancestor) if *ancestor != self.digest => Err(MapError::Forked(self.epoch())),
            Some(_) => Self::verify(newer),
        }
    }

    /// Whether this map is, or descends from, the one with this epoch and digest.
    pub fn is_or_follows(&self, epoch: Epoch, digest: Digest) -> bool {
        (1..).zip(self.history.iter().chain([&self.digest])).any(|known| known == (epoch, &digest))
    }

    /// The body of the next epoch's map, as yet unchanged.
    pub fn draft_next(&self) -> MapBody {
        let mut body = self.signed.body.clone();
        body.history.push(self.digest);
        body
    }

    /// The map as it travels.
    pub fn signed(&self) -> &SignedMap {
        &self.signed
    }

    /// Its hash.
    pub fn digest(&self) -> Digest {
        self.digest
    }
}

impl Deref for Map {
    type Target = MapBody;

    fn deref(&self) -> &MapBody {
        &self.signed.body
    }
}
