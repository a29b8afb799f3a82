//! Frees the room that an overwrite needs, before it puts the backup's keys.
//!
//! It deletes nothing that it must put back, since a dead key takes room too, and a full namespace lets no record grow.

use std::path::Path;
use std::sync::{Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quorate_client::sorted::{Sorter, Value as Sortable};
use quorate_client::spooled::Whole;
use quorate_client::{Client, MAX_VALUE, Scan};
use serde_json::Value;

use super::wanted::{Difference, Held, Present, Wanted, size_of_record, sortable};
use crate::bulk::WRITE_FAILED;
use crate::output::{count, note};

/// How long it waits for the pages of deleted lists to be freed, beside the time for reading every key.
const LONGEST_SWEEP: Duration = Duration::from_secs(60);
/// How many long lists it mends at once.
const MENDERS: usize = 32;

/// Some of the wanted keys by their numbers, each with a value.
struct Chosen<T> {
    sorter: Sorter<T>,
    is_empty: bool,
}

impl<T: Sortable> Chosen<T> {
    fn new(scratch: &Path) -> Self {
        Self { sorter: Sorter::new(scratch), is_empty: true }
    }

    fn push(&mut self, number: u64, value: T) -> Result<()> {
        self.is_empty = false;
        Ok(self.sorter.push(sortable(number), value)?)
    }

    /// Reads them from the backup.
    fn each(
        self,
        wanted: &Wanted,
        mut visit: impl FnMut(u64, Whole, T) -> Result<()>,
    ) -> Result<()> {
        if self.is_empty {
            return Ok(());
        }
        let mut rows = self.sorter.finish()?.peekable();
        wanted.each(|number, entry| {
            let row = rows.next_if(|it| it.as_ref().map_or(true, |it| it.0 == sortable(number)));
            row.map_or(Ok(()), |row| visit(number, entry, row?.1))
        })
    }
}

/// Deletes the selected keys that the backup lacks, shrinks those that are too large, and mends the long lists. It gives
/// the keys that then hold what is wanted, apart from those that it has shrunk.
pub(super) fn make(wanted: &Wanted, client: &Client, summary: &mut Value) -> Result<Present> {
    let (mut loader, mut extra, mut changed) = (wanted.loader(), 0, Chosen::new(wanted.scratch()));
    let began = Instant::now();
    let (present, _) = wanted.compare(Scan::skip_unreadable, |name, difference| {
        extra += usize::from(matches!(difference, Difference::Extra));
        match difference {
            Difference::Changed(number, held) => changed.push(number, held)?,
            Difference::Extra | Difference::Unreadable(_) => {
                loader.delete(name).context(WRITE_FAILED)?
            }
        }
        Ok(true)
    })?;
    loader.drain().context(WRITE_FAILED)?;
    note(format_args!("Deleted {} that the backup lacks.", count(extra, "key")));
    summary["deleted"] = extra.into();

    let partial = Mutex::new(Chosen::new(wanted.scratch()));
    let trim = |number, list: Whole| match client.trim_to(&list).context(WRITE_FAILED)? {
        true => Ok(()),
        false => partial.lock().unwrap_or_else(PoisonError::into_inner).push(number, ()),
    };
    side_by_side(trim, |trim| {
        changed.each(wanted, |number, entry, held| match (entry, held) {
            (entry, Held::LongList) => trim(number, entry),
            (Whole::InMemory(entry), Held::Record(size)) if size_of_record(&entry) < size => {
                loader.put(entry).context(WRITE_FAILED)
            }
            _ => Ok(()),
        })
    })?;
    loader.drain().context(WRITE_FAILED)?;
    sweep_lists(client, began.elapsed());

    let partial = partial.into_inner().unwrap_or_else(PoisonError::into_inner);
    let fill = |_, list: Whole| client.fill_to(&list).context(WRITE_FAILED);
    side_by_side(fill, |fill| partial.each(wanted, |number, list, ()| fill(number, list)))?;
    Ok(present.expect("it never stops"))
}

/// Runs `work` for each key that `give` passes on, up to the first error. The large ones take turns, which bounds memory.
fn side_by_side(
    work: impl Fn(u64, Whole) -> Result<()> + Sync,
    give: impl FnOnce(&mut dyn FnMut(u64, Whole) -> Result<()>) -> Result<()>,
) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        let finish =
            |it: thread::ScopedJoinHandle<Result<()>>| it.join().expect("no thread panics");
        let mut running = std::collections::VecDeque::new();
        give(&mut |number, entry| {
            if entry.weight() > MAX_VALUE {
                return work(number, entry);
            }
            running.push_back(scope.spawn(move || work(number, entry)));
            running.drain(..running.len().saturating_sub(MENDERS)).try_for_each(finish)
        })?;
        running.into_iter().try_for_each(finish)
    })
}

/// The sweep only makes room, and a thief may have left records that fail it or make it endless.
///
/// After a restore or a salvage of a group it must first read every key, which has just taken about `one_scan`.
fn sweep_lists(client: &Client, one_scan: Duration) {
    let patience = LONGEST_SWEEP + 4 * one_scan;
    let (sweep, (ended, has_ended)) =
        (client.with_timeout(patience).sweep_lists(), mpsc::channel());
    thread::spawn(move || ended.send(sweep.wait()));
    _ = has_ended.recv_timeout(patience);
}
