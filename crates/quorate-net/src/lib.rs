//! Authenticated, batching sessions, for Linux.
//!
//! One thread owns an [`Endpoint`] and turns this loop:
//!
//! 1. [`Endpoint::poll`] waits, and hands over what has arrived.
//! 2. The driver drains its own queues, runs its state machine, and queues frames with
//!    [`Endpoint::send`] and [`Endpoint::reply`].
//! 3. [`Endpoint::flush`] sends each session's frames in one system call.

mod endpoint;
#[cfg(feature = "http")]
pub mod http;
mod limits;
mod outbox;
mod poller;
mod socket;
mod stream;
mod tls;

pub use endpoint::{Endpoint, Event, Traffic};
pub use limits::Limits;
pub use poller::Waker;
pub use socket::{listen_address, raise_file_limit};
pub use tls::{prepare_thread, twin_tls};
