//! `quorate import`.

mod batch;
mod compare;
mod input;
mod reads;
mod resume;

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use quorate_client::{Client, Entry, Loader};
use serde_json::json;

use self::batch::Batch;
use self::input::Input;
use self::resume::{Resumed, State, resume};
use super::checkpoint::{Checkpoint, Left};
use super::{Progress, WRITE_FAILED};
use crate::output::{count, note, say};

/// Put each key and value of a JSON Lines file. Run it again to resume
#[derive(Debug, clap::Args)]
pub(crate) struct Import {
    /// The file to read, or - for standard input
    file: PathBuf,
    /// Where to keep progress [default: FILE.checkpoint]
    #[arg(long)]
    checkpoint: Option<PathBuf>,
    /// Resume though imported keys have been deleted or put back, and leave those as they are
    #[arg(long)]
    keep_changes: bool,
}

impl Import {
    pub(super) fn run(self, client: &Client, json: bool) -> Result<()> {
        // A pipe can't be read twice.
        let (keys, changed) = match self.file.as_os_str() != "-" && self.file.is_file() {
            true => self.read_file(client)?,
            false => (self.read_pipe(client)?, 0),
        };
        report(json, keys, changed)
    }

    fn read_pipe(&self, client: &Client) -> Result<u64> {
        let (mut input, mut loader) = (Input::open(&self.file)?, Loader::new(client));
        let (progress, mut keys) = (Progress::new(), 0);
        let ended = loop {
            match input.next(u64::MAX) {
                Ok(Some(entry)) => loader.put(entry).context(WRITE_FAILED)?,
                ended => break ended.map(drop),
            }
            progress.update(keys, || 0.0);
            keys += 1;
        };
        loader.drain().context(WRITE_FAILED)?;
        drop(progress);
        finish(&input, ended, keys).map(|()| keys)
    }

    /// Returns how many keys it imported, and how many it left to others' writes.
    fn read_file(&self, client: &Client) -> Result<(u64, usize)> {
        let file = &self.file;
        Input::open(file)?.ensure_whole()?;
        let path = self.checkpoint.clone().unwrap_or(file.with_added_extension("checkpoint"));
        let mut checkpoint = Checkpoint::new(path.clone(), "import-checkpoint", client);
        let resumed = match checkpoint.read()? {
            Left::Nothing => Ok(Resumed::at_start(Input::open(file)?)),
            Left::Damaged => Err(anyhow!("its checkpoint is damaged, or from an earlier release")),
            Left::State(state) => resume(client, file, state, self.keep_changes),
        };
        let Resumed { mut input, unput, changes } = resumed.map_err(|error| {
            if error.is::<quorate_client::Error>() {
                return error;
            }
            anyhow!(
                "can't resume the import of {file:?}: {error:#}. To put every line again, over \
                 whatever its key holds now, delete {path:?}"
            )
        })?;

        let (mut loader, progress) = (Loader::new(client), Progress::new());
        let mut put = |entries: Vec<Entry>| {
            let mut wanted = entries.into_iter().filter(|e| !changes.contains(client, &e.name));
            let put = wanted.try_for_each(|entry| loader.put(entry));
            put.and_then(|()| loader.drain()).context(WRITE_FAILED)
        };
        let mut save = |input: &Input, saved, before| {
            let state = State { saved, begun: input.prefix(client), before };
            checkpoint.save(&state).context("name a writable place with --checkpoint")
        };
        let (mut keys, length) = (unput.len() as u64, file.metadata()?.len());
        put(unput)?;
        let ended = loop {
            let saved = input.lines;
            let (batch, goes_on) = Batch::read(&mut input, u64::MAX);
            save(&input, saved, batch.held(client)?)?;
            put(batch.entries)?;
            keys += batch.count;
            progress.show(keys, input.bytes as f64 / length as f64);
            if !matches!(goes_on, Ok(true)) {
                break goes_on.map(drop);
            }
        };
        save(&input, input.lines, Vec::new())?;
        drop(progress);
        finish(&input, ended, keys)?;
        checkpoint.remove()?;
        Ok((keys, changes.len()))
    }
}

/// Fails if the input ended at a mistake, or is an export that lacks its end.
fn finish(input: &Input, ended: Result<()>, keys: u64) -> Result<()> {
    let ended = ended.and_then(|()| input.finish());
    if ended.is_err() && keys > 0 {
        note(format_args!("Imported {} before the mistake.", count(keys as usize, "key")));
    }
    ended
}

fn report(json: bool, keys: u64, changed: usize) -> Result<()> {
    let mut summary = json!({ "keys": keys });
    if changed > 0 {
        note(format_args!(
            "Left {} with another value than the file's, since others may have written after an \
             earlier run. Run the command again to put every line.",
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
