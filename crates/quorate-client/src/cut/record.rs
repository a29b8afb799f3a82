//! What a backup stores of one key.

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_commands::PageId;

use crate::error::{Error, Reason};
use crate::spooled::Whole;
use crate::{Client, Content, Entry, lists};

/// Backups store its [`borsh`] encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// The key has no value.
    Absent,
    /// A name and its content, which for a long list is only the head.
    Key(Vec<u8>, Content),
    /// A page of a long list.
    Page(PageId, Vec<u8>),
}

impl Record {
    /// Takes what one record holds. It fails for a damaged collection, and gives nothing for the hidden keys that
    /// only account for pages.
    pub fn of(client: &Client, entry: Entry) -> Result<Option<Self>, Error> {
        let Entry { name, kind, value, deadline } = entry;
        match client.lists().record(&name) {
            Some(lists::Record::Page(page)) => Ok(Some(Self::Page(page, value))),
            Some(_) => Ok(None),
            None if quorate_commands::is_sound(kind, &value) => {
                Ok(Some(Self::Key(name, Content { kind, deadline, bytes: value })))
            }
            None => Err(Error::NotApplied(Reason::Malformed)),
        }
    }

    /// Its key, if it has all of one.
    pub fn into_whole(self) -> Result<Whole, Self> {
        match self {
            Self::Key(name, content) => {
                Whole::of_content(name, content).map_err(|head| Self::Key(head.name, head.content))
            }
            piece => Err(piece),
        }
    }
}
