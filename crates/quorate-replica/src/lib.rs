//! The Quorate server.
