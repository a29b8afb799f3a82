//! What the members of a group have said that they hold for one key.

use bytes::Bytes;
use smallvec::SmallVec;

use super::Evidence;
use super::void::Verdict;
use crate::record::{Fingerprint, Key, MAX_CIPHERTEXT, Proof, Record, Stamp, Version};
use crate::rotation::Generations;
use crate::wire::Answer;

/// A record that somebody has named, or the key's absence.
struct Candidate {
    fingerprint: Option<Fingerprint>,
    /// Known once somebody has shown more than its fingerprint.
    contents: Option<(Stamp, Bytes)>,
    unchecked: Vec<(usize, Proof)>,
    checked: Option<Box<Proof>>,
}

/// One member's answer.
#[derive(Clone, Copy)]
struct Response {
    member: u16,
    candidate: u16,
    /// Whether it gave the candidate's contents.
    is_shown: bool,
}

pub(crate) struct Responses {
    pub(crate) key: Key,
    pub(crate) generations: Generations,
    candidates: SmallVec<[Candidate; 1]>,
    /// Sorted by member and then by arrival.
    answers: SmallVec<[Response; 7]>,
    /// The members that may have taken an old record after they had denied holding it.
    thawed: Vec<usize>,
}

impl Responses {
    pub(crate) fn new(key: Key, generations: Generations) -> Self {
        let (candidates, answers, thawed) = Default::default();
        Self { key, generations, candidates, answers, thawed }
    }

    /// Call it before taking in the answer of a member that has not closed the old generation.
    pub(crate) fn note_thaw(&mut self, member: usize) {
        if !self.thawed.contains(&member) {
            self.thawed.push(member);
        }
    }

    /// Whether this is a record that has yet to be carried into the current generation.
    pub(crate) fn is_old(&self, stamp: &Stamp) -> bool {
        self.generations.is_old(&stamp.version) && *stamp != Stamp::ABSENT
    }

    /// Whether this is a record from before a completed rotation, which is never returned.
    pub(crate) fn is_void(&self, stamp: &Stamp) -> bool {
        self.generations.is_void(&stamp.version) && *stamp != Stamp::ABSENT
    }

    /// The versions of the void records that have been shown.
    pub(crate) fn void_versions(&self) -> impl Iterator<Item = &Version> {
        let stamps = (0..self.candidates.len()).filter_map(|index| self.stamp(index));
        stamps.filter(|stamp| self.is_void(stamp)).map(|stamp| &stamp.version)
    }

    /// Has void records count as absent where the carry still stands. Call it before deciding.
    pub(crate) fn drop_void(&mut self, evidence: &mut impl Evidence) {
        for index in 0..self.candidates.len() {
            if let Some(stamp) = self.stamp(index).filter(|stamp| self.is_void(stamp))
                && match evidence.verdict(&self.key.id, &stamp.version) {
                    Verdict::Carried => true,
                    Verdict::Disputed => {
                        evidence.faults().include_honest(self.at_most(&Stamp::ABSENT))
                    }
                    Verdict::Undone | Verdict::Open => false,
                }
            {
                let Candidate { contents, unchecked, checked, .. } = &mut self.candidates[index];
                (*contents, *checked) = (Some((Stamp::ABSENT, Bytes::new())), None);
                unchecked.clear();
            }
        }
    }

    /// Whether this record is void, and it is not yet known whether it must be carried again.
    ///
    /// Nobody acts on one unless f+1 members show it or a higher void one, since fewer may all be a
    /// thief's liars. That many honest members hold a saved one, or a higher.
    pub(crate) fn is_in_doubt(&self, evidence: &mut impl Evidence, stamp: &Stamp) -> bool {
        let reaches = |other: &Stamp| self.is_void(other) && other >= stamp;
        let holders = || self.members(|index| self.stamp(index).is_some_and(reaches));
        let has_void = |index| self.stamp(index).is_some_and(|held| self.is_void(held));
        self.is_void(stamp)
            && (match evidence.verdict(&self.key.id, &stamp.version) {
                Verdict::Undone => false,
                Verdict::Disputed => !evidence.faults().is_quorum(self.members(has_void)),
                Verdict::Carried | Verdict::Open => true,
            } || !evidence.faults().include_honest(holders()))
    }

