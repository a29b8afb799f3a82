//! The Redis protocol on top of the client.
