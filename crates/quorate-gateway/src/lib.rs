//! The Redis protocol on top of the client.
//!
//! A `connection` parses requests (`resp`), and its `session` turns each into a reply or into an
//! `action` on some keys. Its `pipeline` keeps the replies in order.
//! Its `lanes` keep the commands' effects in order, and run them on the `store`. That is their thread's `hub` to the gateway's
//! `clients`, unless `forward` hands them to another gateway, where a write is a `guest`.
//!
//! A `call`, such as a `transaction`, may use several keys. The commands that wait for each other share one.
//! `blocking` repeats a pop until it finds an element, and `users` says who may do what.
//! `order` keeps a write that was given up from taking effect after another connection's later one.
//! `retirement` closes a connection that may run no more writes.
//!
//! | What is bounded | By |
//! |---|---|
//! | Connections | `admission`, and `stall` for a peer that keeps one waiting |
//! | Wrong passwords | `guesses` |
//! | Memory | `budget`, which `heap` tells what is allocated. A `batch` reserves its replies' room before it writes |
//! | Work on a thread that others need | `effort` |
//! | Operations in flight | `window` |
//! | The time to answer | `deadlines`, and `heartbeat` for a thread that was paused |

mod action;
mod admission;
mod alarm;
mod args;
mod balance;
mod batch;
mod blocking;
mod budget;
mod cache;
mod call;
mod checkups;
mod clients;
mod command;
mod connection;
mod deadlines;
mod describe;
mod effort;
mod forward;
mod found;
mod guesses;
mod guest;
mod heap;
mod heartbeat;
mod hub;
mod info;
mod input;
mod judge;
mod lanes;
mod lease;
mod library;
mod limits;
mod listener;
mod listing;
mod lost_read;
mod metrics;
mod naps;
mod order;
mod outcome;
mod output;
mod pipeline;
mod probe;
mod reading;
mod receipt;
mod reload;
mod resources;
mod resp;
mod restart;
mod retirement;
mod runs;
mod scripts;
mod security;
mod server;
mod session;
mod shortage;
mod snapshot;
mod stall;
mod steps;
mod store;
#[cfg(test)]
mod tests;
mod threads;
mod transact;
mod transaction;
mod tries;
mod unsettled;
mod users;
mod window;

pub use args::{Args, Listen};
pub use heap::{Metered, PURGE_MARK, report_resident};
pub use server::run;

/// For fuzzing. Parses any bytes, whole and in pieces, and interprets the commands in them.
///
/// # Panics
///
/// If the pieces change the result, or the parser holds more than its limit.
pub fn check_parser(data: &[u8]) {
    let (source, users) = (guesses::Source::LOCAL, users::Users::sole(None));
    let mut session = session::Session::new(0, source, users, Default::default());
    for words in resp::parse_both_ways(data) {
        session.interpret(&words);
    }
}
