//! Finds the locks that a restore or a salvage has brought back, while their transactions' outcomes are still known.
//!
//! No status record lists such a lock, and servers can't tell it from a value. A writer's get ends it, so one writer
//! scans the namespace once. A hidden note says which writer that is, and how far it has come.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use std::{iter, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_engine::composite::Note;
use quorate_protocol::credential::Role;
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::time::{Micros, Now, SECOND};

use crate::link::lock;
use crate::{Client, ScanPosition};

/// Another client takes over from one that has noted no progress for this long. Two scans at once do no harm.
const LEASE: Micros = 600 * SECOND;
const NOTE_EVERY: Duration = Duration::from_secs(30);
/// The pause after a failure, and between looks at another client's progress.
const REST: Duration = Duration::from_secs(5);

/// The value of the note.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Progress {
    searcher: u64,
    noted_at: Micros,
    position: ScanPosition,
}

/// The last recovery for which the client has begun a search. Its thread ends once the client has been dropped.
#[derive(Default)]
pub(crate) struct Search(Arc<Mutex<Option<Era>>>);

struct Searcher {
    /// It has sessions of its own, so that the scan keeps out of the way of other calls.
    client: Client,
    id: u64,
    era: Era,
    wanted: Weak<Mutex<Option<Era>>>,
}

impl Client {
    /// Begins the search in the background, unless it has done so since the last recovery.
    pub(crate) fn search_for_restored_locks(&self) {
        let (Search(wanted), role) = (self.search(), self.access().credential.grant.body.role);
        let mut begun = lock(wanted);
        let era = self.eras().and_then(|it| it.last_recovery());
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
                Some(it) if it.position.remaining().count() == 0 => return,
                Some(it) if it.searcher == self.id => self.scan_from(it.position),
                _ => thread::sleep(REST),
            }
        }
    }

    /// Takes or renews the lease if it may, and notes the position that it has `reached`. Gives the note afterwards.
    fn note(&self, reached: Option<ScanPosition>) -> Option<Progress> {
        let (searcher, noted_at) = (self.id, Now::read().wall);
        let amend = move |old: &[u8]| {
            let old: Progress = borsh::from_slice(old).unwrap_or_default();
            let is_free = old.searcher == searcher || old.noted_at.abs_diff(noted_at) >= LEASE;
            let is_due = is_free && old.position.remaining().count() > 0;
            let position = reached.clone().unwrap_or(old.position);
            is_due.then(|| encode(&Progress { searcher, noted_at, position }).into())
        };
        let (note, deadline) = (Note::RestoredLocks(self.era), self.client.deadline());
        let noted = pollster::block_on(self.client.spawner().amend_note(deadline, note, amend));
        borsh::from_slice(&noted.ok()?).ok()
    }

    /// Returns at the end of the namespace, or once it is no longer to go on.
    fn scan_from(&self, position: ScanPosition) {
        tracing::info!("looking for locks that a restore has brought back");
        let mut scan = self.client.scan_from(position).heads_only().skip_unreadable();
        loop {
            let until = Instant::now() + NOTE_EVERY;
            let mut entries = iter::from_fn(|| scan.wait_next()).take_while(|_| self.is_wanted());
            let last = entries.find(|it| it.is_err() || until <= Instant::now());
            if let Some(Err(error)) = last {
                tracing::warn!(%error, "can't yet look for locks that a restore has brought back");
                thread::sleep(REST);
            } else if self.note(Some(scan.position())).is_some_and(|it| it.searcher != self.id)
                || last.is_none()
            {
                return;
            }
        }
    }
}
