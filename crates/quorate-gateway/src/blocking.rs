//! `BLPOP` and its like. See journal/blocking-pops.md.
//!
//! Such a command is a series of ordinary pops, or *tries*, of which only the last is answered. A try that finds
//! nothing has changed nothing, so each element goes to one caller for the same reason as with `LPOP`. The first try
//! waits for the connection's earlier commands, and its later ones wait for the last. The `lookout` says when another
//! try is worth making.

mod lookout;
pub(crate) mod pop;

pub(crate) use self::lookout::Lookout;
