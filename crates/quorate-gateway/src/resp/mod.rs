//! RESP, the Redis serialization protocol: requests in, replies out.

mod inline;
mod request;

pub(crate) use quorate_commands::{Protocol, Reply, integer, quote};
pub use request::check_parser;
pub(crate) use request::{Excess, MAX_REQUEST, Parsed, Parser};
