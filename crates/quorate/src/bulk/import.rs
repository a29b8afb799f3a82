//! `quorate import`.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::{Client, Entry, Loader};
use quorate_protocol::record::Id;
use serde_json::json;
use sha2::{Digest, Sha256};

use super::checkpoint::{Checkpoint, fingerprint};
use super::compare::{Found, compare};
use super::lines::{self, Decoder};
use super::{Progress, WRITE_FAILED};
use crate::output::{count, note, say};

/// An import starts anew once this many of its earlier keys have other values. It bounds memory.
const MAX_CHANGED: usize = 1 << 20;

/// Put each key and value of a JSON Lines file. Run it again to resume
#[derive(Debug, clap::Args)]
pub(crate) struct Import {
    /// The file to read, or - for standard input
    file: PathBuf,
    /// Where to keep progress [default: FILE.checkpoint]
    #[arg(long)]
    checkpoint: Option<PathBuf>,
}

/// The lines that are saved. Those after them may be edited between runs.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct State {
    lines: u64,
    fingerprint: Id,
}

struct Input {
    path: PathBuf,
    reader: Box<dyn BufRead>,
    decoder: Decoder,
    line: Vec<u8>,
    /// These three cover the lines that have been decoded.
    lines: u64,
    bytes: u64,
    hash: Sha256,
}

impl Input {
    fn open(path: &Path) -> Result<Self> {
        let reader: Box<dyn BufRead> = if path == "-" {
            Box::new(std::io::stdin().lock())
        } else {
            let file = File::open(path).with_context(|| format!("can't read {path:?}"))?;
            Box::new(BufReader::with_capacity(64 << 10, file))
        };
        let (path, decoder, hash) = (path.into(), Decoder::default(), Sha256::new());
        Ok(Self { path, reader, decoder, line: Vec::new(), lines: 0, bytes: 0, hash })
    }

    fn read(&mut self) -> Result<bool> {
        let read = lines::read(&mut self.reader, &mut self.line);
        read.with_context(|| format!("can't read {:?}", self.path))
    }

    /// Where the line that was just read is.
    fn place(&self) -> String {
        format!("{}:{}", self.path.display(), self.lines + 1)
    }

    fn count(&mut self) {
        self.lines += 1;
        self.bytes += self.line.len() as u64;
        self.hash.update(&self.line);
    }

    /// The next entry that is not after line `last`. A line with a mistake is not counted.
    fn next(&mut self, last: u64) -> Result<Option<Entry>> {
        while self.lines < last && self.read()? {
            let entry = self.decoder.decode(&self.line).with_context(|| self.place())?;
            self.count();
            if entry.is_some() {
                return Ok(entry);
            }
        }
        Ok(None)
    }

    /// Fails if what has been read is an export that lacks its end.
    fn finish(&self) -> Result<()> {
        self.decoder.finish().with_context(|| self.path.display().to_string())
    }

    /// Refuses a failed export before any of it is imported. It leaves other mistakes for later.
    fn ensure_whole(mut self) -> Result<()> {
        while self.read()? && self.line.len() <= lines::MAX_LINE {
            self.decoder.skim(&self.line).with_context(|| self.place())?;
            self.lines += 1;
        }
        if self.line.is_empty() { self.finish() } else { Ok(()) }
    }

    fn starts_with(mut self, client: &Client, saved: &State) -> Result<bool> {
        while self.lines < saved.lines && self.read()? {
            self.count();
        }
        Ok(self.state(client) == *saved)
    }

    fn state(&self, client: &Client) -> State {
        State { lines: self.lines, fingerprint: fingerprint(client, &self.hash) }
    }
}

/// Opens the file after the lines that `saved` covers, if those are unchanged and their keys are
/// still there. It counts those keys that have been written since, and keep the newer value.
fn resume(client: &Client, path: &Path, saved: State) -> Result<Option<(Input, usize)>> {
    if !Input::open(path)?.starts_with(client, &saved)? {
        note("Lines that were imported have changed, so the import starts anew.");
        return Ok(None);
    }
    let (mut input, mut changed) = (Input::open(path)?, HashSet::new());
    for compared in compare(client, std::iter::from_fn(|| input.next(saved.lines).transpose())) {
        let (name, found) = compared?;
        // Only a key's last line says what it should hold.
        match found {
            Found::Same => _ = changed.is_empty() || changed.remove(&client.id(name)),
            Found::Different if changed.len() < MAX_CHANGED => _ = changed.insert(client.id(name)),
            Found::Different | Found::Absent => {
                note("The namespace no longer holds what was imported, so the import starts anew.");
                return Ok(None);
            }
        }
    }
    ensure!(input.state(client) == saved, "{path:?} changed while it was being read");
    note(format_args!("Resuming after line {}.", saved.lines));
    Ok(Some((input, changed.len())))
}

impl Import {
    pub(super) fn run(self, client: &Client, json: bool) -> Result<()> {
        let file = &self.file;
        let (mut input, mut changed) = (Input::open(file)?, 0);
        let (mut checkpoint, mut length) = (None, u64::MAX);
        // A pipe can't be read twice.
        if file != "-" && file.is_file() {
            Input::open(file)?.ensure_whole()?;
            let path = self.checkpoint.unwrap_or_else(|| file.with_added_extension("checkpoint"));
            let checkpoint = checkpoint.insert(Checkpoint::new(path, "import-checkpoint", client));
            if let Some(saved) = checkpoint.load::<State>()?.filter(|saved| saved.lines > 0)
                && let Some(resumed) = resume(client, file, saved)?
            {
                (input, changed) = resumed;
            }
            let saved = checkpoint.save(&input.state(client));
            saved.context("name a writable place with --checkpoint")?;
            length = file.metadata()?.len();
        }

        let (mut loader, progress, mut keys) = (Loader::new(client), Progress::new(), 0);
        let mut save = |loader: &mut Loader, input: &Input, is_end: bool| {
            if is_end || checkpoint.as_ref().is_some_and(Checkpoint::is_due) {
                loader.drain().context(WRITE_FAILED)?;
                checkpoint.as_mut().map(|each| each.save(&input.state(client))).transpose()?;
            }
            anyhow::Ok(())
        };
        let ended = loop {
            match input.next(u64::MAX) {
                Ok(Some(entry)) => loader.put(entry).context(WRITE_FAILED)?,
                ended => break ended.and_then(|_| input.finish()),
            }
            progress.update(keys, || input.bytes as f64 / length as f64);
            keys += 1;
            save(&mut loader, &input, false)?;
        };
        save(&mut loader, &input, true)?;
        drop(progress);
        if ended.is_err() && keys > 0 {
            note(format_args!("Imported {} before the mistake.", count(keys as usize, "key")));
        }
        ended?;
        checkpoint.map(Checkpoint::remove).transpose()?;
        report(json, keys, changed)
    }
}

fn report(json: bool, keys: u64, changed: usize) -> Result<()> {
    let mut summary = json!({ "keys": keys });
    if changed > 0 {
        note(format_args!(
            "Left {} with another value than the file's, written since an earlier run imported \
             it. Run the command again to put every line.",
            count(changed, "key")
        ));
        summary["changed_since"] = changed.into();
    }
    let keys = count(keys as usize, "key");
    if json {
        say(summary)?
    } else {
        note(format_args!("Imported {keys}."))
    }
    Ok(())
}
