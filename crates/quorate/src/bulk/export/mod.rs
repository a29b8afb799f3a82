//! `quorate export`.
//!
//! A line that has gone into a stream can't be taken back when its key changes, so a stream gets its first line once a
//! temporary copy has become a snapshot. A file is written at once, and mended.

mod draft;
mod mend;
mod partial;

use std::fs::{File, Metadata};
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quorate_client::Client;

use self::draft::Draft;
use self::partial::is_same_file;
use super::checkpoint::{Checkpoint, Left};
use super::lines;
use super::source::{Reading, Skipped, Source};
use crate::output::{count, note, say};

/// Write every key and value as unencrypted JSON Lines
#[derive(Debug, clap::Args)]
pub(crate) struct Export {
    /// The file to create, a pipe, or - for standard output
    file: PathBuf,
    #[command(flatten)]
    reading: Reading,
}

impl Export {
    pub(super) fn run(self, open: impl FnOnce() -> Result<Client>, json: bool) -> Result<()> {
        let file = &self.file;
        let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (found, own) = (file.metadata().ok(), stdout.metadata()?);
        if file == "-" || found.as_ref().is_some_and(|found| is_same_file(found, &own)) {
            self.write_stream(open, stdout).map(drop)
        } else if found.as_ref().is_some_and(is_own_stream) {
            let opened = File::options().write(true).open(file);
            let stream = opened.with_context(|| format!("can't open {file:?}"))?;
            ensure!(is_own_stream(&stream.metadata()?), "{file:?} changed as it was opened");
            let source = self.write_stream(open, stream)?;
            self.report((source.keys(), source.skipped()), json)
        } else {
            let (keys, skipped) = self.write_file(&open()?)?;
            Skipped::default().add(skipped);
            self.report((keys, skipped), json)
        }
    }

    fn report(&self, (keys, skipped): (u64, u64), json: bool) -> Result<()> {
        let mut summary = serde_json::json!({ "keys": keys });
        if skipped > 0 {
            summary["skipped"] = skipped.into();
        }
        match json {
            true => say(summary)?,
            false => {
                note(format_args!("Exported {} to {:?}.", count(keys as usize, "key"), self.file))
            }
        }
        Ok(())
    }

    /// Whoever reads the stream may not see the exit code, so a failure is written there too.
    fn write_stream(&self, open: impl FnOnce() -> Result<Client>, stream: File) -> Result<Source> {
        let (mut output, mut written) = (BufWriter::new(stream), 0);
        let copy = || {
            let mut source = self.reading.snapshot(&open()?, &std::env::temp_dir())?;
            while let Some(entry) = source.next()? {
                lines::export_entry(written, &entry, &mut output)?;
                written += 1;
            }
            anyhow::Ok(source)
        };
        let copied = copy();
        let end = if copied.is_ok() { lines::export_end } else { lines::export_failure };
        let ended = output.write_all(end(written).as_bytes()).and_then(|()| output.flush());
        let source = copied?;
        ended?;
        if output.get_ref().metadata()?.is_file() {
            output.get_ref().sync_data()?;
        }
        Ok(source)
    }

    /// Returns how many keys it has, and how many records it lacks.
    fn write_file(&self, client: &Client) -> Result<(u64, u64)> {
        let (file, [partial, aside]) = (&self.file, draft::paths(&self.file));
        let checkpoint = file.with_added_extension("checkpoint");
        let mut checkpoint = Checkpoint::new(checkpoint, "export-checkpoint", client);
        if let Err(taken) = ensure_absent(file) {
            // A run that was killed after its rename has left its checkpoint, where `import` keeps one.
            if !partial.exists() && matches!(checkpoint.read_any(), Ok(Left::State(..))) {
                partial::remove(&aside)?;
                checkpoint.remove()?;
            }
            return Err(taken);
        }
        if !checkpoint.exists() {
            // The checkpoint comes first, so a partial file without one is somebody else's.
            ensure_absent(&partial).and_then(|()| ensure_absent(&aside))?;
            checkpoint.save(&()).with_context(|| format!("can't create {file:?}"))?;
        }
        checkpoint.read_any()?;
        let draft = Draft::open(file, (client, self.reading), &mut checkpoint)?;
        let counts =
            draft.finish(file).context("the export is incomplete; run the command again")?;
        checkpoint.remove().map(|()| counts)
    }
}

/// Whether it is a pipe or a device that no other user can have put there to receive the plaintext.
fn is_own_stream(found: &Metadata) -> bool {
    let is_stream = found.file_type().is_fifo() || found.file_type().is_char_device();
    is_stream && [0, rustix::process::geteuid().as_raw()].contains(&found.uid())
}

fn ensure_absent(path: &Path) -> Result<()> {
    ensure!(path.symlink_metadata().is_err(), "{path:?} exists, and an export never overwrites");
    Ok(())
}
