//! What a key holds, and the plaintexts of earlier releases, which are only read. Today's is
//! [`Plaintext`](crate::transactions::plaintext::Plaintext).
//!
//! Version 2 is the value, the name, the optional fields, zeros up to a size class, and a trailer.
//! Version 1 is the value, the name, the name's length, a delete flag and the version.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::Reason;
use crate::transactions::upgrade::OldId;
pub use quorate_protocol::padding::MAX_ANNOTATION;
use quorate_protocol::record::{MAX_NAME, MAX_VALUE};
use quorate_protocol::time::Micros;

const FORMAT: u8 = 2;

/// The trailer's flags, which say which optional fields follow the name, in this order.
const DEADLINE: u8 = 1;
const MARK: u8 = 2;
const INTENT: u8 = 4;
const ANNOTATION: u8 = 8;

/// The set of names that a key belongs to. Only [`Space::User`] is open to applications.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Space {
    /// The keys of applications.
    User = 0,
    /// The records that hold the decisions of unfinished transactions, and the roster of gateways.
    Status = 1,
    /// The records that say that a transaction committed, if its owner did not see it through.
    Receipt = 2,
}

/// What a content's bytes stand for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[non_exhaustive]
pub enum Kind {
    /// The bytes are the value.
    #[default]
    String = 1,
    /// Fields with values. Only `quorate-commands` knows the encoding of this and the other collections.
    Hash = 2,
    /// Elements in order.
    List = 3,
    /// Members, each once.
    Set = 4,
    /// Members with scores.
    SortedSet = 5,
    /// A record that a long list keeps beside its key, and that no call shows.
    #[doc(hidden)]
    Hidden = 128,
}

impl Kind {
    /// What Redis's `TYPE` calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::String => "string",
            Self::Hash => "hash",
            Self::List => "list",
            Self::Set => "set",
            Self::SortedSet => "zset",
            Self::Hidden => "hidden",
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::SortedSet { "sorted set" } else { self.name() })
    }
}

/// What a key holds, unless it is absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Content<B = Vec<u8>> {
    /// What the bytes stand for.
    pub kind: Kind,
    /// When the key expires, since the Unix epoch.
    pub deadline: Option<Micros>,
    /// The value.
    pub bytes: B,
}

impl<B: AsRef<[u8]>> Content<B> {
    /// A string that never expires.
    pub fn string(bytes: B) -> Self {
        Self { kind: Kind::String, deadline: None, bytes }
    }

    /// The same content, borrowed.
    pub fn borrowed(&self) -> Content<&[u8]> {
        Content { kind: self.kind, deadline: self.deadline, bytes: self.bytes.as_ref() }
    }

    /// The same content, copied.
    pub fn owned(&self) -> Content {
        Content { kind: self.kind, deadline: self.deadline, bytes: self.bytes.as_ref().to_vec() }
    }
}

/// A key's content, and what its writers keep beside that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Annotated {
    /// `None` for an absent key.
    pub content: Option<Content>,
    /// Up to [`MAX_ANNOTATION`] bytes that no read shows, and that outlast a delete or an expiry. A write
    /// that gives none keeps the key's.
    pub annotation: Vec<u8>,
}

impl From<Option<Content>> for Annotated {
    fn from(content: Option<Content>) -> Self {
        Self { content, annotation: Vec::new() }
    }
}

/// Status records of 0.3.0 have the content alone, whose first byte is 0 or 1.
const ANNOTATED: u8 = 2;

impl BorshSerialize for Annotated {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.annotation.is_empty() {
            (ANNOTATED, &self.annotation).serialize(writer)?;
        }
        self.content.serialize(writer)
    }
}

impl BorshDeserialize for Annotated {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            ANNOTATED => <_>::deserialize_reader(reader)
                .map(|(annotation, content)| Self { content, annotation }),
            first => Option::deserialize_reader(&mut io::Read::chain(&[first][..], reader))
                .map(Self::from),
        }
    }
}

