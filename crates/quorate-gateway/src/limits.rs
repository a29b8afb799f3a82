//! How much the connections may hold, each and together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

pub(crate) const MAX_CONNECTIONS: usize = 16_384;
/// A connection with this many unanswered commands, or keys in them, is not read.
pub(crate) const MAX_DEPTH: usize = 4096;
/// The most keys that one connection may have fenced.
pub(crate) const MAX_FENCES: usize = 32_768;
/// The most bytes in a request before the password has been given.
pub(crate) const ANONYMOUS_BYTES: usize = 16 << 10;
/// How long a peer may take to log in, and may pause within a request or over a reply.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

/// Requests and replies that any connection may hold, however busy the others are.
pub(crate) const ALLOWANCE: usize = 32 << 10;
/// A connection that holds this much is not read. It is generous, because some clients send a
/// whole pipeline before they read any reply.
const CONNECTION_BYTES: usize = 64 << 20;
/// What all connections may hold beyond their allowances.
pub(crate) const SHARED_BYTES: usize = 1 << 30;

/// The bytes that connections share.
pub(crate) struct Budget {
    used: AtomicUsize,
    limit: usize,
}

impl Budget {
    pub(crate) fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { used: AtomicUsize::new(0), limit })
    }

    pub(crate) fn used(&self) -> usize {
        self.used.load(Ordering::Relaxed)
    }
}

/// One connection's part of the budget.
pub(crate) struct Account {
    budget: Arc<Budget>,
    charged: usize,
}

impl Account {
    pub(crate) fn new(budget: Arc<Budget>) -> Self {
        Self { budget, charged: 0 }
    }

    /// Records how much the connection holds now.
    pub(crate) fn settle(&mut self, held: usize) {
        let charge = held.saturating_sub(ALLOWANCE);
        if charge != self.charged {
            // Atomic addition wraps, so this subtracts too.
            self.budget.used.fetch_add(charge.wrapping_sub(self.charged), Ordering::Relaxed);
            self.charged = charge;
        }
    }

    /// The most that the connection could hold, given what the others do.
    pub(crate) fn ceiling(&self) -> usize {
        ALLOWANCE + self.budget.limit.saturating_sub(self.budget.used() - self.charged)
    }

    /// How much the connection may hold and still be read.
    pub(crate) fn read_limit(&self) -> usize {
        self.ceiling().min(CONNECTION_BYTES)
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.settle(0);
    }
}
