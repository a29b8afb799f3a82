//! The first round of a put, which finds a version above everything saved.

use rand::Rng;

use super::round::Round;
use crate::batch::Item;
use crate::client::context::Context;
use crate::client::jobs::{Completion, JobId};
use crate::client::{Cause, Cipher, Progress};
use crate::record::{Height, Key, Version};
use crate::rules::write::{Bound, Timestamps};
use crate::wire::{self, Request};

pub(crate) struct Probe {
    pub(crate) job: JobId,
    pub(crate) key: Key,
    pub(crate) plaintext: Vec<u8>,
    pub(crate) answers: Timestamps,
}

impl Probe {
    pub(crate) fn new(cx: &Context<impl Cipher>, job: JobId, key: Key, plaintext: Vec<u8>) -> Self {
        let clock = Height { generation: cx.cipher.generation(), counter: cx.now.wall.max(1) };
        let proposed = clock.max(cx.in_doubt.above(&key.id).unwrap_or_default());
        Self { job, key, plaintext, answers: Timestamps::new(proposed) }
    }

    pub(crate) fn question(&self, cx: &Context<impl Cipher>) -> wire::Probe {
        let length = (self.plaintext.len() + cx.cipher.overhead()) as u32;
        wire::Probe { id: self.key.id, height: self.answers.proposed, length }
    }

    /// Goes on, now that 2f+1 members have said that their records are strictly lower.
    pub(crate) fn store_as_proposed(&self, cx: &mut Context<impl Cipher>) {
        match self.answers.proposed.counter {
            u64::MAX => cx.jobs.report(self.job, Completion::Failed(Cause::VersionExhausted)),
            _ => self.store(cx, self.answers.proposed),
        }
    }

    /// The height to store at, once there is one.
    fn decide(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
        late: bool,
    ) -> Option<Result<Height, Cause>> {
        if self.answers.proposed.counter == u64::MAX {
            return Some(Err(Cause::VersionExhausted));
        }
        if (0..round.members.len()).any(|place| round.has_refused(place))
            && let Err(cause) = cx.check_room(round.group, |place, _| round.refusal(place))
        {
            return Some(Err(cause));
        }
        if let Some(place) = self.answers.raiser(cx.threshold())
            && cx.link(round.group, place).score.is_suspect()
            && !late
            && round.is_hopeful(cx)
        {
            return None;
        }
        Some(match self.answers.decide(&self.key, &mut cx.evidence(round.group))? {
            Bound::Proposed => Ok(self.answers.proposed),
            Bound::Above(Height { generation, .. })
                if generation > self.answers.proposed.generation =>
            {
                Err(Cause::Undecryptable(generation))
            }
            Bound::Above(Height { generation, counter }) => (counter.checked_add(1))
                .map(|counter| Height { generation, counter })
                .ok_or(Cause::VersionExhausted),
        })
    }

    pub(crate) fn advance(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        late: bool,
    ) -> Progress {
        match self.decide(cx, round, late) {
            Some(Ok(height)) => self.store(cx, height),
            Some(Err(cause)) => cx.jobs.report(self.job, Completion::Failed(cause)),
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
