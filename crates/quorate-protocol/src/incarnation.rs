//! Incarnations, which void the votes of a replica that may have lost what it voted for.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bounded;
use crate::crypto::{Digest, HashDomain, Signed, Statement};
use crate::map::{Epoch, GroupId, MAX_MATES, MAX_NODES, Map, NodeId, SlotSet};

/// One life of a replica, from one merge to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incarnation {
    /// The replica, which signs this.
    pub node: NodeId,
    /// From 1. A higher one supersedes a lower one.
    pub number: u32,
    /// Random, since a replica that lost its disk may try a number twice. Its top bits say whether
    /// the incarnation is provisional.
    pub nonce: u64,
}

/// The most by which a replica raises its number at once. It does so only from a number that its group has recorded.
/// The one exception is its first incarnation after a restore.
pub const LEAP: u32 = 1000;

/// Long enough that no nonce of 0.1.0, which is wholly random, is likely to have it.
const PROVISIONAL: u64 = 0xff_ffff << 40;

impl Incarnation {
    /// The incarnation with that number, whose nonce is made from `random`.
    pub fn new(node: NodeId, number: u32, random: u64, provisional: bool) -> Self {
        let nonce = if provisional { random | PROVISIONAL } else { random & (u64::MAX >> 1) };
        Self { node, number, nonce }
    }

    /// Tells it from the replica's other incarnations. Its number does not, since numbers repeat after
    /// all of a group's disks are restored.
    pub fn tag(&self) -> u32 {
        let Digest([a, b, c, d, ..]) = Digest::of(HashDomain::Incarnation, self);
        u32::from_le_bytes([a, b, c, d])
    }

    /// Whether a replica with a lost disk took this incarnation for its first merge. It never votes
    /// in one, so a disk that has not heard of it may still hold everything that was voted for.
    pub fn is_provisional(&self) -> bool {
        self.nonce & PROVISIONAL == PROVISIONAL
    }

    /// Whether its nonce has the shorter mark of 0.2.0, which one in 256 of 0.1.0's has by chance.
    pub fn may_be_provisional(&self) -> bool {
        self.nonce.leading_ones() >= 8
    }
}

impl Statement for Incarnation {
    const DOMAIN: &'static str = "quorate/1/incarnation";
}

/// The highest incarnation known of each replica.
#[derive(Clone, Debug, Default)]
pub struct Incarnations(BTreeMap<NodeId, Signed<Incarnation>>);

impl Incarnations {
    /// The highest known of `node`.
    pub fn get(&self, node: NodeId) -> Option<&Signed<Incarnation>> {
        self.0.get(&node)
    }

    /// Its number, or 0.
    pub fn number(&self, node: NodeId) -> u32 {
        self.get(node).map_or(0, |known| known.body.number)
    }

    /// Whether `node`, with this standing, speaks in the latest incarnation of it that is known.
    pub fn is_latest(&self, node: NodeId, standing: &Standing) -> bool {
        self.get(node).is_some_and(|latest| latest.body.number == standing.number(node))
    }

    /// Takes in `claimed` if it is news and its replica signed it. Returns whether it was.
    pub fn learn(&mut self, map: &Map, claimed: &Signed<Incarnation>) -> bool {
        let Incarnation { node, number, .. } = claimed.body;
        let news = number > self.number(node)
            && map.nodes.get(&node).is_some_and(|node| claimed.is_by(&map.cluster, &node.key));
        if news {
            self.0.insert(node, claimed.clone());
        }
        news
    }
}

/// Whether a replica can prove that it has all it voted for. The worst compares highest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Condition {
    /// It can, so it votes.
    Voting,
    /// It has no marker, as after a reboot, and is merging.
    Unproven,
    /// Its disk is empty, damaged or behind its marker, and it is merging.
    Lost,
}

