//! JSON Lines: one object a line, with `key` and `value`. Bytes that are not UTF-8 go in
//! `key_base64` or `value_base64` instead.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_client::{Entry, MAX_NAME, MAX_VALUE, Reason};
use serde::{Deserialize, Serialize};

/// Room for the longest name and value, with every byte escaped.
pub(super) const MAX_LINE: usize = 8 << 20;

#[derive(Serialize, Deserialize)]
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
}

/// One line, with its newline. Without a value, it has the key only.
pub(super) fn encode(name: Vec<u8>, value: Option<Vec<u8>>) -> Vec<u8> {
    let field = |bytes| match String::from_utf8(bytes) {
        Ok(text) => (Some(text), None),
        Err(error) => (None, Some(BASE64_STANDARD.encode(error.as_bytes()))),
    };
    let ((key, key_base64), (value, value_base64)) =
        (field(name), value.map_or((None, None), field));
    let line = Line { key, key_base64, value, value_base64 };
    let mut bytes = serde_json::to_vec(&line).expect("strings always serialize");
    bytes.push(b'\n');
    bytes
}

/// Parses a line, which may be blank.
pub(super) fn decode(line: &[u8]) -> Result<Option<Entry>> {
    ensure!(line.len() <= MAX_LINE, "the line is longer than {} MiB", MAX_LINE >> 20);
    let line = str::from_utf8(line).map_err(|_| anyhow!("the line is not UTF-8 text"))?;
    let line = line.trim_start_matches('\u{feff}').trim_ascii_end();
    if line.is_empty() {
        return Ok(None);
    }
    ensure!(
        line.trim_ascii_start().starts_with('{'),
        r#"expected a JSON object on each line, such as {{"key":"k","value":"v"}}"#
    );
    let line: Line = serde_json::from_str(line).map_err(|error| {
        let (message, column) = (error.to_string(), error.column());
        let cause = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
        anyhow!("{}, at column {column}", cause.replace(char::is_control, "?"))
    })?;
    let name = decode_field("key", line.key, line.key_base64)?;
    let value = decode_field("value", line.value, line.value_base64)?;
    ensure!(name.len() <= MAX_NAME, Reason::NameTooLong(name.len()));
    ensure!(value.len() <= MAX_VALUE, Reason::ValueTooLong(value.len()));
    Ok(Some(Entry { name, value }))
}

fn decode_field(field: &str, text: Option<String>, base64: Option<String>) -> Result<Vec<u8>> {
    match (text, base64) {
        (Some(text), None) => Ok(text.into()),
        (None, Some(base64)) => BASE64_STANDARD
            .decode(base64)
            .with_context(|| format!("`{field}_base64` is not base64")),
        _ => bail!("expected exactly one of `{field}` and `{field}_base64`"),
    }
}

/// Replaces `line` with the next line, or with enough of it to show that it is too long. Returns
/// false at the end.
pub(super) fn read(input: &mut impl BufRead, line: &mut Vec<u8>) -> std::io::Result<bool> {
    line.clear();
    Ok(input.take(MAX_LINE as u64 + 1).read_until(b'\n', line)? > 0)
}
