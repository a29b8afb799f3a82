//! The client libraries that need care: some put one timeout on a whole pipeline and then send all of
//! it again, and some take an error for an answer.
//!
//! Nothing in a stream of commands shows that. But most libraries give their names with
//! `CLIENT SETINFO` as they connect.

use std::fmt::Display;

use bytes::Bytes;

use crate::command::is;
use crate::resp::{Protocol, Reply};
use crate::steps::Outcome;
use crate::store::Failure;

pub(crate) const UNSUPPORTED: &str = "UNSUPPORTED";
/// A part of the script with which django-redis and django-valkey increment a key.
const DJANGO_INCREMENT: &str = ".call('INCRBY', KEYS[1], ARGV[1])";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Library {
    /// It has one timeout for sending a pipeline, and one for reading all of the replies.
    GoRedis,
    /// Its asyncio client has one timeout for sending a pipeline, and then one for each reply.
    RedisPy,
    /// It has given no name, and writes commands in lower case, as every version of go-redis does.
    MaybeGoRedis,
    /// It shows an error of `EXEC` only if that is the reply to a queued command.
    RedisRs,
    /// It may be phpredis, which gives no name. That takes any error of `EXEC` for a failed `WATCH`, and
    /// returns `false` for an `ERR`.
    #[default]
    Unnamed,
    Other,
}

impl Library {
    /// Wrappers add their own names after the library's.
    pub(crate) fn named(name: &[u8]) -> Self {
        if name.starts_with(b"go-redis") {
            Self::GoRedis
        } else if name.starts_with(b"redis-py") || name.starts_with(b"valkey-py") {
            Self::RedisPy
        } else if name.starts_with(b"redis-rs") {
            Self::RedisRs
        } else if name.starts_with(b"phpredis") {
            Self::Unnamed
        } else {
            Self::Other
        }
    }

    /// The library that may have sent a command of this name. phpredis writes its own in upper case,
    /// and an application's raw ones as they are given.
    pub(crate) fn of_command(self, name: &[u8]) -> Self {
        let is_upper_case = !name.first().is_some_and(u8::is_ascii_lowercase);
        if self == Self::MaybeGoRedis && is_upper_case { Self::Unnamed } else { self }
    }

    /// The error for a command that Redis would have run. Its caller does not expect one, so
    /// phpredis must raise it.
    pub(crate) fn unsupported(self, protocol: Protocol, cause: impl Display) -> Reply {
        match (self, protocol) {
            (Self::Unnamed, Protocol::Resp2) => Reply::Error(format!("{UNSUPPORTED} {cause}")),
            _ => Reply::error(cause),
        }
    }

    /// Whether this is the script of django-redis's `incr`. After any error reply to it, that library
    /// gets and sets the key, which loses concurrent increments.
    pub(crate) fn hides_refusal_of(self, words: &[Bytes]) -> bool {
        let [name, script, ..] = words else { return false };
        matches!(self, Self::RedisPy | Self::Unnamed)
            && is(name, "eval")
            && str::from_utf8(script).is_ok_and(|script| script.contains(DJANGO_INCREMENT))
    }

    /// The reply to an `EXEC` of so many `commands`.
    ///
    /// A caller with no name may be phpredis, which drops an error, or an old redis-py, which takes a lost
    /// connection for a failed `WATCH`, or a program that takes any array for a commit.
    pub(crate) fn exec_reply(self, protocol: Protocol, commands: usize, outcome: Outcome) -> Reply {
        let is_unknown = outcome.as_ref().is_err_and(|failure| failure.outcome_unknown);
        match (self, protocol, is_unknown, outcome.unwrap_or_else(Failure::into_reply)) {
            (Self::Unnamed, Protocol::Resp2, true, Reply::Error(text)) => Reply::Broken(text),
            (Self::RedisRs, _, _, error @ Reply::Error(_)) => {
                Reply::Array(vec![error; commands.max(1)])
            }
            (.., reply) => reply,
        }
    }
}
