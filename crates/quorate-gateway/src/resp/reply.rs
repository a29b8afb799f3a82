//! Replies, and their encoding in RESP2 and RESP3.

use std::borrow::Cow;
use std::fmt::Display;

use bytes::Bytes;

/// phpredis reads no more of an error to `EXEC`, and takes the rest for the next reply.
const MAX_ERROR: usize = 250;

/// The version of RESP that a connection has chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Protocol {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Reply {
    Status(&'static str),
    /// A code in capitals, a space and a message.
    Error(String),
    Integer(i64),
    Bulk(Bytes),
    Null,
    NullArray,
    Array(Vec<Reply>),
    Set(Vec<Reply>),
    Map(Vec<(Cow<'static, str>, Reply)>),
    /// Text for people to read as it is.
    Verbatim(String),
    /// An array that breaks off after this text, which is no item. The connection must then close. A strict
    /// parser fails at the text, and a lenient one at the end of the input.
    Broken(String),
}

impl Reply {
    pub(crate) const OK: Self = Self::Status("OK");

    /// An error under Redis's general code. Such a command has changed nothing.
    pub(crate) fn error(message: impl Display) -> Self {
        Self::Error(format!("ERR {message}"))
    }

    pub(crate) fn not_an_integer() -> Self {
        Self::error("value is not an integer or out of range")
    }

    pub(crate) fn syntax_error() -> Self {
        Self::error("syntax error")
    }

    pub(crate) fn wrong_arity(command: &str) -> Self {
        Self::error(format_args!("wrong number of arguments for '{command}' command"))
    }

    pub(crate) fn text(text: &'static str) -> Self {
        Self::Bulk(text.into())
    }

    pub(crate) fn optional(value: Option<Bytes>) -> Self {
        value.map_or(Self::Null, Self::Bulk)
    }

    /// Roughly how many bytes it holds on the heap.
    pub(crate) fn size(&self) -> usize {
        let nested = |reply: &Self| size_of::<Self>() + reply.size();
        match self {
            Self::Status(_) | Self::Integer(_) | Self::Null | Self::NullArray => 0,
            Self::Error(text) | Self::Verbatim(text) | Self::Broken(text) => text.len(),
            Self::Bulk(bytes) => bytes.len(),
            Self::Array(items) | Self::Set(items) => items.iter().map(nested).sum(),
            Self::Map(pairs) => pairs.iter().map(|(_, value)| nested(value)).sum(),
        }
    }

    /// Encodes it up to an array's items, and returns those, so that each can be freed in its turn.
    pub(crate) fn encode_head(self, protocol: Protocol, out: &mut Vec<u8>) -> Vec<Self> {
        if let Self::Array(items) = self {
            header(b'*', items.len(), out);
            return items;
        }
        self.encode(protocol, out);
        Vec::new()
    }

    pub(crate) fn encode(&self, protocol: Protocol, out: &mut Vec<u8>) {
        let resp3 = protocol == Protocol::Resp3;
        match self {
            Self::Status(text) => line(b'+', text.as_bytes(), out),
            Self::Error(text) => line(b'-', one_line(text).as_bytes(), out),
            Self::Broken(text) => {
                // phpredis takes each stray byte for an item.
                header(b'*', text.len() + 4, out);
                line(b'?', one_line(text).as_bytes(), out);
            }
            Self::Integer(number) => header(b':', *number, out),
            Self::Bulk(bytes) => blob(b'$', bytes, out),
            Self::Null | Self::NullArray if resp3 => out.extend_from_slice(b"_\r\n"),
            Self::Null => out.extend_from_slice(b"$-1\r\n"),
            Self::NullArray => out.extend_from_slice(b"*-1\r\n"),
            Self::Array(items) | Self::Set(items) => {
                let kind = if resp3 && matches!(self, Self::Set(_)) { b'~' } else { b'*' };
                header(kind, items.len(), out);
                items.iter().for_each(|item| item.encode(protocol, out));
            }
            Self::Map(pairs) => {
                let (kind, per_pair) = if resp3 { (b'%', 1) } else { (b'*', 2) };
                header(kind, pairs.len() * per_pair, out);
                for (name, value) in pairs {
                    blob(b'$', name.as_bytes(), out);
                    value.encode(protocol, out);
                }
            }
            Self::Verbatim(text) if resp3 => blob(b'=', format!("txt:{text}").as_bytes(), out),
            Self::Verbatim(text) => blob(b'$', text.as_bytes(), out),
        }
    }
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

/// A user's bytes, shortened and escaped for an error message.
pub(crate) fn quote(bytes: &[u8]) -> String {
    format!("'{}'", bytes[..bytes.len().min(128)].escape_ascii())
}
