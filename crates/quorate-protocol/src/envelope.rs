//! A record's plaintext.
//!
//! Version 2 is the value, the name, the optional fields, zeros up to a size class, and a trailer.
//! The value comes first so that a read can hand over the decrypted buffer without moving it. Version
//! 1, which is still read, is the value, the name, the name's length, a delete flag and the version.

use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::Reason;
use crate::record::{MAX_NAME, MAX_VALUE};
use crate::time::Micros;

const FORMAT: u8 = 2;
const TRAILER: usize = 10;

/// The trailer's flags, which say which optional fields follow the name, in this order.
const DEADLINE: u8 = 1;
const MARK: u8 = 2;
const INTENT: u8 = 4;
const ANNOTATION: u8 = 8;

/// The most bytes in a key's [annotation](Annotated::annotation).
pub const MAX_ANNOTATION: usize = 127;

/// Every plaintext is at least this long, so that deletes and short values look alike.
const SMALLEST: usize = 128;
const LARGEST: usize = MAX_NAME + MAX_VALUE + 64 + 1 + MAX_ANNOTATION;

/// The set of names that a key belongs to. Only [`Space::User`] is open to applications.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Space {
    /// The keys of applications.
    User = 0,
    /// The records that hold the decisions of unfinished transactions.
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
    /// The value, for a caller that expects a string.
    pub fn into_string(self) -> Result<B, Reason> {
        if self.kind == Kind::String { Ok(self.bytes) } else { Err(Reason::WrongKind(self.kind)) }
    }
}

/// The random part of a [`TransactionId`].
pub type Nonce = u64;

/// Names one attempt at a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct TransactionId {
    /// The status record that holds its decision.
    pub(crate) status: u8,
    /// That record's abort count when the attempt began.
    pub(crate) aborts: u32,
    pub(crate) nonce: Nonce,
    /// When the first attempt began, since the Unix epoch. In a deadlock the younger one gives way.
    pub(crate) birth: Micros,
    /// How many milliseconds others wait for its decision before they abort it.
    pub(crate) patience: u16,
}

impl fmt::Display for TransactionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(crate::crypto::encode(self)))
    }
}

/// A text that no [`TransactionId`] is displayed as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a transaction's id is 46 hexadecimal digits")]
pub struct BadTransactionId;

impl FromStr for TransactionId {
    type Err = BadTransactionId;

    fn from_str(text: &str) -> Result<Self, BadTransactionId> {
        let bytes = hex::decode(text).map_err(|_| BadTransactionId)?;
        borsh::from_slice(&bytes).map_err(|_| BadTransactionId)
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
    pub mark: Option<Nonce>,
    /// The transaction that has locked the key.
    pub intent: Option<TransactionId>,
    /// See [`Annotated::annotation`].
    pub annotation: &'a [u8],
}

/// Rounds up to one of eight classes for each doubling, and to a multiple of 32.
pub(crate) fn padded(length: usize) -> usize {
    let step = (length.next_power_of_two() / 16).max(32);
    length.next_multiple_of(step).clamp(SMALLEST, LARGEST).max(length)
}

impl<'a> Envelope<'a> {
    /// What a put writes: a string that never expires, or a delete.
    pub fn plain(name: &'a [u8], value: Option<&'a [u8]>) -> Self {
        let content = value.map(Content::string);
        Self { space: Space::User, name, content, mark: None, intent: None, annotation: &[] }
    }

    /// The same, with this `annotation` unless that is empty.
    #[must_use]
    pub fn annotated(self, annotation: &'a [u8]) -> Self {
        if annotation.is_empty() { self } else { Self { annotation, ..self } }
    }

    /// The content's bytes.
    pub fn value(&self) -> Option<&'a [u8]> {
        self.content.map(|content| content.bytes)
    }

