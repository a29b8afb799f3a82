//! Answers a lookup: a column of fingerprints, and a share of the values.

use std::sync::Arc;
use std::task::Poll;

use smallvec::SmallVec;

use super::UNASKED_BYTES;
use super::reads::{Load, Query, Wanted};
use crate::acceptor::{PREFETCHED, Top};
use crate::session::budget::Account;
use crate::sync::sets::SetId;
use crate::{Outcome, Replica, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::Verdict;
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::formats::write::Write;
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage::{Damaged, Storage};
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{
    Cell, FRAME_BUDGET, Found, Lookup, MANY_READS, OpenTop, Refusal, Reply, RequestId,
};

/// For this long after a write is accepted, other members may still lack it.
const FRESH_FOR: Micros = 15 * MILLISECOND;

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
    /// The bytes of its values, and how many it may carry.
    bytes: usize,
    room: usize,
    /// The reads whose values are on the disk, and those whose values did not fit.
    cold: Vec<u16>,
    late: Vec<u16>,
    /// The prepares that got no promise, each with its verdict and its key's tail, or else a refusal.
    verdicts: Vec<((SetId, Key), (Verdict, Ballot))>,
    refusals: Vec<(Key, Refusal)>,
    /// The blind puts that are queued.
    watches: Vec<(SetId, Key)>,
}

impl Asked {
    fn wants_value(&self, number: u16) -> bool {
        (self.values.0..self.values.1).contains(&number)
    }

    /// Whether it volunteers this read's record, if that is fresh. In a long column about f+1 members
    /// do: each for its own share, and for the f shares that follow. Every quorum has one of them.
    fn volunteers(&self, number: u16, faults: usize) -> bool {
        let (reads, (start, end)) = (self.lookup.reads.len(), self.values);
        if reads < MANY_READS || self.is_blind(number.into()) || self.wants_value(number) {
            return !self.is_blind(number.into());
        }
        let past_start = (usize::from(number) + reads - usize::from(start) % reads) % reads;
        start < end && past_start * (2 * faults + 1) < reads * (faults + 1)
    }

    fn is_blind(&self, number: usize) -> bool {
        number + usize::from(self.lookup.blind) >= self.lookup.len()
    }

    fn key(&self, number: u16) -> Key {
        Key { namespace: self.holder.namespace, id: self.lookup.reads[usize::from(number)] }
    }
}

impl<S: Storage> Replica<S> {
    pub(crate) fn answer_columns(&mut self, asked: &Asked) -> Outcome {
        let Asked { session, request, holder, .. } = *asked;
        let (namespace, prepare) = (holder.namespace, asked.lookup.prepare);
        self.check_client(&holder)?;
        if !self.state.is_voting() {
            return Err(Refusal::CatchingUp.into());
        }
        if let Some(prepare) = prepare {
            self.check_prepare(session, holder, prepare.ballot)?;
            self.sets.ids().for_each(|set| self.deliver_notices(set, namespace));
        }
        if !asked.lookup.is_empty() {
            self.sets.ids().for_each(|set| self.sets[set].note_clients(self.now.steady, 0));
        }
        // Fingerprints come from the index, and need none of the turn's room.
        let account = Account { session, namespace };
        let most = FRAME_BUDGET.min(self.tuning.limits.session_reply_bytes);
        let room = self.serving.meter.check(account, 1).map_or(0, |()| most);
        let mut draft = Draft { room, ..Draft::default() };
        self.fill_columns(asked, &mut draft)?;

        let Draft { found, bytes, cold, late, verdicts, refusals, watches, .. } = draft;
        self.counters.lookups += asked.lookup.len() as u64;
        self.serving.meter.charge(account, bytes);
        self.tell_bounds(account);
        let found = Box::new(Found { clock: self.now.wall, ..found });
        self.sessions.reply(session, Reply::Found { request, found });
        if let Some(ballot) = prepare.map(|prepare| prepare.ballot) {
            for (key, said) in verdicts {
                self.tell_verdict(session, key, ballot, said);
            }
            for (set, key) in watches {
                let shown =
                    self.acceptor(set, &key).bound_for_queued(&key.id, self.top(set, &key).rank);
                let (now, least) = (self.now.steady, shown.ballot.next().unwrap_or(shown.ballot));
                self.acceptor_mut(set, &key).watch(now, session, key.id, least);
            }
            for (key, why) in refusals {
                self.decline(session, key.id, Some(ballot), Err(why.into()));
            }
        }
        let query = |number| Query {
            session,
            key: asked.key(number),
            wanted: Wanted::Deferred { request, number },
        };
        cold.into_iter().for_each(|number| self.set_aside(query(number)));
        self.serving.queries.extend(late.into_iter().map(query));
        Ok(())
    }

