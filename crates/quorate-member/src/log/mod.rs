//! Group commit.

pub(super) mod staging;
