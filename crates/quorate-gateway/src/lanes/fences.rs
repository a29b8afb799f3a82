//! The keys of an unordered connection that have a write which may yet take effect. That could overtake the commands
//! that were sent before the peer knew of it, so those are refused.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::HashMap;

use crate::steps::StepId;

/// By the keys' hashes.
#[derive(Clone, Default)]
pub(super) struct Fences(HashMap<u64, Fence>);

#[derive(Clone, Copy)]
struct Fence {
    /// The step of the write.
    write: StepId,
    /// It holds the steps before this one.
    until: StepId,
}

impl Fences {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn raise(&mut self, key: &[u8], write: StepId) {
        self.0.insert(self.0.hasher().hash_one(key), Fence { write, until: StepId::MAX });
    }

    pub(super) fn hold(&self, key: &[u8], step: StepId) -> bool {
        self.0.get(&self.0.hasher().hash_one(key)).is_some_and(|fence| step < fence.until)
    }

    pub(super) fn hold_any(&self, step: StepId) -> bool {
        self.0.values().any(|fence| step < fence.until)
    }

    /// Notes that the peer has been sent the replies to all but these steps, and that all of its input has been read.
    pub(super) fn lift(&mut self, unanswered: Range<StepId>) {
        if self.is_empty() {
            return;
        }
        self.0.retain(|_, fence| {
            if fence.write < unanswered.start {
                fence.until = fence.until.min(unanswered.end);
            }
            unanswered.start < fence.until
        });
        if self.is_empty() {
            self.0.shrink_to_fit();
        }
    }
}
