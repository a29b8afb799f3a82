//! The `quorate` command, and the parts of it that other tools drive.

pub mod cli;
pub mod dev;
pub mod operator;

mod arguments;
mod audit;
mod bulk;
mod certificate;
mod core_dumps;
mod data;
mod exit;
mod heap;
mod holders;
mod issued;
mod keygen;
mod lock;
mod logging;
mod names;
mod namespace;
mod output;
mod rotate;
mod rotation_record;
mod status;
mod times;

pub use core_dumps::disable_core_dumps;
pub use heap::{Allocator, keep_freed_memory, purge_above};
