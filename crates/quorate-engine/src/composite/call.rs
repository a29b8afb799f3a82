//! What a caller can do to one key, and what it gets back.
//!
//! An [`Operation`] takes a write as it is stored. A [`Call`] sees no intent, and no value that has expired.

use std::task::Poll;

use bytes::Bytes;
use smallvec::SmallVec;

use super::Consent;
use crate::client::{Operation, Success, Times};
use crate::envelope::{Content, Space};
use crate::error::Reason;
use crate::transactions::version::{Change, Version};
use quorate_protocol::record;
use quorate_protocol::register::Saved;

/// A key's name. Most need no allocation.
pub type Name = SmallVec<[u8; 32]>;

/// What an update's function wants written, if anything. With an error the update is not applied.
pub type Verdict = Result<Option<Change>, Reason>;

type Function = dyn FnMut(&Version, Option<Times>) -> Poll<Verdict> + Send;

/// Something to do to one key.
pub enum Call {
    /// Read it.
    Get,
    /// Read it, and write directly after what was read, at most once.
    Update(Update),
    /// Run this as it is.
    Plain(Operation),
}

impl Call {
    /// Whether it is a later step of work that has begun, which overload must not refuse.
    pub fn is_admitted(&self) -> bool {
        matches!(
            self,
            Self::Plain(Operation::Admitted(_)) | Self::Update(Update { is_admitted: true, .. })
        )
    }
}

impl From<Operation> for Call {
    fn from(operation: Operation) -> Self {
        Self::Plain(operation)
    }
}

impl From<Update> for Call {
    fn from(update: Update) -> Self {
        Self::Update(update)
    }
}

/// What an update needs of the version that it replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Nothing. It is seldom shown one, and a concurrent put may absorb it.
    Put,
    /// Its annotation. Like a put, it also replaces a write that can't be read.
    Overwrite,
    /// All of it.
    Modify,
    /// All of it. It puts right what a restore has left, and so goes on in a full namespace.
    Mend,
    /// All of it, and only the annotation may change. It keeps the stamp, and goes on in a full namespace.
    Settle,
}

/// A put, a delete, a swap, an update or a settle. They differ only in their functions and modes.
pub struct Update {
    /// The key's name.
    pub name: Name,
    /// What it needs of the version that it replaces.
    pub mode: Mode,
    /// It is given a version that has no content if that has expired. It may be called many times, and
    /// only the last call counts. While it is pending, it is called again at each [`Operation::Wake`].
    pub function: Box<Function>,
    /// Whether the function is always given the times. They come with the key, so that costs no round.
    pub needs_times: bool,
    /// Whether the function may be pending. If it stays so, the update ends with nothing written.
    pub is_slow: bool,
    /// The function is called only if the key is unchanged since it had this version.
    pub required: Option<record::Version>,
    /// About how many bytes it writes, or zero if that is not known.
    pub bytes: usize,
    /// See [`Call::is_admitted`].
    pub is_admitted: bool,
    /// Without this it has no effect. It is for a client that writes a busy key for others.
    pub consent: Option<Consent>,
}

impl Update {
    /// An update whose function answers at once.
    pub fn new(
        name: &[u8],
        mode: Mode,
        mut function: impl FnMut(&Version) -> Verdict + Send + 'static,
    ) -> Self {
        Self { mode, is_slow: false, ..Self::slow(name, move |found| Poll::Ready(function(found))) }
    }

    /// An update whose function needs the times. It fails if the clocks are too far apart.
    pub fn timed(
        name: &[u8],
        mode: Mode,
        mut function: impl FnMut(&Version, Times) -> Verdict + Send + 'static,
    ) -> Self {
        let function = Box::new(move |found: &Version, times: Option<Times>| {
            Poll::Ready(function(found, times.expect("it needs them")))
        });
        Self { function, needs_times: true, ..Self::new(name, mode, |_| Ok(None)) }
    }

    /// An update whose function may be pending.
    pub fn slow(
        name: &[u8],
        mut function: impl FnMut(&Version) -> Poll<Verdict> + Send + 'static,
    ) -> Self {
        Self {
            name: Name::from_slice(name),
            mode: Mode::Modify,
            function: Box::new(move |found, _| function(found)),
            needs_times: false,
            is_slow: true,
            required: None,
            bytes: 0,
            is_admitted: false,
            consent: None,
        }
    }

    /// A put, or with no content a delete.
    pub fn put(name: &[u8], content: Option<Content<Bytes>>) -> Self {
        let bytes = name.len() + content.as_ref().map_or(0, |content| content.bytes.len());
        Self { bytes, ..Self::new(name, Mode::Put, move |_| Ok(Some(content.clone().into()))) }
    }

    /// A write that changes nothing, after which no earlier one can take effect.
    pub fn settle(name: &[u8]) -> Self {
        Self::new(name, Mode::Settle, |_| Ok(Some(Change::default())))
    }
}

impl<B: Into<Bytes>> From<Option<Content<B>>> for Change {
    fn from(content: Option<Content<B>>) -> Self {
        Self { content: content.map(|it| it.map(B::into)), ..Self::default() }
    }
}

/// How a call succeeded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    /// The name in the write that a get read. Its caller must check that this is the key's.
    pub name: Option<(Space, Name)>,
    /// What a get read, or what an update replaced or left alone. A put gives none.
    pub content: Option<Content>,
    /// The public version of that. An update has none if it followed another in the same write.
    pub version: Option<record::Version>,
    /// What a plain operation found.
    pub plaintext: Option<Vec<u8>>,
    /// The result of [`Operation::Clock`].
    pub times: Option<Times>,
    /// Present if its function wrote. Updates that were merged share that of their combined result.
    pub certificate: Option<Saved>,
    /// The length of the longest plaintext that it read. Whoever paces reads by their size needs this.
    pub bytes_read: usize,
}

impl From<Success> for Answer {
    fn from(success: Success) -> Self {
        let (bytes_read, Success { found, times, certificate, .. }) =
            (success.bytes_read(), success);
        Self { plaintext: found, times, certificate, bytes_read, ..Self::default() }
    }
}

impl Answer {
    /// Fails if a get has read a write of another key than `name`.
    pub fn check_name(&self, name: &[u8]) -> Result<(), Reason> {
        let is_own = |(space, own): &(Space, Name)| (*space, &**own) == (Space::User, name);
        self.name.as_ref().is_none_or(is_own).then_some(()).ok_or(Reason::Malformed)
    }
}
