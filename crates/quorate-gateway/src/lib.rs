//! The Redis protocol on top of the client.
//!
//! A `connection` parses requests (`resp`), and its `session` turns each into a reply or into an
//! `action` on some keys. Its `pipeline` keeps the replies in order, and its `lanes` keep each key's
//! actions in order and run them on the `store`. That is the `router`, which picks one of the
//! gateway's `clients`.

mod action;
mod args;
mod clients;
mod command;
mod connection;
mod describe;
mod lanes;
mod limits;
mod listener;
mod metrics;
mod pipeline;
mod probe;
mod resp;
mod router;
mod security;
mod server;
mod session;
mod store;
#[cfg(test)]
mod tests;
mod threads;

pub use args::{Args, Listen};
pub use resp::check_parser;
pub use server::run;
