//! Simulator, attackers, load generator and history checker.

pub mod attack;
pub mod bench;
pub mod chaos;
pub mod cluster;
pub mod crowd;
pub mod demo;
pub mod history;
pub mod mutants;
pub mod sim;
