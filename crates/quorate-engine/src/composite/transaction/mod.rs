//! Drives transactions and snapshots by the rules of [`crate::transactions`], with gets and writes.
//!
//! | Module | Its job |
//! |---|---|
//! | `declared`, `interactive`, `renewal` | Turn a caller's function into a *member* of attempts |
//! | `admission`, `scheduler` | Decide when a member may begin, and with which others |
//! | `attempt`, `commitment` | Run one attempt |
//! | `status`, `sharing` | Share the reads and writes of status records |
//! | `reading`, `waiting`, `snapshot` | Take other calls past intents |
//! | `recovery`, `upgrade` | End attempts, and resolve their ids |
//! | `groups` | Notice a group that has stalled |
//! | `rivals` | Let clients that contend for a key find each other |

mod admission;
mod attempt;
mod commitment;
mod declared;
mod groups;
mod interactive;
mod notes;
mod reading;
mod recovery;
mod renewal;
mod rivals;
mod scheduler;
mod sharing;
mod snapshot;
mod status;
mod upgrade;
mod waiting;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use futures_util::future::join_all;

use self::admission::Admission;
pub use self::commitment::Commitment;
pub use self::declared::{DeclaredFn, Tries, on_copies};
use self::groups::Groups;
pub use self::interactive::{Kept, Transaction};
pub use self::notes::Note;
use self::reading::{Checks, Stored};
pub(super) use self::reading::{at_once, read_through};
use self::recovery::Sightings;
pub(super) use self::renewal::renew;
use self::rivals::Rivals;
use self::scheduler::{Claim, Scheduler};
use self::sharing::Waiters;
pub use self::snapshot::{Keep, Locker, Provenance, Seen};
use self::status::Statuses;
pub(super) use self::waiting::version_under;
use self::waiting::{Pace, Waits};
use super::Name;
use super::executor::{Spawned, Spawner};
use crate::client::Cause;
use crate::envelope::{Content, Space};
use crate::error::{Error, Reason};
use crate::transactions::id::TransactionId;
use crate::transactions::status::{Copies, Serial, StatusCopy};
use crate::transactions::upgrade::{OldId, OldStatus};
use crate::transactions::version::Body;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::record::{Id, MAX_NAME, Version};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{MILLISECOND, Micros};

/// The most keys of a transaction or a snapshot. Its entry lists them all, in one record.
pub const MAX_TRANSACTION_KEYS: usize = 8192;
/// The most by which a transaction may lengthen its keys' values together. What it removes counts against that.
pub const MAX_TRANSACTION_BYTES: usize = 4 << 20;
/// The product's [`Setup::patience`](super::Setup::patience).
pub const PATIENCE: Micros = 250 * MILLISECOND;

/// What the transactions of one client share.
pub(super) struct Transactions {
    admission: Admission,
    held: super::held::Total,
    pub(super) scheduler: Scheduler,
    statuses: Statuses,
    groups: Groups,
    pace: Pace,
    waits: Waits,
    pub(super) rivals: Rivals,
    sightings: Sightings,
    /// The era that the last restore or salvage began.
    recovered: Era,
    /// How often it has [forgotten its copies](Self::forget_copies).
    copies_forgotten: u64,
    /// Who waits for a status record, and for the gets of an attempt's unlocked keys.
    reads: Waiters<u8, StatusCopy>,
    checks: Waiters<(u8, Serial), Checks>,
    summaries: Waiters<(u8, Serial), bool>,
    /// The same for 0.3.0's records, and those of them that have nothing left to finish.
    old_reads: Waiters<(u8, bool), Rc<OldStatus>>,
    old_checks: Waiters<OldId, bool>,
    old_swept: BTreeSet<u8>,
}

impl Transactions {
    pub(super) fn new(seed: u64, patience: Micros) -> Self {
        Self {
            admission: Admission::new(patience / 2),
            held: Default::default(),
            scheduler: Scheduler::new(seed),
            statuses: Statuses::new(seed as u8),
            groups: Groups::default(),
            pace: Pace { least_patience: patience, round: 0 },
            waits: Waits::default(),
            rivals: Rivals::new(seed),
            sightings: Sightings::new(),
            recovered: Era(0),
            copies_forgotten: 0,
            reads: Waiters::new(),
            checks: Waiters::new(),
            summaries: Waiters::new(),
            old_reads: Waiters::new(),
            old_checks: Waiters::new(),
            old_swept: BTreeSet::new(),
        }
    }

