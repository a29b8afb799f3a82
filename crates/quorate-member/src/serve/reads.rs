//! Reads of single keys, and the bounds under which every answer is given.

use std::task::Poll;

use crate::acceptor::{Acceptor, PREFETCHED, Top};
use crate::session::budget::Account;
use crate::sync::sets::SetId;
use crate::{Outcome, Replica, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::messages::{Body, Round, Shown, Tell};
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::record::{Key, Proof};
use quorate_protocol::storage::{Damaged, Storage};
use quorate_protocol::wire::{Reply, RequestId};

/// What a read of one key wants.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    /// The value that a lookup's column had to leave out.
    Deferred { request: RequestId, number: u16 },
    /// The top, with its header and proof.
    Top { round: Round, wants_value: bool },
}

#[derive(Clone, Copy)]
pub(super) struct Query {
    pub(super) session: SessionId,
    pub(super) key: Key,
    pub(super) wanted: Wanted,
}

impl Query {
    pub(super) fn account(&self) -> Account {
        Account { session: self.session, namespace: self.key.namespace }
    }
}

/// What a read may ask of the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Load {
    /// Nothing, since its queue is full.
    Never,
    InBackground,
    Waiting,
}

impl<S: Storage> Replica<S> {
    /// The acceptor of a key on which `set` votes.
    pub(super) fn acceptor(&self, set: SetId, key: &Key) -> &Acceptor {
        self.sets[set].acceptor(&key.namespace).expect("a namespace that votes is open")
    }

    /// What it can show of such a key without a read.
    pub(crate) fn top(&self, set: SetId, key: &Key) -> Top {
        self.sets[set].top(&self.store, key).expect("a namespace that votes is open")
    }

    /// Sends a client its namespace's bounds, if they have changed. It must precede every answer.
    pub(crate) fn tell_bounds(&mut self, Account { session, namespace }: Account) {
        let Some(open) = self.sessions.bring_up_to_date(session) else { return };
        let sets = &self.sets;
        let voting = sets.ids().filter(|set| sets[*set].votes(&namespace));
        let all = voting
            .filter_map(|set| sets[set].all_bounds(&namespace).map(|it| (set, it.0, it.1.clone())));
        if open.told.bounds.as_ref().is_none_or(|told| all.clone().ne(told.iter().cloned())) {
            open.told.bounds = Some(all.clone().collect());
            let by_slots = all.flat_map(|(set, bounds, ahead)| {
                ahead.by_slots(bounds).into_iter().chain([(sets.slots(set).clone(), bounds)])
            });
            self.sessions.reply(session, Reply::Bounds(by_slots.collect()));
        }
    }

    pub(super) fn tell(&mut self, session: SessionId, Key { namespace, id }: Key, tell: Tell) {
        let account = Account { session, namespace };
        self.tell_bounds(account);
        self.serving.meter.charge(account, borsh::object_length(&tell).unwrap_or(0));
        self.sessions.reply(session, Reply::Tell { id, tell, clock: self.now.wall });
    }

    /// The write that is the key's `top`, with its proof. There is none if the key is absent, or if the
    /// store already shows another.
    pub(super) fn read_top(
        &self,
        (set, key): (SetId, &Key),
        top: Top,
        load: Load,
    ) -> Result<Poll<Option<(HashedWrite, Proof)>>, Damaged> {
        let hash = |SignedWrite { write, proof }| (HashedWrite::new(*key, write), proof);
        let found = match (self.acceptor(set, key).durable_write(&key.id), load) {
            _ if top.rank.is_absent() => Poll::Ready(None),
            (Some(recent), _) => Poll::Ready(Some(((*recent).clone(), recent.signed().proof))),
            (None, Load::Never) => Poll::Pending,
            (None, Load::InBackground) => self.store.try_write(key)?.map(|it| it.map(hash)),
            (None, Load::Waiting) => Poll::Ready(self.store.write(key)?.map(hash)),
        };
        Ok(found.map(|it| it.filter(|(write, _)| write.rank().fingerprint == top.rank.fingerprint)))
    }

