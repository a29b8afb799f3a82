//! RESP, the Redis serialization protocol: requests in, replies out.

mod inline;
mod request;

pub(crate) use quorate_commands::{Protocol, Reply, integer, quote};
pub(crate) use request::{Excess, MAX_REQUEST, Parsed, Parser, parse_both_ways};

pub(crate) fn unknown_subcommand(name: &[u8]) -> Reply {
    Reply::error(format_args!("unknown subcommand {}", quote(name)))
}

pub(crate) fn ping(arguments: &[bytes::Bytes]) -> Reply {
    match arguments {
        [] => Reply::status("PONG"),
        [message] => Reply::Bulk(message.clone()),
        _ => Reply::wrong_arity("ping"),
    }
}
