//! JSON Lines: one object a line, with `key` and `value`. Bytes that are not UTF-8 go in
//! `key_base64` or `value_base64` instead. A key that expires has `expires_at_us`.
//!
//! An export marks its first and last entries, so that one which was cut short can be told from a
//! file that somebody wrote. The marks are fields, so every line of a whole export is an entry.

use std::io::{BufRead, Read};

use anyhow::{Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_client::{Entry, MAX_NAME, MAX_VALUE, Reason};
use serde::{Deserialize, Serialize};

/// Room for the longest name and value, with every byte escaped.
pub(super) const MAX_LINE: usize = 8 << 20;

const INCOMPLETE: &str = "this export failed or was cut short; make a new one. To import a part of \
    an export on purpose, remove `export_start` from its first line";

/// The export of an empty namespace. Programs that read lines or JSON find nothing in it, yet it
/// differs from what a killed export leaves.
const EMPTY_EXPORT: &str = " ";

const NO_INPUT: &str = "the input is empty, so whatever was to write it failed or was killed. The \
    export of an empty namespace has one space";

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at_us: Option<u64>,
    #[serde(default, skip_serializing)]
    export_start: bool,
    #[serde(default, skip_serializing)]
    export_end: bool,
    #[serde(default, skip_serializing)]
    export_failed: bool,
}

/// One line, with its newline. Without a value, it has the key only.
pub(super) fn encode(name: Vec<u8>, value: Option<Vec<u8>>, deadline: Option<u64>) -> Vec<u8> {
    let field = |bytes| match String::from_utf8(bytes) {
        Ok(text) => (Some(text), None),
        Err(error) => (None, Some(BASE64_STANDARD.encode(error.as_bytes()))),
    };
    let ((key, key_base64), (value, value_base64)) =
        (field(name), value.map_or((None, None), field));
    let line =
        Line { key, key_base64, value, value_base64, expires_at_us: deadline, ..Line::default() };
    let mut bytes = serde_json::to_vec(&line).expect("strings always serialize");
    bytes.push(b'\n');
    bytes
}

/// What an export writes for an entry that follows `earlier` others. It leaves the line open, since
/// this one may be the last.
pub(super) fn export_entry(earlier: u64, Entry { name, value, deadline }: Entry) -> Vec<u8> {
    let line = encode(name, Some(value), deadline);
    let open = line.strip_suffix(b"}\n").expect("a line is an object");
    match earlier {
        0 => [open, br#","export_start":true"#].concat(),
        _ => [b"}\n", open].concat(),
    }
}

/// What follows the last of an export's `entries`.
pub(super) fn export_end(entries: u64) -> &'static str {
    if entries == 0 { EMPTY_EXPORT } else { ",\"export_end\":true}\n" }
}

/// What follows the `entries` of an export that has failed.
pub(super) fn export_failure(entries: u64) -> &'static str {
    if entries == 0 { "{\"export_failed\":true}\n" } else { "}\n{\"export_failed\":true}\n" }
}

/// Decodes a file's lines, and notices an export that is not whole. Exports may have been joined,
/// and their lines sorted.
#[derive(Default)]
pub(super) struct Decoder {
    has_input: bool,
    starts: u64,
    ends: u64,
}

impl Decoder {
    /// Parses a line, which may be blank. No error quotes a name or a value.
    pub(super) fn decode(&mut self, bytes: &[u8]) -> Result<Option<Entry>> {
        self.has_input = true;
        let is_torn = self.starts > self.ends && !bytes.ends_with(b"\n");
        let parsed =
            parse(bytes).map_err(|error| if is_torn { anyhow!(INCOMPLETE) } else { error });
        let Some(line) = parsed? else { return Ok(None) };
        ensure!(!line.export_failed, INCOMPLETE);
        self.starts += u64::from(line.export_start);
        self.ends += u64::from(line.export_end);
        let name = decode_field("key", line.key, line.key_base64)?;
        let value = decode_field("value", line.value, line.value_base64)?;
        ensure!(name.len() <= MAX_NAME, Reason::NameTooLong(name.len()));
        ensure!(value.len() <= MAX_VALUE, Reason::ValueTooLong(value.len()));
        Ok(Some(Entry { name, value, deadline: line.expires_at_us }))
    }

    /// Decodes a line only if it may have a mark, which is much faster.
    pub(super) fn skim(&mut self, bytes: &[u8]) -> Result<()> {
        self.has_input = true;
        let marks = ["\"export_start\"", "\"export_end\"", "\"export_failed\""];
        let text = str::from_utf8(bytes).unwrap_or_default();
        if text.contains("\"export_") && marks.iter().any(|mark| text.contains(mark)) {
            self.decode(bytes)?;
        }
        Ok(())
    }

    /// Call it after the last line.
    pub(super) fn finish(&self) -> Result<()> {
        ensure!(self.has_input, NO_INPUT);
        ensure!(self.starts <= self.ends, INCOMPLETE);
        Ok(())
    }
}

fn parse(line: &[u8]) -> Result<Option<Line>> {
    ensure!(line.len() <= MAX_LINE, "the line is longer than {} MiB", MAX_LINE >> 20);
    let line = str::from_utf8(line).map_err(|_| anyhow!("the line is not UTF-8 text"))?;
    let line = line.trim_start_matches('\u{feff}').trim_ascii_end();
    match line.trim_ascii_start().chars().next() {
        None => return Ok(None),
        Some('{') => {}
        Some('[') => bail!(
            "expected a JSON object on each line, and this is an array; `jq -c '.[]'` converts it"
        ),
        Some(_) => {
            bail!(r#"expected a JSON object on each line, such as {{"key":"k","value":"v"}}"#)
        }
    }
    serde_json::from_str(line).map(Some).map_err(|error| {
        if error.is_eof() {
            return anyhow!(
                "the object does not end on this line, so the file is cut short or indented. Each \
                 object needs one line, and `jq -c .` converts indented JSON"
            );
        }
        let (message, column) = (error.to_string(), error.column());
        let cause = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
        if cause == "trailing characters" {
            return anyhow!("the line goes on after its object; end each with LF or CRLF");
        }
        // The fields that mark an export are no help to somebody who is writing a file.
        let cause = quorate_files::without_data(cause);
        anyhow!("{}, at column {column}", cause.split(", `export_start`").next().unwrap_or(&cause))
    })
}

fn decode_field(field: &str, text: Option<String>, base64: Option<String>) -> Result<Vec<u8>> {
    match (text, base64) {
        (Some(text), None) => Ok(text.into()),
        (None, Some(base64)) => {
            BASE64_STANDARD.decode(base64).map_err(|_| anyhow!("`{field}_base64` is not base64"))
        }
        _ => bail!("expected exactly one of `{field}` and `{field}_base64`"),
    }
}

/// Replaces `line` with the next line, or with enough of it to show that it is too long. Returns
/// false at the end.
pub(super) fn read(input: &mut impl BufRead, line: &mut Vec<u8>) -> std::io::Result<bool> {
    line.clear();
    Ok(input.take(MAX_LINE as u64 + 1).read_until(b'\n', line)? > 0)
}