    fn candidate(&mut self, fingerprint: Option<Fingerprint>) -> usize {
        let known = self.candidates.iter().position(|known| known.fingerprint == fingerprint);
        known.unwrap_or_else(|| {
            let contents = fingerprint.is_none().then_some((Stamp::ABSENT, Bytes::new()));
            self.candidates.push(Candidate {
                fingerprint,
                contents,
                unchecked: Vec::new(),
                checked: None,
            });
            self.candidates.len() - 1
        })
    }

    /// The index of the candidate with these contents.
    pub(crate) fn shown(&mut self, version: Version, ciphertext: Bytes) -> usize {
        let is_same =
            |(stamp, known): &(Stamp, Bytes)| stamp.version == version && *known == ciphertext;
        let known = self.candidates.iter().position(|c| c.contents.as_ref().is_some_and(is_same));
        known.unwrap_or_else(|| {
            let stamp = Stamp::of(version, &ciphertext);
            let index = self.candidate(Some(Fingerprint::of(&stamp.leaf(&self.key))));
            self.candidates[index].contents = Some((stamp, ciphertext));
            index
        })
    }

    /// Takes in an answer. Returns false if it can't be an honest one.
    pub(crate) fn add(&mut self, member: usize, answer: Answer) -> bool {
        let is_possible = |version: Version, ciphertext: &Bytes| {
            version > Version::ABSENT && ciphertext.len() <= MAX_CIPHERTEXT
        };
        let is_shown = !matches!(answer, Answer::Fingerprint(_));
        let index = match answer {
            Answer::Absent => self.candidate(None),
            Answer::Fingerprint(fingerprint) => self.candidate(Some(fingerprint)),
            Answer::Value { version, ciphertext } if is_possible(version, &ciphertext) => {
                self.shown(version, ciphertext)
            }
            Answer::Record(record)
                if record.key == self.key && is_possible(record.version, &record.ciphertext) =>
            {
                let index = self.shown(record.version, record.ciphertext);
                self.candidates[index].unchecked.push((member, record.proof));
                index
            }
            _ => return false,
        };
        let (Ok(member), Ok(candidate)) = (member.try_into(), index.try_into()) else {
            return false;
        };
        let at = self.answers.partition_point(|other| other.member <= member);
        self.answers.insert(at, Response { member, candidate, is_shown });
        true
    }

    pub(crate) fn forget(&mut self, member: usize) {
        self.answers.retain(|other| usize::from(other.member) != member);
    }

    /// Frees whatever only forgotten members had shown. This changes the candidates' indices.
    pub(crate) fn prune(&mut self) {
        for (index, mut candidate) in (0..).zip(std::mem::take(&mut self.candidates)) {
            let givers = || self.answers.iter().filter(|answer| answer.candidate == index);
            if givers().next().is_none() {
                continue;
            }
            if !givers().any(|answer| answer.is_shown) {
                (candidate.contents, candidate.checked) = (None, None);
            }
            let is_giver = |member| givers().any(|answer| usize::from(answer.member) == member);
            candidate.unchecked.retain(|(member, _)| is_giver(*member));
            for answer in self.answers.iter_mut().filter(|answer| answer.candidate == index) {
                answer.candidate = self.candidates.len() as u16;
            }
            self.candidates.push(candidate);
        }
    }

    /// The members that gave a candidate for which `matches` holds.
    fn members(&self, matches: impl Fn(usize) -> bool) -> impl Iterator<Item = usize> {
        self.members_whose(move |answers| answers.iter().any(|one| matches(one.candidate.into())))
    }

    /// The members whose answers, in the order that they came, pass `test`.
    fn members_whose(&self, test: impl Fn(&[Response]) -> bool) -> impl Iterator<Item = usize> {
        let each = self.answers.chunk_by(|a, b| a.member == b.member);
        each.filter(move |answers| test(answers)).map(|answers| answers[0].member.into())
    }

