//! Four real servers, with real sockets and disks, driven at the level of the wire.

mod bad_input;
mod caller;
mod cluster;
mod recovery;
