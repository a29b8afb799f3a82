//! Copies a namespace as it was at one instant, for `quorate backup` and `quorate export`.
//!
//! It works in *rounds*. A round reads each member's feed from where the last one stopped, and gets
//! each id whose copy the lists do not confirm. If those gets change no copy, every key held its
//! copy when the round began. Under steady writes no round is like that, so later rounds ask the
//! replicas for a *hold*, which puts off the namespace's writes. Safety does not rest on holds.
//!
//! Clocks differ, so a deadline may be in doubt at that instant. The copy must then stay unchanged until
//! it has passed by every right clock.

mod feeds;
mod gets;
mod lists;
mod rounds;
mod table;
mod undecided;
mod views;

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use quorate_engine::composite::Entry;
use quorate_engine::listing::Witnesses;
use quorate_protocol::record::Id;

use self::gets::Gets;
use self::lists::LongLists;
use self::rounds::{Rounds, Stop};
use self::views::{Copy, Row};
use crate::Client;
use crate::client::Direct;
use crate::error::Error;
use crate::roll::Merge;
use crate::spooled::Whole;

const TICK: Duration = Duration::from_millis(1);

/// Why a namespace can't be copied as it was at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Unavailable {
    #[error(
        "this machine's clock is too far from the servers' to tell which keys have expired; set it \
         right, or pause the writers"
    )]
    Clock,
    #[error("a group has over {} members", Witnesses::BITS)]
    LargeGroups,
    #[error("the namespace changes faster than it can be read; slow its writers down")]
    Busy,
    #[error(
        "writes or transactions end before their decisions can be read; run it nearer to the servers"
    )]
    Undecided,
    #[error(
        "a write was left unfinished, and no writer has decided it; start a gateway, or run this with \
         a writer's credential"
    )]
    Unfinished,
}

/// What a copy may use.
pub struct Settings {
    /// Where its unnamed files go.
    pub temp_dir: PathBuf,
    /// How many ids it keeps in memory.
    pub max_ids: usize,
    /// The least time for which it goes on with rounds that get no shorter.
    pub patience: Duration,
}

impl Settings {
    /// The defaults. Their patience has room for four of the longest holds.
    pub fn new(temp_dir: PathBuf) -> Self {
        Self { temp_dir, max_ids: 900_000, patience: Duration::from_secs(35) }
    }
}

/// A copy waits out a fault for as long as it had worked, which is what beginning again would cost.
#[derive(Clone, Copy)]
struct Patience {
    began: Instant,
    /// How long a fault takes to show.
    timeout: Duration,
}

impl Patience {
    /// When to give up on a fault that has just shown.
    fn for_a_fault(self) -> Instant {
        Instant::now() + self.began.elapsed().saturating_sub(self.timeout)
    }
}

/// The share of all ids that are lower, from 0 to 1.
fn share_before(id: Id) -> f64 {
    u128::from_be_bytes(id.0) as f64 / u128::MAX as f64
}

/// The keys of a namespace at one instant. It gives an error for each unreadable record, and goes on.
pub struct Cut {
    client: Client,
    rows: Merge<Row>,
    gets: Gets,
    /// They come after the other keys.
    lists: LongLists,
    /// Keys with no deadline don't need the clocks.
    clock_error: Option<Error>,
    last: Id,
}

fn failed(error: io::Error) -> Error {
    Error::NotApplied(error.into())
}

impl Cut {
    /// Reads the namespace into encrypted files. `progress` is shown how many records a round has
    /// read, and what share of its work that is.
    pub fn take(
        client: &Client,
        settings: &Settings,
        progress: impl FnMut(u64, f64),
    ) -> Result<Result<Self, Unavailable>, Error> {
        let timeout = Duration::from_micros(client.timeout_micros());
        let patience = Patience { began: Instant::now(), timeout };
        let rounds = Rounds::new(client, settings, patience);
        match rounds.and_then(|mut rounds| rounds.run(progress).map(|()| rounds)) {
            Ok(Rounds { table, gets, times, .. }) => {
                let rows = table.into_rows().map_err(failed)?;
                let (client, last) = (client.clone(), Id([0; _]));
                let lists = LongLists::new(settings).map_err(failed)?;
                Ok(Ok(Self { client, rows, gets, lists, clock_error: times.err(), last }))
            }
            Err(Stop::Moved(_)) => unreachable!("the rounds go on under a new map"),
            Err(Stop::Unavailable(why)) => Ok(Err(why)),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    /// The share of the records that it has given, from 0 to 1.
    pub fn progress(&self) -> f64 {
        share_before(self.last)
    }

    fn next_entry(&mut self) -> Result<Option<Whole>, Error> {
        while let Some((id, row)) = self.rows.next().transpose().map_err(failed)? {
            self.last = id;
            let stored = match row.copy {
                Copy::Absent => continue,
                Copy::Unreadable => return Err(Error::NotApplied(self.gets.unreadable.clone())),
                Copy::Write { origin, place, .. } => {
                    (self.gets.spool.read(place).map_err(failed)?.into(), origin)
                }
                Copy::Forgotten => unreachable!("a forgotten row is got in its round"),
            };
            let resolved = self.gets.decisions.resolve(id, stored).map_err(Error::NotApplied)?;
            let Some(entry) = Entry::of(&Direct(&self.client), id, resolved)? else { continue };
            match (entry.deadline, &self.clock_error) {
                (Some(_), Some(error)) => return Err(error.clone()),
                (Some(deadline), None) if self.gets.decisions.has_passed(deadline) => {}
                _ => {
                    let record = self.client.lists().record(&entry.name);
                    if let Some(entry) = self.lists.sift(entry, record).map_err(failed)? {
                        return Ok(Some(Whole::InMemory(entry)));
                    }
                }
            }
        }
        self.lists.next()
    }
}

impl Iterator for Cut {
    type Item = Result<Whole, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_entry().transpose()
    }
}
