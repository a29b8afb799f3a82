//! Counts the entries that had expired when a job put them, since their keys then read as absent.

use quorate_client::spooled::Whole;
use quorate_protocol::time::Now;
use serde_json::Value;

use crate::output::{count, note};

#[derive(Default)]
pub(super) struct Expired(pub(super) usize);

impl Expired {
    pub(super) fn count(&mut self, entry: &Whole) {
        self.0 += usize::from(entry.deadline().is_some_and(|at| at <= Now::read().wall));
    }

    /// Says how many there were, if any, and adds that to the job's summary.
    pub(super) fn report(&self, summary: &mut Value) {
        if self.0 > 0 {
            note(format_args!("{} had already expired.", count(self.0, "key")));
            summary["expired"] = self.0.into();
        }
    }
}
