//! Operations that are made of other operations.
//!
//! A composite operation is a future or a stream over a [`Runtime`], which gives it its only clock
//! and its only way to the replicas. The library's runtime hands operations to a client's thread, so
//! the composite runs in its caller's task, and may await the caller's own code. The simulator's
//! runtime polls it in virtual time. Those that must outlive their callers run on an [`Executor`].

mod calls;
mod executor;
mod expiry;
mod held;
mod position;
mod resolve;
mod scan;
mod transaction;
mod update;
mod window;

pub use self::executor::{Budget, Executor, Jobs, Namer, Setup, Spawned, Spawner};
pub use self::position::ScanPosition;
pub use self::resolve::Seen;
pub use self::scan::{Entry, Listed, Lists, Purpose, Scan};
pub use self::transaction::{
    Commitment, Committed, Copied, Decisions, Declared, Keep, MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_KEYS, PATIENCE, Provenance, Round, Transaction, has_same_put,
};
pub use self::update::update;
pub use self::window::{MAX_BYTES, Window};
use crate::client::{Operation, Success};
use crate::error::Error;
use crate::record::Id;
use crate::time::Micros;

/// What a composite operation may do.
pub trait Runtime {
    /// An operation that is under way. Dropping it cancels nothing.
    type Call: Future<Output = Result<Success, Error>> + Unpin;

    /// Starts an operation at once, with the client's timeout.
    fn start(&mut self, id: Id, operation: Operation) -> Self::Call;

    /// Starts an operation that ends by `deadline`. Give it as [`Operation::Admitted`] if the
    /// composite must not be left half done. [`Operation::Sleep`] makes it a timer.
    fn start_until(&mut self, id: Id, operation: Operation, deadline: Micros) -> Self::Call;

    /// The steady clock.
    fn now(&self) -> Micros;

    /// The id of the key `name`.
    fn id(&self, name: &[u8]) -> Id;
}
