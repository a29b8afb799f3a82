//! How much the connections may hold, each and together, and for how long.

use std::time::Duration;

/// Jedis gives up after 2 s, go-redis after 3 s and redis-py after 5 s, and the last two then send
/// the command again. They must get an error first, or a stalled write could be applied twice.
pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long the least patient of those clients waits.
pub(crate) const STOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// How long the writes of a pipeline wait past their timeout, if their library would hide their errors.
pub(crate) const LONGEST_STALL: Duration = Duration::from_secs(60);

pub(crate) const MAX_CONNECTIONS: usize = 16_384;
/// With this many unanswered commands, or keys in them, a connection's later commands wait.
pub(crate) const MAX_DEPTH: usize = 4096;
/// The most keys that one connection may have fenced.
pub(crate) const MAX_FENCES: usize = 32_768;
/// The most bytes in a request before the password has been given.
pub(crate) const ANONYMOUS_BYTES: usize = 16 << 10;

/// How long a peer may take to log in, and may pause within a request or over a reply.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);
/// The same pause, for a connection that holds shared memory while that is scarce.
pub(crate) const PATIENCE_WHILE_SCARCE: Duration = Duration::from_secs(2);
/// How long a restart waits for the replies to reads to be taken. New callers' writes are refused after most of a timeout.
pub(crate) const PATIENCE_IN_RESTART: Duration = Duration::from_millis(500);
/// How long a connection's backlog may stay full, with its replies unread, before its commands are
/// refused. It is shorter than any stock client waits to send.
pub(crate) const DEADLOCK: Duration = Duration::from_secs(1);

/// Requests and replies that any connection may hold, however busy the others are.
pub(crate) const ALLOWANCE: usize = 32 << 10;
/// What a connection may hold in running commands and unsent replies. Only its oldest command may
/// take it further.
pub(crate) const PIPELINE_BYTES: usize = 30 << 20;
/// What a connection may hold in input that it has read ahead, and not parsed.
pub(crate) const BACKLOG_BYTES: usize = 32 << 20;
/// How much it reads ahead only to learn when its commands came, and whether its peer has closed.
pub(crate) const LOOKOUT_BYTES: usize = 8 << 20;
/// What a connection may hold in all.
pub(crate) const CONNECTION_BYTES: usize = 64 << 20;
/// The gateway's one budget. Past it, only commands within their connections' allowances start, and past a third
/// more, none does.
pub(crate) const SHARED_BYTES: usize = 1536 << 20;

/// How many keys a call settles at once.
pub(crate) const SETTLES_AT_ONCE: usize = 256;

/// How many slow scripts and transactions one connection runs at once. Each takes a thread.
pub(crate) const WORKERS: usize = 8;
/// The heap that a slow script gets at first, and once that has been too little.
pub(crate) const SMALL_HEAP: usize = 4 << 20;
pub(crate) const LARGE_HEAP: usize = 64 << 20;
