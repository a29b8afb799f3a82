//! Finds the locks that a restore or a salvage has brought back, while their transactions' outcomes are still known.
//!
//! No status record lists such a lock, and servers can't tell it from a value. A writer's get ends it, so one writer
//! scans the namespace once. A hidden note says which writer that is, and how far it has come.
//!
//! The same scan has each long list's anchor name the key that now holds it, and sweeps of pages wait for that.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use std::{future, iter, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use quorate_commands::List;
use quorate_engine::composite::Note;
use quorate_protocol::credential::Role;
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::time::{Micros, Now, SECOND};

use crate::link::lock;
use crate::{Client, Content, Entry, Error, Reason, ScanPosition};

/// Another client takes over from one that has noted no progress for this long. Two scans at once do no harm.
const LEASE: Micros = 30 * SECOND;
const NOTE_EVERY: Duration = Duration::from_secs(10);
/// The pause after a failure, and between looks at another client's progress.
const REST: Duration = Duration::from_secs(5);
/// How many anchors it mends at once.
const ANCHORS_AT_ONCE: usize = 256;
/// The pause between the looks of a call that waits for the search.
const LOOK_EVERY: Micros = SECOND / 10;

/// The value of the note.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Progress {
    searcher: u64,
    noted_at: Micros,
    position: ScanPosition,
}

/// Where the note stood when a searcher last had it, and how far that has come since.
type Stretch = (ScanPosition, ScanPosition);

impl Progress {
    /// What a searcher may replace it with at a time. One that was too slow to keep its lease takes that back if it
    /// is the first to get further, or slow searchers would only ever displace each other.
    fn amended(
        self,
        (searcher, noted_at): (u64, Micros),
        stretch: Option<Stretch>,
    ) -> Option<Self> {
        let is_ahead =
            stretch.as_ref().is_some_and(|(from, to)| *from == self.position && from != to);
        let is_free = self.searcher == searcher || self.noted_at.abs_diff(noted_at) >= LEASE;
        let is_due = (is_free || is_ahead) && !self.is_over();
        let position = stretch.map_or(self.position, |(_, to)| to);
        is_due.then_some(Self { searcher, noted_at, position })
    }

    fn is_over(&self) -> bool {
        self.position.remaining().count() == 0
    }
}

#[derive(Default)]
pub(crate) struct Search {
    /// The last recovery for which the client has begun one. Its thread ends once the client has been dropped.
    wanted: Arc<Mutex<Option<Era>>>,
    /// The last for which it knows that one is over.
    ended: Mutex<Option<Era>>,
}

struct Searcher {
    /// It has sessions of its own, so that the scan keeps out of the way of other calls.
    client: Client,
    id: u64,
    era: Era,
    wanted: Weak<Mutex<Option<Era>>>,
}

impl Client {
    /// The era of the last restore or salvage that it knows of.
    pub(crate) fn known_recovery(&self) -> Option<Era> {
        self.eras().and_then(|it| it.last_recovery())
    }

    /// The last recovery, if there was any. It fails while the search after that goes on.
    pub(crate) async fn searched_recovery(&self) -> Result<Option<Era>, Error> {
        let last = self.known_recovery();
        if let Some(era) = last.filter(|_| last > *lock(&self.search().ended)) {
            let note =
                self.spawner().amend_note(self.deadline(), Note::RestoredLocks(era), |_| None);
            if !borsh::from_slice(&note.await?).is_ok_and(|it: Progress| it.is_over()) {
                let cause = "the namespace's keys are still being read after a restore";
                return Err(Error::NotApplied(Reason::Refused(cause.into())));
            }
            *lock(&self.search().ended) = last;
        }
        Ok(last)
    }

    /// Begins the search if one is due, and waits for its end, or for the timeout.
    pub(crate) async fn await_search(&self) -> Result<(), Error> {
        let deadline = self.deadline();
        loop {
            self.search_for_restored_locks();
            let (searched, next) =
                (self.searched_recovery().await, Now::read().steady + LOOK_EVERY);
            if searched.is_ok() || next > deadline {
                return searched.map(drop);
            }
            _ = self.spawner().wait_for_room(next, future::pending::<()>()).await;
        }
    }

