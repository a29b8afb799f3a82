//! A key's whole value, for programs that copy or show it.

use quorate_engine::envelope::{Content, Kind};
use quorate_protocol::record::MAX_VALUE;

use crate::collection::{Collection, Entry, TooLarge};
use crate::{List, sorted_sets};

/// A value of any kind, decoded.
#[derive(Clone, Debug, PartialEq)]
pub enum Data {
    /// Bytes.
    String(Vec<u8>),
    /// Fields and their values.
    Hash(Vec<(Vec<u8>, Vec<u8>)>),
    /// Elements in order.
    List(Vec<Vec<u8>>),
    /// Members.
    Set(Vec<Vec<u8>>),
    /// Members and their scores.
    SortedSet(Vec<(Vec<u8>, f64)>),
}

/// Why a value can't be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unstorable {
    /// It would not fit its record.
    #[error("the value would be longer than {MAX_VALUE} bytes")]
    TooLarge,
    /// A key whose collection is empty is absent.
    #[error("a collection must have at least one entry")]
    Empty,
    /// A sorted set has no place for it.
    #[error("a score must be a number")]
    NotANumber,
}

/// Whether these bytes are a value of this kind, and not a damaged collection.
pub fn is_sound(kind: Kind, bytes: &[u8]) -> bool {
    match kind {
        Kind::String => true,
        Kind::Hidden => false,
        Kind::List => List::open(bytes.to_vec().into()).is_some(),
        _ => Collection::open(kind, bytes.to_vec().into()).is_some(),
    }
}

impl Data {
    /// Returns `None` for a collection that is damaged, and for the head of a long list.
    pub fn decode(kind: Kind, bytes: Vec<u8>) -> Option<Self> {
        if kind == Kind::String {
            return Some(Self::String(bytes));
        }
        let collection = Collection::open(kind, bytes.into())?;
        let (entries, name) = (collection.iter(), |entry: Entry| entry.name.to_vec());
        Some(match kind {
            Kind::Hash => Self::Hash(entries.map(|it| (name(it), it.value.to_vec())).collect()),
            Kind::List => Self::List(entries.map(name).collect()),
            Kind::Set => Self::Set(entries.map(name).collect()),
            Kind::SortedSet => Self::SortedSet(entries.map(|it| (name(it), it.score())).collect()),
            _ => return None,
        })
    }

    /// Its stored form, with no deadline. Fields and members may come in any order, and the last of a name counts.
    pub fn encode(self) -> Result<Content, Unstorable> {
        fn put<'a>(
            kind: Kind,
            entries: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        ) -> Result<Collection, TooLarge> {
            let mut collection = Collection::new(kind);
            collection.put(entries).map(|_| collection)
        }
        let collection = match self {
            Self::String(bytes) if bytes.len() > MAX_VALUE => Err(TooLarge),
            Self::String(bytes) => return Ok(Content::string(bytes)),
            Self::Hash(fields) => {
                put(Kind::Hash, fields.iter().map(|(name, value)| (&name[..], &value[..])))
            }
            Self::Set(members) => put(Kind::Set, members.iter().map(|name| (&name[..], &[][..]))),
            Self::List(elements) => {
                let mut list = Collection::new(Kind::List);
                list.splice(0..0, elements.iter().map(Vec::as_slice)).map(|()| list)
            }
            Self::SortedSet(members) if members.iter().any(|(_, score)| score.is_nan()) => {
                return Err(Unstorable::NotANumber);
            }
            Self::SortedSet(members) => {
                sorted_sets::build(members.iter().map(|(name, score)| (&name[..], *score)))
            }
        };
        let collection = collection.map_err(|TooLarge| Unstorable::TooLarge)?;
        let bytes = collection.encode().ok_or(Unstorable::Empty)?.into();
        Ok(Content { kind: collection.kind(), deadline: None, bytes })
    }
}
