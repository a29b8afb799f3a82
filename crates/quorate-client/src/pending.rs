//! The future of an operation.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_channel::oneshot;
use quorate_engine::client::Saved;
use quorate_engine::composite::Answer;
pub(crate) use quorate_engine::composite::Name;
use quorate_engine::envelope::Content;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::record::Fingerprint;

use crate::error::{Error, Reason};
use crate::link::Completion;
use crate::version::{Version, Versioned};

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
    /// The name that a get must find.
    name: Option<Name>,
    /// The error if the operation may have written, or the client's thread dies.
    uncertain: fn(Reason) -> Error,
    convert: Convert<T>,
}

type Convert<T> = fn(Answer) -> Result<T, Reason>;

fn string(content: Option<Content>) -> Result<Option<Vec<u8>>, Reason> {
    content.map(Content::into_string).transpose()
}

impl<T> Finish<T> {
    fn write(convert: Convert<T>) -> Self {
        Self { name: None, uncertain: Error::OutcomeUnknown, convert }
    }

    pub(crate) fn read(name: &[u8], convert: Convert<T>) -> Self {
        Self { name: Some(Name::from_slice(name)), uncertain: Error::NotApplied, convert }
    }

    pub(crate) fn output(&self, ended: Result<Answer, Error>) -> Result<T, Error> {
        let answer = ended.map_err(|error| match error {
            Error::OutcomeUnknown(reason) => (self.uncertain)(reason),
            not_applied => not_applied,
        })?;
        let checked = self.name.iter().try_for_each(|name| answer.check_name(name));
        checked.and_then(|()| (self.convert)(answer)).map_err(Error::NotApplied)
    }

    /// The error if the client's thread has died.
    pub(crate) fn stopped(&self) -> Error {
        (self.uncertain)(Reason::Stopped)
    }
}

impl Finish<Option<Vec<u8>>> {
    pub(crate) fn get(name: &[u8]) -> Self {
        Self::read(name, |answer| string(answer.content))
    }
}

impl Finish<Answer> {
    /// For a composite operation, which makes its own output.
    pub(crate) fn raw() -> Self {
        Self::write(Ok)
    }
}

impl Finish<Versioned> {
    pub(crate) fn versioned(name: &[u8]) -> Self {
        Self::read(name, |it| {
            Ok(Versioned { version: Version::of(&it), value: string(it.content)? })
        })
    }
}

impl Finish<Option<Content>> {
    pub(crate) fn content(name: &[u8]) -> Self {
        Self::read(name, |answer| Ok(answer.content))
    }

    /// For a write whose caller wants only the content that it found.
    pub(crate) fn previous() -> Self {
        Self::write(|answer| Ok(answer.content))
    }
}

impl Finish<bool> {
    pub(crate) fn wrote() -> Self {
        Self::write(|it| Ok(it.certificate.is_some()))
    }
}

impl Finish<Option<Fingerprint>> {
    pub(crate) fn fingerprint() -> Self {
        Self::write(|it| Ok(it.certificate.and_then(|saved| saved.own_fingerprint())))
    }
}

impl Finish<Certificate> {
    pub(crate) fn put() -> Self {
        Self::write(|it| {
            Ok(it.certificate.expect("a put succeeds only with a certificate").certificate())
        })
    }
}

impl Finish<Updated> {
    /// For an update that writes whatever kind it finds.
    pub(crate) fn update_content() -> Self {
        Self::write(|Answer { content, certificate, .. }| {
            Ok(Updated {
                previous: content.map(|content| content.bytes),
                certificate: certificate.map(Saved::certificate),
            })
        })
    }

    /// For an update that writes nothing if it finds a collection.
    pub(crate) fn update() -> Self {
        Self::write(|it| {
            Ok(Updated {
                previous: string(it.content)?,
                certificate: it.certificate.map(Saved::certificate),
            })
        })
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
    Running(oneshot::Receiver<Result<Answer, Error>>, Finish<T>),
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
        Poll::Ready(finish.output(ended))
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
    assert_eq!(orphan(Finish::update()), Some(Error::OutcomeUnknown(Reason::Stopped)));
}
