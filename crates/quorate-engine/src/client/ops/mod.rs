//! The operations. Each sends its requests, and gives the replies to the [register](quorate_protocol::register).
//!
//! | Part | Its job |
//! |---|---|
//! | `lookup` | The first round of many keys, which settles those on which the members agree |
//! | `get` | The get of any other key |
//! | `writes` | One key's writes, from their queue to their results |
//! | `outbox`, `batch`, `forwarding` | Writes that share a signature, and their votes |
//! | `offers` | Deciding the writes that other clients left unfinished |
//! | `ballots`, `clock`, `eras`, `evidence`, `plaintexts`, `signers` | What those need to know |
//! | `screen` | The checks that every answer passes first |
//! | `round`, `task` | Who has been asked, and when to stop waiting |

pub(super) mod ballots;
pub(super) mod batch;
pub(super) mod clock;
pub(super) mod eras;
pub(super) mod evidence;
pub(super) mod forwarding;
pub(super) mod get;
pub(super) mod lookup;
pub(super) mod offers;
pub(super) mod outbox;
pub(super) mod plaintexts;
pub(super) mod round;
mod screen;
mod signers;
pub(super) mod task;
pub(super) mod writes;
