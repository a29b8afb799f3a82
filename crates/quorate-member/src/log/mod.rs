//! Group commit.

mod gathering;
pub(crate) mod staging;
