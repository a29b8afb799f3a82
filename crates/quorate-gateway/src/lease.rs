//! Whether this gateway's credential may secure links.
//!
//! A peer proves only that it holds the same credential, and its answers are taken on trust. That gives
//! it no new power as long as that credential could store the same values. So links need a writer's
//! credential, and one that the servers have lately accepted.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quorate_client::keys::{Access, Role};
use tokio::time::Instant;

/// How long links may last after the start of the last probe read that succeeded.
pub(crate) const TERM: Duration = Duration::from_secs(5);

const RENEWAL_CHECK: Duration = Duration::from_millis(5);

const UNPROVEN: &str = "the servers have not accepted this gateway's credential lately";

/// When it began, or why there is none.
#[derive(Clone)]
pub(crate) struct Lease(Arc<Mutex<Result<Instant, &'static str>>>);

impl Default for Lease {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Err(UNPROVEN))))
    }
}

impl Lease {
    /// Takes the outcome of a probe read with `access`: when it began, if it succeeded.
    pub(crate) fn renew(&self, access: &Access, accepted: Option<Instant>) {
        *self.0.lock().expect("never poisoned") = match access.credential.grant.body.role {
            Role::Writer => accepted.ok_or(UNPROVEN),
            _ => Err("forwarding needs a writer's credential"),
        };
    }

    /// Waits while it has run out with no probe having failed.
    pub(crate) async fn renewed(&self) {
        while self.0.lock().expect("never poisoned").is_ok_and(|began| began.elapsed() >= TERM) {
            tokio::time::sleep(RENEWAL_CHECK).await;
        }
    }

    pub(crate) fn check(&self) -> io::Result<()> {
        let began = self.0.lock().expect("never poisoned").map_err(io::Error::other)?;
        (began.elapsed() < TERM).then_some(()).ok_or_else(|| io::Error::other(UNPROVEN))
    }
}
