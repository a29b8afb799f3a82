//! Passes, merges and horizons: each rule beside scripted peers, and then whole groups.

mod bench;
mod clocks;
mod costs;
mod distance;
mod feeder;
mod groups;
mod horizons;
mod liars;
mod merges;
mod pace;
mod scopes;
mod sessions;
mod stalls;
mod unbacked;
mod usual;
mod watermarks;

use quorate_member::acceptor;
use quorate_member::pass::Settings;
use quorate_protocol::time::{MILLISECOND, SECOND};

/// Settings under which a key is dropped within seconds.
pub fn quick() -> Settings {
    Settings {
        acceptor: acceptor::Settings {
            minimum_lag: 300 * MILLISECOND,
            longest_turn: SECOND,
            memory: SECOND,
            ..acceptor::Settings::default()
        },
        period: 100 * MILLISECOND,
        patience: 30 * MILLISECOND,
        lateness: 200 * MILLISECOND,
        longest_pause: SECOND,
        grace: 2 * SECOND,
        hurried_wait: 100 * MILLISECOND,
        comparison_pause: 500 * MILLISECOND,
        ..Settings::default()
    }
}
