//! Replies, and their encoding in RESP2 and RESP3.

use std::fmt::Display;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_protocol::record::MAX_VALUE;

/// phpredis reads no more of an error to `EXEC`, and takes the rest for the next reply.
const MAX_ERROR: usize = 250;
const LACKS_PAGES: &str = "NOTAPPLIED the pages of the list have not been read";
const PAST_LIMIT: &str = "NOTAPPLIED ";

/// The version of RESP that a connection has chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// What a connection begins with.
    #[default]
    Resp2 = 2,
    /// What `HELLO 3` chooses.
    Resp3 = 3,
}

/// A reply in the terms of RESP3. In RESP2 each variant is sent as Redis sends it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// Text with no line break in it.
    Status(Bytes),
    /// A code in capitals, a space and a message.
    Error(String),
    /// A whole number.
    Integer(i64),
    /// In RESP2 a string, spelled by [`format_double`].
    Double(#[borsh(serialize_with = "write_bits", deserialize_with = "read_bits")] f64),
    /// In RESP2 the integer 1 or 0.
    Boolean(bool),
    /// Decimal digits, which in RESP2 are a string.
    BigNumber(Bytes),
    /// A string.
    Bulk(Bytes),
    /// No string.
    Null,
    /// No array.
    NullArray,
    /// Items in order.
    Array(Vec<Reply>),
    /// In RESP2 an array.
    Set(Vec<Reply>),
    /// In RESP2 an array in which each name is followed by its value.
    Map(Vec<(Reply, Reply)>),
    /// An array of arrays of two, which in RESP2 is flat like a map.
    Pairs(Vec<(Reply, Reply)>),
    /// Text for people to read as it is.
    Verbatim(String),
}

impl Reply {
    /// The usual status.
    pub const OK: Self = Self::status("OK");

    /// A fixed status.
    pub const fn status(text: &'static str) -> Self {
        Self::Status(Bytes::from_static(text.as_bytes()))
    }

    /// A number of things.
    pub fn count(count: usize) -> Self {
        Self::Integer(count as i64)
    }

    /// The error for a key that holds another kind of value than the command needs.
    pub fn wrong_type() -> Self {
        Self::Error("WRONGTYPE Operation against a key holding the wrong kind of value".into())
    }

    /// The error for a stored collection that no client would have written.
    pub fn damaged() -> Self {
        Self::Error(
            "DAMAGED the key's collection can't be read; delete or overwrite the key".into(),
        )
    }

    /// The error for a limit that Redis lacks. Its code is not `ERR`, for which phpredis would only
    /// return `false`.
    pub(crate) fn past_limit(message: impl Display) -> Self {
        Self::Error(format!("{PAST_LIMIT}{message}"))
    }

    /// Whether it is the error for a limit that Redis lacks.
    pub fn is_past_limit(&self) -> bool {
        matches!(self, Self::Error(text) if text.starts_with(PAST_LIMIT))
            || *self == crate::too_distant()
    }

    /// The error for a change that a collection has no room for.
    pub fn too_large() -> Self {
        Self::past_limit(format_args!(
            "the collection would be longer than {MAX_VALUE} bytes; use several keys"
        ))
    }

    pub(crate) fn lacks_pages() -> Self {
        Self::Error(LACKS_PAGES.into())
    }

    /// Whether its command must run again, once some [`Pages`](crate::Pages) have been fetched.
    pub fn is_lack_of_pages(&self) -> bool {
        matches!(self, Self::Error(text) if text == LACKS_PAGES)
    }

    pub(crate) fn no_such_key() -> Self {
        Self::error("no such key")
    }

    pub(crate) fn not_a_float() -> Self {
        Self::error("value is not a valid float")
    }

    pub(crate) fn overflow() -> Self {
        Self::error("increment or decrement would overflow")
    }

    /// An error under Redis's general code. Such a command has changed nothing.
    pub fn error(message: impl Display) -> Self {
        Self::Error(format!("ERR {message}"))
    }

    /// The error for an argument or a value that should be an integer.
    pub fn not_an_integer() -> Self {
        Self::error("value is not an integer or out of range")
    }

    /// The error for an unknown or misplaced option.
    pub fn syntax_error() -> Self {
        Self::error("syntax error")
    }

    /// The error for too many or too few arguments.
    pub fn wrong_arity(command: &str) -> Self {
        Self::error(format_args!("wrong number of arguments for '{command}' command"))
    }

    /// A fixed string.
    pub fn text(text: &'static str) -> Self {
        Self::Bulk(text.into())
    }

    /// A string or null.
    pub fn optional(value: Option<Bytes>) -> Self {
        value.map_or(Self::Null, Self::Bulk)
    }

    /// Roughly how many bytes it holds on the heap.
    pub fn size(&self) -> usize {
        let nested = |reply: &Self| size_of::<Self>() + reply.size();
        match self {
            Self::Integer(_) | Self::Double(_) | Self::Boolean(_) => 0,
            Self::Null | Self::NullArray => 0,
            Self::Error(text) | Self::Verbatim(text) => text.len(),
            Self::Status(bytes) | Self::BigNumber(bytes) | Self::Bulk(bytes) => bytes.len(),
            Self::Array(items) | Self::Set(items) => items.iter().map(nested).sum(),
            Self::Map(pairs) | Self::Pairs(pairs) => {
                pairs.iter().map(|(first, second)| nested(first) + nested(second)).sum()
            }
        }
    }

