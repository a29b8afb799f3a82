//! Answers a lookup: a column of fingerprints, and a share of the values.

use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;

use super::lookups::{CHUNK, Query};
use crate::credential::Holder;
use crate::record::{Fingerprint, Key, Version};
use crate::replica::session::budget::Account;
use crate::replica::{Outcome, Replica, RequestError, SessionId};
use crate::storage::{Damaged, Storage};
use crate::wire::{
    Cell, FRAME_BUDGET, Found, Lookup, MANY_READS, Refusal, Reply, Request, RequestId, Want,
    follow_up,
};

/// A lookup, who sent it, and the run of its reads whose values are wanted.
pub(crate) struct Asked {
    pub(crate) session: SessionId,
    pub(crate) request: RequestId,
    pub(crate) holder: Holder,
    pub(crate) lookup: Arc<Lookup>,
    pub(crate) values: (u16, u16),
}

/// A reply in the making.
#[derive(Default)]
struct Draft {
    found: Found,
    /// How many more bytes of records it may carry.
    room: usize,
    /// The reads whose values are on the disk, and those whose values did not fit.
    cold: Vec<u16>,
    late: Vec<u16>,
}

impl Asked {
    fn wants_value(&self, number: u16) -> bool {
        (self.values.0..self.values.1).contains(&number)
    }

    /// Whether it volunteers this read's record, if that is fresh. In a long column about f+1 members
    /// do: each for its own share, and for the f shares that follow. Every quorum has one of them.
    fn volunteers(&self, number: u16, faults: usize) -> bool {
        let (reads, (start, end)) = (self.lookup.reads.len(), self.values);
        if reads < MANY_READS || self.wants_value(number) {
            return true;
        }
        let past_start = (usize::from(number) + reads - usize::from(start) % reads) % reads;
        start < end && past_start * (2 * faults + 1) < reads * (faults + 1)
    }

    fn key(&self, number: u16) -> Key {
        Key { namespace: self.holder.namespace, id: self.lookup.reads[usize::from(number)] }
    }
}

impl<S: Storage> Replica<S> {
    pub(crate) fn answer_columns(&mut self, asked: &Asked) -> Outcome {
        let Asked { session, request, holder, .. } = *asked;
        self.check_closed(&holder.namespace)?;
        if !self.state.is_voting() {
            return Err(Refusal::CatchingUp.into());
        }
        let account = Account { session, namespace: holder.namespace };
        let session_limit = self.tuning.limits.session_reply_bytes;
        let mut draft = Draft { room: FRAME_BUDGET.min(session_limit), ..Draft::default() };
        match self.metered_up_to(account, session_limit, |replica| {
            replica.fill_columns(asked, &mut draft)
        }) {
            // Fingerprints come from the index, and need none of the turn's room.
            Err(RequestError::Refused(Refusal::Overloaded)) => {
                draft.room = 0;
                self.fill_columns(asked, &mut draft)?;
            }
            outcome => outcome?,
        }
        let Draft { found, cold, late, .. } = draft;
        self.counters.lookups += asked.lookup.len() as u64;
        let found = Box::new(Found { clock: self.now.wall, ..found });
        self.sessions.reply(session, Reply::Found { request, found });
        for number in cold {
            let (request, id) = (follow_up(request, number), asked.key(number).id);
            let outcome = self.set_aside(account, Request::Read { request, id, want: Want::Value });
            self.conclude(session, request, outcome);
        }
        self.queries.extend(late.into_iter().map(|number| Query {
            session,
            request: follow_up(request, number),
            key: asked.key(number),
            want: Want::Value,
        }));
        Ok(())
    }

