//! Opens a replica's store, and outlasts a disk whose reads fail.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use quorate_store::{OpenError, Opened, Options};
use tracing::error;

use crate::health::Health;

const RETRY: Duration = Duration::from_millis(250);
/// Read errors that last this long are taken for bad sectors, unless the whole disk is failing.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// Opens the store in `dir`, however long that takes. Returns `None` if `stop` is set first.
pub(crate) fn open_store(
    dir: &Path,
    options: &Options,
    stop: &AtomicBool,
    health: &Health,
) -> Result<Option<Opened>, OpenError> {
    let mut failing_since: Option<Instant> = None;
    loop {
        let is_due = failing_since.take_if(|since| since.elapsed() >= GIVE_UP_AFTER).is_some();
        let rescued = if is_due { quorate_store::rescue(dir, options.clone()) } else { Ok(()) };
        match rescued.and_then(|()| quorate_store::open(dir, options.clone())) {
            Err(cause @ OpenError::Unread { .. }) if failing_since.is_none() => {
                error!(%cause, "waiting for the disk");
                health.count_damage();
                failing_since = Some(Instant::now());
            }
            Err(OpenError::Unread { .. }) => {}
            opened => return opened.map(Some),
        }
        if stop.load(Ordering::Relaxed) {
            return Ok(None);
        }
        thread::sleep(RETRY);
    }
}
