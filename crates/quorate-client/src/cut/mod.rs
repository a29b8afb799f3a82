//! Copies a namespace as it was at one instant, for an export to a stream, or its [changes](Increment) for
//! a backup or an export to a file.
//!
//! It works in *rounds*. A round reads each member's feed from where the last one stopped, and gets
//! each id whose copy the lists do not confirm. If those gets change no copy, every key held its
//! copy when the round began. Under steady writes no round is like that, so later rounds ask the
//! replicas for a *hold*, which puts off the namespace's writes. Safety does not rest on holds.
//!
//! Clocks differ, so a deadline may be in doubt at that instant. The copy must then stay unchanged until
//! it has passed by every right clock.

mod feeds;
mod floor;
mod gets;
mod holds;
mod increment;
mod index;
mod lists;
mod overlay;
mod record;
mod rounds;
mod stretches;
mod suspects;
mod table;
mod undecided;
mod views;

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use quorate_engine::client::Times;
use quorate_engine::composite::{Copied, Entry};
use quorate_engine::listing::Witnesses;
use quorate_protocol::record::Id;

use self::gets::Gets;
pub use self::increment::{Increment, Mark, Missed};
pub use self::index::{Digest, IndexKey, ListCheck, Summary};
pub use self::lists::LongLists;
pub use self::overlay::Overlay;
pub use self::record::Record;
use self::rounds::Rounds;
use self::views::{Copy, Row};
use crate::Client;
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
    #[error(
        "deletes may have been dropped since the last copy, or a group has been restored or salvaged"
    )]
    Gap,
}

/// What a copy may use.
#[derive(Clone)]
pub struct Settings {
    /// Where its unnamed files go.
    pub temp_dir: PathBuf,
    /// How many ids it keeps in memory.
    pub max_ids: usize,
    /// The least time for which it goes on with rounds that get no shorter.
    pub patience: Duration,
    /// Whether its holds are shorter, and it gives up after three.
    pub is_brief: bool,
    /// Whether an increment needs the clocks even if no key expires, because it is to be found by its time.
    pub needs_time: bool,
}

impl Settings {
    /// The defaults. Their patience has room for four of the longest holds.
    pub fn new(temp_dir: PathBuf) -> Self {
        let patience = Duration::from_secs(35);
        Self { temp_dir, max_ids: 900_000, patience, is_brief: false, needs_time: true }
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

fn failed(error: io::Error) -> Error {
    Error::NotApplied(error.into())
}

/// What rounds have copied, in the order of the ids.
struct Rows {
    client: Client,
    rows: Merge<Row>,
    gets: Gets,
    /// Keys with no deadline don't need the clocks.
    times: Result<Times, Error>,
}

impl Rows {
    fn new(client: &Client, Rounds { table, gets, times, .. }: Rounds) -> Result<Self, Error> {
        let (client, rows) = (client.clone(), table.into_rows().map_err(failed)?);
        Ok(Self { client, rows, gets, times })
    }

    fn next(&mut self) -> Result<Option<(Id, Copy)>, Error> {
        let next = self.rows.next().transpose().map_err(failed)?;
        let Gets { stretches, spool, .. } = &mut self.gets;
        while let Some(stretch) = next.as_ref().and_then(|(id, _)| stretches.take_below(*id)) {
            spool.free(stretch);
        }
        Ok(next.map(|(id, row)| (id, row.copy)))
    }

    fn read(&self, copy: Copy) -> Result<Option<Copied>, Error> {
        match copy {
            Copy::Absent | Copy::Unchanged => Ok(None),
            Copy::Unreadable => Err(Error::NotApplied(self.gets.unreadable.clone())),
            Copy::Write { origin, place, .. } => {
                Ok(Some((self.gets.spool.read(place).map_err(failed)?.into(), origin)))
            }
            Copy::Forgotten | Copy::Wanted => unreachable!("such a row is got in its round"),
        }
    }
}

/// The keys of a namespace at one instant. It gives an error for each unreadable record, and goes on.
pub struct Cut {
    rows: Rows,
    /// They come after the other keys.
    lists: LongLists,
}

impl Cut {
    /// Reads the namespace into encrypted files. `progress` is shown how many records a round has
    /// read, and what share of its work that is.
    pub fn take(
        client: &Client,
        settings: &Settings,
        progress: impl FnMut(u64, f64),
    ) -> Result<Result<Self, Unavailable>, Error> {
        let rounds = Rounds::new(client, settings, None);
        match rounds.and_then(|mut rounds| rounds.run(progress).map(|()| rounds)) {
            Ok(rounds) => {
                let lists = LongLists::new(settings).map_err(failed)?;
                Ok(Ok(Self { rows: Rows::new(client, rounds)?, lists }))
            }
            Err(stop) => stop.outcome().map(Err),
        }
    }

    fn next_entry(&mut self) -> Result<Option<Whole>, Error> {
        while let Some((id, copy)) = self.rows.next()? {
            let Some(stored) = self.rows.read(copy)? else { continue };
            let Rows { client, gets, times, .. } = &self.rows;
            let resolved = gets.decisions.resolve(id, stored).map_err(Error::NotApplied)?;
            let Some(entry) = Entry::of(|name| client.id(name), id, resolved)? else { continue };
            match (entry.deadline, times) {
                (Some(_), Err(error)) => return Err(error.clone()),
                (Some(deadline), Ok(_)) if gets.decisions.has_passed(deadline) => {}
                _ => {
                    let Some(record) = Record::of(client, entry)? else { continue };
                    match record.into_whole() {
                        Ok(whole) => return Ok(Some(whole)),
                        Err(piece) => self.lists.keep(piece).map_err(failed)?,
                    }
                }
            }
        }
        self.lists.next_list()
    }
}

impl Iterator for Cut {
    type Item = Result<Whole, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_entry().transpose()
    }
}
