//! Reads records as they are stored, and says what those of one instant stand for.

use std::collections::BTreeMap;

use futures_util::future::join_all;

use super::intent;
use super::status::{self, Status};
use crate::client::{Operation, Success};
use crate::composite::executor::{Spawned, Spawner, all};
use crate::envelope::{self, Envelope, Space};
use crate::error::{Error, Reason};
use crate::record::{Id, Version};
use crate::time::Micros;

impl Spawner {
    /// Gets each of `ids`, and leaves intents and deadlines as they are.
    pub fn read_records(
        &self,
        deadline: Micros,
        ids: Vec<Id>,
    ) -> Spawned<Vec<Result<Success, Error>>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            Ok(join_all(ids.into_iter().map(|id| handle.start(id, Operation::Get))).await)
        })
    }

    /// The version of each status record that exists, with up to `room` gets in flight. Every
    /// commit changes one for good.
    pub fn status_versions(
        &self,
        deadline: Micros,
        room: usize,
    ) -> Spawned<Vec<Result<Option<Version>, Error>>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            let version = async |&number: &u8| {
                let read = handle.start(status::id_of(&handle, number), Operation::Get).await;
                Ok::<_, Error>(read.map(|read| read.found.and(read.version)))
            };
            let mut versions = Vec::new();
            for numbers in Vec::from_iter(0..=u8::MAX).chunks(room) {
                versions.extend(all(numbers.iter().map(version)).await?);
            }
            Ok(versions)
        })
    }
}

/// The status records of a copy of a namespace.
#[derive(Default)]
pub struct Decisions(BTreeMap<Id, Status>);

impl Decisions {
    /// Takes in the copy's newest record of `id`, of whatever kind.
    pub fn note(&mut self, id: Id, found: Option<&[u8]>) -> Result<(), Reason> {
        self.0.remove(&id);
        if let Some(Envelope { space: Space::Status, name, .. }) = found.and_then(Envelope::decode)
        {
            let &[number] = name else { return Err(Reason::Malformed) };
            self.0.insert(id, Status::decode(number, found).map_err(|_| Reason::Malformed)?);
        }
        Ok(())
    }

    /// Replaces an intent by its key's new content if the copy has its transaction's commit, and
    /// otherwise by the old content. A live status record could show a later commit.
    pub fn resolve(&self, id: Id, plaintext: Vec<u8>) -> Option<Vec<u8>> {
        let locker = envelope::unless_plain(&plaintext).and_then(|found| found.intent);
        let entry = locker.and_then(|locker| self.0.values().find_map(|it| it.entry(locker)));
        let read =
            Success { found: Some(plaintext), version: None, times: None, certificate: None };
        intent::unlocked(id, read, entry.and_then(|entry| entry.writes.as_ref())).found
    }
}
