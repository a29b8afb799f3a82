//! The commands of the `quorate` binary.
