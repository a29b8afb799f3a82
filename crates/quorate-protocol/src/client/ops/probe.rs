//! The first round of a put, which finds a version above everything saved.

use rand::Rng;
use smallvec::SmallVec;

use super::round::Round;
use crate::batch::Item;
use crate::client::context::Context;
use crate::client::jobs::{JobId, News};
use crate::client::{Cause, Cipher, Progress};
use crate::record::{Height, Key, Proof, Stamp, Version};
use crate::wire::{self, Request};

pub(crate) type Header = Box<(Stamp, Proof)>;

pub(crate) struct Probe {
    pub(crate) job: JobId,
    pub(crate) key: Key,
    pub(crate) plaintext: Vec<u8>,
    proposed: Height,
    /// A member's place, and its header unless that is lower than proposed.
    answers: SmallVec<[(usize, Option<Header>); 7]>,
}

impl Probe {
    pub(crate) fn new(cx: &Context<impl Cipher>, job: JobId, key: Key, plaintext: Vec<u8>) -> Self {
        let clock = Height { generation: cx.cipher.generation(), counter: cx.now.wall.max(1) };
        let proposed = clock.max(cx.in_doubt.above(&key.id).unwrap_or_default());
        Self { job, key, plaintext, proposed, answers: SmallVec::new() }
    }

    pub(crate) fn question(&self, cx: &Context<impl Cipher>) -> wire::Probe {
        let length = (self.plaintext.len() + cx.cipher.overhead()) as u32;
        wire::Probe { id: self.key.id, height: self.proposed, length }
    }

    /// Goes on, now that 2f+1 members have said that their records are strictly lower.
    pub(crate) fn store_as_proposed(&self, cx: &mut Context<impl Cipher>) {
        match self.proposed.counter {
            u64::MAX => cx.jobs.report(self.job, News::Failed(Cause::VersionExhausted)),
            _ => self.store(cx, self.proposed),
        }
    }

    pub(crate) fn forget(&mut self, place: usize) {
        self.answers.retain(|(other, _)| *other != place);
    }

    pub(crate) fn answer(&mut self, place: usize, header: Option<Header>) {
        self.forget(place);
        self.answers
            .push((place, header.filter(|shown| shown.0.version.height() >= self.proposed)));
    }

    /// The least height above the answers of 2f+1 members. Only the highest of those needs a valid
    /// signature, since it alone raises the counter.
    fn decide(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
        late: bool,
    ) -> Option<Result<Height, Cause>> {
        if self.proposed.counter == u64::MAX {
            return Some(Err(Cause::VersionExhausted));
        }
        if (0..round.seats.len()).any(|place| round.has_refused(place))
            && let Err(cause) = cx.check_room(round.group, |place, _| round.refusal(place))
        {
            return Some(Err(cause));
        }
        let quorum = cx.quorum();
        while self.answers.len() >= quorum {
            self.answers.sort_by_key(|(_, header)| header.as_ref().map(|shown| shown.0.version));
            let (place, Some(shown)) = &self.answers[quorum - 1] else {
                return Some(Ok(self.proposed));
            };
            let (stamp, proof) = &**shown;
            if cx.link(round.group, *place).repute.is_suspect() && !late && round.is_hopeful(cx) {
                return None;
            }
            if cx.verifier.record(&self.key, stamp, proof) {
                let Height { generation, counter } = stamp.version.height();
                if generation > self.proposed.generation {
                    return Some(Err(Cause::Undecryptable(generation)));
                }
                let raised = counter.checked_add(1).map(|counter| Height { generation, counter });
                return Some(raised.ok_or(Cause::VersionExhausted));
            }
            if cx.verifier.admits(&self.key, proof.signer, &stamp.version) {
                cx.link(round.group, *place).repute.lied();
            }
            self.answers.remove(quorum - 1);
        }
        None
    }

    pub(crate) fn advance(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        late: bool,
    ) -> Progress {
        match self.decide(cx, round, late) {
            Some(Ok(height)) => self.store(cx, height),
            Some(Err(cause)) => cx.jobs.report(self.job, News::Failed(cause)),
            None => {
                for place in round.recruits(cx) {
                    let (request, wire::Probe { id, height, length }) =
                        (round.request, self.question(cx));
                    round.ask(cx, place, Request::Probe { request, id, height, length });
                }
                return Progress::Waiting;
            }
        }
        Progress::Finished
    }

    /// From here on the write keeps its version, whatever happens.
    fn store(&self, cx: &mut Context<impl Cipher>, Height { generation, counter }: Height) {
        if cx.jobs.is_open(self.job) {
            let version = Version { generation, counter, tag: cx.rng.next_u64(), step: 0 };
            let ciphertext = cx.cipher.seal(&self.key, &version, &self.plaintext);
            cx.post(self.job, Item { id: self.key.id, version, bid: None, ciphertext });
        }
    }
}
