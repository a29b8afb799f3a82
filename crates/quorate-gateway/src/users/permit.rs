//! The rights under which one script runs.
//!
//! They go with the script, and not with its transaction or connection, since the scripts of several users can share
//! one attempt, and can run at another gateway.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;

use super::Rights;

/// The default is that of a user who may do anything.
#[derive(Default)]
pub(crate) struct Permit {
    rights: Option<Arc<Rights>>,
    /// A script may run several times, so only its last run is counted.
    is_refused: AtomicBool,
    refusals: Option<Counter>,
}

/// The same, on its way to another gateway.
pub(crate) type PackedPermit = Option<Rights>;

impl Permit {
    pub(super) fn new(rights: &Arc<Rights>, refusals: &Counter) -> Self {
        if rights.is_unlimited() {
            return Self::default();
        }
        Self {
            rights: Some(rights.clone()),
            is_refused: false.into(),
            refusals: Some(refusals.clone()),
        }
    }

    pub(crate) fn pack(&self) -> PackedPermit {
        self.rights.as_deref().cloned()
    }

    pub(crate) fn unpack(packed: PackedPermit) -> Self {
        Self { rights: packed.map(Arc::new), is_refused: false.into(), refusals: None }
    }

    pub(crate) fn begin_run(&self) {
        self.is_refused.store(false, Relaxed);
    }

    /// See [`Rights::check`].
    pub(crate) fn check(&self, name: &[u8], arguments: &[Bytes]) -> Result<(), String> {
        let Some(rights) = &self.rights else { return Ok(()) };
        rights.check(name, arguments).inspect_err(|_| self.is_refused.store(true, Relaxed))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let (Some(refusals), true) = (&self.refusals, *self.is_refused.get_mut()) {
            refusals.inc();
        }
    }
}
