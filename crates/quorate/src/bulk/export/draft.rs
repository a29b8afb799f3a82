//! Writes an export to a file as it scans, and then makes that a snapshot.
//!
//! The scan begins after a [`Mark`], so a line is right unless an [`Increment`] gives its key. Those keys are put
//! *aside*, in a second file, and so are long lists, whose pages may be gone once their heads have been read. At the end
//! the lines that they outdate are [removed](super::mend), and theirs are added.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::cut::{Increment, LongLists, Mark, Overlay, Record, Settings, Unavailable};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Id, ScanPosition};

use super::mend::Mending;
use super::partial::Partial;
use crate::bulk::checkpoint::{Checkpoint, Left, fingerprint};
use crate::bulk::patience::Patience;
use crate::bulk::source::{Reading, explain, temp_dir};
use crate::bulk::{Progress, lines};
use crate::output::{count, note};

/// It saves its place this often, and after so many bytes.
const SAVE_EVERY: Duration = Duration::from_secs(1);
const SAVE_BYTES: u64 = 16 << 20;
/// How often it copies the changes while it scans, so that it may take longer than the grace.
const FOLLOW_EVERY: Duration = Duration::from_secs(60);
const MOST_GAPS: u32 = 3;
const NO_SNAPSHOT: &str = "can't take a snapshot";

/// What its checkpoint has.
#[derive(BorshSerialize, BorshDeserialize)]
struct Place {
    stage: Stage,
    /// How much of each file counts. While lines are being removed, that of the first is as it was before.
    lengths: [u64; 2],
    /// Those of the files while it scans, and then only that of the second.
    fingerprints: [Id; 2],
    lines: u64,
    /// How many records the scan has left out, and the most that one increment has.
    skipped: (u64, u64),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Stage {
    Scanning(Mark, ScanPosition) = 0,
    /// It keeps where the scan ended, since a later run must copy the changes since then. Release 0.5.0 did not, in
    /// the stage that had the number 1, and such an export begins anew.
    Mending(Mending, Mark, ScanPosition) = 2,
}

pub(super) struct Draft<'a> {
    client: &'a Client,
    reading: Reading,
    settings: Settings,
    checkpoint: &'a mut Checkpoint,
    partial: Partial,
    aside: Partial,
    lines: u64,
    skipped: (u64, u64),
}

/// The paths of its two files.
pub(super) fn paths(file: &Path) -> [PathBuf; 2] {
    ["partial", "aside"].map(|it| file.with_added_extension(it))
}

/// The record that counts of each key that was put aside. Each came with whether an increment gave it.
///
/// A scan reads ahead, so it can give what it had read before an increment after that. Every increment outranks it.
fn overlay_of(aside: &Partial, scratch: &Path) -> io::Result<Overlay> {
    let records = [false, true].into_iter().flat_map(|wanted| {
        let mut input = aside.reader().map(|it| BufReader::new(it.take(aside.length())));
        let all = std::iter::from_fn(move || match &mut input {
            Err(error) => Some(Err(io::Error::other(error.to_string()))),
            Ok(input) => (!matches!(input.fill_buf(), Ok([])))
                .then(|| <(bool, Id, Record)>::deserialize_reader(input)),
        });
        all.filter(move |it| it.as_ref().map_or(true, |it| it.0 == wanted))
    });
    Overlay::new(scratch, records.map(|it| it.map(|(_, id, record)| (id, record))))
}

