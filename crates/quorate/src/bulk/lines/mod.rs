//! JSON Lines: one object a line, with `key` and `value`. Bytes that are not UTF-8 go in
//! `key_base64` or `value_base64` instead. A key that expires has `expires_at_us`. A collection has
//! `hash`, `list`, `set` or `sorted_set` in place of `value`, or one of those with `_base64`.
//!
//! An export marks its first and last entries, and counts them, so that one which lacks lines can be told from a
//! file that somebody wrote. The marks are fields, so every line of a whole export is an entry.

mod long;

use std::collections::BTreeMap;
use std::io::{self, BufRead, Read, Write};

use anyhow::{Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_client::collections::Data;
use quorate_client::spooled::{Elements, SpooledList, Whole};
use quorate_client::{Content, Entry, MAX_NAME, MAX_VALUE, Reason};
use serde::{Deserialize, Serialize};

/// Room for the longest name and value, with every byte escaped. A list's line may be longer.
pub(super) const MAX_LINE: usize = 8 << 20;

pub(super) const CLOSE: &[u8] = b"}\n";
const START: &[u8] = br#","export_start":true"#;

const INCOMPLETE: &str = "this export failed or was cut short; make a new one. To import a part of \
    an export on purpose, remove `export_start` and `export_end` from its lines";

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
    hash: Option<BTreeMap<String, String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hash_base64: Option<BTreeMap<String, String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    list: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    list_base64: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    set: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    set_base64: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sorted_set: Option<BTreeMap<String, Score>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sorted_set_base64: Option<BTreeMap<String, Score>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at_us: Option<u64>,
    #[serde(skip_deserializing, skip_serializing_if = "std::ops::Not::not")]
    deleted: bool,
    #[serde(default, skip_serializing)]
    export_start: bool,
    #[serde(default, skip_serializing)]
    export_end: Option<End>,
    #[serde(default, skip_serializing)]
    export_failed: bool,
}

/// The mark on an export's last entry.
#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, expecting = "`export_end` must be the number of the export's keys")]
enum End {
    Keys(u64),
    /// Exports up to 0.4.0 have no count.
    Uncounted(bool),
}

/// JSON has no number for an infinity.
#[derive(Serialize, Deserialize)]
#[serde(expecting = r#"a score is a number with no quotes, "inf" or "-inf""#)]
enum Score {
    #[serde(rename = "inf")]
    Highest,
    #[serde(rename = "-inf")]
    Lowest,
    #[serde(untagged)]
    Finite(f64),
}

impl From<f64> for Score {
    fn from(score: f64) -> Self {
        match score {
            f64::INFINITY => Self::Highest,
            f64::NEG_INFINITY => Self::Lowest,
            _ => Self::Finite(score),
        }
    }
}

impl From<Score> for f64 {
    fn from(score: Score) -> Self {
        match score {
            Score::Highest => Self::INFINITY,
            Score::Lowest => Self::NEG_INFINITY,
            Score::Finite(score) => score,
        }
    }
}

type AsText<'a> = &'a dyn Fn(&[u8]) -> Option<String>;
type AsBytes<'a> = &'a dyn Fn(String) -> Result<Vec<u8>>;

/// A field and its `_base64` twin. `build` makes the first if all its bytes are UTF-8, and else the second.
fn encode_field<T>(build: impl Fn(AsText) -> Option<T>) -> (Option<T>, Option<T>) {
    match build(&|bytes| str::from_utf8(bytes).ok().map(String::from)) {
        None => (None, build(&|bytes| Some(BASE64_STANDARD.encode(bytes)))),
        text => (text, None),
    }
}

/// Makes something of each of a field and its `_base64` twin that is present.
fn decode_field<T, U>(
    field: &str,
    (text, base64): (Option<T>, Option<T>),
    build: impl Fn(T, AsBytes) -> Result<U>,
) -> Result<Vec<U>> {
    let decode =
        |text| BASE64_STANDARD.decode(text).map_err(|_| anyhow!("`{field}_base64` is not base64"));
    let text = text.map(|it| build(it, &|text| Ok(text.into())));
    text.into_iter().chain(base64.map(|it| build(it, &decode))).collect()
}

impl Line {
    fn with_key(mut self, name: &[u8]) -> Self {
        (self.key, self.key_base64) = encode_field(|text| text(name));
        self
    }