    /// Encodes it up to an array's items, and returns those, so that each can be freed in its turn.
    pub fn encode_head(self, protocol: Protocol, out: &mut Vec<u8>) -> Vec<Self> {
        if let Self::Array(items) = self {
            header(b'*', items.len(), out);
            return items;
        }
        self.encode(protocol, out);
        Vec::new()
    }

    /// Appends its encoding to `out`.
    pub fn encode(&self, protocol: Protocol, out: &mut Vec<u8>) {
        let resp3 = protocol == Protocol::Resp3;
        match self {
            Self::Status(text) => line(b'+', text, out),
            Self::Error(text) => line(b'-', one_line(text).as_bytes(), out),
            Self::Integer(number) => header(b':', *number, out),
            Self::Double(number) if resp3 => line(b',', format_double(*number).as_bytes(), out),
            Self::Double(number) => blob(b'$', format_double(*number).as_bytes(), out),
            Self::Boolean(is_true) if resp3 => line(b'#', if *is_true { b"t" } else { b"f" }, out),
            Self::Boolean(is_true) => header(b':', u8::from(*is_true), out),
            Self::BigNumber(digits) if resp3 => line(b'(', digits, out),
            Self::Bulk(bytes) | Self::BigNumber(bytes) => blob(b'$', bytes, out),
            Self::Null | Self::NullArray if resp3 => out.extend_from_slice(b"_\r\n"),
            Self::Null => out.extend_from_slice(b"$-1\r\n"),
            Self::NullArray => out.extend_from_slice(b"*-1\r\n"),
            Self::Array(items) | Self::Set(items) => {
                let kind = if resp3 && matches!(self, Self::Set(_)) { b'~' } else { b'*' };
                header(kind, items.len(), out);
                items.iter().for_each(|item| item.encode(protocol, out));
            }
            Self::Map(pairs) | Self::Pairs(pairs) => {
                let is_nested = resp3 && matches!(self, Self::Pairs(_));
                let kind = if resp3 && !is_nested { b'%' } else { b'*' };
                header(kind, pairs.len() * if resp3 { 1 } else { 2 }, out);
                for (first, second) in pairs {
                    if is_nested {
                        header(b'*', 2, out);
                    }
                    first.encode(protocol, out);
                    second.encode(protocol, out);
                }
            }
            Self::Verbatim(text) if resp3 => blob(b'=', format!("txt:{text}").as_bytes(), out),
            Self::Verbatim(text) => blob(b'$', text.as_bytes(), out),
        }
    }
}

/// Borsh refuses a NaN, which a script may return.
fn write_bits(number: &f64, writer: &mut impl io::Write) -> io::Result<()> {
    number.to_bits().serialize(writer)
}

fn read_bits(reader: &mut impl io::Read) -> io::Result<f64> {
    u64::deserialize_reader(reader).map(f64::from_bits)
}

/// An error's text as it is sent. A long one loses its middle, since its end says how to go on.
fn one_line(text: &str) -> String {
    // A cause can quote a replica, and a line break in it would forge a reply.
    let mut text = text.replace(char::is_control, " ");
    if text.len() > MAX_ERROR {
        let kept = (MAX_ERROR - "...".len()) / 2;
        let middle = text.floor_char_boundary(kept)..text.ceil_char_boundary(text.len() - kept);
        text.replace_range(middle, "...");
    }
    text
}

fn line(kind: u8, text: &[u8], out: &mut Vec<u8>) {
    out.push(kind);
    out.extend_from_slice(text);
    out.extend_from_slice(b"\r\n");
}

fn header(kind: u8, number: impl itoa::Integer, out: &mut Vec<u8>) {
    line(kind, itoa::Buffer::new().format(number).as_bytes(), out);
}

fn blob(kind: u8, bytes: &[u8], out: &mut Vec<u8>) {
    header(kind, bytes.len(), out);
    out.reserve(bytes.len() + 2);
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}

/// Spells a double as Redis does: the fewest digits that read back as it, with an exponent if it is
/// very large or small.
pub fn format_double(number: f64) -> String {
    const LARGEST_INTEGER: f64 = (1u64 << 62) as f64;
    if number.fract() == 0.0 && number != 0.0 && number.abs() <= LARGEST_INTEGER {
        return itoa::Buffer::new().format(number as i64).into();
    }
    let scientific = format!("{number:e}");
    let Some((mantissa, exponent)) = scientific.split_once('e') else {
        return scientific.to_lowercase();
    };
    let exponent: i32 = exponent.parse().expect("Rust wrote it");
    let digits = mantissa.bytes().filter(u8::is_ascii_digit).count() as i32;
    match digits - 1 - exponent {
        -7..7 => number.to_string(),
        7.. if exponent.abs() < 4 => number.to_string(),
        _ => format!("{mantissa}e{exponent:+}"),
    }
}
