//! Hidden keys in which a namespace's clients tell each other things. Their values are opaque here.

use bytes::Bytes;

use super::recovery::{finishing, housekeeping};
use crate::client::{Operation, Write};
use crate::composite::executor::{Spawned, Spawner};
use crate::envelope::{Content, Space};
use crate::error::Error;
use crate::transactions::plaintext::Plaintext;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::time::Micros;

/// Names such a key.
#[derive(Clone, Copy, Debug)]
pub enum Note {
    /// Gateways list themselves in it.
    Roster,
    /// It says how far the search has come for the locks and long lists that this era's restore or salvage has
    /// brought back.
    RestoredLocks(Era),
}

impl Note {
    /// The names of status records are shorter.
    fn name(self) -> Vec<u8> {
        match self {
            Self::Roster => b"roster".into(),
            Self::RestoredLocks(Era(era)) => format!("locks and lists {era}").into(),
        }
    }

    /// The search must end even in a full namespace, so its note may use the overdraft.
    fn operation(self, write: Write) -> Operation {
        match self {
            Self::Roster => write.into(),
            Self::RestoredLocks(_) => finishing(write),
        }
    }

    /// One that can't be read counts as empty.
    fn value_in(self, plaintext: Option<&[u8]>) -> Bytes {
        let value = |it| {
            Plaintext::hidden_value((Space::Status, &self.name()), &Bytes::copy_from_slice(it))
        };
        plaintext.and_then(value).unwrap_or_default()
    }
}

impl Spawner {
    /// Reads a note, and replaces it if `amend` gives a new value. The result is what it holds afterwards.
    pub fn amend_note(
        &self,
        deadline: Micros,
        note: Note,
        amend: impl Fn(&[u8]) -> Option<Bytes> + Clone + Send + 'static,
    ) -> Spawned<Bytes> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            let (key, wall) = (handle.id(Space::Status, &note.name()), handle.now().wall);
            let value = match handle.start(key, Operation::Get).await {
                Err(error) if error.reason().is_unreadable_record() => Bytes::new(),
                read => note.value_in(read?.found.as_deref()),
            };
            if amend(&value).is_none() {
                return Ok(value);
            }
            let amended = move |plaintext: Option<&[u8]>| {
                let old = note.value_in(plaintext);
                amend(&old).unwrap_or(old)
            };
            let own = amended.clone();
            let write = Write::new(move |turn| {
                let (ballot, new) = (turn.parent.ballot, Content::string(own(turn.found.bytes())));
                let plaintext = Plaintext::hidden(Space::Status, &note.name(), ballot, Some(new));
                housekeeping(&plaintext, ballot, wall)
            });
            let write = note.operation(Write { takes_rubbish: true, ..write });
            let saved = handle.start(key, write).await?;
            Ok(amended(saved.found.as_deref()))
        })
    }
}
