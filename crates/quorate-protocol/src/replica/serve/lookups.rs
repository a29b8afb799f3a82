//! Reads of single keys wait for the end of their burst, so that the store can overlap their trips to
//! memory and disk.

use crate::record::Key;
use crate::replica::session::budget::{Account, Level};
use crate::replica::{Outcome, Replica, SessionId};
use crate::storage::Storage;
use crate::wire::{Refusal, RequestId, Want};

/// How many are prefetched together.
pub(crate) const CHUNK: usize = 64;

pub(crate) struct Query {
    pub(crate) session: SessionId,
    pub(crate) request: RequestId,
    pub(crate) key: Key,
    pub(crate) want: Want,
}

impl<S: Storage> Replica<S> {
    /// Runs `work` if this turn has room for `account` to have records read or shown, and charges it
    /// for those. Replies are built before the network can push back, so small requests for large
    /// records would otherwise take any amount of memory and time.
    pub(crate) fn metered<T>(
        &mut self,
        account: Account,
        work: impl FnOnce(&mut Self) -> Outcome<T>,
    ) -> Outcome<T> {
        self.metered_up_to(account, usize::MAX, work)
    }

    pub(crate) fn metered_up_to<T>(
        &mut self,
        account: Account,
        session_limit: usize,
        work: impl FnOnce(&mut Self) -> Outcome<T>,
    ) -> Outcome<T> {
        let (total, limit) = (self.value_bytes as usize, self.tuning.limits.turn_record_bytes);
        if !self.turn_budget.has_room(account, Level { total, limit, session_limit }) {
            return Err(Refusal::Overloaded.into());
        }
        let read_before = self.records.bytes_read();
        let outcome = work(self);
        let shown = self.value_bytes as usize - total;
        let bytes = shown.max(self.records.bytes_read() - read_before);
        self.value_bytes = (total + bytes) as u64;
        // Most turns stay far below the limit, and need no accounts.
        if total + bytes > limit / 128 {
            self.turn_budget.charge(account, bytes);
        }
        outcome
    }

    pub(crate) fn answer_lookups(&mut self) {
        let session_limit = self.tuning.limits.session_reply_bytes;
        self.answer_burst(session_limit, Self::try_read);
        self.resume_cold();
        self.answer_burst(2 * session_limit, Self::read);
    }

    fn answer_burst(
        &mut self,
        session_limit: usize,
        read: impl Fn(&mut Self, SessionId, RequestId, Key, Want) -> Outcome,
    ) {
        let (mut lookups, mut keys) = (std::mem::take(&mut self.queries), Vec::new());
        for chunk in lookups.chunks(CHUNK) {
            keys.clear();
            keys.extend(chunk.iter().map(|lookup| lookup.key));
            self.records.storage.prefetch(&keys);
            for &Query { session, request, key, want } in chunk {
                let account = Account { session, namespace: key.namespace };
                let read = |replica: &mut Self| read(replica, session, request, key, want);
                let outcome = match want {
                    Want::Fingerprint => read(self),
                    _ => self.metered_up_to(account, session_limit, read),
                };
                self.conclude(session, request, outcome);
            }
        }
        lookups.clear();
        self.queries = lookups;
    }
}
