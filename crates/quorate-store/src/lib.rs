//! Durable records and the change feed.