    /// A restore or a salvage may have erased the writes of which it has copies.
    pub(super) fn forget_copies(&mut self) {
        self.statuses.copies = Copies::default();
        self.copies_forgotten += 1;
    }

    pub(super) fn learn_eras(&mut self, eras: &Eras) {
        if let Some(recovered) = eras.last_recovery().filter(|era| *era > self.recovered) {
            self.recovered = recovered;
            self.forget_copies();
        }
    }
}

/// A key that a transaction names in advance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Declared<V = Version> {
    /// The key's name.
    pub name: Vec<u8>,
    /// Whether the transaction may change it.
    pub may_write: bool,
    /// The version that the key must have, if any.
    pub required: Option<V>,
}

/// A transaction that has committed.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Committed<T> {
    /// What its function returned, in the run that counted.
    pub value: T,
    /// Those of its intents, and last that of its decision. It has none if it wrote nothing.
    pub certificates: Vec<Certificate>,
    /// Whether it wrote anything, for a caller that [wants no certificates](Spawner::certified).
    #[doc(hidden)]
    pub has_written: bool,
}

impl<T> Committed<T> {
    /// There are no `certificates` if it wrote nothing.
    fn new(value: T, certificates: Option<Vec<Certificate>>) -> Self {
        Self {
            value,
            has_written: certificates.is_some(),
            certificates: certificates.unwrap_or_default(),
        }
    }

    /// The same with another value, unless `convert` fails.
    #[doc(hidden)]
    pub fn try_map<U, E>(self, convert: impl FnOnce(T) -> Result<U, E>) -> Result<Committed<U>, E> {
        let Self { value, certificates, has_written } = self;
        Ok(Committed { value: convert(value)?, certificates, has_written })
    }
}

impl<T> Committed<Option<T>> {
    /// The same with the value itself, if there is one.
    pub fn transpose(self) -> Option<Committed<T>> {
        self.try_map(|value| value.ok_or(())).ok()
    }
}

fn check_names<'a>(names: impl ExactSizeIterator<Item = &'a Vec<u8>>) -> Result<(), Error> {
    let (count, longest) = (names.len(), names.map(Vec::len).max().unwrap_or(0));
    match (count, longest) {
        (..=MAX_TRANSACTION_KEYS, ..=MAX_NAME) => Ok(()),
        (_, ..=MAX_NAME) => Err(Error::NotApplied(Reason::TransactionTooLarge)),
        _ => Err(Error::NotApplied(Reason::NameTooLong(longest))),
    }
}

/// What [`Spawner::run_charged`] needs of a transaction that holds `values` bytes.
fn cost<V>(deadline: Micros, keys: &[Declared<V>], values: usize) -> (Micros, Name, usize) {
    let bytes = keys.iter().map(|key| key.name.len() + size_of::<Claim>()).sum::<usize>() + values;
    (deadline, keys.first().map(|key| Name::from_slice(&key.name)).unwrap_or_default(), bytes)
}

