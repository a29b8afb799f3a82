//! What the bank's checks allow after a restore of a whole group.
//!
//! A restore ends one history and begins another. In the new one, each account starts with the version that
//! had taken effect before the oldest copy. Any later version may take effect once, and apart from the rest of
//! its transaction. But none may whose transaction never signed a commit, unless a write of its status record
//! lacks its entry.

use bytes::Bytes;
use quorate_engine::envelope::Space;
use quorate_engine::transactions::plaintext::Plaintext;
use quorate_engine::transactions::status::{AttemptId, State, Status};
use quorate_engine::transactions::version::{Body, Version};
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::record::{Key, Namespace};

use super::calls::number;
use super::{Bank, id_of};
use crate::history::{Outcome, Transaction, Value};
use crate::sim::env::Env;
use crate::sim::oracle::writes::{Signed, Writes};
use crate::sim::values::exposed;

fn plaintext(signed: &Signed) -> Bytes {
    Bytes::copy_from_slice(exposed(signed.write.ciphertext()))
}

fn decoded(signed: &Signed) -> Option<Plaintext> {
    Plaintext::decode(&plaintext(signed), signed.write.header().origin())
}

/// The state of an attempt's entry in each later write of its status record, and whether that is decided.
fn states(writes: &Writes, id: AttemptId) -> impl Iterator<Item = (Option<State>, bool)> {
    let key = Key { namespace: id.namespace, id: id_of(Space::Status, &Status::name(id.record)) };
    let later = writes
        .signed_from(&key, Rank::ABSENT)
        .filter(|it| it.write.header().origin() > id.serial.ballot);
    Vec::from_iter(later.map(|signed| {
        let status = Status::decode(id.record, &plaintext(signed), signed.write.header().origin());
        let decided = writes.last_decided(&key, |rank, _| rank == signed.write.rank());
        (status.entry(id.serial).map(|entry| entry.state), !decided.is_absent())
    }))
    .into_iter()
}

fn has_committed(writes: &Writes, id: AttemptId) -> bool {
    states(writes, id).any(|it| it == (Some(State::Committed), true))
}

/// An entry that is added before the restore's era begins hides that earlier ones were erased.
fn may_commit(writes: &Writes, id: AttemptId) -> bool {
    states(writes, id).any(|(state, _)| state.is_none_or(|it| it == State::Committed))
}

/// What a write of an account stands for, if just the attempts that pass `commits` do.
fn version(signed: &Signed, commits: impl Fn(AttemptId) -> bool) -> Option<Version> {
    Some(match decoded(signed)?.body {
        Body::Intent(intent) if commits(intent.id) => intent.new,
        Body::Intent(intent) => intent.old,
        Body::Plain(version) | Body::OldIntent(_, version) => version,
    })
}

impl Bank {
    /// The disks are about to be replaced, which ends a history.
    pub fn begin_restore(&mut self, env: &Env) {
        let end = self.timed_tick(env);
        let running =
            self.calls.iter().map(|it| (it.user as u32, it.start, it.record.operations()));
        for (client, start, operations) in Vec::from_iter(running) {
            for (reads, writes) in operations {
                self.add(Transaction {
                    client,
                    reads,
                    writes,
                    start,
                    end,
                    outcome: Outcome::Pending,
                });
            }
        }
        self.restores.push(self.history.len());
        self.restored_at = u64::MAX;
    }

    /// Every member has entered the era. `writes` calls decided only what was so before the oldest copy.
    pub fn end_restore(&mut self, env: &mut Env, writes: &Writes, namespace: Namespace) {
        self.restored_at = self.timed_tick(env);
        for (account, id) in (0..).zip(self.accounts.clone()) {
            let key = Key { namespace, id };
            let void = |signed| match decoded(signed)?.body {
                Body::Intent(it) if it.new.stamp != it.old.stamp && !may_commit(writes, it.id) => {
                    Some(it.new)
                }
                _ => None,
            };
            let mut excluded =
                Vec::from_iter(writes.signed_from(&key, Rank::ABSENT).filter_map(void));
            let base = writes.last_decided(&key, |_, _| true);
            for signed in writes.signed_from(&key, base) {
                let is_base = signed.write.rank() == base;
                if !is_base {
                    env.count("bank: a restore may have erased a write");
                }
                let sure = if is_base { Outcome::Done } else { Outcome::Pending };
                for (commits, outcome) in
                    [has_committed, may_commit].into_iter().zip([sure, Outcome::Pending])
                {
                    if let Some(version) = version(signed, |id| commits(writes, id))
                        .filter(|it| !excluded.contains(it))
                    {
                        let value = version.content.as_ref().map(|it| it.bytes.to_vec());
                        self.add_lone_write((account, number(&value)), outcome);
                        excluded.push(version);
                    }
                }
            }
        }
    }

    /// Whether a call that began then may have met disks from before a restore.
    pub(super) fn overlaps_a_restore(&self, start: u64) -> bool {
        start < self.restored_at
    }

    /// Adds a step of a call to the history. Of a call that outlasts a restore, it keeps only what that may have
    /// written since.
    pub(super) fn add(&mut self, step: Transaction) {
        if !self.overlaps_a_restore(step.start) {
            return self.history.push(step);
        }
        let is_late = step.end > self.restored_at && step.outcome != Outcome::NotApplied;
        for cell in step.writes.into_iter().filter(|_| is_late) {
            let present = &self.history[self.restores.last().copied().unwrap_or(0)..];
            let is_unique = cell.1.is_some() && !self.ledger.books().repeats;
            if !is_unique || present.iter().all(|it| it.writes != [cell]) {
                self.add_lone_write(cell, Outcome::Pending);
            }
        }
    }

    fn add_lone_write(&mut self, cell: (u64, Option<Value>), outcome: Outcome) {
        let (reads, writes, end) = (Vec::new(), vec![cell], self.restored_at);
        self.history.push(Transaction { client: u32::MAX, reads, writes, start: 0, end, outcome });
    }

    /// The histories between the restores.
    pub(super) fn histories(&self) -> impl Iterator<Item = &[Transaction]> {
        let starts = [0].into_iter().chain(self.restores.iter().copied());
        let ends = self.restores.iter().copied().chain([self.history.len()]);
        starts.zip(ends).map(|(start, end)| &self.history[start..end])
    }
}
