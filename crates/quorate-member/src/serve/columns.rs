//! Answers a lookup: a column of fingerprints, and a share of the values.

use std::sync::Arc;
use std::task::Poll;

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
use quorate_protocol::record::{Fingerprint, Id, Key};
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
    /// Room for what the store is asked, and for its answers.
    keys: Vec<Key>,
    stored: Vec<Fingerprint>,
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
                self.acceptor_mut(set, &key).watch_for_put(now, session, key.id, least);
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
        draft
            .found
            .cells
            .reserve_exact(reads.len().min(asked.values.1.saturating_sub(asked.values.0).into()));
        draft.found.fingerprints.resize(reads.len(), Fingerprint::NO_ANSWER);
        let voters = self.sets.voters(&namespace, reads.iter().copied());
        let chunks = reads.chunks(PREFETCHED).zip(voters.chunks(PREFETCHED));
        for (first, (ids, voters)) in (0..).step_by(PREFETCHED).zip(chunks) {
            for set in self.sets.ids() {
                let own = Bitmap::from_fn(ids.len(), |at| voters[at] == Ok(set));
                if !own.is_empty() {
                    let own = self.promise_in_column(asked, (set, first), (ids, own), draft);
                    self.fill_column(asked, (set, first), (ids, own), draft)?;
                }
            }
            for (&id, voter) in ids.iter().zip(voters) {
                if let Err(why) = *voter {
                    draft.refusals.push((Key { namespace, id }, why));
                }
            }
        }
        // Each set has added its own keys.
        if self.sets.ids().len() > 1 {
            draft.found.open.sort_by_key(|top| top.number);
            draft.found.cells.sort_by_key(|(number, _)| *number);
        }
        Ok(())
    }

    /// Returns those of a set's `own` keys that get the column's promise, or all of them if it asks for none.
    fn promise_in_column(
        &mut self,
        asked: &Asked,
        (set, first): (SetId, usize),
        (ids, own): (&[Id], Bitmap),
        draft: &mut Draft,
    ) -> Bitmap {
        let Some(prepare) = &asked.lookup.prepare else { return own };
        let (now, mut unpromised) = (self.now.steady, Bitmap::EMPTY);
        let acceptor = self.acceptor_mut(set, &asked.key(first as u16));
        acceptor.prepare_all(now, (asked.session, prepare), (ids, own), |at, answer| {
            let said = match answer {
                Ok(top) => {
                    return draft.found.fingerprints[first + at] =
                        top.unwrap_or(Fingerprint::NO_ANSWER);
                }
                Err(said) => said,
            };
            let key = asked.key((first + at) as u16);
            if said.0 == Verdict::Queued && asked.is_blind(first + at) {
                draft.watches.push((set, key));
            }
            draft.verdicts.push(((set, key), said));
            unpromised.insert(at);
        });
        own - unpromised
    }

    /// Adds the fingerprints of a set's `own` keys, and what those do not say, which for most is nothing.
    fn fill_column(
        &mut self,
        asked: &Asked,
        (set, first): (SetId, usize),
        (ids, own): (&[Id], Bitmap),
        draft: &mut Draft,
    ) -> Result<(), Damaged> {
        let before = |number: u16| Bitmap::all(usize::from(number).saturating_sub(first));
        let valued = (before(asked.values.1) - before(asked.values.0)) & own;
        let Draft { found, keys, stored, .. } = draft;
        let column = &mut found.fingerprints[first..];
        // Looking up a key whose value is wanted also brings its place in the index into the cache.
        let unknown =
            Bitmap::from_fn(ids.len(), |at| column[at] == Fingerprint::NO_ANSWER) & own | valued;
        keys.clear();
        keys.reserve(ids.len());
        keys.extend(
            unknown.iter().map(|at| Key { namespace: asked.holder.namespace, id: ids[at] }),
        );
        self.store.fingerprints(keys, stored);
        unknown.iter().zip(stored.drain(..)).for_each(|(at, it)| column[at] = it);
        let stored = &*column;
        let restless = self.sets[set].restless(&asked.holder.namespace, ids);
        let unreadable = Bitmap::from_fn(ids.len(), |at| stored[at] == Fingerprint::NO_ANSWER);
        let visited = (restless | valued | unreadable) & own;
        self.acceptor(set, &asked.key(first as u16)).prefetch(visited.iter().map(|at| ids[at]));
        self.serving.value_cache.prefetch(valued.iter().map(|at| &stored[at]));
        for at in visited.iter() {
            let (number, stored) = ((first + at) as u16, draft.found.fingerprints[first + at]);
            let key = &asked.key(number);
            // An unreadable top is still known by its fingerprint, so a put can replace it.
            let readable = Some(stored).filter(|it| *it != Fingerprint::NO_ANSWER);
            let top = readable.and_then(|it| match restless.contains(at) {
                true => self.sets[set].top_by_fingerprint(key, it),
                false => Some(Top { rank: Rank::at_most(it), state: State::Final }),
            });
            let top @ Top { rank, state } = top.unwrap_or_else(|| self.top(set, key));
            draft.found.fingerprints[first + at] = rank.fingerprint;
            if state != State::Final {
                draft.found.open.push(OpenTop { number, ballot: rank.ballot, state });
            }
            if !rank.is_absent() {
                self.fill_cell(asked, (set, number), top, draft)?;
            }
        }
        Ok(())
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
