//! The Redis protocol on top of the client.

mod args;

use std::path::Path;

pub use args::{Args, Listen};

/// Serves until SIGINT or SIGTERM, then finishes the commands in flight and returns.
///
/// It starts its own runtimes, so call it from outside one. It logs through `tracing`, and leaves
/// the choice of a subscriber to the caller.
pub fn run(client_config: &Path, args: Args) -> anyhow::Result<()> {
    anyhow::bail!("serving {} on {} is not written yet", client_config.display(), args.listen)
}