/// What a replica says of itself, once per change. It applies to every later reply in the session.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    /// The epoch that it has on disk.
    pub epoch: Epoch,
    /// That map's digest.
    pub map: Digest,
    /// Whether it votes.
    pub condition: Condition,
    /// Whether it has still to merge slots that the map gave it. It refuses those.
    pub adopting: bool,
    /// Whether it votes but has much to fetch, so that reads are better sent elsewhere.
    pub behind: bool,
    /// Whether it runs on a copy of its disk, and answers no client yet.
    pub is_restored: bool,
    /// The slots that it has given away and still holds, if there are any.
    pub leftovers: Option<SlotSet>,
    /// Whether its group is in an [`Emergency`], so that writers must take the highest current parent.
    pub is_overridden: bool,
    /// How many seconds it lets a dead key stay. Clients round their discard times by it.
    pub grace: u32,
    /// Those that it has on disk of its group's members, its own included.
    #[borsh(deserialize_with = "bounded::list::<MAX_MATES, _>")]
    pub incarnations: Vec<Signed<Incarnation>>,
}

impl Standing {
    /// That of a replica that has nothing else to say.
    pub fn of(map: &Map, condition: Condition) -> Self {
        let (epoch, map) = (map.epoch(), map.digest());
        Self {
            epoch,
            map,
            condition,
            adopting: false,
            behind: false,
            is_restored: false,
            leftovers: None,
            is_overridden: false,
            grace: u32::MAX,
            incarnations: Vec::new(),
        }
    }

    /// Whether the replica votes.
    pub fn is_voting(&self) -> bool {
        self.condition == Condition::Voting
    }

    /// The numbers that it gives for `members`, as its votes sign them.
    pub fn numbers(&self, members: &[NodeId]) -> Vec<u32> {
        members.iter().map(|&member| self.number(member)).collect()
    }

    /// The incarnation that it gives for `node`.
    pub fn incarnation(&self, node: NodeId) -> Option<&Incarnation> {
        self.incarnations.iter().map(|signed| &signed.body).find(|known| known.node == node)
    }

    /// The number that it gives for `node`, or 0.
    pub fn number(&self, node: NodeId) -> u32 {
        self.incarnation(node).map_or(0, |known| known.number)
    }
}

/// How the operator ends a replica's wait for peers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Remedy {
    /// Its disk is intact. If that is wrong, it counts among the f liars.
    Vouch,
    /// These silent servers are among the f faulty, so it needs as many fewer peers.
    Declare(#[borsh(deserialize_with = "bounded::list::<MAX_NODES, _>")] Vec<NodeId>),
    /// It may merge from every other member, however many have lost their disks. A saved write of
    /// which no honest member has a copy left is then gone for good.
    Salvage,
    /// The same, with a verdict on the keys that it would otherwise wait over.
    SalvageWith(Verdict),
}

/// What a salvage does with a [doubted](crate::rules::pass::witnesses) key: one member holds it, and another says
/// that it was deleted and dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdict {
    /// A key that any of these has dropped stays deleted. If one of them lies, the key is lost.
    #[borsh(deserialize_with = "bounded::list::<MAX_NODES, _>")]
    pub trusted: Vec<NodeId>,
    /// Whether the other doubted keys keep their values. Any that was deleted then returns.
    pub keeps_the_rest: bool,
}

/// A remedy for one wait of one replica, which the operator signs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Override {
    /// The waiting replica.
    pub node: NodeId,
    /// From its status. Every wait has a new one, so an override works once.
    pub ticket: u64,
    /// What it may do.
    pub remedy: Remedy,
}

impl Statement for Override {
    const DOMAIN: &'static str = "quorate/1/override";
}

/// The operator's word that some member of a group may vote without having merged from certain others.
///
/// One of those may hold a write's last copy. So until the emergency ends, no
/// member endorses or lowers a top, and every member compares all its keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Emergency {
    /// The group.
    pub group: GroupId,
    /// A higher one replaces a lower one. It follows the operator's clock, so no restore makes it repeat.
    pub serial: u64,
    /// The servers that were declared faulty. The operator ends an emergency with one that names none.
    #[borsh(deserialize_with = "bounded::list::<MAX_NODES, _>")]
    pub absent: Vec<NodeId>,
}

impl Emergency {
    /// Whether it lasts under `map`. A server that has been replaced can bring nothing back.
    pub fn is_on(&self, map: &Map) -> bool {
        self.absent.iter().any(|node| map.nodes.contains_key(node))
    }
}

impl Statement for Emergency {
    const DOMAIN: &'static str = "quorate/1/emergency";
}
