//! Makes sure that the undecided writes in a copy take effect.
//!
//! A round takes such writes, since a hold keeps them undecided. Any of them may yet lose to another, and its
//! caller be told so. So the copy gets their keys again as the hold ends.

use std::collections::BTreeSet;
use std::io;

use pollster::block_on;
use quorate_engine::client::{Cause, Source, Success};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::record::Id;
use quorate_protocol::time::Now;

use super::table::Table;
use super::views::Copy;
use crate::Client;
use crate::spool::{Place, Spool};

/// The undecided writes that gets have found.
pub(super) struct Undecided {
    latest: BTreeSet<(Rank, Id)>,
    /// Each place has an earlier `latest`, which had become full.
    spilled: Vec<Place>,
    most_in_memory: usize,
}

/// What has become of a copy's undecided writes.
pub(super) enum Fate {
    /// Each has taken effect.
    Kept,
    /// Some may have lost. These keys are known to hold older writes.
    Doubtful(Vec<(Id, Success)>),
    /// A key waits for a writer.
    Unfinished,
}

/// Whether the decided write `found` is the copied one, repeats it or descends from it.
fn has_taken_effect(found: &Source, copy: Rank, origin: Ballot) -> bool {
    found.rank >= copy && found.origin == origin
        || found.ancestors.contains(&Source::abridge(&copy.fingerprint))
}

impl Undecided {
    pub(super) fn new(most_in_memory: usize) -> Self {
        Self { latest: BTreeSet::new(), spilled: Vec::new(), most_in_memory }
    }

    pub(super) fn note(&mut self, id: Id, found: &Source, spool: &mut Spool) -> io::Result<()> {
        if found.is_decided {
            self.latest.remove(&(found.rank, id));
        } else if self.latest.insert((found.rank, id)) && self.latest.len() > self.most_in_memory {
            self.spilled.push(spool.push(borsh::to_vec(&std::mem::take(&mut self.latest))?)?);
        }
        Ok(())
    }

    /// Gets their keys, `at_once` at a time. It calls `release` once the first gets have begun, so that those
    /// see the next writes of busy keys.
    pub(super) fn follow(
        &mut self,
        client: &Client,
        (table, spool): (&Table, &mut Spool),
        at_once: usize,
        release: impl Fn(),
    ) -> io::Result<Fate> {
        spool.flush()?;
        loop {
            let fate = self.follow_latest(client, table, at_once, &release)?;
            let Some(place) = self.spilled.pop_if(|_| matches!(fate, Fate::Kept)) else {
                release();
                return Ok(fate);
            };
            self.latest = borsh::from_slice(&spool.read(place)?)?;
        }
    }

    fn follow_latest(
        &mut self,
        client: &Client,
        table: &Table,
        at_once: usize,
        release: impl Fn(),
    ) -> io::Result<Fate> {
        let mut copied = Vec::new();
        for (noted, id) in std::mem::take(&mut self.latest).into_iter().rev() {
            if let Copy::Write { rank, origin, .. } = table.lookup()(id)?.copy
                && rank == noted
            {
                copied.push((id, rank, origin));
                self.latest.insert((rank, id));
            }
        }
        let (mut older, mut is_doubtful, mut is_unfinished) = (Vec::new(), false, false);
        for some in copied.chunks(at_once) {
            let deadline = Now::read().steady + client.timeout_micros();
            let ids = some.iter().map(|it| it.0).collect();
            let reads = client.spawner().read_decided_records(deadline, ids);
            release();
            let reads = block_on(reads).unwrap_or_else(|error| vec![Err(error); some.len()]);
            for (&(id, rank, origin), read) in some.iter().zip(reads) {
                match read.map(|read| (read.source.expect("a get has a source"), read)) {
                    Ok((found, _)) if has_taken_effect(&found, rank, origin) => {
                        self.latest.remove(&(rank, id));
                    }
                    Ok((found, read)) if found.rank < rank => older.push((id, read)),
                    Err(error) if error == Cause::Unfinished.into() => is_unfinished = true,
                    _ => is_doubtful = true,
                }
            }
            if is_unfinished && older.is_empty() {
                return Ok(Fate::Unfinished);
            } else if is_doubtful || !older.is_empty() {
                return Ok(Fate::Doubtful(older));
            }
        }
        Ok(Fate::Kept)
    }
}
