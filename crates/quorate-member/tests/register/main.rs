//! The register that ballots make: its formats and rules, the acceptor, passes, and whole groups with liars.

mod acceptor;
mod audits;
mod eras;
mod formats;
mod group;
mod histories;
mod hot_keys;
mod passes;
mod proposer;
mod rules;
mod samples;
mod storms;
