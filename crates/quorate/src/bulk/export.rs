//! `quorate list` and `quorate export`.

use std::ffi::OsString;
use std::fs::{File, OpenOptions};
use std::io::{BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::{Client, Entry, ScanPosition};

use super::checkpoint::Checkpoint;
use super::source::{Reading, Source};
use super::{Progress, lines, report};

/// Print the name of every key, in no useful order
#[derive(Debug, clap::Args)]
pub(crate) struct List {
    /// Print only names that start with this. Servers don't know names, so every key is still read
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: OsString,
    #[command(flatten)]
    reading: Reading,
}

impl List {
    pub(super) fn run(self, client: &Client, json: bool) -> Result<()> {
        let scan = self.reading.start(client, ScanPosition::default());
        print(scan, |Entry { name, .. }| match name.starts_with(self.prefix.as_encoded_bytes()) {
            false => Vec::new(),
            true if json => lines::encode(name, None),
            true => escaped_line(&name),
        })
    }
}

/// Escapes backslashes, control characters and bytes that are not UTF-8.
fn escaped_line(name: &[u8]) -> Vec<u8> {
    let mut line = Vec::with_capacity(name.len() + 1);
    for chunk in name.utf8_chunks() {
        for character in chunk.valid().chars() {
            let mut buffer = [0; 4];
            let bytes = character.encode_utf8(&mut buffer).as_bytes();
            if character.is_control() || character == '\\' {
                line.extend(bytes.escape_ascii());
            } else {
                line.extend(bytes);
            }
        }
        line.extend(chunk.invalid().escape_ascii());
    }
    line.push(b'\n');
    line
}

fn print(mut scan: Source, format: impl Fn(Entry) -> Vec<u8>) -> Result<()> {
    let mut output = BufWriter::new(std::io::stdout().lock());
    while let Some(entry) = scan.next()? {
        output.write_all(&format(entry))?;
    }
    Ok(output.flush()?)
}

/// Write every key and value as unencrypted JSON Lines. Run it again to resume
#[derive(Debug, clap::Args)]
pub(crate) struct Export {
    /// The file to create, or - for standard output
    file: PathBuf,
    #[command(flatten)]
    reading: Reading,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct State {
    position: ScanPosition,
    /// The durable length of the partial file.
    length: u64,
    keys: u64,
}

impl Export {
    pub(super) fn run(self, client: &Client, json: bool) -> Result<()> {
        let Self { file, reading } = self;
        if file == Path::new("-") {
            let scan = reading.start(client, ScanPosition::default());
            return print(scan, |entry| lines::encode(entry.name, Some(entry.value)));
        }
        ensure_absent(&file)?;
        let partial = file.with_added_extension("partial");
        let checkpoint = file.with_added_extension("checkpoint");
        let mut checkpoint = Checkpoint::new(checkpoint, "export-checkpoint", client);
        let saved = checkpoint.load()?;
        if saved.is_none() {
            // The checkpoint comes first, so a partial file without one is somebody else's.
            ensure_absent(&partial)?;
            checkpoint.save(&State::default()).with_context(|| format!("can't create {file:?}"))?;
        }
        let State { position, length, mut keys } = saved.unwrap_or_default();
        let mut output = BufWriter::new(reopen(&partial, length)?);

        let (mut scan, progress) = (reading.start(client, position), Progress::new());
        let unwritable = || format!("can't write {partial:?}");
        let ended = loop {
            let Entry { name, value } = match scan.next() {
                Ok(Some(entry)) => entry,
                ended => break ended,
            };
            output.write_all(&lines::encode(name, Some(value))).with_context(unwritable)?;
            progress.update(keys, || scan.position().progress());
            keys += 1;
            if checkpoint.is_due() {
                let length = sync(&mut output).with_context(unwritable)?;
                checkpoint.save(&State { position: scan.position(), length, keys })?;
            }
        };
        let length = sync(&mut output).with_context(unwritable)?;
        checkpoint.save(&State { position: scan.position(), length, keys })?;
        ended.context("the export is incomplete; run the command again to go on")?;
        drop(progress);
        quorate_files::rename_new(&partial, &file)
            .with_context(|| format!("can't create {file:?}"))?;
        checkpoint.remove()?;
        report(json, keys, format_args!("Exported {keys} keys to {file:?}."))
    }
}

fn ensure_absent(path: &Path) -> Result<()> {
    ensure!(path.symlink_metadata().is_err(), "{path:?} exists, and an export never overwrites");
    Ok(())
}

/// Opens the partial file, and drops what the last checkpoint does not cover.
fn reopen(path: &Path, length: u64) -> Result<File> {
    let opened = OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(path);
    let mut file = opened.with_context(|| format!("can't open {path:?}"))?;
    file.try_lock().with_context(|| format!("another export is writing {path:?}"))?;
    let whole = file.metadata()?.len() >= length;
    ensure!(whole, "{path:?} is shorter than its checkpoint says; delete both to start anew");
    file.set_len(length)?;
    file.seek(SeekFrom::End(0))?;
    Ok(file)
}

fn sync(output: &mut BufWriter<File>) -> std::io::Result<u64> {
    output.flush()?;
    output.get_ref().sync_data()?;
    output.stream_position()
}
