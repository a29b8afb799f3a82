//! Every write that was ever signed, and which of them are known to have taken effect.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::time::Micros;

use crate::sim::values::{Lineage, exposed, lineage};

/// Who signed a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Author {
    /// A client, which had the promises of a quorum.
    Client,
    /// A thief or an earlier release, with no consensus.
    Other,
}

pub struct Signed {
    pub write: HashedWrite,
    pub values: Lineage,
    /// The honest servers that have ever accepted it.
    pub acceptors: BTreeSet<NodeId>,
}

#[derive(Default)]
struct OfKey {
    signed: BTreeSet<Rank>,
    /// When a client first sent each.
    sent: BTreeMap<Rank, Micros>,
    /// The ballots that clients have written at.
    prepared: BTreeSet<Ballot>,
    /// When each was first returned, called final, or in a state that a get could return.
    decided: BTreeMap<Rank, u64>,
}

#[derive(Default)]
pub struct Writes {
    all: BTreeMap<Fingerprint, Signed>,
    keys: BTreeMap<Key, OfKey>,
}

impl Writes {
    pub fn get(&self, fingerprint: &Fingerprint) -> Option<&Signed> {
        self.all.get(fingerprint)
    }

    /// Notes a write. Returns false if clients have signed another at its ballot.
    pub fn add(&mut self, write: HashedWrite, author: Author) -> bool {
        let (rank, of_key) = (write.rank(), self.keys.entry(*write.key()).or_default());
        if !of_key.signed.insert(rank) {
            return true;
        }
        let (values, acceptors) = (lineage(exposed(write.ciphertext())), BTreeSet::new());
        self.all.insert(rank.fingerprint, Signed { write, values, acceptors });
        author == Author::Other || of_key.prepared.insert(rank.ballot)
    }

    pub fn note_accept(&mut self, fingerprint: &Fingerprint, node: NodeId) {
        self.all.entry(*fingerprint).and_modify(|signed| signed.acceptors.extend([node]));
    }

    /// The highest ballot at which a client has written the key.
    pub fn prepared(&self, key: &Key) -> Ballot {
        self.keys.get(key).and_then(|it| it.prepared.last().copied()).unwrap_or_default()
    }

    pub fn note_sent(&mut self, key: Key, write: Rank, now: Micros) {
        self.keys.entry(key).or_default().sent.entry(write).or_insert(now);
    }

    /// The lowest write that clients have sent since `began`, and all above it. Each has the time at which it was sent.
    pub fn sent_since(&self, key: &Key, began: Micros) -> impl Iterator<Item = (&Rank, &Micros)> {
        self.keys.get(key).into_iter().flat_map(|it| &it.sent).skip_while(move |it| *it.1 < began)
    }

    /// The key's writes from this rank up.
    pub fn signed_from(&self, key: &Key, least: Rank) -> impl Iterator<Item = &Signed> {
        let ranks = self.keys.get(key).into_iter().flat_map(move |it| it.signed.range(least..));
        ranks.map(|rank| &self.all[&rank.fingerprint])
    }

    /// The key's highest decided write that passes `test`, which also gets when it was decided.
    pub fn last_decided(&self, key: &Key, test: impl Fn(Rank, u64) -> bool) -> Rank {
        let mut decided = self.keys.get(key).into_iter().flat_map(|it| &it.decided);
        decided.rfind(|(rank, at)| test(**rank, **at)).map_or(Rank::ABSENT, |(rank, _)| *rank)
    }

    pub fn all_decided(&self) -> impl Iterator<Item = &Signed> {
        self.keys.values().flat_map(|it| it.decided.keys()).map(|it| &self.all[&it.fingerprint])
    }

    /// Notes that a write has taken effect. If that is news, returns it with each decided neighbour, the
    /// lower one first.
    pub fn decide(&mut self, key: Key, write: Rank, at: u64) -> Option<Vec<(Rank, Rank)>> {
        let decided = &mut self.keys.entry(key).or_default().decided;
        if write.is_absent() || decided.contains_key(&write) {
            return None;
        }
        let before = decided.range(..write).next_back().map(|(before, _)| (*before, write));
        let after = decided.range(write..).next().map(|(after, _)| (write, *after));
        decided.insert(write, at);
        Some(before.into_iter().chain(after).collect())
    }

    /// A restore may have erased what was decided from this time on.
    pub fn forget_decided_since(&mut self, key: &Key, time: u64) {
        self.keys.entry(*key).or_default().decided.retain(|_, at| *at < time);
    }

    /// Whether `top` is the write or a higher one, or is what dropping such a write under `horizon` leaves.
    pub fn covers(&self, key: &Key, (top, horizon): (Rank, Horizon), write: Rank) -> bool {
        let is_dead = |it: &Signed| {
            let header = it.write.header();
            header.ballot < horizon.ballot
                && header.discard.is_some_and(|discard| discard.time() <= horizon.clock)
        };
        top >= write || top.is_absent() && self.signed_from(key, write).any(is_dead)
    }

    /// Whether `write` descends from `ancestor`, or from a higher write that needs no parent.
    pub fn descends(&self, key: &Key, mut write: Rank, ancestor: Rank, drops: bool) -> bool {
        while write > ancestor {
            let signed = &self.all[&write.fingerprint];
            write = match signed.write.header().trail.first() {
                None => return true,
                Some(&Fingerprint::ABSENT) => {
                    let mut between =
                        self.signed_from(key, ancestor).take_while(|it| it.write.rank() < write);
                    return drops && between.any(|it| it.write.header().discard.is_some());
                }
                Some(parent) => self.get(parent).map_or(Rank::ABSENT, |it| it.write.rank()),
            };
        }
        write == ancestor
    }
}
