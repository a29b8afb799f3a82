//! Lets bulk jobs move lists of any length in bounded memory.
//!
//! A list of over [`MOST_IN_MEMORY`] is *spooled*: it waits in an encrypted temporary file, and is read from there
//! a portion at a time.

mod calls;
mod elements;
mod mend;

use quorate_commands::List;
use quorate_protocol::time::Micros;

pub(crate) use self::elements::join_spooled;
pub use self::elements::{Elements, ElementsWriter};
use crate::lists::LARGEST;
use crate::{Content, Entry, Error, Kind, Reason};

/// About the stored size of the longest list that is not spooled.
pub const MOST_IN_MEMORY: usize = 8 << 20;

const DAMAGED: Error = Error::NotApplied(Reason::Malformed);

fn failed(error: std::io::Error) -> Error {
    Error::NotApplied(error.into())
}

/// A key, with all of its value.
#[allow(missing_docs)]
pub enum Whole {
    InMemory(Entry),
    Spooled(Box<SpooledList>),
}

#[allow(missing_docs)]
pub struct SpooledList {
    pub name: Vec<u8>,
    pub deadline: Option<Micros>,
    pub elements: Elements,
}

/// A long list whose pages have yet to be read.
#[derive(Clone)]
pub struct Head {
    pub(crate) name: Vec<u8>,
    pub(crate) content: Content,
    /// About its list's stored size.
    pub(crate) bytes: usize,
}

impl Head {
    pub(crate) fn new(name: Vec<u8>, content: Content) -> Self {
        let paged = List::open(content.bytes.clone().into()).map_or(0, |it| it.paged_bytes());
        Self { name, bytes: paged.saturating_add(content.bytes.len()), content }
    }
}

impl Whole {
    /// Takes what one record holds, unless that is only a head.
    pub fn of(Entry { name, kind, value, deadline }: Entry) -> Result<Self, Head> {
        Self::of_content(name, Content { kind, deadline, bytes: value })
    }

    /// The same.
    pub fn of_content(name: Vec<u8>, content: Content) -> Result<Self, Head> {
        match List::slot_of(&content) {
            None => Ok(Self::in_memory(name, content)),
            Some(_) => Err(Head::new(name, content)),
        }
    }

    pub(crate) fn in_memory(name: Vec<u8>, Content { kind, deadline, bytes }: Content) -> Self {
        Self::InMemory(Entry { name, kind, value: bytes, deadline })
    }

    /// A list with these elements.
    pub fn spooled(name: Vec<u8>, deadline: Option<Micros>, elements: Elements) -> Self {
        Self::Spooled(Box::new(SpooledList { name, deadline, elements }))
    }

    /// The key's name.
    pub fn name(&self) -> &[u8] {
        match self {
            Self::InMemory(entry) => &entry.name,
            Self::Spooled(list) => &list.name,
        }
    }

    /// When it expires.
    pub fn deadline(&self) -> Option<Micros> {
        match self {
            Self::InMemory(entry) => entry.deadline,
            Self::Spooled(list) => list.deadline,
        }
    }

    /// What it counts as where many are kept. A spooled list has a file, so it counts as the longest other.
    pub fn weight(&self) -> usize {
        match self {
            Self::InMemory(entry) => entry.name.len() + entry.value.len(),
            Self::Spooled(_) => MOST_IN_MEMORY,
        }
    }

    /// Fails if it is a damaged collection, which could not be imported again.
    pub fn check(self) -> Result<Self, Error> {
        match &self {
            Self::InMemory(entry) if quorate_commands::is_sound(entry.kind, &entry.value) => {}
            Self::InMemory(_) => return Err(DAMAGED),
            Self::Spooled(list) => list.elements.portions().try_for_each(|it| it.map(drop))?,
        }
        Ok(self)
    }

    /// Reads all of it into memory.
    pub fn into_entry(self) -> Result<Entry, Error> {
        let SpooledList { name, deadline, elements } = match self {
            Self::InMemory(entry) => return Ok(entry),
            Self::Spooled(list) => *list,
        };
        let mut list = List::default();
        for portion in elements.portions() {
            if list.inline_bytes() > LARGEST - MOST_IN_MEMORY {
                return Err(Error::NotApplied(Reason::ValueTooLong(list.inline_bytes())));
            }
            list.append(&portion?);
        }
        Ok(Entry { name, kind: Kind::List, value: list.encode().ok_or(DAMAGED)?.into(), deadline })
    }
}
