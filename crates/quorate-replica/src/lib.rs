//! The server process around the replica's state machine.
//!
//! One thread runs the machine and its sessions, and another makes commits durable. This crate does
//! not depend on the client, so it has no code that could decrypt.

mod checkers;
mod config;
mod disk;
mod duplicate;
mod event_loop;
mod health;
mod log;
mod marker;
mod open;
mod origin;
mod server;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, ensure};
use quorate_protocol::replica::{self, Machine};
use quorate_protocol::storage::Storage;
use signal_hook::consts::{SIGINT, SIGTERM};

pub use config::{Config, Tuning};
pub use origin::mark_restored;
pub use server::serve_until;

/// The real state machine, on the real store.
pub type Replica = replica::Replica<quorate_store::Reader>;

/// Prepares a new server's store. It refuses one that holds anything.
///
/// Never format a server that has lost its disk: start it on the empty directory instead, so that
/// it knows that it has forgotten things.
pub fn format(config: &Config) -> anyhow::Result<()> {
    config.check()?;
    let key = quorate_files::read_key(&config.key_file, quorate_files::NODE_KEY)?;
    let map = match quorate_files::read_map(&config.map_file) {
        Err(error) if error.is_not_found() => None,
        read => Some(read?),
    };
    let mut store = quorate_store::open(&config.data_dir, config.store_options(&key.public()))?;
    ensure!(
        !store.damaged && store.reader.feed_end() == 0 && store.reader.notes()?.is_empty(),
        "the store in {:?} is not empty; only a new server is formatted",
        config.data_dir
    );
    let formatted = store.writer.commit(&replica::format(&key.public(), map.as_ref()), || Ok(()));
    formatted.with_context(|| format!("can't format the store in {:?}", config.data_dir))
}

/// Runs a replica until SIGTERM or SIGINT, or until the map retires it.
pub fn serve(config: &Config) -> anyhow::Result<()> {
    serve_with(config, |replica| replica)
}

/// [`serve`], with the replica wrapped in another machine. `wrap` is called again after damage.
pub fn serve_with<M: Machine>(
    config: &Config,
    wrap: impl FnMut(Replica) -> M,
) -> anyhow::Result<()> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, stop.clone()).context("can't handle signals")?;
    }
    serve_until(config, &stop, wrap)
}
