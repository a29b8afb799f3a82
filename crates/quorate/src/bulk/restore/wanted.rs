//! Compares what a namespace holds with the selected keys of a backup, in bounded memory.

use std::io;
use std::iter::Peekable;

use anyhow::Result;
use quorate_client::sorted::{Sorter, Table};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Entry, Error, Id, Loader, Scan, ScanPosition};

use super::selection::Selection;
use crate::bulk::backup::Archive;
use crate::bulk::digest;
use crate::bulk::source::Skipped;

/// The most entries of a scan that it keeps.
const ENTRIES: usize = 64;

/// The keys to restore. Each has a *number*, which is its place in the backup's order.
pub(super) struct Wanted<'a> {
    backup: &'a Archive,
    client: &'a Client,
    selection: &'a Selection,
    /// Each key's fingerprint and number.
    table: Table<(Id, u64)>,
    pub(super) keys: u64,
}

/// How a key of the namespace differs from the backup.
pub(super) enum Difference {
    /// The backup has no such key.
    Extra,
    Changed,
    /// It is a damaged list.
    Unreadable(Error),
}

/// The numbers of the wanted keys that a namespace holds.
pub(super) struct Present {
    numbers: Peekable<Numbers>,
    count: u64,
}

type Numbers = Box<dyn Iterator<Item = io::Result<(Id, ())>>>;

fn sortable(number: u64) -> Id {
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
    /// Reads and checks all of the backup.
    pub(super) fn read(
        backup: &'a Archive,
        client: &'a Client,
        selection: &'a Selection,
    ) -> Result<Self> {
        let (mut sorter, mut keys) = (Sorter::new(&backup.scratch), 0);
        let skipped = backup.read(|entry| {
            if let Some(id) = selection.id(client, entry.name()) {
                sorter.push(id, (fingerprint(client, &entry)?, keys))?;
                keys += 1;
            }
            Ok(())
        });
        Skipped::default().add(skipped?);
        Ok(Self { backup, client, selection, table: sorter.into_table()?, keys })
    }

    /// Reads them again, with their numbers.
    pub(super) fn each(&self, mut visit: impl FnMut(u64, Whole) -> Result<()>) -> Result<()> {
        let mut numbers = 0..;
        let visit = |entry: Whole| match self.selection.has(self.client, entry.name()) {
            true => visit(numbers.next().expect("they never end"), entry),
            false => Ok(()),
        };
        self.backup.read(visit).map(drop)
    }

    /// A scan of the selected slots, which gives only the heads of long lists.
    pub(super) fn scan(&self) -> Scan {
        let position = ScanPosition::default().part(|slot| self.selection.slots.contains(slot));
        let scan =
            self.client.scan_from(position).heads_only().temp_dir(self.backup.scratch.clone());
        if self.selection.is_whole() { scan.hurried() } else { scan }
    }

    pub(super) fn loader(&self) -> Loader {
        let loader = Loader::new(self.client);
        if self.selection.is_whole() { loader.hurried() } else { loader }
    }

    /// Reads such a scan, and passes each selected key that differs to `goes_on`. It gives nothing if that says to
    /// stop.
    pub(super) fn compare(
        &self,
        scan: &mut Scan,
        mut goes_on: impl FnMut(Vec<u8>, Difference) -> Result<bool>,
    ) -> Result<Option<Present>> {
        let (mut find, mut present, mut count) =
            (self.table.finder(), Sorter::new(&self.backup.scratch), 0);
        let mut entries =
            std::iter::from_fn(|| Some((scan.wait_next()?, scan.last_id()))).fuse().peekable();
        while entries.peek().is_some() {
            let (mut shared, mut rows) = (Vec::new(), Vec::new());
            for (entry, id) in entries.by_ref().take(ENTRIES) {
                let entry = entry.map_err(crate::bulk::source::explain)?;
                let Some(id) = id.filter(|_| self.selection.has_name(&entry.name)) else {
                    continue;
                };
                if let Some(row) = find(&id)? {
                    rows.push((entry.name.clone(), row));
                    shared.push(entry);
                } else if !goes_on(entry.name, Difference::Extra)? {
                    return Ok(None);
                }
            }
            for ((name, (wanted, number)), found) in
                rows.into_iter().zip(fingerprints(self.client, shared))
            {
                let difference = match found {
                    Ok(None) => continue,
                    Ok(Some(found)) if found == wanted => {
                        present.push(sortable(number), ())?;
                        count += 1;
                        continue;
                    }
                    Ok(Some(_)) => Difference::Changed,
                    Err(error) if error.reason().is_unreadable_record() => {
                        Difference::Unreadable(error)
                    }
                    Err(error) => return Err(error.into()),
                };
                if !goes_on(name, difference)? {
                    return Ok(None);
                }
            }
        }
        let numbers: Numbers = Box::new(present.finish()?);
        Ok(Some(Present { numbers: numbers.peekable(), count }))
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
