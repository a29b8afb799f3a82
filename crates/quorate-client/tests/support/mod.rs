//! What the tests share. Each uses a part of it.
#![allow(dead_code)]

mod cluster;
pub mod rubbish;

pub use cluster::*;
