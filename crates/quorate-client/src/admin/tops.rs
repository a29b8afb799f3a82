//! Judges the tops that a group's members show for one key.
//!
//! An honest member may hold a write that is never chosen, lack one that is not decided yet, and drop a
//! dead key before its peers do. So it is held only to writes that were chosen and are still alive.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::Cluster;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::bounds::{Bounds, State};
use quorate_protocol::formats::messages::{Body, Shown};
use quorate_protocol::formats::write::Header;
use quorate_protocol::map::{NodeId, SlotSet, slot};
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::rules::tally::{Answer, Tally};
use quorate_protocol::storage::writes::Dead;
use quorate_protocol::verifier::Verifier;
use quorate_protocol::wire::Reply;

/// One member's top, whose signature has been checked.
pub(super) struct Top {
    pub rank: Rank,
    state: State,
    bounds: Bounds,
    header: Option<Header>,
    /// Whether the signer is not known as a writer. A pass takes a decided write under any signature.
    has_strange_signer: bool,
}

/// What the sessions have carried ahead of their answers.
pub(super) struct Preamble {
    cluster: Cluster,
    namespace: Namespace,
    verifier: Verifier,
    bounds: BTreeMap<NodeId, Arc<[(SlotSet, Bounds)]>>,
}

impl Preamble {
    pub fn new(cluster: Cluster, namespace: Namespace) -> Self {
        let verifier = Verifier::new(cluster, rand::random());
        Self { cluster, namespace, verifier, bounds: BTreeMap::new() }
    }

    pub fn hear(&mut self, node: NodeId, reply: &Reply) {
        match reply {
            Reply::Writer(credential) if credential.holder().namespace == self.namespace => {
                self.verifier.learn_writer(credential);
            }
            Reply::Bounds(bounds) => drop(self.bounds.insert(node, bounds.clone())),
            _ => {}
        }
    }

    /// What `node` has shown for `id`, if an honest replica could have answered so when asked for the value.
    pub fn check(&self, node: NodeId, id: Id, shown: Shown) -> Option<Top> {
        let (Shown { top, state, body, proof }, namespace) = (shown, self.namespace);
        let mut all = self.bounds.get(&node).into_iter().flat_map(|all| all.iter());
        let bounds = all.find(|it| it.0.contains(slot(&id))).map(|it| it.1).unwrap_or_default();
        if top.is_absent() {
            let rank = Rank::ABSENT;
            return Some(Top { rank, state, bounds, header: None, has_strange_signer: false });
        }
        let Body::Value(write) = body? else { return None };
        let held = SignedWrite { write, proof: proof? };
        let held = held.verify(&self.cluster, Key { namespace, id })?;
        let signer = Holder { namespace, key: held.signer() };
        (held.rank().fingerprint == top.fingerprint).then(|| Top {
            rank: held.rank(),
            state,
            bounds,
            header: Some(held.header().clone()),
            has_strange_signer: self.verifier.writer(&signer).is_none(),
        })
    }
}

/// The tops that one round of reads found for a key.
pub(super) struct Tops {
    pub by_node: BTreeMap<NodeId, Top>,
    tally: Tally,
}

impl Tops {
    pub fn new(faults: Faults, by_node: BTreeMap<NodeId, Top>) -> Self {
        let mut tally = Tally::new(faults);
        for (member, &Top { rank: top, state, bounds, .. }) in by_node.values().enumerate() {
            tally.add(Answer { member, top, state, bounds });
        }
        Self { by_node, tally }
    }

    /// Whether f+1 members show a write.
    pub fn is_stored(&self) -> bool {
        self.tally.faults().include_honest(self.tally.members(|it| !it.top.is_absent()))
    }

    /// Whether all show the same.
    pub fn is_undisputed(&self) -> bool {
        self.tally.fingerprints().len() == 1
    }

    /// The highest rank that a chosen write, or a final "absent", is shown to have reached.
    pub fn chosen(&self) -> Option<Rank> {
        let (tally, answers) = (&self.tally, self.tally.answers());
        let finals = answers.iter().filter(|it| it.state == State::Final);
        let vouched = tally.faults().reached_by_honest(finals.map(|it| (it.member, it.top)));
        let decided = answers.iter().map(|it| it.top).filter(|it| tally.is_decided(it.fingerprint));
        decided.chain(vouched).max()
    }