    fn of(data: Data) -> Self {
        let mut line = Self::default();
        let all =
            |items: Vec<Vec<u8>>| encode_field(|text| items.iter().map(|it| text(it)).collect());
        match data {
            Data::String(bytes) => {
                (line.value, line.value_base64) = encode_field(|text| text(&bytes))
            }
            Data::List(elements) => (line.list, line.list_base64) = all(elements),
            Data::Set(members) => (line.set, line.set_base64) = all(members),
            Data::Hash(fields) => {
                (line.hash, line.hash_base64) = encode_field(|text| {
                    fields.iter().map(|(name, value)| text(name).zip(text(value))).collect()
                });
            }
            Data::SortedSet(members) => {
                (line.sorted_set, line.sorted_set_base64) = encode_field(|text| {
                    members
                        .iter()
                        .map(|(name, score)| Some((text(name)?, (*score).into())))
                        .collect()
                });
            }
        }
        line
    }

    fn into_entry(self) -> Result<Entry> {
        let names = decode_field("key", (self.key, self.key_base64), |text, bytes| bytes(text))?;
        let Ok([name]) = <[_; 1]>::try_from(names) else {
            bail!("expected exactly one of `key` and `key_base64`")
        };
        ensure!(name.len() <= MAX_NAME, Reason::NameTooLong(name.len()));
        let all = |items: Vec<String>, bytes: AsBytes| {
            items.into_iter().map(bytes).collect::<Result<_>>()
        };
        let values = [
            decode_field("value", (self.value, self.value_base64), |text, bytes| {
                let value = bytes(text)?;
                ensure!(value.len() <= MAX_VALUE, Reason::ValueTooLong(value.len()));
                Ok(Data::String(value))
            })?,
            decode_field("list", (self.list, self.list_base64), |it, bytes| {
                all(it, bytes).map(Data::List)
            })?,
            decode_field("set", (self.set, self.set_base64), |it, bytes| {
                all(it, bytes).map(Data::Set)
            })?,
            decode_field("hash", (self.hash, self.hash_base64), |fields, bytes| {
                let fields =
                    fields.into_iter().map(|(name, value)| Ok((bytes(name)?, bytes(value)?)));
                fields.collect::<Result<_>>().map(Data::Hash)
            })?,
            decode_field(
                "sorted_set",
                (self.sorted_set, self.sorted_set_base64),
                |members, bytes| {
                    let members =
                        members.into_iter().map(|(name, score)| Ok((bytes(name)?, score.into())));
                    members.collect::<Result<_>>().map(Data::SortedSet)
                },
            )?,
        ];
        let mut values = values.into_iter().flatten();
        let (Some(data), None) = (values.next(), values.next()) else {
            bail!(
                "expected exactly one of `value` and `value_base64`, or of `hash`, `list`, `set` and \
                 `sorted_set` for a collection"
            )
        };
        let Content { kind, bytes, .. } = data.encode()?;
        Ok(Entry { name, kind, value: bytes, deadline: self.expires_at_us })
    }

    fn into_bytes(self) -> Vec<u8> {
        let mut bytes = serde_json::to_vec(&self).expect("strings always serialize");
        bytes.push(b'\n');
        bytes
    }
}

/// An object with the one field that a line has for this value.
pub(crate) fn value_as_json(data: Data) -> serde_json::Value {
    serde_json::json!(Line::of(data))
}

