//! Simulator, attackers, load generator and history checker.

pub mod attack;
pub mod bench;
pub mod history;
