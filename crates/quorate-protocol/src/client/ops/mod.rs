//! The operations. Each runs the [rules](crate::rules) over its replies, and sends its requests.

pub(super) mod adoption;
pub(super) mod ballots;
pub(super) mod carry;
pub(super) mod checkpoints;
pub(super) mod clock;
pub(super) mod evidence;
pub(super) mod lookup;
pub(super) mod outbox;
pub(super) mod prepare;
pub(super) mod proposer;
pub(super) mod read;
pub(super) mod round;
pub(super) mod task;
pub(super) mod update;
pub(super) mod write;
