//! Puts off a namespace's writes for a moment, so that a backup can catch up with them.
//!
//! A hold is only a delay, and is not stored. To its client, a held write was slow to arrive.
//! Repair goes on, since it only spreads what was written before.

use std::collections::BTreeMap;

use crate::{Outcome, Replica, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::{LONGEST_HOLD, REST_AFTER_HOLD, Refusal, Reply, Request, RequestId};

/// A namespace has no hold while this many of its credentials rest.
const MAX_RESTING: usize = 3;
/// A write ends the largest hold if all holds would then have one part in this many of what may wait for the disk.
const STAGED_SHARE: usize = 2;

struct Hold {
    session: SessionId,
    key: PublicKey,
    began: Micros,
    until: Micros,
    writes: Vec<(SessionId, Request)>,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct Holds {
    active: BTreeMap<Namespace, Hold>,
    /// When each credential that has had a hold lately may have the next.
    resting: BTreeMap<Namespace, BTreeMap<PublicKey, Micros>>,
}

impl Holds {
    pub(crate) fn next_wake(&self) -> Micros {
        self.active.values().map(|hold| hold.until).min().unwrap_or(Micros::MAX)
    }
}

impl<S: Storage> Replica<S> {
    /// Begins a hold, or ends the one that `session` began. Asking again does not prolong one.
    pub(crate) fn set_hold(
        &mut self,
        (session, request): (SessionId, RequestId),
        Holder { namespace, key }: Holder,
        time: Micros,
    ) -> Outcome {
        let (Holds { active, resting }, now) = (&mut self.serving.inbound.holds, self.now.steady);
        resting.values_mut().for_each(|keys| keys.retain(|_, until| now < *until));
        resting.retain(|_, keys| !keys.is_empty());
        let must_wait =
            |keys: &BTreeMap<_, _>| keys.contains_key(&key) || keys.len() >= MAX_RESTING;
        match active.get_mut(&namespace) {
            Some(hold) if time == 0 && hold.session == session => hold.until = now,
            None if time > 0 && resting.get(&namespace).is_some_and(must_wait) => {
                return Err(Refusal::Inapplicable.into());
            }
            None if time > 0 => {
                let (until, writes) = (now + time.min(LONGEST_HOLD), Vec::new());
                active
                    .insert(namespace, Hold { session, key, began: now, until, writes, bytes: 0 });
            }
            _ => {}
        }
        self.sessions.reply(session, Reply::Done { request });
        Ok(())
    }

    /// Gives the request back, unless it is a write that must wait.
    pub(crate) fn unless_held(
        &mut self,
        session: SessionId,
        namespace: Namespace,
        request: Request,
    ) -> Option<Request> {
        let active = &mut self.serving.inbound.holds.active;
        let Request::Write { batch, .. } = &request else { return Some(request) };
        let all_bytes: usize = active.values().map(|hold| hold.bytes).sum();
        let Some(hold) = active.get_mut(&namespace) else { return Some(request) };
        let sizes = batch.writes.iter().map(|it| size_of_val(it) + it.1.ciphertext.len());
        let bytes = size_of::<Request>() + sizes.sum::<usize>();
        if all_bytes + bytes > self.tuning.max_staged_bytes / STAGED_SHARE {
            let largest = active.values_mut().max_by_key(|hold| hold.bytes);
            largest.expect("this namespace has one").until = self.now.steady;
            self.end_holds();
            return self.unless_held(session, namespace, request);
        }
        hold.bytes += bytes;
        hold.writes.push((session, request));
        None
    }

    /// Ends the holds that are due. Their writes are checked as if they had just come.
    pub(crate) fn end_holds(&mut self) {
        let now = self.now.steady;
        let due = self.serving.inbound.holds.active.extract_if(.., |_, hold| hold.until <= now);
        for (namespace, hold) in Vec::from_iter(due) {
            let rest = REST_AFTER_HOLD * (hold.until - hold.began);
            self.serving
                .inbound
                .holds
                .resting
                .entry(namespace)
                .or_default()
                .insert(hold.key, now + rest);
            for (session, request) in hold.writes {
                self.receive(session, request);
            }
        }
    }
}
