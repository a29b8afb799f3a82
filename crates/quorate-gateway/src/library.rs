//! The client libraries that need care: some put one timeout on a whole pipeline and then send all of
//! it again, and some take an error for an answer.
//!
//! A library is known only by the name that it gives with `CLIENT SETINFO`. A caller that gives none
//! gets the replies that no library can mistake.

use std::fmt::Display;

use crate::resp::{Protocol, Reply};

pub(crate) const UNSUPPORTED: &str = "UNSUPPORTED";

const SCANS: [&str; 4] = ["scan", "hscan", "sscan", "zscan"];
/// How the errors begin that Redis gives those too, but for that of a cursor which is no number.
const MISTAKES: [&str; 9] = [
    "WRONGTYPE ",
    "NOAUTH ",
    "NOPERM ",
    "ERR syntax error",
    "ERR wrong number of arguments",
    "ERR value is not an integer",
    "ERR unknown type name",
    "ERR NOVALUES ",
    "ERR NOSCORES ",
];

/// What `CLIENT SETINFO` has told of a library's exact release.
#[derive(Default)]
pub(crate) struct Release {
    /// Its forks have other names.
    is_redis_py: bool,
    /// The major and minor number.
    version: Option<(u8, u8)>,
}

impl Release {
    pub(crate) fn note_name(&mut self, name: &[u8]) {
        self.is_redis_py = name.starts_with(b"redis-py");
    }

    pub(crate) fn note_version(&mut self, version: &[u8]) {
        let mut numbers =
            version.split(|it| *it == b'.').map(|it| str::from_utf8(it).ok()?.parse().ok());
        self.version = numbers.next().flatten().zip(numbers.next().flatten());
    }

    /// Whether it takes a new connection if bytes follow the last reply. It gets those with that reply, while asyncio,
    /// or the reader of a Unix socket, learns of a close only later. From older releases they would hide the close.
    pub(crate) fn looks_for_stray_bytes(&self) -> bool {
        // Any release gives 99.99.99 if it can't find its own number.
        self.is_redis_py && self.version.is_some_and(|it| ((8, 2)..(99, 99)).contains(&it))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Library {
    /// It has one timeout for sending a pipeline, and one for reading all of the replies.
    GoRedis,
    /// Its asyncio client has one timeout for sending a pipeline, and then one for each reply.
    RedisPy,
    /// It shows an error of `EXEC` only if that is the reply to a queued command.
    RedisRs,
    /// Jedis or ioredis, which raise no error of a pipeline's commands.
    Silent,
    #[default]
    Unnamed,
    Other,
}

impl Library {
    /// Wrappers add their own names after the library's.
    pub(crate) fn named(name: &[u8]) -> Self {
        let known = [
            ("go-redis", Self::GoRedis),
            ("redis-py", Self::RedisPy),
            ("valkey-py", Self::RedisPy),
            ("redis-rs", Self::RedisRs),
            ("jedis", Self::Silent),
            ("ioredis", Self::Silent),
            ("iovalkey", Self::Silent),
            ("phpredis", Self::Unnamed),
        ];
        let mut found = known.into_iter().filter(|(start, _)| name.starts_with(start.as_bytes()));
        found.next().map_or(Self::Other, |(_, library)| library)
    }

    /// Whether it finds out if a connection has been closed before it sends a command, as phpredis and most pools do.
    pub(crate) fn looks_before_sending(self) -> bool {
        matches!(self, Self::GoRedis | Self::RedisPy | Self::Unnamed)
    }

    /// Whether it gives each caller a connection, and by default sends a whole pipeline again if that is lost.
    pub(crate) fn resends_pipelines(self) -> bool {
        matches!(self, Self::GoRedis | Self::RedisPy)
    }

    /// Whether the caller has not said that it can take every error, by giving a name or choosing RESP3.
    /// phpredis takes an error of `EXEC` for a failed `WATCH`, and returns `false` for an `ERR`.
    pub(crate) fn may_hide_errors(self, protocol: Protocol) -> bool {
        (self, protocol) == (Self::Unnamed, Protocol::Resp2)
    }

    /// Whether it could take this `error` of a `command` for the end of a scan that Redis would have served.
    /// phpredis does, and then takes each reply for the next command's.
    pub(crate) fn may_end_scan(self, protocol: Protocol, command: &str, error: &str) -> bool {
        self.may_hide_errors(protocol)
            && SCANS.contains(&command)
            && error != "ERR invalid cursor"
            && !MISTAKES.iter().any(|start| error.starts_with(start))
    }

    /// The error for a command that Redis would have run. Its caller does not expect one, so it must
    /// be raised.
    pub(crate) fn unsupported(self, protocol: Protocol, cause: impl Display) -> Reply {
        match self.may_hide_errors(protocol) {
            true => Reply::Error(format!("{UNSUPPORTED} {cause}")),
            false => Reply::error(cause),
        }
    }

    /// The same for an `ERR` of a limit that Redis lacks.
    pub(crate) fn past_limit(self, protocol: Protocol, error: Reply) -> Reply {
        match &error {
            Reply::Error(text) if let Some(cause) = text.strip_prefix("ERR ") => {
                self.unsupported(protocol, cause)
            }
            _ => error,
        }
    }

    /// How it is sent the `reply` to an `EXEC` of so many `commands`.
    pub(crate) fn exec_reply(self, commands: usize, reply: Reply) -> Reply {
        match (self, reply) {
            (Self::RedisRs, error @ Reply::Error(_)) => Reply::Array(vec![error; commands.max(1)]),
            (_, reply) => reply,
        }
    }
}