    /// Whether `node` lacks the write at `owed`, which was chosen before or during this round.
    pub fn lacks(&self, node: NodeId, owed: Rank) -> bool {
        let Some(Top { rank, bounds, .. }) = self.by_node.get(&node) else { return false };
        // A pass may install "absent" before the member's own watermark has passed the dead write.
        let dead = Dead::under(&Bounds { watermark: Ballot::MAX, ..*bounds });
        let is_dead = |it: &Top| it.header.as_ref().is_some_and(|header| dead.includes(header));
        let has_dropped =
            rank.is_absent() && self.by_node.values().any(|it| it.rank >= owed && is_dead(it));
        *rank < self.chosen().map_or(owed, |chosen| chosen.min(owed)) && !has_dropped
    }

    /// The final tops that no known writer signed, and that this round does not show to be chosen.
    pub fn doubtful(&self) -> Vec<(NodeId, Rank)> {
        let is_doubtful =
            |it: &Top| it.has_strange_signer && it.state == State::Final && self.refutes(it.rank);
        let doubtful = self.by_node.iter().filter(|(_, top)| is_doubtful(top));
        doubtful.map(|(&node, top)| (node, top.rank)).collect()
    }

    /// Whether no write of this rank can have been chosen before this round.
    pub fn refutes(&self, rank: Rank) -> bool {
        self.tally.quorum_bound().is_some_and(|bound| bound < rank.ballot)
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::formats::ballot::Era;
    use quorate_protocol::formats::bounds::Horizon;
    use quorate_protocol::formats::write::DiscardTime;
    use quorate_protocol::record::Fingerprint;

    use super::*;

    fn rank(counter: u8) -> Rank {
        let ballot = Ballot::at(Era::FIRST, counter.into());
        if counter == 0 {
            Rank::ABSENT
        } else {
            Rank { ballot, fingerprint: Fingerprint([counter; 24]) }
        }
    }

    /// Each word is a counter, or 0 for "absent". It is final, unless it has `a` for accepted. `d` gives it a
    /// discard time, `h` a horizon at counter 5, and `s` a strange signer.
    fn tops(words: &str) -> Tops {
        let top = |word: &str| {
            let rank = rank(word.as_bytes()[0] - b'0');
            let discard = word.contains('d').then_some(DiscardTime(1));
            let horizon = Horizon { ballot: Ballot::at(Era::FIRST, 5), clock: u64::MAX };
            let horizon = if word.contains('h') { horizon } else { Horizon::default() };
            Top {
                rank,
                state: if word.contains('a') { State::Accepted } else { State::Final },
                bounds: Bounds { horizon, ripe: horizon.ballot, ..Bounds::default() },
                header: Some(Header { ballot: rank.ballot, discard, ..Header::default() }),
                has_strange_signer: word.contains('s'),
            }
        };
        Tops::new(Faults(1), (0..).map(NodeId).zip(words.split(' ').map(top)).collect())
    }

    #[test]
    fn a_member_is_held_only_to_writes_that_are_chosen_and_alive() {
        for (shown, lacks) in [
            ("1 2 2 2", true),
            ("1 2a 2a 2a", true),
            ("1 2 3 4a", true),
            ("0h 2 2 2", true),
            ("0 2d 2d 2d", true),
            ("0h 6d 6d 6d", true),
            ("0h 1d 2 2", true),
            ("1 1 2a 2a", false),
            ("1 1 1 2", false),
            ("3a 2 2 2", false),
            ("0h 2d 2d 2d", false),
            ("2d 0h 0h 0h", false),
        ] {
            let tops = tops(shown);
            assert_eq!(tops.lacks(NodeId(0), tops.chosen().unwrap()), lacks, "{shown}");
        }
    }

    #[test]
    fn a_debt_ends_when_the_key_is_dropped_but_not_while_it_is_busy() {
        assert!(!tops("0h 0h 0h 2").lacks(NodeId(0), rank(2)));
        assert!(tops("1 3a 4a 4a").lacks(NodeId(0), rank(2)));
    }

    #[test]
    fn a_strange_signer_is_doubted_only_above_all_that_can_be_chosen() {
        for (shown, doubts) in [("3s 2 2 2", 1), ("2s 2 2 0", 0), ("1s 2 2 2", 0), ("3sa 2 2 2", 0)]
        {
            assert_eq!(tops(shown).doubtful().len(), doubts, "{shown}");
        }
    }
}
