//! Group commit.

pub(crate) mod gathering;
pub(crate) mod staging;