    fn fill_columns(&mut self, asked: &Asked, draft: &mut Draft) -> Result<(), Damaged> {
        let (reads, namespace) = (&asked.lookup.reads, asked.holder.namespace);
        draft.found.fingerprints.reserve_exact(reads.len());
        let mut keys = Vec::with_capacity(PREFETCHED.min(reads.len()));
        let mut stored = Vec::with_capacity(keys.capacity());
        let voters = self.sets.voters(&namespace, reads.iter().copied());
        for chunk in reads.chunks(PREFETCHED) {
            keys.clear();
            keys.extend(chunk.iter().map(|&id| Key { namespace, id }));
            stored.clear();
            self.store.fingerprints(&keys, &mut stored);
            let acceptors = self.sets.ids().filter_map(|set| self.sets[set].acceptor(&namespace));
            let restless = self.sets.ids().map(|set| self.sets[set].restless(&namespace, chunk));
            let restless = restless.fold(Bitmap::EMPTY, |all, more| all | more);
            let first = draft.found.fingerprints.len() as u16;
            let valued = Bitmap::all(asked.values.1.saturating_sub(first).into())
                - Bitmap::all(asked.values.0.saturating_sub(first).into());
            let visited = asked
                .lookup
                .prepare
                .map_or(restless | valued & Bitmap::all(chunk.len()), |_| Bitmap::all(chunk.len()));
            let ids: SmallVec<[_; PREFETCHED]> = visited.iter().map(|at| chunk[at]).collect();
            acceptors.for_each(|acceptor| acceptor.prefetch(ids.iter().copied()));
            let wanted = (first..).zip(&stored).filter(|(number, _)| asked.wants_value(*number));
            self.serving.value_cache.prefetch(wanted.map(|(_, held)| held));
            for (number, (key, &stored)) in (first..).zip(keys.iter().zip(&stored)) {
                let (at, voter) = (usize::from(number - first), voters[usize::from(number)]);
                if !visited.contains(at) && voter.is_ok() && stored != Fingerprint::NO_ANSWER {
                    draft.found.fingerprints.push(stored);
                    continue;
                }
                let Some(set) = self.promise_in_column(asked, (voter, key), draft) else {
                    draft.found.fingerprints.push(Fingerprint::NO_ANSWER);
                    continue;
                };
                // An unreadable top is still known by its fingerprint, so a put can replace it.
                let readable = Some(stored).filter(|it| *it != Fingerprint::NO_ANSWER);
                let top = readable.and_then(|it| match restless.contains(at) {
                    true => self.sets[set].top_by_fingerprint(key, it),
                    false => Some(Top { rank: Rank::at_most(it), state: State::Final }),
                });
                let top @ Top { rank, state } = top.unwrap_or_else(|| self.top(set, key));
                draft.found.fingerprints.push(rank.fingerprint);
                if state != State::Final {
                    draft.found.open.push(OpenTop { number, ballot: rank.ballot, state });
                }
                if !rank.is_absent() {
                    self.fill_cell(asked, (set, number), top, draft)?;
                }
            }
        }
        Ok(())
    }

    /// The set that answers for `key`, unless none votes on it, or the column's prepare gets no promise.
    fn promise_in_column(
        &mut self,
        asked: &Asked,
        (voter, key): (Result<SetId, Refusal>, &Key),
        draft: &mut Draft,
    ) -> Option<SetId> {
        let set = voter.inspect_err(|why| draft.refusals.push((*key, *why))).ok()?;
        let (Some(prepare), now) = (asked.lookup.prepare, self.now.steady) else {
            return Some(set);
        };
        let said = self.acceptor_mut(set, key).prepare(now, asked.session, key.id, prepare);
        if said.0 == Verdict::Queued && asked.is_blind(draft.found.fingerprints.len()) {
            draft.watches.push((set, *key));
        }
        if said.0 != Verdict::Promised {
            draft.verdicts.push(((set, *key), said));
            return None;
        }
        Some(set)
    }

    /// Adds the cell of a key that has a write, if it needs one.
    fn fill_cell(
        &mut self,
        asked: &Asked,
        (set, number): (SetId, u16),
        top: Top,
        draft: &mut Draft,
    ) -> Result<(), Damaged> {
        let key = asked.key(number);
        let value = match (asked.wants_value(number), draft.bytes < draft.room) {
            (true, true) => {
                let value = self.try_value(asked, (set, &key), top.rank.fingerprint, draft)?;
                draft.cold.extend(value.is_none().then_some(number));
                value
            }
            (true, false) => {
                draft.late.push(number);
                None
            }
            (false, true)
                if top.state != State::Final
                    && asked.volunteers(number, self.state.map.faults())
                    && let since = self.now.steady.saturating_sub(FRESH_FOR)
                    && let Some(write) = self.acceptor(set, &key).fresh_write(&key.id, since)
                    && write.ciphertext().len() <= UNASKED_BYTES =>
            {
                Some(write.write())
            }
            (false, _) => return Ok(()),
        };
        draft.bytes += value.as_ref().map_or(0, |write| write.ciphertext.len());
        draft.found.cells.push((number, value.map_or(Cell::Deferred, Cell::Value)));
        Ok(())
    }

    /// The top with the fingerprint `held`, unless that would wait for the disk, or the store can't give it.
    fn try_value(
        &mut self,
        asked: &Asked,
        (set, key): (SetId, &Key),
        held: Fingerprint,
        draft: &Draft,
    ) -> Result<Option<Write>, Damaged> {
        if let Some(cached) = self.serving.value_cache.get(&held) {
            return Ok(Some(cached));
        }
        let acceptor = self.acceptor(set, key);
        let write = match acceptor.durable_write(&key.id) {
            Some(recent) => recent.write(),
            None if self.serving.cold.load_after(draft.cold.len()) == Load::Never => {
                return Ok(None);
            }
            None => match Damaged::tolerate(self.store.try_value(key))? {
                Some(Poll::Ready(Some(write))) => write,
                _ => return Ok(None),
            },
        };
        // The store shows another write only if one is on its way there.
        if acceptor.staged_tops(&key.id) > 0 {
            let is_held = self.store.entry(key).is_some_and(|it| it.fingerprint == held);
            return Ok(is_held.then_some(write));
        }
        // An update's value is about to be replaced.
        let cache = &mut self.serving.value_cache;
        if asked.lookup.prepare.is_none() && cache.admits(&held, write.ciphertext.len()) {
            cache.insert(&held, &write);
        }
        Ok(Some(write))
    }
}