    /// The caller has checked the lengths of the name, the value and the annotation.
    pub fn encode(self) -> Vec<u8> {
        let (mut fields, mut flags) = (Vec::new(), 0);
        let mut add = |flag, field: Option<Vec<u8>>| {
            flags |= field.as_ref().map_or(0, |_| flag);
            fields.extend(field.unwrap_or_default());
        };
        let deadline = self.content.and_then(|content| content.deadline);
        add(DEADLINE, deadline.as_ref().map(crate::crypto::encode));
        add(MARK, self.mark.as_ref().map(crate::crypto::encode));
        add(INTENT, self.intent.as_ref().map(crate::crypto::encode));
        let counted = || [&[self.annotation.len() as u8], self.annotation].concat();
        add(ANNOTATION, (!self.annotation.is_empty()).then(counted));

        let value = self.value().unwrap_or_default();
        let length = padded(value.len() + self.name.len() + fields.len() + TRAILER);
        let mut plaintext = Vec::with_capacity(length);
        [value, self.name, &fields].iter().for_each(|part| plaintext.extend_from_slice(part));
        plaintext.resize(length - TRAILER, 0);
        plaintext.extend((value.len() as u32).to_le_bytes());
        plaintext.extend((self.name.len() as u16).to_le_bytes());
        let kind = self.content.map_or(0, |content| content.kind as u8);
        plaintext.extend([self.space as u8, kind, flags, FORMAT]);
        plaintext
    }

    /// Reads a plaintext, unless no client may write it, or its space, kind or flags are unknown.
    pub fn decode(plaintext: &'a [u8]) -> Option<Self> {
        let envelope = match plaintext.last()? {
            1 => Self::decode_version_1(plaintext),
            &FORMAT => Self::decode_version_2(plaintext),
            _ => None,
        }?;
        let value = envelope.value().unwrap_or_default();
        let fits = envelope.name.len() <= MAX_NAME
            && value.len() <= MAX_VALUE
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

    /// The envelope of the key `name` in `space`, given its record's plaintext if it has a record.
    pub fn of(space: Space, name: &'a [u8], found: Option<&'a [u8]>) -> Result<Self, Reason> {
        let Some(plaintext) = found else { return Ok(Self { space, ..Self::plain(name, None) }) };
        let is_own = |envelope: &Self| envelope.space == space && envelope.name == name;
        Self::decode(plaintext).filter(is_own).ok_or(Reason::Malformed)
    }
}

/// Decodes a plaintext only if it has a deadline, a mark or an intent. For any other it reads two bytes.
pub fn unless_plain(plaintext: &[u8]) -> Option<Envelope<'_>> {
    let has_fields = matches!(plaintext, [.., flags, FORMAT] if flags & !ANNOTATION != 0);
    has_fields.then(|| Envelope::decode(plaintext)).flatten()
}

/// The string that `name` holds, given its record's plaintext if it has a record. Any intent has been resolved.
pub fn value<'a>(name: &[u8], found: Option<&'a [u8]>) -> Result<Option<&'a [u8]>, Reason> {
    match Envelope::of(Space::User, name, found)? {
        Envelope { intent: Some(_), .. } => Err(Reason::Malformed),
        Envelope { content, .. } => {
            let length = content.map(Content::into_string).transpose()?.map(<[u8]>::len);
            Ok(found.zip(length).map(|(plaintext, length)| &plaintext[..length]))
        }
    }
}

/// The plaintext by which an update follows `found`. A new value keeps the old one's deadline.
pub fn successor(name: &[u8], found: Option<&[u8]>, value: Option<&[u8]>) -> Vec<u8> {
    let deadline = found.and_then(unless_plain).and_then(|old| old.content?.deadline);
    let content = value.map(|bytes| Content { deadline, ..Content::string(bytes) });
    Envelope { content, ..Envelope::plain(name, None) }.encode()
}

/// Like [`value`], but reuses the buffer.
pub fn into_value(name: &[u8], found: Option<Vec<u8>>) -> Result<Option<Vec<u8>>, Reason> {
    into_content(name, found)?.map(Content::into_string).transpose()
}

