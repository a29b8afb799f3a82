//! The acceptor for compare-and-swap, and each key's queue of proposers.

pub(super) mod acceptor;
pub(super) mod held;
mod key_table;
pub(super) mod line;
pub(super) mod logged;
pub(super) mod offers;
pub(super) mod open_proposals;
pub(super) mod recall;
pub(super) mod requests;
mod superseded;
