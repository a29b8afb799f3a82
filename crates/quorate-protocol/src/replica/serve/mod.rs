//! Answers, votes, listings and audits.

pub(super) mod admission;
pub(super) mod cold;
pub(super) mod columns;
pub(super) mod list;
pub(super) mod lookups;
pub(super) mod reads;
pub(super) mod space;
pub(super) mod testimony;
pub(super) mod value_cache;
pub(super) mod writes;
