//! Simulator, attackers, load generator and history checker.

pub mod history;
