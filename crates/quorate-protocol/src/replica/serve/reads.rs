//! Answers to reads and write-backs.

use std::task::Poll;

use super::space::Source;
use crate::record::{Fingerprint, Hashed, Key, Record, Stamp};
use crate::replica::log::staging::Waiter;
use crate::replica::session::budget::Account;
use crate::replica::{Outcome, Replica, SessionId};
use crate::storage::Storage;
use crate::wire::{Answer, Denial, Refusal, Reply, Request, RequestId, Want};

impl<S: Storage> Replica<S> {
    /// What it holds for `key`, having introduced the signer if the answer names one.
    pub(crate) fn answer(&mut self, session: SessionId, key: &Key, want: Want) -> Outcome<Answer> {
        self.check_serves(&key.id)?;
        let answer = self.records.answer(key, want)?;
        Ok(self.show(session, answer))
    }

    fn show(&mut self, session: SessionId, answer: Answer) -> Answer {
        self.counters.lookups += 1;
        let ciphertext = match &answer {
            Answer::Record(record) => {
                self.sessions.introduce(session, record.writer(), &self.verifier);
                &record.ciphertext
            }
            Answer::Value { ciphertext, .. } => ciphertext,
            _ => return answer,
        };
        self.value_bytes += ciphertext.len() as u64;
        answer
    }

    pub(crate) fn read(
        &mut self,
        session: SessionId,
        request: RequestId,
        key: Key,
        want: Want,
    ) -> Outcome {
        let answer = self.answer(session, &key, want)?;
        self.sessions.reply(session, Reply::Holds { request, answer });
        Ok(())
    }

    /// The same, but a read that would wait for the disk is set aside.
    pub(crate) fn try_read(
        &mut self,
        session: SessionId,
        request: RequestId,
        key: Key,
        want: Want,
    ) -> Outcome {
        self.check_serves(&key.id)?;
        let Poll::Ready(answer) = self.records.try_answer(&key, want, self.cold.may_load())? else {
            let account = Account { session, namespace: key.namespace };
            return self.set_aside(account, Request::Read { request, id: key.id, want });
        };
        let answer = self.show(session, answer);
        self.sessions.reply(session, Reply::Holds { request, answer });
        Ok(())
    }

    pub(crate) fn write_back(
        &mut self,
        session: SessionId,
        request: RequestId,
        record: Record,
    ) -> Outcome {
        let (key, stamp) = (record.key, record.stamp());
        self.check_serves(&key.id)?;
        self.check_generation(&record.writer(), &record.version)?;
        if !self.records.is_below(&key, &stamp)? {
            return self.confirm_write_back(session, request, key, stamp);
        }
        // A record of a lapsed writer may be new, and only a member that holds it can show otherwise.
        if self.has_lapsed(&record.writer()) && self.staging.stamp(&key) < Some(&stamp) {
            self.hasten_repair();
            return self.confirm_write_back(session, request, key, stamp);
        }
        self.check_informed()?;
        if self.lacks_room_for(&record.writer()) {
            return Err(Refusal::TooManyWriters.into());
        }
        let account = Account { session, namespace: key.namespace };
        self.check_write_budget(account)?;
        let (bytes, before) = (record.ciphertext.len() + size_of::<Hashed>(), self.staging.bytes());
        if self.staging.stamp(&key) < Some(&stamp) {
            let verified = self.verifier.records(vec![record], &mut self.rng);
            for record in verified.ok_or(Denial::Violation)? {
                self.check_pace(bytes as u64)?;
                self.admit_record(&record, Source::WriteBack)?;
                self.stage(record)?;
            }
        }
        self.staging.attribute_to_client(before);
        self.write_budget.charge(account, bytes);
        let waiter = Waiter::WriteBack { session, request, key, stamp, bytes };
        self.staging.wait_for(&key, &stamp, waiter);
        Ok(())
    }

    /// Answers a write-back of the record with `stamp`: by its fingerprint if that is the one held,
    /// and otherwise by the record that is.
    pub(crate) fn confirm_write_back(
        &mut self,
        session: SessionId,
        request: RequestId,
        key: Key,
        stamp: Stamp,
    ) -> Outcome {
        self.check_serves(&key.id)?;
        let written = Fingerprint::of(&stamp.leaf(&key));
        if self.records.storage.fingerprint(&key)? != Some(written) {
            return self.read(session, request, key, Want::Record);
        }
        self.sessions
            .reply(session, Reply::Holds { request, answer: Answer::Fingerprint(written) });
        Ok(())
    }
}
