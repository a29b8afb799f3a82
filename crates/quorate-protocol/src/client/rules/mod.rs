//! The rules that make an answer right. They have no clock, and no view of who is fast or trusted.

pub(super) mod columns;
