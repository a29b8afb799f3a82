//! What the members of a group have said that they hold for one key.
//!
//! Three things make a record safe to return:
//!
//! - 2f+1 members said that they hold it or a *lower* one. Then nothing newer was saved or read
//!   before the operation began.
//! - 2f+1 said that they hold it or a *higher* one. Then no later read goes below it.
//! - It is authentic: f+1 gave it, or its writer's signature checks.
//!
//! The first two hold whatever f of those members made up, so only the record returned is checked.

use std::collections::BTreeSet;

use bytes::Bytes;
use smallvec::SmallVec;

use super::checkpoints::Verdict;
use crate::client::context::Context;
use crate::client::{Cause, Cipher};
use crate::map::GroupId;
use crate::record::{Fingerprint, Id, Key, MAX_CIPHERTEXT, Proof, Record, Stamp, Version};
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
struct Sighting {
    place: u16,
    candidate: u16,
    /// Whether it gave the candidate's contents.
    is_shown: bool,
}

pub(crate) struct Sightings {
    pub(crate) key: Key,
    group: GroupId,
    candidates: SmallVec<[Candidate; 1]>,
    /// Sorted by place and then by arrival.
    answers: SmallVec<[Sighting; 7]>,
    generations: Generations,
    /// The members that may have taken an old record after they had denied holding it.
    thawed: Vec<usize>,
}

impl Sightings {
    pub(crate) fn new(cx: &Context<impl Cipher>, id: Id, group: GroupId) -> Self {
        let (key, generations) = (cx.key_of(id), cx.generations);
        let (candidates, answers, thawed) = Default::default();
        Self { key, group, candidates, answers, generations, thawed }
    }

    /// Call it before taking in a member's answer.
    pub(crate) fn note_thaw(&mut self, cx: &mut Context<impl Cipher>, place: usize) {
        if !self.thawed.contains(&place) && !cx.is_frozen(self.group, place) {
            self.thawed.push(place);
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

    /// Has void records count as absent where the carry still stands. Call it before deciding.
    pub(crate) fn drop_void(&mut self, cx: &mut Context<impl Cipher>) {
        for index in 0..self.candidates.len() {
            if let Some(stamp) = self.stamp(index).filter(|stamp| self.is_void(stamp))
                && cx.verdict(self.group, &self.key.id, &stamp.version) == Verdict::Carried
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
    pub(crate) fn is_in_doubt(&self, cx: &mut Context<impl Cipher>, stamp: &Stamp) -> bool {
        let reaches = |other: &Stamp| self.is_void(other) && other >= stamp;
        let holders = || self.members(|index| self.stamp(index).is_some_and(reaches));
        self.is_void(stamp)
            && (cx.verdict(self.group, &self.key.id, &stamp.version) != Verdict::Undone
                || holders().count() <= cx.faults())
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
    pub(crate) fn add(&mut self, place: usize, answer: Answer) -> bool {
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
                self.candidates[index].unchecked.push((place, record.proof));
                index
            }
            _ => return false,
        };
        let (Ok(place), Ok(candidate)) = (place.try_into(), index.try_into()) else { return false };
        let at = self.answers.partition_point(|other| other.place <= place);
        self.answers.insert(at, Sighting { place, candidate, is_shown });
        true
    }

    pub(crate) fn forget(&mut self, place: usize) {
        self.answers.retain(|other| usize::from(other.place) != place);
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
            let is_giver = |place| givers().any(|answer| usize::from(answer.place) == place);
            candidate.unchecked.retain(|(place, _)| is_giver(*place));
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
    fn members_whose(&self, test: impl Fn(&[Sighting]) -> bool) -> impl Iterator<Item = usize> {
        let each = self.answers.chunk_by(|a, b| a.place == b.place);
        each.filter(move |answers| test(answers)).map(|answers| answers[0].place.into())
    }

    pub(crate) fn answered(&self) -> usize {
        self.members(|_| true).count()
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
            .filter(move |place| !is_old || !self.thawed.contains(place))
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
    pub(crate) fn proven(&mut self, cx: &mut Context<impl Cipher>, index: usize) -> Option<Record> {
        let Candidate { contents, unchecked, checked, .. } = &mut self.candidates[index];
        let (stamp, ciphertext) = contents.as_ref()?;
        while let Some((place, proof)) = unchecked.pop_if(|_| checked.is_none()) {
            // An honest replica has verified whatever proof it shows.
            let others = unchecked.iter().filter(|(other, same)| *other != place && *same == proof);
            let is_vouched =
                others.map(|(other, _)| other).collect::<BTreeSet<_>>().len() >= cx.faults();
            if is_vouched || cx.verifier.record(&self.key, stamp, &proof) {
                *checked = Some(Box::new(proof));
            } else if cx.verifier.admits(&self.key, proof.signer, &stamp.version) {
                cx.link(self.group, place).repute.lied();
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

    pub(crate) fn is_authentic(&mut self, cx: &mut Context<impl Cipher>, index: usize) -> bool {
        self.stamp(index) == Some(&Stamp::ABSENT)
            || self.members(|other| other == index).count() > cx.faults()
            || self.proven(cx, index).is_some()
    }

    /// The plaintext of an authentic candidate.
    pub(crate) fn open(
        &self,
        cx: &mut Context<impl Cipher>,
        index: usize,
    ) -> Result<Option<Vec<u8>>, Cause> {
        let contents = self.candidates[index].contents.as_ref();
        let record = contents.filter(|(stamp, _)| *stamp != Stamp::ABSENT);
        cx.open(&self.key, record.map(|(stamp, ciphertext)| (stamp.version, &ciphertext[..])))
    }

    pub(crate) fn ciphertext(&self, index: usize) -> Bytes {
        self.candidates[index].contents.as_ref().map(|shown| shown.1.clone()).unwrap_or_default()
    }
}