impl Spawner {
    /// Runs `function` on the contents of `keys`, in their order, and commits its changes to them. It
    /// gives `None` if a key lacks its required version.
    pub fn transact_declared<T: Send + 'static>(
        &self,
        deadline: Micros,
        keys: Vec<Declared>,
        mut function: impl FnMut(&mut [Option<Content>]) -> T + Send + 'static,
    ) -> Spawned<Option<Committed<T>>> {
        self.transact_revocably(deadline, keys, move |_, contents, _, _, _| {
            Poll::Ready(on_copies(contents, &mut function))
        })
        .0
    }

    /// The same, with the means to give it up. `function` may also change the keys' annotations and histories, and may
    /// flag a key as written although it leaves it as it was. It may have to be polled again. If that takes
    /// long, others get the keys until it is ready.
    pub fn transact_revocably<T: Send + 'static>(
        &self,
        deadline: Micros,
        keys: Vec<Declared>,
        function: impl DeclaredFn<T> + Send,
    ) -> (Spawned<Option<Committed<T>>>, Commitment) {
        let keys = Arc::<[_]>::from(keys);
        self.try_transactions(deadline, &keys.clone(), async move |tries| {
            tries.transact((deadline, false), keys, (function, |_| false)).await
        })
    }

    /// Starts a call that may need several transactions on `keys`, or on more.
    pub fn try_transactions<
        V,
        T: Send + 'static,
        F: Future<Output = Result<T, Error>> + 'static,
    >(
        &self,
        deadline: Micros,
        keys: &[Declared<V>],
        call: impl FnOnce(Tries) -> F + Send + 'static,
    ) -> (Spawned<T>, Commitment) {
        let commitment = Commitment::new(self.consent.clone());
        let own = commitment.clone();
        let task = |handle| call(Tries { handle, commitment: own });
        (self.run_charged(cost(deadline, keys, 0), task), commitment)
    }

    /// Reads `names` as they all were at one instant.
    pub fn snapshot(&self, deadline: Micros, names: Vec<Vec<u8>>) -> Spawned<Vec<Seen>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            check_names(names.iter())?;
            Ok(snapshot::snapshot(&handle, &names).await?.into_iter().map(Seen::from).collect())
        })
    }

    /// Finishes a snapshot of any number of keys, each of which comes with what a get has found. Those
    /// gets must all have ended. A key that has not been read comes with the default.
    pub fn snapshot_after(
        &self,
        deadline: Micros,
        gets: Vec<(Vec<u8>, Provenance)>,
        keep: Keep,
    ) -> Spawned<Vec<Seen>> {
        self.snapshot_with(deadline, gets, keep, None)
    }

    /// The same, which leaves it to a `locker` to read the keys that keep changing.
    pub fn snapshot_with(
        &self,
        deadline: Micros,
        gets: Vec<(Vec<u8>, Provenance)>,
        keep: Keep,
        locker: Option<Locker>,
    ) -> Spawned<Vec<Seen>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            snapshot::after_gets(&handle, gets, (keep, locker)).await
        })
    }

    /// A version of `name` to require.
    pub fn watch(&self, deadline: Micros, name: Vec<u8>) -> Spawned<Version> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            check_names([&name].into_iter())?;
            Ok(reading::get(&handle, handle.id(Space::User, &name), &name).await?.public())
        })
    }

    /// Whether `name` holds an intent.
    pub fn is_locked(&self, deadline: Micros, name: Vec<u8>) -> Spawned<bool> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            let stored = Stored::read(&handle, handle.id(Space::User, &name)).await?;
            Ok(!matches!(stored.body, Body::Plain(_)))
        })
    }

    /// For each of these status records, the keys that its unfinished transactions may have locked.
    pub fn listed_keys(
        &self,
        deadline: Micros,
        records: Vec<u8>,
    ) -> Spawned<Vec<Result<Vec<Id>, Error>>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            let read = async |record| {
                let new = status::listed_keys(&handle, record).await?;
                Ok([new, upgrade::listed_keys(&handle, record).await?].concat())
            };
            Ok(join_all(records.into_iter().map(read)).await)
        })
    }

    /// Whether a transaction of unknown outcome committed. If it is undecided, this aborts it.
    pub fn resolve(&self, deadline: Micros, id: TransactionId) -> Spawned<bool> {
        self.run((deadline, Error::NotApplied), async move |handle| match id {
            _ if !handle.may_write() => Err(Cause::ReadOnly.into()),
            TransactionId::Attempt(id) => recovery::resolve(&handle, id).await,
            TransactionId::Old(id) => upgrade::resolve(&handle, id).await,
        })
    }

    /// Reads every status record, and finishes or aborts the transactions that have been left there.
    pub fn sweep(&self, deadline: Micros) -> Spawned<()> {
        self.run((deadline, Error::NotApplied), async move |handle| recovery::sweep(&handle).await)
    }
}
