//! The server process around the replica's state machine.
//!
//! One thread runs the machine and its sessions, and another makes commits durable. This crate does
//! not depend on the client, so it has no code that could decrypt.

mod checkers;
mod config;
mod disk;
mod duplicate;
mod event_loop;
mod format;
mod health;
mod log;
mod marker;
mod memory;
mod open;
mod origin;
mod server;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use quorate_member::Machine;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

pub use config::{Config, Tuning};
pub use format::format;
pub use origin::mark_restored;
pub use server::serve_until;

/// The real state machine, on the real store.
pub type Replica = quorate_member::Replica<quorate_store::Reader>;

/// Runs a replica until SIGTERM or SIGINT, or until the map retires it.
pub fn serve(config: &Config) -> anyhow::Result<()> {
    serve_with(config, |replica| replica)
}

/// [`serve`], with the replica wrapped in another machine. `wrap` is called again after damage.
pub fn serve_with<M: Machine>(
    config: &Config,
    wrap: impl FnMut(Replica) -> M,
) -> anyhow::Result<()> {
    let [stop, exits_at_once] = [false, true].map(|it| Arc::new(AtomicBool::new(it)));
    for signal in [SIGINT, SIGTERM] {
        flag::register_conditional_shutdown(signal, 0, exits_at_once.clone())
            .and_then(|_| flag::register(signal, stop.clone()))
            .context("can't handle signals")?;
    }
    let key_and_map = server::read_key_and_map(config)?;
    exits_at_once.store(false, Ordering::SeqCst);
    server::serve_as(key_and_map, config, &stop, wrap)
}
