//! Makes a get's answer from the write that it has read.
//!
//! Most writes give it at once. A get goes on only if it has found an intent, or a deadline that may have
//! passed.

use bytes::Bytes;
use futures_util::future::join_all;

use super::call::{Answer, Name};
use super::executor::{Handle, Spawned, Spawner};
use super::transaction::read_through;
use crate::changes::Reading;
use crate::client::{Operation, Success};
use crate::envelope::Space;
use crate::error::{Error, Reason};
use crate::transactions::plaintext::Plaintext;
use crate::transactions::seen;
use crate::transactions::version::{Body, Version};
use quorate_protocol::record::{self, Id};
use quorate_protocol::time::Micros;

fn answer(version: Version, public: record::Version, bare: Answer) -> Answer {
    let Version { content, annotation, .. } = version;
    // The value is then the last slice of its plaintext, and takes over that buffer.
    drop(annotation);
    Answer { content: content.map(|it| it.map(Vec::from)), version: Some(public), ..bare }
}

/// Takes the result of a get's first read, and gives that back if the get must [go on](go_on).
pub(super) fn conclude(mut first: Success) -> Result<Result<Answer, Error>, Box<Success>> {
    let source = first.source.expect("a get has a source");
    let found = |version: Version, bare| {
        let public = seen::public(&version, version.content.is_some(), source.watermark);
        Ok(Ok(answer(version, public, bare)))
    };
    let Some(plaintext) = first.found.take().map(Bytes::from) else {
        return found(
            Version::missing(source.missing_under.unwrap_or_default()),
            Answer::default(),
        );
    };
    let decoded = Plaintext::decode(&plaintext, source.origin);
    let Some((space, name, body)) =
        decoded.map(|it| (it.space, Name::from_slice(&it.name), it.body))
    else {
        return Ok(Err(Error::NotApplied(Reason::Malformed)));
    };
    let bytes_read = plaintext.len();
    let bare = |name| Answer { name: Some((space, name)), bytes_read, ..Answer::default() };
    let is_ahead = |deadline| first.times.is_some_and(|times| times.is_before(deadline));
    match body {
        _ if space != Space::User => Ok(Ok(bare(name))),
        Body::Plain(version) if version.deadline().is_none_or(is_ahead) => {
            drop(plaintext);
            found(version, bare(name))
        }
        body => {
            drop(body);
            first.found = Some(plaintext.into());
            Err(Box::new(first))
        }
    }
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
    let reading = Reading { rank, is_intent, stamp: seen.version.stamp, is_live: seen.is_live };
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
