//! What must hold of the members at every moment. It sees all disks, and all that was ever signed.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::{Bounds, State};
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::rules::tally::{Answer, Tally};

use super::{Group, Member};
use crate::samples::Pad;

#[derive(Default)]
pub struct Oracle {
    /// The writes that an honest member has called final, or that a get could have returned.
    pub decided: BTreeMap<Key, BTreeSet<Rank>>,
    /// Writes below this may fork, since a restore has erased some.
    pub restored: Ballot,
    /// An old disk that nobody noticed has fallen below its own endorsement, so a key may stall.
    pub has_unbacked_endorsement: bool,
}

impl Group {
    fn signed_write(&self, fingerprint: Fingerprint) -> &Held {
        self.signed.writes.get(&fingerprint).expect("an honest member holds only what was signed")
    }

    /// A member's answer, with the true ballot.
    fn answer_of(&self, member: &Member, key: &Key) -> Answer {
        let (top, bounds) = (member.top(key), member.passes.bounds(&key.namespace).unwrap());
        let rank = if top.rank.is_absent() {
            Rank::ABSENT
        } else {
            self.signed_write(top.rank.fingerprint).rank()
        };
        assert!(rank.ballot <= top.rank.ballot, "member {} understates a ballot", member.node);
        Answer { member: member.node, top: rank, state: top.state, bounds }
    }

    /// Whether `top` is the write or a later one, or is what dropping such a write leaves.
    fn covers(&self, key: &Key, top: Rank, write: Rank) -> bool {
        let is_dead = |it: &Rank| {
            let discard = self.signed_write(it.fingerprint).header().discard;
            discard.is_some_and(|discard| discard.time() <= self.now)
        };
        top >= write || top.is_absent() && self.oracle.decided[key].range(write..).any(is_dead)
    }

    pub fn check(&mut self, key: Key) {
        self.oracle.decided.entry(key).or_default();
        let answers =
            Vec::from_iter(self.members.iter().map(|member| self.answer_of(member, &key)));
        for answer in answers.iter().filter(|it| it.state == State::Final && !it.top.is_absent()) {
            let voters = self
                .members
                .iter()
                .filter(|it| it.accepted.contains(&answer.top.fingerprint))
                .count();
            assert!(voters + self.liars.len() >= self.map.quorum(), "{answer:?} was never chosen");
            self.decide(key, answer.top);
        }
        self.check_gets(key, &answers);
        for (member, answer) in self.members.iter().zip(&answers) {
            let Some((ledger, _)) = member.disk.ledgers.get(&key.namespace) else { continue };
            let Bounds { watermark, endorsed, .. } = answer.bounds;
            self.oracle.has_unbacked_endorsement |= member.votes() && watermark < endorsed;
            if ledger.is_suspect() || watermark < self.oracle.restored {
                continue;
            }
            let passed = self.oracle.decided[&key].iter().rfind(|it| it.ballot < watermark);
            assert!(
                passed.is_none_or(|it| self.covers(&key, answer.top, *it)),
                "{answer:?} has passed {passed:?}"
            );
            let open = member.passes.acceptor(&key.namespace).unwrap().overdue().next();
            assert!(
                open.is_none_or(|(ballot, _)| ballot >= watermark),
                "{answer:?} vouches for {open:?}"
            );
        }
    }

    /// Tries every get that could end now in any epoch, with all the liars behind its result.
    fn check_gets(&mut self, key: Key, answers: &[Answer]) {
        let voters =
            self.members.iter().zip(answers).filter(|it| it.0.passes.votes(&key.namespace));
        let mut by_epoch = BTreeMap::<_, Vec<Answer>>::new();
        voters.for_each(|(member, answer)| {
            by_epoch.entry(member.group.epoch).or_default().push(*answer)
        });
        let latest = self.oracle.decided[&key].last().copied();
        for (answers, top) in
            by_epoch.values().flat_map(|all| all.iter().map(move |it| (all, it.top)))
        {
            let mut tally = Tally::new(Faults(self.map.faults()));
            answers.iter().for_each(|answer| tally.add(*answer));
            let bounds = Bounds { watermark: Ballot::MAX, ..Bounds::default() };
            self.liars.iter().for_each(|it| {
                tally.add(Answer { member: it.node, top, state: State::Final, bounds })
            });
            if tally.is_current(top) && tally.is_decided(top.fingerprint) {
                assert!(
                    latest.is_none_or(|it| self.covers(&key, top, it)),
                    "a get finds {top:?} after {latest:?}: {answers:#?}"
                );
                if !top.is_absent() {
                    self.decide(key, top);
                }
            }
        }
    }

    /// Each decided write descends from the one before it, or from a higher blind write.
    pub fn decide(&mut self, key: Key, write: Rank) {
        let decided = self.oracle.decided.entry(key).or_default();
        if decided.insert(write) {
            let (before, after) = (
                decided.range(..write).next_back().copied(),
                decided.range(write..).nth(1).copied(),
            );
            for (earlier, later) in
                before.zip(Some(write)).into_iter().chain(Some(write).zip(after))
            {
                let may_fork = earlier.ballot < self.oracle.restored;
                assert!(
                    may_fork || self.descends(later, earlier),
                    "{later:?} forks from {earlier:?}"
                );
            }
        }
    }

    fn descends(&self, mut write: Rank, ancestor: Rank) -> bool {
        while write > ancestor {
            let held = self.signed_write(write.fingerprint);
            write = match held.header().trail.first() {
                Some(parent) if *parent != Fingerprint::ABSENT && !held.flags(&Pad(1)).is_blind => {
                    self.signed_write(*parent).rank()
                }
                // The key may have been deleted and dropped.
                _ => return true,
            };
        }
        write == ancestor
    }
}
