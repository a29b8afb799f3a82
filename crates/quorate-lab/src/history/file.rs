//! Histories as JSON Lines.
//!
//! The first line names the format. Each other line is an [`Entry`] with an `id`, and replaces any
//! earlier line of the same file with that `id`. A recorder writes a write as `pending` before it
//! sends it, and again when it returns, so a killed recorder leaves a true history.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Entry, Outcome};

const HEADER: &str = r#"{"format":"quorate-history","version":1}"#;

#[derive(Serialize, Deserialize)]
struct Line {
    id: u64,
    #[serde(flatten)]
    entry: Entry,
}

/// Writes a history file.
#[derive(Debug)]
pub struct Writer(BufWriter<File>);

impl Writer {
    /// Creates the file, or empties it.
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut file = BufWriter::with_capacity(1 << 16, File::create(path)?);
        writeln!(file, "{HEADER}")?;
        file.flush()?;
        Ok(Self(file))
    }

    /// Buffers an entry, which replaces a pending one with the same `id`.
    pub fn record(&mut self, id: u64, entry: &Entry) -> io::Result<()> {
        serde_json::to_writer(&mut self.0, &Line { id, entry: *entry })?;
        self.0.write_all(b"\n")
    }

    /// Hands the buffer to the kernel. Call it between recording a pending write and sending it.
    pub fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Reads a history file. A last line that was cut short is left out.
pub fn read(path: &Path) -> anyhow::Result<Vec<Entry>> {
    let name = path.display();
    let mut file = BufReader::new(File::open(path).with_context(|| format!("can't open {name}"))?);
    let mut text = String::new();
    file.read_line(&mut text).with_context(|| format!("{name}:1"))?;
    ensure!(text.trim_end() == HEADER, "{name}:1: a history starts with {HEADER}");

    let mut entries = Vec::new();
    let mut pending = HashMap::new();
    for number in 2.. {
        text.clear();
        if file.read_line(&mut text).with_context(|| format!("{name}:{number}"))? == 0 {
            break;
        }
        let Line { id, entry } = match serde_json::from_str(&text) {
            Ok(line) => line,
            Err(_) if !text.ends_with('\n') || text.trim().is_empty() => continue,
            Err(error) => return Err(error).with_context(|| format!("{name}:{number}")),
        };
        ensure!(
            entry.outcome != Outcome::Done || entry.start <= entry.end,
            "{name}:{number}: the operation ends before it starts"
        );
        if entry.outcome == Outcome::Pending {
            pending.insert(id, entry);
        } else {
            pending.remove(&id);
            entries.push(entry);
        }
    }
    entries.extend(pending.into_values());
    Ok(entries)
}

/// Reads several history files, side by side.
pub fn read_all(paths: &[PathBuf]) -> anyhow::Result<Vec<Entry>> {
    let each: anyhow::Result<Vec<_>> = paths.par_iter().map(|path| read(path)).collect();
    Ok(each?.concat())
}

/// Entries as indented lines, each after a line break.
pub(super) fn indented(entries: &[Entry]) -> String {
    let line = |entry| serde_json::to_string(entry).expect("an entry is plain data");
    entries.iter().map(|entry| format!("\n  {}", line(entry))).collect()
}