    /// Answers a read, unless that would ask more of the disk than `load`.
    fn try_answer(&mut self, query: Query, load: Load, shares: usize) -> Outcome<Poll<()>> {
        let (Query { session, key, wanted }, account) = (query, query.account());
        self.serving.meter.check(account, shares)?;
        let grant = self.sessions.get(session).and_then(|open| open.grant.as_ref());
        grant.map(|grant| grant.holder()).map_or(Ok(()), |holder| self.check_client(&holder))?;
        let set = self.sets.voter(&key)?;
        match wanted {
            Wanted::Deferred { request, number } => {
                let found = match load {
                    Load::Never => Poll::Pending,
                    Load::InBackground => self.store.try_value(&key)?,
                    Load::Waiting => Poll::Ready(self.store.write(&key)?.map(|it| it.write)),
                };
                Ok(found.map(|write| {
                    let bytes = write.as_ref().map_or(0, |write| write.ciphertext.len());
                    self.serving.meter.charge(account, bytes);
                    let write = write.map(Box::new);
                    self.sessions.reply(session, Reply::Deferred { request, number, write });
                }))
            }
            Wanted::Top { round, wants_value } => {
                let top = self.top(set, &key);
                Ok(self.read_top((set, &key), top, load)?.map(|found| {
                    let shown = self.show(account, top, found, wants_value);
                    if let Some(certified) = self.acceptor(set, &key).certified(&key.id) {
                        self.tell(session, key, Tell::Certified(certified));
                    }
                    self.counters.lookups += 1;
                    self.tell(session, key, Tell::Shown(round, Box::new(shown)));
                }))
            }
        }
    }

    /// Puts a top in the form of an answer, and introduces its signer.
    fn show(
        &mut self,
        account: Account,
        Top { rank, state }: Top,
        found: Option<(HashedWrite, Proof)>,
        wants_value: bool,
    ) -> Shown {
        let Some((write, proof)) = found else {
            return Shown { top: rank, state, body: None, proof: None };
        };
        let signer = Holder { namespace: account.namespace, key: proof.signer };
        self.sessions.introduce(account.session, signer, &self.verifier);
        let body = if wants_value {
            Body::Value(write.write())
        } else {
            // The ciphertext was read and hashed all the same.
            self.serving.meter.charge(account, write.ciphertext().len());
            Body::Header(write.link().clone())
        };
        Shown { top: write.rank(), state, body: Some(body), proof: Some(proof) }
    }

    fn conclude_query(&mut self, Query { session, key, wanted }: Query, outcome: Outcome) {
        self.conclude_with(session, outcome, |why| match wanted {
            Wanted::Deferred { request, number } => {
                Reply::Deferred { request, number, write: None }
            }
            Wanted::Top { .. } => Reply::Declined { id: key.id, ballot: None, why },
        });
    }

    /// Has a read wait until its top is in memory.
    pub(super) fn set_aside(&mut self, query: Query) {
        let outcome = self.serving.cold.add(self.now.steady, query);
        self.counters.cold_reads += u64::from(outcome.is_ok());
        self.conclude_query(query, outcome.map_err(Into::into));
    }

    /// Answers this burst's reads, and then those whose tops have come from the disk.
    pub(super) fn answer_queries(&mut self) {
        for chunk in std::mem::take(&mut self.serving.queries).chunks(PREFETCHED) {
            self.store.prefetch(&Vec::from_iter(chunk.iter().map(|query| query.key)));
            for &query in chunk {
                match self.try_answer(query, self.serving.cold.load_after(0), 1) {
                    Ok(Poll::Pending) => self.set_aside(query),
                    outcome => self.conclude_query(query, outcome.map(drop)),
                }
            }
        }
        let now = self.now.steady;
        let mut due = self.serving.cold.take_due(now);
        while let Some(mut waiting) = due.pop_front() {
            // These have a share of their own, or a session's new reads could starve them.
            let outcome = match self.try_answer(waiting.query, Load::InBackground, 2) {
                Ok(Poll::Pending) if waiting.stall.go_on(now) => {
                    self.serving.cold.put_back(waiting);
                    continue;
                }
                Ok(Poll::Pending) => self.try_answer(waiting.query, Load::Waiting, 2),
                outcome => outcome,
            };
            self.conclude_query(waiting.query, outcome.map(drop));
            due.extend(self.serving.cold.finish(waiting));
        }
    }
}