/// Writes the line that `get --json` prints for a list.
pub(crate) fn write_found_list(list: &SpooledList, output: &mut impl Write) -> Result<()> {
    long::write(&list.elements, br#"{"found":true"#, output)?;
    Ok(output.write_all(CLOSE)?)
}

/// Writes one line, with its newline. A collection has been checked for damage.
pub(super) fn write(entry: &Whole, output: &mut impl Write) -> Result<()> {
    write_open(entry, output)?;
    Ok(output.write_all(CLOSE)?)
}

/// The same, for the elements that follow the first `kept` of a list.
pub(super) fn write_tail(kept: usize, rest: &Whole, output: &mut impl Write) -> Result<()> {
    write_open(rest, output)?;
    write!(output, r#","list_from":{kept}"#)?;
    Ok(output.write_all(CLOSE)?)
}

/// Writes a line without the object's end.
fn write_open(entry: &Whole, output: &mut impl Write) -> Result<()> {
    let line = match entry {
        Whole::Spooled(_) => Line::default(),
        Whole::InMemory(Entry { kind, value, deadline, .. }) => {
            let data = Data::decode(*kind, value.clone()).expect("it has been checked");
            Line { expires_at_us: *deadline, ..Line::of(data) }
        }
    };
    let line = line.with_key(entry.name()).into_bytes();
    let start = line.strip_suffix(CLOSE).expect("a line is an object");
    let Whole::Spooled(list) = entry else { return Ok(output.write_all(start)?) };
    long::write(&list.elements, start, output)?;
    Ok(list.deadline.map_or(Ok(()), |deadline| write!(output, r#","expires_at_us":{deadline}"#))?)
}

/// A line that has only a key.
pub(super) fn encode_name(name: &[u8]) -> Vec<u8> {
    Line::default().with_key(name).into_bytes()
}

/// The line of a key that has been deleted.
pub(super) fn encode_deletion(name: &[u8]) -> Vec<u8> {
    Line { deleted: true, ..Line::default().with_key(name) }.into_bytes()
}

/// Writes an export's entry that follows `earlier` others. It leaves the line open, since this one may be
/// the last.
pub(super) fn export_entry(earlier: u64, entry: &Whole, output: &mut impl Write) -> Result<()> {
    output.write_all(if earlier == 0 { b"" } else { CLOSE })?;
    write_open(entry, output)?;
    Ok(output.write_all(if earlier == 0 { START } else { b"" })?)
}

/// Copies a whole line of an export to the place after `earlier` others, which is no later than the one it had.
pub(super) fn export_again(earlier: u64, line: &[u8], output: &mut Vec<u8>) {
    let open = line.strip_suffix(CLOSE).unwrap_or(line);
    let start = if earlier == 0 && !open.ends_with(START) { START } else { b"" };
    [open, start, CLOSE].into_iter().for_each(|it| output.extend_from_slice(it));
}

/// The name in a line that an export has written.
pub(super) fn name_in(line: &[u8]) -> Option<Vec<u8>> {
    let text = |rest| serde_json::Deserializer::from_slice(rest).into_iter::<String>().next()?.ok();
    match line.strip_prefix(br#"{"key":"#) {
        Some(rest) => text(rest).map(String::into_bytes),
        None => BASE64_STANDARD.decode(text(line.strip_prefix(br#"{"key_base64":"#)?)?).ok(),
    }
}

/// What follows the last of an export's `entries`.
pub(super) fn export_end(entries: u64) -> String {
    if entries == 0 { EMPTY_EXPORT.into() } else { format!(",\"export_end\":{entries}}}\n") }
}

/// What follows the `entries` of an export that has failed.
pub(super) fn export_failure(entries: u64) -> String {
    [if entries == 0 { "" } else { "}\n" }, "{\"export_failed\":true}\n"].concat()
}

/// Decodes a file's lines, and notices an export that is not whole. Exports may have been joined,
/// and their lines sorted.
#[derive(Default)]
pub(super) struct Decoder {
    has_input: bool,
    starts: u64,
    ends: u64,
    /// How many entries it has met, and how many the exports' ends have counted.
    entries: u64,
    counted: u64,
}

impl Decoder {
    /// Parses a line, which may be blank, from its [start](read) and its [rest](Rest). No error quotes a name or
    /// a value.
    pub(super) fn decode(&mut self, start: &[u8], rest: impl Read) -> Result<Option<Whole>> {
        self.note_input(start);
        let parsed = parse(start, rest, self.is_in_an_export())?;
        let Some((line, elements)) = parsed else { return Ok(None) };
        ensure!(!line.export_failed, INCOMPLETE);
        self.starts += u64::from(line.export_start);
        self.ends +=
            u64::from(matches!(line.export_end, Some(End::Keys(_) | End::Uncounted(true))));
        if let Some(End::Keys(keys)) = line.export_end {
            self.counted = self.counted.saturating_add(keys);
        }
        self.entries += 1;
        let entry = line.into_entry()?;
        Ok(Some(match elements {
            None => Whole::InMemory(entry),
            Some(elements) => Whole::spooled(entry.name, entry.deadline, elements),
        }))
    }

    /// Decodes a line only if it may have a mark, which is much faster.
    pub(super) fn skim(&mut self, bytes: &[u8], rest: impl Read) -> Result<()> {
        self.note_input(bytes);
        let marks = ["\"export_start\"", "\"export_end\"", "\"export_failed\""];
        let text = str::from_utf8(bytes).unwrap_or_default();
        let is_marked = text.contains("\"export_") && marks.iter().any(|mark| text.contains(mark));
        if is_marked || bytes.len() > MAX_LINE {
            self.decode(bytes, rest)?;
        } else {
            self.entries += u64::from(bytes.contains(&b'{'));
        }
        Ok(())
    }

    /// A shell's `echo` gives a newline for nothing.
    fn note_input(&mut self, line: &[u8]) {
        self.has_input |= line.iter().any(|byte| b" {".contains(byte));
    }

    /// How many exports have begun.
    pub(super) fn exports(&self) -> u64 {
        self.starts
    }

    /// Whether the entries that it meets next belong to an export that has begun.
    pub(super) fn is_in_an_export(&self) -> bool {
        self.starts > self.ends
    }

    /// Call it after the last line.
    pub(super) fn finish(&self) -> Result<()> {
        ensure!(self.has_input, NO_INPUT);
        ensure!(self.starts <= self.ends, INCOMPLETE);
        ensure!(
            self.counted <= self.entries,
            "this export has lost {} of its {} lines; make a new one. To import a part of an export \
             on purpose, remove `export_start` and `export_end` from its lines",
            self.counted - self.entries,
            self.counted
        );
        Ok(())
    }
}

/// A line that ends too soon `in_export` shows that the export was cut short.
fn parse(
    start: &[u8],
    rest: impl Read,
    in_export: bool,
) -> Result<Option<(Line, Option<Elements>)>> {
    ensure!(!is_too_long(start), "the line is longer than {} MiB", MAX_LINE >> 20);
    let unless_torn =
        |is_torn, error| if in_export && is_torn { anyhow!(INCOMPLETE) } else { error };
    if start.len() <= MAX_LINE {
        let line =
            parse_short(start).map_err(|error| unless_torn(!start.ends_with(b"\n"), error))?;
        return Ok(line.map(|line| (line, None)));
    }
    let start = start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(start);
    let parsed = long::parse(start.chain(rest), MAX_LINE);
    parsed.map(Some).map_err(|error| unless_torn(error.is_eof(), explain(&error)))
}

fn parse_short(line: &[u8]) -> Result<Option<Line>> {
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
    serde_json::from_str(line).map(Some).map_err(|error| explain(&error))
}

fn explain(error: &serde_json::Error) -> anyhow::Error {
    if error.is_io() {
        return anyhow!("{error}");
    } else if error.is_eof() {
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
}

/// Replaces `start` with the next line, or with enough of it to show that it is longer than [`MAX_LINE`].
/// Returns false at the end.
pub(super) fn read(input: &mut impl BufRead, start: &mut Vec<u8>) -> io::Result<bool> {
    start.clear();
    Ok(input.take(MAX_LINE as u64 + 1).read_until(b'\n', start)? > 0)
}

/// What [`read`] has left of a line.
pub(super) struct Rest<R>(Option<R>);

impl<R: BufRead> Rest<R> {
    pub(super) fn after(start: &[u8], input: R) -> Self {
        Self((start.len() > MAX_LINE && !start.ends_with(b"\n")).then_some(input))
    }
}

impl<R: BufRead> Read for Rest<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(input) = &mut self.0 else { return Ok(0) };
        let mut piece = Vec::new();
        input.take(buffer.len() as u64).read_until(b'\n', &mut piece)?;
        self.0.take_if(|_| piece.ends_with(b"\n"));
        piece.as_slice().read(buffer)
    }
}

/// Whether a line, or the start of one, has passed the limit without beginning a list.
pub(super) fn is_too_long(line: &[u8]) -> bool {
    let has = |field: &str| line[..MAX_LINE].windows(field.len()).any(|it| it == field.as_bytes());
    line.len() > MAX_LINE && !has("\"list\"") && !has("\"list_base64\"")
}
