//! Compares what a namespace holds with the selected keys of a backup, in bounded memory.

use std::io;
use std::iter::Peekable;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{OnceLock, mpsc};
use std::thread;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::sorted::{Sorter, Table};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Entry, Error, Id, Kind, Loader, Scan, ScanPosition};
use quorate_protocol::time::Micros;

use super::selection::{Matches, Selection};
use crate::bulk::backup::{Archive, Picks};
use crate::bulk::cutoff::Cutoff;
use crate::bulk::expired::Expired;
use crate::bulk::source::{Skipped, explain};
use crate::bulk::{cores, digest};

/// The most entries of a scan that it keeps, and about their bytes.
const ENTRIES: usize = 512;
const ENTRY_BYTES: usize = 4 << 20;
/// One thread, with its client's, reads about a quarter as fast as a group can answer.
const MOST_SCANS: usize = 4;

/// The keys to restore. Each has a *number*, which is its place in the backup's order.
pub(super) struct Wanted<'a> {
    pub(super) backup: &'a Archive,
    client: &'a Client,
    selection: &'a Selection,
    pub(super) cutoff: Cutoff<'a>,
    /// Each key's fingerprint and number. A restore into a new namespace seldom needs it.
    table: OnceLock<Table<(Id, u64)>>,
    pub(super) keys: u64,
    /// The selected keys that have expired since the backup's time, and are not wanted.
    pub(super) expired: Expired,
}

/// How a key of the namespace differs from the backup.
pub(super) enum Difference {
    /// The backup has no such key.
    Extra,
    /// It comes with the key's number.
    Changed(u64, Held),
    /// It is a damaged list.
    Unreadable(Error),
}

/// What a key holds in place of what is wanted.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Held {
    LongList,
    /// With its [size](size_of_record).
    Record(u64),
}

/// What an entry adds to the record of its name.
pub(super) fn size_of_record(entry: &Entry) -> u64 {
    (entry.value.len() + entry.deadline.map_or(0, |it| size_of_val(&it))) as u64
}

/// The numbers of the wanted keys that a namespace holds, or whose long lists are mended in place.
pub(super) struct Present {
    numbers: Peekable<Numbers>,
    /// It includes those that a scan has confirmed with no get, which have no number here.
    pub(super) count: u64,
}

type Numbers = Box<dyn Iterator<Item = io::Result<(Id, ())>>>;

pub(super) fn sortable(number: u64) -> Id {
    Id(u128::from(number).to_be_bytes())
}

impl Present {
    pub(super) fn none() -> Self {
        Self { numbers: (Box::new(std::iter::empty()) as Numbers).peekable(), count: 0 }
    }

    /// It must be asked for each number in turn.
    pub(super) fn has(&mut self, number: u64) -> io::Result<bool> {
        let next =
            self.numbers.next_if(|it| it.as_ref().map_or(true, |it| it.0 == sortable(number)));
        Ok(next.transpose()?.is_some())
    }
}

impl<'a> Wanted<'a> {
    /// Reads and checks all of the backup. It takes longer if it `will_compare`, and spares that a reading.
    pub(super) fn read(
        (backup, selection, matches): (&'a Archive, &'a Selection, &Matches),
        (client, cutoff): (&'a Client, Cutoff<'a>),
        will_compare: bool,
    ) -> Result<Self> {
        let (table, expired) = (OnceLock::new(), Expired::default());
        let wanted = Self { backup, client, selection, cutoff, table, keys: 0, expired };
        let (mut keys, expired) = (0, AtomicUsize::new(0));
        let picks = |name: &[u8], deadline: Option<Micros>| {
            matches.note(name);
            let is_wanted = wanted.picks(name, deadline)?;
            let was_alive = deadline.is_some_and(|it| !backup.outlasts(it));
            if !is_wanted && was_alive && selection.has(client, name) {
                expired.fetch_add(1, Relaxed);
            }
            Ok(is_wanted)
        };
        let skipped = if will_compare {
            wanted.tabulate(&picks, &mut keys).map(|(table, skipped)| {
                _ = wanted.table.set(table);
                skipped
            })
        } else {
            backup.read((&picks, |_| Ok(())), |()| {
                keys += 1;
                Ok(())
            })
        };
        Skipped::default().add(skipped?);
        Ok(Self { keys, expired: Expired(expired.into_inner()), ..wanted })
    }

