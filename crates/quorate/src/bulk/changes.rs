//! `quorate changes`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use quorate_client::changes::{self, ChangesError, Event, Spooled};
use quorate_client::{Client, Reason};

use super::lines;
use super::output::Output;
use crate::lock;

const CURSOR_FILE: &str = "changes-cursor";

/// Print the namespace's changes as unencrypted JSON Lines
#[derive(Debug, clap::Args)]
pub(crate) struct Changes {
    /// Where to keep its place. If there is no such file, it begins with every key
    #[arg(long, value_name = "FILE")]
    cursor: PathBuf,
    /// Exit once it has printed all that was saved before it began
    #[arg(long)]
    until_now: bool,
    /// For a long list that it has printed lately, print only the new elements, and their place as `list_from`
    #[arg(long)]
    appends: bool,
}

impl Changes {
    pub(super) fn run(self, open: impl FnOnce() -> Result<Client>) -> Result<()> {
        let directory = std::path::absolute(&self.cursor)?.with_file_name("");
        ensure!(directory.is_dir(), "the directory {directory:?} does not exist");
        // Two runs would mix their lines, and the second would cut off one that the first is writing.
        let _lock = lock::take(&self.cursor.with_added_extension("lock"))?
            .with_context(|| format!("another stream is using {:?}", self.cursor))?;
        let output = Output::open()?;
        let cursor = match quorate_files::read_public(&self.cursor, CURSOR_FILE) {
            Err(error) if error.is_not_found() => None,
            read => Some(read?),
        };
        let client = open()?;
        let mut changes = client.follow(cursor, self.appends);
        let ended = self.print(&mut changes, &output);
        ended.and(output.flush().map_err(Into::into))
    }

    fn print(&self, changes: &mut changes::Changes, output: &Output) -> Result<()> {
        while let Some(event) = changes.wait_next_spooled() {
            match event {
                Ok(Spooled::Written(entry)) => lines::write(&entry.check()?, &mut *output.lock())?,
                Ok(Spooled::Tail(kept, rest)) => {
                    lines::write_tail(kept, &rest.check()?, &mut *output.lock())?;
                }
                Ok(Spooled::Other(Event::Deleted(name))) => {
                    output.lock().write_all(&lines::encode_deletion(&name))?;
                }
                Ok(Spooled::Other(Event::Cursor(cursor))) => {
                    output.sync()?;
                    quorate_files::write_unshared(&self.cursor, CURSOR_FILE, &cursor)?;
                }
                Ok(Spooled::Other(Event::CaughtUp)) if self.until_now => return Ok(()),
                Ok(Spooled::Other(_)) => {}
                Err(ChangesError::Delayed(error)) if !self.until_now => {
                    eprintln!("Trying again: {error}")
                }
                Err(ChangesError::Delayed(error) | ChangesError::Failed(error)) => {
                    return Err(error.into());
                }
                Err(error) => return Err(error.into()),
            }
            if !changes.has_more() {
                output.flush()?;
            }
        }
        Err(Reason::Stopped.into())
    }
}
