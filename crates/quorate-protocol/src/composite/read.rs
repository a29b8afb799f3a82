//! Makes a get's answer from the write that it has read.
//!
//! Most writes give it at once. A get goes on only if it has found an intent, or a deadline that may have
//! passed. A writer deletes an expired value before it answers.

use bytes::Bytes;

use super::call::{Answer, Mode, Name, Update};
use super::executor::{Handle, Timing};
use super::transaction::read_through;
use super::write::Writer;
use crate::client::Success;
use crate::envelope::Space;
use crate::error::{Error, Reason};
use crate::record::{self, Id};
use crate::transactions::plaintext::Plaintext;
use crate::transactions::seen;
use crate::transactions::version::{Body, Version};

/// A get that has no answer yet.
pub(super) struct Unfinished {
    name: Name,
    first: Success,
    /// Whether it has found a plain value whose deadline the later time has reached.
    is_due: bool,
}

fn answer(version: Version, public: record::Version, bare: Answer) -> Answer {
    let Version { content, annotation, .. } = version;
    // The value is then the last slice of its plaintext, and takes over that buffer.
    drop(annotation);
    Answer { content: content.map(|it| it.map(Vec::from)), version: Some(public), ..bare }
}

/// Takes the result of a get's first read.
pub(super) fn conclude(mut first: Success) -> Result<Result<Answer, Error>, Box<Unfinished>> {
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
            let is_due = matches!(body, Body::Plain(_)) && first.times.is_some();
            drop(body);
            first.found = Some(plaintext.into());
            Err(Box::new(Unfinished { name, first, is_due }))
        }
    }
}

impl Unfinished {
    pub(super) async fn go_on(
        self,
        handle: Handle,
        id: Id,
        timing: Timing,
    ) -> Result<Answer, Error> {
        let (Self { name, first, is_due }, handle) = (self, timing.resumed(&handle));
        let (bytes_read, own_name) = (first.bytes_read(), Some((Space::User, name.clone())));
        if !(is_due && handle.may_write()) {
            let (_, seen) = read_through(&handle, id, first).await?;
            if seen.is_live || seen.version.content.is_none() || !handle.may_write() {
                let bare = Answer { name: own_name, bytes_read, ..Answer::default() };
                return Ok(answer(seen.version.kept(seen.is_live), seen.public(), bare));
            }
        }
        // Any update deletes a value that has expired.
        let keep = Update::new(&name, Mode::Modify, |_| Ok(None));
        let kept = Writer::new(&handle, id, keep, timing).go_on(handle).await;
        let kept = kept.map_err(Error::into_not_applied)?;
        Ok(Answer { name: own_name, bytes_read: bytes_read.max(kept.bytes_read), ..kept })
    }
}
