//! Turns Redis's replies into Rust's types and the library's errors.

use quorate_commands::{Cell, Reply};

use crate::Reason;

/// Each command has one shape of reply, so any other is a bug here.
pub(super) trait FromReply {
    fn from_reply(reply: Reply) -> Self;
}

fn unexpected() -> ! {
    unreachable!("a command's reply has the wrong shape")
}

/// An error's text without its code.
pub(super) fn message(error: Reply) -> String {
    let Reply::Error(text) = error else { unexpected() };
    text.split_once(' ').map_or("", |(_, message)| message).into()
}

pub(crate) fn reason_of(error: Reply) -> Reason {
    match error {
        _ if error == Reply::damaged() => Reason::Malformed,
        _ if error == Reply::too_large() => Reason::WouldOverflow,
        _ => Reason::Refused(message(error)),
    }
}

/// Tells an error from a result. `cells` are those that the command ran on.
pub(super) fn check(reply: Reply, cells: &[Cell]) -> Result<Reply, Reason> {
    match (reply, cells) {
        (error @ Reply::Error(_), _) => Err(match cells.iter().find_map(Cell::wrong_kind) {
            Some(kind) if error == Reply::wrong_type() => Reason::WrongKind(kind),
            _ => reason_of(error),
        }),
        (reply, _) => Ok(reply),
    }
}

impl FromReply for Reply {
    fn from_reply(reply: Reply) -> Self {
        reply
    }
}

impl FromReply for () {
    fn from_reply(_: Reply) {}
}

impl FromReply for i64 {
    fn from_reply(reply: Reply) -> Self {
        if let Reply::Integer(number) = reply { number } else { unexpected() }
    }
}

impl FromReply for usize {
    fn from_reply(reply: Reply) -> Self {
        i64::from_reply(reply) as Self
    }
}

impl FromReply for bool {
    fn from_reply(reply: Reply) -> Self {
        i64::from_reply(reply) == 1
    }
}

impl FromReply for f64 {
    fn from_reply(reply: Reply) -> Self {
        if let Reply::Double(number) = reply { number } else { unexpected() }
    }
}

impl FromReply for Vec<u8> {
    fn from_reply(reply: Reply) -> Self {
        if let Reply::Bulk(bytes) = reply { bytes.into() } else { unexpected() }
    }
}

impl<T: FromReply> FromReply for Option<T> {
    fn from_reply(reply: Reply) -> Self {
        (reply != Reply::Null).then(|| T::from_reply(reply))
    }
}

impl<T: FromReply> FromReply for Vec<T> {
    fn from_reply(reply: Reply) -> Self {
        let (Reply::Array(items) | Reply::Set(items)) = reply else { unexpected() };
        items.into_iter().map(T::from_reply).collect()
    }
}

impl<T: FromReply> FromReply for Vec<(Vec<u8>, T)> {
    fn from_reply(reply: Reply) -> Self {
        let (Reply::Map(pairs) | Reply::Pairs(pairs)) = reply else { unexpected() };
        pairs
            .into_iter()
            .map(|(name, value)| (Vec::from_reply(name), T::from_reply(value)))
            .collect()
    }
}
