//! Operations that are made of other operations.
//!
//! A composite operation is a future or a stream over a [`Runtime`], which gives it its only clock
//! and its only way to the replicas. The library's runtime hands operations to a client's thread, so
//! the composite runs in its caller's task, and may await the caller's own code. The simulator's
//! runtime polls it in virtual time. Those that must outlive their callers run on an [`Executor`].

mod call;
mod calls;
mod column;
mod consent;
mod cut;
mod executor;
mod held;
mod position;
mod read;
mod scan;
mod transaction;
mod update;
mod window;
mod write;

pub use self::call::{Answer, Call, Mode, Name, Update, Verdict};
pub use self::consent::{Consent, Effect};
pub use self::cut::{Copied, Decisions, Overtaken};
pub use self::executor::{Budget, Executor, Jobs, Namer, Setup, Spawned, Spawner};
pub use self::position::ScanPosition;
pub use self::scan::{Entry, Listed, Lists, Purpose, Scan};
pub use self::transaction::{
    Commitment, Committed, Declared, DeclaredFn, Keep, Kept, Locker, MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_KEYS, Note, PATIENCE, Provenance, Seen, Transaction, Tries, on_copies,
};
pub use self::update::update;
pub use self::window::{MAX_BYTES, Window};
use crate::error::Error;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

/// What a composite operation may do.
pub trait Runtime {
    /// A call that is under way. Dropping it cancels nothing.
    type Call: Future<Output = Result<Answer, Error>> + Unpin;

    /// Starts a call at once, with the client's timeout.
    fn start(&mut self, id: Id, call: Call) -> Self::Call;

    /// Starts a call that ends by `deadline`. It must [be admitted](Call::is_admitted) if the composite may
    /// not be left half done.
    fn start_until(&mut self, id: Id, call: Call, deadline: Micros) -> Self::Call;

    /// The steady clock.
    fn now(&self) -> Micros;

    /// The id of the key `name`.
    fn id(&self, name: &[u8]) -> Id;
}
