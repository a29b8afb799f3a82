//! Who is connected, what each may ask, and their shares of memory and time.

pub(super) mod access;
pub(super) mod budget;
mod holds;
pub(super) mod inbound;
pub(super) mod requests;
mod revocations;
pub(super) mod round_robin;
pub(super) mod sessions;
