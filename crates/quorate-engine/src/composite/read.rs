//! Makes a get's answer from the write that it has read.
//!
//! Most writes give it at once. A get goes on only if it has found an intent, or a deadline that may have
//! passed.

use futures_util::future::join_all;

use super::call::{Answer, Name};
use super::executor::{Handle, Spawned, Spawner};
use super::transaction::{at_once, read_through};
use crate::changes::Reading;
use crate::client::{Operation, Success};
use crate::envelope::Space;
use crate::error::Error;
use crate::transactions::plaintext::Unlocked;
use crate::transactions::seen;
use crate::transactions::version::Version;
use quorate_protocol::record::{self, Id};
use quorate_protocol::time::Micros;

fn answer(version: Version, public: record::Version, bare: Answer) -> Answer {
    let Version { content, annotation, .. } = version;
    // The value is then the last slice of its plaintext, and takes over that buffer.
    drop(annotation);
    Answer { content: content.map(|it| it.map(Vec::from)), version: Some(public), ..bare }
}

/// Takes the answer out of a get's first read, unless the get must [go on](go_on).
pub(super) fn conclude(first: &mut Success) -> Option<Answer> {
    let (Unlocked { space, name, stamp, content }, bytes_read) =
        (at_once(first)?, first.bytes_read());
    let name = first.found.is_some().then(|| (space, Name::from_slice(name)));
    if space != Space::User {
        return Some(Answer { name, bytes_read, ..Answer::default() });
    }
    let version =
        Some(seen::public_stamp(stamp, content.is_some(), first.source.as_ref()?.watermark));
    let content = content.zip(first.found.take()).map(|(content, mut plaintext)| {
        plaintext.truncate(content.bytes as usize);
        content.map(|_| plaintext)
    });
    Some(Answer { name, content, version, bytes_read, ..Answer::default() })
}

pub(super) async fn go_on(handle: Handle, id: Id, first: Success) -> Result<Answer, Error> {
    Ok(finish(&handle, id, first).await?.1)
}

/// The reading has the first read's write, and the answer is of that or a later one.
async fn finish(handle: &Handle, id: Id, first: Success) -> Result<(Reading, Answer), Error> {
    let (bytes_read, rank) = (first.bytes_read(), first.source.expect("a get has a source").rank);
    let (name, seen) = read_through(handle, id, first).await?;
    let name = name.map(|(space, name)| (space, Name::from_slice(&name)));
    let bare = Answer { name, bytes_read, ..Answer::default() };
    let is_intent = matches!(
        seen.source,
        seen::Source::Intent(..) | seen::Source::OldIntent { has_entry: true }
    );
    let (stamp, is_live) = (seen.version.stamp, seen.is_live);
    let reading = Reading { rank, is_intent, stamp, is_live, bytes: bytes_read };
    Ok((reading, answer(seen.version.kept(seen.is_live), seen.public(), bare)))
}

impl Spawner {
    /// Gets each of `ids`, for a [stream of changes](crate::changes). A get that has read its key's record gives
    /// that record's length, even if it then fails, as it can when an intent's status record is out of reach.
    #[allow(clippy::type_complexity)]
    pub fn read_changes(
        &self,
        deadline: Micros,
        ids: Vec<Id>,
    ) -> Spawned<Vec<(Option<usize>, Result<(Reading, Answer), Error>)>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            let get = async |id| match handle.start(id, Operation::Get).await {
                Ok(first) => (Some(first.bytes_read()), Box::pin(finish(&handle, id, first)).await),
                Err(error) => (None, Err(error)),
            };
            Ok(join_all(ids.into_iter().map(get)).await)
        })
    }
}