impl<B> Content<B> {
    /// The same content, with its value in another form.
    pub fn map<C>(self, convert: impl FnOnce(B) -> C) -> Content<C> {
        Content { kind: self.kind, deadline: self.deadline, bytes: convert(self.bytes) }
    }

    /// The value, for a caller that expects a string.
    pub fn into_string(self) -> Result<B, Reason> {
        if self.kind == Kind::String { Ok(self.bytes) } else { Err(Reason::WrongKind(self.kind)) }
    }
}

/// A key's name, and what the key holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope<'a> {
    /// The space of the name.
    pub space: Space,
    /// The key's name.
    pub name: &'a [u8],
    /// `None` after a delete. Under an intent, this is the content from before the transaction.
    pub content: Option<Content<&'a [u8]>>,
    /// The nonce of the last transaction that wrote the key. Updates keep it, and a put clears it.
    pub mark: Option<u64>,
    /// The transaction that has locked the key.
    pub intent: Option<OldId>,
    /// See [`Annotated::annotation`].
    pub annotation: &'a [u8],
}

impl<'a> Envelope<'a> {
    fn plain(name: &'a [u8], value: Option<&'a [u8]>) -> Self {
        let content = value.map(Content::string);
        Self { space: Space::User, name, content, mark: None, intent: None, annotation: &[] }
    }

    /// Reads a plaintext, unless no client may write it, or its space, kind or flags are unknown.
    pub fn decode(plaintext: &'a [u8]) -> Option<Self> {
        let envelope = match plaintext.last()? {
            1 => Self::decode_version_1(plaintext),
            &FORMAT => Self::decode_version_2(plaintext),
            _ => None,
        }?;
        let value = envelope.content.map_or(0, |content| content.bytes.len());
        let fits = envelope.name.len() <= MAX_NAME
            && value <= MAX_VALUE
            && envelope.annotation.len() <= MAX_ANNOTATION;
        fits.then_some(envelope)
    }

    fn decode_version_1(plaintext: &'a [u8]) -> Option<Self> {
        let (body, &[low, high, deleted, _]) = plaintext.split_last_chunk()?;
        let name_length = u16::from_le_bytes([low, high]).into();
        match (deleted, body.split_at(body.len().checked_sub(name_length)?)) {
            (0, (value, name)) => Some(Self::plain(name, Some(value))),
            (1, ([], name)) => Some(Self::plain(name, None)),
            _ => None,
        }
    }

