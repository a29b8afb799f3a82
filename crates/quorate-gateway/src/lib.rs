//! The Redis protocol on top of the client.
//!
//! A `connection` parses requests (`resp`), and its `session` turns each into a reply or into an
//! `action` on some keys. Its `pipeline` keeps the replies in order, and its `lanes` keep each key's
//! actions in order and run them on the `store`. That is one of this gateway's `clients`, unless it
//! can `forward` them to a gateway that prefers their keys.

mod action;
mod args;
mod clients;
mod command;
mod connection;
mod describe;
mod forward;
mod lanes;
mod limits;
mod listener;
mod metrics;
mod pipeline;
mod probe;
mod resp;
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
