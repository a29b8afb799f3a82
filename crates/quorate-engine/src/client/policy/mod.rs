//! When to send, whom to ask and what to keep. Nothing here can change an answer.

pub(super) mod bandwidth;
pub(super) mod contended;
pub(super) mod copies;
pub(super) mod dispatch;
pub(super) mod fanout;
pub(crate) mod flow;
pub(crate) mod gate;
pub(super) mod inflow;
pub(super) mod pacing;
pub(super) mod ranking;
pub(super) mod retention;
pub(super) mod route;
pub(super) mod score;
