//! The client libraries that need care: some put one timeout on a whole pipeline and then send all of
//! it again, and some drop the error of a failed `EXEC`.
//!
//! Nothing in a stream of commands shows that. But most libraries give their names with
//! `CLIENT SETINFO` as they connect.

use crate::resp::{Protocol, Reply};
use crate::store::Failure;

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
    /// It may be phpredis, which gives no name, and takes any error of `EXEC` for a failed `WATCH`.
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

    /// The reply to an `EXEC` of so many `commands` that has failed.
    ///
    /// A caller with no name may be phpredis, which drops an error, or an old redis-py, which takes a lost
    /// connection for a failed `WATCH`, or a program that takes any array for a commit.
    pub(crate) fn failed_exec(
        self,
        protocol: Protocol,
        commands: usize,
        failure: Failure,
    ) -> Reply {
        match (self, protocol, failure.outcome_unknown, failure.into_reply()) {
            (Self::Unnamed, Protocol::Resp2, true, Reply::Error(text)) => Reply::Broken(text),
            (Self::RedisRs, _, _, error) => Reply::Array(vec![error; commands.max(1)]),
            (.., error) => error,
        }
    }
}
