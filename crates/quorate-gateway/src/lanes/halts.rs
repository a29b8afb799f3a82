//! What the lanes of an ordered connection do after a failure. They hold only one of its waves.

use bytes::Bytes;
use quorate_client::TransactionId;
use tokio::time::Instant;

use super::Lanes;
use crate::action::Action;
use crate::call::Call;
use crate::store::Store;
use crate::unsettled::Unsettled;

pub(crate) const HALTED: &str =
    "an earlier write in the pipeline has failed, and this must follow it";

impl<S: Store> Lanes<S> {
    /// Has a write that fails through no fault of its own refuse the later ones, and lists the keys that are in doubt.
    pub(crate) fn keep_order(&mut self) {
        self.doubted = Some(Vec::new());
    }

    pub(super) fn has_halted(&self) -> bool {
        self.doubted.is_some() && self.steps.has_lost_write()
    }

    /// Adds the steps that end the writes of unknown outcome, and returns how many. They resolve the `attempt`,
    /// or with none settle each key. Until they succeed, no other step may be added.
    pub(crate) fn push_remedy(
        &mut self,
        attempt: Option<TransactionId>,
        arrived: Instant,
    ) -> usize {
        self.fences.clear();
        self.unsettled = Unsettled::new(self.steps.hasher().clone()).into();
        if let Some(attempt) = attempt {
            return self.push_call(Call::Resolve(attempt), arrived);
        }
        let keys = self.doubted.clone().unwrap_or_default();
        for key in &keys {
            let id = self.steps.ids().end;
            self.push(key, Action::Settle, arrived);
            // No caller has asked for it, so it ends no write of another connection.
            self.steps[id].reach = None;
        }
        keys.len()
    }

    /// Call it once a remedy has succeeded.
    pub(crate) fn forget_doubts(&mut self) {
        self.doubted.iter_mut().for_each(|keys| *keys = Vec::new());
    }

    pub(super) fn list_doubt(&mut self, key: &[u8]) {
        // A copy, since a doubt may last long, and should keep no input in memory.
        self.doubted.iter_mut().for_each(|keys| keys.push(Bytes::copy_from_slice(key)));
    }
}
