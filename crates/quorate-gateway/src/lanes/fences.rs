//! The keys of an unordered connection that have a write which may yet take effect. That could overtake the commands
//! that were sent before the peer knew of it, so those are refused. Any connection has others for its `unread` keys.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::HashMap;

use crate::steps::StepId;

/// By the keys' hashes.
#[derive(Clone, Default)]
pub(super) struct Fences(HashMap<u64, Fence>);

/// In place of a hash, it stands for every key.
const ALL: u64 = 0;

#[derive(Clone, Copy)]
struct Fence {
    /// The step that has raised it.
    write: StepId,
    /// It holds the steps from the first of these, and before the second.
    from: StepId,
    until: StepId,
}

impl Fence {
    fn holds(&self, step: StepId) -> bool {
        (self.from..self.until).contains(&step)
    }
}

impl Fences {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn raise(&mut self, key: &[u8], write: StepId) {
        self.0.insert(self.0.hasher().hash_one(key), Fence { write, from: 0, until: StepId::MAX });
    }

    /// Raises one around every key, for the steps behind this one.
    pub(super) fn raise_all(&mut self, step: StepId) {
        self.raise_from(ALL, step);
    }

    /// The same around one key.
    pub(super) fn raise_behind(&mut self, key: &[u8], step: StepId) {
        self.raise_from(self.0.hasher().hash_one(key), step);
    }

    fn raise_from(&mut self, hash: u64, step: StepId) {
        let (write, from) = self.0.get(&hash).map_or((step, step + 1), |it| (it.write, it.from));
        let (write, from) = (write.max(step), from.min(step + 1));
        self.0.insert(hash, Fence { write, from, until: StepId::MAX });
    }

    /// Replaces the fences by one around every key, if there are more than `most`.
    pub(super) fn widen_past(&mut self, most: usize) {
        if self.0.len() > most {
            let write = self.0.values().map(|fence| fence.write).fold(0, StepId::max);
            self.0 = HashMap::from_iter([(ALL, Fence { write, from: 0, until: StepId::MAX })]);
        }
    }

    pub(super) fn hold(&self, key: &[u8], step: StepId) -> bool {
        let holds = |hash| self.0.get(&hash).is_some_and(|fence: &Fence| fence.holds(step));
        holds(self.0.hasher().hash_one(key)) || holds(ALL)
    }

    pub(super) fn hold_any(&self, step: StepId) -> bool {
        self.0.values().any(|fence| fence.holds(step))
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
