//! Simulations of callers that contend for keys. README.md says how to run them.

mod agenda;
mod key;
mod network;
mod payments;
mod rng;
mod samples;

use std::process::ExitCode;

fn main() -> ExitCode {
    match std::env::args().nth(1).as_deref() {
        Some("gets") => key::experiments::gets(),
        Some("turns") => key::experiments::turns(),
        Some("mishaps") => key::experiments::mishaps(),
        Some("bursts") => key::experiments::bursts(),
        Some("storm") => key::storm::storm(),
        Some("payments") => payments::experiments::payments(),
        _ => {
            eprintln!("usage: contention gets|turns|mishaps|bursts|storm|payments");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}