    fn decode_version_2(plaintext: &'a [u8]) -> Option<Self> {
        fn field<T: BorshDeserialize>(flag: u8, rest: &mut &[u8]) -> Option<Option<T>> {
            if flag == 0 { Some(None) } else { T::deserialize(rest).ok().map(Some) }
        }
        let (body, &[a, b, c, d, low, high, space, kind, flags, _]) =
            plaintext.split_last_chunk()?;
        let (bytes, rest) = body.split_at_checked(u32::from_le_bytes([a, b, c, d]) as usize)?;
        let (name, mut rest) = rest.split_at_checked(u16::from_le_bytes([low, high]).into())?;
        let deadline = field(flags & DEADLINE, &mut rest)?;
        let (mark, intent) = (field(flags & MARK, &mut rest)?, field(flags & INTENT, &mut rest)?);
        let length: Option<u8> = field(flags & ANNOTATION, &mut rest)?;
        let annotation = rest.get(..length.unwrap_or(0).into())?;
        let space = *[Space::User, Space::Status, Space::Receipt].get(usize::from(space))?;
        let content = match kind {
            _ if flags & !(DEADLINE | MARK | INTENT | ANNOTATION) != 0 => return None,
            0 if bytes.is_empty() && deadline.is_none() => None,
            _ => Some(Content { kind: borsh::from_slice(&[kind]).ok()?, deadline, bytes }),
        };
        Some(Self { space, name, content, mark, intent, annotation })
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::padding::{LARGEST, SMALLEST, padded};

    use super::*;

    fn stored(start: &str, trailer: &str) -> Vec<u8> {
        hex::decode(format!("{start:0<236}{trailer}")).unwrap()
    }

    #[test]
    fn version_2_is_read() {
        let pin = |envelope: Envelope, start: &str, trailer: &str| {
            assert_eq!(Envelope::decode(&stored(start, trailer)), Some(envelope));
        };
        pin(Envelope::plain(b"k", Some(b"vv")), "76766b", "02000000010000010002");
        pin(Envelope::plain(b"k", None), "6b", "00000000010000000002");
        let id = "0506000000070000000000000008000000000000000900";
        let full = Envelope {
            space: Space::Receipt,
            name: b"k",
            content: Some(Content { deadline: Some(3), ..Content::string(&b"vv"[..]) }),
            mark: Some(4),
            intent: Some(borsh::from_slice(&hex::decode(id).unwrap()).unwrap()),
            annotation: &[],
        };
        let start = format!("76766b03000000000000000400000000000000{id}");
        pin(full, &start, "02000000010002010702");
        let annotated = Envelope { annotation: b"abc", ..full };
        pin(annotated, &format!("{start}03616263"), "02000000010002010f02");
    }

    #[test]
    fn a_content_with_no_annotation_is_stored_as_it_was() {
        for content in [None, Some(Content::string(vec![1]))] {
            let old = quorate_protocol::crypto::encode(&content);
            assert_eq!(borsh::from_slice(&old).ok(), Some(Annotated::from(content.clone())));
            let annotated = Annotated { content, annotation: vec![7] };
            let new = quorate_protocol::crypto::encode(&annotated);
            assert_eq!(new, [&[2, 1, 0, 0, 0, 7], &old[..]].concat());
            assert_eq!(borsh::from_slice(&new).ok(), Some(annotated));
        }
    }

    #[test]
    fn version_1_is_read() {
        assert_eq!(Envelope::decode(b"vvk\x01\0\0\x01"), Some(Envelope::plain(b"k", Some(b"vv"))));
        assert_eq!(Envelope::decode(b"k\x01\0\x01\x01"), Some(Envelope::plain(b"k", None)));
    }

    #[test]
    fn small_plaintexts_share_a_size_and_others_waste_little() {
        assert_eq!(padded(0), padded(SMALLEST));
        assert!((256..=LARGEST).all(|length| (length..=length * 9 / 8).contains(&padded(length))));
    }

    /// A backup that held one could not be restored past it.
    #[test]
    fn what_no_client_may_write_is_not_read() {
        let reads = |name: usize, value: usize| {
            let trailer =
                quorate_protocol::crypto::encode(&(value as u32, name as u16, [0, 1, 0, FORMAT]));
            Envelope::decode(&[vec![0; name + value], trailer].concat()).is_some()
        };
        assert!(reads(MAX_NAME, MAX_VALUE));
        assert!(!reads(MAX_NAME + 1, 0) && !reads(0, MAX_VALUE + 1));
    }

    #[test]
    fn other_spaces_kinds_and_formats_are_refused() {
        let with = |(from_end, byte): (usize, u8)| {
            let mut plaintext = stored("766b", "01000000010000010002");
            plaintext[SMALLEST - from_end] = byte;
            plaintext
        };
        assert!(Envelope::decode(&with((1, FORMAT))).is_some());
        let trailers = [(1, 3), (2, 16), (3, 6), (3, 0), (4, 3), (5, 1), (7, 1)];
        let short = [&b""[..], b"k\x01\0\0\x02", b"k\x09\0\0\x01", b"vk\x01\0\x01\x01"];
        for bad in trailers.into_iter().map(with).chain(short.map(Vec::from)) {
            assert_eq!(Envelope::decode(&bad), None, "{bad:?}");
        }
    }
}
