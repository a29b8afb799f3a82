//! Keeps a process's keys and plaintext out of core files.

use rustix::process::{DumpableBehavior, set_dumpable_behavior};

/// Turns this process's core dumps off, unless `QUORATE_ALLOW_CORE_DUMPS` is 1. That also keeps an
/// unprivileged debugger out. A limit of 0 would not do, since a dump that is piped to a handler
/// ignores it.
pub fn disable_core_dumps() -> std::io::Result<()> {
    if std::env::var_os("QUORATE_ALLOW_CORE_DUMPS").is_none_or(|value| value != "1") {
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    }
    Ok(())
}
