//! The rules that make an answer right.
//!
//! They are pure: they have no clock, no sessions, and no view of who is fast or trusted. The client
//! and the replica decide whom to ask and how long to wait, and neither can change what a rule says.
//! A *member* is a replica's index in its group, in the map's order.
//!
//! | Module | What it decides | After |
//! |---|---|---|
//! | [`quorum`] | Whether some members are enough | Malkhi and Reiter's dissemination quorums |
//! | [`tally`] | Whether a write is decided, and whether it is current | CASPaxos |
//! | [`lineage`] | Whether a preempted call has taken effect, and when a put is absorbed | |
//! | [`eras`] | Whose signatures count, and when an era is complete | |
//! | [`pass`] | What a lookup shows, how far a watermark may rise, and when a merge ends | Michael et al.'s crash vectors |
//! | [`endorse`] | What a replica may endorse, and the horizon that results | |
//! | [`columns`] | Whether a quorum's columns agree on a key | |
//! | [`clock`] | Whether a key's deadline has passed | |

pub mod clock;
pub mod columns;
pub mod endorse;
pub mod eras;
pub mod lineage;
pub mod pass;
pub mod quorum;
pub mod tally;
