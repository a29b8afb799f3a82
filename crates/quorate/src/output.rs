//! Writing for people. Results go to standard output, and everything else to standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;

/// Prints a result.
pub(crate) fn say(text: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}

/// Prints a result as `value` if `json` is set, and otherwise as `text`.
pub(crate) fn report(json: bool, value: serde_json::Value, text: impl Display) -> io::Result<()> {
    if json { say(value) } else { say(text) }
}

/// [`report`], for a command that has made a secret. If it has printed that, a pipe must get nothing else.
pub(crate) fn report_secret(
    (secret, json): (&Path, bool),
    value: serde_json::Value,
    text: impl Display,
) -> io::Result<()> {
    match (quorate_files::is_standard_stream(secret), json) {
        (false, _) => return report(json, value, text),
        (true, true) => note(value),
        (true, false) => note(text),
    }
    Ok(())
}

/// Prints progress or advice. A closed terminal must not end a change or a running cluster.
pub(crate) fn note(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Aligns rows in columns.
pub(crate) fn table(rows: &[Vec<String>]) -> String {
    let width = |column: usize| {
        rows.iter().filter_map(|row| Some(row.get(column)?.chars().count())).max().unwrap_or(0)
    };
    let widths: Vec<usize> = (0..rows.first().map_or(0, Vec::len)).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// "1 group", "2 groups".
pub(crate) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}
