//! The library, against clusters that run in this process.

#[path = "../support/mod.rs"]
mod support;

mod abandoned;
mod access;
mod budget;
mod checkups;
mod collections;
mod consent;
mod crowds;
mod executors;
mod expiry;
mod increments;
mod lies;
mod list_transactions;
mod long_lists;
mod operations;
mod overwrite;
mod rotation;
mod rounds;
mod scan;
mod slow_decree;
mod snapshots;
mod stalled_streams;
mod transactions;
mod undecided_commits;
mod unknown;
mod waiting_transactions;
