//! `quorate import`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::{Client, Loader};
use sha2::{Digest, Sha256};

use super::checkpoint::Checkpoint;
use super::{Progress, WRITE_FAILED, lines, report};
use crate::output::note;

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
    hash: [u8; 32],
}

struct Input {
    reader: Box<dyn BufRead>,
    /// The line after those counted.
    line: Vec<u8>,
    lines: u64,
    bytes: u64,
    hash: Sha256,
}

impl Input {
    fn new(reader: impl BufRead + 'static) -> Self {
        Self { reader: Box::new(reader), line: Vec::new(), lines: 0, bytes: 0, hash: Sha256::new() }
    }

    fn open(path: &Path) -> std::io::Result<Self> {
        Ok(Self::new(BufReader::new(File::open(path)?)))
    }

    /// Opens the file after the lines that `saved` covers, or at its start if they have changed.
    fn resume(path: &Path, saved: Option<State>) -> std::io::Result<Self> {
        let mut input = Self::open(path)?;
        let Some(saved) = saved.filter(|saved| saved.lines > 0) else { return Ok(input) };
        while input.lines < saved.lines && input.read()? {
            input.count();
        }
        if input.state() == saved {
            note(format_args!("Resuming after line {}.", saved.lines));
            return Ok(input);
        }
        note("Lines that were imported have changed, so the import starts anew.");
        Self::open(path)
    }

    fn read(&mut self) -> std::io::Result<bool> {
        lines::read(&mut self.reader, &mut self.line)
    }

    fn count(&mut self) {
        self.lines += 1;
        self.bytes += self.line.len() as u64;
        self.hash.update(&self.line);
    }

    fn state(&self) -> State {
        State { lines: self.lines, hash: self.hash.clone().finalize().into() }
    }
}

impl Import {
    pub(super) fn run(self, client: &Client, json: bool) -> Result<()> {
        let file = &self.file;
        let unreadable = || format!("can't read {file:?}");
        let (mut input, mut checkpoint) = if file == Path::new("-") {
            (Input::new(std::io::stdin().lock()), None)
        } else if file.is_file() {
            let path = self.checkpoint.unwrap_or_else(|| file.with_added_extension("checkpoint"));
            let mut checkpoint = Checkpoint::new(path, "import-checkpoint", client);
            let input = Input::resume(file, checkpoint.load()?).with_context(unreadable)?;
            checkpoint.save(&input.state()).context("name a writable place with --checkpoint")?;
            (input, Some(checkpoint))
        } else {
            // A pipe can't be read twice.
            (Input::open(file).with_context(unreadable)?, None)
        };
        let length =
            checkpoint.as_ref().map_or(Ok(u64::MAX), |_| file.metadata().map(|m| m.len()))?;

        let (mut loader, progress, mut keys) = (Loader::new(client), Progress::new(), 0);
        while input.read().with_context(unreadable)? {
            let entry = lines::decode(&input.line);
            if entry.is_err() || checkpoint.as_ref().is_some_and(Checkpoint::is_due) {
                loader.drain().context(WRITE_FAILED)?;
                checkpoint
                    .as_mut()
                    .map(|checkpoint| checkpoint.save(&input.state()))
                    .transpose()?;
            }
            input.count();
            if let Some(entry) =
                entry.with_context(|| format!("{}:{}", file.display(), input.lines))?
            {
                loader.put(entry).context(WRITE_FAILED)?;
                progress.update(keys, || input.bytes as f64 / length as f64);
                keys += 1;
            }
        }
        loader.drain().context(WRITE_FAILED)?;
        drop(progress);
        checkpoint.map(Checkpoint::remove).transpose()?;
        report(json, keys, format_args!("Imported {keys} keys."))
    }
}