    fn picks(&self, name: &[u8], deadline: Option<Micros>) -> Result<bool> {
        Ok(self.selection.has(self.client, name) && !self.cutoff.has_passed(deadline)?)
    }

    /// Also counts the keys, and returns how many it has left out.
    fn tabulate(&self, picks: Picks, keys: &mut u64) -> Result<(Table<(Id, u64)>, u64)> {
        let (mut sorter, client) = (Sorter::new(&self.backup.scratch), self.client);
        let row = |entry: Whole| Ok((client.id(entry.name()), fingerprint(client, &entry)?));
        let skipped = self.backup.read((picks, row), |(id, fingerprint)| {
            sorter.push(id, (fingerprint, *keys))?;
            *keys += 1;
            Ok(())
        })?;
        Ok((sorter.into_table()?, skipped))
    }

    /// Reads them again, with their numbers.
    pub(super) fn each(&self, mut visit: impl FnMut(u64, Whole) -> Result<()>) -> Result<()> {
        let mut numbers = 0..;
        let visit = |entry| visit(numbers.next().expect("they never end"), entry);
        self.backup.read((&|name, deadline| self.picks(name, deadline), Ok), visit).map(drop)
    }

    /// Scans that share the selected slots, and give only the heads of long lists.
    pub(super) fn scans(&self) -> Result<impl Iterator<Item = Scan>> {
        let (mut left, mut scans) = (self.selection.slots.clone(), Vec::new());
        for count in (1..=cores().min(MOST_SCANS).min(left.count())).rev() {
            let slots = left.lowest(left.count() / count);
            let position = ScanPosition::default().part(|slot| slots.contains(slot));
            let scan = self.client.sibling()?.scan_from(position).on_one_client();
            let scan = scan.heads_only().temp_dir(self.backup.scratch.clone());
            scans.push(if self.selection.is_whole() { scan.hurried() } else { scan });
            left = left.without(&slots);
        }
        Ok(scans.into_iter())
    }

    pub(super) fn scratch(&self) -> &Path {
        &self.backup.scratch
    }

    pub(super) fn loader(&self) -> Loader {
        let loader = Loader::new(self.client);
        if self.selection.is_whole() { loader.hurried() } else { loader }
    }

    /// Reads such scans, as `adapt` makes them, and passes each selected key that differs to `goes_on`. It gives nothing
    /// if that says to stop. It also counts the records that they have left out.
    pub(super) fn compare(
        &self,
        adapt: impl Fn(Scan) -> Scan,
        goes_on: impl FnMut(Vec<u8>, Difference) -> Result<bool>,
    ) -> Result<(Option<Present>, u64)> {
        if self.table.get().is_none() {
            let (empty, scans) = (Sorter::new(&self.backup.scratch).into_table()?, self.scans()?);
            if let found @ (Some(_), _) =
                self.compare_with(&empty, scans.map(&adapt), |_, _| Ok(false))?
            {
                return Ok(found);
            }
            _ = self
                .table
                .set(self.tabulate(&|name, deadline| self.picks(name, deadline), &mut 0)?.0);
        }
        self.compare_with(
            self.table.get().expect("it has been made"),
            self.scans()?.map(adapt),
            goes_on,
        )
    }

    fn compare_with(
        &self,
        table: &Table<(Id, u64)>,
        scans: impl Iterator<Item = Scan>,
        mut goes_on: impl FnMut(Vec<u8>, Difference) -> Result<bool>,
    ) -> Result<(Option<Present>, u64)> {
        let (mut present, mut count) = (Sorter::new(&self.backup.scratch), 0);
        let (client, selection) = (self.client, self.selection);
        thread::scope(|scope| {
            let (sender, findings) = mpsc::sync_channel(4 * MOST_SCANS);
            let readers = Vec::from_iter(scans.map(|mut scan| {
                let (sender, mut find) = (sender.clone(), table.finder());
                scope.spawn(move || {
                    while let Some(found) =
                        judge(&mut scan, &mut find, (client, selection)).transpose()
                    {
                        if found.is_err() | sender.send(found).is_err() {
                            break;
                        }
                    }
                    (scan.skipped(), scan.confirmed())
                })
            }));
            drop(sender);
            for found in findings {
                let Findings { same, different } = found?;
                count += same.len() as u64;
                same.into_iter().try_for_each(|number| present.push(sortable(number), ()))?;
                for (name, difference) in different {
                    if let Difference::Changed(number, Held::LongList) = difference {
                        present.push(sortable(number), ())?;
                    }
                    if !goes_on(name, difference)? {
                        return Ok((None, 0));
                    }
                }
            }
            let mut skipped = 0;
            for (unread, confirmed) in
                readers.into_iter().map(|it| it.join().expect("no thread panics"))
            {
                (skipped, count) = (skipped + unread, count + confirmed);
            }
            let numbers: Numbers = Box::new(present.finish()?);
            Ok((Some(Present { numbers: numbers.peekable(), count }), skipped))
        })
    }