    fn fill_columns(&mut self, asked: &Asked, draft: &mut Draft) -> Outcome {
        let (Lookup { reads, prepares, .. }, namespace) = (&*asked.lookup, asked.holder.namespace);
        let may_promise = prepares
            .is_some_and(|p| self.may_promise_at_once(asked.session, asked.holder, &p.ballot));
        draft.found.fingerprints.reserve_exact(reads.len());
        let mut keys = Vec::with_capacity(CHUNK.min(reads.len()));
        let mut stored = Vec::with_capacity(keys.capacity());
        for chunk in reads.chunks(CHUNK) {
            keys.clear();
            keys.extend(chunk.iter().map(|&id| Key { namespace, id }));
            stored.clear();
            if may_promise {
                self.acceptor.prefetch(keys.iter().copied());
            }
            self.records.storage.fingerprints(&keys, &mut stored)?;
            let first = draft.found.fingerprints.len() as u16;
            let wanted = (first..).zip(&stored).filter(|(number, _)| asked.wants_value(*number));
            self.value_cache.prefetch(wanted.filter_map(|(_, held)| held.as_ref()));
            for (key, &stored) in keys.iter().zip(&stored) {
                let number = draft.found.fingerprints.len() as u16;
                let answers = self.check_serves(&key.id).is_ok()
                    && prepares.is_none_or(|prepares| {
                        may_promise
                            && self.acceptor.promise_at_once(self.now.steady, *key, prepares)
                    });
                let fingerprint = if answers { stored } else { Some(Fingerprint::NO_ANSWER) };
                draft.found.fingerprints.push(fingerprint.unwrap_or(Fingerprint::ABSENT));
                if fingerprint.is_some_and(|held| held != Fingerprint::NO_ANSWER) {
                    match self.fill_read(asked, number, key, draft) {
                        Err(RequestError::Damaged(Damaged::Record(_))) => {
                            draft.found.fingerprints[usize::from(number)] = Fingerprint::NO_ANSWER;
                        }
                        outcome => outcome?,
                    }
                }
            }
        }
        Ok(())
    }

    /// Adds the cell of a key that has a record, if it needs one.
    fn fill_read(&mut self, asked: &Asked, number: u16, key: &Key, draft: &mut Draft) -> Outcome {
        if !asked.volunteers(number, self.state.map.faults()) {
            return Ok(());
        }
        let (cell, bytes) = match self.records.fresh(key) {
            Some(record) if draft.room > 0 => {
                let record = Box::new(record.record());
                self.sessions.introduce(asked.session, record.writer(), &self.verifier);
                let bytes = record.ciphertext.len();
                (Cell::Record(record), bytes)
            }
            _ if !asked.wants_value(number) => return Ok(()),
            _ if draft.room == 0 => {
                draft.late.push(number);
                (Cell::Deferred, 0)
            }
            _ => match self.try_value(asked, number, draft)? {
                Poll::Ready(None) => return Ok(()),
                Poll::Ready(Some((version, ciphertext))) => {
                    let bytes = ciphertext.len();
                    (Cell::Value { version, ciphertext }, bytes)
                }
                Poll::Pending => {
                    draft.cold.push(number);
                    (Cell::Deferred, 0)
                }
            },
        };
        self.value_bytes += bytes as u64;
        draft.room = draft.room.saturating_sub(bytes);
        draft.found.cells.push((number, cell));
        Ok(())
    }

    /// A read's value, from the cache or the store, unless that would wait for the disk.
    fn try_value(
        &mut self,
        asked: &Asked,
        number: u16,
        draft: &Draft,
    ) -> Result<Poll<Option<(Version, Bytes)>>, Damaged> {
        let (key, held) = (asked.key(number), draft.found.fingerprints[usize::from(number)]);
        if let Some(value) = self.value_cache.get(&held) {
            return Ok(Poll::Ready(Some(value)));
        }
        let value = self.records.try_value(&key, self.cold.may_load_after(draft.cold.len()))?;
        // An update's value is about to be replaced. So may this one have been, since `held` was read.
        if let Poll::Ready(Some((version, ciphertext))) = &value
            && asked.lookup.prepares.is_none()
            && self.value_cache.admits(&held, ciphertext.len())
            && self.records.storage.fingerprint(&key)? == Some(held)
        {
            self.value_cache.insert(&held, *version, ciphertext);
        }
        Ok(value)
    }
}
