//! Authenticated, batching sessions.
