//! Makes sure that the undecided writes in a copy take effect.
//!
//! A round takes such writes, since a hold keeps them undecided. Any of them may yet lose to another, and its
//! caller be told so. So the copy gets their keys again as the hold ends.

use std::collections::BTreeSet;
use std::io;

use pollster::block_on;
use quorate_protocol::client::{Cause, Source, Success};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::record::Id;
use quorate_protocol::time::Now;

use super::table::Table;
use super::views::Copy;
use crate::Client;

/// How many it remembers. Only a restore or an upgrade leaves more, and the older ones have no callers.
const REMEMBERED: usize = 1 << 17;

/// The latest undecided writes that gets have found.
#[derive(Default)]
pub(super) struct Undecided(BTreeSet<(Rank, Id)>);

/// What has become of a copy's undecided writes.
pub(super) enum Fate {
    /// Each has taken effect, or no writer is there to decide it.
    Kept,
    /// Some may have lost. These keys are known to hold older writes.
    Doubtful(Vec<(Id, Success)>),
}

/// Whether the decided write `found` is the copied one, repeats it or descends from it.
fn has_taken_effect(found: &Source, copy: Rank, origin: Ballot) -> bool {
    found.rank >= copy && found.origin == origin
        || found.ancestors.contains(&Source::abridge(&copy.fingerprint))
}

impl Undecided {
    pub(super) fn note(&mut self, id: Id, found: &Source) {
        if found.is_decided {
            self.0.remove(&(found.rank, id));
        } else if self.0.insert((found.rank, id)) && self.0.len() > REMEMBERED {
            self.0.pop_first();
        }
    }

    /// Gets their keys, `at_once` at a time. It calls `release` once the first gets have begun, so that those
    /// see the next writes of busy keys.
    pub(super) fn follow(
        &mut self,
        client: &Client,
        table: &Table,
        at_once: usize,
        release: impl Fn(),
    ) -> io::Result<Fate> {
        let mut copied = Vec::new();
        for (noted, id) in std::mem::take(&mut self.0).into_iter().rev() {
            if let Copy::Write { rank, origin, .. } = table.lookup()(id)?.copy
                && rank == noted
            {
                copied.push((id, rank, origin));
                self.0.insert((rank, id));
            }
        }
        let (mut older, mut is_doubtful, mut has_writer) = (Vec::new(), false, true);
        for some in copied.chunks(at_once) {
            let deadline = Now::read().steady + client.timeout_micros();
            let ids = some.iter().map(|it| it.0).collect();
            let reads = client.spawner().read_decided_records(deadline, ids);
            release();
            let reads = block_on(reads).unwrap_or_else(|error| vec![Err(error); some.len()]);
            for (&(id, rank, origin), read) in some.iter().zip(reads) {
                match read.map(|read| (read.source.expect("a get has a source"), read)) {
                    Ok((found, _)) if has_taken_effect(&found, rank, origin) => {
                        self.0.remove(&(rank, id));
                    }
                    Ok((found, read)) if found.rank < rank => older.push((id, read)),
                    Err(error) if error == Cause::Unfinished.into() => has_writer = false,
                    _ => is_doubtful = true,
                }
            }
            if is_doubtful || !older.is_empty() {
                return Ok(Fate::Doubtful(older));
            } else if !has_writer {
                break;
            }
        }
        release();
        Ok(Fate::Kept)
    }
}