/// Like [`into_value`], with the rest of the content.
pub fn into_content(name: &[u8], found: Option<Vec<u8>>) -> Result<Option<Content>, Reason> {
    let content = Envelope::of(Space::User, name, found.as_deref())?.content;
    let rest = content.map(|content| (content.kind, content.deadline, content.bytes.len()));
    Ok(found.zip(rest).map(|(mut bytes, (kind, deadline, length))| {
        bytes.truncate(length);
        Content { kind, deadline, bytes }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::MAX_CIPHERTEXT;

    const ID: TransactionId =
        TransactionId { status: 5, aborts: 6, nonce: 7, birth: 8, patience: 9 };

    fn with_every_field<'a>(name: &'a [u8], bytes: &'a [u8]) -> Envelope<'a> {
        let content = Some(Content { deadline: Some(3), ..Content::string(bytes) });
        let (mark, intent) = (Some(4), Some(ID));
        Envelope { space: Space::Receipt, name, content, mark, intent, annotation: &[] }
    }

    #[test]
    fn the_format_is_pinned() {
        let pin = |envelope: Envelope, start: &str, trailer: &str| {
            let plaintext = envelope.encode();
            assert_eq!(hex::encode(&plaintext), format!("{start:0<236}{trailer}"));
            assert_eq!(Envelope::decode(&plaintext), Some(envelope));
        };
        pin(Envelope::plain(b"k", Some(b"vv")), "76766b", "02000000010000010002");
        pin(Envelope::plain(b"k", None), "6b", "00000000010000000002");
        let id = "0506000000070000000000000008000000000000000900";
        let start = format!("76766b03000000000000000400000000000000{id}");
        pin(with_every_field(b"k", b"vv"), &start, "02000000010002010702");
        let annotated = with_every_field(b"k", b"vv").annotated(b"abc");
        pin(annotated, &format!("{start}03616263"), "02000000010002010f02");
        assert_eq!((ID.to_string().as_str(), id.parse()), (id, Ok(ID)));
        assert_eq!(id[2..].parse::<TransactionId>(), Err(BadTransactionId));
    }

    #[test]
    fn a_content_with_no_annotation_is_stored_as_it_was() {
        for content in [None, Some(Content::string(vec![1]))] {
            let old = crate::crypto::encode(&content);
            assert_eq!(borsh::from_slice(&old).ok(), Some(Annotated::from(content.clone())));
            let annotated = Annotated { content, annotation: vec![7] };
            let new = crate::crypto::encode(&annotated);
            assert_eq!(new, [&[2, 1, 0, 0, 0, 7], &old[..]].concat());
            assert_eq!(borsh::from_slice(&new).ok(), Some(annotated));
        }
    }

    #[test]
    fn version_1_is_read() {
        assert_eq!(value(b"k", Some(b"vvk\x01\0\0\x01")), Ok(Some(&b"vv"[..])));
        assert_eq!(value(b"k", Some(b"k\x01\0\x01\x01")), Ok(None));
        assert_eq!(unless_plain(b"k\x01\0\x01\x01"), None);
    }

    #[test]
    fn small_records_share_a_size_and_others_waste_little() {
        let deleted = Envelope::plain(b"k", None).encode();
        assert_eq!(deleted.len(), with_every_field(&[0; 49], &[0; 30]).encode().len());
        assert_eq!(into_value(b"k", Some(deleted)), Ok(None));
        assert_eq!(
            into_value(b"k", Some(Envelope::plain(b"k", Some(b"")).encode())),
            Ok(Some(vec![]))
        );
        assert!((256..=LARGEST).all(|length| (length..=length * 9 / 8).contains(&padded(length))));
        let value = vec![0; MAX_VALUE];
        let largest =
            with_every_field(&[0; MAX_NAME], &value).annotated(&[0; MAX_ANNOTATION]).encode();
        assert!(largest.len() == LARGEST && LARGEST + 40 <= MAX_CIPHERTEXT);
    }

    /// A backup that held one could not be restored past it.
    #[test]
    fn what_no_client_may_write_is_not_read() {
        let reads = |name, value| {
            let (name, value) = (vec![0; name], vec![0; value]);
            Envelope::decode(&Envelope::plain(&name, Some(&value)).encode()).is_some()
        };
        assert!(reads(MAX_NAME, MAX_VALUE));
        assert!(!reads(MAX_NAME + 1, 0) && !reads(0, MAX_VALUE + 1));
    }

    #[test]
    fn other_names_spaces_kinds_and_formats_are_refused() {
        let good = Envelope::plain(b"k", Some(b"v"));
        let with = |from_end: usize, byte| {
            let mut plaintext = good.encode();
            plaintext[SMALLEST - from_end] = byte;
            plaintext
        };
        let trailers = [(1, 3), (2, 16), (3, 6), (3, 0), (4, 1), (4, 3), (5, 1), (7, 1)];
        let others = [Envelope { name: b"other", ..good }, Envelope { intent: Some(ID), ..good }];
        let short = [&b""[..], b"k\x01\0\0\x02", b"k\x09\0\0\x01", b"vk\x01\0\x01\x01"];
        let trailers = trailers.into_iter().map(|(from_end, byte)| with(from_end, byte));
        for bad in trailers.chain(others.map(Envelope::encode)).chain(short.map(Vec::from)) {
            assert_eq!(value(b"k", Some(&bad)), Err(Reason::Malformed), "{bad:?}");
        }
    }
}
