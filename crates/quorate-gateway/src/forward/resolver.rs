//! Resolves each effect once for all who ask. A home that falls silent leaves many commands with the same one, and
//! resolving a write takes a turn at its key.

use std::sync::Mutex;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::FutureExt;
use futures_util::future::Shared;
use quorate_client::{Client, Running};
use quorate_engine::composite::Effect;
use quorate_protocol::crypto::encode;
use tokio::time::Instant;

/// Origins give up a silent home within this time of each other.
const KEPT: Duration = Duration::from_secs(1);

type Resolution = Shared<Running<bool>>;

#[derive(Default)]
pub(super) struct Resolver(Mutex<HashMap<Vec<u8>, (Instant, Resolution)>>);

impl Resolver {
    pub(super) fn resolve(&self, client: Client, effect: &Effect) -> Resolution {
        let start = || (Instant::now(), client.resolve_effect(effect.clone()).shared());
        let mut all = self.0.lock().expect("never poisoned");
        let known = all.entry(encode(effect)).or_insert_with(start);
        if known.1.peek().is_some_and(Result::is_err) {
            *known = start();
        }
        known.1.clone()
    }

    pub(super) fn review(&self, now: Instant) {
        self.0.lock().expect("never poisoned").retain(|_, (began, _)| now < *began + KEPT);
    }
}
