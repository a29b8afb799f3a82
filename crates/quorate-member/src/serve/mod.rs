//! The replica's side toward clients.
//!
//! | Part | Its job |
//! |---|---|
//! | `columns`, `value_cache` | The first round of many gets or writes |
//! | `reads`, `cold` | Reads of single keys, and those that wait for the disk |
//! | `promises` | Ceilings, prepares, and what acceptors have to say |
//! | `writes` | Batches and votes |
//! | `offers` | What passes ask of writers |
//! | `admission`, `space` | Quotas and full disks |
//! | `list`, `testimony` | Listings and audits |
//! | `meter`, `memory` | The bytes that one turn may read or show, and that all acceptors may keep |

mod admission;
mod cold;
pub(super) mod columns;
mod list;
mod memory;
mod meter;
mod offers;
mod promises;
mod reads;
pub(super) mod space;
mod testimony;
mod value_cache;
mod writes;

use std::cell::RefCell;

use super::session::inbound::Inbound;
use super::{Replica, Tuning};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::Micros;

/// Longer ciphertexts are not worth sending unasked.
const UNASKED_BYTES: usize = 4096;

/// Clients' requests that are under way.
pub(crate) struct Serving {
    pub(super) inbound: Inbound,
    pub(super) writes: writes::Writes,
    pub(super) audits: testimony::Audits,
    /// Reads of single keys wait for the end of their burst, so that their trips to memory overlap.
    queries: Vec<reads::Query>,
    cold: cold::Cold,
    value_cache: value_cache::ValueCache,
    lists: list::Lists,
    kept: memory::Kept,
    meter: meter::Meter,
    /// Searches for headers are served at once, and must not take the room of the reads that came before them.
    search_meter: meter::Meter,
    offers: offers::Offers,
    admissions: RefCell<admission::Admissions>,
}

impl Serving {
    pub(crate) fn new(tuning: &Tuning) -> Self {
        Self {
            inbound: Inbound::default(),
            writes: Default::default(),
            audits: Default::default(),
            queries: Vec::new(),
            cold: cold::Cold::new(&tuning.limits),
            value_cache: value_cache::ValueCache::new(tuning.value_cache_bytes),
            lists: Default::default(),
            kept: Default::default(),
            meter: meter::Meter::new(&tuning.limits),
            search_meter: meter::Meter::new(&tuning.limits),
            offers: Default::default(),
            admissions: Default::default(),
        }
    }

    pub(crate) fn end_turn(&mut self) {
        self.meter.reset();
        self.search_meter.reset();
    }

    pub(crate) fn next_wake(&self) -> Micros {
        let parts = [
            self.inbound.next_wake(),
            self.lists.next_wake(),
            self.audits.next_wake(),
            self.writes.next_wake(),
        ];
        parts.into_iter().fold(self.cold.next_wake(), Micros::min)
    }
}

impl<S: Storage> Replica<S> {
    /// Does the clients' work that is batched or due.
    pub(crate) fn poll_clients(&mut self) {
        self.end_holds();
        self.release_due_lookups();
        self.answer_queries();
        self.poll_lists();
        self.poll_audits();
        self.stage_deferred();
        if self.commit_due() <= self.now.steady {
            self.stage_unchecked();
        }
    }
}
