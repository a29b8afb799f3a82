//! A sandbox for the Lua scripts that Redis clients send.
//!
//! A [`Script`] is compiled once, and any thread can [run](Invocation::run) it. It runs on Lua 5.1, as in Redis, and sees that
//! language's pure functions, `cjson`, `cmsgpack`, `bit`, `struct` and the `redis` table, whose `call` goes to
//! a [`Host`]. It reaches nothing else, leaves nothing for the next run, and keeps to its [`Limits`].
//!
//! ```
//! # use std::time::{Duration, Instant};
//! use bytes::Bytes;
//! use quorate_commands::Reply;
//! use quorate_scripts::{Host, Invocation, Limits, Script};
//!
//! struct Echo;
//!
//! impl Host for Echo {
//!     fn call(&mut self, words: &[Bytes]) -> Option<Reply> {
//!         words.last().cloned().map(Reply::Bulk)
//!     }
//! }
//!
//! let script = Script::compile(b"return redis.call('ECHO', ARGV[1] .. '!')").unwrap();
//! let (keys, arguments) = (vec![], vec!["hello".into()]);
//! let invocation = Invocation { script: script.into(), keys, arguments, seed: [0; 32] };
//! let cpu = Duration::from_secs(60);
//! let limits = Limits { deadline: Instant::now() + cpu, cpu, memory: 1 << 20 };
//! assert_eq!(invocation.run(&mut Echo, limits), Ok(Reply::text("hello!")));
//! ```

mod declared;
mod libraries;
mod meter;
mod replies;
mod sandbox;
mod script;
mod source;

pub use declared::{Reads, is_left_out_read, reads_of};
pub use meter::{Limits, Stop};
pub use sandbox::{Host, Invocation, REDIS_VERSION, Seed};
pub use script::{Digest, MAX_SOURCE, Script, digest_of};
