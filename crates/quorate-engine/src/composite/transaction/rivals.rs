//! What clients need to share a contended key: word of their rivals, and a place to find each other.
//!
//! That place is the *roster*, a hidden key whose value is opaque here.

use bytes::Bytes;
use futures_channel::mpsc;

use super::recovery::housekeeping;
use crate::client::{Operation, Write};
use crate::composite::executor::{Spawned, Spawner};
use crate::envelope::{Content, Space};
use crate::error::Error;
use crate::transactions::plaintext::Plaintext;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

/// The names of status records are shorter.
const ROSTER: &[u8] = b"roster";
/// How many reports may wait for the listener. Later ones are dropped.
const BACKLOG: usize = 1024;

/// Who is told of the keys on which the client has met a rival.
#[derive(Default)]
pub(in crate::composite) struct Rivals(Option<mpsc::Sender<Id>>);

impl Rivals {
    pub(in crate::composite) fn report(&mut self, key: Id) {
        self.0.iter_mut().for_each(|listener| _ = listener.try_send(key));
    }
}

/// A roster that can't be read counts as empty.
fn roster_in(plaintext: Option<&[u8]>) -> Bytes {
    let value = |it| Plaintext::hidden_value((Space::Status, ROSTER), &Bytes::copy_from_slice(it));
    plaintext.and_then(value).unwrap_or_default()
}

impl Spawner {
    /// Gives a key whenever a write of it has to wait for another client's. Any earlier such stream ends.
    pub fn rivals(&self) -> mpsc::Receiver<Id> {
        let (listener, keys) = mpsc::channel(BACKLOG);
        drop(self.run((0, Error::NotApplied), async move |handle| {
            handle.with(|it| it.rivals = Rivals(Some(listener)));
            Ok(())
        }));
        keys
    }

    /// Reads the roster, and replaces it if `amend` gives a new one. The result is what it holds afterwards.
    pub fn roster(
        &self,
        deadline: Micros,
        amend: impl Fn(&[u8]) -> Option<Bytes> + Clone + Send + 'static,
    ) -> Spawned<Bytes> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            let (key, wall) = (handle.id(Space::Status, ROSTER), handle.now().wall);
            let roster = match handle.start(key, Operation::Get).await {
                Err(error) if error.reason().is_unreadable_record() => Bytes::new(),
                read => roster_in(read?.found.as_deref()),
            };
            if amend(&roster).is_none() {
                return Ok(roster);
            }
            let amended = move |plaintext: Option<&[u8]>| {
                let old = roster_in(plaintext);
                amend(&old).unwrap_or(old)
            };
            let own = amended.clone();
            let write = Write::new(move |turn| {
                let (ballot, new) = (turn.parent.ballot, Content::string(own(turn.found.bytes())));
                housekeeping(
                    &Plaintext::hidden(Space::Status, ROSTER, ballot, Some(new)),
                    ballot,
                    wall,
                )
            });
            let saved = handle.start(key, Write { takes_rubbish: true, ..write }.into()).await?;
            Ok(amended(saved.found.as_deref()))
        })
    }
}
