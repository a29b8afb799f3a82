//! Simulator, attackers, load generator and history checker.