impl<'a> Draft<'a> {
    pub(super) fn open(
        file: &Path,
        (client, reading): (&'a Client, Reading),
        checkpoint: &'a mut Checkpoint,
    ) -> Result<Self> {
        let [partial, aside] = paths(file);
        let partial = Partial::open(&partial)?;
        let scratch = temp_dir(&std::path::absolute(file)?.with_file_name(""))?;
        let settings = Settings { needs_time: false, ..Settings::new(scratch) };
        let (aside, lines, skipped) = (Partial::open(&aside)?, 0, (0, 0));
        Ok(Self { client, reading, settings, checkpoint, partial, aside, lines, skipped })
    }

    /// Writes what is left of it, and gives it its name. Returns how many keys it has, and how many records it lacks.
    pub(super) fn finish(mut self, name: &Path) -> Result<(u64, u64)> {
        let (mut stage, mut gaps) = (self.resume()?, 0);
        let overlay = loop {
            stage = match stage {
                Some(Stage::Mending(mending, mark, end)) => {
                    break self.remove_outdated(mending, (&mark, &end))?;
                }
                Some(Stage::Scanning(mark, position)) => match self.scan(mark, position)? {
                    Ok(mending) => Some(mending),
                    Err(why @ Unavailable::Gap) if gaps < MOST_GAPS => {
                        note(format_args!("Beginning anew, since {why}."));
                        gaps += 1;
                        None
                    }
                    Err(why) => bail!(anyhow::Error::from(why).context(NO_SNAPSHOT)),
                },
                None => Some(self.begin()?),
            };
        };
        let damaged = self.add_aside(&overlay)?;
        self.partial.write_all(lines::export_end(self.lines).as_bytes())?;
        self.partial.finish(name).with_context(|| format!("can't create {name:?}"))?;
        self.aside.remove()?;
        Ok((self.lines, self.skipped.0.max(self.skipped.1) + damaged))
    }

    /// Goes back to where an earlier run last saved its place, if its files are still as they were.
    fn resume(&mut self) -> Result<Option<Stage>> {
        let Left::State(saved) = self.checkpoint.read_any()? else { return Ok(None) };
        let Ok(Place { stage, lengths, fingerprints, lines, skipped }) = borsh::from_slice(&saved)
        else {
            return Ok(None);
        };
        let is_same = |file: &mut Partial, at: usize| {
            let hash = file.hash_start(lengths[at])?;
            anyhow::Ok(hash.is_some_and(|it| fingerprint(self.client, it) == fingerprints[at]))
        };
        let is_intact = is_same(&mut self.aside, 1)?
            && match &stage {
                Stage::Scanning(..) => is_same(&mut self.partial, 0)?,
                Stage::Mending(mending, ..) => mending.fits(&self.partial, &self.aside)?,
            };
        if !is_intact {
            return Ok(None);
        }
        (self.lines, self.skipped) = (lines, skipped);
        note(format_args!("Resuming after {}.", count(lines as usize, "key")));
        let stage = match stage {
            // The namespace has gone on since, and an export must have all that was saved before its last run.
            Stage::Mending(mending, mark, end) => {
                self.remove_outdated(mending, (&mark, &end))?;
                self.partial.hash_start(self.partial.length())?;
                Stage::Scanning(mark, end)
            }
            scanning => scanning,
        };
        self.partial.cut()?;
        self.aside.cut()?;
        self.save(stage.clone()).map(|()| Some(stage))
    }

    fn begin(&mut self) -> Result<Stage> {
        let mark = Mark::now(self.client, &self.settings).context(NO_SNAPSHOT)?;
        let stage = Stage::Scanning(mark.context(NO_SNAPSHOT)?, ScanPosition::default());
        (self.lines, self.skipped) = (0, (0, 0));
        for file in [&mut self.partial, &mut self.aside] {
            file.hash_start(0)?;
            file.cut()?;
        }
        self.save(stage.clone()).map(|()| stage)
    }

    fn save(&mut self, stage: Stage) -> Result<()> {
        self.partial.sync()?;
        self.aside.sync()?;
        let files = [&self.partial, &self.aside];
        let fingerprints = files.map(|it| fingerprint(self.client, it.hash()));
        let (lengths, Self { lines, skipped, .. }) = (files.map(Partial::length), &*self);
        self.checkpoint.save(&Place {
            stage,
            lengths,
            fingerprints,
            lines: *lines,
            skipped: *skipped,
        })
    }

    /// Reads the keys after `position`, and all changes since `mark`.
    fn scan(
        &mut self,
        mut mark: Mark,
        position: ScanPosition,
    ) -> Result<Result<Stage, Unavailable>> {
        let scan = self.client.scan_from(position).with_hidden_keys();
        let mut scan = self.reading.tolerate(scan.temp_dir(self.settings.temp_dir.clone()));
        let (bar, mut patience, mut skipped) =
            (Progress::new(), Patience::new(false), self.skipped.0);
        let written = |draft: &Self| draft.partial.length() + draft.aside.length();
        let (mut saved, mut followed_at) = ((Instant::now(), written(self)), Instant::now());
        while let Some(entry) = scan.wait_next() {
            let Ok(entry) = entry else {
                self.skipped.0 = skipped + scan.skipped();
                self.save(Stage::Scanning(mark.clone(), scan.position()))?;
                entry.map(drop).or_else(|error| patience.bear(error)).map_err(explain)?;
                continue;
            };
            patience.has_worked();
            match Record::of(self.client, entry).map(|it| it.map(Record::into_whole)) {
                Ok(Some(Ok(whole))) => self.add_line(&whole)?,
                Ok(Some(Err(piece))) => {
                    (false, scan.last_id().expect("it has given an entry"), piece)
                        .serialize(&mut self.aside)?
                }
                Ok(None) => {}
                Err(error) => self.reading.skip(error).map(|()| skipped += 1)?,
            }
            bar.update(self.lines, || scan.position().progress());
            if saved.0.elapsed() >= SAVE_EVERY || written(self) >= saved.1 + SAVE_BYTES {
                if followed_at.elapsed() >= FOLLOW_EVERY {
                    if let Err(why @ Unavailable::Gap) = self.follow(&mut mark, true)? {
                        return Ok(Err(why));
                    }
                    followed_at = Instant::now();
                }
                self.skipped.0 = skipped + scan.skipped();
                self.save(Stage::Scanning(mark.clone(), scan.position()))?;
                saved = (Instant::now(), written(self));
            }
        }
        self.skipped.0 = skipped + scan.skipped();
        self.save(Stage::Scanning(mark.clone(), scan.position()))?;
        if let Err(why) = self.follow(&mut mark, false)? {
            return Ok(Err(why));
        }
        self.partial.write_all(if self.lines > 0 { lines::CLOSE } else { b"" })?;
        let mending = Mending::new(self.partial.length(), self.aside.length());
        let stage = Stage::Mending(mending, mark, scan.position());
        self.save(stage.clone()).map(|()| Ok(stage))
    }

    fn add_line(&mut self, entry: &Whole) -> Result<()> {
        lines::export_entry(self.lines, entry, &mut self.partial)?;
        self.lines += 1;
        Ok(())
    }

    /// Puts the changes since `mark` aside, and moves it on.
    fn follow(&mut self, mark: &mut Mark, is_brief: bool) -> Result<Result<(), Unavailable>> {
        self.settings.is_brief = is_brief;
        let taken = Increment::take(self.client, &self.settings, mark, |_, _| {});
        let (mut increment, mut skipped) = match taken.context(NO_SNAPSHOT)? {
            Ok(increment) => (increment, 0),
            Err(why) => return Ok(Err(why)),
        };
        while let Some((id, record)) = increment.next_key()? {
            skipped += u64::from(record.is_err());
            let record = match record {
                Ok(record) if increment.has_expired(&record)? => Record::Absent,
                Ok(record) => record,
                Err(error) => self.reading.skip(error).map(|()| Record::Absent)?,
            };
            (true, id, record).serialize(&mut self.aside)?;
        }
        (*mark, self.skipped.1) = (increment.into_mark(), self.skipped.1.max(skipped));
        Ok(Ok(()))
    }

    /// Removes the lines of the keys that were put aside, and gives those keys' records.
    fn remove_outdated(
        &mut self,
        mut mending: Mending,
        (mark, end): (&Mark, &ScanPosition),
    ) -> Result<Overlay> {
        let overlay = overlay_of(&self.aside, &self.settings.temp_dir)?;
        let mut find = overlay.finder();
        while mending.step((&self.partial, &self.aside), |name| find(&self.client.id(name)))? {
            self.save(Stage::Mending(mending, mark.clone(), end.clone()))?;
        }
        drop(find);
        self.lines = mending.finish(&mut self.partial)?;
        Ok(overlay)
    }

    /// Adds their lines. Returns how many damaged lists it has left out.
    fn add_aside(&mut self, overlay: &Overlay) -> Result<u64> {
        let (mut lists, mut damaged) = (LongLists::new(&self.settings)?, 0);
        for record in overlay.records() {
            match record?.into_whole() {
                Ok(whole) => self.add_line(&whole)?,
                Err(piece) => lists.keep(piece)?,
            }
        }
        while let Some(list) = lists.next_list().transpose() {
            match list.and_then(Whole::check) {
                Ok(list) => self.add_line(&list)?,
                Err(error) => self.reading.skip(error).map(|()| damaged += 1)?,
            }
        }
        Ok(damaged)
    }
}

#[test]
fn an_increment_outranks_what_the_scan_had_read_ahead() {
    let directory = tempfile::tempdir().unwrap();
    let mut aside = Partial::open(&directory.path().join("aside")).unwrap();
    let record =
        |value: &str| Record::Key("k".into(), quorate_client::Content::string(value.into()));
    for (is_change, id, value) in
        [(true, 1, "new"), (true, 1, "newer"), (false, 1, "old"), (false, 2, "only")]
    {
        (is_change, Id([id; _]), record(value)).serialize(&mut aside).unwrap();
    }
    aside.flush().unwrap();
    let overlay = overlay_of(&aside, directory.path()).unwrap();
    assert_eq!(
        Vec::from_iter(overlay.records().map(Result::unwrap)),
        ["newer", "only"].map(record)
    );
}
