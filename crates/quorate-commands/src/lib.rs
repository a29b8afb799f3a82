//! Redis's commands as pure functions of their keys' contents.
//!
//! A plain call, a transaction, a script and the library all run a command in the same three steps:
//! [`parse`] its words, put each of its keys in a [`Cell`], and [run](Effect::run) its effect.
//!
//! ```
//! use bytes::Bytes;
//! use quorate_commands::{Cell, Reply, parse};
//!
//! let words = ["APPEND", "greeting", "hello"].map(Bytes::from);
//! let command = parse(&words, 0).unwrap();
//! assert_eq!(command.keys[..], ["greeting"]);
//! assert!(command.effect.writes(0));
//!
//! let mut cells = [Cell::new(None, None)];
//! assert_eq!(command.effect.run(&mut cells, &[0]), Reply::Integer(5));
//! let [cell] = cells;
//! assert_eq!(cell.into_value().unwrap().bytes, "hello");
//! ```

mod action;
mod bits;
mod cell;
mod collection;
mod command;
mod data;
mod expiry;
mod floats;
mod hashes;
mod keys;
mod lcs;
mod list;
mod lists;
mod members;
mod pattern;
mod pops;
mod reply;
mod sets;
mod sorted_sets;
mod strings;
mod table;
mod words;

pub use action::{Action, Answer, Condition};
pub use cell::{Cell, Value, convert};
pub use command::{Command, Effect, Gather, Invocation, Keys, Spec, check_keys, parse};
pub use data::{Data, Unstorable, is_sound};
pub use expiry::{Expiry, Guard, too_distant};
pub use list::{Anchor, Edition, List, PageId, Pages, Shape};
pub use members::cursor;
pub use pattern::Pattern;
pub use pops::Wait;
pub use reply::{Protocol, Reply, format_double};
pub use table::{Index, SPECS, find};
pub use words::{integer, is, quote};
