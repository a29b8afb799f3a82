//! What a lookup asks each peer, and one peer's answers. A run of tops that are as expected is never spelt out.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::pass::{RUN, Request, run_digest};
use quorate_protocol::record::{Fingerprint, Id, Namespace};

const _: () = assert!(RUN == u32::BITS as usize, "a word has a bit for each key of a run");

/// It outlives the lookup, since late answers may still be hints.
#[derive(Debug)]
pub(in crate::pass) struct Question {
    pub(in crate::pass) namespace: Namespace,
    ids: Vec<Id>,
    /// Absent if it wants exact ballots.
    pub(super) expected: Option<Vec<Fingerprint>>,
    is_for_old_group: bool,
    /// A bit for each key whose expected write the lookup has found decided, and the replica has.
    stored: Vec<AtomicU32>,
}

impl Question {
    pub(super) fn new(
        namespace: Namespace,
        ids: Vec<Id>,
        expected: Option<Vec<Fingerprint>>,
        is_for_old_group: bool,
    ) -> Self {
        let stored = ids.chunks(RUN).map(|_| 0.into()).collect();
        Self { namespace, ids, expected, is_for_old_group, stored }
    }

    pub(super) fn note_stored(&self, index: usize) {
        let word = &self.stored[index / RUN];
        word.store(word.load(Relaxed) | 1 << (index % RUN), Relaxed);
    }

    pub(in crate::pass) fn request(&self) -> Request {
        let expected =
            self.expected.as_ref().map(|tops| tops.chunks(RUN).map(run_digest).collect());
        let Self { namespace, is_for_old_group, .. } = *self;
        Request::Lookup { namespace, ids: self.ids.clone(), expected, is_for_old_group }
    }
}

/// One peer's top of each key.
pub(in crate::pass) struct Tops {
    question: Arc<Question>,
    runs: Vec<Option<Vec<(Rank, State)>>>,
    /// A bound on the ballots of the tops that it has only confirmed.
    bound: Ballot,
}

impl Tops {
    /// Returns `None` if the runs don't fit the question. A top that is only confirmed is below `ceiling`.
    pub(in crate::pass) fn new(
        question: Arc<Question>,
        runs: Vec<Option<Vec<(Rank, State)>>>,
        ceiling: Ballot,
    ) -> Option<Self> {
        let fits = |(run, ids): (&Option<Vec<_>>, &[Id])| {
            run.as_ref().map_or(question.expected.is_some(), |run| run.len() == ids.len())
        };
        let asked = question.ids.chunks(RUN);
        let is_fit = runs.len() == asked.len() && runs.iter().zip(asked).all(fits);
        is_fit.then(|| Self { question, runs, bound: ceiling.previous() })
    }

    pub(in crate::pass) fn namespace(&self) -> Namespace {
        self.question.namespace
    }

    /// Whether it has confirmed the whole run that this key is in.
    pub(super) fn confirms(&self, index: usize) -> bool {
        self.runs[index / RUN].is_none()
    }

    pub(super) fn get(&self, index: usize) -> (Rank, State) {
        match (&self.runs[index / RUN], self.question.expected.as_ref().map(|it| it[index])) {
            (Some(run), _) => run[index % RUN],
            (None, Some(Fingerprint::ABSENT)) => (Rank::ABSENT, State::Final),
            (None, Some(fingerprint)) => (Rank { ballot: self.bound, fingerprint }, State::Final),
            (None, None) => unreachable!("only what is expected can be confirmed"),
        }
    }

    /// A bit for each key of a run whose top is as expected.
    fn expected_in(&self, number: usize) -> u32 {
        let Some(run) = &self.runs[number] else { return u32::MAX };
        let expected = self.question.expected.iter().flat_map(|it| &it[number * RUN..]);
        let same = run.iter().zip(expected).map(|((top, _), it)| u32::from(top.fingerprint == *it));
        same.enumerate().map(|(at, bit)| bit << at).sum()
    }

    /// The tops whose bits are clear in their run's word.
    fn except(&self, word: impl Fn(usize) -> u32) -> impl Iterator<Item = (Id, Rank)> {
        let words = (0..self.runs.len()).map(move |number| (number * RUN, word(number)));
        let indexes = words.filter(|it| it.1 != u32::MAX).flat_map(|(first, word)| {
            let run = first..self.question.ids.len().min(first + RUN);
            run.filter(move |index| word >> (index - first) & 1 == 0)
        });
        indexes.map(|index| (self.question.ids[index], self.get(index).0))
    }

    /// The tops that are not as expected.
    pub(in crate::pass) fn surprises(&self) -> impl Iterator<Item = (Id, Rank)> {
        self.except(|number| self.expected_in(number))
    }

    /// The tops that the replica may lack.
    pub(in crate::pass) fn unstored(&self) -> impl Iterator<Item = (Id, Rank)> {
        self.except(|number| self.expected_in(number) & self.question.stored[number].load(Relaxed))
    }
}