    pub(crate) fn answered(&self) -> impl Iterator<Item = usize> {
        self.members(|_| true)
    }

    pub(crate) fn stamp(&self, index: usize) -> Option<&Stamp> {
        self.candidates[index].contents.as_ref().map(|(stamp, _)| stamp)
    }

    /// The members known to have held `stamp` or a lower one.
    pub(crate) fn at_most(&self, stamp: &Stamp) -> impl Iterator<Item = usize> {
        self.members(move |index| self.stamp(index).is_some_and(|held| held <= stamp))
    }

    /// The members known to hold `stamp` or a higher one. For an old record it must be an old one,
    /// held since before the rotation, since only that binds whoever carries the key over.
    pub(crate) fn at_least(&self, stamp: &Stamp) -> impl Iterator<Item = usize> {
        let is_old = self.is_old(stamp);
        let binds = move |held: &Stamp| held >= stamp && (!is_old || self.is_old(held));
        self.members(move |index| self.stamp(index).is_some_and(binds))
            .filter(move |member| !is_old || !self.thawed.contains(member))
    }

    /// The candidates whose contents are known, lowest first.
    pub(crate) fn in_order(&self) -> SmallVec<[(Stamp, usize); 1]> {
        let indices = 0..self.candidates.len();
        let mut known: SmallVec<_> =
            indices.filter_map(|index| Some((*self.stamp(index)?, index))).collect();
        known.sort_unstable();
        known
    }

    /// The members that gave the most popular candidate, if nobody has shown its contents.
    pub(crate) fn holders_of_unshown(&self) -> Vec<usize> {
        let givers = |index| self.members(move |other| other == index);
        let popular = (0..self.candidates.len()).max_by_key(|&index| givers(index).count());
        popular.filter(|&index| self.stamp(index).is_none()).into_iter().flat_map(givers).collect()
    }

    /// Whether anybody showed the candidate with a signature.
    pub(crate) fn was_shown_whole(&self, index: usize) -> bool {
        let Candidate { unchecked, checked, .. } = &self.candidates[index];
        checked.is_some() || !unchecked.is_empty()
    }

    /// How many candidates of at most this length were shown so.
    pub(crate) fn shown_whole(&self, longest: usize) -> usize {
        let counts =
            |&index: &usize| self.was_shown_whole(index) && self.ciphertext(index).len() <= longest;
        (0..self.candidates.len()).filter(counts).count()
    }

    /// The members whose first answer was another candidate.
    pub(crate) fn dissenters(&self, index: usize) -> impl Iterator<Item = usize> {
        self.members_whose(move |answers| usize::from(answers[0].candidate) != index)
    }

    /// The whole record, if somebody has shown it with a valid signature.
    pub(crate) fn proven(&mut self, evidence: &mut impl Evidence, index: usize) -> Option<Record> {
        let Candidate { contents, unchecked, checked, .. } = &mut self.candidates[index];
        let (stamp, ciphertext) = contents.as_ref()?;
        while let Some((member, proof)) = unchecked.pop_if(|_| checked.is_none()) {
            // An honest replica has verified whatever proof it shows.
            let givers =
                unchecked.iter().filter(|(_, same)| *same == proof).map(|(other, _)| *other);
            if evidence.faults().include_honest(givers.chain([member]))
                || evidence.is_signed(member, &self.key, stamp, &proof)
            {
                *checked = Some(Box::new(proof));
            }
        }
        let proof = checked.as_deref()?.clone();
        Some(Record {
            key: self.key,
            version: stamp.version,
            ciphertext: ciphertext.clone(),
            proof,
        })
    }

    pub(crate) fn is_authentic(&mut self, evidence: &mut impl Evidence, index: usize) -> bool {
        self.stamp(index) == Some(&Stamp::ABSENT)
            || evidence.faults().include_honest(self.members(|other| other == index))
            || self.proven(evidence, index).is_some()
    }

    pub(crate) fn ciphertext(&self, index: usize) -> Bytes {
        self.candidates[index].contents.as_ref().map(|shown| shown.1.clone()).unwrap_or_default()
    }
}
