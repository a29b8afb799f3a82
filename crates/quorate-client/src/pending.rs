//! The future of an operation.

use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use futures_channel::oneshot;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::client::{Failure, Success};
use quorate_protocol::envelope::{self, Content};
use smallvec::SmallVec;

use crate::error::{Error, Reason};
use crate::link::Completion;
use crate::version::{Version, Versioned};

/// A key's name. Most need no allocation.
pub(crate) type Name = SmallVec<[u8; 32]>;

/// Why the last call of an update's function was not followed, if it was not.
pub(crate) type Veto = Arc<Mutex<Option<Reason>>>;

/// What an update, a compare-and-swap or a create did.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Updated {
    /// The value that it found. `update_content` gives a collection in its stored form.
    pub previous: Option<Vec<u8>>,
    /// Present if it wrote. A client applies its waiting updates of one key together, and they
    /// share the certificate of their combined result.
    pub certificate: Option<Certificate>,
}

impl Updated {
    /// Whether it wrote.
    pub fn wrote(&self) -> bool {
        self.certificate.is_some()
    }
}

/// How to make an operation's output from the state machine's.
pub(crate) struct Finish<T> {
    name: Name,
    veto: Option<Veto>,
    /// The error if the operation may have written, or the client's thread dies.
    uncertain: fn(Reason) -> Error,
    convert: Convert<T>,
}

type Convert<T> = fn(&[u8], Success) -> Result<T, Reason>;

impl<T> Finish<T> {
    fn write(name: &[u8], veto: Option<Veto>, convert: Convert<T>) -> Self {
        Self { name: Name::from_slice(name), veto, uncertain: Error::OutcomeUnknown, convert }
    }

    pub(crate) fn read(name: &[u8], convert: Convert<T>) -> Self {
        Self { uncertain: Error::NotApplied, ..Self::write(name, None, convert) }
    }

    pub(crate) fn output(&self, ended: Result<Success, Error>) -> Result<T, Error> {
        let success = ended.map_err(|error| match error {
            Error::OutcomeUnknown(reason) => (self.uncertain)(reason),
            not_applied => not_applied,
        })?;
        let veto = self.veto.as_ref().and_then(|veto| veto.lock().expect("never poisoned").take());
        veto.map_or_else(|| (self.convert)(&self.name, success), Err).map_err(Error::NotApplied)
    }

    /// The error if the client's thread has died.
    pub(crate) fn stopped(&self) -> Error {
        (self.uncertain)(Reason::Stopped)
    }
}

impl Finish<Option<Vec<u8>>> {
    pub(crate) fn get(name: &[u8]) -> Self {
        let convert = |name: &[u8], success: Success| envelope::into_value(name, success.found);
        Self { name: Name::from_slice(name), veto: None, uncertain: Error::NotApplied, convert }
    }

    /// Leaves the envelope on, for a reader that knows no name.
    pub(crate) fn plaintext() -> Self {
        Self { convert: |_, success| Ok(success.found), ..Self::get(b"") }
    }
}

impl Finish<Success> {
    /// For a composite operation, which makes its own output.
    pub(crate) fn raw() -> Self {
        Self::write(b"", None, |_, success| Ok(success))
    }
}

impl Finish<Versioned> {
    pub(crate) fn versioned(name: &[u8]) -> Self {
        let convert = |name: &[u8], Success { found, version, .. }| {
            let version = Version(version.expect("a get succeeds only with a version"));
            Ok(Versioned { value: envelope::into_value(name, found)?, version })
        };
        Self::read(name, convert)
    }
}

impl Finish<Option<Content>> {
    pub(crate) fn content(name: &[u8]) -> Self {
        Self::read(name, |name, success| envelope::into_content(name, success.found))
    }

    /// For a write whose caller wants only the content that it found.
    pub(crate) fn previous(name: &[u8], veto: Option<Veto>) -> Self {
        Self { veto, uncertain: Error::OutcomeUnknown, ..Self::content(name) }
    }

    /// For a write whose caller wants no result.
    pub(crate) fn blind() -> Self {
        Self::write(b"", None, |_, _| Ok(None))
    }

    /// Like [`Self::previous`], for a write that is saved even if the content before it is malformed.
    pub(crate) fn replaced(name: &[u8], veto: Veto) -> Self {
        Self::write(name, Some(veto), |name, success| {
            Ok(envelope::into_content(name, success.found).unwrap_or_default())
        })
    }
}

impl Finish<Certificate> {
    pub(crate) fn put() -> Self {
        let convert = |_: &[u8], success: Success| {
            Ok(success.certificate.expect("a put succeeds only with a certificate"))
        };
        Self::write(b"", None, convert)
    }
}

impl Finish<Updated> {
    /// For an update that writes whatever kind it finds.
    pub(crate) fn update_content(name: &[u8], veto: Veto) -> Self {
        Self::write(name, Some(veto), |name, Success { found, certificate, .. }| {
            let previous = envelope::into_content(name, found)?.map(|content| content.bytes);
            Ok(Updated { previous, certificate })
        })
    }

    /// For an update that writes nothing if it finds a collection.
    pub(crate) fn update(name: &[u8], veto: Option<Veto>) -> Self {
        let convert = |name: &[u8], Success { found, certificate, .. }| {
            Ok(Updated { previous: envelope::into_value(name, found)?, certificate })
        };
        Self::write(name, veto, convert)
    }
}

/// An operation that is already under way. Await it under any runtime, or call [`Pending::wait`].
///
/// Dropping it discards the result and nothing else. The operation runs on to its end or its
/// deadline, so a dropped write may still take effect, at most once.
#[must_use = "only the result says whether the operation took effect"]
pub struct Pending<T>(State<T>);

enum State<T> {
    Refused(Reason),
    Running(oneshot::Receiver<Result<Success, Failure>>, Finish<T>),
}

impl<T> Pending<T> {
    pub(crate) fn new(finish: Finish<T>) -> (Completion, Self) {
        let (completion, receiver) = oneshot::channel();
        (Completion::Pending(completion), Self(State::Running(receiver, finish)))
    }

    pub(crate) fn refused(reason: Reason) -> Self {
        Self(State::Refused(reason))
    }

    /// Blocks this thread until the operation ends.
    pub fn wait(self) -> Result<T, Error> {
        pollster::block_on(self)
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let (receiver, finish) = match &mut self.get_mut().0 {
            State::Refused(reason) => return Poll::Ready(Err(Error::NotApplied(reason.clone()))),
            State::Running(receiver, finish) => (receiver, finish),
        };
        let ended = ready!(Pin::new(receiver).poll(context)).map_err(|_| finish.stopped())?;
        Poll::Ready(finish.output(ended.map_err(Error::from)))
    }
}

#[test]
fn when_the_thread_dies_only_a_write_has_an_unknown_outcome() {
    fn orphan<T>(finish: Finish<T>) -> Option<Error> {
        let (completion, pending) = Pending::new(finish);
        drop(completion);
        pending.wait().err()
    }
    assert_eq!(orphan(Finish::get(b"k")), Some(Error::NotApplied(Reason::Stopped)));
    assert_eq!(orphan(Finish::put()), Some(Error::OutcomeUnknown(Reason::Stopped)));
    assert_eq!(orphan(Finish::update(b"k", None)), Some(Error::OutcomeUnknown(Reason::Stopped)));
}
