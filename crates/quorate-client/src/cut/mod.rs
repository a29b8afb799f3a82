//! Copies a namespace as it was at one instant, for `quorate backup` and `quorate export`.
//!
//! It works in *rounds*. A round reads each member's feed from where the last one stopped, and gets
//! each id whose copy the lists do not confirm. If those gets change no copy, every key held its
//! copy when the round began. Under steady writes no round is like that, so later rounds ask the
//! replicas for a *hold*, which puts off the namespace's writes. Safety does not rest on holds.

mod feeds;
mod rounds;
mod spool;
mod views;

use std::path::Path;
use std::time::Duration;

use quorate_protocol::client::{Operation, Times};
use quorate_protocol::composite::{Decisions, Entry, Runtime};
use quorate_protocol::record::{Id, Version};
use quorate_protocol::time::Now;

use self::rounds::{Rounds, Stop};
use self::spool::{Place, Spool};
use crate::Client;
use crate::client::Direct;
use crate::error::{Error, Reason};

const TICK: Duration = Duration::from_millis(1);
/// Each record takes memory, and a round must look at all of them well within one hold.
const MAX_RECORDS: u64 = 25_000_000;

/// Why a namespace can't be copied as it was at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Unavailable {
    #[error("some servers run an older release")]
    OldServers,
    #[error("the namespace has over {MAX_RECORDS} records")]
    ManyRecords,
    #[error("a group has over 32 members")]
    LargeGroups,
    #[error("the namespace changes faster than it can be read")]
    Busy,
}

/// What the last get of an id found.
#[derive(Default)]
enum Copy {
    #[default]
    Absent,
    Unreadable(Box<Reason>),
    Record(Version, Place),
}

/// The keys of a namespace at one instant. It gives an error for each unreadable record, and goes on.
pub struct Cut {
    client: Client,
    spool: Spool,
    decisions: Decisions,
    unreadable: Vec<Reason>,
    records: std::vec::IntoIter<(Place, Id)>,
    total: usize,
    /// One reading of the clocks judges every deadline, so that keys expire together. Keys with no
    /// deadline don't need it.
    times: Result<Times, Error>,
}

impl Cut {
    /// Reads the namespace into an encrypted file in `temp_dir`. `progress` is shown how many
    /// records a round has read, and what share of its work that is.
    pub fn take(
        client: &Client,
        temp_dir: &Path,
        mut progress: impl FnMut(u64, f64),
    ) -> Result<Result<Self, Unavailable>, Error> {
        let mut known = (client.map(), client.rotation());
        let Rounds { groups, spool, decisions, .. } = loop {
            let rounds = Rounds::new(client, known, temp_dir);
            match rounds.and_then(|mut rounds| rounds.run(&mut progress).map(|()| rounds)) {
                Ok(rounds) => break rounds,
                Err(Stop::Changed(map, rotation)) => known = (map, rotation),
                Err(Stop::Unavailable(why)) => return Ok(Err(why)),
                Err(Stop::Failed(error)) => return Err(error),
            }
        };
        let clock = Direct(client).start(client.id([]), Operation::Clock(Now::read()));
        let times = clock.wait().map(|read| *read.times.expect("that operation gives times"));
        let (mut records, mut unreadable) = (Vec::new(), Vec::new());
        for (id, copy) in groups.iter().flat_map(|feeds| feeds.state().views.take_copies()) {
            match copy {
                Copy::Absent => {}
                Copy::Unreadable(reason) => unreadable.push(*reason),
                Copy::Record(_, place) => records.push((place, id)),
            }
        }
        records.sort_unstable();
        let (client, total, records) = (client.clone(), records.len(), records.into_iter());
        Ok(Ok(Self { client, spool, decisions, unreadable, records, total, times }))
    }

    /// The share of the records that it has given, from 0 to 1.
    pub fn progress(&self) -> f64 {
        1.0 - self.records.len() as f64 / self.total.max(1) as f64
    }

    fn next_entry(&mut self) -> Result<Option<Entry>, Error> {
        for (place, id) in self.records.by_ref() {
            let stored = self.spool.read(place).map_err(|why| Error::NotApplied(why.into()))?;
            let entry = Entry::of(&Direct(&self.client), id, self.decisions.resolve(id, stored))?;
            let Some(entry) = entry else { continue };
            match entry.deadline {
                Some(deadline) if self.times.clone()?.has_passed(deadline) => {}
                _ => return Ok(Some(entry)),
            }
        }
        self.unreadable.pop().map_or(Ok(None), |reason| Err(Error::NotApplied(reason)))
    }
}

impl Iterator for Cut {
    type Item = Result<Entry, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_entry().transpose()
    }
}

/// The version of each of the namespace's status records that exists. If none has changed between two
/// calls, no transaction has committed between them.
pub fn status_versions(client: &Client) -> Result<Vec<Result<Option<Version>, Error>>, Error> {
    let deadline = Now::read().steady + client.timeout_micros();
    futures_executor::block_on(client.spawner().status_versions(deadline, client.room().count(0)))
}