    /// Whether these are all of them, but for those that may have expired.
    pub(super) fn are_all(&self, mut present: Present) -> Result<bool> {
        let mut last_lacking = None;
        if present.count < self.keys {
            self.each(|number, entry| {
                let lacking = || (entry.deadline().unwrap_or(u64::MAX), entry.name().to_vec());
                last_lacking = last_lacking.take().max((!present.has(number)?).then(lacking));
                Ok(())
            })?;
        }
        let Some((deadline, name)) = last_lacking else { return Ok(true) };
        Ok(deadline <= self.client.times(name).wait()?.later)
    }
}

/// What a scan's next few entries have shown.
#[derive(Default)]
struct Findings {
    /// The numbers of the keys that hold what is wanted.
    same: Vec<u64>,
    different: Vec<(Vec<u8>, Difference)>,
}

/// It gives nothing at the scan's end.
fn judge(
    scan: &mut Scan,
    find: &mut impl FnMut(&Id) -> io::Result<Option<(Id, u64)>>,
    (client, selection): (&Client, &Selection),
) -> Result<Option<Findings>> {
    let (mut findings, mut count, mut bytes) = (Findings::default(), 0, 0);
    let (mut shared, mut rows) = (Vec::new(), Vec::new());
    while count < ENTRIES
        && bytes < ENTRY_BYTES
        && let Some(entry) = scan.wait_next().transpose().map_err(explain)?
    {
        (count, bytes) = (count + 1, bytes + entry.value.len());
        let Some(id) = scan.last_id().filter(|_| selection.has_name(&entry.name)) else { continue };
        if let Some(row) = find(&id)? {
            let is_long = entry.kind == Kind::List && Whole::of(entry.clone()).is_err();
            let held = if is_long { Held::LongList } else { Held::Record(size_of_record(&entry)) };
            rows.push((entry.name.clone(), held, row));
            shared.push(entry);
        } else {
            findings.different.push((entry.name, Difference::Extra));
        }
    }
    for ((name, held, (wanted, number)), found) in
        rows.into_iter().zip(fingerprints(client, shared))
    {
        match found {
            Ok(None) => {}
            Ok(Some(found)) if found == wanted => findings.same.push(number),
            Ok(Some(_)) => findings.different.push((name, Difference::Changed(number, held))),
            Err(error) if error.reason().is_unreadable_record() => {
                findings.different.push((name, Difference::Unreadable(error)));
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok((count > 0).then_some(findings))
}

fn fingerprint(client: &Client, entry: &Whole) -> Result<Id, Error> {
    Ok(client.id(digest::of_entry(entry)?))
}

/// Whether an entry's key holds it.
pub(super) fn is_held(client: &Client, entry: &Whole) -> Result<bool, Error> {
    let Some(content) = futures_executor::block_on(client.get_content(entry.name()))? else {
        return Ok(false);
    };
    let held = Entry {
        name: entry.name().into(),
        kind: content.kind,
        value: content.bytes,
        deadline: content.deadline,
    };
    Ok(fingerprints(client, vec![held]).remove(0)? == Some(fingerprint(client, entry)?))
}

/// Those of a scan's entries, after reading its long lists. A list that has been deleted meanwhile has none.
fn fingerprints(client: &Client, entries: Vec<Entry>) -> Vec<Result<Option<Id>, Error>> {
    let entries = Vec::from_iter(entries.into_iter().map(Whole::of));
    let heads = Vec::from_iter(entries.iter().filter_map(|it| it.as_ref().err().cloned()));
    let mut lists = client.read_lists(&heads);
    let wholes = entries.into_iter().map(|entry| match entry {
        Ok(whole) => Ok(Some(whole)),
        Err(_) => lists.next().expect("each head gives a result"),
    });
    wholes.map(|whole| whole?.map(|it| fingerprint(client, &it)).transpose()).collect()
}
