//! Simulator, attackers, load generator and history checker.

pub mod attack;
pub mod history;
