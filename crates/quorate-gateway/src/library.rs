//! The client libraries that put one timeout on a whole pipeline, and then send all of it again.
//!
//! Nothing in a stream of commands shows where a pipeline ends, or how long its sender waits. But
//! these libraries give their names with `CLIENT SETINFO` as they connect.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Library {
    /// It has one timeout for sending a pipeline, and one for reading all of the replies.
    GoRedis,
    /// Its asyncio client has one timeout for sending a pipeline, and then one for each reply.
    RedisPy,
    /// It has given no name, and writes commands in lower case, as every version of go-redis does.
    MaybeGoRedis,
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
        } else {
            Self::Other
        }
    }
}