    /// Begins the search in the background, unless it has done so since the last recovery.
    pub(crate) fn search_for_restored_locks(&self) {
        let (wanted, role) = (&self.search().wanted, self.access().credential.grant.body.role);
        let mut begun = lock(wanted);
        let era = self.known_recovery();
        if let Some(era) = era.filter(|_| era > *begun && role == Role::Writer)
            && let Ok(client) = self.with_own_timeout().sibling()
        {
            let searcher =
                Searcher { client, id: rand::random(), era, wanted: Arc::downgrade(wanted) };
            let thread = thread::Builder::new().name("restored-locks".into());
            *begun = thread.spawn(move || searcher.run()).ok().map(|_| era);
        }
    }
}

impl Searcher {
    fn is_wanted(&self) -> bool {
        self.wanted.upgrade().is_some_and(|it| *lock(&it) == Some(self.era))
    }

    fn run(self) {
        while self.is_wanted() {
            match self.note(None) {
                Some(it) if it.is_over() => return,
                Some(it) if it.searcher == self.id => self.scan_from(it.position),
                _ => thread::sleep(REST),
            }
        }
    }

    /// Takes or renews the lease if it may, and notes the `stretch` that it has read. Gives the note afterwards.
    fn note(&self, stretch: Option<Stretch>) -> Option<Progress> {
        let own = (self.id, Now::read().wall);
        let amend = move |old: &[u8]| {
            let old: Progress = borsh::from_slice(old).unwrap_or_default();
            old.amended(own, stretch.clone()).map(|new| encode(&new).into())
        };
        let (note, deadline) = (Note::RestoredLocks(self.era), self.client.deadline());
        let noted = pollster::block_on(self.client.spawner().amend_note(deadline, note, amend));
        borsh::from_slice(&noted.ok()?).ok()
    }

    /// Returns at the end of the namespace, or once it is no longer to go on.
    fn scan_from(&self, mut noted: ScanPosition) {
        tracing::info!("looking for locks that a restore has brought back");
        let mut scan = self.client.scan_from(noted.clone()).with_hidden_keys().skip_unreadable();
        loop {
            let until = Instant::now() + NOTE_EVERY;
            let mut entries = iter::from_fn(|| scan.wait_next()).take_while(|_| self.is_wanted());
            let mut heads = Vec::new();
            let last = entries.find(|it| {
                heads.extend(it.as_ref().ok().and_then(head_of));
                if heads.len() == ANCHORS_AT_ONCE {
                    self.name_owners(&mut heads);
                }
                it.is_err() || until <= Instant::now()
            });
            self.name_owners(&mut heads);
            if !self.is_wanted() {
                return;
            } else if let Some(Err(error)) = last {
                tracing::warn!(%error, "can't yet look for locks that a restore has brought back");
                thread::sleep(REST);
                continue;
            }
            match self.note(Some((noted.clone(), scan.position()))) {
                Some(it) if it.searcher != self.id => return,
                _ if last.is_none() => return,
                Some(it) => noted = it.position,
                None => {}
            }
        }
    }

    /// Has the anchors name these keys, however long that takes, unless it is no longer to go on.
    fn name_owners(&self, heads: &mut Vec<(u32, Vec<u8>)>) {
        let name = |(slot, owner): &(u32, Vec<u8>)| self.client.name_owner(*slot, owner.clone());
        while self.is_wanted()
            && let Err(error) = pollster::block_on(try_join_all(heads.iter().map(name)))
        {
            tracing::warn!(%error, "can't yet note the long lists that a restore has brought back");
            thread::sleep(REST);
        }
        heads.clear();
    }
}

/// The slot and the name of a key that holds a long list.
fn head_of(entry: &Entry) -> Option<(u32, Vec<u8>)> {
    let content = Content { kind: entry.kind, deadline: None, bytes: &entry.value };
    Some((List::slot_of(&content)?, entry.name.clone()))
}

#[test]
fn a_stopped_searcher_is_soon_replaced_and_a_slow_one_loses_no_work() {
    let start = ScanPosition::default();
    let [half, most] = [2, 4].map(|part| start.part(|slot| slot % part == 0));
    let first = Progress::default().amended((1, 1000 * SECOND), None).unwrap();
    assert!(first.clone().amended((2, 1020 * SECOND), None).is_none());
    let second = first.amended((2, 1040 * SECOND), None).unwrap();
    let back = second.amended((1, 1050 * SECOND), Some((start.clone(), half.clone()))).unwrap();
    assert!(back.searcher == 1 && back.position == half);
    assert!(back.amended((2, 1060 * SECOND), Some((start, most))).is_none());
}
